//! All that the node waits for before it previews or places an order, of whatever kind.

use std::task::{Poll, ready};
use std::time::Duration;

use kestrel_protocol::Service;
use kestrel_wallet::Relisting;

use super::provider_poll::ProviderPoll;
use super::swaps::SwapsWait;
use super::{Effect, Turn};
use crate::BestRows;
use crate::limits::{
    BOOK_RETRY, HEARING_TIMEOUT, OFFER_BOOK_WAIT, ORDER_SEARCH_WAIT, SEARCH_POLL, VETTED_ROWS,
    VETTING_TIMEOUT, VETTING_WAIT,
};
use crate::message::{Call, decode, encode};
use crate::price::{Extent, Prices};

/// Waits for the search after a long absence, so that the first order need not be repeated.
#[derive(Default)]
pub(super) struct SearchWait {
    until: Option<Duration>,
}

impl SearchWait {
    pub fn poll(&mut self, turn: &mut Turn) -> Poll<()> {
        let until = self.until.get_or_insert(turn.now() + ORDER_SEARCH_WAIT);
        let is_behind = turn.ledger.is_synced() && turn.wallet.signs_from().is_some();
        if is_behind && !turn.is_closing && !turn.has_reached(*until) {
            turn.agenda.awaits_search = true;
            turn.has_reached(turn.now() + SEARCH_POLL);
            return Poll::Pending;
        }
        *until = Duration::ZERO;
        Poll::Ready(())
    }
}

#[derive(Default)]
pub(crate) struct Needs {
    /// The providers' clocks, for an order that has an end.
    pub clocks: bool,
    /// The part of the book that these listings could cross.
    pub book: Option<Relisting>,
    /// Whether to keep asking while nobody shows the book, since a busy provider refuses.
    pub insists: bool,
    /// A new statement of a current provider.
    pub provider: bool,
    /// The best rows, as far as the node has them by the end.
    pub rows: bool,
    /// The prices of the latest swaps.
    pub swaps: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Heard {
    pub rows: Option<BestRows>,
    /// Whether a provider was needed, and none was heard.
    pub lacks_provider: bool,
    pub prices: Prices,
}

/// The waits for some [`Needs`]. A provider is heard last, so that its word is fresh at the signature.
pub(super) struct Waits {
    clocks: bool,
    book: Option<BookWait>,
    provider: Option<Hearing>,
    rows: bool,
    swaps: Option<SwapsWait>,
    heard: Heard,
}

impl Waits {
    pub fn new(Needs { clocks, book, insists, provider, rows, swaps }: Needs) -> Self {
        Self {
            clocks,
            book: book.map(|listed| BookWait::new(listed, insists)),
            provider: provider.then(Hearing::default),
            rows,
            swaps: swaps.then(SwapsWait::default),
            heard: Heard { lacks_provider: provider, ..Heard::default() },
        }
    }

    /// For an order that has just traded with the book, and so has waited for its peers already.
    pub fn before_listing() -> Self {
        let book = Some(BookWait { stage: Stage::Providers(None), ..BookWait::default() });
        Self { book, ..Self::new(Needs { provider: true, ..Needs::default() }) }
    }

    /// Once it is pending, poll it in every turn. A node that is stopping waits for nothing.
    pub fn poll(&mut self, turn: &mut Turn) -> Poll<&Heard> {
        if !turn.is_closing {
            if let Some(Poll::Ready(prices)) = self.swaps.as_mut().map(|it| it.poll(turn)) {
                (self.swaps, self.heard.prices) = (None, prices);
            }
            if std::mem::take(&mut self.clocks) {
                turn.emit(Effect::CompareClocks);
                turn.agenda.wake_now();
                return Poll::Pending;
            }
            if let Some(book) = &mut self.book {
                ready!(book.poll(turn));
                self.book = None;
            }
            if let Some(hearing) = &mut self.provider {
                self.heard.lacks_provider = !ready!(hearing.poll(turn));
                self.provider = None;
            }
            if self.swaps.is_some() {
                return Poll::Pending;
            }
        }
        if self.swaps.is_some() {
            self.heard.prices.extent = Extent::Provisional;
        }
        self.heard.rows = self.rows.then(|| best_rows(turn));
        Poll::Ready(&self.heard)
    }
}

pub(super) fn best_rows(turn: &mut Turn) -> BestRows {
    turn.gossip.book_mut().mark_own(turn.wallet);
    BestRows::read(turn.gossip, turn.now())
}

/// Heartbeats take up to 19 s to show that every provider is lost. An order that trades with the book
/// needs no hearing, since it asks providers about each of its swaps.
#[derive(Default)]
struct Hearing {
    /// The call, and when it is given up.
    open: Option<(u64, Duration)>,
}

impl Hearing {
    fn poll(&mut self, turn: &mut Turn) -> Poll<bool> {
        let begin = || (turn.request(Effect::HearProvider), turn.now() + HEARING_TIMEOUT);
        let (call, until) = *self.open.get_or_insert_with(begin);
        match turn.answer(call) {
            Poll::Pending if turn.ledger.is_synced() && !turn.has_reached(until) => Poll::Pending,
            answer => {
                Poll::Ready(matches!(answer, Poll::Ready(Some(_))) && turn.ledger.is_synced())
            }
        }
    }
}

#[derive(Default)]
struct BookWait {
    listed: Relisting,
    insists: bool,
    /// When it stops insisting.
    deadline: Option<Duration>,
    stage: Stage,
}

enum Stage {
    /// From that time on, for peers to show the best rows.
    Peers(Duration),
    /// For the providers' best rows, if no peer has shown any. So peers that withhold the book stop no
    /// listing. Shortlists won't do, since they leave out the lots that are larger than an order.
    Providers(Option<ProviderPoll<()>>),
    /// For the makers whose rows the last block has taken out. A further block does not prolong it.
    Makers(Option<Duration>),
    /// Until that time, for providers to say whether the asks under a new bid can still be taken.
    Vetting(Duration),
}

impl Default for Stage {
    fn default() -> Self {
        Self::Peers(Duration::ZERO)
    }
}

impl BookWait {
    fn new(listed: Relisting, insists: bool) -> Self {
        Self { listed, insists, ..Self::default() }
    }

    fn poll(&mut self, turn: &mut Turn) -> Poll<()> {
        loop {
            let (now, is_heard) = (turn.now(), turn.gossip.has_heard_book());
            self.stage = match &mut self.stage {
                Stage::Peers(from) if !turn.has_reached(*from) => return Poll::Pending,
                Stage::Peers(_) => {
                    let patience = turn.gossip.look(turn.ledger, now);
                    if !turn.gossip.knows_best(1, now) && !turn.has_reached(patience) {
                        turn.agenda.awaits_book = true;
                        return Poll::Pending;
                    }
                    Stage::Providers(None)
                }
                Stage::Providers(None) if is_heard || !turn.ledger.is_synced() => {
                    Stage::Makers(None)
                }
                Stage::Providers(asked) => {
                    ready!(ask_for_best(turn, asked));
                    let deadline = *self.deadline.get_or_insert(now + OFFER_BOOK_WAIT);
                    match self.insists && !turn.gossip.has_heard_book() && now < deadline {
                        true => Stage::Peers(now + BOOK_RETRY),
                        false => Stage::Makers(None),
                    }
                }
                Stage::Makers(_) if self.listed.added.is_empty() => return Poll::Ready(()),
                Stage::Makers(deadline) => {
                    let rows = best_rows(turn);
                    let settled_by = rows.settled_by(&self.listed.added);
                    if settled_by.is_some_and(|by| !turn.has_reached(*deadline.get_or_insert(by))) {
                        turn.agenda.awaits_book = true;
                        return Poll::Pending;
                    }
                    if !rows.has_ask_under(&self.listed) {
                        return Poll::Ready(());
                    }
                    turn.vet(0..VETTED_ROWS);
                    Stage::Vetting(now + VETTING_WAIT)
                }
                Stage::Vetting(until) => {
                    let is_over = turn.agenda.inquiries.is_empty() || turn.has_reached(*until);
                    return if is_over { Poll::Ready(()) } else { Poll::Pending };
                }
            };
        }
    }
}

fn ask_for_best(turn: &mut Turn, asked: &mut Option<ProviderPoll<()>>) -> Poll<()> {
    let providers = asked.get_or_insert_with(|| {
        ProviderPoll::begin(turn, Service::Market, &encode(&Call::Best), VETTING_TIMEOUT)
    });
    providers.collect(turn, |turn, _, body| {
        decode(body).map(|note| turn.gossip.take_providers_best(note, turn.ledger, turn.now()))
    });
    if providers.is_over(turn) { Poll::Ready(()) } else { Poll::Pending }
}
