//! Reorganisations that reach below the release snapshot.

use kestrel_scenario::{BlockSize, ChainEvent, NodeSpec, Start, Timeline};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::mix::{Mix, Tuning};
use super::storm::Storm;
use super::{HISTORY_BLOCKS, line};

/// The release is young, so a deep reorganisation kills it. Hosts crash, lose files and start from it,
/// before and afterwards.
pub const RELEASES: Mix = Mix { name: "releases", shape, plan };

fn shape(timeline: &mut Timeline, rng: &mut ChaCha8Rng) -> Tuning {
    timeline.world.snapshot_age_blocks = rng.random_range(0..HISTORY_BLOCKS / 2);
    // The history reaches back to the oldest disk, which is from before the release.
    for start in [Start::Away { blocks: HISTORY_BLOCKS }, Start::Release] {
        timeline.nodes.push(NodeSpec {
            line: line(rng),
            reachable: rng.random(),
            start,
            home: None,
        });
    }
    Tuning::USUAL
}

fn plan(storm: &mut Storm) {
    let below_release = storm.timeline.world.snapshot_age_blocks + 1..HISTORY_BLOCKS - 1;
    for _ in 0..storm.rng.random_range(1..=2) {
        let (at, depth) =
            (storm.rng.random_range(0..storm.calm), storm.rng.random_range(below_release.clone()));
        let (blocks, size) = (depth + storm.rng.random_range(0..=3), BlockSize::Empty);
        storm.chain(at, ChainEvent::Reorg { depth, blocks, size, reuse: 0.0, cancel: false });
        // The release's own branch may win again.
        if storm.rng.random_bool(0.3) {
            let at = storm.after(at);
            storm.chain(at, ChainEvent::Switch {});
        }
    }
    storm.rage(&[Storm::crash, Storm::crash, Storm::freeze, Storm::partition, Storm::disturb]);
    storm.start_the_rest();
    storm.swap_a_little();
    storm.heal();
}
