//! The generator: a tree of recent blocks, and a coin table that moves to whichever is built on.

use std::collections::{BTreeMap, VecDeque};

use bitcoin::block::Version;
use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, Transaction};
use kestrel_chain::{Chain, Checkpoint, Header, HeaderError, merkle_root};
use kestrel_ledger::Genesis;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::block::{Block, Tx};
use crate::coinbase;
use crate::coins::{Coin, Coins};
use crate::fan_out::{self, FanOut, PREMINE_SATS};
use crate::faucet::Faucet;
use crate::filler::Filler;
use crate::history::{History, Load};
use crate::limits::{FAUCETS, REMEMBERED_BLOCKS, REMEMBERED_TXS, SUBSIDY};
use crate::owners::{Owner, Owners};
use crate::plan::pay;
use crate::shapes::Planner;

/// What to put in one block.
#[derive(Clone, Debug)]
pub struct Recipe {
    /// The block to build on.
    pub parent: BlockHash,
    /// Unix seconds. It is raised if the header rules need that.
    pub time: u32,
    /// The generated traffic. Transactions mined again count towards it.
    pub load: Load,
    /// Blocks on one parent differ when this does.
    pub salt: u64,
    /// Transactions from outside, valid on the parent, to go first.
    pub include: Vec<Transaction>,
    /// A block at the same height on another branch, and the percentage of it to mine again.
    pub reuse: Option<(Block, u32)>,
    /// Adds a transfer whose witness fails, which only a full node can see.
    pub invalid: bool,
}

impl Recipe {
    /// A valid block of fresh traffic.
    pub fn new(parent: BlockHash, time: u32, load: Load) -> Self {
        Self { parent, time, load, salt: 0, include: Vec::new(), reuse: None, invalid: false }
    }
}

/// Why a block can't be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BuildError {
    #[error("block {0} is unknown, or too deep to build on")]
    UnknownParent(BlockHash),
    #[error(transparent)]
    Header(#[from] HeaderError),
}

/// Makes the blocks of a [`History`], and then any others.
pub struct World {
    history: History,
    owners: Owners,
    coins: Coins,
    /// The block whose coins `coins` holds.
    at: Chain,
    genesis: Genesis,
    faucets: Vec<Coin>,
    fan_out: FanOut,
    /// The two genesis blocks, until they are handed out.
    first: VecDeque<Block>,
    /// The last block of the history that is made so far.
    made: Chain,
    remembered: BTreeMap<BlockHash, Block>,
    oldest_first: VecDeque<BlockHash>,
    remembered_txs: usize,
}

impl World {
    pub fn new(history: &History) -> Self {
        let owners = Owners::new(history.seed, history.live_outputs);
        let premine = pay(owners.script(Owner::TREASURY), PREMINE_SATS);
        let txs = [coinbase::ordinary(0, history.seed, premine, &[])];
        let header = mine(
            history,
            BlockHash::all_zeros(),
            history.params.limit(),
            time_at(history, 0),
            &txs,
        );
        let chain = Chain::from_checkpoint(Checkpoint::genesis(header));
        let outpoint = OutPoint::new(txs[0].txid(), 0);
        let base = Block { chain, txs: txs.into() };

        let plan = fan_out::issue(Coin {
            outpoint,
            owner: Owner::TREASURY,
            sats: PREMINE_SATS,
            tokens: 0,
        });
        let issue = plan.make(&owners, history.mark);
        let (txid, transaction) = (issue.txid(), issue.decode().expect("it was just encoded"));
        let token = seal(history, &owners, &base.chain, time_at(history, 1), 0, Some(vec![issue]))
            .expect("the header was mined for this parent");
        Self {
            history: history.clone(),
            owners,
            coins: Coins::new(history.live_outputs),
            at: token.chain.clone(),
            genesis: Genesis::from_transaction(token.id(), &transaction).expect("it is an issue"),
            faucets: (1..=FAUCETS as usize).map(|vout| plan.coin(txid, vout)).collect(),
            fan_out: FanOut::new(&plan, txid, history.live_outputs),
            made: token.chain.clone(),
            first: [base, token].into(),
            remembered: BTreeMap::new(),
            oldest_first: VecDeque::new(),
            remembered_txs: 0,
        }
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    /// The token genesis, which is at height 1.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Owners worth asking a node about, the busiest first. Its balance moves in nearly every
    /// mean block, and it owns about 2% of all outputs.
    pub fn watched(&self) -> Vec<kestrel_ledger::Owner> {
        let scripts = self.owners.watched().map(|owner| self.owners.script(owner));
        scripts.filter_map(|it| kestrel_ledger::Owner::from_script(it.as_bytes())).collect()
    }

    /// One of the [`FAUCETS`], as it was at the genesis. Take each only once for a chain.
    pub fn faucet(&self, index: u32) -> Faucet {
        let coin = self.faucets[(index % FAUCETS) as usize];
        Faucet { coin, owners: self.owners, mark: self.history.mark }
    }

    /// The next block of the history, from height 0 on, and None after the last.
    pub fn next_in_history(&mut self) -> Option<Block> {
        if let Some(block) = self.first.pop_front() {
            return Some(block);
        }
        let height = self.made.height() + 1;
        let time = time_at(&self.history, height);
        let block = if height <= self.history.fan_out_height() {
            self.fan_out_block(time)
        } else {
            self.build(&Recipe::new(self.made.hash(), time, self.history.load_at(height)?))
        };
        let block = block.expect("the history's last block is the newest");
        self.made = block.chain.clone();
        Some(block)
    }

    /// The rest of the history.
    pub fn blocks(&mut self) -> impl Iterator<Item = Block> + '_ {
        std::iter::from_fn(|| self.next_in_history())
    }

    /// A block that can still be built on: one from the end of the fan-out on, and not too old.
    pub fn block(&self, hash: &BlockHash) -> Option<&Block> {
        self.remembered.get(hash)
    }

    /// Mines a block. The same recipe gives the same block.
    pub fn build(&mut self, recipe: &Recipe) -> Result<Block, BuildError> {
        self.seek(recipe.parent)?;
        let mut rng = self.rng(recipe.salt);
        let tag = rng.random();
        let planner = Planner {
            coins: &mut self.coins,
            owners: self.owners,
            rng,
            height: self.at.height() + 1,
            live_outputs: self.history.live_outputs,
            used_keys: BTreeMap::new(),
        };
        let txs = (!recipe.load.tiny_coinbase).then(|| {
            let mut filler = Filler::new(planner, self.history.mark);
            recipe.include.iter().all(|transaction| filler.push(Tx::outside(transaction)));
            if recipe.invalid {
                filler.forge();
            }
            let load = match &recipe.reuse {
                Some((block, percent)) => filler.reuse(&block.txs[1..], *percent, recipe.load),
                None => recipe.load,
            };
            filler.fill(load);
            filler.finish()
        });
        self.append(recipe.time, tag, txs)
    }

    /// Learns of a block that another world of the same history built, so as to build on it.
    pub fn adopt(&mut self, block: Block) {
        let (hash, txs) = (block.id().hash, block.txs.len());
        if self.remembered.insert(hash, block).is_some() {
            return;
        }
        self.oldest_first.push_back(hash);
        self.remembered_txs += txs;
        let is_full = |world: &Self| {
            world.remembered_txs > REMEMBERED_TXS || world.remembered.len() > REMEMBERED_BLOCKS
        };
        // The coin table follows along, or it would be stranded on a forgotten block.
        if !is_full(self) || self.seek(hash).is_err() {
            return;
        }
        while is_full(self) {
            let oldest =
                self.oldest_first.pop_front().and_then(|hash| self.remembered.remove(&hash));
            self.remembered_txs -= oldest.map_or(0, |block| block.txs.len());
        }
    }

    fn fan_out_block(&mut self, time: u32) -> Result<Block, BuildError> {
        let mut rng = self.rng(0);
        let txs =
            self.fan_out.next_block(&mut self.coins, &self.owners, self.history.mark, &mut rng);
        self.append(time, rng.random(), Some(txs))
    }

    /// Mines transactions that the coin table already reflects.
    fn append(&mut self, time: u32, tag: u64, txs: Option<Vec<Tx>>) -> Result<Block, BuildError> {
        let mut block = seal(&self.history, &self.owners, &self.at, time, tag, txs)?;
        // A long history must not keep all its headers alive.
        if (block.chain.height() - block.chain.root_height()) as usize > 2 * REMEMBERED_BLOCKS {
            block.chain = block.chain.trimmed(REMEMBERED_BLOCKS as u32);
        }
        self.at = block.chain.clone();
        if self.at.height() >= self.history.fan_out_height() {
            self.adopt(block.clone());
        }
        Ok(block)
    }

    /// Winds the coin table back to the fork point and forward to `target`.
    fn seek(&mut self, target: BlockHash) -> Result<(), BuildError> {
        let block = |hash| self.remembered.get(&hash).ok_or(BuildError::UnknownParent(target));
        let goal = block(target)?;
        let (mut from, mut to) = (block(self.at.hash())?, goal);
        let (mut back, mut forward) = (Vec::new(), Vec::new());
        while from.id() != to.id() {
            let (side, path) = if from.id().height >= to.id().height {
                (&mut from, &mut back)
            } else {
                (&mut to, &mut forward)
            };
            path.push(*side);
            *side = block(side.header().prev_blockhash)?;
        }
        let undone = back.iter().flat_map(|block| block.txs.iter().rev());
        undone.for_each(|tx| self.coins.undo(&tx.moves));
        let redone = forward.iter().rev().flat_map(|block| block.txs.iter());
        redone.for_each(|tx| self.coins.apply(&tx.moves));
        self.at = goal.chain.clone();
        Ok(())
    }

    /// The randomness for a block on `at`, whose hash stands for the seed and all that came since.
    fn rng(&self, salt: u64) -> ChaCha8Rng {
        let mut rng = ChaCha8Rng::from_seed(self.at.hash().to_byte_array());
        rng.set_stream(salt);
        rng
    }
}

/// A history's block times: on the beat of the spacing, up to half of it early, ending on time.
fn time_at(history: &History, height: u32) -> u32 {
    let spacing = history.params.spacing_s;
    let to_go = history.height().saturating_sub(height);
    let mut rng = ChaCha8Rng::seed_from_u64(history.seed ^ u64::from(height));
    let early = if to_go == 0 { 0 } else { rng.random_range(0..=spacing / 2) };
    history.end_time.saturating_sub(to_go.saturating_mul(spacing)).saturating_sub(early)
}

/// Puts a coinbase before `txs`, or a tiny one alone if there are none, and mines the header.
fn seal(
    history: &History,
    owners: &Owners,
    parent: &Chain,
    time: u32,
    tag: u64,
    txs: Option<Vec<Tx>>,
) -> Result<Block, HeaderError> {
    let height = parent.height() + 1;
    let payout = pay(owners.script(Owner::TREASURY), SUBSIDY.to_sat());
    let first = match &txs {
        Some(txs) => coinbase::ordinary(height, tag, payout, txs),
        None => coinbase::tiny(height, tag),
    };
    let txs: std::sync::Arc<[Tx]> = [first].into_iter().chain(txs.unwrap_or_default()).collect();
    let time = time.max(parent.median_time() + 1);
    let header = mine(history, parent.hash(), parent.next_bits(&history.params), time, &txs);
    Ok(Block { chain: parent.extend(&history.params, &header)?, txs })
}

fn mine(
    history: &History,
    prev_blockhash: BlockHash,
    bits: bitcoin::CompactTarget,
    time: u32,
    txs: &[Tx],
) -> Header {
    let merkle_root = merkle_root(txs.iter().map(Tx::txid)).expect("a block has a coinbase");
    let version = Version::NO_SOFT_FORK_SIGNALLING;
    let mut header = Header { version, prev_blockhash, merkle_root, time, bits, nonce: 0 };
    while !history.params.mine(&mut header) {
        header = Header { time: header.time + 1, nonce: 0, ..header };
    }
    header
}
