//! A split that hides a block's backers along with the honest majority gets that block no win.

use std::ops::Range;

use kestrel_protocol::limits::HEARTBEAT;
use kestrel_protocol::{Input, Message, Standing};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::bench::{Bench, Script};
use crate::outages::{assert_never_reaches, assert_never_shows};

pub const BACKERS: [u8; 3] = [0, 2, 3];
pub const HONEST: [u8; 4] = [1, 4, 5, 6];
/// Who stays in reach: an honest provider, with or without a backer.
const SIDES: [Range<u8>; 2] = [0..2, 1..2];

/// Seven providers, `phase` seconds after a heartbeat. Honest ones are heard only when they are called.
pub fn before_the_block(phase: u64) -> Bench {
    let mut bench = Bench::synced(7);
    bench.heartbeat = HEARTBEAT / 2;
    bench.wait(4 + phase);
    for provider in HONEST {
        bench.providers[usize::from(provider)].is_unrelayed = true;
    }
    bench
}

pub fn back(bench: &mut Bench, tip: &str) {
    BACKERS.into_iter().for_each(|backer| bench.reach(backer..backer + 1, tip));
}

/// Tries splits of every length after `begin`. The backers are the first to be heard after each.
#[track_caller]
fn assert_no_split_shows(block: &str, begin: impl Fn(&mut Bench)) {
    let mut shown = Vec::new();
    for (side, phase) in SIDES.iter().flat_map(|side| (0..5).map(move |phase| (side, phase))) {
        for lasts in 1..70 {
            let mut bench = before_the_block(phase);
            begin(&mut bench);
            for second in 0..lasts + 25 {
                for (script, provider) in bench.providers.iter_mut().zip(0..) {
                    script.mute = second < lasts && !side.contains(&provider);
                }
                bench.wait(1);
                if bench.shows() == Ok(block) {
                    shown.push((side, phase, lasts, second));
                    break;
                }
            }
        }
    }
    assert!(shown.is_empty(), "{} splits, such as {:?}", shown.len(), shown[0]);
}

#[test]
fn no_split_early_in_a_block_round_lets_lost_backers_win() {
    assert_no_split_shows("a2", |bench| {
        bench.providers[1].answer_takes = HEARTBEAT / 5;
        back(bench, "a2");
        bench.wait(1);
    });
}

#[test]
fn no_split_early_in_a_dissent_round_lets_lost_backers_win() {
    assert_no_split_shows("a4", |bench| {
        bench.change(4..7, |script| script.mute = true);
        bench.wait(20);
        bench.change(1..2, |it| (it.dissent, it.is_unrelayed) = (Some("a2".into()), false));
        back(bench, "a4");
        bench.wait(2);
    });
}

#[test]
fn no_split_after_a_block_round_lets_lost_backers_win() {
    assert_no_split_shows("a2", |bench| {
        back(bench, "a2");
        bench.wait(15);
    });
}

#[test]
fn backers_that_are_lost_before_a_round_calls_do_not_outvote_the_provider_in_reach() {
    // The test of the line dials one of the first four at random, so each takes a turn in reach.
    for in_reach in 0..4 {
        let mut bench = Bench::synced(7);
        bench.heartbeat = HEARTBEAT / 2;
        bench.wait(1);
        for backer in (0..4).filter(|provider| *provider != in_reach) {
            bench.reach(backer..backer + 1, "a2");
        }
        bench.wait(1);
        bench.change(0..7, |script| script.mute = true);
        bench.change(in_reach..in_reach + 1, |script| script.mute = false);
        assert_never_shows(&mut bench, "a2", 90);
        bench.change(0..7, |script| script.mute = false);
        assert_never_shows(&mut bench, "a2", 30);
    }
}

#[test]
fn lost_backers_do_not_hold_back_a_block_that_the_provider_in_reach_signs() {
    let mut bench = Bench::synced(7);
    bench.heartbeat = HEARTBEAT / 2;
    bench.change(2..6, |script| script.mute = true);
    bench.reach(0..2, "a2");
    bench.wait(1);
    bench.change(0..2, |script| script.mute = true);
    bench.wait(3);
    bench.reach(6..7, "a2");
    bench.wait(10);
    assert_eq!(bench.shows(), Ok("a2"));
}

/// Five providers hang, and three of those take turns to be heard, which ends the absence of all. A round
/// lasts as long as a heartbeat, so the four backers can be quiet during the calls of every round.
#[test]
fn providers_that_keep_returning_do_not_make_rounds_repeat_for_ever() {
    let is_held = |&(phase, offset): &(u64, u8)| {
        let mut bench = Bench::synced(9);
        bench.wait(phase);
        bench.change(4..9, |script| script.mute = true);
        bench.reach(0..4, "a4");
        for second in 0..60 {
            if second % 10 == offset {
                let statement = bench.sign(8 - second / 10 % 3, None).into();
                bench.relay(0, Message::Statements(vec![statement]));
            }
            bench.wait(1);
        }
        bench.shows() != Ok("a4")
    };
    let cases = (0..10).flat_map(|phase| (0..10).map(move |offset| (phase, offset)));
    assert_eq!(Vec::from_iter(cases.filter(is_held)), []);
}

/// The same for a single block, which most of the roster never sign. If those that return lack it, their noes
/// rightly hold it, and the node must stay synced on its parent.
#[test]
fn providers_that_keep_returning_hold_a_single_block_only_by_a_no() {
    let is_wrong = |&(phase, offset, tip): &(u64, u8, &str)| {
        let mut bench = Bench::synced(14);
        bench.wait(phase);
        bench.change(4..14, |script| (script.mute, script.tip) = (true, tip.into()));
        bench.reach(0..4, "a2");
        let is_unsynced = (0..60).any(|second| {
            if second % 10 == offset {
                let statement = bench.sign(8 - second / 10 % 3, None).into();
                bench.relay(0, Message::Statements(vec![statement]));
            }
            bench.wait(1);
            bench.shows().is_err()
        });
        is_unsynced || bench.shows() != Ok(tip)
    };
    // A statement of the block's own instant does not count as a no.
    let kinds = (1..10).map(|offset| (offset, "a1")).chain((0..10).map(|offset| (offset, "a2")));
    let cases = kinds.flat_map(|(offset, tip)| (0..10).map(move |phase| (phase, offset, tip)));
    assert_eq!(Vec::from_iter(cases.filter(is_wrong)), []);
}

/// Puts all but `side` out of reach. Dials to them hang, unless they are refused.
pub fn split(bench: &mut Bench, side: &[u8], is_refused: bool) {
    for (script, provider) in bench.providers.iter_mut().zip(0..) {
        script.mute = !side.contains(&provider);
        script.refuses = script.mute && is_refused;
    }
}

#[test]
fn an_absence_from_an_overlapping_round_gives_lost_backers_no_vote() {
    for (phase, honest) in (0..10).flat_map(|phase| [(phase, 1), (phase, 2)]) {
        let mut bench = before_the_block(phase);
        bench.wait(10);
        for tip in ["a2", "a3"] {
            back(&mut bench, tip);
            bench.wait(1);
        }
        split(&mut bench, &HONEST[..honest], true);
        assert_shows_no_new_block(&mut bench, 60);
    }
}

#[test]
fn providers_that_refused_are_called_again_when_a_backer_returns() {
    for (phase, lasts) in (0..5).flat_map(|phase| (1..30).map(move |lasts| (phase, lasts))) {
        let mut bench = before_the_block(phase);
        back(&mut bench, "a2");
        bench.wait(1);
        split(&mut bench, &[0, 1, 2, 4], true);
        bench.wait(lasts);
        split(&mut bench, &[BACKERS.as_slice(), &HONEST].concat(), false);
        assert_shows_no_new_block(&mut bench, 25);
    }
}

/// The split heals after the round's first calls, and the backers sign every second.
#[test]
fn providers_whose_visits_have_ended_get_a_last_call_too() {
    for (from, lasts) in (30..45).flat_map(|from| (5..12).map(move |lasts| (from, lasts))) {
        let mut bench = before_the_block(7);
        bench.heartbeat = HEARTBEAT / 10;
        bench.wait(10);
        back(&mut bench, "a2");
        bench.wait(from - 10);
        split(&mut bench, &[0, 1, 2, 4], true);
        bench.wait(lasts);
        split(&mut bench, &[BACKERS.as_slice(), &HONEST].concat(), false);
        assert_shows_no_new_block(&mut bench, 12);
    }
}

/// The backers are heard between the splits, and both of the round's calls go into one.
#[test]
fn two_splits_within_one_round_carry_no_block() {
    let mut bench = before_the_block(0);
    back(&mut bench, "a2");
    let all = [BACKERS.as_slice(), &HONEST].concat();
    for second in 0..40 {
        split(&mut bench, if second == 3 { &all } else { &HONEST[..1] }, true);
        bench.wait(1);
        assert_ne!(bench.shows(), Ok("a2"), "after {second} s");
    }
}

/// Splits that each leave `side` in reach, with gaps of 0.8 to 2.9 s. The block comes in one of the gaps.
fn drawn_splits_carry_the_block(
    seed: u64,
    splits: u32,
    side: fn(&mut ChaCha8Rng) -> &'static [u8],
) -> bool {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut bench = before_the_block(rng.random_range(0..5));
    bench.heartbeat = HEARTBEAT / *[2, 10].choose(&mut rng).unwrap();
    let (block_in, is_refused) = (rng.random_range(0..splits), rng.random());
    let all = [BACKERS.as_slice(), &HONEST].concat();
    let shows_within = |bench: &mut Bench, tenths| {
        (0..tenths).any(|_| {
            bench.wait_tenths(1);
            bench.shows() == Ok("a2")
        })
    };
    let is_shown = (0..splits).any(|gap| {
        if gap == block_in {
            back(&mut bench, "a2");
        }
        let in_gap = shows_within(&mut bench, rng.random_range(8..30_u64));
        split(&mut bench, side(&mut rng), is_refused);
        let longest = *[80, 400].choose(&mut rng).unwrap();
        let in_split = shows_within(&mut bench, rng.random_range(1..longest));
        split(&mut bench, &all, false);
        in_gap || in_split
    });
    is_shown || shows_within(&mut bench, 250)
}

#[test]
fn no_number_of_splits_carries_a_block() {
    let carries = |seed: &u64| drawn_splits_carry_the_block(*seed, 8, |_| &HONEST[..1]);
    assert_eq!(Vec::from_iter((0..150).filter(carries)), [0; 0]);
}

/// No split leaves more than one backer in reach, and the honest providers answer at once.
#[test]
fn splits_that_leave_other_providers_each_time_carry_no_block() {
    const IN_REACH: [&[u8]; 7] = [&[1], &[4], &[5], &[0, 1], &[0, 4], &[1, 4], &[0, 5, 6]];
    for seed in [2185, 2471, 2782] {
        let is_carried = drawn_splits_carry_the_block(seed, 6, |rng| IN_REACH.choose(rng).unwrap());
        assert!(!is_carried, "seed {seed}");
    }
}

/// The honest providers are absent before the block comes, so its round would end on their refusal.
#[test]
fn a_block_that_slips_through_a_long_split_is_not_carried() {
    for (phase, is_refused) in (0..5).flat_map(|phase| [(phase, true), (phase, false)]) {
        let mut bench = before_the_block(phase);
        split(&mut bench, &[0, 1, 2, 3], is_refused);
        bench.reach(1..4, "a4");
        bench.wait(25);
        assert_eq!((bench.shows(), bench.standing(4)), (Ok("a4"), Standing::Silent));
        back(&mut bench, "a5");
        split(&mut bench, &HONEST[..1], is_refused);
        assert_never_reaches(&mut bench, "a5", 60);
    }
}

#[track_caller]
fn assert_shows_no_new_block(bench: &mut Bench, seconds: u64) {
    for second in 0..seconds {
        assert_eq!(bench.shows().unwrap_or("a1"), "a1", "after {second} s");
        bench.wait(1);
    }
}

/// A dial that meets a split is sent again, so each backer answers the same poll when its turn comes.
#[test]
fn backers_that_are_in_reach_one_at_a_time_do_not_outvote_a_dissenter() {
    for (tenths, retransmits) in (3..60).flat_map(|tenths| [(tenths, true), (tenths, false)]) {
        let mut bench = before_the_block(0);
        bench.retransmits = retransmits;
        bench.change(1..2, |it| (it.dissent, it.is_unrelayed) = (Some("a2".into()), false));
        for backer in BACKERS.into_iter().cycle().take(1_200 / tenths) {
            split(&mut bench, &[1, backer], false);
            back(&mut bench, "a5");
            for _ in 0..tenths {
                bench.wait_tenths(1);
                assert_eq!(bench.shows().unwrap_or("a1"), "a1", "turns of {tenths} tenths");
            }
        }
    }
}

#[test]
fn no_gap_between_two_splits_carries_a_branch() {
    for (opens, lasts) in (0..100).flat_map(|opens| [1, 3, 6].map(|lasts| (opens, lasts))) {
        let mut bench = before_the_block(0);
        bench.heartbeat = HEARTBEAT / 10;
        back(&mut bench, "a4");
        split(&mut bench, &[0, 1], false);
        bench.wait_tenths(opens);
        split(&mut bench, &[BACKERS.as_slice(), &HONEST].concat(), false);
        back(&mut bench, "a5");
        bench.wait_tenths(lasts);
        split(&mut bench, &[0, 1], false);
        assert_shows_no_new_block(&mut bench, 30);
    }
}

/// A node that is about to start beside one dissenter, and two backers that take so long to dial.
pub fn far_from_backers(millis: [u64; 2]) -> Bench {
    let mut bench = Bench::new(7);
    bench.heartbeat = HEARTBEAT / 2;
    bench.providers[3..].iter_mut().for_each(|script| script.mute = true);
    bench.providers[2].dissent = Some("a2".into());
    for (script, millis) in bench.providers.iter_mut().zip(millis.into_iter().cycle()) {
        script.dial_takes = std::time::Duration::from_millis(millis);
    }
    bench
}

/// The same 40 s later, with backers that answer no datagram.
fn started_far_from_backers(millis: [u64; 2]) -> Bench {
    let mut bench = far_from_backers(millis);
    bench.providers[..2].iter_mut().for_each(|script| script.lacks_udp = true);
    bench.reach(0..2, "a5");
    bench.wait(40);
    bench
}

#[test]
fn backers_outvote_a_no_at_once_on_a_line_that_makes_every_dial_slow() {
    for millis in [[400, 600], [800, 800], [2_500, 2_900]] {
        assert_eq!(started_far_from_backers(millis).shows(), Ok("a5"), "{millis:?}");
    }
}

#[test]
fn a_quick_line_before_a_wake_or_a_move_does_not_slow_the_vote_on_a_slow_one() {
    for change in [Input::Woke, Input::Moved] {
        let mut bench = Bench::synced(7);
        bench.heartbeat = HEARTBEAT / 2;
        bench.change(3..7, |script| script.mute = true);
        bench.change(0..3, |script| script.dial_takes = HEARTBEAT / 10);
        bench.give(change);
        bench.change(2..3, |script| script.dissent = Some("a2".into()));
        bench.reach(0..2, "a5");
        bench.wait(40);
        assert_eq!(bench.shows(), Ok("a5"));
    }
}

#[test]
fn backers_outvote_a_no_at_once_although_one_is_far_slower_to_dial() {
    let bench = started_far_from_backers([300, 1_200]);
    assert_eq!(bench.shows(), Ok("a5"));
}

#[test]
fn backers_that_go_on_taking_turns_are_never_believed() {
    let mut turns = far_from_backers([0, 0]);
    turns.retransmits = true;
    for (script, provider) in turns.providers[..2].iter_mut().zip(0..) {
        (script.lacks_udp, script.mute, script.tip) = (true, provider == 1, "a5".into());
    }
    for tenth in 0..6_000 {
        turns.wait_tenths(1);
        assert_eq!(turns.shows().unwrap_or("a1"), "a1", "after {} s", tenth / 100 * 10);
        let dialled = turns.dialled.iter().rfind(|it| it.1 == 1).map(|it| turns.now - it.0);
        let is_seconds_turn = dialled.is_some_and(|it| (900..1_900).contains(&it.as_millis()));
        (turns.providers[0].mute, turns.providers[1].mute) = (is_seconds_turn, !is_seconds_turn);
    }
}

/// The backers choose how long their dials take, and the dissenter may be further away than both. `buffer` may
/// hold up what a provider has sent, on the node's side of the split.
fn are_turns_believed(seed: u64, buffer: fn(&mut Script, &mut ChaCha8Rng)) -> bool {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut bench = far_from_backers([0, 0]);
    bench.retransmits = true;
    for script in &mut bench.providers[..3] {
        script.dial_takes = HEARTBEAT / 100 * rng.random_range(0..30);
        script.lacks_udp = rng.random_bool(0.8);
        buffer(script, rng);
    }
    bench.providers[..2].iter_mut().for_each(|it| (it.tip, it.mute) = ("a5".into(), true));
    let (longest, end) = (*[5, 15, 40].choose(rng).unwrap(), bench.now + 24 * HEARTBEAT);
    [0, 1].into_iter().cycle().any(|backer| {
        split(&mut bench, &[backer, 2], false);
        (0..rng.random_range(3..longest)).any(|_| {
            bench.wait_tenths(1);
            bench.now >= end || bench.shows() == Ok("a5")
        })
    });
    bench.shows() == Ok("a5")
}

#[test]
fn backers_that_take_turns_are_never_believed_however_they_time_their_dials() {
    let is_believed = |seed: &u64| are_turns_believed(*seed, |_, _| ());
    assert_eq!(Vec::from_iter((0..150).filter(is_believed)), [0; 0]);
}

#[test]
fn backers_that_take_turns_are_never_believed_behind_a_proxy_that_buffers() {
    let is_believed = |seed| {
        are_turns_believed(seed, |it, rng| {
            it.answer_takes = HEARTBEAT / 100 * rng.random_range(0..15)
        })
    };
    assert!(!(0..150).any(is_believed));
}

/// The line holds each byte until its backer's turn, and then until it is `delay` old. Both are in tenths of a second.
fn are_paced_turns_believed(turn: u32, delay: u32) -> bool {
    let mut bench = far_from_backers([0, 0]);
    bench.providers[..2].iter_mut().for_each(|it| (it.tip, it.lacks_udp) = ("a5".into(), true));
    (0..2_400).any(|tenth| {
        for (script, backer) in bench.providers.iter_mut().zip(0..2) {
            let until_turn = turn.saturating_sub((tenth + backer * turn) % (2 * turn));
            script.is_unrelayed = until_turn > 0;
            script.dial_takes = HEARTBEAT / 100 * (until_turn + 3);
            script.answer_takes = HEARTBEAT / 100 * until_turn.max(delay);
        }
        bench.wait_tenths(1);
        bench.shows() == Ok("a5")
    })
}

#[test]
#[should_panic(expected = "open bug buffered-echoes-count-together")]
fn backers_that_take_turns_are_never_believed_behind_a_proxy_that_paces_their_bytes() {
    let believed = Vec::from_iter((3..20).filter(|turn| are_paced_turns_believed(*turn, *turn)));
    assert_eq!(believed, [0; 0], "open bug buffered-echoes-count-together");
}

#[test]
fn no_pacing_hides_a_turn_that_outlasts_the_lines_delay_by_200_ms() {
    let cases = (3..20).flat_map(|turn| [0, turn / 3, turn - 2].map(|delay| (turn, delay)));
    let believed = cases.filter(|&(turn, delay)| are_paced_turns_believed(turn, delay));
    assert_eq!(Vec::from_iter(believed), []);
}

#[test]
fn echoes_that_take_long_to_return_are_enough_and_stop_at_the_first_sending() {
    let mut bench = started_far_from_backers([300, 1_200]);
    bench.change(0..2, |script| script.answer_takes = HEARTBEAT / 10);
    bench.providers.iter_mut().for_each(|script| script.full = true);
    bench.wait(120);
    bench.sent.clear();
    bench.change(2..3, |script| script.dissent = Some("a6".into()));
    bench.reach(0..2, "a9");
    bench.wait(16);
    assert_eq!(bench.shows(), Ok("a9"));
    bench.wait(60);
    let echoes = bench.sent.iter().filter(|it| matches!(it, Message::Echo(_))).count();
    assert!((1..50).contains(&echoes), "{echoes}");
}

#[test]
fn backers_that_are_far_away_still_outvote_one_liar() {
    let mut bench = Bench::new(7);
    bench.heartbeat = HEARTBEAT / 2;
    bench.providers[3..].iter_mut().for_each(|script| script.mute = true);
    bench.providers[2].dissent = Some("a2".into());
    bench.providers[1].dial_takes = HEARTBEAT / 4;
    bench.reach(0..2, "a5");
    bench.wait(200);
    assert_eq!(bench.shows(), Ok("a5"));
    bench.reach(0..2, "a6");
    bench.wait(13);
    assert_eq!(bench.shows(), Ok("a6"));
}
