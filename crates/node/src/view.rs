//! The one published view, and the lease that keeps it from outliving a sleep.

use std::future::poll_fn;
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_protocol::{Attendance, Now, Reason, State, Status};
use kestrel_store::LedgerView;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::alarm::Alarm;
use crate::clock::{Clock, now};
use crate::limits::LEASE;

/// The node at one instant. Take a new one for each reply: it does not age.
#[derive(Clone)]
pub struct View {
    pub reason: Reason,
    /// The ledger to show when synced; otherwise the last one verified.
    pub ledger: LedgerView,
    /// The highest block of that ledger which most of the roster back.
    pub certified: Option<BlockId>,
    /// The best undisputed header.
    pub target: BlockId,
    /// How far the system clock is taken to be ahead, on its owner's word.
    pub clock_offset: Duration,
    pub attendance: Attendance,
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

    /// It confirms nothing. A node that is unsynced already keeps its reason, so that all routes give one cursor.
    pub(crate) fn found_damaged(self) -> Self {
        if self.is_synced() { Self { reason: Reason::LocalFault, ..self } } else { self }
    }
}

/// A view confirms nothing once the driver has not run for [`LEASE`], by either clock.
#[derive(Clone, Copy, Default)]
struct Lease {
    renewed_at: Option<Now>,
}

impl Lease {
    fn left(self, now: Now) -> Duration {
        self.renewed_at.map_or(Duration::ZERO, |at| LEASE.saturating_sub(now.gap_since(at)))
    }
}

/// The driver writes here, and everyone else reads.
pub(crate) struct Board {
    latest: watch::Sender<(Status, LedgerView)>,
    /// Marked along with `latest`, unless only the target or who attends has changed. Those change
    /// several times for each block, and the API's thread sleeps through that.
    shown: watch::Sender<()>,
    lease: Mutex<Lease>,
    /// Rings by the end of the lease. The driver keeps putting it off, so its thread sleeps on.
    lapse: OnceLock<Box<dyn Alarm>>,
}

impl Board {
    pub fn new(ledger: LedgerView) -> Self {
        Self {
            latest: watch::Sender::new((starting(&ledger), ledger)),
            shown: watch::Sender::default(),
            lease: Mutex::default(),
            lapse: OnceLock::new(),
        }
    }

    /// `view_at` gives the ledger at the status's block, if the store still has it.
    pub fn publish(
        &self,
        mut status: Status,
        clock: &dyn Clock,
        view_at: impl FnOnce(BlockId) -> Option<LedgerView>,
    ) {
        let shown = self.latest.borrow().1.clone();
        // A block that is replayed again may come by a run proof, which nobody has confirmed yet.
        let is_verified =
            |it: &LedgerView| status.reason == Reason::Current || !it.contradicts(&shown);
        let ledger = view_at(status.block).filter(is_verified).unwrap_or(shown);
        if ledger.block() != status.block {
            // The ledger thread has run on past that block, so another status is on its way.
            if status.reason == Reason::Current {
                status.reason = Reason::CatchingUp;
            }
            status.certified = status.certified.filter(|it| ledger.chain().contains(*it));
        }
        let (block, mut other) = (ledger.block(), (status, ledger));
        self.latest.send_if_modified(|latest| {
            std::mem::swap(latest, &mut other);
            // A later expiry changes no view, unless the last one has already passed.
            let only_lasts_longer = Status { valid_until: status.valid_until, ..other.0 } == status
                && other.0.reason_at(clock.elapsed()) == Reason::Current;
            !only_lasts_longer
        });
        let (old, old_ledger) = other;
        // A waiter may have read the old status before its expiry, or after.
        if [old.reason, old.reason_at(clock.elapsed()), status.reason_at(clock.elapsed())]
            != [status.reason; 3]
            || (old_ledger.block(), old.certified) != (block, status.certified)
            || old.attendance.boots != status.attendance.boots
        {
            self.shown.send_replace(());
        }
    }

    /// Swaps the shown ledger for the store's present view of the same block, so that the old one's memory is freed.
    pub fn refresh(&self, view_at: impl FnOnce(BlockId) -> Option<LedgerView>) {
        let block = self.latest.borrow().1.block();
        let Some(mut other) = view_at(block) else { return };
        self.latest.send_if_modified(|(_, shown)| {
            if shown.block() == block && !shown.contradicts(&other) {
                std::mem::swap(shown, &mut other);
            }
            false
        });
    }

    /// Confirms nothing more until the next status.
    pub fn withdraw(&self) {
        self.latest.send_modify(|(status, ledger)| *status = starting(ledger));
        self.shown.send_replace(());
    }

    /// Call it only once every status up to `at` is published.
    pub fn renew(&self, at: Now, clock: &dyn Clock) {
        let old = std::mem::replace(&mut *self.lease(), Lease { renewed_at: Some(at) });
        let now = now(clock);
        // Putting the alarm off is a system call, so it is done once a second.
        if old.renewed_at.is_none_or(|last| last.elapsed.as_secs() != at.elapsed.as_secs())
            && let Some(lapse) = self.lapse.get()
        {
            lapse.set(Instant::now() + Lease { renewed_at: Some(at) }.left(now));
        }
        if old.left(now).is_zero() {
            // Someone may have seen the old lease run out, and be waiting for a change.
            self.wake_all();
        }
    }

    pub fn read(&self, clock: &dyn Clock) -> View {
        // In this order, a renewed lease is never paired with a status from before the sleep,
        // and a sleep between two of the steps is seen.
        let lease = *self.lease();
        let (status, ledger) = self.latest.borrow().clone();
        let now = now(clock);
        let reason = if lease.left(now).is_zero() {
            Reason::Starting
        } else {
            status.reason_at(now.elapsed)
        };
        let Status { certified, target, clock_offset, attendance, .. } = status;
        View { reason, ledger, certified, target, clock_offset, attendance }
    }

    /// Runs `read` on `view`, and returns the view to answer with. A slow disk can make a read outlast the
    /// lease, and then the view is confirmed only if it still is the shown one.
    pub fn read_within_lease<T>(
        &self,
        mut view: View,
        clock: &dyn Clock,
        read: impl FnOnce(&LedgerView) -> T,
    ) -> (View, T) {
        let began = now(clock);
        let result = read(&view.ledger);
        if view.is_synced() && now(clock).gap_since(began) >= LEASE {
            let now = self.read(clock);
            let moved_on = now.is_synced() && now.block() != view.block();
            view.reason = if moved_on { Reason::CatchingUp } else { now.reason };
        }
        (view, result)
    }

    /// Wakes those who wait whenever the lease has run out, which a stalled driver cannot do itself.
    pub async fn watch_lease(&self, clock: &dyn Clock, alarm: fn() -> Box<dyn Alarm>) {
        let lapse = self.lapse.get_or_init(alarm);
        loop {
            let left = self.lease().left(now(clock));
            if left.is_zero() {
                self.wake_all();
            }
            lapse.set(Instant::now() + if left.is_zero() { LEASE } else { left });
            poll_fn(|cx| lapse.poll(cx)).await;
        }
    }

    fn wake_all(&self) {
        self.latest.send_modify(|_| {});
        self.shown.send_replace(());
    }

    fn lease(&self) -> MutexGuard<'_, Lease> {
        self.lease.lock().expect("nothing panics under this lock")
    }

    /// The first view that `accept` takes. It is asked again whenever the view may have changed.
    pub async fn wait(&self, clock: &dyn Clock, accept: impl FnMut(&View) -> bool) -> View {
        self.wait_on(self.latest.subscribe(), clock, accept).await
    }

    /// The same, for a test of only the reason, the shown block, the certified one and the boots.
    pub async fn wait_shown(&self, clock: &dyn Clock, accept: impl Fn(&View) -> bool) -> View {
        self.wait_on(self.shown.subscribe(), clock, accept).await
    }

    async fn wait_on<T>(
        &self,
        mut changes: watch::Receiver<T>,
        clock: &dyn Clock,
        mut accept: impl FnMut(&View) -> bool,
    ) -> View {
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
        attendance: Attendance::default(),
        reason: Reason::Starting,
        block: ledger.block(),
        certified: None,
        target: ledger.block(),
        clock_offset: Duration::ZERO,
        valid_until: Duration::ZERO,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering};

    use kestrel_store::{MemoryDisk, Store};
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::alarm::RuntimeAlarm;
    use crate::limits::PULSE;
    use crate::{fixtures, store_options};

    /// The runtime's clock, and any time that a test adds to it.
    struct Paused(Instant, AtomicU64);

    impl Clock for Paused {
        fn elapsed(&self) -> Duration {
            self.0.elapsed() + Duration::from_secs(self.1.load(Ordering::Relaxed))
        }

        fn wall(&self) -> Duration {
            self.elapsed()
        }
    }

    fn synced() -> (Board, Paused) {
        let options = store_options(&fixtures::network());
        let ledger = Store::open(Arc::new(MemoryDisk::new()), options).unwrap().view().clone();
        let status =
            Status { reason: Reason::Current, valid_until: Duration::MAX, ..starting(&ledger) };
        let (board, clock) = (Board::new(ledger), Paused(Instant::now(), AtomicU64::new(0)));
        board.publish(status, &clock, |_| None);
        board.renew(now(&clock), &clock);
        (board, clock)
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_poll_ends_when_the_driver_stalls() {
        let node = Arc::new(synced());
        let (watcher, poller, (board, clock)) = (node.clone(), node.clone(), &*node);
        tokio::spawn(async move {
            watcher.0.watch_lease(&watcher.1, || Box::new(RuntimeAlarm::new())).await
        });
        let poll = tokio::spawn(async move {
            tokio::join!(
                poller.0.wait(&poller.1, |view| !view.is_synced()),
                poller.0.wait_shown(&poller.1, |view| view.reason != Reason::Current),
            );
            poller.1.elapsed()
        });
        for _ in 0..10 {
            sleep(PULSE).await;
            board.renew(now(clock), clock);
        }
        assert_eq!(timeout(100 * LEASE, poll).await.unwrap().unwrap(), 10 * PULSE + LEASE);
    }

    #[tokio::test(start_paused = true)]
    async fn a_later_expiry_wakes_those_who_wait_only_if_the_last_one_had_passed() {
        let (board, clock) = synced();
        for (now, until, wakes) in [(0, 10, false), (9, 20, false), (20, 30, true)] {
            let (changes, shown) = (board.latest.subscribe(), board.shown.subscribe());
            let status = Status { valid_until: Duration::from_secs(until), ..changes.borrow().0 };
            clock.1.store(now, Ordering::Relaxed);
            board.publish(status, &clock, |_| None);
            assert_eq!(changes.has_changed().unwrap(), wakes, "at {now} s");
            assert_eq!(shown.has_changed().unwrap(), wakes, "at {now} s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_for_what_is_shown_sleeps_through_a_new_target_and_nothing_else() {
        let before = synced().0.latest.borrow().0;
        for (status, wakes) in [
            (Status { target: BlockId { height: 999, ..before.target }, ..before }, false),
            (Status { reason: Reason::CatchingUp, ..before }, true),
            (Status { valid_until: Duration::ZERO, ..before }, true),
            (Status { certified: Some(before.block), ..before }, true),
        ] {
            let (board, clock) = synced();
            let shown = board.shown.subscribe();
            board.publish(status, &clock, |_| None);
            assert_eq!(shown.has_changed().unwrap(), wakes, "{status:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_that_meets_damage_during_a_repair_gives_the_reason_of_the_status() {
        let (board, clock) = synced();
        assert_eq!(board.read(&clock).found_damaged().reason, Reason::LocalFault);
        let repairing = Status { reason: Reason::CatchingUp, ..board.latest.borrow().0 };
        board.publish(repairing, &clock, |_| None);
        assert_eq!(board.read(&clock).found_damaged().reason, Reason::CatchingUp);
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_that_outlasts_the_lease_is_confirmed_only_if_its_view_still_is() {
        for (seconds, renewed, confirmed) in [(0, false, true), (9, true, true), (9, false, false)]
        {
            let (board, clock) = synced();
            let (view, ()) = board.read_within_lease(board.read(&clock), &clock, |_| {
                clock.1.store(seconds, Ordering::Relaxed);
                if renewed {
                    board.renew(now(&clock), &clock);
                }
            });
            assert_eq!(view.is_synced(), confirmed, "{seconds} s, renewed: {renewed}");
        }
    }
}
