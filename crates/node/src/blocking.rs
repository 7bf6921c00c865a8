//! Slow work, kept off the services' thread.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc;

use rayon::iter::{IntoParallelIterator, ParallelIterator};
use tokio::sync::oneshot;

/// Fewer keys than this are not worth starting threads for.
const LEAST_SHARED_KEYS: usize = 1_000;

/// Runs blocking work, such as a write or a call to a full node, off the services' thread.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    finished(tokio::task::spawn_blocking(work).await).await
}

/// Passes a panic on. Work is cancelled only when the node stops, and then its caller is about to be dropped too.
pub async fn finished<T>(result: Result<T, tokio::task::JoinError>) -> T {
    match result.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Gives the keys at some indexes, in order. Its threads end with it, so that a node at rest keeps none.
pub(crate) fn map_on_all_cores<T: Send>(
    indexes: Range<u32>,
    key: &(dyn Fn(u32) -> T + Sync),
) -> Vec<T> {
    match (indexes.len() >= LEAST_SHARED_KEYS).then(|| rayon::ThreadPoolBuilder::new().build()) {
        Some(Ok(pool)) => pool.install(|| indexes.into_par_iter().map(key).collect()),
        _ => indexes.map(key).collect(),
    }
}

/// `None` ends the queue's thread.
type Queued = Option<Box<dyn FnOnce() + Send>>;

/// Blocking work that one lock would put in order anyway. One lasting thread does it all, so a burst
/// costs one wake-up and starts no thread.
pub(crate) struct SerialQueue(mpsc::Sender<Queued>);

impl SerialQueue {
    /// The queue works while the task runs. The thread is the runtime's, so a stop waits for its work.
    pub fn new() -> (Self, impl Future<Output = ()> + Send) {
        let (sender, queue) = mpsc::channel::<Queued>();
        let closer = Self(sender.clone());
        let task = async move {
            let _ends_the_thread = closer;
            blocking(move || queue.iter().map_while(|work| work).for_each(|work| work())).await
        };
        (Self(sender), task)
    }

    /// As [`blocking`], after all work that was given earlier.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (reply, result) = oneshot::channel();
        let work = move || drop(reply.send(catch_unwind(AssertUnwindSafe(work))));
        let _ = self.0.send(Some(Box::new(work)));
        match result.await {
            Ok(result) => result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            Err(_) => std::future::pending().await,
        }
    }
}

impl Drop for SerialQueue {
    fn drop(&mut self) {
        let _ = self.0.send(None);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn keys_from_all_cores_are_in_order() {
        for indexes in [7..7, 7..20, 7..5_000] {
            assert!(map_on_all_cores(indexes.clone(), &|index| index).into_iter().eq(indexes));
        }
    }

    /// The runtime's drop would hang if the thread outlived its task.
    #[test]
    fn a_queue_keeps_its_one_thread_through_a_panic_and_ends_with_its_runtime() {
        let (queue, task) = SerialQueue::new();
        let (queue, thread) = (Arc::new(queue), || std::thread::current().id());
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            tokio::spawn(task);
            let (first, failing) = (queue.run(thread).await, queue.clone());
            let failed = tokio::spawn(async move { failing.run(|| panic!("on purpose")).await });
            assert!(failed.await.is_err_and(|error| error.is_panic()));
            assert_eq!(tokio::join!(queue.run(thread), queue.run(thread)), (first, first));
            assert_ne!(first, thread());
        });
    }
}
