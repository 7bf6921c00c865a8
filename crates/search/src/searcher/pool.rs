//! Transactions that hits have led to, held until the wallet takes them in the chain's order.
//!
//! One that comes before the ledger has reached its block is *unverified*: it serves only to ask the next
//! questions early.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Script, Txid};
use kestrel_chain::{BlockId, Header};
use kestrel_index::Fingerprint;

use crate::limits::{MAX_UNVERIFIED_BYTES, MAX_UNVERIFIED_OUTPUTS};
use crate::proofs::{Inclusion, Proofs};
use crate::{Claim, ProviderKey, Subject};

#[derive(Default)]
pub(super) struct Pool {
    blocks: BTreeMap<u32, Block>,
    /// The bytes that each provider has sent for each block since the pool was last verified, kept or not.
    unverified: BTreeMap<(ProviderKey, BlockId), usize>,
    unverified_bytes: usize,
}

struct Block {
    id: BlockId,
    header: Header,
    is_verified: bool,
    coinbase: Option<Inclusion>,
    transactions: BTreeMap<Txid, Proven>,
}

struct Proven {
    inclusion: Inclusion,
    fingerprints: Vec<Fingerprint>,
    /// What a spend of each output that pays the wallet would have.
    spends: Vec<Fingerprint>,
    pays_ring: bool,
}

impl Pool {
    /// Says whether any transaction is new to the pool. None unless every proof holds for `header`.
    pub fn add(
        &mut self,
        (height, header): (u32, &Header),
        is_verified: bool,
        proofs: &Proofs,
        wallet: &dyn Subject,
    ) -> Option<bool> {
        let proven = proofs.verify(header).filter(|proven| !proven.is_empty())?;
        if self.blocks.get(&height).is_none_or(|block| block.header != *header) {
            let (coinbase, transactions) = (proofs.coinbase.clone(), BTreeMap::new());
            let id = BlockId { height, hash: header.block_hash() };
            self.blocks
                .insert(height, Block { id, header: *header, is_verified, coinbase, transactions });
        }
        let transactions = &mut self.blocks.get_mut(&height)?.transactions;
        let before = transactions.len();
        for (tx, inclusion) in proven {
            let txid = tx.txid();
            let claims =
                Vec::from_iter(tx.outputs().map(|(_, to)| wallet.claim(Script::from_bytes(to))));
            let own = (0..).zip(&claims).filter(|(_, claim)| claim.is_some());
            transactions.entry(txid).or_insert_with(|| Proven {
                inclusion: inclusion.clone(),
                fingerprints: Fingerprint::of(tx),
                spends: own
                    .map(|(vout, _)| Fingerprint::spend(&OutPoint::new(txid, vout)))
                    .collect(),
                pays_ring: claims.contains(&Some(Claim::Ring)),
            });
        }
        Some(transactions.len() > before)
    }

    /// Counts unverified proofs that have come, and says whether they may be added.
    pub fn admits(&mut self, sender: ProviderKey, block: BlockId, proofs: &Proofs) -> bool {
        *self.unverified.entry((sender, block)).or_default() += proofs.bytes();
        self.unverified_bytes += proofs.bytes();
        self.has_room_for_unverified()
    }

    pub fn has_room_for_unverified(&self) -> bool {
        self.unverified_bytes < MAX_UNVERIFIED_BYTES
    }

    /// Drops all that is not on the chain. Gives the bytes that each provider has sent for each such block.
    pub fn verify(
        &mut self,
        is_on_chain: impl Fn(BlockId) -> bool,
    ) -> BTreeMap<(ProviderKey, BlockId), usize> {
        self.blocks.retain(|_, block| {
            block.is_verified = is_on_chain(block.id);
            block.is_verified
        });
        self.unverified_bytes = 0;
        self.unverified.retain(|(_, block), _| !is_on_chain(*block));
        std::mem::take(&mut self.unverified)
    }

    pub fn retain(&mut self, keep: impl Fn(u32) -> bool) {
        self.blocks.retain(|&height, _| keep(height));
    }

    /// How many transactions with each fingerprint the pool and the wallet have of one block.
    pub fn counts(&self, height: u32, wallet: &dyn Subject) -> BTreeMap<Fingerprint, usize> {
        let mut known = wallet.fingerprints_at(height);
        let pooled = self.blocks.get(&height).into_iter().flat_map(|block| &block.transactions);
        known.extend(pooled.map(|(txid, it)| (*txid, it.fingerprints.clone())));
        let mut counts = BTreeMap::new();
        known.into_values().flatten().for_each(|it| *counts.entry(it).or_default() += 1);
        counts
    }

    /// The verified proofs at this height that the wallet has not taken in.
    pub fn news(&self, height: u32, wallet: &dyn Subject) -> Option<(Header, Proofs)> {
        let block = self.blocks.get(&height).filter(|block| block.is_verified)?;
        let known = wallet.fingerprints_at(height);
        let news = block.transactions.iter().filter(|(txid, _)| !known.contains_key(*txid));
        let transactions = Vec::from_iter(news.map(|(_, it)| it.inclusion.clone()));
        let proofs = Proofs { coinbase: block.coinbase.clone(), transactions };
        (!proofs.transactions.is_empty()).then_some((block.header, proofs))
    }

    /// What the spends of the wallet's outputs up to height `last` would have. A liar can invent
    /// unverified outputs, so only a few of those are worth looking up.
    pub fn spends(&self, last: u32) -> impl Iterator<Item = Fingerprint> {
        let spends = move |is_verified| {
            let blocks =
                self.blocks.range(..=last).filter(move |(_, it)| it.is_verified == is_verified);
            blocks.flat_map(|(_, it)| it.transactions.values()).flat_map(|it| &it.spends).copied()
        };
        spends(true).chain(spends(false).take(MAX_UNVERIFIED_OUTPUTS))
    }

    /// The lowest height from `first` on with a proven payment to the wallet's rings that it has yet to take in.
    pub fn first_new_payment(&self, first: u32, wallet: &dyn Subject) -> Option<u32> {
        let has_news = |(_, block): &(&u32, &Block)| {
            let is_new =
                |(txid, it): (&Txid, &Proven)| it.pays_ring && !wallet.holds(block.id, *txid);
            block.is_verified && block.transactions.iter().any(is_new)
        };
        self.blocks.range(first..).find(has_news).map(|(&height, _)| height)
    }
}
