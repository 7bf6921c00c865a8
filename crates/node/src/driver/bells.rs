//! Tells the driver which of its many sources have news, so that a turn polls only those.
//!
//! A task for each would do the same, but a message would then pass through the scheduler three times: to the
//! reader, to the machine and to the writer. `journal/node-cpu.md` has what that cost.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::task::{Poll, Wake, Waker};

pub struct Bells<K>(Arc<Mutex<Panel<K>>>);

struct Panel<K> {
    /// Oldest first. A bell is here at most once.
    rung: VecDeque<Arc<Bell<K>>>,
    listener: Option<Waker>,
}

struct Bell<K> {
    key: K,
    is_ringing: AtomicBool,
    panel: Weak<Mutex<Panel<K>>>,
}

fn lock<K>(panel: &Mutex<Panel<K>>) -> MutexGuard<'_, Panel<K>> {
    panel.lock().unwrap_or_else(PoisonError::into_inner)
}

impl<K: Copy + Send + Sync + 'static> Bells<K> {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Panel { rung: VecDeque::new(), listener: None })))
    }

    /// A waker that makes [`Bells::next`] give `key`.
    pub fn add(&self, key: K) -> Waker {
        let panel = Arc::downgrade(&self.0);
        Arc::new(Bell { key, is_ringing: AtomicBool::new(false), panel }).into()
    }

    /// Silences the bell that has rung for longest. Poll its source afterwards.
    pub fn next(&self) -> Option<K> {
        let bell = lock(&self.0).rung.pop_front()?;
        bell.is_ringing.swap(false, Ordering::AcqRel);
        Some(bell.key)
    }

    /// Waits until a bell rings. It always yields, so that a busy source can't keep the runtime from the rest.
    pub async fn rung(&self) {
        if !lock(&self.0).rung.is_empty() {
            return tokio::task::yield_now().await;
        }
        poll_fn(|cx| {
            let mut panel = lock(&self.0);
            if !panel.rung.is_empty() {
                return Poll::Ready(());
            }
            panel.listener = Some(cx.waker().clone());
            Poll::Pending
        })
        .await
    }
}

impl<K: Send + Sync + 'static> Wake for Bell<K> {
    fn wake(self: Arc<Self>) {
        if self.is_ringing.swap(true, Ordering::AcqRel) {
            return;
        }
        let Some(panel) = self.panel.upgrade() else { return };
        let listener = {
            let mut panel = lock(&panel);
            panel.rung.push_back(self);
            panel.listener.take()
        };
        listener.into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn each_bell_is_heard_once_and_in_order_and_from_any_thread() {
        let bells = Bells::new();
        let [first, second] = [1, 2].map(|key| bells.add(key));
        [&second, &first, &second].into_iter().for_each(Waker::wake_by_ref);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| bells.next())), [2, 1]);

        tokio::join!(bells.rung(), async { drop(std::thread::spawn(|| second.wake())) });
        assert_eq!((bells.next(), bells.next()), (Some(2), None));
    }
}
