//! One order that pays many payees.
//!
//! A payload names only about 15 token amounts, so a batch may take several transactions, each with its
//! own item. The first gathers all the funds, and each later one spends the change of the one before. So
//! none can be short of funds, and all lie on the [line](crate::plans::key_coin) of the order's key. A batch
//! is saved whole or not at all.

mod elsewhere;
mod versions;

use kestrel_ledger::Tokens;

pub(crate) use self::elsewhere::*;
pub(crate) use self::versions::*;
use crate::api::{Kind, Payee};
use crate::base::{
    Destination, Error, Fee, MAX_CLUSTER, MAX_COIN, MAX_PAYEES, MAX_PAYLOAD_BYTES,
    MAX_RELAYED_CHAIN_VBYTES, Result, amount, spends, value_of,
};
use crate::facts::cluster;
use crate::keys::Branch;
use crate::plans::{Draft, Gate, Plan, Planner, Purse, Series, Spendable, made_up};

/// The transactions that follow a plan's own. They spend its change, and so are planned once it has its txid.
#[derive(Default)]
pub(crate) enum Later {
    #[default]
    None,
    Parts(Parts),
    /// For a higher fee: the parts that are signed anew.
    Versions(Versions),
}

/// A batch's transactions after its first.
pub(crate) struct Parts {
    /// How many payees the first has.
    first: usize,
    /// Each has its payments, and nothing else yet.
    drafts: Vec<Draft>,
}

impl Parts {
    pub fn append_to(self, series: &mut Series, gate: &Gate, key: Option<&str>) -> Result<()> {
        let (rate, mut payees, mut tokens) = (series.first().plan.funded.rate, self.first, None);
        for draft in self.drafts {
            // A part's token change follows its payments.
            tokens = series.last().output(gate, payees).filter(|it| it.tokens > 0).or(tokens);
            let coin = series.last().change(gate).expect("every part has change");
            let (mut plan, _) = plan_later_part(gate, &draft, (tokens, coin), rate)?;
            let psbt = &mut plan.funded.psbt;
            gate.put_tag(psbt, &gate.continuation(), Some(coin.outpoint))?;
            key.map_or(Ok(()), |key| gate.put_tag(psbt, &gate.tagger(key), None))?;
            series.push(gate, plan)?;
            payees = draft.outputs.len();
        }
        Ok(())
    }
}

fn tokens_in(draft: &Draft) -> u64 {
    draft.amounts.iter().map(|(_, tokens)| tokens.0).sum()
}

impl Purse<'_> {
    /// Shares the payees out among transactions, in order. Every copy does so alike, whatever it holds.
    pub fn pack(&self, payees: &[Payee]) -> Result<Vec<Draft>> {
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
    fn add_payee(&self, draft: &mut Draft, Payee { to, amount: units }: &Payee) -> Result<usize> {
        let (vout, payment) = match self.network.destination(to)? {
            Destination::Tokens(owner) => {
                let vout = draft.amounts.len();
                draft.amounts.push((vout as u32, Tokens(amount(*units, u64::MAX)?)));
                (vout, self.network.carrier_for(&owner))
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
}

impl Planner<'_> {
    /// The first transaction, with the others in its `later`.
    pub fn plan_batch(&self, payees: &[Payee]) -> Result<Plan> {
        let (mut drafts, funds) = (self.pack(payees)?, self.funds());
        let tokens = drafts.iter().map(tokens_in).sum();
        let (count, first) = (drafts.len(), drafts.remove(0));
        if count > 1 && !self.has_seed {
            return Err(Error::WrongState(format!(
                "a watch-only wallet's order has one transaction, which holds only the first {} of these payees",
                first.outputs.len()
            )));
        }
        let chosen = self.choose_tokens(&funds.tokens, tokens, self.fee.key_coin)?;
        let left = chosen.iter().map(|output| output.tokens).sum::<u64>() - tokens_in(&first);
        let (reserve, later_vbytes) = needs_of(self, &drafts, left, self.fee.rate)?;
        let later = Later::Parts(Parts { first: first.outputs.len(), drafts });
        let (plan, vbytes) =
            plan_part(self, first, (&chosen, None), funds.coin, reserve, self.fee)?;

        let kin = cluster(self.graph, spends(&plan.funded.psbt.unsigned_tx).map(|from| from.txid));
        let vbytes = vbytes + later_vbytes + self.graph.weigh(&kin).1;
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
}

/// Funds one transaction from `tokens`, from `change` and from as many of `coins` as it takes to
/// leave `reserve` in its own change. It also gives the transaction's size.
fn plan_part(
    purse: &Purse,
    mut draft: Draft,
    (tokens, change): (&[Spendable], Option<Spendable>),
    coins: Vec<Spendable>,
    reserve: u64,
    fee: Fee,
) -> Result<(Plan, u64)> {
    let (paid_tokens, paid_coin) = (tokens_in(&draft), value_of(&draft.outputs));
    purse.give_tokens(&mut draft, tokens, paid_tokens);
    purse.spend(&mut draft, change.as_slice());
    // Every part has change, which carries the key's line on and can pay a higher fee.
    let (funded, vbytes) = purse.fund_leaving(draft, coins, Some(reserve), fee)?;
    let plan =
        Plan::new(Kind::Send, None, funded, -i128::from(paid_tokens), -i128::from(paid_coin));
    Ok((plan, vbytes))
}

/// The same for a later transaction, which has only the newest change of each asset.
fn plan_later_part(
    purse: &Purse,
    draft: &Draft,
    (tokens, coin): (Option<Spendable>, Spendable),
    rate: u64,
) -> Result<(Plan, u64)> {
    let tokens = tokens.filter(|_| tokens_in(draft) > 0);
    plan_part(purse, draft.clone(), (tokens.as_slice(), Some(coin)), Vec::new(), 0, Fee::at(rate))
}

/// The base coin that the later transactions need of the first one's change, and their size. They are
/// funded for this from made-up change, which has `tokens`.
fn needs_of(purse: &Purse, drafts: &[Draft], mut tokens: u64, rate: u64) -> Result<(u64, u64)> {
    let dust = purse.network.dust;
    let change = |vout, branch, value, tokens| {
        Spendable::unconfirmed(made_up(vout), purse.keys.next(branch), value, tokens)
    };
    // Funding a transfer asks for this much more than it uses.
    let (mut needed, mut all_vbytes) = (if drafts.is_empty() { 0 } else { dust }, 0);
    for draft in drafts {
        let held = change(0, Branch::TokenChange, dust, tokens);
        let coin = change(1, Branch::CoinChange, MAX_COIN, 0);
        let (plan, vbytes) = plan_later_part(purse, draft, (Some(held), coin), rate)?;
        tokens -= tokens_in(draft);
        needed += value_of(&draft.outputs) + plan.funded.fee;
        all_vbytes += vbytes;
    }
    Ok((needed, all_vbytes))
}
