//! What an order's idempotency key has done already, and which coin and tag it gives the order's plan.

use bitcoin::OutPoint;

use super::{Action, Order, fee_rate};
use crate::api::State;
use crate::batch::{Batch, refusal_of_failed_list};
use crate::graph::{Known, spends};
use crate::key_coin::KeyLine;
use crate::naming::Funding;
use crate::plan::{Plan, Planner};
use crate::{Destination, Error, Ledger, PreviewKey, Wallet};

impl Order {
    /// The item that its key has already made, in this copy of the wallet or another.
    pub(crate) fn item_of_key(&self, wallet: &Wallet) -> Result<Option<u64>, Error> {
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
        let Some(line) = KeyLine::for_subject(wallet, key, &action)? else { return Ok(own) };
        let is_cancellation =
            |it: &Known| !action.may_only_take_back() && wallet.only_takes_back(it);
        let elsewhere = line.items_elsewhere(is_cancellation)?.first().copied();
        if let (Action::SendMany(_), Some(id)) = (&action, elsewhere)
            && wallet.batches.of(id).is_none()
            && matches!(
                wallet.activities.get(id)?.state,
                Some(State::Conflicted | State::Cancelled)
            )
        {
            // The item would tell nothing of the payees in parts that this copy has never seen.
            return Err(refusal_of_failed_list(wallet, id));
        }
        Ok(elsewhere.or(own))
    }

    /// The list that another copy has placed with its key.
    pub(super) fn batch_elsewhere(&self, wallet: &Wallet) -> Result<Option<Batch>, Error> {
        let action = self.action.tidied();
        let Action::SendMany(payees) = &action else { return Ok(None) };
        let line = KeyLine::for_subject(wallet, self.key.as_deref(), &action)?;
        line.map_or(Ok(None), |line| line.batch_elsewhere(payees))
    }

    /// The coin that it must spend. It refuses a key that may have been used.
    pub(crate) fn key_coin(&self, wallet: &Wallet) -> Result<Option<OutPoint>, Error> {
        if let Action::SendMany(payees) = &self.action {
            // Only this refusal says which payee's address is bad.
            wallet.pack(payees)?;
        }
        let (key, line) = (self.key.as_deref(), KeyLine::of(wallet, self.key.as_deref()));
        for to in self.action.addresses() {
            let payee = match wallet.network.destination(to)? {
                Destination::Coin(script) => script,
                Destination::Tokens(owner) => owner.script().into(),
            };
            line.iter().try_for_each(|line| line.require_no_untagged_payment(&payee))?;
        }
        wallet.key_coin(key.filter(|_| !self.action.is_amendment()))
    }

    /// A plan that spends the coin of its key, and has its tag. If the key has no coin, the plan spends
    /// the `wanted` one where it can.
    pub(super) fn plan(
        &self,
        wallet: &Wallet,
        ledger: &dyn Ledger,
        time: u64,
        wanted: Option<OutPoint>,
    ) -> Result<Funding<Plan>, Error> {
        let (key, action, coin) = (self.key.as_deref(), &self.action, self.key_coin(wallet)?);
        // Another coin would change what a split or a merge makes, and those pay nobody.
        let wanted = wanted.filter(|_| action.pays());
        let rate = self.fee_rate.map(fee_rate).transpose()?;
        let mut plan = Planner::new(wallet, ledger, rate, coin.or(wanted)).plan(time, action)?;
        let tx = &plan.funded.psbt.unsigned_tx;
        // An amendment's first input is that of its item.
        let named = match action.is_amendment() {
            true => spends(tx).find(|from| wallet.own_key(from).is_some()),
            false => wallet.coin_to_name(tx, wanted),
        };
        // Copies number their items differently, so the id does not tell which item was meant.
        let amended = PreviewKey::binding_of(key).filter(|_| action.is_amendment());
        if amended.is_some_and(|binding| {
            (Some(binding.coin), binding.amended) != (named, wallet.hash_amended(action))
        }) {
            return Err(Error::Changed("that item is not as it was in the preview".into()));
        }
        wallet.tag_plan(&mut plan, key, coin)?;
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
