//! Some of a block's transactions with their Merkle branches, as a provider gives them to a wallet.

use std::collections::BTreeSet;

use kestrel_chain::{Header, Tx, is_included};
use kestrel_index::Fingerprint;
use kestrel_ledger::SpendProof;
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_PAGE_TRANSACTIONS, PROOF_REPLY_BYTES};

/// The coinbase fixes the depth of the tree. A miner can make it nearly as large as a block, so it
/// comes once for all the transactions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proofs {
    /// None if there are no transactions.
    pub coinbase: Option<Inclusion>,
    #[serde(deserialize_with = "crate::bounded::list::<MAX_PAGE_TRANSACTIONS, _, _>")]
    pub transactions: Vec<Inclusion>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inclusion {
    /// The transaction's place in its block.
    pub position: u32,
    /// Without witnesses.
    pub tx: Vec<u8>,
    pub branch: Vec<[u8; 32]>,
}

impl Inclusion {
    /// About what it takes to send.
    pub fn bytes(&self) -> usize {
        self.tx.len() + 32 * self.branch.len()
    }

    /// The transaction, if it is the coinbase of the block with this header.
    pub fn coinbase_of(&self, header: &Header) -> Option<Tx<'_>> {
        let (tx, branch) = (Tx::parse(&self.tx)?, &self.branch);
        is_included(header.merkle_root, tx, 0, branch, tx, branch).then_some(tx)
    }
}

/// A page of proofs takes no further transaction once it has this many bytes of them.
pub(crate) fn full_page_bytes(coinbase: &[u8]) -> usize {
    PROOF_REPLY_BYTES.max(coinbase.len())
}

impl Proofs {
    /// Whether an honest provider could give these, and `next`, if it is `asked` for these sorted fingerprints
    /// from position `from` on. That bounds a page's size, and makes each page move on.
    pub fn is_page(&self, asked: &[Fingerprint], from: u32, next: Option<u32>) -> bool {
        let (Some(coinbase), Some(last)) = (&self.coinbase, self.transactions.last()) else {
            return *self == Self::default() && next.is_none();
        };
        let positions = self.transactions.iter().map(|it| it.position).chain(next);
        let bytes: usize = self.transactions.iter().map(Inclusion::bytes).sum();
        let (full, mut txids) = (full_page_bytes(&coinbase.tx), BTreeSet::new());
        // A Merkle tree repeats its last transactions, so those have proofs at several positions.
        let mut is_new_and_asked = |tx: Tx<'_>| {
            txids.insert(tx.txid())
                && Fingerprint::of(tx).iter().any(|it| asked.binary_search(it).is_ok())
        };
        from <= self.transactions[0].position
            && positions.is_sorted_by(|a, b| a < b)
            && bytes - last.bytes() < full
            && (next.is_none() || bytes >= full)
            && self
                .transactions
                .iter()
                .all(|it| Tx::parse(&it.tx).is_some_and(&mut is_new_and_asked))
    }

    /// Each transaction, unless one of them is not in the block with this header.
    pub fn verify(&self, header: &Header) -> Option<Vec<(Tx<'_>, &Inclusion)>> {
        if self.transactions.is_empty() {
            return Some(Vec::new());
        }
        let Inclusion { tx: coinbase, branch: depth, .. } = self.coinbase.as_ref()?;
        let (root, coinbase) = (header.merkle_root, Tx::parse(coinbase)?);
        let verified = self.transactions.iter().map(|it| {
            let tx = Tx::parse(&it.tx)?;
            is_included(root, tx, it.position, &it.branch, coinbase, depth).then_some((tx, it))
        });
        verified.collect()
    }

    /// One of the transactions as a proof that stands alone, for the block at `height`.
    pub fn single(&self, height: u32, inclusion: &Inclusion) -> Option<SpendProof> {
        let Inclusion { tx: coinbase, branch: coinbase_branch, .. } = self.coinbase.clone()?;
        let Inclusion { position, tx: spender, branch } = inclusion.clone();
        Some(SpendProof { height, position, spender, branch, coinbase, coinbase_branch })
    }

    pub fn bytes(&self) -> usize {
        self.coinbase.iter().chain(&self.transactions).map(Inclusion::bytes).sum()
    }
}
