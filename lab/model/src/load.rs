//! How much a provider sends and receives.

use crate::engine::Nanos;
use crate::world::SECOND;

/// In bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub sent: u64,
    pub received: u64,
    /// The most that it has given its line within one second of the clock.
    pub busiest_second: u64,
    /// The present second, and what it has sent in that.
    current: (Nanos, u64),
}

impl Load {
    pub(crate) fn send(&mut self, bytes: u64, now: Nanos) {
        if self.current.0 != now / SECOND {
            self.current = (now / SECOND, 0);
        }
        self.current.1 += bytes;
        self.sent += bytes;
        self.busiest_second = self.busiest_second.max(self.current.1);
    }
}
