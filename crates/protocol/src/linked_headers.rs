//! How a `Headers` message spells its headers: each leaves out its parent's hash if it follows that parent.

use bitcoin::consensus;
use kestrel_chain::Header;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits::MAX_HEADERS;

/// A header's 80 bytes, in their order.
#[derive(Serialize, Deserialize)]
struct Linked {
    version: [u8; 4],
    parent: Option<[u8; 32]>,
    merkle_root: [u8; 32],
    time_bits_nonce: [u8; 12],
}

pub fn serialize<S: Serializer>(headers: &[Header], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(headers.iter().enumerate().map(|(place, header)| {
        let follows =
            headers[..place].last().is_some_and(|last| last.block_hash() == header.prev_blockhash);
        let bytes = consensus::serialize(header);
        Linked {
            version: field(&bytes, 0),
            parent: (!follows).then(|| field(&bytes, 4)),
            merkle_root: field(&bytes, 36),
            time_bits_nonce: field(&bytes, 68),
        }
    }))
}

fn field<const N: usize>(header: &[u8], at: usize) -> [u8; N] {
    *header[at..].first_chunk().expect("a header has 80 bytes")
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Header>, D::Error> {
    let linked = Vec::<Linked>::deserialize(deserializer)?;
    // Each costs a hash.
    if linked.len() > MAX_HEADERS {
        return Err(Error::custom("too many headers"));
    }
    let mut headers = Vec::<Header>::with_capacity(linked.len());
    for Linked { version, parent, merkle_root, time_bits_nonce } in linked {
        let parent = parent.or_else(|| Some(*headers.last()?.block_hash().as_ref()));
        let parent = parent.ok_or_else(|| Error::custom("the first header names no parent"))?;
        let bytes = [&version[..], &parent, &merkle_root, &time_bits_nonce].concat();
        headers.push(consensus::deserialize(&bytes).map_err(Error::custom)?);
    }
    Ok(headers)
}
