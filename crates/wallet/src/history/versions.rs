//! Recognising the versions of an order, whichever copy of the wallet signed them. An order whose other
//! version is mined has not failed, and must not be placed again.
//!
//! Anyone can copy a transaction's outputs and payload, and two orders can pay the same. So a version must
//! have the wallet's signature over all of it, must exclude the order's other versions from the chain, and
//! must have the order's [tag](crate::facts::tags). Where earlier releases or other software have left no tag,
//! an equal payment is another item, and the one that it has replaced says that its payee is paid.

use bitcoin::{OutPoint, Txid};

use crate::base::stated_amounts;
use crate::facts::Known;
use crate::history::Reader;
use crate::intents::{Activity, Role};
use crate::keys::Branch;

impl Reader<'_> {
    /// Whether some copy of the wallet has signed all of a transaction. Whoever buys an offer spends one
    /// of the wallet's outputs too, but with a signature that covers only the price.
    pub fn has_own_signature(&self, known: &Known) -> bool {
        known.made.is_some()
            || known.spends().any(|from| match self.own_key(&from) {
                Some(key) if key.branch != Branch::Offer && !self.is_offered(&from) => true,
                key => (key.is_some() || known.has_moved(&from)) && !self.takes(known, &from),
            })
    }

    /// The item and role of `new`, if it has an input in common with a version of the same order.
    pub fn item_of_rival(&self, new: &Known) -> Option<(u64, Role)> {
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
    pub fn paid_instead(&self, item: &Activity) -> Option<Txid> {
        let is_tagged = |known: &Known| self.tagged_input(&known.tx).is_some();
        let mut dead = item.versions(self.graph, Role::Deal).filter(|(_, known)| known.dead);
        dead.find_map(|(_, old)| {
            let mut rivals = old.spends().filter_map(|from| self.graph.mined_spender(&from));
            let (txid, _) = rivals.find(|(txid, new)| {
                let is_void =
                    new.moved.as_ref().map_or(!self.is_transfer(*txid), |it| it.spent.is_empty());
                !(is_tagged(old) && is_tagged(new))
                    && self.has_own_signature(old)
                    && self.has_own_signature(new)
                    && match old.is_swap() {
                        true => self.has_same_effect(old, new),
                        false => {
                            self.pays_payees_of(old, new, item.is_sweep)
                                && (stated_amounts(&old.tx).is_empty() || !is_void)
                        }
                    }
            })?;
            Some(txid)
        })
    }

    /// The item and role of `new`, if it is another copy's version or cancellation of a batch's later part.
    /// The two have no input in common, since each spends the change of its own copy's earlier part.
    pub fn item_of_later_part(&self, new: &Known) -> Option<(u64, Role)> {
        new.spends().find_map(|change| {
            self.other_versions_of_change(change).find_map(|other| {
                self.graph.spenders(&other).find_map(|(txid, old)| {
                    let (id, role) = self.activities.purpose(txid, old)?;
                    let is_part = match (self.continues(old, other), self.continues(new, change)) {
                        (true, true) => true,
                        // The parts that release 0.5.0 signs have only their key's tag, if any.
                        (true, false) => self.has_key_of_batch(new, id),
                        (false, _) => {
                            self.batches.find(id).is_some_and(|(_, place)| place > 0)
                                && self.has_same_effect(old, new)
                        }
                    };
                    match (self.only_takes_back(old), self.only_takes_back(new)) {
                        _ if !is_part => None,
                        (true, true) => Some((id, role)),
                        (false, true) => Some((id, Role::Cancel)),
                        _ => self.has_same_effect(old, new).then_some((id, role)),
                    }
                })
            })
        })
    }

    pub fn spenders_of_change(&self, id: u64) -> impl Iterator<Item = &Known> {
        let item = self.activities.get(id).into_iter();
        let versions = item.flat_map(|item| item.versions(self.graph, Role::Deal));
        let changes = versions.filter_map(|(txid, known)| self.coin_change(txid, known));
        changes.flat_map(|change| self.graph.spenders(&change)).map(|(_, known)| known)
    }

    /// If an output is the change of a payment, the change of that payment's other versions.
    fn other_versions_of_change(&self, change: OutPoint) -> impl Iterator<Item = OutPoint> {
        let parent = self.graph.txs.get(&change.txid);
        let parent = parent.filter(|it| self.coin_change(change.txid, it) == Some(change));
        let purpose = parent.and_then(|parent| self.activities.purpose(change.txid, parent));
        let item = purpose.filter(|(_, role)| *role == Role::Deal);
        let item = item.and_then(|(id, _)| self.activities.get(id).ok());
        let versions = item.into_iter().flat_map(|item| item.versions(self.graph, Role::Deal));
        let all = versions.filter_map(|(txid, known)| self.coin_change(txid, known));
        all.filter(move |other| *other != change)
    }

    fn has_key_of_batch(&self, known: &Known, id: u64) -> bool {
        let first = self.batches.find(id).map(|(batch, _)| batch.parts[0].0);
        let mut keys = first.into_iter().flat_map(|first| {
            self.requests.bound_to(first).chain(self.batches.keys.get(&first).map(String::as_str))
        });
        keys.any(|key| self.tagger(key).has_tagged(known.tx.compute_txid(), &known.tx))
    }

    /// A buyer spends the wallet's offer too, but with a signature that may be this copy's.
    pub fn is_signed_elsewhere(&self, known: &Known) -> bool {
        known.made.is_none()
            && known.spends().any(|from| {
                self.own_key(&from).is_some()
                    && !(self.is_offered(&from) && self.takes(known, &from))
            })
    }

    /// Whether the wallet made a transaction that looks like an offer's opening. Strangers know the
    /// keys of earlier offers, which come round again, so only its inputs can show that. None until they do.
    pub fn is_own_opening(&self, known: &Known) -> Option<bool> {
        if self.is_all_own(known) {
            return Some(true);
        }
        if let Some(moved) = &known.moved {
            // Whoever takes an offer spends the wallet's tokens too.
            let is_taken =
                |from| self.activities.listed.contains_key(from) && self.takes(known, from);
            return Some(moved.spent.iter().any(|(from, _)| !is_taken(from)));
        }
        let coverage = self.coverage();
        if coverage.gap.is_some() {
            // Its inputs may never be found, and an offer that is not listed could not be cancelled.
            return Some(true);
        }
        known.block.filter(|block| block.height <= coverage.sure).map(|_| false)
    }
}
