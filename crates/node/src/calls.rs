//! Runs the calls that a driver makes for logic which needs an end of each.

use std::collections::HashMap;

use tokio::task::{AbortHandle, Id, JoinSet};

/// Dropping it abandons those that are open.
pub(crate) struct Calls<T> {
    tasks: JoinSet<Option<T>>,
    numbers: HashMap<Id, (u64, AbortHandle)>,
}

impl<T> Default for Calls<T> {
    fn default() -> Self {
        Self { tasks: JoinSet::new(), numbers: HashMap::new() }
    }
}

impl<T: Send + 'static> Calls<T> {
    pub fn spawn(&mut self, number: u64, call: impl Future<Output = Option<T>> + Send + 'static) {
        let task = self.tasks.spawn(call);
        self.numbers.insert(task.id(), (number, task));
    }

    /// Drops the call's future. Its end is not reported.
    pub fn withdraw(&mut self, number: u64) {
        self.numbers.extract_if(|_, (it, _)| *it == number).for_each(|(_, (_, task))| task.abort());
    }

    /// Waits until a call has ended, and gives all that have, so that none waits behind a backlog. One that has
    /// panicked has failed. It loses none if it is cancelled.
    pub async fn ended(&mut self) -> Vec<(u64, Option<T>)> {
        let Some(first) = self.tasks.join_next_with_id().await else {
            return std::future::pending().await;
        };
        let more = std::iter::from_fn(|| self.tasks.try_join_next_with_id());
        let ends = [first].into_iter().chain(more).filter_map(|end| {
            let (id, answer) = end.unwrap_or_else(|error| (error.id(), None));
            Some((self.numbers.remove(&id)?.0, answer))
        });
        ends.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_call_that_panics_ends_as_a_failure_together_with_the_others() {
        let mut calls = Calls::default();
        calls.spawn(1, async { panic!("on purpose") });
        calls.spawn(2, async { Some(7) });
        let mut ended = calls.ended().await;
        ended.sort_unstable();
        assert_eq!(ended, [(1, None), (2, Some(7))]);
    }
}
