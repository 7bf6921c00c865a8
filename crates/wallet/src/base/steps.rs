//! A count of the wallet's work that no machine's speed or load changes, for tests to bound.
//!
//! A step is one look at a transaction's inputs, at an output's spenders or at an item. No walk over
//! the wallet's transactions or items can do without those.

use std::cell::Cell;

thread_local! {
    #[allow(clippy::missing_const_for_thread_local, reason = "it misfires for MinGW")]
    static STEPS: Cell<u64> = const { Cell::new(0) };
}

pub(crate) fn step() {
    STEPS.set(STEPS.get() + 1);
}

/// Runs `work`, and also gives the steps that it took.
pub fn count_steps<T>(work: impl FnOnce() -> T) -> (T, u64) {
    let before = STEPS.get();
    (work(), STEPS.get() - before)
}
