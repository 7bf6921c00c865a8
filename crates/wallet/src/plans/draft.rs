//! Building a transaction: choosing coins, and adding the payload, change and nonce.
//!
//! Outputs are in a fixed order: the payments, the payload, then base-coin change. Every token
//! amount is spelt out, which lets a restored wallet read its history from the chain. The remainder
//! should be nothing, and goes to the change in case it is not.

use std::collections::BTreeSet;

use bitcoin::{Amount, OutPoint, Psbt, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Witness};
use kestrel_ledger::{Payload, RECOVERY_BLOCKS, Tokens, find_nonce};

use crate::base::{
    Error, Fee, INPUT_VBYTES, MAX_INPUTS, MAX_RELAYED_FEE_KVB, MAX_RELAYED_VBYTES,
    MAX_SHARE_INPUTS, MIGRATION_VERSION, OUTPUT_VBYTES, Result, coin, has_relative_lock, output,
    tokens_at, transaction, value_of,
};
use crate::facts::{Lineage, Parent};
use crate::keys::{Branch, KeyId, Ring};
use crate::plans::{Purse, Spendable};

#[derive(Clone, Default)]
pub(crate) struct Draft {
    /// Each with the output that it spends. Another party's may have its witness.
    pub inputs: Vec<(TxIn, TxOut)>,
    pub outputs: Vec<TxOut>,
    pub amounts: Vec<(u32, Tokens)>,
    /// In place of the usual payload, which gives any remainder to the change.
    pub fixed_payload: Option<Payload>,
    /// The first output is this wallet's proceeds of a sale, which pay the fee if its coins can't.
    pub has_proceeds: bool,
    /// It is to have the [version](MIGRATION_VERSION) that says so, unless an input needs a lock.
    pub is_migration: bool,
}

impl Draft {
    pub fn pay_tokens(&mut self, carrier: TxOut, tokens: u64) {
        self.amounts.push((self.outputs.len() as u32, Tokens(tokens)));
        self.outputs.push(carrier);
    }

    pub fn spends(&self) -> impl Iterator<Item = OutPoint> {
        self.inputs.iter().map(|(input, _)| input.previous_output)
    }

    /// Each output, with its tokens.
    pub fn payments(&self) -> impl Iterator<Item = (TxOut, Tokens)> {
        (0..).zip(&self.outputs).map(|(vout, to)| (to.clone(), tokens_at(&self.amounts, vout)))
    }

    fn payload(&self) -> Option<Payload> {
        let remainder = self.outputs.len() as u32 + 1;
        let transfer = || Payload::Transfer { amounts: self.amounts.clone(), remainder };
        self.fixed_payload.clone().or((!self.amounts.is_empty()).then(transfer))
    }

    pub fn payload_bytes(&self) -> usize {
        self.payload().map_or(0, |payload| payload.script(0).len())
    }

    fn to_transaction(&self, change: Option<TxOut>) -> Transaction {
        let payload = self.payload().map(|payload| output(0, payload.script(0)));
        let outputs = self.outputs.iter().cloned().chain(payload).chain(change).collect();
        let tx = transaction(self.inputs.iter().map(|(input, _)| input.clone()).collect(), outputs);
        match self.is_migration && !has_relative_lock(&tx) {
            true => Transaction { version: MIGRATION_VERSION, ..tx },
            false => tx,
        }
    }

    /// The transaction so far, without change.
    pub fn unfunded(&self) -> Transaction {
        self.to_transaction(None)
    }

    /// The size once signed, without change.
    pub fn vbytes(&self) -> u64 {
        let mut signed = self.unfunded();
        for input in signed.input.iter_mut().filter(|input| input.witness.is_empty()) {
            input.witness = Witness::from_slice(&[[0; 64]]);
        }
        // Further inputs may lengthen their count.
        signed.vsize() as u64 + 2
    }

    /// The PSBT, with a marked txid if it has a payload.
    pub fn finish(self, change: Option<TxOut>, mark: u8) -> Result<Psbt> {
        let mut unsigned = self.to_transaction(change);
        let witnesses: Vec<_> =
            unsigned.input.iter_mut().map(|input| std::mem::take(&mut input.witness)).collect();
        if self.payload().is_some() {
            find_nonce(&mut unsigned, mark).map_err(Error::unsafe_because)?;
        }
        let mut psbt = Psbt::from_unsigned_tx(unsigned).map_err(Error::unsafe_because)?;
        for ((input, (_, prevout)), witness) in
            psbt.inputs.iter_mut().zip(self.inputs).zip(witnesses)
        {
            input.witness_utxo = Some(prevout);
            input.final_script_witness = Some(witness).filter(|witness| !witness.is_empty());
        }
        Ok(psbt)
    }
}

/// A draft with its coins chosen.
pub(crate) struct Funded {
    pub psbt: Psbt,
    pub fee: u64,
    pub rate: u64,
    pub change: bool,
}

impl Purse<'_> {
    /// The script for the base-coin change of a transaction that `spends` these outputs.
    pub fn change_script(&self, spends: impl Iterator<Item = OutPoint>) -> ScriptBuf {
        self.change_among(self.keys.ring(Branch::CoinChange), spends, &[])
    }

    /// The same after some `planned` transactions, which have left this `ring`.
    pub fn change_among(
        &self,
        ring: &Ring,
        spends: impl Iterator<Item = OutPoint>,
        planned: &[Parent],
    ) -> ScriptBuf {
        let (branch, unmined) = (Branch::CoinChange, Lineage::of(self.graph, spends, planned));
        let paid = unmined.transactions().flat_map(|(_, tx)| self.keys.paid_by(tx));
        let paid = paid.filter(|key| key.branch == branch).map(|key| key.index);
        self.keys.script(KeyId { branch, index: ring.next_behind(paid) })
    }

    /// Adds BIP371's fields, by which a signer finds its keys and knows its change. They are for the
    /// owner alone, so a swap's other side never gets them.
    pub fn with_key_origins(&self, mut psbt: Psbt) -> Psbt {
        let fields = |output: Option<&TxOut>| {
            let key = self.keys.owner(&output?.script_pubkey)?;
            let (internal, origin) =
                (self.keys.internal(key), self.keys.origin(key, self.network.coin_type));
            Some((Some(internal), [(internal, (Vec::new(), origin))].into()))
        };
        for input in &mut psbt.inputs {
            (input.tap_internal_key, input.tap_key_origins) =
                fields(input.witness_utxo.as_ref()).unwrap_or_default();
        }
        for (output, paid) in psbt.outputs.iter_mut().zip(&psbt.unsigned_tx.output) {
            (output.tap_internal_key, output.tap_key_origins) =
                fields(Some(paid)).unwrap_or_default();
        }
        psbt
    }

    pub fn carrier(&self, branch: Branch) -> TxOut {
        output(self.network.dust, self.keys.next_script(branch))
    }

    pub fn spend(&self, draft: &mut Draft, chosen: &[Spendable]) {
        for coin in chosen {
            let mut input = self.network.input(coin.outpoint);
            if coin.recovered {
                input.sequence = Sequence::from_height(RECOVERY_BLOCKS as u16);
            }
            draft.inputs.push((input, output(coin.value, self.keys.script(coin.key))));
        }
    }

    /// An order that gives no tokens spends no token output, whatever its key names.
    pub fn choose_tokens(
        &self,
        held: &[Spendable],
        tokens: u64,
        key_coin: Option<OutPoint>,
    ) -> Result<Vec<Spendable>> {
        let spendable = held.iter().map(|output| output.tokens).sum();
        let chosen =
            choose_with(key_coin.filter(|_| tokens > 0), held, tokens, |output| output.tokens)?;
        chosen.ok_or_else(|| self.short_of_tokens(tokens, spendable))
    }

    /// Adds token inputs for `tokens`, and an output for what they hold beyond that.
    pub fn fund_tokens(
        &self,
        draft: &mut Draft,
        held: Vec<Spendable>,
        tokens: u64,
        key_coin: Option<OutPoint>,
    ) -> Result<()> {
        self.give_tokens(draft, &self.choose_tokens(&held, tokens, key_coin)?, tokens);
        Ok(())
    }

    /// The same with just these inputs, which must hold enough.
    pub fn give_tokens(&self, draft: &mut Draft, chosen: &[Spendable], tokens: u64) {
        self.spend(draft, chosen);
        let change = chosen.iter().map(|output| output.tokens).sum::<u64>() - tokens;
        if change > 0 {
            draft.pay_tokens(self.carrier(Branch::TokenChange), change);
        }
    }

    /// Adds inputs from `coins` until they cover the draft's outputs, `more` and the fee. Returns
    /// the fee, which includes room for change, and what is left for that change.
    pub fn fund_coin(
        &self,
        draft: &mut Draft,
        mut coins: Vec<Spendable>,
        more: u64,
        fee: Fee,
    ) -> Result<(u64, u64)> {
        // A replacement may not add unconfirmed inputs (BIP125, rule 2).
        let drafted: BTreeSet<_> = draft.spends().collect();
        coins.retain(|it| {
            (it.confirmed || fee.replaced.is_none()) && !drafted.contains(&it.outpoint)
        });
        let spendable = coins.iter().map(|coin| coin.value).sum();
        let input_fee = Fee::at(fee.rate).of(INPUT_VBYTES);
        let brought = |draft: &Draft| value_of(draft.inputs.iter().map(|(_, prevout)| prevout));
        let paid = value_of(&draft.outputs).saturating_add(more);
        let vbytes = draft.vbytes() + OUTPUT_VBYTES;
        // A transfer always has change, which takes its remainder.
        let least_change = if draft.amounts.is_empty() && !draft.outputs.is_empty() {
            0
        } else {
            self.network.dust
        };
        // A key's coin may be worth less than the fee for spending it.
        let key_coin = coins.iter().find(|coin| Some(coin.outpoint) == fee.key_coin);
        let deficit = key_coin.map_or(0, |coin| input_fee.saturating_sub(coin.value));
        // The choice of coins decides what is owed for their parents, and that may change the choice.
        let mut allowed = self.graph.owed_for_parents(draft.spends(), fee.rate);
        let (chosen, owed, from_proceeds) = loop {
            let cost = fee.with_parents(vbytes, allowed) + least_change + deficit;
            let short = paid.saturating_add(cost).saturating_sub(brought(draft));
            let chosen = choose_with(fee.key_coin, &coins, short, |coin| {
                coin.value.saturating_sub(input_fee)
            })?;
            let (chosen, from_proceeds) = match chosen {
                Some(chosen) => (chosen, false),
                None if draft.has_proceeds => (Vec::from_iter(key_coin.copied()), true),
                None => return Err(self.short_of_coin(short.saturating_add(input_fee), spendable)),
            };
            let inputs = draft.spends().chain(chosen.iter().map(|coin| coin.outpoint));
            match self.graph.owed_for_parents(inputs, fee.rate) {
                owed if owed <= allowed => break (chosen, owed, from_proceeds),
                owed => allowed = owed,
            }
        };
        self.spend(draft, &chosen);
        let fee = fee.with_parents(vbytes + INPUT_VBYTES * chosen.len() as u64, owed);
        let brought = brought(draft);
        if from_proceeds && let lacking @ 1.. = (paid + fee + least_change).saturating_sub(brought)
        {
            self.take_from_proceeds(draft, lacking, spendable)?;
            return Ok((fee, least_change));
        }
        Ok((fee, brought - paid - fee))
    }

    fn take_from_proceeds(&self, draft: &mut Draft, needed: u64, spendable: u64) -> Result<()> {
        let left = draft.outputs[0].value.to_sat().saturating_sub(needed);
        if left < self.network.dust {
            let held = "; a larger sale could pay that out of its proceeds".into();
            return Err(Error::InsufficientCoin { needed, spendable, held });
        }
        draft.outputs[0].value = Amount::from_sat(left);
        Ok(())
    }

    /// Takes the fee out of a draft's only output, and gives what is left in that.
    pub fn fund_from_payment(&self, mut draft: Draft, fee: Fee) -> Result<(u64, Funded)> {
        let spendable = value_of(draft.inputs.iter().map(|(_, prevout)| prevout));
        let least = self.network.dust_for(&draft.outputs[0].script_pubkey);
        let for_parents = self.graph.owed_for_parents(draft.spends(), fee.rate);
        let cost = fee.with_parents(draft.vbytes(), for_parents);
        let value = spendable.checked_sub(cost).filter(|&value| value >= least);
        let value = value.ok_or_else(|| self.short_of_coin(cost + least, spendable))?;
        draft.outputs[0].value = Amount::from_sat(value);
        check_relay(draft.vbytes(), cost)?;
        let psbt = draft.finish(None, self.network.mark)?;
        Ok((value, Funded { psbt, fee: cost, rate: fee.rate, change: false }))
    }

    /// As [`Purse::fund`], for a payment to the wallet itself that must outbid or pay for far larger
    /// transactions. Full nodes bound the fee for each of its own bytes, so it may have to be padded.
    /// The padding is dust on the key of its change, which tells it from a split.
    pub fn fund_padded(&self, mut draft: Draft, coins: Vec<Spendable>, fee: Fee) -> Result<Funded> {
        loop {
            let mut trial = draft.clone();
            let (paid, _) = self.fund_coin(&mut trial, coins.clone(), 0, fee)?;
            let least = (paid * 1000).div_ceil(MAX_RELAYED_FEE_KVB) + 2;
            match least.saturating_sub(trial.vbytes() + OUTPUT_VBYTES) {
                lacking @ 1.. if least <= MAX_RELAYED_VBYTES => {
                    let count = lacking.div_ceil(OUTPUT_VBYTES) as usize;
                    draft.outputs.extend(vec![self.carrier(Branch::CoinChange); count]);
                }
                _ => return self.fund(draft, coins, fee),
            }
        }
    }

    /// Adds base coin, change and the nonce.
    pub fn fund(&self, draft: Draft, coins: Vec<Spendable>, fee: Fee) -> Result<Funded> {
        Ok(self.fund_leaving(draft, coins, None, fee)?.0)
    }

    /// The same with change that holds at least `reserve`, if that is given. It also gives the size.
    pub fn fund_leaving(
        &self,
        mut draft: Draft,
        coins: Vec<Spendable>,
        reserve: Option<u64>,
        fee: Fee,
    ) -> Result<(Funded, u64)> {
        let reserve = reserve.map_or(0, |reserve| reserve + self.network.dust);
        let (paid, left) = self.fund_coin(&mut draft, coins, reserve, fee)?;
        let change = left + reserve >= self.network.dust;
        let output = change.then(|| output(left + reserve, self.change_script(draft.spends())));
        let (paid, vbytes) = match change {
            true => (paid, draft.vbytes() + OUTPUT_VBYTES),
            false => (paid + left, draft.vbytes()),
        };
        check_relay(vbytes, paid)?;
        let psbt = draft.finish(output, self.network.mark)?;
        Ok((Funded { psbt, fee: paid, rate: fee.rate, change }, vbytes))
    }

    pub fn draft_to_self(&self, inputs: Vec<(TxIn, TxOut)>, tokens: u64) -> Draft {
        let mut draft = Draft { inputs, ..Draft::default() };
        if tokens > 0 {
            draft.pay_tokens(self.carrier(Branch::TokenChange), tokens);
        }
        draft
    }
}

/// Refuses a transaction that full nodes would refuse for good. `vbytes` is a draft's size, which
/// may be two too many.
pub(crate) fn check_relay(vbytes: u64, fee: u64) -> Result<()> {
    if vbytes > MAX_RELAYED_VBYTES {
        return Err(Error::WrongState(format!(
            "this would take {vbytes} virtual bytes, and full nodes relay at most {MAX_RELAYED_VBYTES}"
        )));
    }
    let most = MAX_RELAYED_FEE_KVB * (vbytes - 2) / 1000;
    (fee <= most).then_some(()).ok_or_else(|| {
        Error::BadAmount(format!(
            "with what it makes up for in other unconfirmed transactions, the fee would be {}, and \
             full nodes take at most {} on one this small; name a lower fee rate, or wait for a block",
            coin(fee),
            coin(most)
        ))
    })
}

/// As [`choose`], with `required` among them if it is one of `outputs`. The usual choice stands if it
/// has that, so that an order spends what its preview did.
fn choose_with(
    required: Option<OutPoint>,
    outputs: &[Spendable],
    target: u64,
    worth: impl Fn(&Spendable) -> u64,
) -> Result<Option<Vec<Spendable>>> {
    let is_required = |output: &Spendable| Some(output.outpoint) == required;
    let usual = choose(outputs, target, &worth)?;
    if !outputs.iter().any(is_required) || usual.iter().flatten().any(is_required) {
        return Ok(usual);
    }
    let (first, others): (Vec<_>, Vec<_>) = outputs.iter().copied().partition(is_required);
    let rest = choose(&others, target.saturating_sub(worth(&first[0])), &worth)?;
    Ok(rest.map(|rest| [first, rest].concat()))
}

/// Outputs worth `target` together: the smallest that is enough alone, or else the largest few.
/// Those that may be spent go last, after those promised to a taker.
/// Confirmed ones go first if a few of them will do, since a
/// stranger can send any number of tiny ones. None if all of them are not enough.
fn choose(
    outputs: &[Spendable],
    target: u64,
    worth: impl Fn(&Spendable) -> u64,
) -> Result<Option<Vec<Spendable>>> {
    if target == 0 {
        return Ok(Some(Vec::new()));
    }
    let mut outputs = outputs.to_vec();
    for is_better in [|it: &Spendable| !it.may_be_spent, |it: &Spendable| !it.is_promised] {
        if outputs.iter().filter(|output| is_better(output)).map(&worth).sum::<u64>() >= target {
            outputs.retain(is_better);
        }
    }
    outputs.sort_by_key(|output| std::cmp::Reverse(worth(output)));
    let confirmed = outputs.iter().filter(|output| output.confirmed).take(MAX_SHARE_INPUTS);
    if confirmed.map(&worth).sum::<u64>() >= target {
        outputs.retain(|output| output.confirmed);
    }
    if let Some(one) =
        outputs.iter().filter(|output| worth(output) >= target).min_by_key(|output| worth(output))
    {
        return Ok(Some(vec![*one]));
    }
    let mut sum = 0;
    let last = outputs.iter().position(|output| {
        sum += worth(output);
        sum >= target
    });
    match last {
        Some(last) if last >= MAX_INPUTS => Err(Error::TooManyInputs),
        _ => Ok(last.map(|last| outputs[..=last].to_vec())),
    }
}
