//! Spreads the evidence that a run proof was false. Peers announce it, and a node that lacks it asks.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::Run;

use crate::limits::EVIDENCE_GAP;
use crate::{Job, Machine, Message, PeerId};

/// The peers that say that they have evidence. They are asked one at a time, because an announcement
/// costs a liar nothing and evidence costs the node a proof's check.
#[derive(Default)]
pub(crate) struct Witnesses {
    unasked: VecDeque<PeerId>,
    asked: Vec<PeerId>,
    next_at: Duration,
}

impl Witnesses {
    fn is_awaited(&self, peer: PeerId) -> bool {
        self.asked.contains(&peer)
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.unasked.retain(|other| *other != peer);
        self.asked.retain(|other| *other != peer);
    }
}

impl Machine {
    /// Tells a peer, if there is anything to tell.
    pub(crate) fn announce_false_proof(&mut self, id: PeerId) {
        if self.check.proofs().evidence().is_some() {
            self.out.send(id, Message::HasFalseProof { version: Run::VERSION });
        }
    }

    pub(crate) fn on_has_false_proof(&mut self, id: PeerId, version: u8) {
        let witnesses = &mut self.witnesses;
        let Some(peer) = self.peers.get(&id).filter(|peer| !peer.is_visiting()) else { return };
        let is_new = !witnesses.unasked.contains(&id) && !witnesses.is_awaited(id);
        if version == Run::VERSION && self.check.proofs().evidence().is_none() && is_new {
            // Callers may be many, and must not keep the peers of the node's own choice waiting.
            let is_chosen = |id: &PeerId| self.peers[id].dialled.is_some();
            let chosen = witnesses.unasked.partition_point(is_chosen);
            let place = if peer.dialled.is_some() { chosen } else { witnesses.unasked.len() };
            witnesses.unasked.insert(place, id);
            self.alarms.witnesses.ring();
            self.linger(id);
        }
    }

    pub(crate) fn ask_witness(&mut self) {
        let (now, witnesses) = (self.out.now, &mut self.witnesses);
        while !witnesses.unasked.is_empty()
            && self.alarms.witnesses.reached(now, witnesses.next_at)
            && let Some(id) = witnesses.unasked.pop_front()
        {
            witnesses.asked.push(id);
            witnesses.next_at = now + EVIDENCE_GAP;
            self.out.send(id, Message::GetFalseProof);
        }
    }

    pub(crate) fn on_get_false_proof(&mut self, id: PeerId) {
        match self.check.proofs().evidence().cloned() {
            Some(evidence) => self.send_reply(id, Message::FalseProof(evidence)),
            None => self.expel(id),
        }
    }

    pub(crate) fn on_evidence(&mut self, id: PeerId, bytes: Bytes) {
        if !self.witnesses.is_awaited(id) {
            return self.expel(id);
        }
        self.witnesses.forget(id);
        if self.check.proofs().evidence().is_none() {
            self.out.job(Job::CheckFalseProof { from: id, bytes });
        }
    }

    /// The node has checked that a proof was false. `evidence` is empty if it cannot show that to others.
    pub(crate) fn on_false_proof(&mut self, evidence: Bytes) {
        let proofs = self.check.proofs();
        let (had_ended, had_evidence) = (proofs.has_ended(), proofs.evidence().is_some());
        self.check.on_false_proof(evidence);
        if !had_ended {
            self.on_proofs_ended();
        }
        if !had_evidence && self.check.proofs().evidence().is_some() {
            self.witnesses.unasked.clear();
            let members = self.peers.iter().filter(|(_, it)| it.is_member() && !it.is_source());
            for id in members.map(|(id, _)| *id).collect::<Vec<_>>() {
                self.announce_false_proof(id);
            }
        }
    }
}
