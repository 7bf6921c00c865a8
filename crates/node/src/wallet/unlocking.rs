//! For whom, and until when, the wallet is unlocked.

use std::collections::BTreeMap;
use std::time::Duration;

/// The wallet stays unlocked until the last of these ends. Times are the node's elapsed time.
#[derive(Default)]
pub(super) struct Unlocking {
    /// By holder. The owner's own unlocking has none, and `Duration::MAX` is no end.
    ends: BTreeMap<Option<u64>, Duration>,
}

impl Unlocking {
    /// Replaces what the same holder had.
    pub fn grant(&mut self, holder: Option<u64>, now: Duration, seconds: Option<u32>) {
        let end = seconds.map_or(Duration::MAX, |it| now + Duration::from_secs(it.into()));
        self.ends.insert(holder, end);
    }

    /// Ends one holder's unlocking, or without a holder all. True if the wallet must now lock.
    pub fn release(&mut self, holder: Option<u64>) -> bool {
        self.ends.retain(|other, _| holder.is_some() && *other != holder);
        self.ends.is_empty()
    }

    /// True if the last unlocking has just run out.
    pub fn expire(&mut self, now: Duration) -> bool {
        let was_unlocked = !self.ends.is_empty();
        self.ends.retain(|_, end| *end > now);
        was_unlocked && self.ends.is_empty()
    }

    /// When the wallet locks by itself, if it ever does.
    pub fn due(&self) -> Option<Duration> {
        self.ends.values().max().copied().filter(|end| *end != Duration::MAX)
    }

    /// Whether only holders keep it unlocked, any of whom may let go at once.
    pub fn is_held(&self) -> bool {
        !self.ends.is_empty() && !self.ends.contains_key(&None)
    }
}
