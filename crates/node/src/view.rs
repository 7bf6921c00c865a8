//! The one published view, and the lease that keeps it from outliving a sleep.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_protocol::{Reason, State, Status};
use kestrel_store::LedgerView;
use tokio::sync::watch;

use crate::Clock;
use crate::limits::LEASE;

/// The node at one instant. Take a new one for each reply: it does not age.
#[derive(Clone)]
pub struct View {
    pub reason: Reason,
    /// The ledger to show when synced; otherwise the last one verified.
    pub ledger: LedgerView,
    /// The best undisputed header.
    pub target: BlockId,
}

impl View {
    pub fn state(&self) -> State {
        self.reason.state()
    }

    pub fn is_synced(&self) -> bool {
        self.state() == State::Synced
    }

    pub fn block(&self) -> BlockId {
        self.ledger.block()
    }
}

/// The driver writes here, and everyone else reads.
pub(crate) struct Board {
    latest: watch::Sender<(Status, LedgerView)>,
    /// The elapsed time, in microseconds, at which the driver must have run again.
    lease_end: AtomicU64,
}

impl Board {
    pub fn new(ledger: LedgerView) -> Self {
        Self {
            latest: watch::Sender::new((starting(&ledger), ledger)),
            lease_end: AtomicU64::new(0),
        }
    }

    /// `view_at` gives the ledger at the status's block, if the store still has it.
    pub fn publish(&self, mut status: Status, view_at: impl FnOnce(BlockId) -> Option<LedgerView>) {
        let ledger = view_at(status.block).unwrap_or_else(|| self.latest.borrow().1.clone());
        if ledger.block() != status.block && status.reason == Reason::Current {
            // The ledger thread has run on past that block, so another status is on its way.
            status.reason = Reason::CatchingUp;
        }
        self.latest.send_replace((status, ledger));
    }

    /// Swaps the shown ledger for the store's present view of the same block, so that the old one's memory is freed.
    pub fn refresh(&self, view_at: impl FnOnce(BlockId) -> Option<LedgerView>) {
        let block = self.latest.borrow().1.block();
        let Some(mut other) = view_at(block) else { return };
        self.latest.send_if_modified(|(_, shown)| {
            if shown.block() == block {
                std::mem::swap(shown, &mut other);
            }
            false
        });
    }

    /// Confirms nothing more until the next status.
    pub fn withdraw(&self) {
        self.latest.send_modify(|(status, ledger)| *status = starting(ledger));
    }

    /// Call it only once every status up to `now` is published.
    pub fn renew(&self, now: Duration, clock: &dyn Clock) {
        let old_end = self.lease_end.swap((now + LEASE).as_micros() as u64, Ordering::AcqRel);
        if clock.elapsed() >= Duration::from_micros(old_end) {
            // Someone may have seen the old lease run out, and be waiting for a change.
            self.latest.send_modify(|_| {});
        }
    }

    pub fn read(&self, clock: &dyn Clock) -> View {
        // In this order, a renewed lease is never paired with a status from before the sleep,
        // and a sleep between two of the steps is seen.
        let lease_end = Duration::from_micros(self.lease_end.load(Ordering::Acquire));
        let (status, ledger) = self.latest.borrow().clone();
        let now = clock.elapsed();
        let reason = if now >= lease_end { Reason::Starting } else { status.reason_at(now) };
        View { reason, ledger, target: status.target }
    }

    /// The first view that `accept` takes. It is asked again whenever the view may have changed.
    pub async fn wait(&self, clock: &dyn Clock, mut accept: impl FnMut(&View) -> bool) -> View {
        let mut changes = self.latest.subscribe();
        loop {
            let view = self.read(clock);
            if accept(&view) {
                return view;
            }
            // A long poll would otherwise keep blocks in memory that the store has written out.
            drop(view);
            let _ = changes.changed().await;
        }
    }
}

fn starting(ledger: &LedgerView) -> Status {
    Status {
        reason: Reason::Starting,
        block: ledger.block(),
        target: ledger.block(),
        valid_until: Duration::ZERO,
    }
}
