//! The table of connections, and when each is next looked at.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;
use std::time::Duration;

use super::peer::{Errand, Kind, Peer};
use crate::limits::MUTE_AFTER;
use crate::{NodeKey, PeerId, ProviderId};

#[derive(Default)]
pub(crate) struct Peers {
    /// The few that this node dialled for its own needs. They are read in every turn, so they are
    /// kept apart from callers and probes, of which a provider has thousands.
    chosen: BTreeMap<PeerId, Box<Peer>>,
    others: BTreeMap<PeerId, Box<Peer>>,
    dials: u64,
    wanted_relays: usize,
    /// Each connection that is not a member is here once, at or before its expiry.
    reviews: BTreeSet<(Duration, PeerId)>,
    /// The height of a block that every supplier should have by now, and when this node showed it.
    shown: Option<(u32, Duration)>,
}

impl Index<&PeerId> for Peers {
    type Output = Peer;
    fn index(&self, id: &PeerId) -> &Peer {
        self.get(id).expect("the connection is open")
    }
}

impl Peers {
    pub fn new(wanted_relays: usize) -> Self {
        Self { wanted_relays, ..Self::default() }
    }

    /// How many relays the node keeps dialled.
    pub fn wanted_relays(&self) -> usize {
        self.wanted_relays
    }

    pub fn get(&self, id: &PeerId) -> Option<&Peer> {
        self.chosen.get(id).or_else(|| self.others.get(id)).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, id: &PeerId) -> Option<&mut Peer> {
        self.chosen.get_mut(id).or_else(|| self.others.get_mut(id)).map(Box::as_mut)
    }

    pub fn contains(&self, id: &PeerId) -> bool {
        self.get(id).is_some()
    }

    /// Does nothing if the connection has ended.
    pub fn update(&mut self, id: PeerId, change: impl FnOnce(&mut Peer)) {
        if let Some(peer) = self.get_mut(&id) {
            change(peer);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&PeerId, &Peer)> {
        self.chosen.iter().chain(&self.others).map(|(id, peer)| (id, peer.as_ref()))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&PeerId, &mut Peer)> {
        self.chosen.iter_mut().chain(&mut self.others).map(|(id, peer)| (id, peer.as_mut()))
    }

    pub fn values(&self) -> impl Iterator<Item = &Peer> {
        self.iter().map(|(_, peer)| peer)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Peer> {
        self.iter_mut().map(|(_, peer)| peer)
    }

    /// Those that this node dialled, other than probes.
    pub fn chosen(&self) -> impl Iterator<Item = (PeerId, &Peer)> {
        self.chosen.iter().map(|(id, peer)| (*id, peer.as_ref()))
    }

    /// How many members of this kind the node dialled.
    pub fn outbound(&self, kind: Kind) -> usize {
        self.chosen().filter(|(_, peer)| peer.is_member() && peer.kind == kind).count()
    }

    /// How many members the node dialled after an introduction.
    pub fn punched(&self) -> usize {
        self.chosen().filter(|(_, peer)| peer.is_member() && peer.lineage.is_some()).count()
    }

    /// The lasting connection to the node with this key, at whichever of its addresses.
    pub fn linked_to(&self, key: NodeKey) -> Option<PeerId> {
        self.iter().find(|(_, it)| it.is_linked() && it.key() == Some(key)).map(|(id, _)| *id)
    }

    pub fn member_provider(&self, provider: ProviderId) -> Option<PeerId> {
        let mut members = self.chosen().filter(|(_, peer)| peer.is_member());
        members.find(|(_, peer)| peer.provider() == Some(provider)).map(|(id, _)| id)
    }

    pub fn next_dial(&mut self) -> PeerId {
        self.dials += 1;
        PeerId::dialled(self.dials)
    }

    pub fn insert(&mut self, id: PeerId, peer: Box<Peer>) {
        let (is_chosen, expires) =
            (peer.dialled.is_some() && peer.errand != Errand::Probe, peer.expires());
        if is_chosen { &mut self.chosen } else { &mut self.others }.insert(id, peer);
        self.review_at(id, expires);
    }

    pub fn remove(&mut self, id: &PeerId) -> Option<Box<Peer>> {
        let peer = self.chosen.remove(id).or_else(|| self.others.remove(id))?;
        self.reviews.remove(&(peer.reviewed_at, *id));
        Some(peer)
    }

    /// Keeps a visit open until then, and no longer unless it is busy.
    pub fn keep_until(&mut self, id: PeerId, until: Duration) {
        self.update(id, |peer| peer.kept_until = until);
        if let Some(expires) = self.get(&id).map(Peer::expires) {
            self.review_at(id, expires);
        }
    }

    /// The next greeting that has taken too long, or visit that is over. The caller closes it, or
    /// puts that off with [`Peers::review_at`].
    pub fn poll_expired(&mut self, now: Duration) -> Option<PeerId> {
        while let Some(&(_, id)) = self.reviews.first().filter(|(at, _)| *at <= now) {
            self.reviews.pop_first();
            match self.get(&id).map_or(Duration::MAX, Peer::expires) {
                expires if expires <= now => return Some(id),
                expires => self.review_at(id, expires),
            }
        }
        None
    }

    pub fn review_at(&mut self, id: PeerId, at: Duration) {
        let Some(peer) = self.get_mut(&id) else { return };
        let old = std::mem::replace(&mut peer.reviewed_at, at);
        self.reviews.remove(&(old, id));
        self.reviews.extend((at != Duration::MAX).then_some((at, id)));
    }

    pub fn on_block_shown(&mut self, now: Duration, height: u32) {
        self.shown.get_or_insert((height, now));
    }

    pub fn on_wake(&mut self) {
        self.shown = None;
    }

    /// Every supplier announces each block, so there is no need for pings: one that has neither
    /// done so nor said anything else since is gone.
    pub fn take_mute(&mut self, now: Duration, holds: impl Fn(PeerId, u32) -> bool) -> Vec<PeerId> {
        let Some((height, at)) = self.shown.take_if(|(_, at)| now >= *at + MUTE_AFTER) else {
            return Vec::new();
        };
        let quiet = |peer: &Peer| peer.is_member() && peer.supplies() && peer.last_message_at < at;
        let mute = self.iter().filter(|(id, peer)| quiet(peer) && !holds(**id, height));
        mute.map(|(id, _)| *id).collect()
    }

    pub fn deadline(&self) -> Duration {
        let review = self.reviews.first().map_or(Duration::MAX, |(at, _)| *at);
        self.shown.map_or(review, |(_, at)| review.min(at + MUTE_AFTER))
    }
}
