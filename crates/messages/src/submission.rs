//! What a wallet gives providers to relay, and which conflicts a provider lets it win.
//!
//! A full node replaces whatever a transaction outbids. Another copy of the wallet may have paid
//! someone from the same coin, and that payee would go unpaid. So a submission names what it means to
//! replace, and a provider relays nothing that would evict anything else from its mempool, as a rival or
//! as the descendant of a named rival or of another version.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bitcoin::{OutPoint, Sequence, Transaction, Txid};
use serde::{Deserialize, Serialize};

use crate::limits::{GUARDED_OUTPUTS, MAX_NAMED_RIVALS, MAX_PARCEL_TRANSACTIONS, REMEMBERED_TAGS};
use crate::tags::is_tag;
use crate::{Refusal, bounded};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    /// They are raw, and parents come first. The answer is about the last.
    #[serde(deserialize_with = "bounded::list::<MAX_PARCEL_TRANSACTIONS, _, _>")]
    pub transactions: Vec<Vec<u8>>,
    pub replaces: Replaces,
}

/// What a submission may evict from a mempool.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replaces {
    /// Whatever spends one of these. They are the coins that other parties can spend.
    pub coins: Vec<OutPoint>,
    /// The wallet's own earlier transactions, with their descendants. Naming their coins would let a bump or a cancellation of
    /// a refused payment evict the very transaction that it was refused for.
    #[serde(deserialize_with = "bounded::list::<MAX_NAMED_RIVALS, _, _>")]
    pub txids: Vec<Txid>,
    /// The first part of a list, and how many parts follow it. Those of another version go with that
    /// version, and a copy that has never seen them can't name them.
    pub list: Option<(Txid, u16)>,
}

/// What the check reads of a full node. None means that the full node gave no answer.
pub trait Mempool {
    /// Those of `coins` that a transaction in the mempool spends.
    fn spent(&self, coins: Vec<OutPoint>) -> Option<Vec<OutPoint>>;
    /// Those of these transactions that are in the mempool.
    fn held(&self, txids: Vec<Txid>) -> Option<Vec<Transaction>>;
}

/// The last transaction that a provider has relayed with each tag on each coin. Any version of an order
/// may replace another, but a copy of the wallet can't name one that it has never seen.
#[derive(Default)]
pub struct RelayedTags {
    txids: BTreeMap<(OutPoint, Sequence), Txid>,
    /// Oldest first.
    order: VecDeque<(OutPoint, Sequence)>,
}

impl RelayedTags {
    /// Notes a transaction that the full node has taken, and whose tags are therefore signed.
    pub fn note(&mut self, tx: &Transaction) {
        let txid = tx.compute_txid();
        for tag in tags(tx) {
            if self.txids.insert(tag, txid).is_none() {
                self.order.push_back(tag);
            }
        }
        for oldest in self.order.drain(..self.order.len().saturating_sub(REMEMBERED_TAGS)) {
            self.txids.remove(&oldest);
        }
    }

    /// The other versions of these transactions, and of the later parts of their [list](Replaces::list).
    pub fn versions_of(&self, transactions: &[Transaction], replaces: &Replaces) -> Vec<Txid> {
        let of = |tx| tags(tx).filter_map(|tag| self.txids.get(&tag)).copied();
        let mut versions = Vec::from_iter(transactions.iter().flat_map(of));
        let Some((first, later)) = replaces.list else { return versions };
        let first = transactions.iter().filter(|tx| tx.compute_txid() == first);
        let (mut parts, mut found) = (BTreeSet::from_iter(first.flat_map(of)), BTreeSet::new());
        for _ in 0..later {
            let next = parts.iter().flat_map(|&part| self.children_of(part));
            let room = MAX_NAMED_RIVALS - found.len();
            parts = next.filter(|&child| found.insert(child)).take(room).collect();
        }
        versions.extend(found);
        versions
    }

    fn children_of(&self, parent: Txid) -> impl Iterator<Item = Txid> {
        let later = self.txids.range((OutPoint::new(parent, 0), Sequence::ZERO)..);
        later.take_while(move |((coin, _), _)| coin.txid == parent).map(|(_, child)| *child)
    }
}

fn tags(tx: &Transaction) -> impl Iterator<Item = (OutPoint, Sequence)> {
    let tagged = tx.input.iter().filter(|input| is_tag(input.sequence));
    tagged.map(|input| (input.previous_output, input.sequence))
}

fn spends(tx: &Transaction) -> impl Iterator<Item = OutPoint> {
    tx.input.iter().map(|input| input.previous_output)
}

/// The outputs of a replaced transaction whose spenders count as replaced too. Change comes last.
pub fn guarded_outputs(tx: &Transaction) -> impl Iterator<Item = OutPoint> {
    let txid = tx.compute_txid();
    let outputs = (0..tx.output.len()).rev().take(GUARDED_OUTPUTS);
    let spendable = outputs.filter(|&vout| !tx.output[vout].script_pubkey.is_op_return());
    spendable.map(move |vout| OutPoint::new(txid, vout as u32))
}

/// Those of the `held` transactions that `tx` would evict.
fn evicted_by<'a>(tx: &Transaction, held: &[&'a (Txid, Transaction)]) -> Vec<&'a Transaction> {
    let (own, coins) = (tx.compute_txid(), BTreeSet::from_iter(spends(tx)));
    let mut evicted = BTreeMap::new();
    while let Some((txid, next)) = held.iter().copied().find(|(txid, it)| {
        let is_hit = |from: OutPoint| coins.contains(&from) || evicted.contains_key(&from.txid);
        *txid != own && !evicted.contains_key(txid) && spends(it).any(is_hit)
    }) {
        evicted.insert(*txid, next);
    }
    evicted.into_values().collect()
}

impl Submission {
    /// None if one of them is malformed.
    pub fn decode(&self) -> Option<Vec<Transaction>> {
        self.transactions.iter().map(|raw| bitcoin::consensus::deserialize(raw).ok()).collect()
    }
}

impl Replaces {
    /// For each of `transactions`, the refusal that keeps it from the full node, if there is one.
    /// `versions` are from [`RelayedTags::versions_of`].
    pub fn check(
        &self,
        transactions: &[Transaction],
        versions: &[Txid],
        mempool: &impl Mempool,
    ) -> Option<Vec<Option<Refusal>>> {
        // The mempool may change between two questions, so a refusal takes two rounds that agree.
        let mut refused = self.would_evict(transactions, versions, mempool)?;
        if refused.contains(&true) {
            let again = self.would_evict(transactions, versions, mempool)?;
            refused.iter_mut().zip(again).for_each(|(first, again)| *first &= again);
        }
        Some(refused.into_iter().map(|is_refused| is_refused.then(Refusal::taken)).collect())
    }

    /// For each of `transactions`, whether it would evict what is not named.
    fn would_evict(
        &self,
        transactions: &[Transaction],
        versions: &[Txid],
        mempool: &impl Mempool,
    ) -> Option<Vec<bool>> {
        let named = BTreeSet::from_iter(&self.coins);
        let spent_of = |coins: BTreeSet<OutPoint>| {
            let unnamed = Vec::from_iter(coins.into_iter().filter(|coin| !named.contains(coin)));
            let spent = if unnamed.is_empty() { unnamed } else { mempool.spent(unnamed)? };
            Some(BTreeSet::from_iter(spent))
        };
        let mut taken = spent_of(transactions.iter().flat_map(spends).collect())?;
        if taken.is_empty() {
            return Some(vec![false; transactions.len()]);
        }
        let own = transactions.iter().filter(|tx| spends(tx).any(|it| taken.contains(&it)));
        let others = self.txids.iter().chain(versions).copied();
        let harmless = BTreeSet::from_iter(own.map(Transaction::compute_txid).chain(others));
        let held = mempool.held(Vec::from_iter(harmless))?;
        let held = Vec::from_iter(held.into_iter().map(|tx| (tx.compute_txid(), tx)));
        let is_named = |txid| self.txids.contains(txid) || versions.contains(txid);
        let known = Vec::from_iter(held.iter().filter(|(txid, _)| is_named(txid)));
        let guarded = Vec::from_iter(transactions.iter().map(|tx| {
            Vec::from_iter(evicted_by(tx, &known).into_iter().flat_map(guarded_outputs))
        }));
        taken.extend(spent_of(guarded.iter().flatten().copied().collect())?);
        held.iter().flat_map(|(_, tx)| spends(tx)).for_each(|coin| _ = taken.remove(&coin));
        let evicts = |(tx, guarded): (_, Vec<_>)| {
            spends(tx).chain(guarded).any(|coin| taken.contains(&coin))
        };
        Some(transactions.iter().zip(guarded).map(evicts).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use bitcoin::absolute::LockTime;
    use bitcoin::hashes::Hash;
    use bitcoin::{TxIn, transaction::Version};

    use super::*;

    const TAG: u32 = 1 << 31;

    impl Mempool for Vec<Transaction> {
        fn spent(&self, mut coins: Vec<OutPoint>) -> Option<Vec<OutPoint>> {
            coins.retain(|coin| self.iter().flat_map(spends).any(|it| it == *coin));
            Some(coins)
        }

        fn held(&self, txids: Vec<Txid>) -> Option<Vec<Transaction>> {
            Some(self.iter().filter(|tx| txids.contains(&tx.compute_txid())).cloned().collect())
        }
    }

    fn coin(vout: u32) -> OutPoint {
        OutPoint::new(Txid::all_zeros(), vout)
    }

    /// A transaction with these coins and sequence numbers.
    fn spending(inputs: &[(u32, u32)]) -> Transaction {
        let input = |&(vout, sequence)| TxIn {
            previous_output: coin(vout),
            sequence: Sequence(sequence),
            ..TxIn::default()
        };
        let input = inputs.iter().map(input).collect();
        Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input, output: Vec::new() }
    }

    #[test]
    fn only_a_named_rival_or_another_version_is_replaced() {
        let (held, other) = (spending(&[(0, TAG), (1, 0)]), spending(&[(2, TAG)]));
        let mut relayed = RelayedTags::default();
        relayed.note(&held);
        let on_coin = |vout| Replaces { coins: vec![coin(vout)], ..Replaces::default() };
        let of =
            |tx: &Transaction| Replaces { txids: vec![tx.compute_txid()], ..Replaces::default() };
        let evicted = spending(&[(0, TAG + 2)]);
        for (what, tx, replaces, passes) in [
            ("a free coin", spending(&[(3, TAG)]), Replaces::default(), true),
            ("a repeat", other.clone(), Replaces::default(), true),
            ("another order", spending(&[(0, TAG + 1)]), Replaces::default(), false),
            ("another version", spending(&[(1, 0), (0, TAG)]), Replaces::default(), true),
            ("that tag elsewhere", spending(&[(1, TAG)]), Replaces::default(), false),
            ("a named coin", spending(&[(0, 0)]), on_coin(0), true),
            ("one named coin of two", spending(&[(0, 0), (2, 0)]), on_coin(0), false),
            ("a named rival", spending(&[(0, 0)]), of(&held), true),
            ("one named rival of two", spending(&[(0, 0), (2, 0)]), of(&held), false),
            ("a rival that is not held", spending(&[(0, 0)]), of(&evicted), false),
        ] {
            let (sent, mempool) = ([tx], vec![held.clone(), other.clone()]);
            let refusals = replaces.check(&sent, &relayed.versions_of(&sent, &replaces), &mempool);
            assert_eq!(refusals, Some(vec![(!passes).then(Refusal::taken)]), "{what}");
        }
    }

    #[test]
    fn a_named_rival_is_replaced_only_with_the_descendants_that_are_named() {
        let paying = |mut tx: Transaction, from: Option<&Transaction>| {
            from.inspect(|it| tx.input[0].previous_output = OutPoint::new(it.compute_txid(), 0));
            Transaction { output: vec![bitcoin::TxOut::NULL], ..tx }
        };
        let rival = paying(spending(&[(0, TAG)]), None);
        let child = paying(spending(&[(9, 0)]), Some(&rival));
        let mempool = vec![rival, child.clone(), paying(spending(&[(9, 0)]), Some(&child))];
        let txids = Vec::from_iter(mempool.iter().map(Transaction::compute_txid));
        let paid = |nth: usize| vec![OutPoint::new(txids[nth], 0)];
        for (what, named, coins, passes) in [
            ("the rival", 1, Vec::new(), false),
            ("its child too", 2, Vec::new(), false),
            ("all", 3, Vec::new(), true),
            ("the rival and its payee's output", 1, paid(0), true),
            ("the child and its payee's output", 2, paid(1), true),
            ("none, for another version", 0, Vec::new(), false),
        ] {
            let replaces = Replaces { coins, txids: txids[..named].into(), list: None };
            let refusals = replaces.check(&[spending(&[(0, TAG)])], &txids[..1], &mempool);
            assert_eq!(refusals, Some(vec![(!passes).then(Refusal::taken)]), "{what}");
        }
    }

    #[test]
    #[should_panic(expected = "open bug repeated-key-evicts-later-payments")]
    fn a_payment_on_another_output_of_a_lists_part_is_no_part_of_that_list() {
        let first = spending(&[(0, TAG)]);
        let [payment, second] = [0, 1].map(|vout| {
            let mut child = spending(&[(9, TAG + 1 + vout)]);
            child.input[0].previous_output = OutPoint::new(first.compute_txid(), vout);
            child
        });
        let mut relayed = RelayedTags::default();
        [&first, &second, &payment].into_iter().for_each(|tx| relayed.note(tx));
        let replaces = Replaces { list: Some((first.compute_txid(), 1)), ..Replaces::default() };
        let versions = relayed.versions_of(&[first], &replaces);
        assert!(versions.contains(&second.compute_txid()));
        let is_evicted = versions.contains(&payment.compute_txid());
        assert!(!is_evicted, "open bug repeated-key-evicts-later-payments");
    }

    /// A mempool that changes once, after so many questions.
    struct Changing(Cell<usize>, [Vec<Transaction>; 2]);

    impl Changing {
        fn now(&self) -> &Vec<Transaction> {
            &self.1[usize::from(self.0.replace(self.0.get().saturating_sub(1)) == 0)]
        }
    }

    impl Mempool for Changing {
        fn spent(&self, coins: Vec<OutPoint>) -> Option<Vec<OutPoint>> {
            self.now().spent(coins)
        }

        /// A full node answers for one transaction at a time.
        fn held(&self, txids: Vec<Txid>) -> Option<Vec<Transaction>> {
            Some(txids.into_iter().flat_map(|txid| self.now().held(vec![txid])).flatten().collect())
        }
    }

    #[test]
    fn a_replacement_passes_whenever_it_or_a_block_takes_its_rivals_place() {
        let versions = [spending(&[(0, 0)]), spending(&[(0, 1)])];
        for ([old, new], questions) in
            [[0, 1], [1, 0]].into_iter().flat_map(|it| (0..8).map(move |at| (it, at)))
        {
            let (old, new) = (versions[old].clone(), [versions[new].clone()]);
            let replaces = Replaces { txids: vec![old.compute_txid()], ..Replaces::default() };
            for after in [new.to_vec(), Vec::new()] {
                let mempool = Changing(questions.into(), [vec![old.clone()], after]);
                assert_eq!(replaces.check(&new, &[], &mempool), Some(vec![None]), "{questions}");
            }
        }
    }

    #[test]
    fn the_oldest_tag_makes_room() {
        let mut relayed = RelayedTags::default();
        (0..=REMEMBERED_TAGS as u32).for_each(|vout| relayed.note(&spending(&[(vout, TAG)])));
        let versions = |tx| relayed.versions_of(&[tx], &Replaces::default()).len();
        let known = [0, 1].map(|vout| versions(spending(&[(vout, TAG)])));
        assert_eq!(known, [0, 1]);
    }
}
