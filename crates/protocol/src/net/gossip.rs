//! Takes statements in, and passes them on to the peers that subscribe.

use std::sync::Arc;
use std::time::Duration;

use super::peer::Kind;
use crate::limits::{
    ASK_DIRECTLY, CHANGE_BURST, CHANGE_DELAY, CHANGE_GAP, CHANGE_INTERVAL, HEARTBEAT_DELAY,
    SIGNATURE_EFFORT,
};
use crate::timing::{Alarm, Allowance};
use crate::{Feed, Machine, Message, Nonce, PeerId, ProviderId, Statement};

/// The last statement of one provider that is fit to pass on.
#[derive(Clone, Default)]
struct Outgoing {
    statement: Option<Arc<Statement>>,
    /// The least feed that has yet to get it, among relays and among leaves.
    owed_to: [Option<Feed>; 2],
    changes: Allowance,
}

pub(crate) struct Gossip {
    outgoing: Vec<Outgoing>,
    /// When relays, and leaves, were last sent a batch, and when their next is due.
    sent_at: [Duration; 2],
    due: [Alarm; 2],
}

impl Gossip {
    pub fn new(providers: usize) -> Self {
        Self {
            outgoing: vec![Outgoing::default(); providers],
            sent_at: Default::default(),
            due: Default::default(),
        }
    }

    /// Statements of one block and ledger hash are put together, which shortens their encoding.
    fn batch(&self, include: impl Fn(&Outgoing) -> bool) -> Option<Message> {
        let included = self.outgoing.iter().filter(|outgoing| include(outgoing));
        let mut batch: Vec<_> =
            included.filter_map(|outgoing| outgoing.statement.clone()).collect();
        batch.sort_by_key(|statement| (statement.claim.block, statement.claim.ledger));
        (!batch.is_empty()).then_some(Message::Statements(batch))
    }
}

impl Machine {
    pub(crate) fn on_statements(&mut self, from: PeerId, statements: Vec<Arc<Statement>>) {
        for statement in statements {
            let claim = &statement.claim;
            if !self.check.roster.ids().contains(&claim.provider) {
                return self.refuse_statement(from);
            }
            let is_own = self.signer.as_ref().is_some_and(|signer| signer.id == claim.provider);
            if is_own || !self.check.roster[claim.provider].is_news(self.out.now, claim.time_ms) {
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
            self.peers.update(from, |peer| peer.feed.brought_news());
            self.want_header(from, statement.claim.block);
            self.check.on_statement(self.out.now, statement);
            self.act_on_check();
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
        self.dialler.on_visit_served(provider);
        self.check.on_answer(self.out.now, asked_at, statement);
        if let Some(latest) = &self.check.roster[provider].latest {
            self.want_header(from, latest.claim.block);
        }
        self.act_on_check();
    }

    fn refuse_statement(&mut self, from: PeerId) {
        if self.peers.get(&from).is_some_and(|peer| !peer.other_roster) {
            self.expel(from);
        }
    }

    /// Only a statement whose header is known is passed on, so a peer can always ask for it.
    pub(crate) fn on_statement_resolved(&mut self, provider: ProviderId) {
        let Some(latest) =
            self.check.roster[provider].latest.clone().filter(|_| self.host.is_some())
        else {
            return;
        };
        let now = self.out.now;
        let outgoing = &mut self.gossip.outgoing[usize::from(provider)];
        let (new, is_answer) = (&latest.claim, latest.claim.nonce.is_some());
        let is_change = outgoing.statement.as_ref().map(|old| {
            let old = &old.claim;
            (old.block, old.ledger, &old.dissents, old.annex)
                != (new.block, new.ledger, &new.dissents, new.annex)
        });
        let ends_silence = outgoing.statement.as_ref().is_some_and(|old| {
            Duration::from_millis(new.time_ms.saturating_sub(old.claim.time_ms)) > ASK_DIRECTLY
        });
        // Every node that starts gets answers to its own nonces. Were those passed on, each start
        // would flood the swarm. The first word after a silence spares the peers a visit, though.
        if is_answer && is_change != Some(true) && !ends_silence {
            outgoing.statement.get_or_insert(latest);
            return;
        }
        outgoing.statement = Some(latest);
        // A relay's peers wait for the same statements as it does.
        let hurry = (is_change != Some(false) || ends_silence || self.check.awaits_statements())
            && outgoing.changes.take(now, 1, CHANGE_BURST, CHANGE_INTERVAL);
        for (class, due) in self.gossip.due.iter_mut().enumerate() {
            if hurry {
                outgoing.owed_to[class] = Some(Feed::Changes);
                due.set((now + CHANGE_DELAY[class]).max(self.gossip.sent_at[class] + CHANGE_GAP));
            } else {
                outgoing.owed_to[class].get_or_insert(Feed::Everything);
                due.set(now + HEARTBEAT_DELAY[class]);
            }
            self.alarms.gossip.set(due.at());
        }
    }

    pub(crate) fn pass_statements_on(&mut self) {
        for class in 0..2 {
            if !self.gossip.due[class].take(self.out.now) {
                self.alarms.gossip.set(self.gossip.due[class].at());
                continue;
            }
            for feed in [Feed::Changes, Feed::Everything] {
                let is_owed = |outgoing: &Outgoing| {
                    outgoing.owed_to[class].is_some_and(|least| least <= feed)
                };
                let Some(batch) = self.gossip.batch(is_owed) else { continue };
                let bytes = batch.wire_len();
                let peers = self
                    .peers
                    .iter()
                    .filter(|(_, peer)| usize::from(peer.kind == Kind::Leaf) == class);
                for (&id, _) in peers.filter(|(_, peer)| peer.subscription == feed) {
                    self.out.send_measured(id, batch.clone(), bytes, false);
                }
                self.gossip.sent_at[class] = self.out.now;
            }
            self.gossip.outgoing.iter_mut().for_each(|outgoing| outgoing.owed_to[class] = None);
        }
    }

    /// A provider's members get its own statements at once, whatever they subscribe to.
    pub(crate) fn on_own_statement(&mut self, statement: Arc<Statement>) {
        let provider = statement.claim.provider;
        self.gossip.outgoing[usize::from(provider)].statement = Some(statement.clone());
        self.check.on_own_statement(self.out.now, statement.clone());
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
            if self.uploads.has_had_offer(id) {
                return;
            }
            self.introduce(id);
        } else if feed <= std::mem::replace(&mut peer.subscription, feed) {
            return;
        }
        self.gossip.batch(|_| true).into_iter().for_each(|batch| self.send_reply(id, batch));
    }
}
