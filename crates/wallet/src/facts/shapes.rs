//! What a transaction pays, apart from its change, and whether two pay the same.

use bitcoin::{Amount, OutPoint, Script, TxOut, Txid};
use kestrel_ledger::Tokens;

use crate::base::{is_recovery, output, paid_outputs, stated_amounts, tokens_at};
use crate::facts::{Facts, Known};
use crate::keys::Branch;

impl Facts<'_> {
    /// Other software may choose its own change, order its outputs anew and add payees. A sweep's fee
    /// comes out of its payment.
    pub fn pays_payees_of(&self, old: &Known, new: &Known, is_sweep: bool) -> bool {
        let (owed, mut paid) = (self.payouts(old), self.payouts(new));
        let is_sweep = is_sweep || old.made.is_none() && old.tx.output.len() == 1;
        !owed.is_empty()
            && owed.into_iter().all(|(script, coin, tokens)| {
                let is_alike = |it: &(&Script, Amount, Tokens)| {
                    (it.0, it.2) == (script, tokens)
                        && (it.1 == coin || is_sweep || tokens > Tokens::ZERO)
                };
                paid.iter().position(is_alike).map(|at| paid.swap_remove(at)).is_some()
            })
    }

    /// Whether two transactions with one tag pay the same. The tag alone does not show that, since a
    /// cancellation keeps it, and a disk image may have used a bare key for another order.
    pub fn has_same_effect(&self, old: &Known, new: &Known) -> bool {
        if self.only_takes_back(old) || self.only_takes_back(new) {
            return false;
        }
        if old.is_swap() || new.is_swap() {
            // A swap's first output has its price, and its first amount is what the buyer gets.
            return old.tx.output.first() == new.tx.output.first()
                && stated_amounts(&old.tx).first() == stated_amounts(&new.tx).first();
        }
        match (&self.payouts(old)[..], &self.payouts(new)[..]) {
            ([(was, ..)], [(is, ..)]) if self.may_be_sweep(old) && self.may_be_sweep(new) => {
                was == is
            }
            (was, is) => was == is,
        }
    }

    /// The script, coin and tokens of each output that is not change. Copies choose a lot's key and
    /// reserve for themselves, so only its tokens count.
    fn payouts<'a>(&self, known: &'a Known) -> Vec<(&'a Script, Amount, Tokens)> {
        let amounts = stated_amounts(&known.tx);
        let payouts = (0..).zip(&known.tx.output).filter_map(|(vout, to)| {
            let tokens = tokens_at(&amounts, vout);
            match self.keys.owner(&to.script_pubkey).map(|key| key.branch) {
                _ if to.script_pubkey.is_op_return() => None,
                Some(Branch::CoinChange | Branch::TokenChange) => None,
                Some(Branch::Offer) => Some((Script::new(), Amount::ZERO, tokens)),
                _ => Some((to.script_pubkey.as_script(), to.value, tokens)),
            }
        });
        payouts.collect()
    }

    /// Whether a payment leaves no change of its asset, so that its amount may be all that a copy had.
    fn may_be_sweep(&self, known: &Known) -> bool {
        let is_opening = self.keys.paid_by(&known.tx).any(|key| key.branch == Branch::Offer);
        known.tx.output.len() == 1 || stated_amounts(&known.tx).len() == 1 && !is_opening
    }

    fn is_change(&self, output: &TxOut) -> bool {
        self.keys.owner(&output.script_pubkey).is_some_and(|key| key.branch == Branch::CoinChange)
    }

    /// The outputs of one of the wallet's transactions, without its payload, its base-coin change and any
    /// [padding](Purse::fund_padded).
    pub fn payments<'a>(&self, known: &'a Known) -> Vec<&'a TxOut> {
        let mut outputs = Vec::from_iter(&known.tx.output);
        let change = outputs.pop_if(|last| {
            known.made.as_ref().map_or_else(|| self.is_change(last), |made| made.change)
        });
        let padding = change.map(|it| output(self.network.dust, it.script_pubkey.clone()));
        outputs.retain(|&it| !it.script_pubkey.is_op_return() && Some(it) != padding.as_ref());
        outputs
    }

    pub fn coin_change(&self, txid: Txid, known: &Known) -> Option<OutPoint> {
        let last = known.outpoints(txid).last()?;
        (self.own_key(&last)?.branch == Branch::CoinChange).then_some(last)
    }

    /// Whether a transaction has the form of a cancellation: it pays nothing but one change output for
    /// each asset.
    pub fn only_takes_back(&self, known: &Known) -> bool {
        let paid = paid_outputs(&known.tx);
        let mut paid = Vec::from_iter(paid);
        paid.dedup_by_key(|padding| &padding.script_pubkey);
        let branches =
            paid.into_iter().map(|output| Some(self.keys.owner(&output.script_pubkey)?.branch));
        let is_change = matches!(
            branches.collect::<Option<Vec<_>>>().as_deref(),
            Some(
                [Branch::TokenChange | Branch::CoinChange]
                    | [Branch::TokenChange, Branch::CoinChange]
            )
        );
        is_change && !is_recovery(&known.tx)
    }

    pub fn cancels(&self, spender: &Known, lot: &OutPoint) -> bool {
        !self.takes(spender, lot) && self.is_to_self(spender)
    }

    /// The output that a transaction sets apart for an offer, if the wallet made it. A recovery may pay
    /// the key of an earlier offer too, and opens none.
    pub fn lot_in(&self, txid: Txid, known: &Known) -> Option<OutPoint> {
        let vout = (0..).zip(&known.tx.output).find_map(|(vout, to)| {
            let key = self.keys.owner(&to.script_pubkey)?;
            (key.branch == Branch::Offer).then_some(vout)
        })?;
        (self.is_to_self(known) && self.is_transfer(txid)).then_some(OutPoint::new(txid, vout))
    }
}

/// Whether two swaps trade the same tokens at one price. Output 0 has the price, and also the tokens'
/// carrier unless the seller has token change, so the swaps must agree in that too.
pub(crate) fn have_same_terms(old: &Known, new: &Known) -> bool {
    let (was, is) = (stated_amounts(&old.tx), stated_amounts(&new.tx));
    old.is_swap()
        && old.tx.output.first() == new.tx.output.first()
        && (was.first(), was.len()) == (is.first(), is.len())
}
