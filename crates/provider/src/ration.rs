//! Shares a part of the provider's line among those who ask for the index's objects and for whole blocks.
//!
//! Each kind of call has a lane with a queue and a rate of its own, so no crowd in one delays another.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use kestrel_messages::limits::{INDEX_RATE, RATION_BURST};
use kestrel_messages::ration::Kind;
use kestrel_node::fair::{Tasks, Turns};
use kestrel_protocol::Origin;
use tokio::time::{Instant, sleep_until};

use crate::limits::PARALLEL_LOOKUPS;

/// So many bytes a second. An answer is paid for once its size is known, and the next waits for that.
struct Budget {
    rate: u64,
    paid_until: Mutex<Instant>,
}

impl Budget {
    fn new(rate: u64) -> Arc<Self> {
        Arc::new(Self { rate, paid_until: Mutex::new(Instant::now()) })
    }

    fn paid_until(&self) -> std::sync::MutexGuard<'_, Instant> {
        self.paid_until.lock().expect("nothing panics under this lock")
    }

    async fn wait(&self) {
        let debt = || Some(*self.paid_until() - RATION_BURST).filter(|it| *it > Instant::now());
        while let Some(until) = debt() {
            sleep_until(until).await;
        }
    }

    fn spend(&self, bytes: f64) {
        let mut paid_until = self.paid_until();
        let time = Duration::from_secs_f64(bytes / self.rate as f64);
        *paid_until = Instant::now().max(*paid_until) + time;
    }
}

struct Lane {
    queue: Tasks,
    turns: Turns,
    /// It waits for the first, and pays all.
    budgets: Vec<Arc<Budget>>,
    /// What each of its bytes counts for.
    weight: f64,
}

pub struct Ration([Lane; 5]);

impl Ration {
    /// On a line of under three times [`INDEX_RATE`], visitors get as much less. Members must feed the swarm on any.
    pub fn new(upload_rate: Option<u64>) -> Self {
        let thinness =
            upload_rate.map_or(1.0, |rate| ((3 * INDEX_RATE) as f64 / rate as f64).max(1.0));
        let whole = Budget::new(INDEX_RATE);
        Self(Kind::ALL.map(|kind| {
            let own = kind.own_rate().map(Budget::new);
            Lane {
                queue: Tasks::new(kind.waiting()),
                turns: Turns::new(PARALLEL_LOOKUPS),
                budgets: own.into_iter().chain(kind.pays_whole().then(|| whole.clone())).collect(),
                weight: if matches!(kind, Kind::Urgent | Kind::Members) { 1.0 } else { thinness },
            }
        }))
    }

    /// Runs `answer` in its turn, unless the lane is full. It gives the bytes that it has sent.
    pub fn spawn(
        &self,
        kind: Kind,
        origin: Origin,
        weight: usize,
        answer: impl Future<Output = usize> + Send + 'static,
    ) {
        let lane = &self.0[kind as usize];
        let (turns, budgets, each) = (lane.turns.clone(), lane.budgets.clone(), lane.weight);
        lane.queue.spawn(origin, weight, async move {
            let _turn = turns.take(origin).await;
            budgets[0].wait().await;
            let bytes = answer.await as f64 * each;
            budgets.iter().for_each(|budget| budget.spend(bytes));
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    const SECONDS: u64 = 100;
    const ANSWER_BYTES: usize = 50_000;

    /// The eighths of the rate that each of these lanes gets while all of them are flooded.
    async fn shares_on<const N: usize>(upload_rate: Option<u64>, kinds: [Kind; N]) -> [u64; N] {
        let (ration, sent) =
            (Ration::new(upload_rate), kinds.map(|_| Arc::new(AtomicUsize::new(0))));
        for _ in 0..SECONDS * 100 {
            for (kind, sent) in kinds.into_iter().zip(sent.clone()) {
                ration.spawn(kind, Origin::own(0), 1, async move {
                    sent.fetch_add(ANSWER_BYTES, Ordering::Relaxed);
                    ANSWER_BYTES
                });
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let eighth = INDEX_RATE * SECONDS / 8;
        sent.map(|sent| (sent.load(Ordering::Relaxed) as u64 + eighth / 2) / eighth)
    }

    async fn shares<const N: usize>(kinds: [Kind; N]) -> [u64; N] {
        shares_on(None, kinds).await
    }

    #[tokio::test(start_paused = true)]
    async fn visitors_get_a_third_of_a_thin_line_and_members_as_much_as_ever() {
        let rate = Some(3 * INDEX_RATE / 4);
        assert_eq!(shares_on(rate, [Kind::Visitors]).await, [2]);
        assert_eq!(shares_on(rate, [Kind::Members, Kind::Visitors]).await, [4, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn members_come_first_and_no_flood_starves_a_lane() {
        use Kind::*;
        assert_eq!(shares([Visitors]).await, [8]);
        assert_eq!(shares([Members, Visitors]).await, [4, 4]);
        assert_eq!(shares([Urgent, Members, Steps, Blocks, Visitors]).await, [8, 4, 1, 1, 2]);
    }
}
