//! A ledger that rests on run proofs, with a verifier that accepts anything.

use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::Run;
use kestrel_protocol::limits::PAST_HASHES;
use kestrel_protocol::*;
use proptest::prelude::*;

use crate::bench::{Bench, Script};
use crate::proven::{EVIDENCE, past};
use crate::provider::{MEMBER, Provider};
use crate::world::{Blocks, NETWORK, START, at, key, true_ledger};

const TIP: &str = "a640";
const PROVEN: Heights = Heights { from: 10, to: 600 };

/// A node at `a0` among 14 honest providers at [`TIP`]. It will take the [`PROVEN`] blocks by proof.
fn returning() -> Bench {
    let mut bench = Bench::starting_after(14, 640);
    bench.fork("a", "a20", 640);
    bench.providers.iter_mut().for_each(|script| script.tip = TIP.into());
    bench.ledger.heights = Some(PROVEN);
    bench
}

/// The same with a false proof of block `height`, which all but provider 0 back with their hashes.
fn deceived(height: u32) -> Bench {
    let mut bench = returning();
    bench.ledger.forged = Some(height);
    bench.providers[1..].iter_mut().for_each(|script| script.wrong_from = Some(height));
    bench
}

/// The same with true proofs, which all but provider 0 dispute, each at a block of its own.
fn slandered(change: impl Fn(&mut Script)) -> Bench {
    let mut bench = returning();
    for (script, number) in bench.providers[1..].iter_mut().zip(1..) {
        script.wrong_from = Some(45 * number);
        change(script);
    }
    bench
}

fn blamed(bench: &Bench) -> Vec<usize> {
    (0..14).filter(|&provider| bench.machine.providers()[provider].blame.is_some()).collect()
}

#[track_caller]
fn assert_recovered(bench: &Bench) {
    assert_eq!((bench.shows(), bench.false_statuses), (Ok(TIP), 0));
    assert_eq!(bench.rollbacks, [RollbackCause::Proofs]);
    assert_eq!(blamed(bench), Vec::from_iter(1..14));
}

#[test]
fn true_proofs_cost_no_question_when_every_provider_agrees() {
    let mut bench = returning();
    bench.wait(0);
    assert_eq!((bench.shows(), bench.past_hashes_asked, bench.ledger.rechecks), (Ok(TIP), 0, 0));
}

#[test]
fn one_honest_provider_exposes_a_false_proof_that_thirteen_back() {
    for height in [PROVEN.from, 11, 300, 599, PROVEN.to] {
        let mut bench = deceived(height);
        bench.wait(1);
        assert_recovered(&bench);
        assert_eq!(bench.ledger.rechecks, 1, "{height}");
    }
}

#[test]
fn a_false_proof_is_exposed_when_no_provider_backs_it() {
    let mut bench = returning();
    bench.ledger.forged = Some(300);
    bench.wait(1);
    assert_eq!((bench.shows(), bench.false_statuses, blamed(&bench)), (Ok(TIP), 0, vec![]));
    assert_eq!(bench.rollbacks, [RollbackCause::Proofs]);
}

#[test]
fn a_node_gives_up_proofs_that_nobody_agrees_with_though_no_provider_can_name_the_false_block() {
    let mut bench = returning();
    bench.ledger.forged = Some(300);
    bench.providers.iter_mut().for_each(|script| script.started_at = 400);
    bench.wait(1);
    assert_eq!((bench.shows(), bench.false_statuses, blamed(&bench)), (Ok(TIP), 0, vec![]));
    assert_eq!(bench.rollbacks, [RollbackCause::Proofs]);
}

#[test]
fn one_provider_that_cannot_name_the_false_block_wins_however_many_back_it() {
    for started_at in [400, PROVEN.to + 20] {
        for backers in [1, 7, 13] {
            let mut bench = deceived(300);
            for script in &mut bench.providers[..14 - backers] {
                (script.wrong_from, script.started_at) = (None, started_at);
            }
            bench.wait(1);
            assert_eq!((bench.shows(), bench.false_statuses), (Ok(TIP), 0));
            assert_eq!(blamed(&bench), Vec::from_iter(14 - backers..14));
        }
    }
}

#[test]
fn a_minority_that_says_it_cannot_name_a_block_causes_one_rollback() {
    let mut bench = returning();
    for script in &mut bench.providers[..6] {
        (script.wrong_from, script.started_at) = (Some(300), 400);
    }
    // Those that agree need not be the first to say so.
    for script in &mut bench.providers[7..] {
        (script.replaying, script.answer_takes) = (true, Duration::from_millis(300));
    }
    bench.wait(5);
    assert_eq!((bench.shows(), bench.rollbacks.len(), blamed(&bench).len()), (Ok(TIP), 1, 6));
}

#[test]
fn a_provider_on_a_fork_below_the_last_proof_is_asked_for_no_bundle() {
    let mut bench = returning();
    bench.fork("b", "a590", 30);
    bench.providers[3].tip = "b620".into();
    bench.wait(1);
    let asks_for_the_fork =
        |it: &&Message| matches!(it, Message::GetBundle { block, .. } if block.height == 591);
    assert_eq!((bench.shows(), bench.sent.iter().filter(asks_for_the_fork).count()), (Ok(TIP), 1));
}

#[test]
fn an_honest_provider_is_heard_wherever_its_tip_is() {
    let changes: [fn(&mut Script); 6] = [
        |script| script.tip = "a400".into(),
        |script| script.tip = "a610".into(),
        |script| script.tip = "a641".into(),
        |script| script.tip = "b640".into(),
        |script| script.tip = "c620".into(),
        |script| script.replaying = true,
    ];
    for change in changes {
        let mut bench = deceived(300);
        bench.fork("b", "a639", 1);
        bench.fork("c", "a595", 25);
        change(&mut bench.providers[0]);
        // It offers no blocks, so the node cannot wait until it has replayed that tip.
        bench.providers[0].rations = true;
        bench.wait(20);
        assert_eq!((bench.false_statuses, bench.rollbacks[0]), (0, RollbackCause::Proofs));
    }
}

#[test]
fn an_honest_provider_has_the_whole_deadline_to_answer() {
    let mut bench = deceived(300);
    (bench.providers[0].full, bench.providers[0].shuns_disputes) = (true, true);
    bench.wait(8);
    assert_eq!((bench.shows(), blamed(&bench)), (Err(Reason::AwaitingProviders), vec![]));
    bench.providers[0].shuns_disputes = false;
    bench.hang_up(0);
    bench.wait(1);
    assert_recovered(&bench);
}

#[test]
fn a_node_that_is_cut_off_in_a_dispute_does_not_take_that_for_a_forfeit() {
    let mut bench = deceived(300);
    bench.providers[0].shuns_disputes = true;
    bench.wait(1);
    bench.change(0..14, |script| script.mute = true);
    // Only a review could start the deadline, so a job that nothing awaits causes one each second.
    for _ in 0..14 {
        bench.wait(1);
        let (peer, heights) = (PeerId(0), Heights { from: 0, to: 0 });
        bench.give(Input::Done(Done::Past { peer, heights, blocks: Vec::new() }));
    }
    bench.change(0..14, |script| (script.mute, script.shuns_disputes) = (false, false));
    bench.wait(2);
    assert_eq!((bench.shows(), bench.false_statuses), (Err(Reason::AwaitingProviders), 0));
    bench.hang_up(0);
    bench.wait(1);
    assert_recovered(&bench);
}

#[test]
fn a_restart_forgets_neither_the_proofs_nor_that_they_are_unconfirmed() {
    let mut bench = deceived(300);
    bench.providers[0].shuns_disputes = true;
    bench.wait(2);
    bench.providers[0].shuns_disputes = false;
    bench.resume();
    bench.wait(1);
    assert_recovered(&bench);
}

#[test]
fn confirmed_proofs_give_the_last_verified_block_after_a_restart() {
    let mut bench = returning();
    bench.wait(1);
    bench.change(0..14, |script| script.mute = true);
    bench.resume();
    assert_eq!(bench.status.map(|it| (it.reason, it.block.height)), Some((Reason::Starting, 640)));
}

#[test]
fn an_honest_provider_that_returns_late_still_gets_its_dispute() {
    let mut bench = deceived(300);
    bench.providers[0].mute = true;
    bench.wait(100);
    assert!(bench.shows() == Ok(TIP) && bench.false_statuses > 0);
    bench.providers[0].mute = false;
    bench.wait(40);
    bench.false_statuses = 0;
    bench.wait(10);
    assert_recovered(&bench);
}

#[test]
fn a_provider_that_backed_a_false_proof_and_is_repaired_gets_its_dispute() {
    let mut bench = deceived(300);
    bench.providers[0].wrong_from = Some(300);
    bench.wait(30);
    bench.change(0..1, |script| script.wrong_from = None);
    bench.false_statuses = 0;
    bench.wait(1);
    assert_recovered(&bench);
}

#[test]
fn thirteen_liars_who_dispute_true_proofs_cost_one_block_each_for_good() {
    let mut bench = slandered(|_| ());
    bench.wait(0);
    assert_eq!((bench.shows(), bench.ledger.rechecks), (Ok(TIP), 13));
    assert_eq!((blamed(&bench), bench.past_hashes_asked <= 2 * 13), (Vec::from_iter(1..14), true));
    for height in 641..=645 {
        bench.reach(0..14, &format!("a{height}"));
        bench.wait(65);
        assert_eq!(bench.shows(), Ok(format!("a{height}").as_str()));
    }
    assert_eq!((bench.ledger.rechecks, bench.rollbacks.len()), (13, 0));
}

#[test]
fn a_convicted_provider_has_a_say_on_the_proofs_of_a_later_absence() {
    let mut bench = slandered(|_| ());
    bench.wait(1);
    bench.fork("a", "a660", 60);
    (bench.ledger.heights, bench.ledger.forged) = (Some(Heights { to: 700, ..PROVEN }), Some(690));
    for (script, provider) in bench.providers.iter_mut().zip(0..) {
        (script.tip, script.wrong_from) = ("a720".into(), Some(690).filter(|_| provider != 5));
    }
    bench.now += Duration::from_secs(80);
    bench.give(Input::Woke);
    bench.wait(1);
    assert_eq!((bench.shows(), bench.false_statuses), (Ok("a720"), 0));
}

/// Ledgers that go wrong below and above the proven blocks, so that no bundle convicts their provider.
const BESIDE_THE_PROOFS: [u32; 2] = [PROVEN.from - 5, PROVEN.to + 5];

/// A node hangs up on a provider that it blames, so the word of provider 0 must come through another.
fn pass_on_its_word(bench: &mut Bench) {
    let statement = bench.sign(0, None).into();
    bench.relay(1, Message::Statements(vec![statement]));
    bench.wait(1);
}

#[test]
fn a_provider_that_has_answered_is_not_asked_again_at_each_block() {
    for height in BESIDE_THE_PROOFS {
        let mut bench = returning();
        bench.providers[0].wrong_from = Some(height);
        for height in 641..=650 {
            bench.wait(65);
            bench.reach(0..14, &format!("a{height}"));
            pass_on_its_word(&mut bench);
        }
        assert_eq!((bench.shows(), blamed(&bench)), (Ok("a650"), vec![0]));
        assert_eq!(bench.past_hashes_asked, 1);
    }
}

#[test]
fn a_provider_that_has_lost_and_is_repaired_is_heard_at_once() {
    let repairs: [fn(&mut Script); 2] =
        [|script| script.rewinds += 1, |script| script.restarts += 1];
    for repair in repairs {
        let mut bench = deceived(300);
        bench.providers[0].wrong_from = Some(5);
        bench.wait(100);
        assert_eq!((blamed(&bench), bench.rollbacks.len()), (vec![0], 0));
        bench.providers[0].wrong_from = None;
        bench.change(0..1, repair);
        pass_on_its_word(&mut bench);
        assert_eq!(bench.rollbacks, [RollbackCause::Proofs]);
        bench.false_statuses = 0;
        bench.wait(100);
        assert_eq!((bench.shows(), bench.false_statuses), (Ok(TIP), 0));
    }
}

#[test]
fn a_provider_that_is_repaired_while_its_answer_is_on_the_way_is_asked_again() {
    let mut bench = deceived(300);
    bench.providers[0].mute = true;
    bench.wait(100);
    let provider = &mut bench.providers[0];
    (provider.mute, provider.shuns_disputes) = (false, true);
    bench.wait(40);
    bench.change(0..1, |script| (script.shuns_disputes, script.rewinds) = (false, 1));
    let (asked, tip) = (Heights { from: PROVEN.from - 1, ..PROVEN }, bench.block(TIP));
    let old = PastHashes::new(0, &past(&tip, asked, Some(5))).unwrap();
    let signed = Some(Box::new(old.sign(&NETWORK, &key(0))));
    bench.relay(0, Message::PastHashes { asked, signed });
    assert_eq!(bench.rollbacks, []);
    bench.reach(0..14, "a641");
    pass_on_its_word(&mut bench);
    assert_eq!(bench.rollbacks, [RollbackCause::Proofs]);
}

#[test]
fn a_provider_that_lost_on_a_fork_is_heard_once_it_has_left_that() {
    let mut bench = deceived(598);
    bench.fork("b", "a590", 30);
    bench.providers[0].tip = "b620".into();
    bench.wait(100);
    assert_eq!((bench.past_hashes_asked > 0, bench.rollbacks.len()), (true, 0));
    bench.change(0..1, |script| (script.tip, script.rewinds) = (TIP.into(), 1));
    bench.wait(1);
    assert_eq!(bench.rollbacks, [RollbackCause::Proofs]);
}

#[test]
fn a_provider_that_has_forfeited_is_asked_again_at_its_next_block() {
    let mut bench = deceived(300);
    bench.providers[0].shuns_disputes = true;
    return_late(&mut bench);
    bench.wait(300);
    bench.change(0..1, |script| script.shuns_disputes = false);
    bench.wait(60);
    assert_eq!(bench.rollbacks, []);
    bench.reach(0..14, "a641");
    pass_on_its_word(&mut bench);
    assert_eq!(bench.rollbacks, [RollbackCause::Proofs]);
}

#[test]
fn an_answer_about_earlier_proofs_does_not_count_for_later_ones() {
    let mut bench = returning();
    bench.providers[0].replaying = true;
    bench.wait(1);
    assert_eq!((bench.shows(), bench.past_hashes_asked), (Ok(TIP), 1));
    bench.fork("a", "a660", 60);
    (bench.ledger.heights, bench.ledger.forged) = (Some(Heights { to: 700, ..PROVEN }), Some(690));
    for (script, provider) in bench.providers.iter_mut().zip(0..) {
        (script.tip, script.wrong_from) = ("a720".into(), Some(690).filter(|_| provider != 0));
    }
    (bench.providers[0].replaying, bench.providers[0].mute) = (false, true);
    bench.now += Duration::from_secs(80);
    bench.give(Input::Woke);
    bench.wait(100);
    bench.providers[0].mute = false;
    bench.wait(60);
    assert_eq!(bench.rollbacks, [RollbackCause::Proofs]);
}

#[test]
fn a_lie_about_a_plain_block_costs_no_bundle() {
    for height in [5, PROVEN.to + 1] {
        let mut bench = slandered(|script| script.wrong_from = Some(height));
        bench.wait(0);
        assert_eq!((bench.shows(), bench.ledger.rechecks, blamed(&bench).len()), (Ok(TIP), 0, 13));
    }
}

#[test]
fn bytes_that_are_no_bundle_lose_a_dispute_at_once() {
    let mut bench = slandered(|script| (script.rations, script.bad_bundles) = (true, true));
    bench.wait(0);
    assert_eq!((bench.shows(), bench.ledger.rechecks, blamed(&bench).len()), (Ok(TIP), 13, 13));
}

#[test]
fn silent_disputers_all_forfeit_at_one_deadline() {
    let mut bench = slandered(|script| script.shuns_disputes = true);
    bench.wait(9);
    assert_eq!((bench.shows(), blamed(&bench)), (Err(Reason::AwaitingProviders), vec![]));
    bench.wait(1);
    assert_eq!((bench.shows(), blamed(&bench).len(), bench.rollbacks.len()), (Ok(TIP), 13, 1));
    // Their next disputes hold nothing up.
    bench.reach(0..14, "a641");
    for _ in 0..200 {
        bench.wait(1);
        assert_eq!(bench.shows(), Ok("a641"));
    }
}

#[test]
fn bystanders_that_ignore_the_nodes_nonce_do_not_prolong_a_dispute() {
    for honest in [0, 7, 12] {
        let mut bench = returning();
        (bench.providers[1].wrong_from, bench.providers[1].shuns_disputes) = (Some(300), true);
        bench.wait(1);
        for (provider, script) in bench.providers.iter_mut().enumerate() {
            script.mute = provider != honest;
        }
        bench.wait(8);
        assert_eq!(bench.shows(), Err(Reason::AwaitingProviders));
        bench.wait(1);
        assert_eq!(bench.shows(), Err(Reason::CatchingUp), "{honest}");
        assert_eq!(bench.rollbacks, [RollbackCause::Proofs]);
    }
}

#[test]
fn liars_that_speak_up_in_turn_hold_a_node_for_two_deadlines_at_most() {
    let mut bench = slandered(|script| script.shuns_disputes = true);
    for (script, number) in bench.providers[8..].iter_mut().zip(1..) {
        script.dial_takes = Duration::from_millis(1_250 * number);
    }
    bench.providers[2..8].iter_mut().for_each(|script| script.wrong_from = None);
    bench.providers[13].mute = true;
    bench.wait(15);
    bench.providers[13].mute = false;
    bench.wait(3);
    for _ in 0..60 {
        bench.wait(1);
        assert_eq!(bench.shows(), Ok(TIP));
    }
    assert!(blamed(&bench).contains(&13));
}

#[test]
fn a_node_that_cannot_read_its_own_past_goes_back_and_blames_nobody_for_that() {
    let mut bench = deceived(300);
    bench.ledger.is_unreadable = true;
    bench.wait(1);
    assert_recovered(&bench);
}

#[test]
fn evidence_ends_proofs_for_a_node_that_was_not_deceived_and_survives_a_restart() {
    let announcement = Message::HasFalseProof { version: Run::VERSION };
    let mut bench = returning();
    bench.wait(1);
    bench.providers[0].evidence = Some(Bytes::from_static(b"rumour"));
    bench.providers[1].evidence = Some(EVIDENCE);
    bench.relay(1, Message::HasFalseProof { version: Run::VERSION + 1 });
    bench.relay(0, announcement.clone());
    assert_eq!((bench.rollbacks.len(), bench.machine.stats().peers_expelled), (0, 1));
    assert!(!bench.sent.contains(&announcement));

    bench.relay(1, announcement.clone());
    bench.wait(2);
    assert_eq!((bench.shows(), &bench.rollbacks[..]), (Ok(TIP), &[RollbackCause::Proofs][..]));
    for _ in 0..2 {
        assert!(std::mem::take(&mut bench.sent).contains(&announcement));
        bench.relay(2, Message::GetFalseProof);
        assert!(bench.sent.contains(&Message::FalseProof(EVIDENCE)));
        bench.sent.clear();
        bench.resume();
    }
}

#[test]
fn evidence_is_taken_from_a_provider_that_the_node_only_visits() {
    let mut bench = returning();
    (bench.providers[13].full, bench.providers[13].evidence) = (true, Some(EVIDENCE));
    bench.wait(1);
    bench.relay(13, Message::HasFalseProof { version: Run::VERSION });
    assert_eq!(bench.rollbacks, [RollbackCause::Proofs]);
}

#[test]
fn agreeing_with_blocks_that_are_undone_does_not_count_for_the_proofs_that_replace_them() {
    let mut bench = returning();
    bench.ledger.heights = Some(Heights { from: 10, to: 500 });
    bench.wait(1);
    assert_eq!(bench.shows(), Ok(TIP));
    bench.providers[0].shuns_disputes = true;
    bench
        .change(1..14, |it| (it.tip, it.wrong_from, it.rations) = ("a641".into(), Some(550), true));
    // The store falls back to a snapshot above the proofs, and the blocks come again by a false one.
    let proven = bench.ledger.proven(&bench.block("a510"));
    (bench.ledger.heights, bench.ledger.forged) = (Some(PROVEN), Some(550));
    bench.fall_back_with("a510", proven);
    bench.change(1..14, |script| script.rations = false);
    bench.wait(3);
    assert_eq!(bench.shows(), Err(Reason::AwaitingProviders));
}

#[test]
fn an_honest_provider_that_cannot_answer_its_dispute_in_time_still_wins() {
    let mut bench = deceived(300);
    bench.providers[0].shuns_disputes = true;
    bench.wait(11);
    assert_recovered(&bench);
}

#[test]
fn a_provider_that_is_still_blamed_for_an_old_fault_exposes_a_false_proof() {
    let mut bench = deceived(300);
    bench.providers.iter_mut().for_each(|script| script.tip = "a5".into());
    bench.providers[0].wrong_ledger = true;
    bench.wait(1);
    assert_eq!(bench.standing(0), Standing::Blamed);
    bench.providers.iter_mut().for_each(|it| (it.tip, it.wrong_ledger) = (TIP.into(), false));
    bench.now += Duration::from_secs(10);
    bench.give(Input::Woke);
    // Its blame must lapse before any provider is current.
    bench.wait(60);
    assert_eq!((bench.shows(), bench.false_statuses), (Ok(TIP), 0));
}

#[test]
fn one_liar_sends_a_node_back_no_further_than_the_last_block_that_it_showed() {
    let mut bench = returning();
    bench.wait(1);
    bench.fork("a", "a660", 60);
    bench.ledger.heights = Some(Heights { to: 700, ..PROVEN });
    bench.providers.iter_mut().for_each(|script| script.tip = "a720".into());
    (bench.providers[0].wrong_from, bench.providers[0].started_at) = (Some(20), 710);
    bench.now += Duration::from_secs(80);
    bench.give(Input::Woke);
    bench.wait(100);
    assert_eq!((bench.shows(), &bench.rollbacks[..]), (Ok("a720"), &[RollbackCause::Proofs][..]));
    assert_eq!(bench.machine.stats().blocks_applied, 720 + 80);
}

#[test]
fn one_liar_undoes_no_shown_block_after_an_absence_longer_than_the_headers_in_memory() {
    let mut bench = returning();
    bench.wait(1);
    bench.fork("a", "a660", 4_360);
    bench.ledger.heights = Some(Heights { to: 5_000, ..PROVEN });
    bench.providers.iter_mut().for_each(|script| script.tip = "a5020".into());
    (bench.providers[0].wrong_from, bench.providers[0].started_at) = (Some(20), 5_010);
    bench.now += Duration::from_secs(4_380);
    bench.give(Input::Woke);
    bench.wait(100);
    assert_eq!((bench.shows(), &bench.rollbacks[..]), (Ok("a5020"), &[RollbackCause::Proofs][..]));
    assert_eq!(bench.machine.stats().blocks_applied, 5_020 + 4_380);
}

/// `journal/bugs/N30.md` says why no node can do this.
#[test]
#[should_panic(expected = "open bug N30")]
fn one_liar_cannot_turn_proofs_off() {
    let mut bench = returning();
    (bench.providers[0].wrong_from, bench.providers[0].started_at) = (Some(300), 400);
    bench.wait(1);
    assert_eq!(bench.rollbacks, [], "open bug N30");
}

/// Provider 0 is first heard long after the node has shown the proven blocks.
fn return_late(bench: &mut Bench) {
    bench.providers[0].mute = true;
    bench.wait(100);
    assert_eq!(bench.shows(), Ok(TIP));
    bench.providers[0].mute = false;
    bench.wait(60);
}

#[test]
fn an_honest_provider_that_returns_late_and_cannot_name_the_false_block_still_wins() {
    let changes: [fn(&mut Script); 2] =
        [|script| script.started_at = PROVEN.to, |script| script.started_at = PROVEN.to + 20];
    for change in changes {
        for height in [PROVEN.from, 300, 344, 345, PROVEN.to] {
            let mut bench = deceived(height);
            change(&mut bench.providers[0]);
            return_late(&mut bench);
            bench.false_statuses = 0;
            bench.wait(60);
            assert_recovered(&bench);
        }
    }
}

#[test]
fn a_late_liar_that_cannot_name_a_block_costs_no_bundle_and_stops_nothing() {
    let mut bench = returning();
    let liar = &mut bench.providers[0];
    (liar.wrong_from, liar.started_at) = (Some(300), 400);
    liar.answer_takes = Duration::from_millis(200);
    return_late(&mut bench);
    for height in 641..=650 {
        let tip = format!("a{height}");
        bench.reach(0..14, &tip);
        for _ in 0..30 {
            bench.wait(1);
            assert_eq!(bench.shows(), Ok(&*tip));
        }
    }
    assert_eq!((bench.ledger.rechecks, bench.rollbacks.len()), (0, 0));
    assert_eq!(blamed(&bench), [0]);
}

#[test]
fn an_honest_provider_that_returns_late_and_is_slow_with_its_hashes_still_wins() {
    for height in [PROVEN.from, 300, 344, 345, PROVEN.to] {
        let mut bench = deceived(height);
        bench.providers[0].shuns_disputes = true;
        return_late(&mut bench);
        bench.providers[0].shuns_disputes = false;
        bench.hang_up(0);
        bench.wait(60);
        assert_eq!((bench.shows(), &bench.rollbacks[..]), (Ok(TIP), &[RollbackCause::Proofs][..]));
    }
}

#[test]
fn a_pruned_provider_exposes_a_false_proof_with_the_bundle_of_any_other() {
    for is_late in [false, true] {
        let mut bench = deceived(300);
        bench.providers[..13].iter_mut().for_each(|script| script.pruned_below = 501);
        is_late.then(|| return_late(&mut bench));
        bench.wait(60);
        assert_eq!(
            (bench.ledger.rechecks, &bench.rollbacks[..]),
            (1, &[RollbackCause::Proofs][..])
        );
        assert!(is_late || bench.false_statuses == 0);
    }
}

#[test]
fn a_pruned_provider_wins_if_the_backers_withhold_the_block_or_send_other_bytes() {
    let changes: [fn(&mut Script); 2] =
        [|script| script.pruned_below = 501, |script| script.bad_bundles = true];
    for change in changes {
        let mut bench = deceived(300);
        (bench.providers[0].pruned_below, bench.providers[0].mute) = (501, true);
        bench.wait(100);
        bench.change(1..14, change);
        bench.providers[0].mute = false;
        bench.wait(240);
        assert_eq!(bench.rollbacks, [RollbackCause::Proofs]);
        assert!(bench.shows().is_err());
    }
}

#[test]
fn liars_that_withhold_the_blocks_that_they_name_cause_no_rollback() {
    let mut bench = slandered(|script| script.pruned_below = 601);
    bench.wait(2);
    assert_eq!((bench.shows(), bench.ledger.rechecks, bench.rollbacks.len()), (Ok(TIP), 13, 0));
    assert_eq!(blamed(&bench), Vec::from_iter(1..14));
}

#[test]
fn a_liar_undoes_no_shown_block_though_the_others_are_too_busy_to_refute_it_for_minutes() {
    let mut bench = returning();
    bench.wait(1);
    bench.change(0..14, |script| script.pruned_below = 601);
    bench.providers[0].wrong_from = Some(300);
    bench.resume();
    bench.wait(10);
    for second in 0..300 {
        if second == 120 {
            bench.change(13..14, |script| script.pruned_below = 0);
        }
        bench.wait(1);
        assert_eq!(bench.shows(), Ok(TIP), "after {second} s");
    }
    assert_eq!((bench.rollbacks.len(), blamed(&bench)), (0, vec![0]));
}

#[test]
fn a_liar_undoes_no_shown_block_by_naming_it_just_before_the_deadline() {
    for stall in (0..20).chain(170..210) {
        let mut bench = returning();
        bench.wait(1);
        let liar = &mut bench.providers[0];
        (liar.wrong_from, liar.pruned_below, liar.shuns_disputes) = (Some(20), 601, true);
        bench.resume();
        bench.wait(stall);
        bench.providers[0].shuns_disputes = false;
        bench.hang_up(0);
        bench.wait(400);
        assert_eq!((bench.shows(), &bench.rollbacks[..]), (Ok(TIP), &[][..]), "after {stall} s");
    }
}

#[test]
fn a_liar_undoes_no_shown_block_with_the_signatures_of_a_revoked_release() {
    let mut bench = returning();
    let liar = &mut bench.providers[0];
    (liar.wrong_from, liar.started_at, liar.has_revoked_release) = (Some(300), 400, true);
    return_late(&mut bench);
    bench.wait(300);
    assert_eq!((bench.shows(), &bench.rollbacks[..]), (Ok(TIP), &[][..]));
}

#[test]
fn an_honest_provider_that_has_pruned_the_false_block_still_wins() {
    let mut bench = deceived(300);
    (bench.providers[0].started_at, bench.providers[0].pruned_below) = (400, 501);
    return_late(&mut bench);
    bench.wait(600);
    assert_eq!(bench.rollbacks, [RollbackCause::Proofs]);
    assert_eq!((bench.shows(), blamed(&bench)), (Ok(TIP), Vec::from_iter(1..14)));
}

#[test]
fn a_provider_shows_its_release_when_its_hashes_do_not_reach_back_far_enough() {
    let mut blocks = Blocks::new();
    let (block, peer) = (blocks["a10"].id(), PeerId::accepted(0));
    let release =
        SignedRelease { block, pin: [7; 32], ledger: true_ledger(block), signatures: Vec::new() };
    blocks.release = Some(release.clone());
    let release = Message::Release(Box::new(release));
    for (from, to, is_shown) in [(10, 20, false), (9, 20, true), (2, 5, true)] {
        let mut provider = blocks.machine(Role::Provider { id: 0, key: Box::new(key(0)) }, 1);
        let hello = Hello { version: VERSION, network: NETWORK, ..Hello::default() };
        let held = past(&blocks["a20"], Heights { from: 10, to }, None);
        for input in [
            Input::Accepted { peer, from: ([11, 0, 0, 1], 1).into() },
            Input::Received { peer, message: Message::Hello(Box::new(hello)) },
            Input::Done(Done::Past { peer, heights: Heights { from, to }, blocks: held }),
        ] {
            provider.handle(at(START), input);
        }
        let is_release =
            |output| matches!(output, Output::Send { message, .. } if message == release);
        assert_eq!(std::iter::from_fn(|| provider.poll()).any(is_release), is_shown);
    }
}

/// Asks for past hashes. Returns whether the provider reads them, which [`finish_read`] then ends.
fn is_read(provider: &mut Provider, heights: Heights) -> bool {
    provider.jobs.clear();
    let replies = provider.hear(MEMBER, Message::GetPastHashes(heights));
    let is_read = provider.jobs.iter().any(|job| matches!(job, Job::ReadPast { .. }));
    let is_whole = |reply: &Message| match reply {
        Message::PastHashes { signed: Some(it), .. } => it.past.heights() == heights,
        _ => false,
    };
    assert_ne!(is_read, replies.iter().any(is_whole));
    is_read
}

fn finish_read(provider: &mut Provider, heights: Heights) {
    let blocks = past(&provider.blocks["a1"], heights, None);
    provider.give(Input::Done(Done::Past { peer: MEMBER, heights, blocks }));
}

fn find_damage(provider: &mut Provider) {
    let tip = provider.blocks["a0"].clone();
    let ledger = true_ledger(tip.id());
    provider.give(Input::Done(Done::Rewound { tip, ledger, held_to: 0, proven: None }));
}

#[test]
fn a_provider_keeps_a_whole_answer_until_its_ledger_goes_back() {
    let (whole, beyond) = (Heights { from: 0, to: 1 }, Heights { from: 1, to: 2 });
    let mut provider = Provider::new();
    for heights in [whole, beyond] {
        assert!(is_read(&mut provider, heights));
        finish_read(&mut provider, heights);
    }
    let narrowed = Heights { from: 1, to: 1 };
    let reads = [whole, beyond, narrowed].map(|heights| is_read(&mut provider, heights));
    assert_eq!(reads, [false, true, true]);
    find_damage(&mut provider);
    assert!(is_read(&mut provider, whole));
}

#[test]
fn a_provider_keeps_no_answer_that_it_read_while_its_ledger_went_back() {
    let (mut provider, heights) = (Provider::new(), Heights { from: 0, to: 1 });
    assert!(is_read(&mut provider, heights));
    find_damage(&mut provider);
    finish_read(&mut provider, heights);
    assert!(is_read(&mut provider, heights));
    finish_read(&mut provider, heights);
    assert!(!is_read(&mut provider, heights));
}

#[test]
fn a_provider_signs_how_often_its_ledger_has_gone_back() {
    let mut provider = Provider::new();
    let before = provider.rewinds();
    find_damage(&mut provider);
    assert_eq!((before, provider.rewinds()), (0, 1));
}

#[test]
fn a_node_that_restarts_with_proofs_off_goes_back_below_those_that_it_took() {
    let mut bench = returning();
    bench.wait(1);
    bench.blocks.takes_proofs = false;
    bench.resume();
    bench.wait(1);
    assert_eq!((bench.shows(), &bench.rollbacks[..]), (Ok(TIP), &[RollbackCause::Proofs][..]));
    assert_eq!(bench.ledger.heights, None);
}

proptest! {
    #[test]
    fn samples_have_both_ends_and_leave_even_gaps(from: u32, width in prop_oneof![0..600u32, any::<u32>()]) {
        let to = from.saturating_add(width);
        let samples = Vec::from_iter(Heights { from, to }.samples());
        prop_assert_eq!((samples[0], samples[samples.len() - 1]), (from, to));
        let widest = (to - from).div_ceil(PAST_HASHES - 1);
        prop_assert!(samples.is_sorted_by(|a, b| a < b && b - a <= widest));
        prop_assert!(samples.len() <= PAST_HASHES as usize);
    }
}
