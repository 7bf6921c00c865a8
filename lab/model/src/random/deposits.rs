//! The family in which every node's wallet is paid base coin, and finds it with the product's search.
//!
//! Provider 0 is always honest and up, so every total must be right. It may be slow.

use kestrel_scenario::{
    BlockSize, ChainEvent, Host, HostEvent, Lie, Lying, Millis, Timeline, Wallets,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::mix::{Mix, Tuning};
use super::storm::Storm;
use super::{NO_RETARGET, general};

pub const DEPOSITS: Mix = Mix { name: "deposits", shape, plan };

fn shape(timeline: &mut Timeline, rng: &mut ChaCha8Rng) -> Tuning {
    let tuning = general::homes(timeline, rng);
    timeline.homes.iter_mut().for_each(|homes| homes.wallets = Wallets::Everyone);
    timeline.nodes.truncate(12);
    let world = &mut timeline.world;
    (world.traders, world.other_transactions, world.retarget_blocks) = (0, 3, NO_RETARGET);
    Tuning { may_be_erratic: false, ..tuning }
}

fn plan(storm: &mut Storm) {
    if storm.rng.random_bool(0.3) {
        let delay_ms = storm.pick(&[300, 1_500, 3_000]);
        storm.tell_all(0, Host::Provider(0), Lie::Slow { delay_ms }, 0);
    }
    let share = storm.pick(&[0.3, 1.0, 1.0]);
    for provider in storm.providers().skip(1) {
        if storm.rng.random_bool(share) {
            mislead(storm, provider);
        }
    }
    // Only the waits of honest nodes are measured, so some must stay honest.
    for node in storm.nodes().skip(2) {
        if storm.rng.random_bool(0.15) {
            let lie = storm.pick(&[Lie::Truncate, Lie::IgnoreWallets, Lie::IgnoreSomeWallets]);
            storm.tell_all(0, node, lie, 0);
        }
    }
    (0..storm.rng.random_range(2..8)).for_each(|_| deposit(storm));
    storm.rage(&[
        Storm::fork,
        |it, at| take_back(it, at),
        |it, at| leap(it, at),
        |it, at| it.absence(at, 4_000..90_000),
        |it, at| outage(it, at),
    ]);
    storm.start_the_rest();
    storm.heal();
}

fn mislead(storm: &mut Storm, provider: Host) {
    use Lie::*;
    let lies = storm.pick(&[
        &[Truncate][..],
        &[Truncate],
        &[Truncate],
        &[Omit],
        &[Truncate, IgnoreSomeWallets],
        &[Truncate, IgnoreWallets],
        &[IgnoreWallets],
        &[FalseAnnex],
        &[NoAnnex],
    ]);
    let (moment, toward) = (storm.moment(), storm.pick(&[1.0, 1.0, 0.5]));
    let (at, plot) = (storm.pick(&[0, moment]), storm.rng.random());
    storm.host(
        at,
        provider,
        HostEvent::Lie(Lying { lies: lies.to_vec(), toward, together: false, plot }),
    );
    // Only monitors end the wait for a root that is missing or unopened, and a seed may have none.
    if !matches!(lies, [Truncate | Omit | IgnoreWallets]) {
        storm.host(storm.calm, provider, HostEvent::Honest {});
    }
}

/// One to three payments, in one block.
fn deposit(storm: &mut Storm) {
    let at = storm.moment();
    (0..storm.rng.random_range(1..=3))
        .for_each(|_| storm.host(at, Host::Node(0), HostEvent::Fund {}));
    storm.mine(at, 1, BlockSize::Empty);
}

/// A fork in which the payer spends the displaced payments again.
fn take_back(storm: &mut Storm, at: Millis) {
    let (depth, size) = (storm.pick(&[1, 2, 7]), BlockSize::Empty);
    storm.chain(at, ChainEvent::Reorg { depth, blocks: depth + 1, size, reuse: 0.0, cancel: true });
}

/// So many blocks that a node which misses them searches merged tables.
fn leap(storm: &mut Storm, at: Millis) {
    let blocks = storm.pick(&[14, 20, 45]);
    storm.mine(at, blocks, BlockSize::Empty);
}

fn outage(storm: &mut Storm, at: Millis) {
    use HostEvent::{Kill, Pause, Resume, Start};
    let (fault, repair) = storm.pick(&[(Kill {}, Start {}), (Pause {}, Resume {})]);
    for provider in storm.victims(1.0).into_iter().filter(|it| *it != Host::Provider(0)) {
        let until = storm.after(at);
        storm.host(at, provider, fault.clone());
        storm.host(until, provider, repair.clone());
    }
}
