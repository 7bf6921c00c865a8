//! An offer's *reserve*: base coin on its output that pays for its cancellation.
//!
//! A cancellation that spends nothing else is valid on every chain on which the offer is, so no race
//! or fork can take its fee away. One that must pay more than the reserve adds a coin, and can be
//! lost with that coin. Mempools may drop either. So the wallet also signs one that pays from the reserve
//! alone, and keeps it back as a [spare](crate::ending).

use std::collections::BTreeSet;

use bitcoin::{Amount, OutPoint, Psbt, ScriptBuf, Transaction, TxOut};
use kestrel_ledger::Payload;
use serde::{Deserialize, Serialize};

use crate::activity::{Activity, Role};
use crate::check::{Checked, Gate};
use crate::coins::{Coins, Funds};
use crate::draft::{Draft, Fee, Funded, output, value_of};
use crate::graph::{Made, Moved, spends};
use crate::keys::{Branch, Keychain};
use crate::limits::{
    FEE_RATE_KVB, PRESIGNED_COINS, RESERVE_ESTIMATES, RESERVE_RATE_KVB, TRACED_FORK_BLOCKS,
};
use crate::order::Permit;
use crate::pending::ancestry;
use crate::record::Record;
use crate::signing::Sign;
use crate::{Error, Wallet};

/// The most that a cancellation with one input counts for: its token output, payload and change.
const CANCELLATION_VBYTES: u64 = 190;

/// A cancellation that is signed and not sent. It ties up nothing until it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Presigned {
    /// Its first input is the offer's output. For an offer with no reserve, another output follows.
    pub tx: Transaction,
    pub made: Made,
    pub moved: Moved,
}

impl Presigned {
    /// Signs an ending, whose last output is its change.
    pub fn of(
        permit: Permit,
        checked: Checked,
        keys: &Keychain,
        signer: &dyn Sign,
    ) -> Result<Self, Error> {
        let fee = checked.psbt().fee().map_err(Error::unsafe_because)?.to_sat();
        let (tx, made) = (checked.signed_by(permit, keys, signer)?, checked.made(fee, true));
        Ok(Self { tx, made, moved: checked.moved })
    }
}

impl Wallet {
    /// The output for a new offer. Its reserve covers a cancellation's fee and least change.
    pub(crate) fn offer_output(&self) -> TxOut {
        let (least, most) = RESERVE_RATE_KVB.into_inner();
        let rate = (self.fee_estimate() * RESERVE_ESTIMATES).clamp(least, most);
        let reserve = Fee::at(rate).of(CANCELLATION_VBYTES) + self.network.dust;
        output(self.network.dust + reserve, self.next_script(Branch::Offer))
    }

    /// The open offers of releases before 0.5.0. No spare can make their cancellations safe, so their
    /// owner is asked to remake them.
    pub(crate) fn offers_without_reserve(&self) -> Vec<u64> {
        let offers = self.open_offers().into_iter();
        let bare = offers.filter(|offer| self.network.reserve_in(offer.carrier) == 0);
        bare.filter_map(|offer| self.item_on_offer(&offer.outpoint)).collect()
    }

    /// Keeps only the tokens that the cancellation of the offer in item `id` returns.
    pub(crate) fn returned_by_cancellation(&self, id: u64) -> Result<Funds, Error> {
        let item = self.activities.get(id)?;
        let cancellation =
            self.read(item).version(Role::Cancel).filter(|_| !item.offers.is_empty());
        let (txid, _) = cancellation.ok_or_else(|| {
            Error::WrongState(format!("item {id} is no offer that you have cancelled"))
        })?;
        let mut funds = Coins::of(self).for_trade();
        funds.tokens.retain(|output| output.outpoint.txid == txid);
        Some(funds).filter(|funds| !funds.tokens.is_empty()).ok_or_else(|| {
            Error::WrongState(format!(
                "the tokens of item {id} are in a later item, or wait until its cancellation is mined"
            ))
        })
    }

    /// Finishes a draft that takes back an offer's output, with up to `most` of its reserve as the fee.
    pub(crate) fn pay_from_reserve(&self, draft: Draft, most: u64) -> Option<(Psbt, u64)> {
        let change = self.change_of_lot(&draft.inputs.first()?.0.previous_output);
        self.pay_from_reserve_to(change, draft, most)
    }

    /// Only one spend of a lot can be mined, so its sale and its cancellations all pay one key. Those
    /// that are kept back then use up none of the few that other wallets look at.
    fn change_of_lot(&self, lot: &OutPoint) -> ScriptBuf {
        let item = self.activities.listed.get(lot).and_then(|&id| self.activities.get(id).ok());
        let offer =
            item.and_then(|item| item.offers.iter().find(|(its, _)| its == lot)?.1.as_ref());
        let payout = offer.and_then(|offer| self.keys.owner(&offer.payout().script_pubkey));
        let payout =
            payout.filter(|&it| it.branch == Branch::CoinChange && self.keys.is_in_ring(it));
        self.keys.script(payout.unwrap_or_else(|| self.keys.next(Branch::CoinChange)))
    }

    pub(crate) fn pay_from_reserve_to(
        &self,
        change: ScriptBuf,
        draft: Draft,
        most: u64,
    ) -> Option<(Psbt, u64)> {
        let ((_, lot), dust) = (draft.inputs.first()?, self.network.dust);
        let fee = lot.value.to_sat().checked_sub(2 * dust)?.min(most);
        let change = output(lot.value.to_sat() - dust - fee, change);
        let draft = Some(draft).filter(|draft| !draft.amounts.is_empty())?;
        Some((draft.finish(Some(change), self.network.mark).ok()?, fee))
    }

    /// The dearest cancellation of the offer on `lot` that needs no other coin.
    pub(crate) fn spend_reserve(&self, lot: OutPoint) -> Option<Funded> {
        let (psbt, fee) = self.pay_from_reserve(self.draft_withdrawal(lot), u64::MAX)?;
        // An order that names this rate must cost no more. It pays for an unmined opening too, and rounds up twice.
        let (paid, vbytes) = self.graph.weigh(&ancestry(&self.graph, [lot.txid]));
        let with_parents =
            (fee + paid).saturating_sub(vbytes.min(1)) * 1000 / (CANCELLATION_VBYTES + vbytes);
        let rate = with_parents.min(fee * 1000 / CANCELLATION_VBYTES).max(*FEE_RATE_KVB.start());
        Some(Funded { psbt, fee, rate, change: true })
    }

    /// Cancellations of an earlier release's offer, which has no reserve: one for each coin that is free,
    /// or that a race or a fork may free. There are none once a cancellation has a coin that can't be lost.
    fn spend_each_coin(&self, lot: OutPoint) -> Vec<Funded> {
        let is_safe = |coin: OutPoint| {
            self.is_final(&self.graph.txs[&coin.txid])
                && self.graph.spenders(&coin).all(|(_, known)| known.input_of(&lot).is_some())
        };
        let mut sent = self
            .graph
            .spenders(&lot)
            .filter(|(_, known)| (known.made.is_some() || known.block.is_some()) && !known.dead);
        if sent.any(|(_, known)| known.spends().filter(|&from| from != lot).all(is_safe)) {
            return Vec::new();
        }
        let may_be_free = |coin: &OutPoint| {
            self.own_key(coin).is_some()
                && !self.graph.mined_spender(coin).is_some_and(|(_, known)| self.is_final(known))
                && !self.may_hold_tokens(coin)
        };
        let value = |coin: &OutPoint| self.graph.output(coin).map(|output| output.value);
        let others =
            self.graph.txs.iter().rev().filter(|(_, known)| known.input_of(&lot).is_none());
        let newest = others.filter_map(|(txid, known)| {
            known.outpoints(*txid).filter(may_be_free).max_by_key(value)
        });
        let largest = Coins::of(self)
            .free_soon()
            .coin
            .into_iter()
            .map(|coin| coin.outpoint)
            .max_by_key(value);
        let cancellations = newest.take(PRESIGNED_COINS).chain(largest).filter_map(|coin| {
            let mut draft = self.draft_withdrawal(lot);
            draft.inputs.push((self.input(coin), self.graph.output(&coin)?.clone()));
            self.fund(draft, Vec::new(), Fee::at(self.fee_estimate())).ok()
        });
        let last = self.last_cancellation(&lot).map(|(tx, _)| tx);
        let is_new =
            |it: &Funded| last.is_none_or(|tx| spends(tx).ne(spends(&it.psbt.unsigned_tx)));
        cancellations.chain(self.spend_each_carrier(lot)).filter(is_new).collect()
    }

    /// Cancellations that need no coin. Each joins the offer's tokens with those of another output, and
    /// pays one of the two carriers as its fee.
    fn spend_each_carrier(&self, lot: OutPoint) -> impl Iterator<Item = Funded> {
        let mut others = Coins::of(self).for_payment().tokens;
        others.sort_by_key(|other| self.graph.txs[&other.outpoint.txid].order);
        others.into_iter().take(PRESIGNED_COINS).filter_map(move |other| {
            let mut draft = self.draft_withdrawal(lot);
            draft.amounts.pop()?;
            draft.fixed_payload = Some(Payload::Transfer { amounts: Vec::new(), remainder: 0 });
            draft
                .inputs
                .push((self.input(other.outpoint), self.graph.output(&other.outpoint)?.clone()));
            let (held, fee) = (value_of(draft.inputs.iter().map(|it| &it.1)), self.network.dust);
            draft.outputs[0].value = Amount::from_sat(held.checked_sub(fee)?);
            let rate = fee * 1000 / draft.vbytes();
            let psbt = draft.finish(None, self.network.mark).ok()?;
            Some(Funded { psbt, fee, rate, change: false })
        })
    }

    /// Whether another copy of the wallet has ended the offer on `lot` with a coin that a fork could take.
    fn may_reopen(&self, lot: &OutPoint) -> bool {
        self.graph.mined_spender(lot).is_some_and(|(txid, known)| {
            known.made.is_none()
                && known.tx.input.len() > 1
                && known.block.is_some_and(|block| self.depth(block) < TRACED_FORK_BLOCKS)
                && matches!(self.activities.purpose(txid, known), Some((_, Role::Cancel)))
        })
    }

    /// Whether an item has such an offer that [`Wallet::presign_cancellations`] has yet to cover.
    pub(crate) fn lacks_spare(&self, item: &Activity) -> bool {
        let is_covered =
            |lot: &OutPoint| item.presigned.iter().any(|it| it.tx.input[0].previous_output == *lot);
        item.offers.iter().any(|(lot, _)| self.may_reopen(lot) && !is_covered(lot))
    }

    pub(crate) fn offers_that_may_reopen(&self) -> Vec<u64> {
        let lacks = |id: &u64| self.activities.get(*id).is_ok_and(|item| self.lacks_spare(item));
        self.activities.listed.values().copied().filter(lacks).collect()
    }

    /// Sees to it that each output of a cancelled offer has a signed cancellation that outlasts the loss of a coin.
    pub(crate) fn presign_cancellations(&mut self, permit: Permit, id: u64) {
        let item = self.activities.get(id).ok();
        let Some(item) = item.filter(|item| item.is_cancel_asked(&self.graph)) else { return };
        let open = item.threats(&self.graph).into_iter().filter_map(|threat| threat.lot);
        let may_return = |lot: &OutPoint| {
            let is_sold = self.graph.mined_spender(lot).is_some_and(|(_, it)| self.takes(it, lot));
            (is_sold || self.graph.txs[&lot.txid].dead) && !self.is_gone_for_good(*lot)
        };
        let lots = item.offers.iter().map(|(lot, _)| *lot);
        let ended = lots.filter(|lot| self.may_reopen(lot) || may_return(lot));
        for lot in BTreeSet::from_iter(open.chain(ended).filter(|lot| !self.has_spare(item, lot))) {
            let spare =
                self.pay_from_reserve(self.draft_withdrawal(lot), self.most_for_spare(&lot));
            let spare = spare.map(|(psbt, fee)| {
                let psbt = self.draft_spare(permit.ledger(), psbt.clone()).unwrap_or(psbt);
                vec![Funded { psbt, fee, rate: fee * 1000 / CANCELLATION_VBYTES, change: true }]
            });
            for funded in spare.unwrap_or_else(|| self.spend_each_coin(lot)) {
                // If the gate refuses it, the next order tries again.
                let _ = self.presign(permit, id, funded);
            }
        }
    }

    /// Whether the wallet has a cancellation from the reserve of `lot` that no dearer one could improve on.
    /// Providers hold the ending of an offer that has run out.
    fn has_spare(&self, item: &Activity, lot: &OutPoint) -> bool {
        let held = self.graph.output(lot).map_or(0, |output| output.value.to_sat());
        let wanted = held.saturating_sub(2 * self.network.dust).min(self.most_for_spare(lot));
        let serves = |kept: &Presigned| spends(&kept.tx).eq([*lot]) && kept.made.fee >= wanted;
        item.presigned.iter().any(serves)
            || self.last_cancellation(lot).is_some_and(|(tx, _)| self.endings.is_prompt(tx))
    }

    /// Any provider can send a spare, so it costs no more than the cancellation that it stands in for.
    pub(crate) fn most_for_spare(&self, lot: &OutPoint) -> u64 {
        self.last_cancellation(lot).map_or(u64::MAX, |(_, made)| made.fee)
    }

    /// The last spend of an offer's output that this wallet has signed and sent.
    pub(crate) fn last_cancellation(&self, lot: &OutPoint) -> Option<(&Transaction, &Made)> {
        let sent = self.graph.spenders(lot).filter(|(_, known)| known.made.is_some());
        let (_, known) = sent.max_by_key(|(_, known)| known.order)?;
        Some((&known.tx, known.made.as_ref()?))
    }

    /// Does nothing if the wallet has kept back a cancellation with the same several inputs.
    fn presign(&mut self, permit: Permit, id: u64, funded: Funded) -> Result<(), Error> {
        let Funded { psbt, fee, change, .. } = funded;
        let inputs = Vec::from_iter(spends(&psbt.unsigned_tx));
        let serves =
            |kept: &Presigned| inputs.len() > 1 && spends(&kept.tx).eq(inputs.iter().copied());
        if self.activities.get(id)?.presigned.iter().any(serves) {
            return Ok(());
        }
        let checked = Gate::new(self, permit.ledger()).check_kept_back(psbt)?;
        let made = checked.made(fee, change);
        let tx = self.sign(permit, &checked)?;
        self.issue_paid_keys(&tx);
        let cancellation = Presigned { tx, made, moved: checked.moved }.into();
        self.record(Record::SignedAhead { id, cancellation });
        Ok(())
    }

    /// Sends a cancellation of the offer on `lot` that was kept back. Says whether one was of use.
    pub(crate) fn send_presigned(&mut self, id: u64, lot: OutPoint) -> bool {
        let Ok(item) = self.activities.get(id) else { return false };
        let is_of_use = |kept: &&Presigned| {
            kept.tx.input[0].previous_output == lot
                && !self.graph.txs.contains_key(&kept.tx.compute_txid())
                && spends(&kept.tx).skip(1).all(|coin| self.is_as_safe_as(coin, lot))
        };
        let dearest = item.presigned.iter().rev().filter(is_of_use).max_by_key(|it| it.made.fee);
        let Some(Presigned { tx, made, moved }) = dearest.cloned() else {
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
