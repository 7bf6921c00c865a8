//! Lies about where the chain stands: false statements, and announcements that match them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use kestrel_chain::BlockId;
use kestrel_ledger::LedgerHash;
use kestrel_protocol::{
    Claim, Dissent, Ground, Message, NetworkId, PastHashes, ProviderId, SignedPast, Statement,
};
use kestrel_scenario::Lie;

use crate::babble::Babbler;
use crate::cover_up::Books;
use crate::forgery::Forger;
use crate::plot::Plot;
use crate::wallets::Annexes;

/// A stale liar can trail by at most this many blocks.
const MAX_TRAIL_BLOCKS: usize = 4_096;

pub struct Claims {
    network: NetworkId,
    signer: Option<(ProviderId, SigningKey)>,
    /// The blocks applied since the lie began, after the tip at that time.
    trail: VecDeque<(BlockId, LedgerHash)>,
    /// Each provider's first statement since the lie began.
    first_seen: BTreeMap<ProviderId, Arc<Statement>>,
    /// The last forgery, because one statement goes to many peers.
    forged: Option<Arc<Statement>>,
    pub annexes: Annexes,
    pub books: Books,
    pub forger: Option<Forger>,
}

impl Claims {
    pub fn new(network: NetworkId, signer: Option<(ProviderId, SigningKey)>) -> Self {
        let (trail, first_seen, forged, annexes, books, forger) = Default::default();
        Self { network, signer, trail, first_seen, forged, annexes, books, forger }
    }

    /// A babbler that signs in this host's name, and knows where its ledger stands.
    pub fn babbler(&self, plot: &Plot) -> Babbler {
        let mut babbler = Babbler::new(plot, self.network, self.signer.clone());
        self.trail.iter().for_each(|&(block, ledger)| babbler.reached(block, ledger));
        babbler
    }

    /// The machine's ledger has moved to `block`.
    pub fn reached(&mut self, block: BlockId, ledger: LedgerHash) {
        if self.trail.len() == MAX_TRAIL_BLOCKS {
            self.trail.remove(1);
        }
        self.trail.push_back((block, ledger));
    }

    pub fn tip(&self) -> Option<BlockId> {
        self.trail.back().map(|&(block, _)| block)
    }

    /// A new plot starts from the present.
    pub fn start_over(&mut self) {
        self.trail.drain(..self.trail.len().saturating_sub(1));
        self.first_seen.clear();
        self.annexes.start_over();
        self.books = Books::default();
    }

    /// The tip that the liar admits to, if that is not its real one. `is_asked` says that it answers a nonce.
    fn pretence(&self, plot: &Plot, is_asked: bool) -> Option<(BlockId, LedgerHash)> {
        let behind = plot.lies().filter_map(|lie| match lie {
            Lie::Stale { blocks } => Some(blocks),
            Lie::Frozen | Lie::StubbornDissent => Some(u32::MAX),
            Lie::FalseDissent | Lie::FalseLack => Some(1),
            Lie::DissentWhenAsked if is_asked => Some(1),
            _ => None,
        });
        let tip = self.tip()?;
        let height = tip.height.saturating_sub(behind.max()?);
        let found = self.trail.iter().rev().find(|(block, _)| block.height <= height);
        found.or(self.trail.front()).copied().filter(|&(block, _)| block != tip)
    }

    fn false_dissent(&self, plot: &Plot, admitted: BlockId, tip: BlockId) -> Dissent {
        let next = self.trail.iter().rev().find(|(block, _)| block.height == admitted.height + 1);
        let block = next.filter(|_| plot.tells(Lie::StubbornDissent)).map_or(tip, |next| next.0);
        let ground = if plot.tells(Lie::FalseLack) { Ground::Lacking } else { Ground::Rejected };
        Dissent::new(block, ground)
    }

    /// The message as the plot wants it told, or `None` to say nothing. A provider that offers
    /// `false_tip` signs it too.
    pub fn rewrite(
        &mut self,
        plot: &Plot,
        false_tip: Option<BlockId>,
        message: Message,
    ) -> Option<Message> {
        let shown = self.pretence(plot, false).map(|(block, _)| block);
        let hides = |block: BlockId| shown.filter(|shown| block.height > shown.height);
        Some(match message {
            Message::Statements(statements) => {
                let retell = |statement| self.retell(plot, false_tip, statement);
                let mut told: Vec<_> = statements.into_iter().map(retell).collect();
                told.retain(|told| self.is_own(told) || hides(told.claim.block).is_none());
                (!told.is_empty()).then_some(Message::Statements(told))?
            }
            Message::Welcome(mut welcome) => {
                let retell = |fresh| self.retell(plot, false_tip, Arc::new(fresh));
                welcome.fresh = welcome.fresh.map(retell).map(Arc::unwrap_or_clone);
                Message::Welcome(welcome)
            }
            Message::Tip { tip, headers } => match hides(tip) {
                Some(shown) => Message::Tip { tip: shown, headers: Vec::new() },
                None => Message::Tip { tip, headers },
            },
            Message::Holds { from, to } => Message::Holds { from, to: hides(to).unwrap_or(to) },
            Message::Have { block, .. } if hides(block).is_some() => return None,
            Message::PastHashes { .. } if plot.tells(Lie::ShunDisputes) => return None,
            Message::PastHashes { asked, signed: Some(signed) } => {
                Message::PastHashes { asked, signed: self.retell_past(plot, signed.past) }
            }
            other => other,
        })
    }

    /// The same for what its responder signs.
    pub fn rewrite_word(&mut self, plot: &Plot, false_tip: Option<BlockId>, claim: &mut Claim) {
        let asked = Claim { nonce: Some(Default::default()), ..claim.clone() };
        let asked = Statement { claim: asked, signature: Default::default() };
        if let Some(forged) = self.forge(plot, false_tip, &asked) {
            *claim = forged.claim.clone();
        }
    }

    /// Past hashes that fit its false ledger if it keeps one, and that part from the truth anywhere if
    /// it only wants a dispute. Each answer then leads on to some block.
    fn retell_past(&mut self, plot: &Plot, mut past: PastHashes) -> Option<Box<SignedPast>> {
        let books = self.forger.as_mut().map_or(&self.books, |forger| forger.books(plot, past.to));
        let heights = past.heights().samples();
        for (hash, height) in past.hashes.iter_mut().zip(heights) {
            *hash = books.hash_at_height(height).unwrap_or(*hash);
        }
        if plot.tells(Lie::FalseDispute) && past.hashes.len() > 1 {
            let first = 1 + plot.pick(&past.from.to_le_bytes(), past.hashes.len() - 1);
            past.hashes[first..].iter_mut().for_each(|hash| hash.0 = plot.hash(&hash.0));
        }
        Some(Box::new(past.sign(&self.network, &self.signer.as_ref()?.1)))
    }

    fn is_own(&self, statement: &Statement) -> bool {
        self.signer.as_ref().is_some_and(|(id, _)| *id == statement.claim.provider)
    }

    fn retell(
        &mut self,
        plot: &Plot,
        false_tip: Option<BlockId>,
        statement: Arc<Statement>,
    ) -> Arc<Statement> {
        let told = self.forge(plot, false_tip, &statement).unwrap_or(statement);
        if !plot.tells(Lie::ReplayStatements) {
            return told;
        }
        match self.first_seen.entry(told.claim.provider) {
            Entry::Occupied(old) => old.get().clone(),
            Entry::Vacant(place) => place.insert(told).clone(),
        }
    }

    /// `None` if the statement is another's, or the plot leaves it as it is.
    fn forge(
        &mut self,
        plot: &Plot,
        false_tip: Option<BlockId>,
        statement: &Statement,
    ) -> Option<Arc<Statement>> {
        let honest = &statement.claim;
        if !self.is_own(statement) {
            return None;
        }
        if let Some(ledger) = honest.ledger.filter(|_| self.trail.is_empty()) {
            self.reached(honest.block, ledger);
        }
        let mut claim: Claim = honest.clone();
        if let Some((block, ledger)) = self.pretence(plot, honest.nonce.is_some()) {
            (claim.block, claim.ledger) = (block, Some(ledger));
            if plot.lies().any(Lie::is_dissent) && block != honest.block {
                claim.dissents = vec![self.false_dissent(plot, block, honest.block)];
            }
            claim.waives = plot.lies().any(|lie| matches!(lie, Lie::Stale { .. } | Lie::Frozen));
        }
        let true_ledger = claim.ledger;
        let forged = self.forger.as_mut().and_then(|forger| forger.hash_at(plot, claim.block));
        claim.ledger = forged.or(self.books.hash_at(claim.block)).or(claim.ledger);
        claim.block = false_tip.unwrap_or(claim.block);
        if plot.tells(Lie::WrongLedgerHash) {
            claim.ledger = claim.ledger.map(|ledger| LedgerHash(plot.hash(&ledger.0)));
        }
        // A real ledger goes back before it is right again, so the end of the lie must look like that.
        claim.rewinds += if claim.ledger == true_ledger { 0 } else { 100 };
        claim.ledger.take_if(|_| plot.tells(Lie::NoLedgerHash));
        claim.annex = self.annexes.falsify(plot, honest, claim.block);
        if claim == *honest {
            return None;
        }
        if self.forged.as_ref().is_none_or(|last| last.claim != claim) {
            let (_, key) = self.signer.as_ref()?;
            self.forged = Some(Arc::new(claim.sign(&self.network, key)));
        }
        self.forged.clone()
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;
    use kestrel_scenario::Lying;

    use super::*;

    fn at(height: u32) -> (BlockId, LedgerHash) {
        let bytes = [height as u8; 32];
        (BlockId { height, hash: Hash::from_byte_array(bytes) }, LedgerHash(bytes))
    }

    /// What a provider that begins to lie at height 10 signs at heights 10 to 14.
    fn signed(lie: Lie) -> Vec<Claim> {
        let (network, key) = ([1; 32], SigningKey::from_bytes(&[2; 32]));
        let plot = Plot(Lying { lies: vec![lie], toward: 1.0, together: true, plot: 7 });
        let mut claims = Claims::new(network, Some((3, key.clone())));
        let sign = |height: u32| {
            let (block, ledger) = at(height);
            claims.reached(block, ledger);
            let (ledger, time_ms, dissents) = (Some(ledger), height.into(), Vec::new());
            let honest = Claim { dissents, ..Claim::new(3, (block, ledger), time_ms, 1) };
            let honest = Message::Statements(vec![Arc::new(honest.sign(&network, &key))]);
            let Some(Message::Statements(told)) = claims.rewrite(&plot, None, honest) else {
                panic!()
            };
            assert_eq!(
                *told[0],
                told[0].claim.clone().sign(&network, &key),
                "a lie is well signed"
            );
            told[0].claim.clone()
        };
        (10..15).map(sign).collect()
    }

    #[test]
    fn laggards_sign_true_but_old_blocks() {
        let cases = [
            (Lie::Stale { blocks: 2 }, [10, 10, 10, 11, 12], 14),
            (Lie::Frozen, [10; 5], 14),
            (Lie::ReplayStatements, [10; 5], 10),
            (Lie::FalseDissent, [10, 10, 11, 12, 13], 14),
        ];
        for (lie, heights, last_time_ms) in cases {
            let claims = signed(lie);
            let tips: Vec<_> =
                claims.iter().map(|claim| (claim.block, claim.ledger.unwrap())).collect();
            assert_eq!(
                (tips, claims[4].time_ms),
                (heights.map(at).into(), last_time_ms),
                "{lie:?}"
            );
        }
    }

    #[test]
    fn a_false_dissent_is_from_the_true_tip_unless_it_is_stubborn() {
        for (lie, height, ground) in [
            (Lie::FalseDissent, 14, Ground::Rejected),
            (Lie::FalseLack, 14, Ground::Lacking),
            (Lie::StubbornDissent, 11, Ground::Rejected),
        ] {
            assert_eq!(signed(lie)[4].dissents, [Dissent::new(at(height).0, ground)]);
        }
        assert_eq!(signed(Lie::DissentWhenAsked)[4].dissents, []);
    }

    #[test]
    fn a_wrong_ledger_hash_goes_with_the_true_block() {
        let claim = &signed(Lie::WrongLedgerHash)[4];
        assert_eq!(claim.block, at(14).0);
        assert_ne!(claim.ledger.unwrap(), at(14).1);
    }
}
