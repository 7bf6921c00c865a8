//! No input takes a node past its budget of dials, and the budget costs no provider its say.

use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::limits::{
    DIAL_BURST, DIALS_PER_BLOCK, HIGHEST_DIAL_PRICE, REFUSED_PER_DIAL, SERVED_PER_DIAL,
};
use kestrel_protocol::*;
use proptest::prelude::*;

use crate::bench::Bench;
use crate::outages::{assert_never_shows, assert_never_stays_at};

const ROSTER: u8 = 14;
/// These two never serve a dial.
const HUNG: u8 = 0;
const DEAD: u8 = 1;

#[derive(Clone, Debug)]
enum Step {
    Wait {
        tenths: u64,
    },
    Call(ProviderId),
    Give(Input),
    /// So many of the providers that answer sign a new block.
    Block {
        signers: u8,
    },
    /// So many of them fall silent, and the others speak again.
    Silence(u8),
    /// Relays pass the first two on, or cease to.
    Relay(bool),
    HangUp(ProviderId),
    DropLine,
}

fn step() -> impl Strategy<Value = Step> {
    let inputs = [Input::Woke, Input::Stalled, Input::Moved, Input::Command(Command::HearProvider)];
    prop_oneof![
        4 => (0..60u64).prop_map(|tenths| Step::Wait { tenths }),
        4 => (0..4u8).prop_map(Step::Call),
        4 => prop::sample::select(inputs.to_vec()).prop_map(Step::Give),
        1 => (1..=ROSTER - 2).prop_map(|signers| Step::Block { signers }),
        1 => (0..=ROSTER - 2).prop_map(Step::Silence),
        1 => any::<bool>().prop_map(Step::Relay),
        1 => (0..ROSTER).prop_map(Step::HangUp),
        1 => Just(Step::DropLine),
    ]
}

fn call(bench: &mut Bench, call: u64, provider: ProviderId) {
    let (to, service, body) = (Callee::Provider(provider), Service::Wallet, Default::default());
    bench.give(Input::Command(Command::Ask { call, to, service, body, terms: Terms::SMALL }));
}

/// Gives the times at which the node could have learnt of more work.
fn play(bench: &mut Bench, steps: Vec<Step>) -> Vec<Duration> {
    let (mut height, mut gains, mut is_relayed) = (1, Vec::new(), false);
    let mut target = bench.status.map(|it| it.target.height);
    for (number, step) in (0..).zip(steps) {
        let mut tenths = 0;
        match step {
            Step::Wait { tenths: wait } => tenths = wait,
            Step::Call(provider) => call(bench, number, provider),
            Step::Give(input) => bench.give(input),
            Step::Block { signers } => {
                height = 20.min(height + 1);
                bench.reach(2..2 + signers, &format!("a{height}"));
            }
            Step::Silence(count) => {
                (2..ROSTER).for_each(|at| bench.providers[usize::from(at)].mute = at < 2 + count)
            }
            Step::Relay(is_on) => is_relayed = is_on,
            Step::HangUp(provider) => bench.hang_up(provider),
            Step::DropLine => bench.drop_line(),
        }
        for tenth in 0..=tenths {
            bench.wait_tenths(tenth.min(1));
            if is_relayed && tenth == 0 {
                let statements = [HUNG, DEAD].map(|provider| Arc::new(bench.sign(provider, None)));
                bench.relay(ROSTER - 1, Message::Statements(statements.to_vec()));
            }
            let reached = bench.status.map(|it| it.target.height);
            let gained = reached.unwrap_or(0).saturating_sub(target.unwrap_or(0));
            gains.extend((0..gained).map(|_| bench.now));
            target = target.max(reached);
        }
    }
    gains
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn no_inputs_take_a_node_past_its_budget(steps in prop::collection::vec(step(), 200)) {
        let mut bench = Bench::synced(ROSTER);
        bench.providers[usize::from(HUNG)].dial_takes = Duration::from_secs(100_000);
        bench.providers[usize::from(DEAD)].refuses = true;
        [HUNG, DEAD].into_iter().for_each(|provider| bench.hang_up(provider));
        bench.dialled.clear();
        let gains = play(&mut bench, steps);
        for provider in 0..ROSTER {
            let dials = bench.dialled.iter().filter(|(_, to, _)| *to == provider);
            let times = Vec::from_iter(dials.map(|(at, ..)| *at));
            let least_price = HIGHEST_DIAL_PRICE / match provider {
                HUNG => 1,
                DEAD => REFUSED_PER_DIAL,
                _ => SERVED_PER_DIAL,
            };
            for (first, from) in times.iter().enumerate() {
                for (count, to) in (1..).zip(&times[first..]) {
                    let blocks = gains.iter().filter(|at| (from..=to).contains(at)).count() as u32;
                    let earned = HIGHEST_DIAL_PRICE * (DIAL_BURST + DIALS_PER_BLOCK * blocks);
                    prop_assert!(
                        least_price * count <= earned + (*to - *from),
                        "{count} dials to provider {provider} from {from:?} to {to:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn every_reason_for_a_dial_uses_tcp_alone_until_one_is_served_again() {
    let mut bench = Bench::new(3);
    bench.providers[0].full = true;
    bench.wait(4);
    let mut is_tcp_only = |number, refuses, wait: Duration| {
        bench.wait(wait.as_secs());
        bench.hang_up(0);
        bench.providers[0].refuses = refuses;
        bench.dialled.clear();
        call(&mut bench, number, 0);
        bench.hang_up(0);
        bench.dialled.iter().find(|(_, to, _)| *to == 0).expect("it was dialled").2
    };
    let soon = Duration::from_secs(3);
    assert!(!is_tcp_only(0, true, soon));
    assert!(is_tcp_only(1, true, soon) && is_tcp_only(2, false, soon));
    assert!(!is_tcp_only(3, false, soon));
}

#[test]
fn thirteen_idle_liars_do_not_win_against_a_busy_provider_whose_budget_is_spent() {
    for (wakes, dial_s) in [4, 8, 9, 30].into_iter().flat_map(|it| [0, 3, 7].map(|s| (it, s))) {
        let mut bench = Bench::new(ROSTER);
        bench.waive(1..ROSTER);
        (bench.providers[0].tip, bench.providers[0].mute) = ("a9".into(), true);
        for _ in 0..wakes {
            bench.wait_tenths(1);
            bench.give(Input::Woke);
        }
        bench.providers[0].mute = false;
        bench.providers[0].dial_takes = Duration::from_secs(dial_s);
        bench.give(Input::Woke);
        assert_never_stays_at(&mut bench, "a1", 60);
        assert_eq!(bench.shows(), Ok("a9"), "{wakes} wakes, and a dial of {dial_s} s");
    }
}

#[test]
fn a_block_round_waits_for_a_question_that_the_gate_holds() {
    for orders in 0..12 {
        let mut bench = Bench::synced(ROSTER);
        bench.heartbeat = limits::HEARTBEAT / 2;
        bench.change(2..ROSTER, |it| it.is_unrelayed = true);
        bench.providers.iter_mut().for_each(|it| it.dial_takes = Duration::from_secs(1_000));
        for _ in 0..orders {
            bench.give(Input::Command(Command::HearProvider));
            bench.wait(1);
            bench.reach(0..2, "a1");
        }
        for (place, script) in bench.providers.iter_mut().enumerate() {
            script.dial_takes = Duration::from_secs(if place < 2 { 0 } else { 6 });
        }
        bench.reach(0..2, "a2");
        assert_never_shows(&mut bench, "a2", 90);
    }
}

#[test]
fn a_call_to_a_provider_that_is_heard_waits_for_the_gate_and_is_then_sent() {
    let mut bench = Bench::synced(ROSTER);
    bench.providers[0].refuses = true;
    bench.hang_up(0);
    (0..100).for_each(|number| call(&mut bench, number, 0));
    bench.providers[0].refuses = false;
    let asked = |bench: &Bench| {
        bench.sent.iter().filter(|it| matches!(it, Message::Ask { .. })).count() as u32
    };
    assert_eq!(asked(&bench), 0);
    bench.wait(HIGHEST_DIAL_PRICE.as_secs() / 2);
    assert_eq!(asked(&bench), limits::OPEN_CALLS);
}

#[test]
fn a_node_counts_its_dials_by_reason_and_the_time_that_the_gate_holds_a_call() {
    let mut bench = Bench::synced(ROSTER);
    let before = bench.machine.call_counts();
    assert_eq!(before.held, Duration::ZERO);
    bench.providers[0].refuses = true;
    bench.hang_up(0);
    (0..100).for_each(|number| call(&mut bench, number, 0));
    bench.providers[0].refuses = false;
    bench.wait(HIGHEST_DIAL_PRICE.as_secs() / 2);
    let new = bench.machine.call_counts().since(&before);
    let made = Vec::from_iter(new.by_reason().filter(|(_, count)| *count > 0));
    assert!(matches!(made[..], [("service", 2..100)]), "{made:?}");
    assert!(!new.held.is_zero() && new.held < HIGHEST_DIAL_PRICE / 2, "{new:?}");
}

#[test]
fn relayed_heartbeats_end_a_stall_but_no_sleep() {
    for (input, shown) in [(Input::Stalled, Ok("a1")), (Input::Woke, Err(Reason::NoProvider))] {
        let mut bench = Bench::synced(5);
        let before = Vec::from_iter((0..5).map(|provider| Arc::new(bench.sign(provider, None))));
        bench.providers.iter_mut().for_each(|it| it.dial_takes = Duration::from_secs(1_000));
        bench.now += Duration::from_secs(5);
        bench.give(input);
        bench.relay(0, Message::Statements(before));
        assert!(bench.shows().is_err());
        bench.wait(10);
        assert_eq!(bench.shows(), shown);
    }
}

#[test]
fn a_node_that_keeps_stalling_keeps_to_the_budget_of_dials_that_fail() {
    let mut bench = Bench::synced(ROSTER);
    bench.heartbeat = limits::HEARTBEAT / 10;
    bench.dialled.clear();
    for _ in 0..56 {
        bench.now += Duration::from_secs(3);
        bench.give(Input::Stalled);
        bench.wait(2);
        assert_eq!(bench.shows(), Ok("a1"));
    }
    let earned = DIAL_BURST as u64 + 56 * 5 / HIGHEST_DIAL_PRICE.as_secs();
    assert!(bench.dialled.len() as u64 <= u64::from(ROSTER) * earned, "{}", bench.dialled.len());
}

#[test]
fn a_call_that_times_out_on_a_visit_counts_as_a_failed_dial() {
    for (seconds, is_failure) in [(1, false), (25, true)] {
        let mut bench = Bench::new(3);
        bench.providers[0].full = true;
        bench.wait(4);
        call(&mut bench, 0, 0);
        bench.wait(seconds);
        bench.hang_up(0);
        bench.dialled.clear();
        call(&mut bench, 1, 0);
        assert_eq!(bench.dialled, [(bench.now, 0, is_failure)]);
    }
}

#[test]
fn only_a_node_that_keeps_running_late_says_so_when_it_visits_for_a_block() {
    for is_late in [false, true] {
        let mut bench = Bench::new(2);
        bench.providers[1].full = true;
        bench.wait(1);
        bench.change(0..2, |script| (script.tip, script.rations) = ("a2".into(), true));
        let end = bench.now + Duration::from_secs(60);
        while bench.now < end {
            bench.now =
                bench.now.max(bench.machine.deadline()) + Duration::from_secs(is_late.into());
            bench.give(Input::Tick);
        }
        assert_eq!(bench.sent.contains(&Message::Overloaded), is_late);
    }
}

#[test]
fn a_new_roster_costs_no_dial() {
    let mut bench = Bench::synced(5);
    bench.dialled.clear();
    let mut rules = bench.blocks.rules(5);
    rules.roster.remove(0);
    rules.roster_number += 1;
    bench.machine.change_roster(Arc::new(rules), Records::default());
    bench.providers[0].mute = true;
    bench.change(1..5, |_| {});
    assert!(bench.shows().is_err());
    (1..5).for_each(|provider| bench.relay(provider, Message::Roster(1)));
    bench.change(1..5, |script| script.has_newer_roster = true);
    assert_eq!(bench.shows(), Ok("a1"));
    bench.reach(1..5, "a2");
    bench.wait(60);
    assert_eq!((bench.shows(), bench.machine.stats().peers_expelled), (Ok("a2"), 0));
    assert_eq!(bench.dialled, []);
}
