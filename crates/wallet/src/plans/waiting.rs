//! The orders that wait for a signer, and what the wallet remembers of all whose PSBTs it has given out.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Txid};
use kestrel_messages::tags::is_tag;

use crate::base::{Error, Result, Tagged, spends};
use crate::intents::Action;
use crate::plans::{Prepared, Subject, subject_of};

/// Orders are numbered from 1.
#[derive(Default)]
pub(crate) struct Waiting {
    orders: BTreeMap<u64, Prepared>,
    /// The orders that have ever had each transaction. Equal amendments have the same one.
    numbers: BTreeMap<Txid, Vec<u64>>,
    /// Discarding an order undoes no signature, so its key stays bound.
    keys: BTreeMap<String, BoundKey>,
    newest: u64,
}

/// What an idempotency key's PSBTs have been given out for.
#[derive(Default)]
struct BoundKey {
    numbers: Vec<u64>,
    subject: Subject,
    /// Those of its newest transaction.
    tags: Vec<Tagged>,
}

impl Waiting {
    pub fn push(&mut self, prepared: Prepared) {
        self.newest += 1;
        let txid = prepared.transaction().compute_txid();
        self.numbers.entry(txid).or_default().push(self.newest);
        if let Some(key) = &prepared.key {
            let bound = self.keys.entry(key.clone()).or_default();
            let inputs = Tagged::inputs(txid, prepared.transaction());
            bound.tags = inputs.filter(|input| is_tag(input.sequence)).collect();
            bound.subject = prepared.subject();
            bound.numbers.push(self.newest);
        }
        self.orders.insert(self.newest, prepared);
    }

    pub fn remove(&mut self, number: u64) -> Option<()> {
        self.orders.remove(&number).map(drop)
    }

    pub fn newest(&self) -> u64 {
        self.newest
    }

    pub fn get(&self, number: u64) -> Result<&Prepared> {
        self.orders.get(&number).ok_or(Error::NoUnsignedOrder(number))
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &Prepared)> {
        self.orders.iter().map(|(number, prepared)| (*number, prepared))
    }

    /// The one waiting order that has an idempotency key.
    pub fn under(&self, key: Option<&str>) -> Option<(u64, &Prepared)> {
        self.iter().find(|(_, prepared)| key.is_some() && prepared.key.as_deref() == key)
    }

    pub fn inputs(&self) -> impl Iterator<Item = OutPoint> {
        self.orders.values().flat_map(|prepared| spends(prepared.transaction()))
    }

    /// The orders that have had a transaction, whether or not they still wait, oldest first.
    pub fn with_transaction(&self, txid: &Txid) -> &[u64] {
        self.numbers.get(txid).map_or(&[], Vec::as_slice)
    }

    /// The same for an idempotency key.
    pub fn with_key(&self, key: &str) -> &[u64] {
        self.keys.get(key).map_or(&[], |bound| &bound.numbers)
    }

    pub fn tags_of(&self, key: &str) -> &[Tagged] {
        self.keys.get(key).map_or(&[], |bound| &bound.tags)
    }

    /// Refuses a key whose PSBTs were given out for another action.
    pub fn require_same_action(&self, key: Option<&str>, action: &Action) -> Result<()> {
        match key.and_then(|key| self.keys.get(key)) {
            Some(bound) if bound.subject != subject_of(action) => Err(Error::KeyReused),
            _ => Ok(()),
        }
    }
}
