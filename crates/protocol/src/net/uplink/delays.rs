//! How long each ping has waited in queues on its way to a host, as in LEDBAT (RFC 6817).
//!
//! A one-way delay leaves out the node's own downlink, which is full whenever the node catches up.
//! The two clocks need not agree, because only the difference from the quickest ping counts.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::PeerId;
use crate::limits::{CLOCK_DRIFT_DIVISOR, OUTBOUND_RELAYS};

#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Survey,
    History,
}

pub(super) struct Sample {
    pub purpose: Purpose,
    pub sent_at: Duration,
    /// `None` for a host's first ping, which has nothing to be compared with.
    pub queue: Option<Duration>,
}

#[derive(Default)]
struct Host {
    pinged_at: Duration,
    /// Why the ping that it has yet to answer was sent.
    open: Option<Purpose>,
    /// Its clock at the arrival of the quickest ping, less this node's at the sending, in
    /// microseconds. It rises with time, so that drifting clocks and longer routes are no queue.
    least_delay: Option<i128>,
}

#[derive(Default)]
pub(super) struct Delays(BTreeMap<PeerId, Host>);

impl Delays {
    /// Those of the hosts that owe no pong, beginning with the one that was pinged longest ago.
    pub fn idle(&self, hosts: impl Iterator<Item = PeerId>) -> Vec<PeerId> {
        let mut idle: Vec<_> =
            hosts.filter(|id| self.0.get(id).is_none_or(|host| host.open.is_none())).collect();
        idle.sort_by_key(|id| self.0.get(id).map(|host| host.pinged_at));
        idle.truncate(OUTBOUND_RELAYS);
        idle
    }

    pub fn on_ping(&mut self, now: Duration, to: PeerId, purpose: Purpose) {
        let host = self.0.entry(to).or_default();
        let drift = ((now - host.pinged_at) / CLOCK_DRIFT_DIVISOR).as_micros() as i128;
        host.least_delay.iter_mut().for_each(|least| *least += drift);
        (host.pinged_at, host.open) = (now, Some(purpose));
    }

    pub fn on_pong(&mut self, from: PeerId, arrived_us: u64) -> Option<Sample> {
        let host = self.0.get_mut(&from)?;
        let (purpose, sent_at) = (host.open.take()?, host.pinged_at);
        let delay = i128::from(arrived_us) - sent_at.as_micros() as i128;
        let queue = host.least_delay.map(|least| (delay - least).clamp(0, u32::MAX.into()));
        host.least_delay = Some(host.least_delay.map_or(delay, |least| least.min(delay)));
        Some(Sample { purpose, sent_at, queue: queue.map(|us| Duration::from_micros(us as u64)) })
    }

    pub fn forget(&mut self, id: PeerId) {
        self.0.remove(&id);
    }
}
