//! The offers whose openings are in a provider's mempool. It lists each once the ledger has its tokens,
//! so that a seller need not stay online for that block.

use std::collections::{BTreeSet, VecDeque};

use bitcoin::{OutPoint, Transaction, TxOut};
use kestrel_chain::is_marked;
use kestrel_wallet::{Ledger, Network, Offer};

use crate::limits::EXPECTED_OFFERS;

/// Both lists have the oldest first. A place in either costs a transaction's fee.
#[derive(Default)]
pub(crate) struct Expected {
    /// The token transactions that the full node has lately accepted.
    openings: VecDeque<Opening>,
    offers: VecDeque<(Opening, Offer)>,
}

/// A transaction whose first output may be an offer's.
#[derive(Clone)]
struct Opening {
    lot: (OutPoint, TxOut),
    /// It has the offer's tokens, so a cancellation or a new version spends it too.
    first_input: OutPoint,
}

impl Expected {
    pub fn is_empty(&self) -> bool {
        self.offers.is_empty()
    }

    pub fn note_accepted(&mut self, tx: &Transaction, network: &Network) {
        let first = OutPoint::new(tx.compute_txid(), 0);
        let spent = BTreeSet::from_iter(tx.input.iter().map(|it| it.previous_output));
        // Whatever spends an offer's output, or replaces its opening, has withdrawn it.
        self.offers.retain(|(Opening { lot, first_input }, _)| {
            lot.0 == first || !spent.contains(&lot.0) && !spent.contains(first_input)
        });
        if let (Some(input), Some(output)) = (tx.input.first(), tx.output.first())
            && output.script_pubkey.is_p2tr()
            && is_marked(first.txid, network.mark)
            && self.openings.iter().all(|it| it.lot.0 != first)
        {
            let opening =
                Opening { lot: (first, output.clone()), first_input: input.previous_output };
            push(&mut self.openings, opening);
        }
    }

    /// Says whether it holds the offer, which the owner of an accepted output must have signed.
    pub fn add(&mut self, offer: Offer, network: &Network) -> bool {
        if let Some((_, held)) = self.offers.iter().find(|(_, it)| it.outpoint == offer.outpoint) {
            return *held == offer;
        }
        let lot = (offer.outpoint, offer.prevout());
        let opening = self.openings.iter().find(|it| it.lot == lot);
        let opening = opening.filter(|_| offer.verify_signature(network).is_ok());
        opening.map(|opening| push(&mut self.offers, (opening.clone(), offer))).is_some()
    }

    pub fn lots(&self) -> Vec<OutPoint> {
        self.offers.iter().map(|(_, offer)| offer.outpoint).collect()
    }

    pub fn forget(&mut self, lots: &BTreeSet<OutPoint>) {
        self.offers.retain(|(_, offer)| !lots.contains(&offer.outpoint));
    }

    /// Gives up the offers whose outputs the ledger has.
    pub fn take_mined(&mut self, ledger: &dyn Ledger) -> impl Iterator<Item = Offer> + use<> {
        let mined: VecDeque<_>;
        (mined, self.offers) =
            self.offers.drain(..).partition(|(_, it)| ledger.entry(&it.outpoint).is_some());
        mined.into_iter().map(|(_, offer)| offer)
    }
}

fn push<T>(list: &mut VecDeque<T>, item: T) {
    if list.len() == EXPECTED_OFFERS {
        list.pop_front();
    }
    list.push_back(item);
}
