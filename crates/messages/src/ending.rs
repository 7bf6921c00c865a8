//! The form of the cancellation that a seller leaves with providers, to end an offer at a set time.

use bitcoin::absolute::LockTime;
use bitcoin::{OutPoint, Transaction};

use crate::limits::MAX_ENDING_BYTES;
use crate::tags::tag_in;

/// A transaction with one input, which is locked until a time. The input has no script, since a
/// taproot signature would not cover that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ending(Transaction);

impl Ending {
    pub fn new(tx: Transaction) -> Option<Self> {
        Self::is_form_of(&tx).then_some(Self(tx))
    }

    pub fn is_form_of(tx: &Transaction) -> bool {
        matches!(&tx.input[..], [input] if input.script_sig.is_empty())
            && tx.is_lock_time_enabled()
            && Self::is_end(tx.lock_time)
    }

    /// Whether a lock time is neither a height nor the tag of a key.
    pub fn is_end(lock_time: LockTime) -> bool {
        lock_time.is_block_time() && tag_in(lock_time).is_none()
    }

    pub fn decode(raw: &[u8]) -> Option<Self> {
        let tx = (raw.len() <= MAX_ENDING_BYTES).then(|| bitcoin::consensus::deserialize(raw))?;
        Self::new(tx.ok()?)
    }

    pub fn encode(&self) -> Vec<u8> {
        bitcoin::consensus::serialize(&self.0)
    }

    pub fn transaction(&self) -> &Transaction {
        &self.0
    }

    /// The offer's output.
    pub fn lot(&self) -> OutPoint {
        self.0.input[0].previous_output
    }

    /// Unix seconds. Full nodes take it once the median time of the last 11 blocks is later.
    pub fn time(&self) -> u64 {
        self.0.lock_time.to_consensus_u32().into()
    }
}
