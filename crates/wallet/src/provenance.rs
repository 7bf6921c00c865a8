//! Which releases each saved token amount rests on, so that it goes when one of them is withdrawn.
//! It comes back if the new ledger bears it out, since the node may never have used that release.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::{Payload, Tokens};
use serde::{Deserialize, Serialize};

use crate::Wallet;
use crate::amounts::Amounts;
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

#[derive(Default)]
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

    /// Saves suspect amounts anew, if the entries at the tip contradict none of them. Those that name a
    /// withdrawn release must also be proved. Nothing suggests that the others ever rested on one.
    pub(crate) fn restore_suspect_amounts(&mut self) {
        let suspect = self.provenance.suspect.keys().copied();
        let mut mined = Vec::from_iter(suspect.filter(|txid| {
            let known = &self.graph.txs[txid];
            known.block.is_some() && !self.was_read_in_part(known)
        }));
        if !mined.iter().all(|&txid| self.agrees_with_ledger(txid)) {
            return;
        }
        mined.sort_by_key(|txid| self.graph.txs[txid].order);
        let proved = self.proved_among(&mined);
        mined.retain(|txid| proved.contains(txid) || !self.provenance.saved_in.contains_key(txid));
        for txid in mined {
            self.record(Record::Moved { txid, moved: self.provenance.suspect[&txid].clone() });
        }
    }

    /// Whether what a suspect transaction spent is gone, and what it made is held or was passed on.
    fn agrees_with_ledger(&self, txid: Txid) -> bool {
        let (suspect, mut amounts) = (&self.provenance.suspect, Amounts::of(self));
        let Moved { spent, created, .. } = &suspect[&txid];
        let agrees = |output: OutPoint| {
            let made = created.iter().find(|it| it.0 == output.vout).map(|it| it.1);
            let held = self.entries.get(&output).map(|entry| entry.amount);
            let Some((by, spender)) = self.graph.mined_spender(&output).filter(|_| held.is_none())
            else {
                return made == held;
            };
            match spender.moved.as_ref().or(suspect.get(&by)) {
                _ if made.is_some() && self.graph.recovered.contains_key(&output) => true,
                Some(moved) => made == moved.spent.iter().find(|it| it.0 == output).map(|it| it.1),
                None => made == amounts.claimed(&output).filter(|_| self.is_transfer(by)),
            }
        };
        let outputs = self.graph.txs[&txid].outpoints(txid);
        spent.iter().all(|(from, _)| !self.entries.contains_key(from))
            && outputs.filter(|output| self.own_key(output).is_some()).all(agrees)
    }

    /// Those of some suspect transactions from which tokens descend that the new ledger has shown, and
    /// those that spend only what such ones made. `mined` has parents first.
    fn proved_among(&self, mined: &[Txid]) -> BTreeSet<Txid> {
        let (suspect, amounts) = (&self.provenance.suspect, Amounts::of(self));
        let parents = |txid: Txid| {
            suspect.get(&txid).into_iter().flat_map(|it| &it.spent).map(|it| it.0.txid)
        };
        let has_tokens = |&txid: &Txid| {
            self.graph.txs[&txid]
                .outpoints(txid)
                .any(|it| amounts.recorded(&it) > Some(Tokens::ZERO))
        };
        let (mut next, mut proved) =
            (Vec::from_iter(mined.iter().copied().filter(has_tokens)), BTreeSet::new());
        while let Some(txid) = next.pop() {
            if proved.insert(txid) {
                next.extend(parents(txid));
            }
        }
        for &txid in mined {
            let is_sure = |parent| {
                proved.contains(&parent)
                    || self.graph.txs.get(&parent).is_some_and(|it| it.moved.is_some())
            };
            if parents(txid).next().is_some() && parents(txid).all(is_sure) {
                proved.insert(txid);
            }
        }
        proved
    }
}
