//! The protocol's rules, one to a test, with the cross-check's votes and blame in this file.
//! `kestrel lab faults` tests them in combination.

mod age;
mod annexes;
mod bench;
mod bursts;
mod call_line;
mod calls;
mod changing_splits;
mod crowds;
mod deep_forks;
mod disputes;
mod dissent;
mod downtime;
mod false_dissents;
mod gate;
mod joining;
mod late_words;
mod long_answers;
mod monitors;
mod monitors_roots;
mod noes;
mod notes;
mod outages;
mod pauses;
mod polls;
mod proven;
mod provider;
mod reach;
mod recovery;
mod rivals;
mod rounds;
mod serving;
mod shares;
mod signing;
mod splits;
mod stale_minority;
mod stocking;
mod swarm;
mod turns;
#[allow(dead_code, reason = "the other binary reads the rest")]
mod udp;
mod votes;
mod world;

/// `by_datagram.rs` runs the cross-check's tests once more, with UDP.
const HAS_UDP: bool = false;

use std::sync::Arc;

use bench::Bench;
use kestrel_protocol::{Message, Reason, RollbackCause, Standing};

#[test]
fn a_block_is_shown_once_most_providers_have_reached_it() {
    let mut bench = Bench::synced(5);
    bench.reach(0..2, "a2");
    assert_eq!(bench.shows(), Ok("a1"));
    bench.reach(2..3, "a2");
    assert_eq!(bench.shows(), Ok("a2"));
}

#[test]
fn thirteen_laggards_hold_a_node_back_for_a_bounded_time() {
    let mut bench = Bench::synced(14);
    bench.reach(0..1, "a3");
    assert_eq!(bench.shows(), Ok("a1"));
    bench.reach(0..1, "a4");
    assert_eq!(bench.shows(), Err(Reason::AwaitingProviders));
    bench.waive(1..14);
    bench.wait(16);
    assert_eq!((bench.shows(), bench.standing(1)), (Ok("a4"), Standing::Behind));
    bench.reach(1..14, "a4");
    assert_eq!(bench.standing(1), Standing::Current);
}

#[test]
fn a_burst_of_blocks_longer_than_two_batches_of_headers_is_followed_to_its_end() {
    let blocks = 2 * kestrel_protocol::limits::MAX_HEADERS as u32 + 1;
    let tip = format!("b{}", 1 + blocks);
    let mut bench = Bench::synced(3);
    bench.fork("b", "a1", blocks);
    bench.reach(0..3, &tip);
    bench.wait(60);
    assert_eq!((bench.shows(), &bench.rollbacks[..]), (Ok(&*tip), &[][..]));
}

#[test]
fn one_agreeing_provider_settles_a_ledger_hash_even_if_it_comes_last() {
    let mut bench = Bench::synced(14);
    bench.change(1..14, |script| (script.tip, script.wrong_ledger) = ("a2".into(), true));
    assert_eq!((bench.shows(), bench.standing(1)), (Ok("a1"), Standing::Current));
    bench.reach(0..1, "a2");
    assert_eq!((bench.shows(), bench.standing(1)), (Ok("a2"), Standing::Blamed));
    assert_eq!(bench.rollbacks, []);
}

#[test]
fn a_ledger_hash_that_nobody_shares_is_a_conflict_with_one_revalidation() {
    let mut bench = Bench::synced(3);
    bench.change(0..3, |script| (script.tip, script.wrong_ledger) = ("a2".into(), true));
    bench.reach(0..3, "a5");
    bench.wait(60);
    assert_eq!(bench.shows(), Err(Reason::LedgerMismatch));
    assert_eq!(bench.rollbacks, [RollbackCause::Revalidation]);
    bench.change(0..1, |script| script.wrong_ledger = false);
    assert_eq!(bench.shows(), Ok("a5"));
}

#[test]
fn revalidation_mends_a_corrupt_ledger_and_blames_nobody() {
    let mut bench = Bench::synced(3);
    bench.corrupt = true;
    bench.reach(0..3, "a2");
    bench.wait(1);
    assert_eq!(bench.shows(), Ok("a2"));
    assert_eq!(bench.rollbacks, [RollbackCause::Revalidation]);
    assert!(bench.machine.providers().iter().all(|provider| provider.blame.is_none()));
}

#[test]
fn bad_contents_convict_their_sender_and_cause_no_rollback() {
    let mut bench = Bench::synced(3);
    bench.change(0..2, |script| (script.tip, script.bad_bundles) = ("a2".into(), true));
    assert_eq!([bench.standing(0), bench.standing(1)], [Standing::Blamed; 2]);
    bench.reach(2..3, "a2");
    assert_eq!((bench.shows(), &bench.rollbacks[..]), (Ok("a2"), &[][..]));
}

#[test]
fn a_repaired_provider_is_used_again() {
    let mut bench = Bench::synced(1);
    bench.change(0..1, |script| (script.tip, script.bad_bundles) = ("a2".into(), true));
    assert_eq!(bench.shows(), Err(Reason::NoCurrentProvider));
    bench.change(0..1, |script| script.bad_bundles = false);
    bench.wait(40);
    assert_eq!(bench.shows(), Ok("a2"));
}

#[test]
fn a_provider_that_lied_for_long_counts_again_after_ten_minutes_of_being_right() {
    let mut bench = Bench::synced(2);
    bench.change(0..1, |script| script.wrong_ledger = true);
    bench.wait(1_000);
    assert_eq!(bench.standing(0), Standing::Blamed);
    bench.change(0..1, |script| script.wrong_ledger = false);
    bench.wait(600);
    assert_eq!(bench.standing(0), Standing::Current);
}

#[test]
fn a_restart_keeps_a_blame_for_its_term_and_a_clock_that_is_set_back_revives_none() {
    for (wait_s, clock_error_s, standing) in
        [(0, 0, Standing::Blamed), (700, -7_000, Standing::Current)]
    {
        let mut bench = Bench::synced(3);
        bench.change(0..1, |script| script.wrong_ledger = true);
        bench.records.blame.extend(bench.machine.providers().remove(0).blame);
        bench.change(0..1, |script| script.wrong_ledger = false);
        bench.wait(wait_s);
        bench.clock_error_s = clock_error_s;
        bench.resume();
        bench.wait(1);
        assert_eq!((bench.records.blame.len(), bench.standing(0)), (1, standing));
    }
}

#[test]
fn the_most_work_wins_and_a_fork_is_no_lie() {
    let mut bench = Bench::synced(3);
    bench.fork("b", "a1", 7);
    bench.reach(0..3, "a7");
    bench.reach(0..2, "b8");
    assert_eq!(bench.shows(), Ok("b8"));
    assert_eq!(bench.rollbacks, [RollbackCause::Reorganisation]);
    bench.wait(30);
    assert_eq!(bench.standing(2), Standing::Behind);
}

#[test]
fn an_unsigned_heavier_branch_does_not_hide_that_the_providers_have_moved_on() {
    let far = Err(Reason::CatchingUp);
    for (fork, count, dissent, shown) in [
        ("a1", 5, None, far),
        ("a3", 3, None, far),
        ("a4", 2, None, far),
        ("a3", 3, Some("b4"), far),
        ("a5", 1, None, Ok("b6")),
    ] {
        let mut bench = Bench::synced(3);
        bench.reach(0..3, "a5");
        bench.announce(0, "a7");
        assert_eq!(bench.shows(), Ok("a5"));
        bench.fork("b", fork, count);
        bench.change(2..3, |script| script.dissent = dissent.map(Into::into));
        bench.reach(0..if dissent.is_some() { 2 } else { 3 }, "b6");
        assert_eq!(bench.shows(), shown, "from {fork}, with a dissent from {dissent:?}");
    }
}

#[test]
fn a_tie_goes_to_the_tip_that_most_providers_signed() {
    let mut bench = Bench::synced(5);
    bench.fork("b", "a1", 1);
    bench.reach(0..2, "a2");
    bench.reach(2..5, "b2");
    assert_eq!(bench.shows(), Ok("b2"));
}

#[test]
fn a_provider_on_a_deep_fork_of_equal_work_keeps_its_say() {
    let mut bench = Bench::synced(3);
    bench.fork("b", "a1", 4);
    bench.reach(0..2, "a5");
    bench.reach(2..3, "b5");
    // Long enough to be behind, and then to be late.
    for _ in 0..2 {
        bench.wait(30);
        assert_eq!((bench.shows(), bench.standing(2)), (Ok("a5"), Standing::Current));
    }
}

#[test]
fn providers_that_are_replaying_count_against_a_minority() {
    let mut bench = Bench::new(7);
    bench.providers[..2].iter_mut().for_each(|script| script.replaying = true);
    bench.wait(60);
    bench.reach(4..7, "a2");
    assert_eq!((bench.shows(), bench.standing(0)), (Ok("a1"), Standing::Current));
}

#[test]
fn thirteen_providers_that_replay_for_ever_hold_no_node_back() {
    let mut bench = Bench::new(14);
    bench.providers[1..].iter_mut().for_each(|script| script.replaying = true);
    bench.wait(1);
    assert_eq!(bench.shows(), Ok("a1"));
    bench.reach(0..14, "a5");
    assert_eq!(bench.shows(), Ok("a5"));
    assert!(bench.machine.providers().iter().all(|provider| provider.blame.is_none()));
}

#[test]
fn a_block_that_nobody_has_replayed_is_not_shown() {
    let mut bench = Bench::synced(3);
    bench.change(0..3, |script| (script.tip, script.replaying) = ("a2".into(), true));
    assert_eq!(bench.shows(), Ok("a1"));
    bench.wait(11);
    assert_eq!(bench.shows(), Err(Reason::AwaitingProviders));
    bench.change(0..1, |script| script.replaying = false);
    assert_eq!(bench.shows(), Ok("a2"));
}

#[test]
fn a_provider_that_replays_for_ever_only_delays_a_revalidation() {
    let mut bench = Bench::synced(2);
    bench.corrupt = true;
    bench.providers[1].replaying = true;
    bench.reach(0..2, "a2");
    bench.wait(44);
    assert_eq!(bench.rollbacks, []);
    bench.wait(2);
    assert_eq!(
        (bench.shows(), &bench.rollbacks[..]),
        (Ok("a2"), &[RollbackCause::Revalidation][..])
    );
}

#[test]
fn a_provider_that_replays_for_ever_does_not_keep_a_repaired_one_blamed() {
    let mut bench = Bench::synced(2);
    bench.change(0..1, |script| (script.tip, script.bad_bundles) = ("a2".into(), true));
    bench.change(1..2, |script| script.replaying = true);
    assert_eq!(bench.standing(0), Standing::Blamed);
    bench.change(0..1, |script| script.bad_bundles = false);
    bench.wait(20);
    assert_eq!(bench.standing(0), Standing::Current);
}

#[test]
fn a_provider_that_was_far_before_gets_time_to_dissent_from_new_blocks() {
    let mut bench = Bench::synced(3);
    bench.reach(2..3, "a5");
    bench.wait(14);
    bench.reach(2..3, "a9");
    bench.reach(0..2, "a5");
    bench.wait(14);
    assert_eq!(
        (bench.shows(), bench.standing(0)),
        (Err(Reason::AwaitingProviders), Standing::Current)
    );
    bench.change(0..2, |script| script.waives = true);
    bench.wait(2);
    assert_eq!((bench.shows(), bench.standing(0)), (Ok("a9"), Standing::Behind));
}

#[test]
fn providers_that_keep_their_distance_stay_behind_as_the_chain_grows() {
    let mut bench = Bench::synced(3);
    bench.waive(1..3);
    bench.reach(0..1, "a4");
    for height in 2..9 {
        bench.wait(20);
        let tip = format!("a{}", height + 3);
        bench.reach(0..1, &tip);
        bench.reach(1..3, &format!("a{height}"));
        assert_eq!(bench.shows(), Ok(&*tip));
    }
}

#[test]
fn a_node_whose_peers_give_it_nothing_returns_to_a_provider_as_soon_as_the_ration_must_be_over() {
    let mut bench = Bench::new(2);
    bench.providers[1].full = true;
    bench.wait(1);
    for tip in ["a2", "a3", "a4", "a5"] {
        bench.change(0..2, |script| (script.tip, script.rations) = (tip.into(), true));
        bench.wait(30);
        assert_ne!(bench.shows(), Ok(tip));
        bench.providers[1].rations = false;
        bench.wait(4);
        assert_eq!(bench.shows(), Ok(tip));
        bench.wait(30);
    }
}

#[test]
fn old_heartbeats_that_are_dripped_keep_nobody_fresh() {
    let mut bench = Bench::synced(1);
    let hoard: Vec<_> = (0..6).map(|_| Arc::new(bench.sign(0, None))).collect();
    bench.change(0..1, |script| script.mute = true);
    for statement in hoard {
        bench.relay(0, Message::Statements(vec![statement]));
        bench.wait(2);
    }
    assert!(bench.machine.providers()[0].heard_ms_ago >= Some(11_900));
    bench.wait(34);
    assert_eq!(bench.shows(), Err(Reason::NoProvider));
}

#[test]
fn a_forged_statement_is_not_believed() {
    let mut bench = Bench::synced(3);
    bench.reach(0..1, "a2");
    bench.providers[0].tip = "a2".into();
    let mut forged = bench.sign(0, None);
    forged.claim.provider = 1;
    bench.relay(0, Message::Statements(vec![Arc::new(forged)]));
    assert_eq!((bench.shows(), bench.machine.stats().peers_expelled), (Ok("a1"), 1));
}

#[test]
fn a_provider_that_passes_on_the_word_of_an_unpublished_one_is_kept() {
    let mut bench = Bench::synced(1);
    let unpublished = Bench::new(2).sign(1, None);
    bench.relay(0, Message::Statements(vec![Arc::new(unpublished)]));
    bench.reach(0..1, "a2");
    assert_eq!((bench.shows(), bench.machine.stats().peers_expelled), (Ok("a2"), 0));
}

#[test]
fn a_provider_that_has_just_fallen_behind_keeps_its_standing_but_its_word_does_not_count() {
    let mut bench = Bench::synced(3);
    bench.reach(0..2, "a9");
    bench.wait(2);
    assert_eq!((bench.shows(), bench.standing(2)), (Ok("a9"), Standing::Current));
    let reports = bench.machine.providers();
    let counts = Vec::from_iter(reports.iter().map(|it| (it.is_current, it.up_to_date)));
    assert_eq!(counts, [(true, true), (true, true), (false, false)]);
}
