//! The offers whose openings are in a provider's mempool. It lists each once the ledger has its tokens,
//! so that a seller need not stay online for that block.

use std::collections::{BTreeSet, VecDeque};

use bitcoin::{OutPoint, Transaction, TxOut};
use kestrel_chain::is_marked;
use kestrel_ledger::{Payload, Tokens};
use kestrel_wallet::{Ledger, Network, Offer};

use crate::limits::EXPECTED_OFFERS;

/// Both lists have the oldest first. A place in either costs a transaction's fee.
#[derive(Default)]
pub(crate) struct Expected {
    /// The token transactions that the full node has lately accepted.
    openings: VecDeque<Opening>,
    offers: VecDeque<Version>,
}

/// An offer on one of its openings. A higher fee makes another, and either may be mined.
struct Version {
    offer: Offer,
    /// All versions of an offer have the same.
    first_input: OutPoint,
    /// Whether a rival has replaced its opening. That counts as a withdrawal, until the seller makes the
    /// same offer on the rival.
    is_replaced: bool,
}

/// A transaction whose first output may be an offer's.
#[derive(Clone)]
struct Opening {
    lot: (OutPoint, TxOut),
    /// What its payload gives the lot. An offer's signature does not cover that.
    tokens: Tokens,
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
        // Whatever spends an offer's output has withdrawn all of its versions.
        let withdrawn = self.offers_with(|lot| spent.contains(lot));
        self.offers.retain(|it| !withdrawn.contains(&it.first_input));
        for it in &mut self.offers {
            it.is_replaced |= it.offer.outpoint != first && spent.contains(&it.first_input);
        }
        if let (Some(input), Some(output)) = (tx.input.first(), tx.output.first())
            && output.script_pubkey.is_p2tr()
            && is_marked(first.txid, network.mark)
            && let Ok(Payload::Transfer { amounts, .. }) = Payload::from_transaction(tx)
            && let Some(&(0, tokens)) = amounts.first()
            && self.openings.iter().all(|it| it.lot.0 != first)
        {
            let (lot, first_input) = ((first, output.clone()), input.previous_output);
            push(&mut self.openings, Opening { lot, tokens, first_input });
        }
    }

    /// The first inputs of the offers that have such a lot in any version.
    fn offers_with(&self, is_such: impl Fn(&OutPoint) -> bool) -> BTreeSet<OutPoint> {
        self.offers
            .iter()
            .filter(|it| is_such(&it.offer.outpoint))
            .map(|it| it.first_input)
            .collect()
    }

    /// Says whether it holds the offer, which the owner of an accepted output must have signed.
    pub fn add(&mut self, offer: Offer, network: &Network) -> bool {
        let lot = (offer.outpoint, offer.prevout());
        if let Some(held) =
            self.offers.iter().find(|it| it.offer.outpoint == lot.0 && !it.is_replaced)
        {
            return held.offer == offer;
        }
        let opening = self.openings.iter().find(|it| it.lot == lot && it.tokens == offer.tokens);
        let opening = opening.filter(|_| offer.verify_signature(network).is_ok());
        let Some(&Opening { first_input, .. }) = opening else { return false };
        self.offers.retain(|it| it.offer.outpoint != lot.0);
        for it in self.offers.iter_mut().filter(|it| it.first_input == first_input) {
            it.is_replaced &= (it.offer.tokens, it.offer.price) != (offer.tokens, offer.price);
        }
        push(&mut self.offers, Version { offer, first_input, is_replaced: false });
        true
    }

    pub fn lots(&self) -> Vec<OutPoint> {
        self.offers.iter().map(|it| it.offer.outpoint).collect()
    }

    /// The versions that have not been withdrawn.
    pub fn standing(&self) -> impl Iterator<Item = &Offer> {
        self.offers.iter().filter(|it| !it.is_replaced).map(|it| &it.offer)
    }

    /// Forgets the offers whose every version has its lot among these.
    pub fn forget(&mut self, lots: &BTreeSet<OutPoint>) {
        let standing = self.offers_with(|lot| !lots.contains(lot));
        self.offers.retain(|it| standing.contains(&it.first_input));
    }

    /// Gives up the versions whose outputs the ledger has, and gives those that are to be listed.
    pub fn take_mined(&mut self, ledger: &dyn Ledger) -> impl Iterator<Item = Offer> + use<> {
        let mined: VecDeque<_>;
        (mined, self.offers) =
            self.offers.drain(..).partition(|it| ledger.entry(&it.offer.outpoint).is_some());
        mined.into_iter().filter(|it| !it.is_replaced).map(|it| it.offer)
    }
}

fn push<T>(list: &mut VecDeque<T>, item: T) {
    if list.len() == EXPECTED_OFFERS {
        list.pop_front();
    }
    list.push_back(item);
}
