//! Hides from a trader the offers that can't be taken, where no proof of that fits the book.
//!
//! The node asks only while a trader looks. One provider that stands by an offer is enough to show it,
//! as it is to take it. So the node asks one provider first, and all of them only about what that one
//! speaks against. Orders don't go by the outcome.

mod outputs;

use std::ops::Range;
use std::time::Duration;

use kestrel_protocol::{ProviderId, Service};
use kestrel_wallet::Ledger;

use self::outputs::Lot;
pub(crate) use self::outputs::Outputs;
use crate::{Gossip, Row};

/// One question to some providers, about the outputs of some offers. A driver makes its
/// [calls](Inquiry::calls), and gives the answers that come within
/// [`VETTING_TIMEOUT`](crate::limits::VETTING_TIMEOUT) to [`Gossip::conclude`].
pub struct Inquiry {
    lots: Vec<Lot>,
    /// The one provider to ask. None means all.
    only: Option<ProviderId>,
    providers: usize,
}

impl Inquiry {
    pub fn calls(&self) -> impl Iterator<Item = (ProviderId, Service, Vec<u8>)> + use<> {
        let body = outputs::question(&self.lots);
        let asked = self.only.map_or(0..self.providers as ProviderId, |only| only..only + 1);
        asked.map(move |provider| (provider, Service::Wallet, body.clone()))
    }
}

impl Gossip {
    /// Tells the rows that providers call taken or gone.
    pub(crate) fn hidden(&self) -> impl Fn(&Row<'_>) -> bool {
        let taken = self.book().taken_notes();
        move |row| taken.hide(row) || self.vetting.hides(row)
    }

    /// What is due to be asked for a trader who looks at `page`. `seed` must be random.
    pub fn vet(
        &mut self,
        page: Range<usize>,
        (providers, seed): (usize, u64),
        ledger: &dyn Ledger,
        now: Duration,
    ) -> Option<Inquiry> {
        if providers == 0 || !ledger.is_synced() {
            return None;
        }
        let lots = self.take_unvetted(page, ledger.block().height, now);
        let only = Some((seed % providers as u64) as ProviderId);
        (!lots.is_empty()).then_some(Inquiry { lots, only, providers })
    }

    /// Takes the answers to an inquiry, and gives the one that follows from them.
    pub fn conclude(
        &mut self,
        Inquiry { lots, only, providers }: Inquiry,
        answers: &[Vec<u8>],
        height: u32,
    ) -> Option<Inquiry> {
        let lots = self.weigh_outputs(lots, answers, providers, height);
        (only.is_some() && !lots.is_empty()).then_some(Inquiry { lots, only: None, providers })
    }
}
