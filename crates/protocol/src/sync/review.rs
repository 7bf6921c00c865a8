//! Runs the cross-check after every change, acts on what it decides, and publishes the status.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain};
use kestrel_ledger::{LedgerHash, Proven};

use super::replay::Rewind;
use crate::check::{CheckEvent, Decision, View};
use crate::limits::{AUDITED_BLOCKS, EXPIRY_STEP};
use crate::signer::Signer;
use crate::{Event, Job, Machine, Output, Reason, RollbackCause, Status};

impl Machine {
    pub(crate) fn review(&mut self) {
        if self.signer.is_none() && self.check.was_paused(self.out.now, &mut self.alarms.review) {
            self.on_wake(Duration::ZERO, false);
        }
        let source_target = self.sign(Signer::target);
        let view = View { now: self.out.time(), tree: &self.tree, replay: &self.replay };
        let (reason, valid_until) = match source_target {
            Some(target) => {
                self.check.review_as_provider(&view, &target);
                self.retarget(target);
                (self.review_source(), Duration::MAX)
            }
            None => {
                let Decision { target, reason, valid_until } = self.check.review(&view);
                self.retarget(target);
                (reason, valid_until)
            }
        };
        self.act_on_check();
        self.alarms.replay.ring();
        self.nonces.on_review();
        self.announce_unfollowed();
        self.announce_comeback();
        if self.check.proofs().questions().next().is_some() || !self.exchanges.is_empty() {
            self.alarms.disputes.ring();
        }
        self.publish(reason, valid_until);
        self.watch_feeds();
        self.review_inquiry();
        self.make_moves();
        self.ask_about_dissenters();
        self.report_progress();
    }

    /// Headers are fetched only so far ahead of the ledger, so the providers say where the chain ends.
    pub(crate) fn expected_height(&self) -> u32 {
        self.target.height().max(self.check.roster.median_height(self.out.now))
    }

    fn report_progress(&mut self) {
        let (applied, goal) = (self.replay.tip.height(), self.expected_height());
        if let Some(catch_up) = self.progress.update(self.out.now, applied, goal) {
            self.out.event(Event::CatchingUp(catch_up));
        }
    }

    pub(crate) fn act_on_check(&mut self) {
        while let Some(event) = self.check.poll_event() {
            match event {
                CheckEvent::Resolved(provider) => self.on_statement_resolved(provider),
                CheckEvent::Ask(provider) => self.dialler.ask(provider),
                CheckEvent::AskAnew(provider) => self.dialler.ask_anew(provider),
                CheckEvent::Poll(provider) => self.dialler.poll_block(provider),
                CheckEvent::Echo(provider) => self.send_echo(provider),
                CheckEvent::FindFork(tip) => self.out.job(Job::FindFork { tip }),
                CheckEvent::AskMonitors if self.monitor.is_some() => {}
                CheckEvent::AskMonitors => self.call_monitors(),
                CheckEvent::HearingEnded { signed_at } => {
                    self.out.event(Event::HearingEnded { signed_at })
                }
                CheckEvent::ProvidersChanged => self.out.event(Event::ProvidersChanged),
                CheckEvent::TestLine(test) => self.test_line(test),
                CheckEvent::Blamed(blame) => {
                    let provider = blame.provider;
                    self.out.event(Event::Blamed(blame));
                    self.leave_provider(provider);
                }
                CheckEvent::ConflictCounted(record) => {
                    self.out.event(Event::ConflictCounted(record))
                }
                CheckEvent::ClockOffset(offset) => self.out.event(Event::ClockOffset(offset)),
                CheckEvent::Voted(record) => self.out.event(Event::Voted(record)),
                CheckEvent::Mismatch(block) => self.out.event(Event::LedgerMismatch { block }),
                CheckEvent::Revalidate => {
                    let (why, tip) =
                        (Rewind::Rollback(RollbackCause::Revalidation), self.replay.tip.clone());
                    self.replay.rewind(&mut self.out, why, &tip);
                }
                CheckEvent::DropProofs { above } => {
                    self.replay.drop_proofs(&mut self.out, above);
                    self.on_proofs_ended();
                }
                CheckEvent::Confirmed(proven) => self.out.job(Job::ConfirmProofs(proven)),
                CheckEvent::NeedsView(block) => {
                    self.replay.rewind(&mut self.out, Rewind::ForView, &block);
                }
                CheckEvent::Advanced(height) => self.peers.on_block_shown(self.out.now, height),
            }
        }
    }

    fn retarget(&mut self, target: Chain) {
        if target == self.target {
            return;
        }
        let previous = std::mem::replace(&mut self.target, target);
        if !self.target.contains(previous.id()) {
            self.replay.retarget(&mut self.out, &self.target);
        }
        self.announce_tip(&previous);
        self.on_chain_changed();
    }

    /// Whether the ledger may move towards the target. Only a switch of branch needs a signer.
    pub(crate) fn may_approach_target(&self) -> bool {
        let target = &self.target;
        self.signer.is_some()
            || target.contains(self.replay.tip.id())
            || self.check.roster.credible_tips(self.out.now).any(|tip| {
                target.fork_point(tip).map(Chain::height) > self.replay.fork_height(target)
            })
    }

    pub(crate) fn advance_ledger(&mut self) {
        let signed = self.may_approach_target();
        self.replay.advance(&mut self.out, &mut self.alarms.replay, &self.target, signed);
    }

    pub(crate) fn on_applied(
        &mut self,
        block: BlockId,
        ledger: LedgerHash,
        held_from: u32,
        proven: Option<Proven>,
    ) {
        let was_faulty = self.replay.is_faulty();
        if !self.replay.on_applied(block, self.tree.find(block), held_from) {
            return;
        }
        self.stats.blocks_applied += 1;
        let claimed = self.check.on_applied(block, ledger, proven);
        if self.tree.trim(&self.replay.tip) {
            for chain in [&mut self.target, &mut self.replay.tip] {
                *chain = self.tree.find(chain.id()).unwrap_or(chain).clone();
            }
        }
        // Clients still read the earlier replay of this block, which may rest on a damaged table.
        let is_shown = self.published.take_if(|status| status.block == block).is_some();
        // Far from the tip, a block changes nothing that is shown.
        if claimed
            || was_faulty
            || is_shown
            || block.height + AUDITED_BLOCKS as u32 > self.target.height()
        {
            self.alarms.review.ring();
        } else {
            self.report_progress();
        }
        self.on_ledger_moved();
    }

    pub(crate) fn on_rewound(
        &mut self,
        tip: Chain,
        ledger: LedgerHash,
        held_to: u32,
        proven: Option<Proven>,
    ) {
        // The tree's copy of the header reaches further back than the store's may.
        let known =
            self.tree.find(tip.id()).filter(|known| known.root_height() <= tip.root_height());
        let tip = known.cloned().unwrap_or(tip);
        match self.replay.on_rewound(&mut self.out, tip.clone(), held_to) {
            Some(RollbackCause::Reorganisation) => self.stats.reorganisations += 1,
            Some(RollbackCause::Revalidation) => self.stats.revalidations += 1,
            Some(RollbackCause::Damage) => self.check.on_damage(),
            Some(RollbackCause::Proofs) => {
                self.stats.proof_rollbacks += 1;
                self.check.on_proofs_dropped(&tip);
            }
            None => {}
        }
        self.check.on_rewound(tip.id(), ledger, proven);
        self.signer.iter_mut().for_each(|signer| signer.on_rewound());
        self.tree.landmarks.forget();
        self.stocker.on_rewound(&mut self.out, tip.height());
        if tip.height() < self.target.root_height() || self.tree.find(tip.id()).is_none() {
            self.restart_headers(tip);
        }
        self.on_ledger_moved();
    }

    /// The ledger is at a block that the headers in memory lack, so they are fetched again from there.
    fn restart_headers(&mut self, tip: Chain) {
        self.tree.reset(tip.clone());
        self.check.on_headers_dropped(self.out.now);
        self.signer.iter_mut().for_each(|signer| signer.source_tip = None);
        self.peers.values_mut().for_each(|peer| peer.headers.reached = None);
        self.retarget(tip);
        let announced =
            self.peers.iter().filter_map(|(&id, peer)| Some((id, peer.headers.announced?)));
        for (peer, block) in announced.collect::<Vec<_>>() {
            self.want_header(peer, block);
        }
    }

    fn publish(&mut self, reason: Reason, valid_until: Duration) {
        let status = Status {
            reason,
            block: self.check.shown().id(),
            certified: self.check.certified(),
            target: self.target.id(),
            clock_offset: self.check.clock_offset(),
            attendance: self.attendance(),
            valid_until,
        };
        let (now, alarm) = (self.out.now, &mut self.alarms.review);
        let unchanged = self.published.is_some_and(|old| {
            let near = old.valid_until..old.valid_until.saturating_add(EXPIRY_STEP);
            let renew_at = old.valid_until.saturating_sub(EXPIRY_STEP);
            let expiry_serves = old.valid_until == valid_until
                || near.contains(&valid_until) && !alarm.reached(now, renew_at);
            Status { valid_until, ..old } == status && (reason != Reason::Current || expiry_serves)
        });
        if !unchanged {
            self.published = Some(status);
            self.out.queue.push_back(Output::Status(status));
        }
    }
}
