//! Nothing that the journal has acknowledged is ever lost.

use std::sync::Arc;

use kestrel_store::{Disk, Error, Journal, MemoryDisk, Result};

use crate::world::names;

type Records = Vec<Vec<u8>>;

fn open(disk: &MemoryDisk) -> Result<(Journal, Records)> {
    Journal::open(Arc::new(disk.clone()), "wallet")
}

fn record(number: usize) -> Vec<u8> {
    vec![number as u8; number * 137 % 1500]
}

/// Appends, rewrites and reopens until a call fails. Returns the contents that may then be found:
/// the acknowledged ones, and those with the failed call's effect.
fn update_until_failure(disk: &MemoryDisk, updates: usize) -> Option<[Records; 2]> {
    let (mut journal, mut saved) = open(disk).unwrap();
    for number in 1..=updates {
        let mut next = saved.clone();
        let result = match number % 5 {
            0 => {
                next.remove(0);
                journal.rewrite(&next)
            }
            3 => {
                let (reopened, found) = open(disk).unwrap();
                assert_eq!(found, saved);
                journal = reopened;
                next.extend([record(number), record(number + 50)]);
                journal.append_all(&next[saved.len()..])
            }
            _ => {
                next.push(record(number));
                journal.append(&record(number))
            }
        };
        if result.is_err() {
            return Some([saved, next]);
        }
        saved = next;
    }
    None
}

#[test]
fn a_power_cut_at_any_step_and_again_during_recovery_loses_nothing_acknowledged() {
    let mut cases = 0;
    for first in 0.. {
        let before = MemoryDisk::new();
        before.fail_after(first);
        let Some(allowed) = update_until_failure(&before, 11) else { break };
        for (seed, second) in (0..12).flat_map(|seed| (0..14).map(move |second| (seed, second))) {
            let disk = before.fork();
            disk.lose_power(first * 100 + seed);
            disk.fail_after(second);
            let (mut journal, mut found) = open(&disk).unwrap();
            assert!(allowed.contains(&found), "cut {first}, seed {seed}");

            // What a start has once shown counts as acknowledged too.
            let shown = found.clone();
            found.push(record(99));
            let allowed =
                if journal.append(&record(99)).is_ok() { vec![found] } else { vec![shown, found] };
            disk.lose_power(seed * 100 + second);
            assert!(
                allowed.contains(&open(&disk).unwrap().1),
                "cuts {first} and {second}, seed {seed}"
            );
            cases += 1;
        }
    }
    assert!(cases > 10_000, "only {cases} cases were tried");
}

#[test]
fn a_record_refused_by_a_full_disk_does_not_come_back_after_a_later_one() {
    for room in (0..700).step_by(13) {
        let disk = MemoryDisk::new();
        let (mut journal, _) = open(&disk).unwrap();
        journal.append(b"first").unwrap();
        disk.set_capacity(Some(disk.used_bytes() + room));
        assert!(journal.append(&[1; 400]).is_err());
        disk.set_capacity(None);
        journal.append(b"second").unwrap();
        assert_eq!(open(&disk).unwrap().1, [b"first".to_vec(), b"second".to_vec()]);
    }
}

#[test]
fn damage_to_one_copy_is_mended_from_the_other() {
    let whole = MemoryDisk::new();
    assert!(update_until_failure(&whole, 9).is_none());
    let expected = open(&whole).unwrap().1;
    for file in whole.list().unwrap() {
        for at in (0..file.bytes as usize).step_by(5).map(Some).chain([None]) {
            let disk = whole.fork();
            at.map_or_else(
                || disk.remove(&file.name),
                |at| disk.damage(&file.name, |bytes| bytes[at] ^= 0x10),
            )
            .unwrap();
            assert_eq!(open(&disk).unwrap().1, expected);
            // There are two sound copies again, so either may now go.
            disk.remove(&names(&disk)[at.unwrap_or(0) % 2]).unwrap();
            assert_eq!(open(&disk).unwrap().1, expected);
        }
    }
}

#[test]
fn a_record_lost_from_both_copies_is_reported_and_the_files_are_left_alone() {
    let disk = MemoryDisk::new();
    assert!(update_until_failure(&disk, 4).is_none());
    let files = names(&disk);
    files[..2].iter().for_each(|name| disk.damage(name, |bytes| bytes[40] ^= 1).unwrap());
    assert!(matches!(open(&disk), Err(Error::Damaged { .. })));
    assert_eq!(names(&disk), files);
}

#[test]
fn many_restarts_leave_few_files() {
    let disk = MemoryDisk::new();
    (0..100).for_each(|number| open(&disk).unwrap().0.append(&record(number)).unwrap());
    assert_eq!(open(&disk).unwrap().1, Vec::from_iter((0..100).map(record)));
    assert!(names(&disk).len() <= 34);
}

#[test]
fn a_record_that_a_killed_process_never_synced_leaves_no_gap_after_a_later_power_cut() {
    for seed in 0..20 {
        let disk = MemoryDisk::new();
        let (mut journal, _) = open(&disk).unwrap();
        journal.append(b"first").unwrap();
        disk.fail_after(1);
        assert!(journal.append(b"unsynced").is_err());

        // The next start can read it from the cache, but can't save it.
        let (mut journal, mut records) = open(&disk).unwrap();
        disk.fail_after(1000);
        journal.append(b"last").unwrap();
        records.push(b"last".to_vec());
        disk.lose_power(seed);
        assert_eq!(open(&disk).unwrap().1, records);
    }
}

#[test]
fn an_unreadable_copy_is_mended_only_from_a_whole_twin() {
    let disk = MemoryDisk::new();
    assert!(update_until_failure(&disk, 9).is_none());
    let (saved, files) = (open(&disk).unwrap().1, names(&disk));
    for (index, name) in files.iter().enumerate().filter(|(_, name)| name.contains("-0000000")) {
        let (disk, twin) = (disk.fork(), &files[index ^ 1]);
        disk.make_unreadable(name).unwrap();

        let (cut, also_unreadable) = (disk.fork(), disk.fork());
        cut.damage(twin, |bytes| bytes.truncate(bytes.len() - 1)).unwrap();
        also_unreadable.make_unreadable(twin).unwrap();
        for disk in [cut, also_unreadable] {
            assert!(matches!(open(&disk), Err(Error::Disk { .. })));
            assert_eq!(names(&disk), files);
        }

        assert_eq!(open(&disk).unwrap().1, saved);
        assert!(!names(&disk).contains(name));
        assert_eq!(open(&disk).unwrap().1, saved);
    }
}
