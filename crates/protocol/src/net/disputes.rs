//! Carries the questions of the cross-check's disputes to providers, and a provider's answers back.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::BlockId;

use super::peer::Phase;
use crate::check::Question;
use crate::limits::{FIRST_RETRY, HEADER_READ_EFFORT, MAX_BUNDLE_BYTES};
use crate::{
    Evidence, Finding, Heights, Job, Machine, Message, PastBlock, PastHashes, PeerId, ProviderId,
    SignedPast, Target,
};

/// One question on its way to a provider.
struct Exchange {
    question: Question,
    peer: Option<PeerId>,
    is_sent: bool,
    /// A connection that ends is not dialled again before this.
    retry_at: Duration,
    parts: Vec<Bytes>,
}

#[derive(Default)]
pub(crate) struct Exchanges(BTreeMap<ProviderId, Exchange>);

impl Exchanges {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_using(&self, peer: PeerId) -> bool {
        self.0.values().any(|exchange| exchange.peer == Some(peer))
    }

    /// The provider that owes the answer to this question over this connection.
    fn owing(&self, peer: PeerId, question: Question) -> Option<ProviderId> {
        let is_it = |it: &Exchange| it.is_sent && it.peer == Some(peer) && it.question == question;
        self.0.iter().find(|(_, exchange)| is_it(exchange)).map(|(provider, _)| *provider)
    }

    pub fn awaits_bundle(&self, peer: PeerId, block: BlockId) -> bool {
        self.owing(peer, Question::Bundle(block)).is_some()
    }
}

impl Machine {
    /// Makes the exchanges match the open questions, and dials and sends what is due.
    pub(crate) fn put_questions(&mut self) {
        let (now, mut earlier) = (self.out.now, std::mem::take(&mut self.exchanges.0));
        for (provider, question) in self.check.proofs().questions().collect::<Vec<_>>() {
            let (peer, is_sent, retry_at, parts) = Default::default();
            let same = earlier.remove(&provider).filter(|it| it.question == question);
            let mut exchange =
                same.unwrap_or(Exchange { question, peer, is_sent, retry_at, parts });
            exchange.peer.take_if(|peer| !self.peers.contains(peer));
            if exchange.peer.is_none() && self.alarms.disputes.reached(now, exchange.retry_at) {
                let peer = self.connection_to(Target::Provider(provider));
                let (retry_at, parts) = (now + FIRST_RETRY, Vec::new());
                exchange = Exchange { question, peer, is_sent: false, retry_at, parts };
            }
            let is_up = |peer: &PeerId| self.peers[peer].phase != Phase::Dialling;
            if let Some(peer) = exchange.peer.filter(is_up).filter(|_| !exchange.is_sent) {
                exchange.is_sent = true;
                match question {
                    Question::PastHashes(asked) => {
                        self.out.send(peer, Message::GetPastHashes(asked))
                    }
                    Question::Bundle(block) => {
                        self.out.send(peer, Message::GetBundle { block, waited_ms: 0 });
                    }
                    Question::OwnBlocks(heights) => self.out.job(Job::ReadPast { peer, heights }),
                }
            }
            self.exchanges.0.insert(provider, exchange);
        }
    }

    pub(crate) fn on_past_hashes(
        &mut self,
        id: PeerId,
        asked: Heights,
        signed: Option<Box<SignedPast>>,
    ) {
        // The answer may be to a dispute that has ended meanwhile.
        let Some(provider) = self.exchanges.owing(id, Question::PastHashes(asked)) else { return };
        self.exchanges.0.remove(&provider);
        self.linger(id);
        let signed = signed.filter(|it| it.past.provider == provider && it.is_signed(&self.rules));
        if let Some(heights) = self.check.on_past_hashes(provider, signed.map(|it| it.past)) {
            self.out.job(Job::ReadPast { peer: id, heights });
        }
    }

    /// Takes a part of a bundle that [`Exchanges::awaits_bundle`].
    pub(crate) fn on_disputed_part(
        &mut self,
        id: PeerId,
        block: BlockId,
        (part, parts): (u8, u8),
        bytes: Bytes,
    ) {
        let Some(provider) = self.exchanges.owing(id, Question::Bundle(block)) else { return };
        let Some(Exchange { parts: held, .. }) = self.exchanges.0.get_mut(&provider) else {
            return;
        };
        // This is no proof of a lie, because it may be the rest of an answer from before a sleep.
        if usize::from(part) != held.len() || part >= parts {
            return self.close(id);
        }
        held.push(bytes);
        let is_too_long = held.iter().map(Bytes::len).sum::<usize>() > MAX_BUNDLE_BYTES;
        if is_too_long || part + 1 == parts {
            self.out.job(Job::Recheck { provider, block, parts: std::mem::take(held) });
            self.stats.disputed_bundles += 1;
            self.exchanges.0.remove(&provider);
            self.linger(id);
            self.check.on_disputed_bundle(provider);
        }
    }

    /// The provider may have no place for another visitor, so a refusal decides nothing.
    pub(crate) fn on_disputed_bundle_refused(&mut self, id: PeerId) {
        for (&provider, exchange) in &mut self.exchanges.0 {
            if exchange.peer.take_if(|peer| *peer == id).is_some() {
                self.check.on_disputed_bundle_refused(provider);
            }
        }
        self.linger(id);
        self.alarms.disputes.ring();
    }

    pub(crate) fn on_rechecked(&mut self, provider: ProviderId, block: BlockId, finding: Finding) {
        match finding {
            Finding::FalseProof(evidence) => return self.on_false_proof(evidence),
            Finding::Unreadable => return self.check.on_past_unreadable(),
            Finding::BadBundle => {
                self.check.on_lie(self.out.time(), provider, Evidence::BadContents { block });
            }
            Finding::AsReplayed => {}
        }
        self.check.on_rechecked(provider, block, finding == Finding::AsReplayed);
    }

    pub(crate) fn on_get_past_hashes(&mut self, id: PeerId, heights: Heights) {
        let Some(peer) = self.peers.get(&id) else { return };
        if self.signer.is_none() {
            self.expel(id);
        } else if self.effort.take(self.out.now, peer, HEADER_READ_EFFORT) {
            self.out.job(Job::ReadPast { peer: id, heights });
        } else {
            self.close(id);
        }
    }

    pub(crate) fn on_past_read(&mut self, id: PeerId, heights: Heights, blocks: &[PastBlock]) {
        let Some(signer) = &self.signer else { return self.check.on_own_past(heights, blocks) };
        let past = PastHashes::new(signer.id, blocks);
        let signed = past.map(|past| Box::new(signer.sign_past(&self.rules.network, past)));
        if self.peers.contains(&id) {
            self.send_reply(id, Message::PastHashes { asked: heights, signed });
        }
    }
}
