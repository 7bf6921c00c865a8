//! One order that pays many payees.
//!
//! A payload names only about 15 token amounts, so a batch may take several transactions, each with its
//! own item. The first gathers all the funds, and each later one spends the change of the one before. So
//! none can be short of funds, and all lie on the [line](crate::key_coin) of the order's key. A batch
//! is saved whole or not at all.

mod placed;
mod versions;

use bitcoin::OutPoint;
use kestrel_ledger::Tokens;

pub(crate) use self::placed::{Batch, Batches};
use self::versions::Version;
use crate::api::{Kind, Payee};
use crate::check::Net;
use crate::coins::Spendable;
use crate::draft::{Draft, Fee, value_of};
use crate::graph::spends;
use crate::keys::Branch;
use crate::limits::{
    MAX_CLUSTER, MAX_COIN, MAX_PAYEES, MAX_PAYLOAD_BYTES, MAX_RELAYED_CHAIN_VBYTES,
};
use crate::order::amount;
use crate::pending::cluster;
use crate::plan::Plan;
use crate::record::Record;
use crate::{Action, Destination, Error, Ledger, Wallet};

/// A batch's transactions after its first.
#[derive(Clone, Default)]
pub(crate) struct Later {
    /// Each has its payments, and nothing else yet.
    drafts: Vec<Draft>,
    /// For a higher fee: the parts that are signed anew, in order.
    versions: Vec<Version>,
    /// What they do to the wallet, before their fees.
    pub net: Net,
    pub fee: u64,
    vbytes: u64,
}

fn tokens_in(draft: &Draft) -> u64 {
    draft.amounts.iter().map(|(_, tokens)| tokens.0).sum()
}

impl Wallet {
    /// Shares the payees out among transactions, in order. Every copy does so alike, whatever it holds.
    pub(crate) fn pack(&self, payees: &[Payee]) -> Result<Vec<Draft>, Error> {
        if !(1..=MAX_PAYEES).contains(&payees.len()) {
            return Err(Error::BadRequest(format!("one order pays 1 to {MAX_PAYEES} payees")));
        }
        let (mut drafts, mut draft) = (Vec::new(), Draft::default());
        for (payee, number) in payees.iter().zip(1..) {
            let add = |draft: &mut Draft| {
                self.add_payee(draft, payee)
                    .map_err(|cause| cause.within(&format!("payee {number}")))
            };
            let amounts = draft.amounts.len();
            let vout = add(&mut draft)?;
            if !self.has_room_for_change(&mut draft) {
                draft.outputs.remove(vout);
                draft.amounts.truncate(amounts);
                drafts.push(std::mem::take(&mut draft));
                add(&mut draft)?;
            }
        }
        drafts.push(draft);
        let mut amounts = drafts.iter().flat_map(|draft| &draft.amounts);
        match amounts.try_fold(0, |sum, (_, tokens)| tokens.0.checked_add(sum)) {
            Some(_) => Ok(drafts),
            None => Err(Error::BadAmount("the payees get more KST than there can be".into())),
        }
    }

    /// Gives the payee's output. Tokens go first, since a transfer with none on output 0 reads as a swap.
    fn add_payee(
        &self,
        draft: &mut Draft,
        Payee { to, amount: units }: &Payee,
    ) -> Result<usize, Error> {
        let (vout, payment) = match self.network.destination(to)? {
            Destination::Tokens(owner) => {
                let vout = draft.amounts.len();
                draft.amounts.push((vout as u32, Tokens(amount(*units, u64::MAX)?)));
                (vout, self.carrier_for(&owner))
            }
            Destination::Coin(script) => {
                (draft.outputs.len(), self.network.coin_payment(script, *units)?)
            }
        };
        draft.outputs.insert(vout, payment);
        Ok(vout)
    }

    fn has_room_for_change(&self, draft: &mut Draft) -> bool {
        draft.pay_tokens(self.carrier(Branch::TokenChange), u64::MAX);
        let has_room = draft.payload_bytes() <= MAX_PAYLOAD_BYTES;
        draft.outputs.pop();
        draft.amounts.pop();
        has_room
    }

    /// The first transaction, with the others in its `later`.
    pub(crate) fn plan_batch(&self, payees: &[Payee], fee: Fee) -> Result<Plan, Error> {
        let (mut drafts, funds) = (self.pack(payees)?, self.funds());
        let tokens = drafts.iter().map(tokens_in).sum();
        let (count, first) = (drafts.len(), drafts.remove(0));
        if count > 1 && self.vault().is_err() {
            return Err(Error::WrongState(format!(
                "a watch-only wallet's order has one transaction, which holds only the first {} of these payees",
                first.outputs.len()
            )));
        }
        let chosen = self.choose_tokens(&funds.tokens, tokens, fee.key_coin)?;
        let left = chosen.iter().map(|output| output.tokens).sum::<u64>() - tokens_in(&first);
        let (later, reserve) = self.rehearse_parts(drafts, left, fee.rate)?;
        let (plan, vbytes) = self.plan_part(first, (&chosen, None), funds.coin, reserve, fee)?;

        let kin = cluster(&self.graph, spends(&plan.funded.psbt.unsigned_tx).map(|from| from.txid));
        let vbytes = vbytes + later.vbytes + self.graph.weigh(&kin).1;
        if count > 1 && (kin.len() + count > MAX_CLUSTER || vbytes > MAX_RELAYED_CHAIN_VBYTES) {
            let or_wait = if kin.is_empty() { "" } else { ", or wait for a block" };
            return Err(Error::WrongState(format!(
                "these payees need {count} transactions, which makes too long a chain for full nodes; pay fewer at once{or_wait}"
            )));
        }
        let warnings = Vec::from_iter((count > 1).then(|| {
            format!("These {} payees take {count} transactions, each with its own item. Cancelling one also stops those after it.", payees.len())
        }));
        Ok(Plan { later, warnings, ..plan })
    }

    /// Funds one transaction from `tokens`, from `change` and from as many of `coins` as it takes to
    /// leave `reserve` in its own change. It also gives the transaction's size.
    fn plan_part(
        &self,
        mut draft: Draft,
        (tokens, change): (&[Spendable], Option<Spendable>),
        coins: Vec<Spendable>,
        reserve: u64,
        fee: Fee,
    ) -> Result<(Plan, u64), Error> {
        let (paid_tokens, paid_coin) = (tokens_in(&draft), value_of(&draft.outputs));
        self.give_tokens(&mut draft, tokens, paid_tokens);
        self.spend(&mut draft, change.as_slice());
        // Every part has change, which carries the key's line on and can pay a higher fee.
        let (funded, vbytes) = self.fund_leaving(draft, coins, reserve, fee)?;
        let plan =
            Plan::new(Kind::Send, None, funded, -i128::from(paid_tokens), -i128::from(paid_coin));
        Ok((plan, vbytes))
    }

    /// The same for a later transaction, which has only the newest change of each asset.
    fn plan_later_part(
        &self,
        draft: &Draft,
        (tokens, coin): (Option<Spendable>, Spendable),
        rate: u64,
    ) -> Result<(Plan, u64), Error> {
        let tokens = tokens.filter(|_| tokens_in(draft) > 0);
        self.plan_part(draft.clone(), (tokens.as_slice(), Some(coin)), Vec::new(), 0, Fee::at(rate))
    }

    /// Plans the later transactions on made-up change. It also gives the base coin that they need.
    fn rehearse_parts(
        &self,
        drafts: Vec<Draft>,
        mut tokens: u64,
        rate: u64,
    ) -> Result<(Later, u64), Error> {
        let (mut later, mut needed, dust) = (Later::default(), 0, self.network.dust);
        for draft in &drafts {
            let made_up = |vout, branch, value, tokens| {
                Spendable::unconfirmed(
                    crate::rehearsal::made_up(vout),
                    self.keys.next(branch),
                    value,
                    tokens,
                )
            };
            let held = made_up(0, Branch::TokenChange, dust, tokens);
            let coin = made_up(1, Branch::CoinChange, MAX_COIN, 0);
            let (plan, vbytes) = self.plan_later_part(draft, (Some(held), coin), rate)?;
            tokens -= tokens_in(draft);
            needed += value_of(&draft.outputs) + plan.funded.fee;
            (later.fee, later.vbytes) = (later.fee + plan.funded.fee, later.vbytes + vbytes);
            for (to, amount) in
                draft.payments().filter(|(to, _)| self.keys.owner(&to.script_pubkey).is_none())
            {
                later.net.tokens -= i128::from(amount.0);
                later.net.coin -= i128::from(to.value.to_sat());
            }
        }
        // Funding a transfer asks for this much more than it uses.
        let slack = if drafts.is_empty() { 0 } else { dust };
        Ok((Later { drafts, ..later }, needed + slack))
    }

    /// Signs the transactions that follow item `first`, and records the batch.
    pub(crate) fn complete_batch(
        &mut self,
        ledger: &dyn Ledger,
        (time, key): (u64, Option<&str>),
        first: u64,
        payees: &[Payee],
        (later, rate): (Later, u64),
    ) -> Result<(), Error> {
        let later_payees: usize = later.drafts.iter().map(|draft| draft.outputs.len()).sum();
        let (own, mut rest) = payees.split_at(payees.len() - later_payees);
        let mut parts = vec![(first, own.to_vec())];
        let (mut last, mut tokens, mut budget) = ((first, own.len()), None, later.fee);
        for draft in &later.drafts {
            let (token_change, coin) = self.change_of_part(last);
            tokens = token_change.or(tokens);
            let (mut plan, _) = self.plan_later_part(draft, (tokens, coin), rate)?;
            budget = (budget.checked_sub(plan.funded.fee))
                .ok_or_else(|| Error::Changed("the fee would be more than the preview's".into()))?;
            self.put_tag(&mut plan.funded.psbt, &self.continuation(), Some(coin.outpoint))?;
            self.tag_plan(&mut plan, key, None)?;
            last = (self.carry_out(ledger, time, plan)?, draft.outputs.len());
            let own = rest.split_off(..last.1).expect("the drafts are of these payees");
            parts.push((last.0, own.to_vec()));
        }
        self.record(Record::Batched(Batch { parts, cut_short: None }));
        Ok(())
    }

    /// Records whom an item pays, if `action` is a batch that fits in that one item.
    pub(crate) fn record_payees(&mut self, id: u64, action: &Action) {
        if let (Action::SendMany(payees), None) = (action, self.batches.of(id)) {
            let parts = vec![(id, payees.clone())];
            self.record(Record::Batched(Batch { parts, cut_short: None }));
        }
    }

    /// The token change, if any, and the coin change of a part that has just been signed for `payees` payees.
    fn change_of_part(&self, (id, payees): (u64, usize)) -> (Option<Spendable>, Spendable) {
        let (txid, _) = self.activities.get(id).expect("it has just been opened").txs[0];
        let known = &self.graph.txs[&txid];
        let own = |vout: usize| {
            let (output, vout) = (&known.tx.output[vout], vout as u32);
            let (key, tokens) = (self.keys.owner(&output.script_pubkey)?, known.created(vout)?);
            Some(Spendable::unconfirmed(
                OutPoint::new(txid, vout),
                key,
                output.value.to_sat(),
                tokens.0,
            ))
        };
        (own(payees), own(known.tx.output.len() - 1).expect("every part has change"))
    }
}
