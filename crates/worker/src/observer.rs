//! How a wallet follows the ledger.

use kestrel_chain::TokenBlock;
use kestrel_ledger::Delta;
use kestrel_store::LedgerView;

/// Hears of each move of the ledger, in order, before the machine does.
///
/// An applied block may never be confirmed. Across a restart, blocks may be shown twice or not at
/// all, so an observer that keeps state compares block ids.
pub trait Observer {
    /// `view` is the ledger after the block.
    fn applied(&mut self, view: &LedgerView, block: &TokenBlock, delta: &Delta);

    /// The ledger has jumped to `view`: back to an ancestor, or on to a release snapshot.
    fn rewound(&mut self, view: &LedgerView);

    /// The node is stopping, and applies no more blocks.
    fn stopped(&mut self) {}
}

/// Nobody.
impl Observer for () {
    fn applied(&mut self, _: &LedgerView, _: &TokenBlock, _: &Delta) {}

    fn rewound(&mut self, _: &LedgerView) {}
}
