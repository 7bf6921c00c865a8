//! Announcing new listings, in batches and at a bounded pace.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_protocol::{Allowance, PeerId};

use super::Gossip;
use crate::Id;
use crate::limits::{BOOK_SLOTS, ENTRY_GAP, HAVE_IDS, LEAF_NEWS_GAP, NEWS_GAP, NEWS_INTERVAL};
use crate::message::Note;

#[derive(Default)]
pub(super) struct News {
    /// Largest stake first. An entry waits here once, however often its listing changes.
    waiting: BTreeSet<(Reverse<u64>, OutPoint)>,
    pace: Allowance,
    next: Duration,
    /// Told to carriers, and not yet to leaves. Those are many, and nobody waits behind them.
    for_leaves: Vec<Id>,
    next_for_leaves: Duration,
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
        let News { waiting, pace, next, for_leaves, next_for_leaves } = &mut self.news;
        let mut ids = Vec::new();
        if !waiting.is_empty() && *next <= now {
            *next = now + NEWS_GAP;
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
        }
        for_leaves.extend(&ids);
        let mut batch = Vec::new();
        if !for_leaves.is_empty() && *next_for_leaves <= now {
            (batch, *next_for_leaves) = (std::mem::take(for_leaves), now + LEAF_NEWS_GAP);
            batch.retain(|id| self.book.named(id).is_some());
        }
        let deadlines = [
            (!waiting.is_empty()).then_some(*next),
            (!for_leaves.is_empty()).then_some(*next_for_leaves),
        ];
        let listeners = self.links.iter().filter(|(_, link)| link.carries || link.watches);
        for (peer, carries) in
            listeners.map(|(peer, link)| (*peer, link.carries)).collect::<Vec<_>>()
        {
            self.tell_of(peer, if carries { &ids } else { &batch });
        }
        deadlines.into_iter().flatten().min()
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
