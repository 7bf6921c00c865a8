//! Whether a node that listens is a relay.
//!
//! Most laptops are behind a router that lets nobody in, and a node cannot see that from inside. So
//! it is a leaf until somebody has called it, and asks each provider that it visits to do so.

use std::time::Duration;

use super::admission::Members;
use super::peer::{Errand, Kind};
use crate::limits::PROOF_OF_REACH_LASTS;
use crate::{Config, Event, Machine, PeerId, Reach, Role, Target};

/// A lite node's listening socket.
pub(crate) struct Listener {
    port: u16,
    /// The outside port that the router forwards to it.
    mapped: Option<u16>,
    max_members: usize,
    /// When it will have gone too long without a caller.
    lapses: Duration,
}

impl Listener {
    pub fn new(config: &Config, now: Duration) -> Option<Self> {
        let Role::Listener { port } = config.role else { return None };
        Some(Self {
            port,
            mapped: None,
            max_members: Members::relay_places(config),
            lapses: now + PROOF_OF_REACH_LASTS,
        })
    }

    pub fn deadline(&self) -> Duration {
        self.lapses
    }
}

impl Machine {
    /// What a `Hello` says of this node's port.
    pub(crate) fn reach(&self, target: Target, errand: Errand) -> Reach {
        let Some(listener) = &self.listener else { return Reach::Closed };
        let port = listener.mapped.unwrap_or(listener.port);
        match (&self.host, target) {
            _ if errand == Errand::Call => Reach::Closed,
            (Some(_), _) => Reach::Relays(port),
            (None, Target::Provider(_)) if errand.joins() => Reach::Listens(port),
            (None, _) => Reach::Closed,
        }
    }

    pub(crate) fn on_mapped(&mut self, port: Option<u16>) {
        let Some(listener) = &mut self.listener else { return };
        if std::mem::replace(&mut listener.mapped, port) != port {
            self.doubt_reach();
            self.dialler.ask_to_be_called();
        }
    }

    /// A node of this network has called, which proves that others can.
    pub(crate) fn on_reached(&mut self) {
        let Some(listener) = &mut self.listener else { return };
        listener.lapses = self.out.now + PROOF_OF_REACH_LASTS;
        if self.host.is_none() {
            self.host = Some(Members::of_relay(listener.max_members));
            self.on_role_changed();
            for provider in self.check.roster.ids() {
                if self.check.roster[provider].unresolved_since.is_none() {
                    self.on_statement_resolved(provider);
                }
            }
        }
    }

    /// Goes back to being a leaf, because the node may be on another line by now.
    pub(crate) fn doubt_reach(&mut self) {
        let Some(listener) = &mut self.listener else { return };
        listener.lapses = self.out.now + PROOF_OF_REACH_LASTS;
        if self.host.is_some() {
            let callers = self.peers.iter().filter(|(_, peer)| peer.dialled.is_none());
            for id in callers.map(|(id, _)| *id).collect::<Vec<_>>() {
                self.close(id);
            }
            self.host = None;
            self.on_role_changed();
        }
    }

    fn on_role_changed(&mut self) {
        self.out.event(Event::Relaying(self.host.is_some()));
        self.alarms.feeds.ring();
    }

    pub(crate) fn tend_reach(&mut self) {
        let Some(&Listener { lapses, .. }) = self.listener.as_ref() else { return };
        if self.out.now >= lapses {
            if self.admitted(Kind::Leaf) + self.admitted(Kind::Relay) > 0 {
                self.on_reached();
            } else {
                self.doubt_reach();
                self.dialler.ask_to_be_called();
            }
        }
        self.rejoin();
    }

    /// A host gives a leaf's place or a relay's for as long as the connection lasts, so the node
    /// dials again wherever it has the wrong one.
    fn rejoin(&mut self) {
        let relays = self.host.is_some();
        let misplaced = self.peers.chosen().filter(|(_, p)| p.is_member() && p.as_relay != relays);
        let misplaced: Vec<(PeerId, Target, Errand)> =
            misplaced.filter_map(|(id, peer)| Some((id, peer.dialled?, peer.errand))).collect();
        for (id, target, errand) in misplaced {
            self.close(id);
            self.visit(target, errand);
        }
    }
}
