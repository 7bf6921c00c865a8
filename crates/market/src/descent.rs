//! Tells a transaction that the mempool has only dropped from one that has been replaced.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Transaction, Txid};

use crate::limits::DESCENT_INPUTS;

/// A transaction and its unmined ancestors, each with what it spends. Children come first. It is empty
/// if they are not known.
#[derive(Default)]
pub(crate) struct Descent(Vec<(Txid, Vec<OutPoint>)>);

impl Descent {
    /// The `others` have children first, and may include some that are no ancestors.
    pub fn of(tx: Transaction, others: impl Iterator<Item = Transaction>) -> Self {
        let mut descent = Self::default();
        for tx in [tx].into_iter().chain(others) {
            let txid = tx.compute_txid();
            if descent.0.is_empty() || descent.inputs().any(|from| from.txid == txid) {
                descent.0.push((txid, tx.input.iter().map(|it| it.previous_output).collect()));
            }
            if descent.inputs().count() > DESCENT_INPUTS {
                return Self::default();
            }
        }
        descent
    }

    pub fn inputs(&self) -> impl Iterator<Item = OutPoint> {
        self.0.iter().flat_map(|(_, inputs)| inputs).copied()
    }

    /// Whether transaction `other`, which spends `spent`, would replace one of them.
    pub fn conflicts_with(&self, other: Txid, spent: &BTreeSet<OutPoint>) -> bool {
        let mut others = self.0.iter().filter(|(txid, _)| *txid != other);
        others.any(|(_, inputs)| inputs.iter().any(|from| spent.contains(from)))
    }

    /// Whether an output exists or can still be made, if the full node lacks those that are `gone`.
    pub fn can_give(&self, output: OutPoint, gone: &BTreeSet<OutPoint>) -> bool {
        let mut possible = BTreeSet::new();
        for (txid, inputs) in self.0.iter().rev() {
            if inputs.iter().all(|from| !gone.contains(from) || possible.contains(&from.txid)) {
                possible.insert(*txid);
            }
        }
        !gone.contains(&output) || possible.contains(&output.txid)
    }
}
