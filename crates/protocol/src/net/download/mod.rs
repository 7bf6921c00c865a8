//! Fetches the target's blocks from untrusted peers, as slices, bundles or runs.
//!
//! The [`Scheduler`] keeps one table of wanted pieces and an estimate for each peer. Its inputs
//! change only those. [`Scheduler::run`] then compares them, and asks by the one rule in `assign`.

mod assign;
mod editions;
mod estimate;
mod flows;
mod forms;
mod pieces;
mod receive;
mod room;
mod run_parts;
mod runs;
mod stripes;
mod supplier;
mod wanted;
mod wanted_run;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_chain::{BlockId, Chain};

use self::pieces::Pieces;
pub(crate) use self::stripes::{News, Portion, Share};
pub(crate) use self::supplier::Supplier;
use self::wanted::Wanted;
use self::wanted_run::WantedRun;
use crate::limits::{
    AHEAD_BLOCKS, AHEAD_BYTES, FAR_BEHIND_BLOCKS, FRESH_BLOCKS, GLOSSARY_PARTS, MAX_STRIKES,
    OVERLOADED_PATIENCE, POOL_BLOCKS, POOL_TIME, RUN_PARTS, USUAL_BUNDLE_BYTES,
    USUAL_RUN_PART_BYTES,
};
use crate::net::budget::Budget;
use crate::outbox::Outbox;
use crate::sync::replay::Replay;
use crate::sync::tree::{Tree, blocks_after};
use crate::timing::Alarm;
use crate::{HeldRuns, Job, PeerId, RunId, SliceSet};

/// What the scheduler reads of the rest of the machine.
pub(crate) struct View<'a> {
    pub target: &'a Chain,
    pub tree: &'a Tree,
    pub replay: &'a Replay,
    /// The runs in the node's own log.
    pub logged: &'a HeldRuns,
    /// A provider replays only what its own full node gives it.
    pub replays_runs: bool,
    pub takes_proofs: bool,
}

pub(crate) enum DownloadEvent {
    /// A piece has passed its check, and the worker now has these of a block's slices. With all of them it has the bundle.
    Gained { block: BlockId, all: SliceSet, have: SliceSet },
    /// A run has passed its check, and the worker now has these of its blocks.
    GainedRun { run: RunId, blocks: Vec<BlockId> },
    /// The run that was wanted for the log has come, or nobody offers it any more.
    Stocked,
    /// The worker may hold pieces of a block that is not being fetched.
    Unwanted(BlockId),
    /// A whole bundle or run has come.
    Fetched { bytes: usize },
    /// The peer sent bytes that are provably not the block's.
    Lied(PeerId, BlockId),
    /// The peer keeps failing or refusing, or sends what nobody asked for.
    Useless(PeerId),
    /// The host was visited for more speed, and would add none.
    Spare(PeerId),
}

type Suppliers = BTreeMap<PeerId, Box<Supplier>>;

#[derive(Default)]
pub(crate) struct Scheduler {
    /// The target's next blocks that the ledger lacks, by height.
    wanted: BTreeMap<u32, Wanted>,
    /// The runs that could stand for those blocks and the next, by their last heights.
    runs: BTreeMap<u32, WantedRun>,
    /// The last height of the newest of those runs, if only bundles follow it.
    tail_after: Option<u32>,
    /// The run that is wanted for the log alone.
    stocking: Option<Box<WantedRun>>,
    suppliers: Suppliers,
    /// The target against which the suppliers' offers were measured.
    target: Option<BlockId>,
    /// The ledger's height when the table was last made to match.
    matched_at: u32,
    /// Running means, of a bundle, of what is fetched of a run, and of one of its parts.
    bundle_bytes: usize,
    run_bytes: usize,
    part_bytes: usize,
    /// What the budget still allowed when the scheduler last ran. It is `None` while nothing is wanted.
    room: Option<usize>,
    /// Since when the ledger has lacked blocks of the target.
    behind_since: Option<Duration>,
    /// The most that it has lacked at once since then.
    most_lacked: u32,
    /// It has been far behind since then.
    was_far_behind: bool,
    /// Since when the next block has been missing and no good piece of any has come.
    starved_since: Option<Duration>,
    /// The height of the next block, and since when no good piece of that one has come.
    awaited: Option<(u32, Duration)>,
    /// The worker holds the transactions of this displaced tip until then, so slices can be thin.
    pool: Option<(BlockId, Duration)>,
    events: VecDeque<DownloadEvent>,
    alarm: Alarm,
}

impl Scheduler {
    pub fn new() -> Self {
        Self {
            bundle_bytes: USUAL_BUNDLE_BYTES,
            run_bytes: USUAL_RUN_PART_BYTES * (RUN_PARTS - GLOSSARY_PARTS),
            part_bytes: USUAL_RUN_PART_BYTES,
            ..Self::default()
        }
    }

    pub fn supplier(&self, id: PeerId) -> Option<&Supplier> {
        self.suppliers.get(&id).map(Box::as_ref)
    }

    pub fn suppliers(&self) -> impl Iterator<Item = (PeerId, &Supplier)> {
        self.suppliers.iter().map(|(id, supplier)| (*id, supplier.as_ref()))
    }

    /// Any change to a supplier may change who is asked for what, so the scheduler runs again.
    pub fn supplier_mut(&mut self, id: PeerId) -> Option<&mut Supplier> {
        self.alarm.ring();
        self.suppliers.get_mut(&id).map(Box::as_mut)
    }

    /// The same for a row of the table.
    fn row(&mut self, block: BlockId) -> Option<&mut Wanted> {
        self.alarm.ring();
        self.wanted.get_mut(&block.height).filter(|wanted| wanted.block.id() == block)
    }

    pub fn is_owed_by(&self, id: PeerId) -> bool {
        let of_runs = self.run_rows().flat_map(WantedRun::requests);
        self.wanted.values().flat_map(|it| &it.requests).chain(of_runs).any(|it| it.to == id)
    }

    /// Whether bytes are waiting for this node's own processor.
    pub fn is_checking(&self) -> bool {
        self.wanted.values().any(Wanted::is_checking)
            || self.runs.values().any(|it| it.check.is_some())
    }

    pub fn is_assembling(&self, block: BlockId) -> bool {
        let wanted = self.wanted.get(&block.height);
        wanted.is_some_and(|it| it.block.id() == block && it.all_slices().is_some())
    }

    pub fn starved_since(&self) -> Option<Duration> {
        self.starved_since
    }

    /// Whether the ledger waits for a block that no peer offers, so that none of it is in the line's queue.
    pub fn awaits_unoffered_block(&self) -> bool {
        let awaited = self.awaited.filter(|(height, _)| !self.is_left_to_run(*height));
        awaited.and_then(|(height, _)| self.wanted.get(&height)).is_some_and(|wanted| {
            self.suppliers.values().all(|it| (wanted.offered_by(it) & wanted.missing()).is_empty())
        })
    }

    /// How many blocks the download may run ahead of the ledger.
    fn lookahead(&self) -> u32 {
        (AHEAD_BYTES / self.bundle_bytes).clamp(1, AHEAD_BLOCKS) as u32
    }

    /// Pieces may be asked of this peer from now on.
    pub fn enlist(&mut self, id: PeerId, supplier: Supplier) {
        let is_member = supplier.is_member;
        self.suppliers.entry(id).or_insert_with(|| Box::new(supplier)).is_member = is_member;
        self.alarm.ring();
    }

    pub fn on_closed(&mut self, id: PeerId) {
        if self.suppliers.remove(&id).is_some() {
            self.wanted.values_mut().for_each(|it| it.requests.retain(|request| request.to != id));
            self.runs
                .values_mut()
                .chain(self.stocking.as_deref_mut())
                .for_each(|it| it.on_closed(id));
            self.alarm.ring();
        }
    }

    /// Whether a provider has refused a block since it last offered them all.
    pub fn has_refused(&self, provider: PeerId) -> bool {
        self.suppliers.get(&provider).and_then(|it| it.holds).is_some_and(|(from, _)| from > 0)
    }

    pub fn on_holds(&mut self, view: &View, id: PeerId, from: u32, to: BlockId) {
        let Some(supplier) = self.supplier_mut(id).filter(|it| !it.gives_only_runs) else { return };
        supplier.on_holds(from, to);
        supplier.measure_reach(view);
    }

    /// Until this relay says what it has, it is taken to follow the target.
    pub fn presume_holdings(&mut self, view: &View, id: PeerId) {
        let Some(supplier) = self.supplier_mut(id) else { return };
        supplier.is_presumed = true;
        supplier.measure_reach(view);
    }

    pub fn on_have(&mut self, view: &View, id: PeerId, block: BlockId, slices: SliceSet) {
        let supplier = self.suppliers.get_mut(&id).filter(|it| !it.gives_only_runs);
        let Some(supplier) = supplier else { return };
        supplier.on_have(block, slices, &view.replay.tip);
        // Every peer announces every slice, so most announcements are of slices that are here.
        if self.wanted.get(&block.height).is_some_and(|it| it.may_gain_by(slices)) {
            self.alarm.ring();
        }
    }

    pub fn on_new_blocks(&mut self, id: PeerId, news: News) {
        let supplier =
            self.supplier_mut(id).filter(|it| news.count > 0 && it.may_push(news.tip.height));
        supplier.into_iter().for_each(|supplier| supplier.news = Some(news));
    }

    /// A ledger that has a run in hand moves thousands of times a second. The table follows it in strides of an
    /// eighth of the lookahead, and as soon as it would have to wait.
    pub fn on_ledger_moved(&mut self, view: &View, out: &mut Outbox) {
        let height = view.replay.tip.height();
        let stride = self.matched_at + 1..self.matched_at + self.lookahead() / 8;
        let may_lag = stride.contains(&height)
            && height + FAR_BEHIND_BLOCKS < view.target.height()
            && view.target.ancestor(height + 1).is_some_and(|next| view.replay.has(next.id()));
        if !may_lag {
            self.on_chain_changed(view, out);
        }
    }

    /// The target, the ledger or what the worker holds has changed. The table is made to match.
    pub fn on_chain_changed(&mut self, view: &View, out: &mut Outbox) {
        let View { target, replay, .. } = view;
        self.alarm.ring();
        self.matched_at = replay.tip.height();
        let is_retargeted = self.target.replace(target.id()) != Some(target.id());
        if is_retargeted {
            self.suppliers.values_mut().for_each(|supplier| supplier.measure_reach(view));
        }
        self.wanted.retain(|_, wanted| {
            let block = wanted.block.id();
            let is_wanted = !replay.has(block) && (!is_retargeted || target.contains(block));
            if !is_wanted {
                wanted.cancel(Pieces::ALL, false, &mut self.suppliers, out);
                self.events.extend(wanted.assembly.take().map(|_| DownloadEvent::Unwanted(block)));
            }
            is_wanted
        });
        self.match_runs(view, out);
        let Some(fork) = replay.fork_height(target) else { return self.wanted.clear() };
        let ahead = self.lookahead().max(FRESH_BLOCKS) as usize;
        self.tail_after = self.last_run(view);
        let tail = self.tail_after.map_or(Vec::new(), |last| blocks_after(target, last, ahead));
        for block in blocks_after(target, fork, ahead).into_iter().chain(tail) {
            if !self.wanted.contains_key(&block.height()) && !replay.has(block.id()) {
                self.wanted.insert(block.height(), Wanted::new(block.clone()));
            }
        }

        // In a reorganisation most transactions are mined again, and every node has them already.
        let tip = &replay.tip;
        if fork < tip.height().min(target.height()) && self.pool.is_none_or(|it| it.0 != tip.id()) {
            let blocks = blocks_after(tip, fork, POOL_BLOCKS).into_iter().map(Chain::id).collect();
            out.job(Job::Pool { blocks });
            self.pool = Some((tip.id(), out.now + POOL_TIME));
        }
    }

    pub fn poll_event(&mut self) -> Option<DownloadEvent> {
        self.events.pop_front()
    }

    /// When to call [`Scheduler::run`], if no input comes first.
    pub fn deadline(&self, now: Duration, budget: &Budget) -> Duration {
        match self.is_short_of_room() {
            true => self.alarm.at().min(budget.room_at(now, self.class())),
            false => self.alarm.at(),
        }
    }

    pub fn run(&mut self, view: &View, out: &mut Outbox) {
        let now = out.now;
        self.alarm = Alarm::silent();
        if self.pool.take_if(|(_, until)| self.alarm.reached(now, *until)).is_some() {
            out.job(Job::Pool { blocks: Vec::new() });
        }
        let fork = view.replay.fork_height(view.target).filter(|fork| *fork < view.target.height());
        let is_starved = fork.is_some_and(|fork| self.wanted.contains_key(&(fork + 1)));
        self.starved_since = is_starved.then(|| self.starved_since.unwrap_or(now));
        self.awaited = fork.filter(|_| is_starved).map(|fork| {
            self.awaited.filter(|(height, _)| *height == fork + 1).unwrap_or((fork + 1, now))
        });
        self.behind_since = fork.map(|_| self.behind_since.unwrap_or(now));
        self.most_lacked = fork.map_or(0, |fork| self.most_lacked.max(view.target.height() - fork));
        self.review_stocking(out);
        if let Some(fork) = fork {
            // What is under way for the log would only be in the way of the ledger's blocks.
            self.stocking.iter_mut().for_each(|row| row.cancel(&mut self.suppliers, out));
            self.choose_forms(view, out, fork);
            self.forecast(out);
            self.open_flows(now);
            self.choose_run_forms(view, out);
            self.assign(out, fork);
        } else {
            self.suppliers.values_mut().for_each(|supplier| supplier.was_prompt = None);
            match self.stocking.as_ref().map(|row| row.last.height) {
                Some(height) => {
                    self.forecast(out);
                    let peers = self.peers_with_room(out);
                    self.assign_run(out, height, &peers, false);
                }
                None => return self.leave_budget(out),
            }
        }
        self.settle_accounts(out);
        let patience = if out.lateness.is_overloaded() { OVERLOADED_PATIENCE } else { 1 };
        // Slowness is no lie, so a provider is not blamed for it.
        for (&id, supplier) in &self.suppliers {
            if supplier.strikes.0 >= MAX_STRIKES * patience
                || self.alarm.reached(now, out.budget.fails_at(id, self.class()))
            {
                self.events.push_back(DownloadEvent::Useless(id));
            }
        }
    }
}
