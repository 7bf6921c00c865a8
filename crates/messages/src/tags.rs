//! The form of the tags that idempotency keys leave in transactions.

use bitcoin::absolute::LockTime;
use bitcoin::{OutPoint, Sequence, Transaction, Txid};

/// A tag's top bits are `10`, so it sets no time lock (BIP68) and allows replacement (BIP125).
pub const TAG_PREFIX: u32 = 0b10;
pub const TAG_BITS: u32 = 30;
/// A tag less this is a time between 1987 and January 2021, and so a lock time that has passed.
pub const LOCK_TIME_OFFSET: u32 = 3 << 29;

pub fn is_tag(sequence: Sequence) -> bool {
    sequence.0 >> TAG_BITS == TAG_PREFIX
}

/// The tag that a lock time has the form of. It counts as the first input's.
pub fn tag_in(lock_time: LockTime) -> Option<Sequence> {
    let tag = lock_time.to_consensus_u32().checked_add(LOCK_TIME_OFFSET);
    tag.map(Sequence).filter(|&it| is_tag(it))
}

/// An input of a transaction in which some sequence number has the form of a tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tagged {
    pub txid: Txid,
    pub from: OutPoint,
    pub sequence: Sequence,
}

impl Tagged {
    pub fn is_in(tx: &Transaction) -> bool {
        tx.input.iter().any(|it| is_tag(it.sequence))
    }

    /// The first comes twice if the lock time has a tag too.
    pub fn inputs(txid: Txid, tx: &Transaction) -> impl Iterator<Item = Self> {
        let second = tx.input.first().zip(tag_in(tx.lock_time));
        let all = tx.input.iter().map(|it| (it, it.sequence)).chain(second);
        all.map(move |(it, sequence)| Self { txid, from: it.previous_output, sequence })
    }
}
