//! Shows that backers whose dials take long are in reach at one instant.
//!
//! TCP repeats a dial that meets a split, so one that connects late may have got through at any time. No estimate of a
//! dial's usual time can tell, since a backer chooses that. But nothing arrives from a host that is out of reach. So
//! the node keeps such visits open and sends a stream of echoes on each. While those of enough backers come back
//! together, it makes the poll's first sending again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kestrel_poll::ProviderSet;

use crate::ProviderId;
use crate::limits::{ECHO_INTERVAL, SAME_INSTANT, UNBROKEN_GAP};
use crate::timing::Alarm;

#[derive(Default)]
pub(super) struct Echoes {
    wanted: ProviderSet,
    due: Duration,
    /// When the last one came back from each.
    returned_at: BTreeMap<ProviderId, Duration>,
}

impl Echoes {
    pub fn is_wanted_of(&self, provider: ProviderId) -> bool {
        self.wanted.contains(provider)
    }

    /// Returns those of the `wanted` providers that are to be sent one now.
    pub fn send(&mut self, now: Duration, alarm: &mut Alarm, wanted: ProviderSet) -> ProviderSet {
        self.wanted = wanted;
        self.returned_at.retain(|provider, _| wanted.contains(*provider));
        if wanted.is_empty() || !alarm.reached(now, self.due) {
            return ProviderSet::default();
        }
        self.due = now + ECHO_INTERVAL;
        alarm.set(self.due);
        wanted
    }

    /// Returns the time since this provider's last echo, if that is too short for a split.
    pub fn on_returned(&mut self, now: Duration, provider: ProviderId) -> Option<Range<Duration>> {
        self.is_wanted_of(provider).then_some(())?;
        let last = self.returned_at.insert(provider, now)?;
        (now <= last + UNBROKEN_GAP).then_some(last..now)
    }

    /// The providers whose next echo will probably show that they were in reach now.
    pub fn flowing(&self, now: Duration) -> ProviderSet {
        let recent = self.returned_at.iter().filter(|(_, at)| now < **at + SAME_INSTANT);
        recent.map(|(provider, _)| *provider).collect()
    }
}
