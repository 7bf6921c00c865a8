//! Recognising the versions of an order by what they spend and pay, whichever copy of the wallet
//! signed them. An order whose other version is mined has not failed, and must not be placed again.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, TxOut, Txid};
use kestrel_ledger::{Payload, Tokens};

use crate::Wallet;
use crate::activity::Role;
use crate::graph::{Known, Made};
use crate::keys::Branch;
use crate::record::Record;
use crate::tags::is_tag;

impl Wallet {
    /// Gives a transaction from the chain to the item that has another version of it, if there is one.
    pub(crate) fn link_version(&mut self, txid: Txid) {
        let new = &self.graph.txs[&txid];
        let rivals = new.spends().flat_map(|from| self.graph.spenders(&from));
        let versions = rivals.filter_map(|(rival, old)| {
            let (id, role) = self.activities.purpose(rival, old)?;
            let is_version = self.is_version(old, new, self.activities.get(id).ok()?.is_sweep)
                && (role == Role::Cancel || !have_different_keys(old, new))
                || old.made.is_some() && self.is_same_order(old, new);
            // Without the order's tag, a cancellation can't be told from a merge of the same coins.
            let cancels = || self.shares_tag(old, new) && self.only_takes_back(new);
            let role = if is_version { role } else { cancels().then_some(Role::Cancel)? };
            Some(((is_version, !old.dead, old.order), id, role))
        });
        let best = versions.max_by_key(|(preference, ..)| *preference);
        let later_part = || Some((self.item_of_later_part(new)?, Role::Deal));
        let Some((id, role)) = best.map(|(_, id, role)| (id, role)).or_else(later_part) else {
            return;
        };
        let lot = OutPoint::new(txid, 0);
        if role != Role::Split {
            self.record(Record::Linked { id, txid, role });
        } else if self.graph.spenders(&lot).all(|(_, end)| end.activity.is_none()) {
            // If an offer's end was found before its opening, that has an item, which becomes the offer's.
            self.record(Record::Linked { id, txid, role });
            self.record(Record::Listed { id, outpoint: lot, offer: None });
        }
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

    /// Whether two transactions with an input in common are the wallet's, and differ only in their fees.
    /// A sweep's fee comes out of its payment.
    fn is_version(&self, old: &Known, new: &Known, is_sweep: bool) -> bool {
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
        let is_own = self.is_own(old) || self.looks_own(old);
        is_own
            && old.spends().next() == new.spends().next()
            && pays_alike
            && amounts(old) == amounts(new)
    }

    fn is_change(&self, output: &TxOut) -> bool {
        self.keys.owner(&output.script_pubkey).is_some_and(|key| key.branch == Branch::CoinChange)
    }

    /// The outputs of one of the wallet's transactions, without its payload and its base-coin change.
    pub(crate) fn payments<'a>(&self, known: &'a Known) -> Vec<&'a TxOut> {
        let mut outputs = Vec::from_iter(&known.tx.output);
        outputs.pop_if(|last| {
            known.made.as_ref().map_or_else(|| self.is_change(last), |made| made.change)
        });
        outputs.retain(|output| !output.script_pubkey.is_op_return());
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

/// A new idempotency key means a new order, even if it pays the same. Versions keep their order's tag.
fn have_different_keys(old: &Known, new: &Known) -> bool {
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
