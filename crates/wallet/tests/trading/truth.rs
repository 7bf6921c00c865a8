//! What a wallet may say, worked out from the whole chain without its help. Each figure that it
//! states must be right; it may call any of them unknown, if it says why.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, ScriptBuf, Transaction, Txid};
use kestrel_chain::BlockId;
use kestrel_wallet::api::{Activity, Kind, State, Units};
use kestrel_wallet::{Asset, Ledger};

use crate::trader::Trader;
use crate::world::World;

/// What one mined transaction did to the wallet, fee included.
struct Effect {
    height: u32,
    tokens: i128,
    coin: i128,
    /// The base coin on its outputs to the wallet, change included.
    paid_in: i128,
    spends_own: bool,
}

pub struct Truth(BTreeMap<Txid, Effect>);

pub fn has_moved(item: &Activity) -> bool {
    matches!(item.state, State::Confirmed | State::Final)
}

impl Truth {
    pub fn of(world: &World, trader: &Trader) -> Self {
        Self::at(world, trader.scripts(), world.shown().block())
    }

    pub fn txids(&self) -> BTreeSet<Txid> {
        self.0.keys().copied().collect()
    }

    /// Of the chain that ends at `tip`, which may have been replaced.
    pub fn at(world: &World, scripts: &BTreeSet<ScriptBuf>, tip: BlockId) -> Self {
        let mut effects = BTreeMap::new();
        let mut held = BTreeMap::<OutPoint, (i128, i128)>::new();
        for height in 2..=tip.height {
            let hash = world.blocks[&tip.hash].chain.ancestor(height).unwrap().hash();
            let block = &world.blocks[&hash];
            let entries = block.delta.created.iter().chain(&block.delta.transient);
            let made: BTreeMap<_, _> = entries.map(|(at, entry)| (*at, entry.amount.0)).collect();
            for tx in &block.transactions {
                let (txid, Transaction { input, output, .. }) = (tx.compute_txid(), tx);
                let spent: Vec<_> =
                    input.iter().filter_map(|it| held.remove(&it.previous_output)).collect();
                let mut changes: Vec<_> =
                    spent.iter().map(|(tokens, coin)| (-tokens, -coin)).collect();
                for (vout, to) in
                    (0..).zip(output).filter(|(_, it)| scripts.contains(&it.script_pubkey))
                {
                    let at = OutPoint::new(txid, vout);
                    held.insert(
                        at,
                        (made.get(&at).copied().unwrap_or(0).into(), to.value.to_sat().into()),
                    );
                    changes.push(held[&at]);
                }
                if !changes.is_empty() {
                    let (tokens, coin) =
                        changes.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
                    let paid_in = changes[spent.len()..].iter().map(|it| it.1).sum();
                    effects.insert(
                        txid,
                        Effect { height, tokens, coin, paid_in, spends_own: !spent.is_empty() },
                    );
                }
            }
        }
        Self(effects)
    }

    /// What a mined transaction did to the wallet's tokens and base coin.
    pub fn effect(&self, txid: Txid) -> Option<(i128, i128)> {
        self.0.get(&txid).map(|effect| (effect.tokens, effect.coin))
    }

    pub fn paid_in(&self, heights: std::ops::RangeInclusive<u32>) -> i128 {
        self.0.values().filter(|it| heights.contains(&it.height)).map(|it| it.paid_in).sum()
    }

    pub fn holdings(&self, height: u32) -> (Units, Units) {
        let effects = || self.0.values().filter(|effect| effect.height <= height);
        (Units(effects().map(|it| it.tokens).sum()), Units(effects().map(|it| it.coin).sum()))
    }

    /// The token balance and the offered tokens need no provider, and so are always given.
    pub fn check_tokens(&self, world: &World, copy: &mut Trader, first: &mut Trader) {
        let balance = copy.balance(world);
        assert_eq!(balance.tokens.total, self.holdings(balance.block.height).0);
        let lots = first.items().into_iter().filter_map(|item| Some(item.offer?.outpoint));
        let ledger = &world.shown().at.ledger.entries;
        let offered: u64 = lots.filter_map(|lot| Some(ledger.get(&lot)?.amount.0)).sum();
        let free = balance.tokens.total.0 + balance.tokens.pending.0 - i128::from(offered);
        // Its own unconfirmed transactions, from before it was copied, may change what is offered.
        if copy.items().iter().all(|item| item.fee.is_none_or(|_| item.block.is_some())) {
            assert!(balance.tokens.spendable.0 <= free, "{balance:?} with {offered} on offer");
        }
    }

    /// All else, which rests on a search.
    pub fn check_searched(&self, world: &World, copy: &mut Trader) {
        let (balance, history) =
            (copy.balance(world), copy.wallet.history(None, usize::MAX, false));
        let (coin, context) = (&balance.coin, format!("{balance:#?} {history:#?}"));
        assert_eq!(coin.total.is_none(), coin.unknown.is_some());
        assert_eq!(history.incomplete_from.is_some(), history.incomplete.is_some());
        assert!(coin.total.is_none_or(|it| it == self.holdings(coin.block.height).1), "{context}");
        let complete = history.incomplete_from.unwrap_or(u32::MAX);
        // A history is held to the chain that it names, and names a replaced one only until a search.
        let old_tip = history.block.filter(|&it| world.shown().contains(it) != Some(true));
        assert!(
            old_tip.is_none() || coin.block != balance.block && complete < u32::MAX,
            "{context}"
        );
        let replaced = old_tip.map(|tip| Self::at(world, copy.scripts(), tip));
        for item in history.items.iter().filter(|item| has_moved(item)) {
            let effect = &replaced.as_ref().unwrap_or(self).0[&item.txid.unwrap()];
            assert_eq!(item.block.unwrap().height, effect.height, "{context}");
            assert!(
                item.tokens.is_none_or(|it| it.0 == effect.tokens),
                "the tokens of item {} in {context}",
                item.id
            );
            // An offer's fee was paid by the transaction that opened it.
            let fee = item.fee.filter(|_| item.offer.is_none()).map_or(0, |fee| fee.0);
            assert!(
                item.coin.is_none_or(|it| it.0 - fee == effect.coin),
                "{} in {context}",
                item.id
            );
            assert!(item.coin.is_some() || complete <= effect.height, "{} in {context}", item.id);
            let is_receipt = item.kind == Kind::Receive;
            assert!(item.kind == Kind::Unknown || is_receipt != effect.spends_own, "{context}");
        }
        for (txid, _) in self.0.iter().filter(|(_, it)| it.height < complete && it.tokens != 0) {
            assert!(history.items.iter().any(|it| it.txid == Some(*txid)), "{txid} in {context}");
        }
        match copy.wallet.csv() {
            Ok(csv) if complete < u32::MAX => {
                let (rows, last) = csv.trim_end().rsplit_once('\n').unwrap();
                assert!(
                    last.starts_with(&format!(",,cut,,,,incomplete,,{},", complete - 1)),
                    "{csv}"
                );
                // No row of a cut export has the sum of the unproved amounts.
                let (sums, held) =
                    (sums(&format!("{rows}\n,,unknown,0,0,0")), self.holdings(complete - 1));
                let is_proved = history.items.iter().all(|item| item.tokens.is_some());
                assert!(sums.1 == held.1 && (sums.0 == held.0 || !is_proved), "{held:?} in {csv}");
            }
            Ok(csv) => assert_eq!(sums(&csv), self.holdings(u32::MAX), "{csv}"),
            Err(_) => assert!(complete < u32::MAX),
        }
    }
}

/// The sum of a CSV's tokens, and of its coin less its fees.
pub fn sums(csv: &str) -> (Units, Units) {
    let column = |index: usize, asset| -> i128 {
        let cells = csv.lines().skip(1).map(|row| row.split(',').nth(index).unwrap());
        let units = |cell: &str| {
            let (whole, fraction) = cell.split_once('.').unwrap_or((cell, ""));
            let places = if asset == Asset::COIN { 8 } else { 0 };
            format!("{whole}{fraction:0<places$}").parse::<i128>().unwrap()
        };
        // An empty fee is part of the coin leg. An amount of tokens may be left out only for the last row.
        let has_rest = csv.lines().last().is_some_and(|row| row.starts_with(",,unknown,"));
        let may_be_empty = index == 5 || index == 3 && has_rest;
        assert!(may_be_empty || cells.clone().all(|cell| !cell.is_empty()), "{csv}");
        cells.filter(|cell| !cell.is_empty()).map(units).sum()
    };
    (Units(column(3, Asset::TOKEN)), Units(column(4, Asset::COIN) - column(5, Asset::COIN)))
}
