//! What an order's idempotency key has done already, and which coin and tag it gives the order's plan.

use bitcoin::OutPoint;
use serde::Serialize;

use crate::api::State;
use crate::base::{Error, Ledger, PreviewKey, Result, Side, per_kvb, spends};
use crate::facts::Known;
use crate::intents::{Action, Batch, Order};
use crate::plans::{Funding, KeyLine, Plan, Planner, refusal_of_failed_list};
use crate::wallet::Wallet;

impl Order {
    /// The item that its key has already made, in this copy of the wallet or another.
    pub(crate) fn item_of_key(&self, wallet: &Wallet) -> Result<Option<u64>> {
        let purse = wallet.purse();
        let (key, action) = (self.key.as_deref(), self.action.tidied());
        // The key of an offer's second taking names no coin, but is a preview's, and so holds at any fee rate.
        if let (Action::Take(offer), Some(key)) = (&action, key)
            && key.parse::<PreviewKey>().is_ok_and(|key| !key.names_coin())
            && let Some(id) = wallet.item_under(key)
            && wallet.graph.spenders(&offer.outpoint).any(|(_, it)| it.activity == Some(id))
        {
            return Ok(Some(id));
        }
        if let Some(id) = wallet.item_sent_under(key) {
            return wallet.waiting.require_same_action(key, &action).map(|()| Some(id));
        }
        let recall = |action: &Action| {
            wallet.recall(key, &wallet.request_under(key, (action, self.fee_rate), (action, None)))
        };
        // A saved key may stand for the address as it was typed.
        let own = recall(&action).or_else(|_| recall(&self.action))?;
        if let Some(batch) = self.batch_elsewhere(wallet)? {
            return Ok(batch.items().first().copied());
        }
        let Some(line) = KeyLine::for_subject(&purse, key, &action)? else {
            return Ok(own);
        };
        let is_cancellation = |it: &Known| match action.may_only_take_back() {
            true => !action.is_amendment() && purse.is_marked_as_cancellation(it),
            false => purse.only_takes_back(it),
        };
        let elsewhere = line.items_elsewhere(is_cancellation)?.first().copied();
        if let (Action::SendMany(_), Some(id)) = (&action, elsewhere)
            && wallet.batches.of(id).is_none()
            && matches!(
                wallet.activities.get(id)?.state,
                Some(State::Conflicted | State::Cancelled)
            )
        {
            // The item would tell nothing of the payees in parts that this copy has never seen.
            return Err(refusal_of_failed_list(&purse, id));
        }
        Ok(elsewhere.or(own))
    }

    /// The list that another copy has placed with its key.
    pub(super) fn batch_elsewhere(&self, wallet: &Wallet) -> Result<Option<Batch>> {
        let action = self.action.tidied();
        let Action::SendMany(payees) = &action else { return Ok(None) };
        let line = KeyLine::for_subject(&wallet.purse(), self.key.as_deref(), &action)?;
        line.map_or(Ok(None), |line| line.batch_elsewhere(payees))
    }

    /// A plan that spends the coin of its key, and has its tag. If the key has no coin, the plan spends
    /// the `wanted` one where it can.
    pub(super) fn plan(
        &self,
        wallet: &Wallet,
        ledger: &dyn Ledger,
        time: u64,
        wanted: Option<OutPoint>,
    ) -> Result<Funding<Plan>> {
        let purse = wallet.purse();
        let (key, action, coin) = (self.key.as_deref(), &self.action, self.key_coin(&purse)?);
        // Another coin would change what a split or a merge makes, and those pay nobody.
        let wanted = wanted.filter(|_| action.pays());
        let rate = self.fee_rate.map(per_kvb).transpose()?;
        let mut plan = Planner::new(purse, ledger, rate, coin.or(wanted)).plan(time, action)?;
        let tx = &plan.funded.psbt.unsigned_tx;
        // An amendment's first input is that of its item.
        let named = match action.is_amendment() {
            true => spends(tx).find(|from| purse.own_key(from).is_some()),
            false => purse.coin_to_name(tx, wanted),
        };
        // Copies number their items differently, so the id does not tell which item was meant.
        let amended = PreviewKey::binding_of(key).filter(|_| action.is_amendment());
        if amended.is_some_and(|binding| {
            (Some(binding.coin), binding.amended) != (named, purse.hash_amended(action))
        }) {
            return Err(Error::Changed("that item is not as it was in the preview".into()));
        }
        purse.tag_plan(&mut plan, key, coin)?;
        Ok(Funding { fee: plan.funded.fee, coin: named, order: plan })
    }

    /// Makes its key give item `id` from now on.
    pub(crate) fn bind_key(&self, wallet: &mut Wallet, id: u64) -> u64 {
        let (key, action) = (self.key.as_deref(), &self.action.tidied());
        let request = wallet.request_under(key, (action, self.fee_rate), (action, None));
        wallet.remember(key, &request, id);
        id
    }
}

impl Wallet {
    /// Funds a preview that will give out a new key. `fund` is told which coin to include, if any.
    pub(crate) fn fund_for_new_key<T>(
        &mut self,
        subject: &impl Serialize,
        fund: impl Fn(&Self, Option<OutPoint>) -> Result<Funding<T>>,
    ) -> Result<Funding<T>> {
        let usual = fund(self, None)?;
        let with = |coin| fund(self, Some(coin)).ok().filter(|other| other.coin == Some(coin));
        let spare =
            || with(self.purse().spare_coin(usual.coin?)?).filter(|other| other.fee == usual.fee);
        let chosen =
            self.purse().coins_of_ended_orders(subject).into_iter().find_map(with).or_else(spare);
        let chosen = chosen.unwrap_or(usual);
        chosen.coin.into_iter().for_each(|coin| self.requests.named.note(coin));
        Ok(chosen)
    }

    /// Funds an order whose key names no coin, or that has no key. It spends one of those coins if it can.
    pub(crate) fn fund_anew<T>(
        &self,
        subject: &impl Serialize,
        fund: impl Fn(&Self, Option<OutPoint>) -> Result<Funding<T>>,
    ) -> Result<Funding<T>> {
        let with = |coin| fund(self, Some(coin)).ok().filter(|other| other.coin == Some(coin));
        self.purse()
            .coins_of_ended_orders(subject)
            .into_iter()
            .find_map(with)
            .map_or_else(|| fund(self, None), Ok)
    }

    /// The first of those that a swap on `side` can spend. An order whose key names no coin begins there.
    pub fn coin_of_ended_order(&self, side: Side, subject: &impl Serialize) -> Option<OutPoint> {
        let purse = self.purse();
        let suits = |coin: &OutPoint| {
            purse.can_swap(coin) && (side == Side::Sell || purse.is_base_coin(coin))
        };
        purse.coins_of_ended_orders(subject).into_iter().find(suits)
    }
}
