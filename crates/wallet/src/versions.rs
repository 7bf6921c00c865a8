//! Recognising the versions of an order, whichever copy of the wallet signed them. An order whose other
//! version is mined has not failed, and must not be placed again.
//!
//! Anyone can copy a transaction's outputs and payload. So a version must have the wallet's signature over
//! all of it, must exclude the order's other versions from the chain, and must have the order's
//! [tag](crate::tags). Only where earlier releases or other software have left no tag does a shape take
//! the tag's place.

use std::collections::BTreeSet;

use bitcoin::absolute::LockTime;
use bitcoin::{Amount, OutPoint, Script, TxOut, Txid};
use kestrel_ledger::{Payload, Tokens};

use crate::Wallet;
use crate::activity::Role;
use crate::draft::{Fee, SIGNATURE_VBYTES, output};
use crate::graph::{Known, Made};
use crate::keys::Branch;
use crate::limits::FEE_RATE_KVB;
use crate::pending::whole_fee;
use crate::record::Record;
use crate::tags::{is_tag, tag_in};

impl Wallet {
    /// Gives a transaction from the chain to the order that it carries out or cancels, if there is one.
    pub(crate) fn link_version(&mut self, txid: Txid) {
        if self.link_sent_by_signer(txid) {
            return;
        }
        let new = &self.graph.txs[&txid];
        if !self.has_own_signature(new) {
            return;
        }
        let Some((id, role)) = self.item_of_rival(new).or_else(|| self.item_of_later_part(new))
        else {
            return;
        };
        self.link_unsigned(id, txid, role);
        self.gather_parts_after(id);
    }

    /// Adds a transaction to an item, without the signatures that this copy would have if it had placed it.
    pub(crate) fn link_unsigned(&mut self, id: u64, txid: Txid, role: Role) {
        let lot = OutPoint::new(txid, 0);
        if role != Role::Split {
            self.record(Record::Linked { id, txid, role });
        } else if self.graph.spenders(&lot).all(|(_, end)| end.activity.is_none()) {
            // If an offer's end was found before its opening, that has an item, which becomes the offer's.
            self.record(Record::Linked { id, txid, role });
            self.record(Record::Listed { id, outpoint: lot, offer: None });
        }
    }

    /// Whether some copy of the wallet has signed all of a transaction. Whoever buys an offer spends one
    /// of the wallet's outputs too, but with a signature that covers only the price.
    pub(crate) fn has_own_signature(&self, known: &Known) -> bool {
        known.made.is_some()
            || known.spends().any(|from| match self.own_key(&from) {
                Some(key) if key.branch != Branch::Offer && !self.is_offered(&from) => true,
                key => (key.is_some() || known.has_moved(&from)) && !self.takes(known, &from),
            })
    }

    /// The item and role of `new`, if it has an input in common with a version of the same order.
    pub(crate) fn item_of_rival(&self, new: &Known) -> Option<(u64, Role)> {
        let rivals = new.spends().flat_map(|from| self.graph.spenders(&from));
        let own = rivals.filter(|(_, old)| self.has_own_signature(old));
        let versions = own.filter_map(|(rival, old)| {
            let (id, role) = self.activities.purpose(rival, old)?;
            let shares_tag = self.shares_tag(old, new);
            let is_version = shares_tag && self.has_same_effect(old, new)
                || self.differs_only_in_fee(old, new, self.activities.get(id).ok()?.is_sweep)
                    && (role == Role::Cancel
                        || !have_different_tags(old, new) && self.could_be_bump(id, new));
            // Without the order's tag, a cancellation can't be told from a merge of the same coins.
            let cancels = shares_tag && self.only_takes_back(new);
            let role = if is_version { role } else { cancels.then_some(Role::Cancel)? };
            Some(((is_version, !old.dead, old.order), id, role))
        });
        versions.max_by_key(|(preference, ..)| *preference).map(|(_, id, role)| (id, role))
    }

    /// False if `new` could not have replaced the first version of an order that was placed here. By
    /// BIP125, every later version pays that one's fee, and the least rate for its own size on top.
    fn could_be_bump(&self, id: u64, new: &Known) -> bool {
        let first = self.activities.get(id).ok().and_then(|item| item.txs.first());
        let first = first.map(|(txid, _)| &self.graph.txs[txid]).filter(|it| it.made.is_some());
        let fee = |known| whole_fee(&self.graph, known);
        // Blocks come without signatures. The size is rounded down, so that no bump is missed.
        let own = new.tx.input.iter().filter(|it| self.own_key(&it.previous_output).is_some());
        let unsigned = own.filter(|input| input.witness.is_empty()).count() as u64;
        let vbytes = new.tx.vsize() as u64 + (SIGNATURE_VBYTES - 1) * unsigned;
        // Only other software gives a payment a lock time, and its full node may take any step.
        let is_foreign = new.tx.lock_time != LockTime::ZERO && tag_in(new.tx.lock_time).is_none();
        let step = if is_foreign { 1 } else { Fee::at(*FEE_RATE_KVB.start()).of(vbytes) };
        first.and_then(fee).zip(fee(new)).is_none_or(|(first, new)| new >= first + step)
    }

    /// Whether two transactions with one tag pay the same. The tag alone does not show that, since a
    /// cancellation keeps it, and a disk image may have used a bare key for another order.
    pub(crate) fn has_same_effect(&self, old: &Known, new: &Known) -> bool {
        if self.only_takes_back(old) || self.only_takes_back(new) {
            return false;
        }
        if Self::is_swap(old) || Self::is_swap(new) {
            // A swap's first output has its price, and its first amount is what the buyer gets.
            return old.tx.output.first() == new.tx.output.first()
                && amounts(old).first() == amounts(new).first();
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
        let amounts = amounts(known);
        let payouts = (0..).zip(&known.tx.output).filter_map(|(vout, to)| {
            let tokens = amounts.iter().find(|(at, _)| *at == vout).map_or(Tokens::ZERO, |it| it.1);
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
        known.tx.output.len() == 1 || amounts(known).len() == 1 && !is_opening
    }

    /// The versions that this copy has signed of the deal in a transaction's item.
    pub(crate) fn signed_versions(&self, known: &Known) -> impl Iterator<Item = (&Known, &Made)> {
        let item = known.activity.and_then(|id| self.activities.get(id).ok());
        let versions = item.into_iter().flat_map(|item| item.versions(&self.graph, Role::Deal));
        versions.filter_map(|(_, old)| Some((old, old.made.as_ref()?)))
    }

    /// The price of the offer that another copy has opened for an item. An opening does not hold its
    /// price, so only the tag of a key that fixes the price shows it to be the one signed here.
    pub(crate) fn shared_price(&self, opening: Txid) -> Option<u64> {
        let known = &self.graph.txs[&opening];
        let id = known.activity?;
        let offer = self.activities.get(id).ok()?.offers.iter().find_map(|(_, it)| it.as_ref())?;
        let mut keys = self.requests.bound_to(id);
        keys.any(|key| self.tagger(key).has_tagged(opening, &known.tx)).then_some(offer.price)
    }

    /// Whether `new` has the shape of `old` with another fee. A sweep's fee comes out of its payment, and
    /// only the copy that placed it knows it for one.
    fn differs_only_in_fee(&self, old: &Known, new: &Known, is_sweep: bool) -> bool {
        let is_placed_here = self.signed_versions(old).next().is_some();
        let is_sweep =
            is_sweep || !is_placed_here && [old, new].iter().all(|it| it.tx.output.len() == 1);
        let paid = self.payments(old);
        let pays_alike = match &new.tx.output[..] {
            // A merge of base coin and the cancellation of a plain payment have only their inputs to go by.
            [only] if paid.is_empty() => {
                self.is_change(only) && old.spends().all(|from| new.input_of(&from).is_some())
            }
            outputs => {
                (1..=outputs.len()).contains(&paid.len())
                    && self.payments(new).len() <= paid.len()
                    && paid.iter().zip(outputs).all(|(was, is)| {
                        was.script_pubkey == is.script_pubkey && (is_sweep || was.value == is.value)
                    })
            }
        };
        // A higher fee only adds inputs, and two copies may have added different ones.
        old.spends().next() == new.spends().next() && pays_alike && amounts(old) == amounts(new)
    }

    fn is_change(&self, output: &TxOut) -> bool {
        self.keys.owner(&output.script_pubkey).is_some_and(|key| key.branch == Branch::CoinChange)
    }

    /// The outputs of one of the wallet's transactions, without its payload, its base-coin change and any
    /// [padding](Wallet::fund_padded).
    pub(crate) fn payments<'a>(&self, known: &'a Known) -> Vec<&'a TxOut> {
        let mut outputs = Vec::from_iter(&known.tx.output);
        let change = outputs.pop_if(|last| {
            known.made.as_ref().map_or_else(|| self.is_change(last), |made| made.change)
        });
        let padding = change.map(|it| output(self.network.dust, it.script_pubkey.clone()));
        outputs.retain(|&it| !it.script_pubkey.is_op_return() && Some(it) != padding.as_ref());
        outputs
    }
}

/// Whether two swaps trade the same tokens at one price. Output 0 has the price, and also the tokens'
/// carrier unless the seller has token change, so the swaps must agree in that too.
pub(crate) fn have_same_terms(old: &Known, new: &Known) -> bool {
    let (was, is) = (amounts(old), amounts(new));
    Wallet::is_swap(old)
        && old.tx.output.first() == new.tx.output.first()
        && (was.first(), was.len()) == (is.first(), is.len())
}

/// Another tag means another order, even if it pays the same.
fn have_different_tags(old: &Known, new: &Known) -> bool {
    let [old, new] = [old, new].map(|known| {
        let tagged = known.tx.input.iter().filter(|input| is_tag(input.sequence));
        BTreeSet::from_iter(tagged.map(|input| (input.previous_output, input.sequence)))
    });
    !old.is_empty() && !new.is_empty() && old.is_disjoint(&new)
}

pub(crate) fn amounts(known: &Known) -> Vec<(u32, Tokens)> {
    match Payload::from_transaction(&known.tx) {
        Ok(Payload::Transfer { amounts, .. }) => amounts,
        _ => Vec::new(),
    }
}
