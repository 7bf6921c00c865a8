//! Recognising the versions of an order, whichever copy of the wallet signed them. An order whose other
//! version is mined has not failed, and must not be placed again.
//!
//! Anyone can copy a transaction's outputs and payload, and two orders can pay the same. So a version must
//! have the wallet's signature over all of it, must exclude the order's other versions from the chain, and
//! must have the order's [tag](crate::tags). Where earlier releases or other software have left no tag,
//! an equal payment is another item, and the one that it has replaced says that its payee is paid.

use bitcoin::{Amount, OutPoint, Script, TxOut, Txid};
use kestrel_ledger::{Payload, Tokens};

use crate::Wallet;
use crate::activity::{Activity, Role};
use crate::draft::output;
use crate::graph::{Known, Made};
use crate::keys::Branch;
use crate::record::Record;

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
            // A cancellation must hold for every opening of an offer, and those of 0.5.0 may have no tag.
            let is_untagged_opening = role == Role::Split && self.tagged_input(&old.tx).is_none();
            let role = match self.only_takes_back(new) {
                _ if (shares_tag || is_untagged_opening) && self.has_same_effect(old, new) => role,
                // A merge looks like its own cancellation, and does the same.
                true if shares_tag && self.only_takes_back(old) => role,
                true if shares_tag => Role::Cancel,
                _ => return None,
            };
            Some(((!old.dead, old.order), id, role))
        });
        versions.max_by_key(|(preference, ..)| *preference).map(|(_, id, role)| (id, role))
    }

    /// A mined transaction of the wallet's that has replaced an item's payment and pays its payees the
    /// same, unless tags show that it is another order.
    pub(crate) fn paid_instead(&self, item: &Activity) -> Option<Txid> {
        let is_tagged = |known: &Known| self.tagged_input(&known.tx).is_some();
        let mut dead = item.versions(&self.graph, Role::Deal).filter(|(_, known)| known.dead);
        dead.find_map(|(_, old)| {
            let mut rivals = old.spends().filter_map(|from| self.graph.mined_spender(&from));
            let (txid, _) = rivals.find(|(txid, new)| {
                let is_void =
                    new.moved.as_ref().map_or(!self.is_transfer(*txid), |it| it.spent.is_empty());
                !(is_tagged(old) && is_tagged(new))
                    && self.has_own_signature(old)
                    && self.has_own_signature(new)
                    && match Self::is_swap(old) {
                        true => self.has_same_effect(old, new),
                        false => {
                            self.pays_payees_of(old, new, item.is_sweep)
                                && (amounts(old).is_empty() || !is_void)
                        }
                    }
            })?;
            Some(txid)
        })
    }

    /// Other software may choose its own change, order its outputs anew and add payees. A sweep's fee
    /// comes out of its payment.
    fn pays_payees_of(&self, old: &Known, new: &Known, is_sweep: bool) -> bool {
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

pub(crate) fn amounts(known: &Known) -> Vec<(u32, Tokens)> {
    match Payload::from_transaction(&known.tx) {
        Ok(Payload::Transfer { amounts, .. }) => amounts,
        _ => Vec::new(),
    }
}
