//! A datagram brings few headers, so a split can leave a provider's tip unproven. A liar's stays so for ever.

use std::net::SocketAddr;
use std::time::Duration;

use kestrel_protocol::Message;

use crate::bench::Bench;
use crate::notes::assert_shows_no_invalid_block;
use crate::rivals::BREAKS;

const ARRIVALS: [fn(&mut Bench); 2] = [Bench::resume, |bench| bench.sleep(60)];

/// Three honest providers answer at once with a tip that the node lacks, and are lost so many tenths of a second later.
fn shows_invalid_block(arrive: impl Fn(&mut Bench), providers: u8, tenths: u64) -> bool {
    let mut bench = Bench::new(providers);
    bench.providers[1..].iter_mut().for_each(|script| script.full = true);
    bench.wait(30);
    bench.fork("x", "a1", 5);
    bench.fork("v", "a1", 1);
    bench.providers[..2].iter_mut().for_each(|script| script.tip = "x5".into());
    bench.providers[2..].iter_mut().for_each(|it| (it.is_unrelayed, it.tip) = (true, "v2".into()));
    bench.providers[5..].iter_mut().for_each(|script| script.mute = true);
    arrive(&mut bench);
    bench.wait_tenths(tenths);
    bench.change(2..5, |script| script.mute = true);
    (0..60).any(|_| {
        bench.wait(1);
        bench.shows().is_ok_and(|it| it.starts_with('x'))
    })
}

#[test]
fn a_split_just_after_the_answers_to_a_tip_round_does_not_hide_their_tips() {
    for arrive in ARRIVALS {
        for tenths in 1..=10 {
            assert!(!shows_invalid_block(arrive, 5, tenths), "{tenths}");
        }
    }
}

#[test]
fn nor_does_it_if_the_rival_tip_is_unknown_too_or_most_providers_are_down() {
    for (arrive, providers) in ARRIVALS.into_iter().flat_map(|it| [(it, 5), (it, 14)]) {
        let among_the_full = |bench: &mut Bench| {
            bench.providers[0].full = true;
            arrive(bench);
        };
        for tenths in 2..=10 {
            assert!(
                !shows_invalid_block(among_the_full, providers, tenths),
                "{providers} {tenths}"
            );
        }
    }
}

/// A node at `a0` that has no reason of its own to visit a provider.
fn settled_with_relays(providers: u8) -> Bench {
    let mut bench = Bench::new(providers);
    bench.providers.iter_mut().for_each(|it| (it.tip, it.full) = ("a0".into(), true));
    bench.refer_to_relay();
    bench.more_relays.extend((1..8).map(|it| SocketAddr::from(([11, 0, it, 1], 7411))));
    bench.wait(1);
    bench
}

#[test]
fn a_wake_leaves_an_agreed_tip_to_relays_and_visits_one_provider_if_some_are_late() {
    for (tips, visits) in [
        (["a9", "a9"], 0),
        (["a0", "a9"], 0),
        (["a0", "a0"], 0),
        (["a8", "a9"], 1),
        (["a8", "a8"], 1),
        (["a3", "a8"], 1),
    ] {
        let mut bench = settled_with_relays(14);
        bench.providers.iter_mut().for_each(|script| script.tip = "a9".into());
        bench.providers.iter_mut().zip(tips).for_each(|(script, tip)| script.tip = tip.into());
        bench.dialled.clear();
        bench.sleep(60);
        // No relay brings the header here, so after a second the node would visit in any case.
        bench.wait_tenths(9);
        assert_eq!(bench.dialled.len(), visits, "{tips:?}: {:?}", bench.dialled);
    }
}

#[test]
fn liars_that_name_the_honest_tip_until_a_split_do_not_hide_it() {
    for tenths in [10, 5] {
        let mut bench = settled_with_relays(5);
        bench.fork("x", "a1", 5);
        bench.fork("v", "a1", 6);
        bench.providers.iter_mut().for_each(|it| (it.is_unrelayed, it.tip) = (true, "v7".into()));
        bench.sleep(60);
        bench.wait_tenths(tenths);
        bench.change(2..5, |script| script.mute = true);
        bench.change(0..2, |it| (it.is_unrelayed, it.tip) = (false, "x5".into()));
        for _ in 0..60 {
            bench.wait(1);
            let is_shown = bench.shows().is_ok_and(|it| it.starts_with('x'));
            assert!(!is_shown, "at {tenths}");
        }
    }
}

/// Five providers answer a wake with `v7`, and a split takes the last three before its header comes.
fn split_after_agreeing(prepare: impl Fn(&mut Bench)) -> Bench {
    let mut bench = settled_with_relays(5);
    bench.fork("x", "a1", 300);
    bench.fork("v", "a1", 6);
    bench.providers.iter_mut().for_each(|it| (it.is_unrelayed, it.tip) = (true, "v7".into()));
    bench.sleep(400);
    prepare(&mut bench);
    bench.change(2..5, |script| script.mute = true);
    bench
}

fn sign_as_liars(bench: &mut Bench, tip: &str) {
    bench.change(0..2, |it| (it.is_unrelayed, it.teases, it.tip) = (false, false, tip.into()));
}

#[test]
fn no_sleep_or_restart_ends_the_no_of_a_provider_whose_tip_is_unproven() {
    for (interrupt, tip) in BREAKS.into_iter().flat_map(|it| [(it, "x5"), (it, "x108")]) {
        let mut bench = split_after_agreeing(|bench| bench.wait_tenths(5));
        sign_as_liars(&mut bench, tip);
        interrupt(&mut bench);
        assert_shows_no_invalid_block(&mut bench);
    }
}

#[test]
fn nor_does_a_split_in_the_middle_of_the_call_for_its_headers() {
    let mut bench = split_after_agreeing(|bench| {
        bench.providers.iter_mut().for_each(|script| script.teases = true);
        bench.wait(3);
        assert!((2..5).all(|id| bench.dialled.iter().any(|it| it.1 == id && it.0.as_secs() > 400)));
    });
    sign_as_liars(&mut bench, "x5");
    assert_shows_no_invalid_block(&mut bench);
}

#[test]
fn a_header_that_comes_late_leaves_the_notes_that_it_would_have_brought_at_once() {
    for interrupt in BREAKS {
        let mut bench = split_after_agreeing(|bench| {
            sign_as_liars(bench, "x12");
            bench.providers[2..].iter_mut().for_each(|script| script.teases = true);
            bench.wait(3);
        });
        bench.wait(60);
        sign_as_liars(&mut bench, "v7");
        interrupt(&mut bench);
        bench.wait(30);
        sign_as_liars(&mut bench, "x12");
        assert_shows_no_invalid_block(&mut bench);
    }
}

#[test]
fn and_no_note_on_a_block_that_came_after_its_provider_was_lost() {
    for interrupt in BREAKS {
        let mut bench = split_after_agreeing(|bench| bench.wait_tenths(5));
        bench.change(0..2, |script| script.mute = true);
        interrupt(&mut bench);
        bench.wait(60);
        bench.fork("w", "v7", 2);
        bench.change(0..1, |it| (it.mute, it.is_unrelayed, it.tip) = (false, false, "w9".into()));
        bench.wait(70);
        assert_eq!(bench.shows(), Ok("w9"));
    }
}

/// Two of three providers name `x1000`, of which the node gets no header, once `b301` has been mined.
fn beside_a_high_claim(clock_error_s: i64, dissent: Option<&str>) -> Bench {
    let mut bench = Bench::starting_after(3, 400);
    bench.clock_error_s = clock_error_s;
    bench.fork("b", "a1", 300);
    bench.fork("x", "a1", 1_200);
    for script in &mut bench.providers[1..] {
        (script.tip, script.dissent) = ("x1000".into(), dissent.map(String::from));
        script.teases = true;
    }
    bench.restart();
    bench.wait(3);
    bench
}

/// Mines on `b301`, and returns the first height at which the node shows the new blocks.
fn recovers_at(bench: &mut Bench, each_block: impl Fn(&mut Bench, u32)) -> Option<u32> {
    (302..420).find(|height| {
        each_block(bench, *height);
        bench.mine("b", &format!("b{}", height - 1));
        bench.reach(0..1, &format!("b{height}"));
        bench.wait(30);
        bench.shows().is_ok_and(|it| bench.block(it).height() > 301)
    })
}

#[test]
fn a_made_up_tip_holds_a_node_for_100_new_blocks_however_high_it_is() {
    for (interrupt, dissent) in BREAKS.into_iter().flat_map(|it| [(it, None), (it, Some("b2"))]) {
        let mut bench = beside_a_high_claim(0, dissent);
        bench.change(1..3, |script| script.mute = true);
        bench.wait(1);
        let at = recovers_at(&mut bench, |bench, height| {
            if height % 50 == 0 {
                interrupt(bench)
            }
        });
        assert_eq!(at, Some(401), "{dissent:?}");
    }
}

#[test]
fn blocks_of_the_past_spend_none_of_that_although_the_nodes_clock_is_slow() {
    for clock_error_s in [0, -390] {
        let mut bench = beside_a_high_claim(clock_error_s, None);
        bench.change(1..3, |script| script.mute = true);
        for height in (2..=301).step_by(13) {
            bench.reach(0..1, &format!("b{height}"));
            bench.wait_tenths(1);
        }
        for _ in 0..70 {
            bench.wait(1);
            assert!(!bench.shows().is_ok_and(|it| it.starts_with('b')), "{clock_error_s}");
        }
        bench.wait(600);
        assert!(!bench.machine.providers()[1].overruled);
    }
}

#[test]
fn liars_that_name_a_new_made_up_tip_every_second_are_barred() {
    for dissent in [None, Some("b2")] {
        let mut bench = beside_a_high_claim(0, dissent);
        bench.fork("x", "x1201", 1_000);
        for second in 0..1_150 {
            for liar in 1..3 {
                bench.providers[usize::from(liar)].tip = format!("x{}", 1_001 + second);
                let word = bench.sign(liar, None).into();
                bench.relay(liar, Message::Statements(vec![word]));
            }
            if second % 10 == 0 && second < 1_100 {
                bench.mine("b", &format!("b{}", 301 + second / 10));
                bench.reach(0..1, &format!("b{}", 302 + second / 10));
            }
            bench.wait(1);
        }
        let shown = bench.shows().map(|it| bench.block(it).height());
        assert!(shown.is_ok_and(|it| it >= 409), "{shown:?} beside {dissent:?}");
        assert!(bench.machine.providers()[1].overruled, "{dissent:?}");
    }
}

#[test]
fn a_provider_that_withholds_its_header_and_answers_with_it_again_loses_its_note() {
    let mut bench = beside_a_high_claim(0, None);
    assert!(recovers_at(&mut bench, |_, _| {}).is_some_and(|height| height < 304));
}

/// The limit in `journal/bugs/split-hides-agreed-tip.md`. An honest provider that a split takes gives the same bytes.
#[test]
fn one_made_up_tip_delays_a_node_by_two_blocks_and_does_not_stop_it() {
    let mut bench = Bench::synced(7);
    bench.fork("x", "a1", 1_000);
    bench.change(3..7, |script| script.mute = true);
    bench.change(2..3, |it| (it.tip, it.teases) = ("x1000".into(), true));
    bench.sleep(4);
    bench.wait(1);
    bench.change(2..3, |script| script.mute = true);
    bench.reach(0..2, "a9");
    bench.wait(70);
    assert_eq!(bench.shows(), Ok("a7"));
}

#[test]
fn a_tip_of_an_earlier_wake_that_proves_real_does_not_age_the_next() {
    for interrupt in BREAKS {
        let mut bench = settled_with_relays(5);
        bench.providers.iter_mut().for_each(|it| (it.is_unrelayed, it.tip) = (true, "a9".into()));
        bench.sleep(60);
        bench.wait_tenths(5);
        let mut tip = "a9".to_owned();
        for height in 10..=209 {
            bench.blocks.fork_at("b", &tip, 1, bench.now + Duration::from_secs(height));
            tip = format!("b{height}");
        }
        bench.blocks.fork_at("v", &tip, 6, bench.now + Duration::from_secs(500));
        bench.blocks.fork_at("x", &tip, 5, bench.now + Duration::from_secs(500));
        bench.providers.iter_mut().for_each(|script| script.tip = "v215".into());
        bench.sleep(600);
        bench.wait_tenths(5);
        bench.change(2..5, |script| script.mute = true);
        sign_as_liars(&mut bench, "x214");
        interrupt(&mut bench);
        assert_shows_no_invalid_block(&mut bench);
    }
}

#[test]
fn a_restart_that_loses_a_branch_does_not_lose_an_unproven_no_to_it() {
    let mut bench = split_after_agreeing(|bench| {
        sign_as_liars(bench, "x12");
        bench.providers[2..].iter_mut().for_each(|script| script.teases = true);
        bench.wait(3);
    });
    for script in &mut bench.providers {
        (script.mute, script.teases, script.tip) = (false, false, "v7".into());
    }
    bench.restart();
    bench.wait(30);
    assert_eq!(bench.shows(), Ok("v7"));
    bench.change(2..5, |script| script.mute = true);
    bench.wait(60);
    sign_as_liars(&mut bench, "x12");
    assert_shows_no_invalid_block(&mut bench);
}

/// Two of three providers say what `speak` makes them say at each of 330 blocks. Returns whether they get barred.
fn are_barred(seconds: u64, speak: impl Fn(&mut Bench, u32)) -> bool {
    let mut bench = Bench::synced(3);
    bench.fork("x", "a1", 1_400);
    bench.mine("b", "a1");
    bench.change(1..3, |script| script.teases = true);
    (2..330).any(|height| {
        bench.reach(0..1, &format!("b{height}"));
        speak(&mut bench, height);
        bench.wait(seconds);
        bench.mine("b", &format!("b{height}"));
        bench.machine.providers()[1].overruled
    })
}

fn name_as_liars(bench: &mut Bench, tip: String) {
    for liar in 1..3 {
        bench.providers[usize::from(liar)].tip = tip.clone();
        let word = bench.sign(liar, None).into();
        bench.relay(liar, Message::Statements(vec![word]));
    }
}

#[test]
fn liars_that_give_up_each_made_up_tip_too_late_for_a_poll_are_barred() {
    assert!(are_barred(25, |bench, height| name_as_liars(bench, format!("x{}", 1_000 + height))));
}

#[test]
fn liars_that_prove_a_trailing_tip_at_every_second_block_are_barred() {
    assert!(are_barred(60, |bench, height| {
        if height % 2 == 0 && height > 2 {
            bench.change(1..3, |it| (it.mute, it.tip) = (false, format!("b{}", height - 2)));
            bench.sleep(0);
            bench.wait(2);
            name_as_liars(bench, format!("b{}", height - 2));
            name_as_liars(bench, format!("x{}", 1_000 + height));
            bench.change(1..3, |script| script.mute = true);
        }
    }));
}

#[test]
fn a_relayed_heartbeat_does_not_end_the_no_of_a_provider_that_a_split_has_taken() {
    for is_relayed in [false, true] {
        let mut bench = Bench::synced(5);
        bench.fork("x", "a1", 5);
        bench.fork("v", "a1", 6);
        // The split cuts the calls for their headers, which are open by then.
        bench.providers[2..].iter_mut().for_each(|it| (it.teases, it.tip) = (true, "v7".into()));
        bench.sleep(60);
        bench.wait(3);
        bench.change(2..5, |script| script.mute = true);
        bench.wait(6);
        if is_relayed {
            let words = Vec::from_iter((2..5).map(|honest| bench.sign(honest, None).into()));
            bench.providers[0].teases = true;
            bench.relay(0, Message::Statements(words));
            assert_eq!(bench.machine.providers()[2].heard_ms_ago, Some(0));
            bench.wait(6);
            bench.providers[0].teases = false;
        }
        bench.reach(0..2, "x5");
        assert_shows_no_invalid_block(&mut bench);
    }
}

/// The valid chain has nearly a third of the invalid one's work, and the node has checked its headers.
#[test]
fn two_restarts_do_not_make_a_proved_side_dead() {
    for was_unproven in [false, true] {
        let mut bench = Bench::synced(5);
        bench.fork("x", "a1", 160);
        bench.fork("v", "a1", 49);
        bench.providers[2..].iter_mut().for_each(|it| it.tip = "v50".into());
        bench.providers[2..].iter_mut().for_each(|it| it.teases = was_unproven);
        bench.providers[..2].iter_mut().for_each(|it| it.tip = "x161".into());
        bench.sleep(400);
        bench.wait(3);
        for (script, id) in bench.providers.iter_mut().zip(0..) {
            (script.mute, script.teases) = (id < 2, false);
        }
        bench.restart();
        bench.wait(30);
        assert_eq!(bench.shows(), Ok("v50"));
        bench.providers.iter_mut().for_each(|script| script.mute = !script.mute);
        bench.restart();
        for _ in 0..70 {
            bench.wait(1);
            let is_shown = bench.shows().is_ok_and(|it| it.starts_with('x'));
            assert!(!is_shown, "unproven at first: {was_unproven}");
        }
    }
}
