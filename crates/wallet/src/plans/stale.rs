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

impl Footing {
    pub fn of(wallet: &Wallet, tx: &Transaction) -> Self {
        Self {
            evicted: wallet.graph.evicted_by(spends(tx)),
            doubts: wallet.view().doubts(spends(tx).map(|from| from.txid)),
        }
    }
}

impl Prepared {
    /// Refuses an offer whose end has passed.
    pub(super) fn require_unexpired(&self, time: u64) -> Result<(), Error> {
        let end = self.ending().map(|psbt| psbt.unsigned_tx.lock_time.to_consensus_u32().into());
        end.filter(|&end| end <= time).map_or(Ok(()), |end| {
            Err(Error::WrongState(format!("the offer was to end at {}", utc(end))))
        })
    }

    /// Passes a saved transaction through the gate at the present block, if its order could still be placed.
    pub(crate) fn check_again(
        &self,
        wallet: &Wallet,
        ledger: &dyn Ledger,
        time: u64,
    ) -> Result<Series, Error> {
        let order = self.order();
        self.check_footing(wallet, &order.action).map_err(Error::WrongState)?;
        self.require_unexpired(time)?;
        order.key_coin(wallet)?;
        // An amendment's fee has only to beat what it evicts, and its footing shows that no more has come.
        match &order.action {
            Action::Take(offer) => drop(wallet.draft_take(ledger, offer)?),
            Action::Bump(id) => drop(wallet.version_to_bump(*id)?),
            Action::Cancel(id) => drop(wallet.threat_to_cancel(*id)?),
            _ => {}
        }
        let listing = self.offer.clone().map(|offer| (offer, self.ending()));
        Series::of_saved(wallet, ledger, self.plan(), listing)
    }

    fn check_footing(&self, wallet: &Wallet, action: &Action) -> Result<(), String> {
        let (tx, then) = (self.transaction(), &self.footing);
        let name = |txid: Txid| {
            let item = wallet.graph.txs[&txid].activity;
            item.map_or(format!("transaction {txid}"), |id| format!("item {id}"))
        };
        if let Some((txid, _)) = spends(tx).find_map(|from| wallet.graph.mined_spender(&from)) {
            return Err(format!("{} is mined, and has spent one of its coins", name(txid)));
        }
        let now = Footing::of(wallet, tx);
        if let Some(&txid) = now.evicted.difference(&then.evicted).next() {
            return Err(format!("it would now replace a later transaction, of {}", name(txid)));
        }
        let is_dead = |from: bitcoin::OutPoint| {
            wallet.graph.txs.get(&from.txid).is_some_and(|parent| parent.dead)
        };
        if spends(tx).any(is_dead) || !now.doubts.is_subset(&then.doubts) {
            return Err("it spends from a transaction that has been replaced or refused".into());
        }
        if let (Action::Reattach, Some(entry)) = (action, recovered_by(tx))
            && !wallet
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
        let coins = Coins::of(wallet);
        let usable = coins.outputs().iter().filter(|(_, line)| *line <= worst);
        let mut free = BTreeSet::from_iter(usable.map(|(coin, _)| coin.outpoint));
        if let Action::Migrate = action {
            let funds = wallet.funds_to_migrate();
            free.extend(funds.coin.iter().chain(&funds.tokens).map(|coin| coin.outpoint));
        }
        match spends(tx).all(|from| free.contains(&from) || wallet.own_key(&from).is_none()) {
            true => Ok(()),
            false => Err("one of its coins can't be spent now, and may wait for a block".into()),
        }
    }
}
