//! Nodes that catch up over runs, with liars, crashes and reorganisations in the middle of them.

use kestrel_chain::RUN_BLOCKS;
use kestrel_scenario::{
    BlockSize, ChainEvent, Host, HostEvent, Lie, Millis, NodeSpec, Start, Timeline,
};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::line;
use super::mix::{Mix, Tuning};
use super::storm::Storm;
use crate::Proofs;

/// The history has a few spans, and the chain grows by a few more, so that runs are proven, stocked,
/// fetched and undone within one storm.
pub const RUNS: Mix = Mix { name: "runs", shape, plan };

/// The same with a ledger and a history in which entries outlast the lead of names, so that runs have many.
pub const NAMES: Mix = Mix {
    name: "names",
    shape: |timeline, rng| {
        timeline.world.live_outputs = 1_500;
        shape_within(6..10, timeline, rng)
    },
    plan: |storm| {
        let at = storm.moment();
        storm.tell(at / 2, vec![Lie::FalseNames], 0.3);
        plan(storm)
    },
};

/// A catch-up of these tiny blocks is over within this time.
pub const CATCH_UP_MS: Millis = 2_500;

pub fn shape(timeline: &mut Timeline, rng: &mut ChaCha8Rng) -> Tuning {
    shape_within(2..5, timeline, rng)
}

/// The history has so many spans.
fn shape_within(
    spans: std::ops::Range<u32>,
    timeline: &mut Timeline,
    rng: &mut ChaCha8Rng,
) -> Tuning {
    let history = rng.random_range(spans.start * RUN_BLOCKS..spans.end * RUN_BLOCKS);
    timeline.world.snapshot_age_blocks = history;
    timeline.world.other_transactions = rng.random_range(2..12);
    timeline.world.retarget_blocks = super::NO_RETARGET;
    for _ in 0..rng.random_range(4..10) {
        let away = Start::Away { blocks: rng.random_range(RUN_BLOCKS / 2..=history) };
        let start = *[Start::Following, away, away, Start::Release, Start::Empty]
            .choose(rng)
            .expect("it is not empty");
        timeline.nodes.push(NodeSpec {
            line: line(rng),
            reachable: rng.random_bool(0.7),
            start,
            home: None,
        });
    }
    Tuning {
        proofs: if rng.random_bool(0.85) { Proofs::Tiny } else { Proofs::Off },
        stocked: rng.random_bool(0.7),
        provider_places: rng.random_bool(0.5).then_some(2),
        ..Tuning::USUAL
    }
}

fn plan(storm: &mut Storm) {
    for (node, spec) in (0..).zip(&storm.timeline.nodes) {
        if spec.start != Start::Following {
            let at = storm.rng.random_range(0..storm.calm);
            storm.host(at, Host::Node(node), HostEvent::Start {});
            interrupt(storm, Host::Node(node), at);
        }
    }
    storm.rage(&[
        Storm::crash,
        Storm::freeze,
        Storm::partition,
        Storm::disturb,
        |storm, at| lie(storm, at),
        |storm, at| undo_runs(storm, at),
    ]);
    for _ in 0..storm.rng.random_range(1..4) {
        let (at, blocks) = (storm.moment(), storm.rng.random_range(RUN_BLOCKS / 2..2 * RUN_BLOCKS));
        // Those that are away meanwhile come back to runs that were proven in the storm.
        storm.absence(at.saturating_sub(1_000), 10_000..60_000);
        storm.mine(at, blocks, BlockSize::Mean);
    }
    storm.swap_a_little();
    storm.heal();
}

/// Strikes while a node that started `at` is likely to be in the middle of a run.
fn interrupt(storm: &mut Storm, node: Host, at: Millis) {
    let during = (at + storm.rng.random_range(0..CATCH_UP_MS)).min(storm.calm);
    match storm.rng.random_range(0..6) {
        0 => {
            let fault = storm.pick(&[HostEvent::Kill {}, HostEvent::PowerLoss {}]);
            storm.host(during, node, fault);
            let again = storm.after(during);
            storm.host(again, node, HostEvent::Start {});
        }
        1 => lie(storm, at),
        2 => lie(storm, during),
        3 => undo_runs(storm, during),
        4 => storm.crash(during),
        _ => {}
    }
}

/// Some hosts spoil parts, send false editions, or sit on what they were asked for.
fn lie(storm: &mut Storm, at: Millis) {
    use Lie::{Babble, Corrupt, Omit, Trickle, Truncate, Withhold};
    let lies = storm.pick(&[
        &[Corrupt][..],
        &[Truncate],
        &[Omit],
        &[Omit, Trickle],
        &[Withhold],
        &[Trickle],
        &[Babble],
    ]);
    storm.tell(at, lies.to_vec(), 0.3);
}

/// A reorganisation that reaches into settled spans.
fn undo_runs(storm: &mut Storm, at: Millis) {
    let depth = storm.rng.random_range(6..RUN_BLOCKS + 12);
    let (blocks, reuse) = (depth + storm.rng.random_range(0..=2), storm.pick(&[0.0, 0.8]));
    storm.chain(
        at,
        ChainEvent::Reorg { depth, blocks, size: BlockSize::Mean, reuse, cancel: false },
    );
    if storm.rng.random_bool(0.3) {
        let at = storm.after(at);
        storm.chain(at, ChainEvent::Switch {});
    }
}
