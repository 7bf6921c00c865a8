//! Bumping a fee, and cancelling. Each new version spends what the old one did, so that at most
//! one of them is ever mined.

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::Payload;

use crate::activity::{Activity, Role};
use crate::api::State;
use crate::check::Net;
use crate::draft::{Draft, Fee, input, value_of};
use crate::graph::{Known, Made};
use crate::keys::Branch;
use crate::limits::FEE_RATE_KVB;
use crate::order::Item;
use crate::plan::Plan;
use crate::{Error, Ledger, Wallet};

impl Wallet {
    pub(crate) fn plan_bump(
        &self,
        ledger: &dyn Ledger,
        id: u64,
        rate: Option<u64>,
    ) -> Result<Plan, Error> {
        let activity = self.activities.get(id)?;
        let (state, txid) = self.assess(activity);
        let open = activity
            .txs
            .iter()
            .find(|(its, _)| Some(*its) == txid && self.graph.open.contains(its));
        let own =
            open.and_then(|&(txid, role)| Some((txid, role, self.graph.txs[&txid].made.as_ref()?)));
        let (txid, role, made) = own.ok_or_else(|| {
            Error::WrongState(format!("item {id} is {state}, with no fee of yours to raise"))
        })?;
        if role == Role::Deal && activity.negotiation.is_some() {
            return Err(Error::WrongState(
                "both sides signed this swap's fee; wait, or cancel it".into(),
            ));
        }
        let known = &self.graph.txs[&txid];
        let fee = self.outbid(txid, made, rate)?;

        let mut draft = Draft::default();
        for (old, prevout) in known.tx.input.iter().zip(&made.prevouts) {
            let mut new = old.clone();
            if self.own_key(&old.previous_output).is_some() {
                new.witness.clear();
            } else if ledger.entry(&old.previous_output).is_none() {
                return Err(Error::OfferUnknown);
            }
            draft.inputs.push((new, prevout.clone()));
        }
        let kept = &known.tx.output[..known.tx.output.len().saturating_sub(made.change.into())];
        draft.outputs =
            kept.iter().filter(|output| !output.script_pubkey.is_op_return()).cloned().collect();
        match Payload::from_transaction(&known.tx) {
            Ok(Payload::Transfer { amounts, .. }) => draft.amounts = amounts,
            payload => draft.recovery = payload.ok(),
        }
        let legs = self.legs(txid, |_| true);
        let least = Net {
            tokens: legs.tokens.unwrap_or(0),
            coin: legs.coin.unwrap_or(0) + i128::from(made.fee),
        };
        let offer = self
            .listing(activity)
            .and_then(|(_, offer)| offer.as_ref())
            .filter(|_| role == Role::Split);
        let funded = self.fund(draft, self.funds_apart_from(known), fee)?;
        Ok(Plan {
            item: Item::Old(id),
            role,
            funded,
            least,
            offer: offer.map(|offer| (offer.tokens, offer.price)),
        })
    }

    pub(crate) fn plan_cancel(&self, id: u64, rate: Option<u64>) -> Result<Plan, Error> {
        let activity = self.activities.get(id)?;
        let (state, _) = self.assess(activity);
        let refusal = || Error::WrongState(format!("item {id} is {state}, and can't be cancelled"));
        if !matches!(state, State::Signed | State::Pending | State::Reorged) {
            return Err(refusal());
        }
        let mut draft = Draft::default();
        let (tokens, coins, fee) = if let Some((outpoint, _)) = self.listing(activity) {
            // Only a marked spend moves the entry from under the offer's signature.
            let held = self.entries.get(outpoint).map(|entry| entry.amount);
            let held =
                held.or(self.graph.txs[&outpoint.txid].created(outpoint.vout)).unwrap_or_default();
            draft.inputs.extend(
                self.graph.output(outpoint).map(|prevout| (input(*outpoint), prevout.clone())),
            );
            (
                held.0,
                self.funds().coin,
                Fee { rate: rate.unwrap_or(self.fee_estimate()), replaced: None },
            )
        } else {
            let (txid, known) = self.version(activity, Role::Deal).ok_or_else(refusal)?;
            let made = known.made.as_ref().ok_or_else(refusal)?;
            // A deposit that a reorganisation removed may never come back, and would sink this too.
            let usable = |from: &OutPoint| {
                let parent =
                    self.graph.txs.get(&from.txid).filter(|_| self.own_key(from).is_some());
                parent.is_some_and(|parent| parent.block.is_some() || parent.made.is_some())
            };
            if !known.spends().any(|from| usable(&from)) {
                return Err(Error::WrongState(format!(
                    "item {id} spends only deposits that are no longer on the chain, so it has nothing to take back"
                )));
            }
            for (old, prevout) in known.tx.input.iter().zip(&made.prevouts) {
                if usable(&old.previous_output) {
                    let unsigned = bitcoin::TxIn { witness: Default::default(), ..old.clone() };
                    draft.inputs.push((unsigned, prevout.clone()));
                }
            }
            let spent = known
                .moved
                .iter()
                .flat_map(|moved| &moved.spent)
                .filter(|(from, _)| usable(from))
                .map(|(_, amount)| amount.0);
            (spent.sum(), self.funds_apart_from(known), self.outbid(txid, made, rate)?)
        };
        if tokens > 0 {
            draft.pay_tokens(self.carrier(Branch::TokenChange), tokens);
        }
        let funded = self.fund(draft, coins, fee)?;
        Ok(Plan {
            item: Item::Old(id),
            role: Role::Cancel,
            funded,
            least: Net::default(),
            offer: None,
        })
    }

    /// The items to cancel again, because a rival has spent what was to pay their cancellation's fee.
    pub fn lost_cancellations(&self) -> Vec<u64> {
        let is_lost =
            |id: &u64| self.activities.get(*id).is_ok_and(|it| self.has_lost_cancellation(it));
        self.activities.unsettled.iter().copied().filter(is_lost).collect()
    }

    pub(crate) fn has_lost_cancellation(&self, activity: &Activity) -> bool {
        let is_own = |txid: &Txid| self.graph.txs[txid].made.is_some();
        matches!(activity.state, Some(State::Signed | State::Pending | State::Reorged))
            && activity.txs.iter().any(|(txid, role)| *role == Role::Cancel && is_own(txid))
    }

    /// The base coin that a replacement of `known` may add.
    fn funds_apart_from(&self, known: &Known) -> Vec<crate::balance::Spendable> {
        let mut coins = self.funds().coin;
        coins.retain(|coin| known.spends().all(|from| from != coin.outpoint));
        coins
    }

    /// A fee with which full nodes replace the transaction.
    fn outbid(&self, txid: Txid, made: &Made, rate: Option<u64>) -> Result<Fee, Error> {
        let known = &self.graph.txs[&txid];
        let children = known.outpoints(txid).flat_map(|outpoint| self.graph.spenders(&outpoint));
        if let Some(child) =
            children.filter(|(_, child)| !child.dead).find_map(|(_, child)| child.activity)
        {
            return Err(Error::WrongState(format!(
                "item {child} spends this one's change and would be lost with it; bump that one, which speeds up both"
            )));
        }
        let paid = value_of(&made.prevouts).saturating_sub(value_of(&known.tx.output));
        let step = *FEE_RATE_KVB.start();
        let least = (paid * 1000).div_ceil(known.tx.vsize() as u64) + step;
        match rate {
            Some(rate) if rate < least => Err(Error::BadAmount(format!(
                "a replacement needs a fee rate of at least {}",
                least as f64 / 1000.0
            ))),
            _ => {
                let usual = self.fee_estimate().max(least + least / 4).min(*FEE_RATE_KVB.end());
                Ok(Fee { rate: rate.unwrap_or(usual), replaced: Some(paid) })
            }
        }
    }
}
