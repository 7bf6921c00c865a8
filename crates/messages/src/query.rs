//! What wallets ask of providers and relays. No answer is trusted: each is proven, or only ever adds work.

use bitcoin::{BlockHash, Txid};
use bytes::Bytes;
use kestrel_chain::{BlockId, Header};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::commitment::{Commitment, Opening, Reply, Step};
use crate::filter::FilterHash;
use crate::limits::{MAX_QUERY_BLOCKS, MAX_QUERY_HEADERS, MAX_RELAYED_CHAIN};
use crate::lookup::{Fingerprint, Listing, Lookup};
use crate::outspend::{OutspendQuery, Outspends};
use crate::proofs::{Inclusion, Proofs};
use crate::{Addendum, Annex, Excerpt, ProviderKey, Submission, bounded};

const VERSION: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    Submit(Submission),
    Hashes(Vec<BlockHash>),
    Filters(Vec<BlockHash>),
    /// The transactions with one of the sorted `fingerprints`, from position `from` in a block on.
    /// Without a `hash`, the block is the one at `height` on the provider's chain.
    Proofs {
        height: u32,
        hash: Option<BlockHash>,
        fingerprints: Vec<Fingerprint>,
        from: u32,
    },
    /// The filter of the block that is `depth` below an annex's, asked of a relay or a provider. A
    /// relay that lacks it fetches it first.
    Excerpt {
        annex: Annex,
        depth: u8,
    },
    Outspends(OutspendQuery),
    Lookup(Lookup),
    /// The `wanted` transactions and their ancestors in `block` and below, as far as the provider's
    /// chain lacks those blocks.
    Ancestors {
        wanted: Vec<Txid>,
        block: BlockId,
    },
    /// A provider's digest of a block that its statements lack, asked of a relay or of that provider.
    Addendum {
        provider: ProviderKey,
        block: BlockId,
    },
    /// A lookup that is to be proven against a commitment, which may be another provider's.
    Opening(Commitment, Lookup),
    Block(BlockHash),
    /// The tips of the abandoned branches whose blocks the provider has.
    StaleTips,
    /// Offers' raw [`Ending`](crate::Ending)s, to send when they are due.
    Keep(Vec<Vec<u8>>),
    /// A transaction in the mempool.
    Unmined(Txid),
    /// A block's first transaction.
    Coinbase(BlockHash),
    /// A step of a bisection, asked of `provider` or of a relay that asks it. A wallet has its own node
    /// pass the step to one of its relays, which `relay` picks.
    Step {
        provider: ProviderKey,
        step: Step,
        relay: Option<u8>,
    },
    /// The headers at [`header_heights`], which lie below the genesis.
    Headers {
        last: u32,
    },
}

/// What [`Query::Headers`] asks for, in the answer's order.
pub fn header_heights(last: u32) -> impl Iterator<Item = u32> {
    (1..=last).rev().take(MAX_QUERY_HEADERS)
}

impl Query {
    /// Whether it asks a provider to answer for another. Such answers are large, so they are rationed.
    pub fn is_for_stand_in(&self) -> bool {
        matches!(self, Self::Opening(..) | Self::Block(_))
    }
}

/// Lists answer as many of the blocks as the provider could, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Accepted,
    Rejected(crate::Refusal),
    /// The fee rate is in base units for 1,000 virtual bytes.
    Hashes {
        hashes: Vec<FilterHash>,
        fee_rate: Option<u64>,
    },
    Filters(#[serde(deserialize_with = "bounded::list::<MAX_QUERY_BLOCKS, _, _>")] Vec<Vec<u8>>),
    Proofs {
        header: Header,
        proofs: Proofs,
        next: Option<u32>,
    },
    Outspends(Outspends),
    Excerpt(Excerpt),
    /// The provider's full node has deleted the first block asked for, and all others below `first`.
    Pruned {
        first: u32,
    },
    Listing {
        listing: Listing,
        fee_rate: Option<u64>,
    },
    /// They have no witnesses. `next` is the first block that was not read.
    Ancestors {
        #[serde(deserialize_with = "bounded::list::<MAX_RELAYED_CHAIN, _, _>")]
        shown: Vec<Vec<u8>>,
        next: BlockId,
    },
    /// None if the provider has given none so far.
    Addendum(Option<Addendum>),
    Opening(Opening),
    /// It has no witnesses.
    Block(Bytes),
    /// The [highest](crate::highest_tips) of them.
    StaleTips(Vec<BlockId>),
    /// It has no witnesses. None if the full node does not have it, and empty if it spends only MWEB coins.
    Unmined(Option<Vec<u8>>),
    Coinbase(Inclusion),
    Step(Reply),
    /// For each ending, whether it is on disk.
    Kept(Vec<bool>),
    Headers(#[serde(deserialize_with = "bounded::list::<MAX_QUERY_HEADERS, _, _>")] Vec<Header>),
}

/// A query that a driver is to send.
#[derive(Clone, Debug)]
pub struct Request {
    /// The driver gives it back with the answer.
    pub id: u64,
    pub to: Recipient,
    pub query: Query,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    Provider(ProviderKey),
    /// The node's own [`Relaying`](crate::relay::Relaying). Only the searcher asks it.
    Swarm,
    /// By the driver's number for the connection. Only `Relaying` asks one.
    Relay(u64),
}

/// The bytes of a [`Query`] or an [`Answer`].
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(VERSION, message)).expect("plain data always encodes")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes.strip_prefix(&[VERSION])?).ok()
}
