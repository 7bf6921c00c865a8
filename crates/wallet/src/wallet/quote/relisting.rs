//! What an order would change among the wallet's listings, for comparing its prices with the book.

use bitcoin::OutPoint;
use kestrel_ledger::Tokens;

use crate::activity::{Activity, is_on_offer};
use crate::api::{Requote, State};
use crate::postings::{Posted, Quoted, Settings};
use crate::{Error, Ledger, Offer, Side, Terms, Wallet};

/// All that the wallet will have listed after an order.
#[derive(Clone, Debug, Default)]
pub struct Relisting {
    /// What the order newly puts on the book.
    pub added: Vec<Terms>,
    /// The quotes that it moves away from takers. Refusing that would leave a worse price standing.
    pub eased: Vec<Terms>,
    pub kept: Vec<Terms>,
}

impl Wallet {
    /// For a new offer or quote.
    pub fn listed_by_adding(&self, terms: Terms) -> Relisting {
        Relisting { added: vec![terms], ..self.listed_without(|_| false) }
    }

    pub fn listed_by_change(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        id: u64,
        change: &Requote,
    ) -> Result<Relisting, Error> {
        let (quote, Settings { quoted: Quoted { rate, .. }, quota, .. }) =
            self.plan_requote(ledger, time, id, change)?;
        let mut listed = self.listed_without(|other| other == quote);
        let list = if self.retreats(quote, rate) { &mut listed.eased } else { &mut listed.added };
        list.push(rate.part(self.tally(self.posted(quote)?, quota).left()));
        Ok(listed)
    }

    /// For resuming the quote of item `id`, or else all.
    pub(super) fn listed_by_resuming(&self, time: u64, id: Option<u64>) -> Relisting {
        let is_meant = |quote| id.is_none_or(|id| self.postings.of_item(id) == Some(quote));
        let paused =
            self.quotes(time).filter(|quote| !self.is_active(quote.id) && is_meant(quote.id));
        let added = paused.map(|quote| quote.rate.part(quote.most)).collect();
        Relisting { added, ..self.listed_without(|_| false) }
    }

    /// Whether a new `rate` would move a listed quote away from takers.
    pub(super) fn retreats(&self, quote: u64, rate: Terms) -> bool {
        self.postings.get(quote).is_some_and(|posted| {
            self.is_active(quote)
                && self.is_negotiating(posted.item)
                && !self.is_paused_for_crossing(posted)
                && rate.cmp_for_taker(posted.settings.quoted.rate).is_gt()
        })
    }

    /// Notes that new bids have been compared with all of the wallet's offers but those that are sold,
    /// cancelled or `taken`. Any of those may be open again, and a bid above it then waits.
    pub fn write_off_offers(&mut self, taken: &[OutPoint]) {
        let is_left_out = |id: &u64| {
            let item = self.activities.get(*id).ok().filter(|item| !item.offers.is_empty());
            item.is_some_and(|item| {
                self.postings.session.written_off.contains(id)
                    || self.takeable_offer(item).is_none_or(|it| taken.contains(&it.outpoint))
            })
        };
        let left_out = self.activities.unsettled.iter().copied().filter(is_left_out).collect();
        self.postings.session.written_off = left_out;
    }

    /// Whether a quote at `rate` is a bid above such an offer, which the wallet does not know to be gone.
    pub(super) fn crosses_written_off_offer(&self, rate: Terms) -> bool {
        let items =
            self.postings.session.written_off.iter().flat_map(|&id| self.activities.get(id));
        items.filter_map(|item| self.takeable_offer(item)).any(|it| crosses(rate, terms_of(it)))
    }

    /// How much of a quote may be listed, if that leaves out what failed fills have given back. The wallet's
    /// newer listings were not compared with that amount, so it waits for as long as it would cross one.
    pub(crate) fn uncrossed_part(&self, posted: &Posted) -> Option<Tokens> {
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

    pub(super) fn is_paused_for_crossing(&self, posted: &Posted) -> bool {
        let Settings { quoted: Quoted { least, .. }, quota, .. } = posted.settings;
        self.uncrossed_part(posted)
            .is_some_and(|it| it < least.min(self.tally(posted, quota).left()))
    }

    /// An item's offer, if buyers can take that now or once it is mined. They can take a cancelled one
    /// if its cancellation was refused or lost.
    fn takeable_offer<'a>(&self, item: &'a Activity) -> Option<&'a Offer> {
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
    pub(super) fn listed_without(&self, is_left_out: impl Fn(u64) -> bool) -> Relisting {
        let active =
            self.negotiating().filter(|(quote, _)| self.is_active(*quote) && !is_left_out(*quote));
        let quotes = active.map(|(_, posted @ Posted { settings, .. })| {
            settings.quoted.rate.part(self.tally(posted, settings.quota).left())
        });
        let items = self.activities.unsettled.iter().flat_map(|&id| self.activities.get(id));
        let offers = items.filter_map(|item| self.takeable_offer(item)).map(terms_of);
        Relisting { added: Vec::new(), eased: Vec::new(), kept: quotes.chain(offers).collect() }
    }
}

fn terms_of(offer: &Offer) -> Terms {
    Terms { side: Side::Sell, tokens: offer.tokens, price: offer.price }
}

fn crosses(one: Terms, other: Terms) -> bool {
    one.side != other.side && one.cmp_for_taker(other.mirrored()).is_lt()
}
