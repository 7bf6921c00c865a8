//! What wallets ask of providers and relays. No answer is trusted: each is proven, or only ever adds work.

use bitcoin::{BlockHash, Txid};
use bytes::Bytes;
use kestrel_chain::{BlockId, Header};
use kestrel_index::{Fingerprint, Name};
use kestrel_poll::Terms;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_QUERY_HEADERS, MAX_RELAYED_CHAIN, MAX_REPLY_OBJECTS};
use crate::objects::Wanted;
use crate::outspend::{OutspendQuery, Outspends};
use crate::proofs::{Inclusion, Proofs};
use crate::{ProviderKey, Submission, bounded};

const VERSION: u8 = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    Submit(Submission),
    /// The only question that relays answer.
    Objects(Wanted),
    /// Some buckets of a merged table. It tells its host some bits of each fingerprint, so only a provider gets one.
    Opening(kestrel_index::Request),
    /// The transactions with one of the sorted `fingerprints`, from position `from` in a block on.
    /// Without a `hash`, the block is the one at `height` on the provider's chain.
    Proofs {
        height: u32,
        hash: Option<BlockHash>,
        fingerprints: Vec<Fingerprint>,
        from: u32,
    },
    Outspends(OutspendQuery),
    /// The `wanted` transactions and their ancestors in `block` and below, as far as the provider's
    /// chain lacks those blocks.
    Ancestors {
        wanted: Vec<Txid>,
        block: BlockId,
    },
    Block(BlockHash),
    /// The tips of the abandoned branches whose blocks the provider has.
    StaleTips,
    /// Offers' raw [`Ending`](crate::Ending)s, to send when they are due.
    Keep(Vec<Vec<u8>>),
    /// A transaction in the mempool.
    Unmined(Txid),
    /// A block's first transaction.
    Coinbase(BlockHash),
    /// The headers at [`header_heights`], which lie below the genesis.
    Headers {
        last: u32,
    },
}

/// What [`Query::Headers`] asks for, in the answer's order.
pub fn header_heights(last: u32) -> impl Iterator<Item = u32> {
    (1..=last).rev().take(MAX_QUERY_HEADERS)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Accepted,
    Rejected(crate::Refusal),
    /// As many as the host has and one reply holds, in the order of [`Wanted::answer`].
    Objects(
        #[serde(deserialize_with = "bounded::list::<MAX_REPLY_OBJECTS, _, _>")] Vec<(Name, Bytes)>,
    ),
    Opening(Bytes),
    Proofs {
        header: Header,
        proofs: Proofs,
        next: Option<u32>,
    },
    Outspends(Outspends),
    /// The provider's full node has deleted the block that was asked for, and all others below `first`.
    Pruned {
        first: u32,
    },
    /// They have no witnesses. `next` is the first block that was not read.
    Ancestors {
        #[serde(deserialize_with = "bounded::list::<MAX_RELAYED_CHAIN, _, _>")]
        shown: Vec<Vec<u8>>,
        next: BlockId,
    },
    /// It has no witnesses.
    Block(Bytes),
    /// The [highest](crate::highest_tips) of them.
    StaleTips(Vec<BlockId>),
    /// It has no witnesses. None if the full node does not have it, and empty if it spends only MWEB coins.
    Unmined(Option<Vec<u8>>),
    Coinbase(Inclusion),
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
    /// The driver says once if the host is late by them, and leaves the call open.
    pub terms: Terms,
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
