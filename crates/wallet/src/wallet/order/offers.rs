//! The wallet's standing offers, and ending them on time.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, TxOut};
use kestrel_messages::Ending;

use crate::api::State;
use crate::base::{CLOCK_TOLERANCE_SECONDS, Ledger, Result};
use crate::intents::{Offer, Role, is_on_offer};
use crate::storage::Record;
use crate::wallet::Wallet;

impl Wallet {
    /// Says by how many seconds this computer's clock is ahead of the providers'.
    pub fn set_clock_lead(&mut self, seconds: i64) {
        self.endings.clock_lead = seconds;
    }

    /// The endings that providers should hold: those of the offers that buyers can take, now or once
    /// they are mined, and the spares of those whose cancellations are not final.
    pub fn open_endings(&self) -> Vec<Ending> {
        let reader = self.reader();
        // A cancellation may be too cheap to be mined by the offer's end.
        let can_be_taken = |state| is_on_offer(state) || state == State::Cancelling;
        let open = self.activities.under_way().filter(|item| item.state.is_some_and(can_be_taken));
        let ends = open.filter_map(|item| self.endings.get(&reader.listing(item)?.0));
        let may_return =
            |lot: &OutPoint| !self.graph.txs[&lot.txid].dead && !reader.is_gone_for_good(*lot);
        let lots = self.endings.spares.keys().filter(|lot| may_return(lot));
        let spares = lots.filter_map(|lot| reader.spare_of(lot));
        ends.chain(spares.filter_map(|spare| Ending::new(spare.tx.clone()))).collect()
    }

    /// How many spares the wallet has signed. A raised fee brings one, and no event.
    pub fn spares_signed(&self) -> usize {
        self.endings.spares_signed
    }

    /// Says how many providers hold each ending, for the history to show.
    pub fn set_ending_holders(&mut self, holders: BTreeMap<OutPoint, usize>) {
        self.endings.holders = holders;
    }

    /// The open offers that this wallet can end on time, each with that time by this computer's clock.
    pub fn offers_to_end(&self) -> Vec<(u64, (OutPoint, TxOut))> {
        let is_fast = self.endings.clock_lead > CLOCK_TOLERANCE_SECONDS as i64;
        let lead = if is_fast { self.endings.clock_lead.unsigned_abs() } else { 0 };
        let lots = self
            .activities
            .under_way()
            .filter(|item| item.state.is_some_and(is_on_offer))
            .flat_map(|it| &it.offers);
        let lots = lots.map(|(lot, _)| *lot).filter(|lot| self.entries.contains_key(lot));
        let end = |lot| {
            let (time, _) = self.endings.prompt.get(&lot).and(self.endings.status(&lot))?;
            Some((time.saturating_add(lead), (lot, self.graph.output(&lot)?.clone())))
        };
        lots.filter_map(end).collect()
    }

    /// Sends the prompt ending of one of those, and gives its item.
    pub fn end_offer(&mut self, lot: &OutPoint) -> Option<u64> {
        let id = self.item_on_offer(lot)?;
        let signed = self.endings.prompt.get(lot)?.clone();
        self.enter(id, Role::Cancel, signed);
        self.restate();
        Some(id)
    }

    /// The outputs of the open offers whose price and text a restore has not found.
    pub fn unpriced_offers(&self) -> Vec<OutPoint> {
        let unpriced = self
            .activities
            .under_way()
            .flat_map(|item| &item.offers)
            .filter(|(_, offer)| offer.is_none());
        unpriced.map(|(lot, _)| *lot).filter(|lot| self.entries.contains_key(lot)).collect()
    }

    /// Takes back the price and text of such an offer, from wherever it was found. Only this wallet's
    /// key can have signed it, so the source need not be trusted.
    pub fn recover_offer(&mut self, ledger: &dyn Ledger, offer: &Offer) {
        let outpoint = offer.outpoint;
        let id =
            self.activities.listed.get(&outpoint).copied().filter(|&id| {
                self.activities.is(id, |item| item.offers.contains(&(outpoint, None)))
            });
        if let Some(id) = id.filter(|_| offer.verify(&self.network, ledger).is_ok()) {
            self.record(Record::Listed { id, outpoint, offer: Some(offer.clone()) });
            self.announce_again(id);
        }
    }

    pub fn item_on_offer(&self, lot: &OutPoint) -> Option<u64> {
        self.activities.item_on_offer(lot)
    }

    pub fn end_after(&self, time: u64, seconds: u32) -> Result<u64> {
        self.purse().end_after(time, seconds)
    }
}
