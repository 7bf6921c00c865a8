//! Finding the wallet's own listings in the book, also those that this node did not publish.

use kestrel_wallet::{Ledger, Wallet};

use crate::{Book, Listing};

/// Marks them, so that no order trades with them, and gives a restored wallet the price and text of
/// its offers.
pub fn find_own(wallet: &mut Wallet, ledger: &dyn Ledger, book: &mut Book) {
    book.mark_own(wallet);
    for outpoint in wallet.unpriced_offers() {
        if let Some(Listing::Offer { offer, .. }) = book.at(&outpoint) {
            wallet.recover_offer(ledger, offer);
        }
    }
}
