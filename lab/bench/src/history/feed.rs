//! Blocks from a seed, each with what the reference validator makes of it.

use std::sync::mpsc::{Receiver, Sender, channel, sync_channel};
use std::thread;

use anyhow::Context as _;
use bitcoin::hashes::Hash;
use kestrel_chain::{BlockId, Bundle, Checkpoint, is_marked};
use kestrel_ledger::{Genesis, LedgerHash, Owner, Tokens};
use kestrel_reference::{Ledger, Validator};
use kestrel_traffic::{Block, History, World};

use super::pipe::Frame;

/// How far each stage may run ahead of the next.
const QUEUED_BLOCKS: usize = 32;

pub struct Feed {
    pub genesis: Genesis,
    pub genesis_point: Checkpoint,
    /// The busiest first.
    pub watched: Vec<Owner>,
    /// Of the last block handed out.
    pub height: u32,
    validator: Validator,
    blocks: Receiver<anyhow::Result<(Bundle, kestrel_reference::Block)>>,
    /// The validator's thread is the bottleneck, so blocks go back to be freed where they were made.
    used: Sender<kestrel_reference::Block>,
}

impl Feed {
    /// Its threads end with the history, or when the feed is dropped.
    pub fn start(history: &History) -> anyhow::Result<Feed> {
        let mut world = World::new(history);
        let (genesis, mark) = (world.genesis().clone(), history.mark);
        let first =
            world.blocks().find(|block| block.id() == genesis.block).context("no genesis block")?;
        let validator =
            Validator::new(mark, &first.raw(), genesis.block.height, genesis.txid.to_byte_array())?;
        let watched = world.watched();

        let (made, to_encode) = sync_channel(QUEUED_BLOCKS);
        let (encoded, blocks) = sync_channel(QUEUED_BLOCKS);
        thread::spawn(move || world.blocks().try_for_each(|block| made.send(block).ok()));
        let (used, to_free) = channel();
        thread::spawn(move || {
            to_encode.iter().try_for_each(|block| {
                to_free.try_iter().for_each(drop);
                encoded.send(encode(&block, mark)).ok()
            })
        });
        Ok(Feed {
            height: genesis.block.height,
            genesis,
            genesis_point: first.chain.checkpoint(),
            watched,
            validator,
            blocks,
            used,
        })
    }

    pub fn next_block(&mut self) -> anyhow::Result<Frame> {
        let (bundle, parsed) = self.blocks.recv().context("the history ended early")??;
        self.validator.add_parsed(&parsed)?;
        self.height += 1;
        self.validator.forget_below(self.height);
        let block = bundle.block_hash().to_byte_array();
        let ledger_hash =
            LedgerHash(self.validator.ledger_hash(block).context("the block was just added")?);
        let ledger = self.validator.ledger_at(block)?;
        let balances =
            self.watched.iter().map(|owner| Tokens(ledger.balance(owner.script()))).collect();
        let (header, transfers) = (parsed.header, parsed.marked.len());
        let _ = self.used.send(parsed);
        Ok(Frame { header, wire: bundle.wire(), transfers, ledger_hash, balances })
    }

    pub fn ledger_at(&mut self, block: BlockId) -> anyhow::Result<&Ledger> {
        Ok(self.validator.ledger_at(block.hash.to_byte_array())?)
    }
}

/// The block as the node gets it, and as the reference does: not by way of the bundle.
fn encode(block: &Block, mark: u8) -> anyhow::Result<(Bundle, kestrel_reference::Block)> {
    let marked = block.txs[1..].iter().filter(|tx| is_marked(tx.txid(), mark));
    let marked = marked.map(|tx| Some((tx.txid(), tx.decode()?))).collect::<Option<_>>();
    let marked = marked.context("a marked transaction has no bytes")?;
    Ok((block.bundle(mark)?, kestrel_reference::Block { header: *block.header(), marked }))
}
