//! The taker's side: fills an order from the book, one swap after another.

use axum::http::StatusCode;
use bitcoin::Transaction;
use kestrel_ledger::Tokens;
use kestrel_market::api::{self, Traded};
use kestrel_market::limits::MAX_FILLS;
use kestrel_market::message::{Reply, Request};
use kestrel_market::{Fill, Source, Stall, Wish};
use kestrel_wallet::api::{Agreed, Outcome, Units};
use kestrel_wallet::{Action, Asset, Error, FeeLimit, Intent, Offer, Order, Side, Wallet};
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
    /// What is left of `max_fee` after them.
    fees_left: Option<u64>,
}

/// How far an order has come.
#[derive(Default)]
struct Progress {
    fills: Vec<api::Fill>,
    skipped: Vec<String>,
    /// In a dry run: the swaps so far, and the most that their fees can come to.
    planned: Vec<Intent>,
    most_fee: u64,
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
        wallet.remember(self.key_of(self.made).as_deref(), &(self.side, self.order.identity()), id);
    }

    fn recall(&self, wallet: &Wallet) -> Result<Vec<api::Fill>, Error> {
        let recall = |fill| {
            wallet
                .recall(self.key_of(fill).as_deref(), &(self.side, self.order.identity()))
                .transpose()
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
        let fees_left = order.max_fee.map(|most| u64::try_from(most.0)).transpose();
        let fees_left =
            fees_left.map_err(|_| Error::BadAmount("`max_fee` is out of range".into()))?;
        let key = key.filter(|_| !order.dry_run);
        let keyed = KeyedOrder { side, key, order, made: 0, fees_left };
        let _claim = keyed.key.clone().map(|key| self.claim(key)).transpose()?;
        let request = keyed.clone();
        self.0.purse.let_search_catch_up().await;
        let start = self.0.purse.reply(move |wallet, ledger| {
            let fills = request.recall(wallet)?;
            let wish = fills
                .is_empty()
                .then(|| Wish::new(wallet, ledger, side, &request.order))
                .transpose()?;
            let fee_rate = wallet.fee_rate(request.order.fee_rate)? as f64 / 1000.0;
            Ok((ledger.block(), fee_rate, wish.ok_or(fills)))
        });
        let ((block, fee_rate, wish), order) = (start.await?.0, keyed.order.clone());
        let (limit, Progress { fills, skipped, most_fee, .. }) = match wish {
            Ok(wish) => {
                self.attend().await;
                self.fill(wish, keyed).await?
            }
            Err(fills) => {
                (order.limit.unwrap_or_default(), Progress { fills, ..Progress::default() })
            }
        };
        if fills.is_empty() {
            let why = skipped.last().map_or(String::new(), |cause| format!(" ({cause})"));
            let message =
                format!("nothing in the book can be traded for that amount and limit{why}");
            return Err(ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, "no_match", message));
        }
        let mut traded = Traded::new(block, limit, fee_rate, fills, skipped);
        if order.dry_run {
            traded.max_fee = most_fee.into();
            self.advise(side, &mut traded.advice).await;
        }
        Ok(traded)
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

    /// Gives the limit that the order kept to. A dry run takes the same steps, short of calling
    /// makers and signing, so that it refuses what the order would.
    async fn fill(
        &self,
        mut wish: Wish,
        mut keyed: KeyedOrder,
    ) -> Result<(Units, Progress), Error> {
        let (mut done, deadline) = (Progress::default(), Instant::now() + ORDER_TIME);
        while done.skipped.len() < MAX_SKIPPED && Instant::now() < deadline {
            let next;
            (next, wish) =
                self.read(move |gossip, _, now| (wish.next(gossip.book(), now), wish)).await;
            let Some(fill) = next else { break };
            let made = self.make(&fill, &keyed, &mut done).await;
            let stalled = matches!(made, Ok((_, Some(_))));
            let is_taken = made.is_ok() && fill.row.quote.is_none() && !keyed.order.dry_run;
            if stalled || is_taken || matches!(made, Err(Failure::Row(_))) {
                let fill = fill.clone();
                self.edit(move |gossip, _, _| gossip.book_mut().shun(&fill, stalled)).await;
            }
            match made {
                Ok((made, stall)) => {
                    let fee = made.fee.0.try_into().unwrap_or(u64::MAX);
                    keyed.fees_left = keyed.fees_left.map(|left| left.saturating_sub(fee));
                    keyed.made += 1;
                    wish.filled(&fill);
                    done.fills.push(made);
                    if let Some(cause) = stall {
                        // The maker may yet complete it, so the same tokens must not be traded twice.
                        done.skipped.push(cause);
                        break;
                    }
                }
                Err(Failure::Row(cause)) => {
                    let tokens = Units::from(fill.terms.tokens.0).named(Asset::TOKEN);
                    let price = Units::from(fill.terms.price).named(Asset::COIN);
                    done.skipped.push(format!("{tokens} for {price}: {cause}"));
                }
                Err(Failure::Own(error)) if done.fills.is_empty() => return Err(error),
                Err(Failure::Own(error)) => {
                    done.skipped.push(format!("the next swap: {error}"));
                    break;
                }
            }
        }
        if let Tokens(tokens @ 1..) = wish.tied_up() {
            done.skipped.push(format!(
                "{tokens} KST are in the change of these swaps, and can be sold after the next block"
            ));
        }
        Ok((wish.limit().into(), done))
    }

    /// Makes one swap, or rehearses it. If its maker did not complete it, this also says so.
    async fn make(
        &self,
        fill: &Fill,
        keyed: &KeyedOrder,
        done: &mut Progress,
    ) -> Result<(api::Fill, Option<String>), Failure> {
        let (purse, rate) = (&self.0.purse, keyed.order.fee_rate);
        // Another buyer may have got there first, which the ledger won't show until the next block.
        if let Source::Standing(offer) = &fill.source
            && !purse.are_unspent(vec![(offer.outpoint, offer.prevout())]).await
        {
            return Err(Failure::Row("providers say that it is taken or withdrawn".into()));
        }
        let (earlier, next) = (done.planned.clone(), fill.intent());
        let rehearse =
            purse.with(move |wallet, ledger| wallet.rehearse(ledger, &earlier, &next, rate));
        let cost = rehearse.await?;
        let (id, stall) = match &fill.source {
            _ if keyed.order.dry_run => {
                done.planned.push(fill.intent());
                done.most_fee += cost.most;
                return Ok((api::Fill::planned(fill, cost.likely), None));
            }
            Source::Standing(offer) => (self.take(offer.clone(), keyed.clone()).await?, None),
            Source::Live(stall) => self.swap(stall, fill, keyed.clone()).await?,
        };
        let item = purse.serve(move |wallet, _| wallet.activity(id)).await?;
        let stall = stall.map(|cause| format!("item {id} is signed, but {cause}"));
        Ok((api::Fill::made(item, Some(fill)), stall))
    }

    async fn take(&self, offer: Offer, keyed: KeyedOrder) -> Result<u64, Error> {
        let time = self.0.purse.time();
        let agreed = Agreed { fee: keyed.fees_left.map(Into::into), ..Agreed::default() };
        let order = Order { fee_rate: keyed.order.fee_rate, agreed, ..Action::Take(offer).into() };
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
        take.await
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
            let fees = FeeLimit { rate: keyed.order.fee_rate, most: keyed.fees_left };
            let (id, proposal) = wallet.propose(ledger, time, terms, &share, fees)?;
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
