//! Whether a saved order still does what its owner agreed to. New blocks, deposits and fee estimates
//! change nothing of that, so a signer may take days.

use std::collections::BTreeSet;

use bitcoin::{Transaction, Txid};
use serde::{Deserialize, Serialize};

use super::Prepared;
use crate::coins::{Coins, Line};
use crate::graph::spends;
use crate::order::series::Series;
use crate::recovery::recovered_by;
use crate::{Action, Error, Ledger, Wallet, utc};

/// What a transaction was meant to replace, and the doubtful ones that it was meant to rest on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Footing {
    evicted: BTreeSet<Txid>,
    doubts: BTreeSet<Txid>,
}

impl Prepared {
    /// Refuses an offer whose end has passed.
    pub(super) fn require_unexpired(&self, time: u64) -> Result<(), Error> {
        let end = self.ending().map(|psbt| psbt.unsigned_tx.lock_time.to_consensus_u32().into());
        end.filter(|&end| end <= time).map_or(Ok(()), |end| {
            Err(Error::WrongState(format!("the offer was to end at {}", utc(end))))
        })
    }
}

impl Wallet {
    pub(super) fn footing(&self, tx: &Transaction) -> Footing {
        Footing {
            evicted: self.graph.evicted_by(spends(tx)),
            doubts: self.view().doubts(spends(tx).map(|from| from.txid)),
        }
    }

    /// Passes a saved transaction through the gate at the present block, if its order could still be placed.
    pub(crate) fn check_again(
        &self,
        ledger: &dyn Ledger,
        time: u64,
        prepared: &Prepared,
    ) -> Result<Series, Error> {
        let order = prepared.order();
        self.check_footing(prepared, &order.action).map_err(Error::WrongState)?;
        prepared.require_unexpired(time)?;
        self.coin_of_order(&order.action, order.key.as_deref())?;
        // An amendment's fee has only to beat what it evicts, and its footing shows that no more has come.
        match &order.action {
            Action::Take(offer) => drop(self.draft_take(ledger, offer)?),
            Action::Bump(id) => drop(self.version_to_bump(*id)?),
            Action::Cancel(id) => drop(self.threat_to_cancel(*id)?),
            _ => {}
        }
        let listing = prepared.offer.clone().map(|offer| (offer, prepared.ending()));
        Series::of_saved(self, ledger, prepared.plan(), listing)
    }

    fn check_footing(&self, prepared: &Prepared, action: &Action) -> Result<(), String> {
        let (tx, then) = (prepared.transaction(), &prepared.footing);
        let name = |txid: Txid| {
            let item = self.graph.txs[&txid].activity;
            item.map_or(format!("transaction {txid}"), |id| format!("item {id}"))
        };
        if let Some((txid, _)) = spends(tx).find_map(|from| self.graph.mined_spender(&from)) {
            return Err(format!("{} is mined, and has spent one of its coins", name(txid)));
        }
        let now = self.footing(tx);
        if let Some(&txid) = now.evicted.difference(&then.evicted).next() {
            return Err(format!("it would now replace a later transaction, of {}", name(txid)));
        }
        let is_dead = |from: bitcoin::OutPoint| {
            self.graph.txs.get(&from.txid).is_some_and(|parent| parent.dead)
        };
        if spends(tx).any(is_dead) || !now.doubts.is_subset(&then.doubts) {
            return Err("it spends from a transaction that has been replaced or refused".into());
        }
        if let (Action::Reattach, Some(entry)) = (action, recovered_by(tx))
            && !self
                .unrecovered()
                .any(|(_, input, proof)| (input, &proof.spender) == (entry.0, &entry.1))
        {
            return Err("another transaction recovers those tokens".into());
        }
        let worst = match action {
            Action::Cancel(_) | Action::Bump(_) => return Ok(()),
            _ if action.is_trade() => Line::Contested,
            _ => Line::Spendable,
        };
        let coins = Coins::of(self);
        let usable = coins.outputs().iter().filter(|(_, line)| *line <= worst);
        let mut free = BTreeSet::from_iter(usable.map(|(coin, _)| coin.outpoint));
        if let Action::Migrate = action {
            let funds = self.funds_to_migrate();
            free.extend(funds.coin.iter().chain(&funds.tokens).map(|coin| coin.outpoint));
        }
        match spends(tx).all(|from| free.contains(&from) || self.own_key(&from).is_none()) {
            true => Ok(()),
            false => Err("one of its coins can't be spent now, and may wait for a block".into()),
        }
    }
}
