//! Nodes that replay a history of which each relay keeps only a share.

use kestrel_chain::RUN_BLOCKS;
use kestrel_scenario::{Host, HostEvent, Lie, NodeSpec, Start, Timeline};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::line;
use super::mix::{Mix, Tuning};
use super::storm::Storm;
use crate::Proofs;

/// Relays drop and fetch old eras and others look for their holders, among liars, crashes and full disks.
pub const SHARES: Mix = Mix { name: "shares", shape, plan };

/// About what a run of these tiny blocks takes.
const RUN_BYTES: u64 = 12_000;

fn shape(timeline: &mut Timeline, rng: &mut ChaCha8Rng) -> Tuning {
    let history = rng.random_range(7 * RUN_BLOCKS..12 * RUN_BLOCKS);
    // After a young release, relays have only what they fetch. After an old one, they start with too much.
    let age = if rng.random() { RUN_BLOCKS } else { history };
    let world = &mut timeline.world;
    (world.snapshot_age_blocks, world.blocks_before_snapshot) = (age, history - age);
    world.retarget_blocks = super::NO_RETARGET;
    for _ in 0..rng.random_range(8..16) {
        let starts = [Start::Following, Start::Following, Start::Empty, Start::Release];
        let start = *starts.choose(rng).expect("it is not empty");
        let reachable = rng.random_bool(0.8);
        timeline.nodes.push(NodeSpec { line: line(rng), reachable, start, home: None });
    }
    Tuning {
        proofs: if rng.random() { Proofs::Tiny } else { Proofs::Off },
        provider_places: Some(2),
        history_bytes: Some(rng.random_range(3 * RUN_BYTES..12 * RUN_BYTES)),
        ..Tuning::USUAL
    }
}

fn plan(storm: &mut Storm) {
    storm.rage(&[
        Storm::crash,
        Storm::freeze,
        Storm::partition,
        Storm::disturb,
        |storm, at| {
            use Lie::{Babble, Corrupt, Silent, Trickle, Withhold};
            let lie = storm.pick(&[Babble, Babble, Corrupt, Silent, Trickle, Withhold]);
            storm.tell(at, vec![lie], 0.5);
        },
        // A provider learns what a relay has when that starts, and then only every half hour.
        |storm, at| storm.absence(at, 100..3_000),
    ]);
    for (node, spec) in (0..).zip(&storm.timeline.nodes) {
        if spec.start != Start::Following {
            let at = storm.rng.random_range(storm.calm / 3..storm.calm);
            storm.host(at, Host::Node(node), HostEvent::Start {});
        }
    }
    storm.swap_a_little();
    storm.heal();
}
