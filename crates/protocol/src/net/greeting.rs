//! The first two messages of a connection, and who is admitted.

use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;

use super::admission::{Applicant, Members};
use super::peer::{Errand, Kind, Phase};
use crate::limits::{
    FRESH_BLOCKS, KEPT_PROVIDERS, MAX_REFERRALS, OUTBOUND_RELAYS, RESCUE_RELAYS, VISIT_LINGER,
};
use crate::{
    Admission, Event, Feed, Hello, Machine, Message, Origin, PeerId, Reach, Shares, Target,
    VERSION, Welcome,
};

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
            needy: join && self.dialler.is_needy(&self.peers),
            provider: self.signer.as_ref().map(|signer| signer.id),
        }
    }

    /// Zero on a leaf.
    pub(crate) fn max_members(&self) -> usize {
        self.host.as_ref().map_or(0, Members::places)
    }

    /// How many inbound members are of this kind.
    pub(crate) fn admitted(&self, kind: Kind) -> usize {
        self.host.as_ref().map_or(0, |members| members.count(kind))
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
        let admission = match address.filter(|_| hello.join) {
            Some(address) => self.admit(id, kind, address, hello.needy),
            None => Admission::Visitor,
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
            self.peers.update(id, |peer| peer.phase = Phase::Visitor);
        } else {
            self.visitors.forget(id);
            self.make_member(id);
        }
        match (hello.provider, hello.reach, address.filter(|_| self.signer.is_some())) {
            (Some(provider), ..) if hello.join => self.dialler.on_invitation(provider),
            (None, Reach::Relays(_), Some(address)) => self.directory.on_relay(address),
            (None, Reach::Listens(port), Some(from)) => {
                self.directory.on_listener((from.ip(), port).into());
            }
            _ => {}
        }
    }

    fn admit(&mut self, id: PeerId, kind: Kind, address: SocketAddr, needy: bool) -> Admission {
        let is_avoided = self.signer.is_none()
            && kind == Kind::Relay
            && self.dialler.book.avoids(&self.peers, address);
        let Some(members) = self.host.as_mut().filter(|_| !is_avoided) else {
            return Admission::Visitor;
        };
        let (admission, displaced) =
            members.admit(&Applicant { id, kind, ip: address.ip(), needy });
        displaced.into_iter().for_each(|member| self.close(member));
        admission
    }

    fn referrals(&mut self, asker: Kind, address: Option<SocketAddr>) -> Vec<SocketAddr> {
        if self.signer.is_some() {
            return self.directory.refer(&mut self.out.rng, asker, address);
        }
        let relays =
            self.peers.values().filter(|peer| peer.is_member() && peer.kind == Kind::Relay);
        let others = relays.filter_map(|peer| peer.address).filter(|other| Some(*other) != address);
        let mut others: Vec<SocketAddr> = others.collect();
        others.shuffle(&mut self.out.rng);
        let mut turns = Shares::default();
        others.into_iter().for_each(|other| _ = turns.push(Origin::of(other.ip()), 1, other));
        std::iter::from_fn(|| turns.pop(|_| true)).take(MAX_REFERRALS).collect()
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
        self.dialler.book.learn(addresses);
        if self.peers[&id].errand == Errand::Fetch {
            self.dialler.fetch_from(addresses);
        }
    }

    fn on_welcome(&mut self, id: PeerId, welcome: Welcome) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let (nonce, provider, errand) = (peer.nonce.take(), peer.provider(), peer.errand);
        peer.other_roster = welcome.roster_number != self.rules.roster_number;
        peer.phase = Phase::Visitor;
        peer.last_message_at = self.out.now;
        if errand == Errand::Probe {
            return self.close(id);
        }
        self.dialler.book.learn(&welcome.referrals);
        let admitted = welcome.admission != Admission::Visitor;
        if admitted && self.wants_to_stay(id, welcome.admission) {
            self.make_member(id);
        } else if errand == Errand::Rescue {
            self.enlist_visited(id);
            // A provider must hear of a branch before it can dissent from it.
            self.out.send(id, self.tip_message(self.check.shown()));
            self.out.send(id, Message::Subscribe(Feed::Nothing));
            // It may have no more copies to give.
            self.dialler
                .fetch_from(&welcome.referrals[..welcome.referrals.len().min(RESCUE_RELAYS)]);
        } else if errand == Errand::Fetch {
            self.enlist_visited(id);
        }
        let linger = if errand == Errand::Call { VISIT_LINGER } else { Duration::ZERO };
        self.peers.keep_until(id, self.out.now + linger);
        if let Some(provider) = provider.filter(|_| errand == Errand::Fetch) {
            self.dialler.on_visit_served(provider);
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
        let (relays, providers) =
            (self.peers.outbound(Kind::Relay), self.peers.outbound(Kind::Provider));
        let Some(provider) = peer.provider() else {
            let replaces = peer.load.replaces.is_some_and(|old| self.peers.contains(&old));
            return peer.errand == Errand::Join && (relays < OUTBOUND_RELAYS || replaces);
        };
        if matches!(peer.errand, Errand::Call | Errand::Fetch)
            || self.peers.member_provider(provider).is_some()
        {
            return false;
        }
        let alone = self.dialler.book.is_empty() && relays + providers < OUTBOUND_RELAYS;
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
