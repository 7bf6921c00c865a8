//! For whom, and until when, the wallet is unlocked.

use std::collections::BTreeMap;
use std::time::Duration;

/// The wallet stays unlocked until the last of these ends. Times are the node's elapsed time.
#[derive(Default)]
pub(super) struct Unlocking {
    /// By holder. The owner's own unlocking has none, and `Duration::MAX` is no end.
    ends: BTreeMap<Option<u64>, Duration>,
    /// Every holder has let go, and only swaps under way keep it unlocked, until then at most.
    closes_at: Option<Duration>,
}

impl Unlocking {
    /// Replaces what the same holder had.
    pub fn grant(&mut self, holder: Option<u64>, now: Duration, seconds: Option<u32>) {
        let end = seconds.map_or(Duration::MAX, |it| now + Duration::from_secs(it.into()));
        self.ends.insert(holder, end);
        self.closes_at = None;
    }

    /// Ends one holder's unlocking, or without a holder all. If that was the last, the wallet is
    /// closing until `latest` at most. True if it must now lock.
    pub fn release(&mut self, holder: Option<u64>, latest: Option<Duration>) -> bool {
        let latest = latest.map(|latest| self.due().map_or(latest, |due| due.min(latest)));
        self.ends.retain(|other, _| holder.is_some() && *other != holder);
        self.closes_at = latest.filter(|_| self.ends.is_empty());
        self.ends.is_empty() && self.closes_at.is_none()
    }

    pub fn is_closing(&self) -> bool {
        self.closes_at.is_some()
    }

    /// True if the last unlocking has just run out.
    pub fn expire(&mut self, now: Duration) -> bool {
        let was_unlocked = !self.ends.is_empty() || self.is_closing();
        self.ends.retain(|_, end| *end > now);
        self.closes_at.take_if(|at| *at <= now);
        was_unlocked && self.ends.is_empty() && !self.is_closing()
    }

    /// When the wallet locks by itself, if it ever does.
    pub fn due(&self) -> Option<Duration> {
        self.ends.values().max().copied().filter(|end| *end != Duration::MAX).or(self.closes_at)
    }

    /// Whether only holders keep it unlocked, any of whom may let go at once.
    pub fn is_held(&self) -> bool {
        !self.ends.is_empty() && !self.ends.contains_key(&None)
    }
}
