//! One connection, and how connections begin and end.

use std::net::SocketAddr;
use std::time::Duration;

use super::download::PeerDownload;
use super::upload::PeerUpload;
use crate::limits::{GREETING_TIMEOUT, VISIT_LINGER};
use crate::sync::headers::PeerHeaders;
use crate::timing::Allowance;
use crate::{Event, Evidence, Hello, Machine, Message, Nonce, Output, PeerId, ProviderId, Target};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    Dialling,
    /// Waits for the `Hello` or the `Welcome`.
    Greeting,
    /// Here for a few requests.
    Visitor,
    /// A lasting peer.
    Member,
}

pub(crate) struct Peer {
    /// `None` if it dialled this node.
    pub dialled: Option<Target>,
    pub phase: Phase,
    /// Unless it is a member or busy, it is closed then.
    pub expires: Duration,
    pub last_message_at: Duration,
    /// What to say once the dial succeeds.
    hello: Option<Box<Hello>>,
    /// The nonce that it owes an answer to, and when that was sent.
    pub nonce: Option<(Nonce, Duration)>,
    pub allowance: Allowance,
    /// Its calls that a service has yet to answer.
    pub open_calls: u32,
    pub headers: PeerHeaders,
    pub download: PeerDownload,
    pub upload: PeerUpload,
}

impl Peer {
    fn new(now: Duration, dialled: Option<Target>, phase: Phase) -> Box<Self> {
        Box::new(Self {
            dialled,
            phase,
            expires: now + GREETING_TIMEOUT,
            last_message_at: now,
            hello: None,
            nonce: None,
            allowance: Allowance::default(),
            open_calls: 0,
            headers: PeerHeaders::default(),
            download: PeerDownload::default(),
            upload: PeerUpload::default(),
        })
    }

    /// Only a dialled connection proves who is at the other end.
    pub fn provider(&self) -> Option<ProviderId> {
        match self.dialled {
            Some(Target::Provider(provider)) => Some(provider),
            _ => None,
        }
    }

    pub fn is_source(&self) -> bool {
        self.dialled == Some(Target::Source)
    }

    pub fn is_member(&self) -> bool {
        self.phase == Phase::Member
    }

    pub fn is_greeted(&self) -> bool {
        matches!(self.phase, Phase::Visitor | Phase::Member)
    }

    pub fn is_busy(&self) -> bool {
        self.open_calls > 0
            || self.headers.is_busy()
            || self.download.is_busy()
            || self.upload.is_busy()
    }
}

impl Machine {
    /// Dials, and says `hello` once connected.
    pub(crate) fn dial(&mut self, target: Target, hello: Option<Hello>) -> PeerId {
        let id = self.membership.next_id();
        let mut peer = Peer::new(self.out.now, Some(target), Phase::Dialling);
        peer.nonce = hello.as_ref().and_then(|hello| Some((hello.nonce?, self.out.now)));
        peer.hello = hello.map(Box::new);
        self.alarms.connections.set(peer.expires);
        self.peers.insert(id, peer);
        self.out.queue.push_back(Output::Dial { peer: id, target });
        id
    }

    pub(crate) fn on_connected(&mut self, id: PeerId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let Some(hello) = peer.hello.take() else {
            peer.phase = Phase::Member;
            return;
        };
        peer.phase = Phase::Greeting;
        peer.nonce = hello.nonce.map(|nonce| (nonce, self.out.now));
        self.out.send(id, Message::Hello(hello));
        self.send_calls(id);
    }

    pub(crate) fn on_accepted(&mut self, id: PeerId, _from: SocketAddr) {
        let peer = Peer::new(self.out.now, None, Phase::Greeting);
        self.alarms.connections.set(peer.expires);
        self.peers.insert(id, peer);
    }

    /// Keeps a visit open a little, in case another request follows.
    pub(crate) fn linger(&mut self, id: PeerId) {
        if let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.phase == Phase::Visitor) {
            peer.expires = self.out.now + VISIT_LINGER;
            self.alarms.connections.set(peer.expires);
        }
    }

    pub(crate) fn close(&mut self, id: PeerId) {
        if self.peers.contains_key(&id) {
            self.out.queue.push_back(Output::Close { peer: id });
            self.forget_peer(id);
        }
    }

    /// Closes a peer that broke the protocol, or is of no use.
    pub(crate) fn expel(&mut self, id: PeerId) {
        self.stats.peers_expelled += u64::from(self.peers.contains_key(&id));
        self.close(id);
    }

    /// A peer sent something that is provably wrong.
    pub(crate) fn convict(&mut self, id: PeerId, evidence: Evidence) {
        let provider = self.peers.get(&id).and_then(|peer| peer.provider());
        self.expel(id);
        if let Some(provider) = provider {
            self.blame(provider, evidence);
        }
    }

    pub(crate) fn blame(&mut self, provider: ProviderId, evidence: Evidence) {
        self.roster.blame(&mut self.out, provider, evidence);
        self.alarms.review.ring();
        self.alarms.connections.ring();
    }

    pub(crate) fn forget_peer(&mut self, id: PeerId) {
        let Some(peer) = self.peers.remove(&id) else { return };
        if peer.is_source() {
            self.signer.iter_mut().for_each(|signer| signer.on_source_lost());
        } else if peer.is_member() {
            self.out.event(Event::PeerDown { peer: id });
        }
        if peer.dialled.is_some() {
            self.alarms.review.ring();
            self.alarms.connections.ring();
        }
        if peer.headers.is_busy() {
            self.alarms.headers.ring();
        }
        self.alarms.calls.ring();
        self.forget_downloads(&peer);
        self.forget_uploads(id, &peer);
    }
}
