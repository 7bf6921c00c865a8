//! Every order's transaction has a *tag*: a salted hash in the sequence number of one input. All versions
//! of an order keep its tag, in any copy of the wallet, and no two orders share one.
//!
//! The hash is of the order's idempotency key, so a copy whose file lacks the key still recognises the
//! order. An order with no key is named by the node's run and its place in that run.

use std::collections::BTreeSet;

use bitcoin::absolute::LockTime;
use bitcoin::{OutPoint, Psbt, Sequence, Transaction, TxIn, TxOut, Txid};
use kestrel_ledger::find_nonce;
use kestrel_messages::tags::{LOCK_TIME_OFFSET, TAG_BITS, TAG_PREFIX, is_tag};
use serde::Serialize;

use crate::base::{COIN_IS_BUSY, Error, Result, Tagged, has_payload, input, spends};
use crate::facts::{Facts, Known};
use crate::keys::{Branch, KeyId};

/// No idempotency key has this text.
const CANCELLATION: &str = "\0cancellation";

/// Gives one key's tags. They differ by the output that is spent, so nobody can copy one.
pub(crate) struct Tagger([u8; 32]);

impl Tagger {
    pub fn tag(&self, from: OutPoint) -> Sequence {
        let hash = blake3::keyed_hash(&self.0, &bitcoin::consensus::serialize(&from));
        let bits = u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"));
        Sequence(TAG_PREFIX << TAG_BITS | bits >> (u32::BITS - TAG_BITS))
    }

    pub fn matches(&self, input: &Tagged) -> bool {
        is_tag(input.sequence) && input.sequence == self.tag(input.from)
    }

    pub fn has_tagged(&self, txid: Txid, tx: &Transaction) -> bool {
        Tagged::inputs(txid, tx).any(|input| self.matches(&input))
    }
}

/// Another party would refuse a lock time, and it is only for a second tag.
pub(crate) fn may_tag_lock_time(tx: &Transaction, is_own: impl Fn(&OutPoint) -> bool) -> bool {
    Tagged::is_in(tx) && spends(tx).all(|from| is_own(&from))
}

impl Facts<'_> {
    /// Every copy has the salt, also while it is locked, and no transaction reveals it.
    fn salted(&self, bytes: &[u8]) -> [u8; 32] {
        let salt = self.keys.internal(KeyId { branch: Branch::CoinChange, index: 0 });
        blake3::keyed_hash(&salt.serialize(), bytes).into()
    }

    pub fn tagger(&self, key: &str) -> Tagger {
        Tagger(self.salted(key.as_bytes()))
    }

    /// Gives the tag by which any copy knows that a transaction continues the list whose change it spends.
    pub fn continuation(&self) -> Tagger {
        self.tagger("\0continuation")
    }

    /// Whether an input is the wallet's, and has neither a tag nor the time lock of a recovery.
    pub fn can_tag(&self, input: &TxIn) -> bool {
        self.own_key(&input.previous_output).is_some()
            && input.sequence == self.network.input(input.previous_output).sequence
    }

    /// Puts a tag on one of the wallet's inputs that has no time lock, `coin` if it can. Failing that, a
    /// transaction that has a tag already gets this one in its lock time. Any other has it on the last
    /// input from the genesis transaction, since one lock does for all of those.
    pub fn put_tag(&self, psbt: &mut Psbt, tagger: &Tagger, coin: Option<OutPoint>) -> Result<()> {
        // An input may spend an earlier transaction of the same order, which the wallet does not hold yet.
        let spent = spends(&psbt.unsigned_tx).zip(&psbt.inputs);
        let own = BTreeSet::from_iter(spent.filter_map(|(from, input)| {
            self.keys.owner(&input.witness_utxo.as_ref()?.script_pubkey).and(Some(from))
        }));
        let tx = &mut psbt.unsigned_tx;
        let may_use_lock_time = may_tag_lock_time(tx, |from| own.contains(from));
        let places = Vec::from_iter(spends(tx).enumerate().filter(|&(at, from)| {
            own.contains(&from) && tx.input[at].sequence == self.network.input(from).sequence
        }));
        if coin.is_some_and(|coin| places.iter().all(|&(_, from)| from != coin)) {
            return Err(COIN_IS_BUSY);
        }
        let free = places.iter().filter(|&&(_, from)| self.network.input(from) == input(from));
        let free = free.min_by_key(|&&(_, from)| Some(from) != coin);
        match free.or(places.last().filter(|_| !may_use_lock_time)) {
            Some(&(at, from)) => tx.input[at].sequence = tagger.tag(from),
            None if may_use_lock_time => {
                let Sequence(tag) = tagger.tag(tx.input[0].previous_output);
                tx.lock_time = LockTime::from_consensus(tag - LOCK_TIME_OFFSET);
            }
            None => return Ok(()),
        }
        if has_payload(tx) {
            find_nonce(tx, self.network.mark).map_err(Error::unsafe_because)?;
        }
        Ok(())
    }

    /// The wallet's coin on which a transaction has a tag.
    pub fn tagged_input(&self, tx: &Transaction) -> Option<OutPoint> {
        let tagged = tx.input.iter().filter(|input| is_tag(input.sequence));
        tagged.map(|input| input.previous_output).find(|from| self.own_key(from).is_some())
    }

    /// If a cancellation leaves out the input that has its order's tag, puts that tag on another. The key's
    /// coin then stays unspent, and nothing else would tell a copy that the order was cancelled.
    pub fn carry_tag(&self, order: &Transaction, kept: &mut [(TxIn, TxOut)]) {
        let is_left_out = |input: &&TxIn| {
            is_tag(input.sequence)
                && self.own_key(&input.previous_output).is_some()
                && kept.iter().all(|(kept, _)| kept.previous_output != input.previous_output)
        };
        let Some(tagged) = order.input.iter().find(is_left_out) else { return };
        let free = kept.iter_mut().find(|(kept, _)| *kept == input(kept.previous_output));
        free.into_iter().for_each(|(kept, _)| kept.sequence = tagged.sequence);
    }

    /// The cancellation of a merge or a sweep has the form of its order, so a second tag tells the two apart.
    pub fn mark_cancellation(&self, order: &Known, kept: &mut [(TxIn, TxOut)]) {
        let free = kept.iter_mut().find(|(kept, _)| *kept == input(kept.previous_output));
        if let Some((kept, _)) = free.filter(|_| self.only_takes_back(order)) {
            kept.sequence = self.tagger(CANCELLATION).tag(kept.previous_output);
        }
    }

    pub fn is_marked_as_cancellation(&self, known: &Known) -> bool {
        self.tagger(CANCELLATION).has_tagged(known.tx.compute_txid(), &known.tx)
    }

    /// Whether a transaction spends a part's `change` as the next part, or as the cancellation of that.
    pub fn continues(&self, known: &Known, change: OutPoint) -> bool {
        let tag = self.continuation().tag(change);
        known.input_of(&change).is_some_and(|at| known.tx.input[at].sequence == tag)
    }

    pub fn hash_subject(&self, subject: &impl Serialize) -> [u8; 8] {
        let subject = postcard::to_stdvec(subject).expect("plain data always encodes");
        *self.salted(&subject).first_chunk().expect("32 bytes")
    }

    /// Whether two transactions have one tag on the same coin of the wallet's.
    pub fn shares_tag(&self, old: &Known, new: &Known) -> bool {
        let mut tagged = old.tx.input.iter().filter(|input| is_tag(input.sequence));
        tagged.any(|input| {
            let same = new.input_of(&input.previous_output).map(|at| &new.tx.input[at]);
            self.own_key(&input.previous_output).is_some()
                && same.is_some_and(|same| same.sequence == input.sequence)
        })
    }
}
