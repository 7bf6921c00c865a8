//! A validating node with no I/O or clock. Times are Unix milliseconds, given by the caller.

use std::sync::Arc;

use bitcoin::consensus::deserialize;
use bitcoin::{BlockHash, OutPoint, Transaction, Txid};
use bytes::Bytes;
use kestrel_chain::{BlockId, Chain, Header, HeaderError, MAX_FUTURE_S};
use kestrel_messages::fees::{FeeSigns, RECENT_BLOCKS};
use kestrel_messages::outspend::{MempoolEntry, Outspend, OutspendQuery, Outspends, shortfall};
use kestrel_scenario::Bids;
use kestrel_traffic::{Block, Faucet, FaucetError, History, Payment, Tx, World};
use serde::{Deserialize, Serialize};

use crate::bidding::Bidding;
use crate::limits::PARALLEL_FROM;
use crate::mempool::Mempool;
use crate::rules::{self, Reject, require};
use crate::tree::{Entry, Seen, Status, Tree};
use crate::utxos::Utxo;

/// What became of a block that was not refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Accepted {
    /// It is the new tip.
    Best,
    /// Its branch has no more work than the tip's, so it is stored and not yet checked.
    Aside,
    /// The node had it already.
    Duplicate,
}

/// A moment at which a node's best chain changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TipChange {
    pub tip: BlockId,
    pub at_ms: u64,
}

/// Why the faucet did not pay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FaucetFailure {
    #[error(transparent)]
    Faucet(#[from] FaucetError),
    #[error("the mempool refused the payment: {0}")]
    Refused(#[from] Reject),
}

/// A block tree, its unspent outputs, a mempool and the generator that fills new blocks.
pub struct FullNode {
    pub(crate) world: World,
    pub(crate) tree: Tree,
    pub(crate) mempool: Mempool,
    pub(crate) bidding: Bidding,
    /// Differs for each block of each node, so that no two blocks come out the same.
    pub(crate) salt: u64,
    /// The faucet at first, and after each payment. A reorganisation can make any of them the live one.
    faucets: Vec<Faucet>,
    tips: Vec<TipChange>,
}

impl FullNode {
    /// A node at the end of a history. It must have no bare ids, which have no bytes to serve.
    pub fn new(history: &History) -> Self {
        Self::numbered(history, 0)
    }

    /// One of several nodes on a chain. Each needs its own `index`, which picks its faucet.
    pub fn numbered(history: &History, index: u32) -> Self {
        Self::watched(history, index, |_| {})
    }

    /// The same, and `watch` is shown each block of the history while the next is made. That is the
    /// only sight of any bare ids: the node itself serves such a block without them.
    pub fn watched(history: &History, index: u32, mut watch: impl FnMut(&Block) + Send) -> Self {
        let mut world = World::new(history);
        let mut tree = Tree::default();
        let mut next = world.next_in_history();
        while let Some(block) = next {
            if block.txs.len() < PARALLEL_FROM {
                tree.push_trusted(&block);
                watch(&block);
                next = world.next_in_history();
            } else {
                let keep = || rayon::join(|| tree.push_trusted(&block), || watch(&block));
                (next, _) = rayon::join(|| world.next_in_history(), keep);
            }
            tree.raise_floor(|hash| world.block(hash).is_some());
        }
        let start = TipChange { tip: tree.tip().id(), at_ms: u64::from(history.end_time) * 1000 };
        let (faucet, salt) = (world.faucet(index), (u64::from(index) + 1) << 32);
        Self {
            world,
            tree,
            mempool: Mempool::default(),
            bidding: Bidding::default(),
            salt,
            faucets: vec![faucet],
            tips: vec![start],
        }
    }

    /// Makes this a liar's node, which runs no scripts in blocks and so follows forged ones.
    pub fn accept_invalid(&mut self) {
        self.tree.lenient = true;
    }

    /// The token genesis, watched addresses and the rest of what the history fixes.
    pub fn world(&self) -> &World {
        &self.world
    }

    /// The valid chain with the most work. Of equals, the first to arrive.
    pub fn tip(&self) -> &Chain {
        self.tree.tip()
    }

    /// Any stored block's headers, on whatever branch.
    pub fn chain(&self, hash: &BlockHash) -> Option<&Chain> {
        self.tree.get(hash).map(|entry| &entry.chain)
    }

    pub fn raw_block(&self, hash: &BlockHash) -> Option<Bytes> {
        self.tree.get(hash).map(|entry| entry.raw.clone())
    }

    /// Every stored block in order of arrival, starting with the history.
    pub fn seen(&self) -> impl ExactSizeIterator<Item = Seen> {
        self.tree.arrivals().map(|entry| entry.seen)
    }

    /// Every tip so far, starting with the end of the history.
    pub fn tips(&self) -> &[TipChange] {
        &self.tips
    }

    /// Takes a block that this node or another of the same history has prepared.
    pub fn submit(&mut self, block: &Block, now_ms: u64) -> Result<Accepted, Reject> {
        self.submit_parts(block.header(), block.txs.clone(), now_ms)
    }

    /// Takes a block from anyone, as bytes. One with generated traffic must come through
    /// [`Self::submit`] instead, or the generator loses track of its coins.
    pub fn submit_raw(&mut self, raw: &[u8], now_ms: u64) -> Result<Accepted, Reject> {
        let block: bitcoin::Block = deserialize(raw).map_err(|_| Reject::Undecodable)?;
        self.submit_parts(&block.header, block.txdata.iter().map(Tx::outside).collect(), now_ms)
    }

    pub(crate) fn submit_parts(
        &mut self,
        header: &Header,
        txs: Arc<[Tx]>,
        now_ms: u64,
    ) -> Result<Accepted, Reject> {
        let hash = header.block_hash();
        if let Some(entry) = self.tree.get(&hash) {
            require(entry.status != Status::Invalid, Reject::KnownInvalid)?;
            return Ok(Accepted::Duplicate);
        }
        let block = Block { chain: self.check_header(header, now_ms)?, txs };
        let raw = block.raw();
        rules::check_commitments(&deserialize(&raw).map_err(|_| Reject::Undecodable)?)?;
        let status = self.tree.insert(&block, raw, now_ms).status;
        let is_best = block.chain.work() > self.tip().work();
        self.world.adopt(block);
        require(status != Status::Invalid, Reject::InvalidParent)?;
        if !is_best {
            return Ok(Accepted::Aside);
        }

        let fork = self.tree.fork_height(&hash);
        let displaced = self.outside_above(fork);
        self.tree.switch_to(hash)?;
        self.tree.note_best(fork + 1, now_ms);
        self.tree.raise_floor(|hash| self.world.block(hash).is_some());
        self.mempool.rebase(displaced, self.tree.tip(), &self.tree.utxos);
        self.tips.push(TipChange { tip: self.tip().id(), at_ms: now_ms });
        Ok(Accepted::Best)
    }

    /// Moves what was stamped `from_ms`, and every block after the first `known_blocks`, to `to_ms`.
    /// Checking a block takes time, and a process's callers can see it only afterwards.
    pub(crate) fn restamp(&mut self, known_blocks: usize, from_ms: u64, to_ms: u64) {
        let recent = self.tips[1..].iter_mut().rev().take_while(|change| change.at_ms == from_ms);
        recent.for_each(|change| change.at_ms = to_ms);
        self.tree.restamp(known_blocks, from_ms, to_ms);
    }

    fn check_header(&self, header: &Header, now_ms: u64) -> Result<Chain, Reject> {
        let parent = self.chain(&header.prev_blockhash).ok_or(Reject::UnknownParent)?;
        let chain =
            parent.extend(&self.world.history().params, header).map_err(|error| match error {
                HeaderError::NotLinked | HeaderError::TooHigh => Reject::UnknownParent,
                HeaderError::WrongBits { .. } => Reject::WrongBits,
                HeaderError::TooEarly { .. } => Reject::TooOld,
                HeaderError::OldVersion { .. } => Reject::Version,
                HeaderError::NoWork => Reject::NoWork,
            })?;
        require(u64::from(header.time) <= now_ms / 1000 + u64::from(MAX_FUTURE_S), Reject::TooNew)?;
        Ok(chain)
    }

    /// The outside transactions of the active branch above `height`, in order.
    pub(crate) fn outside_above(&self, height: u32) -> Vec<Transaction> {
        (height + 1..).map_while(|height| self.tree.at(height)).flat_map(Entry::outside).collect()
    }

    /// Adds a transaction to the mempool.
    pub fn send_transaction(&mut self, tx: Transaction) -> Result<Txid, Reject> {
        self.mempool.add(tx, self.bidding.now().floor, self.tree.tip(), &self.tree.utxos)
    }

    /// Has other traffic bid this from now on.
    pub fn set_bids(&mut self, bids: Bids) {
        self.bidding.set(self.tip().height() + 1, bids);
        self.mempool.trim(bids.floor);
    }

    /// What it says of fees, for hosts that have no RPC.
    pub fn fee_signs(&self) -> FeeSigns {
        let tip = self.tip().height();
        let rates = (0..RECENT_BLOCKS).map(|depth| self.bidding.at(tip.saturating_sub(depth)).rate);
        FeeSigns {
            estimate: Some(self.bidding.estimate_kvb(tip)),
            floor: Some(self.bidding.now().floor * 1000),
            paid_in_full_blocks: rates.filter(|rate| *rate > 0).max(),
        }
    }

    /// Empties the mempool, as a restart can.
    pub fn forget_pending(&mut self) {
        self.mempool = Mempool::default();
    }

    pub fn pending(&self, txid: &Txid) -> Option<&Transaction> {
        self.mempool.get(txid)
    }

    pub fn mempool_entry(&self, txid: &Txid) -> Option<MempoolEntry> {
        let (tx, fee) = (self.mempool.get(txid)?, self.mempool.fee(txid)?.to_sat());
        let parents = tx.input.iter().map(|input| input.previous_output.txid);
        let parents = parents.filter(|parent| self.mempool.get(parent).is_some()).collect();
        Some(MempoolEntry { fee, vbytes: tx.vsize() as u64, parents })
    }

    /// What an honest provider beside this full node answers, for hosts that have no RPC.
    pub fn outspends(&self, query: &OutspendQuery) -> Outspends {
        let outputs = query.outputs.iter().map(|(at, claimed)| {
            let [unspent, mined] =
                [true, false].map(|with_mempool| Some(self.utxo(at, with_mempool)?.output));
            Outspend::of(claimed, unspent.as_ref(), mined.as_ref())
        });
        let mut ancestors = std::collections::BTreeMap::new();
        let mut wanted: Vec<_> = query.outputs.iter().map(|(at, _)| at.txid).collect();
        while let Some(txid) = wanted.pop() {
            if let Some(entry) =
                self.mempool_entry(&txid).filter(|_| !ancestors.contains_key(&txid))
            {
                wanted.extend(&entry.parents);
                ancestors.insert(txid, entry);
            }
        }
        Outspends {
            outputs: outputs.collect(),
            shortfall: Some(shortfall(ancestors, query.least_fee_rate())),
        }
    }

    /// An unspent output of the best chain, as the mempool would leave it if `with_mempool`.
    pub fn utxo(&self, outpoint: &OutPoint, with_mempool: bool) -> Option<Utxo> {
        if with_mempool {
            let output = self.mempool.output(outpoint, self.tip(), &self.tree.utxos);
            output.filter(|_| !self.mempool.spends(outpoint))
        } else {
            self.tree.utxos.get(outpoint).cloned()
        }
    }

    /// Puts a payment in the mempool. Its first outputs are `payments`, in order.
    pub fn faucet(&mut self, payments: &[Payment]) -> Result<Txid, FaucetFailure> {
        let mut faucet = self.live_faucet(true);
        let txid = self.send_transaction(faucet.pay(payments)?)?;
        self.faucets.push(faucet);
        Ok(txid)
    }

    /// A double spend of every faucet payment that the active branch lacks.
    pub(crate) fn cancel_payments(&mut self) -> Option<Transaction> {
        let mut faucet = self.live_faucet(false);
        let cancellation = faucet.pay(&[]).ok()?;
        self.faucets.push(faucet);
        Some(cancellation)
    }

    fn live_faucet(&self, with_mempool: bool) -> Faucet {
        let is_live = |faucet: &&Faucet| self.utxo(&faucet.outpoint(), with_mempool).is_some();
        self.faucets.iter().rfind(is_live).unwrap_or(&self.faucets[0]).clone()
    }
}

impl kestrel_messages::Mempool for FullNode {
    fn spent(&self, mut coins: Vec<OutPoint>) -> Option<Vec<OutPoint>> {
        coins.retain(|coin| self.mempool.spends(coin));
        Some(coins)
    }

    fn held(&self, txids: Vec<Txid>) -> Option<Vec<Transaction>> {
        Some(txids.iter().filter_map(|txid| self.pending(txid)).cloned().collect())
    }
}
