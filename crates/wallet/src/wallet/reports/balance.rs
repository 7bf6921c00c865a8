//! What the wallet holds, and what of it can be spent.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use kestrel_search::Subject;

use crate::api::{
    Balance, CoinBalance, Output, OutputState, Outputs, TokenBalance, Uncounted, Units, Unswept,
};
use crate::base::{Asset, Ledger, ProviderKey, Result};
use crate::facts::sum;
use crate::plans::{Line, Spendable};
use crate::wallet::Wallet;

impl Uncounted {
    /// What the totals leave out, in words.
    pub(crate) fn caveat(&self) -> Option<String> {
        (self.tokens.0 + self.coin.0 > 0).then(|| {
            format!(
                "Not counted: {} and {} on addresses outside the wallet's range, until they are moved in.",
                self.tokens.named(Asset::TOKEN),
                self.coin.named(Asset::COIN)
            )
        })
    }
}

impl Wallet {
    /// The providers that the base-coin total waits for, if it is for an older block.
    pub fn awaited_providers(&self) -> &[ProviderKey] {
        self.search.hindmost()
    }

    /// The providers whose word a total of base coin at this height lacks.
    pub fn unheard_providers(&self, height: u32) -> BTreeSet<ProviderKey> {
        self.search.unheard_providers(height, self.older().map(|(_, findings)| findings))
    }

    pub fn balance(&mut self, ledger: &dyn Ledger) -> Result<Balance> {
        self.follow(ledger);
        let coverage = self.facts().current(ledger)?;
        let block = ledger.block();
        let (sure, why_no_total) = self.facts().last_sure_block(ledger)?;
        let (searched, unknown) = self.facts().last_found_block(ledger)?;
        let (coins, waiting) = (self.purse().coins(), [Line::Waiting, Line::Contested]);
        // With no total to be held to, the lines give what an order can use.
        let later = self.facts().gains_above(if unknown.is_none() {
            searched.height
        } else {
            coverage.seen
        });
        let lines = coins.coin();
        let later = |line| {
            let outputs = coins.outputs().iter().filter(|(_, its)| *its == line).map(|it| it.0);
            let plain = outputs.filter(|it| it.tokens == 0 && it.key.branch.is_coin());
            sum(plain.filter(|it| later.contains(&it.outpoint.txid)).map(|it| it.value)).0
        };
        let (later, later_contested) = (later(Line::Spendable), later(Line::Contested));
        let free = [Line::Spendable, Line::Contested];
        // While the search may have missed older blocks, only the wallet's own transactions are pending.
        let (found_at, found) = match unknown {
            None => (searched, self.facts().coin_at(searched.height)),
            Some(_) => {
                (block, Units(self.facts().coin_at(block.height).0 + self.facts().moved_unseen()))
            }
        };
        let total = || if sure == found_at { found } else { self.facts().coin_at(sure.height) };
        let offered = coins.outputs().iter().filter(|(lot, line)| {
            let mined = self.graph.coins.get(&lot.outpoint);
            *line == Line::Offered && mined.is_none_or(|coin| self.facts().counts_coin(coin))
        });
        let offer_reserves = sum(offered.map(|(lot, _)| self.network.reserve_in(lot.value)));
        let coin = CoinBalance {
            block: sure,
            total: why_no_total.is_none().then(total),
            unknown: why_no_total,
            found,
            found_at: Some(found_at),
            pending: Units(lines.all().0 - found.0),
            spendable: Units(lines.of(&[Line::Spendable]).0 - later),
            swappable: Units(lines.of(&free).0 - later - later_contested),
            waiting: Units(lines.of(&waiting).0 + later),
            with_tokens: lines.of(&[Line::WithTokens]),
            maturing: lines.of(&[Line::Maturing]),
            unheard_providers: self.unheard_providers(sure.height).len() as u32,
        };
        let facts = self.facts();
        let (lines, total) = (coins.tokens(), facts.tokens_on(|it| facts.counts(it)));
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
                .purse()
                .swap_funds_among(&coins, ledger)?
                .tokens
                .iter()
                .map(|output| output.tokens)),
        };
        let (outside_ring, counted_from) =
            (self.facts().outside_ring().count() as u32, self.network.genesis_height);
        let uncounted = self.facts().uncounted();
        let not_counted = uncounted.caveat();
        let deposits = (self.keys.deposit_count() > 0).then(|| Unswept {
            tokens: facts.tokens_on(|it| facts.is_on_deposit_key(it)),
            coin: coin.total.map(|_| facts.coin_on(|key| key.branch.is_deposit(), sure.height)),
            sweeping: self.purse().sweeping(),
        });
        Ok(Balance {
            // Only the node knows the providers' names.
            waiting_for: Vec::new(),
            unheard: Vec::new(),
            block,
            certified: ledger.certified(),
            tokens,
            coin,
            offer_reserves,
            outside_ring,
            uncounted,
            deposits,
            counted_from,
            not_counted,
        })
    }

    /// What the wallet will hold once its unconfirmed transactions are mined: those with tokens
    /// first, and the largest first. What was mined after the last sure block counts as unconfirmed.
    pub fn outputs(&mut self, ledger: &dyn Ledger) -> Result<Outputs> {
        self.follow(ledger);
        self.facts().check_ready(ledger)?;
        let (coins, (block, incomplete)) =
            (self.purse().coins(), self.facts().last_sure_block(ledger)?);
        let is_mined = |at| self.graph.coins.get(&at).is_some_and(|it| it.height <= block.height);
        let describe = |&(output, line): &(Spendable, Line)| Output {
            outpoint: output.outpoint,
            address: self.facts().address_of(output.key),
            label: self
                .report()
                .label_of_deposit(&self.keys.script(output.key), output.outpoint.txid),
            tokens: output.tokens.into(),
            coin: output.value.into(),
            confirmed: is_mined(output.outpoint),
            state: match line {
                _ if output.is_stranded() => OutputState::Stranded,
                Line::Spendable => OutputState::Spendable,
                Line::Contested => OutputState::Swappable,
                Line::Offered => OutputState::Offered,
                Line::Maturing => OutputState::Maturing,
                Line::Waiting | Line::Detached | Line::Pruned | Line::WithTokens => {
                    OutputState::Waiting
                }
            },
        };
        let mut outputs: Vec<_> = coins.outputs().iter().map(describe).collect();
        outputs.sort_by_key(|output| Reverse((output.tokens, output.coin)));
        Ok(Outputs { block, outputs, incomplete })
    }
}
