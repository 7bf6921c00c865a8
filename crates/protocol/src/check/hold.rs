//! The time for which the gate has held a round's questions back. The round's clock stands still meanwhile, so
//! a question that was never sent is never taken for silence.

use std::time::Duration;

use kestrel_poll::ProviderSet;

#[derive(Default)]
pub(super) struct Hold {
    /// The round has asked for nonces to these providers, and none has left since.
    unsent: ProviderSet,
    since: Option<Duration>,
    /// The holds that are over, together.
    lasted: Duration,
}

impl Hold {
    pub fn on_asked(&mut self, providers: ProviderSet) {
        self.unsent = self.unsent.with(providers);
    }

    /// Takes the providers whose nonces the gate still holds. Returns whether a hold begins or ends.
    pub fn follow(&mut self, now: Duration, held: ProviderSet) -> bool {
        self.unsent = self.unsent.without(self.unsent.without(held));
        match (self.since, self.unsent.is_empty()) {
            (None, false) => self.since = Some(now),
            (Some(since), true) => (self.since, self.lasted) = (None, self.lasted + (now - since)),
            _ => return false,
        }
        true
    }

    /// `None` during a hold.
    pub fn lasted(&self) -> Option<Duration> {
        self.since.is_none().then_some(self.lasted)
    }

    pub fn has_delayed(&self) -> bool {
        self.lasted() != Some(Duration::ZERO)
    }
}
