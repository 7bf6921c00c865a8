//! The keys by which an order that is repeated does nothing more.
//!
//! The file holds each key that it has served. What happens to any other key depends on its kind:
//!
//! - A preview's key that [names a coin](crate::key_coin) is carried out at once, by any copy.
//! - A preview's key that names none is carried out only by the run that gave it out.
//! - A *bare* key, which a client made up, is refused unless the owner has declared this
//!   [the only copy](crate::copies). No other file would know that it has been used.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use serde::Serialize;

use crate::api::Activity;
use crate::coverage::Gap;
use crate::error::items;
use crate::limits::MAX_KEY_BYTES;
use crate::naming::NamedCoins;
use crate::preview_key::Binding;
use crate::record::Record;
use crate::{Error, PreviewKey, RunId, Wallet};

/// A hash of a request.
pub(crate) type Fingerprint = [u8; 16];

/// Items count from 1.
const NO_ITEM: u64 = 0;

#[derive(Clone, Default)]
pub(crate) struct Requests {
    /// Each idempotency key's request, and the item that it made.
    done: BTreeMap<String, (Fingerprint, u64)>,
    /// The key whose tag a quote's fills, or a limit order's parts, get.
    of_items: BTreeMap<u64, String>,
    /// Those of the orders that are at work, and may yet make an item. They are not saved.
    reserved: BTreeMap<String, Fingerprint>,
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
    fn find(&self, key: &str, request: Fingerprint) -> Result<Option<u64>, Error> {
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
}

impl Wallet {
    /// Runs `make`, which gives an item and spends no coin, unless an earlier call with this idempotency key did.
    pub fn once(
        &mut self,
        key: Option<&str>,
        request: &impl Serialize,
        make: impl FnOnce(&mut Self) -> Result<u64, Error>,
    ) -> Result<Activity, Error> {
        if PreviewKey::binding_of(key).is_some() {
            return Err(Error::KeyReused);
        }
        let id = match self.recall(key, request)? {
            Some(id) => id,
            None => make(self).inspect(|&id| self.remember(key, request, id))?,
        };
        self.activity(id)
    }

    /// Which form of a request `key` stands for. A preview's key holds at any fees, but earlier releases
    /// saved it with them.
    pub fn request_under<R: Serialize>(&self, key: Option<&str>, whole: R, without_fees: R) -> R {
        let is_saved_whole =
            |key| self.requests.done.get(key).is_some_and(|it| it.0 == fingerprint(&whole));
        if key.is_none_or(|key| is_bare(key) || is_saved_whole(key)) { whole } else { without_fees }
    }

    /// The item that this file has for an idempotency key.
    pub fn served(
        &self,
        key: Option<&str>,
        request: &impl Serialize,
    ) -> Result<Option<u64>, Error> {
        key.map_or(Ok(None), |key| self.requests.find(key, fingerprint(request)))
    }

    /// The same before an order or its preview. It also refuses a new bare key that the file can't enforce.
    pub fn recall(
        &self,
        key: Option<&str>,
        request: &impl Serialize,
    ) -> Result<Option<u64>, Error> {
        let found = self.served(key, request)?;
        if let Some(key) = key.filter(|key| found.is_none() && is_bare(key)) {
            PreviewKey::canonical(key)?;
            self.require_no_tag_of(key)?;
            // A key whose PSBTs have left the node is bound to their coin.
            if self.waiting.with_key(key).is_empty() {
                self.require_only_copy()?;
            }
        }
        Ok(found)
    }

    /// A key whose tag turns up gets no item, since among all of a wallet's transactions a tag is too
    /// short to prove which is this order's.
    fn require_no_tag_of(&self, key: &str) -> Result<(), Error> {
        let tagger = self.tagger(key);
        let foreign = self.graph.txs.iter().filter(|(_, known)| known.made.is_none());
        let tagged =
            Vec::from_iter(foreign.filter(|&(&txid, known)| tagger.has_tagged(txid, &known.tx)));
        if let Some((txid, _)) = tagged.first() {
            let ids = BTreeSet::from_iter(tagged.iter().filter_map(|(_, known)| known.activity));
            return Err(Error::KeyUsedElsewhere(match ids.is_empty() {
                true => format!("transaction {txid}"),
                false => items(&Vec::from_iter(ids)),
            }));
        }
        Ok(())
    }

    pub fn takes_bare_keys(&self) -> bool {
        self.require_only_copy().is_ok()
    }

    fn require_only_copy(&self) -> Result<(), Error> {
        let cause = match self.sign_of_other_copy() {
            Some(sign) => sign,
            None if !self.copies.allows_bare_keys() => {
                "a copy of its disk would not know which have been used, and would pay again".into()
            }
            None if matches!(self.coverage().gap, Some(Gap::Pruned { .. })) => {
                "providers have pruned blocks that may hold the order".into()
            }
            None => return Ok(()),
        };
        Err(Error::BareKey(cause))
    }

    /// Refuses a new key that another run has given out, unless the chain enforces it.
    pub fn require_verifiable_key(&self, key: &str, run: RunId) -> Result<(), Error> {
        let foreign = key.parse::<PreviewKey>().ok().filter(|key| !key.is_from(run));
        let Some(foreign) = foreign.filter(|_| !self.has_served(key)) else { return Ok(()) };
        let cause = match foreign.binding {
            None => "it is from another node, or from before a restart. Preview the order again",
            // A second version could never be mined, and its failure would read as the order's.
            Some(Binding { coin, .. }) if self.gap_may_hide_spender(&coin) => {
                "providers have pruned blocks that may hold the order"
            }
            Some(_) => return Ok(()),
        };
        Err(Error::KeyUnverifiable(cause.into()))
    }

    /// Whether an earlier call with this idempotency key made an item.
    pub fn has_served(&self, key: &str) -> bool {
        self.requests.done.contains_key(key)
    }

    /// The item that is saved under a key, whatever its request was.
    pub fn item_under(&self, key: &str) -> Option<u64> {
        self.requests.done.get(key).map(|(_, id)| *id)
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

    /// The same for a request that found nothing to change. Its repeat might find something.
    pub(crate) fn remember_without_item(&mut self, key: Option<&str>, request: &impl Serialize) {
        if let Some(key) = key {
            self.record(Record::Keyed {
                key: key.into(),
                request: fingerprint(request),
                id: NO_ITEM,
            });
        }
    }
}

fn fingerprint(request: &impl Serialize) -> Fingerprint {
    crate::filter::hash(&postcard::to_stdvec(request).expect("plain data always encodes"))
}

pub(crate) fn is_bare(key: &str) -> bool {
    key.parse::<PreviewKey>().is_err()
}
