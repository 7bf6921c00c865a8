//! The protocol's fair shares, for the services' queues and tasks.
//!
//! In each of these, origins take turns, and once there is no room the one that holds the most gives
//! way to one that holds less.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use kestrel_protocol::{Origin, Shares};
use tokio::sync::{Notify, oneshot};
use tokio::task::AbortHandle;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

/// A queue for one receiver, whose items weigh at most `capacity` together.
pub fn channel<T>(capacity: usize) -> (Sender<T>, Receiver<T>) {
    let queue = Arc::new(Queue {
        items: Mutex::default(),
        capacity,
        arrived: Notify::new(),
        is_closed: false.into(),
    });
    (Sender(queue.clone()), Receiver(queue))
}

struct Queue<T> {
    items: Mutex<Shares<T>>,
    capacity: usize,
    arrived: Notify,
    is_closed: AtomicBool,
}

pub struct Sender<T>(Arc<Queue<T>>);

pub struct Receiver<T>(Arc<Queue<T>>);

impl<T> Sender<T> {
    /// Drops this item, or those that make way for it.
    pub fn send(&self, origin: Origin, weight: usize, item: T) {
        let mut items = lock(&self.0.items);
        while items.weight() + weight > self.0.capacity {
            if items.displace(origin, weight).is_none() {
                return;
            }
        }
        items.push(origin, weight, item);
        self.0.arrived.notify_one();
    }
}

impl<T> Drop for Sender<T> {
    fn drop(&mut self) {
        self.0.is_closed.store(true, Ordering::Release);
        self.0.arrived.notify_one();
    }
}

impl<T> Receiver<T> {
    /// It is safe to cancel. `None` once the queue is empty and the sender is gone.
    pub async fn recv(&mut self) -> Option<T> {
        loop {
            // A receiver that always finds more must not keep its thread from the other tasks.
            tokio::task::coop::consume_budget().await;
            let is_closed = self.0.is_closed.load(Ordering::Acquire);
            let item = self.try_recv();
            if item.is_some() || is_closed {
                return item;
            }
            self.0.arrived.notified().await;
        }
    }

    pub fn try_recv(&self) -> Option<T> {
        lock(&self.0.items).pop(|_| true)
    }
}

/// Tasks that run for callers, and weigh at most so much together.
#[derive(Clone)]
pub struct Tasks {
    most: usize,
    /// A task has no handle until it has been spawned.
    running: Arc<Mutex<Shares<Option<AbortHandle>>>>,
}

/// Gives a task's place back, however the task ends.
struct Running(Tasks, u64);

impl Drop for Running {
    fn drop(&mut self) {
        lock(&self.0.running).remove(self.1);
    }
}

impl Tasks {
    pub fn new(most: usize) -> Self {
        Self { most, running: Arc::default() }
    }

    /// Drops this task, or aborts the one that makes way for it, so each must be safe to cancel.
    pub fn spawn(
        &self,
        origin: Origin,
        weight: usize,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        let mut running = lock(&self.running);
        let mut displaced = Vec::new();
        while running.weight() + weight > self.most
            && let Some(task) = running.displace(origin, weight)
        {
            displaced.extend(task);
        }
        let fits = running.weight() + weight <= self.most;
        let key = fits.then(|| running.push(origin, weight, None));
        drop(running);
        displaced.iter().for_each(AbortHandle::abort);
        let Some(key) = key else { return };
        let place = Running(self.clone(), key);
        let task = tokio::spawn(async move {
            let _place = place;
            task.await;
        });
        if let Some(handle) = lock(&self.running).get_mut(key) {
            *handle = Some(task.abort_handle());
        }
    }
}

/// A semaphore that origins get in turn. Whoever bounds the tasks that wait bounds its queue.
#[derive(Clone)]
pub struct Turns(Arc<Mutex<Waiting>>);

struct Waiting {
    free: usize,
    waiters: Shares<oneshot::Sender<Turn>>,
}

/// Passes to the next in turn when dropped.
pub struct Turn(Option<Turns>);

/// Takes a waiter that was cancelled out of the queue.
struct Queued<'a>(&'a Turns, u64);

impl Turns {
    pub fn new(at_once: usize) -> Self {
        Self(Arc::new(Mutex::new(Waiting { free: at_once, waiters: Shares::default() })))
    }

    pub async fn take(&self, origin: Origin) -> Turn {
        let (sender, turn) = oneshot::channel();
        let _queued = {
            let mut waiting = lock(&self.0);
            if waiting.free > 0 {
                waiting.free -= 1;
                return Turn(Some(self.clone()));
            }
            Queued(self, waiting.waiters.push(origin, 1, sender))
        };
        turn.await.expect("a waiter leaves the queue only with a turn")
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        lock(&self.0.0).waiters.remove(self.1);
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(turns) = self.0.take() else { return };
        let mut waiting = lock(&turns.0);
        while let Some(waiter) = waiting.waiters.pop(|_| true) {
            match waiter.send(Turn(Some(turns.clone()))) {
                Ok(()) => return,
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
        waiting.free += 1;
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::yield_now;

    use super::*;

    fn origins() -> [Origin; 2] {
        [1, 2].map(|host| Origin::of([127, 0, 0, host].into()))
    }

    #[tokio::test]
    async fn an_item_gets_into_a_queue_that_another_address_has_filled_and_is_second_out() {
        let ([greedy, modest], (sender, mut receiver)) = (origins(), channel(4));
        (0..9).for_each(|item| sender.send(greedy, 1, item));
        sender.send(modest, 1, 99);
        assert_eq!(receiver.recv().await, Some(0));
        assert!(std::iter::from_fn(|| receiver.try_recv()).eq([99, 1, 2]));
    }

    #[tokio::test]
    async fn a_task_gets_a_place_and_an_early_turn_although_another_address_has_them_all() {
        let ([greedy, modest], tasks, turns) = (origins(), Tasks::new(8), Turns::new(1));
        let (done, mut order) = tokio::sync::mpsc::unbounded_channel();
        let held = turns.take(greedy).await;
        for (name, origin) in (0..20).map(|name| (name, greedy)).chain([(99, modest)]) {
            let (turns, done) = (turns.clone(), done.clone());
            tasks.spawn(origin, 1, async move {
                let _turn = turns.take(origin).await;
                done.send(name).unwrap();
            });
            yield_now().await;
        }
        drop((held, done));
        let mut finished = Vec::new();
        while order.recv_many(&mut finished, 99).await > 0 {}
        assert_eq!(finished, [0, 99, 1, 2, 3, 4, 5, 6]);
        assert_eq!((lock(&tasks.running).len(), lock(&turns.0).free), (0, 1));
    }
}
