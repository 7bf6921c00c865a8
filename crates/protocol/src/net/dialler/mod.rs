//! Whom a node dials: every provider for a moment, a few relays for good, and a provider again
//! whenever the relays fail it.

mod providers;
mod relays;
mod rescue;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;

use super::address::may_dial;
use super::peer::{Errand, Kind, Peer};
use crate::limits::{ASK_DIRECTLY, ASK_JITTER, BOOK_SIZE, RESCUE_AFTER};
use crate::outbox::Outbox;
use crate::timing::{Allowance, Backoff};
use crate::{Machine, PeerId, ProviderId, Target};

pub(crate) struct Dialler {
    dials: u64,
    /// The providers have yet to be sent the nonces of this start or wake.
    starting: bool,
    providers: Vec<Backoff>,
    source: Backoff,
    /// Addresses of relays, not tried yet.
    book: Vec<SocketAddr>,
    shunned: VecDeque<SocketAddr>,
    /// A relay refused this node or could not be reached.
    pub turned_away: bool,
    /// A block that every supplier should have by now, and when this node showed it.
    shown: Option<(u32, Duration)>,
    /// Dials for a lasting relay, by a node that has a few already.
    joins: Allowance,
    search: Backoff,
    rescue: Backoff,
    reinforce: Backoff,
    /// This node's own delays, drawn once so that a fleet does not act in step.
    ask_delay: Duration,
    rescue_delay: Duration,
}

impl Dialler {
    pub fn new(out: &mut Outbox, providers: usize) -> Self {
        Self {
            dials: 0,
            starting: true,
            providers: vec![Backoff::default(); providers],
            source: Backoff::default(),
            book: Vec::new(),
            shunned: VecDeque::new(),
            turned_away: false,
            shown: None,
            joins: Allowance::default(),
            search: Backoff::default(),
            rescue: Backoff::default(),
            reinforce: Backoff::default(),
            ask_delay: ASK_DIRECTLY + ASK_JITTER.mul_f64(out.rng.random()),
            rescue_delay: out.jitter(RESCUE_AFTER),
        }
    }

    pub fn next_id(&mut self) -> PeerId {
        self.dials += 1;
        PeerId::dialled(self.dials)
    }

    pub fn shun(&mut self, address: SocketAddr) {
        if self.shunned.len() == BOOK_SIZE {
            self.shunned.pop_front();
        }
        self.shunned.push_back(address);
    }

    pub fn knows_relays(&self) -> bool {
        !self.book.is_empty()
    }

    pub fn on_nonce_answered(&mut self, provider: ProviderId) {
        self.providers[usize::from(provider)].succeeded();
    }
}

impl Machine {
    fn dialled(&self) -> impl Iterator<Item = (PeerId, &Peer)> {
        // Dialled connections have the even ids.
        self.peers.iter().filter(|(id, _)| id.0 % 2 == 0).map(|(id, peer)| (*id, peer.as_ref()))
    }

    pub(crate) fn outbound(&self, kind: Kind) -> usize {
        self.dialled().filter(|(_, peer)| peer.is_member() && peer.kind == kind).count()
    }

    pub(crate) fn member_provider(&self, provider: ProviderId) -> Option<PeerId> {
        let mut members = self.dialled().filter(|(_, peer)| peer.is_member());
        members.find(|(_, peer)| peer.provider() == Some(provider)).map(|(id, _)| id)
    }

    pub(crate) fn visit(&mut self, target: Target, errand: Errand) -> PeerId {
        let hello = self.hello(target, errand);
        self.dial(target, errand, Some(hello))
    }

    /// A connection for calls: one that exists, or a new visit.
    pub(crate) fn connection_to(&mut self, target: Target) -> Option<PeerId> {
        let allowed = match target {
            Target::Provider(provider) => self.check.roster.ids().contains(&provider),
            Target::Relay(address) => may_dial(address, &self.rules),
            Target::Source => false,
        };
        let open = self.dialled().filter(|(_, peer)| peer.dialled == Some(target));
        let open = open.max_by_key(|(_, peer)| peer.is_member()).map(|(id, _)| id);
        allowed.then(|| open.unwrap_or_else(|| self.visit(target, Errand::Call)))
    }

    /// After a wake. Answers to earlier nonces may be as old as the sleep, so those visits end.
    pub(crate) fn reconnect(&mut self, all_dead: bool) {
        let ended = self.peers.iter().filter(|(_, peer)| all_dead || peer.nonce.is_some());
        for id in ended.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.close(id);
        }
        let dialler = &mut self.dialler;
        (dialler.starting, dialler.turned_away) = (true, false);
        (dialler.search, dialler.rescue) = Default::default();
        dialler.providers.fill(Backoff::default());
        dialler.shown = None;
        if all_dead {
            dialler.book.clear();
        }
    }

    pub(crate) fn tend_connections(&mut self) {
        self.expire_connections();
        self.tend_providers();
        if self.signer.is_some() {
            self.tend_source();
            self.tend_directory();
        } else {
            self.drop_mute_peers();
            self.tend_reach();
            self.tend_relays();
            self.reinforce();
            self.balance();
            self.rescue();
        }
    }
}
