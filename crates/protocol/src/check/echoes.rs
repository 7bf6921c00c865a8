//! Shows that backers whose dials take long are in reach at one instant.
//!
//! TCP repeats a dial that meets a split, so one that connects late may have got through at any time. No estimate of a
//! dial's usual time can tell, since a backer chooses that. But nothing arrives from a host that is out of reach. So
//! the node keeps such visits open and sends a stream of echoes on each. While those of enough backers come back
//! together, it makes the poll's first sending again.
//!
//! An echo may have passed a split at any time between its leaving and its return. So a stream must be unbroken from
//! that sending until an echo that left after it is back. That covers the sending, whatever the line's steady delay.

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
    /// When the first and the last one of each provider's unbroken stream came back.
    streams: BTreeMap<ProviderId, Range<Duration>>,
}

impl Echoes {
    pub fn is_wanted_of(&self, provider: ProviderId) -> bool {
        self.wanted.contains(provider)
    }

    pub fn want(&mut self, wanted: ProviderSet) {
        self.wanted = wanted;
        self.streams.retain(|provider, _| wanted.contains(*provider));
    }

    /// Returns these providers if they are to be sent one now.
    pub fn send(&mut self, now: Duration, alarm: &mut Alarm, to: ProviderSet) -> ProviderSet {
        if to.is_empty() || !alarm.reached(now, self.due) {
            return ProviderSet::default();
        }
        self.due = now + ECHO_INTERVAL;
        alarm.set(self.due);
        to
    }

    /// Returns the time throughout which this provider is shown to have been in reach, which may be empty.
    pub fn on_returned(
        &mut self,
        now: Duration,
        provider: ProviderId,
        sent_at: Duration,
    ) -> Option<Range<Duration>> {
        self.is_wanted_of(provider).then_some(())?;
        let stream = self.streams.entry(provider).or_insert(now..now);
        let since = if now <= stream.end + UNBROKEN_GAP { stream.start } else { now };
        *stream = since..now;
        Some(since..sent_at)
    }

    /// The providers whose next echo will probably show that they were in reach now.
    pub fn flowing(&self, now: Duration) -> ProviderSet {
        let recent = self.streams.iter().filter(|(_, it)| now < it.end + SAME_INSTANT);
        recent.map(|(provider, _)| *provider).collect()
    }
}
