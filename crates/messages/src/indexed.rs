//! A whole block, from which a provider proves transactions, or a wallet finds its own.

use std::collections::BTreeSet;

use bitcoin::consensus::serialize;
use bitcoin::{BlockHash, VarInt};
use kestrel_chain::{Bundle, Header, RawBlock, Tx};
use kestrel_index::Fingerprint;

use crate::proofs::{Inclusion, Proofs, full_page_bytes};
use crate::query::Answer;

pub struct Indexed {
    block: RawBlock,
    bundle: Bundle,
    /// Each with the position of a transaction that has it, in order.
    fingerprints: Vec<(Fingerprint, u32)>,
}

impl Indexed {
    /// None unless `raw` is a block that matches its own header.
    pub fn new(raw: &[u8]) -> Option<Self> {
        let block = RawBlock::read(raw).ok()?;
        // The bundle only gives Merkle branches, which are the same with any mark.
        let bundle = block.bundle(0).ok()?;
        let mut fingerprints = Vec::new();
        for (position, tx) in (0..).zip(block.transactions()) {
            fingerprints.extend(Fingerprint::of(tx).into_iter().map(|it| (it, position)));
        }
        fingerprints.sort_unstable();
        Some(Self { block, bundle, fingerprints })
    }

    /// A block that a wallet has asked for. None unless `raw` is all of it.
    pub fn fetched(raw: &[u8], block: BlockHash) -> Option<Self> {
        Self::new(raw).filter(|whole| whole.bundle.block_hash() == block)
    }

    pub fn raw(&self) -> &RawBlock {
        &self.block
    }

    pub fn header(&self) -> &Header {
        self.bundle.header()
    }

    /// The raw block without its witnesses, which is at most 1 MB.
    pub fn stripped(&self) -> Vec<u8> {
        let mut bytes = serialize(&(self.header(), VarInt::from(self.transactions().count())));
        self.transactions().for_each(|tx| bytes.extend_from_slice(tx.bytes()));
        bytes
    }

    /// Every page of [`Indexed::proofs`] in one.
    pub fn all_proofs(&self, fingerprints: &[Fingerprint]) -> Proofs {
        let (mut all, mut next) = self.proofs(fingerprints, 0);
        while let Some((more, after)) = next.map(|from| self.proofs(fingerprints, from)) {
            all.transactions.extend(more.transactions);
            next = after;
        }
        all
    }

    pub fn parent(&self) -> BlockHash {
        self.bundle.header().prev_blockhash
    }

    pub(crate) fn transactions(&self) -> impl Iterator<Item = Tx<'_>> {
        self.block.transactions()
    }

    /// Proofs of the transactions from position `from` on that have one of the sorted
    /// `fingerprints`, and the position to go on from if they did not all fit.
    pub fn proofs(&self, fingerprints: &[Fingerprint], from: u32) -> (Proofs, Option<u32>) {
        let asked =
            self.fingerprints.iter().filter(|(it, _)| fingerprints.binary_search(it).is_ok());
        let positions: BTreeSet<_> = asked.map(|&(_, position)| position).collect();
        let (coinbase, mut proofs, mut bytes) = (self.bundle.coinbase(), Proofs::default(), 0);
        let all = (0..).zip(self.block.transactions()).skip(from as usize);
        for (position, tx) in all.filter(|(position, _)| positions.contains(position)) {
            if bytes >= full_page_bytes(coinbase.bytes()) {
                return (proofs, Some(position));
            }
            let inclusion = self.include(position, tx);
            bytes += inclusion.bytes();
            proofs.coinbase.get_or_insert_with(|| self.coinbase());
            proofs.transactions.push(inclusion);
        }
        (proofs, None)
    }

    /// The same as an answer to a wallet.
    pub fn prove(&self, fingerprints: &[Fingerprint], from: u32) -> Answer {
        let (proofs, next) = self.proofs(fingerprints, from);
        Answer::Proofs { header: *self.bundle.header(), proofs, next }
    }

    pub fn coinbase(&self) -> Inclusion {
        self.include(0, self.bundle.coinbase())
    }

    fn include(&self, position: u32, tx: Tx<'_>) -> Inclusion {
        let branch = self.bundle.branch(position as usize).expect("in this block");
        Inclusion { position, tx: tx.bytes().to_vec(), branch }
    }
}
