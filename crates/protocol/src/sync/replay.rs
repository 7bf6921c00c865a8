//! Moves the ledger towards a target, by handing out its jobs.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_chain::{BlockId, Chain, Checkpoint, Span};

use crate::limits::{FAULT_RETRY, HEADERS_AHEAD, QUEUED_APPLIES, REVALIDATE_BLOCKS};
use crate::outbox::Outbox;
use crate::timing::Alarm;
use crate::{Event, Job, RollbackCause, Stall};

/// Why the ledger is sent back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rewind {
    Rollback(RollbackCause),
    /// To get a view of a block just under the one that the node resumed at.
    ForView,
}

pub(crate) struct Replay {
    /// The ledger's tip.
    pub tip: Chain,
    /// Bundles from this height up to the tip are in the log.
    pub held_from: u32,
    /// So are these, of the last span before its first proven run. A node that sets out from the same block needs
    /// them, and that span may have no run, or too few blocks left to be worth one.
    pub held_before_runs: Option<(u32, BlockId)>,
    /// Where the last rewind ended. That may have been a snapshot, with no views under it.
    pub rewound_to: u32,
    /// Checked bundles that wait for their turn.
    pub held: BTreeSet<BlockId>,
    /// After a rewind, the log has the bundles of this branch.
    logged: Option<Chain>,
    /// Blocks handed to the ledger and not yet answered for, oldest first.
    queued: Vec<Chain>,
    rewinding: Option<(Rewind, Chain)>,
    /// The ledger would not go back toward this block, which is an ancestor of its release's.
    refused: Option<BlockId>,
    /// The ledger reported a local fault, and is not tried again before this.
    fault: Option<Duration>,
    revalidated_at: Option<Checkpoint>,
}

impl Replay {
    pub fn new(tip: Chain, held_from: u32) -> Self {
        Self {
            tip,
            held_from,
            held_before_runs: None,
            rewound_to: 0,
            held: BTreeSet::new(),
            logged: None,
            queued: Vec::new(),
            rewinding: None,
            refused: None,
            fault: None,
            revalidated_at: None,
        }
    }

    pub fn is_rewinding(&self) -> bool {
        self.rewinding.is_some()
    }

    pub fn is_faulty(&self) -> bool {
        self.fault.is_some()
    }

    fn is_idle(&self) -> bool {
        self.queued.is_empty() && self.rewinding.is_none()
    }

    /// Whether the block's bundle needs no fetching.
    pub fn has(&self, block: BlockId) -> bool {
        self.held.contains(&block)
            || self.logged.as_ref().is_some_and(|logged| logged.contains(block))
            || self.tip.contains(block)
    }

    /// The height above which `target` has blocks that the ledger lacks.
    pub fn fork_height(&self, target: &Chain) -> Option<u32> {
        self.tip.fork_point(target).map(Chain::height)
    }

    /// Applies what it can. It leaves its branch only for a `signed` target, and only once that
    /// target's first bundle is in hand, so that a bare header causes no rollback.
    pub fn advance(&mut self, out: &mut Outbox, alarm: &mut Alarm, target: &Chain, signed: bool) {
        // No more headers are fetched until the ledger moves, so a signed one may never be reached.
        let signed = signed || target.height() >= self.tip.height() + HEADERS_AHEAD;
        if self.rewinding.is_some() || self.fault.is_some_and(|at| !alarm.reached(out.now, at)) {
            return;
        }
        if target.contains(self.tip.id()) {
            while self.queued.len() < QUEUED_APPLIES {
                let last = self.queued.last().unwrap_or(&self.tip);
                let next = target.ancestor(last.height() + 1).filter(|next| {
                    next.header().prev_blockhash == last.hash() && self.has(next.id())
                });
                let Some(next) = next else { break };
                self.queued.push(next.clone());
                out.job(Job::Apply { block: next.clone() });
            }
        } else if signed && self.queued.is_empty() && !self.tip.contains(target.id()) {
            let first = self.fork_height(target).and_then(|fork| target.ancestor(fork + 1));
            if first.is_none_or(|first| self.has(first.id())) {
                self.rewind(out, Rewind::Rollback(RollbackCause::Reorganisation), target);
            }
        }
    }

    /// Does nothing while the ledger is busy or is waiting out a fault, or if it has refused before.
    pub fn rewind(&mut self, out: &mut Outbox, why: Rewind, toward: &Chain) {
        if !self.is_idle() || self.fault.is_some_and(|retry| out.now < retry) {
            return;
        }
        if self.refused == Some(toward.id()) {
            return;
        }
        let toward = toward.clone();
        self.rewinding = Some((why, toward.clone()));
        if why == Rewind::Rollback(RollbackCause::Revalidation) {
            self.revalidated_at = Some(self.tip.checkpoint());
            out.job(Job::Revalidate { toward });
        } else {
            out.job(Job::Rewind { toward });
        }
    }

    /// Goes back below the run proofs of blocks above this height. Blocks that are queued are applied first, and undone with the rest.
    pub fn drop_proofs(&mut self, out: &mut Outbox, above: u32) {
        if self.rewinding.is_none() {
            self.rewinding = Some((Rewind::Rollback(RollbackCause::Proofs), self.tip.clone()));
            out.job(Job::DropProofs { above });
        }
    }

    /// Either way of earning another replay takes work, so liars can't keep the node replaying.
    pub fn may_revalidate(&self) -> bool {
        self.revalidated_at.is_none_or(|last| {
            self.tip.height() >= last.id.height + REVALIDATE_BLOCKS
                || self.tip.work() > last.work && !self.tip.contains(last.id)
        })
    }

    fn dequeue(&mut self, block: BlockId) -> Option<Chain> {
        let place = self.queued.iter().position(|queued| queued.id() == block)?;
        Some(self.queued.remove(place))
    }

    /// `known` is the block's header, for an answer to a job from before an unasked fall-back.
    pub fn on_applied(&mut self, block: BlockId, known: Option<&Chain>, held_from: u32) -> bool {
        let Some(tip) = self.dequeue(block).or_else(|| known.cloned()) else { return false };
        self.held.remove(&block);
        self.logged.take_if(|logged| logged.height() <= block.height);
        if held_from > block.height {
            let last = self.tip.id();
            let from = self.held_from.max(Span::of(last.height).first());
            self.held_before_runs =
                self.held_before_runs.or((from <= last.height).then_some((from, last)));
        } else if held_from > self.held_from {
            // The log drops its oldest bundles first.
            self.held_before_runs = None;
        }
        (self.tip, self.held_from, self.fault, self.refused) = (tip, held_from, None, None);
        true
    }

    pub fn on_stalled(&mut self, now: Duration, block: BlockId, cause: &Stall) {
        self.dequeue(block);
        match cause {
            Stall::Missing => {
                self.held.remove(&block);
                let logged = self.logged.take();
                let below = logged.as_ref().and_then(|logged| logged.ancestor(block.height - 1));
                self.logged = below.cloned();
            }
            Stall::NotNext => {}
            Stall::Fault(_) => self.fault = Some(now + FAULT_RETRY),
        }
    }

    /// Returns the cause, if this was a rollback.
    pub fn on_rewound(
        &mut self,
        out: &mut Outbox,
        tip: Chain,
        held_to: u32,
    ) -> Option<RollbackCause> {
        let damage = || (Rewind::Rollback(RollbackCause::Damage), self.tip.clone());
        let (why, toward) = self.rewinding.take().unwrap_or_else(damage);
        self.logged = toward.ancestor(held_to.min(toward.height())).cloned();
        self.queued.clear();
        let has_stayed = tip == self.tip && toward.height() < tip.height();
        self.refused = has_stayed.then(|| toward.id());
        self.rewound_to = tip.height();
        self.held_from = self.held_from.min(tip.height() + 1);
        self.held_before_runs.take_if(|(_, last)| last.height >= tip.height());
        let passed = self
            .held
            .extract_if(.., |block| tip.contains(*block) || block.height < tip.root_height());
        passed.for_each(|block| out.job(Job::Forget { block }));
        let from = std::mem::replace(&mut self.tip, tip).id();
        let (Rewind::Rollback(cause), false) = (why, has_stayed) else { return None };
        // A jump ahead, to a snapshot that has just arrived, is no news of damage.
        if cause != RollbackCause::Damage || self.tip.height() <= from.height {
            out.event(Event::RolledBack { from, to: self.tip.id(), cause });
        }
        Some(cause)
    }

    /// Drops held bundles that are not on the way to `target`.
    pub fn retarget(&mut self, out: &mut Outbox, target: &Chain) {
        self.forget_held(out, |block| target.contains(block));
    }

    /// Drops the held blocks that are neither to be kept nor queued for the ledger.
    pub fn forget_held(&mut self, out: &mut Outbox, keep: impl Fn(BlockId) -> bool) {
        self.held.retain(|&block| {
            let needed = keep(block) || self.queued.iter().any(|b| b.id() == block);
            if !needed {
                out.job(Job::Forget { block });
            }
            needed
        });
    }
}
