//! Which item pays which payees of a batch, whichever copy of the wallet has signed it.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Txid};
use serde::{Deserialize, Serialize};

use crate::activity::Role;
use crate::api::Payee;
use crate::error::items;
use crate::graph::Known;
use crate::tags::Tagger;
use crate::versions::amounts;
use crate::{Action, Error, Order, PreviewKey, Wallet};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Batch {
    /// Each item with its payees, in the order given.
    pub(super) parts: Vec<(u64, Vec<Payee>)>,
    /// Why the remaining payees have no transaction, if any remain.
    pub(super) cut_short: Option<String>,
}

impl Batch {
    pub fn items(&self) -> Vec<u64> {
        self.parts.iter().map(|(id, _)| *id).collect()
    }

    fn partly_placed(&self, fate: &str) -> Error {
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
}

impl Batches {
    pub fn insert(&mut self, batch: Batch) {
        let places = (0..).map(|place| (self.all.len(), place));
        self.places.extend(batch.items().into_iter().zip(places));
        self.all.push(batch);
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
            Some((batch @ Batch { cut_short: Some(cause), .. }, _)) => {
                Err(batch.partly_placed(&format!("the others were not signed: {cause}")))
            }
            _ => Ok(()),
        }
    }
}

impl Wallet {
    /// The item of which a transaction is another copy's version, if it is a later part of a batch. The two
    /// have no input in common, since each spends the change of its own copy's earlier part.
    pub(crate) fn item_of_later_part(&self, new: &Known) -> Option<u64> {
        new.spends().find_map(|from| {
            let (parent, role) =
                self.activities.purpose(from.txid, self.graph.txs.get(&from.txid)?)?;
            let (batch, place) = self.batches.find(parent).filter(|_| role == Role::Deal)?;
            let (id, payees) = batch.parts.get(place + 1)?;
            let (_, old) =
                self.activities.get(*id).ok()?.versions(&self.graph, Role::Deal).next()?;
            let [was, is] = [old, new].map(|known| {
                let mut tokens = amounts(known);
                tokens.retain(|&(vout, _)| (vout as usize) < payees.len());
                (known.tx.output.get(..payees.len()), tokens)
            });
            (was == is).then_some(*id)
        })
    }

    /// The batch that another copy has placed with an order's key. It refuses while the wallet knows only
    /// the first of its transactions, or can't tell which items will have them.
    pub(crate) fn batch_elsewhere(&self, order: &Order) -> Result<Option<Batch>, Error> {
        let (key, action) = (order.key.as_deref(), order.action.tidied());
        let binding = PreviewKey::binding_of(key);
        let (Action::SendMany(payees), Some(key), Some(binding)) = (&action, key, binding) else {
            return Ok(None);
        };
        if binding.subject != self.hash_subject(&action) {
            return Err(Error::KeyReused);
        }
        let tagger = self.tagger(key);
        let path = self.parts_from(&tagger, binding.coin);
        let is_signed_here = |(txid, _): &(Txid, _)| self.graph.txs[txid].made.is_some();
        let Some((_, change)) = path.last().filter(|_| !path.iter().all(is_signed_here)) else {
            return Ok(None);
        };
        let (mut batch, mut rest) = (Batch { parts: Vec::new(), cut_short: None }, &payees[..]);
        for ((txid, _), draft) in path.iter().zip(self.pack(payees)?) {
            let id = self.graph.txs[txid].activity.filter(|_| !self.coverage().is_rescanning);
            let own =
                rest.split_off(..draft.outputs.len()).expect("the drafts are of these payees");
            batch.parts.push((id.ok_or(Error::Rescanning(self.scanned()))?, own.to_vec()));
        }
        if rest.is_empty() {
            if self.may_move_to_other_items(&batch, &tagger, binding.coin) {
                return Err(Error::PartlyPlaced(format!(
                    "all {} payees are in {}, but a fork could move some to other items; repeat the key once they are final",
                    payees.len(),
                    items(&batch.items())
                )));
            }
            return Ok(Some(batch));
        }
        Err(batch.partly_placed(&match self.graph.mined_spender(change) {
            Some((txid, _)) => format!("transaction {txid} has spent the coin for the others"),
            None => "another copy has signed payments to the others, which may yet be mined".into(),
        }))
    }

    /// Whether a fork could bring back a version of a part that none of a batch's items has. Until a batch
    /// is saved, nothing shows two later parts to be versions of each other, so each gets an item.
    fn may_move_to_other_items(&self, batch: &Batch, tagger: &Tagger, coin: OutPoint) -> bool {
        let items = batch.items();
        self.line(tagger, coin).into_iter().filter(|&change| change != coin).any(|change| {
            self.graph.txs[&change.txid].activity.is_none_or(|id| !items.contains(&id))
                && !self.is_gone_for_good(change)
        })
    }

    /// The parts that follow from `coin`, each with its change: the mined ones, and then the longest chain
    /// that can still be mined.
    fn parts_from(&self, tagger: &Tagger, coin: OutPoint) -> Vec<(Txid, OutPoint)> {
        let live = self.graph.spenders(&coin).filter(|(_, known)| !known.dead);
        let paths = live.filter_map(|(txid, known)| {
            let change = self.next_coin(tagger, txid, known)?;
            Some([vec![(txid, change)], self.parts_from(tagger, change)].concat())
        });
        paths.max_by_key(Vec::len).unwrap_or_default()
    }
}
