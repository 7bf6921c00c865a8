//! The ancestors that a fork has taken from under a transaction: those of a deposit, or of the other
//! side's coins in a swap. The transaction is gone for good if the new chain holds a rival of one of
//! them, and only the abandoned blocks tell what they spend.
//!
//! An input names its parent by its hash, so a provider can leave ancestors out and can't invent one.
//! The branches that it names are only places to look: what ends an item is the search's proof of a rival.
//! A coinbase's rival is the coinbase of the same height.

use std::collections::BTreeSet;

use bitcoin::Txid;
use kestrel_chain::{BlockId, Tx};
use kestrel_messages::Cause;
use kestrel_messages::query::Query;
use kestrel_search::shared_height;

use crate::base::{FINAL_DEPTH, Ledger, MAX_WANTED_ANCESTORS, TRACED_FORK_BLOCKS};
use crate::facts::Known;
use crate::history::{Doubt, Reader};

/// A coinbase, and the only height at which a block can hold it (BIP34).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Reward {
    pub txid: Txid,
    pub height: u32,
}

impl Reader<'_> {
    /// The open transactions whose unknown ancestors may have been replaced: providers may lack their coins
    /// or those of what spends them, or they have stayed out of the chain for long after a fork. That
    /// includes those that the wallet no longer sends, and so gets no verdict on.
    pub fn orphans(&self) -> impl Iterator<Item = Txid> {
        let is_late = |known: &Known| {
            let fork = self.graph.forks_around(known).1.first().zip(self.search.tip());
            fork.is_some_and(|(fork, tip)| {
                tip.height >= fork.old_tip.height.saturating_add(FINAL_DEPTH)
            })
        };
        // Any other cause shows that full nodes had the coins, unless a fork has come since.
        let may_lack_coins = |txid: Txid| {
            self.verdicts.cause(txid).is_some_and(|cause| {
                cause == Cause::Other
                    || !self.graph.forks_around(&self.graph.txs[&txid]).1.is_empty()
            })
        };
        self.graph.open.iter().copied().filter(move |&txid| {
            (may_lack_coins(txid)
                || self.view().doubt(txid) == Some(Doubt::Missing)
                || is_late(&self.graph.txs[&txid]))
                && self.unknown_parents(txid).next().is_some()
        })
    }

    /// A height above which lie an orphan's abandoned ancestors, and so their rivals too. No provider
    /// has a say in it, since a liar could show a true ancestor and then keep the search off its rival.
    pub fn ancestors_floor(&self, ledger: &dyn Ledger, txid: Txid) -> u32 {
        let known = &self.graph.txs[&txid];
        let mut shared =
            self.graph.forks_around(known).1.iter().map(|fork| shared_height(&fork.trail, ledger));
        if let Some(height) = known.left.and_then(|_| shared.next()) {
            return height;
        }
        // What was never mined may rest on a fork that the wallet did not see.
        let item = known.activity.and_then(|id| self.activities.get(id).ok());
        let signed_at = item.map_or(u64::MAX, |item| item.filled_at.unwrap_or(item.time));
        shared.fold(height_at(ledger, signed_at).saturating_sub(TRACED_FORK_BLOCKS), u32::min)
    }

    /// The transactions that this one needs, and of which the wallet has no copy.
    pub fn unknown_parents(&self, txid: Txid) -> impl Iterator<Item = Txid> {
        let known = &self.graph.txs[&txid];
        known.needs(txid).map(|(from, _)| from.txid).filter(move |parent| {
            !self.graph.txs.contains_key(parent)
                && known.foreign.iter().all(|it| it.txid != *parent)
        })
    }

    pub fn ask_for_ancestors(&self, txid: Txid, block: BlockId) -> Query {
        let wanted = BTreeSet::from_iter(self.unknown_parents(txid));
        Query::Ancestors { wanted: wanted.into_iter().take(MAX_WANTED_ANCESTORS).collect(), block }
    }

    /// The coinbases among `shown` that an orphan descends from. Call it after [`Wallet::trace`].
    pub fn rewards_among(&self, txid: Txid, shown: &[Vec<u8>]) -> Vec<Reward> {
        let wanted = BTreeSet::from_iter(self.unknown_parents(txid));
        let shown = shown.iter().filter_map(|bytes| Tx::parse(bytes));
        let rewards = shown.filter(|tx| tx.is_coinbase() && wanted.contains(&tx.txid()));
        let reward = |tx: Tx<'_>| {
            let script = tx.to_transaction().input.swap_remove(0).script_sig;
            let height = script.instructions().next()?.ok()?.script_num()?.try_into().ok()?;
            Some(Reward { txid: tx.txid(), height })
        };
        rewards.filter_map(reward).collect()
    }
}

/// About how high the chain was at a Unix time. Headers' times are out of order by hours at most.
fn height_at(ledger: &dyn Ledger, time: u64) -> u32 {
    let (mut low, mut high) = (0, ledger.block().height);
    while low < high {
        let middle = low.midpoint(high);
        match ledger.header(middle).is_some_and(|header| u64::from(header.time) >= time) {
            true => high = middle,
            false => low = middle + 1,
        }
    }
    low
}
