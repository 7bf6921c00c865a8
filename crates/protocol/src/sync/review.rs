//! Decides, after every change, which block the node shows and whether it may confirm it.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain, MAX_FUTURE_S};
use kestrel_ledger::LedgerHash;

use super::replay::Rewind;
use super::tree::distance;
use crate::check::choice::{Choice, choose};
use crate::limits::{
    AUDITED_BLOCKS, EXPIRY_STEP, FAR_GRACE, MAX_LAG, NONCE_DEADLINE, QUIET_INTERVALS, SHOWN_DEPTH,
    SILENCE, STALLED_AFTER,
};
use crate::{Event, Machine, Output, Reason, RollbackCause, Standing, Status};

pub(crate) struct Showing {
    pub block: Chain,
    /// A provider has agreed with the replay of that block.
    confirmed: bool,
    /// When the node started or woke, until it has shown the providers' block.
    starting: Option<Duration>,
    /// Every provider has been asked, and none has been heard lately.
    deserted: bool,
    /// When the best chain last gained work.
    pub last_block_at: Duration,
    /// Since when most providers have had a block that the node can't show.
    trailing_since: Option<Duration>,
    /// Since when a provider has contradicted the replay, with none to settle it.
    contradicted_since: Option<Duration>,
    /// No provider agreed with the replay at this height, and none has since.
    mismatch: Option<u32>,
    published: Option<Status>,
}

impl Showing {
    pub fn new(block: Chain, now: Duration) -> Self {
        Self {
            block,
            confirmed: false,
            starting: Some(now),
            deserted: false,
            last_block_at: now,
            trailing_since: None,
            contradicted_since: None,
            mismatch: None,
            published: None,
        }
    }

    pub fn on_wake(&mut self, now: Duration) {
        (self.starting, self.deserted, self.trailing_since) = (Some(now), false, None);
    }
}

impl Machine {
    pub(crate) fn review(&mut self) {
        let now = self.out.now;
        for provider in self.roster.resolve(&self.tree) {
            self.on_statement_resolved(provider);
        }
        for (provider, blamed_at) in self.roster.lapse(now) {
            // A provider that has signed the same lie since is blamed again at once.
            let watch = &self.roster[provider];
            let signed_since = watch.latest.iter().filter(|_| watch.news_at > blamed_at);
            signed_since.for_each(|latest| self.audit.compare(latest));
            self.alarms.connections.ring();
        }
        for (provider, evidence) in std::mem::take(&mut self.audit.lies) {
            self.blame(provider, evidence);
        }

        let choice = match self.signer {
            Some(_) => Choice::undisputed(self.source_target()),
            None => choose(&self.tree, &mut self.roster, &self.replay.tip, now),
        };
        if choice.target != self.target {
            self.retarget(choice.target.clone());
        }
        self.roster.assess(now, &mut self.alarms.review, &choice, &self.replay.tip);
        self.alarms.replay.ring();
        self.check_mismatch();

        let (reason, valid_until) = match self.signer {
            Some(_) => (self.review_source(), Duration::MAX),
            None => self.readiness(&choice),
        };
        self.publish(reason, valid_until);
        self.watch_feeds();
        self.watch_providers();
    }

    fn retarget(&mut self, target: Chain) {
        let previous = std::mem::replace(&mut self.target, target);
        self.roster.growth.on_retarget(self.out.now, &previous, &self.target);
        if self.target.work() > previous.work() {
            self.showing.last_block_at = self.out.now;
        }
        if !self.target.contains(previous.id()) {
            self.replay.retarget(&mut self.out, &self.target);
        }
        self.announce_tip(&previous);
        self.retarget_downloads(self.target.contains(previous.id()));
    }

    pub(crate) fn advance_ledger(&mut self) {
        let target = &self.target;
        // Only a switch of branch needs a signer.
        let signed = self.signer.is_some()
            || target.contains(self.replay.tip.id())
            || self.roster.credible_tips(self.out.now).any(|tip| {
                target.fork_point(tip).map(Chain::height) > self.replay.fork_height(target)
            });
        self.replay.advance(&mut self.out, &mut self.alarms.replay, target, signed);
    }

    pub(crate) fn on_applied(&mut self, block: BlockId, ledger: LedgerHash, held_from: u32) {
        let was_faulty = self.replay.is_faulty();
        if !self.replay.on_applied(block, self.tree.find(block), held_from) {
            return;
        }
        self.stats.blocks_applied += 1;
        let claimed = self.audit.on_applied(block, ledger);
        if self.tree.trim(&self.replay.tip) {
            for chain in [&mut self.target, &mut self.replay.tip] {
                *chain = self.tree.find(chain.id()).unwrap_or(chain).clone();
            }
        }
        // Far from the tip, a block changes nothing that is shown.
        if claimed || was_faulty || block.height + AUDITED_BLOCKS as u32 > self.target.height() {
            self.alarms.review.ring();
        }
        self.on_ledger_moved();
    }

    pub(crate) fn on_rewound(&mut self, tip: Chain, ledger: LedgerHash, held_to: u32) {
        // The tree's copy of the header reaches further back than the store's may.
        let known =
            self.tree.find(tip.id()).filter(|known| known.root_height() <= tip.root_height());
        let tip = known.cloned().unwrap_or(tip);
        match self.replay.on_rewound(&mut self.out, tip.clone(), held_to) {
            Some(RollbackCause::Reorganisation) => self.stats.reorganisations += 1,
            Some(RollbackCause::Revalidation) => self.stats.revalidations += 1,
            Some(RollbackCause::Damage) => self.showing.confirmed = false,
            None => {}
        }
        self.audit.on_rewound(tip.id(), ledger);
        for statement in self.roster.iter().filter_map(|(_, watch)| watch.latest.as_ref()) {
            self.audit.compare(statement);
        }
        if tip.height() < self.target.root_height() {
            self.restart_headers(tip);
        }
        self.alarms.review.ring();
        self.retarget_downloads(false);
        self.on_ledger_moved();
    }

    /// The ledger fell below the headers in memory, so they are fetched again from there.
    fn restart_headers(&mut self, tip: Chain) {
        self.tree.reset(tip.clone());
        self.roster.unresolve(self.out.now);
        self.signer.iter_mut().for_each(|signer| signer.source_tip = None);
        self.peers.values_mut().for_each(|peer| peer.headers.reached = None);
        self.showing.on_wake(self.out.now);
        self.retarget(tip);
        let announced =
            self.peers.iter().filter_map(|(&id, peer)| Some((id, peer.headers.announced?)));
        for (peer, block) in announced.collect::<Vec<_>>() {
            self.want_header(peer, block);
        }
        self.alarms.connections.ring();
    }

    /// Whether every provider has answered the nonce of this start or wake, or missed the deadline.
    fn has_asked_all(&mut self) -> bool {
        let Some(since) = self.showing.starting else { return true };
        let now = self.out.now;
        // Providers that are plainly alive get longer to answer, if they could outvote the rest.
        let alive = self.roster.iter().filter(|&(provider, watch)| {
            let is_relayed = !watch.is_heard(now) && watch.news_at > since;
            self.dialler.has_declined(provider) || is_relayed && watch.blamed.is_none()
        });
        let busy = alive.count();
        let outvoted = busy > 0 && busy >= self.roster.margin(&self.target, now);
        let deadline = match outvoted {
            true => (since + FAR_GRACE).max(self.last_nonce_sent() + NONCE_DEADLINE),
            false => since + NONCE_DEADLINE,
        };
        (!(outvoted || self.awaits_nonces()) || self.alarms.review.reached(now, deadline))
            && !self.roster.awaits_headers(now)
    }

    /// Enters `conflict` once every current provider has contradicted the replay, and leaves it when
    /// one agrees.
    fn check_mismatch(&mut self) {
        let agreed = self.audit.agreed_height(&self.replay.tip);
        self.showing.mismatch.take_if(|height| agreed >= Some(*height));
        let Some(block) = self.audit.unsettled().map(|s| s.claim.block).min() else {
            return self.showing.contradicted_since = None;
        };
        let since = *self.showing.contradicted_since.get_or_insert(self.out.now);
        let is_overdue = self.alarms.review.reached(self.out.now, since + SILENCE);
        // Wrong hashes arrive first, because they need no replay. But a provider can say that it is
        // replaying for ever, so that is worth only as long a wait as silence.
        let awaited = self.roster.iter().any(|(provider, watch)| {
            watch.standing == Standing::Current
                && !(is_overdue && watch.replaying_at >= Some(since))
                && !self.audit.unsettled().any(|s| s.claim.provider == provider)
        });
        if awaited || !self.has_asked_all() {
            return;
        }
        if self.showing.mismatch.is_none() {
            self.showing.mismatch = Some(block.height);
            self.out.event(Event::LedgerMismatch { block });
        }
        if self.signer.is_none() && self.replay.may_revalidate() {
            let (why, tip) =
                (Rewind::Rollback(RollbackCause::Revalidation), self.replay.tip.clone());
            self.replay.rewind(&mut self.out, why, &tip);
        }
    }

    /// Moves the shown block as near to `wanted` as the replay and the audit allow.
    fn show(&mut self, wanted: &Chain, choice: &Choice) {
        let applied = self.replay.tip.height();
        let viewable = applied.saturating_sub(SHOWN_DEPTH).max(self.replay.rewound_to);
        let lowest = self.audit.lowest().max(viewable);
        let shown = &self.showing.block;
        let disputed = choice.disputed.iter().any(|block| shown.contains(*block));
        let may_stay = self.showing.confirmed && !disputed;
        if self.replay.is_rewinding() {
            return;
        }
        if wanted.height() < lowest && self.replay.tip.contains(wanted.id()) {
            let needed = !(may_stay && shown.contains(wanted.id()));
            if needed && distance(wanted, &self.target) <= MAX_LAG {
                self.replay.rewind(&mut self.out, Rewind::ForView, wanted);
            }
            return;
        }
        let agreed = self.audit.agreed_height(wanted).filter(|height| *height >= lowest);
        let Some(block) = agreed.and_then(|height| wanted.ancestor(height)) else { return };
        // Providers that fall back or change sides don't take a verified block away.
        if !(may_stay && shown.contains(block.id())) {
            (self.showing.block, self.showing.confirmed) = (block.clone(), true);
            self.showing.trailing_since = None;
            if self.showing.starting.is_none() {
                self.on_block_shown(block.height());
            }
        }
    }

    /// After a time with no provider, the first to be heard must not decide alone. The others get
    /// the chance that they get at a start.
    fn notice_return(&mut self) {
        let now = self.out.now;
        if !self.roster.iter().any(|(_, watch)| watch.is_fresh(now)) {
            self.showing.deserted |= self.has_asked_all();
        } else if std::mem::take(&mut self.showing.deserted) {
            self.showing.on_wake(now);
            let unheard =
                self.roster.iter().filter(|(_, it)| !it.is_fresh(now) && it.blamed.is_none());
            for provider in unheard.map(|(provider, _)| provider).collect::<Vec<_>>() {
                self.recall(provider);
            }
        }
    }

    /// A lite node's reason, and until when `Current` holds without further news.
    fn readiness(&mut self, choice: &Choice) -> (Reason, Duration) {
        let now = self.out.now;
        self.notice_return();
        let wanted = self.roster.reached_by_most(&choice.target, now);
        let has_asked_all = self.has_asked_all();
        let is_fresh = self.roster.current().any(|watch| watch.is_fresh(now));
        // A block stays once it is shown, so the first to answer must not get to choose it.
        if let Some(wanted) = wanted.filter(|_| has_asked_all && is_fresh)
            && let Some(cleared) = self.clear_with_absentees(wanted)
        {
            self.show(&cleared, choice);
        }
        let quiet = Duration::from_secs(u64::from(self.rules.params.spacing_s * QUIET_INTERVALS));
        let quiet_at = self.showing.last_block_at + quiet;
        let last_heard = self.roster.last_heard();
        let valid_until = last_heard.map_or(now, |heard| heard + SILENCE).min(quiet_at);

        let (showing, alarm) = (&mut self.showing, &mut self.alarms.review);
        let shown = &showing.block;
        let trailing = wanted.is_some_and(|wanted| !shown.contains(wanted.id()));
        showing.trailing_since = trailing.then(|| showing.trailing_since.unwrap_or(now));
        let stalled =
            showing.trailing_since.is_some_and(|at| alarm.reached(now, at + STALLED_AFTER));
        let waiting = match choice.target.contains(self.replay.tip.id()) {
            _ if self.replay.is_faulty() => Reason::LocalFault,
            true if self.replay.tip.height() == choice.target.height() => Reason::AwaitingProviders,
            _ => Reason::CatchingUp,
        };
        // A node that has only just started can't time the silence, but header times show a long one.
        let too_old = Duration::from_secs(u64::from(choice.target.header().time))
            + Duration::from_secs(u64::from(MAX_FUTURE_S))
            + quiet;
        // Either clock alone may be wrong.
        let stale = self.out.unix > too_old
            && self.roster.current().all(|watch| watch.clock(now) > Some(too_old));

        // The target may be a branch that nobody signs, beside the one that the providers follow.
        let is_disputed =
            |chain: &Chain| choice.disputed.iter().any(|block| chain.contains(*block));
        let outrun = self.roster.current().filter_map(|watch| watch.tip.as_ref()).any(|tip| {
            tip.work() > shown.work() && !is_disputed(tip) && distance(tip, shown) > MAX_LAG
        });

        let reason = if showing.mismatch.is_some() {
            Reason::LedgerMismatch
        } else if choice.conflict {
            Reason::DisputedBranch
        } else if !has_asked_all {
            if waiting == Reason::CatchingUp { waiting } else { Reason::Starting }
        } else if !self.roster.iter().any(|(_, watch)| watch.is_heard(now)) {
            if self.met_newer_version { Reason::Upgrade } else { Reason::NoProvider }
        } else if last_heard.is_none() {
            Reason::NoCurrentProvider
        } else if wanted.is_none()
            || !showing.confirmed
            || stalled
            || trailing && showing.starting.is_some()
            || choice.lag(shown) > MAX_LAG
            || outrun
            || is_disputed(shown)
        {
            waiting
        } else if stale || alarm.reached(now, quiet_at) {
            Reason::ChainQuiet
        } else {
            showing.starting = None;
            Reason::Current
        };
        (reason, valid_until)
    }

    fn publish(&mut self, reason: Reason, valid_until: Duration) {
        let status = Status {
            reason,
            block: self.showing.block.id(),
            target: self.target.id(),
            valid_until,
        };
        let unchanged = self.showing.published.is_some_and(|old| {
            let near = old.valid_until..old.valid_until.saturating_add(EXPIRY_STEP);
            let expiry_serves = old.valid_until == valid_until
                || near.contains(&valid_until) && old.valid_until > self.out.now + SILENCE / 3;
            Status { valid_until, ..old } == status && (reason != Reason::Current || expiry_serves)
        });
        if !unchanged {
            self.showing.published = Some(status);
            self.out.queue.push_back(Output::Status(status));
        }
    }
}
