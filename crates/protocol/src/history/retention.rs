//! Ranks the eras for one node, and so decides which runs it wants and which it drops.

use std::ops::Range;

use kestrel_chain::Span;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::HistoryPolicy;
use crate::limits::{FILL_PERCENT, ROOM_REGAINED_IN_BLOCKS};
use crate::{Job, RunInventory, settled_spans};

pub(crate) struct Retention {
    pub policy: HistoryPolicy,
    /// The disk space that runs may take now. A full disk halves it, and new blocks bring it back.
    room: Option<u64>,
}

impl Retention {
    pub fn new(policy: HistoryPolicy) -> Self {
        Self { policy, room: policy.run_bytes() }
    }

    /// The ledger needs the disk more than any peer needs these runs.
    pub fn on_disk_full(&mut self, inventory: &RunInventory) {
        self.room = self.room.map(|room| room.min(inventory.bytes) / 2);
    }

    pub fn on_block(&mut self) {
        let regain =
            |(room, most): (u64, u64)| most.min(room + most.div_ceil(ROOM_REGAINED_IN_BLOCKS));
        self.room = self.room.zip(self.policy.run_bytes()).map(regain);
    }

    /// The spans of every era up to that of the ledger's `tip`, the era most worth keeping first.
    fn ranked(&self, tip: u32) -> impl DoubleEndedIterator<Item = Range<u32>> + use<> {
        let (policy, now) = (self.policy, Span::of(tip));
        let first = policy.era_of(Span::of(policy.genesis_height));
        let mut draws = ChaCha8Rng::seed_from_u64(policy.key);
        draws.set_word_pos(first.into());
        let rank = |era| {
            let age = (now.0 + 1).saturating_sub(policy.spans_of(era).end);
            (u64::from(age) * u64::from(draws.next_u32()), !era)
        };
        let mut eras: Vec<_> = (first..=policy.era_of(now)).map(rank).collect();
        eras.sort_unstable();
        eras.into_iter().map(move |(_, era)| policy.spans_of(!era))
    }

    /// The settled spans that the node should have, the most wanted first. They stop short of its
    /// room, so that it never fetches a run only to drop it.
    pub fn wanted(&self, inventory: &RunInventory, tip: u32) -> impl Iterator<Item = Span> + use<> {
        let count = match self.room {
            None => u64::MAX,
            Some(0) => 0,
            Some(room) => {
                let mean = inventory.bytes.checked_div(inventory.held.len()).unwrap_or(room);
                (room / 100 * FILL_PERCENT / mean.max(1)).max(1)
            }
        };
        let settled = settled_spans(self.policy.genesis_height + 1, tip);
        let clipped = move |era: Range<u32>| era.start.max(settled.start)..era.end.min(settled.end);
        let spans = self.ranked(tip).map(clipped).flat_map(Iterator::rev).map(Span);
        spans.take(count.try_into().unwrap_or(usize::MAX))
    }

    pub fn keeps_runs(&self) -> bool {
        self.room != Some(0)
    }

    /// Whether old runs may be fetched. Ranks cross as eras age, and a full log does not follow that.
    pub fn has_room(&self, inventory: &RunInventory) -> bool {
        self.room.is_none_or(|room| inventory.bytes < room / 100 * FILL_PERCENT)
    }

    /// The job that brings the log back within its room, if it has outgrown that. The runs that the
    /// ledger has yet to apply are not among those that may go.
    pub fn trim(&self, inventory: &RunInventory, tip: u32) -> Option<Job> {
        let to_bytes = self.room.filter(|room| inventory.bytes > *room)?;
        let applied = Span::of(tip + 1).0;
        let eras = self.ranked(tip).rev().map(|era| era.start..era.end.min(applied));
        let spans: Vec<_> = eras.filter(|era| inventory.held.overlaps(era)).collect();
        (!spans.is_empty()).then_some(Job::TrimRuns { spans, to_bytes })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;

    use kestrel_chain::RUN_BLOCKS;

    use super::*;
    use crate::HeldRuns;

    /// A relay with the usual space, and a log whose runs all have one size.
    struct Relay {
        retention: Retention,
        run_bytes: u64,
        held: BTreeSet<Span>,
    }

    const PROVEN_RUN: u64 = 900_000;
    const BARE_RUN: u64 = 2_400_000;
    const TWO_YEARS: u32 = 1_000_000;

    impl Relay {
        fn new(key: u64, run_bytes: u64) -> Self {
            let retention = Retention::new(HistoryPolicy { key, ..HistoryPolicy::default() });
            Self { retention, run_bytes, held: BTreeSet::new() }
        }

        fn inventory(&self) -> RunInventory {
            let held = HeldRuns { bare: self.held.iter().copied().collect(), ..Default::default() };
            let bytes = self.held.len() as u64 * self.run_bytes;
            RunInventory { held: Arc::new(held), bytes, was_full: false }
        }

        /// Takes all that it wants and drops what it must. Returns the runs that it took.
        fn settle(&mut self, tip: u32) -> Vec<Span> {
            let mut taken = Vec::new();
            for _ in 0..2 {
                let wanted = self.retention.wanted(&self.inventory(), tip);
                let has_room = self.retention.has_room(&self.inventory());
                let wanted = wanted.filter(|span| has_room || span.last() + 400 > tip);
                taken.extend(wanted.filter(|span| self.held.insert(*span)));
            }
            let trim = self.retention.trim(&self.inventory(), tip);
            if let Some(Job::TrimRuns { spans, to_bytes }) = trim {
                for span in spans.into_iter().flatten() {
                    if self.held.len() as u64 * self.run_bytes > to_bytes {
                        self.held.remove(&Span(span));
                    }
                }
            }
            taken
        }
    }

    #[test]
    fn three_thousand_relays_hold_every_span_of_two_years_and_the_newer_ones_more_often() {
        for (run_bytes, least) in [(PROVEN_RUN, 10), (BARE_RUN, 1)] {
            let mut copies = vec![0; (TWO_YEARS / RUN_BLOCKS) as usize];
            for key in 0..3_000 {
                let mut relay = Relay::new(key, run_bytes);
                relay.settle(TWO_YEARS);
                assert!(relay.held.len() as u64 * run_bytes <= 1_500_000_000);
                relay.held.iter().for_each(|span| copies[span.0 as usize] += 1);
            }
            let at_age = |blocks: u32| copies[((TWO_YEARS - blocks) / RUN_BLOCKS) as usize];
            assert_eq!(at_age(514), 3_000);
            assert!(at_age(28_800) > 200, "{} copies after three weeks", at_age(28_800));
            let fewest = *copies[1..].iter().min().unwrap();
            assert!(fewest >= least, "{fewest} copies of runs of {run_bytes} bytes");
        }
    }

    #[test]
    fn a_relay_that_follows_the_chain_takes_each_run_once_while_it_is_new() {
        for key in 0..3 {
            let mut relay = Relay::new(key, BARE_RUN);
            for tip in (0..TWO_YEARS / 5).step_by(300) {
                let taken = relay.settle(tip);
                assert!(taken.iter().all(|span| span.last() + 400 > tip), "{taken:?} at {tip}");
            }
            assert!(relay.inventory().bytes > 1_400_000_000);
        }
    }

    #[test]
    fn the_share_depends_on_the_key_and_not_on_what_the_log_had() {
        let (mut fresh, mut stocked, mut other) =
            (Relay::new(1, BARE_RUN), Relay::new(1, BARE_RUN), Relay::new(2, BARE_RUN));
        stocked.held.extend((1..3_333).map(Span));
        for relay in [&mut fresh, &mut stocked, &mut other] {
            relay.settle(100_000);
            assert_eq!(relay.settle(100_000), []);
        }
        assert!(fresh.held.is_subset(&stocked.held) && !other.held.is_subset(&stocked.held));
    }

    #[test]
    fn runs_that_wait_to_be_applied_are_kept_whatever_the_room() {
        let mut relay = Relay::new(1, 1_000_000_000);
        relay.held.extend((1..10).map(Span));
        relay.settle(Span(5).first());
        assert_eq!(Vec::from_iter(relay.held), Vec::from_iter((5..10).map(Span)));
    }

    #[test]
    fn a_full_disk_halves_the_runs_and_their_room_comes_back_with_new_blocks() {
        let mut relay = Relay::new(1, BARE_RUN);
        relay.settle(100_000);
        let before = relay.inventory();
        relay.retention.on_disk_full(&before);
        assert_eq!(relay.settle(100_000), []);
        assert_eq!(relay.held.len() as u64, before.held.len() / 2);
        (0..ROOM_REGAINED_IN_BLOCKS).for_each(|_| relay.retention.on_block());
        relay.settle(100_000);
        assert_eq!(relay.inventory(), before);
    }
}
