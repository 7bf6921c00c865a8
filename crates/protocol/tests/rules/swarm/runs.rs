//! A node that is behind takes runs in parts from several peers, and bundles where runs fail it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::{Extent, Span};
use kestrel_protocol::limits::{GLOSSARY_PARTS, RUN_PARTS};
use kestrel_protocol::*;

use super::Leaf;

const TRUE: u8 = 1;
const FALSE: u8 = 2;
const PART_BYTES: usize = 25_000;
const LEADING: usize = RUN_PARTS - GLOSSARY_PARTS;

/// The parts that each relay has been asked for and has yet to send, as (relay, run, index).
type Owed = Vec<(usize, RunId, u8)>;

struct CatchUp {
    leaf: Leaf,
    owed: Owed,
    /// Every part that was ever asked for, and the height of every bundle.
    parts: Owed,
    bundles: BTreeSet<u32>,
}

fn proven(spans: impl IntoIterator<Item = u32>) -> Arc<HeldRuns> {
    Arc::new(HeldRuns { proven: spans.into_iter().map(Span).collect(), ..HeldRuns::default() })
}

/// The first span, and an interim run of the second.
fn interim(last: u32) -> Message {
    Message::HoldsRuns(Arc::new(HeldRuns {
        interim: vec![Extent { last }],
        ..(*proven([0])).clone()
    }))
}

impl CatchUp {
    /// A leaf at `a0` that knows the headers up to height `tip`.
    fn behind(relays: u8, tip: u32) -> Self {
        Self::at(0, relays, tip)
    }

    /// The same, if its chain ended at height `held` until now.
    fn at(held: u32, relays: u8, tip: u32) -> Self {
        let mut leaf = Leaf::with_relays(relays, Duration::from_millis(240));
        if held > 0 {
            let held = format!("a{held}");
            leaf.by_hand = false;
            leaf.hear(0, Message::Tip { tip: leaf.blocks[&held].id(), headers: Vec::new() });
            leaf.hear_holds(0, &held);
            leaf.by_hand = true;
        }
        leaf.blocks.fork("a", "a40", tip - 40);
        let tip = leaf.blocks[&format!("a{tip}")].id();
        leaf.hear(0, Message::Tip { tip, headers: Vec::new() });
        leaf.jobs.clear();
        Self { leaf, owed: Vec::new(), parts: Vec::new(), bundles: BTreeSet::new() }
    }

    /// The same, with every relay offering the run of the first span.
    fn offered(relays: u8) -> Self {
        let mut this = Self::behind(relays, 50);
        (0..relays.into()).for_each(|relay| this.hear(relay, Message::HoldsRuns(proven([0]))));
        this
    }

    fn hear(&mut self, relay: usize, message: Message) {
        let sent = self.leaf.hear(relay, message);
        self.note(sent);
    }

    fn hear_holds(&mut self, relay: usize, to: &str) {
        let sent = self.leaf.hear_holds(relay, to);
        self.note(sent);
    }

    fn done(&mut self, done: Done) {
        self.leaf.give(Input::Done(done));
        let sent = std::mem::take(&mut self.leaf.sent);
        self.note(sent);
    }

    fn wait(&mut self, millis: u64) {
        let sent = self.leaf.run_for(Duration::from_millis(millis), Duration::ZERO);
        self.note(sent);
    }

    fn note(&mut self, sent: Vec<(PeerId, Message)>) {
        for (to, message) in sent {
            let Some(relay) = self.leaf.relays.iter().position(|it| *it == to) else { continue };
            match message {
                Message::GetRun { run, parts, .. } => {
                    self.owed.extend(parts.iter().map(|index| (relay, run, index)));
                    self.parts.extend(parts.iter().map(|index| (relay, run, index)));
                }
                Message::CancelRun { run, parts } => {
                    self.owed.retain(|it| (it.0, it.1) != (relay, run) || !parts.contains(it.2));
                }
                Message::GetBundle { block, .. } => _ = self.bundles.insert(block.height),
                _ => {}
            }
        }
    }

    /// Relays answer in turn until none owes a part for which `edition` gives one.
    fn serve_with(&mut self, bytes: usize, edition: impl Fn(usize, u8) -> Option<u8>) {
        while let Some(at) = self.owed.iter().position(|it| edition(it.0, it.2).is_some()) {
            let (relay, run, index) = self.owed.remove(at);
            let bytes = Bytes::from(vec![edition(relay, index).unwrap(); bytes]);
            self.leaf.now += Duration::from_millis(2);
            self.hear(relay, Message::RunPart { run, index, chunk: 0, chunks: 1, bytes });
        }
    }

    fn serve(&mut self) {
        self.serve_with(PART_BYTES, |_, _| Some(TRUE));
    }

    /// Answers the oldest check, and returns which edition that was of.
    fn judge(&mut self, verdict: Option<RunVerdict>) -> u8 {
        let at = self.leaf.jobs.iter().position(|job| matches!(job, Job::CheckRun { .. }));
        let Job::CheckRun { run, edition, parts, hold } = self.leaf.jobs.remove(at.unwrap()) else {
            unreachable!()
        };
        // The ledger starts inside the first span, and has no layer from before it.
        let count =
            if run.span() > Span(0) && parts.len() == LEADING { LEADING } else { RUN_PARTS };
        assert!(parts.iter().map(|(index, _)| usize::from(*index)).eq(0..count));
        assert!(parts.iter().all(|(_, chunks)| chunks[0].starts_with(&edition)));
        let verdict = verdict.unwrap_or(RunVerdict::Good { held: hold });
        self.done(Done::RunChecked { run, edition: Some(edition), verdict });
        edition[0]
    }

    fn expelled(&self) -> Vec<usize> {
        let Leaf { relays, closed, .. } = &self.leaf;
        (0..relays.len()).filter(|relay| closed.contains(&relays[*relay])).collect()
    }

    fn height(&self) -> u32 {
        self.leaf.machine.stats().applied_height
    }
}

#[test]
fn each_part_of_a_run_is_fetched_once_from_one_of_several_peers_and_none_of_its_bundles() {
    let mut node = CatchUp::offered(3);
    (0..3).for_each(|relay| node.hear_holds(relay, "a50"));
    node.serve();
    node.judge(None);
    assert_eq!(node.height(), 29);
    let suppliers: BTreeSet<_> = node.parts.iter().map(|it| it.0).collect();
    assert_eq!((node.parts.len(), suppliers.len()), (RUN_PARTS, 3));
    assert_eq!(node.bundles.first(), Some(&30));
}

#[test]
fn the_next_run_is_fetched_while_the_last_is_checked() {
    let mut node = CatchUp::behind(2, 80);
    (0..2).for_each(|relay| node.hear(relay, Message::HoldsRuns(proven([0, 1]))));
    node.serve();
    assert_eq!((node.parts.len(), node.height()), (RUN_PARTS + LEADING, 0));
    (0..2).for_each(|_| _ = node.judge(None));
    assert_eq!(node.height(), 59);
}

#[test]
fn runs_are_fetched_far_ahead_and_checked_once_the_ledger_knows_their_names() {
    let mut node = CatchUp::behind(2, 330);
    (0..2).for_each(|relay| node.hear(relay, Message::HoldsRuns(proven(0..10))));
    node.serve();
    let checks = |node: &CatchUp| {
        node.leaf.jobs.iter().filter(|job| matches!(job, Job::CheckRun { .. })).count()
    };
    assert_eq!((node.parts.len(), checks(&node)), (RUN_PARTS + 9 * LEADING, 4));
    node.judge(None);
    assert_eq!((node.height(), checks(&node)), (29, 4));
    (1..10).for_each(|_| _ = node.judge(None));
    assert_eq!((node.parts.len(), node.height()), (RUN_PARTS + 9 * LEADING, 299));
}

#[test]
fn a_glossary_that_the_ledger_cannot_give_is_fetched_and_nobody_is_blamed() {
    let mut node = CatchUp::behind(2, 80);
    (0..2).for_each(|relay| node.hear(relay, Message::HoldsRuns(proven([0, 1]))));
    node.serve();
    node.judge(None);
    node.parts.clear();
    node.judge(Some(RunVerdict::NeedsRest));
    node.serve();
    let asked = BTreeSet::from_iter(node.parts.iter().map(|it| usize::from(it.2)));
    assert!(asked.into_iter().eq(LEADING..RUN_PARTS));
    node.judge(None);
    assert_eq!((node.height(), node.expelled()), (59, Vec::new()));
}

#[test]
fn a_liar_that_withholds_its_glossary_does_not_cost_the_node_the_true_one() {
    let mut node = CatchUp::behind(2, 80);
    node.hear(0, Message::HoldsRuns(proven([0])));
    node.serve();
    node.judge(None);
    node.hear(1, Message::HoldsRuns(proven([1])));
    node.serve_with(PART_BYTES, |_, _| Some(FALSE));
    assert_eq!(node.judge(Some(RunVerdict::NeedsRest)), FALSE);
    node.hear(0, Message::HoldsRuns(proven([0, 1])));
    node.wait(3_000);
    node.parts.clear();
    node.serve_with(PART_BYTES, |relay, _| (relay == 0).then_some(TRUE));
    assert!(node.parts.iter().all(|it| it.0 == 1 || usize::from(it.2) < LEADING));
    assert_eq!((node.judge(None), node.height()), (TRUE, 59));
}

#[test]
fn the_bundles_after_the_last_run_are_asked_for_before_the_ledger_is_near_them() {
    let mut node = CatchUp::behind(2, 200);
    node.hear(0, Message::HoldsRuns(proven(0..6)));
    node.hear_holds(0, "a200");
    node.serve();
    assert_eq!((node.bundles.first(), node.height()), (Some(&180), 0));
}

#[test]
fn a_bad_part_convicts_only_its_sender_and_only_that_part_is_fetched_again() {
    let mut node = CatchUp::offered(3);
    node.serve();
    let (liar, _, index) = node.parts[5];
    node.parts.clear();
    node.judge(Some(RunVerdict::BadParts([index].into_iter().collect())));
    assert_eq!(node.expelled(), [liar]);
    assert_eq!(Vec::from_iter(node.parts.iter().map(|it| it.2)), [index]);
    node.serve();
    node.judge(None);
    assert_eq!(node.height(), 29);
}

#[test]
fn a_false_edition_convicts_all_who_named_it_and_nobody_else() {
    let mut node = CatchUp::offered(3);
    node.serve_with(PART_BYTES, |relay, _| (relay < 2).then_some(FALSE));
    node.wait(3_000);
    node.serve_with(PART_BYTES, |relay, _| Some(if relay < 2 { FALSE } else { TRUE }));
    assert_eq!(node.judge(Some(RunVerdict::Bad)), FALSE);
    assert_eq!(node.expelled(), [0, 1]);
    node.serve();
    assert_eq!((node.judge(None), node.height()), (TRUE, 29));
}

#[test]
fn most_peers_cannot_hold_up_a_run_with_an_edition_that_they_never_complete() {
    let mut node = CatchUp::offered(3);
    node.serve_with(PART_BYTES, |relay, index| match relay {
        2 => Some(TRUE),
        _ => (usize::from(index) < RUN_PARTS - 1).then_some(FALSE),
    });
    assert_eq!((node.judge(None), node.height()), (TRUE, 29));
}

#[test]
fn editions_that_are_never_completed_cannot_fill_memory() {
    const LIARS: u8 = 8;
    let mut node = CatchUp::offered(LIARS);
    let parts: Vec<_> =
        (0..LIARS).map(|it| Bytes::from(vec![it; limits::MAX_RUN_PART_BYTES])).collect();
    let mut copies = Vec::new();
    for _ in 0..usize::from(LIARS) * (RUN_PARTS - 1) {
        // The budget grows only with a rate, which takes time to measure.
        node.wait(10);
        let Some(at) = node.owed.iter().position(|it| usize::from(it.2) < RUN_PARTS - 1) else {
            break;
        };
        let (relay, run, index) = node.owed.remove(at);
        let part = Arc::<[u8]>::from(&parts[relay][..]);
        copies.push(Arc::downgrade(&part));
        let bytes = Bytes::from_owner(part);
        node.hear(relay, Message::RunPart { run, index, chunk: 0, chunks: 1, bytes });
        let held = copies.iter().filter(|it| it.strong_count() > 0).count();
        assert!(held * limits::MAX_RUN_PART_BYTES < 70_000_000, "{held} parts are held");
    }
    assert!(copies.len() > 60, "only {} parts were asked for", copies.len());
}

#[test]
fn long_runs_wait_for_a_late_first_one_and_are_not_fetched_only_to_be_dropped() {
    let mut node = CatchUp::behind(1, 600);
    node.hear(0, Message::HoldsRuns(proven(4..19)));
    let calls = std::cell::Cell::new(0);
    node.serve_with(500_000, |_, _| (calls.replace(calls.get() + 1) < 300).then_some(TRUE));
    assert!((2 * LEADING..128).contains(&node.parts.len()), "{} parts", node.parts.len());
}

#[test]
fn a_run_that_is_withheld_is_soon_fetched_as_bundles() {
    let mut node = CatchUp::behind(3, 50);
    node.hear(0, Message::HoldsRuns(proven([0])));
    (1..3).for_each(|relay| node.hear_holds(relay, "a29"));
    assert_eq!(node.bundles.first(), None);
    node.wait(3_000);
    assert_eq!(node.bundles.first(), Some(&1));
}

#[test]
fn a_refused_run_is_asked_of_another_peer_at_once() {
    let mut node = CatchUp::offered(2);
    let run = node.owed[0].1;
    node.owed.retain(|it| it.0 == 1);
    node.hear(0, Message::NoRun { run });
    node.serve_with(PART_BYTES, |relay, _| (relay == 1).then_some(TRUE));
    node.judge(None);
    assert_eq!((node.height(), node.owed.len()), (29, 0));
}

#[test]
fn a_node_that_lacks_only_the_end_of_a_span_takes_its_bundles() {
    for (held, takes_run) in [("a10", true), ("a25", false)] {
        let mut node = CatchUp::behind(2, 50);
        node.leaf.by_hand = false;
        node.hear_holds(0, held);
        node.leaf.by_hand = true;
        node.hear_holds(0, "a29");
        node.hear(1, Message::HoldsRuns(proven([0])));
        assert_eq!(!node.parts.is_empty(), takes_run, "from {held}");
    }
}

#[test]
fn a_processor_that_falls_behind_the_proofs_is_given_bundles() {
    for (checking_ms, takes_run) in [(50, true), (30_000, false)] {
        let mut node = CatchUp::behind(3, 80);
        node.hear(0, Message::HoldsRuns(proven([0])));
        node.serve();
        node.parts.clear();
        node.leaf.now += Duration::from_millis(checking_ms);
        node.hear_holds(2, "a80");
        node.hear(1, Message::HoldsRuns(proven([0, 1])));
        assert_eq!(!node.parts.is_empty(), takes_run, "after {checking_ms} ms");
    }
}

#[test]
fn a_run_in_the_log_is_fetched_again_only_if_it_turns_out_to_be_lost() {
    let mut node = CatchUp::behind(2, 50);
    node.done(Done::Runs(RunInventory { held: proven([0]), bytes: 1, was_full: false }));
    node.hear(0, Message::HoldsRuns(proven([0])));
    node.hear_holds(1, "a29");
    assert_eq!((node.parts.len(), node.bundles.len()), (0, 0));
    let [Job::LoadRun { run, ref hold }] = node.leaf.jobs[..] else {
        panic!("{:?}", node.leaf.jobs)
    };
    assert!(hold.iter().map(|block| block.height).eq(1..=29));
    node.done(Done::RunChecked { run, edition: None, verdict: RunVerdict::Unusable });
    assert!(!node.parts.is_empty());
}

#[test]
fn only_a_node_that_is_far_behind_takes_proofs_of_recent_blocks_and_only_of_settled_ones() {
    for (held, tip, takes_run) in [(0, 45, false), (0, 46, true), (29, 59, false), (29, 60, true)] {
        let mut node = CatchUp::at(held, 2, tip);
        node.hear(0, interim(44));
        node.serve();
        let is_asked = node.parts.iter().any(|it| it.1.last.height == 44);
        assert_eq!(is_asked, takes_run, "from {held} to {tip}");
    }
}

#[test]
fn only_the_blocks_after_an_interim_run_and_the_newest_sixteen_come_as_bundles() {
    for (tip, proven) in [(56, 40), (59, 43), (60, 44), (61, 44)] {
        let mut node = CatchUp::behind(2, tip);
        (0..2).for_each(|relay| node.hear(relay, interim(44)));
        node.serve();
        (0..2).for_each(|_| _ = node.judge(None));
        (0..2).for_each(|relay| node.hear_holds(relay, &format!("a{tip}")));
        let first_bundle = node.bundles.first().copied();
        assert_eq!((node.height(), first_bundle), (proven, Some(proven + 1)), "tip {tip}");
    }
}

#[test]
fn no_block_of_an_interim_run_is_fetched_as_a_bundle_too() {
    let mut node = CatchUp::behind(2, 60);
    (0..2).for_each(|relay| node.hear(relay, interim(44)));
    (0..2).for_each(|relay| node.hear_holds(relay, "a60"));
    node.serve();
    (0..2).for_each(|_| _ = node.judge(None));
    assert_eq!((node.height(), node.bundles.first()), (44, Some(&45)));
}

#[test]
fn an_interim_run_gives_way_to_a_longer_one_and_never_to_a_shorter() {
    let mut node = CatchUp::behind(1, 65);
    for last in [39, 49, 44] {
        node.hear(0, interim(last));
    }
    node.serve();
    assert!(node.parts.iter().all(|it| it.1.last.height == 29));
    node.hear(0, interim(49));
    node.serve();
    (0..2).for_each(|_| _ = node.judge(None));
    assert_eq!(node.height(), 49);
}

#[test]
fn a_peer_that_has_replaced_its_interim_run_is_still_asked_for_the_others() {
    let mut node = CatchUp::behind(1, 50);
    node.hear(0, interim(44));
    node.serve_with(PART_BYTES, |_, index| (index != 15).then_some(TRUE));
    let (_, run, _) = node.owed.pop().unwrap();
    assert!(run.extent().is_interim());
    node.hear(0, Message::NoRun { run });
    node.serve();
    node.judge(Some(RunVerdict::Unusable));
    node.hear(0, Message::Tip { tip: node.leaf.blocks["a50"].id(), headers: Vec::new() });
    node.done(Done::Runs(RunInventory { held: proven([9]), bytes: 1, was_full: false }));
    assert!(node.owed.iter().all(|it| it.1.last.height == 29) && !node.owed.is_empty());
}

#[test]
fn an_interim_run_that_is_withheld_is_soon_fetched_as_bundles() {
    let mut node = CatchUp::behind(3, 50);
    node.hear(0, Message::HoldsRuns(proven([0])));
    node.serve();
    node.hear(0, interim(44));
    node.judge(None);
    (1..3).for_each(|relay| node.hear_holds(relay, "a44"));
    assert_eq!(node.bundles.first(), None);
    node.wait(3_000);
    assert_eq!(node.bundles.first(), Some(&30));
}

#[test]
fn an_offer_of_an_old_interim_run_does_not_hide_the_bare_run_of_its_span() {
    let mut node = CatchUp::behind(2, 80);
    node.hear(0, interim(44));
    let bare = HeldRuns { bare: [Span(1)].into_iter().collect(), ..HeldRuns::default() };
    node.hear(1, Message::HoldsRuns(Arc::new(bare)));
    assert!(node.owed.iter().any(|(relay, run, _)| *relay == 1 && run.last.height == 59));
}

#[test]
fn once_a_proof_is_shown_false_only_bare_runs_and_bundles_are_fetched() {
    let mut node = CatchUp::offered(2);
    node.done(Done::FalseProofChecked { from: PeerId(0), evidence: Some(Bytes::new()) });
    assert_eq!(node.owed, []);
    let bare = HeldRuns { bare: [Span(0)].into_iter().collect(), ..HeldRuns::default() };
    node.hear(1, Message::HoldsRuns(Arc::new(bare)));
    node.serve();
    node.judge(None);
    assert!(node.parts.last().is_some_and(|(relay, run, _)| *relay == 1 && !run.proven));
    assert_eq!(node.height(), 29);
}

#[test]
fn a_reorganisation_withdraws_the_requests_for_a_run_that_it_reaches() {
    let mut node = CatchUp::offered(2);
    let old = node.owed[0].1;
    node.leaf.blocks.fork("b", "a28", 25);
    node.hear(0, Message::Tip { tip: node.leaf.blocks["b53"].id(), headers: Vec::new() });
    assert!(node.owed.iter().all(|it| it.1.last == node.leaf.blocks["b29"].id()), "not {old:?}");
}
