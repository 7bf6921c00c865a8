//! What a provider gives to its members and visitors, and how often.

use std::time::Duration;

use kestrel_protocol::*;

use crate::provider::{MEMBER, Provider};

impl Provider {
    /// It knows just enough relays to ration.
    fn rationing() -> Self {
        let mut provider = Self::new();
        provider.meet_relays(32);
        provider
    }

    fn pull(&self, name: &str) -> Message {
        let (block, slices) = (self.blocks[name].id(), SliceSet::first(1));
        Message::GetSlices { block, slices, outline: false, form: Form::Plain }
    }

    fn push(&self, name: &str) -> Message {
        let (block, slices) = (self.blocks[name].id(), SliceSet::first(1));
        Message::Push { block, slices, outline: false, form: Form::Plain }
    }
}

fn count_slices(sent: &[Message]) -> usize {
    sent.iter().filter(|message| matches!(message, Message::Slice { .. })).count()
}

#[test]
fn slices_count_against_an_allowance_whether_they_are_pulled_or_pushed() {
    for request in [Provider::pull, Provider::push] {
        let mut provider = Provider::new();
        let mut served = 0;
        // Within the upload cap and the limit on messages, but five times the rate for slices.
        for _ in 0..3_000 {
            served += count_slices(&provider.hear(MEMBER, request(&provider, "a1")));
            provider.pass(Duration::from_millis(1));
        }
        assert_eq!((served, &provider.closed[..]), (2_048 * 5 / 4 - 1, &[MEMBER][..]));
    }
}

#[test]
fn a_member_that_is_closed_for_its_pushes_costs_no_other_its_own() {
    let mut provider = Provider::rationing();
    let other = provider.visit(Hello { join: true, ..Hello::default() });
    for (peer, name) in [(MEMBER, "a3"), (MEMBER, "a2"), (MEMBER, "a2"), (other, "a2")] {
        assert_eq!(provider.hear(peer, provider.push(name)), []);
    }
    provider.full_node_reaches("a2");
    assert_eq!((count_slices(&provider.sent), &provider.closed[..]), (1, &[MEMBER][..]));
}

#[test]
fn requests_that_never_pause_do_not_keep_slices_in_memory() {
    let mut provider = Provider::new();
    for _ in 0..20 {
        assert_eq!(count_slices(&provider.hear(MEMBER, provider.pull("a1"))), 1);
        provider.wait(1);
    }
    assert_eq!(provider.reads, 4);
}
