//! Whom to ask what only providers answer. Every answer is checked, so any of them will do.
//!
//! These questions tell something of the wallet, so they all go to one provider for as long as it is quick.
//! When it fails or is slow the next is asked as well, and a slow answer still counts.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Wait, doubled};
use crate::ProviderKey;
use crate::limits::{
    OPEN_ERRANDS, OPEN_TIMED_ERRANDS, SEARCH_BACKOFF, SECOND_ASK, SLOW_ANSWER, SWAMPED_PROVIDERS,
    UNTRIED_DELAY,
};

/// `T` names what an errand is for.
pub(super) struct Errands<T> {
    errands: BTreeMap<T, Errand>,
    /// How long each provider took over its last call. Each failure adds to that.
    delays: BTreeMap<ProviderKey, Duration>,
    /// Orders the providers that are as quick, and differs between wallets.
    turn: Option<usize>,
}

struct Errand {
    since: Duration,
    tries: BTreeMap<ProviderKey, Try>,
    is_wanted: bool,
}

#[derive(Default)]
struct Try {
    asked_at: Duration,
    /// Until then nobody else is asked, while its call is open.
    alone_until: Duration,
    overdue_at: Duration,
    /// When the provider may be asked again, unless its call is open.
    rests_until: Option<Duration>,
    failures: u32,
}

/// What an errand needs now.
pub(super) enum Next {
    Ask(ProviderKey),
    /// Nothing until an answer comes, or this time.
    Wait(Option<Duration>),
}

impl<T> Default for Errands<T> {
    fn default() -> Self {
        Self { errands: BTreeMap::new(), delays: BTreeMap::new(), turn: None }
    }
}

impl Try {
    fn is_awaited(&self, now: Duration) -> bool {
        self.rests_until.is_none() && now < self.overdue_at
    }
}

impl<T: Ord> Errands<T> {
    fn kept(errands: &mut BTreeMap<T, Errand>, task: T, now: Duration) -> &mut Errand {
        let new = Errand { since: now, tries: BTreeMap::new(), is_wanted: true };
        let errand = errands.entry(task).or_insert(new);
        errand.is_wanted = true;
        errand
    }

    /// Keeps an errand for this poll, for which nobody may be asked now.
    pub fn keep(&mut self, task: T, now: Duration) {
        Self::kept(&mut self.errands, task, now);
    }

    /// Keeps an errand for this poll. `open` counts the calls that a provider has yet to answer, and says whether one is overdue.
    /// The figures wait only so long for those of the `able` that are `timed`.
    pub fn want(
        &mut self,
        task: T,
        (able, timed): (&[ProviderKey], &[ProviderKey]),
        open: impl Fn(&ProviderKey) -> (usize, bool),
        now: Duration,
    ) -> Next {
        let Errand { since, tries, .. } = Self::kept(&mut self.errands, task, now);
        // Liars that are asked before it must not use up a provider's time.
        let untried =
            timed.iter().find(|key| !tries.contains_key(*key) && open(key).0 < OPEN_TIMED_ERRANDS);
        if let Some(key) = untried.filter(|_| now >= *since + SECOND_ASK) {
            let due = now + SLOW_ANSWER;
            tries.insert(
                *key,
                Try { asked_at: now, alone_until: due, overdue_at: due, ..Try::default() },
            );
            return Next::Ask(*key);
        }
        let open_tries = tries.values().filter(|it| it.rests_until.is_none());
        if let Some(due) =
            open_tries.map(|it| it.alone_until.min(it.overdue_at)).max().filter(|&due| now < due)
        {
            return Next::Wait(Some(due));
        }
        for (key, slow) in tries.iter().filter(|(_, it)| it.rests_until.is_none()) {
            let delay = self.delays.entry(*key).or_default();
            *delay = (now - slow.asked_at).max(SLOW_ANSWER).max(*delay);
        }
        let turn = *self.turn.get_or_insert(now.subsec_micros() as usize);
        let is_free = |key: &ProviderKey| {
            let is_slow = self.delays.get(key).is_some_and(|&delay| delay >= SLOW_ANSWER);
            tries.get(key).is_none_or(|it| it.rests_until.is_some_and(|until| until <= now))
                && !(is_slow && open(key).0 >= OPEN_ERRANDS)
        };
        let rank = |&(place, key): &(usize, &ProviderKey)| {
            let delay = self.delays.get(key).copied().unwrap_or(UNTRIED_DELAY);
            (
                tries.get(key).map_or(0, |it| it.failures),
                open(key).1,
                delay,
                (place + turn) % able.len(),
            )
        };
        match able.iter().enumerate().filter(|(_, key)| is_free(key)).min_by_key(rank) {
            Some((_, key)) if open(key).0 >= OPEN_ERRANDS => Next::Wait(None),
            Some((_, key)) => {
                // On a slow line every provider is slow, and a second would only add to that.
                let usual = self.delays.get(key).map_or(SECOND_ASK, |&delay| 3 * delay);
                let patience = if tries.is_empty() { usual } else { SLOW_ANSWER };
                let is_last =
                    !tries.is_empty() && able.iter().all(|it| it == key || tries.contains_key(it));
                let attempt = tries.entry(*key).or_default();
                attempt.alone_until = now + patience.clamp(SECOND_ASK, SLOW_ANSWER);
                // Relays need not wait long for the last one, if it has been slow before.
                attempt.overdue_at =
                    now + if is_last && usual > SLOW_ANSWER { SECOND_ASK } else { SLOW_ANSWER };
                (attempt.asked_at, attempt.rests_until) = (now, None);
                Next::Ask(*key)
            }
            None => {
                let rests = tries.values().map(|it| it.rests_until.unwrap_or(it.overdue_at));
                Next::Wait(rests.filter(|&until| until > now).min())
            }
        }
    }

    /// Whether each of these providers has failed at the errand or is overdue with it.
    pub fn has_tried(&self, task: &T, providers: &[ProviderKey], now: Duration) -> bool {
        let has_tried = |key| {
            let attempt = self.errands.get(task).and_then(|errand| errand.tries.get(key));
            attempt.is_some_and(|it| it.failures > 0 || !it.is_awaited(now))
        };
        providers.iter().all(has_tried)
    }

    /// Whether so many providers that `owe` one errand have failed at it, or are overdue, that all may be overloaded.
    pub fn are_swamped(&self, owe: impl Fn(&T, &ProviderKey) -> bool, now: Duration) -> bool {
        self.errands.iter().any(|(task, errand)| {
            let tries = errand.tries.iter().filter(|(key, _)| owe(task, key));
            let failed = tries.filter(|(_, it)| it.failures > 0 || !it.is_awaited(now));
            failed.count() >= SWAMPED_PROVIDERS
        })
    }

    /// How an errand stands that is wanted. It has failed once all who are `able` have.
    pub fn wait(&self, task: &T, height: u32, able: &[ProviderKey]) -> Wait {
        let Errand { since, tries, .. } = &self.errands[task];
        let has_failed = able.iter().all(|key| tries.get(key).is_some_and(|it| it.failures > 0));
        Wait { since: *since, height, has_failed }
    }

    /// Whether any is under way at which nobody has failed yet.
    pub fn is_busy(&self) -> bool {
        self.errands.values().any(|errand| errand.tries.values().all(|it| it.failures == 0))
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
        if let Some(attempt) = self.errands.get_mut(task).and_then(|it| it.tries.get_mut(&provider))
        {
            attempt.rests_until = Some(now + doubled(attempt.failures).min(SEARCH_BACKOFF.end));
            attempt.failures += 1;
        }
    }

    pub fn forget_failures(&mut self) {
        for errand in self.errands.values_mut() {
            errand.tries.retain(|_, attempt| attempt.rests_until.is_none());
        }
    }

    /// Ends the errands that this poll has not wanted.
    pub fn sweep(&mut self) {
        self.errands.retain(|_, errand| std::mem::take(&mut errand.is_wanted));
    }
}
