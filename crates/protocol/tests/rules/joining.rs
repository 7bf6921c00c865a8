//! How hard a node looks for relays when they are all full.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_protocol::*;

use crate::world::{Blocks, START, at, welcome};

const ROUND_TRIP: Duration = Duration::from_millis(100);

/// The dials to relays in each of five minutes, if only the first `places` of them are admitted.
/// Every answer names two relays that the node has not met.
fn dials_by_minute(places: usize) -> [usize; 5] {
    let mut machine = Blocks::new().machine(Role::Leaf, 1);
    let (mut dials, mut relays, mut named) = ([0; 5], BTreeSet::new(), 11 << 24);
    let mut inputs = VecDeque::new();
    for round in 0..5 * 600 {
        machine.handle(at(START + ROUND_TRIP * round), Input::Tick);
        inputs.drain(..).for_each(|input| machine.handle(at(START + ROUND_TRIP * round), input));
        while let Some(output) = machine.poll() {
            match output {
                Output::Dial { peer, target } => {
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
                    let referrals =
                        [named, named + 1].map(|ip| (u32::to_be_bytes(ip), 7413).into());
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
    let (mut now, mut dials, mut named) = (START, 0, 11 << 24);
    let mut inputs = VecDeque::new();
    while now < START + Duration::from_secs(5) {
        machine.handle(at(now), inputs.pop_front().unwrap_or(Input::Tick));
        while let Some(output) = machine.poll() {
            match output {
                Output::Dial { target: Target::Relay(_), .. } => dials += 1,
                Output::Dial { peer, .. } => inputs.push_back(Input::Connected { peer }),
                Output::Send { peer, message: Message::Hello(_), .. } => {
                    let referrals =
                        (named..named + 8).map(|ip| (u32::to_be_bytes(ip), 7413).into());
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
