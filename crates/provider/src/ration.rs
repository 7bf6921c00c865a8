//! Shares a part of the provider's line among those who ask for the index's objects and for whole blocks.
//!
//! Each kind of call has a lane with a queue and a rate of its own, so no crowd in one delays another.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use kestrel_index::Name;
use kestrel_messages::limits::NEW_BLOCKS;
use kestrel_messages::query::Query;
use kestrel_node::fair::{Tasks, Turns};
use kestrel_protocol::Origin;
use tokio::time::{Instant, sleep_until};

use crate::limits::{INDEX_RATE, PARALLEL_LOOKUPS, RATION_BURST, WAITING_BULK, WAITING_LIGHT};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Members' calls for the newest tables, which the whole fleet is waiting for, and for steps.
    Urgent,
    /// All other calls of members.
    Members,
    /// Visitors' calls for peaks, nodes and steps. A provider keeps its say by answering those.
    Steps,
    /// Visitors' calls for whole blocks.
    Blocks,
    /// All other calls of visitors. They get what the three above leave.
    Visitors,
}

impl Kind {
    /// None for a query that is not rationed.
    pub fn of(query: &Query, is_member: bool) -> Option<Self> {
        let (has_block, tables) = match query {
            Query::Block(_) => (true, None),
            Query::Opening(_) => (false, None),
            Query::Objects(wanted) => {
                let count = |is: fn(&&Name) -> bool| wanted.names.iter().filter(is).count();
                let newest = wanted.tables_from.map(|from| from..=wanted.root.block.height);
                let tables = count(|it| matches!(it, Name::BlockTable(_)))
                    .saturating_add(newest.map_or(0, |it| it.size_hint().0));
                let has_sketch = count(|it| matches!(it, Name::Sketch(_))) > 0;
                (count(|it| matches!(it, Name::Block(_))) > 0, (!has_sketch).then_some(tables))
            }
            _ => return None,
        };
        let has_tables_up_to = |most| !has_block && tables.is_some_and(|tables| tables <= most);
        Some(match is_member {
            true if has_tables_up_to(NEW_BLOCKS as usize) => Self::Urgent,
            true => Self::Members,
            // A bisection may end with one block's table.
            false if has_tables_up_to(1) => Self::Steps,
            false if has_block => Self::Blocks,
            false => Self::Visitors,
        })
    }
}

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

    fn spend(&self, bytes: usize) {
        let mut paid_until = self.paid_until();
        let time = Duration::from_secs_f64(bytes as f64 / self.rate as f64);
        *paid_until = Instant::now().max(*paid_until) + time;
    }
}

struct Lane {
    queue: Tasks,
    turns: Turns,
    /// It waits for the first, and pays all.
    budgets: Vec<Arc<Budget>>,
}

pub struct Ration([Lane; 5]);

impl Default for Ration {
    fn default() -> Self {
        let whole = Budget::new(INDEX_RATE);
        let lane = |waiting, budgets| Lane {
            queue: Tasks::new(waiting),
            turns: Turns::new(PARALLEL_LOOKUPS),
            budgets,
        };
        let part = |share| vec![Budget::new(INDEX_RATE / share), whole.clone()];
        Self([
            lane(WAITING_LIGHT, vec![Budget::new(INDEX_RATE)]),
            lane(WAITING_BULK, part(2)),
            lane(WAITING_LIGHT, part(8)),
            lane(WAITING_BULK, part(8)),
            lane(WAITING_BULK, vec![whole.clone()]),
        ])
    }
}

impl Ration {
    /// Runs `answer` in its turn, unless the lane is full. It gives the bytes that it has sent.
    pub fn spawn(
        &self,
        kind: Kind,
        origin: Origin,
        weight: usize,
        answer: impl Future<Output = usize> + Send + 'static,
    ) {
        let lane = &self.0[kind as usize];
        let (turns, budgets) = (lane.turns.clone(), lane.budgets.clone());
        lane.queue.spawn(origin, weight, async move {
            let _turn = turns.take(origin).await;
            budgets[0].wait().await;
            let bytes = answer.await;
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
    async fn shares<const N: usize>(kinds: [Kind; N]) -> [u64; N] {
        let (ration, sent) = (Ration::default(), kinds.map(|_| Arc::new(AtomicUsize::new(0))));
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

    #[tokio::test(start_paused = true)]
    async fn members_come_first_and_no_flood_starves_a_lane() {
        use Kind::*;
        assert_eq!(shares([Visitors]).await, [8]);
        assert_eq!(shares([Members, Visitors]).await, [4, 4]);
        assert_eq!(shares([Urgent, Members, Steps, Blocks, Visitors]).await, [8, 4, 1, 1, 2]);
    }
}
