//! How hard a node looks for relays and providers when they are all full, and whom it picks.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use kestrel_protocol::*;

use crate::world::{Blocks, NETWORK, START, at, bare_welcome, key, true_ledger, welcome};

const ROUND_TRIP: Duration = Duration::from_millis(100);

fn relay_in(network: u32) -> SocketAddr {
    ((network << 8 | 1).to_be_bytes(), 7413).into()
}

/// The dials to relays in each of five minutes, if only the first `places` of them are admitted.
/// Every answer names two relays that the node has not met, each in a network of its own.
fn dials_by_minute(places: usize) -> [usize; 5] {
    let mut machine = Blocks::new().machine(Role::Leaf, 1);
    let (mut dials, mut relays, mut named) = ([0; 5], BTreeSet::new(), 11 << 16);
    let mut inputs = VecDeque::new();
    for round in 0..5 * 600 {
        machine.handle(at(START + ROUND_TRIP * round), Input::Tick);
        inputs.drain(..).for_each(|input| machine.handle(at(START + ROUND_TRIP * round), input));
        while let Some(output) = machine.poll() {
            match output {
                Output::Dial { peer, target, .. } => {
                    if matches!(target, Target::Relay(_)) {
                        dials[round as usize / 600] += 1;
                        relays.insert(peer);
                    }
                    inputs.push_back(Input::Connected { peer });
                }
                Output::Send { peer, message: Message::Hello(_), .. } => {
                    let admission = match relays.iter().take(places).any(|it| *it == peer) {
                        true => Admission::Admitted,
                        false => Admission::Visitor,
                    };
                    named += 2;
                    let referrals = [named, named + 1].map(relay_in);
                    let message = welcome(admission, referrals.into());
                    inputs.push_back(Input::Received { peer, message });
                }
                _ => {}
            }
        }
    }
    dials
}

#[test]
fn a_node_with_a_few_relays_keeps_looking_for_more_but_slowly() {
    let dials = dials_by_minute(4);
    assert!(dials[0] > 50 && dials[1..].iter().all(|dials| (1..=4).contains(dials)), "{dials:?}");
}

#[test]
fn a_needy_node_does_not_slow_down() {
    let dials = dials_by_minute(2);
    assert!(dials.iter().all(|&dials| dials > 100), "{dials:?}");
}

/// The relays that a node dials in 5 s, if it meets each deadline so late and no relay answers.
fn dials_into_silence(lateness: Duration) -> usize {
    let mut machine = Blocks::new().machine(Role::Leaf, 8);
    let (mut now, mut dials, mut named) = (START, 0, 11 << 16);
    let mut inputs = VecDeque::new();
    while now < START + Duration::from_secs(5) {
        machine.handle(at(now), inputs.pop_front().unwrap_or(Input::Tick));
        while let Some(output) = machine.poll() {
            match output {
                Output::Dial { target: Target::Relay(_), .. } => dials += 1,
                Output::Dial { peer, .. } => inputs.push_back(Input::Connected { peer }),
                Output::Send { peer, message: Message::Hello(_), .. } => {
                    let referrals = (named..named + 8).map(relay_in);
                    let message = welcome(Admission::Visitor, referrals.collect());
                    inputs.push_back(Input::Received { peer, message });
                    named += 8;
                }
                _ => {}
            }
        }
        if inputs.is_empty() {
            now = machine.deadline() + lateness;
        }
    }
    dials
}

#[test]
fn a_node_that_runs_late_does_not_take_its_own_delay_for_that_of_its_dials() {
    let [prompt, late] = [0, 300].map(|ms| dials_into_silence(Duration::from_millis(ms)));
    assert!(prompt == 64 && late <= 16, "{prompt} and {late}");
}

/// When a node with no relays dials its one provider, which answers it once and sheds it from then on.
fn visits_to_a_provider_that_sheds(seconds: u64) -> Vec<Duration> {
    let blocks = Blocks::new();
    let (mut machine, block) = (blocks.machine(Role::Leaf, 1), blocks["a0"].id());
    let (mut now, mut visits, mut inputs) = (START, Vec::new(), VecDeque::new());
    while now < START + Duration::from_secs(seconds) {
        machine.handle(at(now), inputs.pop_front().unwrap_or(Input::Tick));
        while let Some(output) = machine.poll() {
            match output {
                Output::Dial { peer, .. } => {
                    visits.push(now - START);
                    let is_first = visits.len() == 1;
                    inputs.push_back(if is_first {
                        Input::Connected { peer }
                    } else {
                        Input::Closed { peer, reason: CloseReason::Reset }
                    });
                }
                Output::Send { peer, message: Message::Hello(hello), .. } => {
                    let (ledger, time_ms) =
                        (Some(true_ledger(block)), at(now).unix.as_millis() as u64);
                    let claim = Claim {
                        provider: 0,
                        block,
                        ledger,
                        time_ms,
                        boot: 5,
                        waives: false,
                        busy: false,
                        window_s: 0,
                        rewinds: 0,
                        dissents: Vec::new(),
                        nonce: hello.nonce,
                        annex: None,
                    };
                    let (admission, fresh) =
                        (Admission::Visitor, Some(claim.sign(&NETWORK, &key(0))));
                    let welcome = Welcome { fresh, ..bare_welcome(admission) };
                    inputs.push_back(Input::Received {
                        peer,
                        message: Message::Welcome(welcome.into()),
                    });
                }
                _ => {}
            }
        }
        now = if inputs.is_empty() { machine.deadline() } else { now };
    }
    visits
}

#[test]
fn the_longer_a_provider_sheds_a_node_the_less_the_node_asks_of_it_for_any_reason() {
    let visits = visits_to_a_provider_that_sheds(300);
    let between = |from, to| visits.iter().filter(|at| (from..to).contains(&at.as_secs())).count();
    // The cross-check's round adds up to two visits once the provider's heartbeat is overdue.
    assert!(between(0, 10) >= 4 && between(10, 45) <= 5, "{visits:?}");
    assert!((8..=16).contains(&between(60, 300)), "{visits:?}");
}

#[test]
fn a_node_takes_its_relays_from_different_networks_however_often_one_is_named() {
    let mut machine = Blocks::new().machine(Role::Leaf, 14);
    let dials = |machine: &mut Machine| -> Vec<_> {
        let dial = |output| match output {
            Output::Dial { peer, target, .. } => Some((peer, target)),
            _ => None,
        };
        std::iter::from_fn(|| machine.poll()).filter_map(dial).collect()
    };
    // The first provider names eight networks, and the others more addresses of one than a node keeps.
    for (index, (peer, _)) in (0..).zip(dials(&mut machine)) {
        let ip = |host| if index == 0 { [11, 0, host, 1] } else { [13, 0, 0, 8 * index + host] };
        let message =
            welcome(Admission::Visitor, (0..8).map(|host| (ip(host), 7413).into()).collect());
        machine.handle(at(START), Input::Connected { peer });
        machine.handle(at(START), Input::Received { peer, message });
    }
    let dialled = dials(&mut machine);
    let crowd = Target::Relay(([13, 0, 0, 0], 0).into());
    assert!(
        dialled.len() == 8 && dialled.iter().filter(|(_, to)| *to > crowd).count() <= 1,
        "{dialled:?}"
    );
}
