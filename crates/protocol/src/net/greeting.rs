//! The first two messages of a connection, and who is admitted.

use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;

use super::address::canonical;
use super::admission::{Applicant, Members, Seat};
use super::dialler::Outcome;
use super::peer::{Errand, Kind, Phase};
use super::reach::{Report, Reporter, Via};
use super::upload::Uploader;
use crate::limits::{
    FRESH_BLOCKS, KEPT_PROVIDERS, MAX_LISTED_RANGES, MAX_REFERRALS, PUNCHED_RELAYS, RESCUE_RELAYS,
    VISIT_LINGER,
};
use crate::{
    Admission, Event, Feed, Ground, Hello, Machine, Message, NodeKey, Origin, PeerId, Reach,
    Shares, Target, Transport, VERSION, Welcome,
};

impl Machine {
    pub(crate) fn hello(&mut self, target: Target, errand: Errand) -> Hello {
        let join = errand.joins();
        let asks_nonce = join && matches!(target, Target::Provider(_));
        Hello {
            version: VERSION,
            network: self.rules.network,
            nonce: asks_nonce.then(|| self.out.rng.random()),
            join,
            needy: self.dialler.neediness(&self.peers).filter(|_| join),
            provider: self.signer.as_ref().map(|signer| signer.id),
            // The rest is filled in once the dial succeeds, when the node knows more of its router.
            ..Hello::default()
        }
    }

    /// Zero on a leaf.
    pub(crate) fn max_members(&self) -> usize {
        self.host.as_ref().map_or(0, Members::places)
    }

    pub(crate) fn on_greeting(&mut self, id: PeerId, message: Message) {
        match (message, self.peers[&id].dialled) {
            (message, _) if self.nonces.is_holding(id) => {
                if !self.nonces.queue(id, message) {
                    self.close(id);
                }
            }
            (Message::Hello(hello), None) => self.on_hello(id, hello),
            (Message::Welcome(welcome), Some(_)) => self.on_welcome(id, *welcome),
            (Message::WrongVersion { speaks }, Some(Target::Provider(provider))) => {
                if speaks > VERSION {
                    self.check.on_newer_version();
                    self.out.event(Event::NewerWire(provider));
                }
                self.close(id);
            }
            _ => self.expel(id),
        }
    }

    fn on_hello(&mut self, id: PeerId, hello: Box<Hello>) {
        if hello.version != VERSION {
            self.out.send(id, Message::WrongVersion { speaks: VERSION });
            return self.close(id);
        }
        if hello.network != self.rules.network {
            return self.close(id);
        }
        let peer = &self.peers[&id];
        self.door.on_hello(id, peer.origin, peer.is_quic());
        match hello.nonce.is_some() && self.signer.is_some() {
            true => {
                self.door.on_nonce(id);
                self.nonces.hold(self.out.now, id, hello)
            }
            false => self.welcome(id, &hello, Duration::ZERO),
        }
    }

    pub(super) fn welcome(&mut self, id: PeerId, hello: &Hello, held: Duration) {
        let peer = &self.peers[&id];
        let Some(seen) = peer.remote() else { return };
        if !peer.is_quic() {
            self.reach.on_called(self.out.now, seen.ip());
            self.follow_reach();
        }
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.roster_number = hello.roster_number;
        peer.asked_to_join = hello.join;
        // Providers keep places for each other, so the claim needs a key. Its number may be of another roster.
        let is_listed = |key: NodeKey| self.rules.roster.iter().any(|own| *own.as_bytes() == key.0);
        if hello.provider.is_some() && (self.signer.is_none() || peer.key().is_some_and(is_listed))
        {
            peer.kind = Kind::Provider;
        } else {
            peer.take_profile(hello.profile);
        }
        let (kind, is_dialable) = (peer.kind, peer.reach.is_dialable());
        let listens_at = hello.profile.port.map(|port| SocketAddr::new(seen.ip(), port));
        let admission =
            if hello.join { self.admit(id, seen, hello.needy) } else { Admission::Visitor };
        let fresh = hello.nonce.and_then(|nonce| self.sign(|it, cx| it.sign_nonce(cx, nonce))?);
        let wants_referrals = hello.join && kind != Kind::Provider;
        let referrals =
            match wants_referrals && (self.signer.is_some() || admission == Admission::Visitor) {
                true => self.referrals(id),
                false => Vec::new(),
            };
        let roster_number = self.rules.roster_number;
        let is_probed = self.signer.is_none() && hello.provider.is_some();
        let runs = is_probed.then(|| self.stocker.held().limited(MAX_LISTED_RANGES));
        let held_ms = held.as_millis() as u32;
        let also_at = self.reach.other_address(seen.ip());
        let welcome =
            Welcome { roster_number, admission, fresh, referrals, seen, runs, held_ms, also_at };
        self.out.send(id, Message::Welcome(Box::new(welcome)));

        if admission == Admission::Visitor {
            self.peers.update(id, |peer| peer.phase = Phase::Visitor);
            if hello.nonce.is_some() && hello.join && self.tell_unfollowed(id) {
                self.out.send(id, self.tip_message(&self.target));
            }
            // The evidence is large, so a provider leaves it to the relays once there are enough.
            if hello.nonce.is_some() && !self.knows_many_relays() {
                self.announce_false_proof(id);
            }
        } else {
            self.door.forget(id);
            self.make_member(id);
        }
        match (hello.provider, listens_at.filter(|_| self.signer.is_some())) {
            (Some(provider), _) if hello.join => self.dialler.on_invitation(provider),
            (None, Some(address)) if is_dialable => self.directory.on_relay(address),
            (None, Some(address)) => self.directory.on_listener(address),
            _ => {}
        }
    }

    fn admit(&mut self, id: PeerId, from: SocketAddr, needy: Option<u8>) -> Admission {
        let peer = &self.peers[&id];
        // A provider has too many connections to search, and lite nodes show it no key.
        let twin =
            peer.key().filter(|_| self.signer.is_none()).and_then(|key| self.peers.linked_to(key));
        let is_avoided = self.signer.is_none()
            && peer.kind == Kind::Relay
            && twin.is_none()
            && peer.address.is_some_and(|address| self.dialler.book.avoids(&self.peers, address));
        let is_dialled = twin.is_some_and(|twin| self.peers[&twin].dialled.is_some());
        if is_avoided || is_dialled {
            return Admission::Visitor;
        }
        let seat = self.seat_for(id, needy.is_some());
        // A new member takes the new blocks too, and a slow swarm's members come and go.
        let takes_blocks = seat != Seat::Provider;
        if takes_blocks && !self.serve(Uploader::has_copy_for_member) {
            return Admission::Visitor;
        }
        // A member that calls again has lost its connection, perhaps with its old address.
        twin.into_iter().for_each(|twin| self.close(twin));
        let Some(members) = &mut self.host else { return Admission::Visitor };
        let (admission, displaced) = members.admit(&Applicant { id, seat, ip: from.ip(), needy });
        displaced.into_iter().for_each(|member| self.unseat(member));
        if takes_blocks && admission != Admission::Visitor {
            self.serve(Uploader::on_admitted);
        }
        admission
    }

    pub(super) fn seat_for(&self, id: PeerId, is_needy: bool) -> Seat {
        let (peer, is_provider) = (&self.peers[&id], self.signer.is_some());
        let is_scarce = is_provider || self.reach.profile().reach.is_dialable();
        match peer.kind {
            Kind::Provider | Kind::Source => Seat::Provider,
            Kind::Relay if peer.reach.is_dialable() || !is_scarce => Seat::Relay,
            Kind::Relay if is_provider => Seat::Guest,
            _ if peer.reach == Reach::Punched && is_scarce && !is_provider && !is_needy => {
                Seat::Guest
            }
            Kind::Relay | Kind::Leaf => Seat::Leaf,
        }
    }

    fn referrals(&mut self, id: PeerId) -> Vec<SocketAddr> {
        let asker = &self.peers[&id];
        let is_usable = |address| Some(address) != asker.address && asker.can_use(address);
        if self.signer.is_some() {
            return self.directory.refer(&mut self.out.rng, asker.kind, is_usable);
        }
        let relays =
            self.peers.values().filter(|peer| peer.is_member() && peer.kind == Kind::Relay);
        let others = relays.filter_map(|peer| peer.dialable_at()).filter(|it| is_usable(*it));
        let mut others: Vec<SocketAddr> = others.collect();
        others.shuffle(&mut self.out.rng);
        let mut turns = Shares::default();
        others.into_iter().for_each(|other| _ = turns.push(Origin::of(other.ip()), 1, other));
        std::iter::from_fn(|| turns.pop(|_| true)).take(MAX_REFERRALS).collect()
    }

    pub(crate) fn on_get_peers(&mut self, id: PeerId) {
        let referrals = self.referrals(id);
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
        self.settle_dial(id, Outcome::Served);
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let (nonce, provider, errand) = (peer.nonce.take(), peer.provider(), peer.errand);
        // The provider's wait for its full node must not make all its later statements seem older.
        let held = Duration::from_millis(welcome.held_ms.into());
        let nonce = nonce.map(|(nonce, asked_at)| (nonce, self.out.now.min(asked_at + held)));
        peer.roster_number = welcome.roster_number;
        peer.also_at = welcome.also_at.filter(|&other| {
            let is_dialled_otherwise =
                matches!(peer.dialled, Some(Target::Relay(at)) if at.is_ipv4() != other.is_ipv4());
            is_dialled_otherwise && self.dialler.book.may_dial(other)
        });
        peer.phase = Phase::Visitor;
        peer.last_message_at = self.out.now;
        if errand == Errand::Probe {
            let holdings = peer.address.zip(welcome.runs);
            self.close(id);
            return holdings
                .into_iter()
                .for_each(|(at, runs)| self.directory.on_holdings(at, &runs));
        }
        self.dialler.book.learn(&welcome.referrals);
        if self.sendings.has_udp && provider.is_some_and(|it| self.sendings.needs_dial(it)) {
            self.dialler.on_late_referrals(&welcome.referrals);
        }
        self.take_report(id, welcome.seen);
        let admitted = welcome.admission != Admission::Visitor;
        let stays = admitted && self.wants_to_stay(id, welcome.admission);
        if stays {
            self.dialler.on_joined(&self.peers[&id]);
            if let Some(Target::Relay(address)) = self.peers[&id].dialled {
                self.dialler.book.remember(address);
                self.out.event(Event::KnownRelays(self.dialler.book.known().into()));
            }
            self.make_member(id);
        } else if errand == Errand::Join {
            self.dialler.on_turned_away(&self.peers[&id]);
            if self.downloads.supplier(id).is_some() {
                self.peers.update(id, |peer| peer.errand = Errand::Fetch);
            }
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
            // The node's own relays may have none of the old history that this host is visited for.
            if self.needs_of_history()[0].is_none() {
                self.downloads.put_on_standby(self.out.now, id);
            }
        }
        // A relay that has no place for this node can still introduce it to another.
        let may_introduce = !admitted
            && provider.is_none()
            && self.peers.get(&id).is_some_and(|peer| peer.said.reach == Reach::Punched);
        // A wallet that has been paid meanwhile asks every provider for the proof.
        let signed = welcome.fresh.as_ref().filter(|_| provider.is_some());
        let may_be_asked = signed
            .is_some_and(|it| it.claim.block.height > self.replay.tip.height())
            || matches!(errand, Errand::Call | Errand::Lookup(_));
        // The headers that it lacks follow its answer.
        let has_more = signed
            .is_some_and(|it| it.claim.dissents.iter().any(|it| it.ground == Ground::Lacking));
        let lingers = may_be_asked || may_introduce || has_more;
        let linger = if lingers { VISIT_LINGER } else { Duration::ZERO };
        self.peers.keep_until(id, self.out.now + linger);
        if let Some(provider) =
            provider.filter(|_| matches!(errand, Errand::Fetch | Errand::Lookup(_)))
        {
            self.dialler.on_visit_served(self.out.now, provider);
        }
        if let Some(provider) =
            provider.filter(|_| welcome.roster_number > self.rules.roster_number)
        {
            self.out.event(Event::NewerRoster(provider));
        }
        if let (Some(provider), Some(nonce), Some(fresh)) = (provider, nonce, welcome.fresh) {
            self.on_fresh_statement(id, provider, nonce, fresh);
        }
    }

    fn take_report(&mut self, id: PeerId, seen: SocketAddr) {
        let (peer, seen) = (&self.peers[&id], canonical(seen));
        let by = match (peer.provider(), peer.address) {
            _ if self.signer.is_some() => return,
            // A host may speak only for the IP version that it was reached over.
            _ if peer.remote().is_some_and(|remote| remote.is_ipv6() != seen.is_ipv6()) => return,
            (Some(provider), _) => Reporter::Provider(provider),
            (None, Some(address)) => Reporter::Relay(Origin::of(address.ip())),
            (None, None) => return,
        };
        let via = Via::Link(peer.link.map_or(Transport::Tcp, |link| link.transport));
        self.reach.on_report(Report { by, via, seen });
    }

    /// A host that is only visited supplies blocks too. A node that is far behind leaves the newest
    /// blocks to the swarm, which has them by then.
    fn enlist_visited(&mut self, id: PeerId) {
        let ceiling = self.is_far_behind().then(|| self.expected_height() - FRESH_BLOCKS);
        self.enlist(id);
        self.downloads.supplier_mut(id).into_iter().for_each(|supplier| supplier.ceiling = ceiling);
    }

    fn wants_to_stay(&self, id: PeerId, admission: Admission) -> bool {
        let peer = &self.peers[&id];
        let (relays, providers) =
            (self.peers.outbound(Kind::Relay), self.peers.outbound(Kind::Provider));
        let Some(provider) = peer.provider() else {
            if peer.lineage.is_some() {
                return self.peers.punched() < PUNCHED_RELAYS;
            }
            let replaces =
                self.balancer.replaced_by(id).is_some_and(|old| self.peers.contains(&old));
            let has_room = relays < self.peers.wanted_relays()
                || self.dialler.lacks_host(&self.peers) && peer.takes_ipv4();
            return peer.errand == Errand::Join && (has_room || replaces);
        };
        if matches!(peer.errand, Errand::Call | Errand::Fetch | Errand::Lookup(_))
            || self.peers.member_provider(provider).is_some()
        {
            return false;
        }
        let alone = self.dialler.book.is_empty() && relays + providers < self.peers.wanted_relays();
        let wanted = peer.errand != Errand::Join || admission == Admission::Needed;
        self.signer.is_some()
            || self.check.roster[provider].blamed.is_none()
                && (wanted || alone || providers < KEPT_PROVIDERS)
    }

    fn make_member(&mut self, id: PeerId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.phase = Phase::Member;
        let relays = peer.kind == Kind::Relay;
        self.out.event(Event::PeerUp {
            peer: id,
            dialled: peer.dialled,
            also_at: peer.also_at,
            relays,
            reach: peer.reach,
        });
        let is_rescue = peer.errand == Errand::Rescue;
        if peer.supplies() {
            self.feeds.on_peers_changed();
            self.enlist(id);
        }
        if self.host.is_some() || is_rescue {
            self.introduce(id);
        } else if self.passes_headers_on() {
            self.tell_unfollowed(id);
            self.out.send(id, self.tip_message(self.check.shown()));
        }
        self.announce_false_proof(id);
        self.balancer.on_members_changed();
        self.balancer.replaced_by(id).into_iter().for_each(|old| self.close(old));
    }
}
