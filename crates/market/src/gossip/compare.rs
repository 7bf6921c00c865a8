//! Comparing books with each carrier in turn, so that no few of them can hide a listing for long.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_protocol::PeerId;

use super::{Gossip, Output};
use crate::Id;
use crate::limits::{
    COMPARE_COST, COMPARE_INTERVAL, COMPARE_TRIES, HAVE_IDS, LISTING_BURST, LISTING_INTERVAL,
    RECENT, TIMEOUT, WATCHED_PEERS,
};
use crate::message::{Note, encode};

#[derive(Default)]
pub(super) struct Round {
    /// The carriers last turned to, oldest first. They send a leaf their news.
    watched: VecDeque<PeerId>,
    last_turn: Duration,
    pub was_answered: bool,
}

impl Round {
    pub fn forget(&mut self, peer: PeerId) {
        self.watched.retain(|watched| *watched != peer);
    }
}

/// The comparisons with one peer.
#[derive(Default)]
pub(super) struct Comparison {
    /// How often this node's summary may still be sent, and when next. None once it is answered.
    open: Option<(u8, Duration)>,
    back: bool,
    /// Where the next list of differences for the peer starts.
    cursor: Option<Id>,
}

impl Comparison {
    pub fn begin(&mut self, back: bool) {
        (self.open, self.back) = (Some((COMPARE_TRIES, Duration::ZERO)), back);
    }

    /// Whether a summary had been sent, and was waiting for its answer.
    pub fn end(&mut self) -> bool {
        self.open.take_if(|(tries, _)| *tries < COMPARE_TRIES).is_some()
    }
}

impl Gossip {
    /// Sends the summaries that are new or have gone unanswered.
    pub(super) fn compare(&mut self, now: Duration) -> Option<Duration> {
        let mut deadlines = Vec::new();
        for (&peer, link) in &mut self.links {
            let Comparison { open: Some((tries @ 1.., due)), back, .. } = &mut link.comparison
            else {
                continue;
            };
            if *due <= now {
                (*tries, *due) = (*tries - 1, now + TIMEOUT);
                self.outputs.push_back(Output::Tell(
                    peer,
                    Note::Compare { summary: self.book.summary(), back: *back },
                ));
            }
            deadlines.push(*due);
        }
        deadlines.into_iter().min()
    }

    pub(super) fn on_compare(&mut self, peer: PeerId, summary: &[u64], back: bool, now: Duration) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        link.watches = true;
        if !link.given.take(now, COMPARE_COST, LISTING_BURST, LISTING_INTERVAL) {
            return;
        }
        // A new node asks several peers at once, and gains if each starts somewhere else.
        let start = || Id([blake3::hash(&encode(&(peer.0, now))).as_bytes()[0]; 12]);
        let from = link.comparison.cursor.unwrap_or_else(start);
        let Some(ids) = self.book.differences(summary, from, HAVE_IDS) else { return };
        link.comparison.cursor = ids.last().copied().or(link.comparison.cursor);
        if back && summary != self.book.summary() {
            link.comparison.begin(false);
        }
        self.tell(peer, Note::Have { height: self.height(), more: ids.len() == HAVE_IDS, ids });
    }

    /// Turns to the next carrier when that is due.
    pub(super) fn rotate(&mut self, now: Duration) -> Option<Duration> {
        let (is_leaf, watches) = (!self.carries, self.wants && !self.carries);
        if !watches && self.book.listings() == 0 {
            self.round.last_turn = now;
            return None;
        }
        let carriers: Vec<_> =
            self.links.iter().filter(|(_, link)| link.carries).map(|(peer, _)| *peer).collect();
        let least = if watches { WATCHED_PEERS.min(carriers.len()) } else { 0 };
        while self.next_turn() <= now || self.round.watched.len() < least {
            self.round.last_turn = now;
            let watched = &self.round.watched;
            let after = carriers.partition_point(|peer| Some(peer) <= watched.back());
            let unwatched = carriers[after..]
                .iter()
                .chain(&carriers[..after])
                .find(|peer| !watched.contains(peer));
            let Some(&peer) = unwatched.or(watched.front()) else { break };
            self.turn_to(peer);
            for &carrier in carriers.iter().filter(|_| is_leaf) {
                let since =
                    if carrier == peer { Duration::ZERO } else { now.saturating_sub(RECENT) };
                self.offer_own(carrier, since);
            }
        }
        Some(self.next_turn())
    }

    /// A peer that does not answer has only a short turn.
    fn next_turn(&self) -> Duration {
        let last = self.round.watched.back().and_then(|peer| self.links.get(peer));
        let is_unanswered = last.is_some_and(|link| link.comparison.open.is_some());
        self.round.last_turn + if is_unanswered { TIMEOUT } else { COMPARE_INTERVAL }
    }

    fn turn_to(&mut self, peer: PeerId) {
        self.round.forget(peer);
        self.round.watched.push_back(peer);
        if let Some(link) = self.links.get_mut(&peer).filter(|_| self.wants) {
            link.comparison.begin(self.carries);
        }
        if self.round.watched.len() > WATCHED_PEERS {
            self.unwatch_oldest();
        }
    }

    fn unwatch_oldest(&mut self) {
        if let Some(peer) = self.round.watched.pop_front().filter(|_| self.wants && !self.carries) {
            self.links.entry(peer).and_modify(|link| link.comparison.open = None);
            self.tell(peer, Note::Stop);
        }
    }

    pub(super) fn end_round(&mut self) {
        (0..self.round.watched.len()).for_each(|_| self.unwatch_oldest());
        self.links.values_mut().for_each(|link| link.comparison.open = None);
        self.round.was_answered = false;
    }
}
