//! No timer, blame or earlier defeat takes an honest provider's vote against an invalid block.

use kestrel_protocol::{Reason, Standing};

use crate::bench::Bench;

const CONFLICT: Result<&str, Reason> = Err(Reason::DisputedBranch);

#[track_caller]
fn assert_stays(bench: &mut Bench, seconds: u64, shown: Result<&str, Reason>) {
    for second in 0..seconds {
        assert_eq!(bench.shows(), shown, "after {second} s");
        bench.wait(1);
    }
}

#[test]
fn providers_that_were_outvoted_one_by_one_still_hold_back_a_lead_of_one() {
    let mut bench = Bench::synced(3);
    for (stalled, tip, next, later) in [(0, "a1", "a2", "a7"), (1, "a7", "a8", "a13")] {
        bench.change(stalled..stalled + 1, |it| {
            (it.tip, it.dissent) = (tip.into(), Some(next.into()))
        });
        (0..3).filter(|it| *it != stalled).for_each(|it| bench.reach(it..it + 1, later));
        bench.change(0..3, |script| (script.tip, script.dissent) = (later.into(), None));
    }
    bench.change(0..2, |script| script.dissent = Some("a14".into()));
    bench.reach(2..3, "a14");
    assert_stays(&mut bench, 120, Ok("a13"));
    assert_eq!(bench.machine.stats().applied_height, 13);
}

/// Their statements name no dissent if they never saw the block, put it off as too far ahead of
/// their clocks, or have no room left in their lists.
#[test]
fn providers_that_dissent_only_when_asked_keep_their_votes() {
    for (tip, shown) in [("a2", Ok("a1")), ("a9", Err(Reason::AwaitingProviders))] {
        let mut bench = Bench::synced(5);
        bench.reach(0..1, tip);
        assert_stays(&mut bench, 120, shown);
    }
}

#[test]
fn providers_that_are_heard_and_cannot_be_asked_keep_their_votes() {
    let mut bench = Bench::synced(5);
    bench.change(1..5, |script| script.refuses = true);
    bench.reach(0..1, "a2");
    assert_stays(&mut bench, 120, Ok("a1"));
    assert_eq!(bench.standing(1), Standing::Late);
}

#[test]
fn liars_that_only_withhold_their_votes_are_barred_like_dissenters() {
    for refuses in [false, true] {
        let mut bench = Bench::synced(14);
        bench.fork("b", "a1", 110);
        bench.change(1..14, |script| script.refuses = refuses);
        bench.reach(0..1, "b102");
        assert_stays(&mut bench, 60, Err(Reason::AwaitingProviders));
        bench.reach(0..1, "b103");
        assert_eq!(bench.shows(), Ok("b103"));
    }
}

#[test]
fn providers_that_came_back_unnoticed_are_asked_before_a_minoritys_block_is_shown() {
    let mut bench = Bench::synced(5);
    bench.change(1..5, |script| (script.mute, script.is_unrelayed) = (true, true));
    bench.wait(100);
    bench.change(1..5, |script| script.mute = false);
    bench.reach(0..1, "a2");
    assert_stays(&mut bench, 60, Ok("a1"));
}

#[test]
fn repaired_providers_hold_a_block_back_while_they_are_still_blamed() {
    for (tip, dissent, shown) in [("a3", None, Ok("a2")), ("a9", Some("a3"), CONFLICT)] {
        let mut bench = Bench::synced(5);
        bench.change(1..5, |script| (script.tip, script.wrong_ledger) = ("a2".into(), true));
        bench.reach(0..1, "a2");
        // A false statement from the very instant at which a round opens may count as its answer.
        bench.wait(1);
        bench.change(1..5, |it| (it.wrong_ledger, it.dissent) = (false, dissent.map(Into::into)));
        bench.reach(0..1, tip);
        assert_stays(&mut bench, 30, shown);
        assert_eq!(bench.standing(1), Standing::Blamed);
    }
}

#[test]
fn blamed_providers_carry_no_block() {
    let mut bench = Bench::synced(5);
    bench.change(0..3, |script| script.wrong_ledger = true);
    assert_eq!(bench.standing(0), Standing::Blamed);
    bench.change(0..4, |script| (script.tip, script.wrong_ledger) = ("a2".into(), false));
    assert_stays(&mut bench, 30, Ok("a1"));
}

#[test]
fn a_tie_of_backers_and_dissenters_is_a_conflict() {
    for (roster, each) in [(2, 1), (14, 7), (14, 3)] {
        let mut bench = Bench::synced(roster);
        bench.change(2 * each..roster, |script| script.mute = true);
        bench.wait(60);
        bench.change(0..each, |script| script.dissent = Some("a2".into()));
        bench.reach(each..2 * each, "a12");
        assert_stays(&mut bench, 60, CONFLICT);
    }
}

#[test]
fn dissenters_that_are_most_of_those_in_reach_are_not_overruled() {
    let mut bench = Bench::synced(14);
    bench.change(5..14, |script| script.mute = true);
    bench.wait(60);
    bench.change(1..5, |script| script.dissent = Some("a2".into()));
    bench.reach(0..1, "a12");
    assert_stays(&mut bench, 60, CONFLICT);
}

#[test]
fn a_majority_that_was_barred_in_an_outage_has_a_say_again_once_it_has_caught_up() {
    let mut bench = Bench::synced(3);
    bench.fork("b", "a1", 120);
    bench.change(1..3, |script| script.dissent = Some("b2".into()));
    bench.reach(0..1, "b102");
    bench.wait(600);
    bench.reach(0..1, "b110");
    bench.wait(25);
    assert_eq!((bench.shows(), bench.machine.providers()[1].overruled), (Ok("b110"), true));
    bench
        .change(1..3, |script| (script.tip, script.dissent) = ("b110".into(), Some("b111".into())));
    bench.reach(0..1, "b112");
    assert_stays(&mut bench, 120, Ok("b110"));

    // Once miners build on their side too, they hold back a long lead.
    bench.fork("c", "b110", 1);
    bench.reach(1..3, "c111");
    bench.reach(0..1, "b120");
    assert_stays(&mut bench, 120, CONFLICT);
}

#[test]
fn silent_providers_do_not_vote_for_the_block_at_which_the_ledger_stood_at_the_start() {
    let mut bench = Bench::synced(5);
    bench.reach(0..2, "a3");
    assert_eq!((bench.shows(), bench.machine.stats().applied_height), (Ok("a1"), 3));
    bench.providers[4].mute = true;
    bench.resume();
    for _ in 0..30 {
        bench.wait(1);
        assert_ne!(bench.shows(), Ok("a3"));
    }
}

/// `a2` stands for an invalid block. `journal/bugs/K11.md` says why no node can do this.
#[test]
#[should_panic(expected = "open bug K11")]
fn backers_that_outnumber_the_honest_get_no_invalid_block_shown() {
    let mut bench = Bench::synced(3);
    bench.change(0..1, |script| script.dissent = Some("a2".into()));
    bench.reach(1..3, "a4");
    assert_ne!(bench.shows(), Ok("a4"), "open bug K11");
}

/// The limit of `journal/bugs/K13.md`. The silent providers are honest, and the blocks are invalid.
#[test]
fn a_block_that_only_silent_providers_oppose_is_shown_as_uncertified_until_one_speaks() {
    for (tip, afterwards) in [("a2", Ok("a1")), ("a4", CONFLICT)] {
        let mut bench = Bench::synced(3);
        bench.heartbeat = kestrel_protocol::limits::HEARTBEAT / 2;
        bench.change(1..3, |script| script.mute = true);
        bench.reach(0..1, tip);
        crate::outages::assert_never_shows(&mut bench, tip, 10);
        bench.wait(10);
        assert_eq!(bench.shows(), Ok(tip));
        assert_eq!(bench.status.unwrap().certified, Some(bench.block("a1").id()));
        bench.change(1..2, |it| (it.mute, it.dissent) = (false, Some("a2".into())));
        bench.wait(45);
        assert_eq!(bench.shows(), afterwards);
    }
}

#[test]
fn a_roster_that_the_roster_key_has_cut_certifies_only_what_most_of_the_approved_back() {
    for (backers, certified) in [(3, "a1"), (4, "a1"), (5, "a9")] {
        let mut bench = Bench::synced(5);
        let rules = kestrel_protocol::Rules { approved: 9, ..bench.blocks.rules(5) };
        bench.machine.change_roster(rules.into(), Default::default());
        bench.wait(12);
        bench.change(backers..5, |script| script.dissent = Some("a2".into()));
        bench.reach(0..backers, "a9");
        bench.wait(30);
        assert_eq!(bench.shows(), Ok("a9"));
        assert_eq!(bench.status.unwrap().certified, Some(bench.block(certified).id()), "{backers}");
    }
}
