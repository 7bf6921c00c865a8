//! Making blocks: on the tip, or on an older block to force a fork.

use bitcoin::{BlockHash, Transaction};
use kestrel_traffic::{Block, BuildError, Load, Recipe};
use serde::{Deserialize, Serialize};

use crate::node::FullNode;
use crate::rules::check_spend;
use crate::utxos::Undo;

/// A run of blocks to make.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Order {
    /// How many.
    pub blocks: u32,
    /// How far below the tip they start. Fewer than `blocks` reorganises; as many makes a tie.
    pub replace: u32,
    /// The block that they start on instead, which may be on any branch.
    pub parent: Option<BlockHash>,
    /// The generated traffic in each.
    pub load: Load,
    /// How much of each displaced block's generated traffic is mined again.
    pub reuse_percent: u32,
    /// Whether the first block takes pending transactions, and the displaced ones from outside.
    pub mempool: bool,
    /// Whether the first block holds a forged transfer.
    pub invalid: bool,
    /// Whether the first block, if it takes pending transactions, first spends the faucet's coin. That
    /// cancels the faucet's displaced and pending payments.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub cancel: bool,
}

impl Default for Order {
    fn default() -> Self {
        Self::extend(1, Load::EMPTY)
    }
}

impl Order {
    /// Blocks on the tip.
    pub fn extend(blocks: u32, load: Load) -> Self {
        Self {
            blocks,
            replace: 0,
            parent: None,
            load,
            reuse_percent: 0,
            mempool: true,
            invalid: false,
            cancel: false,
        }
    }

    /// Replaces the top `depth` blocks with one more than that.
    pub fn reorganise(depth: u32, load: Load, reuse_percent: u32) -> Self {
        Self { replace: depth, reuse_percent, ..Self::extend(depth + 1, load) }
    }

    /// A rival to the tip.
    pub fn tie(load: Load) -> Self {
        Self { replace: 1, ..Self::extend(1, load) }
    }
}

/// Why an order can't be met.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MineError {
    #[error("the chain has fewer than {0} blocks to replace")]
    TooDeep(u32),
    #[error("a full node can't mine bare ids")]
    Bare,
    #[error(transparent)]
    Build(#[from] BuildError),
}

impl FullNode {
    /// Makes blocks without taking them, so that they can be submitted at a chosen instant.
    pub fn prepare(&mut self, order: &Order, now_ms: u64) -> Result<Vec<Block>, MineError> {
        if order.load.bare {
            return Err(MineError::Bare);
        }
        let start = match order.parent {
            Some(hash) => self.tree.get(&hash).ok_or(BuildError::UnknownParent(hash))?,
            None => (self.tip().height().checked_sub(order.replace))
                .and_then(|height| self.tree.at(height))
                .ok_or(MineError::TooDeep(order.replace))?,
        };
        let mut parent = start.seen.id;
        let mut include =
            if order.mempool { self.minable_on(parent.hash, order.cancel) } else { Vec::new() };
        let mut blocks = Vec::new();
        for index in 0..order.blocks {
            self.salt += 1;
            let displaced = self
                .tree
                .at(parent.height + 1)
                .and_then(|entry| self.world.block(&entry.seen.id.hash));
            let block = self.world.build(&Recipe {
                salt: self.salt,
                include: std::mem::take(&mut include),
                reuse: displaced.map(|block| (block.clone(), order.reuse_percent.min(100))),
                invalid: order.invalid && index == 0,
                ..Recipe::new(parent.hash, (now_ms / 1000) as u32, order.load)
            })?;
            parent = block.id();
            blocks.push(block);
        }
        Ok(blocks)
    }

    /// Makes blocks and submits them. Forged ones are stored, and refused unless this is a liar's node.
    pub fn mine(&mut self, order: &Order, now_ms: u64) -> Result<Vec<Block>, MineError> {
        let blocks = self.prepare(order, now_ms)?;
        self.release(&blocks, now_ms);
        Ok(blocks)
    }

    /// Submits prepared blocks. [`Self::seen`] tells which were valid.
    pub fn release(&mut self, blocks: &[Block], now_ms: u64) {
        for block in blocks {
            if let Err(reject) = self.submit(block, now_ms) {
                tracing::info!(block = %block.id().hash, %reject, "refused a block made here");
            }
        }
    }

    /// The pending and displaced outside transactions that are valid on `parent`, in order.
    fn minable_on(&mut self, parent: BlockHash, cancel: bool) -> Vec<Transaction> {
        let tip = self.tip().hash();
        let mut txs = self.outside_above(self.tree.fork_height(&parent));
        let outbid = self.mempool.outbid_at(self.bidding.now().rate);
        let pays = |tx: &&Transaction| outbid.is_empty() || !outbid.contains(&tx.compute_txid());
        txs.extend(self.mempool.in_order().filter(pays).cloned());
        if txs.is_empty() || self.tree.switch_to(parent).is_err() {
            return Vec::new();
        }
        txs.splice(..0, cancel.then(|| self.cancel_payments()).flatten());
        let (chain, mut undo) = (self.tip().clone(), Undo::default());
        let utxos = &mut self.tree.utxos;
        txs.retain(|tx| {
            let valid = check_spend(tx, &chain, |outpoint| utxos.get(outpoint).cloned()).is_ok();
            if valid {
                utxos.apply(tx.clone(), tx.compute_txid(), chain.height() + 1, &mut undo);
            }
            valid
        });
        utxos.undo(undo);
        self.tree.switch_to(tip).expect("the tip was valid a moment ago");
        txs
    }
}
