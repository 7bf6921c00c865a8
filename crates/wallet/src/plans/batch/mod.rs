//! One order that pays many payees.
//!
//! A payload names only about 15 token amounts, so a batch may take several transactions, each with its
//! own item. The first gathers all the funds, and each later one spends the change of the one before. So
//! none can be short of funds, and all lie on the [line](crate::key_coin) of the order's key. A batch
//! is saved whole or not at all.

mod elsewhere;
#[path = "../../intents/batches.rs"]
mod placed;
mod versions;

use kestrel_ledger::Tokens;

pub(crate) use self::elsewhere::refusal_of_failed_list;
pub(crate) use self::placed::{Batch, Batches};
use self::versions::Versions;
use crate::api::{Kind, Payee};
use crate::coins::Spendable;
use crate::draft::{Draft, Fee, value_of};
use crate::graph::spends;
use crate::keys::Branch;
use crate::limits::{
    MAX_CLUSTER, MAX_COIN, MAX_PAYEES, MAX_PAYLOAD_BYTES, MAX_RELAYED_CHAIN_VBYTES,
};
use crate::order::amount;
use crate::order::series::Series;
use crate::pending::cluster;
use crate::plan::Plan;
use crate::record::Record;
use crate::rehearsal::made_up;
use crate::{Destination, Error, Ledger, Wallet};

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
    pub fn append_to(
        self,
        series: &mut Series,
        wallet: &Wallet,
        ledger: &dyn Ledger,
        key: Option<&str>,
    ) -> Result<(), Error> {
        let (rate, mut payees, mut tokens) = (series.first().plan.funded.rate, self.first, None);
        for draft in self.drafts {
            // A part's token change follows its payments.
            tokens = series.last().output(wallet, payees).filter(|it| it.tokens > 0).or(tokens);
            let coin = series.last().change(wallet).expect("every part has change");
            let (mut plan, _) = plan_later_part(wallet, &draft, (tokens, coin), rate)?;
            let psbt = &mut plan.funded.psbt;
            wallet.put_tag(psbt, &wallet.continuation(), Some(coin.outpoint))?;
            key.map_or(Ok(()), |key| wallet.put_tag(psbt, &wallet.tagger(key), None))?;
            series.push(wallet, ledger, plan)?;
            payees = draft.outputs.len();
        }
        Ok(())
    }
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
        let (reserve, later_vbytes) = needs_of(self, &drafts, left, fee.rate)?;
        let later = Later::Parts(Parts { first: first.outputs.len(), drafts });
        let (plan, vbytes) = plan_part(self, first, (&chosen, None), funds.coin, reserve, fee)?;

        let kin = cluster(&self.graph, spends(&plan.funded.psbt.unsigned_tx).map(|from| from.txid));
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

    /// Records whom the items of a new batch pay.
    pub(crate) fn record_payees(&mut self, ids: &[u64], mut payees: &[Payee]) {
        if self.batches.of(ids[0]).is_some() {
            return;
        }
        let drafts = self.pack(payees).into_iter().flatten().take(ids.len() - 1);
        let mut parts = Vec::from_iter(drafts.flat_map(|it| payees.split_off(..it.outputs.len())));
        parts.push(payees);
        let parts = ids.iter().copied().zip(parts.into_iter().map(Vec::from)).collect();
        self.record(Record::Batched(Batch { parts, cut_short: None }));
    }
}

/// Funds one transaction from `tokens`, from `change` and from as many of `coins` as it takes to
/// leave `reserve` in its own change. It also gives the transaction's size.
fn plan_part(
    wallet: &Wallet,
    mut draft: Draft,
    (tokens, change): (&[Spendable], Option<Spendable>),
    coins: Vec<Spendable>,
    reserve: u64,
    fee: Fee,
) -> Result<(Plan, u64), Error> {
    let (paid_tokens, paid_coin) = (tokens_in(&draft), value_of(&draft.outputs));
    wallet.give_tokens(&mut draft, tokens, paid_tokens);
    wallet.spend(&mut draft, change.as_slice());
    // Every part has change, which carries the key's line on and can pay a higher fee.
    let (funded, vbytes) = wallet.fund_leaving(draft, coins, reserve, fee)?;
    let plan =
        Plan::new(Kind::Send, None, funded, -i128::from(paid_tokens), -i128::from(paid_coin));
    Ok((plan, vbytes))
}

/// The same for a later transaction, which has only the newest change of each asset.
fn plan_later_part(
    wallet: &Wallet,
    draft: &Draft,
    (tokens, coin): (Option<Spendable>, Spendable),
    rate: u64,
) -> Result<(Plan, u64), Error> {
    let tokens = tokens.filter(|_| tokens_in(draft) > 0);
    plan_part(wallet, draft.clone(), (tokens.as_slice(), Some(coin)), Vec::new(), 0, Fee::at(rate))
}

/// The base coin that the later transactions need of the first one's change, and their size. They are
/// funded for this from made-up change, which has `tokens`.
fn needs_of(
    wallet: &Wallet,
    drafts: &[Draft],
    mut tokens: u64,
    rate: u64,
) -> Result<(u64, u64), Error> {
    let dust = wallet.network.dust;
    let change = |vout, branch, value, tokens| {
        Spendable::unconfirmed(made_up(vout), wallet.keys.next(branch), value, tokens)
    };
    // Funding a transfer asks for this much more than it uses.
    let (mut needed, mut all_vbytes) = (if drafts.is_empty() { 0 } else { dust }, 0);
    for draft in drafts {
        let held = change(0, Branch::TokenChange, dust, tokens);
        let coin = change(1, Branch::CoinChange, MAX_COIN, 0);
        let (plan, vbytes) = plan_later_part(wallet, draft, (Some(held), coin), rate)?;
        tokens -= tokens_in(draft);
        needed += value_of(&draft.outputs) + plan.funded.fee;
        all_vbytes += vbytes;
    }
    Ok((needed, all_vbytes))
}
