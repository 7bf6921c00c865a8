//! Runs the protocol's jobs against the store and the ledger.
//!
//! A [`Worker`] owns the ledger and runs ledger jobs, in order. Its [`Reader`] checks and serves
//! pieces of blocks, on any thread. Neither has a thread or a clock of its own, so the node and the
//! simulator run the same code.

mod disputes;
mod held;
pub mod limits;
mod observer;
mod pieces;
mod prepared;
mod reader;
mod run_jobs;
mod runs;
mod sheets;
mod shelf;
pub mod wallet;
mod worker;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use observer::{Observer, observed_task};
pub use pieces::verdict;
pub use prepared::Glance;
pub use reader::Reader;
pub use runs::{CheckedRun, Cut, Namer, Naming, Runs};
pub use worker::Worker;

/// No critical section in this crate leaves its data half changed, so poisoning is ignored.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
