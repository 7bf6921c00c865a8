//! The first entries.

use bitcoin::Transaction;
use kestrel_chain::{BlockId, OutPoint, Txid};
use serde::{Deserialize, Serialize};

use crate::{Delta, Entry, LedgerHash, Owner, Payload, Tokens};

/// One of the first entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allocation {
    pub vout: u32,
    pub amount: Tokens,
    pub owner: Owner,
}

/// The ledger after `block`: some outputs of one transaction in it. Replay starts with the next block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    pub block: BlockId,
    pub txid: Txid,
    pub allocations: Vec<Allocation>,
}

/// Why a genesis can't be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("the transaction has no well-formed issue payload")]
    NotAnIssue,
    #[error("the genesis needs at least one allocation, and none may be zero")]
    Empty,
    #[error("the genesis must list its outputs once each, in rising order")]
    Unordered,
    #[error("the supply is over {} units", u64::MAX)]
    TooMuch,
}

impl Genesis {
    /// Reads the allocations from a transaction with a [`Payload::Issue`], mined in `block`.
    pub fn from_transaction(
        block: BlockId,
        transaction: &Transaction,
    ) -> Result<Self, GenesisError> {
        let Ok(Payload::Issue { amounts }) = Payload::from_transaction(transaction) else {
            return Err(GenesisError::NotAnIssue);
        };
        let allocate = |(vout, amount): (u32, Tokens)| {
            let script = &transaction.output.get(vout as usize)?.script_pubkey;
            Some(Allocation { vout, amount, owner: Owner::from_script(script.as_bytes())? })
        };
        let allocations = amounts.into_iter().map(allocate).collect::<Option<_>>();
        let allocations = allocations.ok_or(GenesisError::NotAnIssue)?;
        let genesis = Self { block, txid: transaction.compute_txid(), allocations };
        genesis.validate().map(|()| genesis)
    }

    /// Checks a genesis that was read from a file.
    pub fn validate(&self) -> Result<(), GenesisError> {
        let amounts = || self.allocations.iter().map(|allocation| allocation.amount);
        if self.allocations.is_empty() || amounts().any(|amount| amount == Tokens::ZERO) {
            return Err(GenesisError::Empty);
        }
        if !self.allocations.is_sorted_by(|a, b| a.vout < b.vout) {
            return Err(GenesisError::Unordered);
        }
        Tokens::checked_sum(amounts()).map(drop).ok_or(GenesisError::TooMuch)
    }

    pub fn entries(&self) -> impl Iterator<Item = (OutPoint, Entry)> + '_ {
        self.allocations
            .iter()
            .map(|a| (OutPoint::new(self.txid, a.vout), Entry::new(a.amount, a.owner)))
    }

    /// The tokens that exist, now and ever. Exact for a genesis that passes [`Genesis::validate`].
    pub fn supply(&self) -> Tokens {
        Tokens(self.allocations.iter().fold(0, |sum: u64, a| sum.saturating_add(a.amount.0)))
    }

    /// The ledger hash at the genesis block.
    pub fn ledger_hash(&self) -> LedgerHash {
        LedgerHash::default()
            .next(self.block, &Delta { created: self.entries().collect(), ..Delta::default() })
    }
}
