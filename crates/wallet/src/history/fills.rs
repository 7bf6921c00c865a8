//! How much of a quote is left, given what has become of its fills.
//!
//! A fill that fails gives its amount back. But providers may lie about a refusal and a fork may
//! undo a conflict, so that amount is traded only by swaps that can't be on one chain with the
//! failed one. No chain then holds more fills than the quote allowed, however deep it forks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::Tokens;

use crate::api::State;
use crate::base::{Table, Terms, step};
use crate::facts::{Graph, Known};
use crate::history::Listings;
use crate::intents::{Item, Posted, Quota, Role};
use crate::keys::Branch;

/// The state of one quota.
pub(crate) struct Tally {
    /// What the fills that have not failed leave. It is negative after a promise made under a
    /// larger quota.
    pub left: i128,
    /// The part of that which came back from fills that no block has ended yet.
    pub refused: i128,
    /// The fills that have not failed and those that have, each with its tokens.
    standing: Vec<(Txid, u64)>,
    failed: Vec<(Txid, u64)>,
}

/// How much of a quota one more swap may trade.
pub(crate) struct Room {
    left: i128,
    /// The failed fills, which some fork may yet hold. Each has the part of its amount that no swap
    /// which excludes it has traded yet.
    doubts: BTreeMap<Txid, u64>,
    roots: Roots,
    /// The descendants of each rival of those roots, with the roots that they can't be on one chain with.
    excluded: Vec<(BTreeSet<Txid>, Vec<Txid>)>,
}

impl Room {
    /// The most that a swap which spends `inputs` may trade.
    pub fn with(&self, inputs: &[OutPoint]) -> Tokens {
        let spenders = inputs.iter().filter_map(|from| self.roots.spenders.get(from));
        let is_input = |rivals: &BTreeSet<Txid>| inputs.iter().any(|it| rivals.contains(&it.txid));
        let losers = self.excluded.iter().filter(|(rivals, _)| is_input(rivals));
        let shut_out = self.roots.with_descendants(
            spenders.flatten().map(|it| it.0).chain(losers.flat_map(|it| it.1.iter().copied())),
        );
        let possible = self.doubts.iter().filter(|(txid, _)| !shut_out.contains(*txid));
        clamped(self.left - possible.map(|(_, &tokens)| i128::from(tokens)).sum::<i128>())
    }
}

/// Some failed fills and their unmined ancestors. They are kept once for all, since one fill may be
/// the ancestor of thousands.
#[derive(Default)]
struct Roots {
    /// The outputs that they need, each with the transaction that needs it and the one that spends it
    /// for that. Those differ for the other side's ancestors.
    spenders: Table<OutPoint, Vec<(Txid, Txid)>>,
    children: Table<Txid, Vec<Txid>>,
}

impl Roots {
    fn of(graph: &Graph, fills: impl DoubleEndedIterator<Item = Txid>) -> Self {
        let (mut roots, mut seen) = (Self::default(), BTreeSet::new());
        let mut next = Vec::from_iter(fills.rev());
        while let Some(txid) = next.pop() {
            let known = graph.txs.get(&txid).filter(|it| it.block.is_none() && seen.insert(txid));
            for (from, by) in known.into_iter().flat_map(|known| known.needs(txid)) {
                roots.spenders.entry(from).or_default().push((txid, by));
                roots.children.entry(from.txid).or_default().push(txid);
                next.push(from.txid);
            }
        }
        roots
    }

    fn with_descendants(&self, txids: impl IntoIterator<Item = Txid>) -> BTreeSet<Txid> {
        let (mut found, mut next) = (BTreeSet::new(), Vec::from_iter(txids));
        while let Some(txid) = next.pop() {
            step();
            if found.insert(txid) {
                next.extend(self.children.get(&txid).into_iter().flatten());
            }
        }
        found
    }

    /// Every other transaction that spends what one of these needs, with those that it shuts out.
    fn rivals(&self, graph: &Graph) -> Table<Txid, Vec<Txid>> {
        let mut rivals = Table::<Txid, Vec<Txid>>::default();
        for (from, needers) in &self.spenders {
            for (rival, _) in graph.spenders(from) {
                for (loser, _) in needers.iter().filter(|(_, by)| *by != rival) {
                    rivals.entry(rival).or_default().push(*loser);
                }
            }
        }
        rivals
    }
}

impl Tally {
    pub fn left(&self) -> Tokens {
        clamped(self.left)
    }

    /// What would be left if no fill had failed. None if none has.
    pub fn left_without_returns(&self) -> Option<Tokens> {
        let returned: i128 = self.failed.iter().map(|&(_, tokens)| i128::from(tokens)).sum();
        (returned > 0).then(|| clamped(self.left - returned))
    }
}

pub(crate) fn clamped(tokens: i128) -> Tokens {
    Tokens(tokens.try_into().unwrap_or(0))
}

impl Listings<'_> {
    pub fn tally(&self, posted: &Posted, quota: Quota) -> Tally {
        let mut tally = self.tally_of_fills(posted, quota);
        if let Some(most) = self.left_for_quote(posted.item) {
            tally.left = tally.left.min(most.0.into());
        }
        tally
    }

    /// The same, whatever the quote's limit order has left.
    pub fn tally_of_fills(&self, posted: &Posted, quota: Quota) -> Tally {
        let (refused, standing, failed) = Default::default();
        let mut tally = Tally { left: quota.tokens.0.into(), refused, standing, failed };
        let fills = posted.fills.iter().skip(quota.first_fill);
        for (id, fill) in fills.filter_map(|id| Some((id, self.activities.get(*id).ok()?))) {
            let tokens = fill.negotiation.as_ref().map_or(Tokens::ZERO, |it| it.terms.tokens);
            if posted.stopped.contains(id) {
                tally.left -= i128::from(tokens.0);
                continue;
            }
            let swap = fill.txs.iter().filter(|(_, role)| *role == Role::Deal).map(|it| it.0);
            let has_failed = match fill.state {
                Some(State::Conflicted | State::Cancelling | State::Cancelled) => true,
                Some(State::Pending | State::Reorged) => {
                    let mut open = swap.clone().filter_map(|txid| self.view().get(txid));
                    let likeliest = || self.read(fill).open_version(Role::Deal);
                    let is_refused = open.any(|open| open.rests_on_refusal)
                        || likeliest().is_some_and(|(txid, _)| self.view().is_shut_out(txid));
                    tally.refused += if is_refused { tokens.0.into() } else { 0 };
                    is_refused
                }
                _ => false,
            };
            let fills = if has_failed { &mut tally.failed } else { &mut tally.standing };
            fills.extend(swap.map(|txid| (txid, tokens.0)));
            tally.left -= if has_failed { 0 } else { tokens.0.into() };
        }
        tally
    }

    /// A chain that holds a failed fill lacks the fills that exclude it. So those are set against
    /// its amount, each token once, and only the rest is still tied to it.
    pub fn room(&self, posted: &Posted, quota: Quota) -> Room {
        let Tally { left, standing, failed, .. } = self.tally(posted, quota);
        let mut spare = BTreeMap::from_iter(standing.into_iter().filter(|_| !failed.is_empty()));
        let roots = Roots::of(self.graph, failed.iter().map(|(swap, _)| *swap));
        let (mut doubts, mut excluded) = (BTreeMap::from_iter(failed), Vec::new());
        for (rival, losers) in roots.rivals(self.graph) {
            let mut owed = Vec::from_iter(roots.with_descendants(losers.iter().copied()));
            owed.retain(|txid| doubts.contains_key(txid));
            owed.sort_by_cached_key(|txid| Reverse(self.graph.txs[txid].order));
            let (mut next, mut winners) = (VecDeque::from([rival]), BTreeSet::new());
            while let Some(txid) = next.pop_front().filter(|_| !owed.is_empty()) {
                if !winners.insert(txid) {
                    continue;
                }
                while let Some((fill, spare @ 1..)) = owed.last().zip(spare.get_mut(&txid)) {
                    let tokens = doubts.get_mut(fill).expect("only doubts are owed");
                    let used = (*tokens).min(*spare);
                    (*tokens, *spare) = (*tokens - used, *spare - used);
                    if *tokens == 0 {
                        doubts.remove(fill);
                        owed.pop();
                    }
                }
                next.extend(self.graph.children(txid));
            }
            excluded.extend((!owed.is_empty()).then_some((winners, losers)));
        }
        Room { left, doubts, roots, excluded }
    }

    /// The terms for `left` of a quote. None if that is too little to pay for.
    pub fn rest(&self, posted: &Posted, left: Tokens) -> Option<Terms> {
        Some(posted.settings.quoted.rate.part(left)).filter(|it| it.price >= self.network.dust)
    }

    /// The last fill takes over the quote's item.
    pub fn item_for_fill(&self, posted: &Posted, fill: Terms) -> Item {
        let left = self.tally(posted, posted.settings.quota).left();
        let left = left.checked_sub(fill.tokens).unwrap_or_default();
        match self.rest(posted, left) {
            None if self.activities.is_negotiating(posted.item) => Item::Old(posted.item),
            _ => Item::New { kind: fill.kind(), to: None },
        }
    }

    /// The transactions that the wallet has learnt of since a quote was posted, and did not sign.
    fn signed_elsewhere_since(&self, posted: &Posted) -> impl Iterator<Item = &Known> {
        self.graph.txs[posted.known_txs..].values().filter(|known| known.made.is_none())
    }

    /// The place of the last transaction that another copy of the wallet has signed since the oldest
    /// running quote was posted. This file may then be an old one that was put back, and every quote
    /// before that transaction long filled or withdrawn.
    pub fn last_signed_by_other_copy(&self) -> Option<usize> {
        let running = self.postings.running().map(|(_, posted)| posted);
        let own =
            self.signed_elsewhere_since(running.min_by_key(|it| it.known_txs)?).filter(|known| {
                let sales = self.sales_in(known);
                let mut inputs = known.spends().enumerate();
                inputs.any(|(at, from)| self.own_key(&from).is_some() && !sales.contains(&at))
            });
        own.map(|known| known.order).max()
    }

    /// Whether the search may yet show that. Another copy's purchase reaches the ledger before the
    /// search finds the deposit that paid for it.
    pub fn may_be_outdated(&self, posted: &Posted) -> bool {
        let coverage = self.coverage();
        coverage.lag() > 0
            && self.signed_elsewhere_since(posted).any(|known| {
                known.block.map_or(!known.was_mined, |block| block.height > coverage.seen)
                    && self.keys.paid_by(&known.tx).any(|key| key.branch == Branch::TokenChange)
            })
    }

    /// What the wallet has paid unasked for a quote's splits, and for cancelling its fills. The quotes of
    /// the ladder share one budget.
    pub fn spent_of_budget(&self, posted: &Posted) -> u64 {
        match self.postings.of_item(posted.item).is_some_and(|quote| self.postings.is_rung(quote)) {
            true => self.spent_on_ladder(),
            false => self.spent_on(posted),
        }
    }

    pub fn spent_on_ladder(&self) -> u64 {
        self.postings.paying_rungs().map(|rung| self.spent_on(rung)).sum()
    }

    fn spent_on(&self, posted: &Posted) -> u64 {
        let splits = posted.splits.iter().filter_map(|&id| self.activities.get(id).ok());
        let first_versions =
            splits.filter_map(|split| self.graph.txs[&split.txs.first()?.0].made.as_ref());
        let fills = posted.cancellations.iter().filter_map(|&id| self.activities.get(id).ok());
        let cancellations = fills.map(|fill| self.dearest_cancellation(fill));
        first_versions.map(|made| made.fee).chain(cancellations).sum()
    }

    pub fn fee_budget_left(&self, posted: &Posted) -> u64 {
        posted.settings.fee_budget.saturating_sub(self.spent_of_budget(posted))
    }
}
