//! What a leaf asks of its relays, and what it gives them.

mod advance;
mod catching_up;
mod ladder;
mod lines;
mod overload;
mod runs;
mod stripes;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kestrel_protocol::*;

use crate::world::{Blocks, NETWORK, START, at, bare_welcome, key, true_ledger};

const BUNDLE: &[u8] = &[0; 100];
const SLICES: u16 = 12;

/// A leaf at `a0` with two relays. Every check passes, and bundles come as soon as they are asked for.
struct Leaf {
    machine: Machine,
    blocks: Blocks,
    now: Duration,
    relays: Vec<PeerId>,
    /// Whatever else it has sent to its relays.
    sent: Vec<(PeerId, Message)>,
    /// Requests for bundles are left to the test.
    by_hand: bool,
    /// So are requests for headers.
    withholds_headers: bool,
    /// Slices come as soon as they are asked for too, by way of `replies`.
    serves_slices: bool,
    replies: Vec<Input>,
    /// What its provider grants it.
    admission: Admission,
    /// What its relays grant it. Without it they never answer.
    place: Option<Admission>,
    /// The block that its provider signs.
    signed: &'static str,
    /// How many relays its provider names, and how long joining them takes.
    referrals: u8,
    joining: Duration,
    /// Its relays answer requests for addresses.
    are_alive: bool,
    /// How often it has asked its provider for blocks.
    rescues: usize,
    /// The jobs that are left to the test.
    jobs: Vec<Job>,
    closed: Vec<PeerId>,
    /// The peers that it has asked to push statements.
    feeds: Vec<PeerId>,
}

impl Leaf {
    fn new(role: Role) -> Self {
        Self::with_provider(role, Admission::Visitor)
    }

    fn with_provider(role: Role, admission: Admission) -> Self {
        Self::build(role, admission, 2, Duration::ZERO)
    }

    fn with_relays(relays: u8, joining: Duration) -> Self {
        Self { by_hand: true, ..Self::build(Role::Leaf, Admission::Visitor, relays, joining) }
    }

    fn build(role: Role, admission: Admission, referrals: u8, joining: Duration) -> Self {
        let most = if matches!(role, Role::Metered) {
            kestrel_protocol::limits::METERED_RELAYS
        } else {
            usize::MAX
        };
        let mut leaf = Self { admission, joining, ..Self::unstarted(role, referrals) };
        leaf.give(Input::Tick);
        assert_eq!(leaf.relays.len(), usize::from(referrals).min(most));
        leaf
    }

    fn unstarted(role: Role, referrals: u8) -> Self {
        let mut blocks = Blocks::new();
        blocks.fork("a", "a20", 20);
        let machine = blocks.machine(role, 1);
        Self {
            machine,
            blocks,
            now: START,
            relays: Vec::new(),
            sent: Vec::new(),
            by_hand: false,
            withholds_headers: false,
            serves_slices: false,
            replies: Vec::new(),
            admission: Admission::Visitor,
            place: Some(Admission::Admitted),
            signed: "a0",
            referrals,
            joining: Duration::ZERO,
            are_alive: false,
            rescues: 0,
            jobs: Vec::new(),
            closed: Vec::new(),
            feeds: Vec::new(),
        }
    }

    /// Returns what it sends because of this.
    fn hear(&mut self, relay: usize, message: Message) -> Vec<(PeerId, Message)> {
        self.sent.clear();
        self.give(Input::Received { peer: self.relays[relay], message });
        std::mem::take(&mut self.sent)
    }

    fn hear_holds(&mut self, relay: usize, to: &str) -> Vec<(PeerId, Message)> {
        self.hear(relay, Message::Holds { from: 1, to: self.blocks[to].id() })
    }

    fn hear_new(&mut self, relay: usize, name: &str) -> Vec<(PeerId, Message)> {
        let block = &self.blocks[name];
        self.hear(relay, Message::Tip { tip: block.id(), headers: vec![*block.header()] })
    }

    /// Has each relay asked for a stripe of `a1`, the first for the even slices.
    fn striped() -> Self {
        let mut leaf = Self::new(Role::Leaf);
        (0..2).for_each(|relay| drop(leaf.hear_holds(relay, "a0")));
        for relay in 0..2 {
            let (block, slices) = (leaf.blocks["a1"].id(), (relay..=u8::MAX).step_by(2).collect());
            let push = Message::Push { block, slices, outline: true, form: Form::Plain };
            assert_eq!(
                leaf.hear_new(relay.into(), "a1"),
                [(leaf.relays[usize::from(relay)], push)]
            );
        }
        leaf
    }

    /// A relay gives these slices of `a1`, which prompts nothing.
    fn hear_slices(&mut self, relay: usize, indices: &[u8]) {
        let (block, form, bytes) =
            (self.blocks["a1"].id(), Form::Plain, Bytes::from_static(BUNDLE));
        for &index in indices {
            assert_eq!(
                self.hear(relay, Message::Slice { block, index, form, bytes: bytes.clone() }),
                []
            );
        }
    }

    fn hear_outline(&mut self, relay: usize) {
        let (block, bytes) = (self.blocks["a1"].id(), Bytes::from_static(BUNDLE));
        assert_eq!(self.hear(relay, Message::Outline { block, bytes }), []);
    }

    fn catch_up(&mut self) {
        self.hear(0, Message::Tip { tip: self.blocks["a40"].id(), headers: Vec::new() });
        self.hear_holds(0, "a40");
        assert_eq!(self.machine.stats().applied_height, 40);
    }

    fn admit_leaf(&mut self, peer: PeerId) {
        let hello = Hello { version: VERSION, network: NETWORK, join: true, ..Hello::default() };
        self.give(Input::Accepted { peer, from: ([11, 0, 1, 1], 1).into() });
        self.give(Input::Received { peer, message: Message::Hello(Box::new(hello)) });
    }

    fn wait(&mut self, time: Duration) {
        self.now += time;
        self.give(Input::Tick);
    }

    /// Lets time pass, and meets each deadline so late. Returns what it sends meanwhile.
    fn run_for(&mut self, time: Duration, lateness: Duration) -> Vec<(PeerId, Message)> {
        self.sent.clear();
        let end = self.now + time;
        while self.now < end {
            self.wait((self.machine.deadline() + lateness).min(end) - self.now);
        }
        std::mem::take(&mut self.sent)
    }

    fn give(&mut self, input: Input) {
        let mut inputs = VecDeque::from([input]);
        while let Some(input) = inputs.pop_front() {
            self.machine.handle(at(self.now), input);
            while let Some(output) = self.machine.poll() {
                inputs.extend(self.answer(output));
                inputs.extend(self.replies.drain(..));
            }
        }
    }

    fn answer(&mut self, output: Output) -> Option<Input> {
        let good = Verdict::Good { slices: SLICES };
        let checked = |from, block, piece| Done::Checked { from, block, piece, verdict: good };
        let done = match output {
            Output::Dial { peer, target, .. } => {
                self.relays.extend(matches!(target, Target::Relay(_)).then_some(peer));
                return Some(Input::Connected { peer });
            }
            Output::Send { peer, message, .. } => {
                return self.reply(peer, message).map(|message| Input::Received { peer, message });
            }
            Output::Job(Job::CheckBundle { from, block, .. }) => {
                checked(from, block.id(), Piece::Bundle)
            }
            Output::Job(Job::CheckOutline { from, block, .. }) => {
                checked(from, block.id(), Piece::Outline)
            }
            Output::Job(Job::CheckSlice { from, block, index, form, .. }) => {
                checked(from, block.id(), Piece::Slice(index, form))
            }
            Output::Job(Job::Apply { block }) => Done::Applied {
                block: block.id(),
                ledger: true_ledger(block.id()),
                held_from: 1,
                proven: None,
            },
            Output::Job(Job::Read { block, piece }) => {
                Done::Read { block, piece, bytes: Some(Bytes::from_static(BUNDLE)) }
            }
            Output::Job(job) => {
                self.jobs.push(job);
                return None;
            }
            Output::Close { peer } => {
                self.closed.push(peer);
                return None;
            }
            _ => return None,
        };
        Some(Input::Done(done))
    }

    fn reply(&mut self, peer: PeerId, message: Message) -> Option<Message> {
        Some(match message {
            Message::Hello(hello) => {
                let (admission, referrals) = match self.relays.contains(&peer) {
                    true => {
                        self.now += std::mem::take(&mut self.joining);
                        (self.place?, Vec::new())
                    }
                    false => {
                        let relays = (1..=self.referrals).map(|it| ([11, it, 0, 1], 7413).into());
                        (self.admission, relays.collect())
                    }
                };
                let (block, time_ms) =
                    (self.blocks[self.signed].id(), at(self.now).unix.as_millis() as u64);
                let (ledger, dissents, nonce) = (Some(true_ledger(block)), Vec::new(), hello.nonce);
                let claim = Claim { dissents, nonce, ..Claim::new(0, (block, ledger), time_ms, 1) };
                let fresh = nonce.map(|_| claim.sign(&NETWORK, &key(0)));
                let welcome = Welcome { fresh, referrals, ..bare_welcome(admission) };
                Message::Welcome(Box::new(welcome))
            }
            Message::GetHeaders { want, locator } if !self.withholds_headers => {
                self.blocks.headers(want, &locator)
            }
            Message::GetBundle { block, .. } if !self.by_hand => {
                Message::Bundle { block, part: 0, parts: 1, bytes: Bytes::from_static(BUNDLE) }
            }
            Message::GetSlices { block, slices, outline, form } if self.serves_slices => {
                let bytes = Bytes::from_static(BUNDLE);
                let outline = outline.then(|| Message::Outline { block, bytes: bytes.clone() });
                let slice = |index| Message::Slice { block, index, form, bytes: bytes.clone() };
                let replies = outline.into_iter().chain(slices.iter().map(slice));
                self.replies.extend(replies.map(|message| Input::Received { peer, message }));
                return None;
            }
            Message::Subscribe(Feed::Nothing) if !self.relays.contains(&peer) => {
                self.rescues += 1;
                return None;
            }
            Message::GetPeers if self.are_alive => Message::Peers(Vec::new()),
            Message::Subscribe(feed) => {
                self.feeds.retain(|other| *other != peer);
                self.feeds.extend((feed != Feed::Nothing).then_some(peer));
                return None;
            }
            Message::Tip { .. } | Message::GetPeers => return None,
            other => {
                self.sent.push((peer, other));
                return None;
            }
        })
    }
}

#[test]
fn a_metered_node_has_four_relays_and_one_feed_until_statements_are_overdue() {
    for (role, counts) in [(Role::Leaf, (8, 3)), (Role::Metered, (4, 1))] {
        let mut leaf = Leaf::build(role, Admission::Visitor, 8, Duration::ZERO);
        assert_eq!((leaf.relays.len(), leaf.feeds.len()), counts);
        leaf.run_for(Duration::from_secs(14), Duration::ZERO);
        assert_eq!(leaf.feeds.len(), leaf.relays.len());
    }
}

#[test]
fn a_node_that_has_moved_calls_its_old_relays_without_waiting_for_a_provider() {
    let mut leaf = Leaf::new(Role::Leaf);
    leaf.machine.handle(at(START), Input::Moved);
    let outputs = std::iter::from_fn(|| leaf.machine.poll());
    let calls = outputs.filter(|it| matches!(it, Output::Dial { target: Target::Relay(_), .. }));
    assert_eq!(calls.count(), 2);
}

#[test]
fn a_leaf_gives_a_relay_that_is_far_behind_as_much_history_as_it_fetched_and_no_more() {
    let mut leaf = Leaf::new(Role::Listener { port: 7413 });
    leaf.catch_up();
    let ask = Message::GetBundle { block: leaf.blocks["a1"].id(), waited_ms: 0 };
    let is_served =
        |sent: Vec<(PeerId, Message)>| matches!(sent[..], [(_, Message::Bundle { .. })]);
    assert_eq!(leaf.hear_holds(1, "a8"), []);
    assert!(!is_served(leaf.hear(1, ask.clone())));

    let offer = Message::Holds { from: 1, to: leaf.blocks["a40"].id() };
    assert_eq!(leaf.hear_holds(1, "a7"), [(leaf.relays[1], offer)]);
    assert!(!is_served(leaf.hear(0, ask.clone())));
    assert_eq!((0..30).filter(|_| is_served(leaf.hear(1, ask.clone()))).count(), 30);

    // These are all admitted before the first is served.
    for _ in 0..20 {
        leaf.machine
            .handle(at(START), Input::Received { peer: leaf.relays[1], message: ask.clone() });
    }
    leaf.give(Input::Tick);
    let bundles = leaf.sent.iter().filter(|(_, it)| matches!(it, Message::Bundle { .. }));
    assert_eq!((bundles.count(), leaf.sent.len()), (10, 20));
    assert_eq!(leaf.hear_holds(0, "a0"), []);
}

#[test]
fn a_relay_is_offered_history_again_only_once_the_leaf_has_got_far_beyond_its_last_offer() {
    let mut leaf = Leaf::new(Role::Listener { port: 7413 });
    leaf.blocks.fork("a", "a40", 40);
    leaf.catch_up();
    assert_eq!(leaf.hear_holds(1, "a0").len(), 1);
    leaf.hear(0, Message::Tip { tip: leaf.blocks["a80"].id(), headers: Vec::new() });
    let offer = Message::Holds { from: 1, to: leaf.blocks["a73"].id() };
    assert_eq!(leaf.hear_holds(0, "a80"), [(leaf.relays[1], offer)]);
}

#[test]
fn a_node_that_is_told_not_to_relay_offers_no_history() {
    let mut leaf = Leaf::new(Role::Leaf);
    leaf.catch_up();
    assert_eq!(leaf.hear_holds(1, "a0"), []);
}

#[test]
fn relays_push_a_stripe_each_and_one_that_is_done_takes_over_from_one_that_sends_nothing() {
    let mut leaf = Leaf::striped();
    leaf.hear_slices(0, &[0]);
    leaf.hear_outline(0);
    leaf.hear_slices(0, &[2, 4, 6, 8, 10]);

    let mut sent = leaf.hear_holds(0, "a1");
    sent.extend(leaf.run_for(Duration::from_millis(150), Duration::ZERO));
    let mut asked = SliceSet::EMPTY;
    for (to, message) in sent {
        match message {
            Message::GetSlices { slices, .. } if to == leaf.relays[0] => asked = asked | slices,
            other => panic!("it sends {other:?}"),
        }
    }
    assert_eq!(asked, (1..12).step_by(2).collect());

    let (block, form, bytes) = (leaf.blocks["a1"].id(), Form::Plain, Bytes::from_static(BUNDLE));
    for index in asked.iter() {
        let sent = leaf.hear(0, Message::Slice { block, index, form, bytes: bytes.clone() });
        assert_eq!(sent, [(leaf.relays[1], Message::Cancel { block, slice: Some(index) })]);
    }
    assert_eq!(leaf.machine.stats().applied_height, 1);
}

#[test]
fn a_block_that_a_burst_has_made_old_is_fetched_whole_although_its_stripes_are_still_owed() {
    let mut leaf = Leaf::striped();
    leaf.hear(0, Message::Tip { tip: leaf.blocks["a40"].id(), headers: Vec::new() });
    leaf.hear_holds(0, "a40");
    assert_eq!(leaf.machine.stats().applied_height, 40);
}

#[test]
fn a_relay_takes_over_nothing_while_it_is_late_itself_or_the_other_keeps_delivering() {
    let mut leaf = Leaf::striped();
    leaf.hear_outline(0);
    leaf.hear_slices(0, &[0, 2, 4, 6, 8]);
    assert_eq!(leaf.hear_holds(0, "a1"), []);
    assert_eq!(leaf.run_for(Duration::from_secs(1), Duration::ZERO), []);

    let mut leaf = Leaf::striped();
    leaf.hear_outline(0);
    leaf.hear_slices(0, &[0, 2, 4, 6, 8, 10]);
    assert_eq!(leaf.hear_holds(0, "a1"), []);
    for index in (1..12).step_by(2) {
        assert_eq!(leaf.run_for(Duration::from_millis(50), Duration::ZERO), []);
        leaf.hear_slices(1, &[index]);
    }
}

#[test]
fn a_stripe_is_owed_from_when_anyone_offers_the_block_and_a_relay_that_withheld_gets_no_more() {
    let mut leaf = Leaf::striped();
    leaf.hear_outline(0);
    leaf.hear_slices(0, &[0, 2, 4, 6, 8, 10]);
    leaf.hear_slices(1, &[1, 3, 5, 7, 9]);
    leaf.wait(Duration::from_secs(1));
    assert_eq!(leaf.hear_holds(0, "a1"), []);
    leaf.wait(Duration::from_millis(400));
    let (block, form, slices) = (leaf.blocks["a1"].id(), Form::Plain, [11].into_iter().collect());
    let ask = Message::GetSlices { block, slices, outline: false, form };
    assert_eq!(leaf.sent, [(leaf.relays[0], ask)]);

    leaf.hear(0, Message::Slice { block, index: 11, form, bytes: Bytes::from_static(BUNDLE) });
    assert_eq!(leaf.machine.stats().applied_height, 1);
    assert_eq!(leaf.hear_new(1, "a2"), []);
}

#[test]
fn no_stripe_is_asked_by_a_relay_that_has_the_header_by_a_providers_member_or_once_slices_are_pulled()
 {
    let mut relay = Leaf::new(Role::Listener { port: 7413 });
    relay.admit_leaf(PeerId::accepted(1));
    relay.hear(0, Message::Tip { tip: relay.blocks["a1"].id(), headers: Vec::new() });
    let member = Leaf::with_provider(Role::Leaf, Admission::Admitted);
    let mut puller = Leaf::new(Role::Leaf);
    let block = puller.blocks["a1"].id();
    puller.hear(0, Message::Tip { tip: block, headers: Vec::new() });
    puller.hear(0, Message::Have { block, slices: SliceSet::first(1) });
    for mut node in [relay, member, puller] {
        let last = node.relays.len() - 1;
        node.hear_holds(last, "a0");
        assert_eq!(node.hear_new(last, "a1"), []);
    }
}

#[test]
fn a_relay_names_slices_to_a_leaf_only_when_it_admits_it() {
    let mut node = Leaf::new(Role::Listener { port: 7413 });
    node.admit_leaf(PeerId::accepted(1));
    // It has become a relay, and joined its own two again.
    let (own, block) = (node.relays.len() - 1, node.blocks["a1"].id());
    let bytes = Bytes::from_static(BUNDLE);
    node.hear_new(own, "a1");
    // The slices of a lone block this small would be named to no relay either.
    node.hear_new(own, "a2");
    node.hear(own, Message::Have { block, slices: SliceSet::first(2) });
    node.hear(own, Message::Outline { block, bytes: bytes.clone() });
    let slice = |index| Message::Slice { block, index, form: Form::Plain, bytes: bytes.clone() };
    node.hear(own, slice(0));

    let late = PeerId::accepted(2);
    node.admit_leaf(late);
    node.give(Input::Received { peer: node.relays[own], message: slice(1) });
    node.wait(Duration::from_secs(1));
    node.sent.retain(|(_, message)| matches!(message, Message::Have { .. }));
    let have = |count| Message::Have { block, slices: SliceSet::first(count) };
    assert_eq!(node.sent, [(late, have(1)), (node.relays[own - 1], have(2))]);
}

#[test]
fn a_relay_that_is_catching_up_gets_no_stripe() {
    let mut leaf = Leaf::new(Role::Leaf);
    leaf.blocks.fork("a", "a40", 1);
    leaf.catch_up();
    leaf.hear_holds(1, "a0");
    assert_eq!(leaf.hear_new(1, "a41"), []);
    let sent = leaf.hear_new(0, "a41");
    assert!(matches!(sent[..], [(_, Message::Push { slices: SliceSet::ALL, .. })]), "{sent:?}");
    // None is left for it when it has caught up.
    leaf.hear_holds(1, "a40");
    assert_eq!(leaf.hear_new(1, "a41"), []);
}

#[test]
fn a_second_refusal_of_slices_does_not_end_the_request_for_the_whole_bundle() {
    let mut leaf = Leaf::new(Role::Leaf);
    leaf.by_hand = true;
    let block = leaf.blocks["a1"].id();
    leaf.hear(0, Message::Tip { tip: block, headers: Vec::new() });
    leaf.hear(0, Message::Have { block, slices: SliceSet::first(SLICES.into()) });
    leaf.hear_holds(0, "a1");
    let sent = leaf.hear(0, Message::NoSlices { block });
    assert!(matches!(sent[..], [(_, Message::GetBundle { .. })]), "{sent:?}");
    assert_eq!(leaf.hear(0, Message::NoSlices { block }), []);
    leaf.hear(0, Message::Bundle { block, part: 0, parts: 1, bytes: Bytes::from_static(BUNDLE) });
    assert_eq!(leaf.machine.stats().applied_height, 1);
}

#[test]
fn a_stripe_of_a_block_that_was_in_the_log_does_not_pass_for_a_request_after_a_rollback() {
    let mut leaf = Leaf::new(Role::Leaf);
    let (start, block) = (leaf.blocks["a0"].clone(), leaf.blocks["a1"].id());
    leaf.hear_holds(0, "a0");
    let sent = leaf.hear_new(0, "a1");
    assert!(matches!(sent[..], [(_, Message::Push { slices: SliceSet::ALL, .. })]), "{sent:?}");
    leaf.give(Input::Done(Done::Applied {
        block,
        ledger: true_ledger(block),
        held_from: 1,
        proven: None,
    }));
    leaf.hear_new(1, "a2");

    let ledger = true_ledger(start.id());
    leaf.give(Input::Done(Done::Rewound { tip: start, ledger, held_to: 0, proven: None }));
    let slices = SliceSet::first(1);
    let sent = leaf.hear(1, Message::Have { block, slices });
    let ask = Message::GetSlices { block, slices, outline: true, form: Form::Plain };
    assert_eq!(sent, [(leaf.relays[1], ask)]);
}

#[test]
fn a_leaf_turns_to_a_provider_within_three_seconds_if_its_relays_are_gone_and_not_just_slow() {
    for are_alive in [false, true] {
        let mut leaf = Leaf { are_alive, ..Leaf::with_relays(8, Duration::ZERO) };
        for relay in 0..8 {
            leaf.hear_holds(relay, "a0");
            leaf.hear_new(relay, "a1");
        }
        leaf.rescues = 0;
        leaf.run_for(Duration::from_secs(3), Duration::ZERO);
        assert_eq!(leaf.rescues > 0, !are_alive);
    }
}

#[test]
fn a_stalled_stripe_is_taken_over_later_on_a_slow_line_but_within_seconds() {
    let mut leaf = Leaf::striped();
    leaf.hear_outline(0);
    (0..2).for_each(|relay| drop(leaf.hear_holds(relay, "a1")));
    let (block, form, bytes) = (leaf.blocks["a1"].id(), Form::Plain, Bytes::from(vec![0; 8_000]));
    for index in 0..11 {
        leaf.now += Duration::from_millis(900);
        leaf.hear(
            usize::from(index % 2),
            Message::Slice { block, index, form, bytes: bytes.clone() },
        );
    }
    let mut asks_within = |seconds| {
        let sent = leaf.run_for(Duration::from_secs(seconds), Duration::ZERO);
        sent.iter().any(|(_, it)| matches!(it, Message::GetSlices { .. }))
    };
    assert_eq!([asks_within(9), asks_within(6)], [false, true]);
}

#[test]
fn an_expelled_relay_is_dialled_again_only_after_ten_minutes() {
    let mut leaf = Leaf { are_alive: true, ..Leaf::new(Role::Leaf) };
    leaf.give(Input::Command(Command::Expel { peer: leaf.relays[0] }));
    leaf.run_for(Duration::from_secs(590), Duration::ZERO);
    assert_eq!(leaf.relays.len(), 2);
    leaf.run_for(Duration::from_secs(200), Duration::ZERO);
    assert_eq!(leaf.relays.len(), 3);
}
