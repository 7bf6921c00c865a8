//! Keeps a node's book like its peers'.
//!
//! Dialable relays and providers *carry* the book: they announce the ids of new listings to each other
//! (`news`), and fetch each listing once (`fetch`). Any other node hears nothing unless it asks. A leaf
//! announces only its own listings, and a relay behind a router also serves on demand (`standby`). Any note may be lost, so a node with listings also compares
//! summaries with one peer at a time (`compare`). A trader does not wait for all that, but first gets
//! the best rows (`best`). While the book is empty and no trader looks, nobody sends anything, and no
//! timer runs.

mod best;
mod compare;
mod fetch;
mod news;
mod paths;
mod restake;
mod room;
mod shortlist;
mod standby;
mod taken;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bitcoin::{OutPoint, Transaction, TxOut};
use kestrel_chain::BlockId;
use kestrel_protocol::{Allowance, PeerId};
use kestrel_wallet::{Ledger, Offer, Side};

pub use self::paths::Name;
use self::paths::Path;
pub use self::shortlist::ShortlistDraft;
pub use self::standby::Role;
use crate::book::BUCKETS;
use crate::draw::Crowd;
use crate::expected::Expected;
use crate::limits::{
    AWAY_BLOCKS, BEST_FRESH, BOOK_INTEREST, BOOK_LOAD_WAIT, MAX_PATHS, ORDER_HEAD_START,
    PATH_NODES, QUORUM,
};
use crate::message::Note;
use crate::row::better;
use crate::vetting::Outputs;
use crate::{Book, Coverage, Listing, Row};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Tell(PeerId, Note),
    /// It sent a listing that no honest node would have.
    Expel(PeerId),
}

#[derive(Default)]
struct Link {
    role: Role,
    /// None unless this node has dialled it.
    name: Option<Name>,
    /// The paths that it has last named on standby: for its best rows, and for its whole book.
    paths: [Vec<Path>; 2],
    /// It has asked for this node's news.
    watches: bool,
    /// Bounds the work that it can ask of this node.
    given: Allowance,
    /// This node's listings that it has last said it has no room for.
    no_room: BTreeSet<OutPoint>,
    untold: Option<news::Untold>,
    supply: fetch::Supply,
    comparison: compare::Comparison,
    owed: standby::Owed,
}

impl Link {
    /// The paths of its answers. If this node is on standby, a peer with no name could be on any other's.
    fn paths(&self, is_whole: bool, own_role: Role) -> Vec<Path> {
        match (self.role, self.name) {
            (_, None) if own_role == Role::Standby => Vec::new(),
            (Role::Carrier, name) => vec![Vec::from_iter(name)],
            (_, Some(name)) => paths::through(name, self.paths[usize::from(is_whole)].clone()),
            (_, None) => Vec::new(),
        }
    }

    fn is_busy(&self) -> bool {
        self.supply.is_busy() || self.comparison.is_open()
    }
}

/// How many of so many peers must have shown a part of the book.
fn quorum_of(peers: usize) -> usize {
    QUORUM.min(peers / 2 + 1)
}

pub struct Gossip {
    pub(crate) vetting: Outputs,
    book: Book,
    crowd: Crowd,
    /// Only a provider has one.
    notary: Option<taken::Notary>,
    /// Bounds a provider's answers to traders whose peers show no book.
    given: Allowance,
    expected: Expected,
    /// The block at which those were last looked for in the ledger.
    expected_at: Option<BlockId>,
    role: Role,
    /// Whether this node wants others' listings, as a carrier always does.
    wants: bool,
    /// Any other node wants them until then, because a trader has looked.
    interest: Option<Duration>,
    /// A node on standby also wants them until then, because a peer has asked.
    demand: Option<Duration>,
    /// A peer has asked it to turn to its own neighbours, for as long as that lasts.
    goes_further: bool,
    /// It also wants them while it has listings of its own, which its few carriers could otherwise hide.
    has_own: bool,
    /// Until then a trader waits for rows that have not come.
    patience: Option<Duration>,
    best: Option<best::Best>,
    /// Until then the rest of the book stays out of an order's way.
    held_until: Duration,
    block: Option<BlockId>,
    /// How often the node has woken from a sleep.
    wakes: u64,
    links: BTreeMap<PeerId, Link>,
    fetching: fetch::Fetching,
    news: news::News,
    unstaked: Option<restake::Unstaked>,
    /// Whether it has a listing that no carrier has been asked about.
    asks_for_room: bool,
    round: compare::Round,
    outputs: VecDeque<Output>,
}

impl Gossip {
    pub fn new(book: Book, role: Role) -> Self {
        let (links, fetching, news, round, outputs) = Default::default();
        let (interest, demand, patience, best, block) = Default::default();
        Self {
            book,
            vetting: Outputs::default(),
            crowd: Crowd::default(),
            notary: None,
            given: Allowance::default(),
            expected: Expected::default(),
            expected_at: None,
            role,
            wants: role == Role::Carrier,
            interest,
            demand,
            goes_further: false,
            has_own: false,
            patience,
            best,
            held_until: Duration::ZERO,
            block,
            wakes: 0,
            links,
            fetching,
            news,
            unstaked: None,
            asks_for_room: false,
            round,
            outputs,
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
        let is_fetching = self.best.is_some() || self.links.values().any(Link::is_busy);
        self.book.is_empty()
            && self.expected.is_empty()
            && self.wants == self.carries()
            && self.interest.is_none()
            && !is_fetching
    }

    /// How much it knows of the rows whose makers are on `side`.
    pub fn coverage(&self, side: Side) -> Coverage {
        match &self.best {
            _ if self.has_compared() => Coverage::Whole,
            Some(best) => best.coverage(side, self.quorum()),
            None => Coverage::Unknown,
        }
    }

    /// The rows whose makers are on `side`, best first, as far as the coverage goes. Beyond it, a row's
    /// place in the list would claim that there is none between it and the one before.
    pub fn known_rows(&self, side: Side, now: Duration) -> Vec<Row<'_>> {
        let mut rows = self.book.sorted_rows(side, now);
        if let Coverage::UpTo(cut) = self.coverage(side) {
            rows.truncate(rows.partition_point(|row| better(row.rate, cut).is_le()));
        }
        rows
    }

    /// Whether it knows the best `count` rows of each side.
    pub fn knows_best(&self, count: usize, now: Duration) -> bool {
        [Side::Sell, Side::Buy].into_iter().all(|side| match self.coverage(side) {
            Coverage::Unknown => false,
            Coverage::UpTo(_) => self.known_rows(side, now).len() >= count,
            Coverage::Whole => true,
        })
    }

    /// Whether at least one carrier has shown its best rows.
    pub fn has_heard_book(&self) -> bool {
        !self.round.drained.is_empty() || self.best.as_ref().is_some_and(best::Best::is_heard)
    }

    /// Whether it knows all of both sides.
    pub fn is_loaded(&self) -> bool {
        [Side::Sell, Side::Buy].into_iter().all(|side| self.coverage(side) == Coverage::Whole)
    }

    /// Whether a quorum of carriers have shown their whole books. News has kept this one up since.
    fn has_compared(&self) -> bool {
        self.round.votes >= self.quorum()
    }

    /// Whether a peer may take this node's word for what the book lacks.
    ///
    /// An idle carrier is sure of its empty book, and stays so when its own trader's look makes it ask
    /// around. Otherwise carriers that look together would each wait for another to be sure.
    fn is_sure(&self, ledger: &dyn Ledger) -> bool {
        let is_loading = |Link { comparison, supply, .. }: &Link| {
            let may_differ = self.book.listings() > 0 || comparison.follows_difference();
            comparison.is_open() && may_differ || supply.has_backlog()
        };
        ledger.is_synced()
            && match self.role {
                Role::Carrier => self.has_compared() || !self.links.values().any(is_loading),
                Role::Standby | Role::Leaf => self.vouches_for_all(),
            }
    }

    fn quorum(&self) -> usize {
        let standbys = if self.leans_on_standbys() { self.peers(Role::Standby).count() } else { 0 };
        quorum_of(self.peers(Role::Carrier).count() + standbys)
    }

    fn carries(&self) -> bool {
        self.role == Role::Carrier
    }

    fn peers(&self, role: Role) -> impl Iterator<Item = PeerId> {
        self.links.iter().filter(move |(_, link)| link.role == role).map(|(peer, _)| *peer)
    }

    /// Whether it announces the listings that it gets from this peer.
    fn passes_on(&self, from: PeerId) -> bool {
        let is_from_carrier = self.links.get(&from).is_some_and(|it| it.role == Role::Carrier);
        self.carries() || self.demand.is_some() && (self.vouches_for_all() || !is_from_carrier)
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Takes the lasting peers, each with its role.
    pub fn set_peers(&mut self, peers: &BTreeMap<PeerId, Role>) {
        let has_compared = self.has_compared();
        for (peer, mut gone) in self.links.extract_if(.., |peer, _| !peers.contains_key(peer)) {
            self.fetching.release(&mut gone.supply);
            self.round.forget(peer);
            // It may come back under another id, and must not count twice towards a quorum.
            self.best.iter_mut().for_each(|best| best.forget(peer));
        }
        if !has_compared {
            self.round.keep_drained(|peer| peers.contains_key(peer));
        }
        if self.links.is_empty() {
            // News was missed, as it is during a sleep.
            self.end_round();
        }
        for (&peer, &role) in peers {
            let link = self.links.entry(peer).or_default();
            let is_new_carrier =
                std::mem::replace(&mut link.role, role) != role && role == Role::Carrier;
            if is_new_carrier && self.role == Role::Carrier && self.book.listings() > 0 {
                link.comparison.begin(true);
            } else if is_new_carrier {
                self.offer_own(peer, Duration::ZERO);
            }
        }
    }

    /// Takes the names of those peers that it has dialled.
    pub fn set_names(&mut self, names: impl IntoIterator<Item = (PeerId, Name)>) {
        for (peer, name) in names {
            self.links.entry(peer).and_modify(|link| link.name = Some(name));
        }
    }

    /// Takes the number of the node's wakes. It has missed news in each sleep, even if its connections
    /// have lasted, and so knows none of the book until it has asked again.
    pub fn set_wakes(&mut self, wakes: u64) {
        if std::mem::replace(&mut self.wakes, wakes) != wakes {
            self.end_round();
            (self.best, self.unstaked, self.patience) = (None, None, None);
        }
    }

    pub fn set_role(&mut self, role: Role) {
        if self.carries() != (role == Role::Carrier) {
            self.end_round();
            self.links.values_mut().for_each(|link| link.no_room.clear());
            self.wants = true;
        }
        self.role = role;
    }

    /// Notes that a trader wants to see the book, which a leaf then follows for a time. It returns the
    /// time until which the trader should wait for the [coverage](Gossip::coverage) that it needs.
    pub fn look(&mut self, ledger: &dyn Ledger, now: Duration) -> Duration {
        self.release_comparison();
        let is_first = self.interest.replace(now + BOOK_INTEREST).is_none_or(|until| until <= now);
        if is_first && self.book.is_empty() {
            // It has been idle, and so has not followed its peers.
            self.end_round();
        }
        self.want(true);
        if self.has_compared() || !ledger.is_synced() {
            return now;
        }
        self.prefetch(now);
        self.follow(ledger, now);
        self.read_best(ledger, now);
        self.patience.take_if(|until| *until + BEST_FRESH <= now);
        *self.patience.get_or_insert(now + BOOK_LOAD_WAIT)
    }

    /// The same for an order, which mostly needs only the best rows. If the node is only now beginning to
    /// fetch the book, the rest waits until the order should have left.
    pub(crate) fn look_for_order(&mut self, ledger: &dyn Ledger, now: Duration) -> Duration {
        let held_until = if self.wants { self.held_until } else { now + ORDER_HEAD_START };
        let patience = self.look(ledger, now);
        self.held_until = held_until;
        patience
    }

    pub(crate) fn release_comparison(&mut self) {
        self.held_until = Duration::ZERO;
    }

    /// Asks for the best rows unless it has fresh ones, since a trader may soon look.
    pub fn prefetch(&mut self, now: Duration) {
        if !self.best.as_ref().is_some_and(|best| best.is_fresh(now)) {
            self.best = Some(best::Best::new(now));
        }
    }

    /// Starts or stops the following of others' listings, unless it carries them.
    fn want(&mut self, wants: bool) {
        if self.carries() || self.wants == wants {
            return;
        }
        self.end_round();
        self.wants = wants;
        for link in self.links.values_mut() {
            self.fetching.release(&mut std::mem::take(&mut link.supply));
            (link.watches, link.owed) = Default::default();
        }
        self.book.keep_only_own();
    }

    /// Lists something that this node made or found. One that the ledger does not bear out is left out.
    pub fn publish(&mut self, listing: Listing, ledger: &dyn Ledger, now: Duration) {
        let (outpoint, is_own) = (listing.outpoint(), !matches!(listing, Listing::Spent { .. }));
        self.follow(ledger, now);
        let size = |book: &Book| book.at(&outpoint).map(Listing::slots);
        let old_size = size(&self.book);
        if self.book.admit(listing, is_own, ledger, now) == Ok(true) {
            self.add_news(outpoint);
            self.asks_for_room |= size(&self.book) != old_size;
            self.has_own |= is_own;
        }
    }

    /// Takes a raw transaction that this provider's full node has accepted.
    pub fn note_accepted(&mut self, raw_transaction: &[u8], now: Duration) {
        if let Ok(transaction) = bitcoin::consensus::deserialize::<Transaction>(raw_transaction) {
            if self.book.note_accepted(&transaction) {
                self.crowd.add(now);
            }
            self.expected.note_accepted(&transaction, self.book.network());
        }
    }

    /// Says whether it will list this offer once its opening, which the full node has accepted, is mined.
    pub fn expect(&mut self, offer: Offer, ledger: &dyn Ledger, now: Duration) -> bool {
        let is_held = self.expected.add(offer, self.book.network());
        // The block may have come since the seller sent it.
        is_held.then(|| self.list_expected(ledger, now)).is_some()
    }

    /// The outputs of the offers that it will list once they are mined.
    pub fn expected(&self) -> Vec<OutPoint> {
        self.expected.lots()
    }

    /// Forgets those that the full node no longer has. Their sellers may have been told that they
    /// have ended, so a reorganisation must not list them.
    pub fn forget_expected(&mut self, lots: &BTreeSet<OutPoint>) {
        self.expected.forget(lots);
    }

    /// The offers that it lists or expects, each with the last height of its listing.
    pub fn standing_offers(&self) -> Vec<(Offer, u32)> {
        let expected = self.expected.standing().map(|it| Listing::offer(it.clone(), self.height()));
        let offers = self.book.all().map(|held| &held.listing);
        let offers = offers.filter(|listing| matches!(listing, Listing::Offer { .. })).cloned();
        let parts = |listing| match listing {
            Listing::Offer { offer, until } => Some((offer, until)),
            _ => None,
        };
        expected.chain(offers).filter_map(parts).collect()
    }

    /// The output that the book's offer on `lot` was signed for, even if a block has just spent it.
    pub fn offered_output(&self, lot: &OutPoint) -> Option<TxOut> {
        let Listing::Offer { offer, .. } = self.book.kept_at(lot)? else { return None };
        Some(offer.prevout())
    }

    /// Lists another's listing that no peer has sent, if the ledger bears it out.
    pub fn adopt(&mut self, listing: Listing, ledger: &dyn Ledger, now: Duration) {
        let outpoint = listing.outpoint();
        if self.book.admit(listing, false, ledger, now) == Ok(true) {
            self.add_news(outpoint);
        }
    }

    fn list_expected(&mut self, ledger: &dyn Ledger, now: Duration) {
        for offer in self.expected.take_mined(ledger) {
            self.adopt(Listing::offer(offer, ledger.block().height), ledger, now);
        }
    }

    pub fn receive(&mut self, peer: PeerId, note: Note, ledger: &dyn Ledger, now: Duration) {
        self.follow(ledger, now);
        let (carries, stands_by) = (self.carries(), self.role == Role::Standby);
        let Some(link) = self.links.get_mut(&peer) else { return };
        match note {
            Note::Compare { summary, back } if carries => {
                self.on_compare(peer, (&summary, back), ledger, now)
            }
            Note::Compare { summary, back } if stands_by && summary.len() <= BUCKETS => {
                self.owe_comparison(peer, (summary, back), now)
            }
            Note::Stop => (link.watches, link.owed.comparison) = (false, None),
            Note::Have { height, ids } if self.wants => {
                let new = ids.into_iter().filter(|id| self.book.named(id).is_none());
                link.supply.offer(height, new, false);
            }
            Note::Differences { height, ids, more, is_sure } if self.wants => {
                link.comparison.answered(is_sure);
                let new = ids.into_iter().filter(|id| self.book.get(id).is_none());
                link.supply.offer(height, new, more);
            }
            Note::GetBest if carries => self.on_get_best(peer, ledger, now),
            Note::GetBest if stands_by => self.owe_best(peer, now),
            Note::Paths { is_whole, mut paths } => {
                paths.retain(|path| (1..PATH_NODES).contains(&path.len()));
                paths.truncate(MAX_PATHS);
                // Its earlier answers did not rest on these.
                if is_whole && paths != link.paths[1] {
                    link.comparison.break_off();
                }
                link.paths[usize::from(is_whole)] = paths;
            }
            Note::Further => self.goes_further = stands_by,
            Note::Best { listings, cuts } => self.on_best(peer, listings, cuts),
            Note::AskRoom(claims) if carries => self.on_ask_room(peer, claims, now),
            Note::NoRoom(outpoints) if !carries => {
                let is_own = |at: &OutPoint| self.book.standing(at).is_some_and(|it| it.is_own);
                link.no_room = outpoints.into_iter().filter(is_own).collect();
            }
            Note::Want(ids) => self.on_want(peer, &ids, now),
            Note::Listings(listings) => self.on_listings(peer, listings, ledger, now),
            Note::Compare { .. }
            | Note::Have { .. }
            | Note::Differences { .. }
            | Note::GetBest
            | Note::AskRoom(_)
            | Note::NoRoom(_) => {}
        }
    }

    /// Does what is due, and says when to call again if nothing else happens. Also call it after
    /// any other call, and when the node shows another block.
    pub fn advance(&mut self, ledger: &dyn Ledger, now: Duration) -> Option<Duration> {
        self.follow(ledger, now);
        if std::mem::replace(&mut self.expected_at, self.block) != self.block {
            self.list_expected(ledger, now);
        }
        self.interest.take_if(|until| *until <= now);
        self.demand.take_if(|until| *until <= now);
        self.goes_further &= self.demand.is_some();
        let is_selling = self.role == Role::Standby && self.has_own;
        self.want(self.interest.or(self.demand).is_some() || is_selling);
        let note = self.sign_note(ledger, now);
        let (best, fetch, news) =
            (self.ask_for_best(ledger, now), self.fetch(ledger, now), self.announce(now));
        self.answer_owed(ledger, now);
        if std::mem::take(&mut self.asks_for_room) {
            self.sources(0).into_iter().for_each(|peer| self.ask_for_room(peer));
        }
        // A comparison brings up to the whole book, which must not slow a catch-up.
        let held = Some(self.held_until).filter(|until| now < *until);
        let compare =
            (ledger.is_synced() && held.is_none()).then(|| [self.rotate(now), self.compare(now)]);
        [self.interest, self.demand, best, fetch, news, held, note]
            .into_iter()
            .chain(compare.into_iter().flatten())
            .flatten()
            .min()
    }

    /// Checks the book against the block that the node shows, unless it is not synced.
    pub fn follow(&mut self, ledger: &dyn Ledger, now: Duration) {
        if self.block != Some(ledger.block()) && ledger.is_synced() {
            let last = self.block.replace(ledger.block());
            if last.is_some_and(|last| last.height + AWAY_BLOCKS < ledger.block().height) {
                self.end_round();
            }
            self.book.follow(ledger, now);
            self.has_own = self.has_own && self.book.all().any(|held| held.is_own);
            self.fetching.refused.clear();
            self.unstaked.take_if(|it| it.until <= now);
        }
    }

    fn tell(&mut self, peer: PeerId, note: Note) {
        self.outputs.push_back(Output::Tell(peer, note));
    }

    fn height(&self) -> u32 {
        self.block.map_or(0, |block| block.height)
    }
}
