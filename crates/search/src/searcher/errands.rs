//! Whom to ask what only providers answer. Every answer is checked, so any of them will do.
//!
//! These questions tell something of the wallet, so they all go to one provider for as long as it is quick.
//! When it fails, or the driver says that it is late, the next is asked as well. A late answer still counts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Wait, doubled};
use crate::limits::{
    OPEN_ERRANDS, OPEN_TIMED_ERRANDS, SEARCH_BACKOFF, SECOND_ASK, SLOW_ANSWER, SWAMPED_PROVIDERS,
    UNTRIED_DELAY,
};
use crate::{ProviderKey, Situation};

/// `T` names what an errand is for.
pub(super) struct Errands<T> {
    errands: BTreeMap<T, Errand>,
    /// How much of the hosts' time each provider took over its last call. Each failure adds to that.
    delays: BTreeMap<ProviderKey, Duration>,
    /// Orders the providers that are as quick, and differs between wallets.
    turn: Option<usize>,
}

struct Errand {
    since: Duration,
    /// The hosts' time then.
    began_at: Duration,
    failures: BTreeMap<ProviderKey, Failures>,
    is_wanted: bool,
}

#[derive(Default)]
struct Failures {
    count: u32,
    /// When the provider may be asked again.
    rests_until: Duration,
}

/// A call that a provider has yet to answer.
pub(super) struct Open<T> {
    pub provider: ProviderKey,
    /// None if it is for no errand.
    pub task: Option<T>,
    pub is_late: bool,
}

/// What an errand needs now.
pub(super) enum Next {
    /// With the provider's patience.
    Ask(ProviderKey, Duration),
    /// Nothing until a call ends or is late, or this time.
    Wait(Option<Duration>),
}

impl<T> Default for Errands<T> {
    fn default() -> Self {
        Self { errands: BTreeMap::new(), delays: BTreeMap::new(), turn: None }
    }
}

impl<T: Copy + Ord> Errands<T> {
    /// Keeps an errand for this poll.
    pub fn keep(&mut self, task: T, situation: &Situation) {
        let (since, began_at) = (situation.now, situation.hosts_time());
        let new = Errand { since, began_at, failures: BTreeMap::new(), is_wanted: true };
        self.errands.entry(task).or_insert(new).is_wanted = true;
    }

    pub fn has(&self, task: &T) -> bool {
        self.errands.contains_key(task)
    }

    /// What an errand needs that is kept. The figures wait only so long for those of the `able` that are `timed`.
    pub fn next(
        &mut self,
        task: T,
        (able, timed): (&[ProviderKey], &[ProviderKey]),
        open: &[Open<T>],
        situation: &Situation,
    ) -> Next {
        let (Errand { began_at, failures, .. }, now) = (&self.errands[&task], situation.now);
        let own = || open.iter().filter(|it| it.task == Some(task));
        let calls_to = |key: ProviderKey| open.iter().filter(move |it| it.provider == key);
        let is_asked = |key: &ProviderKey| own().any(|it| it.provider == *key);
        let is_tried = |key: &ProviderKey| is_asked(key) || failures.contains_key(key);
        // Liars that are asked before it must not use up a provider's time.
        let untried =
            timed.iter().find(|key| !is_tried(key) && calls_to(**key).count() < OPEN_TIMED_ERRANDS);
        if let Some(key) = untried.filter(|_| situation.hosts_time() >= *began_at + SECOND_ASK) {
            return Next::Ask(*key, SLOW_ANSWER);
        }
        if own().any(|it| !it.is_late) {
            return Next::Wait(None);
        }
        let is_full = |key: &ProviderKey| calls_to(*key).count() >= OPEN_ERRANDS;
        let is_free = |key: &ProviderKey| {
            let is_slow = self.delays.get(key).is_some_and(|&delay| delay >= SLOW_ANSWER);
            let rests = failures.get(key).is_some_and(|it| now < it.rests_until);
            !(is_asked(key) || rests || is_slow && is_full(key))
        };
        let turn = *self.turn.get_or_insert(now.subsec_micros() as usize);
        let rank = |&(place, key): &(usize, &ProviderKey)| {
            (
                failures.get(key).map_or(0, |it| it.count),
                calls_to(*key).any(|it| it.is_late),
                self.delays.get(key).copied().unwrap_or(UNTRIED_DELAY),
                (place + turn) % able.len(),
            )
        };
        match able.iter().enumerate().filter(|(_, key)| is_free(key)).min_by_key(rank) {
            Some((_, key)) if is_full(key) => Next::Wait(None),
            Some((_, key)) => {
                let usual = self.delays.get(key).map_or(SECOND_ASK, |&delay| 3 * delay);
                let is_first = failures.is_empty() && own().next().is_none();
                let is_last = able.iter().all(|it| it == key || is_tried(it));
                let patience = match (is_first, is_last) {
                    (true, false) => usual.clamp(SECOND_ASK, SLOW_ANSWER),
                    // Relays need not wait long for the last one, if it has been slow before.
                    (false, true) if usual > SLOW_ANSWER => SECOND_ASK,
                    _ => SLOW_ANSWER,
                };
                Next::Ask(*key, patience)
            }
            None => {
                Next::Wait(failures.values().map(|it| it.rests_until).filter(|&it| it > now).min())
            }
        }
    }

    /// The providers that have failed at the errand, or are late with it.
    fn tried(&self, task: T, open: &[Open<T>]) -> BTreeSet<ProviderKey> {
        let failed = self.errands.get(&task).into_iter().flat_map(|it| it.failures.keys().copied());
        let late = open.iter().filter(|it| it.is_late && it.task == Some(task));
        failed.chain(late.map(|it| it.provider)).collect()
    }

    /// Whether each of these providers has failed at the errand or is late with it.
    pub fn has_tried(&self, task: T, providers: &[ProviderKey], open: &[Open<T>]) -> bool {
        let tried = self.tried(task, open);
        providers.iter().all(|key| tried.contains(key))
    }

    /// Whether so many providers that `owe` one errand have failed at it, or are late, that all may be overloaded.
    pub fn are_swamped(&self, owe: impl Fn(&T, &ProviderKey) -> bool, open: &[Open<T>]) -> bool {
        self.errands.keys().any(|task| {
            self.tried(*task, open).iter().filter(|key| owe(task, key)).count() >= SWAMPED_PROVIDERS
        })
    }

    /// How an errand stands that is wanted. It has failed once all who are `able` have.
    pub fn wait(&self, task: &T, height: u32, able: &[ProviderKey]) -> Wait {
        let Errand { since, failures, .. } = &self.errands[task];
        Wait { since: *since, height, has_failed: able.iter().all(|it| failures.contains_key(it)) }
    }

    /// Whether any is under way at which nobody has failed yet.
    pub fn is_busy(&self) -> bool {
        self.errands.values().any(|errand| errand.failures.is_empty())
    }

    pub fn late(&mut self, provider: ProviderKey) {
        let delay = self.delays.entry(provider).or_default();
        *delay = SLOW_ANSWER.max(*delay);
    }

    /// Notes an answer that has brought the errand on. What is left of it begins anew.
    pub fn advanced(&mut self, task: &T, provider: ProviderKey, took: Duration) {
        self.errands.remove(task);
        self.delays.insert(provider, took);
    }

    /// A busy provider turns a call away now and then, but none that is honest gives an answer that `is_false`.
    pub fn failed(&mut self, task: &T, provider: ProviderKey, is_false: bool, now: Duration) {
        let delay = self.delays.entry(provider).or_default();
        let longer = if is_false { SEARCH_BACKOFF.end } else { 2 * *delay + SEARCH_BACKOFF.start };
        *delay = longer.min(SEARCH_BACKOFF.end);
        if let Some(errand) = self.errands.get_mut(task) {
            let failures = errand.failures.entry(provider).or_default();
            failures.rests_until = now + doubled(failures.count).min(SEARCH_BACKOFF.end);
            failures.count += 1;
        }
    }

    pub fn forget_failures(&mut self) {
        self.errands.values_mut().for_each(|errand| errand.failures.clear());
    }

    /// Ends the errands that this poll has not wanted.
    pub fn sweep(&mut self) {
        self.errands.retain(|_, errand| std::mem::take(&mut errand.is_wanted));
    }
}
