//! Cancellations that are signed ahead, for a wallet that is locked when it needs one.
//!
//! An offer's cancellation is lost if a race or a fork takes the coin for its fee. So unless that
//! coin is final and has no other spender, the wallet signs one more for each coin that it would have
//! then. It keeps them to itself, and they tie up nothing until one is needed.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bitcoin::{OutPoint, Transaction, Txid};
use serde::{Deserialize, Serialize};

use crate::activity::Role;
use crate::coins::Coins;
use crate::draft::Fee;
use crate::graph::{Made, Moved, spends};
use crate::limits::FALLBACK_COINS;
use crate::order::Item;
use crate::plan::Plan;
use crate::record::Record;
use crate::{Error, Ledger, Wallet};

/// It spends an offer's output, and then one coin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fallback {
    tx: Transaction,
    made: Made,
    moved: Moved,
}

impl Wallet {
    /// Signs the fallbacks that an offer's cancellations lack, as far as the coins are large enough.
    pub(crate) fn sign_fallbacks(&mut self, ledger: &dyn Ledger, id: u64, rate: u64) {
        let Ok(offer) = self.activities.get(id) else { return };
        let mut wanted = BTreeSet::new();
        for lot in self.threats(offer).into_iter().filter_map(|threat| threat.lot) {
            let own = self.graph.spenders(&lot).filter(|(_, it)| it.made.is_some() && !it.dead);
            let own: Vec<_> = own.map(|(txid, _)| txid).collect();
            let mut coins: Vec<_> =
                own.iter().flat_map(|it| self.coins_without(*it, lot)).collect();
            if own.is_empty() && self.is_called_off(offer) {
                // No coin could pay for a cancellation yet, but one that is waiting may later. So may
                // the change of any unmined transaction, however unlikely that is to be mined.
                coins = self.free_coins(|_| true);
                for (txid, known) in self.graph.pending() {
                    coins.extend(self.largest_coins(known.outpoints(txid)));
                }
                // A cancellation that replaces the opening frees its fee's coin if the opening wins.
                for (_, known) in self.versions(offer, Role::Cancel) {
                    coins.extend(self.largest_coins(known.spends()));
                }
            }
            wanted.extend(coins.into_iter().map(|coin| vec![lot, coin]));
        }
        offer.fallbacks.iter().for_each(|it| _ = wanted.remove(&Vec::from_iter(spends(&it.tx))));
        for inputs in wanted {
            if let Ok(fallback) = self.sign_fallback(ledger, id, (inputs[0], inputs[1]), rate) {
                self.record(Record::SignedAhead { id, fallback: fallback.into() });
            }
        }
    }

    /// The coins that the wallet would have if the cancellation of `lot` lost the one for its fee.
    /// The same fork may undo the free coins, unless one of them is final.
    fn coins_without(&self, cancellation: Txid, lot: OutPoint) -> Vec<OutPoint> {
        let mut coins = self.coins_in_place_of([cancellation], lot);
        let shaky = self.shaky([cancellation], lot);
        let has_rival = |from: OutPoint| {
            self.graph.spenders(&from).any(|(_, other)| other.input_of(&lot).is_none())
        };
        if shaky.iter().any(|it| *it != cancellation)
            || self.graph.txs[&cancellation].spends().any(has_rival)
        {
            let free = self.free_coins(|it| it.txid != cancellation);
            let is_safe = |it: &OutPoint| {
                self.is_final(&self.graph.txs[&it.txid]) && self.graph.spenders(it).next().is_none()
            };
            if !free.iter().any(is_safe) {
                coins.extend(self.coins_in_place_of(free.iter().map(|it| it.txid), lot));
            }
            coins.extend(free);
        }
        coins
    }

    /// Those of `txids` and their ancestors that can be lost while the offer on `lot` stands.
    fn shaky(&self, txids: impl IntoIterator<Item = Txid>, lot: OutPoint) -> BTreeSet<Txid> {
        &self.unfinal_ancestry(txids) - &self.unfinal_ancestry([lot.txid])
    }

    /// What the wallet would have if one of those were lost: the coins that it spends, and the
    /// change of its rivals and of all that rests on them.
    fn coins_in_place_of(
        &self,
        txids: impl IntoIterator<Item = Txid>,
        lot: OutPoint,
    ) -> Vec<OutPoint> {
        // Another spender of the offer's output ends the offer too.
        let keeps_offer = |txid: &Txid| self.graph.txs[txid].input_of(&lot).is_none();
        let (shaky, mut coins) = (self.shaky(txids, lot), Vec::new());
        let rivals = shaky.iter().flat_map(|&txid| {
            let spenders = self.graph.txs[&txid].spends().flat_map(|it| self.graph.spenders(&it));
            spenders.map(|it| it.0).filter(move |it| *it != txid)
        });
        for txid in self.with_descendants(rivals.filter(keeps_offer)) {
            coins.extend(self.largest_coins(self.graph.txs[&txid].outpoints(txid)));
        }
        for txid in shaky.into_iter().filter(keeps_offer) {
            coins.extend(self.largest_coins(self.graph.txs[&txid].spends()));
        }
        coins
    }

    /// The few largest of the coins that are free or waiting, among those to `keep`.
    fn free_coins(&self, keep: impl Fn(&OutPoint) -> bool) -> Vec<OutPoint> {
        let free = Coins::of(self).free_soon().coin.into_iter().map(|it| it.outpoint);
        self.largest_coins(free.filter(keep))
    }

    /// The few largest of the wallet's coins among `outputs`.
    fn largest_coins(&self, outputs: impl Iterator<Item = OutPoint>) -> Vec<OutPoint> {
        let is_coin = |it: &OutPoint| self.own_key(it).is_some() && !self.may_hold_tokens(it);
        let mut coins: Vec<_> = outputs.filter(is_coin).collect();
        coins.sort_by_key(|it| Reverse(self.graph.output(it).map(|output| output.value)));
        coins.truncate(FALLBACK_COINS);
        coins
    }

    /// `txids` and all that rests on them, also where it is dead, since a fork may bring it back.
    fn with_descendants(&self, txids: impl IntoIterator<Item = Txid>) -> BTreeSet<Txid> {
        let (mut found, mut next) = (BTreeSet::new(), Vec::from_iter(txids));
        while let Some(txid) = next.pop() {
            if found.insert(txid) {
                next.extend(self.graph.children(txid));
            }
        }
        found
    }

    /// Those of `txids` and their known ancestors that are not final.
    fn unfinal_ancestry(&self, txids: impl IntoIterator<Item = Txid>) -> BTreeSet<Txid> {
        let (mut found, mut next) = (BTreeSet::new(), Vec::from_iter(txids));
        while let Some(txid) = next.pop() {
            let known = self.graph.txs.get(&txid);
            let known = known.filter(|it| !self.is_final(it) && found.insert(txid));
            next.extend(known.into_iter().flat_map(|it| it.spends()).map(|from| from.txid));
        }
        found
    }

    fn sign_fallback(
        &self,
        ledger: &dyn Ledger,
        id: u64,
        (lot, coin): (OutPoint, OutPoint),
        rate: u64,
    ) -> Result<Fallback, Error> {
        let mut draft = self.draft_withdrawal(lot);
        draft.inputs.extend(self.graph.output(&coin).map(|it| (self.input(coin), it.clone())));
        let plan =
            Plan::of(Item::Old(id), Role::Cancel, self.fund(draft, Vec::new(), Fee::at(rate))?);
        let checked = self.check_plan(ledger, &plan)?;
        let made = checked.made(plan.funded.fee, plan.funded.change);
        Ok(Fallback { tx: self.sign(ledger, &checked)?, made, moved: checked.moved })
    }

    /// Sends a fallback in place of an offer's lost cancellation. Says whether one was of use.
    pub(crate) fn fall_back(&mut self, id: u64) -> bool {
        let Ok(offer) = self.activities.get(id) else { return false };
        let unanswered = self.unanswered(offer);
        let is_of_use = |fallback: &&Fallback| {
            let [lot, coin] = [0, 1].map(|at| fallback.tx.input[at].previous_output);
            let mut spenders = self.graph.spenders(&coin).map(|(_, known)| known);
            unanswered.iter().any(|threat| threat.lot == Some(lot))
                && !self.graph.txs.contains_key(&fallback.tx.compute_txid())
                && !self.graph.txs[&coin.txid].dead
                && !self.withheld_outputs().contains(&coin)
                && self.doubts([coin.txid]).is_subset(&self.doubts([lot.txid]))
                && spenders.all(|it| it.dead || it.block.is_none() && !self.holds_inputs(it))
        };
        let Some(Fallback { tx, made, moved }) = offer.fallbacks.iter().find(is_of_use).cloned()
        else {
            return false;
        };
        self.enter(id, Role::Cancel, tx, made, moved);
        true
    }
}
