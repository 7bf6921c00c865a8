//! Which new callers get no answer at all, because the host has lately had to shed some.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Instant;

use kestrel_protocol::Origin;

use crate::limits::{CROWD_ORIGINS, QUIC_PAUSE};

#[derive(Default)]
pub struct Pauses {
    /// The last origins to be shed and when their pauses end, oldest first.
    shed: VecDeque<(Origin, Instant)>,
}

impl Pauses {
    pub fn begin(&mut self, now: Instant, origin: Origin) {
        self.shed.retain(|(other, _)| *other != origin);
        if self.shed.len() == CROWD_ORIGINS {
            self.shed.pop_front();
        }
        self.shed.push_back((origin, now + QUIC_PAUSE));
    }

    pub fn covers(&self, now: Instant, caller: SocketAddr) -> bool {
        let origin = Origin::of(caller.ip());
        self.covers_all(now) || self.shed.iter().any(|&(shed, until)| shed == origin && now < until)
    }

    pub fn covers_all(&self, now: Instant) -> bool {
        self.shed.len() == CROWD_ORIGINS && now < self.shed[0].1
    }
}
