//! All of history is kept in shares among relays, from which a new node replays it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use kestrel_chain::{RUN_BLOCKS, Span};
use kestrel_node::{Config, Hooks, Node};
use kestrel_protocol::{HistoryPolicy, Input, Machine, Message, Now, Tap, settled_spans};
use kestrel_store::{Disk, Folder};
use kestrel_traffic::Load;

use crate::bench::*;

const SPANS: u32 = 16;
const LOAD: Load = Load::new(2, 20);
/// Room for about six runs.
const HISTORY_BYTES: u64 = 260_000;

/// Once the switch is on, a provider hears no request for any block that a run could have.
struct Withholding(Arc<AtomicBool>);

impl Tap for Withholding {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        let is_old = match &input {
            Input::Received { message: Message::GetRun { .. }, .. } => true,
            Input::Received { message: Message::GetBundle { block, .. }, .. } => {
                (RUN_BLOCKS..SPANS * RUN_BLOCKS).contains(&block.height)
            }
            _ => false,
        };
        if !(is_old && self.0.load(SeqCst)) {
            machine.handle(now, input);
        }
    }
}

/// It admits no member, so only a node that looks for holders gets anything from it.
fn config(bench: &Bench, name: &str, bytes: Option<u64>) -> Config {
    let history = HistoryPolicy { bytes, era_spans: 2, ..HistoryPolicy::default() };
    Config { history, max_inbound: Some(0), ..bench.config(name) }
}

/// The spans of the runs in a folder, and the bytes that they take.
fn kept(bench: &Bench, name: &str) -> (BTreeSet<u32>, u64) {
    let files = Folder::open(bench.folder.path().join(name)).unwrap().list().unwrap();
    let height = |name: &str| name.strip_prefix("run1-")?.split('-').next()?.parse().ok();
    let spans = files.iter().filter_map(|file| height(&file.name)).map(|it| Span::of(it).0);
    let runs = files.iter().filter(|file| file.name.ends_with(".run"));
    (spans.collect(), runs.map(|file| file.bytes).sum())
}

#[test]
fn a_node_with_only_the_genesis_replays_history_from_relays_that_each_keep_a_share() {
    let bench = Bench::with_history(1, SPANS * RUN_BLOCKS + 10, LOAD);
    let all: BTreeSet<u32> = settled_spans(2, bench.tip().height).collect();
    let is_withholding = Arc::new(AtomicBool::new(false));
    let hooks = Hooks { tap: Box::new(Withholding(is_withholding.clone())), ..bench.hooks() };
    let archive = Config { max_inbound: None, ..config(&bench, "p0", None) };
    let _archive = bench.provider_with(0, archive, rpc(&bench.base), hooks);
    eventually(|| if kept(&bench, "p0").0 == all { Ok(()) } else { Err("runs to build".into()) });

    // Each keeps what its key picks of the history that it replays.
    let (mut missing, mut holders) = (all.clone(), Vec::new());
    for key in 0u64.. {
        assert!(key < 100, "nobody keeps spans {missing:?}");
        let name = format!("relay-{key}");
        let config = config(&bench, &name, Some(HISTORY_BYTES));
        let folder = Folder::open(&config.folder).unwrap();
        folder.create("share.key").unwrap().append(&key.to_le_bytes()).unwrap();
        let node = Node::start(config, bench.hooks()).unwrap();
        eventually(|| node.handle().view().is_synced().then_some(()).ok_or("unsynced".into()));
        eventually(|| match kept(&bench, &name) {
            (spans, bytes) if bytes <= HISTORY_BYTES && spans.len() < all.len() * 2 / 3 => Ok(()),
            too_much => Err(format!("{too_much:?}")),
        });
        node.stop().unwrap();
        let (share, before) = (kept(&bench, &name).0, missing.len());
        missing.retain(|span| !share.contains(span));
        holders.extend((missing.len() < before).then_some(name));
        if missing.is_empty() {
            break;
        }
    }

    is_withholding.store(true, SeqCst);
    let relay = |name: &String| bench.relay_from(config(&bench, name, None), bench.hooks());
    let _relays: Vec<Node> = holders.iter().map(relay).collect();
    let node = Node::start(config(&bench, "new", Some(HISTORY_BYTES)), bench.hooks()).unwrap();
    bench.expect_current(&node);
}

#[test]
fn an_archive_gets_back_the_blocks_that_its_log_has_lost() {
    let bench = Bench::new(1);
    let start =
        || bench.provider_with(0, config(&bench, "p0", None), rpc(&bench.base), bench.hooks());
    let archive = start();
    bench.expect_current(&archive);
    eventually(|| {
        status(&archive).storage.snapshot.filter(|it| it.height == 100).ok_or("none".into())
    });
    bench.stop(archive);

    let folder = Folder::open(bench.folder.path().join("p0")).unwrap();
    let log = folder.list().unwrap().into_iter().find(|file| file.name.starts_with("bundles-"));
    let path = folder.path().join(log.unwrap().name);
    let mut bytes = std::fs::read(&path).unwrap();
    bytes.truncate(bytes.len() / 2);
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(path, bytes).unwrap();

    let archive = start();
    let (reader, blocks) =
        (archive.handle().reader().unwrap(), bench.base.client().blocks(2).unwrap());
    eventually(|| match blocks.iter().find(|block| reader.bundle(block.id).is_none()) {
        Some(block) => Err(format!("it lacks {}", block.id)),
        None => Ok(()),
    });
}
