//! Tells a leaf which of its listings a full book has left out. A leaf that does not follow the book
//! holds only its own listings, and so can't see that for itself.

use std::collections::BTreeSet;
use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_protocol::PeerId;

use super::{Gossip, Role, quorum_of};
use crate::limits::{LISTING_BURST, LISTING_INTERVAL, ROOM_CLAIMS};
use crate::message::{Claim, Note};

impl Gossip {
    /// This node's listings that a quorum of its carriers have no room for, and its offers that its own
    /// book has left out.
    pub fn left_out(&self) -> BTreeSet<OutPoint> {
        let lists = || self.peers(Role::Carrier).map(|peer| &self.links[&peer].no_room);
        let is_left_out = |at: &&OutPoint| {
            lists().filter(|list| list.contains(at)).count() >= quorum_of(lists().count())
        };
        lists().flatten().filter(is_left_out).chain(self.book.left_out()).copied().collect()
    }

    pub(super) fn ask_for_room(&mut self, peer: PeerId) {
        let own = self.book.all().filter(|held| held.is_own).map(|held| held.claim());
        let claims: Vec<_> = own.take(ROOM_CLAIMS).collect();
        if !claims.is_empty() && !self.carries() {
            self.tell(peer, Note::AskRoom(claims));
        }
    }

    pub(super) fn on_ask_room(&mut self, peer: PeerId, mut claims: Vec<Claim>, now: Duration) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        claims.truncate(ROOM_CLAIMS);
        if link.given.take(now, claims.len() as u32, LISTING_BURST, LISTING_INTERVAL) {
            claims.retain(|claim| !self.book.would_hold(*claim));
            self.tell(peer, Note::NoRoom(claims.iter().map(|claim| claim.outpoint).collect()));
        }
    }
}
