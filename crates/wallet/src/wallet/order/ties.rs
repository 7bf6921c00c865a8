//! What keeps a market order within its amount when it signs again after a lost race.
//!
//! A swap that has lost stays valid: a fork or an eviction can still bring it into a block. So the next
//! one spends all of the wallet's inputs of the loser, and at most one of the two is ever mined. They may
//! be for different amounts, so every later swap of the order spends the change of the one before.

use bitcoin::{OutPoint, Transaction, TxOut, Txid};
use kestrel_messages::Cause;

use crate::api::{Activity, Kind, State, Units};
use crate::base::{Error, Fee, Ledger, Result, spends};
use crate::intents::{Item, Offer};
use crate::wallet::{Deal, FeeLimit, SwapProposal, Wallet};

/// How a swap is tied to its order.
#[derive(Clone, Debug, Default)]
pub struct Ties {
    /// The order's idempotency key.
    pub key: Option<String>,
    /// The item whose swap this one takes the place of.
    pub replaces: Option<u64>,
    /// The swap whose change it must spend, unless it replaces one that does.
    pub follows: Option<Txid>,
    /// The limit order whose line it must continue. That takes the place of `follows`.
    pub order: Option<u64>,
    /// The coin at which an order begins, if that is still free and its key names none.
    pub root: Option<OutPoint>,
}

/// How the newest version of a taker's swap has fared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Providers have given no verdict.
    Awaited,
    /// It is mined, or most providers have accepted it.
    Won,
    /// Another transaction has one of its inputs, as a block shows or most providers say.
    Lost,
    /// Providers object to its fee, its ancestors or one of the wallet's own coins, the owner has cancelled it, or an earlier version is mined.
    Halted,
}

impl Wallet {
    pub fn fate(&self, id: u64) -> Result<Fate> {
        let (txid, newest) = self.reader().newest_version(id)?;
        Ok(match (self.reader().assess(self.activities.get(id)?).0, self.verdicts.cause(txid)) {
            _ if newest.block.is_some() => Fate::Won,
            (State::Conflicted, _) => Fate::Lost,
            (State::Cancelling | State::Cancelled | State::Confirmed | State::Final, _)
            | (_, Some(Cause::Policy | Cause::Taken)) => Fate::Halted,
            (_, Some(Cause::Conflict | Cause::Other)) => Fate::Lost,
            (_, None) if self.verdicts.is_accepted(txid) => Fate::Won,
            (_, None) => Fate::Awaited,
        })
    }

    /// Whether the wallet has bought an offer with `swap` and no longer expects to get it, though
    /// providers name no rival.
    pub fn has_left_open(&self, offer: &OutPoint, swap: Txid) -> bool {
        self.graph.txs.contains_key(&swap)
            && !self.reader().expects_spend_of(offer)
            && self.verdicts.cause(swap) != Some(Cause::Conflict)
    }

    /// Names all the items whose swaps an order at work would replace if they lost.
    pub fn set_racing(&mut self, items: Vec<u64>) {
        self.run.racing = items;
    }

    /// Whether one of those has lost, and has yet to be replaced.
    pub fn has_racing_loser(&self) -> bool {
        self.run.racing.iter().any(|id| self.fate(*id) == Ok(Fate::Lost))
    }

    /// Buys a standing offer for a market order, and gives the swap's item.
    pub fn take(
        &mut self,
        ledger: &dyn Ledger,
        (time, ties): (u64, &Ties),
        offer: &Offer,
        fees: FeeLimit,
    ) -> Result<u64> {
        SwapProposal::new(self, ledger, Deal::Offer(offer), ties, fees)?.sign(time)
    }

    /// The coins that a replacement of an item's swap would spend. It refuses if there can be none.
    pub fn coins_to_keep(&self, id: u64) -> Result<Vec<(OutPoint, TxOut)>> {
        let kept = self.purse().inputs_to_keep(id)?.into_iter().map(|coin| coin.outpoint);
        Ok(kept.filter_map(|coin| Some((coin, self.graph.output(&coin)?.clone()))).collect())
    }

    /// A replacement has the coin that it is tied to among the inputs that it keeps.
    pub(crate) fn tied_fee(&self, ties: &Ties, fees: FeeLimit) -> Result<Fee> {
        let purse = self.purse();
        if ties.order.is_some_and(|order| !purse.is_working(order)) {
            return Err(Error::OrderHeld("it has been stopped"));
        }
        let key_coin = match (purse.key_coin(ties.new_key())?, ties.parent()) {
            _ if let (Some(order), None) = (ties.order, ties.replaces) => {
                Some(purse.line_coin(order)?)
            }
            (_, Some(txid)) => Some(self.change_of(txid)?),
            (None, _) if ties.replaces.is_none() => ties.root.filter(|root| purse.can_swap(root)),
            (coin, _) => coin,
        };
        Ok(Fee { key_coin, ..Fee::at(self.fee_rate(fees.rate)?) })
    }

    /// An item that a block has ended stays ended, since clients have been told so.
    pub(crate) fn tied_item(&self, ties: &Ties, kind: Kind) -> Item {
        let is_open = |id: &u64| self.activities.is(*id, |item| !item.has_ended);
        ties.replaces.filter(is_open).map_or(Item::New { kind, to: None }, Item::Old)
    }

    /// The swap that was last signed in an item.
    pub fn newest_swap(&self, id: u64) -> Result<Txid> {
        Ok(self.reader().newest_version(id)?.0)
    }

    fn change_of(&self, txid: Txid) -> Result<OutPoint> {
        let mut free = self.purse().coins().for_trade().coin.into_iter().map(|coin| coin.outpoint);
        free.find(|coin| coin.txid == txid).ok_or_else(no_change)
    }

    pub fn fee_if_mined(&self, item: &Activity) -> Option<Units> {
        self.reader().fee_if_mined(item)
    }
}

impl Ties {
    /// The key to tag the swap with. A replacement keeps the tag that it has.
    pub(crate) fn new_key(&self) -> Option<&str> {
        self.key.as_deref().filter(|_| self.replaces.is_none())
    }

    fn parent(&self) -> Option<Txid> {
        self.follows.filter(|_| self.replaces.or(self.order).is_none())
    }

    /// Refuses a swap that lacks its parent's change. Funding passes over a coin that it may not use.
    pub(crate) fn check(&self, swap: &Transaction) -> Result<()> {
        let is_tied = self.parent().is_none_or(|txid| spends(swap).any(|from| from.txid == txid));
        is_tied.then_some(()).ok_or_else(no_change)
    }
}

fn no_change() -> Error {
    Error::WrongState("the change of the order's last swap can't be spent before a block".into())
}
