//! Finding the listed offers that a block spends as plain coin. Only a provider has whole blocks.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Transaction, TxOut};
use kestrel_chain::{Bundle, RawBlock};
use kestrel_ledger::SpendProof;

use crate::{Book, Listing};

pub struct WholeBlock {
    height: u32,
    bundle: Bundle,
    transactions: Vec<Transaction>,
}

impl WholeBlock {
    /// None unless `raw` is a block that matches its own header.
    pub fn new(raw: &[u8], height: u32, mark: u8) -> Option<Self> {
        let block = RawBlock::read(raw).ok()?;
        let transactions = block.transactions().map(|tx| tx.to_transaction()).collect();
        Some(Self { height, bundle: block.bundle(mark).ok()?, transactions })
    }
}

impl Book {
    /// The outputs of the standing offers.
    pub fn offers(&self) -> BTreeSet<OutPoint> {
        let offers = self.all().filter(|held| matches!(held.listing, Listing::Offer { .. }));
        offers.map(|held| held.listing.outpoint()).collect()
    }

    /// The same, each with the output that it was signed for. No ledger has the value of that.
    pub fn offered_outputs(&self) -> BTreeSet<(OutPoint, TxOut)> {
        let offers = self.all().filter_map(|held| match &held.listing {
            Listing::Offer { offer, .. } => Some((offer.outpoint, offer.prevout())),
            _ => None,
        });
        offers.collect()
    }

    /// A proof for each offer that still stands although `block` spends its output.
    pub fn spends_in(&self, block: &WholeBlock) -> Vec<Listing> {
        let spends = block
            .transactions
            .iter()
            .flat_map(|tx| tx.input.iter().map(move |input| (input.previous_output, tx)));
        let listed =
            spends.filter(|(outpoint, _)| matches!(self.at(outpoint), Some(Listing::Offer { .. })));
        let prove = |(outpoint, tx)| {
            Some(Listing::Spent {
                outpoint,
                proof: SpendProof::new(block.height, &block.bundle, tx)?.into(),
            })
        };
        listed.filter_map(prove).collect()
    }
}
