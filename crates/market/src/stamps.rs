//! The highest revision that each maker has given a provider, for as long as a quote can last.

use std::collections::BTreeMap;

use kestrel_protocol::{Origin, Shares};
use kestrel_wallet::Stamp;
use serde::{Deserialize, Serialize};

use crate::limits::{KEPT_STAMPS, STAMP_SECONDS};

/// A stamp, and the Unix second at which a maker last sent one for its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptStamp {
    pub stamp: Stamp,
    pub time: u64,
}

/// A key costs nothing, so a full table takes room from the origin that holds the most.
#[derive(Default)]
pub struct Stamps {
    kept: Shares<KeptStamp>,
    places: BTreeMap<[u8; 32], u64>,
}

impl Stamps {
    /// Takes what an earlier run has saved, oldest first. Its callers' addresses are not saved.
    pub fn new(saved: impl IntoIterator<Item = KeptStamp>) -> Self {
        let mut stamps = Self::default();
        (0..).zip(saved).for_each(|(number, kept)| _ = stamps.insert(Origin::own(number), kept));
        stamps
    }

    /// Takes a maker's stamp, and gives the highest for its key. None if it is forged.
    pub fn exchange(&mut self, origin: Origin, stamp: Stamp, time: u64) -> Option<KeptStamp> {
        stamp.is_sound().then(|| self.insert(origin, KeptStamp { stamp, time }))
    }

    /// Oldest first.
    pub fn all(&self) -> impl Iterator<Item = &KeptStamp> {
        self.kept.values()
    }

    fn insert(&mut self, origin: Origin, new: KeptStamp) -> KeptStamp {
        let old = self.remove(&new.stamp.key).filter(|old| old.stamp.revision > new.stamp.revision);
        let kept = KeptStamp { stamp: old.unwrap_or(new).stamp, ..new };
        let has_lapsed = |it: &KeptStamp| it.time.saturating_add(STAMP_SECONDS) < new.time;
        let lapsed: Vec<_> = self.all().copied().take_while(has_lapsed).collect();
        lapsed.iter().for_each(|it| _ = self.remove(&it.stamp.key));
        if self.kept.len() >= KEPT_STAMPS
            && let Some(evicted) = self.kept.evict(origin)
        {
            self.places.remove(&evicted.stamp.key);
        }
        self.places.insert(kept.stamp.key, self.kept.push(origin, 1, kept));
        kept
    }

    fn remove(&mut self, key: &[u8; 32]) -> Option<KeptStamp> {
        self.kept.remove(self.places.remove(key)?)
    }
}
