//! Which outputs the totals count, and at which block.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};
use kestrel_chain::BlockId;

use crate::api::{Uncounted, Units};
use crate::base::{Error, Fee, INPUT_VBYTES, Ledger, Result};
use crate::facts::Facts;
use crate::keys::KeyId;

impl Facts<'_> {
    /// Whether the balances count one of the wallet's outputs. The ledger names an entry's key before
    /// the search has found its transaction.
    pub fn counts(&self, output: &OutPoint) -> bool {
        !self.keys.has_left_ring() && self.keys.deposit_count() == 0
            || self.own_key(output).is_none_or(|it| self.keys.is_in_ring(it))
    }

    fn is_far(&self, output: &OutPoint) -> bool {
        self.keys.has_left_ring() && self.own_key(output).is_some_and(|it| self.keys.is_far(it))
    }

    pub fn is_on_deposit_key(&self, output: &OutPoint) -> bool {
        self.own_key(output).is_some_and(|it| it.branch.is_deposit())
    }

    pub fn uncounted(&self) -> Uncounted {
        let coins = self.graph.coins.iter().filter(|(_, coin)| self.keys.is_far(coin.key));
        Uncounted {
            tokens: self.tokens_on(|it| self.is_far(it)),
            coin: sum(coins.map(|(_, coin)| coin.value)),
        }
    }

    /// What the ledger holds on some of the wallet's outputs.
    pub fn tokens_on(&self, is_wanted: impl Fn(&OutPoint) -> bool) -> Units {
        sum(self.entries.iter().filter(|(at, _)| is_wanted(at)).map(|(_, entry)| entry.amount.0))
    }

    /// Whether a search has yet to find the block of some entry outside the rings.
    pub fn lacks_far_parent(&self) -> bool {
        let is_placed =
            |at: &OutPoint| self.graph.txs.get(&at.txid).is_some_and(|it| it.block.is_some());
        self.search.lost_below().is_none()
            && self.entries.keys().any(|entry| self.is_far(entry) && !is_placed(entry))
    }

    /// The outputs outside the rings that hold tokens, or coin that is worth the fee of moving it.
    pub fn outside_ring(&self) -> impl Iterator<Item = &OutPoint> {
        let has_left = self.keys.has_left_ring();
        let entries = self.entries.keys().take_while(move |_| has_left);
        let coins = self.graph.coins.iter().take_while(move |_| has_left);
        let cost = Fee::at(self.fee_estimate()).of(INPUT_VBYTES);
        let coins = coins.filter(move |(outpoint, coin)| {
            (coin.key.branch.is_coin() || self.stays_without_tokens(outpoint))
                && coin.value > cost
                && self.search_covers(coin.height)
                && !self.entries.contains_key(outpoint)
        });
        let held = entries.chain(coins.map(|(outpoint, _)| outpoint));
        held.filter(|held| self.is_far(held))
    }

    /// The block for which base coin is stated, and why some may be missing or spent even there.
    pub fn last_sure_block(&self, ledger: &dyn Ledger) -> Result<(BlockId, Option<String>)> {
        self.coin_block(ledger, self.coverage().sure)
    }

    /// The same for the newer figure, which is no total.
    pub fn last_found_block(&self, ledger: &dyn Ledger) -> Result<(BlockId, Option<String>)> {
        self.coin_block(ledger, self.coverage().found)
    }

    fn coin_block(&self, ledger: &dyn Ledger, height: u32) -> Result<(BlockId, Option<String>)> {
        let coverage = self.coverage();
        let last = if coverage.lacks_older && coverage.gap.is_none() { 0 } else { height };
        let block = self.search.shared_block(ledger, last).ok_or(Error::Unsynced)?;
        let is_begun = height >= self.network.genesis_height;
        Ok((block, coverage.why_no_total().or_else(|| (!is_begun).then(|| coverage.searching()))))
    }

    /// The transactions above `height` that bring the wallet base coin, and all that descend from
    /// them. Those blocks may also hold spends that the wallet has yet to find, so counting these
    /// as spendable could give more than it ever had.
    pub fn gains_above(&self, height: u32) -> BTreeSet<Txid> {
        let mut next = self.graph.mined_between(height, u32::MAX);
        next.retain(|txid| {
            let known = &self.graph.txs[txid];
            let value =
                |at| self.own_key(&at).and(self.graph.output(&at)).map(|it| it.value.to_sat());
            sum(known.outpoints(*txid).filter_map(value)) > sum(known.spends().filter_map(value))
        });
        let mut gains = BTreeSet::new();
        while let Some(txid) = next.pop() {
            if gains.insert(txid) {
                next.extend(self.graph.children(txid));
            }
        }
        gains
    }

    /// What those transactions add to the coins found which must be mined, since a descendant is, though
    /// the wallet has not seen their blocks.
    pub fn moved_unseen(&self) -> i128 {
        let graph = &self.graph;
        let mined = graph.mined_unseen();
        let is_spent = |at: &OutPoint| {
            graph.spenders(at).any(|(txid, it)| it.block.is_some() || mined.contains(&txid))
        };
        let made = mined.iter().flat_map(|txid| graph.txs[txid].outpoints(*txid));
        let made = made.filter(|at| self.own_key(at).is_some() && self.counts(at) && !is_spent(at));
        let spent = mined.iter().flat_map(|txid| graph.txs[txid].spends());
        let spent = spent.filter_map(|from| {
            graph.coins.get(&from).filter(|it| self.counts_coin(it) && self.counts(&from))
        });
        sum(made.filter_map(|at| Some(graph.output(&at)?.value.to_sat()))).0
            - sum(spent.map(|it| it.value)).0
    }

    /// Whether the output of one of the ledger's entries has been spent.
    pub fn is_detached(&self, outpoint: &OutPoint) -> bool {
        let at = self.entries.block().map_or(0, |block| block.height);
        let spent = self.graph.mined_spender(outpoint).and_then(|(_, known)| known.block);
        spent.is_some_and(|block| block.height <= at)
    }

    /// The confirmed base coin after the block at `height`. Later blocks are only partly known
    /// until they are searched, so their transactions are left out.
    pub fn coin_at(&self, height: u32) -> Units {
        self.coin_on(|key| self.keys.is_in_ring(key), height)
    }

    /// The same for any keys.
    pub fn coin_on(&self, is_wanted: impl Fn(KeyId) -> bool, height: u32) -> Units {
        let counts = |mined| mined <= height && self.search_covers(mined);
        let unspent =
            self.graph.coins.iter().filter(|(_, coin)| counts(coin.height) && is_wanted(coin.key));
        let later = self.graph.placed_above(height).flat_map(|(_, contents)| &contents.txids);
        let spent_later = later.flat_map(|txid| self.graph.txs[txid].spends()).filter_map(|from| {
            self.own_key(&from).filter(|&key| is_wanted(key))?;
            self.graph.txs.get(&from.txid)?.block.filter(|block| counts(block.height))?;
            Some(self.graph.output(&from)?.value.to_sat())
        });
        sum(unspent.map(|(_, coin)| coin.value).chain(spent_later))
    }
}

pub(crate) fn sum(amounts: impl Iterator<Item = u64>) -> Units {
    Units(amounts.map(i128::from).sum())
}
