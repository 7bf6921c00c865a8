//! Telling that a search has not turned up all of a transaction's inputs. One whose parent is
//! unknown looks like a stranger's, so only the shape of the wallet's own transactions shows it.

use bitcoin::OutPoint;
use kestrel_ledger::Payload;

use crate::Wallet;
use crate::graph::{Known, is_recovery};

impl Wallet {
    /// Whether a transaction that was not signed here may have inputs or outputs of the wallet's that
    /// the search has not turned up. Any sum over the known ones could then be wrong.
    pub(crate) fn is_in_doubt(&self, known: &Known) -> bool {
        let Some(block) = known.block.filter(|_| known.made.is_none()) else { return false };
        let mut others = known.spends().filter(|from| !self.activities.listed.contains_key(from));
        let spends = others.any(|from| self.own_key(&from).is_some());
        // Change comes from the wallet's own inputs, and so does the fee of its recoveries.
        if !spends && !self.pays_inner_key(known) && !is_recovery(&known.tx) {
            return false;
        }
        let is_partial = self.position.searched_from > Some(self.network.genesis_height)
            || self.position.rescanning_from.is_some()
            || self.position.unheard_providers() > 0;
        // Outside a swap, the wallet shares no transaction with others.
        let lacks_inputs = || !(self.is_all_own(known) || spends && self.is_whole_swap(known));
        block.height > self.searched_by_most() || is_partial && lacks_inputs()
    }

    /// Whether it is a swap whose known inputs account for the wallet's side. Each side's inputs
    /// lie together, output 0 pays the seller, and output 1 has the buyer's tokens.
    fn is_whole_swap(&self, known: &Known) -> bool {
        let Ok(Payload::Transfer { amounts, .. }) = Payload::from_transaction(&known.tx) else {
            return false;
        };
        let own: Vec<_> = known.spends().map(|from| self.own_key(&from).is_some()).collect();
        if !Self::is_swap(known) || own.chunk_by(|a, b| a == b).count() > 2 {
            return false;
        }
        let txid = known.tx.compute_txid();
        let legs = self.legs(txid, |_| true);
        if self.own_key(&OutPoint::new(txid, 0)).is_some() {
            let sold = amounts.iter().find(|(vout, _)| *vout == 1);
            return sold.is_some_and(|(_, sold)| legs.tokens == Some(-i128::from(sold.0)));
        }
        // A seller with no token change gets the coin that carried its tokens back with the price.
        let most_returned = if amounts.len() > 1 { 0 } else { 2 * self.network.dust - 1 };
        let least_price = known.tx.output[0].value.to_sat().saturating_sub(most_returned);
        legs.coin.is_some_and(|coin| -coin >= least_price.into())
    }
}
