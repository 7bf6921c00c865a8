//! Leaves a server's lasting peers out of a fleet's scale, since a larger fleet has no more of them.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use kestrel_protocol::{Event, Input, Link, Machine, Output, PeerId};

use crate::line::Front;

pub struct Members {
    /// The upload cap of the real line, until the machine has been given it.
    cap: Option<u64>,
    front: Front,
    /// Each connection's address, and whether it is a lasting one.
    links: BTreeMap<PeerId, (SocketAddr, bool)>,
}

impl Members {
    pub fn new((cap, front): (u64, Front)) -> Self {
        Self { cap: Some(cap), front, links: BTreeMap::new() }
    }

    pub fn on_input(&mut self, machine: &mut Machine, input: &Input) {
        self.cap.take().into_iter().for_each(|cap| machine.raise_upload_cap(cap));
        match *input {
            Input::Secured { peer, link: Link { address, .. } } => {
                let address = SocketAddr::new(address.ip().to_canonical(), address.port());
                self.links.insert(peer, (address, false));
            }
            Input::Closed { peer, .. } => self.forget(peer),
            _ => {}
        }
    }

    pub fn on_output(&mut self, output: &Output) {
        match *output {
            Output::Event(Event::PeerUp { peer, .. }) => {
                self.links.entry(peer).and_modify(|(_, is_lasting)| *is_lasting = true);
                self.tell_front();
            }
            Output::Close { peer } => self.forget(peer),
            _ => {}
        }
    }

    fn forget(&mut self, peer: PeerId) {
        if self.links.remove(&peer).is_some_and(|(_, is_lasting)| is_lasting) {
            self.tell_front();
        }
    }

    fn tell_front(&self) {
        let lasting = self.links.values().filter(|(_, is_lasting)| *is_lasting);
        self.front.set_members(lasting.map(|(address, _)| *address).collect());
    }
}
