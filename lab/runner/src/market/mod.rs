//! Traders who find each other through the market, as bots would.
//!
//! Each order has an idempotency key. It is sent until the node answers, through any crash, and then
//! once more, to see that it trades only once.

mod audit;
pub mod purchases;

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use bitcoin::hashes::Hash as _;
use kestrel_market::api::{Order, Side, Traded};
use kestrel_node::api::ErrorBody;
use kestrel_scenario::{Delivery, Hash, Holdings, Millis, Move, Placed, Seen};
use kestrel_traders::{
    Chore, Intent, Lot, Mover, READING, Tending, agree, cancel_receipts, delivery, is_filled,
    item_receipt, reprice, terms,
};
use kestrel_wallet::api::{Activity, History, Options, Preview, Sell, State, Stuck};
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::chain::BaseChain;
use crate::desk::{Answer, Desk};
use crate::traders::{LOT_PRICE_SATS, LOT_TOKENS};

const LOT: Lot = Lot { tokens: LOT_TOKENS, price: LOT_PRICE_SATS };
const TENDING_POLL: Duration = Duration::from_millis(250);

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
            let mover = Mover::new(desk.stage.seed, step);
            let played = Turn { desk: &desk, step, how, mover, outcomes }.play().await;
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
            stage.observe(Seen::Delivered { step, delivery: delivery(called, arrived, now) });
        }
        Ok(())
    }
}

/// One move by one trader.
struct Turn<'a> {
    desk: &'a Desk,
    step: usize,
    how: Move,
    mover: Mover,
    outcomes: Outcomes,
}

impl Turn<'_> {
    async fn play(mut self) -> Result<Option<Sent>> {
        match self.mover.intent(self.how, LOT) {
            Intent::List { tokens, price } => {
                let sell = Sell { tokens, price, ..Sell::default() };
                self.post("/v1/wallet/sell", &sell, terms(Side::Sell, tokens, price), false)
                    .await?;
            }
            Intent::Quote(quote) => {
                let terms = terms(quote.side, quote.tokens, quote.price);
                self.post("/v1/market/quotes", &quote, terms, true).await?;
            }
            Intent::Trade(side, order) => return self.trade(side, order).await,
            Intent::Pick(side, kind) => {
                let book = self.desk.get("/v1/market/book?limit=1000").await?;
                match self.mover.pick(book, side, kind) {
                    Some(order) => return self.trade(side, order).await,
                    None => self.count("the book has no such row"),
                }
            }
            Intent::Cancel => self.cancel().await?,
            Intent::Reprice => self.reprice().await?,
            Intent::Shop(order) => return self.shop(order).await,
            Intent::Tend(tending) => self.tend(tending).await?,
        }
        Ok(None)
    }

    async fn reprice(&self) -> Result<()> {
        let open = self.desk.get::<History>("/v1/wallet/history?open=true").await?.items;
        let Some((id, change)) = reprice(&open) else {
            self.count("no quote is open");
            return Ok(());
        };
        let path = format!("/v1/market/quotes/{id}/change");
        self.count(
            &self
                .send::<Activity>(&path, &change)
                .await?
                .reply
                .map_or_else(|it| it.code, |it| it.state.to_string()),
        );
        Ok(())
    }

    async fn shop(&self, order: Order) -> Result<Option<Sent>> {
        match self.send("/v1/market/buy", &order).await?.reply {
            Ok(preview) => {
                sleep(READING).await;
                self.trade(Side::Buy, agree(order, preview)).await
            }
            Err(refusal) => {
                self.count(&format!("preview: {}", refusal.code));
                Ok(self.fail())
            }
        }
    }

    async fn tend(&self, mut tending: Tending) -> Result<()> {
        let began = Instant::now();
        loop {
            let open = self.desk.get::<History>("/v1/wallet/history?open=true").await?.items;
            match tending.next(&open, began.elapsed()) {
                Chore::Wait => sleep(TENDING_POLL).await,
                Chore::Mend(stuck) => {
                    let outcome =
                        self.mend(stuck).await?.map_or_else(|it| it.code, |_| "placed".into());
                    self.count(&format!("{}: {outcome}", stuck.remedy.verb()));
                }
                Chore::Over(delivery) => {
                    self.desk.stage.observe(Seen::Delivered { step: self.step, delivery });
                    return Ok(());
                }
            }
        }
    }

    async fn mend(&self, stuck: Stuck) -> Result<Result<Activity, ErrorBody>> {
        let path = format!("/v1/wallet/history/{}/{}", stuck.item, stuck.remedy.verb());
        let dry_run = Options { fee_rate: stuck.fee_rate, dry_run: true, ..Options::default() };
        let body = serde_json::to_string(&dry_run)?;
        let Preview { fee_rate, agreed, key, .. } =
            match self.desk.persist("POST", &path, None, &body).await?.reply {
                Ok(preview) => preview,
                Err(refusal) => return Ok(Err(refusal)),
            };
        let order = Options { fee_rate: Some(fee_rate), dry_run: false, agreed };
        let (key, body) = (key.map(String::from), serde_json::to_string(&order)?);
        Ok(self.desk.persist("POST", &path, key.as_deref(), &body).await?.reply)
    }

    fn fail(&self) -> Option<Sent> {
        self.desk.stage.observe(Seen::Delivered { step: self.step, delivery: Delivery::Never });
        None
    }

    async fn cancel(&mut self) -> Result<()> {
        let open = self.desk.get::<History>("/v1/wallet/history?open=true").await?.items;
        let Some(id) = self.mover.to_cancel(open) else {
            self.count("nothing is open");
            return Ok(());
        };
        let path = format!("/v1/wallet/history/{id}/cancel");
        match self.send::<Activity>(&path, &Options::default()).await?.reply {
            Ok(item) => {
                self.count(&item.state.to_string());
                self.desk.acknowledge(cancel_receipts(&item));
            }
            Err(refusal) => self.count(&refusal.code),
        }
        Ok(())
    }

    fn count(&self, outcome: &str) {
        let mut outcomes = self.outcomes.lock().expect("counting does not panic");
        *outcomes.entry(format!("{:?}: {outcome}", self.how)).or_default() += 1;
    }

    async fn trade(&self, side: Side, order: Order) -> Result<Option<Sent>> {
        let (tokens, limit) = (order.tokens, order.limit.unwrap_or_default());
        let path = if side == Side::Buy { "/v1/market/buy" } else { "/v1/market/sell" };
        let items =
            |traded: Traded| traded.fills.into_iter().filter_map(|fill| fill.item).collect();
        let (called, items) =
            self.order(path, &order, terms(side, tokens, limit), false, items).await?;
        if self.how == Move::Shop && !is_filled(&order, &items) {
            return Ok(self.fail());
        }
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
            Err(ErrorBody { code, message, .. }) if code == "no_match" => message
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
        let answer = self.desk.persist("POST", path, Some(&key), &body).await?;
        if !answer.reply.as_ref().is_err_and(|refusal| refusal.code == "bare_key") {
            return Ok(answer);
        }
        // No scenario copies a trader's disk.
        self.desk.persist::<IgnoredAny>("POST", "/v1/wallet/only-copy", None, "{}").await?;
        self.desk.persist("POST", path, Some(&key), &body).await
    }
}
