//! Undoes the cancellation of a limit order, if it fails or is only a preview.
//!
//! Other orders are planned whole as a [series](crate::plans::series). But whether a part needs a
//! cancellation is read from the view that the earlier ones have left, so those must be recorded first.
//! Nothing leaves the wallet before the next save.

use crate::base::Error;
use crate::facts::{Graph, Provenance, Verdicts};
use crate::intents::{Activities, Batches, Endings, LimitOrders, Postings, Requests};
use crate::keys::Keychain;
use crate::plans::Waiting;
use crate::wallet::{Outbox, Wallet};

/// All that an order can change. Following the chain changes more, and must not happen meanwhile.
struct Checkpoint {
    keys: Keychain,
    graph: Graph,
    provenance: Provenance,
    activities: Activities,
    batches: Batches,
    postings: Postings,
    limit_orders: LimitOrders,
    endings: Endings,
    requests: Requests,
    waiting: Waiting,
    verdicts: Verdicts,
    outbox: Outbox,
    unsaved_records: usize,
}

impl Checkpoint {
    fn of(wallet: &Wallet) -> Self {
        Self {
            keys: wallet.keys.clone(),
            graph: wallet.graph.clone(),
            provenance: wallet.provenance.clone(),
            activities: wallet.activities.clone(),
            batches: wallet.batches.clone(),
            postings: wallet.postings.clone(),
            limit_orders: wallet.limit_orders.clone(),
            endings: wallet.endings.clone(),
            requests: wallet.requests.clone(),
            waiting: wallet.waiting.clone(),
            verdicts: wallet.verdicts.clone(),
            outbox: wallet.outbox.clone(),
            unsaved_records: wallet.unsaved.len(),
        }
    }

    fn restore(self, wallet: &mut Wallet) {
        wallet.keys = self.keys;
        wallet.graph = self.graph;
        wallet.provenance = self.provenance;
        wallet.activities = self.activities;
        wallet.batches = self.batches;
        wallet.postings = self.postings;
        wallet.limit_orders = self.limit_orders;
        wallet.endings = self.endings;
        wallet.requests = self.requests;
        wallet.waiting = self.waiting;
        wallet.verdicts = self.verdicts;
        wallet.outbox = self.outbox;
        wallet.unsaved.truncate(self.unsaved_records);
        wallet.memo.clear();
    }
}

impl Wallet {
    /// Runs an order's `steps`, and undoes all of them if one fails. Get the [`Wallet::permit`]
    /// before this, since that follows the chain.
    pub(crate) fn atomically<T>(
        &mut self,
        steps: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let checkpoint = Checkpoint::of(self);
        steps(self).inspect_err(|_| checkpoint.restore(self))
    }

    /// Runs the same `steps` with blank signatures, which need no key, and undoes them in any case.
    pub(crate) fn dry_run<T>(&mut self, steps: impl FnOnce(&mut Self) -> T) -> T {
        let checkpoint = Checkpoint::of(self);
        let was_dry_run = std::mem::replace(&mut self.custody.is_dry_run, true);
        let outcome = steps(self);
        self.custody.is_dry_run = was_dry_run;
        checkpoint.restore(self);
        outcome
    }
}
