//! Checks the statements that come in, and joins the gossip and the feeds to the rest of the machine.

use std::sync::Arc;
use std::time::Duration;

use super::dialler::is_heard;
use super::feeds::Overdue;
use crate::check::table;
use crate::limits::SIGNATURE_EFFORT;
use crate::{Event, Feed, Machine, Nonce, PeerId, ProviderId, Statement};

impl Machine {
    pub(crate) fn on_statements(&mut self, from: PeerId, statements: Vec<Arc<Statement>>) {
        for statement in statements {
            let claim = &statement.claim;
            // The peer's network file may list more providers under the same number.
            if !self.check.roster.ids().contains(&claim.provider) {
                continue;
            }
            let is_own = self.signer.as_ref().is_some_and(|signer| signer.id == claim.provider);
            let watch = &self.check.roster[claim.provider];
            let shows_leap = watch.shows_leap(self.out.now, claim);
            if is_own || !shows_leap && !watch.is_news(self.out.now, claim) {
                continue;
            }
            let Some(peer) = self.peers.get(&from) else { return };
            if !self.effort.allows(self.out.now, peer, SIGNATURE_EFFORT) {
                return;
            }
            if !self.verifier.is_signed(&self.rules, &statement) {
                self.effort.charge(self.out.now, peer, SIGNATURE_EFFORT);
                return self.refuse_statement(from);
            }
            if shows_leap {
                self.check.on_leap(self.out.now, claim.provider);
                continue;
            }
            self.peers.update(from, |peer| peer.feed.brought_news());
            let window = self.poll_window();
            self.dialler.on_relayed(&mut self.out, claim, watch, window);
            self.want_header(from, statement.claim.block);
            self.take_annex(&statement, Some(from));
            let (now, provider) = (self.out.now, claim.provider);
            let was_heard = is_heard(&self.check.roster, now, provider);
            self.check.on_statement(now, statement);
            if !was_heard && is_heard(&self.check.roster, now, provider) {
                self.sendings.on_returned(provider);
            }
            self.act_on_check();
        }
    }

    /// Returns whether the statement answers the nonce.
    pub(crate) fn on_fresh_statement(
        &mut self,
        from: PeerId,
        provider: ProviderId,
        (nonce, asked_at): (Nonce, Duration),
        statement: Statement,
    ) -> bool {
        let claim = &statement.claim;
        if (claim.provider, claim.nonce) != (provider, Some(nonce))
            || !self.verifier.is_signed(&self.rules, &statement)
        {
            self.refuse_statement(from);
            // Under another roster it may have another place. Its headers prove themselves all the same.
            self.want_header(from, claim.block);
            return false;
        }
        self.dialler.on_answered(self.out.now, claim);
        let dialled_at = self.peers.get(&from).map_or(asked_at, |peer| peer.since);
        self.sendings.on_visit_answered(provider, asked_at);
        self.take_annex(&statement, None);
        self.check.on_answer(self.out.now, dialled_at, asked_at, statement);
        if let Some(latest) = &self.check.roster[provider].latest {
            self.want_header(from, latest.claim.block);
        }
        self.act_on_check();
        true
    }

    pub(crate) fn refuse_statement(&mut self, from: PeerId) {
        if self.peers.get(&from).is_some_and(|peer| peer.roster_number == self.rules.roster_number)
        {
            self.expel(from);
        }
    }

    /// Only a statement whose header is known is passed on, so a peer can always ask for it.
    pub(crate) fn on_statement_resolved(&mut self, provider: ProviderId) {
        let busy = table::busy(&self.check.roster, self.out.now);
        if std::mem::replace(&mut self.told_busy, busy) != busy {
            self.out.event(Event::ProvidersChanged);
        }
        if let Some(latest) =
            self.check.roster[provider].latest.clone().filter(|_| self.host.is_some())
        {
            self.gossip.on_statement(self.out.now, latest, self.check.awaits_statements());
        }
    }

    /// A wider subscription starts with what is held. A visitor gets just that, and what it needs
    /// to fetch blocks.
    pub(crate) fn on_subscribe(&mut self, id: PeerId, feed: Feed) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if !peer.is_member() {
            if self.uploads.has_had_offer(id) {
                return;
            }
            self.introduce(id);
        } else if feed <= std::mem::replace(&mut peer.subscription, feed) {
            return;
        }
        self.send_held(id);
    }

    /// Sends the last statement of every provider, and the current roots of every monitor.
    pub(super) fn send_held(&mut self, id: PeerId) {
        let held = [self.gossip.held(), self.monitors_roots.held(&self.target)];
        held.into_iter().flatten().for_each(|batch| self.send_reply(id, batch));
    }

    /// Runs with the review, under that alarm. A provider hears each of the others at first hand.
    pub(crate) fn watch_feeds(&mut self) {
        if self.signer.is_some() {
            return;
        }
        let waits = self.replay.tip == self.target && *self.check.shown() != self.target
            || !self.may_approach_target();
        let (now, unconfirmed) = (self.out.now, waits.then(|| self.target.id()));
        let (roster, alarm) = (&self.check.roster, &mut self.alarms.review);
        let overdue = self.feeds.watch(now, unconfirmed, roster, &mut self.peers, alarm);
        // The block may be one that only this leaf was shown. Providers must hear of it to dissent.
        if overdue == Some(Overdue::Block) && self.host.is_none() {
            self.tell_tip(&self.check.shown().clone());
        }
    }

    pub(crate) fn choose_feeds(&mut self) {
        self.feeds.run(&mut self.out, &mut self.peers, self.host.is_some());
    }
}
