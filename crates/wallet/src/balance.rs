//! What the wallet holds, and what of it can be spent.

use bitcoin::OutPoint;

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

    pub fn balance(&mut self, ledger: &dyn Ledger) -> Result<Balance, Error> {
        let coverage = self.current(ledger)?;
        if self.may_lack_keys() {
            return Err(Error::Rescanning(self.scanned()));
        }
        let block = ledger.block();
        let searched = self.search.shared_block(ledger, coverage.seen).ok_or(Error::Unsynced)?;
        let (coins, waiting) = (Coins::of(self), [Line::Waiting, Line::Contested]);
        let (lines, unknown) = (coins.coin(), coverage.why_no_total());
        // While the total is unknown, only the wallet's own transactions are pending.
        let found = self.coin_at(if unknown.is_none() { searched.height } else { block.height });
        let coin = CoinBalance {
            block: searched,
            total: unknown.is_none().then_some(found),
            unknown,
            pending: Units(lines.all().0 - found.0),
            spendable: lines.of(&[Line::Spendable]),
            swappable: lines.of(&[Line::Spendable, Line::Contested]),
            waiting: lines.of(&waiting),
            with_tokens: lines.of(&[Line::WithTokens]),
            maturing: lines.of(&[Line::Maturing]),
            unheard_providers: self.search.unheard_providers(searched.height),
        };
        let (lines, total) = (coins.tokens(), sum(self.entries.values().map(|it| it.amount.0)));
        let tokens = TokenBalance {
            total,
            pending: Units(lines.all().0 - total.0),
            spendable: lines.of(&[Line::Spendable]),
            waiting: lines.of(&waiting),
            offered: lines.of(&[Line::Offered]),
            detached: lines.of(&[Line::Detached]),
            maturing: lines.of(&[Line::Maturing]),
            swappable: sum(self.swap_funds(ledger)?.tokens.iter().map(|output| output.tokens)),
        };
        Ok(Balance { block, tokens, coin, outside_ring: self.outside_ring().count() as u32 })
    }

    /// Whether the search has covered a coin's block, and so would have found its spending.
    pub(crate) fn counts_coin(&self, coin: &Coin) -> bool {
        self.search.covers(coin.height)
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
        let counts = |mined| mined <= height && self.search.covers(mined);
        let unspent = self.graph.coins.values().filter(|coin| counts(coin.height));
        let later = self.graph.placed_above(height).flat_map(|(_, contents)| &contents.txids);
        let spent_later = later.flat_map(|txid| self.graph.txs[txid].spends()).filter_map(|from| {
            self.own_key(&from)?;
            self.graph.txs.get(&from.txid)?.block.filter(|block| counts(block.height))?;
            Some(self.graph.output(&from)?.value.to_sat())
        });
        sum(unspent.map(|coin| coin.value).chain(spent_later))
    }
}

fn sum(amounts: impl Iterator<Item = u64>) -> Units {
    Units(amounts.map(i128::from).sum())
}
