//! A block's changes to the ledger, and the hash that chains them.

use std::fmt;
use std::str::FromStr;

use bitcoin::hashes::Hash;
use kestrel_chain::{BlockId, OutPoint};
use serde::{Deserialize, Serialize};

use crate::Entry;
use crate::text::text_or_raw;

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

impl Delta {
    /// Whether it adds as many tokens as it removes.
    pub fn keeps_supply(&self) -> bool {
        let total = |rows: &[(OutPoint, Entry)]| {
            rows.iter().map(|row| u128::from(row.1.amount.0)).sum::<u128>()
        };
        total(&self.spent) == total(&self.created)
    }
}

/// Commits to the genesis and to every change since. Each step costs only its block's changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LedgerHash(pub [u8; 32]);

const DOMAIN: &[u8; 8] = b"KSTLEDG1";
const OUTPOINT_BYTES: usize = 36;
/// Hashed at a time. BLAKE3 fills its vector lanes only from whole multiples of 16 KiB.
const HASHED_BYTES: usize = 32 << 10;

fn write_outpoint(out: &mut Vec<u8>, outpoint: &OutPoint) {
    out.extend_from_slice(outpoint.txid.as_byte_array());
    out.extend_from_slice(&outpoint.vout.to_le_bytes());
}

impl LedgerHash {
    /// The hash after `block`, whose changes are `delta`.
    pub fn next(&self, block: BlockId, delta: &Delta) -> Self {
        let Delta { spent, created, .. } = delta;
        let mut hasher = blake3::Hasher::new();
        let mut bytes = Vec::with_capacity(HASHED_BYTES + OUTPOINT_BYTES + Entry::BYTES);
        let mut hash_if_full = |bytes: &mut Vec<u8>| {
            if bytes.len() >= HASHED_BYTES {
                hasher.update(&bytes[..HASHED_BYTES]);
                bytes.drain(..HASHED_BYTES);
            }
        };
        bytes.extend_from_slice(DOMAIN);
        bytes.extend_from_slice(&self.0);
        bytes.extend_from_slice(&block.height.to_le_bytes());
        bytes.extend_from_slice(block.hash.as_byte_array());
        bytes.extend_from_slice(&(spent.len() as u32).to_le_bytes());
        bytes.extend_from_slice(&(created.len() as u32).to_le_bytes());
        for (outpoint, _) in spent {
            write_outpoint(&mut bytes, outpoint);
            hash_if_full(&mut bytes);
        }
        for (outpoint, entry) in created {
            write_outpoint(&mut bytes, outpoint);
            bytes.extend_from_slice(&entry.to_bytes());
            hash_if_full(&mut bytes);
        }
        Self(hasher.update(&bytes).finalize().into())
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
