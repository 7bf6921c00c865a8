//! Which quotes are open, and whether the wallet's own listings cross.

use kestrel_ledger::Tokens;
use serde::{Deserialize, Serialize};

use crate::api::State;
use crate::base::{CLOCK_STEP_SECONDS, Error, MAX_QUOTES, QUOTE_SECONDS, Result, Side, Terms};
use crate::history::Listings;
use crate::intents::{Activity, Offer, Posted, Quoted, Settings, is_on_offer};

/// An open quote, as takers see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quote {
    pub id: u64,
    /// Every part is priced from these.
    pub rate: Terms,
    pub least: Tokens,
    pub most: Tokens,
    /// How much longer it lasts.
    pub seconds: u32,
    /// The maker's own, in base units for 1,000 virtual bytes.
    pub least_fee_rate: Option<u64>,
}

impl Quote {
    /// Whether an honest maker could have listed it.
    pub fn is_sound(&self) -> bool {
        self.rate.check().is_ok()
            && [Tokens(1), self.least, self.most, self.rate.tokens].is_sorted()
    }
}

/// All that the wallet will have listed after an order.
#[derive(Clone, Debug, Default)]
pub struct Relisting {
    /// What the order newly puts on the book.
    pub added: Vec<Terms>,
    /// What was listed already, at a price no worse for takers. A refusal would leave that price standing.
    pub eased: Vec<Terms>,
    pub kept: Vec<Terms>,
}

impl Relisting {
    /// Whether the order lists nothing anew, so that nothing in the market or the day's fees may stop it.
    pub fn only_backs_off(&self) -> bool {
        self.added.is_empty()
    }
}

impl<'a> Listings<'a> {
    /// The ladder's quotes in its order, with those that are filled.
    pub fn rungs(&self, time: u64) -> Vec<(u64, &'a Posted)> {
        let mut rungs = Vec::from_iter(self.postings.running().filter(|(quote, posted)| {
            self.postings.is_rung(*quote) && seconds_left(&posted.settings, time) > 0
        }));
        let rate = |posted: &Posted| posted.settings.quoted.rate;
        rungs.sort_by(|(_, a), (_, b)| rate(a).cmp_in_book(rate(b)));
        rungs
    }

    /// Whether new settings give takers nothing that the present ones don't.
    pub fn gives_nothing_new(&self, quote: u64, new: &Settings) -> bool {
        self.postings.get(quote).is_some_and(|posted @ Posted { settings: old, .. }| {
            new.quoted.rate.cmp_for_taker(old.quoted.rate).is_ge()
                && self.tally(posted, new.quota).left() <= self.tally(posted, old.quota).left()
                && new.quoted.expires <= old.quoted.expires
                && (new.least, new.least_fee_rate) == (old.least, old.least_fee_rate)
                && new.fee_budget <= old.fee_budget
        })
    }

    pub fn check_place(&self, time: u64) -> Result<()> {
        match self.quotes(time).count() < MAX_QUOTES {
            true => Ok(()),
            false => {
                Err(Error::WrongState(format!("{MAX_QUOTES} quotes are open; cancel one first")))
            }
        }
    }

    /// The quotes that have neither ended nor been filled, with their items.
    pub fn negotiating(self) -> impl Iterator<Item = (u64, &'a Posted)> {
        self.postings
            .running()
            .filter(move |(_, posted)| self.activities.is_negotiating(posted.item))
    }

    /// The open quotes, each for all that is left of it.
    pub fn quotes(self, time: u64) -> impl Iterator<Item = Quote> {
        let quotes = self.negotiating().map(move |(id, posted)| {
            let Settings { quoted, quota, least_fee_rate, .. } = posted.settings;
            let (most, seconds) =
                (self.tally(posted, quota).left(), seconds_left(&posted.settings, time));
            Quote {
                id,
                rate: quoted.rate,
                least: quoted.least.min(most),
                most,
                seconds,
                least_fee_rate,
            }
        });
        // Failed fills can bring back more quotes than takers would read.
        quotes.filter(|quote| quote.seconds > 0).take(MAX_QUOTES)
    }

    /// Whether [`Listings::quotes`] leaves out an open quote's item as one too many.
    pub fn is_beyond_limit(&self, id: u64) -> bool {
        self.postings.running().nth(MAX_QUOTES).is_some()
            && self.negotiating().skip(MAX_QUOTES).any(|(_, posted)| posted.item == id)
    }

    /// The quote for which an item stands, if that is open.
    pub fn open_quote(&self, id: u64) -> Option<&Posted> {
        self.postings.get(self.postings.of_item(id).filter(|_| self.activities.is_negotiating(id))?)
    }

    pub fn quote_of(&self, id: u64) -> Result<u64> {
        let owner = self.activities.get(id)?.quote;
        let owner = owner.map_or(String::new(), |quote| format!(", but belongs to quote {quote}"));
        let no_quote = || Error::WrongState(format!("item {id} is no live quote{owner}"));
        self.postings.of_item(id).ok_or_else(no_quote)
    }

    /// The rate of a quote and what is left of it, if it is listed or will be without its owner's word.
    pub fn standing(&self, quote: u64) -> Option<(Terms, Tokens)> {
        let posted @ Posted { settings, .. } = self.postings.get(quote)?;
        let stands = self.postings.is_active(quote)
            && self.activities.is_negotiating(posted.item)
            && !self.is_paused_for_crossing(posted);
        let left = self.tally(posted, settings.quota).left();
        stands.then_some((settings.quoted.rate, left))
    }

    /// Whether a quote at `rate` is a bid above such an offer, which the wallet does not know to be gone.
    pub fn crosses_written_off_offer(&self, rate: Terms) -> bool {
        let items =
            self.postings.session.written_off.iter().flat_map(|&id| self.activities.get(id));
        items.filter_map(|item| self.takeable_offer(item)).any(|it| crosses(rate, terms_of(it)))
    }

    /// How much of a quote may be listed, if that leaves out what failed fills have given back. The wallet's
    /// newer listings were not compared with that amount, so it waits for as long as it would cross one.
    pub fn uncrossed_part(&self, posted: &Posted) -> Option<Tokens> {
        let Settings { quoted: Quoted { rate, .. }, quota, .. } = posted.settings;
        if self.crosses_written_off_offer(rate) {
            return Some(Tokens::ZERO);
        }
        let untraded = self.tally(posted, quota).left_without_returns()?;
        self.listed_without(|_| false)
            .kept
            .iter()
            .any(|&own| crosses(rate, own))
            .then_some(untraded)
    }

    pub fn is_paused_for_crossing(&self, posted: &Posted) -> bool {
        let Settings { quoted: Quoted { least, .. }, quota, .. } = posted.settings;
        self.uncrossed_part(posted)
            .is_some_and(|it| it < least.min(self.tally(posted, quota).left()))
    }

    /// An item's offer, if buyers can take that now or once it is mined. They can take a cancelled one
    /// if its cancellation was refused or lost.
    pub fn takeable_offer(&self, item: &'a Activity) -> Option<&'a Offer> {
        let offer = self.listing(item)?.1.as_ref()?;
        let is_takeable = match item.state? {
            State::Cancelling => {
                self.is_mined_or_leading(offer.outpoint.txid)
                    && !self.expects_spend_of(&offer.outpoint)
            }
            _ if item.has_ended => false,
            State::Signed if self.graph.open.contains(&offer.outpoint.txid) => true,
            state => is_on_offer(state) && self.entries.contains_key(&offer.outpoint),
        };
        is_takeable.then_some(offer)
    }

    /// Keeps what is left of the wallet's standing offers, and of its other active quotes.
    pub fn listed_without(&self, is_left_out: impl Fn(u64) -> bool) -> Relisting {
        let active = self
            .negotiating()
            .filter(|(quote, _)| self.postings.is_active(*quote) && !is_left_out(*quote));
        let quotes = active.map(|(_, posted @ Posted { settings, .. })| {
            settings.quoted.rate.part(self.tally(posted, settings.quota).left())
        });
        let offers =
            self.activities.under_way().filter_map(|item| self.takeable_offer(item)).map(terms_of);
        Relisting { added: Vec::new(), eased: Vec::new(), kept: quotes.chain(offers).collect() }
    }

    pub fn least_fee_rate(&self, settings: &Settings) -> u64 {
        settings.least_fee_rate.unwrap_or(self.usual_least_fee_rate())
    }
}

/// A clock that has been set back must not keep a quote open for ever.
pub(crate) fn seconds_left(settings: &Settings, time: u64) -> u32 {
    let (seconds, longest) = (settings.quoted.expires.saturating_sub(time), *QUOTE_SECONDS.end());
    let seconds = u32::try_from(seconds).ok().filter(|&it| it <= longest + CLOCK_STEP_SECONDS);
    seconds.map_or(0, |it| it.min(longest))
}

fn terms_of(offer: &Offer) -> Terms {
    Terms { side: Side::Sell, tokens: offer.tokens, price: offer.price }
}

fn crosses(one: Terms, other: Terms) -> bool {
    one.side != other.side && one.cmp_for_taker(other.mirrored()).is_lt()
}
