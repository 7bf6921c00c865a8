//! Which coin a new preview's key names. Any input of the order would be [safe](crate::plans::key_coin) for
//! that order. The choice decides how the key bears on other orders.

use bitcoin::{OutPoint, Transaction};
use serde::Serialize;

use crate::base::REMEMBERED_PREVIEWS;
use crate::intents::Activity;
use crate::plans::{Purse, Spendable};

/// One way to fund a previewed order.
pub(crate) struct Funding<T> {
    pub order: T,
    pub fee: u64,
    /// What [`Purse::coin_to_name`] gives for it.
    pub coin: Option<OutPoint>,
}

impl Purse<'_> {
    /// The free coins of cancelled or conflicted orders, and of refused children. Those that keys name come first, those for `subject`
    /// before others, and then the newest. A fork or another copy could still carry such an order out. The owner may now
    /// be ordering it anew, so the new order spends that coin if it gives that asset, and at most one of the two is mined.
    pub fn coins_of_ended_orders(&self, subject: &impl Serialize) -> Vec<OutPoint> {
        let (funds, subject) = (self.coins().for_trade(), self.hash_subject(subject));
        let is_spurned = |it: &Activity| it.txs.iter().any(|it| self.view().is_spurned(it.0));
        let named = funds.coin.iter().chain(&funds.tokens).filter_map(|output| {
            let coin = output.outpoint;
            let keyed =
                self.requests.last_on_coin(&coin).map(|(it, id)| (Some(it.subject == subject), id));
            // No key names the coin of a market order's later swap, or of an order with a bare key or none.
            let unkeyed = self.graph.spenders(&coin).filter_map(|(_, known)| {
                let may_return =
                    known.made.is_some() && !known.spends().any(|from| self.is_gone_for_good(from));
                Some((None, known.activity.filter(|_| may_return)?))
            });
            let ended = keyed.into_iter().chain(unkeyed).filter(|&(is_same, id)| {
                self.activities.is(id, |it| it.has_ended || is_spurned(it))
                    && may_name(output, is_same == Some(true))
            });
            ended.max().map(|(is_same, id)| (is_same, id, coin))
        });
        let mut named = Vec::from_iter(named);
        named.sort_unstable();
        named.into_iter().rev().take(REMEMBERED_PREVIEWS).map(|(.., coin)| coin).collect()
    }

    /// A coin to take the place of one that another preview has named, so that both orders can be placed.
    pub fn spare_coin(&self, usual: OutPoint) -> Option<OutPoint> {
        let named = &self.requests.named;
        let coins = named.recency(usual).map(|_| self.funds().coin)?;
        let least = coins.iter().find(|coin| coin.outpoint == usual)?.value;
        let free = coins.iter().filter(|coin| may_name(coin, false));
        let fit = free.filter(|coin| coin.confirmed && coin.value >= least);
        fit.min_by_key(|coin| (named.recency(coin.outpoint), coin.value)).map(|coin| coin.outpoint)
    }

    /// The input of a new order that its key should name, which is the `wanted` one if it has that. An
    /// unconfirmed input goes next, so that a cancellation of its parent ends the key with the order.
    pub fn coin_to_name(&self, tx: &Transaction, wanted: Option<OutPoint>) -> Option<OutPoint> {
        let inputs = tx.input.iter().filter(|input| self.can_tag(input));
        inputs.map(|input| input.previous_output).max_by_key(|coin| {
            let is_unconfirmed = self.graph.open.contains(&coin.txid);
            let value = self.graph.output(coin).map(|output| output.value);
            (Some(*coin) == wanted, is_unconfirmed, self.is_base_coin(coin), value)
        })
    }
}

/// Only the same order anew is worth a coin that is promised elsewhere.
fn may_name(coin: &Spendable, despite_promise: bool) -> bool {
    !coin.may_be_spent && (despite_promise || !coin.is_promised)
}
