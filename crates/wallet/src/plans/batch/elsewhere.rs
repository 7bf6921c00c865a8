//! What the key of a list gives in a copy of the wallet that has not signed it.

use bitcoin::{OutPoint, Txid};

use crate::api::Payee;
use crate::base::{Error, Result, items};
use crate::intents::{Batch, Role};
use crate::plans::{KeyLine, MAY_YET_BE_MINED, Purse};

impl KeyLine<'_> {
    /// The batch that another copy has placed with the key. It refuses while the wallet knows only
    /// the first of its transactions, or can't tell which items will have them.
    pub(crate) fn batch_elsewhere(&self, payees: &[Payee]) -> Result<Option<Batch>> {
        let path = self.parts_from(self.named, false);
        let is_signed_here = |txid: &Txid| self.purse.graph.txs[txid].made.is_some();
        let Some(&last) = path.last().filter(|_| !path.iter().all(is_signed_here)) else {
            return Ok(None);
        };
        let (mut batch, mut rest) = (Batch { parts: Vec::new(), cut_short: None }, payees);
        for (txid, draft) in path.iter().zip(self.purse.pack(payees)?) {
            let id = self.purse.graph.txs[txid]
                .activity
                .filter(|_| !self.purse.coverage().is_rescanning);
            let own =
                rest.split_off(..draft.outputs.len()).expect("the drafts are of these payees");
            batch.parts.push((id.ok_or(Error::Rescanning(self.purse.scanned()))?, own.to_vec()));
        }
        if rest.is_empty() {
            if self.may_move_to_other_items(&batch) {
                return Err(Error::PartlyPlaced(format!(
                    "all {} payees are in {}, but a fork could move some to other items; repeat the key once they are final",
                    payees.len(),
                    items(&batch.items())
                )));
            }
            return Ok(Some(batch));
        }
        Err(batch.partly_placed(&self.fate_of_parts_after(last)))
    }

    /// A client may pay the other payees anew once it is told that their coin is spent. So that waits
    /// until the spender is final.
    fn fate_of_parts_after(&self, last: Txid) -> String {
        let change = self.purse.coin_change(last, &self.purse.graph.txs[&last]);
        let open = "another copy may have signed payments to the others, which may yet be mined";
        match change.and_then(|change| self.purse.graph.mined_spender(&change)) {
            Some((txid, spender)) if self.purse.is_final(spender) => {
                format!("transaction {txid} has spent the coin for the others")
            }
            Some((txid, _)) => format!("{open} until transaction {txid} is final"),
            None => change.map_or(open.into(), |change| {
                format!("{open}; to rule that out, split output {change}, and repeat the key once that is final")
            }),
        }
    }

    /// Whether a fork could bring back a version of a part that none of a batch's items has. That takes
    /// parts that release 0.5.0 has signed, or that were found before the parts whose change they spend.
    fn may_move_to_other_items(&self, batch: &Batch) -> bool {
        let items = batch.items();
        self.coins().into_iter().filter(|&change| change != self.named).any(|change| {
            self.purse.graph.txs[&change.txid].activity.is_none_or(|id| !items.contains(&id))
                && !self.purse.is_gone_for_good(change)
        })
    }

    /// The parts that follow from `coin`: the mined ones, and then the longest chain that can still be
    /// mined. A key may name the change of another list, so only the key's own tag shows a first part.
    fn parts_from(&self, coin: OutPoint, is_change_of_part: bool) -> Vec<Txid> {
        let parts = self.purse.graph.spenders(&coin).filter(|&(txid, known)| {
            let is_tagged = self.tagger.has_tagged(txid, &known.tx)
                || is_change_of_part && self.purse.continues(known, coin);
            is_tagged && !known.dead && !self.purse.only_takes_back(known)
        });
        let paths = parts.map(|(txid, known)| {
            // A higher fee may have used up the last part's change.
            let change = self.purse.coin_change(txid, known);
            let later = change.map(|change| self.parts_from(change, true));
            [vec![txid], later.unwrap_or_default()].concat()
        });
        paths.max_by_key(Vec::len).unwrap_or_default()
    }
}

/// The reply to the key of another copy's list whose first part, item `id`, has failed.
pub(crate) fn refusal_of_failed_list(purse: &Purse, id: u64) -> Error {
    let item = purse.activities.get(id).into_iter();
    let mut versions = item.flat_map(|item| item.versions(purse.graph, Role::Deal));
    let is_final = versions.all(|(txid, _)| purse.is_gone_for_good(OutPoint::new(txid, 0)));
    let caveat = if is_final { "" } else { MAY_YET_BE_MINED };
    Error::KeyUsedElsewhere(format!("a list that failed whole in item {id}{caveat}"))
}
