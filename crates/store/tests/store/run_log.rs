//! The run log gives back what it was given, or nothing.

use std::sync::Arc;

use bitcoin::hashes::Hash;
use kestrel_chain::{BlockHash, BlockId};
use kestrel_store::{Disk, LoggedRun, MemoryDisk, RunLog};

use crate::world::names;

fn open(disk: &MemoryDisk) -> RunLog {
    RunLog::open(Arc::new(disk.clone())).unwrap()
}

fn block(height: u32, branch: u8) -> BlockId {
    BlockId { height, hash: BlockHash::from_byte_array([branch; 32]) }
}

/// Three pages and a part of one, which differ for every run and form.
fn wire(last: BlockId, proven: bool) -> Vec<u8> {
    let mut bytes = vec![0; 100_000];
    let mut hasher = blake3::Hasher::new();
    hasher.update(format!("{last} {proven}").as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

fn put(log: &RunLog, last: BlockId, proven: bool) -> bool {
    log.put(last, proven, &wire(last, proven)).unwrap()
}

/// The runs that can be read. Each must have the bytes that were logged.
fn readable(log: &RunLog) -> Vec<(BlockId, bool)> {
    let read = |run: LoggedRun| {
        assert!(log.read(run)? == wire(run.last, run.proven));
        Some((run.last, run.proven))
    };
    log.runs().into_iter().filter_map(read).collect()
}

#[test]
fn a_proven_run_replaces_an_unproven_one_and_any_run_replaces_that_of_another_branch() {
    let disk = MemoryDisk::new();
    let steps = [
        (block(31, 1), false, true),
        (block(31, 1), false, false),
        (block(31, 1), true, true),
        (block(31, 1), false, false),
        (block(31, 2), false, true),
    ];
    let mut expected = Vec::new();
    for (last, proven, is_taken) in steps {
        let log = open(&disk);
        assert_eq!(put(&log, last, proven), is_taken);
        if is_taken {
            expected = vec![(last, proven)];
        }
        assert_eq!((readable(&log), log.bytes()), (expected.clone(), disk.used_bytes()));
    }
}

#[test]
fn dropped_runs_stay_dropped_after_a_restart() {
    let disk = MemoryDisk::new();
    let log = open(&disk);
    [31, 63, 95].into_iter().for_each(|height| assert!(put(&log, block(height, 1), true)));
    let dropped = log.get(63).unwrap();
    log.retain(|run| run.last.height <= 40);
    assert_eq!(log.read(dropped), None);
    assert_eq!(readable(&open(&disk)), [(block(31, 1), true)]);
}

#[test]
fn any_range_of_a_run_can_be_read() {
    let log = open(&MemoryDisk::new());
    put(&log, block(31, 1), false);
    let (run, whole) = (log.get(31).unwrap(), wire(block(31, 1), false));
    let edges = [0, 1, 32_767, 32_768, 32_769, 98_304, 99_999, 100_000, 100_001, usize::MAX];
    for (start, end) in edges.into_iter().flat_map(|start| edges.map(|end| (start, end))) {
        let expected = whole.get(start..end.min(whole.len())).unwrap_or_default();
        assert!(log.read_range(run, start..end).unwrap() == expected, "{start}..{end}");
    }
}

#[test]
fn a_power_cut_at_any_point_leaves_true_runs_or_none_and_they_can_be_logged_again() {
    let steps = [(block(31, 1), false), (block(63, 1), false), (block(31, 1), true)];
    for seed in 0..300 {
        let disk = MemoryDisk::new();
        let log = open(&disk);
        disk.fail_after(seed % 15);
        for (last, proven) in steps {
            let _cut_short = log.put(last, proven, &wire(last, proven));
        }
        disk.lose_power(seed);
        let log = open(&disk);
        readable(&log);
        steps.into_iter().for_each(|(last, proven)| _ = put(&log, last, proven));
        assert_eq!(readable(&open(&disk)), [(block(31, 1), true), (block(63, 1), false)]);
        assert_eq!(names(&disk).len(), 2);
    }
}

#[test]
fn a_damaged_or_misnamed_run_is_dropped() {
    let whole = MemoryDisk::new();
    put(&open(&whole), block(31, 1), false);
    let name = names(&whole).remove(0);
    let flips = (0..whole.used_bytes() as usize).rev().step_by(4_999).map(Some);
    for flip in flips.chain([None]) {
        let disk = whole.fork();
        match flip {
            Some(at) => disk.damage(&name, |bytes| bytes[at] ^= 4).unwrap(),
            None => disk.rename(&name, &name.replace("plain", "proven")).unwrap(),
        }
        let log = open(&disk);
        assert_eq!((readable(&log), log.runs(), disk.used_bytes()), (vec![], vec![], 0));
    }
}

#[test]
fn a_full_disk_refuses_a_run_and_keeps_the_one_that_it_would_have_replaced() {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(150_000));
    let log = open(&disk);
    put(&log, block(31, 1), false);
    assert!(log.put(block(31, 1), true, &wire(block(31, 1), true)).is_err());
    assert_eq!((readable(&log), names(&disk).len()), (vec![(block(31, 1), false)], 1));
}
