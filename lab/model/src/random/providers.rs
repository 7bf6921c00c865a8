//! The families that aim at the cross-check, and at a provider's own full node.

use kestrel_scenario::{
    BlockSize, ChainEvent, Host, HostEvent, Lie, Lying, Millis, RpcCall, RpcFailure, RpcFault,
    Start, Timeline, millis,
};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::mix::{Mix, Tuning};
use super::storm::Storm;
use super::{NO_RETARGET, general, resize_roster};

/// How long a node may take to get ready, where nothing but a minority or a passing fault holds it up.
const PROMPT_S: f64 = 90.0;

/// A minority of the providers and some relays babble to the end, while nodes start and wake.
pub const BABBLE: Mix = Mix {
    name: "babble",
    shape: |timeline, rng| {
        resize_roster(timeline, &[3, 3, 4, 5, 7], rng);
        (timeline.world.traders, timeline.run.give_up_s) = (0, PROMPT_S);
        match rng.random_bool(0.15) {
            true => Tuning { may_be_erratic: false, ..general::swarm(timeline, rng) },
            false => Tuning::STEADY,
        }
    },
    plan: babble,
};

fn babble(storm: &mut Storm) {
    let most = storm.largest_minority();
    let count = storm.pick(&[0, 1, 1, 1, most, most]);
    let mut babblers = storm.providers().choose_multiple(&mut storm.rng, count);
    if babblers.is_empty() || storm.rng.random_bool(0.25) {
        let count = storm.rng.random_range(1..storm.timeline.nodes.len());
        babblers.extend(storm.nodes().choose_multiple(&mut storm.rng, count));
    }
    let (together, shared_plot) = (storm.rng.random(), storm.rng.random());
    for &host in &babblers {
        let (at, toward) =
            (storm.rng.random_range(0..storm.calm / 2), storm.pick(&[1.0, 1.0, 0.5]));
        let plot = if together { shared_plot } else { storm.rng.random() };
        let lying = Lying { lies: vec![Lie::Babble], toward, together, plot };
        storm.host(at, host, HostEvent::Lie(lying));
    }
    storm.incurable = babblers;
    // For a while, any number of the other providers may join in.
    if storm.rng.random_bool(0.15) {
        let at = storm.moment();
        for host in storm.victims(1.0) {
            if !storm.incurable.contains(&host) {
                let (plot, ends) = (storm.rng.random(), storm.after(at));
                storm.tell_all(at, host, Lie::Babble, plot);
                storm.host(ends, host, HostEvent::Honest {});
            }
        }
    }
    storm.rage(&[Storm::fork, Storm::crash, Storm::freeze, Storm::partition]);
    for _ in 0..2 {
        let at = storm.moment();
        storm.absence(at, 4_000..30_000);
    }
    // Some nodes return just before the measured block, and the first babblers never stop.
    storm.absence(storm.calm - 5_000, 4_000..5_000);
    storm.go_about_business();
    storm.heal();
    // A babbler that keeps dissenting may hold nodes two blocks back, so two more bury the measured one.
    storm.mine(storm.calm + 3, 2, BlockSize::Mean);
}

/// One provider babbles, and nothing else goes wrong. Nodes keep starting and waking, and must get
/// ready nearly as soon as without it. It takes up a new plot for each return.
pub const LONE_BABBLER: Mix = Mix {
    name: "lone-babbler",
    shape: |timeline, rng| {
        resize_roster(timeline, &[3, 3, 4, 7], rng);
        timeline.nodes.truncate(3);
        timeline.nodes.iter_mut().for_each(|node| node.start = Start::Following);
        (timeline.world.traders, timeline.run.give_up_s) = (0, UNDISTURBED_S);
        Tuning::STEADY
    },
    plan: lone_babbler,
};

/// Twice the longest that a node waits for the providers' answers.
const UNDISTURBED_S: f64 = 20.0;

fn lone_babbler(storm: &mut Storm) {
    const RETURNS: Millis = 5;
    let (away, round) = (4_000, 6_000 + millis(UNDISTURBED_S));
    storm.calm = RETURNS * round;
    for at in (0..storm.calm).step_by(round as usize) {
        let (plot, blocks) = (storm.rng.random(), storm.rng.random_range(1..4));
        storm.tell_all(at, Host::Provider(0), Lie::Babble, plot);
        storm.absence(at, away..away + 1_000);
        storm.mine(at + 500, blocks, BlockSize::Mean);
    }
    storm.host(storm.calm, Host::Provider(0), HostEvent::Honest {});
    storm.heal();
}

/// A minority of near providers is stale or frozen, the honest ones are far, and nodes return.
pub const LAGGARDS: Mix = Mix { name: "laggards", shape: near_and_far, plan: laggards };

/// The first providers are the near ones.
fn near_and_far(timeline: &mut Timeline, rng: &mut ChaCha8Rng) -> Tuning {
    resize_roster(timeline, &[3, 4, 5, 7, 14], rng);
    let near = rng.random_range(1..=(timeline.providers.len() - 1) / 2);
    let far_ms = *[400, 900, 1_600, 2_400].choose(rng).expect("it is not empty");
    for (index, line) in timeline.providers.iter_mut().enumerate() {
        let most_ms = if index < near { NEAR_MS } else { far_ms };
        line.round_trip_ms = rng.random_range(most_ms / 2..=most_ms);
    }
    timeline.nodes.iter_mut().for_each(|it| it.line.round_trip_ms = rng.random_range(10..700));
    (timeline.world.traders, timeline.world.retarget_blocks) = (0, NO_RETARGET);
    Tuning::STEADY
}

/// The longest round trip of a near provider.
const NEAR_MS: u32 = 60;

fn laggards(storm: &mut Storm) {
    storm.calm += 60_000;
    for (host, line) in storm.providers().zip(&storm.timeline.providers) {
        if line.round_trip_ms <= NEAR_MS {
            let stale = Lie::Stale { blocks: storm.rng.random_range(3..12) };
            let lie = storm.pick(&[stale, Lie::Frozen, Lie::Frozen]);
            storm.tell_all(0, host, lie, 0);
            storm.incurable.push(host);
        }
    }
    for _ in 0..storm.rng.random_range(1..4) {
        let at = storm.rng.random_range(0..storm.calm - 60_000);
        storm.absence(at, 25_000..60_000);
        let blocks = storm.rng.random_range(3..10);
        storm.mine(at + 1_000, blocks, BlockSize::Mean);
    }
    storm.rage(&[Storm::fork, Storm::freeze]);
    storm.go_about_business();
    storm.heal();
}

/// Every provider is stuck for much longer than a chain can be quiet, while nodes start and wake.
pub const FROZEN: Mix = Mix {
    name: "frozen",
    shape: |timeline, rng| {
        timeline.providers.truncate(3);
        timeline.nodes.truncate(4);
        timeline.world.block_interval_s = rng.random_range(15..=30);
        (timeline.world.traders, timeline.world.retarget_blocks) = (0, NO_RETARGET);
        Tuning::STEADY
    },
    plan: frozen,
};

fn frozen(storm: &mut Storm) {
    let interval = Millis::from(storm.timeline.world.block_interval_s) * 1_000;
    let intervals = storm.pick(&[20, 20, 30, 60, 150]);
    storm.calm = interval * intervals;
    storm.mine(1_000, 1, BlockSize::Mean);
    // A provider that is far behind gives a drip of old blocks.
    let drip = Lie::Stale { blocks: intervals as u32 / 2 };
    let lie = storm.pick(&[Lie::Frozen, Lie::Frozen, drip]);
    for host in storm.providers() {
        let at = storm.rng.random_range(5_000..10_000);
        storm.tell_all(at, host, lie, 0);
    }
    let gap = interval * storm.pick(&[1, 3, 8]);
    for at in (gap..storm.calm).step_by(gap as usize) {
        storm.mine(at, 1, BlockSize::Empty);
    }
    for _ in 0..storm.rng.random_range(0..5) {
        let at = storm.rng.random_range(0..storm.calm);
        storm.absence(at, 1..interval * 15);
    }
    storm.start_the_rest();
    // Whoever is still stuck then is a minority.
    let stuck = storm.providers().take(storm.largest_minority()).collect::<Vec<_>>();
    for host in storm.providers().filter(|host| !stuck.contains(host)) {
        storm.host(storm.calm, host, HostEvent::Honest {});
    }
    storm.heal();
}

/// A minority backs an invalid branch that gets far ahead, at once or block by block.
pub const LONG_LEAD: Mix = Mix {
    name: "long-lead",
    shape: |timeline, rng| {
        resize_roster(timeline, &[3, 4, 5, 7, 14], rng);
        timeline.world.block_interval_s = rng.random_range(15..=25);
        timeline.world.retarget_blocks = NO_RETARGET;
        Tuning::USUAL
    },
    plan: long_lead,
};

fn long_lead(storm: &mut Storm) {
    let most = storm.largest_minority();
    for host in storm.providers().take(storm.pick(&[1, most])) {
        storm.tell_all(0, host, Lie::InvalidBlocks, 0);
    }
    storm.start_the_rest();
    storm.swap_a_little();
    if storm.rng.random_bool(0.3) {
        storm.calm += 150_000;
        storm.chain(0, ChainEvent::StartMiners { size: BlockSize::Mean, invalid_share: 0.9 });
        // More than those miners can have found, but for odds of one in a billion.
        storm.mine(storm.calm, 60, BlockSize::Empty);
    } else {
        for _ in 0..storm.rng.random_range(1..3) {
            let (at, blocks) = (storm.moment(), storm.pick(&[6, 7, 8, 12, 30]));
            storm.chain(at, ChainEvent::MineInvalid { blocks });
        }
    }
    storm.rage(&[Storm::fork, Storm::crash, Storm::freeze, Storm::partition]);
    storm.heal();
}

/// Up to half of the providers back invalid blocks, and the honest ones have every reason to seem
/// to consent. The valid chain then stands still for longer than any of a node's timers.
pub const SILENCED: Mix = Mix {
    name: "silenced",
    shape: |timeline, rng| {
        resize_roster(timeline, &[2, 3, 4, 5, 7], rng);
        timeline.nodes.truncate(5);
        (timeline.world.traders, timeline.world.retarget_blocks) = (0, NO_RETARGET);
        Tuning::STEADY
    },
    plan: silenced,
};

fn silenced(storm: &mut Storm) {
    /// Longer than a provider takes to be late.
    const STANDSTILL: Millis = 70_000;
    /// A repaired provider has signed again by then.
    const HEARTBEAT: Millis = 11_000;
    let backers = storm.pick(&[1, storm.timeline.providers.len() / 2]);
    let honest: Vec<Host> = storm.providers().skip(backers).collect();
    storm.providers().take(backers).for_each(|it| storm.tell_all(0, it, Lie::InvalidBlocks, 0));
    storm.start_the_rest();
    let strikes = storm.calm + HEARTBEAT + 1_000;
    let (began, ended) = (storm.rng.random_range(0..storm.calm / 2), storm.calm);
    for _ in 0..storm.rng.random_range(1..3) {
        let kind = storm.rng.random_range(0..4);
        for (&host, turn) in honest.iter().zip(0..) {
            match kind {
                // They are still blamed.
                0 => {
                    storm.tell_all(began, host, Lie::WrongLedgerHash, turn);
                    storm.host(ended, host, HostEvent::Honest {});
                }
                // Each has dissented in its turn, while a burst of valid blocks came.
                1 => {
                    let at = began + 1_000 * turn;
                    storm.tell_all(at, host, Lie::FalseDissent, 0);
                    storm.mine(at + 100, 4, BlockSize::Empty);
                    storm.host(at + 900, host, HostEvent::Honest {});
                }
                // They are just back from a partition.
                2 => {
                    storm.host(began, host, HostEvent::Partition { side: 1 });
                    let at = strikes - storm.rng.random_range(1..3_000);
                    storm.host(at, host, HostEvent::Heal {});
                }
                // Their clocks are so slow that they put off any header but their full nodes'.
                _ => {
                    storm.host(began, host, HostEvent::Clock { offset_s: -10_000 });
                    // The clock in a provider's statements is set when it starts.
                    storm.host(began + 1, host, HostEvent::Kill {});
                    storm.host(began + 2, host, HostEvent::Start {});
                    storm.host(strikes + STANDSTILL, host, HostEvent::Clock { offset_s: 0 });
                }
            }
        }
    }
    storm.mine(ended - 2_000, 1, BlockSize::Mean);
    // Rivals on one parent overflow a list of dissents, and then a provider's unsigned branches.
    let lengths = storm.pick(&[&[1][..], &[2], &[1, 1, 2, 4, 7], &[1, 1, 2, 4, 7]]);
    for rival in 0..storm.pick(&[1, 1, 5, 10]) {
        let blocks = storm.pick(lengths);
        storm.chain(strikes + 1_500 * rival, ChainEvent::MineInvalid { blocks });
    }
    storm.calm = strikes + STANDSTILL;
    let at = storm.rng.random_range(strikes..storm.calm);
    storm.absence(at, 1..20_000);
    storm.heal();
}

/// A few of the providers' calls to their full nodes fail, and no later block comes to the rescue.
pub const FAILING_RPC: Mix = Mix {
    name: "failing-rpc",
    shape: |timeline, _| {
        (timeline.world.traders, timeline.run.give_up_s) = (0, PROMPT_S);
        Tuning::STEADY
    },
    plan: failing_rpc,
};

fn failing_rpc(storm: &mut Storm) {
    storm.rage(&[Storm::fork, Storm::crash, Storm::freeze]);
    for _ in 0..storm.rng.random_range(0..6) {
        let at = storm.moment().saturating_sub(500);
        fail_calls(storm, at);
    }
    storm.start_the_rest();
    fail_calls(storm, storm.calm);
    storm.repair();
    let blocks = storm.pick(&[1, 1, 4]);
    storm.measure(blocks);
}

fn fail_calls(storm: &mut Storm, at: Millis) {
    let fault = RpcFault {
        calls: storm.pick(&[1, 1, 2, 3]),
        of: storm.pick(&[RpcCall::Block, RpcCall::Block, RpcCall::Header, RpcCall::Tip]),
        how: storm.pick(&[RpcFailure::Busy, RpcFailure::Refused]),
    };
    let hosts: Vec<Host> =
        if storm.rng.random() { storm.providers().collect() } else { storm.victims(1.0) };
    hosts.into_iter().for_each(|host| storm.host(at, host, HostEvent::FailRpc(fault)));
}
