//! The keys by which an order that is repeated does nothing more.
//!
//! The file holds each key that it has served. What happens to any other key depends on its kind:
//!
//! - A preview's key that [names a coin](crate::plans::key_coin) is carried out at once, by any copy.
//! - A preview's key that names none is carried out only by the run that gave it out.
//! - A *bare* key, which a client made up, is refused unless the owner has declared this
//!   [the only copy](crate::wallet::copies). No other file would know that it has been used.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use kestrel_search::Gap;
use serde::Serialize;

use crate::base::{Binding, Error, PreviewKey, Result, RunId, items};
use crate::intents::{Fingerprint, short_hash};
use crate::plans::KeyLine;
use crate::storage::Record;
use crate::wallet::Wallet;

impl Wallet {
    /// Which form of a request `key` stands for. It holds at any fees, but earlier releases saved it with them.
    pub fn request_under<R: Serialize>(&self, key: Option<&str>, whole: R, without_fees: R) -> R {
        if self.requests.is_saved_as(key, fingerprint(&whole)) { whole } else { without_fees }
    }

    /// The item that this file has for an idempotency key.
    pub fn served(&self, key: Option<&str>, request: &impl Serialize) -> Result<Option<u64>> {
        key.map_or(Ok(None), |key| self.requests.find(key, fingerprint(request)))
    }

    /// The same before an order or its preview. It also refuses a new bare key that the file can't enforce.
    pub fn recall(&self, key: Option<&str>, request: &impl Serialize) -> Result<Option<u64>> {
        self.recall_hashed(key, fingerprint(request))
    }

    pub(crate) fn recall_hashed(
        &self,
        key: Option<&str>,
        request: Fingerprint,
    ) -> Result<Option<u64>> {
        let found = key.map_or(Ok(None), |key| self.requests.find(key, request))?;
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
    fn require_no_tag_of(&self, key: &str) -> Result<()> {
        let tagger = self.facts().tagger(key);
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

    fn require_only_copy(&self) -> Result<()> {
        let cause = match self.sign_of_other_copy() {
            Some(sign) => sign,
            None if !self.copies.allows_bare_keys() => {
                "a copy of its disk would not know which have been used, and would pay again".into()
            }
            None if matches!(self.facts().coverage().gap, Some(Gap::Pruned { .. })) => {
                "providers have pruned blocks that may hold the order".into()
            }
            None => return Ok(()),
        };
        Err(Error::BareKey(cause))
    }

    /// Refuses a new key that another run has given out, unless the chain enforces it.
    pub fn require_verifiable_key(&self, key: &str, run: RunId) -> Result<()> {
        let foreign = key.parse::<PreviewKey>().ok().filter(|key| !key.is_from(run));
        let Some(foreign) = foreign.filter(|_| !self.has_served(key)) else { return Ok(()) };
        let cause = match foreign.binding {
            None => "it is from another node, or from before a restart. Preview the order again",
            // A second version could never be mined, and its failure would read as the order's.
            Some(Binding { coin, .. }) if self.facts().gap_may_hide_spender(&coin) => {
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
        self.bind(key.filter(|_| self.activities.get(id).is_ok()), fingerprint(request), id);
    }

    pub(crate) fn bind(&mut self, key: Option<&str>, request: Fingerprint, id: u64) {
        key.into_iter().for_each(|key| self.record(Record::Keyed { key: key.into(), request, id }));
    }

    /// The key for an order of `subject` whose first transaction spends `coin`. A key that the trader
    /// has `given` with the preview is kept.
    pub fn preview_key(
        &self,
        given: Option<&str>,
        coin: Option<OutPoint>,
        subject: &impl Serialize,
    ) -> PreviewKey {
        let given = given.and_then(|key| key.parse().ok()).filter(PreviewKey::names_coin);
        let subject = self.facts().hash_subject(subject);
        let binding = coin.map(|coin| Binding { coin, subject, amended: None });
        given.unwrap_or(PreviewKey::bound(binding).about(subject))
    }

    /// Refuses another order's key for an order of `subject` that may have no transaction. Any copy would
    /// carry out a key that names a coin, and such an order may leave that coin unspent.
    pub fn require_key_of_run(&self, key: Option<&str>, subject: &impl Serialize) -> Result<()> {
        KeyLine::for_subject(&self.purse(), key, subject)?.map_or(Ok(()), |_| Err(Error::KeyReused))
    }

    /// The items in which another copy of the wallet has carried out the order of a preview's key. It
    /// refuses a key that was given out for another `subject`.
    pub fn placed_elsewhere(
        &self,
        key: Option<&str>,
        subject: &impl Serialize,
    ) -> Result<Vec<u64>> {
        let Some(line) = KeyLine::for_subject(&self.purse(), key, subject)? else {
            return Ok(Vec::new());
        };
        line.items_elsewhere(|known| self.facts().only_takes_back(known))
    }
}

pub(crate) fn fingerprint(request: &impl Serialize) -> Fingerprint {
    short_hash(&postcard::to_stdvec(request).expect("plain data always encodes"))
}

pub(crate) fn is_bare(key: &str) -> bool {
    key.parse::<PreviewKey>().is_err()
}
