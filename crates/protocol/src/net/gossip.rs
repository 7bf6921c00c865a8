//! Takes statements in, and passes them on to the peers that subscribe.

use std::sync::Arc;
use std::time::Duration;

use crate::limits::{CHANGE_BURST, CHANGE_GAP, CHANGE_INTERVAL, HEARTBEAT_DELAY};
use crate::timing::Allowance;
use crate::{Feed, Machine, Message, Nonce, PeerId, ProviderId, Statement};

/// The last statement of one provider that is fit to pass on.
#[derive(Clone, Default)]
struct Outgoing {
    statement: Option<Arc<Statement>>,
    /// The least feed that has yet to get it.
    owed_to: Option<Feed>,
    changes: Allowance,
}

pub(crate) struct Gossip {
    outgoing: Vec<Outgoing>,
    sent_at: Duration,
}

impl Gossip {
    pub fn new(providers: usize) -> Self {
        Self { outgoing: vec![Outgoing::default(); providers], sent_at: Duration::ZERO }
    }

    /// Statements of one block and ledger hash are put together, which shortens their encoding.
    fn batch(&self, include: impl Fn(&Outgoing) -> bool) -> Option<Message> {
        let included = self.outgoing.iter().filter(|outgoing| include(outgoing));
        let mut batch: Vec<_> =
            included.filter_map(|outgoing| outgoing.statement.clone()).collect();
        batch.sort_by_key(|statement| (statement.claim.block, statement.claim.ledger.0));
        (!batch.is_empty()).then_some(Message::Statements(batch))
    }
}

impl Machine {
    pub(crate) fn on_statements(&mut self, from: PeerId, statements: Vec<Arc<Statement>>) {
        for statement in statements {
            let claim = &statement.claim;
            if !self.roster.ids().contains(&claim.provider) {
                return self.refuse_statement(from);
            }
            let is_own = self.signer.as_ref().is_some_and(|signer| signer.id == claim.provider);
            if is_own || !self.roster[claim.provider].is_news(self.out.now, claim.time_ms) {
                continue;
            }
            if !self.verifier.is_signed(&self.rules, &statement) {
                return self.refuse_statement(from);
            }
            self.peers.entry(from).and_modify(|peer| peer.feed.brought_news());
            self.accept_statement(from, statement);
        }
    }

    pub(crate) fn on_fresh_statement(
        &mut self,
        from: PeerId,
        provider: ProviderId,
        (nonce, asked_at): (Nonce, Duration),
        statement: Statement,
    ) {
        let claim = &statement.claim;
        if (claim.provider, claim.nonce) != (provider, Some(nonce))
            || !self.verifier.is_signed(&self.rules, &statement)
        {
            return self.refuse_statement(from);
        }
        self.dialler.on_nonce_answered(provider);
        let is_latest = self.roster[provider].anchor(self.out.now, asked_at, claim.time_ms);
        if is_latest {
            self.accept_statement(from, Arc::new(statement));
        } else if let Some(block) = self.roster[provider].latest.as_ref().map(|s| s.claim.block) {
            self.want_header(from, block);
        }
    }

    fn refuse_statement(&mut self, from: PeerId) {
        if self.peers.get(&from).is_some_and(|peer| !peer.other_roster) {
            self.expel(from);
        }
    }

    fn accept_statement(&mut self, from: PeerId, statement: Arc<Statement>) {
        let provider = statement.claim.provider;
        self.want_header(from, statement.claim.block);
        self.audit.compare(&statement);
        self.roster[provider].accept(self.out.now, statement);
        if self.roster[provider].unresolved_since.is_none() {
            self.on_statement_resolved(provider);
        }
        self.alarms.review.ring();
    }

    /// Only a statement whose header is known is passed on, so a peer can always ask for it.
    pub(crate) fn on_statement_resolved(&mut self, provider: ProviderId) {
        let Some(latest) = self.roster[provider].latest.clone().filter(|_| self.host.is_some())
        else {
            return;
        };
        let now = self.out.now;
        let outgoing = &mut self.gossip.outgoing[usize::from(provider)];
        let (new, is_answer) = (&latest.claim, latest.claim.nonce.is_some());
        let is_change = outgoing.statement.as_ref().map(|old| {
            let old = &old.claim;
            (old.block, old.ledger, &old.dissents) != (new.block, new.ledger, &new.dissents)
        });
        // Every node that starts gets answers to its own nonces. Were those passed on, each start
        // would flood the swarm.
        if is_answer && is_change != Some(true) {
            outgoing.statement.get_or_insert(latest);
            return;
        }
        outgoing.statement = Some(latest);
        if is_change != Some(false) && outgoing.changes.take(now, 1, CHANGE_BURST, CHANGE_INTERVAL)
        {
            outgoing.owed_to = Some(Feed::Changes);
            self.alarms.gossip.set(self.gossip.sent_at + CHANGE_GAP);
        } else {
            outgoing.owed_to.get_or_insert(Feed::Everything);
            self.alarms.gossip.set(now + HEARTBEAT_DELAY);
        }
    }

    pub(crate) fn pass_statements_on(&mut self) {
        for feed in [Feed::Changes, Feed::Everything] {
            let Some(batch) =
                self.gossip.batch(|out| out.owed_to.is_some_and(|least| least <= feed))
            else {
                continue;
            };
            let bytes = batch.wire_len();
            for (&id, _) in self.peers.iter().filter(|(_, peer)| peer.subscription == feed) {
                self.out.send_measured(id, batch.clone(), bytes, false);
            }
            self.gossip.sent_at = self.out.now;
        }
        self.gossip.outgoing.iter_mut().for_each(|outgoing| outgoing.owed_to = None);
    }

    /// A provider's members get its own statements at once, whatever they subscribe to.
    pub(crate) fn on_own_statement(&mut self, statement: Arc<Statement>) {
        let provider = statement.claim.provider;
        self.gossip.outgoing[usize::from(provider)].statement = Some(statement.clone());
        self.roster[provider].accept(self.out.now, statement.clone());
        let batch = Message::Statements(vec![statement]);
        for (&id, _) in
            self.peers.iter().filter(|(_, peer)| peer.is_member() && peer.dialled.is_none())
        {
            self.out.send(id, batch.clone());
        }
    }

    /// A wider subscription starts with what is held. A visitor gets just that, and what it needs
    /// to fetch blocks.
    pub(crate) fn on_subscribe(&mut self, id: PeerId, feed: Feed) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if !peer.is_member() {
            self.introduce(id);
        } else if feed <= std::mem::replace(&mut peer.subscription, feed) {
            return;
        }
        self.gossip.batch(|_| true).into_iter().for_each(|batch| self.send_reply(id, batch));
    }
}
