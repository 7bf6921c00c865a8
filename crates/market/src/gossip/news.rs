//! Announcing new listings, in batches and at a bounded pace.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_protocol::{Allowance, PeerId};

use super::{Gossip, Role};
use crate::Id;
use crate::limits::{
    BOOK_SLOTS, ENTRY_GAP, HAVE_IDS, LEAF_NEWS_GAP, NEWS_GAP, NEWS_INTERVAL, NOTE_BURST,
    NOTE_INTERVAL,
};
use crate::message::Note;

#[derive(Default)]
pub(super) struct News {
    /// Largest stake first. An entry waits here once, however often its listing changes.
    waiting: BTreeSet<(Reverse<u64>, OutPoint)>,
    pace: Allowance,
    /// For the notes to carriers.
    notes: Allowance,
    next: Duration,
    /// Told to carriers, and not yet to leaves. Those are many, and nobody waits behind them.
    for_leaves: Vec<Id>,
    next_for_leaves: Duration,
}

/// The news that one carrier has yet to be told.
pub(super) struct Untold {
    since: Duration,
    ids: Vec<Id>,
}

impl Gossip {
    pub(super) fn add_news(&mut self, outpoint: OutPoint) {
        let waiting = &mut self.news.waiting;
        waiting.extend(self.book.kept(&outpoint).map(|held| (Reverse(held.stake), outpoint)));
        if waiting.len() > BOOK_SLOTS {
            waiting.pop_last();
        }
    }

    pub(super) fn announce(&mut self, now: Duration) -> Option<Duration> {
        if self.has_news() && self.news.next <= now {
            self.news.next = now + NEWS_GAP;
            let ids = self.take_news(now);
            self.tell_carriers(&ids, now);
            self.news.for_leaves.extend(ids);
        }
        let for_leaves = self.tell_leaves(now);
        self.has_news().then_some(self.news.next).into_iter().chain(for_leaves).min()
    }

    fn has_news(&self) -> bool {
        !self.news.waiting.is_empty() || self.links.values().any(|link| link.untold.is_some())
    }

    fn take_news(&mut self, now: Duration) -> Vec<Id> {
        let News { waiting, pace, .. } = &mut self.news;
        let mut ids = Vec::new();
        waiting.retain(|(_, outpoint)| {
            let Some(held) = self.book.kept(outpoint) else { return false };
            let goes = ids.len() < HAVE_IDS
                && held.announced.is_none_or(|at| at + ENTRY_GAP <= now)
                && pace.take(now, 1, BOOK_SLOTS as u32, NEWS_INTERVAL);
            if goes {
                ids.push(held.id);
                self.book.note_announced(outpoint, now);
            }
            !goes
        });
        ids
    }

    /// In a busy market carriers take turns, since each hears the same from its other peers. Only
    /// this node can start its own listings on their way, so those go to all at once.
    fn tell_carriers(&mut self, ids: &[Id], now: Duration) {
        let held = |id| self.book.kept(&self.book.named(id)?.outpoint());
        let has_own = ids.iter().filter_map(held).any(|held| held.is_own);
        for (&peer, link) in self.links.iter_mut().filter(|_| !ids.is_empty()) {
            if link.role == Role::Carrier || self.round.watches(peer) {
                link.untold.get_or_insert(Untold { since: now, ids: Vec::new() }).ids.extend(ids);
            }
        }
        let mut queue = Vec::from_iter(self.links.iter_mut().filter(|it| it.1.untold.is_some()));
        queue.sort_by_key(|(_, link)| link.untold.as_ref().map(|untold| untold.since));
        let notes = &mut self.news.notes;
        let turns: Vec<_> = (queue.into_iter())
            .take_while(|_| has_own || notes.take(now, 1, NOTE_BURST, NOTE_INTERVAL))
            .filter_map(|(&peer, link)| Some((peer, link.untold.take()?.ids)))
            .collect();
        for (peer, mut ids) in turns {
            ids.retain(|id| self.book.named(id).is_some());
            self.tell_of(peer, &ids);
        }
    }

    fn tell_leaves(&mut self, now: Duration) -> Option<Duration> {
        if !self.news.for_leaves.is_empty() && self.news.next_for_leaves <= now {
            self.news.next_for_leaves = now + LEAF_NEWS_GAP;
            let mut ids = std::mem::take(&mut self.news.for_leaves);
            ids.retain(|id| self.book.named(id).is_some());
            let watchers =
                self.links.iter().filter(|(_, it)| it.watches && it.role != Role::Carrier);
            for peer in Vec::from_iter(watchers.map(|(&peer, _)| peer)) {
                self.tell_of(peer, &ids);
            }
        }
        (!self.news.for_leaves.is_empty()).then_some(self.news.next_for_leaves)
    }

    /// Nobody compares books with a leaf, so it names its own listings again from time to time: here
    /// those that it has made `since` then.
    pub(super) fn offer_own(&mut self, peer: PeerId, since: Duration) {
        let own = self.book.all().filter(|held| held.is_own && held.received >= since);
        let own: Vec<_> = own.map(|held| held.id).collect();
        self.tell_of(peer, &own);
        self.ask_for_room(peer);
    }

    fn tell_of(&mut self, peer: PeerId, ids: &[Id]) {
        for ids in ids.chunks(HAVE_IDS) {
            self.tell(peer, Note::Have { height: self.height(), ids: ids.to_vec() });
        }
    }
}
