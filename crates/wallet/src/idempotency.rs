//! The keys by which an order that is repeated does nothing more.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::api::Outcome;
use crate::limits::MAX_KEY_BYTES;
use crate::record::Record;
use crate::{Error, Wallet};

/// A hash of a request.
pub(crate) type Fingerprint = [u8; 16];

#[derive(Default)]
pub(crate) struct Requests {
    /// Each idempotency key's request, and the item that it made.
    done: BTreeMap<String, (Fingerprint, u64)>,
    /// Those of the orders that are at work, and may yet make an item. They are not saved.
    reserved: BTreeMap<String, Fingerprint>,
}

impl Requests {
    pub fn insert(&mut self, key: String, request: Fingerprint, id: u64) {
        self.done.insert(key, (request, id));
    }

    fn find(&self, key: &str, request: Fingerprint) -> Result<Option<u64>, Error> {
        if key.is_empty() || key.len() > MAX_KEY_BYTES {
            let why = format!("an idempotency key has 1 to {MAX_KEY_BYTES} bytes");
            return Err(Error::BadRequest(why));
        }
        let done = self.done.get(key);
        match done.map(|(first, _)| first).or(self.reserved.get(key)) {
            Some(first) if *first != request => Err(Error::KeyReused),
            _ => Ok(done.map(|(_, id)| *id)),
        }
    }
}

impl Wallet {
    /// Runs `make`, which gives an item, unless an earlier call with this idempotency key did.
    pub fn once(
        &mut self,
        key: Option<&str>,
        request: &impl Serialize,
        make: impl FnOnce(&mut Self) -> Result<u64, Error>,
    ) -> Result<Outcome, Error> {
        let id = match self.recall(key, request)? {
            Some(id) => id,
            None => make(self).inspect(|&id| self.remember(key, request, id))?,
        };
        self.activity(id).map(Outcome::Placed)
    }

    /// The item that an earlier call with this idempotency key made.
    pub fn recall(
        &self,
        key: Option<&str>,
        request: &impl Serialize,
    ) -> Result<Option<u64>, Error> {
        key.map_or(Ok(None), |key| self.requests.find(key, fingerprint(request)))
    }

    /// Whether an earlier call with this idempotency key made an item.
    pub fn has_served(&self, key: &str) -> bool {
        self.requests.done.contains_key(key)
    }

    /// Names all the orders that are at work, so that no other order can take one of their keys.
    pub fn reserve_keys(&mut self, orders: impl Iterator<Item = (String, impl Serialize)>) {
        self.requests.reserved = orders.map(|(key, order)| (key, fingerprint(&order))).collect();
    }

    /// Ties a key to an item. Call it before the save that holds the item, so that both or neither last.
    pub fn remember(&mut self, key: Option<&str>, request: &impl Serialize, id: u64) {
        if let Some(key) = key.filter(|_| self.activities.get(id).is_ok()) {
            self.record(Record::Keyed { key: key.into(), request: fingerprint(request), id });
        }
    }
}

fn fingerprint(request: &impl Serialize) -> Fingerprint {
    crate::filter::hash(&postcard::to_stdvec(request).expect("plain data always encodes"))
}
