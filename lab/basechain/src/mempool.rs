//! Pending transactions, with replacement by fee.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Amount, OutPoint, Transaction, Txid};
use kestrel_chain::Chain;

use crate::limits::{MAX_MEMPOOL_TXS, MAX_PENDING_WEIGHT, RELAY_FEE};
use crate::rules::{Reject, check_scripts, check_spend, require};
use crate::utxos::{Utxo, Utxos};

struct Pending {
    tx: Transaction,
    fee: Amount,
    /// The order of arrival, in which parents come before their children.
    number: u64,
}

/// Transactions that are all valid together in the next block.
#[derive(Default)]
pub(crate) struct Mempool {
    pending: BTreeMap<Txid, Pending>,
    spenders: BTreeMap<OutPoint, Txid>,
    arrivals: u64,
}

impl Mempool {
    pub fn get(&self, txid: &Txid) -> Option<&Transaction> {
        self.pending.get(txid).map(|pending| &pending.tx)
    }

    pub fn fee(&self, txid: &Txid) -> Option<Amount> {
        self.pending.get(txid).map(|pending| pending.fee)
    }

    pub fn txids(&self) -> impl Iterator<Item = Txid> + '_ {
        self.pending.keys().copied()
    }

    pub fn in_order(&self) -> impl Iterator<Item = &Transaction> {
        let mut all: Vec<_> = self.pending.values().collect();
        all.sort_by_key(|pending| pending.number);
        all.into_iter().map(|pending| &pending.tx)
    }

    pub fn spends(&self, outpoint: &OutPoint) -> bool {
        self.spenders.contains_key(outpoint)
    }

    /// A mined or pending output, whether or not a pending transaction spends it.
    pub fn output(&self, outpoint: &OutPoint, tip: &Chain, utxos: &Utxos) -> Option<Utxo> {
        let Some(tx) = self.get(&outpoint.txid) else { return utxos.get(outpoint).cloned() };
        let output = tx.output.get(outpoint.vout as usize)?.clone();
        Some(Utxo { output, height: tip.height() + 1, coinbase: false })
    }

    /// Adds a transaction in place of any that it conflicts with. One already here is no error.
    /// It must pay `floor` for each virtual byte by itself.
    pub fn add(
        &mut self,
        tx: Transaction,
        floor: u64,
        tip: &Chain,
        utxos: &Utxos,
    ) -> Result<Txid, Reject> {
        let txid = tx.compute_txid();
        if self.pending.contains_key(&txid) {
            return Ok(txid);
        }
        require(
            !outputs(txid, &tx).any(|outpoint| utxos.get(&outpoint).is_some()),
            Reject::AlreadyMined,
        )?;
        require(tx.weight() <= MAX_PENDING_WEIGHT, Reject::TooHeavy)?;
        let is_dust =
            |output: &bitcoin::TxOut| output.value < output.script_pubkey.minimal_non_dust();
        require(!tx.output.iter().any(is_dust), Reject::Dust)?;
        let (fee, spent) = check_spend(&tx, tip, |outpoint| self.output(outpoint, tip, utxos))?;
        require(fee >= relay_fee(&tx), Reject::FeeTooLow)?;
        require(fee.to_sat() >= floor * tx.vsize() as u64, Reject::BelowFloor)?;
        let replaced = self.replaced_by(&tx, fee)?;
        require(self.pending.len() - replaced.len() < MAX_MEMPOOL_TXS, Reject::MempoolFull)?;
        check_scripts(&tx, &spent)?;
        replaced.iter().for_each(|txid| self.remove(txid));
        self.insert(txid, tx, fee);
        Ok(txid)
    }

    /// Keeps what is still valid on a new tip, after what a reorganisation took out of the chain.
    /// Scripts don't depend on the tip, so they are not run again.
    pub fn rebase(&mut self, displaced: Vec<Transaction>, tip: &Chain, utxos: &Utxos) {
        let old = std::mem::take(self);
        for tx in displaced.into_iter().chain(old.in_order().cloned()) {
            let unspent = |outpoint: &OutPoint| {
                self.output(outpoint, tip, utxos).filter(|_| !self.spends(outpoint))
            };
            if let Ok((fee, _)) = check_spend(&tx, tip, unspent) {
                self.insert(tx.compute_txid(), tx, fee);
            }
        }
    }

    /// Those that a miner leaves out if others pay `rate` for a virtual byte. It takes a transaction
    /// together with the ancestors that it has yet to take, if they pay that between them.
    pub fn outbid_at(&self, rate: u64) -> BTreeSet<Txid> {
        let mut left = BTreeSet::from_iter(self.txids().filter(|_| rate > 0));
        loop {
            let before = left.len();
            for txid in left.clone() {
                let package = self.ancestors_among(txid, &left);
                let pending = || package.iter().map(|txid| &self.pending[txid]);
                let fee: u64 = pending().map(|it| it.fee.to_sat()).sum();
                if fee >= rate * pending().map(|it| it.tx.vsize() as u64).sum::<u64>() {
                    package.iter().for_each(|txid| _ = left.remove(txid));
                }
            }
            if left.len() == before {
                return left;
            }
        }
    }

    /// Drops what pays under `floor`, unless a descendant makes up for it.
    pub fn trim(&mut self, floor: u64) {
        self.outbid_at(floor).iter().for_each(|txid| self.remove(txid));
    }

    fn ancestors_among(&self, txid: Txid, among: &BTreeSet<Txid>) -> BTreeSet<Txid> {
        let (mut found, mut next) = (BTreeSet::new(), vec![txid]);
        while let Some(txid) = next.pop() {
            if among.contains(&txid) && found.insert(txid) {
                next.extend(self.pending[&txid].tx.input.iter().map(|it| it.previous_output.txid));
            }
        }
        found
    }

    /// The conflicts of `tx` and their descendants, if it outbids them. As in Bitcoin Core from
    /// version 28, they need not have signalled.
    fn replaced_by(&self, tx: &Transaction, fee: Amount) -> Result<BTreeSet<Txid>, Reject> {
        let inputs = || tx.input.iter().map(|input| &input.previous_output);
        let mut queue: Vec<Txid> =
            inputs().filter_map(|input| self.spenders.get(input)).copied().collect();
        let rate = |fee: Amount, tx: &Transaction| fee / tx.weight();
        let outbids = |txid| rate(fee, tx) > rate(self.pending[txid].fee, &self.pending[txid].tx);
        require(queue.iter().all(outbids), Reject::ReplacementFeeTooLow)?;
        let mut replaced = BTreeSet::new();
        while let Some(txid) = queue.pop() {
            if replaced.insert(txid) {
                let made = outputs(txid, &self.pending[&txid].tx);
                queue.extend(made.filter_map(|outpoint| self.spenders.get(&outpoint)));
            }
        }
        require(!inputs().any(|input| replaced.contains(&input.txid)), Reject::SpendsReplaced)?;
        let lost: Amount = replaced.iter().map(|txid| self.pending[txid].fee).sum();
        require(fee >= lost, Reject::BelowEvictedFees { paid: fee, evicted: lost })?;
        require(fee >= lost + relay_fee(tx), Reject::ReplacementFeeTooLow)?;
        Ok(replaced)
    }

    fn insert(&mut self, txid: Txid, tx: Transaction, fee: Amount) {
        self.spenders.extend(tx.input.iter().map(|input| (input.previous_output, txid)));
        self.arrivals += 1;
        self.pending.insert(txid, Pending { tx, fee, number: self.arrivals });
    }

    fn remove(&mut self, txid: &Txid) {
        for input in self.pending.remove(txid).into_iter().flat_map(|pending| pending.tx.input) {
            self.spenders.remove(&input.previous_output);
        }
    }
}

fn outputs(txid: Txid, tx: &Transaction) -> impl Iterator<Item = OutPoint> + use<> {
    (0..tx.output.len() as u32).map(move |vout| OutPoint::new(txid, vout))
}

fn relay_fee(tx: &Transaction) -> Amount {
    RELAY_FEE.fee_vb(tx.vsize() as u64).unwrap_or(Amount::MAX_MONEY)
}
