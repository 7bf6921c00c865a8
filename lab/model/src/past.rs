//! Makes a scenario's past: the chain before time zero, and the disks that hosts start with.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use bitcoin::hashes::Hash;
use kestrel_basechain::{FullNode, script};
use kestrel_chain::{Bundle, Chain, Span};
use kestrel_protocol::limits::HISTORY_BYTES;
use kestrel_protocol::{Job, Resume, settled_spans};
use kestrel_reference::Validator;
use kestrel_scenario::{Start, Timeline};
use kestrel_store::{Disk, Limits, MemoryDisk, Options, Pin, Release};
use kestrel_traffic::Origin;
use kestrel_worker::Worker;
use rayon::prelude::*;

use crate::catalogue::Catalogue;
use crate::oracle::{Names, Oracle, Raw, Watched, advance};
use crate::runs::{Runs, stock_of};
use crate::shared_worker::Saved;
use crate::storage::{OwnDisk, Storage, open_worker};
use crate::world::EPOCH;
use crate::{Settings, Stores};

/// The oracle takes in a whole history at once, which goes faster in large steps.
const BULK_OVERLAY_CHANGES: usize = 1_000_000;

/// The newest blocks of a history, which have all their transactions: a weekend and more.
const WHOLE_BLOCKS: u32 = 4_096;

pub struct Past {
    pub full_node: FullNode,
    pub oracle: Oracle,
    pub reference: Validator,
    /// With the release snapshot's pin, if hosts have stores of their own.
    pub options: Options,
    /// The release snapshot's block.
    pub anchor: Chain,
    pub providers: Storage,
    /// By how they start, and whether they have stores of their own.
    pub nodes: BTreeMap<(Start, bool), Storage>,
}

impl Past {
    pub fn new(timeline: &Timeline, settings: &Settings) -> Result<Self> {
        let history =
            script::history(timeline, EPOCH.as_secs() as u32).with_bare_past(WHOLE_BLOCKS);
        let mut bundles = Vec::new();
        let full_node = FullNode::watched(&history, 0, |block| {
            let is_whole = block.txs.iter().all(|tx| tx.origin() != Origin::Bare);
            bundles.push((block.bundle(history.mark), is_whole));
        });
        let (tip, genesis) = (full_node.tip(), full_node.world().genesis());
        let below = |blocks: u32| {
            let found = tip.height().checked_sub(blocks).and_then(|height| tip.ancestor(height));
            found.cloned().context("the history is too short")
        };
        let anchor = below(timeline.world.snapshot_age_blocks)?;
        let raw = |(height, (bundle, is_whole)): (usize, (Result<Bundle, _>, bool))| {
            let chain =
                tip.ancestor(height as u32).context("the full node has lost a header")?.clone();
            let bytes = full_node.raw_block(&chain.hash()).context("it has lost a block")?;
            // One that is read from its wire form keeps a single copy of that.
            let bundle = Bundle::verify(chain.header(), history.mark, bundle?.wire())?;
            Ok(Raw {
                chain,
                bundle,
                bytes,
                is_whole,
                forged: false,
                published: None,
                fee_rate: None,
            })
        };
        let blocks = bundles.into_par_iter().enumerate().skip(genesis.block.height as usize);
        let blocks: Vec<Raw> = blocks.map(raw).collect::<Result<_>>()?;
        let first = blocks[0].chain.clone();

        let names = Names::above(history.fan_out_height());
        let options = Options {
            limits: settings.limits,
            ..Options::new(history.params, genesis.clone(), first.checkpoint())
        };
        let watched = Watched::new(full_node.world().watched().into_iter());
        let kinds: BTreeSet<_> =
            (0..timeline.nodes.len() as u32).map(|node| kind(node, timeline, settings)).collect();
        let release_at = Some(&anchor).filter(|_| kinds.iter().any(|&(_, own)| own));
        let (reference, replayed) = rayon::join(
            || replay_reference(&blocks, genesis.txid.to_byte_array(), history.mark),
            || {
                replay_product(
                    &blocks,
                    &options,
                    release_at,
                    watched,
                    names,
                    history.mark,
                    settings,
                )
            },
        );
        let Replayed { oracle, archive, release } = replayed?;
        let options = Options { pin: release.as_ref().map(|(pin, _)| *pin), ..options };

        let runs =
            Runs { catalogue: &oracle.catalogue, mark: history.mark, proofs: settings.proofs };
        let shared = |from: &Chain, tip: Chain, is_provider| {
            let saved = Saved::new(from, tip);
            Storage::Shared(if settings.stocked { saved.stocked(runs, is_provider) } else { saved })
        };
        let mut nodes = BTreeMap::new();
        for (start, own) in kinds {
            let last = match start {
                Start::Following => tip.clone(),
                Start::Away { blocks } => below(blocks)?,
                Start::Release => anchor.clone(),
                Start::Empty => first.clone(),
            };
            let storage = match release.as_ref().filter(|_| own) {
                // A store that is older than the release snapshot gives way to it.
                None if start != Start::Empty && last.height() < anchor.height() => {
                    Storage::Shared(Saved::new(&anchor, anchor.clone()))
                }
                None if start == Start::Empty => Storage::Shared(Saved::new(&last, last.clone())),
                None => shared(&anchor, last, false),
                Some(_) if start == Start::Empty => own_storage(&MemoryDisk::new()),
                Some((_, disk)) => {
                    let (disk, log_bytes) = (disk.fork(), settings.history.bytes);
                    let (mut worker, _) =
                        open_worker(&disk, &options, log_bytes, history.mark, settings.proofs)?;
                    for height in anchor.height() + 1..=last.height() {
                        let block =
                            last.ancestor(height).and_then(|it| oracle.catalogue.get(it.id()));
                        let block = block.context("the catalogue has lost a block")?;
                        advance(&mut worker, &block.chain, block.wire.clone(), &mut ())?;
                    }
                    if settings.stocked {
                        stock(&worker, runs, false);
                    }
                    own_storage(&disk)
                }
            };
            nodes.insert((start, own), storage);
        }
        let providers = match settings.stores {
            Stores::Own if settings.stocked => {
                stock(&oracle.worker, runs, true);
                own_storage(&archive)
            }
            Stores::Own => own_storage(&archive),
            Stores::Shared => shared(&first, tip.clone(), true),
        };
        Ok(Self { reference: reference?, full_node, oracle, options, anchor, providers, nodes })
    }
}

/// How a node starts, and whether it has a store of its own.
pub fn kind(node: u32, timeline: &Timeline, settings: &Settings) -> (Start, bool) {
    let own = settings.stores == Stores::Own || node < timeline.world.traders;
    (timeline.nodes[node as usize].start, own)
}

/// Logs the runs that a host would have built as it followed the chain.
fn stock(worker: &Worker, runs: Runs, is_provider: bool) {
    let Resume { tip, held_from, .. } = worker.resume();
    for extent in stock_of(held_from, tip.height(), is_provider) {
        let front = runs.best(&tip, extent).map(|(_, run)| run.front.clone());
        worker.reader().run(Job::BuildRun { extent, front });
    }
}

fn own_storage(disk: &MemoryDisk) -> Storage {
    Storage::Own(Box::new(OwnDisk::new(disk)))
}

fn replay_reference(blocks: &[Raw], issue: [u8; 32], mark: u8) -> Result<Validator> {
    let (genesis, rest) = blocks.split_first().context("there is no genesis")?;
    let mut reference = Validator::new(mark, &genesis.bytes, genesis.chain.height(), issue)?;
    let parse = |block: &Raw| -> Result<_> {
        if block.is_whole {
            return Ok(kestrel_reference::Block::parse(&block.bytes, mark)?);
        }
        let bitcoin::Block { header, txdata } = bitcoin::consensus::deserialize(&block.bytes)?;
        let marked = txdata.into_iter().skip(1).map(|tx| (tx.compute_txid(), tx)).collect();
        Ok(kestrel_reference::Block { header, marked })
    };
    for batch in rest.chunks(4 * rayon::current_num_threads()) {
        for block in batch.par_iter().map(parse).collect::<Result<Vec<_>>>()? {
            reference.add_parsed(&block)?;
        }
    }
    Ok(reference)
}

struct Replayed {
    oracle: Oracle,
    /// The oracle's disk, which has every bundle if providers are to start from it.
    archive: MemoryDisk,
    /// A disk with nothing but the release snapshot.
    release: Option<(Pin, MemoryDisk)>,
}

fn replay_product(
    blocks: &[Raw],
    options: &Options,
    release_at: Option<&Chain>,
    watched: Watched,
    names: Names,
    mark: u8,
    settings: &Settings,
) -> Result<Replayed> {
    let limits = Limits { overlay_changes: BULK_OVERLAY_CHANGES, ..options.limits };
    let archive = MemoryDisk::new();
    let cap = (settings.stores == Stores::Shared).then_some(HISTORY_BYTES);
    let options = Options { limits, ..options.clone() };
    let (worker, _) = open_worker(&archive, &options, cap, mark, settings.proofs)?;
    let tip = blocks.last().map_or(0, |block| block.chain.height());
    let forged_span = Span(settled_spans(0, tip).end.saturating_sub(1));
    let mut oracle = Oracle {
        worker,
        catalogue: Arc::new(Catalogue::new()),
        watched,
        keeps_views: false,
        forged_span,
        names,
    };
    let mut release = None;
    for (index, block) in blocks.iter().cloned().enumerate() {
        let is_release = release_at == Some(&block.chain);
        if index == 0 {
            oracle.enter(block)?
        } else {
            oracle.replay(block)?
        }
        if is_release {
            let disk = MemoryDisk::new();
            let pin = Release::build(oracle.worker.store().view(), &disk, "release")?.pin();
            disk.rename("release", &pin.file_name())?;
            disk.sync_names()?;
            kestrel_store::replace_file(&archive, &pin.file_name(), &disk.map(&pin.file_name())?)?;
            release = Some((pin, disk));
        }
    }
    Ok(Replayed { oracle, archive, release })
}
