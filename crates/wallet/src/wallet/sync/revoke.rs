//! Taking back the amounts that rest on a withdrawn release.

use bitcoin::Txid;

use crate::base::has_payload;
use crate::facts::Releases;
use crate::storage::Record;
use crate::wallet::Wallet;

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
                && has_payload(&known.tx)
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
