//! The first two messages of a connection, and who is admitted.

use std::net::SocketAddr;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::address::subscriber;
use super::peer::{Errand, Kind, Peer, Phase};
use crate::limits::{
    FRESH_BLOCKS, KEPT_PROVIDERS, MAX_REFERRALS, MEMBERS_PER_ADDRESS, NEEDED_BELOW,
    OUTBOUND_RELAYS, PROVIDER_MEMBERS, RELAY_MEMBERS, RESCUE_RELAYS, UPLOAD_PER_PEER, VISIT_LINGER,
    VISITOR_IDLE,
};
use crate::{
    Admission, Config, Event, Feed, Hello, Machine, Message, PeerId, Reach, Role, Target, VERSION,
    Welcome,
};

/// The part of a relay or a provider that takes others in.
pub(crate) struct Host {
    max_members: usize,
    /// Its inbound members. A provider may have thousands of visitors beside them.
    members: Vec<PeerId>,
}

impl Host {
    pub fn new(max_members: usize) -> Self {
        Self { max_members, members: Vec::new() }
    }

    /// How many members a node admits.
    pub fn places(config: &Config) -> usize {
        let by_uplink = (config.upload_rate / UPLOAD_PER_PEER) as usize;
        config.max_inbound.unwrap_or(match config.role {
            Role::Provider { .. } => PROVIDER_MEMBERS,
            _ => by_uplink.clamp(*RELAY_MEMBERS.start(), *RELAY_MEMBERS.end()),
        })
    }
}

impl Machine {
    pub(crate) fn hello(&mut self, target: Target, errand: Errand) -> Hello {
        let join = errand.joins();
        let asks_nonce = join && matches!(target, Target::Provider(_));
        Hello {
            version: VERSION,
            network: self.rules.network,
            roster_number: self.rules.roster_number,
            nonce: asks_nonce.then(|| self.out.rng.random()),
            join,
            // Said once the dial succeeds.
            reach: Reach::Closed,
            needy: join && self.is_needy(),
            provider: self.signer.as_ref().map(|signer| signer.id),
        }
    }

    /// Zero on a leaf.
    pub(crate) fn max_members(&self) -> usize {
        self.host.as_ref().map_or(0, |host| host.max_members)
    }

    /// Inbound members of one kind, oldest first.
    pub(crate) fn admitted(&self, kind: Kind) -> impl Iterator<Item = (PeerId, &Peer)> {
        let members = self.host.iter().flat_map(|host| &host.members);
        let members = members.filter_map(|id| Some((*id, self.peers.get(id)?.as_ref())));
        members.filter(move |(_, peer)| peer.kind == kind)
    }

    pub(crate) fn on_greeting(&mut self, id: PeerId, message: Message) {
        match (message, self.peers[&id].dialled) {
            (Message::Hello(hello), None) => self.on_hello(id, &hello),
            (Message::Welcome(welcome), Some(_)) => self.on_welcome(id, *welcome),
            (Message::WrongVersion { speaks }, Some(Target::Provider(_))) => {
                if speaks > VERSION {
                    self.check.on_newer_version();
                }
                self.close(id);
            }
            _ => self.expel(id),
        }
    }

    fn on_hello(&mut self, id: PeerId, hello: &Hello) {
        if hello.version != VERSION {
            self.out.send(id, Message::WrongVersion { speaks: VERSION });
            return self.close(id);
        }
        if hello.network != self.rules.network {
            return self.close(id);
        }
        self.on_reached();
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.other_roster = hello.roster_number != self.rules.roster_number;
        peer.ration.wants_new = hello.join;
        match (hello.provider, hello.reach) {
            (Some(_), _) => peer.kind = Kind::Provider,
            (None, Reach::Relays(port)) => {
                peer.kind = Kind::Relay;
                peer.address.iter_mut().for_each(|address| address.set_port(port));
            }
            (None, Reach::Closed | Reach::Listens(_)) => {}
        }
        let (kind, address) = (peer.kind, peer.address);
        let admission = match self.signer {
            _ if !hello.join || self.is_crowded_by(address) => Admission::Visitor,
            Some(_) => self.admit_to_provider(kind),
            None => self.admit_to_relay(kind, address, hello.needy),
        };
        let fresh = hello.nonce.and_then(|nonce| self.sign_nonce(nonce));
        let wants_referrals = hello.join && kind != Kind::Provider;
        let referrals =
            match wants_referrals && (self.signer.is_some() || admission == Admission::Visitor) {
                true => self.referrals(kind, address),
                false => Vec::new(),
            };
        let welcome =
            Welcome { roster_number: self.rules.roster_number, admission, fresh, referrals };
        self.out.send(id, Message::Welcome(Box::new(welcome)));

        if admission == Admission::Visitor {
            self.peers.entry(id).and_modify(|peer| peer.phase = Phase::Visitor);
            self.alarms.connections.set(self.out.now + VISITOR_IDLE);
        } else if let Some(host) = &mut self.host {
            host.members.retain(|member| self.peers.contains_key(member));
            host.members.push(id);
            self.make_member(id);
        }
        match (hello.provider, hello.reach, address) {
            (Some(provider), ..) if hello.join => self.on_invitation(provider),
            (None, Reach::Relays(_), Some(address)) => self.on_relay_seen(address),
            (None, Reach::Listens(port), Some(from)) => self.call_back((from.ip(), port).into()),
            _ => {}
        }
    }

    /// Whether one subscriber has its share of the places already.
    fn is_crowded_by(&self, address: Option<SocketAddr>) -> bool {
        let Some(ip) = address.and_then(|address| subscriber(address.ip())) else {
            return false;
        };
        let members = [Kind::Leaf, Kind::Relay, Kind::Provider].map(|kind| self.admitted(kind));
        let same = members
            .into_iter()
            .flatten()
            .filter(|(_, peer)| peer.address.is_some_and(|a| subscriber(a.ip()) == Some(ip)));
        same.count() >= MEMBERS_PER_ADDRESS
    }

    /// Relays come first, because each passes a block on.
    fn admit_to_provider(&mut self, kind: Kind) -> Admission {
        let max = self.max_members();
        let relays = self.admitted(Kind::Relay).count();
        let members = relays + self.admitted(Kind::Leaf).count();
        match kind {
            // They take no blocks, so they need no place among the members.
            Kind::Provider if self.admitted(kind).count() < 2 * self.check.roster.len() => {
                Admission::Admitted
            }
            Kind::Relay if relays < max => {
                let leaf = self.admitted(Kind::Leaf).next().map(|(id, _)| id);
                leaf.filter(|_| members >= max).into_iter().for_each(|leaf| self.close(leaf));
                if relays < NEEDED_BELOW { Admission::Needed } else { Admission::Admitted }
            }
            Kind::Leaf if members < max.min(NEEDED_BELOW) => Admission::Needed,
            Kind::Leaf if members < max => Admission::Admitted,
            _ => Admission::Visitor,
        }
    }

    /// A third of the places is kept for relays, whose links hold the swarm together.
    fn admit_to_relay(&self, kind: Kind, address: Option<SocketAddr>, needy: bool) -> Admission {
        let max = self.max_members();
        let places = match kind {
            Kind::Relay if address.is_some_and(|address| self.avoids(address)) => 0,
            Kind::Relay => max / 3,
            Kind::Leaf => max - max / 3,
            Kind::Provider | Kind::Source => 0,
        };
        match self.admitted(kind).count() < if needy { 2 * places } else { places } {
            true => Admission::Admitted,
            false => Admission::Visitor,
        }
    }

    fn referrals(&mut self, asker: Kind, address: Option<SocketAddr>) -> Vec<SocketAddr> {
        if self.signer.is_some() {
            return self.directory.refer(&mut self.out, asker, address);
        }
        let relays =
            self.peers.values().filter(|peer| peer.is_member() && peer.kind == Kind::Relay);
        let others = relays.filter_map(|peer| peer.address).filter(|other| Some(*other) != address);
        others.choose_multiple(&mut self.out.rng, MAX_REFERRALS)
    }

    pub(crate) fn on_get_peers(&mut self, id: PeerId) {
        let (kind, address) = (self.peers[&id].kind, self.peers[&id].address);
        let referrals = self.referrals(kind, address);
        self.send_reply(id, Message::Peers(referrals));
    }

    pub(crate) fn on_peers(&mut self, id: PeerId, addresses: &[SocketAddr]) {
        let asked = self.peers.get_mut(&id).is_some_and(|p| std::mem::take(&mut p.asked_for_peers));
        if !asked {
            return self.expel(id);
        }
        self.learn_addresses(addresses);
        if self.peers[&id].errand == Errand::Fetch {
            self.fetch_from(addresses);
        }
    }

    fn on_welcome(&mut self, id: PeerId, welcome: Welcome) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let (nonce, provider, errand) = (peer.nonce.take(), peer.provider(), peer.errand);
        peer.other_roster = welcome.roster_number != self.rules.roster_number;
        peer.phase = Phase::Visitor;
        peer.last_message_at = self.out.now;
        peer.expires = self.out.now;
        if matches!(errand, Errand::Check | Errand::CallBack) {
            return self.close(id);
        }
        self.alarms.connections.ring();
        self.learn_addresses(&welcome.referrals);
        let admitted = welcome.admission != Admission::Visitor;
        if admitted && self.wants_to_stay(id, welcome.admission) {
            self.make_member(id);
        } else if errand == Errand::Rescue {
            self.enlist_visited(id);
            // A provider must hear of a branch before it can dissent from it.
            self.out.send(id, self.tip_message(self.check.shown()));
            self.out.send(id, Message::Subscribe(Feed::Nothing));
            // It may have no more copies to give.
            self.fetch_from(&welcome.referrals[..welcome.referrals.len().min(RESCUE_RELAYS)]);
        } else if errand == Errand::Fetch {
            self.enlist_visited(id);
        } else if errand == Errand::Call {
            self.peers.entry(id).and_modify(|peer| peer.expires += VISIT_LINGER);
        }
        if let (Some(provider), Some(nonce), Some(fresh)) = (provider, nonce, welcome.fresh) {
            self.on_fresh_statement(id, provider, nonce, fresh);
        }
    }

    /// A host that is only visited supplies blocks too. A node that is far behind leaves the newest
    /// blocks to the swarm, which has them by then.
    fn enlist_visited(&mut self, id: PeerId) {
        let ceiling = self.is_far_behind().then(|| self.target.height() - FRESH_BLOCKS);
        self.enlist(id);
        self.downloads.supplier_mut(id).into_iter().for_each(|supplier| supplier.ceiling = ceiling);
    }

    fn wants_to_stay(&self, id: PeerId, admission: Admission) -> bool {
        let peer = &self.peers[&id];
        let (relays, providers) = (self.outbound(Kind::Relay), self.outbound(Kind::Provider));
        let Some(provider) = peer.provider() else {
            let replaces = peer.load.replaces.is_some_and(|old| self.peers.contains_key(&old));
            return peer.errand == Errand::Join && (relays < OUTBOUND_RELAYS || replaces);
        };
        if matches!(peer.errand, Errand::Call | Errand::Fetch)
            || self.member_provider(provider).is_some()
        {
            return false;
        }
        let alone = !self.dialler.knows_relays() && relays + providers < OUTBOUND_RELAYS;
        let wanted = peer.errand != Errand::Join || admission == Admission::Needed;
        self.signer.is_some()
            || self.check.roster[provider].blamed.is_none()
                && (wanted || alone || providers < KEPT_PROVIDERS)
    }

    fn make_member(&mut self, id: PeerId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.phase = Phase::Member;
        let relays = peer.kind == Kind::Relay;
        self.out.event(Event::PeerUp { peer: id, dialled: peer.dialled, relays });
        let is_rescue = peer.errand == Errand::Rescue;
        if peer.supplies() {
            self.alarms.feeds.ring();
            self.enlist(id);
        }
        if self.host.is_some() || is_rescue {
            self.introduce(id);
        }
        self.on_members_changed();
        self.peers[&id].load.replaces.into_iter().for_each(|old| self.close(old));
    }
}
