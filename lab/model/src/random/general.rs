//! The families that mix every kind of fault.

use kestrel_scenario::{
    ChainEvent, Home, Homes, Host, HostEvent, Lie, Lying, NodeSpec, Router, Tcp, Timeline, Wallets,
};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::mix::{Mix, Tuning};
use super::storm::Storm;
use super::{line, resize_roster};

/// Liars are often so many that promise 3 lets a node show their invalid blocks.
pub const BROAD: Mix = Mix { name: "broad", shape: |_, _| Tuning::USUAL, plan: broad };

/// Just under half of the providers back invalid blocks throughout, so one lost vote shows.
pub const CONTESTED: Mix = Mix {
    name: "contested",
    shape: |timeline, rng| {
        resize_roster(timeline, &[3, 4, 5, 7], rng);
        Tuning::USUAL
    },
    plan: contested,
};

/// Providers admit so few nodes that most depend on relays.
pub const SWARM: Mix = Mix { name: "swarm", shape: swarm, plan: broad };

/// The same on lines that lose packets, behind every kind of router.
pub const HOMES: Mix = Mix { name: "homes", shape: homes, plan: broad };

/// In that world, many hosts lie to the end about addresses and introductions, and some nodes babble.
pub const INTRODUCERS: Mix = Mix { name: "introducers", shape: homes, plan: introducers };

fn introducers(storm: &mut Storm) {
    let (share, shared_plot) = (storm.pick(&[0.2, 0.5, 1.0]), storm.rng.random());
    for host in storm.providers().chain(storm.nodes()) {
        if !storm.rng.random_bool(share) {
            continue;
        }
        let mut lies = vec![Lie::FalseAddress, Lie::FalseIntroductions];
        lies.retain(|_| storm.rng.random_bool(0.7));
        if matches!(host, Host::Node(_)) && storm.rng.random_bool(0.3 * (1.0 - share)) {
            lies.push(storm.pick(&[Lie::Babble, Lie::Withhold, Lie::Corrupt]));
        }
        let own_plot = storm.rng.random();
        let (plot, at) = (storm.pick(&[shared_plot, own_plot]), storm.pick(&[0, 0, 5_000]));
        // Only the waits of honest nodes are measured, so some must stay honest.
        let is_spared =
            matches!(host, Host::Node(node) if node == 0 || share == 1.0 && node % 2 == 0);
        if !lies.is_empty() && !is_spared {
            storm.host(
                at,
                host,
                HostEvent::Lie(Lying { lies, toward: 1.0, together: false, plot }),
            );
            storm.incurable.push(host);
        }
    }
    storm.rage(&[Storm::fork, Storm::crash, Storm::freeze, Storm::partition]);
    // A node judges its router afresh when it returns, with the liars already at work.
    for _ in 0..3 {
        let at = storm.moment();
        storm.absence(at, 4_000..90_000);
    }
    storm.go_about_business();
    storm.heal();
}

pub fn homes(timeline: &mut Timeline, rng: &mut ChaCha8Rng) -> Tuning {
    use Router::{Mapping, NoUdp, Open, Punchable, RandomPorts};
    let tuning = swarm(timeline, rng);
    let lines = vec!["random".to_owned()];
    timeline.homes = Some(Homes { tcp: Tcp::Cubic, wallets: Wallets::Traders, lines });
    for node in &mut timeline.nodes {
        let routers = [Open, Mapping, Punchable, Punchable, Punchable, RandomPorts, NoUdp];
        let router = *routers.choose(rng).expect("it is not empty");
        (node.home, node.reachable) = (Some(Home { line: 0, router }), router == Open);
        node.line.loss = rng.random_range(0.0..0.03);
    }
    tuning
}

/// More nodes, and blocks of several slices.
pub fn swarm(timeline: &mut Timeline, rng: &mut ChaCha8Rng) -> Tuning {
    timeline.world.other_transactions = *[0, 200, 700].choose(rng).expect("it is not empty");
    for _ in 0..rng.random_range(6..16) {
        let like = *timeline.nodes.choose(rng).expect("there are nodes");
        timeline.nodes.push(NodeSpec { line: line(rng), reachable: rng.random_bool(0.5), ..like });
    }
    Tuning { provider_places: Some(rng.random_range(1..=2)), ..Tuning::USUAL }
}

fn broad(storm: &mut Storm) {
    storm.rage(&[
        Storm::fork,
        Storm::mine_invalid,
        Storm::crash,
        Storm::freeze,
        Storm::partition,
        Storm::disturb,
        Storm::lie,
        Storm::lie,
    ]);
    storm.go_about_business();
    storm.aside(1, 0.2, |storm, at| storm.tell(at, vec![Lie::CoverUp], 1.0));
    storm.aside(2, 0.2, |storm, at| storm.tell(at, vec![Lie::NoLedgerHash], 1.0));
    storm.aside(3, 0.2, Storm::dissent_falsely);
    storm.aside(30, 0.2, Storm::fail_wallets);
    storm.heal();
}

/// No other provider lies, so the honest ones keep their majority and promise 3 its force.
fn contested(storm: &mut Storm) {
    for host in storm.providers().take(storm.largest_minority()) {
        storm.tell_all(0, host, Lie::InvalidBlocks, 0);
    }
    storm.rage(&[Storm::fork, Storm::crash, Storm::freeze, Storm::partition, Storm::disturb]);
    for _ in 0..storm.rng.random_range(1..6) {
        let (at, blocks) = (storm.moment(), storm.pick(&[1, 1, 2, 3, 4, 5]));
        storm.chain(at, ChainEvent::MineInvalid { blocks });
    }
    storm.go_about_business();
    storm.aside(1, 0.2, |storm, at| storm.tell(at, vec![Lie::CoverUp], 1.0));
    storm.aside(2, 0.4, |storm, at| storm.lie_among(at, 0.0));
    storm.heal();
}
