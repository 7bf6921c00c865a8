//! Folders whose journals are copied, folded and put back in any order.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use kestrel_store::{Disk, Error, Journal, MemoryDisk, Result};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

type Records = Vec<Vec<u8>>;

/// Makes folders, and records that are each written once.
#[derive(Default)]
struct Owner {
    clock: Arc<AtomicU64>,
    written: u32,
}

impl Owner {
    fn folder(&mut self, starts: usize) -> MemoryDisk {
        let disk = MemoryDisk::with_births(&self.clock);
        self.start(&disk, starts);
        disk
    }

    fn copy_of(&mut self, original: &MemoryDisk) -> MemoryDisk {
        let disk = self.folder(0);
        copy(original, &disk);
        disk
    }

    fn start(&mut self, disk: &MemoryDisk, times: usize) {
        for _ in 0..times {
            self.written += 1;
            open(disk).unwrap().0.append(&self.written.to_le_bytes()).unwrap();
        }
    }
}

fn open(disk: &MemoryDisk) -> Result<(Journal, Records)> {
    Journal::open_choosing(Arc::new(disk.clone()), "wallet", continues, |_| Ok(false), |_, _| false)
}

/// What a compaction keeps: every record with an even number, and the first.
fn lasting(records: &[impl AsRef<[u8]>]) -> Records {
    let all = records.iter().map(|record| record.as_ref().to_vec()).enumerate();
    all.filter(|(at, record)| *at == 0 || record[0] % 2 == 0).map(|(_, record)| record).collect()
}

fn continues(later: &[Bytes], earlier: &[Bytes]) -> bool {
    COMPACTS.get() && lasting(later).starts_with(&lasting(earlier))
}

thread_local! {
    /// Whether the test's journals are ever compacted.
    #[allow(clippy::missing_const_for_thread_local, reason = "it misfires for MinGW")]
    static COMPACTS: Cell<bool> = const { Cell::new(false) };
}

fn compact(disk: &MemoryDisk) {
    let (mut journal, _) = open(disk).unwrap();
    let old = journal.map().unwrap();
    journal.compact(&lasting(&old), &old).unwrap();
}

fn records(disk: &MemoryDisk) -> Records {
    open(&disk.fork()).unwrap().1
}

fn copy(from: &MemoryDisk, to: &MemoryDisk) {
    for file in from.list().unwrap() {
        let mut copy = to.create(&file.name).unwrap();
        copy.append(&from.map(&file.name).unwrap()).unwrap();
        copy.sync().unwrap();
    }
    to.sync_names().unwrap();
}

const STARTS: [usize; 8] = [1, 2, 5, 16, 17, 18, 20, 40];

#[test]
fn a_folder_that_is_put_back_over_another_wallet_opens_whatever_their_ages() {
    let mut owner = Owner::default();
    for (saved_starts, starts) in STARTS.iter().flat_map(|&a| STARTS.map(|b| (a, b))) {
        let (saved, disk) = (owner.folder(saved_starts), owner.folder(starts));
        copy(&saved, &disk);
        let (journal, found) = open(&disk).unwrap();
        assert!(found == records(&saved) && journal.was_put_back(), "{saved_starts}, {starts}");
    }
}

#[test]
fn a_copy_that_went_its_own_way_opens_though_the_other_journal_was_folded() {
    let mut owner = Owner::default();
    for (away, at_home) in STARTS.iter().flat_map(|&a| STARTS.map(|b| (a, b))) {
        let desktop = owner.folder(2);
        let laptop = owner.copy_of(&desktop);
        owner.start(&laptop, away);
        owner.start(&desktop, at_home);
        copy(&laptop, &desktop);
        let (mut journal, found) = open(&desktop).unwrap();
        assert!(found == records(&laptop) && journal.was_put_back(), "{away}, {at_home}");
        journal.secure().unwrap();
        assert_eq!(records(&desktop), found);
    }
}

#[test]
fn two_journals_that_nothing_tells_apart_are_refused_until_one_is_moved_away() {
    let mut owner = Owner::default();
    let (old, new) = (owner.folder(20), owner.folder(1));
    let (both_copied, without_births) = (owner.copy_of(&new), MemoryDisk::new());
    owner.start(&without_births, 1);
    for disk in [both_copied, without_births] {
        copy(&old, &disk);
        let before = disk.list().unwrap();
        let refusal = open(&disk).map(drop).unwrap_err().to_string();
        assert!(refusal.contains("wallet-00000001.*") && refusal.contains("wallet-00000018.*"));
        assert_eq!(disk.list().unwrap(), before);
        disk.remove("wallet-00000001.journal").unwrap();
        disk.remove("wallet-00000001.mirror").unwrap();
        assert_eq!(records(&disk), records(&old));
    }
}

#[test]
fn a_power_cut_does_not_undo_the_choice() {
    let mut owner = Owner::default();
    for (saved_starts, starts) in [(20, 3), (3, 20)] {
        let (saved, whole) = (owner.folder(saved_starts), owner.folder(starts));
        copy(&saved, &whole);
        for (operations, seed) in (0..40).flat_map(|a| (0..20).map(move |b| (a, b))) {
            let disk = whole.fork();
            disk.fail_after(operations);
            let _ = open(&disk).unwrap().0.secure();
            disk.lose_power(seed);
            assert_eq!(records(&disk), records(&saved), "{operations} operations, seed {seed}");
        }
    }
}

#[test]
fn whatever_is_put_back_opens_whole_in_any_order_of_copies_and_folds() {
    let seeds = std::env::var("PROPTEST_CASES").map_or(200, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let (mut owner, mut random) = (Owner::default(), ChaCha8Rng::seed_from_u64(seed));
        let mut folders = vec![owner.folder(1), owner.folder(1)];
        for _ in 0..16 {
            let [from, to] = [(); 2].map(|()| random.random_range(0..folders.len()));
            match random.random_range(0..5) {
                0 => {
                    let copy = owner.copy_of(&folders[from]);
                    owner.start(&copy, 1);
                    folders.push(copy);
                }
                1 | 2 if from != to => {
                    let (saved, own) = (records(&folders[from]), records(&folders[to]));
                    copy(&folders[from], &folders[to]);
                    let (journal, found) = open(&folders[to]).unwrap_or_else(|error| {
                        panic!("seed {seed}: {error}");
                    });
                    assert!(found.starts_with(&saved), "seed {seed}");
                    assert!(found == own || journal.was_put_back(), "seed {seed}");
                    owner.start(&folders[to], 1);
                    assert!(records(&folders[to]).starts_with(&found), "seed {seed}");
                }
                _ => owner.start(&folders[to], random.random_range(1..22)),
            }
        }
    }
}

/// As `cp` and `rsync` do, it keeps the birth of a marker that both folders have.
fn copy_in_place(from: &MemoryDisk, to: &MemoryDisk) {
    let (from, present) = (from.fork(), to.list().unwrap());
    let markers = present.iter().filter(|file| file.name.starts_with("wallet-last-"));
    markers.for_each(|file| drop(from.remove(&file.name)));
    copy(&from, to);
}

/// What a folder opens after an empty wallet's was copied over it, and its own saved copy over that.
fn after_undone_put_back(age: impl Fn(&MemoryDisk), damage: impl Fn(&MemoryDisk)) {
    let mut owner = Owner::default();
    let (funded, empty) = (owner.folder(20), owner.folder(1));
    age(&funded);
    let saved = owner.copy_of(&funded);
    damage(&saved);
    copy_in_place(&empty, &funded);
    copy_in_place(&saved, &funded);
    match open(&funded) {
        Ok((_, found)) => assert!(found == records(&saved), "the empty wallet has opened"),
        Err(refusal) => assert!(matches!(refusal, Error::TwoJournals { .. }), "{refusal}"),
    }
}

/// Makes a folder look as release 0.5.0 left it.
fn as_of_last_release(disk: &MemoryDisk) {
    let _ = disk.remove("wallet-newest");
    for file in disk.list().unwrap() {
        file.name.strip_suffix(".2").inspect(|name| disk.rename(&file.name, name).unwrap());
    }
}

#[test]
fn a_put_back_that_is_undone_before_a_start_does_not_open() {
    after_undone_put_back(|_| {}, |_| {});
}

#[test]
fn nor_does_one_that_a_copy_from_the_last_release_has_undone() {
    after_undone_put_back(as_of_last_release, |_| {});
}

#[test]
fn nor_does_one_that_a_copy_with_a_damaged_note_has_undone() {
    after_undone_put_back(|_| {}, |saved| drop(saved.create("wallet-newest")));
}

#[test]
fn nor_does_one_that_is_undone_by_a_folder_which_once_failed_to_write() {
    for call in 0..40 {
        let write_badly = |disk: &MemoryDisk| {
            let (mut journal, _) = open(disk).unwrap();
            disk.fail_calls(call..call + 1, 28);
            let _ = journal.append(b"last");
            disk.fail_calls(0..0, 0);
        };
        after_undone_put_back(write_badly, |_| {});
    }
}

#[test]
#[should_panic(expected = "the empty wallet has opened")]
fn nor_does_one_that_a_copy_which_lost_its_note_has_undone() {
    after_undone_put_back(|_| {}, |saved| drop(saved.remove("wallet-newest")));
}

#[test]
fn a_copy_from_just_before_a_replacement_opens() {
    let mut owner = Owner::default();
    let disk = owner.folder(2);
    let saved = owner.copy_of(&disk);
    open(&disk).unwrap().0.rewrite(&[b"another wallet"]).unwrap();
    copy_in_place(&saved, &disk);
    assert_eq!(records(&disk), records(&saved));
}

#[test]
fn a_mirror_from_the_last_release_does_not_bring_back_the_journal_that_was_replaced() {
    let mut owner = Owner::default();
    let disk = owner.folder(1);
    let (mirror, replaced) = (owner.copy_of(&disk), records(&disk));
    as_of_last_release(&mirror);
    owner.start(&disk, 1);
    open(&disk).unwrap().0.rewrite(&[b"another wallet"]).unwrap();
    copy_in_place(&disk, &mirror);
    copy_in_place(&mirror, &disk);
    let was_replaced = |records: &[Bytes]| Ok(records == replaced);
    let opened =
        Journal::open_choosing(Arc::new(disk), "wallet", |_, _| false, was_replaced, |_, _| false);
    assert!(matches!(opened, Err(Error::TwoJournals { .. })));
}

#[test]
fn a_copy_from_the_last_release_opens_over_a_newer_wallet() {
    let mut owner = Owner::default();
    let (saved, disk) = (owner.folder(20), owner.folder(1));
    as_of_last_release(&saved);
    copy_in_place(&saved, &disk);
    assert_eq!(records(&disk), records(&saved));
}

#[test]
fn a_folders_own_mirror_does_not_bring_back_the_journal_that_was_replaced() {
    for later_starts in [0, 18] {
        let mut owner = Owner::default();
        let disk = owner.folder(1);
        let (mirror, replaced) = (owner.copy_of(&disk), records(&disk));
        owner.start(&disk, 1);
        open(&disk).unwrap().0.rewrite(&[b"another wallet"]).unwrap();
        copy_in_place(&disk, &mirror);
        owner.start(&disk, later_starts);
        let present = records(&disk);
        copy_in_place(&mirror, &disk);
        let was_replaced = |records: &[Bytes]| Ok(records == replaced);
        assert_eq!(
            Journal::open_choosing(
                Arc::new(disk),
                "wallet",
                |_, _| false,
                was_replaced,
                |_, _| false
            )
            .unwrap()
            .1,
            present
        );
    }
}

#[test]
fn no_single_fault_in_the_first_write_undoes_the_choice() {
    let mut owner = Owner::default();
    for (saved_starts, starts) in [(20, 3), (3, 20)] {
        let (saved, whole) = (owner.folder(saved_starts), owner.folder(starts));
        copy(&saved, &whole);
        for call in 0..200 {
            let disk = whole.fork();
            let (mut journal, _) = open(&disk).unwrap();
            disk.fail_calls(call..call + 1, 5);
            let mut expected = records(&saved);
            for record in [b"one", b"two"] {
                expected.extend(journal.append(record).map(|()| record.to_vec()));
            }
            disk.fail_calls(0..0, 0);
            let found = open(&disk.fork()).map(|it| it.1).map_err(|it| it.to_string());
            assert_eq!(found, Ok(expected), "call {call}");
        }
    }
}

#[test]
fn whatever_is_put_back_opens_whole_in_any_order_of_copies_and_compactions() {
    COMPACTS.set(true);
    let seeds = std::env::var("PROPTEST_CASES").map_or(200, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let (mut owner, mut random) = (Owner::default(), ChaCha8Rng::seed_from_u64(seed));
        let (home, mirror) = (owner.folder(1), owner.folder(0));
        let mut saved = vec![owner.copy_of(&home)];
        for _ in 0..16 {
            match random.random_range(0..5) {
                0 => saved.push(owner.copy_of(&home)),
                1 => compact(&home),
                2 => {
                    copy(&home, &mirror);
                    assert_eq!(records(&mirror), records(&home), "seed {seed}");
                }
                _ => owner.start(&home, random.random_range(1..22)),
            }
        }
        let old = &saved[random.random_range(0..saved.len())];
        let own = records(&home);
        copy(old, &home);
        let (journal, found) = open(&home).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert!(lasting(&found).starts_with(&lasting(&records(old))), "seed {seed}");
        assert!(found == own || journal.was_put_back(), "seed {seed}");
    }
}
