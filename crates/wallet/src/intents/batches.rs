//! Which item pays which payees of a batch, whichever copy of the wallet has signed it.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use serde::{Deserialize, Serialize};

use crate::activity::Role;
use crate::api::Payee;
use crate::error::items;
use crate::graph::Known;
use crate::keys::Branch;
use crate::record::Record;
use crate::{Error, Wallet};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Batch {
    /// Each item with its payees, in the order given.
    pub(super) parts: Vec<(u64, Vec<Payee>)>,
    /// Why the remaining payees have no transaction. Only release 0.5.0 has saved such batches.
    pub(super) cut_short: Option<String>,
}

impl Batch {
    pub fn items(&self) -> Vec<u64> {
        self.parts.iter().map(|(id, _)| *id).collect()
    }

    pub(super) fn partly_placed(&self, fate: &str) -> Error {
        let count: usize = self.parts.iter().map(|(_, payees)| payees.len()).sum();
        Error::PartlyPlaced(format!(
            "only the first {count} payees are in {}; {fate}",
            items(&self.items())
        ))
    }
}

#[derive(Clone, Default)]
pub(crate) struct Batches {
    all: Vec<Batch>,
    /// Each item's newest batch, and its place in that.
    places: BTreeMap<u64, (usize, usize)>,
    /// The keys of the batches that other copies have placed, by their first items.
    keys: BTreeMap<u64, String>,
}

impl Batches {
    pub fn insert(&mut self, batch: Batch) {
        let places = (0..).map(|place| (self.all.len(), place));
        self.places.extend(batch.items().into_iter().zip(places));
        self.all.push(batch);
    }

    pub fn note_key(&mut self, first: u64, key: String) {
        self.keys.insert(first, key);
    }

    fn find(&self, id: u64) -> Option<(&Batch, usize)> {
        self.places.get(&id).map(|&(batch, place)| (&self.all[batch], place))
    }

    pub fn contains(&self, batch: &Batch) -> bool {
        batch.parts.iter().all(|(id, _)| self.find(*id).is_some_and(|(saved, _)| saved == batch))
    }

    /// An item's payees, and all the items of its batch.
    pub fn of(&self, id: u64) -> Option<(Vec<Payee>, Vec<u64>)> {
        self.find(id).map(|(batch, place)| (batch.parts[place].1.clone(), batch.items()))
    }

    /// Refuses to pass a batch that was cut short for one that is placed.
    pub fn require_whole(&self, id: u64) -> Result<(), Error> {
        match self.find(id) {
            Some((batch @ Batch { cut_short: Some(_), .. }, _)) => {
                Err(batch.partly_placed("the others were not signed, and need a new order"))
            }
            _ => Ok(()),
        }
    }
}

impl Wallet {
    /// The item and role of `new`, if it is another copy's version or cancellation of a batch's later part.
    /// The two have no input in common, since each spends the change of its own copy's earlier part.
    pub(crate) fn item_of_later_part(&self, new: &Known) -> Option<(u64, Role)> {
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

    /// Records the batch that another copy has placed under `key`.
    pub(crate) fn adopt_batch(&mut self, batch: Batch, key: &str) {
        let first = batch.parts[0].0;
        self.record(Record::Batched(batch));
        self.record(Record::ListKey { first, key: key.into() });
        self.gather_parts_after(first);
        self.restate();
    }

    /// Gives one item to all versions of each part that follows item `id`. A version gets an item of its
    /// own if it is found before its parent, or if only the key shows what it is.
    pub(crate) fn gather_parts_after(&mut self, id: u64) {
        let mut parts = vec![id];
        while let Some(part) = parts.pop() {
            while let Some(merged) = self.stray_version_after(part) {
                self.record(merged);
            }
            let next = self.spenders_of_change(part).filter_map(|known| {
                let is_part = self.item_of_later_part(known).is_some();
                known.activity.filter(|_| is_part)
            });
            parts.extend(BTreeSet::from_iter(next).into_iter().filter(|&next| next != part));
        }
    }

    fn stray_version_after(&self, part: u64) -> Option<Record> {
        self.spenders_of_change(part).find_map(|known| {
            let (id, (into, role)) = (known.activity?, self.item_of_later_part(known)?);
            let is_stray =
                self.activities.get(id).ok()?.kind.is_none() && self.batches.find(id).is_none();
            (is_stray && id != into).then_some(Record::Merged { id, into, role })
        })
    }

    fn spenders_of_change(&self, id: u64) -> impl Iterator<Item = &Known> {
        let item = self.activities.get(id).into_iter();
        let versions = item.flat_map(|item| item.versions(&self.graph, Role::Deal));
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
        let versions = item.into_iter().flat_map(|item| item.versions(&self.graph, Role::Deal));
        let all = versions.filter_map(|(txid, known)| self.coin_change(txid, known));
        all.filter(move |other| *other != change)
    }

    pub(super) fn coin_change(&self, txid: Txid, known: &Known) -> Option<OutPoint> {
        let last = known.outpoints(txid).last()?;
        (self.own_key(&last)?.branch == Branch::CoinChange).then_some(last)
    }

    /// Whether a transaction spends a part's `change` as the next part, or as the cancellation of that.
    pub(super) fn continues(&self, known: &Known, change: OutPoint) -> bool {
        let tag = self.continuation().tag(change);
        known.input_of(&change).is_some_and(|at| known.tx.input[at].sequence == tag)
    }

    fn has_key_of_batch(&self, known: &Known, id: u64) -> bool {
        let first = self.batches.find(id).map(|(batch, _)| batch.parts[0].0);
        let mut keys = first.into_iter().flat_map(|first| {
            self.requests.bound_to(first).chain(self.batches.keys.get(&first).map(String::as_str))
        });
        keys.any(|key| self.tagger(key).has_tagged(known.tx.compute_txid(), &known.tx))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_that_the_last_release_cut_short_says_who_needs_a_new_order() {
        let (mut batches, payee) =
            (Batches::default(), Payee { to: "Ann".into(), amount: 5.into() });
        batches
            .insert(Batch { parts: vec![(7, vec![payee; 2])], cut_short: Some("unsynced".into()) });
        let report = "only the first 2 payees are in item 7; the others were not signed, and need a new order";
        assert_eq!(batches.require_whole(7), Err(Error::PartlyPlaced(report.into())));
    }
}
