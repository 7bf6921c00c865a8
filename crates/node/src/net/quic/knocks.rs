//! Finds out with one small datagram whether a host that has been silent runs QUIC again.
//!
//! A dial sends up to ten full datagrams. A knock looks like a packet of an unknown connection, to
//! which a live host replies with a stateless reset (RFC 9000, section 10.3).
//!
//! Each reply may draw such a dial. So a host that the whole fleet calls gives only as many as its line can bear.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use kestrel_protocol::Allowance;

use crate::limits::{KNOCK_REPLY_BURST, KNOCKED_ADDRESSES, LINE_BYTES_PER_KNOCK_REPLY};

/// The shortest datagram that draws a reset. That reset is too short to draw another.
pub const KNOCK: [u8; 22] = [0x40; 22];

#[derive(Default)]
pub struct Knocks {
    /// Oldest first, with whether each has replied. Anyone can forge a reply, and so cause one dial.
    addresses: VecDeque<(SocketAddr, bool)>,
    replies: Option<Replies>,
}

struct Replies {
    since: Instant,
    interval: Duration,
    allowance: Allowance,
}

impl Knocks {
    /// `rate` is that of the host's line, in bytes a second.
    pub fn ration_replies(&mut self, now: Instant, rate: u64) {
        let interval = Duration::from_micros(LINE_BYTES_PER_KNOCK_REPLY * 1_000_000 / rate.max(1));
        self.replies = Some(Replies { since: now, interval, allowance: Allowance::default() });
    }

    pub fn may_reply(&mut self, now: Instant) -> bool {
        self.replies.as_mut().is_none_or(|Replies { since, interval, allowance }| {
            allowance.take(now - *since, 1, KNOCK_REPLY_BURST, *interval)
        })
    }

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
