//! Orders of several transactions, which are saved whole or not at all.
//!
//! Each transaction is planned on the coins that the earlier ones have left, so only carrying an order
//! out tells what it costs and whether it can be done. Nothing leaves the wallet before the next save.
//! So the wallet carries the order out, and goes back to a checkpoint if it fails or is only a preview.

use crate::activity::Activities;
use crate::batch::Batches;
use crate::ending::Endings;
use crate::graph::Graph;
use crate::idempotency::Requests;
use crate::keys::Keychain;
use crate::limit_order::LimitOrders;
use crate::outbox::Outbox;
use crate::outside::Waiting;
use crate::postings::Postings;
use crate::verdicts::Verdicts;
use crate::{Error, Wallet};

/// All that an order can change. Following the chain changes more, and must not happen meanwhile.
struct Checkpoint {
    keys: Keychain,
    graph: Graph,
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
    /// Runs an order's `steps`, and undoes all of them if one fails. Call [`Wallet::ready_to_sign`]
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
