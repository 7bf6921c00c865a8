//! The world's part in the market: the providers' full node, the absent sellers, and the audit.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, Result};
use bitcoin::Transaction;
use bitcoin::hashes::Hash as _;
use kestrel_basechain::Reject;
use kestrel_chain::{BlockHash, OutPoint, Txid};
use kestrel_market::Listing;
use kestrel_messages::{Refusal, RelayedTags, Submission};
use kestrel_reference::Movement;
use kestrel_scenario::{BlockShape, BlockSize, ChainEvent, Hash, Holdings, Host, Seen};
use kestrel_traders::{CLOSING_BLOCKS, Statement, Stock, delivery, pay_out};
use kestrel_traffic::{Block, Origin};
use kestrel_wallet::query::{Answer, Query};
use rayon::prelude::*;

use super::Director;
use crate::computer::Event;
use crate::engine::{HostId, Nanos};
use crate::market::{FullNodeAnswer, FullNodeCall, Sent, Shopper};
use crate::process::Work;
use crate::trader::Errand;
use crate::world::SECOND;

/// Time for what a block sets off, such as a cancellation, to reach the mempool.
const SETTLE: Nanos = 3 * SECOND;
/// The longest that the audit waits for a trader to be ready, or to finish its moves.
const PATIENCE: Nanos = 300 * SECOND;

#[derive(Default)]
pub(super) struct Market {
    stock: Option<Stock>,
    relayed: RelayedTags,
    /// The lots that have yet to be listed, each with its place in the order of prices.
    lots: VecDeque<(usize, OutPoint)>,
    /// The height at which the wallet of each `purchase` step was paid.
    pub paid_at: BTreeMap<usize, u32>,
    /// The step that owns each coin: the one that it was paid, and the change of its swaps.
    buyers: BTreeMap<OutPoint, usize>,
    arrivals: BTreeMap<Txid, Nanos>,
    sent: Vec<(u32, Sent)>,
    /// Each trader's latest statement, once its moves are over.
    pub statements: BTreeMap<u32, Statement>,
    moved: BTreeMap<BlockHash, Vec<Movement>>,
    /// The traders' transactions in each block after time zero.
    pub mined: Vec<usize>,
}

impl Director<'_> {
    /// Pays the sellers and the buyers, in blocks before any host starts. There is a further lot for
    /// each purchase, so that the book keeps its size.
    pub(super) fn pay_for_purchases(&mut self) -> Result<()> {
        let (steps, offers) =
            (Vec::from_iter(self.timeline.purchases()), self.timeline.world.offers);
        if offers == 0 {
            return Ok(());
        }
        let (stock, world) = (Stock::new(self.timeline.seed), &self.world);
        let mut payments: Vec<_> =
            steps.par_iter().map(|&step| Shopper::payment(step, world)).collect();
        payments.extend(vec![stock.lot(); offers as usize + steps.len()]);
        let first = self.miners.full_node.tip().height() + 1;
        let paid = pay_out(&payments, |batches| {
            let pay = |batch| self.miners.full_node.faucet(batch);
            let txids = batches.into_iter().map(pay).collect::<Result<_, _>>()?;
            self.mine_empty_block()?;
            Ok(txids)
        })?;
        let (coins, lots) = paid.split_at(steps.len());
        self.market.buyers = coins.iter().map(|it| it.0).zip(steps.iter().copied()).collect();
        self.market.paid_at = steps.into_iter().zip(coins.iter().map(|it| first + it.1)).collect();
        self.market.lots = lots.iter().map(|(lot, _)| *lot).enumerate().collect();
        self.market.stock = Some(stock);
        Ok(())
    }

    /// Puts the next lots in every provider's book.
    pub(super) fn list(&mut self, count: usize) {
        let Market { stock: Some(stock), lots, .. } = &mut self.market else { return };
        let (height, network) = (self.miners.full_node.tip().height(), &self.world.coin);
        let lots = lots.drain(..count.min(lots.len()));
        let listings: Vec<_> =
            lots.map(|(nth, lot)| Listing::offer(stock.offer(network, nth, lot), height)).collect();
        for provider in 0..self.world.keys.len() as HostId {
            self.engine.inject(provider, self.engine.now(), Event::List(listings.clone()));
        }
    }

    pub(super) fn mine_empty_block(&mut self) -> Result<()> {
        let mine = ChainEvent::Mine { blocks: 1, size: BlockSize::Empty, shape: BlockShape::Plain };
        let blocks = self.miners.perform(&mine, self.engine.now())?;
        self.publish(&blocks)
    }

    /// Answers for a provider's full node, whose mempool is the miners'.
    pub(super) fn consult_full_node(&mut self, at: Nanos, provider: HostId, call: FullNodeCall) {
        let FullNodeCall { run, peer, call, query } = call;
        let (answer, accepted) = match query {
            Query::Outspends(query) => {
                (Some(Answer::Outspends(self.miners.full_node.outspends(&query))), None)
            }
            Query::Submit(mut submission) => match self.relay(at, &submission) {
                Some(Ok(true)) => (Some(Answer::Accepted), submission.transactions.pop()),
                Some(Ok(false)) => (Some(Answer::Accepted), None),
                refused => (refused.and_then(Result::err).map(Answer::Rejected), None),
            },
            _ => (None, None),
        };
        let work = Work::FullNodeSaid(Box::new(FullNodeAnswer { peer, call, answer, accepted }));
        self.engine.inject(provider, at, Event::Work { run, work });
    }

    /// The verdict on a submission's last transaction, which says whether that is still unmined.
    fn relay(&mut self, at: Nanos, submission: &Submission) -> Option<Result<bool, Refusal>> {
        let transactions = submission.decode()?;
        let versions = self.market.relayed.versions_of(&transactions, &submission.replaces);
        let refusals =
            submission.replaces.check(&transactions, &versions, &self.miners.full_node)?;
        let send = |(tx, refusal): (Transaction, Option<Refusal>)| {
            refusal.map_or(Ok(()), Err)?;
            match self.send_transaction(at, tx.clone()) {
                Ok(()) => self.market.relayed.note(&tx),
                Err(Reject::AlreadyMined) => return Ok(false),
                Err(reject) => return Err(Refusal::of(&reject.to_string(), tx.vsize() as u64)),
            }
            Ok(true)
        };
        transactions.into_iter().zip(refusals).map(send).collect::<Vec<_>>().pop()
    }

    /// Records each swap of a `purchase` step when a full node first sees it.
    fn note_purchase(&mut self, at: Nanos, tx: &Transaction) -> Option<()> {
        let Market { buyers, stock, .. } = &mut self.market;
        let step = *tx.input.iter().find_map(|input| buyers.get(&input.previous_output))?;
        let change = OutPoint::new(tx.compute_txid(), tx.output.len() as u32 - 1);
        let sent = stock.as_ref().filter(|_| buyers.insert(change, step).is_none())?.sent(step, tx);
        self.observe(at, sent);
        Some(())
    }

    fn send_transaction(&mut self, at: Nanos, transaction: Transaction) -> Result<(), Reject> {
        self.note_purchase(at, &transaction);
        let txid = self.miners.full_node.send_transaction(transaction)?;
        if let Entry::Vacant(place) = self.market.arrivals.entry(txid) {
            place.insert(at);
            let (txid, since) = (Hash(txid.to_byte_array()), self.millis(at));
            self.observe(at, Seen::InMempool { txid, since });
        }
        Ok(())
    }

    pub(super) fn note_sent(&mut self, at: Nanos, node: u32, sent: Sent) {
        if let Some((_, made)) = sent.called {
            let txid = sent.item.txid.map(|txid| Hash(txid.to_byte_array()));
            self.observe(at, Seen::Swap { node, sent: self.millis(made), txid });
        }
        self.market.sent.push((node, sent));
    }

    pub(super) fn note_mined(&mut self, block: &Block, movements: &[Movement]) {
        self.market.moved.insert(block.chain.hash(), movements.to_vec());
        let outside = block.txs.iter().skip(1).filter(|tx| tx.origin() == Origin::Outside);
        self.market.mined.extend(self.zero.map(|_| outside.count()));
    }

    /// Lets the last purchases arrive, mines until no trader has a transaction on its way, and records
    /// every trader's books there.
    pub(super) fn audit(&mut self) -> Result<()> {
        if self.market.stock.is_some() {
            self.run_until(self.engine.now() + Stock::DELIVERY.as_nanos() as Nanos)?;
        }
        if !self.timeline.has_market() {
            return Ok(());
        }
        self.miners.perform(&ChainEvent::StopMiners {}, self.engine.now())?;
        for _ in 0..CLOSING_BLOCKS {
            self.mine_empty_block()?;
            self.run_until(self.engine.now() + SETTLE)?;
            let is_whole = self.collect_statements()?;
            if !is_whole
                || self.market.statements.values().all(|it| it.unsettled().next().is_none())
            {
                break;
            }
        }
        let (now, tip) = (self.engine.now(), self.miners.full_node.tip().clone());
        let mut holdings = BTreeMap::<u32, Holdings>::new();
        for movement in tip.iter().filter_map(|it| self.market.moved.get(&it.hash())).flatten() {
            let held = holdings.entry(movement.wallet).or_default();
            (held.tokens, held.coin) = (held.tokens + movement.tokens, held.coin + movement.coin);
        }
        for node in 0..self.world.traders {
            let statement =
                self.market.statements.get(&node).context("it never showed its balance");
            let books =
                statement.and_then(|it| it.books(holdings.remove(&node).unwrap_or_default()));
            self.observe(now, Seen::Audited { node, books: books.map_err(|it| format!("{it:#}")) });
        }
        for (node, Sent { step, called, item }) in std::mem::take(&mut self.market.sent) {
            let arrived = item.txid.and_then(|txid| self.market.arrivals.get(&txid));
            let mut items = self.market.statements.get(&node).into_iter().flat_map(|it| &it.items);
            let (called, arrived) =
                (called.map(|it| self.millis(it.0)), arrived.map(|at| self.millis(*at)));
            let delivery = delivery(called, arrived, items.find(|now| now.id == item.id));
            self.observe(now, Seen::Delivered { step, delivery });
        }
        Ok(())
    }

    /// Returns whether every trader has given a statement at the tip.
    fn collect_statements(&mut self) -> Result<bool> {
        let (tip, deadline) = (self.miners.full_node.tip().id(), self.engine.now() + PATIENCE);
        loop {
            let statements = &mut self.market.statements;
            statements.retain(|_, it| (it.balance.block, it.balance.coin.block) == (tip, tip));
            let missing =
                Vec::from_iter((0..self.world.traders).filter(|it| !statements.contains_key(it)));
            if missing.is_empty() || self.engine.now() >= deadline {
                return Ok(missing.is_empty());
            }
            for id in missing.into_iter().map(|node| self.world.id(Host::Node(node))) {
                self.engine.inject(id, self.engine.now(), Event::Errand(Errand::Audit));
            }
            self.run_until(self.engine.now() + SECOND)?;
        }
    }
}
