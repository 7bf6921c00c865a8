//! The rules' interface.
#![allow(unused_variables)]
use std::{fmt, str::FromStr};

use bitcoin::{ScriptBuf, Transaction};
use kestrel_chain::{BlockId, Bundle, OutPoint, TxMerkleNode, Txid};
use serde::{Deserialize, Serialize};

use crate::text::text_or_raw;
use crate::{Entry, Owner, Tokens};

/// A recovery proves a spend this many blocks down, and its entry waits as long again.
pub const RECOVERY_BLOCKS: u32 = 100;

/// The ledger after one block.
pub trait View {
    fn entry(&self, outpoint: &OutPoint) -> Option<Entry>;
    /// The Merkle root of this chain's block at `height`, from the genesis block on. Only recoveries ask.
    fn merkle_root(&self, height: u32) -> Option<TxMerkleNode>;
    /// Looks up many outpoints at once, so that their cache misses can overlap. Appends to `found`.
    fn entries(&self, outpoints: &[OutPoint], found: &mut Vec<Option<Entry>>) {
        found.extend(outpoints.iter().map(|outpoint| self.entry(outpoint)));
    }
}

/// One block's changes. Remove `spent`, then add `created`; to undo it, do the reverse.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    /// Entries from before the block that it removes, in order of removal.
    pub spent: Vec<(OutPoint, Entry)>,
    /// Entries that the block leaves behind, in order of creation.
    pub created: Vec<(OutPoint, Entry)>,
    /// Entries that came and went within the block. They matter only to a wallet's history.
    pub transient: Vec<(OutPoint, Entry)>,
}

/// Commits to the genesis and to every change since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LedgerHash(pub [u8; 32]);

impl LedgerHash {
    /// The hash after `block`, whose changes are `delta`.
    pub fn next(&self, block: BlockId, delta: &Delta) -> Self {
        todo!()
    }
}
impl fmt::Display for LedgerHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}
impl FromStr for LedgerHash {
    type Err = hex::FromHexError;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text.trim()).map(Self)
    }
}
text_or_raw!(LedgerHash, [u8; 32], |hash| hash.0, |raw| Some(LedgerHash(raw)));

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("the transaction has no well-formed issue payload")]
    NotAnIssue,
}

impl Genesis {
    /// Reads the allocations from a transaction with a [`Payload::Issue`], mined in `block`.
    pub fn from_transaction(
        block: BlockId,
        transaction: &Transaction,
    ) -> Result<Self, GenesisError> {
        todo!()
    }
    /// Checks a genesis that was read from a file.
    pub fn validate(&self) -> Result<(), GenesisError> {
        todo!()
    }
    pub fn entries(&self) -> impl Iterator<Item = (OutPoint, Entry)> + '_ {
        self.allocations
            .iter()
            .map(|a| (OutPoint::new(self.txid, a.vout), Entry::new(a.amount, a.owner)))
    }
    pub fn supply(&self) -> Tokens {
        todo!()
    }
    pub fn ledger_hash(&self) -> LedgerHash {
        todo!()
    }
}

/// A fault of this node, never of a block: every verified bundle has a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LedgerError {
    #[error("the header at height {0} is missing from this node's store")]
    MissingHeader(u32),
    #[error("the stored ledger is damaged: the supply would change")]
    Supply,
}

/// The changes that the block at `height` makes to `view`, the ledger after its parent.
pub fn apply(view: &impl View, height: u32, bundle: &Bundle) -> Result<Delta, LedgerError> {
    Moves::read(bundle).apply(view, height)
}

/// A bundle's transfers and recoveries, read without the ledger: the half of [`apply`] that any
/// thread can do ahead of time.
#[derive(Clone, Debug)]
pub struct Moves(());

impl Moves {
    pub fn read(bundle: &Bundle) -> Self {
        todo!()
    }
    pub fn apply(&self, view: &impl View, height: u32) -> Result<Delta, LedgerError> {
        todo!()
    }
}

/// Why a transaction moves no tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Void {
    #[error("its txid is not marked")]
    Unmarked,
    #[error("it has no token payload")]
    NoPayload,
    #[error("its token inputs do not cover its amounts")]
    NotCovered,
}

/// What one transaction would do in the block at `height`, on top of `view`. With `mark` as None,
/// the txid is taken as marked: for a draft whose nonce is still to be found.
pub fn preview(
    view: &impl View,
    height: u32,
    mark: Option<u8>,
    transaction: &Transaction,
) -> Result<Result<Delta, Void>, LedgerError> {
    todo!()
}

/// A ledger in memory, for tests and tools.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryLedger {
    pub entries: std::collections::BTreeMap<OutPoint, Entry>,
    pub merkle_roots: std::collections::BTreeMap<u32, TxMerkleNode>,
}
impl MemoryLedger {
    pub fn new(genesis: &Genesis) -> Self {
        Self { entries: genesis.entries().collect(), ..Self::default() }
    }
    pub fn commit(&mut self, delta: &Delta) {
        todo!()
    }
    pub fn undo(&mut self, delta: &Delta) {
        todo!()
    }
    pub fn balance(&self, owner: &Owner) -> Tokens {
        todo!()
    }
}
impl View for MemoryLedger {
    fn entry(&self, outpoint: &OutPoint) -> Option<Entry> {
        self.entries.get(outpoint).copied()
    }
    fn merkle_root(&self, height: u32) -> Option<TxMerkleNode> {
        self.merkle_roots.get(&height).copied()
    }
}

/// Proof that an output was spent in the block at `height`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpendProof {
    pub height: u32,
    /// The spender's place in its block.
    pub position: u32,
    /// Without witnesses, like the coinbase.
    pub spender: Vec<u8>,
    pub branch: Vec<[u8; 32]>,
    pub coinbase: Vec<u8>,
    pub coinbase_branch: Vec<[u8; 32]>,
}
impl SpendProof {
    /// None if `spender` is not in the bundle's block.
    pub fn new(height: u32, bundle: &Bundle, spender: &Transaction) -> Option<Self> {
        todo!()
    }
}

/// What a transaction's OP_RETURN output says. Amounts are `(vout, amount)`, in rising order of
/// `vout`, and never zero.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    /// Describes a genesis. It moves nothing in any ledger.
    Issue { amounts: Vec<(u32, Tokens)> },
    /// `remainder` is the output that takes what is left. It is not among `amounts`.
    Transfer { amounts: Vec<(u32, Tokens)>, remainder: u32 },
    /// Moves the entry that the proof's spender spent with its input number `input` to output `vout`.
    Recovery { vout: u32, input: u32, proof: SpendProof },
}

impl Payload {
    /// The OP_RETURN script. Its length does not depend on the nonce.
    pub fn script(&self, nonce: u32) -> ScriptBuf {
        todo!()
    }
    /// The payload and nonce in a script, if it has a well-formed one.
    pub fn from_script(script: &[u8]) -> Option<(Self, u32)> {
        todo!()
    }
    /// A transaction's only payload, checked against its outputs.
    pub fn from_transaction(transaction: &Transaction) -> Result<Self, Void> {
        todo!()
    }
}

/// Changes the nonce in the transaction's payload until its txid is marked, and returns that txid.
pub fn find_nonce(transaction: &mut Transaction, mark: u8) -> Result<Txid, Void> {
    todo!()
}
