//! Finding the wallet's own listings in the book, also those that this node did not publish.

use kestrel_market::Listing;

use super::Market;

impl Market {
    /// Marks them, so that no order trades with them, and gives a restored wallet the price and text
    /// of its offers. A node with no usable wallet has none.
    pub(super) async fn find_own(&self) {
        let purse = &self.0.purse;
        let outputs =
            purse.with(|wallet, _| Ok((wallet.token_outputs(), wallet.unpriced_offers())));
        let Ok((outputs, unpriced)) = outputs.await else { return };
        let shared = self.0.clone();
        let offers = self.read(move |gossip, _, _| {
            gossip.book_mut().mark_own(&outputs);
            shared.carry_out(gossip);
            let offer = |outpoint| match gossip.book().at(outpoint)? {
                Listing::Offer { offer, .. } => Some(offer.clone()),
                _ => None,
            };
            unpriced.iter().filter_map(offer).collect::<Vec<_>>()
        });
        let offers = offers.await;
        if !offers.is_empty() {
            // If the save fails, the next look at the book finds them again.
            let recover = purse.with(move |wallet, ledger| {
                offers.iter().for_each(|offer| wallet.recover_offer(ledger, offer));
                Ok(())
            });
            let _ = recover.await;
        }
    }
}
