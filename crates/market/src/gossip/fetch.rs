//! Fetching the listings that peers announce, each from one peer at a time, and serving them.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_protocol::{Allowance, PeerId};
use kestrel_wallet::Ledger;

use super::{Gossip, Link, Output};
use crate::limits::{
    FULL_NOTE_BYTES, LISTING_BURST, LISTING_INTERVAL, MAX_SILENCES, QUEUED_IDS, QUORUM,
    REFUSED_IDS, REST, SLOT_BYTES, TIMEOUT, WANT_IDS,
};
use crate::listing::Flaw;
use crate::message::Note;
use crate::{Id, Listing};

#[derive(Default)]
pub(super) struct Fetching {
    /// Asked of some peer.
    asked: BTreeSet<Id>,
    /// Not fetched again until the next block.
    pub refused: BTreeSet<Id>,
}

impl Fetching {
    /// Lets others be asked for what one peer was.
    pub fn release(&mut self, supply: &mut Supply) -> Vec<Id> {
        supply.asked.iter().for_each(|id| _ = self.asked.remove(id));
        std::mem::take(&mut supply.asked)
    }
}

/// What one peer has for this node.
#[derive(Default)]
pub(super) struct Supply {
    height: u32,
    /// Announced, and not yet asked for.
    offered: Vec<Id>,
    /// It has more than that, and something that it has sent was of use.
    has_more: bool,
    was_useful: bool,
    asked: Vec<Id>,
    /// It was asked for these in vain, so asking it again keeps no other peer from being asked.
    withheld: BTreeSet<Id>,
    /// While `asked` is empty, it is asked for nothing until then. Otherwise its answer is due then.
    due: Duration,
    /// Requests in a row that it has not answered.
    silences: u8,
    taken: Allowance,
}

impl Supply {
    pub fn is_busy(&self) -> bool {
        !self.offered.is_empty() || !self.asked.is_empty()
    }

    /// Whether it has more for this node than news explains.
    pub fn has_backlog(&self) -> bool {
        self.has_more || self.offered.len() + self.asked.len() >= WANT_IDS
    }

    pub fn offer(&mut self, height: u32, mut ids: impl Iterator<Item = Id>, more: bool) {
        let room = QUEUED_IDS.saturating_sub(self.offered.len());
        self.offered.extend(ids.by_ref().take(room));
        self.has_more |= more || ids.next().is_some();
        self.height = height;
    }

    /// One note may be lost, so it is asked again, after the others have had their turn.
    fn missed(&mut self, asked: &[Id], now: Duration) {
        self.offered.extend(asked);
        self.silences += 1;
        self.due = now + REST * self.silences.into();
        if self.silences == MAX_SILENCES {
            (self.offered, self.silences) = (Vec::new(), 0);
        }
    }
}

impl Gossip {
    pub(super) fn fetch(&mut self, ledger: &dyn Ledger, now: Duration) -> Option<Duration> {
        let mut silent = Vec::new();
        for (&peer, Link { supply, .. }) in &mut self.links {
            if !supply.asked.is_empty() && supply.due <= now {
                let asked = self.fetching.release(supply);
                supply.missed(&asked, now);
                silent.push((peer, asked));
            }
        }
        silent.into_iter().for_each(|(peer, ids)| self.note_withheld(peer, ids));
        let height = Some(ledger.block().height).filter(|_| ledger.is_synced());
        let Fetching { asked, refused } = &mut self.fetching;
        let mut free: Vec<_> =
            self.links.iter_mut().filter(|(_, link)| link.supply.asked.is_empty()).collect();
        free.sort_by_key(|(_, link)| link.supply.silences);
        let mut drained = Vec::new();
        for (&peer, link) in free {
            let supply = &mut link.supply;
            supply.offered.retain(|id| self.book.get(id).is_none() && !refused.contains(id));
            if supply.offered.is_empty() && !link.comparison.is_open() {
                let (has_more, round) = (std::mem::take(&mut supply.has_more), &self.round);
                let is_needed = round.votes < QUORUM;
                let has_shown_all = link.comparison.has_shown_all(has_more);
                drained.extend(has_shown_all.then_some(peer));
                let is_new = !has_shown_all && !round.drained.contains_key(&peer);
                let is_awaited = is_needed && round.watches(peer) && is_new;
                let is_awaited = is_awaited && link.comparison.is_under_way();
                if has_more && (std::mem::take(&mut supply.was_useful) || is_awaited) {
                    link.comparison.begin(false);
                } else if has_more {
                    link.comparison.break_off();
                }
            }
            // A peer that is a block ahead has listings that this node would refuse for now.
            if supply.due > now || height < Some(supply.height) {
                continue;
            }
            // What another peer has been asked for stays offered, in case that one withholds it.
            let ids: BTreeSet<Id> = supply
                .offered
                .iter()
                .filter(|id| !asked.contains(id))
                .take(WANT_IDS)
                .copied()
                .collect();
            if !supply.taken.take(now, ids.len() as u32, LISTING_BURST, LISTING_INTERVAL) {
                supply.due = now + LISTING_INTERVAL * ids.len() as u32;
            } else if !ids.is_empty() {
                supply.offered.retain(|id| !ids.contains(id));
                asked.extend(ids.difference(&supply.withheld));
                (supply.asked, supply.due) = (ids.into_iter().collect(), now + TIMEOUT);
                self.outputs.push_back(Output::Tell(peer, Note::Want(supply.asked.clone())));
            }
        }
        for peer in drained {
            self.round.note_drained(peer, self.links[&peer].paths(true, self.role));
        }
        let busy = self.links.values().map(|link| &link.supply).filter(|supply| supply.is_busy());
        busy.map(|supply| supply.due).filter(|&due| due > now).min()
    }

    /// Adds to what a peer has withheld. It keeps only what some other peer could still be asked for,
    /// which bounds what a liar can add.
    fn note_withheld(&mut self, peer: PeerId, ids: impl IntoIterator<Item = Id>) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        let mut all = std::mem::take(&mut link.supply.withheld);
        all.extend(ids);
        let others = self.links.iter().filter(|(other, _)| **other != peer);
        let untried = others.flat_map(|(_, Link { supply, .. })| {
            supply.offered.iter().chain(&supply.asked).filter(|id| !supply.withheld.contains(id))
        });
        let kept = untried.filter(|id| all.contains(id)).copied().collect();
        self.links.entry(peer).and_modify(|link| link.supply.withheld = kept);
    }

    /// Only what was asked for is looked at, so this node sets the pace of its own checking.
    pub(super) fn on_listings(
        &mut self,
        peer: PeerId,
        listings: Vec<Listing>,
        ledger: &dyn Ledger,
        now: Duration,
    ) {
        let supply = self.links.get_mut(&peer).map(|link| &mut link.supply);
        let Some(supply) = supply.filter(|supply| !supply.asked.is_empty()) else { return };
        let mut asked: BTreeSet<Id> = self.fetching.release(supply).into_iter().collect();
        (supply.due, supply.silences) = (now, 0);
        let mut admitted = Vec::new();
        for listing in listings.into_iter().take(WANT_IDS) {
            let (id, outpoint) = (listing.id(), listing.outpoint());
            match asked.remove(&id).then(|| self.admit_from_peer(listing, ledger, now)) {
                Some(Ok(true)) => admitted.push(outpoint),
                Some(Err(Flaw::Forged)) => {
                    self.outputs.push_back(Output::Expel(peer));
                    break;
                }
                Some(_) if self.fetching.refused.len() < REFUSED_IDS => {
                    _ = self.fetching.refused.insert(id)
                }
                _ => {}
            }
        }
        self.links.entry(peer).and_modify(|link| link.supply.was_useful |= !admitted.is_empty());
        if self.passes_on(peer) {
            admitted.into_iter().for_each(|outpoint| self.add_news(outpoint));
        }
        if !asked.is_empty() {
            self.note_withheld(peer, asked);
        }
    }

    pub(super) fn on_want(&mut self, peer: PeerId, ids: &[Id], now: Duration) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        let (mut listings, mut bytes) = (Vec::new(), 0);
        for listing in ids.iter().take(WANT_IDS).filter_map(|id| self.book.named(id)) {
            let size = listing.measure().1;
            let cost = size.div_ceil(SLOT_BYTES) as u32;
            if bytes > FULL_NOTE_BYTES
                || !link.given.take(now, cost, LISTING_BURST, LISTING_INTERVAL)
            {
                break;
            }
            bytes += size;
            listings.push(listing.clone());
        }
        self.tell(peer, Note::Listings(listings));
    }
}
