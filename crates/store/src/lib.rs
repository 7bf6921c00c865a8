//! Snapshots, the bundle log and the wallet's journal, over a disk trait.

mod disk;
mod error;
mod journal;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use disk::{Appender, Disk, FileInfo, Folder, MemoryDisk, map_file, replace_file};
pub use error::{Error, Result};
pub use journal::Journal;

/// No critical section in this crate leaves its data half changed, so poisoning is ignored.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
