//! The keys by which an order that is repeated does nothing more.
//!
//! The file holds each key. An older copy of the file lacks the later ones, so the order's
//! transaction also has a *tag*: a salted hash of the key, in the sequence number of one input. Such a
//! copy finds it in a block, or by the [survey](crate::survey) of providers' mempools.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::absolute::LockTime;
use bitcoin::{OutPoint, Psbt, Sequence, Transaction, TxIn};
use kestrel_ledger::{Payload, find_nonce};
use kestrel_messages::tags::{LOCK_TIME_OFFSET, TAG_BITS, TAG_PREFIX};
pub(crate) use kestrel_messages::tags::{is_tag, tag_in};
use serde::Serialize;

use crate::activity::Role;
use crate::api::Outcome;
use crate::draft::{Draft, input};
use crate::error::items;
use crate::graph::spends;
use crate::keys::{Branch, KeyId};
use crate::limits::MAX_KEY_BYTES;
use crate::record::Record;
use crate::{Action, Error, Ledger, Tagged, Wallet};

/// A hash of a request.
pub(crate) type Fingerprint = [u8; 16];

/// Gives one key's tags. They differ by the output that is spent, so nobody can copy one.
struct Tagger([u8; 32]);

impl Tagger {
    fn tag(&self, from: OutPoint) -> Sequence {
        let hash = blake3::keyed_hash(&self.0, &bitcoin::consensus::serialize(&from));
        let bits = u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"));
        Sequence(TAG_PREFIX << TAG_BITS | bits >> (u32::BITS - TAG_BITS))
    }
}

#[derive(Default)]
pub(crate) struct Requests {
    /// Each idempotency key's request, and the item that it made.
    done: BTreeMap<String, (Fingerprint, u64)>,
    /// The key whose tag a quote's fills get.
    of_quotes: BTreeMap<u64, String>,
    /// Those of the orders that are at work, and may yet make an item. They are not saved.
    reserved: BTreeMap<String, Fingerprint>,
}

impl Requests {
    pub fn insert(&mut self, key: String, request: Fingerprint, id: u64, is_quote: bool) {
        if is_quote {
            self.of_quotes.entry(id).or_insert_with(|| key.clone());
        }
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

    /// The item that an earlier call with this idempotency key made. A key that only a tag
    /// shows is refused, since a tag is too short to prove that the item is this order's.
    pub fn recall(
        &self,
        key: Option<&str>,
        request: &impl Serialize,
    ) -> Result<Option<u64>, Error> {
        let Some(key) = key else { return Ok(None) };
        let found = self.requests.find(key, fingerprint(request))?;
        if found.is_none() {
            self.require_none(&self.signed_elsewhere(key))?;
        }
        Ok(found)
    }

    /// The inputs on which another copy of the wallet has put this key's tag. The search may have
    /// yet to show that they are the wallet's.
    fn signed_elsewhere(&self, key: &str) -> Vec<Tagged> {
        let tagger = self.tagger(key);
        let foreign = self.graph.txs.iter().filter(|(_, known)| known.made.is_none());
        let all = foreign.flat_map(|(&txid, known)| Tagged::inputs(txid, &known.tx));
        let has_tag = |it: &Tagged| is_tag(it.sequence) && it.sequence == tagger.tag(it.from);
        all.chain(self.listed_inputs()).chain(self.saved_inputs()).filter(has_tag).collect()
    }

    /// Refuses a key for which those are any, and names them.
    fn require_none(&self, signed: &[Tagged]) -> Result<(), Error> {
        let Some(first) = signed.first() else { return Ok(()) };
        if let Some(txid) = signed.iter().map(|it| it.txid).find(|&it| self.is_contested_order(it))
        {
            return Err(Error::WrongState(format!(
                "another copy of this wallet has signed transaction {txid} with that idempotency key, but an unmined order of this copy conflicts with it; repeat this order once a block has settled that"
            )));
        }
        let known = || signed.iter().filter_map(|it| self.graph.txs.get(&it.txid));
        let ids = BTreeSet::from_iter(known().filter_map(|it| it.activity));
        let is_evicted =
            known().next().is_none() && !signed.iter().any(|it| self.withheld.is_listed(it.txid));
        Err(Error::KeyUsedElsewhere(match first.txid {
            _ if !ids.is_empty() => items(&Vec::from_iter(ids)),
            txid if is_evicted => {
                format!("transaction {txid}, which left providers' mempools but may yet be mined")
            }
            txid => format!("transaction {txid}"),
        }))
    }

    /// Begins the check of a key, and gives the height for [`Wallet::check_key`]. None if the key needs
    /// no check. `action` is None for a market order or a quote. Replays show token transactions, but only the
    /// search shows plain ones.
    pub fn height_to_check_key(
        &mut self,
        ledger: &dyn Ledger,
        key: &str,
        action: Option<&Action>,
    ) -> Result<Option<u32>, Error> {
        let is_known = self.has_served(key) || self.requests.reserved.contains_key(key);
        // An order about an item is often urgent, so it waits only where the id may be another item's.
        let is_prompt = matches!(action, Some(Action::Cancel(id) | Action::Bump(id))
            if !self.survey.is_copy || self.activities.get(*id).is_ok_and(|it| it.txs.is_empty()));
        if is_known || is_prompt {
            return Ok(None);
        }
        self.ready_to_sign(ledger)?;
        self.survey.want();
        let tip = ledger.block().height;
        Ok(Some(match action.is_some_and(|it| it.may_be_plain(&self.network)) {
            true => tip,
            false => self.coverage().read_above.min(tip),
        }))
    }

    /// Succeeds once a new key counts as unused. It gives `Rescanning` while the search has yet to tell.
    pub fn check_key(&mut self, key: &str, height: u32) -> Result<(), Error> {
        let signed = self.signed_elsewhere(key);
        self.withhold(&signed);
        self.require_none(&signed)?;
        self.check_surveyed()?;
        (self.scanned() >= height).then_some(()).ok_or(Error::Rescanning(self.scanned()))
    }

    /// Every copy has the salt, also while it is locked, and no transaction reveals it.
    fn tagger(&self, key: &str) -> Tagger {
        let salt = self.keys.internal(KeyId { branch: Branch::CoinChange, index: 0 });
        Tagger(blake3::keyed_hash(&salt.serialize(), key.as_bytes()).into())
    }

    /// Puts a key's tag on the first of the wallet's inputs that has no time lock and no tag. Failing
    /// that, a replacement of a tagged order has it in its lock time. Any other order has it on the
    /// last input from the genesis transaction, since one lock does for all of those.
    pub(crate) fn tag(&self, psbt: &mut Psbt, key: Option<&str>) -> Result<(), Error> {
        let (Some(key), tx) = (key, &mut psbt.unsigned_tx) else { return Ok(()) };
        let (tagger, may_use_lock_time) = (self.tagger(key), self.may_tag_lock_time(tx));
        let is_own = |it: &TxIn| self.own_key(&it.previous_output).is_some();
        let has = |it: &TxIn, usual: TxIn| is_own(it) && it.sequence == usual.sequence;
        let free = tx.input.iter().position(|it| has(it, input(it.previous_output)));
        let locked = tx.input.iter().rposition(|it| has(it, self.input(it.previous_output)));
        match free.or(locked.filter(|_| !may_use_lock_time)) {
            Some(at) => tx.input[at].sequence = tagger.tag(tx.input[at].previous_output),
            None if may_use_lock_time => {
                let Sequence(tag) = tagger.tag(tx.input[0].previous_output);
                tx.lock_time = LockTime::from_consensus(tag - LOCK_TIME_OFFSET);
            }
            None => return Ok(()),
        }
        if Payload::from_transaction(tx).is_ok() {
            find_nonce(tx, self.network.mark).map_err(Error::unsafe_because)?;
        }
        Ok(())
    }

    /// Another party would refuse a lock time, and providers list only what has a tagged input.
    pub(crate) fn may_tag_lock_time(&self, tx: &Transaction) -> bool {
        Tagged::is_in(tx) && spends(tx).all(|from| self.own_key(&from).is_some())
    }

    /// The tag for a swap in which a quote spends these outputs. A quote has no transaction of its own.
    pub(crate) fn tag_of_quote(
        &self,
        quote: u64,
        spent: impl Iterator<Item = OutPoint>,
    ) -> Option<Sequence> {
        Some(self.tagger(self.requests.of_quotes.get(&quote)?).tag(self.first_without_lock(spent)?))
    }

    pub(crate) fn first_without_lock(
        &self,
        mut spent: impl Iterator<Item = OutPoint>,
    ) -> Option<OutPoint> {
        spent.find(|&from| self.input(from) == input(from))
    }

    /// Gives a new version of an item the tag of the earlier ones, whose inputs it spends.
    pub(crate) fn keep_tag(&self, draft: &mut Draft, id: u64) -> Result<(), Error> {
        let versions = self.versions(self.activities.get(id)?, Role::Deal);
        let tagged =
            versions.flat_map(|(_, known)| &known.tx.input).filter(|it| is_tag(it.sequence));
        for old in tagged.filter(|it| self.own_key(&it.previous_output).is_some()) {
            let new =
                draft.inputs.iter_mut().find(|it| it.0.previous_output == old.previous_output);
            new.into_iter().for_each(|(new, _)| new.sequence = old.sequence);
        }
        Ok(())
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
