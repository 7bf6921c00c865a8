//! Transactions that lookups have led to, held until the wallet takes them in the chain's order.
//!
//! All lanes share them, so each is fetched from one provider only. One that comes before the ledger
//! has reached its block is *unverified*: it serves only to ask the next questions early.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Script, Txid};
use kestrel_chain::{BlockId, Header, Tx};

use crate::filter::{fingerprint, fingerprints, spend_item};
use crate::limits::{MAX_UNVERIFIED_BYTES, MAX_UNVERIFIED_OUTPUTS};
use crate::lookup::Fingerprint;
use crate::proofs::{Inclusion, Proofs};
use crate::{Claim, Ledger, ProviderKey, Subject};

#[derive(Default)]
pub(super) struct Pool {
    blocks: BTreeMap<u32, Vec<Fetched>>,
    /// The ledger's block when all were last verified.
    verified_at: Option<BlockId>,
}

/// One reply of one provider.
pub(super) struct Fetched {
    provider: ProviderKey,
    block: BlockId,
    is_verified: bool,
    proofs: Proofs,
    /// One for each of the proofs' transactions.
    transactions: Vec<Proven>,
}

struct Proven {
    txid: Txid,
    fingerprints: Vec<Fingerprint>,
    /// What a spend of each output that pays the wallet would have.
    spends: Vec<Fingerprint>,
    pays_ring: bool,
}

impl Fetched {
    /// None unless every proof holds for `header`.
    pub fn read(
        provider: ProviderKey,
        (height, header): (u32, &Header),
        proofs: Proofs,
        wallet: &dyn Subject,
    ) -> Option<Self> {
        let read = |(tx, _): (Tx<'_>, &Inclusion)| {
            let (txid, fingerprints) = (tx.txid(), fingerprints(tx));
            let claims =
                Vec::from_iter(tx.outputs().map(|(_, to)| wallet.claim(Script::from_bytes(to))));
            let own = (0..).zip(&claims).filter(|(_, claim)| claim.is_some());
            let spend = |(vout, _)| fingerprint(&spend_item(false, &OutPoint::new(txid, vout)));
            let pays_ring = claims.contains(&Some(Claim::Ring));
            Proven { txid, fingerprints, spends: own.map(spend).collect(), pays_ring }
        };
        let transactions = proofs.verify(header)?.into_iter().map(read).collect();
        let block = BlockId { height, hash: header.block_hash() };
        Some(Self { provider, block, is_verified: false, proofs, transactions })
    }

    /// Leaves out what `other` has of the same block.
    fn subtract(&mut self, other: &Self) {
        let held = BTreeSet::from_iter(other.transactions.iter().map(|it| it.txid));
        let all = self.transactions.drain(..).zip(self.proofs.transactions.drain(..));
        (self.transactions, self.proofs.transactions) =
            all.filter(|(it, _)| !held.contains(&it.txid)).unzip();
        self.proofs.coinbase.take_if(|_| other.proofs.coinbase.is_some());
    }

    fn unverified_bytes(&self, provider: &ProviderKey) -> usize {
        if !self.is_verified && self.provider == *provider { self.proofs.bytes() } else { 0 }
    }
}

impl Pool {
    /// Says whether the reply is kept. One that the ledger can't verify yet is kept only if it may
    /// come `early`, and while its provider has not sent too many such.
    pub fn add(&mut self, mut reply: Fetched, ledger: &dyn Ledger, early: bool) -> bool {
        reply.is_verified = ledger.contains(reply.block) == Some(true);
        if reply.is_verified {
            // However often providers are asked, the pool holds no more than the block does.
            let (block, held) = (reply.block, self.blocks.get(&reply.block.height));
            let held = held.into_iter().flatten().filter(|it| it.is_verified && it.block == block);
            held.for_each(|it| reply.subtract(it));
        } else {
            let replies = self.blocks.values().flatten().chain([&reply]);
            let bytes: usize = replies.map(|it| it.unverified_bytes(&reply.provider)).sum();
            if !early || bytes > MAX_UNVERIFIED_BYTES {
                return false;
            }
        }
        // It may be from a fork that the ledger is about to leave.
        self.verified_at.take_if(|_| early);
        if !reply.transactions.is_empty() {
            self.blocks.entry(reply.block.height).or_default().push(reply);
        }
        true
    }

    /// Drops all that is not on the ledger's chain, and names the providers that sent it.
    pub fn verify(&mut self, ledger: &dyn Ledger) -> Vec<ProviderKey> {
        let mut misled = Vec::new();
        if self.verified_at.replace(ledger.block()) == Some(ledger.block()) {
            return misled;
        }
        for replies in self.blocks.values_mut() {
            replies.retain_mut(|reply| {
                reply.is_verified = ledger.contains(reply.block) == Some(true);
                misled.extend(Some(reply.provider).filter(|_| !reply.is_verified));
                reply.is_verified
            });
        }
        misled
    }

    pub fn drop_unverified(&mut self, provider: &ProviderKey) {
        for replies in self.blocks.values_mut() {
            replies.retain(|reply| reply.is_verified || reply.provider != *provider);
        }
    }

    pub fn retain(&mut self, keep: impl Fn(u32) -> bool) {
        self.blocks.retain(|&height, _| keep(height));
    }

    fn at(&self, height: u32) -> impl Iterator<Item = &Proven> {
        self.blocks.get(&height).into_iter().flatten().flat_map(|reply| &reply.transactions)
    }

    /// How many transactions with each fingerprint the pool and the wallet have of one block.
    pub fn counts(&self, height: u32, wallet: &dyn Subject) -> BTreeMap<Fingerprint, usize> {
        let mut known = wallet.fingerprints_at(height);
        known.extend(self.at(height).map(|it| (it.txid, it.fingerprints.clone())));
        let mut counts = BTreeMap::new();
        known.into_values().flatten().for_each(|it| *counts.entry(it).or_default() += 1);
        counts
    }

    /// The proofs at this height that the wallet has not taken in yet.
    pub fn news(&self, height: u32, wallet: &dyn Subject) -> Proofs {
        let mut seen = wallet.fingerprints_at(height);
        let replies = || self.blocks.get(&height).into_iter().flatten();
        let all = replies().flat_map(|it| it.transactions.iter().zip(&it.proofs.transactions));
        let news = all.filter(|(it, _)| seen.insert(it.txid, Vec::new()).is_none());
        Proofs {
            transactions: news.map(|(_, inclusion)| inclusion.clone()).collect(),
            coinbase: replies().find_map(|it| it.proofs.coinbase.clone()),
        }
    }

    /// What the spends of the wallet's outputs up to height `last` would have. A liar can invent
    /// unverified outputs, so only a few of those are worth asking every provider about.
    pub fn spends(&self, last: u32) -> impl Iterator<Item = Fingerprint> {
        let spends = move |is_verified| {
            let replies = self.blocks.range(..=last).flat_map(|(_, replies)| replies);
            let replies = replies.filter(move |reply| reply.is_verified == is_verified);
            replies.flat_map(|reply| &reply.transactions).flat_map(|it| &it.spends).copied()
        };
        spends(true).chain(spends(false).take(MAX_UNVERIFIED_OUTPUTS))
    }

    /// The lowest height with a proven payment to the wallet's rings that it has yet to take in.
    pub fn first_new_payment(&self, wallet: &dyn Subject) -> Option<u32> {
        let mut replies = self.blocks.values().flatten().filter(|reply| reply.is_verified);
        let has_news = |reply: &&Fetched| {
            reply.transactions.iter().any(|it| it.pays_ring && !wallet.holds(reply.block, it.txid))
        };
        replies.find(has_news).map(|reply| reply.block.height)
    }
}
