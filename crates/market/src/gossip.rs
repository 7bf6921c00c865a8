//! Keeps a node's book like its peers'.
//!
//! Relays and providers *carry* the book: they announce the ids of new listings to each other, and
//! fetch each listing once. A leaf hears nothing unless it asks, and announces only its own listings.
//! Any note may be lost, so a node with listings also compares summaries with one peer at a time.
//! With an empty book nobody sends anything, and no timer runs.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_chain::BlockId;
use kestrel_protocol::{Allowance, PeerId};
use kestrel_wallet::Ledger;

use crate::limits::*;
use crate::listing::Flaw;
use crate::message::Note;
use crate::{Book, Id, Listing};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Tell(PeerId, Note),
    /// It sent a listing that no honest node would have.
    Expel(PeerId),
}

#[derive(Default)]
struct Link {
    carries: bool,
    /// It has asked for this node's news.
    watches: bool,
    height: u32,
    /// Announced by it, and not yet asked for.
    offered: Vec<Id>,
    /// It has more than it announced, and something that it sent since has been of use.
    has_more: bool,
    was_useful: bool,
    asked: Vec<Id>,
    /// While `asked` is empty, it is asked for nothing until then. Otherwise its answer is due then.
    due: Duration,
    /// Requests in a row that it has not answered.
    silences: u8,
    /// A comparison has yet to be answered.
    comparing: bool,
    /// Where the next list of differences for it starts.
    cursor: Option<Id>,
    given: Allowance,
    taken: Allowance,
}

pub struct Gossip {
    book: Book,
    carries: bool,
    /// Whether this node wants others' listings, as a carrier always does.
    wants: bool,
    block: Option<BlockId>,
    links: BTreeMap<PeerId, Link>,
    /// The carriers last compared with, oldest first.
    watched: VecDeque<PeerId>,
    /// Asked of some peer, or refused at this block.
    asked: BTreeSet<Id>,
    refused: BTreeSet<Id>,
    news: BTreeSet<(Reverse<u64>, OutPoint)>,
    news_pace: Allowance,
    next_news: Duration,
    next_comparison: Duration,
    outputs: VecDeque<Output>,
}

impl Gossip {
    pub fn new(book: Book, carries: bool) -> Self {
        Self {
            book,
            carries,
            wants: carries,
            block: None,
            links: BTreeMap::new(),
            watched: VecDeque::new(),
            asked: BTreeSet::new(),
            refused: BTreeSet::new(),
            news: BTreeSet::new(),
            news_pace: Allowance::default(),
            next_news: Duration::ZERO,
            next_comparison: Duration::ZERO,
            outputs: VecDeque::new(),
        }
    }

    pub fn book(&self) -> &Book {
        &self.book
    }

    pub fn book_mut(&mut self) -> &mut Book {
        &mut self.book
    }

    /// The block that the book was last checked against.
    pub fn block(&self) -> Option<BlockId> {
        self.block
    }

    /// Whether only a peer's note or a trader can give it work, so that peers and blocks need not be followed.
    pub fn is_idle(&self) -> bool {
        self.book.is_empty()
            && self.wants == self.carries
            && !self.links.values().any(Link::is_busy)
    }

    /// Whether it has all that it knows its peers to have.
    pub fn is_loaded(&self) -> bool {
        let answered = |peer| self.links.get(peer).is_some_and(|link| !link.comparing);
        (self.carries || self.watched.iter().any(answered))
            && !self.links.values().any(Link::is_busy)
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Takes the lasting peers, each with whether it carries the book.
    pub fn set_peers(&mut self, peers: &BTreeMap<PeerId, bool>) {
        for (_, gone) in self.links.extract_if(.., |peer, _| !peers.contains_key(peer)) {
            gone.asked.iter().for_each(|id| _ = self.asked.remove(id));
        }
        self.watched.retain(|peer| peers.contains_key(peer));
        for (&peer, &carries) in peers {
            if let Entry::Vacant(place) = self.links.entry(peer) {
                place.insert(Link { carries, ..Link::default() });
                if carries && self.carries && self.book.listings() > 0 {
                    self.compare(peer, true);
                } else if carries {
                    self.offer_own(peer);
                }
            }
        }
    }

    /// Starts or stops a leaf's following of others' listings.
    pub fn want(&mut self, wants: bool) {
        if self.wants && !wants && !self.carries {
            self.outputs.extend(self.watched.drain(..).map(|peer| Output::Tell(peer, Note::Stop)));
            self.links
                .values_mut()
                .for_each(|link| (link.offered, link.has_more) = (Vec::new(), false));
            self.book.keep_only_own();
        }
        if !self.wants && wants {
            // Those that it only told of its own listings send it no news.
            self.watched.clear();
        }
        self.wants = wants || self.carries;
    }

    /// Lists something that this node made or found. One that the ledger does not bear out is left out.
    pub fn publish(&mut self, listing: Listing, ledger: &dyn Ledger, now: Duration) {
        let (outpoint, is_own) = (listing.outpoint(), !matches!(listing, Listing::Spent { .. }));
        self.follow(ledger);
        if self.book.admit(listing, is_own, ledger, now) == Ok(true) {
            self.add_news(outpoint);
        }
    }

    pub fn receive(&mut self, peer: PeerId, note: Note, ledger: &dyn Ledger, now: Duration) {
        self.follow(ledger);
        let Some(link) = self.links.get_mut(&peer) else { return };
        let height = self.block.map_or(0, |block| block.height);
        match note {
            Note::Compare { summary, back } if self.carries => {
                link.watches = true;
                // The search costs about as much as sending a few dozen listings.
                if !link.given.take(now, WANT_IDS as u32 / 4, LISTING_BURST, LISTING_INTERVAL) {
                    return;
                }
                // Each peer starts somewhere else, so that a new node can fetch from several at once.
                let from = link.cursor.unwrap_or(Id([peer.0.wrapping_mul(0x9d) as u8; 12]));
                let Some(ids) = self.book.differences(&summary, from, QUEUED_IDS) else { return };
                let more = ids.len() == QUEUED_IDS;
                link.cursor = ids.last().copied().or(link.cursor);
                self.outputs.push_back(Output::Tell(peer, Note::Have { height, ids, more }));
                if back && summary != self.book.summary() {
                    self.compare(peer, false);
                }
            }
            Note::Compare { .. } => {}
            Note::Stop => link.watches = false,
            Note::Have { height, ids, more } if self.wants => {
                let new = ids.into_iter().filter(|id| self.book.get(id).is_none());
                let room = (2 * QUEUED_IDS).saturating_sub(link.offered.len());
                link.offered.extend(new.take(room));
                (link.height, link.comparing) = (height, false);
                link.has_more |= more;
            }
            Note::Have { .. } => {}
            Note::Want(ids) => {
                let (mut listings, mut bytes) = (Vec::new(), 0);
                for listing in ids.iter().take(WANT_IDS).filter_map(|id| self.book.get(id)) {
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
                self.outputs.push_back(Output::Tell(peer, Note::Listings(listings)));
            }
            Note::Listings(listings) => self.take(peer, listings, ledger, now),
        }
    }

    /// Only what was asked for is looked at, so this node sets the pace of its own checking.
    fn take(&mut self, peer: PeerId, listings: Vec<Listing>, ledger: &dyn Ledger, now: Duration) {
        let Some(link) = self.links.get_mut(&peer).filter(|link| !link.asked.is_empty()) else {
            return;
        };
        let mut asked: BTreeSet<Id> = std::mem::take(&mut link.asked).into_iter().collect();
        (link.due, link.silences) = (now, 0);
        self.asked.retain(|id| !asked.contains(id));
        let mut was_useful = false;
        for listing in listings.into_iter().take(WANT_IDS) {
            let (id, outpoint) = (listing.id(), listing.outpoint());
            if !asked.remove(&id) || !self.wants {
                continue;
            }
            match self.book.admit(listing, false, ledger, now) {
                Ok(true) => {
                    was_useful = true;
                    if self.carries {
                        self.add_news(outpoint);
                    }
                }
                Ok(false) | Err(Flaw::Stale) if self.refused.len() < REFUSED_IDS => {
                    _ = self.refused.insert(id)
                }
                Ok(false) | Err(Flaw::Stale) => {}
                Err(Flaw::Forged) => return self.outputs.push_back(Output::Expel(peer)),
            }
        }
        self.links.entry(peer).and_modify(|link| link.was_useful |= was_useful);
    }

    /// Does what is due, and says when to call again if nothing else happens. Also call it after
    /// any other call, and when the node shows another block.
    pub fn advance(&mut self, ledger: &dyn Ledger, now: Duration) -> Option<Duration> {
        self.follow(ledger);
        let fetching = self.fetch(ledger, now);
        [fetching, self.announce(now), self.keep_comparing(now)].into_iter().flatten().min()
    }

    /// Checks the book against the block that the node shows, unless it is not synced.
    pub fn follow(&mut self, ledger: &dyn Ledger) {
        if self.block != Some(ledger.block()) && ledger.is_synced() {
            self.block = Some(ledger.block());
            self.book.follow(ledger);
            self.refused.clear();
        }
    }

    fn fetch(&mut self, ledger: &dyn Ledger, now: Duration) -> Option<Duration> {
        for link in self.links.values_mut().filter(|link| !link.asked.is_empty() && link.due <= now)
        {
            link.asked.iter().for_each(|id| _ = self.asked.remove(id));
            // One note may be lost, so it is asked again, after the others have had their turn.
            link.offered.append(&mut link.asked);
            link.silences += 1;
            link.due = now + REST * link.silences.into();
            if link.silences == MAX_SILENCES {
                (link.offered, link.silences) = (Vec::new(), 0);
            }
        }
        let height = Some(ledger.block().height).filter(|_| ledger.is_synced());
        let mut exhausted = Vec::new();
        for (&peer, link) in self.links.iter_mut().filter(|(_, link)| link.asked.is_empty()) {
            link.offered.retain(|id| self.book.get(id).is_none() && !self.refused.contains(id));
            // A peer that is a block ahead has listings that this node would refuse for now.
            if link.due > now || height < Some(link.height) {
                continue;
            }
            // What another peer has been asked for stays here, in case that one withholds it.
            let free = link.offered.iter().filter(|id| !self.asked.contains(id));
            let ids: BTreeSet<Id> = free.take(WANT_IDS).copied().collect();
            if link.offered.is_empty()
                && std::mem::take(&mut link.has_more)
                && std::mem::take(&mut link.was_useful)
            {
                exhausted.push(peer);
            } else if ids.is_empty() {
                continue;
            } else if link.taken.take(now, ids.len() as u32, LISTING_BURST, LISTING_INTERVAL) {
                link.offered.retain(|id| !ids.contains(id));
                self.asked.extend(&ids);
                (link.asked, link.due) = (ids.into_iter().collect(), now + WANT_TIMEOUT);
                self.outputs.push_back(Output::Tell(peer, Note::Want(link.asked.clone())));
            } else {
                link.due = now + LISTING_INTERVAL * ids.len() as u32;
            }
        }
        exhausted.into_iter().for_each(|peer| self.compare(peer, false));
        self.links
            .values()
            .filter(|link| link.is_busy() && link.due > now)
            .map(|link| link.due)
            .min()
    }

    fn add_news(&mut self, outpoint: OutPoint) {
        self.news.extend(self.book.standing(&outpoint).map(|held| (Reverse(held.stake), outpoint)));
        if self.news.len() > BOOK_SLOTS {
            self.news.pop_last();
        }
    }

    fn announce(&mut self, now: Duration) -> Option<Duration> {
        if !self.news.is_empty() && self.next_news <= now {
            let mut ids = Vec::new();
            self.news.retain(|(_, outpoint)| {
                let Some(held) = self.book.standing(outpoint) else { return false };
                let goes = ids.len() < QUEUED_IDS
                    && held.announced.is_none_or(|at| at + ENTRY_GAP <= now)
                    && self.news_pace.take(now, 1, BOOK_SLOTS as u32, NEWS_INTERVAL);
                if goes {
                    ids.push(held.id);
                    self.book.note_announced(outpoint, now);
                }
                !goes
            });
            let listeners = self.links.iter().filter(|(_, link)| link.carries || link.watches);
            for peer in listeners.map(|(peer, _)| *peer).collect::<Vec<_>>() {
                self.tell_of(peer, ids.clone());
            }
            self.next_news = now + NEWS_GAP;
        }
        (!self.news.is_empty()).then_some(self.next_news)
    }

    fn tell_of(&mut self, peer: PeerId, ids: Vec<Id>) {
        if let Some(BlockId { height, .. }) = self.block.filter(|_| !ids.is_empty()) {
            self.outputs.push_back(Output::Tell(peer, Note::Have { height, ids, more: false }));
        }
    }

    fn offer_own(&mut self, peer: PeerId) {
        let own: Vec<_> = self.book.all().filter(|held| held.is_own).map(|held| held.id).collect();
        own.chunks(QUEUED_IDS).for_each(|ids| self.tell_of(peer, ids.to_vec()));
    }

    /// Turns to each carrier in turn, so that no few of them can hide a listing for long.
    fn keep_comparing(&mut self, now: Duration) -> Option<Duration> {
        let watches = self.wants && !self.carries;
        if !watches && self.book.listings() == 0 {
            self.next_comparison = now + COMPARE_INTERVAL;
            return None;
        }
        let carriers: Vec<_> =
            self.links.iter().filter(|(_, link)| link.carries).map(|(peer, _)| *peer).collect();
        let least = if watches { WATCHED_PEERS.min(carriers.len()) } else { 0 };
        while self.next_comparison <= now || self.watched.len() < least {
            self.next_comparison = now + COMPARE_INTERVAL;
            let after = carriers.partition_point(|peer| Some(peer) <= self.watched.back());
            let mut round = carriers[after..].iter().chain(&carriers[..after]);
            let unwatched = round.find(|peer| !self.watched.contains(peer));
            let Some(&peer) = unwatched.or(self.watched.front()) else { break };
            self.watched.retain(|watched| *watched != peer);
            self.watched.push_back(peer);
            if self.wants {
                self.compare(peer, self.carries);
            }
            if !self.carries {
                self.offer_own(peer);
            }
            if self.watched.len() > WATCHED_PEERS {
                let oldest = self.watched.pop_front().filter(|_| watches);
                self.outputs.extend(oldest.map(|peer| Output::Tell(peer, Note::Stop)));
            }
        }
        Some(self.next_comparison)
    }

    fn compare(&mut self, peer: PeerId, back: bool) {
        self.links.entry(peer).and_modify(|link| link.comparing = true);
        self.outputs
            .push_back(Output::Tell(peer, Note::Compare { summary: self.book.summary(), back }));
    }
}

impl Link {
    fn is_busy(&self) -> bool {
        !self.offered.is_empty() || !self.asked.is_empty()
    }
}
