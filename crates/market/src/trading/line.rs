//! A taker's request to a maker, through the hosts that the maker's sheet names.

use std::task::Poll;
use std::time::Duration;

use kestrel_protocol::{Callee, Service};

use super::Turn;
use crate::channel::Exchange;
use crate::limits::MAKER_TIMEOUT;
use crate::message::{Call, Reply, Request, encode};
use crate::{Host, Route, Stall};

/// The same sealed bytes go by every host at once, so a slow or bad host costs no time. The maker
/// reads them once, and gives each host the same reply.
pub(super) struct MakerCall {
    exchange: Option<Exchange>,
    calls: Vec<u64>,
    deadline: Duration,
}

impl MakerCall {
    pub fn begin(turn: &mut Turn, stall: &Stall, request: &Request) -> Self {
        let (exchange, sealed) = Exchange::begin(&stall.key, request, turn.secret()).unzip();
        let forward = |&Route { host, slot }| {
            // The machine refuses an address that points at this node's own machine or network.
            let to = match host {
                Host::Provider(_) => {
                    let mut roster = turn.situation.providers().zip(&turn.situation.roster);
                    Callee::Provider(roster.find(|(_, key)| Host::provider(key) == host)?.0)
                }
                Host::Relay(address) => Callee::Relay(address),
            };
            Some(turn.ask(to, Service::Market, encode(&Call::Forward(slot, sealed.clone()?))))
        };
        let calls = stall.routes.iter().filter_map(forward).collect();
        Self { exchange, calls, deadline: turn.now() + MAKER_TIMEOUT }
    }

    /// The first reply that is the maker's, or none if no host brings one in time.
    pub fn poll(&mut self, turn: &mut Turn) -> Poll<Option<Reply>> {
        let bodies = turn.answers(&mut self.calls);
        let reply = bodies.iter().find_map(|sealed| self.exchange.as_mut()?.end(sealed));
        let is_over = reply.is_some() || self.calls.is_empty() || turn.has_reached(self.deadline);
        if is_over { Poll::Ready(reply) } else { Poll::Pending }
    }
}
