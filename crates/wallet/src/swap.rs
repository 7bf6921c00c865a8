//! Live swaps, for any part of a quote, between two wallets that are both awake.
//!
//! ```text
//! maker                          taker
//! share ────── Share ──────────► propose   (builds the swap, pays the fee, signs)
//! accept ◄───── PSBT ───────────
//!   (signs, sends) ─── tx ─────► complete  (optional: the chain tells it anyway)
//! ```
//!
//! Each side signs the whole transaction after checking it against its own terms, so neither
//! needs to trust the other or the channel. Anyone may ask for a share, so giving one reserves and
//! records nothing. A maker that stalls holds a free option on the taker's signature, which only a
//! cancellation ends.
//!
//! A swap is laid out as the taking of a standing offer is, so that the chain shows its price:
//! output 0 pays the seller, and output 1 carries the buyer's tokens. The payment includes the coin
//! that carried the tokens, unless the seller needs that for its token change.

use std::collections::BTreeSet;

use bitcoin::sighash::SighashCache;
use bitcoin::{OutPoint, Psbt, Transaction, TxOut};
use kestrel_ledger::Tokens;
use serde::{Deserialize, Serialize};

use crate::activity::{Negotiation, Role};
use crate::api::State;
use crate::check::{Checked, is_signed, require};
use crate::coins::{Coins, Funds, Spendable};
use crate::draft::{Draft, Fee, input, output, value_of};
use crate::graph::Made;
use crate::keys::Branch;
use crate::limits::{
    FEE_RATE_KVB, MAX_COIN, MAX_PAYLOAD_BYTES, MAX_QUERY_OUTPUTS, MAX_SHARE_INPUTS,
};
use crate::order::Item;
use crate::record::Record;
use crate::{Error, Ledger, Side, Terms, Wallet, error};

/// What the maker brings to a swap, and the outputs that it wants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// The history's item for the quote.
    pub quote: u64,
    /// As the maker sees them.
    pub terms: Terms,
    pub inputs: Vec<(OutPoint, TxOut)>,
    /// Each with its tokens: what the maker trades for, and then its change.
    pub outputs: Vec<(TxOut, Tokens)>,
    /// In base units for 1,000 virtual bytes. A swap that lingers is a free option for the taker.
    pub least_fee_rate: u64,
}

impl Share {
    pub fn spends(&self, outpoint: &OutPoint) -> bool {
        self.inputs.iter().any(|(its, _)| its == outpoint)
    }
}

/// What a taker will pay in fees for one swap.
#[derive(Clone, Copy, Debug, Default)]
pub struct FeeLimit {
    /// Base units for a virtual byte. The default is the providers' estimate.
    pub rate: Option<f64>,
    /// Base units in all.
    pub most: Option<u64>,
}

impl From<Option<f64>> for FeeLimit {
    fn from(rate: Option<f64>) -> Self {
        Self { rate, most: None }
    }
}

impl Wallet {
    /// As the maker: its part in a swap for `tokens` of an open quote, without the coins in `avoid`.
    pub fn share(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        (quote, tokens): (u64, Tokens),
        avoid: &BTreeSet<OutPoint>,
    ) -> Result<Share, Error> {
        self.ready_to_sign(ledger)?;
        self.check_unlocked()?;
        let terms = self.part_of(quote, time, tokens)?;
        let mut funds = Coins::of(self).for_maker();
        funds.coin.retain(|coin| !avoid.contains(&coin.outpoint));
        funds.tokens.retain(|output| !avoid.contains(&output.outpoint));
        let Funds { coin, tokens: held } = funds;
        let mut draft = self.leg(terms, held)?;
        let left = match terms.side {
            Side::Buy => self.fund_coin(&mut draft, coin, terms.price, Fee::at(0))?.1,
            Side::Sell => {
                let brought = value_of(draft.inputs.iter().map(|(_, prevout)| prevout));
                let spare = brought.saturating_sub(self.network.dust);
                let change = if spare < self.network.dust { 0 } else { spare };
                if let Some(carrier) = draft.outputs.get_mut(1) {
                    carrier.value += bitcoin::Amount::from_sat(spare - change);
                }
                let carriers = value_of(&draft.outputs[1..]);
                let payout = terms.price + brought - change - carriers;
                draft.outputs[0].value = bitcoin::Amount::from_sat(payout);
                change
            }
        };
        if left > 0 {
            draft.outputs.push(output(left, self.next_script(Branch::CoinChange)));
        }
        if draft.inputs.len() > MAX_SHARE_INPUTS {
            return Err(Error::TooManyInputs);
        }
        let inputs = draft.inputs.iter().map(|(input, from)| (input.previous_output, from.clone()));
        Ok(Share {
            quote,
            terms,
            inputs: inputs.collect(),
            outputs: draft.payments().collect(),
            least_fee_rate: self.least_swap_rate(),
        })
    }

    /// The least rate at which this wallet, as a maker, completes a swap. Other makers hear the same
    /// providers' estimates, and so ask about the same.
    pub(crate) fn least_swap_rate(&self) -> u64 {
        (self.fee_estimate() / 2).max(*FEE_RATE_KVB.start())
    }

    /// The output that this wallet trades for, and a seller's token inputs and change.
    fn leg(&self, terms: Terms, held: Vec<Spendable>) -> Result<Draft, Error> {
        let mut draft = Draft::default();
        if terms.side == Side::Buy {
            draft.pay_tokens(self.carrier(Branch::TokenChange), terms.tokens.0);
        } else {
            draft.outputs.push(output(terms.price, self.next_script(Branch::CoinChange)));
            self.fund_tokens(&mut draft, held, terms.tokens.0)?;
            if draft.amounts.is_empty() {
                draft.outputs[0].value += bitcoin::Amount::from_sat(self.network.dust);
            }
        }
        Ok(draft)
    }

    /// As the taker: builds the swap around the maker's share, and signs it in a new item that is
    /// `signed`.
    pub fn propose(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        terms: Terms,
        theirs: &Share,
        fees: impl Into<FeeLimit>,
    ) -> Result<(u64, Psbt), Error> {
        let fees: FeeLimit = fees.into();
        let least = terms.net()?;
        let rate = self.fee_rate(fees.rate)?;
        self.ready_to_sign(ledger)?;
        require(rate >= theirs.least_fee_rate, "the other side wants a higher fee rate")?;
        // The taker pays for every byte.
        require(
            (1..=MAX_SHARE_INPUTS).contains(&theirs.inputs.len())
                && (1..=3).contains(&theirs.outputs.len()),
            "the other side brings too few or too many inputs or outputs",
        )?;
        let spent = theirs.inputs.iter().map(|(_, prevout)| prevout);
        let mut all = spent.chain(theirs.outputs.iter().map(|(output, _)| output));
        require(
            all.all(|output| output.script_pubkey.is_p2tr() && output.value.to_sat() <= MAX_COIN),
            "the other side's inputs and outputs are not all native segwit with taproot",
        )?;
        // Checked here too, so that a greedy share is not mistaken for a lack of funds.
        let brought = i128::from(value_of(theirs.inputs.iter().map(|(_, prevout)| prevout)));
        let taken = i128::from(value_of(theirs.outputs.iter().map(|(output, _)| output)));
        require(brought - taken >= least.coin, "the other side wants more than the price")?;

        let Funds { coin, tokens } = Coins::of(self).for_taker();
        let funded = self.fund(self.draft_swap(terms, theirs, tokens)?, coin, Fee::at(rate))?;
        check_own_inputs(funded.psbt.inputs.len() - theirs.inputs.len())?;
        if let Some(most) = fees.most.filter(|&most| funded.fee > most) {
            let (is, most) = (error::coin(funded.fee), error::coin(most));
            return Err(Error::Changed(format!("the fee would be {is}, and {most} was agreed")));
        }
        let least = least.after_fee(funded.fee);
        let checked = self.check(ledger, funded.psbt, |from| !theirs.spends(from), least)?;
        // Without an input of its own, the taker would sign nothing and the maker could change anything.
        require(
            checked.prevouts.len() > theirs.inputs.len(),
            "the other side's share needs nothing from this wallet",
        )?;
        let made =
            Made { prevouts: checked.prevouts.clone(), fee: funded.fee, change: funded.change };
        let item = Item::New { kind: terms.kind(), to: None };
        let id = self.commit(ledger, time, item, Role::Deal, &checked, made)?;
        self.record(Record::Agreed { id, negotiation: Negotiation { terms, quoted: None } });
        self.restate();
        let mut psbt = checked.psbt().clone();
        let signed = &self.graph.txs[&psbt.unsigned_tx.compute_txid()].tx;
        for (input, signed) in psbt.inputs.iter_mut().zip(&signed.input) {
            input.final_script_witness =
                Some(signed.witness.clone()).filter(|witness| !witness.is_empty());
        }
        Ok((id, psbt))
    }

    /// Both sides' inputs and outputs, still without the taker's coin.
    pub(crate) fn draft_swap(
        &self,
        terms: Terms,
        theirs: &Share,
        held: Vec<Spendable>,
    ) -> Result<Draft, Error> {
        let ours = self.leg(terms, held)?;
        let mut legs = [theirs.outputs.clone(), ours.payments().collect()];
        if terms.side == Side::Sell {
            legs.reverse();
        }
        let [seller, buyer] = &legs;
        let mut draft = Draft::default();
        let inputs = theirs.inputs.iter().map(|(from, prevout)| (input(*from), prevout.clone()));
        draft.inputs = inputs.chain(ours.inputs).collect();
        for (output, tokens) in [&seller[..1], &buyer[..1], &seller[1..], &buyer[1..]].concat() {
            match tokens {
                Tokens(0) => draft.outputs.push(output),
                Tokens(tokens) => draft.pay_tokens(output, tokens),
            }
        }
        Ok(draft)
    }

    /// As the maker: the swap that it has already signed for this proposal, if any.
    pub fn accepted(&self, proposal: &Psbt) -> Option<Transaction> {
        let known = self.graph.txs.get(&proposal.unsigned_tx.compute_txid())?;
        let is_live = self.activities.get(known.activity?).ok()?.negotiation.is_some();
        (is_live && known.is_complete()).then(|| known.tx.clone())
    }

    /// As the maker: signs a proposal built around `share`, which must be one that this wallet gave,
    /// and queues it for the providers. The same proposal again gives the same result.
    pub fn accept(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        share: &Share,
        proposal: Psbt,
    ) -> Result<Transaction, Error> {
        if let Some(signed) = self.accepted(&proposal) {
            return Ok(signed);
        }
        self.ready_to_sign(ledger)?;
        let terms = self.part_of(share.quote, time, share.terms.tokens)?;
        let Funds { coin, tokens } = Coins::of(self).for_maker();
        let free = coin.iter().chain(&tokens).filter(|free| share.spends(&free.outpoint));
        if free.count() < share.inputs.len() {
            return Err(Error::WrongState("the share's coins have gone to another swap".into()));
        }
        let checked = self.check(ledger, proposal, |from| share.spends(from), terms.net()?)?;
        self.check_shape(share, &checked)?;
        let signed = self.sign(ledger, &checked)?;
        fully_signed(&signed, &checked.prevouts)?;
        let fee = value_of(&checked.prevouts).saturating_sub(value_of(&signed.output));
        let least = Fee::at(share.least_fee_rate).of(signed.vsize() as u64);
        require(fee >= least, "its fee is too low")?;

        let made = Made { prevouts: checked.prevouts.clone(), fee: 0, change: false };
        let item = self.item_for_fill(share.quote, terms);
        let id = self.commit(ledger, time, item, Role::Deal, &checked, made)?;
        self.note_fill(share.quote, id, terms);
        self.restate();
        Ok(signed)
    }

    /// The right totals are not enough. Paid in crumbs or to the wrong branch they are of little
    /// use, and a transaction that full nodes won't relay can be kept for later.
    fn check_shape(&self, share: &Share, checked: &Checked) -> Result<(), Error> {
        let tx = &checked.psbt().unsigned_tx;
        let spent = tx.input.iter().filter(|input| share.spends(&input.previous_output));
        let tokens_on = |vout| checked.moved.created.iter().find(|(at, _)| *at == vout);
        let own =
            (0..).zip(&tx.output).filter(|(_, to)| self.keys.owner(&to.script_pubkey).is_some());
        let paid =
            own.map(|(vout, to)| (to.clone(), tokens_on(vout).map_or(Tokens::ZERO, |it| it.1)));
        require(
            spent.count() == share.inputs.len() && paid.eq(share.outputs.iter().cloned()),
            "it does not have the inputs and outputs that this wallet asked for",
        )?;
        let others: Vec<_> = tx.output.iter().filter(|to| !to.script_pubkey.is_p2tr()).collect();
        let is_payload = |to: &TxOut| {
            to.script_pubkey.is_op_return() && to.script_pubkey.len() <= MAX_PAYLOAD_BYTES
        };
        require(matches!(others[..], [only] if is_payload(only)), "full nodes might not relay it")
    }

    /// As the taker: takes the maker's signatures, so that this wallet can send the swap too.
    pub fn complete(&mut self, id: u64, signed: Transaction) -> Result<(), Error> {
        let txid = signed.compute_txid();
        let proposed = self.activities.get(id)?.txs.contains(&(txid, Role::Deal));
        let made = self.graph.txs.get(&txid).and_then(|known| known.made.as_ref());
        let made = made.filter(|_| proposed);
        let made =
            made.ok_or_else(|| Error::unsafe_because("it is not the swap that was proposed"))?;
        fully_signed(&signed, &made.prevouts)?;
        if !self.graph.txs[&txid].is_complete() {
            self.record(Record::Transaction { tx: signed, made: None });
            self.outbox.push(txid);
            self.restate_unsettled();
        }
        Ok(())
    }

    /// The live swaps that the other side could still complete whenever it suits: those that it has
    /// not signed, and those that providers refuse.
    pub fn stalled_swaps(&self) -> Vec<u64> {
        let is_stalled = |id: &u64| {
            let Ok(activity) = self.activities.get(*id) else { return false };
            activity.negotiation.is_some()
                && match self.assess(activity) {
                    (State::Signed, _) => true,
                    (State::Pending | State::Reorged, Some(txid)) => {
                        self.outbox.refusal(txid).is_some() || !self.graph.txs[&txid].is_complete()
                    }
                    _ => false,
                }
        };
        self.activities.unsettled.iter().copied().filter(is_stalled).collect()
    }
}

/// A maker asks providers about all of the taker's inputs in one query, and refuses more.
pub(crate) fn check_own_inputs(count: usize) -> Result<(), Error> {
    if count > MAX_QUERY_OUTPUTS { Err(Error::TooManyInputs) } else { Ok(()) }
}

fn fully_signed(signed: &Transaction, prevouts: &[TxOut]) -> Result<(), Error> {
    let mut hasher = SighashCache::new(signed);
    let all = (0..signed.input.len()).all(|index| is_signed(&mut hasher, index, prevouts));
    require(all, "the other side's signature is missing or wrong")
}
