//! Releases, and what their tests share.

mod archives;
mod audits;
mod corrections;
mod fetching;
mod forgery;
mod index_pin;
#[expect(dead_code, reason = "the tests of `kestrel snapshot` use the rest")]
mod seals;
mod signatures;
mod undo_steps;
mod undoing;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use kestrel_basechain::Order;
use kestrel_chain::OutPoint;
use kestrel_ledger::Entry;
use kestrel_node::{Config, Node};
use kestrel_protocol::HistoryPolicy;
use kestrel_protocol::{Input, Machine, Message, Now, Tap};
use kestrel_store::Pin;

use crate::bench::{Bench, LOAD, eventually, rpc, status};
use forgery::{Hashes, pin_edited};

const RELEASE_HEIGHT: u32 = 20;

/// Pins a snapshot and returns its file. A forged one has the right ledger hash, but gives one owner
/// another's tokens, and does not contradict itself.
fn pin_release(bench: &mut Bench, forged: bool) -> PathBuf {
    pin_undoable_release(bench, forged, &[])
}

/// The same, with undo steps to these heights.
fn pin_undoable_release(bench: &mut Bench, forged: bool, undo_to: &[u32]) -> PathBuf {
    pin_release_at(bench, RELEASE_HEIGHT, forged, undo_to)
}

fn pin_release_at(bench: &mut Bench, at: u32, forged: bool, undo_to: &[u32]) -> PathBuf {
    pin_stating(bench, at, forged.then_some(Hashes::True), undo_to)
}

fn pin_forged(bench: &mut Bench, hashes: Hashes) -> PathBuf {
    pin_stating(bench, RELEASE_HEIGHT, Some(hashes), &[])
}

fn pin_stating(bench: &mut Bench, at: u32, forged: Option<Hashes>, undo_to: &[u32]) -> PathBuf {
    // These are a faucet's tokens, which no generated block spends.
    let (outpoint, entry) = bench.network.genesis.entries().find(|it| it.0.vout == 1).unwrap();
    let stolen = Entry { owner: bench.owners[0], ..entry };
    pin_edited(bench, at, undo_to, forged.unwrap_or(Hashes::True), |height, delta| {
        if forged.is_some() && height == at {
            delta.spent.push((outpoint, entry));
            delta.created.push((OutPoint { vout: u32::MAX, ..outpoint }, stolen));
        }
    })
}

/// It starts from the snapshot, so it has no older blocks to give.
fn provider_from(bench: &Bench, snapshot: PathBuf) -> Node {
    let config = Config { snapshot: Some(snapshot), ..bench.config("p0") };
    bench.provider_with(0, config, rpc(&bench.base), bench.hooks())
}

fn everything() -> HistoryPolicy {
    HistoryPolicy { bytes: None, ..HistoryPolicy::default() }
}

fn archive(bench: &Bench) -> Node {
    let config = Config { history: everything(), ..bench.config("p0") };
    bench.provider_with(0, config, rpc(&bench.base), bench.hooks())
}

fn pin(bench: &Bench) -> Pin {
    Pin(bench.network.release.unwrap().hash)
}

fn expect_whole(bench: &Bench, node: &str, sound: &[u8]) {
    let copy = bench.folder.path().join(node).join(pin(bench).file_name());
    eventually(|| match std::fs::read(&copy) {
        Ok(bytes) if bytes == sound => Ok(()),
        _ => Err("the snapshot is not whole".into()),
    });
}

/// Waits until the node has verified the tip.
fn expect_at_tip(bench: &Bench, node: &Node) {
    let is_there = || node.handle().view().block() == bench.tip();
    eventually(|| is_there().then_some(()).ok_or("it is not at the tip".into()));
}

fn resumed_at(node: &Node) -> u32 {
    status(node).storage.resumed.unwrap().block.height
}

fn expect_own_snapshot(node: &Node) {
    eventually(|| status(node).storage.snapshot.filter(|it| it.height == 100).ok_or("none".into()));
}

/// The entries that the node confirms at the tip.
fn confirmed_entries(bench: &Bench, node: &Node) -> Vec<(OutPoint, Entry)> {
    let ledger = eventually(|| {
        let view = node.handle().view();
        let is_current = view.is_synced() && view.block() == bench.tip();
        is_current.then_some(view.ledger).ok_or("it is not at the tip".into())
    });
    let mut entries = Vec::new();
    ledger.for_each_entry(|outpoint, entry| entries.push((outpoint, entry))).unwrap();
    entries
}

fn remove_files(bench: &Bench, node: &str, is_lost: impl Fn(&str) -> bool) {
    let files = std::fs::read_dir(bench.config(node).folder).unwrap().map(Result::unwrap);
    let lost = files.filter(|file| is_lost(&file.file_name().to_string_lossy()));
    lost.for_each(|file| std::fs::remove_file(file.path()).unwrap());
}

/// Mines until the node has merged the release into a table of its own.
fn expect_own_whole_table(bench: &Bench, node: &Node) {
    let has_one = || {
        let mut files = std::fs::read_dir(&node.handle().config().folder).unwrap();
        files.any(|file| file.unwrap().file_name().to_string_lossy().ends_with("-whole.table"))
    };
    // A miner that never rests keeps the simulated full node from answering its provider.
    while !has_one() && bench.tip().height < 1_000 {
        bench.mine(Order::extend(50, LOAD));
        expect_at_tip(bench, node);
    }
    eventually(|| has_one().then_some(()).ok_or("it has no whole table".into()));
}

/// Loses the bundles up to this height, as if every full node were pruned.
struct Pruned(u32);

impl Tap for Pruned {
    fn handle(&mut self, machine: &mut Machine, now: Now, mut input: Input) {
        if let Input::Received { message, .. } = &mut input
            && let Message::Bundle { block, .. } = *message
            && block.height <= self.0
        {
            *message = Message::NotHeld { block };
        }
        machine.handle(now, input);
    }
}

/// Loses the first 12 bundles until it is told that they are back.
struct Regained(Arc<AtomicBool>);

impl Tap for Regained {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        Pruned(if self.0.load(Ordering::Relaxed) { 0 } else { 12 }).handle(machine, now, input);
    }
}
