//! A maker's files, which re-pricing must not swell.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use kestrel_store::{Disk, Journal, MemoryDisk};
use kestrel_wallet::api::{Change, Event, Ladder, Rung, Units};
use kestrel_wallet::{Proposal, Quoting, Side, Wallet, compaction};
use kestrel_worker::wallet::WalletFile;

use crate::quotes::swap;
use crate::steps::{fork, stranger, wait};
use crate::trader::{Trader, market, quoting, send};
use crate::world::World;

/// Gives the best quote.
fn reprice(world: &World, wallet: &mut Wallet, nth: i128) -> u64 {
    let rung = |step| Rung {
        side: Side::Sell,
        tokens: Units(10),
        price: Units(9_000 + nth + step),
        least: None,
    };
    let ladder = Ladder { quotes: (0..64).map(rung).collect(), ..Ladder::default() };
    wallet.next_serial(0);
    let order = quoting(Quoting::Ladder(ladder), None);
    Proposal::new(wallet, &world.shown(), 0, &order).unwrap().place(false).unwrap();
    wallet.running_quotes()[0]
}

pub fn file_of(world: &World, maker: &Trader, disk: &MemoryDisk) -> WalletFile {
    Journal::open(Arc::new(disk.clone()), "wallet").unwrap().0.append_all(&maker.writes).unwrap();
    WalletFile::new(Arc::new(disk.clone()), world.network)
}

fn reprice_file(world: &World, file: &mut WalletFile, calls: std::ops::Range<i128>) {
    for nth in calls {
        reprice(world, file.wallet().unwrap(), nth);
        file.save().unwrap();
    }
}

#[test]
fn a_compacted_file_opens_as_the_same_wallet_with_the_same_events() {
    let (mut world, mut maker, mut taker) = market();
    for round in 0..4 {
        for nth in 0..200 {
            let quote = reprice(&world, &mut maker.wallet, 1_000 * round + nth);
            maker.save();
            if nth % 50 == 0 {
                swap(&mut world, &mut maker, &mut taker, quote, [3, 10][nth as usize / 50 % 2]);
                wait(&mut world, &mut maker, 1);
                maker.place(&mut world, send(&stranger(1).0, 1_000));
                fork(&mut world, &mut maker, 1, Vec::new());
                wait(&mut world, &mut maker, 1);
                taker.sync(&mut world);
            }
        }
        // The third round drops events, so the fourth compacts a file that has lost some already.
        for _ in 0..50 * round {
            maker.wallet.withdraw_all();
            reprice(&world, &mut maker.wallet, 0);
            reprice(&world, &mut maker.wallet, 1);
        }
        for nth in 0..100 {
            reprice(&world, &mut maker.wallet, nth);
            maker.save();
        }
        let compacted = maker.wallet.compact(&maker.writes).unwrap();
        let compacted = Vec::from_iter(compacted.into_iter().map(|write| write.into_owned()));
        assert!(compacted.concat().len() < maker.writes.concat().len());
        let told = |writes| {
            let mut wallet = Wallet::open(world.network, writes).unwrap();
            let events = wallet.events(wallet.last_event().saturating_sub(10_000)).unwrap();
            (wallet.history(None, usize::MAX, false), events, wallet.next_serial(0))
        };
        assert!(told(&compacted) == told(&maker.writes));
        let earlier = &maker.writes[..maker.writes.len() - 100];
        assert!(compaction::continues(&compacted, earlier));
        assert!(!compaction::continues(earlier, &compacted));
        maker.writes = compacted;
        maker.restart(&world);
        maker.sync(&mut world);
    }
    assert!(maker.wallet.events(0).is_err(), "no event was dropped");
}

#[test]
fn repricing_makes_no_event_and_a_fill_does() {
    let (mut world, mut maker, mut taker) = market();
    let quote = reprice(&world, &mut maker.wallet, 0);
    let cursor = maker.wallet.cursor();
    (1..200).for_each(|nth| _ = reprice(&world, &mut maker.wallet, nth));
    assert_eq!(maker.wallet.cursor(), cursor);
    swap(&mut world, &mut maker, &mut taker, quote, 3);
    let is_of_quote = |it: &Event| matches!(it.change, Change::Activity { id, .. } if id == quote);
    assert!(maker.wallet.events_after(cursor).unwrap().iter().any(is_of_quote));
}

#[test]
fn a_copy_that_has_made_its_own_payment_is_not_continued() {
    let (mut world, mut maker, _) = market();
    let mut copy = maker.copied(&world);
    copy.place(&mut world, send(&stranger(1).0, 1_000));
    reprice(&world, &mut maker.wallet, 0);
    maker.save();
    assert!(!compaction::continues(&maker.writes, &copy.writes));
}

#[test]
fn repricing_stops_swelling_the_files_and_a_mirror_of_the_folder_opens_the_newest() {
    let ((world, maker, _), clock) = (market(), Arc::<AtomicU64>::default());
    let [disk, mirror] = [(); 2].map(|()| MemoryDisk::with_births(&clock));
    let mut file = file_of(&world, &maker, &disk);
    for round in 0..2 {
        reprice_file(&world, &mut file, 1_200 * round..1_200 * (round + 1));
        let files = disk.list().unwrap();
        let bytes: usize = files.iter().map(|it| disk.map(&it.name).unwrap().len()).sum();
        assert!(bytes < 8_000_000, "{bytes}");
        for name in files.into_iter().map(|it| it.name) {
            mirror.create(&name).unwrap().append(&disk.map(&name).unwrap()).unwrap();
        }
    }
    let mut restarted = WalletFile::new(Arc::new(disk), world.network);
    let told = |wallet: &mut Wallet| {
        let quotes = wallet.items(wallet.quote_items()).unwrap();
        (wallet.cursor(), Vec::from_iter(quotes.iter().map(|quote| quote.coin)))
    };
    assert_eq!(told(restarted.wallet().unwrap()), told(file.wallet().unwrap()));
    let mut copy = WalletFile::new(Arc::new(mirror), world.network);
    assert!(copy.read().unwrap() == file.read().unwrap());
}

#[test]
fn a_fault_at_any_step_of_a_compaction_loses_nothing_that_was_saved() {
    let (world, maker, _) = market();
    let whole = MemoryDisk::new();
    let mut file = file_of(&world, &maker, &whole);
    let mut calls = 0;
    let before = loop {
        let (before, writes) = (whole.fork(), file.read().unwrap().len());
        reprice_file(&world, &mut file, calls..calls + 10);
        calls += 10;
        if file.map().unwrap().len() < writes {
            break before;
        }
    };
    let mut has_compacted = false;
    for operations in 0..90 {
        let disk = before.fork();
        let mut file = WalletFile::new(Arc::new(disk.clone()), world.network);
        let told = |wallet: &mut Wallet| {
            (wallet.cursor(), wallet.items(wallet.quote_items()).unwrap()[0].coin)
        };
        let (writes, mut saved) = (file.read().unwrap().len(), told(file.wallet().unwrap()));
        disk.fail_after(operations);
        for nth in calls..calls + 10 {
            reprice(&world, file.wallet().unwrap(), nth);
            let Ok(wallet) = file.save() else { break };
            saved = told(wallet);
        }
        disk.lose_power(operations);
        let mut file = WalletFile::new(Arc::new(disk), world.network);
        file.wallet().unwrap().events_after(saved.0).unwrap();
        // Each call raises the price.
        assert!(told(file.wallet().unwrap()).1 >= saved.1);
        has_compacted |= file.read().unwrap().len() < writes;
    }
    assert!(has_compacted);
}
