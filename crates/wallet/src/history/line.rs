//! What keeps a limit order within its amount, on every chain and in every copy of the wallet.
//!
//! An order's *line* begins at one of the wallet's coins. Whatever spends a coin of the line passes it
//! on to its last output of base coin. Every swap, opening and fill of the order spends a coin of the
//! line. A chain holds only one path of the line, so it is enough that no path trades too much. The
//! wallet follows a path only through transactions that it has signed, and so can count them all.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Sequence, Transaction, Txid};
use kestrel_ledger::Tokens;

use crate::api::Kind;
use crate::base::{Error, Result, Side, spends, stated_amounts};
use crate::facts::Known;
use crate::history::Listings;
use crate::intents::{Posted, Role};

pub(crate) const COIN_IS_BUSY: Error =
    Error::OrderHeld("its coin is in a transaction that waits for a block");

/// A coin of the line.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    pub coin: OutPoint,
    /// What the path to it has neither traded nor put into lots.
    pub left: Tokens,
}

/// The end of some orders' lines. None for a line that has ended.
pub(crate) type Tips = BTreeMap<u64, Option<Link>>;

/// What a transaction on a line does to it.
struct Step {
    /// The order that it is a part of, and how much of that it uses. None if that is not known.
    part_of: Option<(u64, Option<i128>)>,
    /// Its item and side, if it is a trade that had failed.
    failed: Option<(u64, Side)>,
    coin: OutPoint,
}

impl Step {
    /// What an order has left after it, from `left` before. None if the order's line ends here.
    fn leaves(&self, (order, side): (u64, Side), left: Tokens) -> Option<Tokens> {
        let used = match self.part_of {
            Some((its, used)) if its == order => used?,
            // The order may have been placed to repeat that trade.
            _ if self.failed.is_some_and(|(item, its)| item < order && its == side) => return None,
            _ => 0,
        };
        (i128::from(left.0) - used).try_into().ok().map(Tokens)
    }
}

impl Listings<'_> {
    /// The best of `coins` for a new line to begin at. An unconfirmed one may never exist, and orders
    /// that share a coin wait for each other.
    pub fn best_root(&self, coins: impl Iterator<Item = OutPoint>) -> Option<OutPoint> {
        let quoting = self.postings.running().filter_map(|(quote, _)| self.link_of_quote(quote)?);
        let used = Vec::from_iter(quoting.map(|link| link.coin));
        coins.max_by_key(|coin| {
            let value = self.graph.output(coin).map(|output| output.value);
            (!self.graph.open.contains(&coin.txid), !used.contains(coin), value)
        })
    }

    fn root_of(&self, order: u64) -> Option<Link> {
        let saved = self.limit_orders.get(order).ok()?;
        Some(Link { coin: saved.root, left: saved.mandate.terms.tokens })
    }

    /// None if every line ends at this transaction.
    fn step_of(&self, (txid, known): (Txid, &Known)) -> Option<Step> {
        known.made.as_ref()?;
        let (item, role) = self.activities.purpose(txid, known)?;
        let activity = self.activities.get(item).ok()?;
        // A payload's first amount is what a buyer gets, or what a lot holds. Unlike a replay's amounts,
        // it rests on no ledger that could be withdrawn.
        let first = |known: &Known| Some(i128::from(stated_amounts(&known.tx).first()?.1.0));
        let used = || match role {
            _ if activity.is_restock => Some(0),
            Role::Deal | Role::Split => first(known),
            // A lot that it takes back is never sold on this path.
            Role::Cancel => {
                let lots = activity.offers.iter().filter(|(lot, _)| known.input_of(lot).is_some());
                Some(-lots.filter_map(|(lot, _)| first(&self.graph.txs[&lot.txid])).sum::<i128>())
            }
        };
        let side = match activity.kind.filter(|_| activity.has_ended && role != Role::Cancel) {
            Some(Kind::Buy) => Some(Side::Buy),
            Some(Kind::Sell) => Some(Side::Sell),
            _ => None,
        };
        Some(Step {
            part_of: self.limit_orders.order_of(item).map(|order| (order, used())),
            failed: side.map(|side| (item, side)),
            coin: known.outpoints(txid).filter(|output| self.is_base_coin(output)).last()?,
        })
    }

    fn left_after(&self, step: &Step, order: u64, left: Tokens) -> Option<Tokens> {
        step.leaves((order, self.limit_orders.get(order).ok()?.mandate.terms.side), left)
    }

    /// None if the line ends at this spender of `link`.
    fn next_link(&self, order: u64, link: Link, spender: (Txid, &Known)) -> Option<Link> {
        let step = self.step_of(spender)?;
        Some(Link { coin: step.coin, left: self.left_after(&step, order, link.left)? })
    }

    /// The end of the path that is mined or expected to be. None if that path has no coin to go on with.
    pub fn tip_of(&self, order: u64) -> Option<Link> {
        let of_live_orders = self.memo.tips.get_or_init(|| self.tips_of(self.orders_on_lines()));
        of_live_orders.get(&order).copied().unwrap_or_else(|| self.tips_of([order])[&order])
    }

    /// Orders may share a line, and lines may join. The oldest coin moves on first, so the orders on
    /// one line meet and walk it once.
    fn tips_of(&self, orders: impl IntoIterator<Item = u64>) -> Tips {
        let mut tips = Tips::from_iter(orders.into_iter().map(|order| (order, None)));
        let place = |coin: OutPoint| (self.graph.txs[&coin.txid].order, coin);
        let mut walking = BTreeMap::<_, BTreeMap<u64, Tokens>>::new();
        for &order in tips.keys() {
            let root = self.root_of(order).filter(|root| !self.graph.txs[&root.coin.txid].dead);
            if let Some(Link { coin, left }) = root {
                walking.entry(place(coin)).or_default().insert(order, left);
            }
        }
        while let Some(((_, coin), mut orders)) = walking.pop_first() {
            let leads = |(txid, _): &(Txid, &Known)| self.view().is_leading(*txid);
            let mined = self.graph.mined_spender(&coin);
            let Some(spender) = mined.or_else(|| self.graph.spenders(&coin).find(leads)) else {
                tips.extend(orders.into_iter().map(|(it, left)| (it, Some(Link { coin, left }))));
                continue;
            };
            let Some(step) = self.step_of(spender) else { continue };
            let affected: Vec<_> = match step.failed {
                Some(_) => orders.keys().copied().collect(),
                None => step.part_of.iter().map(|(order, _)| *order).collect(),
            };
            for order in affected {
                let left = orders.remove(&order).and_then(|it| self.left_after(&step, order, it));
                orders.extend(left.map(|left| (order, left)));
            }
            walking.entry(place(step.coin)).or_default().append(&mut orders);
        }
        tips
    }

    /// The open orders whose lines begin at an output of one of these transactions.
    pub fn orders_rooted_in(&self, is_one: impl Fn(Txid) -> bool) -> Vec<u64> {
        let is_rooted = |&order: &u64| self.root_of(order).is_some_and(|it| is_one(it.coin.txid));
        self.orders_on_lines().filter(is_rooted).collect()
    }

    /// The open orders whose lines `tx` would end. It replaces the transaction that their first coin
    /// came from, or spends their coin and leaves no change.
    pub fn orders_ended_by(&self, tx: &Transaction) -> Vec<u64> {
        let evicted = self.graph.evicted_by(spends(tx));
        let mut ended = self.orders_rooted_in(|txid| evicted.contains(&txid));
        let mut keys = tx.output.iter().filter_map(|to| self.keys.owner(&to.script_pubkey));
        if !keys.any(|key| key.branch.is_coin()) {
            let is_spent = |link: Link| spends(tx).any(|from| from == link.coin);
            ended
                .extend(self.orders_on_lines().filter(|&it| self.tip_of(it).is_some_and(is_spent)));
        }
        ended
    }

    /// The orders that need their lines: those that work, or have a running quote.
    fn orders_on_lines(&self) -> impl Iterator<Item = u64> {
        let quotes = self.postings.running().map(|(quote, _)| quote);
        let quoting = quotes.filter_map(|quote| self.limit_orders.order_of(quote));
        BTreeSet::from_iter(quoting.chain(self.limit_orders.working.iter().copied())).into_iter()
    }

    /// The gate for every transaction of an order: it must spend a coin of the line that has `tokens` left.
    pub fn check_line(&self, order: Option<u64>, tx: &Transaction, tokens: Tokens) -> Result<()> {
        let Some(order) = order else { return Ok(()) };
        let mut next = Vec::from_iter(self.root_of(order));
        while let Some(link) = next.pop() {
            if spends(tx).any(|from| from == link.coin) {
                let fits = (tokens <= link.left).then_some(());
                return fits.ok_or(Error::OrderHeld("too little of its amount is left"));
            }
            let spenders = self.graph.spenders(&link.coin);
            next.extend(spenders.filter_map(|spender| self.next_link(order, link, spender)));
        }
        Err(COIN_IS_BUSY)
    }

    /// The tip of the line, if an item is the quote of an order.
    pub fn link_of_quote(&self, item: u64) -> Option<Option<Link>> {
        Some(self.tip_of(self.limit_orders.order_of(item)?))
    }

    /// What a quote's order has left beyond its earlier quotes, if it has an order. A block may have
    /// mined a swap that the order had already made up for.
    pub fn left_for_quote(&self, item: u64) -> Option<Tokens> {
        let order = self.limit_orders.order_of(item)?;
        let earlier = self.quotes_of(order).take_while(|posted| posted.item != item);
        Some(self.left_beyond(order, earlier))
    }

    /// An order's running quotes, oldest first.
    pub fn quotes_of(&self, order: u64) -> impl Iterator<Item = &Posted> {
        let is_part = move |quote| self.limit_orders.order_of(quote) == Some(order);
        self.postings.running().filter(move |(quote, _)| is_part(*quote)).map(|(_, posted)| posted)
    }

    pub fn left_beyond<'a>(&self, order: u64, quotes: impl Iterator<Item = &'a Posted>) -> Tokens {
        let quoted =
            quotes.map(|posted| self.tally_of_fills(posted, posted.settings.quota).left().0);
        Tokens(self.tip_of(order).map_or(0, |link| link.left.0.saturating_sub(quoted.sum())))
    }

    /// Whether a quote has an order whose line has ended.
    pub fn has_lost_line(&self, item: u64) -> bool {
        matches!(self.link_of_quote(item), Some(None))
    }

    /// Why a quote of an order is paused, if it would cross the row of one of the order's own swaps.
    pub fn pause_for_row(&self, item: u64) -> Option<&'static str> {
        let order = self.limit_orders.order_of(item)?;
        let may_cross = self.limit_orders.get(order).ok()?.mandate.allow_crossing;
        (!may_cross && self.awaited_row(order).is_some()).then_some(
            "its order has a swap at a better price that full nodes do not take now; the node \
             sends that again at each block, unless you cancel it",
        )
    }

    /// The tag for a swap in which a quote spends these outputs. A quote has no transaction of its own.
    pub fn tag_of_quote(
        &self,
        quote: u64,
        spent: impl Iterator<Item = OutPoint>,
    ) -> Option<Sequence> {
        let of_order = self.limit_orders.order_of(quote).and_then(|it| self.key_of_order(it));
        let key = of_order.as_deref().or(self.requests.of_item(quote))?;
        Some(self.tagger(key).tag(self.network.first_without_lock(spent)?))
    }

    /// The key whose tag an order's parts get. It is the same in every copy that has saved the order.
    pub fn key_of_order(&self, order: u64) -> Option<String> {
        let root = self.limit_orders.get(order).ok()?.root;
        let time = self.activities.get(order).ok()?.time;
        let own = || format!("\0order {order} {time} {root}");
        Some(self.requests.of_item(order).map_or_else(own, String::from))
    }
}
