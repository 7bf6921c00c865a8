//! Asks one provider for the [ancestors](crate::history::ancestors) that forks have taken from the wallet's
//! transactions.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use kestrel_chain::{BlockId, Tx};
use kestrel_messages::proofs::Inclusion;
use kestrel_messages::query::{Query, Recipient};
use kestrel_messages::{fit_one_answer, highest_tips};

use super::{Context, Purpose};
use crate::base::{
    Ledger, MAX_KEPT_ANCESTOR_BYTES, MAX_OPEN_TRACINGS, MAX_TRACED_BYTES, MAX_TRACING_CALLS,
    MAX_TRACINGS,
};
use crate::facts::{Lineage, Parent};
use crate::history::Reward;
use crate::storage::Record;
use crate::wallet::Wallet;

#[derive(Default)]
pub(super) struct Traces {
    by_orphan: BTreeMap<Txid, Trace>,
    /// The abandoned branches that the provider names, and the tip at which it was last asked for them.
    stale_tips: Vec<BlockId>,
    asked_at: Option<BlockId>,
    /// Whether the answers that are being taken have added ancestors.
    has_added: bool,
}

#[derive(Default)]
struct Trace {
    /// How much of its share the provider has used. No liar can use up an honest provider's.
    added: usize,
    /// By the block at which each began. No block is asked for again once the provider has read it.
    walks: BTreeMap<BlockId, Walk>,
    round: Option<Round>,
    /// The coinbases that it descends from, each with the tip at which the provider was last asked
    /// for the chain's own.
    rewards: BTreeMap<Reward, Option<BlockId>>,
}

/// The bounds on an orphan's walks while the chain has one tip.
struct Round {
    tip: BlockId,
    floor: u32,
    calls_left: usize,
}

struct Walk {
    /// The first block that the provider has yet to read.
    next: BlockId,
    /// The tip at which it was asked for that block. If it gets no further, as when it is still on the
    /// old branch, it is asked again at the next tip.
    asked_at: Option<BlockId>,
    /// How many of the ancestors the wallet had then.
    known: usize,
}

impl Traces {
    /// It waits until the provider has vouched for the tip, since a lookup that is under way would not look for
    /// the ancestors' rivals.
    pub fn ask(&mut self, context: &mut Context) {
        let tip = context.ledger.block();
        if !context.is_ready || context.cursor() < tip.height {
            return;
        }
        let is_own = |(to, call): &(_, &_)| {
            *to == Recipient::Provider(context.provider) && matches!(call, Purpose::Ancestors(..))
        };
        let room = MAX_OPEN_TRACINGS.saturating_sub(context.calls.iter().filter(is_own).count());
        let (wallet, ledger) = (&*context.wallet, context.ledger);
        let (mut due, mut needs_tips) = (Vec::new(), false);
        self.by_orphan.retain(|txid, _| wallet.graph.open.contains(txid));
        for txid in wallet.reader().orphans() {
            if due.len() >= room {
                break;
            }
            let Trace { added, walks, round, rewards } = self.by_orphan.entry(txid).or_default();
            if *added >= MAX_TRACED_BYTES {
                continue;
            }
            round.take_if(|round| round.tip != tip);
            let Round { floor, calls_left, .. } = round.get_or_insert_with(|| {
                let floor = wallet.reader().ancestors_floor(ledger, txid);
                Round { tip, floor, calls_left: MAX_TRACING_CALLS }
            });
            // A coinbase from before BIP34 may seem to name any height, but none lies above the floor.
            for (&reward, asked_at) in rewards.iter_mut().filter(|(it, _)| it.height > *floor) {
                if let Some(block) = ledger.hash_at(reward.height)
                    && asked_at.replace(tip) != Some(tip)
                {
                    due.push((Query::Coinbase(block), Purpose::Coinbase(txid, reward)));
                }
            }
            // An orphan that was mined had all its ancestors below it.
            let orphan = &wallet.graph.txs[&txid];
            let tops = orphan.left.as_ref().map_or(&self.stale_tips[..], std::slice::from_ref);
            needs_tips |= orphan.left.is_none();
            walks.retain(|top, _| tops.contains(top));
            let known = orphan.foreign.len();
            for &top in tops {
                let walk = walks.entry(top).or_insert(Walk { next: top, asked_at: None, known });
                if walk.asked_at != Some(tip)
                    && *calls_left > 0
                    && walk.next.height > *floor
                    && ledger.contains(walk.next) != Some(true)
                {
                    *calls_left -= 1;
                    (walk.asked_at, walk.known) = (Some(tip), known);
                    let query = wallet.reader().ask_for_ancestors(txid, walk.next);
                    due.push((query, Purpose::Ancestors(txid, walk.next)));
                }
            }
        }
        due.into_iter().for_each(|(query, purpose)| context.ask(query, purpose));
        if needs_tips && self.asked_at.replace(tip) != Some(tip) {
            context.ask(Query::StaleTips, Purpose::StaleTips);
        }
    }

    /// Call it once all answers are taken.
    pub fn conclude(&mut self, wallet: &mut Wallet) {
        if std::mem::take(&mut self.has_added) {
            wallet.restate_unsettled();
        }
    }

    pub fn take_tips(&mut self, tips: Vec<BlockId>) {
        self.stale_tips = highest_tips(tips);
    }

    /// Takes what a walk from `block` has `shown` before it came to `next`.
    pub fn take(
        &mut self,
        (txid, block): (Txid, BlockId),
        (shown, next): (&[Vec<u8>], BlockId),
        context: &mut Context,
    ) {
        let Some(trace) = self.by_orphan.get_mut(&txid).filter(|it| it.added < MAX_TRACED_BYTES)
        else {
            return;
        };
        let Context { wallet, ledger, .. } = context;
        match wallet.trace(*ledger, txid, shown) {
            0 => {}
            bytes => {
                trace.added += bytes.max(MAX_TRACED_BYTES / MAX_TRACINGS);
                self.has_added = true;
            }
        }
        for reward in wallet.reader().rewards_among(txid, shown) {
            trace.rewards.entry(reward).or_default();
        }
        let known = wallet.graph.txs[&txid].foreign.len();
        for walk in trace.walks.values_mut().filter(|walk| walk.next == block) {
            // A full answer ends before its block does.
            if next.height < block.height || next == block && known > walk.known {
                (walk.next, walk.asked_at) = (next, None);
            }
        }
    }
}

impl Wallet {
    /// Keeps those of `shown` that are an orphan's ancestors, and gives the bytes of the new ones. If
    /// there are any, the blocks that may hold their rivals are searched again, and the caller must
    /// [restate](Wallet::restate_unsettled) once it has taken all its answers.
    fn trace(&mut self, ledger: &dyn Ledger, txid: Txid, shown: &[Vec<u8>]) -> usize {
        if !self.graph.open.contains(&txid) || !fit_one_answer(shown) {
            return 0;
        }
        let shown = shown.iter().filter_map(|bytes| Tx::parse(bytes));
        // A copy that the other side of a swap gave has its signatures, and these have none.
        let shown = shown.filter(|tx| !tx.is_coinbase() && self.graph.foreign(tx.txid()).is_none());
        let shown: Vec<Parent> = shown.map(|tx| tx.to_transaction().into()).collect();
        let orphan = &self.graph.txs[&txid];
        let reader = self.reader();
        let wanted = reader.unknown_parents(txid).map(|parent| OutPoint::new(parent, 0));
        let kept = BTreeSet::from_iter(orphan.foreign.iter().map(|it| it.txid));
        let lineage = Lineage::of(&self.graph, wanted, &shown);
        let is_new = |txid: &Txid| !self.graph.txs.contains_key(txid) && !kept.contains(txid);
        let new = lineage.transactions().filter(|(txid, _)| is_new(txid));
        let parents: Vec<_> = new.map(|(_, tx)| tx.clone()).collect();
        let bytes: usize = parents.iter().map(|tx| tx.total_size()).sum();
        let held: usize = orphan.foreign.iter().map(|it| it.tx.total_size()).sum();
        if parents.is_empty() || held + bytes > MAX_KEPT_ANCESTOR_BYTES {
            return 0;
        }
        let oldest = self.reader().ancestors_floor(ledger, txid) + 1;
        let first = self.search.first().unwrap_or(self.network.genesis_height);
        self.record(Record::Descended { txid, parents });
        self.search.repeat_from(oldest.max(first));
        bytes
    }

    /// Ends an orphan if `proof` shows that the chain has another coinbase in the place of its `reward`.
    /// That the old block is gone would not do, since a miner may put one coinbase into two rival blocks.
    pub(crate) fn check_reward(
        &mut self,
        ledger: &dyn Ledger,
        (txid, reward): (Txid, Reward),
        proof: &Inclusion,
    ) {
        if let Some(header) = ledger.header(reward.height)
            && proof.coinbase_of(&header).is_some_and(|own| own.txid() != reward.txid)
            && self.graph.open.contains(&txid)
        {
            let block = BlockId { height: reward.height, hash: header.block_hash() };
            self.record(Record::Uprooted { txid, block });
            self.settle(ledger);
        }
    }
}
