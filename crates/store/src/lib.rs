//! Snapshots, the bundle log and the wallet's journal, over a disk trait.
//!
//! A [`Store`] holds the ledger as a stack of immutable layers and hands out [`LedgerView`]s of it.
//! A [`BundleLog`] keeps recent bundles, a [`RunLog`] keeps runs of settled blocks, and a [`Journal`]
//! keeps what can't be fetched again. They may share one [`Disk`]. `docs/spec/storage.md` has the formats.

mod abandoned;
mod disk;
mod error;
mod files;
mod journal;
mod layer;
mod lexicon;
mod limits;
mod log;
mod lookahead;
mod overlay;
mod plan;
mod proof_notes;
mod release;
mod resume;
mod run_log;
mod scratch;
mod store;
mod table;
mod task;
mod view;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use disk::{
    Appender, Disk, DiskOverlay, FileInfo, FileOrigin, Folder, MemoryDisk, expect_random_reads,
    folder_identity, forgo_restart_after_stop_signal, map_file, replace_file,
    restart_on_unreadable_page,
};
pub use error::{Error, Result};
pub use files::{is_ledger_file, map_with_retries};
pub use journal::Journal;
pub use limits::{Limits, PIECE_BYTES, RELEASE_DEPTH_BLOCKS};
pub use log::BundleLog;
pub use lookahead::Lookahead;
pub use proof_notes::ProofNotes;
pub use release::{
    Ancestry, Download, Piece, Pin, Quarantine, REFUTED_PREFIX, Release, Stage, Undo, UndoStep,
};
pub use run_log::{LoggedRun, RunLog};
pub use scratch::Scratch;
pub use store::{Options, Store};
pub use table::Replayed;
pub use task::Task;
pub use view::{LedgerView, Reader};

/// No critical section in this crate leaves its data half changed, so poisoning is ignored.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A fuzzer can't forge checksums, so its builds take them all as good and reach the code behind.
fn sums_match<T: PartialEq>(a: T, b: T) -> bool {
    cfg!(fuzzing) || a == b
}
