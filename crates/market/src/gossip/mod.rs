//! Keeps a node's book like its peers'.
//!
//! Relays and providers *carry* the book: they announce the ids of new listings to each other
//! (`news`), and fetch each listing once (`fetch`). A leaf hears nothing unless it asks, and
//! announces only its own listings. Any note may be lost, so a node with listings also compares
//! summaries with one peer at a time (`compare`). With an empty book nobody sends anything, and no
//! timer runs.

mod compare;
mod fetch;
mod news;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_protocol::{Allowance, PeerId};
use kestrel_wallet::Ledger;

use crate::limits::{BOOK_INTEREST, BOOK_LOAD_WAIT};
use crate::message::Note;
use crate::{Book, Listing};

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
    /// Bounds the work that it can ask of this node.
    given: Allowance,
    supply: fetch::Supply,
    comparison: compare::Comparison,
}

pub struct Gossip {
    book: Book,
    carries: bool,
    /// Whether this node wants others' listings, as a carrier always does.
    wants: bool,
    /// A leaf wants them until then, because a trader has looked.
    interest: Option<Duration>,
    block: Option<BlockId>,
    links: BTreeMap<PeerId, Link>,
    fetching: fetch::Fetching,
    news: news::News,
    round: compare::Round,
    outputs: VecDeque<Output>,
}

impl Gossip {
    pub fn new(book: Book, carries: bool) -> Self {
        let (links, fetching, news, round, outputs) = Default::default();
        let (wants, interest, block) = (carries, None, None);
        Self { book, carries, wants, interest, block, links, fetching, news, round, outputs }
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
        self.book.is_empty() && self.wants == self.carries && !self.is_fetching()
    }

    /// Whether it has all that it knows its peers to have.
    pub fn is_loaded(&self) -> bool {
        (self.carries || self.round.was_answered) && !self.is_fetching()
    }

    fn is_fetching(&self) -> bool {
        self.links.values().any(|link| link.supply.is_busy())
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Takes the lasting peers, each with whether it carries the book.
    pub fn set_peers(&mut self, peers: &BTreeMap<PeerId, bool>) {
        for (peer, mut gone) in self.links.extract_if(.., |peer, _| !peers.contains_key(peer)) {
            self.fetching.release(&mut gone.supply);
            self.round.forget(peer);
        }
        for (&peer, &carries) in peers {
            if let Entry::Vacant(place) = self.links.entry(peer) {
                let link = place.insert(Link { carries, ..Link::default() });
                if carries && self.carries && self.book.listings() > 0 {
                    link.comparison.begin(true);
                } else if carries {
                    self.offer_own(peer, Duration::ZERO);
                }
            }
        }
    }

    /// Starts or stops carrying the book, as the node becomes a relay or a leaf.
    pub fn carry(&mut self, carries: bool) {
        if self.carries != carries {
            self.end_round();
            (self.carries, self.wants) = (carries, true);
        }
    }

    /// Notes that a trader wants to see the book, which a leaf then follows for a time. It returns the
    /// time until which the trader should wait for the book [to be loaded](Gossip::is_loaded).
    pub fn look(&mut self, now: Duration) -> Duration {
        let is_first = self.interest.replace(now + BOOK_INTEREST).is_none_or(|until| until <= now);
        self.want(true);
        if is_first || self.book.listings() == 0 { now + BOOK_LOAD_WAIT } else { now }
    }

    /// Starts or stops a leaf's following of others' listings.
    fn want(&mut self, wants: bool) {
        if self.carries || self.wants == wants {
            return;
        }
        self.end_round();
        self.wants = wants;
        for link in self.links.values_mut() {
            self.fetching.release(&mut std::mem::take(&mut link.supply));
        }
        self.book.keep_only_own();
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
        match note {
            Note::Compare { summary, back } if self.carries => {
                self.on_compare(peer, &summary, back, now)
            }
            Note::Stop => link.watches = false,
            Note::Have { height, ids, more } if self.wants => {
                self.round.was_answered |= link.comparison.end();
                link.supply.offer(
                    height,
                    ids.into_iter().filter(|id| self.book.get(id).is_none()),
                    more,
                );
            }
            Note::Want(ids) => self.on_want(peer, &ids, now),
            Note::Listings(listings) => self.on_listings(peer, listings, ledger, now),
            Note::Compare { .. } | Note::Have { .. } => {}
        }
    }

    /// Does what is due, and says when to call again if nothing else happens. Also call it after
    /// any other call, and when the node shows another block.
    pub fn advance(&mut self, ledger: &dyn Ledger, now: Duration) -> Option<Duration> {
        self.follow(ledger);
        self.interest.take_if(|until| *until <= now);
        self.want(self.interest.is_some());
        let lapses = self.interest.filter(|_| !self.carries);
        [self.fetch(ledger, now), self.announce(now), self.rotate(now), self.compare(now), lapses]
            .into_iter()
            .flatten()
            .min()
    }

    /// Checks the book against the block that the node shows, unless it is not synced.
    pub fn follow(&mut self, ledger: &dyn Ledger) {
        if self.block != Some(ledger.block()) && ledger.is_synced() {
            self.block = Some(ledger.block());
            self.book.follow(ledger);
            self.fetching.refused.clear();
        }
    }

    fn tell(&mut self, peer: PeerId, note: Note) {
        self.outputs.push_back(Output::Tell(peer, note));
    }

    fn height(&self) -> u32 {
        self.block.map_or(0, |block| block.height)
    }
}
