//! A fleet that arrives faster than the providers can greet it, and must then settle.
//!
//! The providers' uplinks are shrunk with the fleet, so that a few hundred nodes make the same
//! queue as tens of thousands do on real lines.

use kestrel_scenario::{BlockSize, ChainEvent, HostEvent, NodeSpec, Start, Timeline};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::mix::{Mix, Tuning};
use super::storm::Storm;
use super::{line, resize_roster};
use crate::Stores;

/// About what a provider sends to one visitor, the TLS handshake included.
const GREETING_BYTES: f64 = 1_200.0;
/// The longest that greeting each node once may take. The fleet gets ten times as long to settle.
const MOST_GREETING_S: f64 = 30.0;

pub const CROWD: Mix = Mix { name: "crowd", shape, plan };

fn shape(timeline: &mut Timeline, rng: &mut ChaCha8Rng) -> Tuning {
    resize_roster(timeline, &[2, 3, 5], rng);
    let (crowd, reachable) = (rng.random_range(150..400), rng.random_range(0.15..0.5));
    let start = Start::Away { blocks: rng.random_range(0..4) };
    timeline.nodes.iter_mut().for_each(|node| node.start = Start::Following);
    let node =
        |_| NodeSpec { line: line(rng), reachable: rng.random_bool(reachable), start, home: None };
    timeline.nodes.extend((0..crowd).map(node));
    let greeting_s = rng.random_range(3.0..MOST_GREETING_S);
    let up_mbit = f64::from(crowd) * GREETING_BYTES * 8.0 / greeting_s / 1e6;
    timeline.providers.iter_mut().for_each(|line| line.up_mbit = up_mbit);
    (timeline.world.traders, timeline.world.block_interval_s) = (0, 63);
    timeline.run.give_up_s = 10.0 * MOST_GREETING_S;
    Tuning { stores: Stores::Shared, ..Tuning::STEADY }
}

fn plan(storm: &mut Storm) {
    storm.chain(0, ChainEvent::StartMiners { size: BlockSize::Mean, invalid_share: 0.0 });
    let window = storm.pick(&[100, 1_000, 5_000]);
    // A start does nothing to a node that runs.
    for host in storm.nodes() {
        let at = storm.rng.random_range(0..window);
        storm.host(at, host, HostEvent::Start {});
    }
    // The whole fleet may have to come back a second time.
    let (at, back) = (storm.calm / 2, storm.calm - window);
    let (hosts, fault, repair): (Vec<_>, _, _) = match storm.rng.random_range(0..4) {
        0 => (storm.nodes().collect(), HostEvent::Sleep {}, HostEvent::Wake {}),
        1 => (storm.providers().collect(), HostEvent::Kill {}, HostEvent::Start {}),
        2 => (storm.providers().collect(), HostEvent::Partition { side: 1 }, HostEvent::Heal {}),
        _ => return storm.heal(),
    };
    for host in hosts {
        storm.host(at, host, fault.clone());
        let at = back + storm.rng.random_range(0..window);
        storm.host(at, host, repair.clone());
    }
    storm.heal();
}
