//! Recognises the transfers that Kestrel has built, from the chain and the wallet's keys alone.
//!
//! Every release has laid a transfer out in the [same way](crate::draft), and has signed it only after
//! [running the token rules](crate::check) on it. Other software with the words may sign a void one.

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{Amount, Transaction};
use kestrel_ledger::{Payload, find_nonce};
use kestrel_messages::Ending;

use crate::Wallet;
use crate::graph::Known;
use crate::keys::Branch;
use crate::tags::tag_in;

impl Wallet {
    /// Whether a transfer is just what Kestrel builds around this wallet's inputs, as a payer, a
    /// maker or a taker.
    pub(crate) fn has_own_layout(&self, known: &Known) -> bool {
        let tx = &known.tx;
        let Ok(Payload::Transfer { amounts, remainder }) = Payload::from_transaction(tx) else {
            return false;
        };
        let [payments @ .., payload, _] = &tx.output[..] else { return false };
        let branch = |vout: u32| {
            self.keys.owner(&tx.output[vout as usize].script_pubkey).map(|key| key.branch)
        };
        let is_swap = Self::is_swap(known);
        let carriers = Vec::from_iter(amounts.iter().map(|(vout, _)| *vout));
        let is_carrier = |vout: u32| {
            let (output, network) = (&tx.output[vout as usize], &self.network);
            let dust = network.dust_for(&output.script_pubkey).max(network.dust);
            // A maker's token change also takes coin that is too little for an output of its own.
            let most = if is_swap && vout == 2 { 2 * dust - 1 } else { dust };
            (dust..=most).contains(&output.value.to_sat()) || branch(vout) == Some(Branch::Offer)
        };
        let has_frame = tx.version == Version::TWO
            && (tx.lock_time == LockTime::ZERO
                || tag_in(tx.lock_time).is_some()
                || Ending::is_form_of(tx))
            && payload.script_pubkey.is_op_return()
            && payload.value == Amount::ZERO
            && remainder as usize == payments.len() + 1
            && !amounts.is_empty()
            && carriers.is_sorted()
            && carriers.iter().copied().all(is_carrier);
        let change_branch =
            |vout| if carriers.contains(&vout) { Branch::TokenChange } else { Branch::CoinChange };
        let is_change = |vout| branch(vout) == Some(change_branch(vout));
        let has_own_side = || match is_swap {
            // An offer's signature covers none of what its buyer builds.
            true => {
                carriers.iter().copied().eq(1..=carriers.len() as u32)
                    && is_change(0) != is_change(1)
                    && (0..=remainder).all(|vout| branch(vout).is_none() || is_change(vout))
                    && !self.is_all_own(known)
                    && self.sales_in(known).is_empty()
            }
            // A batch pays both assets to any payees, in the order of its list.
            false => self.is_all_own(known) && is_change(remainder),
        };
        has_frame
            && self.spends_own(known)
            && has_own_side()
            && *known.has_first_nonce.get_or_init(|| has_first_nonce(tx, self.network.mark))
    }
}

fn has_first_nonce(tx: &Transaction, mark: u8) -> bool {
    let mut ground = tx.clone();
    find_nonce(&mut ground, mark).is_ok() && ground == *tx
}
