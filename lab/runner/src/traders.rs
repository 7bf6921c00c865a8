//! Traders who swap through their nodes' wallet API.
//!
//! Each buys from the next. The offers are all made before time zero, so that a `swap` step tests
//! one thing: whether that node, at that moment, signs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bitcoin::ScriptBuf;
use kestrel_basechain::Order;
use kestrel_scenario::{Action, Host, HostEvent, Millis, Move, Seen, Timeline};
use kestrel_traders::{SPARE_COINS, item_receipt, keys_receipt};
use kestrel_traffic::Payment;
use kestrel_wallet::api::{Activity, Info};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::chain::BaseChain;
use crate::desk::{Desk, POLL};
use crate::market::Market;
use crate::stage::Stage;

/// What one swap trades, in the smallest units.
pub const LOT_TOKENS: u64 = 250;
pub const LOT_PRICE_SATS: u64 = 5_000_000;
/// Base coin for each swap that a trader makes or offers, fees included.
const COIN_SATS: u64 = 2 * LOT_PRICE_SATS;

/// More wallets than this are each asked less often, so that the asking slows no swap.
const WATCHED_AT_ONCE: usize = 4;

const ENROL_TIMEOUT: Duration = Duration::from_secs(180);
/// How often a block is mined while offers wait for one.
const ENROL_BLOCK_GAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Traders {
    desks: BTreeMap<u32, Arc<Desk>>,
    /// Every node that ever holds a wallet, with that wallet's words.
    holders: BTreeMap<u32, (Arc<Desk>, String)>,
    swaps: JoinSet<()>,
    historians: JoinSet<()>,
    market: Market,
}

impl Traders {
    /// Creates and funds the wallets, and opens an offer for every swap of the timeline.
    pub async fn enrol(stage: &Arc<Stage>, timeline: &Timeline, chain: &BaseChain) -> Result<Self> {
        let count = crate::play::cast(timeline).traders;
        let mut traders = Self::default();
        if count == 0 {
            return Ok(traders);
        }
        let mut buys = vec![0; count as usize];
        for step in &timeline.steps {
            if let Action::Host(Host::Node(node), HostEvent::Swap {}) = step.action {
                *buys.get_mut(node as usize).context("only traders can swap")? += 1;
            }
        }
        let customer = |seller: u32| (seller + count - 1) % count;
        let sells = |seller: u32| buys[customer(seller) as usize];

        let spare = if timeline.has_market() { SPARE_COINS } else { 0 };
        let mut creating = JoinSet::new();
        for node in 0..count {
            let desk = Desk::at(stage, node)?;
            traders.desks.insert(node, desk.clone());
            let (buys, sells) = (buys[node as usize], sells(node));
            creating.spawn(async move {
                let made = desk.create_wallet().await?;
                let lots = sells + spare;
                anyhow::Ok((node, made, desk.payments(lots.max(1), buys + lots + 1).await?))
            });
        }
        // The demo has neither kind of step, and its visitors may pay wallets that are no trader's.
        let is_watched =
            timeline.handles_wallets() || timeline.has_market() || timeline.awaits_wallets();
        let mut words = BTreeMap::new();
        for created in creating.join_all().await {
            let (node, made, payments) = created?;
            if is_watched {
                chain.enrol(node, made.descriptors).await?;
            }
            words.insert(node, made.words);
            chain.call(move |client| client.faucet(&payments)).await?;
        }
        let mine = || chain.call(|client| client.mine(&Order::default()));
        mine().await?;

        let mut offering = JoinSet::new();
        for (&node, desk) in &traders.desks {
            let (desk, buyer, sells) =
                (desk.clone(), traders.desks[&customer(node)].clone(), sells(node));
            offering.spawn(async move {
                let offers = timeout(ENROL_TIMEOUT, desk.open_offers(sells)).await;
                let offers =
                    offers.with_context(|| format!("trader {node}'s offers did not open"))?;
                buyer.wanted.lock().await.extend(offers?);
                anyhow::Ok(())
            });
        }
        let mut mined = Instant::now();
        while !offering.is_empty() {
            tokio::select! {
                Some(opened) = offering.join_next() => opened??,
                () = tokio::time::sleep_until(mined + ENROL_BLOCK_GAP) => {
                    mine().await?;
                    mined = Instant::now();
                }
            }
        }
        for desk in traders.desks.values() {
            traders.historians.spawn(desk.clone().keep_history());
        }
        let mut wallets = timeline.wallets();
        wallets.retain(|_, maker| words.contains_key(maker));
        let gap = POLL * wallets.len().div_ceil(WATCHED_AT_ONCE) as u32;
        for (node, maker) in wallets.into_iter().filter(|_| is_watched) {
            let desk = Desk::at(stage, node)?;
            traders.historians.spawn(desk.clone().watch_wallet(gap));
            traders.holders.insert(node, (desk, words[&maker].clone()));
        }
        Ok(traders)
    }

    /// Carries out a step on a node's wallet, in the background.
    pub fn handle_wallet(&mut self, node: u32, event: HostEvent, chain: &BaseChain) {
        let Some((desk, words)) = self.holders.get(&node).cloned() else { return };
        let client = chain.client();
        self.historians.spawn(async move {
            if let Err(error) = desk.handle_wallet(&event, &words, client).await {
                desk.stage.note(format!("node {node} did not finish {event:?}: {error:#}"));
            }
        });
    }

    /// Waits until `deadline` for each wallet's balance, since a restore may outlast the timeline.
    pub async fn await_balances(&self, deadline: Millis) {
        for (node, (desk, _)) in &self.holders {
            let recorded = tokio::select! {
                recorded = desk.await_balance() => recorded,
                () = desk.stage.watch.sleep_until(deadline) => Err(anyhow!("the run gave up")),
            };
            // A scenario may leave a node off or without a wallet, so this does not fail the run.
            if let Err(error) = recorded {
                desk.stage.note(format!("node {node} gave no last balance: {error:#}"));
            }
        }
    }

    pub fn count(&self) -> u32 {
        self.desks.len() as u32
    }

    pub fn desk(&self, node: u32) -> Option<Arc<Desk>> {
        self.desks.get(&node).cloned()
    }

    /// Has a trader take its next offer, in the background.
    pub fn swap(&mut self, node: u32) {
        if let Some(desk) = self.desk(node) {
            self.swaps.spawn(async move {
                if let Err(error) = desk.swap().await {
                    desk.stage.note(format!("trader {node} could not swap: {error:#}"));
                }
            });
        }
    }

    pub fn trade(&mut self, node: u32, step: usize, how: Move) {
        if let Some(desk) = self.desk(node) {
            self.market.play(desk, step, how);
        }
    }

    /// Audits the traders, if any has been in the market.
    pub async fn close_market(&mut self, chain: &BaseChain) -> Result<()> {
        self.market.close(self.desks.values().cloned().collect(), chain).await
    }

    /// Returns when every swap call has been answered.
    pub async fn finish(&mut self) {
        while self.swaps.join_next().await.is_some() {}
        self.historians.shutdown().await;
    }
}

pub struct NewWallet {
    words: String,
    descriptors: Vec<String>,
}

impl Desk {
    pub async fn new_wallet(&self) -> Result<NewWallet> {
        let created = self.call_until("", Some(json!({ "passphrase": "" })), |_| true).await?;
        let info: Info = serde_json::from_value(self.call_until("", None, |_| true).await?)?;
        self.acknowledge([keys_receipt(&info)]);
        let words = created["words"].as_str().context("the new wallet has no words")?.into();
        Ok(NewWallet { words, descriptors: info.descriptors })
    }

    /// The scripts at which the wallet takes tokens and base coin.
    pub async fn scripts(&self) -> Result<[ScriptBuf; 2]> {
        let addresses = self.call_until("/receive", Some(json!({})), |_| true).await?;
        let script = |name: &str| {
            anyhow::Ok(ScriptBuf::from_hex(addresses[name].as_str().context("no script")?)?)
        };
        Ok([script("token_script")?, script("coin_script")?])
    }

    async fn create_wallet(&self) -> Result<NewWallet> {
        // A node on another machine starts in its own time.
        let is_synced = async || matches!(self.request("/v1/status", None).await, Ok(Some(it)) if it["state"] == "synced");
        while !is_synced().await {
            sleep(POLL).await;
        }
        self.new_wallet().await
    }

    /// What the faucet should pay it. A trader gets a coin for each swap, so that none waits for change.
    pub async fn payments(&self, lots: usize, coins: usize) -> Result<Vec<Payment>> {
        let [tokens, coin] = self.scripts().await?;
        let tokens = Payment { script: tokens, sats: 0, tokens: 4 * LOT_TOKENS };
        let coin = Payment { script: coin, sats: COIN_SATS, tokens: 0 };
        Ok([vec![tokens; lots], vec![coin; coins]].concat())
    }

    async fn open_offers(&self, count: usize) -> Result<Vec<String>> {
        let funded = |balance: &Value| {
            ["tokens", "coin"]
                .iter()
                .all(|asset| balance[asset]["spendable"].as_str().is_some_and(|n| n != "0"))
        };
        self.call_until("/balance", None, funded).await?;
        let mut ids = Vec::new();
        for _ in 0..count {
            let terms =
                json!({ "tokens": LOT_TOKENS.to_string(), "price": LOT_PRICE_SATS.to_string() });
            ids.push(self.call_until("/sell", Some(terms), |_| true).await?["id"].take());
        }
        let mut offers = Vec::new();
        for id in ids {
            let open = |sale: &Value| sale["offer"]["open"] == true;
            let sale = self.call_until(&format!("/history/{id}"), None, open).await?;
            self.acknowledge([item_receipt(&Activity::deserialize(&sale)?)]);
            offers.push(sale["offer"]["text"].as_str().context("the offer has no text")?.into());
        }
        Ok(offers)
    }

    /// Takes the next offer, and returns the wallet's account of it unless the node refused.
    pub async fn swap(&self) -> Result<Option<Value>> {
        let mut wanted = self.wanted.lock().await;
        let offer = wanted.pop_front().context("it has no offer left to take")?;
        let sent = self.stage.watch.now();
        let purchase = self.call("/take", Some(json!({ "offer": offer }))).await?;
        let txid =
            purchase.as_ref().map(|it| serde_json::from_value(it["txid"].clone())).transpose()?;
        self.stage.observe(Seen::Swap { node: self.node, sent, txid });
        match &purchase {
            Some(item) => self.acknowledge([item_receipt(&Activity::deserialize(item)?)]),
            None => wanted.push_front(offer),
        }
        Ok(purchase)
    }
}
