//! Which releases each saved token amount rests on, so that it goes when one of them is withdrawn.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Txid;
use kestrel_ledger::Payload;
use serde::{Deserialize, Serialize};

use crate::Wallet;
use crate::record::Record;

/// What a node knows of release snapshots, by their pins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Releases {
    /// The node's ledger may descend from any of these.
    pub trusted: BTreeSet<[u8; 32]>,
    /// These are revoked, or the node has found them false.
    pub withdrawn: BTreeSet<[u8; 32]>,
}

#[derive(Default)]
pub(crate) struct Provenance {
    /// Each state of the releases that the wallet has run with, the present one last.
    eras: Vec<Releases>,
    /// The era in which a transaction's amounts were saved. Release 0.5.0 and earlier ones saved none.
    saved_in: BTreeMap<Txid, usize>,
    /// Transactions that were read or signed on a withdrawn ledger, and not replayed since.
    suspect: BTreeSet<Txid>,
}

impl Provenance {
    pub fn note_amounts(&mut self, txid: Txid) {
        self.suspect.remove(&txid);
        self.saved_in.extend(self.eras.len().checked_sub(1).map(|era| (txid, era)));
    }

    pub fn is_suspect(&self, txid: Txid) -> bool {
        self.suspect.contains(&txid)
    }

    fn may_rest_on(&self, txid: Txid, pins: &BTreeSet<[u8; 32]>) -> bool {
        match self.saved_in.get(&txid) {
            Some(&era) => !self.eras[era].trusted.is_disjoint(pins),
            None => !pins.is_empty(),
        }
    }
}

impl Wallet {
    /// A node calls this before it shows the wallet any block or ledger.
    pub fn note_releases(&mut self, releases: &Releases) {
        if self.provenance.eras.last() != Some(releases) {
            self.record(Record::Releases(releases.clone()));
        }
    }

    pub(crate) fn begin_era(&mut self, releases: Releases) {
        let is_tainted = |txid: &Txid| {
            let known = &self.graph.txs[txid];
            self.provenance.may_rest_on(*txid, &releases.withdrawn)
                && known.moved.is_some()
                && Payload::from_transaction(&known.tx).is_ok()
        };
        for txid in Vec::from_iter(self.graph.txs.keys().copied().filter(is_tainted)) {
            self.provenance.suspect.insert(txid);
            // An order of the wallet's own keeps what it was signed for until it is mined.
            let known = &self.graph.txs[&txid];
            if known.was_mined || known.made.is_none() {
                self.drop_suspect_amounts(txid);
            }
        }
        let known = self.provenance.eras.last().map(|it| it.withdrawn.clone()).unwrap_or_default();
        if !releases.withdrawn.is_subset(&known) {
            self.entries.void();
        }
        self.provenance.eras.push(releases);
    }

    pub(crate) fn drop_suspect_amounts(&mut self, txid: Txid) {
        if self.provenance.is_suspect(txid) && self.graph.txs[&txid].moved.take().is_some() {
            self.entries.save_from_now_on();
        }
    }
}
