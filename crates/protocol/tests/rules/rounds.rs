//! The one round: whom a node waits for, and for how long.

use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::limits::HEARTBEAT;
use kestrel_protocol::{Command, Input, Message, Reason, Standing};

use crate::bench::Bench;

/// Of 14 providers, the last 11 have stopped answering. The rest sign as often as real ones then do.
fn after_eleven_vanish() -> Bench {
    let mut bench = Bench::synced(14);
    bench.change(3..14, |script| script.mute = true);
    bench.heartbeat = HEARTBEAT / 2;
    bench
}

fn sleep(bench: &mut Bench, seconds: u64) {
    bench.now += Duration::from_secs(seconds);
    bench.give(Input::Woke);
}

#[test]
fn a_start_waits_for_a_mute_provider_only_until_the_deadline() {
    let mut bench = Bench::new(3);
    bench.providers[2].mute = true;
    bench.wait(10);
    assert_eq!(bench.shows(), Ok("a1"));
}

#[test]
fn a_start_does_not_wait_for_a_minority_that_refuses_the_call() {
    let mut bench = Bench::new(3);
    bench.providers[2].refuses = true;
    bench.wait(crate::udp::DIAL_WAIT_S);
    assert_eq!(bench.shows(), Ok("a1"));
}

#[test]
fn a_stale_majority_does_not_end_the_round_of_a_start_or_a_wake() {
    let (slow, prompt) = (Duration::from_millis(4_900), Duration::ZERO);
    for (dial_takes, answer_takes) in [(slow, prompt), (prompt, slow), (prompt, slow * 2)] {
        for wakes in [false, true] {
            let mut bench = if wakes { Bench::synced(14) } else { Bench::new(14) };
            let honest = &mut bench.providers[0];
            (honest.tip, honest.is_unrelayed) = ("a9".into(), true);
            (honest.dial_takes, honest.answer_takes) = (dial_takes, answer_takes);
            if wakes {
                sleep(&mut bench, 90);
            }
            while bench.standing(0) == Standing::Silent {
                assert_eq!(bench.shows(), Err(Reason::Starting));
                bench.wait(1);
            }
        }
    }
}

#[test]
fn a_visit_that_was_lost_in_an_outage_does_not_let_a_stale_majority_end_the_round_after_it() {
    for outage in 20..120 {
        let mut bench = Bench::synced(3);
        bench.change(0..3, |script| script.mute = true);
        bench.wait(outage);
        bench.change(0..2, |script| script.mute = false);
        let honest = &mut bench.providers[2];
        (honest.tip, honest.mute, honest.is_unrelayed) = ("a9".into(), false, true);
        honest.dial_takes = Duration::from_secs(6);
        for _ in 0..20 {
            assert_ne!(bench.shows(), Ok("a1"), "after an outage of {outage} s");
            bench.wait(1);
        }
    }
}

#[test]
fn a_wake_needs_fresh_answers() {
    let mut bench = Bench::synced(3);
    bench.change(0..3, |script| script.mute = true);
    sleep(&mut bench, 5);
    assert_eq!(bench.shows(), Err(Reason::Starting));
    bench.wait(2);
    assert_eq!(bench.shows(), Err(Reason::NoProvider));
}

#[test]
fn a_fast_minority_does_not_end_the_round_of_a_wake() {
    let mut bench = Bench::synced(14);
    for script in &mut bench.providers[2..] {
        (script.tip, script.dial_takes) = ("a9".into(), Duration::from_secs(7));
    }
    sleep(&mut bench, 90);
    for _ in 0..6 {
        bench.wait(1);
        assert!(bench.shows().is_err());
    }
    // Their headers need a dial, which waits longer while most of the roster are silent.
    bench.wait(1 + 2 * crate::udp::DIAL_WAIT_S);
    assert_eq!(bench.shows(), Ok("a9"));
}

#[test]
fn an_answer_counts_until_the_deadline_however_long_it_took() {
    let mut bench = Bench::new(3);
    bench.providers[0].tip = "a9".into();
    bench.providers[1..]
        .iter_mut()
        .for_each(|it| (it.answer_takes, it.is_unrelayed) = (Duration::from_millis(9_500), true));
    bench.wait(10);
    assert_eq!([bench.standing(1), bench.standing(2)], [Standing::Current; 2]);
    assert_ne!(bench.shows(), Ok("a9"));
}

#[test]
fn a_provider_whose_dial_was_lost_in_a_brief_outage_is_dialled_again_before_the_deadline() {
    let mut bench = Bench::synced(3);
    bench.heartbeat = HEARTBEAT / 2;
    bench.change(1..3, |script| (script.mute, script.is_unrelayed) = (true, true));
    bench.reach(0..1, "a2");
    bench.wait(4);
    bench.change(1..3, |script| script.mute = false);
    bench.wait(7);
    assert_eq!((bench.shows(), bench.standing(1)), (Ok("a1"), Standing::Current));
}

#[test]
fn a_minority_is_believed_at_the_deadline() {
    let mut bench = Bench::new(14);
    bench.providers[1..].iter_mut().for_each(|script| script.mute = true);
    bench.wait(9);
    assert_eq!(bench.shows(), Err(Reason::Starting));
    bench.wait(1);
    assert_eq!(bench.shows(), Ok("a1"));
}

#[test]
fn a_minority_is_believed_later_if_the_others_are_known_to_have_signed_higher_blocks() {
    let mut bench = Bench::synced(5);
    for script in &mut bench.providers[1..] {
        (script.tip, script.mute) = ("a9".into(), true);
    }
    bench.providers[0].teases = true;
    sleep(&mut bench, 90);
    let statements = (1..5).map(|provider| Arc::new(bench.sign(provider, None))).collect();
    bench.relay(0, Message::Statements(statements));
    for _ in 0..19 {
        bench.wait(1);
        assert_eq!(bench.shows(), Err(Reason::Starting));
    }
    bench.wait(1);
    assert_eq!(bench.shows(), Ok("a1"));
}

#[test]
fn a_node_that_wakes_offline_gives_the_rest_a_whole_round_after_the_first_answer() {
    let mut bench = Bench::synced(3);
    bench.change(0..3, |script| script.mute = true);
    sleep(&mut bench, 90);
    bench.wait(7);
    bench.providers[0].mute = false;
    bench.wait(10);
    assert_eq!((bench.shows(), bench.standing(0)), (Err(Reason::Starting), Standing::Current));
    bench.wait(2);
    assert_eq!(bench.shows(), Ok("a1"));
}

#[test]
fn a_liar_that_keeps_naming_unknown_blocks_extends_no_round() {
    for wakes in [false, true] {
        let mut bench = if wakes { Bench::synced(14) } else { Bench::new(14) };
        bench.fork("x", "a1", 1);
        (bench.providers[0].tip, bench.providers[0].teases) = ("x2".into(), true);
        if wakes {
            sleep(&mut bench, 5);
        }
        bench.wait(1);
        for second in 2..40 {
            bench.tease(0);
            bench.wait(1);
            assert!(second < 10 || bench.shows() == Ok("a1"), "after {second} s");
        }
    }
}

#[test]
fn thirteen_such_liars_hold_a_node_back_for_a_bounded_time() {
    let mut bench = Bench::synced(14);
    bench.fork("x", "a1", 1);
    bench.change(1..14, |script| (script.tip, script.teases) = ("x2".into(), true));
    bench.reach(0..1, "a2");
    for second in 0..50 {
        (1..14).filter(|liar| liar % 7 == second % 7).for_each(|liar| bench.tease(liar));
        bench.wait(1);
    }
    assert_eq!(bench.shows(), Ok("a2"));
}

#[test]
fn providers_that_vanish_hold_each_block_back_for_one_round_and_no_longer() {
    for waited in [0, 25] {
        let mut bench = after_eleven_vanish();
        bench.wait(waited);
        for (parent, tip) in [("a1", "a2"), ("a2", "a3"), ("a3", "a4")] {
            bench.reach(0..3, tip);
            // Relays get 0.5 s, until half of the roster are known to be silent.
            bench.wait_tenths(if (waited, tip) == (0, "a2") { 95 } else { 90 });
            assert_eq!(bench.shows(), Ok(parent));
            bench.wait(1);
            assert_eq!((bench.shows(), bench.standing(3)), (Ok(tip), Standing::Silent));
            bench.wait(60);
        }
    }
}

#[test]
fn absent_providers_that_refuse_the_call_hold_no_block_back() {
    let mut bench = after_eleven_vanish();
    bench.change(3..14, |script| script.refuses = true);
    bench.wait(25);
    for tip in ["a2", "a3", "a9"] {
        bench.reach(0..3, tip);
        assert_eq!(bench.shows(), Ok(tip));
    }
}

#[test]
fn providers_that_could_outvote_a_block_are_asked_before_they_lose_their_vote() {
    let mut bench = Bench::synced(5);
    bench.heartbeat = HEARTBEAT / 2;
    // Relays bring nothing from them, but they answer a nonce.
    bench.change(0..3, |script| script.is_unrelayed = true);
    bench.reach(3..5, "a2");
    bench.wait(14);
    assert_eq!((bench.shows(), bench.standing(0)), (Ok("a1"), Standing::Current));
}

#[test]
fn a_provider_that_missed_a_deadline_has_its_vote_back_once_it_is_heard() {
    let mut bench = after_eleven_vanish();
    bench.wait(100);
    for provider in 3..14 {
        let heartbeat = Arc::new(bench.sign(provider, None));
        bench.relay(0, Message::Statements(vec![heartbeat]));
    }
    bench.reach(0..3, "a2");
    assert_eq!((bench.shows(), bench.standing(3)), (Ok("a1"), Standing::Current));
}

#[test]
fn the_first_providers_to_return_do_not_outvote_those_that_are_still_on_their_way() {
    let mut bench = after_eleven_vanish();
    bench.wait(100);
    bench.providers[3].tip = "a2".into();
    let first_word = Arc::new(bench.sign(3, None));
    bench.relay(0, Message::Statements(vec![first_word]));
    bench.reach(0..3, "a2");
    assert_eq!(bench.shows(), Ok("a1"));
    bench.wait(13);
    assert_eq!(bench.shows(), Ok("a2"));
}

#[test]
fn a_provider_that_never_answered_is_awaited_again_once_relays_bring_its_word() {
    let mut bench = Bench::new(3);
    bench.providers[1..].iter_mut().for_each(|script| script.mute = true);
    bench.wait(60);
    for provider in 1..3 {
        bench.providers[usize::from(provider)].mute = false;
        let heartbeat = Arc::new(bench.sign(provider, None));
        bench.relay(0, Message::Statements(vec![heartbeat]));
    }
    bench.reach(0..1, "a2");
    bench.wait(3);
    assert_eq!((bench.shows(), bench.standing(1)), (Ok("a1"), Standing::Current));
}

#[test]
fn providers_that_missed_a_deadline_are_asked_again_before_a_dissent_is_overruled() {
    for (are_back, shown) in [(true, Err(Reason::DisputedBranch)), (false, Ok("a9"))] {
        let mut bench = after_eleven_vanish();
        bench.wait(100);
        for script in &mut bench.providers[3..] {
            (script.mute, script.dissent) = (!are_back, Some("a2".into()));
        }
        bench.change(0..1, |script| script.dissent = Some("a2".into()));
        bench.reach(1..3, "a9");
        for _ in 0..9 {
            assert!(bench.shows().is_err());
            bench.wait(1);
        }
        bench.wait(1);
        assert_eq!(bench.shows(), shown);
    }
}

#[test]
fn a_liar_that_withdraws_its_dissent_for_a_moment_does_not_restart_the_round() {
    let mut bench = after_eleven_vanish();
    bench.wait(100);
    bench.reach(1..3, "a9");
    for _ in 0..4 {
        bench.change(0..1, |script| script.dissent = None);
        bench.change(0..1, |script| script.dissent = Some("a2".into()));
        bench.wait(4);
    }
    assert_eq!(bench.shows(), Ok("a9"));
}

#[test]
fn after_an_outage_relayed_statements_answer_the_round_without_any_visit() {
    let mut bench = Bench::new(14);
    let relay = bench.meet_relay();
    bench.change(0..14, |script| script.mute = true);
    bench.wait(70);
    assert_eq!(bench.shows(), Err(Reason::NoProvider));
    let mut relay = |providers: std::ops::Range<u8>| {
        let batch = providers.map(|provider| Arc::new(bench.sign(provider, None))).collect();
        bench.give(Input::Received { peer: relay, message: Message::Statements(batch) });
        bench.shows().map(str::to_owned)
    };
    assert_eq!(relay(0..2), Err(Reason::Starting));
    assert_eq!(relay(2..14), Ok("a1".into()));
}

#[test]
fn a_minority_that_was_heard_last_does_not_win_by_the_nodes_own_outage() {
    let mut bench = Bench::synced(5);
    bench.change(0..3, |script| script.mute = true);
    bench.wait(15);
    bench.reach(3..5, "a2");
    bench.change(3..5, |script| script.mute = true);
    for _ in 0..60 {
        bench.wait(1);
        assert_ne!(bench.shows(), Ok("a2"));
    }
}

#[test]
fn a_silent_minority_delays_no_block() {
    let mut bench = Bench::synced(5);
    bench.change(0..2, |script| script.mute = true);
    bench.wait(100);
    bench.reach(2..5, "a2");
    assert_eq!(bench.shows(), Ok("a2"));
}

#[test]
fn headers_lost_in_the_nodes_own_outage_cost_no_provider_its_say() {
    let mut bench = Bench::synced(3);
    bench.fork("b", "a1", 1);
    bench.reach(2..3, "b2");
    bench.change(0..3, |script| script.mute = true);
    for provider in 0..2 {
        bench.providers[usize::from(provider)].tip = "a2".into();
        let last_word = Arc::new(bench.sign(provider, None));
        bench.relay(provider, Message::Statements(vec![last_word]));
    }
    bench.wait(9);
    assert_eq!((bench.shows(), bench.standing(0)), (Ok("a1"), Standing::Unproven));
    bench.change(2..3, |script| script.mute = false);
    for _ in 0..70 {
        bench.wait(1);
        assert_eq!(bench.shows(), Ok("a1"));
    }
    bench.change(0..1, |script| script.mute = false);
    bench.wait(30);
    assert_eq!(bench.shows(), Ok("a2"));
}

#[test]
fn a_provider_that_gossips_and_answers_no_nonce_adds_nothing_to_the_round_for_the_vanished() {
    let mut bench = Bench::new(14);
    bench.heartbeat = HEARTBEAT / 2;
    bench.providers[2..].iter_mut().for_each(|script| script.mute = true);
    bench.wait(60);
    for height in 2..10 {
        let tip = format!("a{height}");
        bench.reach(0..2, &tip);
        for _ in 0..10 {
            let word = Arc::new(bench.sign(2, None));
            bench.relay(1, Message::Statements(vec![word]));
            bench.wait(1);
        }
        assert_eq!(bench.shows(), Ok(&*tip));
        bench.wait(53);
    }
}

#[test]
fn a_liar_that_withdraws_each_dissent_just_in_time_stops_a_node_only_once() {
    let mut bench = after_eleven_vanish();
    bench.wait(100);
    let mut stops = 0;
    for height in [4, 7, 10, 13, 16, 19] {
        bench.reach(0..3, &format!("a{height}"));
        bench.wait(20);
        bench.change(0..1, |it| {
            (it.tip, it.dissent) = (format!("a{}", height - 3), Some(format!("a{}", height - 2)))
        });
        bench.wait(9);
        stops += u32::from(bench.shows().is_err());
        bench.change(0..1, |it| (it.tip, it.dissent) = (format!("a{height}"), None));
        bench.wait(20);
    }
    assert!(stops <= 1, "{stops} stops of 9 s");
}

#[test]
fn a_liar_that_answers_first_rolls_no_ledger_back_to_an_old_orphan() {
    let mut bench = Bench::synced(14);
    bench.reach(0..14, "a20");
    bench.fork("x", "a1", 1);
    (bench.providers[0].tip, bench.providers[0].dissent) = ("x2".into(), Some("a2".into()));
    for script in &mut bench.providers[1..] {
        script.dial_takes = Duration::from_millis(300);
    }
    bench.now += Duration::from_secs(90);
    bench.give(Input::Woke);
    bench.wait(2);
    assert_eq!((bench.shows(), &bench.rollbacks[..]), (Ok("a20"), &[][..]));
}

#[test]
fn a_node_that_has_lost_every_provider_is_unsynced_before_it_can_have_missed_20_s_of_blocks() {
    for is_fed in [true, false] {
        let mut bench = Bench::new(3);
        bench.change(0..3, |script| script.full = true);
        bench.wait(1);
        is_fed.then(|| bench.meet_relay());
        assert_eq!(bench.shows(), Ok("a1"));
        bench.change(0..3, |script| script.mute = true);
        bench.wait(19);
        assert_eq!(bench.shows(), Err(Reason::NoProvider));
        bench.change(0..3, |script| (script.tip, script.mute) = ("a5".into(), false));
        bench.wait(30);
        assert_eq!(bench.shows(), Ok("a5"));
    }
}

#[test]
fn a_provider_that_holds_nonces_for_its_slow_full_node_keeps_a_node_synced() {
    for seconds in [5, 7, 9] {
        let mut bench = Bench::new(1);
        let slow = &mut bench.providers[0];
        (slow.answer_takes, slow.holds_nonces) = (Duration::from_secs(seconds), true);
        (slow.tip, slow.is_unrelayed) = ("a0".into(), true);
        bench.wait(seconds);
        bench.providers[0].is_unrelayed = false;
        for second in 0..100 {
            assert_eq!(bench.shows(), Ok("a0"), "after {second} s");
            bench.wait(1);
        }
    }
}

#[test]
fn a_node_that_is_about_to_sign_asks_a_provider_and_is_unsynced_if_none_answers() {
    for (lost, shown) in [(0..0, Ok("a1")), (1..3, Ok("a1")), (0..3, Err(Reason::NoProvider))] {
        let mut bench = Bench::new(3);
        bench.meet_relay();
        bench.change(0..3, |script| script.is_unrelayed = true);
        bench.wait(2);
        bench.change(lost, |script| script.mute = true);
        bench.give(Input::Command(Command::HearProvider));
        bench.wait(10);
        assert_eq!(bench.shows(), shown);
        bench.change(0..3, |script| (script.mute, script.is_unrelayed) = (false, false));
        assert_eq!(bench.shows(), Ok("a1"));
    }
}

#[test]
fn no_one_provider_that_hangs_delays_a_node_that_is_about_to_sign() {
    for hung in 0..5 {
        let mut bench = Bench::new(5);
        bench.meet_relay();
        bench.change(0..5, |script| script.is_unrelayed = true);
        bench.wait(2);
        bench.providers[hung].mute = true;
        bench.sent.clear();
        bench.give(Input::Command(Command::HearProvider));
        let visits = bench.sent.iter().filter(|it| matches!(it, Message::Hello(_)));
        assert_eq!((bench.hearings_ended, visits.count() <= 2), (1, true), "provider {hung}");
    }
}

#[test]
fn a_provider_that_is_behind_is_no_contact_for_a_node_that_is_about_to_sign() {
    let mut bench = Bench::synced(3);
    bench.reach(0..2, "a9");
    bench.wait(29);
    assert_eq!((bench.shows(), bench.standing(2)), (Ok("a9"), Standing::Behind));
    bench.change(0..2, |script| script.mute = true);
    bench.give(Input::Command(Command::HearProvider));
    bench.wait(10);
    let is_up_to_date = bench.machine.providers()[2].up_to_date;
    assert_eq!((bench.shows(), is_up_to_date), (Err(Reason::NoProvider), false));
    bench.wait(60);
    assert_eq!(bench.shows(), Err(Reason::NoCurrentProvider));
    bench.change(0..2, |script| script.mute = false);
    bench.wait(30);
    assert_eq!(bench.shows(), Ok("a9"));
}

#[test]
fn a_block_that_comes_during_a_round_waits_for_one_deadline_only() {
    for (roster, hung) in [(2, 1..2), (14, 3..14)] {
        for gap in 5..10u32 {
            let mut bench = Bench::synced(roster);
            bench.heartbeat = HEARTBEAT / 2;
            bench.change(hung.clone(), |script| script.mute = true);
            bench.wait(20);
            for second in 0..90 {
                if second % gap == 0 {
                    bench.reach(0..hung.start, &format!("a{}", 2 + second / gap));
                }
                let due = format!("a{}", 1 + (second + gap).saturating_sub(10) / gap);
                assert_eq!(bench.shows(), Ok(&*due), "after {second} s, with gaps of {gap} s");
                bench.wait(1);
            }
        }
    }
}

/// `journal/bugs/fast-blocks-outrun-rounds.md` says why no node can do this.
#[test]
#[should_panic(expected = "open bug fast-blocks-outrun-rounds")]
fn a_node_stays_synced_under_fast_blocks_while_half_of_the_providers_hang() {
    let mut bench = Bench::synced(2);
    bench.heartbeat = HEARTBEAT / 2;
    bench.change(1..2, |script| script.mute = true);
    for height in 2..12 {
        bench.reach(0..1, &format!("a{height}"));
        for _ in 0..4 {
            bench.wait(1);
            assert!(bench.shows().is_ok(), "open bug fast-blocks-outrun-rounds");
        }
    }
}

/// `journal/bugs/K9.md` says why no node can do this.
#[test]
#[should_panic(expected = "open bug K9")]
fn a_node_that_starts_waits_for_the_one_honest_provider_however_slow() {
    let mut bench = Bench::new(3);
    let honest = &mut bench.providers[2];
    (honest.tip, honest.is_unrelayed) = ("a9".into(), true);
    honest.answer_takes = Duration::from_secs(11);
    bench.wait(10);
    assert_ne!(bench.shows(), Ok("a1"), "open bug K9");
}
