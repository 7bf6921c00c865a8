//! What a provider's full node says of some outputs. Nothing proves it, so no balance rests on it.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, TxOut, Txid};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutspendQuery {
    /// Each with the output that it is claimed to be.
    pub outputs: Vec<(OutPoint, TxOut)>,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// A swap waits for the answer. The rate is in base units for 1,000 virtual bytes, and is 0 if
    /// the outputs' ancestors don't matter.
    Swap { least_fee_rate: u64 },
    /// The outputs are those of offers that a trader is looking at.
    Book,
}

impl OutspendQuery {
    pub fn least_fee_rate(&self) -> u64 {
        if let Purpose::Swap { least_fee_rate } = self.purpose { least_fee_rate } else { 0 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outspends {
    /// One for each output that was asked about.
    pub outputs: Vec<Outspend>,
    /// The [`shortfall`] of their unconfirmed ancestors. None if the full node would not tell.
    pub shortfall: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outspend {
    /// In the chain and the mempool.
    Unspent,
    /// It is mined, and its spender is not.
    SpentInMempool,
    /// The chain has no such output to spend: a block has spent it, or it is not as claimed. A provider
    /// also says this of an offer whose end has passed.
    Gone,
}

impl Outspend {
    /// From what a full node has unspent at an outpoint, with its mempool and without.
    pub fn of(claimed: &TxOut, with_mempool: Option<&TxOut>, in_chain: Option<&TxOut>) -> Self {
        match () {
            _ if with_mempool == Some(claimed) => Self::Unspent,
            _ if in_chain == Some(claimed) => Self::SpentInMempool,
            _ => Self::Gone,
        }
    }
}

#[derive(Clone, Debug)]
pub struct MempoolEntry {
    pub fee: u64,
    pub vbytes: u64,
    /// Those that are in the mempool too.
    pub parents: Vec<Txid>,
}

/// What a transaction must pay beyond its own size to be mined at `rate`, given all its unconfirmed
/// ancestors. A miner takes any ancestor that has that rate together with its own ancestors. What
/// such a one overpays therefore does nothing for the rest, and a plain sum would count it.
pub fn shortfall(mut ancestors: BTreeMap<Txid, MempoolEntry>, rate: u64) -> u64 {
    let lack = |entry: &MempoolEntry| {
        i128::from(rate.saturating_mul(entry.vbytes)) - 1000 * i128::from(entry.fee)
    };
    loop {
        let packages = ancestors.keys().map(|&txid| with_ancestors(&ancestors, txid));
        let paid = packages
            .filter(|package| package.iter().map(|txid| lack(&ancestors[txid])).sum::<i128>() <= 0);
        // The smallest goes first, so that no cheap child rides on a parent that needs no child.
        let Some(mined) = paid.min_by_key(BTreeSet::len) else { break };
        ancestors.retain(|txid, _| !mined.contains(txid));
    }
    let lacking = ancestors.values().map(lack).sum::<i128>().max(0);
    lacking.unsigned_abs().div_ceil(1000).try_into().unwrap_or(u64::MAX)
}

fn with_ancestors(entries: &BTreeMap<Txid, MempoolEntry>, txid: Txid) -> BTreeSet<Txid> {
    let (mut found, mut next) = (BTreeSet::new(), vec![txid]);
    while let Some(txid) = next.pop() {
        if let Some(entry) = entries.get(&txid).filter(|_| found.insert(txid)) {
            next.extend(&entry.parents);
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;

    use super::*;

    /// Transactions of 100 virtual bytes, each with its fee and its parents' places, at a rate of 10.
    fn owed(transactions: &[(u64, &[u8])]) -> u64 {
        let txid = |place: u8| Txid::from_byte_array([place; 32]);
        let entries = (0..).zip(transactions).map(|(place, &(fee, parents))| {
            let parents = parents.iter().copied().map(txid).collect();
            (txid(place), MempoolEntry { fee, vbytes: 100, parents })
        });
        shortfall(entries.collect(), 10_000)
    }

    #[test]
    fn a_child_pays_for_its_parent_but_no_parent_for_its_child_and_no_stranger_for_either() {
        assert_eq!(owed(&[]), 0);
        assert_eq!(owed(&[(100, &[])]), 900);
        assert_eq!(owed(&[(100, &[]), (1_900, &[0])]), 0);
        assert_eq!(owed(&[(100, &[]), (1_500, &[0])]), 400);
        assert_eq!(owed(&[(9_000, &[]), (100, &[0]), (1_000, &[1])]), 900);
        assert_eq!(owed(&[(100, &[1]), (9_000, &[])]), 900);
        assert_eq!(owed(&[(9_000, &[]), (100, &[])]), 900);
        assert_eq!(owed(&[(100, &[]), (1_000, &[0]), (1_000, &[0])]), 900);
    }
}
