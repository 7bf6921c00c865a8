//! The offers whose openings are in a provider's mempool. It lists each once the ledger has its tokens,
//! so that a seller need not stay online for that block.

use std::collections::VecDeque;

use bitcoin::{OutPoint, Transaction, TxOut};
use kestrel_chain::is_marked;
use kestrel_wallet::{Ledger, Network, Offer};

use crate::limits::EXPECTED_OFFERS;

/// Both lists have the oldest first. A place in either costs a transaction's fee.
#[derive(Default)]
pub(crate) struct Expected {
    /// The first outputs of the token transactions that the full node has lately accepted.
    outputs: VecDeque<(OutPoint, TxOut)>,
    offers: VecDeque<Offer>,
}

impl Expected {
    pub fn is_empty(&self) -> bool {
        self.offers.is_empty()
    }

    pub fn note_accepted(&mut self, tx: &Transaction, network: &Network) {
        // Whatever spends an offer's output has cancelled it.
        self.offers.retain(|offer| tx.input.iter().all(|it| it.previous_output != offer.outpoint));
        let first = OutPoint::new(tx.compute_txid(), 0);
        let is_new = self.outputs.iter().all(|(outpoint, _)| *outpoint != first);
        let may_be_lot =
            |it: &&TxOut| it.script_pubkey.is_p2tr() && is_marked(first.txid, network.mark);
        if let Some(output) = tx.output.first().filter(may_be_lot).filter(|_| is_new) {
            push(&mut self.outputs, (first, output.clone()));
        }
    }

    /// Says whether it holds the offer, which the owner of an accepted output must have signed.
    pub fn add(&mut self, offer: Offer, network: &Network) -> bool {
        if let Some(held) = self.offers.iter().find(|it| it.outpoint == offer.outpoint) {
            return *held == offer;
        }
        let is_sound = self.outputs.contains(&(offer.outpoint, offer.prevout()))
            && offer.verify_signature(network).is_ok();
        is_sound.then(|| push(&mut self.offers, offer)).is_some()
    }

    /// Gives up the offers whose outputs the ledger has.
    pub fn take_mined(&mut self, ledger: &dyn Ledger) -> VecDeque<Offer> {
        let mined;
        (mined, self.offers) =
            self.offers.drain(..).partition(|it| ledger.entry(&it.outpoint).is_some());
        mined
    }
}

fn push<T>(list: &mut VecDeque<T>, item: T) {
    if list.len() == EXPECTED_OFFERS {
        list.pop_front();
    }
    list.push_back(item);
}
