//! Callers whose addresses may be forged.
//!
//! Anyone can send a first packet in another's name. A node that answered them all would spend its
//! places for visitors on nobody, and would aim its answers at the victim. A `Retry` proves the
//! address but costs a round trip (RFC 9000, section 8.1.2), so a few callers go without.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Instant;

use crate::limits::{HANDSHAKE_TIMEOUT, UNPROVEN_CALLERS};

/// Only a finished handshake frees a place early, so forgers get few places however they behave.
pub struct Unproven {
    pub most: usize,
    /// Oldest first.
    places: VecDeque<(Instant, SocketAddr)>,
}

impl Default for Unproven {
    fn default() -> Self {
        Self { most: UNPROVEN_CALLERS, places: VecDeque::new() }
    }
}

impl Unproven {
    /// Whether this caller may be answered without proof of its address.
    pub fn admit(&mut self, now: Instant, from: SocketAddr) -> bool {
        let expired = self.places.partition_point(|&(since, _)| now >= since + HANDSHAKE_TIMEOUT);
        self.places.drain(..expired);
        let has_room = self.places.len() < self.most;
        self.places.extend(has_room.then_some((now, from)));
        has_room
    }

    pub fn note_proven(&mut self, from: SocketAddr) {
        let place = self.places.iter().position(|&(_, address)| address == from);
        place.and_then(|place| self.places.remove(place));
    }
}
