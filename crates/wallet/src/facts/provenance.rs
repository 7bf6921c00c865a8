//! Which releases each saved token amount rests on, so that it goes when one of them is withdrawn.
//! Its transaction is then read as after a restore: the new ledger [proves](crate::facts::amounts) the amount, or
//! it is only a claim.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::Tokens;
use serde::{Deserialize, Serialize};

use crate::base::tokens_at;
use crate::facts::Moved;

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
    pub eras: Vec<Releases>,
    /// The era in which a transaction's amounts were saved. Release 0.5.0 and earlier ones saved none.
    saved_in: BTreeMap<Txid, usize>,
    /// Transactions that were read or signed on a withdrawn ledger, and not replayed since, with
    /// the amounts that it gave them.
    pub suspect: BTreeMap<Txid, Moved>,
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
        Some(tokens_at(&self.suspect.get(&outpoint.txid)?.created, outpoint.vout))
    }

    pub fn may_rest_on(&self, txid: Txid, pins: &BTreeSet<[u8; 32]>) -> bool {
        match self.saved_in.get(&txid) {
            Some(&era) => !self.eras[era].trusted.is_disjoint(pins),
            None => !pins.is_empty(),
        }
    }
}
