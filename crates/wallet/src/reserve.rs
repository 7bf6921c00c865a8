//! An offer's *reserve*: base coin on its output that pays for its cancellation.
//!
//! A cancellation that spends nothing else is valid on every chain on which the offer is, so no race
//! or fork can take its fee away. One that must pay more than the reserve adds a coin, and can be
//! lost with that coin. The wallet then also signs one that pays just the reserve, and keeps it back.

use bitcoin::{OutPoint, Transaction, TxOut};
use serde::{Deserialize, Serialize};

use crate::activity::Role;
use crate::draft::{Fee, Funded, output};
use crate::graph::{Made, Moved, spends};
use crate::keys::Branch;
use crate::limits::{RESERVE_ESTIMATES, RESERVE_RATE_KVB};
use crate::order::Item;
use crate::plan::Plan;
use crate::record::Record;
use crate::{Error, Ledger, Wallet};

/// The most that a cancellation with one input counts for: its token output, payload and change.
const CANCELLATION_VBYTES: u64 = 190;

/// A cancellation that is signed and not sent. It ties up nothing until it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Presigned {
    /// Its first input is the offer's output. For an offer with no reserve, a coin follows.
    tx: Transaction,
    made: Made,
    moved: Moved,
}

impl Wallet {
    /// The output for a new offer. Its reserve covers a cancellation's fee and least change.
    pub(crate) fn offer_output(&self) -> TxOut {
        let (least, most) = RESERVE_RATE_KVB.into_inner();
        let rate = (self.fee_estimate() * RESERVE_ESTIMATES).clamp(least, most);
        let reserve = Fee::at(rate).of(CANCELLATION_VBYTES) + self.network.dust;
        output(self.network.dust + reserve, self.next_script(Branch::Offer))
    }

    /// The dearest cancellation of the offer on `lot` that needs no other coin.
    pub(crate) fn spend_reserve(&self, lot: OutPoint) -> Option<Funded> {
        let (draft, dust) = (self.draft_withdrawal(lot), self.network.dust);
        let fee = self.graph.output(&lot)?.value.to_sat().checked_sub(2 * dust)?;
        let change = output(dust, self.next_script(Branch::CoinChange));
        let draft = Some(draft).filter(|draft| !draft.amounts.is_empty())?;
        let psbt = draft.finish(Some(change), self.network.mark).ok()?;
        Some(Funded { psbt, fee, rate: fee * 1000 / CANCELLATION_VBYTES, change: true })
    }

    /// Sees to it that each output of a cancelled offer has a signed cancellation with no other input.
    pub(crate) fn presign_cancellations(&mut self, ledger: &dyn Ledger, id: u64) {
        let item = self.activities.get(id).ok();
        let Some(item) = item.filter(|item| item.is_cancel_asked(&self.graph)) else { return };
        let lacks_one = |lot: &OutPoint| {
            let sent = self.graph.spenders(lot).filter(|(_, known)| known.made.is_some());
            let kept = item.presigned.iter().map(|kept| &kept.tx);
            !sent.map(|(_, known)| &known.tx).chain(kept).any(|tx| spends(tx).eq([*lot]))
        };
        let lots = item.threats(&self.graph).into_iter().filter_map(|threat| threat.lot);
        for funded in Vec::from_iter(lots.filter(lacks_one).flat_map(|lot| self.spend_reserve(lot)))
        {
            // The gate may refuse it while the opening is in too long a chain. The next order tries again.
            let _ = self.presign(ledger, id, funded);
        }
    }

    fn presign(&mut self, ledger: &dyn Ledger, id: u64, funded: Funded) -> Result<(), Error> {
        let plan = Plan::of(Item::Old(id), Role::Cancel, funded);
        let checked = self.check_plan(ledger, &plan)?;
        let made = checked.made(plan.funded.fee, plan.funded.change);
        let tx = self.sign(ledger, &checked)?;
        let cancellation = Presigned { tx, made, moved: checked.moved }.into();
        self.record(Record::SignedAhead { id, cancellation });
        Ok(())
    }

    /// Sends a cancellation that was kept back, in place of a lost one. Says whether one was of use.
    pub(crate) fn send_presigned(&mut self, id: u64) -> bool {
        let Ok(item) = self.activities.get(id) else { return false };
        let unanswered = self.read(item).unanswered();
        let is_of_use = |kept: &&Presigned| {
            let lot = kept.tx.input[0].previous_output;
            unanswered.iter().any(|threat| threat.lot == Some(lot))
                && !self.graph.txs.contains_key(&kept.tx.compute_txid())
                && spends(&kept.tx).skip(1).all(|coin| self.is_as_safe_as(coin, lot))
        };
        let Some(Presigned { tx, made, moved }) = item.presigned.iter().find(is_of_use).cloned()
        else {
            return false;
        };
        self.enter(id, Role::Cancel, tx, made, moved);
        true
    }

    /// Whether a coin is free, and rests on nothing doubtful that the offer on `lot` does not rest on.
    fn is_as_safe_as(&self, coin: OutPoint, lot: OutPoint) -> bool {
        let mut spenders = self.graph.spenders(&coin);
        !self.graph.txs[&coin.txid].dead
            && self.view().doubts([coin.txid]).is_subset(&self.view().doubts([lot.txid]))
            && spenders.all(|(txid, known)| {
                known.dead || self.view().get(txid).is_some_and(|open| !open.holds_inputs)
            })
    }
}
