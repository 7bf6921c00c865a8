//! Some of a block's transactions with their Merkle branches, as a provider gives them to a wallet.

use kestrel_chain::{Header, Tx, is_included};
use kestrel_ledger::SpendProof;
use serde::{Deserialize, Serialize};

/// The coinbase fixes the depth of the tree. A miner can make it nearly as large as a block, so it
/// comes once for all the transactions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proofs {
    /// None if there are no transactions.
    pub coinbase: Option<Inclusion>,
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
}

impl Proofs {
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
