//! Whom a node dials: every provider for a moment, a few relays for good, and a provider again
//! whenever the relays fail it.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::address::may_dial;
use super::peer::{Errand, Kind, Peer};
use crate::limits::{
    ASK_DIRECTLY, ASK_FOR_HEADER, ASK_JITTER, BOOK_SIZE, EXTRA_SUPPLIERS, FIRST_RETRY,
    KEPT_PROVIDERS, LONGEST_RETRY, LONGEST_SEARCH, MAX_REFERRALS, MUTE_AFTER, NEEDY_BELOW,
    OUTBOUND_RELAYS, REINFORCE_EVERY, RESCUE_AFTER, SLOW_DIAL,
};
use crate::outbox::Outbox;
use crate::timing::Backoff;
use crate::{Machine, Message, PeerId, ProviderId, Target};

pub(crate) struct Dialler {
    dials: u64,
    /// The providers have yet to be sent the nonces of this start or wake.
    starting: bool,
    providers: Vec<Backoff>,
    /// One bit for each provider that was reached but was not ready to sign.
    not_ready: u64,
    /// One bit for each that is being asked anew, after a time in which none was heard.
    recalled: u64,
    source: Backoff,
    /// Addresses of relays, not tried yet.
    book: Vec<SocketAddr>,
    shunned: VecDeque<SocketAddr>,
    /// A relay refused this node or could not be reached.
    pub turned_away: bool,
    /// A block that every supplier should have by now, and when this node showed it.
    shown: Option<(u32, Duration)>,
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
            not_ready: 0,
            recalled: 0,
            providers: vec![Backoff::default(); providers],
            source: Backoff::default(),
            book: Vec::new(),
            shunned: VecDeque::new(),
            turned_away: false,
            shown: None,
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
        self.not_ready &= !(1 << provider);
        self.recalled &= !(1 << provider);
    }

    /// Drops the back-off for a silent provider, and counts its answer as awaited.
    pub fn ask_at_once(&mut self, provider: ProviderId) {
        self.providers[usize::from(provider)] = Backoff::default();
        self.recalled |= 1 << provider;
    }

    /// How many providers were reached, and have yet to be ready to sign.
    pub fn declined(&self) -> usize {
        self.not_ready.count_ones() as usize
    }

    pub fn on_nonce_declined(&mut self, provider: ProviderId) {
        self.not_ready |= 1 << provider;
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

    pub(crate) fn is_needy(&self) -> bool {
        self.dialler.turned_away && self.outbound(Kind::Relay) < NEEDY_BELOW
    }

    /// Whether this relay is a peer already, or was expelled.
    pub(crate) fn avoids(&self, address: SocketAddr) -> bool {
        let linked = |peer: &Peer| peer.is_member() || peer.errand == Errand::Join;
        self.dialler.shunned.contains(&address)
            || self.peers.values().any(|peer| peer.address == Some(address) && linked(peer))
    }

    pub(crate) fn awaits_nonces(&self) -> bool {
        self.dialler.starting
            || self.dialler.not_ready | self.dialler.recalled != 0
            || self.dialled().any(|(_, peer)| peer.nonce.is_some())
    }

    pub(crate) fn visit(&mut self, target: Target, errand: Errand) -> PeerId {
        let hello = self.hello(target, errand);
        self.dial(target, errand, Some(hello))
    }

    /// A connection for calls: one that exists, or a new visit.
    pub(crate) fn connection_to(&mut self, target: Target) -> Option<PeerId> {
        let allowed = match target {
            Target::Provider(provider) => self.roster.ids().contains(&provider),
            Target::Relay(address) => may_dial(address, &self.rules),
            Target::Source => false,
        };
        let open = self.dialled().filter(|(_, peer)| peer.dialled == Some(target));
        let open = open.max_by_key(|(_, peer)| peer.is_member()).map(|(id, _)| id);
        allowed.then(|| open.unwrap_or_else(|| self.visit(target, Errand::Call)))
    }

    pub(crate) fn learn_addresses(&mut self, addresses: &[SocketAddr]) {
        for &address in addresses.iter().take(MAX_REFERRALS) {
            if may_dial(address, &self.rules) && !self.dialler.book.contains(&address) {
                let book = &mut self.dialler.book;
                if book.len() == BOOK_SIZE {
                    book.swap_remove(self.out.rng.random_range(..BOOK_SIZE));
                }
                book.push(address);
                self.alarms.connections.ring();
            }
        }
    }

    /// A provider with a free place asks this relay to take it.
    pub(crate) fn on_invitation(&mut self, provider: ProviderId) {
        if self.signer.is_none()
            && self.roster.ids().contains(&provider)
            && self.roster[provider].blamed.is_none()
            && self.member_provider(provider).is_none()
            && self.outbound(Kind::Provider) < KEPT_PROVIDERS
            && self.out.now >= self.dialler.providers[usize::from(provider)].next
        {
            self.visit_provider(provider, Errand::Join);
        }
    }

    /// After a wake. Answers to earlier nonces may be as old as the sleep, so those visits end.
    pub(crate) fn reconnect(&mut self, all_dead: bool) {
        let ended = self.peers.iter().filter(|(_, peer)| all_dead || peer.nonce.is_some());
        for id in ended.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.close(id);
        }
        let dialler = &mut self.dialler;
        (dialler.starting, dialler.not_ready, dialler.turned_away) = (true, 0, false);
        dialler.recalled = 0;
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
            self.tend_relays();
            self.reinforce();
            self.balance();
            self.rescue();
        }
    }

    fn tend_source(&mut self) {
        if self.signer.as_ref().is_some_and(|signer| signer.source.is_none())
            && self.alarms.connections.reached(self.out.now, self.dialler.source.next)
        {
            self.dialler.source.attempt(&mut self.out, FIRST_RETRY);
            let source = self.dial(Target::Source, Errand::Join, None);
            self.signer.iter_mut().for_each(|signer| signer.source = Some(source));
        }
    }

    fn visit_provider(&mut self, provider: ProviderId, errand: Errand) {
        self.dialler.providers[usize::from(provider)].attempt(&mut self.out, LONGEST_RETRY);
        self.visit(Target::Provider(provider), errand);
    }

    /// When relays will have failed to pass on this provider's heartbeat, or its block's header.
    fn visit_due(&self, provider: ProviderId) -> Duration {
        let watch = &self.roster[provider];
        // A blamed one is asked too. It may be repaired, and the only one to know the best chain.
        if self.signer.as_ref().is_some_and(|signer| signer.id == provider) {
            return Duration::MAX;
        }
        let silent = watch.heard.map_or(Duration::ZERO, |heard| heard + self.dialler.ask_delay);
        let unproven = watch.unresolved_since.filter(|_| !watch.failed_to_prove);
        let unproven =
            unproven.map_or(Duration::MAX, |since| self.roster.owes_header(since) + ASK_FOR_HEADER);
        silent.min(unproven).max(self.dialler.providers[usize::from(provider)].next)
    }

    /// Sets the alarm for the next visit, after the providers' statements have changed.
    pub(crate) fn watch_providers(&mut self) {
        for provider in self.roster.ids() {
            self.alarms.connections.set(self.visit_due(provider).max(self.out.now + SLOW_DIAL));
        }
    }

    fn tend_providers(&mut self) {
        let starting = std::mem::take(&mut self.dialler.starting);
        let (mut visiting, mut members) = (0u64, 0u64);
        for (_, peer) in self.dialled() {
            let Some(provider) = peer.provider() else { continue };
            visiting |= u64::from(peer.nonce.is_some() || peer.headers.is_busy()) << provider;
            members |= u64::from(peer.is_member()) << provider;
        }
        let own = self.signer.as_ref().map(|signer| signer.id);
        for provider in self.roster.ids().filter(|provider| Some(*provider) != own) {
            let is_member = members >> provider & 1 == 1;
            // Providers stay connected to each other.
            let due = match own {
                Some(_) if !is_member => self.dialler.providers[usize::from(provider)].next,
                _ => self.visit_due(provider),
            };
            if starting {
                self.visit_provider(provider, Errand::Join);
            } else if visiting >> provider & 1 == 0
                && self.alarms.connections.reached(self.out.now, due)
            {
                // A connection that has brought no heartbeat may be dead.
                let silent = self.roster[provider]
                    .heard
                    .is_some_and(|heard| self.out.now >= heard + ASK_DIRECTLY);
                self.member_provider(provider)
                    .filter(|_| silent)
                    .into_iter()
                    .for_each(|id| self.close(id));
                self.visit_provider(provider, Errand::Listen);
            }
        }
        if starting {
            self.alarms.review.ring();
        }
    }

    /// Every supplier announces each block, so there is no need for pings: one that has neither
    /// done so nor said anything else since is gone.
    fn drop_mute_peers(&mut self) {
        let (now, alarm) = (self.out.now, &mut self.alarms.connections);
        let due = self.dialler.shown.take_if(|(_, at)| alarm.reached(now, *at + MUTE_AFTER));
        let Some((height, at)) = due else { return };
        let mute = self.peers.iter().filter(|(_, peer)| {
            let has_block = peer.download.holds.is_some_and(|(_, to)| to.height >= height);
            peer.is_member() && peer.supplies() && !has_block && peer.last_message_at < at
        });
        for id in mute.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.expel(id);
        }
    }

    pub(crate) fn on_block_shown(&mut self, height: u32) {
        let (_, at) = *self.dialler.shown.get_or_insert((height, self.out.now));
        self.alarms.connections.set(at + MUTE_AFTER);
    }

    fn tend_relays(&mut self) {
        let now = self.out.now;
        let missing = OUTBOUND_RELAYS.saturating_sub(self.outbound(Kind::Relay));
        if missing == 0 {
            self.dialler.search.succeeded();
            return self.release_providers();
        }
        let joining = self.dialled().filter(|(_, peer)| {
            peer.kind == Kind::Relay && peer.errand == Errand::Join && !peer.is_greeted()
        });
        let slow_at: Vec<Duration> = joining.map(|(_, peer)| peer.since + SLOW_DIAL).collect();
        let mut prompt =
            slow_at.iter().filter(|at| !self.alarms.connections.reached(now, **at)).count();
        while prompt < missing && !self.dialler.book.is_empty() {
            let pick = self.out.rng.random_range(..self.dialler.book.len());
            let address = self.dialler.book.swap_remove(pick);
            if !self.avoids(address) {
                self.visit(Target::Relay(address), Errand::Join);
                self.alarms.connections.set(now + SLOW_DIAL);
                prompt += 1;
            }
        }
        let visits_provider =
            self.dialled().any(|(_, p)| p.nonce.is_some() && now < p.since + SLOW_DIAL);
        if visits_provider {
            self.alarms.connections.set(now + SLOW_DIAL);
        } else if prompt < missing && self.alarms.connections.reached(now, self.dialler.search.next)
        {
            self.search(missing);
        }
    }

    /// The first nodes of a network stay with every provider. Once they have relays they make room,
    /// so that a new block starts from many relays and not from the same few.
    fn release_providers(&mut self) {
        let kept = self.dialled().filter(|(_, peer)| {
            peer.is_member() && peer.provider().is_some() && peer.errand == Errand::Join
        });
        let mut kept: Vec<PeerId> = kept.map(|(id, _)| id).collect();
        if kept.len() > KEPT_PROVIDERS {
            kept.shuffle(&mut self.out.rng);
            kept.into_iter().skip(KEPT_PROVIDERS).for_each(|id| self.close(id));
        }
    }

    /// Asks a peer for addresses, and a provider too if few peers are left to ask.
    fn search(&mut self, missing: usize) {
        self.dialler.search.attempt(&mut self.out, LONGEST_SEARCH);
        self.alarms.connections.set(self.dialler.search.next);
        let members = self.peers.iter_mut().filter(|(_, peer)| peer.is_member() && peer.supplies());
        let idle = members.filter(|(_, peer)| !peer.asked_for_peers);
        if let Some((&id, peer)) = idle.choose(&mut self.out.rng) {
            peer.asked_for_peers = true;
            self.out.send(id, Message::GetPeers);
        }
        if OUTBOUND_RELAYS - missing < NEEDY_BELOW && self.outbound(Kind::Provider) < NEEDY_BELOW {
            self.call_on_providers(1, Errand::Join);
        }
    }

    /// In a storm the older relays are all busy, while those that came since stand idle. A node that
    /// is far behind keeps asking a provider for more, and visits them.
    fn reinforce(&mut self) {
        if !self.is_far_behind() {
            return self.dialler.reinforce.succeeded();
        }
        if !self.alarms.connections.reached(self.out.now, self.dialler.reinforce.next) {
            return;
        }
        let first = self.dialler.reinforce.attempts == 0;
        self.dialler.reinforce.attempt(&mut self.out, REINFORCE_EVERY);
        self.alarms.connections.set(self.dialler.reinforce.next);

        if first {
            let spare = self.dialler.book.len().saturating_sub(EXTRA_SUPPLIERS);
            let spare = self.dialler.book.split_off(spare);
            self.fetch_from(&spare);
        } else if self.extra_suppliers() < EXTRA_SUPPLIERS {
            self.call_on_providers(1, Errand::Fetch);
        }
    }

    fn extra_suppliers(&self) -> usize {
        self.dialled().filter(|(_, peer)| peer.errand == Errand::Fetch).count()
    }

    pub(crate) fn fetch_from(&mut self, addresses: &[SocketAddr]) {
        for &address in addresses.iter().take(MAX_REFERRALS) {
            let open = self.peers.values().any(|peer| peer.address == Some(address));
            if may_dial(address, &self.rules)
                && !open
                && !self.avoids(address)
                && self.extra_suppliers() < EXTRA_SUPPLIERS
            {
                self.visit(Target::Relay(address), Errand::Fetch);
            }
        }
    }

    /// Turns to providers when the node has no peers, or none that supplies what it waits for.
    fn rescue(&mut self) {
        let now = self.out.now;
        let hopeful = |peer: &Peer| {
            peer.supplies()
                || peer.errand != Errand::Call && !peer.is_greeted() && now < peer.since + SLOW_DIAL
        };
        let stuck_since = self.stuck_since();
        let (due, longest) = if !self.peers.values().any(|peer| hopeful(peer)) {
            // With no peer to push new blocks, the node polls.
            (now, RESCUE_AFTER)
        } else if let Some(since) = stuck_since {
            // Leaves are many, and relays that are rescued first may yet supply them.
            let patience = if self.host.is_some() { 1 } else { 2 };
            (since + self.dialler.rescue_delay * patience, LONGEST_RETRY)
        } else {
            return self.dialler.rescue.succeeded();
        };
        if self.alarms.connections.reached(now, due.max(self.dialler.rescue.next)) {
            // Most providers may be withholding, so each try asks twice as many.
            let count =
                if stuck_since.is_some() { 1 << self.dialler.rescue.attempts.min(6) } else { 1 };
            self.dialler.rescue.attempt(&mut self.out, longest);
            self.alarms.connections.set(self.dialler.rescue.next);
            self.call_on_providers(count, Errand::Rescue);
        }
    }

    /// When `rescue` may next have work.
    pub(crate) fn watch_progress(&mut self, since: Duration) {
        self.alarms
            .connections
            .set((since + self.dialler.rescue_delay).max(self.out.now + SLOW_DIAL));
    }

    pub(crate) fn on_progress(&mut self) {
        self.dialler.rescue.succeeded();
    }

    /// Visits a few providers at random, preferring those that have signed the most work.
    fn call_on_providers(&mut self, count: usize, errand: Errand) {
        let engaged = |provider| {
            let mut open = self.dialled().filter(|(_, peer)| peer.provider() == Some(provider));
            open.any(|(_, peer)| peer.supplies() || peer.nonce.is_some())
        };
        let usable = self.roster.iter().filter(|(id, watch)| {
            watch.blamed.is_none() && watch.is_heard(self.out.now) && !engaged(*id)
        });
        let reach =
            |tip: &kestrel_chain::Chain| self.target.fork_point(tip).map(|fork| fork.height());
        let mut ranked: Vec<_> =
            usable.map(|(id, watch)| (watch.tip.as_ref().and_then(reach), id)).collect();
        ranked.shuffle(&mut self.out.rng);
        ranked.sort_by_key(|(height, _)| std::cmp::Reverse(*height));
        for (_, provider) in ranked.into_iter().take(count) {
            self.visit(Target::Provider(provider), errand);
        }
    }
}
