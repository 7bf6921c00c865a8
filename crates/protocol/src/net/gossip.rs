//! Takes statements in, and sends a provider's own to every node that is connected to it.

use std::sync::Arc;
use std::time::Duration;

use kestrel_chain::Chain;

use crate::{Machine, Message, Nonce, PeerId, ProviderId, Statement};

impl Machine {
    pub(crate) fn on_statements(&mut self, from: PeerId, statements: Vec<Arc<Statement>>) {
        for statement in statements {
            let claim = &statement.claim;
            if !self.roster.ids().contains(&claim.provider) {
                return self.expel(from);
            }
            if !self.roster[claim.provider].is_news(self.out.now, claim.time_ms) {
                continue;
            }
            if !self.verifier.is_signed(&self.rules, &statement) {
                return self.expel(from);
            }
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
            return self.expel(from);
        }
        if self.roster[provider].anchor(self.out.now, asked_at, claim.time_ms) {
            self.accept_statement(from, Arc::new(statement));
        }
    }

    fn accept_statement(&mut self, from: PeerId, statement: Arc<Statement>) {
        self.want_header(from, statement.claim.block);
        self.audit.compare(&statement);
        self.roster[statement.claim.provider].accept(self.out.now, statement);
        self.alarms.review.ring();
    }

    pub(crate) fn on_statement_resolved(&mut self, _provider: ProviderId) {}

    fn tell_followers(&mut self, message: &Message) {
        for (&id, _) in self.peers.iter().filter(|(_, p)| p.is_member() && p.dialled.is_none()) {
            self.out.send(id, message.clone());
        }
    }

    pub(crate) fn on_own_statement(&mut self, statement: Arc<Statement>) {
        self.roster[statement.claim.provider].accept(self.out.now, statement.clone());
        self.tell_followers(&Message::Statements(vec![statement]));
    }

    pub(crate) fn announce_tip(&mut self, previous: &Chain) {
        self.tell_followers(&self.tip_message(previous));
    }

    fn holds(&self) -> Message {
        Message::Holds { from: self.replay.held_from, to: self.replay.tip.id() }
    }

    pub(crate) fn send_holds(&mut self, to: PeerId) {
        self.out.send(to, self.holds());
    }

    pub(crate) fn on_ledger_moved(&mut self) {
        self.alarms.replay.ring();
        self.alarms.download.ring();
        if self.replay.tip == self.target {
            self.tell_followers(&self.holds());
        }
    }
}
