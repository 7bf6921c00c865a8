//! What a provider signs while its ledger or its full node is held up.

use std::time::Duration;

use kestrel_protocol::{CloseReason, Command, Hello, Input, Message, Reason, Standing};

use crate::provider::{MEMBER, Provider, brief};

#[test]
fn a_provider_far_into_a_replay_answers_a_nonce_with_its_full_nodes_tip() {
    let mut provider = Provider::held_up();
    provider.full_node_reaches("a9");
    assert_eq!(provider.ask(), Some(brief("a9", false, &[])));
    provider.let_ledger_run();
    assert_eq!(provider.told, [brief("a9", false, &[]), brief("a9", true, &[])]);
}

#[test]
fn a_quick_replay_costs_no_second_statement() {
    for tip in ["a2", "a9"] {
        let mut provider = Provider::held_up();
        provider.full_node_reaches(tip);
        provider.wait(1);
        provider.let_ledger_run();
        assert_eq!(provider.told, [brief(tip, true, &[])]);
    }
}

#[test]
fn a_slow_replay_makes_a_provider_neither_late_nor_silent() {
    let mut provider = Provider::held_up();
    provider.full_node_reaches("a2");
    assert_eq!(provider.ask(), Some(brief("a1", true, &[])));
    provider.wait(2);
    assert_eq!(provider.told, [brief("a2", false, &[])]);
    provider.wait(20);
    assert_eq!(provider.told, [(); 3].map(|()| brief("a2", false, &[])));
}

#[test]
fn a_provider_signs_twice_as_often_while_most_of_the_roster_is_not_with_it() {
    for (providers, heartbeats) in [(1, 2), (3, 4)] {
        let mut provider = Provider::one_of(providers);
        provider.wait(20);
        assert_eq!(provider.told.len(), heartbeats);
    }
}

#[test]
fn a_provider_dissents_while_it_replays() {
    let mut provider = Provider::held_up();
    provider.blocks.fork("b", "a2", 1);
    provider.full_node_reaches("a2");
    provider.announce(MEMBER, "b3");
    provider.give(Input::Command(Command::Dissent { block: provider.blocks["b3"].id() }));
    assert_eq!(provider.told, [brief("a2", false, &["b3"])]);
}

#[test]
fn a_heavier_branch_is_shown_to_the_full_node_again_at_growing_intervals() {
    let mut provider = Provider::new();
    provider.announce(MEMBER, "a2");
    provider.wait(20);
    assert_eq!(provider.doubts, 5);
    provider.full_node_reaches("a2");
    provider.wait(60);
    assert_eq!(provider.doubts, 5);
}

#[test]
fn a_full_node_is_shown_enough_of_a_deep_fork_to_follow_it() {
    for (length, last_shown) in [(20, 21), (100, 32)] {
        let mut provider = Provider::new();
        provider.full_node_reaches("a20");
        provider.blocks.fork("b", "a1", length);
        provider.announce(MEMBER, &format!("b{}", 1 + length));
        provider.wait(2);
        assert_eq!(provider.doubted, Vec::from_iter(2..=last_shown));
    }
}

#[test]
fn a_provider_lists_itself_as_current_while_it_signs() {
    let mut provider = Provider::one_of(3);
    provider.wait(60);
    let own = &provider.machine.providers()[0];
    assert_eq!(own.standing, Standing::Current);
    assert!(own.heard_ms_ago.is_some_and(|ms| ms <= 5_000));
    provider.is_hung = true;
    provider.wait(10);
    assert_eq!(provider.machine.providers()[0].standing, Standing::Silent);
}

#[test]
fn a_provider_without_its_full_node_signs_nothing() {
    let mut provider = Provider::held_up();
    provider.is_hung = true;
    provider.give(Input::Closed { peer: provider.source.unwrap(), reason: CloseReason::Reset });
    provider.wait(20);
    assert_eq!((provider.ask(), &provider.told[..]), (None, &[][..]));
}

#[test]
fn a_provider_whose_full_node_hangs_stops_signing_until_it_names_its_tip_again() {
    let mut provider = Provider::new();
    provider.is_hung = true;
    provider.wait(7);
    assert_eq!((provider.ask(), provider.reason), (None, Reason::Current));
    provider.wait(1);
    assert_eq!((provider.answered(), provider.ask()), (None, None));
    assert_eq!(provider.reason, Reason::NoFullNode);
    provider.wait(60);
    assert_eq!(provider.told, []);
    provider.full_node_reaches("a5");
    assert_eq!(provider.told, [brief("a5", false, &[]), brief("a5", true, &[])]);
}

#[test]
fn a_provider_that_was_stopped_does_not_sign_what_its_full_node_said_before() {
    let mut provider = Provider::new();
    let source = provider.source.unwrap();
    provider.now += Duration::from_secs(30);
    // Both come in one batch, so the machine has not been polled in between.
    provider.hand(Input::Woke);
    provider.announce(source, "a1");
    assert_eq!((provider.ask(), &provider.told[..]), (None, &[][..]));
}

#[test]
fn a_provider_confirms_nothing_after_a_short_pause_until_its_full_node_is_heard() {
    let mut provider = Provider::new();
    provider.now += Duration::from_secs(4);
    provider.give(Input::Woke);
    assert_eq!(provider.reason, Reason::Starting);
    provider.full_node_reaches("a1");
    assert_eq!(provider.reason, Reason::Current);
}

#[test]
fn a_nonce_is_answered_from_the_tip_that_the_full_node_has_now() {
    for headers_s in [0, 1] {
        let mut provider = Provider::held_up();
        provider.full_node_reaches("a9");
        provider.let_ledger_run();
        provider.blocks.fork("c", "a1", 8);
        (provider.full_node, provider.headers_take) =
            (Some("c9".into()), Duration::from_secs(headers_s));
        let answer = provider.ask();
        provider.wait(headers_s);
        assert_eq!(answer.or(provider.answered()).map(|it| it.0), Some("c9".into()));
        assert_eq!(u64::from(provider.held_ms), 1_000 * headers_s);
    }
}

#[test]
fn what_a_caller_sends_behind_its_nonce_is_served_after_the_welcome() {
    let mut provider = Provider::new();
    provider.is_hung = true;
    let caller = provider.visit(Hello { nonce: Some([9; 16]), ..Hello::default() });
    assert_eq!(provider.hear(caller, Message::GetPeers), []);
    let answer = provider.hear(provider.source.unwrap(), Message::Pong { arrived_us: 0 });
    assert_eq!(
        (provider.answered(), answer),
        (Some(brief("a1", true, &[])), vec![Message::Peers(vec![])])
    );
}

#[test]
fn a_provider_waits_for_its_full_nodes_headers_longer_than_for_a_strangers() {
    let mut provider = Provider::new();
    provider.headers_take = Duration::from_millis(5_400);
    provider.full_node_reaches("a3");
    // The full node names its tip less often than it is late, so no new request covers the late reply.
    provider.is_hung = true;
    provider.wait(6);
    provider.full_node_reaches("a3");
    assert_eq!(provider.told.last(), Some(&brief("a3", true, &[])));
}
