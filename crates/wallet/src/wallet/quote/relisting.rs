//! What an order would change among the wallet's listings, for comparing its prices with the book.

use bitcoin::OutPoint;

use crate::api::Requote;
use crate::base::{Ledger, Result, Terms};
use crate::history::Relisting;
use crate::intents::{Quoted, Settings};
use crate::wallet::Wallet;

impl Wallet {
    /// For a new offer or quote.
    pub fn listed_by_adding(&self, terms: Terms) -> Relisting {
        Relisting { added: vec![terms], ..self.listings().listed_without(|_| false) }
    }

    pub fn listed_by_change(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        id: u64,
        change: &Requote,
    ) -> Result<Relisting> {
        let (quote, Settings { quoted: Quoted { rate, .. }, quota, .. }) =
            self.plan_requote(ledger, time, id, change)?;
        let mut listed = self.listings().listed_without(|other| other == quote);
        let list = if self.listings().retreats(quote, rate) {
            &mut listed.eased
        } else {
            &mut listed.added
        };
        list.push(rate.part(self.listings().tally(self.postings.posted(quote)?, quota).left()));
        Ok(listed)
    }

    /// For resuming the quote of item `id`, or else all.
    pub(crate) fn listed_by_resuming(&self, time: u64, id: Option<u64>) -> Relisting {
        let is_meant = |quote| id.is_none_or(|id| self.postings.of_item(id) == Some(quote));
        let paused = self
            .listings()
            .quotes(time)
            .filter(|quote| !self.postings.is_active(quote.id) && is_meant(quote.id));
        let added = paused.map(|quote| quote.rate.part(quote.most)).collect();
        Relisting { added, ..self.listings().listed_without(|_| false) }
    }

    /// Notes that new bids have been compared with all of the wallet's offers but those that are sold,
    /// cancelled or `taken`. Any of those may be open again, and a bid above it then waits.
    pub fn write_off_offers(&mut self, taken: &[OutPoint]) {
        let is_left_out = |id: &u64| {
            let item = self.activities.get(*id).ok().filter(|item| !item.offers.is_empty());
            item.is_some_and(|item| {
                self.postings.session.written_off.contains(id)
                    || self
                        .listings()
                        .takeable_offer(item)
                        .is_none_or(|it| taken.contains(&it.outpoint))
            })
        };
        let left_out = self.activities.unsettled.iter().copied().filter(is_left_out).collect();
        self.postings.session.written_off = left_out;
    }
}
