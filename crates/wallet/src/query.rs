//! What wallets ask of providers and relays. No answer is trusted: each is proven, or only ever adds work.

use bitcoin::{BlockHash, OutPoint, TxOut};
use kestrel_chain::BlockId;
use kestrel_ledger::SpendProof;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::filter::{FilterHash, Tag};
use crate::{Digest, ProviderKey};

const VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Raw transactions, parents first. The answer is about the last.
    Submit(Vec<Vec<u8>>),
    Hashes(Vec<BlockHash>),
    Filters(Vec<BlockHash>),
    /// `tags` is sorted, and `from` is the first position in the block to look at.
    Proofs {
        block: BlockHash,
        tags: Vec<Tag>,
        from: u32,
    },
    /// Filters by their hashes, asked of another wallet's node.
    Relayed(Vec<FilterHash>),
    /// Whether all of these outputs are as described, and unspent in the chain and the mempool.
    Unspent(Vec<(OutPoint, TxOut)>),
    /// A provider's digest for a new block, asked of it or of a relay. A relay that lacks it asks
    /// another if `hops` is above zero, and otherwise the provider.
    Digest {
        provider: ProviderKey,
        block: BlockId,
        hops: u8,
    },
}

/// Lists answer as many of the blocks as the provider could, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Accepted,
    Rejected(String),
    /// The fee rate is in base units for 1,000 virtual bytes.
    Hashes {
        hashes: Vec<FilterHash>,
        fee_rate: Option<u64>,
    },
    Filters(Vec<Vec<u8>>),
    Proofs {
        proofs: Vec<SpendProof>,
        next: Option<u32>,
    },
    Unspent(bool),
    /// None if the provider lacks the block.
    Digest(Option<Digest>),
    /// The provider's full node has deleted the first block asked for, and all others below `first`.
    Pruned {
        first: u32,
    },
}

/// The bytes of a [`Query`] or an [`Answer`].
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(VERSION, message)).expect("plain data always encodes")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes.strip_prefix(&[VERSION])?).ok()
}
