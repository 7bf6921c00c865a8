//! How much a host's line has carried, and a server's load in each second.

use kestrel_scenario::{Passage, ServerLoad};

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

/// Turns a server's totals into its load in each second.
#[derive(Default)]
pub struct Gauge {
    /// The bytes that its line had received and sent at the last reading.
    line: [u64; 2],
    /// Its process's totals at the last reading.
    pub door: ServerLoad,
}

impl Gauge {
    pub fn read(&mut self, line: [u64; 3], door: Option<ServerLoad>, scale: u32) -> ServerLoad {
        let ([received, sent, dropped], scale) = (line, u64::from(scale));
        let [had_received, had_sent] = std::mem::replace(&mut self.line, [received, sent]);
        let door = door.map(|door| door.since(std::mem::replace(&mut self.door, door)));
        ServerLoad {
            received: Passage {
                served: (received - had_received) * scale,
                dropped: dropped * scale,
            },
            sent: Passage { served: (sent - had_sent) * scale, dropped: 0 },
            ..door.unwrap_or_default()
        }
    }
}
