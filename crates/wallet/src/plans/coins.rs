//! The outputs that the wallet will hold once its unconfirmed transactions are mined, each sorted
//! into exactly one line of the balance. Orders draw on the same lists, so the two can't disagree.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use kestrel_ledger::{Entry, RECOVERY_BLOCKS, View};
use kestrel_search::Gap;

use crate::api::Units;
use crate::base::{
    COINBASE_MATURITY_BLOCKS, Error, Ledger, MAX_CLUSTER, PEGOUT_MATURITY_BLOCKS, Result, Side,
    is_pegout,
};
use crate::facts::{Coin, Lineage, WithPending};
use crate::history::{COIN_IS_BUSY, Footing, Link, Prospect, Standing};
use crate::keys::{Branch, KeyId};
use crate::plans::Purse;

/// An output that an order may use.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Spendable {
    pub outpoint: OutPoint,
    pub key: KeyId,
    pub value: u64,
    pub tokens: u64,
    pub recovered: bool,
    pub confirmed: bool,
    /// How many unconfirmed transactions are joined to its own by spending.
    pub chain: usize,
    /// It is in a share that a taker may still sign, in an unsigned order, in a swap that its order is about
    /// to replace or, for a payment, in a refused swap. Or a maker has called its chain full.
    pub is_promised: bool,
    /// It is older than some blocks that could not be searched.
    pub may_be_spent: bool,
}

impl Spendable {
    /// The change of an earlier transaction of the same order.
    pub fn unconfirmed(outpoint: OutPoint, key: KeyId, value: u64, tokens: u64) -> Self {
        let (recovered, confirmed, is_promised, may_be_spent) = Default::default();
        Self {
            outpoint,
            key,
            value,
            tokens,
            recovered,
            confirmed,
            chain: 1,
            is_promised,
            may_be_spent,
        }
    }

    /// Its tokens for a seller, or its base coin for a buyer.
    pub fn worth(&self, side: Side) -> u64 {
        if side == Side::Sell { self.tokens } else { self.value }
    }

    /// Whether it is base coin alone, on a token key.
    pub fn is_stranded(&self) -> bool {
        self.tokens == 0 && !self.key.branch.is_coin()
    }

    fn is_plain(&self) -> bool {
        self.tokens == 0 && self.key.branch.is_coin()
    }
}

/// No output is in both lists, so choosing base coin can never spend tokens.
#[derive(Clone, Default)]
pub(crate) struct Funds {
    pub coin: Vec<Spendable>,
    pub tokens: Vec<Spendable>,
}

impl Funds {
    /// What that side of a swap gives.
    pub fn of_side(&self, side: Side) -> Vec<Spendable> {
        if side == Side::Sell { self.tokens.clone() } else { self.coin.clone() }
    }

    pub fn retain(&mut self, keep: impl Fn(&Spendable) -> bool) {
        self.coin.retain(&keep);
        self.tokens.retain(&keep);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Line {
    Spendable,
    /// An output of a transaction that someone else can replace. Only a trade may spend it, because
    /// a trade that is lost with its parent fails whole, and a payee would just go unpaid.
    Contested,
    Waiting,
    Offered,
    Detached,
    Maturing,
    /// Tokens whose transaction is in pruned blocks. A spend must sign the output's value, which is there.
    Pruned,
    /// Base coin that carries tokens, or that was sent to a token address.
    WithTokens,
}

impl Line {
    /// The lines that are free now or after the next block.
    pub const FREE_SOON: [Self; 3] = [Self::Spendable, Self::Contested, Self::Waiting];
}

#[derive(Default)]
pub(crate) struct Coins {
    outputs: Vec<(Spendable, Line)>,
    /// Outputs that are in no line, since they are [outside the rings](crate::plans::migrate), and are free to be moved.
    uncounted: Vec<Spendable>,
    tokens: Sums,
    coin: Sums,
}

#[derive(Default)]
pub(crate) struct Sums([i128; Line::WithTokens as usize + 1]);

impl Sums {
    pub fn of(&self, lines: &[Line]) -> Units {
        Units(lines.iter().map(|&line| self.0[line as usize]).sum())
    }

    pub fn all(&self) -> Units {
        Units(self.0.iter().sum())
    }

    fn add(&mut self, line: Line, amount: u64) {
        self.0[line as usize] += i128::from(amount);
    }
}

impl Coins {
    fn within(purse: &Purse, most: usize) -> Self {
        let (mut coins, coverage) = (Self::default(), purse.coverage());
        let open = purse.view().iter().filter(|_| !coverage.is_out_of_step());
        let inputs = |wanted: fn(&Prospect) -> bool| -> BTreeSet<_> {
            let wanted = open.clone().filter(|(_, prospect)| wanted(prospect));
            wanted.flat_map(|(txid, _)| purse.graph.txs[&txid].spends()).collect()
        };
        let spent = inputs(|prospect| matches!(prospect.standing, Standing::Leading(_)));
        let held = inputs(|prospect| prospect.holds_inputs);
        let overtaken = overtaken_by_ledger(purse, open.clone().map(|(txid, _)| txid));
        let is_searching = coverage.is_far_behind();
        let or_claimed = |outpoint: &OutPoint, key: Option<KeyId>, line| match key {
            Some(KeyId { branch: Branch::Offer, .. }) | None if purse.is_offered(outpoint) => {
                Line::Offered
            }
            _ if held.contains(outpoint) => Line::Waiting,
            _ if is_searching && line <= Line::Contested => Line::Waiting,
            _ => line,
        };
        let wanted = BTreeSet::from_iter(purse.racing_inputs().chain(purse.waiting.inputs()));
        let own = |at, key, value, tokens, chain| Spendable {
            chain,
            is_promised: purse.postings.is_promised(&at) || wanted.contains(&at),
            may_be_spent: purse.may_be_spent_in_gap(&at),
            ..Spendable::unconfirmed(at, key, value, tokens)
        };

        let height = purse.entries.block().map_or(0, |block| block.height);
        for (&outpoint, coin, entry) in joined(&purse.graph.coins, purse.entries) {
            let is_counted = purse.counts_coin(coin);
            if spent.contains(&outpoint) || !is_counted && entry.is_none() {
                continue;
            }
            let is_ripe = is_ripe(purse, &outpoint, coin, height)
                && entry.is_none_or(|entry| is_mature(entry, height));
            let output = Spendable {
                recovered: entry.is_some_and(|entry| entry.recovered.is_some()),
                confirmed: true,
                ..own(outpoint, coin.key, coin.value, entry.map_or(0, |it| it.amount.0), 0)
            };
            let line = match is_ripe {
                false => Line::Maturing,
                // The search of those blocks finds all payments first, and their spends afterwards.
                true if coin.height < purse.network.genesis_height && !purse.older.is_seen() => {
                    Line::Waiting
                }
                true => Line::Spendable,
            };
            coins.add(purse, output, or_claimed(&outpoint, Some(output.key), line), is_counted);
        }
        let is_search_over = matches!(coverage.gap, Some(Gap::Pruned { .. })) && !is_searching;
        for (outpoint, entry, coin) in joined(purse.entries, &purse.graph.coins) {
            if coin.is_none()
                && !spent.contains(outpoint)
                && !overtaken.contains(&outpoint.txid)
                && purse.counts(outpoint)
            {
                // An entry whose output is not spent waits for the search to find its transaction.
                let is_pruned = is_search_over && purse.graph.output(outpoint).is_none();
                let line = match purse.is_detached(outpoint) {
                    true => Line::Detached,
                    false if is_pruned => or_claimed(outpoint, None, Line::Pruned),
                    false => or_claimed(outpoint, None, Line::Waiting),
                };
                coins.tokens.add(line, entry.amount.0);
            }
        }
        for (txid, &Prospect { standing, cluster, .. }) in open {
            let Standing::Leading(footing) = standing else { continue };
            let known = &purse.graph.txs[&txid];
            let line = match footing {
                Footing::Contested if cluster <= most => Line::Contested,
                Footing::Firm if cluster <= most => Line::Spendable,
                _ => Line::Waiting,
            };
            let is_recovery = known.moved.as_ref().is_some_and(|moved| moved.is_recovery);
            for (outpoint, to) in known.outpoints(txid).zip(&known.tx.output) {
                let Some(key) = purse.keys.owner(&to.script_pubkey) else { continue };
                if spent.contains(&outpoint) || purse.graph.mined_spender(&outpoint).is_some() {
                    continue;
                }
                let (value, tokens) =
                    (to.value.to_sat(), known.created(outpoint.vout).unwrap_or_default().0);
                if tokens > 0 && overtaken.contains(&txid) && !purse.entries.contains_key(&outpoint)
                {
                    continue;
                }
                if is_recovery && tokens > 0 {
                    // Its tokens stay detached until it is mined, since another recovery may win.
                    coins.coin.add(Line::WithTokens, value);
                    continue;
                }
                let mut output = own(outpoint, key, value, tokens, cluster);
                output.is_promised |= purse.run.on_full_chains.contains(&outpoint);
                coins.add(purse, output, or_claimed(&outpoint, Some(output.key), line), true);
            }
        }
        coins
    }

    fn add(&mut self, purse: &Purse, output: Spendable, line: Line, is_counted: bool) {
        if !purse.keys.is_in_ring(output.key) {
            return self.uncounted.extend((line == Line::Spendable).then_some(output));
        }
        self.tokens.add(line, output.tokens);
        if is_counted {
            self.coin.add(if output.is_plain() { line } else { Line::WithTokens }, output.value);
        }
        self.outputs.push((output, line));
    }

    pub fn outputs(&self) -> &[(Spendable, Line)] {
        &self.outputs
    }

    pub fn uncounted(&self) -> &[Spendable] {
        &self.uncounted
    }

    pub fn tokens(&self) -> &Sums {
        &self.tokens
    }

    pub fn coin(&self) -> &Sums {
        &self.coin
    }

    /// What nobody else can take away again.
    pub fn for_payment(&self) -> Funds {
        self.funds(&[Line::Spendable])
    }

    /// Makes the outputs that no balance counts spendable.
    pub fn with_uncounted(mut self) -> Self {
        self.outputs.extend(self.uncounted.iter().map(|&output| (output, Line::Spendable)));
        self
    }

    /// What an order may spend if it fails whole with its parent.
    pub fn for_trade(&self) -> Funds {
        self.funds(&[Line::Spendable, Line::Contested])
    }

    /// The other side of a swap takes no tokens straight from a recovery.
    pub fn for_swap(&self) -> Funds {
        let mut funds = self.for_trade();
        funds.tokens.retain(|output| !output.recovered);
        funds
    }

    pub fn free_soon(&self) -> Funds {
        self.funds(&Line::FREE_SOON)
    }

    fn funds(&self, lines: &[Line]) -> Funds {
        let outputs = || self.outputs.iter().filter(|it| lines.contains(&it.1)).map(|it| it.0);
        Funds {
            coin: outputs().filter(Spendable::is_plain).collect(),
            tokens: outputs().filter(|output| output.tokens > 0).collect(),
        }
    }
}

impl Purse<'_> {
    pub fn coins(&self) -> Coins {
        self.coins_within(MAX_CLUSTER)
    }

    /// The same, if outputs wait for a block only in a cluster of more than `most`.
    pub fn coins_within(&self, most: usize) -> Coins {
        Coins::within(self, most)
    }

    /// What a payment may spend.
    pub fn funds(&self) -> Funds {
        let mut funds = self.coins().for_payment();
        for output in funds.coin.iter_mut().chain(&mut funds.tokens) {
            // Providers may have lied about refusing a swap, and its other side can then take this.
            if self.graph.spenders(&output.outpoint).any(|(_, it)| !it.dead) {
                output.is_promised = true;
            }
        }
        funds
    }

    /// The coin that the order's next swap or lot must spend.
    pub fn line_coin(&self, order: u64) -> Result<OutPoint> {
        let coin = self.tip_of(order).ok_or(Error::OrderHeld("its coin is gone"))?.coin;
        find(&self.coins().for_trade(), coin).map(|_| coin).ok_or(COIN_IS_BUSY)
    }

    /// The output that a quote's next fill must spend, if it has an order. It refuses unless that is in `stock`.
    pub fn line_output(&self, item: u64, stock: &Funds) -> Result<Option<Spendable>> {
        self.pause_for_row(item).map_or(Ok(()), |why| Err(Error::OrderHeld(why)))?;
        let output = |link: Option<Link>| find(stock, link?.coin);
        self.link_of_quote(item).map(|link| output(link).ok_or(COIN_IS_BUSY)).transpose()
    }

    pub fn can_swap(&self, coin: &OutPoint) -> bool {
        let funds = self.coins().for_swap();
        funds.coin.iter().chain(&funds.tokens).any(|output| output.outpoint == *coin)
    }

    /// What their replacements would have to spend.
    fn racing_inputs(&self) -> impl Iterator<Item = OutPoint> {
        let swaps = self.run.racing.iter().filter_map(|id| self.newest_version(*id).ok());
        swaps.flat_map(|(_, swap)| swap.spends())
    }

    /// What this wallet may bring to a swap: outputs that the other side can check against its own
    /// ledger, if need be by replaying their unconfirmed ancestors.
    pub fn swap_funds(&self, ledger: &dyn Ledger) -> Result<Funds> {
        self.swap_funds_among(&self.coins(), ledger)
    }

    pub fn swap_funds_among(&self, coins: &Coins, ledger: &dyn Ledger) -> Result<Funds> {
        let mut funds = coins.for_swap();
        let unconfirmed = funds.tokens.iter().filter(|it| !it.confirmed).map(|it| it.outpoint);
        let view = WithPending::new(self, ledger, &Lineage::of(self.graph, unconfirmed, &[]))?;
        let is_sure = |at: &OutPoint| view.entry(at).is_some() && !view.is_unsure(at);
        funds.tokens.retain(|output| output.confirmed || is_sure(&output.outpoint));
        funds.retain(|it| {
            it.confirmed || Lineage::of(self.graph, [it.outpoint], &[]).can_be_shown()
        });
        Ok(funds)
    }
}

/// The leading transactions whose tokens have already moved, in blocks that providers have pruned. Each
/// was mined there or has lost, so only the ledger tells what is on its outputs. `open` has parents first.
fn overtaken_by_ledger(purse: &Purse, open: impl Iterator<Item = Txid>) -> BTreeSet<Txid> {
    let mut overtaken = BTreeSet::new();
    for txid in open.filter(|&txid| purse.may_lie_in_gap(txid) && purse.view().is_leading(txid)) {
        let transfer = purse.graph.txs[&txid].moved.iter().filter(|moved| !moved.is_recovery);
        let is_gone = |(from, _): &(OutPoint, _)| {
            let is_to_come =
                purse.graph.open.contains(&from.txid) && !overtaken.contains(&from.txid);
            !is_to_come && !purse.entries.contains_key(from)
        };
        if transfer.flat_map(|moved| &moved.spent).any(is_gone) {
            overtaken.insert(txid);
        }
    }
    overtaken
}

/// Each item of `left` with its match in `right`. One pass over both is far quicker than lookups.
fn joined<'a, L, R>(
    left: &'a BTreeMap<OutPoint, L>,
    right: &'a BTreeMap<OutPoint, R>,
) -> impl Iterator<Item = (&'a OutPoint, &'a L, Option<&'a R>)> {
    let mut right = right.iter().peekable();
    left.iter().map(move |(outpoint, value)| {
        while right.next_if(|(other, _)| *other < outpoint).is_some() {}
        (outpoint, value, right.next_if(|(other, _)| *other == outpoint).map(|(_, found)| found))
    })
}

/// Whether the base chain lets an output be spent after the block at `height`.
fn is_ripe(purse: &Purse, outpoint: &OutPoint, coin: &Coin, height: u32) -> bool {
    let is_pegout = || purse.graph.txs.get(&outpoint.txid).is_some_and(|it| is_pegout(&it.tx));
    let Some(depth) = height.checked_sub(coin.height) else { return false };
    match coin.coinbase {
        true => depth >= COINBASE_MATURITY_BLOCKS,
        false => depth >= PEGOUT_MATURITY_BLOCKS || !is_pegout(),
    }
}

/// Whether an entry would count as a token input in the block after `height`.
fn is_mature(entry: &Entry, height: u32) -> bool {
    entry.recovered.is_none_or(|recovered| recovered.get() + RECOVERY_BLOCKS <= height + 1)
}

fn find(funds: &Funds, coin: OutPoint) -> Option<Spendable> {
    funds.coin.iter().chain(&funds.tokens).find(|output| output.outpoint == coin).copied()
}

/// An output of a swap that is only rehearsed.
pub(crate) fn made_up(vout: u32) -> OutPoint {
    OutPoint::new(bitcoin::Txid::all_zeros(), vout)
}
