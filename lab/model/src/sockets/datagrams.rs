//! Questions and their replies. Nothing repeats a datagram, and a partition or a full line simply drops it.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use kestrel_protocol::{Listed, SocketId};
use kestrel_scenario::Host;
use rand::Rng;

use super::router::datagram_address;
use super::{Packet, Sockets, reaches};
use crate::computer::Context;
use crate::engine::{HostId, Nanos};
use crate::world::SECOND;

/// Longer than a responder keeps a question.
const ASKER_KEPT_FOR: Nanos = 10 * SECOND;

/// One of a node's short-lived UDP sockets. `run` tells a host's processes apart.
#[derive(Clone, Copy, Debug)]
pub struct UdpEnd {
    pub(super) host: HostId,
    pub(super) run: u32,
    pub(super) socket: SocketId,
}

/// The sockets behind the addresses that have lately asked a host.
#[derive(Default)]
pub(super) struct Askers {
    by_address: BTreeMap<SocketAddr, (UdpEnd, Nanos)>,
    oldest_first: VecDeque<(SocketAddr, Nanos)>,
}

impl Sockets {
    pub fn send_datagram(
        &mut self,
        socket: SocketId,
        to: Listed,
        bytes: Vec<u8>,
        context: &mut Context,
    ) {
        let to = context.world.id(match to {
            Listed::Provider(id) => Host::Provider(id.into()),
            Listed::Monitor(id) => Host::Monitor(id.into()),
        });
        let from = UdpEnd { host: context.id, run: self.run, socket };
        self.launch(to, Packet::Question { from, bytes }, context);
    }

    /// Returns the address from which this host sees the asker come.
    pub fn note_asker(&mut self, from: UdpEnd, context: &Context) -> SocketAddr {
        let (Askers { by_address, oldest_first }, now) = (&mut self.askers, context.now);
        while let Some((address, at)) =
            oldest_first.pop_front_if(|(_, at)| *at + ASKER_KEPT_FOR < now)
        {
            if by_address.get(&address).is_some_and(|(_, last)| *last == at) {
                by_address.remove(&address);
            }
        }
        let address = datagram_address(from, context.id, context.world);
        by_address.insert(address, (from, now));
        oldest_first.push_back((address, now));
        address
    }

    pub fn reply(&mut self, address: SocketAddr, bytes: Vec<u8>, context: &mut Context) {
        if let Some(&(to, _)) = self.askers.by_address.get(&address) {
            self.launch(to.host, Packet::Reply { to, from: context.id, bytes }, context);
        }
    }

    fn launch(&mut self, to: HostId, packet: Packet, context: &mut Context) {
        let loss = context.world.path(context.id, to).loss;
        let is_lost = self.wire.luck().is_some_and(|luck| luck.random_bool(loss));
        if self.gateway.passes_udp() && reaches(to, context) && !is_lost {
            self.wire.transmit(to, context.world.delay(context.id, to), packet, context);
        }
    }
}
