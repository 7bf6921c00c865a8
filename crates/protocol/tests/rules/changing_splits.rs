//! Drawn runs of splits, sleeps and restarts, in which three of seven providers back an invalid branch.
//!
//! `SPLIT_SEEDS=FIRST..END` plays other seeds.

use kestrel_protocol::Reason;
use kestrel_protocol::limits::HEARTBEAT;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::bench::Bench;
use crate::splits::{BACKERS, HONEST, back, before_the_block, split};

fn watch(bench: &mut Bench, tenths: u64) -> Result<(), &'static str> {
    (0..tenths).try_for_each(|_| {
        bench.wait_tenths(1);
        let is_invalid = bench.shows().is_ok_and(|block| block.starts_with('x'));
        if is_invalid { Err("it shows an invalid block") } else { Ok(()) }
    })
}

/// No split leaves more backers in reach than honest providers, and those answer at once.
fn play(seed: u64) -> Result<(), &'static str> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let bench = &mut before_the_block(rng.random_range(0..5));
    bench.fork("x", "a1", 8);
    bench.heartbeat = HEARTBEAT / *[1, 2, 10].choose(rng).unwrap();
    bench.retransmits = rng.random();
    let (all, mut height) = ([BACKERS.as_slice(), &HONEST].concat(), 1);
    let mut valid = 1;
    for _ in 0..8 {
        if rng.random_bool(0.4) {
            height = (height + rng.random_range(1..4)).min(9);
            back(bench, &format!("x{height}"));
        }
        if height > 1 && rng.random_bool(0.2) {
            let honest = *HONEST.choose(rng).unwrap();
            bench.change(honest..honest + 1, |script| script.dissent = Some("x2".into()));
        }
        // Honest providers name no dissent from a branch that their own chain has overtaken.
        if rng.random_bool(0.15) {
            valid = (valid + rng.random_range(1..4)).min(9);
            for honest in HONEST {
                bench.change(honest..honest + 1, |script| {
                    script.tip = format!("a{valid}");
                    script.dissent.take_if(|_| valid > height);
                });
            }
        }
        let longest_gap = *[1, 8, 30].choose(rng).unwrap();
        watch(bench, rng.random_range(0..longest_gap))?;
        let honest = rng.random_range(0..3);
        let backers = rng.random_range(0..=honest);
        let side = HONEST.choose_multiple(rng, honest).chain(BACKERS.choose_multiple(rng, backers));
        split(bench, &Vec::from_iter(side.copied()), rng.random());
        for _ in 0..2 {
            let longest = *[10, 40, 400].choose(rng).unwrap();
            watch(bench, rng.random_range(1..longest))?;
            match rng.random_range(0..12) {
                0 => bench.sleep(*[4, 90].choose(rng).unwrap()),
                1 => bench.resume(),
                _ => {}
            }
        }
        split(bench, &all, false);
    }
    watch(bench, 150)?;
    bench.change(0..7, |script| (script.tip, script.dissent) = ("a12".into(), None));
    watch(bench, 600)?;
    if bench.shows() == Ok("a12") { Ok(()) } else { Err("it does not follow the valid chain") }
}

fn assert_all_pass(play: fn(u64) -> Result<(), &'static str>) {
    let seeds = std::env::var("SPLIT_SEEDS").unwrap_or("0..300".into());
    let (first, end) = seeds.split_once("..").expect("FIRST..END");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let failed = Vec::from_iter(seeds.filter_map(|seed| Some((seed, play(seed).err()?))));
    assert!(failed.is_empty(), "{} runs: {failed:?}", failed.len());
}

#[test]
fn no_splits_sleeps_or_restarts_carry_a_branch() {
    assert_all_pass(play);
}

/// One backer answers a wake by datagram, and another on a dial that TCP repeats after the split has changed.
#[test]
fn a_late_dial_is_late_although_it_is_the_only_one() {
    assert_eq!(play(15_002_096), Ok(()));
}

/// The honest providers outnumber the backers, answer each wake with a new tip, and are lost at any moment after.
/// The backers name that tip or their own, and give or withhold its headers.
fn play_with_unproven_tips(seed: u64) -> Result<(), &'static str> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let bench = &mut Bench::synced(7);
    bench.fork("x", "a1", 40);
    bench.fork("v", "a1", 20);
    bench.retransmits = rng.random();
    bench.providers.iter_mut().for_each(|script| script.full = true);
    bench.refer_to_relay();
    // A rival within 2 blocks of the valid tip may be shown in a split even if the node has that tip.
    let (all, mut valid) = ([BACKERS.as_slice(), &HONEST].concat(), 3);
    for _ in 0..4 {
        valid += rng.random_range(1..5);
        split(bench, &all, false);
        for script in &mut bench.providers {
            (script.tip, script.is_unrelayed) = (format!("v{valid}"), true);
            script.teases = rng.random_bool(0.3);
        }
        [Bench::resume, Bench::restart, |it: &mut Bench| it.sleep(60)].choose(rng).unwrap()(bench);
        watch(bench, rng.random_range(1..25))?;
        split(bench, &BACKERS, rng.random());
        for _ in 0..3 {
            let tip = format!("x{}", rng.random_range(2..valid));
            for backer in BACKERS {
                let teases = rng.random_bool(0.2);
                bench.change(backer..backer + 1, |it| {
                    (it.tip, it.is_unrelayed, it.teases) = (tip.clone(), false, teases)
                });
            }
            let longest = *[10, 150, 400].choose(rng).unwrap();
            watch(bench, rng.random_range(1..longest))?;
            match rng.random_range(0..8) {
                0 => bench.sleep(*[4, 90].choose(rng).unwrap()),
                1 => bench.resume(),
                _ => {}
            }
        }
    }
    split(bench, &all, false);
    bench.change(0..7, |it| (it.tip, it.is_unrelayed, it.teases) = ("v21".into(), false, false));
    watch(bench, 600)?;
    let mut tip = "v21";
    // The blocks are all as old as the run, and a few seeds sleep until that is too old to show.
    if bench.shows() == Err(Reason::ChainQuiet)
        && bench.now.as_secs() > 13 * 60
        && bench.status.is_some_and(|status| status.block == bench.block(tip).id())
    {
        bench.mine("v", tip);
        tip = "v22";
        bench.reach(0..7, tip);
        watch(bench, 600)?;
    }
    if bench.shows() == Ok(tip) { Ok(()) } else { Err("it does not follow the valid chain") }
}

#[test]
fn a_run_that_outlasts_its_blocks_follows_the_next_one() {
    assert_eq!(play_with_unproven_tips(110_026_300), Ok(()));
}

#[test]
fn no_split_after_a_wake_carries_a_lighter_branch() {
    assert_all_pass(play_with_unproven_tips);
}
