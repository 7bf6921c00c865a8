//! Generated blocks.

use std::sync::Arc;

use bitcoin::consensus::{Encodable, deserialize, serialize};
use bitcoin::{Transaction, Txid, VarInt};
use bytes::Bytes;
use kestrel_chain::{BlockId, Bundle, BundleError, Chain, Header, Leaf, is_marked};
use serde::{Deserialize, Serialize};

use crate::coins::Move;

/// Where a transaction came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// The generator. Only the generator may mine it again, or its coins go astray.
    Generated,
    /// The generator, with a witness that fails, so its block is invalid.
    Forged,
    /// Anyone else, faucets included.
    Outside,
    /// Nowhere: there is only an id.
    Bare,
}

/// One transaction of a block, and what it does to the generator's coins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tx {
    txid: Txid,
    origin: Origin,
    raw: Bytes,
    pub(crate) weight: u32,
    pub(crate) moves: Vec<Move>,
}

impl Tx {
    pub(crate) fn new(
        transaction: &Transaction,
        txid: Txid,
        origin: Origin,
        moves: Vec<Move>,
    ) -> Self {
        let mut raw = Vec::with_capacity(transaction.total_size());
        transaction.consensus_encode(&mut raw).expect("a vector takes any bytes");
        let weight = transaction.weight().to_wu() as u32;
        Self { txid, origin, raw: raw.into(), weight, moves }
    }

    pub(crate) fn bare(txid: Txid) -> Self {
        Self { txid, origin: Origin::Bare, raw: Bytes::new(), weight: 0, moves: Vec::new() }
    }

    /// A transaction that spends none of the generator's coins.
    pub fn outside(transaction: &Transaction) -> Self {
        Self::new(transaction, transaction.compute_txid(), Origin::Outside, Vec::new())
    }

    pub fn txid(&self) -> Txid {
        self.txid
    }

    pub fn origin(&self) -> Origin {
        self.origin
    }

    /// The bytes, with witnesses. Empty for a bare id.
    pub fn raw(&self) -> &Bytes {
        &self.raw
    }

    /// None for a bare id.
    pub fn decode(&self) -> Option<Transaction> {
        deserialize(&self.raw).ok()
    }

    pub(crate) fn has_tokens(&self) -> bool {
        self.moves.iter().any(|change| change.before.is_some_and(|coin| coin.tokens > 0))
    }
}

/// A mined block. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Block {
    /// Its header and those before it.
    pub chain: Chain,
    /// The coinbase first.
    pub txs: Arc<[Tx]>,
}

impl Block {
    pub fn id(&self) -> BlockId {
        self.chain.id()
    }

    pub fn header(&self) -> &Header {
        self.chain.header()
    }

    /// Whether it was made to be invalid.
    pub fn is_forged(&self) -> bool {
        self.txs.iter().any(|tx| tx.origin == Origin::Forged)
    }

    /// The block as a full node serves it. Bare ids have no bytes and are left out, so a block with
    /// any still decodes but no longer matches its Merkle root.
    pub fn raw(&self) -> Bytes {
        let whole = || self.txs.iter().filter(|tx| tx.origin != Origin::Bare);
        let mut raw = serialize(self.header());
        raw.extend(serialize(&VarInt::from(whole().count())));
        raw.reserve_exact(whole().map(|tx| tx.raw.len()).sum());
        whole().for_each(|tx| raw.extend_from_slice(&tx.raw));
        raw.into()
    }

    /// The block's bundle, bare ids included.
    pub fn bundle(&self, mark: u8) -> Result<Bundle, BundleError> {
        let in_full = |(index, tx): (usize, &Tx)| {
            let whole = (index == 0 || is_marked(tx.txid, mark)).then(|| tx.decode()).flatten();
            whole.as_ref().map(kestrel_chain::Tx::strip)
        };
        let stripped: Vec<_> = self.txs.iter().enumerate().map(in_full).collect();
        let leaves = self.txs.iter().zip(&stripped).map(|(tx, bytes)| {
            let full = bytes.as_deref().and_then(kestrel_chain::Tx::parse);
            full.map_or(Leaf::Bare(tx.txid), Leaf::Full)
        });
        Bundle::from_leaves(self.header(), mark, &leaves.collect::<Vec<_>>())
    }
}
