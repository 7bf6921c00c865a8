//! Sends and answers the pings by which a node measures its uplink.

use super::admission::Members;
use super::uplink::Ping;
use crate::limits::MAX_PING_PADDING;
use crate::{Machine, Message, PeerId};

impl Machine {
    /// Runs before the uploader, and at the end of every turn.
    pub(crate) fn tend_uplink(&mut self) {
        let Some(meter) = self.out.uplink.meter() else { return };
        // Only hosts that the node chose are pinged, since a liar could send it any number of callers.
        let hosts = self.peers.chosen().filter(|(_, it)| it.is_member() && !it.is_source());
        let (time, relays) = ((self.out.now, self.out.lateness), self.host.is_some());
        let pings = meter.poll(time, relays, hosts.map(|(id, _)| id), &mut self.out.rng);
        for Ping { to, padding } in pings {
            self.out.send(to, Message::Ping { padding: vec![0; padding].into() });
        }
        if self.signer.is_none() {
            let places = Members::relay_places(self.max_inbound, self.out.uplink.rate());
            if self.host.as_mut().is_some_and(|members| members.resize(places)) {
                self.balancer.on_members_changed();
            }
        }
    }

    pub(crate) fn on_ping(&mut self, id: PeerId, padding: usize) {
        let peer = &self.peers[&id];
        if padding > MAX_PING_PADDING || !peer.is_member() {
            return self.expel(id);
        }
        // Counting from the connection's start keeps the node's uptime, which would identify it, private.
        let arrived_us = (self.out.now - peer.since).as_micros() as u64;
        self.out.send(id, Message::Pong { arrived_us });
    }

    pub(crate) fn on_pong(&mut self, id: PeerId, arrived_us: u64) {
        if let Some(meter) = self.out.uplink.meter() {
            meter.on_pong(self.out.now, self.out.lateness, id, arrived_us);
        }
    }
}
