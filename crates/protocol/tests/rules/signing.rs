//! What a provider signs while its ledger is held up.

use kestrel_protocol::{Command, Input};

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
fn a_provider_dissents_while_it_replays() {
    let mut provider = Provider::held_up();
    provider.blocks.fork("b", "a2", 1);
    provider.full_node_reaches("a2");
    provider.announce(MEMBER, "b3");
    provider.give(Input::Command(Command::Dissent { block: provider.blocks["b3"].id() }));
    assert_eq!(provider.told, [brief("a2", false, &["b3"])]);
}

#[test]
fn a_provider_without_its_full_node_signs_nothing() {
    let mut provider = Provider::held_up();
    provider.give(Input::Closed { peer: provider.source.unwrap() });
    provider.wait(20);
    assert_eq!((provider.ask(), &provider.told[..]), (None, &[][..]));
}
