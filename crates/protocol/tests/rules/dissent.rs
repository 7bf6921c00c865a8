//! What a dissent holds back, and when work overrules it.

use kestrel_protocol::{Reason, Standing};

use crate::bench::Bench;

const CONFLICT: Result<&str, Reason> = Err(Reason::DisputedBranch);

/// Provider 0 follows the long branch `b`, and the other 13 dissent from its first block.
fn one_against_thirteen() -> Bench {
    let mut bench = Bench::synced(14);
    bench.fork("b", "a1", 1_500);
    bench.change(1..14, |script| script.dissent = Some("b2".into()));
    bench
}

/// The majority follows `b` three blocks behind provider 0, and dissents from the next one.
fn trail_with_dissent(bench: &mut Bench, height: u32) {
    bench.reach(0..1, &format!("b{height}"));
    bench.change(1..14, |script| {
        (script.tip, script.dissent) =
            (format!("b{}", height - 3), Some(format!("b{}", height - 2)));
    });
    bench.wait(6);
}

#[test]
fn one_dissent_holds_a_branch_back_until_it_leads_by_three() {
    let mut bench = Bench::synced(5);
    bench.change(0..1, |script| script.dissent = Some("a2".into()));
    for (tip, shown) in [("a2", "a1"), ("a3", "a1"), ("a4", "a4")] {
        bench.reach(1..5, tip);
        assert_eq!(bench.shows(), Ok(shown), "with the others at {tip}");
    }
    // One false dissent does not cost it the brake.
    bench.change(0..1, |script| (script.tip, script.dissent) = ("a4".into(), Some("a5".into())));
    bench.reach(1..5, "a5");
    assert_eq!(bench.shows(), Ok("a4"));
}

#[test]
fn a_strangers_branch_that_every_provider_lacks_holds_a_node_only_while_it_is_heavier() {
    let mut bench = Bench::synced(1);
    bench.fork("x", "a0", 10);
    bench.announce(0, "x10");
    bench.change(0..1, |script| script.dissent = Some("x1".into()));
    for (tip, shown) in [("a1", CONFLICT), ("a9", CONFLICT), ("a10", Ok("a10")), ("a11", Ok("a11"))]
    {
        bench.reach(0..1, tip);
        bench.wait(60);
        assert_eq!(bench.shows(), shown, "with the provider at {tip}");
    }
}

#[test]
fn a_lone_dissent_does_not_keep_a_node_from_starting_though_nobody_signs_the_block_under_it() {
    for (dissent, shown) in [("a9", "a8"), ("a8", "a7")] {
        let mut bench = Bench::new(7);
        bench.providers[1..].iter_mut().for_each(|script| script.tip = "a9".into());
        bench.providers[0].dissent = Some(dissent.into());
        bench.wait(1);
        assert_eq!((bench.shows(), &bench.rollbacks[..]), (Ok(shown), &[][..]));
    }
}

#[test]
fn a_majoritys_dissent_is_a_conflict_until_its_branch_has_been_dead_for_a_hundred_blocks() {
    let mut bench = one_against_thirteen();
    bench.reach(0..1, "b3");
    assert_eq!(bench.shows(), Ok("a1"));
    for height in 4..103 {
        bench.reach(0..1, &format!("b{height}"));
        bench.wait(if height % 8 == 0 { 25 } else { 0 });
        assert_eq!(bench.shows(), CONFLICT, "at {height}");
    }
    bench.reach(0..1, "b103");
    bench.wait(25);
    assert_eq!(bench.shows(), Ok("b103"));
}

#[test]
fn a_majority_whose_branch_has_a_twentieth_of_the_work_since_the_fork_is_never_overruled() {
    for (every, is_overruled) in [(20, false), (25, true)] {
        let mut bench = one_against_thirteen();
        for height in 2..300 {
            if (height - 2) % every == 0 {
                bench.reach(1..14, &format!("a{}", 2 + height / every));
            }
            bench.reach(0..1, &format!("b{height}"));
            assert!(is_overruled || height < 5 || bench.shows() == CONFLICT, "at {height}");
        }
        bench.wait(25);
        assert_eq!(bench.shows(), if is_overruled { Ok("b299") } else { CONFLICT });
        assert!(is_overruled || bench.machine.providers()[1].conflicts.is_none());
    }
}

#[test]
fn a_majority_whose_branch_has_died_is_overruled_once_it_has_under_a_twentieth() {
    let mut bench = one_against_thirteen();
    for height in 2..=230 {
        bench.reach(0..1, &format!("b{height}"));
        if height % 10 == 0 && height <= 60 {
            bench.reach(1..14, &format!("a{}", 1 + height / 10));
        }
        if height == 121 {
            bench.wait(25);
            assert_eq!(bench.shows(), CONFLICT);
        }
    }
    bench.wait(25);
    assert_eq!(bench.shows(), Ok("b230"));
}

#[test]
fn a_node_that_starts_late_counts_the_blocks_that_it_missed() {
    for (tip, shown) in [("b102", CONFLICT), ("b103", Ok("b103"))] {
        let mut bench = Bench::new(14);
        bench.fork("b", "a1", 102);
        bench.providers[0].tip = tip.into();
        bench.providers[1..].iter_mut().for_each(|script| script.dissent = Some("b2".into()));
        bench.wait(25);
        assert_eq!(bench.shows(), shown);
    }
}

#[test]
fn liars_that_move_their_dissent_along_lose_their_say_for_ever_longer() {
    let mut bench = Bench::synced(14);
    bench.fork("b", "a1", 3_400);
    let mut height = 4;
    for term in [1_000, 2_000] {
        let is_barred = |bench: &Bench| bench.machine.providers()[1].overruled;
        for _ in 0..100 {
            assert!(!is_barred(&bench));
            height += 1;
            trail_with_dissent(&mut bench, height);
            assert!(is_barred(&bench) || bench.shows() == CONFLICT);
        }
        for (later, is_still_barred) in [(0, true), (term - 1, true), (1, false)] {
            height += later;
            bench.change(1..14, |script| script.dissent = None);
            bench.reach(0..14, &format!("b{height}"));
            assert_eq!(is_barred(&bench), is_still_barred);
        }
    }
}

#[test]
fn a_restart_forgets_neither_the_count_nor_who_lost_its_say() {
    let mut bench = one_against_thirteen();
    for height in 5..110 {
        trail_with_dissent(&mut bench, height);
        if height % 30 == 0 {
            bench.restart();
            assert_eq!(bench.shows(), CONFLICT);
        }
    }
    bench.restart();
    bench.wait(25);
    assert_eq!(bench.shows(), Ok("b109"));
}

#[test]
fn a_majority_that_was_proved_right_starts_its_count_again() {
    let mut bench = one_against_thirteen();
    bench.fork("c", "a1", 100);
    bench.fork("d", "c101", 60);
    bench.reach(0..1, "b90");
    bench.wait(600);
    bench.reach(0..14, "c101");
    assert_eq!(bench.shows(), Ok("c101"));
    bench.change(1..14, |script| script.dissent = Some("d102".into()));
    bench.reach(0..1, "d161");
    bench.wait(600);
    assert_eq!(bench.shows(), CONFLICT);
}

#[test]
fn providers_that_were_overruled_one_by_one_still_make_a_majority() {
    let mut bench = Bench::synced(5);
    bench.change(0..2, |script| script.dissent = Some("a2".into()));
    bench.reach(2..5, "a4");
    bench.change(0..3, |script| (script.tip, script.dissent) = ("a4".into(), Some("a5".into())));
    bench.reach(3..5, "a12");
    bench.wait(25);
    assert_eq!(bench.shows(), CONFLICT);
}

#[test]
fn a_lying_majority_rolls_no_ledger_back_to_an_old_orphan() {
    let mut bench = Bench::synced(14);
    bench.reach(0..14, "a20");
    bench.fork("x", "a1", 1);
    bench.change(0..8, |it| (it.tip, it.dissent) = ("x2".into(), Some("a2".into())));
    bench.wait(2);
    assert_eq!((bench.shows(), &bench.rollbacks[..]), (Err(Reason::DisputedBranch), &[][..]));
}

#[test]
fn a_live_majority_keeps_its_say_after_the_fork_has_left_memory() {
    let mut bench = Bench::synced(14);
    bench.fork("b", "a1", 5_000);
    bench.fork("c", "a1", 5_000);
    bench.change(1..14, |script| script.dissent = Some("b2".into()));
    for height in (20..4_900).step_by(20) {
        bench.reach(0..1, &format!("b{}", height + 10));
        bench.reach(1..14, &format!("c{height}"));
        bench.wait(6);
        assert!(!bench.machine.providers()[1].overruled, "barred at {height}");
    }
}

#[test]
fn providers_that_are_always_slow_keep_their_vote_against_an_invalid_block() {
    let mut bench = Bench::synced(3);
    for tip in ["a2", "a3", "a4", "a5"] {
        bench.reach(0..1, tip);
        bench.wait(4);
        bench.reach(1..3, tip);
    }
    bench.reach(0..1, "a6");
    for _ in 0..12 {
        assert_eq!(bench.shows(), Ok("a5"));
        bench.wait(1);
    }
    bench.change(1..3, |script| script.dissent = Some("a6".into()));
    bench.fork("b", "a5", 2);
    bench.reach(0..1, "b7");
    assert_eq!(bench.shows(), Ok("a5"));
}

#[test]
fn a_dissent_from_a_deep_block_makes_no_ledger_go_back_while_it_is_unsettled() {
    for (liars, gone) in [(8, 0), (1, 11)] {
        let mut bench = Bench::synced(14);
        bench.fork("b", "a1", 90);
        bench.reach(0..14, "b91");
        bench.change(14 - gone..14, |script| script.mute = true);
        bench.wait(100);
        bench.change(0..liars, |it| (it.tip, it.dissent) = ("a1".into(), Some("b2".into())));
        for _ in 0..15 {
            assert_eq!(bench.machine.stats().applied_height, 91, "with {liars} liars");
            bench.wait(1);
        }
    }
}

#[test]
fn an_orphan_above_the_disputed_block_does_not_keep_frozen_providers_current() {
    for (frozen, tip) in [(1, "b40"), (2, "b300")] {
        let mut bench = Bench::synced(4);
        bench.fork("b", "a1", 300);
        bench.fork("orphan", "b2", 1);
        bench.change(0..frozen, |script| script.lacks = Some("b2".into()));
        bench.reach(frozen..4, "orphan3");
        bench.reach(frozen..4, tip);
        bench.wait(60);
        assert_eq!((bench.shows(), bench.standing(0)), (Ok(tip), Standing::Behind));
    }
}

#[test]
fn dissents_from_a_later_block_do_not_revive_an_overruled_one() {
    let mut bench = Bench::synced(6);
    bench.change(0..1, |script| script.lacks = Some("a2".into()));
    bench.reach(1..6, "a10");
    bench.wait(30);
    bench.change(1..3, |script| script.dissent = Some("a11".into()));
    for (tip, shown) in [("a11", Ok("a10")), ("a12", Ok("a10")), ("a13", CONFLICT)] {
        bench.reach(3..6, tip);
        bench.wait(30);
        assert_eq!((bench.shows(), bench.standing(0)), (shown, Standing::Behind), "{tip}");
    }
}
