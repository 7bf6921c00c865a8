//! Who a node is connected to: every provider, all the time.

use rand::Rng;

use super::peer::Phase;
use crate::limits::{ASK_DIRECTLY, LONGEST_RETRY, VISIT_LINGER, VISITOR_IDLE};
use crate::timing::Backoff;
use crate::{Admission, Config, Event, Hello, Machine, Message, PeerId, Target, VERSION, Welcome};

pub(crate) struct Membership {
    dials: u64,
    providers: Vec<Backoff>,
    source: Backoff,
}

impl Membership {
    pub fn new(config: &Config) -> Self {
        let providers = vec![Backoff::default(); config.rules.roster.len()];
        Self { dials: 0, providers, source: Backoff::default() }
    }

    pub fn next_id(&mut self) -> PeerId {
        self.dials += 1;
        PeerId::dialled(self.dials)
    }
}

impl Machine {
    fn dialled(&self, target: Target) -> Option<PeerId> {
        self.peers.iter().find(|(_, peer)| peer.dialled == Some(target)).map(|(id, _)| *id)
    }

    fn hello(&mut self, join: bool) -> Hello {
        let (network, provider) = (self.rules.network, self.signer.is_some());
        let nonce = join.then(|| self.out.rng.random());
        Hello { version: VERSION, network, nonce, join, port: None, provider }
    }

    pub(crate) fn connection_to(&mut self, target: Target) -> Option<PeerId> {
        if !matches!(target, Target::Provider(provider) if self.roster.ids().contains(&provider)) {
            return None;
        }
        self.dialled(target).or_else(|| {
            let hello = self.hello(false);
            Some(self.dial(target, Some(hello)))
        })
    }

    pub(crate) fn awaits_nonces(&self) -> bool {
        self.membership.providers.iter().any(|backoff| backoff.next.is_zero())
            || self.peers.values().any(|peer| peer.nonce.is_some())
    }

    pub(crate) fn reconnect(&mut self, _long_sleep: bool) {
        for id in self.peers.keys().copied().collect::<Vec<_>>() {
            self.close(id);
        }
        self.membership.providers.fill(Backoff::default());
    }

    pub(crate) fn tend_connections(&mut self) {
        let now = self.out.now;
        let mut done = Vec::new();
        for (&id, peer) in &mut self.peers {
            let alarm = &mut self.alarms.connections;
            let finished = match (peer.phase, peer.provider()) {
                // A provider that has gone quiet is dialled again, which anchors its clock anew.
                (Phase::Member, Some(provider)) => {
                    let heard = self.roster[provider].heard.map(|heard| heard + ASK_DIRECTLY);
                    alarm.reached(now, heard.unwrap_or_default().max(peer.expires))
                }
                (Phase::Member, None) => false,
                (Phase::Visitor, _) if peer.is_busy() || self.calls.is_calling(id) => {
                    alarm.set(now + VISIT_LINGER);
                    false
                }
                _ => alarm.reached(now, peer.expires),
            };
            done.extend(finished.then_some(id));
        }
        done.into_iter().for_each(|id| self.close(id));

        if self.signer.as_ref().is_some_and(|signer| signer.source.is_none())
            && self.alarms.connections.reached(now, self.membership.source.next)
        {
            self.membership.source.attempt(&mut self.out, VISIT_LINGER);
            let source = self.dial(Target::Source, None);
            self.signer.iter_mut().for_each(|signer| signer.source = Some(source));
        }
        for provider in self.roster.ids() {
            let target = Target::Provider(provider);
            let next = self.membership.providers[usize::from(provider)].next;
            if self.signer.as_ref().is_none_or(|signer| signer.id != provider)
                && self.dialled(target).is_none()
                && self.alarms.connections.reached(now, next)
            {
                let backoff = &mut self.membership.providers[usize::from(provider)];
                backoff.attempt(&mut self.out, LONGEST_RETRY);
                let hello = self.hello(true);
                self.dial(target, Some(hello));
            }
        }
    }

    pub(crate) fn on_greeting(&mut self, id: PeerId, message: Message) {
        match (message, self.peers[&id].dialled) {
            (Message::Hello(hello), None) => self.on_hello(id, &hello),
            (Message::Welcome(welcome), Some(_)) => self.on_welcome(id, *welcome),
            (Message::WrongVersion { speaks }, Some(Target::Provider(_))) => {
                self.met_newer_version |= speaks > VERSION;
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
        if hello.network != self.rules.network || self.signer.is_none() {
            return self.close(id);
        }
        let admission = if hello.join { Admission::Admitted } else { Admission::Visitor };
        let fresh = hello.nonce.and_then(|nonce| self.sign_nonce(nonce));
        self.out
            .send(id, Message::Welcome(Box::new(Welcome { admission, fresh, referrals: vec![] })));
        self.settle_in(id, admission, VISITOR_IDLE);
        if hello.join {
            self.send_holds(id);
        }
    }

    fn on_welcome(&mut self, id: PeerId, welcome: Welcome) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let (nonce, provider) = (peer.nonce.take(), peer.provider());
        self.settle_in(id, welcome.admission, VISIT_LINGER);
        self.alarms.review.ring();
        if let (Some(provider), Some(nonce), Some(fresh)) = (provider, nonce, welcome.fresh) {
            self.membership.providers[usize::from(provider)].succeeded();
            self.on_fresh_statement(id, provider, nonce, fresh);
        }
    }

    fn settle_in(&mut self, id: PeerId, admission: Admission, stay: std::time::Duration) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.expires = self.out.now + stay;
        self.alarms.connections.set(peer.expires);
        if admission == Admission::Visitor {
            peer.phase = Phase::Visitor;
        } else {
            peer.phase = Phase::Member;
            self.out.event(Event::PeerUp { peer: id, dialled: peer.dialled, relays: false });
        }
    }
}
