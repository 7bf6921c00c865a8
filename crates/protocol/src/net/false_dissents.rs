//! Asks peers for a dissenter's false dissents, so that a node that has just woken need not sit
//! through its own.

use std::sync::Arc;

use kestrel_chain::BlockId;

use crate::limits::{KEPT_DISSENTS, SIGNATURE_EFFORT};
use crate::{Machine, Message, PeerId, ProviderId, Statement};

/// Which peer has been asked about which of the dissents that now hold.
#[derive(Default)]
pub(crate) struct AskedAbout(Vec<(PeerId, (ProviderId, BlockId))>);

impl Machine {
    /// Asks each host that supplies this node, once for each dissent that evidence could discount.
    pub(crate) fn ask_about_dissenters(&mut self) {
        let (holding, asked) = (self.check.minority_dissents(), &mut self.asked_about.0);
        asked.retain(|(id, dissent)| holding.contains(dissent) && self.peers.contains(id));
        for &dissent in holding {
            for (&id, peer) in self.peers.iter() {
                if peer.dialled.is_some() && peer.supplies() && !asked.contains(&(id, dissent)) {
                    asked.push((id, dissent));
                    self.out.send(id, Message::GetFalseDissents(dissent.0));
                }
            }
        }
    }

    pub(crate) fn on_get_false_dissents(&mut self, id: PeerId, provider: ProviderId) {
        let roster = &self.check.roster;
        let known = roster.ids().contains(&provider).then(|| &roster[provider].false_dissents);
        if let Some(evidence) = known.map(|it| it.evidence()).filter(|it| !it.is_empty()) {
            self.send_reply(id, Message::FalseDissents(evidence));
        }
    }

    pub(crate) fn on_false_dissents(&mut self, from: PeerId, evidence: Vec<Arc<Statement>>) {
        if evidence.len() > 2 * KEPT_DISSENTS {
            return self.expel(from);
        }
        for statement in evidence {
            let claim = &statement.claim;
            if !self.check.roster.ids().contains(&claim.provider) {
                return self.refuse_statement(from);
            }
            let known = &self.check.roster[claim.provider].false_dissents;
            if claim.dissents.iter().all(|dissent| known.has(*dissent)) {
                continue;
            }
            let Some(peer) = self.peers.get(&from) else { return };
            if !self.effort.take(self.out.now, peer, SIGNATURE_EFFORT) {
                return;
            }
            if !self.verifier.is_signed(&self.rules, &statement) {
                return self.refuse_statement(from);
            }
            self.check.on_past_statement(&statement, self.tree.heaviest());
        }
    }
}
