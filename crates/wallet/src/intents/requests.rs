//! The idempotency keys that the wallet has served, and the coins that previews have named.

use std::collections::{BTreeMap, VecDeque};

use bitcoin::OutPoint;

use crate::base::{Binding, Error, MAX_KEY_BYTES, PreviewKey, REMEMBERED_PREVIEWS, Result};

/// The coins that the latest previews have named, oldest first. They are not saved, and not held.
#[derive(Default)]
pub(crate) struct NamedCoins(VecDeque<OutPoint>);

impl NamedCoins {
    pub fn note(&mut self, coin: OutPoint) {
        self.0.retain(|other| *other != coin);
        self.0.push_back(coin);
        if self.0.len() > REMEMBERED_PREVIEWS {
            self.0.pop_front();
        }
    }

    pub fn recency(&self, coin: OutPoint) -> Option<usize> {
        self.0.iter().position(|other| *other == coin)
    }
}

/// A hash of a request.
pub(crate) type Fingerprint = [u8; 16];

#[derive(Default)]
pub(crate) struct Requests {
    /// Each idempotency key's request, and the item that it made.
    pub done: BTreeMap<String, (Fingerprint, u64)>,
    /// The key whose tag a quote's fills, or a limit order's parts, get.
    of_items: BTreeMap<u64, String>,
    /// Those of the orders that are at work, and may yet make an item. They are not saved.
    pub reserved: BTreeMap<String, Fingerprint>,
    /// The newest served key that names each coin, and its item.
    on_coins: BTreeMap<OutPoint, (Binding, u64)>,
    pub named: NamedCoins,
    /// See [`Wallet::close`].
    pub is_closed: bool,
}

impl Requests {
    pub fn insert(&mut self, key: String, request: Fingerprint, id: u64, signs_later: bool) {
        if signs_later {
            self.of_items.entry(id).or_insert_with(|| key.clone());
        }
        // An amendment's key names a coin of its item too, and must not hide the order's.
        if let Some(binding) = PreviewKey::binding_of(Some(&key))
            && self.last_on_coin(&binding.coin).is_none_or(|(_, last)| last < id)
        {
            self.on_coins.insert(binding.coin, (binding, id));
        }
        self.done.insert(key, (request, id));
    }

    pub fn last_on_coin(&self, coin: &OutPoint) -> Option<(Binding, u64)> {
        self.on_coins.get(coin).copied()
    }

    /// The keys of an item's order that no copy would take for another order.
    pub fn bound_to(&self, item: u64) -> impl Iterator<Item = &str> {
        let keys = self.done.iter().filter(move |(_, (_, id))| *id == item);
        let keys = keys.map(|(key, _)| key.as_str());
        keys.filter(|&key| PreviewKey::binding_of(Some(key)).is_some_and(|it| it.amended.is_none()))
    }

    pub fn of_item(&self, item: u64) -> Option<&str> {
        self.of_items.get(&item).map(String::as_str)
    }

    /// A key that names a coin has its own hash of what is ordered, and holds at any fee or limit.
    pub fn find(&self, key: &str, request: Fingerprint) -> Result<Option<u64>> {
        if key.is_empty() || key.len() > MAX_KEY_BYTES {
            let why = format!("an idempotency key has 1 to {MAX_KEY_BYTES} bytes");
            return Err(Error::BadRequest(why));
        }
        let done = self.done.get(key);
        match done.map(|(first, _)| first).or(self.reserved.get(key)) {
            Some(first) if *first != request && PreviewKey::binding_of(Some(key)).is_none() => {
                Err(Error::KeyReused)
            }
            _ => Ok(done.map(|(_, id)| *id)),
        }
    }

    pub fn is_saved_as(&self, key: Option<&str>, request: Fingerprint) -> bool {
        key.and_then(|key| self.done.get(key)).is_some_and(|it| it.0 == request)
    }
}

pub(crate) fn short_hash(bytes: &[u8]) -> Fingerprint {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("32 bytes")
}
