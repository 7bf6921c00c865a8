//! Whether a saved order still does what its owner agreed to. New blocks, deposits and fee estimates
//! change nothing of that, so a signer may take days.

use std::collections::BTreeSet;

use bitcoin::{Transaction, Txid};
use serde::{Deserialize, Serialize};

use crate::base::{Error, Ledger, Result, spends, utc};
use crate::intents::Action;
use crate::plans::{Line, Prepared, Purse, Series, recovered_by};

/// What a transaction was meant to replace, and the doubtful ones that it was meant to rest on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Footing {
    evicted: BTreeSet<Txid>,
    doubts: BTreeSet<Txid>,
}

impl Footing {
    pub fn of(purse: &Purse, tx: &Transaction) -> Self {
        Self {
            evicted: purse.graph.evicted_by(spends(tx)),
            doubts: purse.view().doubts(spends(tx).map(|from| from.txid)),
        }
    }
}

impl Prepared {
    /// Refuses an offer whose end has passed.
    pub fn require_unexpired(&self, time: u64) -> Result<()> {
        let end = self.ending().map(|psbt| psbt.unsigned_tx.lock_time.to_consensus_u32().into());
        end.filter(|&end| end <= time).map_or(Ok(()), |end| {
            Err(Error::WrongState(format!("the offer was to end at {}", utc(end))))
        })
    }

    /// Passes a saved transaction through the gate at the present block, if its order could still be placed.
    pub(crate) fn check_again(
        &self,
        purse: &Purse,
        ledger: &dyn Ledger,
        time: u64,
    ) -> Result<Series> {
        let order = self.order();
        self.check_footing(purse, &order.action).map_err(Error::WrongState)?;
        self.require_unexpired(time)?;
        order.key_coin(purse)?;
        // An amendment's fee has only to beat what it evicts, and its footing shows that no more has come.
        match &order.action {
            Action::Take(offer) => drop(purse.draft_take(ledger, offer)?),
            Action::Bump(id) => drop(purse.version_to_bump(*id)?),
            Action::Cancel(id) => drop(purse.canceller().threat_to_cancel(*id)?),
            _ => {}
        }
        let listing = self.offer.clone().map(|offer| (offer, self.ending()));
        Series::of_saved(&purse.gate(ledger), self.plan(), listing)
    }

    fn check_footing(&self, purse: &Purse, action: &Action) -> Result<(), String> {
        let (tx, then) = (self.transaction(), &self.footing);
        let name = |txid: Txid| {
            let item = purse.graph.txs[&txid].activity;
            item.map_or(format!("transaction {txid}"), |id| format!("item {id}"))
        };
        if let Some((txid, _)) = spends(tx).find_map(|from| purse.graph.mined_spender(&from)) {
            return Err(format!("{} is mined, and has spent one of its coins", name(txid)));
        }
        let now = Footing::of(purse, tx);
        if let Some(&txid) = now.evicted.difference(&then.evicted).next() {
            return Err(format!("it would now replace a later transaction, of {}", name(txid)));
        }
        let is_dead = |from: bitcoin::OutPoint| {
            purse.graph.txs.get(&from.txid).is_some_and(|parent| parent.dead)
        };
        if spends(tx).any(is_dead) || !now.doubts.is_subset(&then.doubts) {
            return Err("it spends from a transaction that has been replaced or refused".into());
        }
        if let (Action::Reattach, Some(entry)) = (action, recovered_by(tx))
            && !purse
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
        let coins = purse.coins();
        let usable = coins.outputs().iter().filter(|(_, line)| *line <= worst);
        let mut free = BTreeSet::from_iter(usable.map(|(coin, _)| coin.outpoint));
        if let Action::Migrate | Action::SweepDeposits = action {
            let funds = purse.funds_to_migrate();
            free.extend(funds.coin.iter().chain(&funds.tokens).map(|coin| coin.outpoint));
        }
        match spends(tx).all(|from| free.contains(&from) || purse.own_key(&from).is_none()) {
            true => Ok(()),
            false => Err("one of its coins can't be spent now, and may wait for a block".into()),
        }
    }
}
