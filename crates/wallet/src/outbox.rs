//! Transactions on their way to the providers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bitcoin::{Transaction, Txid};

use crate::Wallet;
use crate::limits::{MAX_PARCEL_TRANSACTIONS, MAX_REASON_CHARS};
use crate::query::Query;

#[derive(Default)]
pub(crate) struct Outbox {
    pub queue: VecDeque<Txid>,
    /// Why most providers refused each of these, when it was last sent.
    pub rejected: BTreeMap<Txid, String>,
}

/// A transaction, after its unconfirmed ancestors: a provider may have missed or dropped those.
#[derive(Clone, Debug)]
pub struct Parcel {
    pub txid: Txid,
    pub transactions: Vec<Transaction>,
}

impl Parcel {
    pub fn query(&self) -> Query {
        Query::Submit(self.transactions.iter().map(bitcoin::consensus::serialize).collect())
    }
}

impl Wallet {
    /// The next parcel for every provider. There is none while anything is unsaved, so no crash
    /// can leave a transaction in the world that the wallet does not know.
    pub fn poll_send(&mut self) -> Option<Parcel> {
        while self.unsaved.is_empty() {
            let txid = self.outbox.queue.pop_front()?;
            let known = &self.graph.txs[&txid];
            if self.graph.open.contains(&txid)
                && known.is_complete()
                && !self.graph.is_replaced(known)
            {
                let mut family: Vec<_> = self
                    .unconfirmed_family(txid)
                    .iter()
                    .map(|txid| &self.graph.txs[txid])
                    .collect();
                family.sort_unstable_by_key(|known| known.order);
                let transactions = family.iter().map(|known| known.tx.clone()).collect();
                return Some(Parcel { txid, transactions });
            }
        }
        None
    }

    /// A transaction and its open ancestors that this wallet can send, up to a parcel's worth.
    pub(crate) fn unconfirmed_family(&self, txid: Txid) -> BTreeSet<Txid> {
        let (mut family, mut next) = (BTreeSet::new(), vec![txid]);
        while let Some(txid) = next.pop().filter(|_| family.len() < MAX_PARCEL_TRANSACTIONS) {
            if self.graph.open.contains(&txid)
                && self.graph.txs[&txid].is_complete()
                && family.insert(txid)
            {
                next.extend(self.graph.txs[&txid].spends().map(|outpoint| outpoint.txid));
            }
        }
        family
    }

    /// Queues every pending transaction again. Opening the wallet and each new block do this.
    pub fn resend(&mut self) {
        self.outbox.queue = self.graph.pending().into_iter().map(|(txid, _)| txid).collect();
        self.outbox.rejected.retain(|txid, _| self.graph.open.contains(txid));
    }

    /// Notes why most providers refuse a parcel, or that they don't. It changes no item's state,
    /// since it may be a lie.
    pub fn submitted(&mut self, txid: Txid, refusal: Option<&str>) {
        let plain = |reason: &str| {
            let plain = reason.chars().filter(|c| c.is_ascii_graphic() || *c == ' ');
            plain.take(MAX_REASON_CHARS).collect()
        };
        match refusal {
            Some(reason) => self.outbox.rejected.insert(txid, plain(reason)),
            None => self.outbox.rejected.remove(&txid),
        };
    }
}
