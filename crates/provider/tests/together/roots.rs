//! The roots that providers sign, whatever their full nodes do.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use kestrel_basechain::{Config, Order, Process};
use kestrel_chain::{BlockHash, BlockId};
use kestrel_index::{BlockTable, Index, Piece, Root};
use kestrel_node::{Hooks, Node};
use kestrel_protocol::{Command, Input, Machine, Now, Tap};
use kestrel_provider::{BaseNode, Rpc};
use kestrel_store::MemoryDisk;
use serde_json::json;

use crate::bench::{Bench, LOAD, eventually, rpc, rpc_through};
use crate::trader::{COIN, Trader};

/// Notes each root that a provider gives its machine to sign.
#[derive(Clone, Default)]
struct Roots(Arc<Mutex<Vec<Root>>>);

impl Tap for Roots {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        if let Input::Command(Command::Annex { block, annex }) = &input {
            self.0.lock().unwrap().extend(annex.root(*block));
        }
        machine.handle(now, input);
    }
}

impl Roots {
    fn of(bench: &Bench, number: u8, rpc: Rpc) -> (Self, Node) {
        let (roots, config) = (Self::default(), bench.config(&format!("p{number}")));
        let hooks = Hooks { tap: Box::new(roots.clone()), ..bench.hooks() };
        (roots, bench.provider_with(number, config, rpc, hooks))
    }

    /// Waits until the newest is the whole root at `block`, and checks them all against `base`'s blocks.
    fn expect(&self, base: &Process, block: BlockId) {
        let whole = Some(true_root(base, 1, block));
        eventually(|| match self.0.lock().unwrap().last().copied() {
            last if last == whole => Ok(()),
            last => Err(format!("wanted {whole:?}, got {last:?}")),
        });
        for root in self.0.lock().unwrap().drain(..) {
            assert_eq!(root, true_root(base, root.first, root.block));
        }
    }
}

pub fn true_root(base: &Process, first: u32, tip: BlockId) -> Root {
    let (base, mut index) = (BaseNode::new(rpc(base)), Index::default());
    while let Some(BlockId { height, hash }) = index.settle(first, tip).unwrap() {
        let (table, header) = BlockTable::of_block(height, &base.raw_block(hash).unwrap()).unwrap();
        index.insert(Piece::of_table(&table, header.prev_blockhash));
    }
    index.root(first, tip).unwrap()
}

#[test]
fn a_provider_signs_only_true_roots_through_forks_restarts_and_lost_files() {
    let bench = Bench::new(1);
    for round in 0..3 {
        let (roots, provider) = Roots::of(&bench, 0, rpc(&bench.base));
        for order in [
            Order::extend(1, LOAD),
            Order::reorganise(2, LOAD, 80),
            Order::reorganise(45, LOAD, 50),
        ] {
            bench.mine(order);
            roots.expect(&bench.base, bench.tip());
        }
        bench.stop(provider);
        let files =
            std::fs::read_dir(bench.config("p0").folder).unwrap().map(|it| it.unwrap().path());
        for file in
            files.filter(|it| it.extension().is_some_and(|it| it == "piece")).skip(round).step_by(3)
        {
            std::fs::write(file, "damaged").unwrap();
        }
    }
}

#[test]
fn a_provider_with_a_slow_full_node_signs_the_same_root_as_another() {
    let bench = Bench::with_history(1, 20, LOAD);
    let line = rpc_through(&bench.base, "getblock", |_| {
        thread::sleep(Duration::from_millis(200));
        true
    });
    let (roots, _provider) = Roots::of(&bench, 0, line);
    roots.expect(&bench.base, bench.tip());
}

#[test]
fn a_failed_read_of_the_genesis_block_does_not_shorten_a_young_networks_root() {
    let bench = Bench::with_history(1, 5, LOAD);
    let (genesis, reads) = (bench.network.genesis.block.hash.to_string(), AtomicUsize::new(0));
    let line = rpc_through(&bench.base, "getblock", move |request| {
        !request.contains(&genesis) || reads.fetch_add(1, Ordering::Relaxed) >= 4
    });
    let (roots, _provider) = Roots::of(&bench, 0, line);
    roots.expect(&bench.base, bench.tip());
}

#[test]
fn a_new_block_gets_its_root_while_an_old_one_is_being_read() {
    let (bench, is_held) = (Bench::new(1), Arc::new(AtomicBool::new(true)));
    let (genesis, held) = (bench.network.genesis.block.hash.to_string(), is_held.clone());
    let line = rpc_through(&bench.base, "getblock", move |request| {
        while request.contains(&genesis) && held.load(Ordering::SeqCst) {
            thread::sleep(Duration::from_millis(10));
        }
        true
    });
    let (roots, _provider) = Roots::of(&bench, 0, line);
    for _ in 0..3 {
        let short = Some(true_root(&bench.base, 2, bench.tip()));
        let is_signed = || roots.0.lock().unwrap().last().copied() == short;
        eventually(|| is_signed().then_some(()).ok_or("no short root".into()));
        bench.mine(Order::extend(1, LOAD));
    }
    is_held.store(false, Ordering::SeqCst);
    roots.expect(&bench.base, bench.tip());
}

#[test]
fn a_provider_whose_full_node_is_late_signs_a_root_of_the_others_block() {
    let bench = Bench::new(3);
    // This full node is connected to no other, and takes no block from its provider.
    let late = Process::start(Config { index: 1, ..Config::new(bench.history.clone()) }).unwrap();
    let (roots, provider) = Roots::of(&bench, 2, rpc_through(&late, "submitblock", |_| false));
    let _others = [0, 1].map(|number| bench.provider(number));
    let own_tip = bench.tip();
    roots.expect(&bench.base, own_tip);
    for _ in 0..2 {
        bench.mine(Order::extend(1, LOAD));
        roots.expect(&bench.base, bench.tip());
    }
    assert_eq!(provider.handle().view().block(), own_tip);
}

#[test]
fn a_dissenting_provider_signs_roots_of_the_others_block_and_of_its_own_next_one() {
    let bench = Bench::new(3);
    let lax = Config { index: 1, accept_invalid: true, ..Config::new(bench.history.clone()) };
    let lax = Process::start(lax).unwrap();
    let _others = [0, 1].map(|number| Roots::of(&bench, number, rpc(&lax)));
    let (roots, _provider) = Roots::of(&bench, 2, rpc(&bench.base));
    roots.expect(&bench.base, bench.tip());
    let bad = lax.client().mine(&Order { invalid: true, ..Order::extend(1, LOAD) }).unwrap()[0];
    roots.expect(&lax, bad);
    roots.0.lock().unwrap().clear();
    bench.mine(Order::extend(1, LOAD));
    let own = Some(true_root(&bench.base, 1, bench.tip()));
    let is_signed = || roots.0.lock().unwrap().last().copied() == own;
    eventually(|| is_signed().then_some(()).ok_or("its own block has no root".into()));
}

#[test]
fn a_restore_finds_a_deposit_that_only_a_provider_which_is_still_indexing_would_show() {
    let bench = Bench::new(2);
    let first = bench.provider(1);
    let _liar = crate::trader::liar(&bench, 0, kestrel_scenario::Lie::Truncate);
    let lost = Trader::funded(&bench, "lost", &MemoryDisk::new(), "");
    let (words, deposit) =
        (lost.ok("/words", json!({ "passphrase": "" }))["words"].take(), bench.tip());
    bench.mine(Order::extend(70, LOAD));
    let total = lost.balance().coin.total;
    assert!(total > Some(COIN.into()));
    drop(lost);
    bench.stop(first);
    for file in std::fs::read_dir(bench.config("p1").folder).unwrap().map(|it| it.unwrap().path()) {
        file.extension()
            .filter(|it| *it == "piece")
            .inspect(|_| std::fs::remove_file(&file).unwrap());
    }

    let (is_held, reads) = (Arc::new(AtomicBool::new(false)), AtomicUsize::new(0));
    let (held, block) = (is_held.clone(), BlockHash::to_string(&deposit.hash));
    // The index gets that block at its tenth try, a second apart.
    let line = rpc_through(&bench.base, "getblock", move |request| {
        let fails = request.contains(&block) && reads.fetch_add(1, Ordering::SeqCst) < 10;
        held.fetch_or(fails, Ordering::SeqCst);
        !fails
    });
    let _honest = Roots::of(&bench, 1, line);
    eventually(|| is_held.load(Ordering::SeqCst).then_some(()).ok_or("it is not there".into()));
    let found = Trader::start(&bench, "found", &MemoryDisk::new());
    found.ok("/restore", json!({ "words": words, "passphrase": "" }));
    assert_eq!(found.expect(|it| it.coin.total.is_some()).coin.total, total);
}
