//! The cancellations of an offer that need no free coin.

use std::collections::BTreeSet;

use bitcoin::{Amount, OutPoint, Psbt, ScriptBuf};
use kestrel_ledger::Payload;
use kestrel_messages::Ending;

use crate::base::{
    CANCELLATION_VBYTES, FEE_RATE_KVB, Fee, Ledger, PRESIGNED_COINS, SPARE_BACKDATING_SECONDS,
    spends, value_of,
};
use crate::facts::ancestry;
use crate::keys::Branch;
use crate::plans::{Canceller, Draft, Funded};

impl Canceller<'_> {
    /// Makes a spare of a cancellation that spends nothing but its offer's output. All spares of an output
    /// have one time, so that a provider takes a dearer one in place of the first.
    pub fn draft_spare(&self, ledger: &dyn Ledger, psbt: Psbt) -> Option<Psbt> {
        let time = match self.endings.spares.get(&psbt.unsigned_tx.input.first()?.previous_output) {
            Some(earlier) => earlier.first()?.tx.lock_time.to_consensus_u32(),
            None => ledger.recent_chain()?.median_time().checked_sub(SPARE_BACKDATING_SECONDS)?,
        };
        self.network
            .locked_until(psbt, time)
            .ok()
            .filter(|psbt| Ending::is_form_of(&psbt.unsigned_tx))
    }

    /// Finishes a draft that takes back an offer's output, with up to `most` of its reserve as the fee.
    pub fn pay_from_reserve(&self, draft: Draft, most: u64) -> Option<(Psbt, u64)> {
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

    /// The dearest cancellation of the offer on `lot` that needs no other coin.
    pub fn spend_reserve(&self, lot: OutPoint) -> Option<Funded> {
        self.spend_reserve_by(self.draft_withdrawal(lot))
    }

    pub(super) fn spend_reserve_by(&self, withdrawal: Draft) -> Option<Funded> {
        let lot = withdrawal.spends().next()?;
        let (psbt, fee) = self.pay_from_reserve(withdrawal, u64::MAX)?;
        // An order that names this rate must cost no more. It pays for an unmined opening too, and rounds up twice.
        let (paid, vbytes) = self.graph.weigh(&ancestry(self.graph, [lot.txid]));
        let with_parents =
            (fee + paid).saturating_sub(vbytes.min(1)) * 1000 / (CANCELLATION_VBYTES + vbytes);
        let rate = with_parents.min(fee * 1000 / CANCELLATION_VBYTES).max(*FEE_RATE_KVB.start());
        Some(Funded { psbt, fee, rate, change: true })
    }

    /// Cancellations of an earlier release's offer, which has no reserve: one for each coin that is free,
    /// or that a race or a fork may free. There are none once a cancellation has a coin that can't be lost.
    pub fn spend_each_coin(&self, lot: OutPoint) -> Vec<Funded> {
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
        let largest =
            self.coins().free_soon().coin.into_iter().map(|coin| coin.outpoint).max_by_key(value);
        let cancellations = newest.take(PRESIGNED_COINS).chain(largest).filter_map(|coin| {
            let mut draft = self.draft_withdrawal(lot);
            draft.inputs.push((self.network.input(coin), self.graph.output(&coin)?.clone()));
            self.fund(draft, Vec::new(), Fee::at(self.fee_estimate())).ok()
        });
        let last = self.graph.last_cancellation(&lot).map(|(tx, _)| tx);
        let is_new =
            |it: &Funded| last.is_none_or(|tx| spends(tx).ne(spends(&it.psbt.unsigned_tx)));
        cancellations.chain(self.spend_each_carrier(lot)).filter(is_new).collect()
    }

    /// Cancellations that need no coin. Each joins the offer's tokens with those of another output, and
    /// pays one of the two carriers as its fee.
    fn spend_each_carrier(&self, lot: OutPoint) -> impl Iterator<Item = Funded> {
        let mut others = self.coins().for_payment().tokens;
        others.sort_by_key(|other| self.graph.txs[&other.outpoint.txid].order);
        others.into_iter().take(PRESIGNED_COINS).filter_map(move |other| {
            let mut draft = self.draft_withdrawal(lot);
            draft.amounts.pop()?;
            draft.fixed_payload = Some(Payload::Transfer { amounts: Vec::new(), remainder: 0 });
            draft.inputs.push((
                self.network.input(other.outpoint),
                self.graph.output(&other.outpoint)?.clone(),
            ));
            let (held, fee) = (value_of(draft.inputs.iter().map(|it| &it.1)), self.network.dust);
            draft.outputs[0].value = Amount::from_sat(held.checked_sub(fee)?);
            let rate = fee * 1000 / draft.vbytes();
            let psbt = draft.finish(None, self.network.mark).ok()?;
            Some(Funded { psbt, fee, rate, change: false })
        })
    }

    /// The outputs of a cancelled offer that can still be sold, on some chain, and have no good spare.
    pub fn lots_without_spare(&self, id: u64) -> BTreeSet<OutPoint> {
        let item = self.activities.get(id).ok().filter(|item| item.is_cancel_asked(self.graph));
        let Some(item) = item else { return BTreeSet::new() };
        let open = item.threats(self.graph).into_iter().filter_map(|threat| threat.lot);
        let may_return = |lot: &OutPoint| {
            let is_sold = self.graph.mined_spender(lot).is_some_and(|(_, it)| self.takes(it, lot));
            (is_sold || self.graph.txs[&lot.txid].dead) && !self.is_gone_for_good(*lot)
        };
        let ended =
            item.offers.iter().map(|it| it.0).filter(|it| self.may_reopen(it) || may_return(it));
        open.chain(ended).filter(|lot| !self.has_spare(item, lot)).collect()
    }

    /// Each is given with whether its last output is change.
    pub fn plan_spares(&self, ledger: &dyn Ledger, lot: OutPoint) -> Vec<(Psbt, bool)> {
        let stale = (!self.is_at(ledger)).then(|| self.draft_withdrawal_by(ledger, lot)).flatten();
        let withdrawal = stale.unwrap_or_else(|| self.draft_withdrawal(lot));
        match self.pay_from_reserve(withdrawal, self.graph.most_for_spare(&lot)) {
            Some((psbt, _)) => vec![(self.draft_spare(ledger, psbt.clone()).unwrap_or(psbt), true)],
            None => self.spend_each_coin(lot).into_iter().map(|it| (it.psbt, it.change)).collect(),
        }
    }
}
