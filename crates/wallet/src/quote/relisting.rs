//! What an order would change among the wallet's listings, for comparing its prices with the book.

use kestrel_ledger::Tokens;

use crate::api::{Requote, State};
use crate::postings::{Posted, Quoted, Settings};
use crate::{Error, Ledger, Offer, Side, Terms, Wallet};

/// All that the wallet will have listed after an order.
#[derive(Clone, Debug)]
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
    pub fn listed_by_resuming(&self, time: u64, id: Option<u64>) -> Relisting {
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

    /// How much of a quote may be listed, if that leaves out what failed fills have given back. The wallet's
    /// newer listings were not compared with that amount, so it waits for as long as it would cross one.
    pub(crate) fn uncrossed_part(&self, posted: &Posted) -> Option<Tokens> {
        let Settings { quoted: Quoted { rate, .. }, quota, .. } = posted.settings;
        let crosses =
            |own: &Terms| own.side != rate.side && rate.cmp_for_taker(own.mirrored()).is_lt();
        let untraded = self.tally(posted, quota).left_without_returns()?;
        self.listed_without(|_| false).kept.iter().any(crosses).then_some(untraded)
    }

    pub(super) fn is_paused_for_crossing(&self, posted: &Posted) -> bool {
        let Settings { quoted: Quoted { least, .. }, quota, .. } = posted.settings;
        self.uncrossed_part(posted)
            .is_some_and(|it| it < least.min(self.tally(posted, quota).left()))
    }

    /// The offers that buyers can take although they are cancelled, since that was refused or lost.
    fn uncancelled_offers(&self) -> impl Iterator<Item = Offer> {
        let items = self.activities.unsettled.iter().filter_map(|&id| self.activities.get(id).ok());
        let cancelling = items.filter(|item| item.state == Some(State::Cancelling));
        cancelling.filter_map(|item| self.listing(item)?.1.clone()).filter(|offer| {
            self.is_mined_or_leading(offer.outpoint.txid) && !self.expects_spend_of(&offer.outpoint)
        })
    }

    /// Keeps what is left of the wallet's standing offers, and of its other active quotes.
    pub(super) fn listed_without(&self, is_left_out: impl Fn(u64) -> bool) -> Relisting {
        let active =
            self.negotiating().filter(|(quote, _)| self.is_active(*quote) && !is_left_out(*quote));
        let quotes = active.map(|(_, posted @ Posted { settings, .. })| {
            settings.quoted.rate.part(self.tally(posted, settings.quota).left())
        });
        let offers = self.open_offers().into_iter().chain(self.coming_offers());
        let offers = offers.chain(self.uncancelled_offers()).map(|offer| Terms {
            side: Side::Sell,
            tokens: offer.tokens,
            price: offer.price,
        });
        Relisting { added: Vec::new(), eased: Vec::new(), kept: quotes.chain(offers).collect() }
    }
}
