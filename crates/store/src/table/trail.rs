//! The *trail* of a node's own table: what the replay gave at each block, for settling disputes.
//!
//! It lies in the tables themselves, so it is exactly as durable as the ledger that it describes, and
//! no lost file can make a ledger that rests on run proofs pass for one that does not.

use std::ops::Range;

use bitcoin::hashes::Hash as _;
use kestrel_chain::Txid;
use kestrel_ledger::{LedgerHash, Proven};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::{SumKind, Table};
use crate::error::Result;
use crate::release::Pin;

/// What the replay gave at one block.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned,
)]
#[repr(C)]
pub struct Replayed {
    ledger: [u8; 32],
    /// The hash of the marked txids that a run proof vouched for, or zeros if the block came plain.
    proven: [u8; 32],
}

impl Replayed {
    pub(crate) fn plain(ledger: LedgerHash) -> Self {
        Self { ledger: ledger.0, proven: [0; 32] }
    }

    pub(crate) fn proven(ledger: LedgerHash, marked: impl IntoIterator<Item = Txid>) -> Self {
        let mut hasher = blake3::Hasher::new();
        for txid in marked {
            hasher.update(txid.as_byte_array());
        }
        Self { ledger: ledger.0, proven: hasher.finalize().into() }
    }

    /// False if the block came by a proof of other marked transactions than these.
    pub fn admits(&self, marked: impl IntoIterator<Item = Txid>) -> bool {
        [Self::plain(self.ledger_hash()), Self::proven(self.ledger_hash(), marked)].contains(self)
    }

    pub fn ledger_hash(&self) -> LedgerHash {
        LedgerHash(self.ledger)
    }

    /// Whether the block's transactions were taken on the strength of a run proof.
    pub fn is_proven(&self) -> bool {
        self.proven != [0; 32]
    }

    /// Whether the block came by proof, with other marked transactions than these.
    pub fn contradicts(&self, marked: impl IntoIterator<Item = Txid>) -> bool {
        self.is_proven() && *self != Self::proven(self.ledger_hash(), marked)
    }
}

/// What follows the table of contents in a node's own table. Release 5b2e521 wrote nothing there.
#[derive(Serialize, Deserialize)]
pub(super) struct TrailAnnex {
    /// The trail's offset and length in the body, in bytes.
    pub place: (u64, u64),
    pub proven: Option<Proven>,
}

impl Table {
    /// The bytes of the trail. It ends at the table's last block, and may not reach back to its first.
    pub(super) fn trail_bytes(&self) -> Range<usize> {
        let (start, length) = self.contents.trail;
        start as usize..(start + length) as usize
    }

    /// Whether the trail has every block that the table covers.
    pub(super) fn has_whole_trail(&self) -> bool {
        let heights = self.header_heights();
        (self.trail_bytes().len() / size_of::<Replayed>()) as u64 >= heights.end - heights.start
    }

    /// The release that the ledger started from, if its trail begins in this table.
    pub fn origin(&self) -> Option<Pin> {
        match self.pages.footer().map(|footer| footer.kind) {
            Some(SumKind::Secure) => self.pages.hash().map(Pin),
            _ if self.has_whole_trail() => None,
            _ => self.contents.origin.or(Some(Pin::UNKNOWN)),
        }
    }

    /// The lowest height for which [`Table::replayed`] has an answer.
    pub fn trail_start(&self) -> u32 {
        let count = (self.trail_bytes().len() / size_of::<Replayed>()).max(1);
        self.span().height().saturating_sub((count - 1).try_into().unwrap_or(u32::MAX))
    }

    /// A table with no trail, such as a release, still knows the ledger hash at its last block.
    pub fn replayed(&self, height: u32) -> Result<Option<Replayed>> {
        let trail = self.trail_bytes();
        if !(self.trail_start()..=self.span().height()).contains(&height) {
            return Ok(None);
        }
        if trail.len() < size_of::<Replayed>() {
            return Ok(Some(Replayed::plain(self.span().ledger)));
        }
        let end = trail.end - (self.span().height() - height) as usize * size_of::<Replayed>();
        Ok(Replayed::read_from_bytes(self.pages.read(end - size_of::<Replayed>()..end)?).ok())
    }
}
