//! Work on bytes and disks that the machine hands out, and its results.
//!
//! Every job but `Forget`, `Pool` and `ConfirmProofs` gets exactly one [`Done`]. Ledger jobs run one at a time, in
//! the order given. The others may run on any thread and finish in any order, except that a
//! `Pool` takes effect before any later job starts.

use bytes::Bytes;
use kestrel_chain::{BlockId, Chain, Checkpoint, Extent, Header};
use kestrel_ledger::{LedgerHash, Proven};

use crate::{Edition, Form, Heights, PastBlock, PeerId, ProviderId, RunId, RunInventory, SliceSet};

#[derive(Clone, Debug)]
pub enum Job {
    /// Joins the parts, checks them against the header, and holds the bundle until it is applied.
    CheckBundle { from: PeerId, block: Chain, parts: Vec<Bytes> },
    /// Checks an outline, and holds it for the block's slices.
    CheckOutline { from: PeerId, block: Chain, bytes: Bytes },
    /// Checks and holds a slice. Given only after the block's outline was found good.
    CheckSlice { from: PeerId, block: Chain, index: u8, form: Form, bytes: Bytes },
    /// Drops what is held of a block that won't be applied.
    Forget { block: BlockId },
    /// Replaces the pool for thin slices with the transactions of these logged blocks.
    Pool { blocks: Vec<BlockId> },

    /// Reads a piece of a held or logged block, to serve it.
    Read { block: BlockId, piece: Piece },
    /// Reads up to `limit` headers of the applied chain, after the first locator block that is on it.
    ReadHeaders { to: PeerId, locator: Vec<BlockId>, limit: usize },
    /// Reads the applied chain's checkpoints at the genesis and at each later multiple of `every`.
    ReadLandmarks { every: u32 },
    /// Finds the height of the last block of `tip` that the applied chain has too.
    FindFork { tip: Chain },

    /// Reads what the replay gave, at the samples of those of the heights that it has a record of.
    ReadPast { peer: PeerId, heights: Heights },
    /// Checks the plain bundle of an applied block, and compares it with what a run proof said.
    Recheck { provider: ProviderId, block: BlockId, parts: Vec<Bytes> },
    /// Checks a peer's evidence of a false proof, and keeps it if it is good.
    CheckFalseProof { from: PeerId, bytes: Bytes },
    /// Notes that the cross-check has passed these proofs, for [`Resume::verified`](crate::Resume).
    ConfirmProofs(Proven),

    /// Checks parts of one edition of a run, each in its chunks, and logs the run. With only the parts
    /// of the proofs, the rest is built from logged bundles. With all but those of the glossary, that is
    /// taken from the ledger. The blocks in `hold` wait to be applied.
    CheckRun { run: RunId, edition: Edition, parts: Vec<(u8, Vec<Bytes>)>, hold: Vec<BlockId> },
    /// Holds these blocks of a logged run, and drops the run if it is damaged or of another branch.
    LoadRun { run: RunId, hold: Vec<BlockId> },
    /// Builds the run of an extent of the applied chain from logged bundles, and logs it. With no `front` it is bare.
    BuildRun { extent: Extent, front: Option<Bytes> },
    /// Reads a part of a logged run, to serve it.
    ReadRun { run: RunId, index: u8 },
    /// Looks up the last block of an extent on the applied chain.
    ReadRunEnd { extent: Extent },
    /// Says what the log of runs holds.
    ListRuns,
    /// Drops the runs of these spans, in this order, until the log takes at most `to_bytes`. It is answered like `ListRuns`.
    TrimRuns { spans: Vec<std::ops::Range<u32>>, to_bytes: u64 },

    /// Ledger job: applies and logs a child of the ledger's tip, from a held bundle, a full set of
    /// held slices, or the log. Several may be queued; one that does not extend the tip is `Stalled`.
    Apply { block: Chain },
    /// Ledger job: goes back to the newest state that is on this branch. It goes below the release
    /// snapshot only if the branch forks there, and not because the branch ends there.
    Rewind { toward: Chain },
    /// Ledger job: distrusts memory, and goes back to an older snapshot on this branch. The machine
    /// then applies the blocks after it again.
    Revalidate { toward: Chain },
    /// Ledger job: goes back to the newest state that rests on no run proof of a block above this height.
    DropProofs { above: u32 },
}

impl Job {
    pub fn is_ledger_job(&self) -> bool {
        matches!(
            self,
            Self::Apply { .. }
                | Self::Rewind { .. }
                | Self::Revalidate { .. }
                | Self::DropProofs { .. }
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Piece {
    Bundle,
    Outline,
    Slice(u8, Form),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// `slices` is how many the whole block has.
    Good { slices: u16 },
    /// The bytes don't match the header, which convicts their sender.
    Bad,
    /// No proof either way: a thin slice that can't be rebuilt, or a slice of a forgotten block.
    Unusable,
}

/// What a disputed block's plain bundle shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The bytes don't match the header.
    BadBundle,
    /// The block has the transactions that the node replayed.
    AsReplayed,
    /// It has others. The evidence is kept on disk, and is empty if the node no longer has the proof.
    FalseProof(Bytes),
    /// The node cannot read what it replayed.
    Unreadable,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RunVerdict {
    /// The worker now holds these blocks of the run.
    Good { held: Vec<BlockId> },
    /// These parts don't hash to their edition, which convicts their senders.
    BadParts(SliceSet),
    /// The edition is no run of that block, which convicts every peer that named it.
    Bad,
    /// The node's own bundles or ledger don't complete the edition. Only the other parts can show who is wrong.
    NeedsRest,
    /// A proof verifies, and yet contradicts a logged bundle. The evidence is as in [`Finding::FalseProof`].
    FalseProof(Bytes),
    /// The log has lost the run.
    Unusable,
}

#[derive(Clone, Debug)]
pub enum Done {
    Checked {
        from: PeerId,
        block: BlockId,
        piece: Piece,
        verdict: Verdict,
    },
    /// `None` if the piece is missing or damaged.
    Read {
        block: BlockId,
        piece: Piece,
        bytes: Option<Bytes>,
    },
    /// The block that the headers follow, and the headers. `None` if no locator block is known.
    ReadHeaders {
        to: PeerId,
        found: Option<(BlockId, Vec<Header>)>,
    },
    /// Lowest first. There are none if the headers are damaged.
    Landmarks(Vec<Checkpoint>),
    /// There is no height if the two share no block, or the headers are damaged.
    ForkFound {
        tip: Chain,
        height: Option<u32>,
    },
    /// Lowest first. There are none if a record is damaged.
    Past {
        peer: PeerId,
        heights: Heights,
        blocks: Vec<PastBlock>,
    },
    Rechecked {
        provider: ProviderId,
        block: BlockId,
        finding: Finding,
    },
    /// `None` if the bytes are not good evidence.
    FalseProofChecked {
        from: PeerId,
        evidence: Option<Bytes>,
    },

    /// Answers `CheckRun`, and with no edition `LoadRun`.
    RunChecked {
        run: RunId,
        edition: Option<Edition>,
        verdict: RunVerdict,
    },
    /// The next listing shows whether it succeeded.
    RunBuilt {
        had_front: bool,
    },
    /// `None` if the part is missing or damaged.
    RunRead(Option<Bytes>),
    RunEndRead(Option<BlockId>),
    Runs(RunInventory),

    /// `held_from` and `proven` are as in [`Resume`](crate::Resume).
    Applied {
        block: BlockId,
        ledger: LedgerHash,
        held_from: u32,
        proven: Option<Proven>,
    },
    /// The block was not applied, and the ledger did not move.
    Stalled {
        block: BlockId,
        cause: Stall,
    },
    /// The ledger now stands at `tip`, and the log holds the bundles of the branch asked for up to
    /// height `held_to`. This answers `Rewind`, `Revalidate` and `DropProofs`. It may also answer an `Apply`, or
    /// come unasked, when the store found damage and fell back, or has undone its release.
    Rewound {
        tip: Chain,
        ledger: LedgerHash,
        held_to: u32,
        proven: Option<Proven>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stall {
    /// The bundle is not held or is damaged. The machine fetches it again.
    Missing,
    /// The block is not a child of the ledger's tip.
    NotNext,
    /// A local fault, such as a full disk. The machine tries again later.
    Fault(String),
}
