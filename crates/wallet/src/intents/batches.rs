//! Which item pays which payees of a batch, whichever copy of the wallet has signed it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::api::Payee;
use crate::base::{Error, Result, items};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Batch {
    /// Each item with its payees, in the order given.
    pub parts: Vec<(u64, Vec<Payee>)>,
    /// Why the remaining payees have no transaction. Only release 0.5.0 has saved such batches.
    pub cut_short: Option<String>,
}

impl Batch {
    pub fn items(&self) -> Vec<u64> {
        self.parts.iter().map(|(id, _)| *id).collect()
    }

    pub fn partly_placed(&self, fate: &str) -> Error {
        let count: usize = self.parts.iter().map(|(_, payees)| payees.len()).sum();
        Error::PartlyPlaced(format!(
            "only the first {count} payees are in {}; {fate}",
            items(&self.items())
        ))
    }
}

#[derive(Default)]
pub(crate) struct Batches {
    all: Vec<Batch>,
    /// Each item's newest batch, and its place in that.
    places: BTreeMap<u64, (usize, usize)>,
    /// The keys of the batches that other copies have placed, by their first items.
    pub keys: BTreeMap<u64, String>,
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

    pub fn find(&self, id: u64) -> Option<(&Batch, usize)> {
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
    pub fn require_whole(&self, id: u64) -> Result<()> {
        match self.find(id) {
            Some((batch @ Batch { cut_short: Some(_), .. }, _)) => {
                Err(batch.partly_placed("the others were not signed, and need a new order"))
            }
            _ => Ok(()),
        }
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
