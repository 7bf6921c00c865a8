//! What a peer asks of another's history. The items come one at a time, each in a few chunks.

use bytes::Bytes;
use kestrel_chain::BlockId;

use crate::limits::{MAX_BUNDLE_BYTES, MAX_RUN_PART_BYTES};
use crate::{Message, RunId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HistoryItem {
    Bundle(BlockId),
    Part(RunId, u8),
}

impl HistoryItem {
    /// The bundle's block, or the run's last.
    pub fn block(self) -> BlockId {
        match self {
            Self::Bundle(block) => block,
            Self::Part(run, _) => run.last,
        }
    }

    pub fn max_bytes(self) -> usize {
        match self {
            Self::Bundle(_) => MAX_BUNDLE_BYTES,
            Self::Part(..) => MAX_RUN_PART_BYTES,
        }
    }

    pub fn chunk(self, (chunk, chunks): (u8, u8), bytes: Bytes) -> Message {
        match self {
            Self::Bundle(block) => Message::Bundle { block, part: chunk, parts: chunks, bytes },
            Self::Part(run, index) => Message::RunPart { run, index, chunk, chunks, bytes },
        }
    }

    pub fn refusal(self) -> Message {
        match self {
            Self::Bundle(block) => Message::NotHeld { block },
            Self::Part(run, _) => Message::NoRun { run },
        }
    }
}
