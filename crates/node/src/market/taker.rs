//! The taker's side: fills an order from the book, one swap after another.

use axum::http::StatusCode;
use bitcoin::Transaction;
use kestrel_ledger::Tokens;
use kestrel_market::api::{self, Traded};
use kestrel_market::limits::MAX_FILLS;
use kestrel_market::message::{Reply, Request};
use kestrel_market::{Fill, Source, Stall, Wish};
use kestrel_wallet::api::Outcome;
use kestrel_wallet::{Action, Error, Offer, Order, Side, Terms, Wallet};
use tokio::time::Instant;

use super::line::Line;
use super::{Market, lock};
use crate::api::ApiError;
use crate::limits::{MAX_SKIPPED, ORDER_TIME};

/// An order, with the key that makes it safe to repeat.
#[derive(Clone)]
struct KeyedOrder {
    side: Side,
    order: api::Order,
    key: Option<String>,
    /// Fills made so far.
    made: usize,
}

/// Why a row was not traded with.
enum Failure {
    /// Try another, and leave this one out of the next orders too.
    Row(String),
    /// No other row would do better.
    Own(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Unsafe(_) | Error::BadOffer(_) | Error::OfferUnknown => {
                Self::Row(error.to_string())
            }
            _ => Self::Own(error),
        }
    }
}

impl KeyedOrder {
    /// Each fill is saved with a key of its own, in the same write as its signature.
    fn key_of(&self, fill: usize) -> Option<String> {
        let key = self.key.as_ref()?;
        Some(if fill == 0 {
            key.clone()
        } else {
            format!("{fill}\n{}", blake3::hash(key.as_bytes()))
        })
    }

    fn remember(&self, wallet: &mut Wallet, id: u64) {
        wallet.remember(self.key_of(self.made).as_deref(), &(self.side, &self.order), id);
    }

    fn recall(&self, wallet: &Wallet) -> Result<Vec<api::Fill>, Error> {
        let recall = |fill| {
            wallet.recall(self.key_of(fill).as_deref(), &(self.side, &self.order)).transpose()
        };
        (0..MAX_FILLS)
            .map_while(recall)
            .map(|id| Ok(api::Fill::made(wallet.activity(id?)?, None)))
            .collect()
    }
}

/// Marks an idempotency key as in use, until it is dropped.
struct Claim(Market, String);

impl Drop for Claim {
    fn drop(&mut self) {
        lock(&self.0.0.ordering).remove(&self.1);
    }
}

impl Market {
    /// A repeat with the same key gives the fills that were made, even if a crash cut the order
    /// short, and never adds to them.
    pub(super) async fn trade(
        self,
        side: Side,
        order: api::Order,
        key: Option<String>,
    ) -> Result<Traded, ApiError> {
        let keyed = KeyedOrder { side, key: key.filter(|_| !order.dry_run), order, made: 0 };
        let _claim = keyed.key.clone().map(|key| self.claim(key)).transpose()?;
        let request = keyed.clone();
        self.0.purse.let_search_catch_up().await;
        let start = self.0.purse.reply(move |wallet, ledger| {
            let fills = request.recall(wallet)?;
            let wish = fills
                .is_empty()
                .then(|| Wish::new(wallet, ledger, side, &request.order))
                .transpose()?;
            Ok((ledger.block(), wish.ok_or(fills)))
        });
        let ((block, wish), limit) = (start.await?.0, keyed.order.limit);
        let wish = match wish {
            Ok(wish) => wish,
            Err(fills) => {
                return Ok(Traded::new(block, limit.unwrap_or_default(), fills, Vec::new()));
            }
        };
        self.attend().await;
        let (limit, fills, skipped) = if keyed.order.dry_run {
            let (tightest, fills) = self.preview(wish).await?;
            (limit.unwrap_or(tightest.into()), fills, Vec::new())
        } else {
            let (fills, skipped) = self.fill(wish, keyed).await?;
            (limit.unwrap_or_default(), fills, skipped)
        };
        if fills.is_empty() {
            let why = skipped.last().map_or(String::new(), |cause| format!(" ({cause})"));
            let message =
                format!("nothing in the book can be traded for that amount and limit{why}");
            return Err(ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, "no_match", message));
        }
        Ok(Traded::new(block, limit, fills, skipped))
    }

    fn claim(&self, key: String) -> Result<Claim, ApiError> {
        if lock(&self.0.ordering).insert(key.clone()) {
            return Ok(Claim(self.clone(), key));
        }
        Err(ApiError::new(
            StatusCode::CONFLICT,
            "in_progress",
            "an order with that key is under way; ask again",
        ))
    }

    async fn preview(&self, wish: Wish) -> Result<(u64, Vec<api::Fill>), Error> {
        let (limit, fills) = self.read(move |gossip, _, now| wish.plan(gossip.book(), now)).await;
        let add = |sum: Terms, more: Terms| Terms {
            tokens: Tokens(sum.tokens.0 + more.tokens.0),
            price: sum.price + more.price,
            ..sum
        };
        if let Some(all) = fills.iter().map(|fill| fill.terms).reduce(add) {
            self.0.purse.with(move |wallet, ledger| wallet.check_funds(ledger, all)).await?;
        }
        Ok((limit, fills.iter().map(api::Fill::planned).collect()))
    }

    async fn fill(
        &self,
        mut wish: Wish,
        mut keyed: KeyedOrder,
    ) -> Result<(Vec<api::Fill>, Vec<String>), Error> {
        let (mut fills, mut skipped, deadline) =
            (Vec::new(), Vec::new(), Instant::now() + ORDER_TIME);
        while skipped.len() < MAX_SKIPPED && Instant::now() < deadline {
            let next;
            (next, wish) =
                self.read(move |gossip, _, now| (wish.next(gossip.book(), now), wish)).await;
            let Some(fill) = next else { break };
            let made = match &fill.source {
                Source::Standing(offer) => self.take(offer.clone(), keyed.clone()).await,
                Source::Live(stall) => self.swap(stall, &fill, keyed.clone()).await,
            };
            let stalled = matches!(made, Ok((_, Some(_))));
            let is_taken = made.is_ok() && fill.row.quote.is_none();
            if stalled || is_taken || matches!(made, Err(Failure::Row(_))) {
                let fill = fill.clone();
                self.edit(move |gossip, _, _| gossip.book_mut().shun(&fill, stalled)).await;
            }
            match made {
                Ok((id, stall)) => {
                    let item = self.0.purse.serve(move |wallet, _| wallet.activity(id)).await?;
                    fills.push(api::Fill::made(item, Some(&fill)));
                    wish.filled(&fill);
                    keyed.made += 1;
                    if let Some(cause) = stall {
                        // The maker may yet complete it, so the same tokens must not be traded twice.
                        skipped.push(format!("item {id} is signed, but {cause}"));
                        break;
                    }
                }
                Err(Failure::Row(cause)) => skipped.push(format!("{}: {cause}", fill.row)),
                Err(Failure::Own(error)) if fills.is_empty() => return Err(error),
                Err(Failure::Own(error)) => {
                    skipped.push(error.to_string());
                    break;
                }
            }
        }
        Ok((fills, skipped))
    }

    /// Another buyer may have got there first, which the ledger won't show until the next block.
    async fn take(
        &self,
        offer: Offer,
        keyed: KeyedOrder,
    ) -> Result<(u64, Option<String>), Failure> {
        if !self.0.purse.are_unspent(vec![(offer.outpoint, offer.prevout())]).await {
            return Err(Failure::Row("providers say that it is taken or withdrawn".into()));
        }
        let time = self.0.purse.time();
        let order = Order { fee_rate: keyed.order.fee_rate, ..Action::Take(offer).into() };
        let take = self.0.purse.with(move |wallet, ledger| {
            let before = wallet.last_event();
            match wallet.place(ledger, time, &order)? {
                Outcome::Placed(item) if wallet.last_event() > before => {
                    keyed.remember(wallet, item.id);
                    Ok(item.id)
                }
                _ => Err(Error::BadOffer("this wallet has taken it already")),
            }
        });
        Ok((take.await?, None))
    }

    /// Gives the swap's item and, if the maker did not complete it, why. It is then being cancelled.
    async fn swap(
        &self,
        stall: &Stall,
        fill: &Fill,
        keyed: KeyedOrder,
    ) -> Result<(u64, Option<String>), Failure> {
        let (handle, purse) = (&self.0.handle, &self.0.purse);
        let mut line = Line::new(handle.clone(), stall);
        let (quote, tokens) = (fill.row.quote.unwrap_or_default(), fill.terms.tokens);
        let share =
            |insists| Request::Share { quote, tokens, block: handle.view().block(), insists };
        let firm = match line.call(share).await {
            Some(Reply::Firm(firm)) => firm,
            Some(Reply::Refused(refusal)) => return Err(Failure::Row(refusal.to_string())),
            _ => return Err(Failure::Row("the maker can't be reached".into())),
        };
        if firm.share.terms != fill.terms.mirrored() {
            return Err(Failure::Row("the maker named other terms than it listed".into()));
        }
        // Signing for coins that don't exist would cost a cancellation.
        if !purse.are_unspent(firm.share.inputs.clone()).await {
            return Err(Failure::Row("providers say that the maker's coins are spent".into()));
        }
        let (time, terms, share) = (purse.time(), fill.terms, firm.share.clone());
        let propose = purse.with(move |wallet, ledger| {
            let (id, proposal) =
                wallet.propose(ledger, time, terms, &share, keyed.order.fee_rate)?;
            keyed.remember(wallet, id);
            Ok((id, proposal.serialize()))
        });
        let (id, proposal) = propose.await?;
        let settle = |_| Request::Settle { firm: firm.clone(), proposal: proposal.clone() };
        let outcome = match line.call(settle).await {
            Some(Reply::Signed(raw)) => {
                match bitcoin::consensus::deserialize::<Transaction>(&raw) {
                    Ok(signed) => purse
                        .with(move |wallet, _| wallet.complete(id, signed))
                        .await
                        .map_err(|it| it.to_string()),
                    Err(_) => Err("the maker's reply is malformed".into()),
                }
            }
            Some(Reply::Refused(refusal)) => Err(refusal.to_string()),
            _ => Err("the maker did not answer".into()),
        };
        if outcome.is_err() {
            self.cancel(id, "the maker did not complete the swap").await;
        }
        Ok((id, outcome.err()))
    }
}
