//! What a provider gives to its members and visitors, and how often.

use std::time::Duration;

use kestrel_protocol::*;

use crate::provider::{MEMBER, Provider, SLICES};

impl Provider {
    /// It knows just enough relays to ration.
    fn rationing() -> Self {
        let mut provider = Self::new();
        provider.meet_relays(32);
        provider
    }

    /// A node that it has no place for, and what that is offered.
    fn offer(&mut self, wants_new: bool) -> (PeerId, String) {
        let peer = self.visit(Hello { join: wants_new, ..Hello::default() });
        let sent = self.hear(peer, Message::Subscribe(Feed::Nothing));
        let Some(&Message::Holds { to, .. }) = sent.get(1) else { panic!("it sends {sent:?}") };
        (peer, self.blocks.name(to).into())
    }

    /// Gives away its other places, and gets `a2` once `a1` is old. Returns those members.
    fn fill(&mut self) -> Vec<PeerId> {
        let join = |_| self.visit(Hello { join: true, ..Hello::default() });
        let members = (1..limits::PROVIDER_MEMBERS).map(join).collect();
        self.wait(60);
        self.full_node_reaches("a2");
        members
    }

    fn serves(&mut self, peer: PeerId, request: Message) -> bool {
        let sent = self.hear(peer, request);
        let is_served = matches!(sent[..], [Message::Slice { .. } | Message::Bundle { .. }]);
        assert_eq!(self.closed.contains(&peer), !is_served, "it sends {sent:?}");
        is_served
    }

    fn whole(&self, name: &str) -> Message {
        Message::GetBundle { block: self.blocks[name].id(), waited_ms: 0 }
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
fn a_push_gives_every_slice_that_was_not_cancelled_once_the_block_comes() {
    let mut provider = Provider::new();
    let block = provider.blocks["a2"].id();
    let push = Message::Push { block, slices: SliceSet::ALL, outline: false, form: Form::Plain };
    provider.hear(MEMBER, push);
    provider.hear(MEMBER, Message::Cancel { block, slice: Some(7) });
    provider.full_node_reaches("a2");
    assert_eq!(count_slices(&provider.sent), usize::from(SLICES) - 1);
}

#[test]
fn only_a_member_may_ask_for_pushes_and_its_seventeenth_replaces_its_first() {
    let mut provider = Provider::new();
    let visitor = provider.visit(Hello::default());
    assert!(!provider.serves(visitor, provider.push("a1")));

    for height in 2..=18 {
        provider.hear(MEMBER, provider.push(&format!("a{height}")));
    }
    for (name, pushed) in [("a2", 0), ("a3", 1)] {
        provider.full_node_reaches(name);
        assert_eq!(count_slices(&provider.sent), pushed);
    }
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

#[test]
fn a_new_block_goes_to_three_visitors_that_want_it_if_there_are_relays_to_pass_it_on() {
    for (relays, offers) in [(31, ["a2"; 5]), (32, ["a1", "a2", "a2", "a2", "a1"])] {
        let mut provider = Provider::new();
        provider.meet_relays(relays);
        provider.fill();
        for (wants_new, offered) in [false, true, true, true, true].into_iter().zip(offers) {
            let (peer, offer) = provider.offer(wants_new);
            assert_eq!(offer, offered);
            assert!(provider.serves(peer, provider.whole("a1")));
            assert_eq!(provider.serves(peer, provider.whole("a2")), offered == "a2");
        }
    }
}

#[test]
fn a_block_is_new_until_six_seconds_after_a_member_last_asked_for_it_and_thirty_at_most() {
    for (asking_s, new_s) in [(0, 6), (10, 16), (40, 30)] {
        let mut provider = Provider::rationing();
        let members = provider.fill();
        // A visitor's request changes nothing.
        let (guest, _) = provider.offer(true);
        for second in 0..40 {
            let offered = if second < new_s { "a1" } else { "a2" };
            assert_eq!(provider.offer(false).1, offered, "after {second} s");
            if second % 5 == 0 && second <= asking_s {
                assert!(provider.serves(members[second / 5], provider.pull("a2")));
            }
            assert!(second != 3 || provider.serves(guest, provider.pull("a2")));
            provider.wait(1);
        }
    }
}

#[test]
fn a_block_that_is_no_longer_new_stays_so_when_a_member_asks_for_it() {
    let mut provider = Provider::rationing();
    provider.fill();
    provider.wait(6);
    assert!(provider.serves(MEMBER, provider.pull("a2")));
    assert_eq!(provider.offer(false).1, "a2");
}

#[test]
fn a_visitor_gets_one_offer_and_no_recent_block_beyond_it() {
    let mut provider = Provider::rationing();
    provider.fill();
    let (guest, _) = provider.offer(true);
    provider.full_node_reaches("a3");
    provider.wait(6);
    assert_eq!(provider.hear(guest, Message::Subscribe(Feed::Nothing)), []);
    assert!(!provider.serves(guest, provider.whole("a3")));
    let stranger = provider.visit(Hello::default());
    assert!(!provider.serves(stranger, provider.whole("a2")));
}

#[test]
fn a_visitor_that_disputes_a_run_gets_any_settled_block_however_new() {
    let mut provider = Provider::rationing();
    provider.fill();
    provider.full_node_reaches("a9");
    for (block, is_served) in [("a7", true), ("a8", false)] {
        let disputer = provider.visit(Hello::default());
        assert_eq!(provider.serves(disputer, provider.whole(block)), is_served);
    }
}

#[test]
fn no_piece_goes_to_one_peer_twice_but_the_bundle_may_follow_slices() {
    let (pull, whole): (fn(&Provider, &str) -> Message, _) = (Provider::pull, Provider::whole);
    for (requests, is_served) in [
        ([pull, pull], false),
        ([whole, whole], false),
        ([whole, pull], false),
        ([pull, whole], true),
    ] {
        let mut provider = Provider::rationing();
        let served = requests.map(|request| provider.serves(MEMBER, request(&provider, "a1")));
        assert_eq!(served, [true, is_served]);
    }
}

/// Where each answer of this length comes among the slices that a member has just asked for.
fn places_of_answers(service: Service, count: u64, bytes: usize) -> Vec<usize> {
    let mut provider = Provider::new();
    provider.slice_bytes = 20_000;
    provider.full_node_reaches("a2");
    let (block, slices) = (provider.blocks["a2"].id(), SliceSet::first(SLICES.into()));
    provider.hear(MEMBER, Message::GetSlices { block, slices, outline: false, form: Form::Plain });
    for call in 0..count {
        let message = Message::Ask { call, service, body: Default::default(), window: None };
        provider.give(Input::Received { peer: MEMBER, message });
        let body = Some(vec![0; bytes].into());
        provider.give(Input::Command(Command::Answer { peer: MEMBER, call, body }));
    }
    (0..200).for_each(|_| provider.pass(Duration::from_millis(10)));
    let is_data = |it: &&Message| matches!(it, Message::Answer { .. } | Message::Slice { .. });
    let sent: Vec<_> = provider.sent.iter().filter(is_data).collect();
    assert!(sent.len() > 10, "the uplink is not busy");
    let is_answer = |place: &usize| matches!(sent[*place], Message::Answer { .. });
    (0..sent.len())
        .filter(is_answer)
        .map(|place| if place + 1 == sent.len() { LAST } else { place })
        .collect()
}

const LAST: usize = usize::MAX;

#[test]
fn a_few_answers_to_a_members_wallet_go_before_the_slices_and_no_others_do() {
    assert_eq!(places_of_answers(Service::Wallet, 3, 50_000), [0, 1, LAST]);
    assert_eq!(places_of_answers(Service::Market, 1, 50_000), [LAST]);
}

#[test]
fn slices_of_a_block_that_has_had_its_time_to_spread_wait_for_those_of_a_new_one() {
    let mut provider = Provider::new();
    provider.slice_bytes = 50_000;
    provider.full_node_reaches("a2");
    provider.wait(30);
    provider.full_node_reaches("a3");
    provider.sent.clear();
    let (slices, form) = (SliceSet::first(20), Form::Plain);
    for block in ["a2", "a3"].map(|name| provider.blocks[name].id()) {
        let message = Message::GetSlices { block, slices, outline: false, form };
        provider.give(Input::Received { peer: MEMBER, message });
    }
    (0..400).for_each(|_| provider.pass(Duration::from_millis(10)));
    let heights = Vec::from_iter(provider.sent.iter().filter_map(|message| match message {
        Message::Slice { block, .. } => Some(block.height),
        _ => None,
    }));
    assert_eq!((heights.len(), heights.last()), (40, Some(&2)));
}

#[test]
fn a_member_that_joins_after_a_block_does_not_keep_it_new() {
    let mut provider = Provider::rationing();
    let members = provider.fill();
    provider.wait(4);
    provider.give(Input::Closed { peer: members[0], reason: CloseReason::Reset });
    let late = provider.visit(Hello { join: true, ..Hello::default() });
    assert!(provider.serves(late, provider.pull("a2")));
    provider.wait(2);
    assert_eq!(provider.offer(false).1, "a2");
}

#[test]
fn members_that_come_and_go_get_no_more_copies_of_a_new_block_than_visitors_would() {
    let mut provider = Provider::rationing();
    let mut last = provider.fill()[0];
    let served = [0, 0, 0, 0, 0, 6].map(|seconds| {
        provider.wait(seconds);
        provider.give(Input::Closed { peer: last, reason: CloseReason::Reset });
        last = provider.visit(Hello { join: true, ..Hello::default() });
        provider.serves(last, provider.whole("a2"))
    });
    assert_eq!(served, [true, true, true, false, false, true]);
}

#[test]
fn short_answers_do_not_each_wait_for_a_bundle() {
    let mut provider = Provider::new();
    provider.slice_bytes = 100_000;
    let wallets = [(); 30].map(|()| provider.visit(Hello::default()));
    (0..20).for_each(|_| drop(provider.hear(MEMBER, provider.whole("a1"))));
    for peer in wallets {
        let message = Message::Ask {
            call: 0,
            service: Service::Wallet,
            body: Default::default(),
            window: None,
        };
        provider.give(Input::Received { peer, message });
        let body = Some(vec![0; 1_500].into());
        provider.give(Input::Command(Command::Answer { peer, call: 0, body }));
    }
    (0..30).for_each(|_| provider.pass(Duration::from_millis(10)));
    let answers = provider.sent.iter().filter(|it| matches!(it, Message::Answer { .. }));
    assert_eq!(answers.count(), wallets.len());
}

#[test]
fn overloaded_visitors_share_a_quarter_of_the_line_and_hold_no_other_back() {
    let mut provider = Provider::new();
    // It takes a sixteenth of a second.
    provider.slice_bytes = 1 << 16;
    provider.fill();
    provider.wait(60);
    let mut is_served = |after_ms, is_overloaded| {
        provider.pass(Duration::from_millis(after_ms));
        let (peer, name) = provider.offer(true);
        if is_overloaded {
            provider.hear(peer, Message::Overloaded);
        }
        provider.serves(peer, provider.pull(&name))
    };
    let visits = [(0, true), (100, true), (0, false), (140, true), (50, true)];
    assert_eq!(visits.map(|(ms, is)| is_served(ms, is)), [true, false, true, false, true]);
}

#[test]
fn a_provider_returns_a_visitors_echoes() {
    let mut provider = Provider::new();
    provider.fill();
    let (peer, _) = provider.offer(true);
    for echo in (0..200).map(|it| Message::Echo([it; 8])) {
        assert_eq!(provider.hear(peer, echo.clone()), [echo]);
        provider.pass(Duration::from_millis(50));
    }
}

#[test]
fn a_member_that_loses_its_place_in_a_dispute_stays_until_the_deadline() {
    let displace = |provider: &mut Provider| {
        let profile = Profile { relays: true, reach: Reach::Punched, port: None };
        provider.visit(Hello { join: true, profile, ..Hello::default() });
    };
    for earlier_dispute in [false, true] {
        let mut provider = Provider::new();
        let question = Message::GetPastHashes(Heights { from: 0, to: 1 });
        earlier_dispute.then(|| provider.hear(MEMBER, question.clone()));
        provider.fill();
        provider.hear(MEMBER, question.clone());
        displace(&mut provider);
        provider.wait(9);
        provider.hear(MEMBER, question);
        assert_eq!(provider.closed, [], "{earlier_dispute}");
        provider.wait(1);
        assert_eq!(provider.closed, [MEMBER]);
    }
}
