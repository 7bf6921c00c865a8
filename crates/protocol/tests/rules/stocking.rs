//! How a host comes by its runs and serves them, and when a provider proves.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_chain::{Extent, Span};
use kestrel_protocol::limits::{PROOF_PARTS, PROVING_WAIT_BLOCKS, RUN_PARTS, SETTLED_BLOCKS};
use kestrel_protocol::*;

use crate::provider::{MEMBER, Provider};

/// The first span whose bundles the provider has all of.
const SPAN: Span = Span(1);
const WHOLE: Extent = Extent { last: 59 };
/// Longer than a host pauses between two runs.
const PAUSE_S: u64 = 3;

fn held(proven: &[u32], bare: &[u32]) -> Arc<HeldRuns> {
    let set = |spans: &[u32]| spans.iter().copied().map(Span).collect();
    Arc::new(HeldRuns { proven: set(proven), bare: set(bare), interim: Vec::new() })
}

impl Provider {
    /// It has applied `SPAN` and so many blocks more, and its log has these runs.
    fn past_span(blocks: u32, logged: Arc<HeldRuns>) -> Self {
        let mut provider = Self::new();
        provider.blocks.fork("a", "a20", 100);
        provider.lists(logged);
        provider.grows_to(SPAN.last() + blocks);
        provider
    }

    fn grows_to(&mut self, height: u32) {
        self.full_node_reaches(&format!("a{height}"));
        self.pause();
    }

    fn lists(&mut self, held: Arc<HeldRuns>) {
        self.logged = held.clone();
        self.give(Input::Done(Done::Runs(RunInventory { held, bytes: 0, was_full: false })));
    }

    fn pause(&mut self) {
        self.wait(PAUSE_S);
    }

    fn run(&self) -> RunId {
        RunId { last: self.blocks["a59"].id(), proven: true }
    }

    /// It has the bare run, and has begun to fetch the proofs that its member offers.
    fn fetching_proofs() -> Self {
        let mut provider = Self::past_span(SETTLED_BLOCKS, held(&[], &[1]));
        provider.hear(MEMBER, Message::HoldsRuns(held(&[1], &[])));
        provider.pause();
        assert!(matches!(provider.jobs.pop(), Some(Job::ReadRunEnd { extent: WHOLE })));
        provider.sent.clear();
        provider.give(Input::Done(Done::RunEndRead(Some(provider.run().last))));
        provider
    }

    /// The member sends every part that it is asked for. Returns their indices.
    fn is_served(&mut self) -> Vec<u8> {
        let (mut asked, mut served) = (std::mem::take(&mut self.sent), Vec::new());
        while let Some(message) = asked.pop() {
            let Message::GetRun { run, parts, .. } = message else { continue };
            for index in parts.iter() {
                let bytes = Bytes::from_static(&[1; 100]);
                asked.extend(
                    self.hear(MEMBER, Message::RunPart { run, index, chunk: 0, chunks: 1, bytes }),
                );
                served.push(index);
            }
        }
        served
    }

    fn judges(&mut self, verdict: RunVerdict) {
        let Some(Job::CheckRun { run, edition, hold, .. }) = self.jobs.pop() else { panic!() };
        assert_eq!(hold, []);
        self.give(Input::Done(Done::RunChecked { run, edition: Some(edition), verdict }));
    }
}

#[test]
fn a_host_builds_the_run_of_a_span_once_it_is_settled_and_then_offers_it() {
    let mut provider = Provider::past_span(SETTLED_BLOCKS - 1, held(&[], &[]));
    assert!(provider.jobs.is_empty(), "{:?}", provider.jobs);
    provider.grows_to(SPAN.last() + SETTLED_BLOCKS);
    assert!(matches!(provider.jobs[..], [Job::BuildRun { extent: WHOLE, front: None }]));
    provider.logged = held(&[], &[1]);
    provider.give(Input::Done(Done::RunBuilt { had_front: false }));
    provider.pause();
    assert!(provider.sent.contains(&Message::HoldsRuns(held(&[], &[1]))));
}

#[test]
fn a_host_that_has_the_blocks_fetches_only_the_proofs() {
    let mut provider = Provider::fetching_proofs();
    assert!(provider.is_served().into_iter().eq(0..PROOF_PARTS as u8));
    assert!(
        matches!(&provider.jobs[..], [Job::CheckRun { parts, .. }] if parts.len() == PROOF_PARTS)
    );
}

#[test]
fn proofs_that_do_not_fit_the_blocks_convict_nobody_until_the_rest_has_come() {
    let mut provider = Provider::fetching_proofs();
    provider.is_served();
    provider.judges(RunVerdict::NeedsRest);
    assert!(provider.is_served().into_iter().eq(PROOF_PARTS as u8..RUN_PARTS as u8));
    assert_eq!(provider.closed, []);
    provider.judges(RunVerdict::Bad);
    assert_eq!(provider.closed, [MEMBER]);
}

#[test]
fn stocking_gives_way_to_a_new_block() {
    let mut provider = Provider::fetching_proofs();
    provider.sent.clear();
    provider.full_node_reaches("a66");
    let about_runs =
        |it: &&Message| matches!(it, Message::CancelRun { .. } | Message::GetRun { .. });
    let sent: Vec<_> = provider.sent.iter().filter(about_runs).collect();
    assert!(matches!(sent[..], [Message::CancelRun { .. }, Message::GetRun { .. }]), "{sent:?}");
}

#[test]
fn a_provider_takes_no_block_from_a_member_that_offers_runs() {
    let mut provider = Provider::new();
    provider.blocks.fork("a", "a20", 60);
    provider.hear(MEMBER, Message::HoldsRuns(held(&[0, 1], &[])));
    provider.hear(MEMBER, Message::Holds { from: 0, to: provider.blocks["a80"].id() });
    provider.full_node_reaches("a80");
    assert!(!provider.sent.iter().any(|it| matches!(it, Message::GetRun { .. })));
}

#[test]
fn a_host_reads_only_the_runs_that_it_has() {
    let mut provider = Provider::past_span(SETTLED_BLOCKS, held(&[1], &[]));
    let (run, parts) = (provider.run(), SliceSet::first(2));
    let bare = RunId { proven: false, ..run };
    assert_eq!(
        provider.hear(MEMBER, Message::GetRun { run: bare, parts, waited_ms: 0 }),
        [Message::NoRun { run: bare }]
    );
    provider.hear(MEMBER, Message::GetRun { run, parts, waited_ms: 0 });
    assert!(matches!(provider.jobs[..], [Job::ReadRun { index: 0, .. }]));
    provider.give(Input::Done(Done::RunRead(Some("part".into()))));
    provider.give(Input::Done(Done::RunRead(None)));
    let part = Message::RunPart { run, index: 0, chunk: 0, chunks: 1, bytes: "part".into() };
    assert_eq!(provider.sent, [part, Message::NoRun { run }]);
}

#[test]
fn a_peer_that_asks_for_too_many_parts_or_offers_too_many_ranges_is_expelled() {
    let scattered = Vec::from_iter((0..=limits::MAX_OFFERED_RANGES as u32).map(|it| 2 * it));
    for too_much in [0, 1] {
        let mut provider = Provider::past_span(SETTLED_BLOCKS, held(&[1], &[]));
        let messages = [
            Message::GetRun { run: provider.run(), parts: SliceSet::ALL, waited_ms: 0 },
            Message::HoldsRuns(held(&scattered, &[])),
        ];
        provider.hear(MEMBER, messages[too_much].clone());
        assert_eq!(provider.closed, [MEMBER]);
    }
}

/// The provider's turn for `SPAN` has just come.
fn proving() -> Provider {
    let mut provider =
        Provider::past_span(SETTLED_BLOCKS + PROVING_WAIT_BLOCKS - 1, held(&[], &[1, 2]));
    // An offer is no proof.
    provider.hear(MEMBER, Message::HoldsRuns(held(&[1], &[])));
    assert_eq!(provider.proving, []);
    provider.grows_to(SPAN.last() + SETTLED_BLOCKS + PROVING_WAIT_BLOCKS);
    assert_eq!(std::mem::take(&mut provider.proving), [Some(WHOLE)]);
    provider
}

#[test]
fn a_provider_that_proved_the_last_span_first_starts_on_the_next_at_once() {
    let mut provider = proving();
    provider.give(Input::Command(Command::Proven { extent: WHOLE, front: Some("front".into()) }));
    assert!(matches!(provider.jobs.last(), Some(Job::BuildRun { extent: WHOLE, front: Some(_) })));
    provider.lists(held(&[1], &[2]));
    provider.grows_to(SPAN.next().last() + SETTLED_BLOCKS);
    assert_eq!(provider.proving, [Some(SPAN.next().into())]);
}

#[test]
fn a_provider_stops_proving_when_the_proofs_of_another_come_and_waits_its_turn_again() {
    let mut provider = proving();
    provider.lists(held(&[1], &[2]));
    provider.grows_to(SPAN.next().last() + SETTLED_BLOCKS);
    assert_eq!(provider.proving, [None]);
}

#[test]
fn a_reorganisation_into_the_span_stops_its_proof() {
    let mut provider = proving();
    let tip = provider.blocks["a58"].clone();
    let ledger = crate::world::true_ledger(tip.id());
    provider.give(Input::Done(Done::Rewound { tip, ledger, held_to: 58, proven: None }));
    assert_eq!(provider.proving, [None]);
    provider.jobs.clear();
    provider.give(Input::Command(Command::Proven { extent: WHOLE, front: Some("front".into()) }));
    assert!(provider.jobs.is_empty(), "{:?}", provider.jobs);
}

fn with_interim(last: u32) -> Arc<HeldRuns> {
    Arc::new(HeldRuns { interim: vec![Extent { last }], ..(*held(&[1], &[])).clone() })
}

#[test]
fn a_host_fetches_the_proofs_of_an_interim_run_if_it_is_settled_and_longer_than_its_own() {
    for (offered, is_fetched) in [(64, false), (69, false), (73, false), (74, true), (79, false)] {
        let mut provider = Provider::past_span(21, with_interim(69));
        provider.hear(MEMBER, Message::HoldsRuns(with_interim(offered)));
        provider.pause();
        let is_read =
            matches!(provider.jobs[..], [Job::ReadRunEnd { extent }] if extent.last == offered);
        assert_eq!((is_read, provider.jobs.is_empty()), (is_fetched, !is_fetched), "{offered}");
    }
}

#[test]
fn the_leader_proves_each_interim_run_as_it_settles() {
    let mut provider = proving();
    provider.give(Input::Command(Command::Proven { extent: WHOLE, front: Some("front".into()) }));
    provider.lists(held(&[1], &[]));
    provider.grows_to(63 + SETTLED_BLOCKS);
    assert_eq!(provider.proving, []);
    provider.grows_to(64 + SETTLED_BLOCKS);
    assert_eq!(provider.proving, [Some(Extent { last: 64 })]);
}

#[test]
fn another_provider_proves_whole_spans_first_and_then_the_longest_interim_run_if_one_is_overdue() {
    let cases =
        [(held(&[], &[1]), Some(59)), (with_interim(64), Some(74)), (with_interim(69), None)];
    for (logged, last) in cases {
        let provider = Provider::past_span(15 + SETTLED_BLOCKS, logged);
        assert_eq!(provider.proving, Vec::from_iter(last.map(Extent::ending_at)));
    }
}
