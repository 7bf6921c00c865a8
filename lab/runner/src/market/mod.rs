//! Traders who find each other through the market, as bots would.
//!
//! Each order has an idempotency key. It is sent until the node answers, through any crash, and then
//! once more, to see that it trades only once.

mod audit;

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use bitcoin::hashes::Hash as _;
use kestrel_market::api::{Book, Order, Quote, RowKind, Side, Traded};
use kestrel_node::api::ErrorBody;
use kestrel_scenario::{Delivery, Hash, Holdings, Millis, Move, Placed, Receipt, Seen};
use kestrel_wallet::api::{Activity, History, Options, Sell, State, Units};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::JoinSet;

use crate::chain::BaseChain;
use crate::desk::{Answer, Desk};
use crate::historian::{cancellation_receipts, item_receipt};
use crate::traders::{LOT_PRICE_SATS, LOT_TOKENS};

/// Prices lie within this many percent of the usual one.
const SPREAD_PERCENT: u64 = 10;

#[derive(Default)]
pub struct Market {
    moves: JoinSet<Option<Sent>>,
    outcomes: Outcomes,
}

/// How often each kind of move ended in each way.
type Outcomes = Arc<Mutex<BTreeMap<String, u32>>>;

/// An order's first swap, on its way to the miners.
struct Sent {
    step: usize,
    node: u32,
    /// None if the node crashed during the call.
    called: Option<Millis>,
    item: Activity,
}

impl Market {
    /// Has a trader make its move, in the background.
    pub fn play(&mut self, desk: Arc<Desk>, step: usize, how: Move) {
        let outcomes = self.outcomes.clone();
        self.moves.spawn(async move {
            let rng = SmallRng::seed_from_u64(desk.stage.seed << 32 ^ step as u64);
            let played = Turn { desk: &desk, step, how, rng, outcomes }.play().await;
            played
                .inspect_err(|error| desk.stage.abort(format!("trader {}: {error:#}", desk.node)))
                .ok()?
        });
    }

    /// Waits for every move, lets the chain settle, and records each trader's books and each swap's delivery.
    pub async fn close(&mut self, desks: Vec<Arc<Desk>>, chain: &BaseChain) -> Result<()> {
        let Some(stage) =
            desks.first().filter(|_| !self.moves.is_empty()).map(|desk| desk.stage.clone())
        else {
            return Ok(());
        };
        let sent = std::mem::take(&mut self.moves).join_all().await;
        for (outcome, count) in self.outcomes.lock().expect("counting does not panic").iter() {
            stage.note(format!("{count:5} {outcome}"));
        }
        let histories = audit::audit(desks, chain).await?;
        let arrivals: HashMap<_, _> =
            chain.call(|client| client.arrivals()).await?.into_iter().rev().collect();
        for Sent { step, node, called, item } in sent.into_iter().flatten() {
            let arrived =
                item.txid.and_then(|txid| arrivals.get(&txid)).map(|&at| stage.at_lab_time(at));
            let now =
                histories.get(&node).and_then(|items| items.iter().find(|now| now.id == item.id));
            let delivery = match (called, arrived) {
                (Some(called), Some(arrived)) => Delivery::After(arrived.saturating_sub(called)),
                (None, _) => Delivery::Interrupted,
                _ if now.is_some_and(|now| now.state == State::Conflicted) => Delivery::Interrupted,
                _ => Delivery::Never,
            };
            stage.observe(Seen::Delivered { step, delivery });
        }
        Ok(())
    }
}

/// One move by one trader.
struct Turn<'a> {
    desk: &'a Desk,
    step: usize,
    how: Move,
    rng: SmallRng,
    outcomes: Outcomes,
}

impl Turn<'_> {
    async fn play(mut self) -> Result<Option<Sent>> {
        let tokens = self.rng.random_range(LOT_TOKENS / 10..=LOT_TOKENS);
        let at = |percent: u64| {
            (tokens * LOT_PRICE_SATS / LOT_TOKENS * percent / 100 + tokens % 7).into()
        };
        let (margin, side) = (self.rng.random_range(0..=SPREAD_PERCENT), self.side());
        let (ask, bid, tokens) = (at(100 + margin), at(100 - margin), Units::from(tokens));
        match self.how {
            Move::List => {
                let sell = Sell { tokens, price: ask, ..Sell::default() };
                self.post("/v1/wallet/sell", &sell, terms(Side::Sell, tokens, ask), false).await?;
            }
            Move::Quote => {
                let price = if side == Side::Sell { ask } else { bid };
                let quote = Quote {
                    dry_run: false,
                    side,
                    tokens,
                    price,
                    least: None,
                    seconds: Some(self.rng.random_range(20..120)),
                };
                self.post("/v1/market/quotes", &quote, terms(side, tokens, price), true).await?;
            }
            Move::Buy => return self.trade(Side::Buy, tokens, ask, None).await,
            Move::Sell => return self.trade(Side::Sell, tokens, bid, None).await,
            Move::Take => return self.pick(Side::Buy, RowKind::Standing).await,
            Move::Hit => return self.pick(side, RowKind::Live).await,
            Move::Cancel => self.cancel().await?,
        }
        Ok(None)
    }

    async fn cancel(&mut self) -> Result<()> {
        let mut open = self.desk.get::<History>("/v1/wallet/history?open=true").await?.items;
        open.retain(|item| item.state != State::Confirmed);
        let Some(&Activity { id, .. }) = open.choose(&mut self.rng) else {
            self.count("nothing is open");
            return Ok(());
        };
        let path = format!("/v1/wallet/history/{id}/cancel");
        match self.send::<Activity>(&path, &Options::default()).await?.reply {
            Ok(item) => {
                self.count(&item.state.to_string());
                // Accepting the call is an acknowledgement, whatever state the reply gives.
                let raced = Receipt::Cancellation { id, certain: false };
                self.desk.acknowledge(cancellation_receipts(&item).chain([raced]));
            }
            Err(refusal) => self.count(&refusal.code),
        }
        Ok(())
    }

    fn count(&self, outcome: &str) {
        let mut outcomes = self.outcomes.lock().expect("counting does not panic");
        *outcomes.entry(format!("{:?}: {outcome}", self.how)).or_default() += 1;
    }

    fn side(&mut self) -> Side {
        if self.rng.random() { Side::Buy } else { Side::Sell }
    }

    async fn pick(&mut self, side: Side, kind: RowKind) -> Result<Option<Sent>> {
        let book: Book = self.desk.get("/v1/market/book?limit=1000").await?;
        let mut rows = if side == Side::Buy { book.asks } else { book.bids };
        rows.retain(|row| row.kind == kind && !row.own);
        let Some(row) = rows.choose(&mut self.rng) else {
            self.count("the book has no such row");
            return Ok(None);
        };
        let tokens = self.rng.random_range(row.least.0..=row.tokens.0);
        // The row's price and this part's are each rounded, by less than a unit.
        let slack = if side == Side::Buy { 2 } else { -2 };
        let limit = row.price.0 * tokens / row.tokens.0 + slack;
        self.trade(side, Units(tokens), Units(limit), Some(row.id.clone())).await
    }

    async fn trade(
        &self,
        side: Side,
        tokens: Units,
        limit: Units,
        row: Option<String>,
    ) -> Result<Option<Sent>> {
        let order = Order { tokens, limit: Some(limit), row, ..Order::default() };
        let path = if side == Side::Buy { "/v1/market/buy" } else { "/v1/market/sell" };
        let items =
            |traded: Traded| traded.fills.into_iter().filter_map(|fill| fill.item).collect();
        let (called, items) =
            self.order(path, &order, terms(side, tokens, limit), false, items).await?;
        let (step, node) = (self.step, self.desk.node);
        let item = items
            .into_iter()
            .next()
            .filter(|item| matches!(item.state, State::Pending | State::Confirmed));
        if let Some((sent, item)) = called.zip(item.as_ref()) {
            self.desk.stage.observe(Seen::Swap {
                node,
                sent,
                txid: item.txid.map(|txid| Hash(txid.to_byte_array())),
            });
        }
        Ok(item.map(|item| Sent { step, node, called, item }))
    }

    async fn post(
        &self,
        path: &str,
        body: &impl Serialize,
        terms: Holdings,
        is_quote: bool,
    ) -> Result<()> {
        self.order(path, body, terms, is_quote, |item: Activity| vec![item]).await.map(drop)
    }

    /// Places an order and repeats it, and records both replies.
    async fn order<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        terms: Holdings,
        is_quote: bool,
        items: impl Fn(T) -> Vec<Activity>,
    ) -> Result<(Option<Millis>, Vec<Activity>)> {
        let (stage, node) = (&self.desk.stage, self.desk.node);
        let Answer { called, reply } = self.send(path, body).await?;
        let reply = reply.map(&items);
        self.count(&match &reply {
            Ok(items) => items.last().map_or(String::new(), |item| item.state.to_string()),
            // The end of this message says why the last row was passed over.
            Err(ErrorBody { code, message }) if code == "no_match" => message
                .rsplit_once(": ")
                .map_or(code.as_str(), |(_, cause)| cause.trim_end_matches(')'))
                .into(),
            Err(refusal) => refusal.code.clone(),
        });
        let Ok(first) = reply else {
            stage.observe(Seen::Swap { node, sent: stage.watch.now(), txid: None });
            return Ok((None, Vec::new()));
        };
        self.desk.acknowledge(first.iter().map(item_receipt));
        let repeated = self.send(path, body).await?.reply.map(&items).unwrap_or_default();
        let ids = |items: &[Activity]| items.iter().map(|item| item.id).collect();
        let order = Placed { terms, is_quote, items: ids(&first), repeated: ids(&repeated) };
        stage.observe(Seen::Ordered { node, order });
        Ok((called, first))
    }

    async fn send<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<Answer<T>> {
        let (key, body) = (format!("step-{}", self.step), serde_json::to_string(body)?);
        self.desk.persist("POST", path, Some(&key), &body).await
    }
}

fn terms(side: Side, tokens: Units, price: Units) -> Holdings {
    let sign = if side == Side::Buy { 1 } else { -1 };
    Holdings { tokens: sign * tokens.0 as i64, coin: -sign * price.0 as i64 }
}
