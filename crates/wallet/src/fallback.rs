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
            let coins = own.flat_map(|(txid, _)| self.coins_without(txid, lot));
            wanted.extend(coins.map(|coin| vec![lot, coin]));
        }
        offer.fallbacks.iter().for_each(|it| _ = wanted.remove(&Vec::from_iter(spends(&it.tx))));
        for inputs in wanted {
            if let Ok(fallback) = self.sign_fallback(ledger, id, (inputs[0], inputs[1]), rate) {
                self.record(Record::SignedAhead { id, fallback: fallback.into() });
            }
        }
    }

    /// The coins that the wallet would have if the cancellation of `lot` lost the one for its fee:
    /// those that its ancestors spend, the change of its rivals and theirs and of all that rests on
    /// those, and the free ones.
    fn coins_without(&self, cancellation: Txid, lot: OutPoint) -> Vec<OutPoint> {
        let parents = self.graph.txs[&cancellation].spends().map(|from| from.txid);
        // The offer is lost with its own ancestors.
        let shaky = &self.unfinal_ancestry(parents) - &self.unfinal_ancestry([lot.txid]);
        let rivals = shaky.iter().chain([&cancellation]).flat_map(|&txid| {
            let spenders = self.graph.txs[&txid].spends().flat_map(|it| self.graph.spenders(&it));
            // Another spender of the offer's output ends the offer too.
            spenders.filter(move |it| it.0 != txid && it.1.input_of(&lot).is_none()).map(|it| it.0)
        });
        let rivals = self.with_descendants(rivals);
        if shaky.is_empty() && rivals.is_empty() {
            return Vec::new();
        }
        let free = self.funds().coin.into_iter().map(|it| it.outpoint);
        let mut groups = vec![Vec::from_iter(free.filter(|it| it.txid != cancellation))];
        groups.extend(shaky.iter().map(|txid| self.graph.txs[txid].spends().collect()));
        groups.extend(rivals.iter().map(|txid| self.graph.txs[txid].outpoints(*txid).collect()));
        let largest = |mut coins: Vec<OutPoint>| {
            coins.retain(|it| self.own_key(it).is_some() && !self.may_hold_tokens(it));
            coins.sort_by_key(|it| Reverse(self.graph.output(it).map(|output| output.value)));
            coins.into_iter().take(FALLBACK_COINS)
        };
        groups.into_iter().flat_map(largest).collect()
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
