//! Finds out with one small datagram whether a host that has been silent runs QUIC again.
//!
//! A dial sends up to ten full datagrams. A knock looks like a packet of an unknown connection, to
//! which a live host replies with a stateless reset (RFC 9000, section 10.3).

use std::collections::VecDeque;
use std::net::SocketAddr;

use crate::limits::KNOCKED_ADDRESSES;

/// The shortest datagram that draws a reset. That reset is too short to draw another.
pub const KNOCK: [u8; 22] = [0x40; 22];

#[derive(Default)]
pub struct Knocks {
    /// Oldest first, with whether each has replied. Anyone can forge a reply, and so cause one dial.
    addresses: VecDeque<(SocketAddr, bool)>,
}

impl Knocks {
    pub fn note_sent(&mut self, to: SocketAddr) {
        self.addresses.retain(|(address, _)| *address != to);
        if self.addresses.len() == KNOCKED_ADDRESSES {
            self.addresses.pop_front();
        }
        self.addresses.push_back((to, false));
    }

    pub fn note_reply(&mut self, from: SocketAddr) {
        self.addresses.iter_mut().for_each(|(address, replied)| *replied |= *address == from);
    }

    pub fn has_replied(&self, address: SocketAddr) -> bool {
        self.addresses.contains(&(address, true))
    }
}
