//! Keeps the table of wanted runs, and chooses between a span's proven run, its bare run and its bundles.
//!
//! The rows of a span's blocks stay in the table of bundles meanwhile. So the choice can change at
//! any moment, and nothing that has come is lost by it.

use std::sync::Arc;
use std::time::Duration;

use kestrel_chain::{BlockId, Chain, Extent, NAME_LEAD_BLOCKS, RUN_BLOCKS, Span};

use super::supplier::Supplier;
use super::wanted::Wanted;
use super::wanted_run::{Check, WantedRun};
use super::{DownloadEvent, Scheduler, View};
use crate::limits::{
    AHEAD_BYTES, AHEAD_RUNS, FAR_BEHIND_BLOCKS, FRESH_BLOCKS, HEDGE_AFTER, LEAST_AHEAD_RUNS,
    LEAST_GAIN, LOADED_AHEAD_RUNS, PART_BYTES, RUN_BYTES_PERCENT, RUN_PARTS, SETTLED_BLOCKS,
    SUPPLIERS_PER_RUN,
};
use crate::outbox::Outbox;
use crate::sync::tree::blocks_after;
use crate::{HeldRuns, Job, PeerId, RunId, SliceSet};

/// The highest block that may come by a proof. An honest provider that lags a little could not dispute a newer one.
fn provable_to(target: &Chain) -> u32 {
    target.height().saturating_sub(FRESH_BLOCKS)
}

impl Scheduler {
    pub fn on_holds_runs(
        &mut self,
        view: &View,
        out: &mut Outbox,
        id: PeerId,
        runs: Arc<HeldRuns>,
    ) {
        self.supplier_mut(id).into_iter().for_each(|supplier| supplier.runs = runs.clone());
        self.on_chain_changed(view, out);
    }

    /// Whether this peer offers a span, as a run that the node takes or as bundles.
    pub fn offers(&self, id: PeerId, span: Span, takes_proofs: bool) -> bool {
        let has_bundles = |it: &Supplier| {
            it.holds.is_some_and(|(from, to)| from <= span.first() && span.last() <= to.height)
        };
        let is_allowed = |it: &&Supplier| it.may_be_asked_for(span.first());
        self.supplier(id)
            .filter(is_allowed)
            .is_some_and(|it| it.runs.serves(span, takes_proofs) || has_bundles(it))
    }

    /// How long this peer should take to deliver a part.
    pub fn slowness(&self, id: PeerId, now: Duration) -> Option<Duration> {
        self.supplier(id).map(|supplier| supplier.time_to_deliver(now, PART_BYTES))
    }

    /// Whether any peer offers this run.
    pub fn is_offered(&self, extent: impl Into<Extent> + Copy, proven: bool) -> bool {
        self.suppliers.values().any(|supplier| supplier.runs.has(extent, proven))
    }

    /// The highest block in which a proven run may end. The newest would save a short catch-up too little
    /// to be worth resting on proofs.
    fn takes_proofs_to(&self, view: &View) -> Option<u32> {
        let depth = if self.was_far_behind { SETTLED_BLOCKS } else { FRESH_BLOCKS };
        view.target.height().checked_sub(depth).filter(|_| view.takes_proofs)
    }

    /// The run by which a span should come: the whole one if that is proven, or else the interim run that
    /// most peers offer, or else the bare one.
    fn best_extent(&self, view: &View, span: Span) -> Option<Extent> {
        let is_there = |extent: Extent, proven: bool| {
            (!proven || Some(extent.last) <= self.takes_proofs_to(view))
                && (view.logged.has(extent, proven) || self.is_offered(extent, proven))
        };
        let backing = |extent: &Extent| {
            let offers = self.suppliers.values().filter(|it| it.runs.has(*extent, true));
            (view.logged.has(*extent, true), offers.count())
        };
        // Only bundles can stand in for an interim run that is withheld, and old bundles are scarce.
        let is_recent = |extent: &Extent| extent.last + FAR_BEHIND_BLOCKS >= view.target.height();
        let lacks = |extent: &Extent| {
            let fork = view.replay.fork_height(view.target);
            let last = view.target.ancestor(extent.last);
            Some(extent.last) > fork && last.is_some_and(|last| !view.replay.has(last.id()))
        };
        let whole = |proven| Some(span.into()).filter(|whole| is_there(*whole, proven));
        let interim = || {
            let offered = span.extents().filter(is_recent).filter(|extent| is_there(*extent, true));
            offered.filter(lacks).max_by_key(backing)
        };
        whole(true).or_else(interim).or_else(|| whole(false))
    }

    /// Fetches these parts of a run, for the log alone, while the ledger lacks nothing. It replaces the last order, and ends in
    /// [`DownloadEvent::Stocked`].
    pub fn stock(&mut self, out: &mut Outbox, order: Option<(RunId, SliceSet)>) {
        self.alarm.ring();
        self.stocking.iter_mut().for_each(|row| row.cancel(&mut self.suppliers, out));
        self.stocking = order.map(|(run, parts)| {
            let mut row = WantedRun::new(run.last, Vec::new(), |_| parts);
            row.favoured = Some(run.proven);
            Box::new(row)
        });
    }

    /// Drops every row, so that each is made anew for the forms that may still be taken.
    pub fn give_up_runs(&mut self, out: &mut Outbox) {
        std::mem::take(&mut self.runs)
            .values_mut()
            .for_each(|row| row.cancel(&mut self.suppliers, out));
        if self.stocking.is_some() {
            self.stock(out, None);
            self.events.push_back(DownloadEvent::Stocked);
        }
    }

    /// Gives up the order if nobody is left to fill it.
    pub(super) fn review_stocking(&mut self, out: &mut Outbox) {
        let Some(row) = self.stocking.as_deref().filter(|row| row.check.is_none()) else { return };
        let offers = |it: &Supplier| row.favoured.is_some_and(|proven| it.offers(row, proven));
        if !self.suppliers.values().any(|it| offers(it)) {
            self.stock(out, None);
            self.events.push_back(DownloadEvent::Stocked);
        }
    }

    pub(super) fn run_rows(&self) -> impl Iterator<Item = &WantedRun> {
        self.runs.values().chain(self.stocking.as_deref())
    }

    pub(super) fn run_row(&mut self, last: BlockId) -> Option<&mut WantedRun> {
        self.alarm.ring();
        let rows = self.runs.get_mut(&last.height).into_iter().chain(self.stocking.as_deref_mut());
        rows.into_iter().find(|row| row.last == last)
    }

    /// How many runs the download may run ahead of the ledger.
    pub fn runs_ahead(&self) -> u32 {
        let suppliers =
            self.suppliers.values().filter(|supplier| !supplier.is_on_standby()).count();
        let least = (suppliers / SUPPLIERS_PER_RUN).clamp(LEAST_AHEAD_RUNS[0], LEAST_AHEAD_RUNS[1]);
        (AHEAD_BYTES / self.run_bytes).clamp(least, AHEAD_RUNS) as u32
    }

    /// Makes the table match what the ledger lacks, and what peers and the node's own log have.
    pub(super) fn match_runs(&mut self, view: &View, out: &mut Outbox) {
        let View { target, replay, logged, .. } = view;
        self.runs.retain(|_, row| {
            row.lacking.retain(|block| !replay.has(*block));
            let is_wanted = !row.lacking.is_empty() && target.contains(row.last);
            if !is_wanted {
                row.cancel(&mut self.suppliers, out);
            }
            is_wanted
        });
        let Some(fork) = replay.fork_height(target).filter(|_| view.replays_runs) else { return };
        let behind = target.height().saturating_sub(fork);
        self.was_far_behind = behind > if self.was_far_behind { 0 } else { FAR_BEHIND_BLOCKS };
        let Span(first) = Span::of(fork + 1);
        for span in (first..first + self.runs_ahead()).map(Span) {
            // A span has one row. It gives way only to a longer one, so no offers can keep it changing.
            let row = self.runs.range(span.heights()).next().map(|(_, row)| row);
            let so_far = row.map(WantedRun::extent);
            if row.is_some_and(|row| !row.extent().is_interim() || row.has_come()) {
                continue;
            }
            let longer = self.best_extent(view, span).filter(|best| Some(*best) > so_far);
            let Some(extent) = longer else { continue };
            let (from, to) = (span.first().max(fork + 1), extent.last);
            let Some(last) = target.ancestor(to) else { break };
            let takes_proofs = Some(to) <= self.takes_proofs_to(view);
            // The newest blocks of a proven run still come as bundles. A bare run rests on no proof.
            let is_bare = self.is_offered(extent, false) && !self.is_offered(extent, true);
            let used_to = if takes_proofs && !is_bare { to.min(provable_to(target)) } else { to };
            let Some(used) = last.ancestor(used_to).filter(|_| used_to >= from) else { continue };
            let has = |block: &Chain| replay.has(block.id());
            if has(used) && last.ancestor(from).is_some_and(has) {
                continue;
            }
            if let Some(mut shorter) = so_far.and_then(|extent| self.runs.remove(&extent.last)) {
                shorter.cancel(&mut self.suppliers, out);
            }
            let blocks = blocks_after(used, from - 1, RUN_BLOCKS as usize);
            let lacking = blocks.into_iter().filter(|block| !has(block)).map(Chain::id).collect();
            // A ledger that has followed the chain into the span usually has a layer from before it.
            let knows_names =
                from == span.first() || replay.held_from <= logged.needs_bundles_from(span);
            let hoped =
                |run: RunId| if knows_names { run.leading_parts() } else { RunId::ALL_PARTS };
            let mut row = WantedRun::new(last.id(), lacking, hoped);
            let may_be_proven = takes_proofs && used_to <= provable_to(target);
            row.logged = [may_be_proven, false].into_iter().find(|it| logged.has(extent, *it));
            self.runs.insert(to, row);
        }
        for row in self.runs.values_mut() {
            let is_early = row.span().first() > fork + 1 + NAME_LEAD_BLOCKS;
            if std::mem::replace(&mut row.is_early, is_early) && !is_early {
                row.check_if_complete(out);
            }
        }
        for row in self.runs.values_mut().take_while(|row| row.span().0 < first + LOADED_AHEAD_RUNS)
        {
            if let Some(proven) = row.logged.take() {
                row.check = Some(Check { since: out.now, edition: None });
                out.job(Job::LoadRun { run: row.id(proven), hold: row.lacking.clone() });
            }
        }
    }

    /// Favours, for each span, the form that its suppliers together would deliver soonest. The others
    /// must promise to be twice as quick as a proven run, because the node's own line may be the limit.
    pub(super) fn choose_run_forms(&mut self, view: &View, out: &Outbox) {
        let now = out.now;
        if self.runs.is_empty() {
            return;
        }
        // A processor that cannot keep up with the proofs is given bundles as well.
        let plain_takes = out.budget.time_for(self.bundle_bytes * RUN_BLOCKS as usize);
        let is_overdue =
            |check: Check| self.alarm.reached(now, check.since + HEDGE_AFTER + plain_takes);
        let is_checking_slowly = self.runs.values().filter_map(|row| row.check).any(is_overdue);

        let takes_proofs_to = self.takes_proofs_to(view);
        let usable = self.suppliers.values().filter(|it| !it.is_on_standby());
        // Any peer that is not late could fill a line that is too slow for all of them, so the shortest form wins there.
        let is_slow = out.budget.is_slow(now);
        let line = if is_slow { out.budget.rate() as f64 / PART_BYTES as f64 } else { f64::MAX };
        let each = |it: &Supplier| match is_slow && !it.estimate.has_failed() && !it.is_late {
            true => line,
            false => 1.0 / it.time_to_deliver(now, PART_BYTES).as_secs_f64(),
        };
        let paces = Vec::from_iter(usable.map(|it| (it.as_ref(), each(it))));
        let pace = |serves: &dyn Fn(&Supplier) -> bool| -> f64 {
            paces.iter().filter(|(it, _)| serves(it)).map(|(_, pace)| pace).sum::<f64>().min(line)
        };
        for row in self.runs.values_mut() {
            if row.is_early && row.has_come() {
                row.favoured = Some(true);
                continue;
            }
            // Nothing is asked for it meanwhile.
            if row.check.is_some() {
                continue;
            }
            let lacking = row.lacking.len() as f64;
            let covers =
                |it: &Supplier| row.lacking.first().is_some_and(|next| it.covers(next.height));
            let plain = pace(&covers) / lacking / 2.0;
            let is_too_new = Some(row.last.height) > takes_proofs_to
                || row.lacking.last().is_some_and(|last| last.height > provable_to(view.target));
            let score = |proven: bool| {
                let editions = &row.attempt(proven).editions;
                let missing = editions.missing(editions.leading()).len();
                let percent = f64::from(RUN_BYTES_PERCENT[usize::from(proven)]);
                let blocks = f64::from(RUN_BLOCKS) * percent / 100.0 * missing.max(1) as f64
                    / RUN_PARTS as f64;
                let is_new = editions.part_bytes().is_none();
                let is_worse = blocks > lacking || proven && is_new && is_checking_slowly;
                if proven && is_too_new || is_worse && plain > 0.0 {
                    return 0.0;
                }
                pace(&|it| it.offers(row, proven)) / blocks / if proven { 1.0 } else { 2.0 }
            };
            let (proven, bare) = (score(true), score(false));
            let best = proven.max(bare);
            let favoured = (best > 0.0 && best >= plain).then_some(proven >= bare);
            // The suppliers of the run may fall silent, and then no input would come.
            let is_passed_over = |it: &Supplier| {
                it.backlog.pieces == 0 && favoured.is_some_and(|proven| !it.offers(row, proven))
            };
            if self.suppliers.values().any(|it| is_passed_over(it)) {
                self.alarm.set(now + LEAST_GAIN);
            }
            row.favoured = favoured;
        }
    }

    /// The last height of the newest row, if the few blocks after it will have no row.
    pub(super) fn last_run(&self, view: &View) -> Option<u32> {
        self.runs.keys().next_back().copied().filter(|last| {
            let (next, tip) = (Span::of(*last).next(), view.target.height());
            let has_run = |span| self.best_extent(view, span).is_some_and(|it| it.last <= tip);
            tip < next.next().last() && !has_run(next) && !has_run(next.next())
        })
    }

    /// In a catch-up nearly all rows are, so it steps over them a run at a time.
    pub(super) fn rows_not_left_to_runs(&self) -> impl Iterator<Item = (&u32, &Wanted)> {
        let runs = self.runs.values().filter(|row| row.stands_for_bundles());
        let taken = runs.map(|row| (row.span().first(), row.last.height + 1));
        let gaps = taken
            .chain([(u32::MAX, u32::MAX)])
            .scan(0, |from, (first, next)| Some(std::mem::replace(from, next)..first));
        gaps.filter(|gap| !gap.is_empty()).flat_map(|gap| self.wanted.range(gap))
    }

    /// Whether a run is coming in place of the bundle at this height.
    pub(super) fn is_left_to_run(&self, height: u32) -> bool {
        self.runs.range(height..=Span::of(height).last()).any(|(_, row)| row.stands_for_bundles())
    }
}
