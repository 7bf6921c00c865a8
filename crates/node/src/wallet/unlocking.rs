//! For whom, and until when, the wallet is unlocked.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_protocol::Now;

/// The wallet stays unlocked until the last of these ends. Times are the node's elapsed time.
#[derive(Default)]
pub(super) struct Unlocking {
    /// By holder. The owner's own unlocking has none, and `Duration::MAX` is no end.
    ends: BTreeMap<Option<u64>, Duration>,
    /// Swaps that were under way at the last change keep it unlocked until then at most.
    closes_at: Option<Duration>,
    checked: Option<Now>,
}

impl Unlocking {
    /// Call this before a change, with the time by which all swaps under way are over, if there are any.
    /// The change then takes from them none of the time that they had.
    pub fn keep_for_swaps(&mut self, over_by: Option<Duration>) {
        self.closes_at = over_by.zip(self.end()).map(|(over_by, end)| over_by.min(end));
    }

    /// Replaces what the same holder had.
    pub fn grant(&mut self, holder: Option<u64>, now: Duration, seconds: Option<u32>) {
        let end = seconds.map_or(Duration::MAX, |it| now + Duration::from_secs(it.into()));
        self.ends.insert(holder, end);
    }

    /// Ends one holder's unlocking, or without a holder all. True if the wallet must now lock.
    pub fn release(&mut self, holder: Option<u64>) -> bool {
        self.ends.retain(|other, _| holder.is_some() && *other != holder);
        self.end().is_none()
    }

    /// Whether only swaps under way keep it unlocked.
    pub fn is_closing(&self) -> bool {
        self.ends.is_empty() && self.closes_at.is_some()
    }

    /// True if the last unlocking has just run out. Time that only the wall clock has counted shortens
    /// an unlocking too, since a paused virtual machine loses elapsed time.
    pub fn expire(&mut self, now: Now) -> bool {
        let missed = self.checked.replace(now).map_or(0, |last| {
            now.gap_since(last).saturating_sub(now.elapsed.saturating_sub(last.elapsed)).as_secs()
        });
        for end in self.ends.values_mut().filter(|end| **end != Duration::MAX) {
            *end = end.saturating_sub(Duration::from_secs(missed));
        }
        let now = now.elapsed;
        let was_unlocked = self.end().is_some();
        self.ends.retain(|_, end| *end > now);
        self.closes_at.take_if(|at| *at <= now);
        was_unlocked && self.end().is_none()
    }

    /// When the wallet locks by itself, if it ever does.
    pub fn due(&self) -> Option<Duration> {
        self.end().filter(|end| *end != Duration::MAX)
    }

    /// When the owner's own unlocking ends, which is in the past if there is none.
    pub fn owners_end(&self) -> Duration {
        self.ends.get(&None).copied().unwrap_or_default()
    }

    fn end(&self) -> Option<Duration> {
        self.ends.values().max().copied().max(self.closes_at)
    }

    /// Whether only holders or swaps keep it unlocked, so that it may lock at any moment.
    pub fn is_held(&self) -> bool {
        self.end().is_some() && !self.ends.contains_key(&None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timed_unlocking_ends_once_either_clock_has_counted_its_time() {
        let at = |elapsed, unix| Now {
            elapsed: Duration::from_secs(elapsed),
            unix: Duration::from_secs(unix),
        };
        for (now, ends) in
            [(at(59, 1_059), false), (at(59, 0), false), (at(60, 0), true), (at(1, 1_060), true)]
        {
            let mut unlocking = Unlocking::default();
            unlocking.grant(None, Duration::ZERO, Some(60));
            assert!(!unlocking.expire(at(0, 1_000)));
            assert_eq!(unlocking.expire(now), ends, "{now:?}");
        }
    }
}
