//! How a row of headers travels: each leaves out its parent's hash if the reader knows it.

use bitcoin::{BlockHash, consensus};
use kestrel_chain::Header;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits::MAX_HEADERS;

/// A header's 80 bytes, in their order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Linked {
    version: [u8; 4],
    parent: Option<[u8; 32]>,
    merkle_root: [u8; 32],
    time_bits_nonce: [u8; 12],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkedHeaders(Vec<Linked>);

impl LinkedHeaders {
    /// `known` is a block that the reader will [put before them](Self::after).
    pub fn new<'a>(
        mut known: Option<BlockHash>,
        headers: impl IntoIterator<Item = &'a Header>,
    ) -> Self {
        let link = |header: &Header| {
            let follows = known.replace(header.block_hash()) == Some(header.prev_blockhash);
            let bytes = consensus::serialize(header);
            Linked {
                version: field(&bytes, 0),
                parent: (!follows).then(|| field(&bytes, 4)),
                merkle_root: field(&bytes, 36),
                time_bits_nonce: field(&bytes, 68),
            }
        };
        Self(headers.into_iter().map(link).collect())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// `None` if the first names no parent, and none is `known`.
    pub fn after(&self, known: Option<BlockHash>) -> Option<Vec<Header>> {
        let mut headers = Vec::<Header>::with_capacity(self.0.len());
        for Linked { version, parent, merkle_root, time_bits_nonce } in &self.0 {
            let last = || Some(*headers.last().map(Header::block_hash).or(known)?.as_ref());
            let parent: [u8; 32] = parent.or_else(last)?;
            let bytes = [&version[..], &parent, merkle_root, time_bits_nonce].concat();
            headers.push(consensus::deserialize(&bytes).ok()?);
        }
        Some(headers)
    }
}

fn field<const N: usize>(header: &[u8], at: usize) -> [u8; N] {
    *header[at..].first_chunk().expect("a header has 80 bytes")
}

pub fn serialize<S: Serializer>(headers: &[Header], serializer: S) -> Result<S::Ok, S::Error> {
    LinkedHeaders::new(None, headers).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Header>, D::Error> {
    let linked = LinkedHeaders::deserialize(deserializer)?;
    // Each costs a hash.
    if linked.count() > MAX_HEADERS {
        return Err(Error::custom("too many headers"));
    }
    linked.after(None).ok_or_else(|| Error::custom("the first header names no parent"))
}
