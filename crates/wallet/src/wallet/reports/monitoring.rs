//! Figures for the programs that watch over a wallet.

use std::collections::{BTreeMap, BTreeSet};

use crate::api::{KeyedOrder, Kind, Units};
use crate::base::{Ledger, Result};
use crate::facts::{Known, sum};
use crate::intents::{Activity, Role};
use crate::wallet::Wallet;

impl KeyedOrder {
    /// `later` has the keys under which a market order saves its further fills.
    pub fn of(wallet: &Wallet, key: &str, later: &[String]) -> Result<Self> {
        let keys = later.iter().map(String::as_str).chain([key]);
        let saved =
            keys.filter_map(|key| wallet.item_under(key)).chain(wallet.item_sent_under(Some(key)));
        let with_list = |id| wallet.batches.of(id).unwrap_or_default().1.into_iter().chain([id]);
        Ok(Self {
            items: wallet.items(BTreeSet::from_iter(saved.flat_map(with_list)))?,
            at_work: wallet.requests.reserved.contains_key(key),
            unsigned: wallet.waiting.under(Some(key)).map(|(number, _)| number),
        })
    }
}

impl Wallet {
    /// The most that the trades which were ordered since a Unix time can cost in fees: what is signed, and
    /// what open offers and quotes may yet pay with no further order.
    pub fn trading_fees_since(&self, time: u64) -> Units {
        let items = (1..=self.activities.last_id()).flat_map(|id| self.activities.get(id));
        let trades = items.filter(|item| {
            item.time >= time
                && (item.is_restock || matches!(item.kind, Some(Kind::Buy | Kind::Sell)))
        });
        let fees =
            trades.map(|item| self.most_fees_of(item, self.fees_of_versions(item, Role::Cancel)));

        let under_way = self.activities.unsettled.iter();
        let quotes = under_way.filter_map(|&id| {
            let item = self.activities.get(id).ok().filter(|it| it.time >= time)?;
            item.quote.or(self.postings.of_item(id))
        });
        // The quotes of the ladder share one budget.
        let budgets = quotes.filter_map(|quote| {
            let left = self.listings().fee_budget_left(self.postings.get(quote)?);
            Some((Some(quote).filter(|_| !self.postings.is_rung(quote)), left))
        });
        sum(fees.chain(BTreeMap::from_iter(budgets).into_values()))
    }

    /// What one trade can cost if nobody cancels it, whatever its age. That bounds its cancellations, so
    /// none of those may raise it.
    pub fn trading_fees_of(&self, id: u64) -> Result<Units> {
        Ok(self.most_fees_of(self.activities.get(id)?, 0).into())
    }

    fn fees_of_versions(&self, item: &Activity, role: Role) -> u64 {
        let fee =
            |known: &Known| known.made.as_ref().filter(|_| !known.dead).map_or(0, |it| it.fee);
        item.versions(&self.graph, role).map(|it| fee(it.1)).sum()
    }

    fn most_fees_of(&self, item: &Activity, cancellations: u64) -> u64 {
        let of = |role| self.fees_of_versions(item, role);
        // An offer's ending pays its whole reserve, but for the least change.
        let threats = item.threats(&self.graph).into_iter();
        let lots = threats.filter_map(|it| self.graph.output(&it.lot?));
        let ending = lots.map(|lot| lot.value.to_sat().saturating_sub(2 * self.network.dust));
        of(Role::Deal) + of(Role::Split) + cancellations.max(ending.max().unwrap_or(0))
    }

    /// Each metric's name, meaning and value. An unknown one is left out.
    pub fn gauges(
        &mut self,
        ledger: &dyn Ledger,
    ) -> Result<Vec<(&'static str, &'static str, f64)>> {
        let (balance, is_ready) = (self.balance(ledger).ok(), self.purse().permit(ledger).is_ok());
        let (quotes, coverage) = (self.items(self.quote_items())?, self.facts().coverage());
        let paused = quotes.iter().filter(|quote| quote.paused.is_some()).count();
        let (pending, customers) = (self.graph.pending(), self.keys.deposit_count());
        let refused = pending.iter().filter(|(txid, _)| self.verdicts.is_refused(*txid)).count();
        let (balance, unswept) = (balance.as_ref(), balance.as_ref().and_then(|it| it.deposits));
        let count = |count: usize| Some(Units(count as i128));
        let free = customers.saturating_sub(self.customers.next(&self.keys));
        let gauges = [
            (
                "ready",
                "1 while it is synced and has searched far enough to sign",
                count(is_ready.into()),
            ),
            ("locked", "1 while it needs its passphrase", count(self.custody.is_locked().into())),
            (
                "search_lag_blocks",
                "How far the last sure block is behind the wallet's",
                coverage.tip.and_then(|tip| count(tip.saturating_sub(coverage.sure) as usize)),
            ),
            (
                "incomplete",
                "1 while the history may lack items, and base-coin totals may be for an older block",
                count(self.reader().incomplete().is_some().into()),
            ),
            ("tokens", "The KST total", balance.map(|it| it.tokens.total)),
            (
                "spendable_tokens",
                "The KST that a payment can use",
                balance.map(|it| it.tokens.spendable),
            ),
            ("coin", "The base-coin total, in base units", balance.and_then(|it| it.coin.total)),
            (
                "spendable_coin",
                "The base units that a payment can use",
                balance.map(|it| it.coin.spendable),
            ),
            ("unswept_tokens", "The KST on deposit addresses", unswept.map(|it| it.tokens)),
            ("unswept_coin", "The base units on deposit addresses", unswept.and_then(|it| it.coin)),
            (
                "free_deposit_addresses",
                "Deposit indexes above all that have been used",
                count(free as usize).filter(|_| customers > 0),
            ),
            (
                "serving_quotes",
                "Live quotes that takers can trade with",
                count(quotes.len() - paused),
            ),
            ("paused_quotes", "Live quotes that they can't", count(paused)),
            (
                "open_offers",
                "Standing offers that buyers can take",
                count(self.open_offers().len()).filter(|_| balance.is_some()),
            ),
            (
                "unmined_transactions",
                "Those that it has signed, and that can still be mined",
                count(pending.len()),
            ),
            ("refused_transactions", "Those of them that providers refuse", count(refused)),
        ];
        Ok(gauges
            .into_iter()
            .filter_map(|(name, help, it)| Some((name, help, it?.0 as f64)))
            .collect())
    }
}
