//! What the wallet holds, and what of it can be spent.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};
use kestrel_chain::BlockId;
use kestrel_search::Subject;

use crate::api::{Balance, CoinBalance, TokenBalance, Units};
use crate::coins::{Coins, Line};
use crate::coverage::Coverage;
use crate::graph::Coin;
use crate::{Error, Ledger, Wallet};

impl Wallet {
    /// Refuses unless the node is synced and the wallet has followed it.
    fn current(&mut self, ledger: &dyn Ledger) -> Result<Coverage, Error> {
        self.follow(ledger);
        let is_current = ledger.is_synced() && self.entries.block() == Some(ledger.block());
        is_current.then(|| self.coverage()).ok_or(Error::Unsynced)
    }

    /// Also refuses while the search is so far behind that the wallet's coins may have been spent.
    pub(crate) fn ready(&mut self, ledger: &dyn Ledger) -> Result<(), Error> {
        if self.current(ledger)?.is_far_behind() {
            return Err(Error::Rescanning(self.scanned()));
        }
        Ok(())
    }

    /// The block for which base coin is stated, and why some may be missing or spent even there.
    pub(crate) fn last_whole_block(
        &self,
        ledger: &dyn Ledger,
    ) -> Result<(BlockId, Option<String>), Error> {
        let coverage = self.coverage();
        let whole = if coverage.lacks_older && coverage.gap.is_none() { 0 } else { coverage.whole };
        let block = self.search.shared_block(ledger, whole).ok_or(Error::Unsynced)?;
        let is_begun = coverage.whole >= self.network.genesis_height;
        Ok((block, coverage.why_no_total().or_else(|| (!is_begun).then(|| coverage.searching()))))
    }

    /// The providers that the base-coin total waits for, if it is for an older block.
    pub fn awaited_providers(&self) -> &[crate::ProviderKey] {
        self.search.hindmost()
    }

    pub fn balance(&mut self, ledger: &dyn Ledger) -> Result<Balance, Error> {
        let coverage = self.current(ledger)?;
        let block = ledger.block();
        let (searched, unknown) = self.last_whole_block(ledger)?;
        let (coins, waiting) = (Coins::of(self), [Line::Waiting, Line::Contested]);
        // With no total to be held to, the lines give what an order can use.
        let later =
            self.gains_above(if unknown.is_none() { searched.height } else { coverage.seen });
        let lines = coins.coin();
        let later = |line| {
            let outputs = coins.outputs().iter().filter(|(_, its)| *its == line).map(|it| it.0);
            let plain = outputs.filter(|it| it.tokens == 0 && it.key.branch.is_coin());
            sum(plain.filter(|it| later.contains(&it.outpoint.txid)).map(|it| it.value)).0
        };
        let (later, later_contested) = (later(Line::Spendable), later(Line::Contested));
        let free = [Line::Spendable, Line::Contested];
        // While the total is unknown, only the wallet's own transactions are pending.
        let found = match unknown {
            None => self.coin_at(searched.height),
            Some(_) => Units(self.coin_at(block.height).0 + self.moved_unseen()),
        };
        let offered = coins.outputs().iter().filter(|(lot, line)| {
            let mined = self.graph.coins.get(&lot.outpoint);
            *line == Line::Offered && mined.is_none_or(|coin| self.counts_coin(coin))
        });
        let offer_reserves = sum(offered.map(|(lot, _)| self.network.reserve_in(lot.value)));
        let older = self.older().map(|(_, findings)| findings);
        let coin = CoinBalance {
            block: searched,
            total: unknown.is_none().then_some(found),
            unknown,
            pending: Units(lines.all().0 - found.0),
            spendable: Units(lines.of(&[Line::Spendable]).0 - later),
            swappable: Units(lines.of(&free).0 - later - later_contested),
            waiting: Units(lines.of(&waiting).0 + later),
            with_tokens: lines.of(&[Line::WithTokens]),
            maturing: lines.of(&[Line::Maturing]),
            unheard_providers: self.search.unheard_providers(searched.height, older),
        };
        let counted = self.entries.iter().filter(|(outpoint, _)| self.counts(outpoint));
        let (lines, total) = (coins.tokens(), sum(counted.map(|(_, entry)| entry.amount.0)));
        let tokens = TokenBalance {
            total,
            pending: Units(lines.all().0 - total.0),
            spendable: lines.of(&[Line::Spendable]),
            waiting: lines.of(&waiting),
            offered: lines.of(&[Line::Offered]),
            detached: lines.of(&[Line::Detached]),
            maturing: lines.of(&[Line::Maturing]),
            pruned: lines.of(&[Line::Pruned]),
            swappable: sum(self
                .swap_funds_among(&coins, ledger)?
                .tokens
                .iter()
                .map(|output| output.tokens)),
        };
        let (outside_ring, counted_from) =
            (self.outside_ring().count() as u32, self.network.genesis_height);
        let uncounted = self.uncounted();
        let not_counted = uncounted.caveat();
        Ok(Balance {
            // Only the node knows the providers' names.
            waiting_for: Vec::new(),
            block,
            certified: ledger.certified(),
            tokens,
            coin,
            offer_reserves,
            outside_ring,
            uncounted,
            counted_from,
            not_counted,
        })
    }

    /// The transactions above `height` that bring the wallet base coin, and all that descend from
    /// them. Those blocks may also hold spends that the wallet has yet to find, so counting these
    /// as spendable could give more than it ever had.
    fn gains_above(&self, height: u32) -> BTreeSet<Txid> {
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
    fn moved_unseen(&self) -> i128 {
        let graph = &self.graph;
        let mined = graph.mined_unseen();
        let is_spent = |at: &OutPoint| {
            graph.spenders(at).any(|(txid, it)| it.block.is_some() || mined.contains(&txid))
        };
        let made = mined.iter().flat_map(|txid| graph.txs[txid].outpoints(*txid));
        let made = made.filter(|at| self.own_key(at).is_some() && !is_spent(at));
        let spent = mined.iter().flat_map(|txid| graph.txs[txid].spends());
        let spent =
            spent.filter_map(|from| graph.coins.get(&from).filter(|it| self.counts_coin(it)));
        sum(made.filter_map(|at| Some(graph.output(&at)?.value.to_sat()))).0
            - sum(spent.map(|it| it.value)).0
    }

    /// Whether the search has covered a coin's block, and so would have found its spending.
    pub(crate) fn counts_coin(&self, coin: &Coin) -> bool {
        self.search_covers(coin.height)
    }

    /// Whether the output of one of the ledger's entries has been spent.
    pub(crate) fn is_detached(&self, outpoint: &OutPoint) -> bool {
        let at = self.entries.block().map_or(0, |block| block.height);
        let spent = self.graph.mined_spender(outpoint).and_then(|(_, known)| known.block);
        spent.is_some_and(|block| block.height <= at)
    }

    /// The confirmed base coin after the block at `height`. Later blocks are only partly known
    /// until they are searched, so their transactions are left out.
    fn coin_at(&self, height: u32) -> Units {
        let counts = |mined| mined <= height && self.search_covers(mined);
        let unspent =
            self.graph.coins.iter().filter(|(at, coin)| counts(coin.height) && self.counts(at));
        let later = self.graph.placed_above(height).flat_map(|(_, contents)| &contents.txids);
        let spent_later = later.flat_map(|txid| self.graph.txs[txid].spends()).filter_map(|from| {
            self.own_key(&from).filter(|_| self.counts(&from))?;
            self.graph.txs.get(&from.txid)?.block.filter(|block| counts(block.height))?;
            Some(self.graph.output(&from)?.value.to_sat())
        });
        sum(unspent.map(|(_, coin)| coin.value).chain(spent_later))
    }
}

fn sum(amounts: impl Iterator<Item = u64>) -> Units {
    Units(amounts.map(i128::from).sum())
}
