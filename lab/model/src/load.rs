//! How much a host's line has carried.

use crate::engine::Nanos;
use crate::world::SECOND;

#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub sent: Carried,
    pub received: Carried,
}

/// The bytes in one direction, with handshakes, packets' headers and retransmissions.
#[derive(Clone, Copy, Debug, Default)]
pub struct Carried {
    pub bytes: u64,
    /// The most that was given to the line within one second of the clock.
    pub busiest_second: u64,
    /// The present second, and its bytes so far.
    current: (Nanos, u64),
}

impl Carried {
    pub(crate) fn add(&mut self, bytes: u64, now: Nanos) {
        if self.current.0 < now / SECOND {
            self.current = (now / SECOND, 0);
        }
        self.current.1 += bytes;
        self.bytes += bytes;
        self.busiest_second = self.busiest_second.max(self.current.1);
    }
}
