//! How a wallet follows the ledger.

use kestrel_chain::TokenBlock;
use kestrel_ledger::Delta;
use kestrel_store::{LedgerView, Result, Task};

/// Hears of each move of the ledger, in order, before the machine does.
///
/// An applied block may never be confirmed. Across a restart, blocks may be shown twice or not at
/// all, so an observer that keeps state compares block ids.
pub trait Observer {
    /// `view` is the ledger after the block.
    fn applied(&mut self, view: &LedgerView, block: &TokenBlock, delta: &Delta);

    /// The ledger has jumped to `view`: back to an ancestor, or on to a release snapshot.
    fn rewound(&mut self, view: &LedgerView);

    /// Work for any thread, which saves how far the observer has been shown the ledger.
    fn save_place(&self) -> Box<dyn FnOnce() + Send> {
        Box::new(|| ())
    }
}

/// A start replays only the blocks above its snapshot, so the observer saves its place before each one.
pub fn observed_task(
    task: Task,
    observer: &dyn Observer,
) -> impl FnOnce() -> Result<()> + Send + use<> {
    let save_place = task.is_snapshot().then(|| observer.save_place());
    move || {
        save_place.into_iter().for_each(|save| save());
        task.run()
    }
}

/// Nobody.
impl Observer for () {
    fn applied(&mut self, _: &LedgerView, _: &TokenBlock, _: &Delta) {}

    fn rewound(&mut self, _: &LedgerView) {}
}
