//! Carries the questions of the cross-check's disputes to providers, and a provider's answers back.

use bytes::Bytes;
use kestrel_chain::BlockId;

use super::peer::Phase;
use crate::check::Question;
use crate::limits::{
    HEADER_READ_EFFORT, KEPT_ANSWER_EFFORT, LONGEST_RETRY, MAX_BUNDLE_BYTES, ROUND_DEADLINE,
};
use crate::timing::Backoff;
use crate::{
    Evidence, Finding, Heights, Job, Machine, Message, PastBlock, PastHashes, PeerId, ProviderId,
    SignedPast, SignedRelease, Target,
};

/// One question on its way to a provider.
struct Exchange {
    provider: ProviderId,
    question: Question,
    peer: Option<PeerId>,
    is_sent: bool,
    /// No dispute needs the bundle any more. Its sender must not be expelled for a late answer.
    is_spare: bool,
    backoff: Backoff,
    parts: Vec<Bytes>,
}

#[derive(Default)]
pub(crate) struct Exchanges(Vec<Exchange>);

impl Exchanges {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_using(&self, peer: PeerId) -> bool {
        self.0.iter().any(|exchange| exchange.peer == Some(peer) && !exchange.is_spare)
    }

    /// The place of the exchange that awaits the answer to this question over this connection.
    fn awaiting(&self, peer: PeerId, question: Question) -> Option<usize> {
        self.0
            .iter()
            .position(|open| open.is_sent && open.peer == Some(peer) && open.question == question)
    }

    pub fn awaits_bundle(&self, peer: PeerId, block: BlockId) -> bool {
        self.awaiting(peer, Question::Bundle(block)).is_some()
    }

    /// Keeps one exchange for each open question.
    fn follow(
        &mut self,
        questions: impl Iterator<Item = (ProviderId, Question)>,
        is_open: impl Fn(&PeerId) -> bool,
    ) {
        for exchange in &mut self.0 {
            exchange.is_spare = true;
            exchange.peer.take_if(|peer| !is_open(peer));
        }
        for (provider, question) in questions {
            match self
                .0
                .iter_mut()
                .find(|open| (open.provider, open.question) == (provider, question))
            {
                Some(open) => open.is_spare = false,
                None => {
                    let (peer, is_sent, is_spare, backoff, parts) = Default::default();
                    self.0.push(Exchange {
                        provider,
                        question,
                        peer,
                        is_sent,
                        is_spare,
                        backoff,
                        parts,
                    });
                }
            }
        }
        self.0.retain(|open| {
            !open.is_spare
                || open.is_sent
                    && open.peer.is_some()
                    && matches!(open.question, Question::Bundle(_))
        });
    }
}

impl Machine {
    /// Makes the exchanges match the open questions, and dials and sends what is due.
    pub(crate) fn put_questions(&mut self) {
        let (now, mut exchanges) = (self.out.now, std::mem::take(&mut self.exchanges));
        exchanges.follow(self.check.proofs().questions(), |peer| self.peers.contains(peer));
        for exchange in exchanges.0.iter_mut().filter(|exchange| !exchange.is_spare) {
            if exchange.peer.is_none() && self.alarms.disputes.reached(now, exchange.backoff.next) {
                exchange.peer = self.connection_to(Target::Provider(exchange.provider));
                exchange.backoff.attempt(now, &mut self.out.rng, LONGEST_RETRY);
                (exchange.is_sent, exchange.parts) = (false, Vec::new());
            }
            let is_up = |peer: &PeerId| self.peers[peer].phase != Phase::Dialling;
            if let Some(peer) = exchange.peer.filter(is_up).filter(|_| !exchange.is_sent) {
                exchange.is_sent = true;
                let request = match exchange.question {
                    Question::PastHashes(asked) => Message::GetPastHashes(asked),
                    Question::Bundle(block) => Message::GetBundle { block, waited_ms: 0 },
                };
                self.out.send(peer, request);
            }
        }
        self.exchanges = exchanges;
    }

    pub(crate) fn on_past_hashes(
        &mut self,
        id: PeerId,
        asked: Heights,
        signed: Option<Box<SignedPast>>,
    ) {
        // The answer may be to a dispute that has ended meanwhile.
        let Some(place) = self.exchanges.awaiting(id, Question::PastHashes(asked)) else { return };
        let Exchange { provider, .. } = self.exchanges.0.remove(place);
        self.linger(id);
        let signed = signed.filter(|it| it.past.provider == provider && it.is_signed(&self.rules));
        if let Some(heights) = self.check.on_past_hashes(provider, signed.map(|it| it.past)) {
            self.out.job(Job::ReadPast { peer: id, heights });
        }
    }

    pub(crate) fn on_release(&mut self, id: PeerId, release: &SignedRelease) {
        if let Some(provider) = self.peers[&id].provider()
            && self.exchanges.is_using(id)
            && !self.rules.revoked.contains(&release.pin)
            && release.is_signed_by_most(&self.rules)
            && let Some(heights) = self.check.on_release(provider, release)
        {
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
        let Some(place) = self.exchanges.awaiting(id, Question::Bundle(block)) else { return };
        let held = &mut self.exchanges.0[place].parts;
        // This is no proof of a lie, because it may be the rest of an answer from before a sleep.
        if usize::from(part) != held.len() || part >= parts {
            return self.close(id);
        }
        held.push(bytes);
        let is_too_long = held.iter().map(Bytes::len).sum::<usize>() > MAX_BUNDLE_BYTES;
        if !is_too_long && part + 1 < parts {
            return;
        }
        if let Exchange { provider, parts, is_spare: false, .. } = self.exchanges.0.remove(place) {
            self.out.job(Job::Recheck { provider, block, parts });
            self.stats.disputed_bundles += 1;
            self.linger(id);
            self.check.on_disputed_bundle(provider, block);
        }
    }

    /// The provider may have no place for another visitor, so a refusal decides nothing.
    pub(crate) fn on_disputed_bundle_refused(&mut self, id: PeerId, block: BlockId) {
        let Some(place) = self.exchanges.awaiting(id, Question::Bundle(block)) else { return };
        self.exchanges.0[place].peer = None;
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
        let Some(signer) = &mut self.signer else { return self.expel(id) };
        let kept = signer.past.find(heights);
        let cost = if kept.is_some() { KEPT_ANSWER_EFFORT } else { HEADER_READ_EFFORT };
        if !self.effort.take(self.out.now, peer, cost) {
            return self.close(id);
        }
        let ends = self.out.now + ROUND_DEADLINE;
        let is_new = !peer.is_unseated && peer.dispute_ends <= Some(self.out.now);
        self.peers
            .update(id, |peer| peer.dispute_ends = peer.dispute_ends.max(is_new.then_some(ends)));
        match kept.cloned().map(Box::new) {
            None => {
                signer.past.on_read_begun();
                self.out.job(Job::ReadPast { peer: id, heights });
            }
            signed => self.send_reply(id, Message::PastHashes { asked: heights, signed }),
        }
    }

    /// Closes a member that has lost its place. A slow provider that hung up in mid-dispute would forfeit it,
    /// and the node would take its blocks again, so such a member stays until the deadline.
    pub(crate) fn unseat(&mut self, id: PeerId) {
        let ends = self.peers.get(&id).and_then(|peer| peer.dispute_ends);
        let Some(ends) = ends.filter(|ends| *ends > self.out.now) else { return self.close(id) };
        self.host.iter_mut().for_each(|members| members.forget(id));
        self.peers.update(id, |peer| peer.is_unseated = true);
        self.peers.review_at(id, ends);
    }

    pub(crate) fn on_past_read(&mut self, id: PeerId, heights: Heights, blocks: &[PastBlock]) {
        let Some(signer) = &mut self.signer else { return self.check.on_own_past(heights, blocks) };
        let past = PastHashes::new(signer.id, blocks);
        let signed = past.map(|past| Box::new(signer.sign_past(&self.rules.network, past)));
        signer.past.on_read_ended(heights, signed.as_deref());
        let begins_later = blocks.first().is_none_or(|first| first.block.height > heights.from);
        let release = self.rules.release.clone().filter(|_| begins_later);
        let release = release.map(|release| Message::Release(Box::new(release)));
        for reply in release.into_iter().chain([Message::PastHashes { asked: heights, signed }]) {
            if self.peers.contains(&id) {
                self.send_reply(id, reply);
            }
        }
    }
}
