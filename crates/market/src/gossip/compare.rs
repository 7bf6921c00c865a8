//! Comparing books with each carrier in turn, so that no few of them can hide a listing for long.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_protocol::PeerId;
use kestrel_wallet::Ledger;

use super::paths::{Path, independent};
use super::{Gossip, Output, Role};
use crate::Id;
use crate::limits::{
    BOOK_SLOTS, COMPARE_COST, COMPARE_INTERVAL, COMPARE_TRIES, HAVE_IDS, LISTING_BURST,
    LISTING_INTERVAL, QUORUM, RECENT, TIMEOUT, TURNS_PER_STANDBY, WATCHED_PEERS,
};
use crate::message::{Note, encode};

#[derive(Default)]
pub(super) struct Round {
    /// The carriers last turned to, oldest first. They send a leaf their news.
    watched: VecDeque<PeerId>,
    last_turn: Duration,
    /// The turns that have ended before it had the book.
    vain_turns: usize,
    /// The peers from which it has fetched all that they had, each with the paths of that.
    pub drained: BTreeMap<PeerId, Vec<Path>>,
    /// How many of them are independent, up to a quorum.
    pub votes: usize,
}

impl Round {
    pub fn note_drained(&mut self, peer: PeerId, paths: Vec<Path>) {
        if self.drained.get(&peer) != Some(&paths) {
            self.drained.insert(peer, paths);
            self.votes = independent(self.drained.values());
        }
    }

    pub fn keep_drained(&mut self, keeps: impl Fn(&PeerId) -> bool) {
        if self.drained.extract_if(.., |peer, _| !keeps(peer)).count() > 0 {
            self.votes = independent(self.drained.values());
        }
    }

    pub fn watches(&self, peer: PeerId) -> bool {
        self.watched.contains(&peer)
    }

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
    /// Its answers in a row that it was sure of.
    sure_answers: usize,
    /// Where the next list of differences for the peer starts.
    cursor: Option<Id>,
}

impl Comparison {
    pub fn begin(&mut self, back: bool) {
        (self.open, self.back) = (Some((COMPARE_TRIES, Duration::ZERO)), back);
    }

    pub fn is_open(&self) -> bool {
        matches!(self.open, Some((1.., _)))
    }

    /// Whether a carrier began it because the peer is known to have other listings.
    pub fn follows_difference(&self) -> bool {
        !self.back
    }

    /// An answer that no summary asked for counts for nothing.
    pub fn answered(&mut self, is_sure: bool) {
        if self.open.take_if(|(tries, _)| *tries < COMPARE_TRIES).is_some() {
            self.sure_answers = if is_sure { self.sure_answers + 1 } else { 0 };
        }
    }

    /// Whether the peer has named every listing that it has. In a busy market two books always
    /// differ, but each answer goes on where the last one stopped, so a few of them cover a book.
    pub fn has_shown_all(&self, has_more: bool) -> bool {
        self.sure_answers >= if has_more { BOOK_SLOTS / HAVE_IDS } else { 1 }
    }

    /// The peer has more, which nobody will ask for, so its answers so far show too little.
    pub fn break_off(&mut self) {
        self.sure_answers = 0;
    }

    pub fn is_under_way(&self) -> bool {
        self.sure_answers > 0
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

    pub(super) fn on_compare(
        &mut self,
        peer: PeerId,
        (summary, back): (&[u64], bool),
        ledger: &dyn Ledger,
        now: Duration,
    ) {
        let is_sure = self.is_sure(ledger);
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
        let (height, more) = (self.height(), ids.len() == HAVE_IDS);
        self.name_unstaked(peer, now);
        if self.role == Role::Standby {
            self.tell(peer, Note::Paths { is_whole: true, paths: self.paths_of_all() });
        }
        self.tell(peer, Note::Differences { height, ids, more, is_sure });
    }

    /// Turns to the next carrier when that is due.
    pub(super) fn rotate(&mut self, now: Duration) -> Option<Duration> {
        let is_leaf = !self.carries();
        if self.interest.or(self.demand).is_none() && self.book.listings() == 0 {
            self.round.last_turn = now;
            return None;
        }
        let is_vain = self.next_turn() <= now && !self.round.watched.is_empty();
        self.round.vain_turns += usize::from(is_vain && !self.has_compared());
        let more = self.round.vain_turns / TURNS_PER_STANDBY;
        // A node on standby whose carriers fail it gives no answer, and so nobody would ask it to go further.
        self.goes_further |= self.demand.is_some()
            && self.round.vain_turns > usize::from(COMPARE_TRIES)
            && !self.vouches_for_all()
            && !self.links.values().any(|link| link.supply.has_backlog());
        let has_only_standbys = self.demand.is_some() && self.peers(Role::Carrier).count() == 0;
        let asks_all = self.goes_further || has_only_standbys;
        let carriers = self.sources(if asks_all { usize::MAX } else { QUORUM + more });
        // A neighbour that is watched without need would follow the book for good.
        while let Some(at) = self.round.watched.iter().position(|it| !carriers.contains(it)) {
            self.unwatch(at);
        }
        let least = if self.wants { WATCHED_PEERS.min(carriers.len()) } else { 0 };
        while self.next_turn() <= now || self.round.watched.len() < least {
            self.round.last_turn = now;
            let watched = &self.round.watched;
            let last = carriers.iter().position(|peer| Some(peer) == watched.back());
            let after = last.map_or(0, |last| last + 1);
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

    /// A peer that does not answer has only a short turn, as all have until the book has come.
    fn next_turn(&self) -> Duration {
        let last = self.round.watched.back().and_then(|peer| self.links.get(peer));
        let is_unanswered = last.is_some_and(|link| link.comparison.open.is_some());
        let is_short = is_unanswered || self.wants && !self.has_compared();
        self.round.last_turn + if is_short { TIMEOUT } else { COMPARE_INTERVAL }
    }

    fn turn_to(&mut self, peer: PeerId) {
        self.round.forget(peer);
        self.round.watched.push_back(peer);
        self.review_paths();
        if let Some(link) = self.links.get_mut(&peer).filter(|_| self.wants) {
            link.comparison.begin(self.role == Role::Carrier);
        }
        if self.round.watched.len() > WATCHED_PEERS {
            self.unwatch(0);
        }
    }

    fn unwatch(&mut self, place: usize) {
        let peer = self.round.watched.remove(place);
        if let Some(peer) = peer.filter(|_| self.wants && !self.carries()) {
            self.links.entry(peer).and_modify(|link| link.comparison.open = None);
            self.tell(peer, Note::Stop);
        }
    }

    pub(super) fn end_round(&mut self) {
        (0..self.round.watched.len()).for_each(|_| self.unwatch(0));
        for Comparison { open, sure_answers, .. } in
            self.links.values_mut().map(|it| &mut it.comparison)
        {
            (*open, *sure_answers) = (None, 0);
        }
        self.round.keep_drained(|_| false);
        self.round.vain_turns = 0;
    }
}
