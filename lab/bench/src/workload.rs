//! A ledger to start from, blocks to replay on it, and the right answer.

use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::{Context, Result};
use bitcoin::hashes::Hash;
use bytes::Bytes;
use kestrel_chain::{Bundle, Chain};
use kestrel_ledger::{LedgerHash, Owner, Tokens, apply};
use kestrel_reference::Validator;
use kestrel_store::{Folder, Limits, Options, Release, Store};
use kestrel_traffic::{Block, History, Load, MARK, World};
use kestrel_worker::Worker;
use rayon::prelude::*;
use tempfile::TempDir;

use crate::jobs;
use crate::plain::PlainBlock;

/// Blocks that are parsed in parallel.
const GENERATED_AT_ONCE: usize = 16;
const RELEASE_FILE: &str = "release";
/// Any time will do, since replay reads no clock.
pub(crate) const END_TIME: u32 = 1_800_000_000;

/// What to generate.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub seed: u64,
    pub live_outputs: u32,
    pub blocks: u32,
    pub load: Load,
}

impl Shape {
    pub(crate) fn history(&self) -> History {
        History::new(self.seed, self.live_outputs, END_TIME).then(self.blocks, self.load)
    }
}

/// One block, as a peer would send it.
pub(crate) struct Sent {
    pub chain: Chain,
    pub wire: Bytes,
}

pub struct Workload {
    folder: TempDir,
    options: Options,
    pub(crate) blocks: Vec<Sent>,
    pub(crate) plain: Vec<PlainBlock>,
    /// Marked transactions in `blocks`.
    pub(crate) transactions: usize,
    /// By the reference validator, after the last block.
    pub(crate) ledger_hash: LedgerHash,
    pub(crate) balances: Vec<(Owner, Tokens)>,
}

impl Workload {
    /// The fan-out becomes a release snapshot in a temporary folder. The blocks after it stay in memory.
    pub fn generate(shape: &Shape) -> Result<Self> {
        let history = shape.history();
        let mut world = World::new(&history);
        let (genesis, watched) = (world.genesis().clone(), world.watched());
        let mut generated = world.blocks().skip(genesis.block.height as usize);
        let first = generated.next().context("the history has no genesis")?;
        let mut reference =
            Validator::new(MARK, &first.raw(), genesis.block.height, genesis.txid.to_byte_array())?;

        let folder = tempfile::tempdir()?;
        let options = Options::new(history.params.clone(), genesis, first.chain.checkpoint());
        let mut options = Options { limits: Limits::roomy(), ..options };
        let import = tempfile::tempdir_in(&folder)?;
        let limits = Limits { overlay_changes: 1 << 20, ..Limits::default() };
        let mut store = Store::open(
            Arc::new(Folder::open(import.path())?),
            Options { limits, ..options.clone() },
        )?;

        let (mut blocks, mut plain, mut transactions, mut tip) =
            (Vec::new(), Vec::new(), 0, first.id());
        let (to_reference, parsed) = mpsc::sync_channel(GENERATED_AT_ONCE);
        let judge = thread::spawn(move || {
            parsed.iter().try_for_each(|(block, height)| {
                reference.add_parsed(&block).map(|()| reference.forget_below(height))
            })?;
            anyhow::Ok(reference)
        });
        let batches = std::iter::from_fn(|| {
            let batch: Vec<_> = generated.by_ref().take(GENERATED_AT_ONCE).collect();
            (!batch.is_empty())
                .then(|| batch.into_par_iter().map(read_both_ways).collect::<Vec<_>>())
        });
        for read in batches.flatten() {
            let (chain, bundle, whole) = read?;
            tip = chain.id();
            // If the reference has stopped, joining it gives the reason.
            let _ = to_reference.send((whole, tip.height));
            if tip.height <= history.fan_out_height() {
                let delta = store.read(|view| apply(view, tip.height, &bundle))??;
                store.commit(&chain, delta)?;
            } else {
                transactions += bundle.marked().len();
                plain.push(PlainBlock::new(&bundle));
                blocks.push(Sent { chain, wire: bundle.wire() });
            }
        }
        drop(to_reference);
        options.pin =
            Some(Release::build(store.view(), &Folder::open(folder.path())?, RELEASE_FILE)?.pin());

        let mut reference = judge.join().ok().context("the reference panicked")??;
        let tip = tip.hash.to_byte_array();
        let ledger_hash =
            LedgerHash(reference.ledger_hash(tip).context("the reference lost its tip")?);
        let ledger = reference.ledger_at(tip)?;
        let owners = watched.into_iter();
        let balances =
            owners.map(|owner| (owner, Tokens(ledger.balance(owner.script())))).collect();
        Ok(Self { folder, options, blocks, plain, transactions, ledger_hash, balances })
    }

    /// A fresh node at the release snapshot, with a laptop's limits and a real folder.
    pub(crate) fn start(&self) -> Result<(Worker, TempDir)> {
        let home = tempfile::tempdir_in(&self.folder)?;
        let disk = Folder::open(home.path())?;
        let pin = self.options.pin.context("no release was built")?;
        pin.install(&self.folder.path().join(RELEASE_FILE), &disk)?;
        Ok((jobs::open(disk, self.options.clone())?, home))
    }
}

/// A block as a node and as the reference validator read it.
fn read_both_ways(block: Block) -> Result<(Chain, Bundle, kestrel_reference::Block)> {
    let raw = block.raw();
    let bundle = Bundle::from_block(&raw, MARK)?;
    // Encoded here, in parallel, and not when the wire form is first asked for.
    bundle.wire();
    Ok((block.chain, bundle, kestrel_reference::Block::parse(&raw, MARK)?))
}
