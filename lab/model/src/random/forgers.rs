//! One honest provider among liars, and a proof system that is broken.

use kestrel_chain::RUN_BLOCKS;
use kestrel_scenario::{Host, HostEvent, Lie, Lying, Millis, Start, Timeline};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::mix::{Mix, Tuning};
use super::storm::Storm;
use super::{resize_roster, runs};
use crate::Proofs;

/// All providers but the first serve one false run, and sign the ledger hashes that follow from it.
pub const FORGERS: Mix = Mix { name: "forgers", shape, plan: forgers };

/// The proofs are true, and all providers but the first dispute them.
pub const DISPUTERS: Mix = Mix { name: "disputers", shape, plan: disputers };

/// No guard can help a node that does not hear the honest provider in its round. So that provider
/// is near, and no fault strikes it.
fn shape(timeline: &mut Timeline, rng: &mut ChaCha8Rng) -> Tuning {
    let tuning = runs::shape(timeline, rng);
    resize_roster(timeline, &[2, 3, 5, 14], rng);
    timeline.providers[0].round_trip_ms = rng.random_range(10..100);
    // A following relay exposes a false run before anyone needs it, so most seeds have none.
    let has_followers = rng.random_bool(0.3);
    for node in
        timeline.nodes.iter_mut().filter(|it| !has_followers && it.start == Start::Following)
    {
        node.start = Start::Away { blocks: 2 * RUN_BLOCKS };
    }
    timeline.world.traders = 0;
    Tuning { proofs: Proofs::Tiny, stocked: true, may_be_erratic: false, ..tuning }
}

fn forgers(storm: &mut Storm) {
    use Lie::{FalseDispute, ForgeProof};
    let (lies, plot) =
        (storm.pick(&[&[ForgeProof][..], &[ForgeProof, FalseDispute]]), storm.rng.random());
    let relays = if storm.rng.random_bool(0.3) { storm.victims(0.0) } else { Vec::new() };
    for host in storm.providers().skip(1).chain(relays) {
        let lying = Lying { lies: lies.to_vec(), toward: 1.0, together: true, plot };
        storm.host(0, host, HostEvent::Lie(lying));
    }
    come_and_go(storm);
}

fn disputers(storm: &mut Storm) {
    use Lie::{FalseDispute, NoLedgerHash, Slow, Trickle, Withhold, WrongLedgerHash};
    for host in storm.providers().skip(1) {
        let mut lies =
            vec![storm.pick(&[WrongLedgerHash, WrongLedgerHash, NoLedgerHash]), FalseDispute];
        let slow = Slow { delay_ms: storm.pick(&[500, 4_000]) };
        lies.extend(storm.pick(&[None, None, Some(Withhold), Some(Trickle), Some(slow)]));
        let lying = Lying { lies, toward: 1.0, together: false, plot: storm.rng.random() };
        storm.host(0, host, HostEvent::Lie(lying));
    }
    come_and_go(storm);
}

/// Nodes start once the lies have begun, and many are killed in their catch-up or its disputes.
fn come_and_go(storm: &mut Storm) {
    const FIRST_START_MS: Millis = 2_000;
    for (node, spec) in (0..).map(Host::Node).zip(&storm.timeline.nodes) {
        if spec.start == Start::Following {
            continue;
        }
        let mut at = storm.rng.random_range(FIRST_START_MS..storm.calm);
        storm.host(at, node, HostEvent::Start {});
        while storm.rng.random_bool(0.5) {
            let fault = storm.pick(&[HostEvent::Kill {}, HostEvent::PowerLoss {}]);
            at = (at + storm.rng.random_range(0..2 * runs::CATCH_UP_MS)).min(storm.calm);
            storm.host(at, node, fault);
            at = storm.after(at);
            storm.host(at, node, HostEvent::Start {});
        }
    }
    storm.rage(&[Storm::fork, |storm, at| storm.absence(at, 5_000..60_000)]);
    storm.incurable = storm.providers().skip(1).collect();
    storm.heal();
}
