//! Which releases each saved token amount rests on, so that it goes when one of them is withdrawn.
//! Its transaction is then read as after a restore: the new ledger [proves](crate::amounts) the amount, or
//! it is only a claim.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::{Payload, Tokens};
use serde::{Deserialize, Serialize};

use crate::Wallet;
use crate::graph::Moved;
use crate::record::Record;

/// What a node knows of release snapshots, by their pins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Releases {
    /// The node's ledger may descend from any of these.
    pub trusted: BTreeSet<[u8; 32]>,
    /// These are revoked, or the node has found them false.
    pub withdrawn: BTreeSet<[u8; 32]>,
}

#[derive(Clone, Default)]
pub(crate) struct Provenance {
    /// Each state of the releases that the wallet has run with, the present one last.
    eras: Vec<Releases>,
    /// The era in which a transaction's amounts were saved. Release 0.5.0 and earlier ones saved none.
    saved_in: BTreeMap<Txid, usize>,
    /// Transactions that were read or signed on a withdrawn ledger, and not replayed since, with
    /// the amounts that it gave them.
    suspect: BTreeMap<Txid, Moved>,
}

impl Provenance {
    pub fn note_amounts(&mut self, txid: Txid) {
        self.suspect.remove(&txid);
        self.saved_in.extend(self.eras.len().checked_sub(1).map(|era| (txid, era)));
    }

    pub fn is_suspect(&self, txid: Txid) -> bool {
        self.suspect.contains_key(&txid)
    }

    /// Saving a withdrawn ledger's amounts again does not prove them. Only a replay does.
    pub fn repeats_suspect(&self, txid: Txid, moved: &Moved) -> bool {
        self.suspect.get(&txid) == Some(moved)
    }

    /// What a withdrawn ledger gave one of the wallet's outputs.
    pub fn withdrawn_amount(&self, outpoint: &OutPoint) -> Option<Tokens> {
        let mut created = self.suspect.get(&outpoint.txid)?.created.iter();
        Some(created.find(|(vout, _)| *vout == outpoint.vout).map_or(Tokens::ZERO, |it| it.1))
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
            self.provenance
                .suspect
                .extend(self.graph.txs[&txid].moved.clone().map(|it| (txid, it)));
            self.hide_suspect_amounts(txid);
        }
        let known = self.provenance.eras.last().map(|it| it.withdrawn.clone()).unwrap_or_default();
        if !releases.withdrawn.is_subset(&known) {
            self.entries.void();
        }
        self.provenance.eras.push(releases);
    }

    /// An order of the wallet's own counts as what it was signed for while it is not mined. So call this
    /// whenever a transaction joins or leaves the chain.
    pub(crate) fn hide_suspect_amounts(&mut self, txid: Txid) {
        let Some(saved) = self.provenance.suspect.get(&txid) else { return };
        let known = &mut self.graph.txs[&txid];
        known.moved = (known.made.is_some() && known.block.is_none()).then(|| saved.clone());
        self.entries.save_from_now_on();
    }
}
