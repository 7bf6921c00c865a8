//! Asks one provider for the [ancestors](crate::ancestors) that forks have taken from the wallet's
//! transactions.

use std::collections::BTreeMap;

use bitcoin::Txid;
use kestrel_chain::BlockId;
use kestrel_messages::highest_tips;
use kestrel_messages::query::Query;

use super::Context;
use super::Purpose;
use crate::ancestors::Reward;
use crate::limits::{MAX_OPEN_TRACINGS, MAX_TRACED_BYTES, MAX_TRACING_CALLS, MAX_TRACINGS};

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
    /// It waits until the lane is at the tip, since a lookup that is under way would not look for
    /// the ancestors' rivals.
    pub fn ask(&mut self, context: &mut Context) {
        let tip = context.ledger.block();
        if !context.is_ready || context.cursor() < tip.height {
            return;
        }
        let is_own = |(lane, call): &(&_, &_)| {
            **lane == context.provider && matches!(call, Purpose::Ancestors(..))
        };
        let room = MAX_OPEN_TRACINGS.saturating_sub(context.calls.iter().filter(is_own).count());
        let (wallet, ledger) = (&*context.wallet, context.ledger);
        let (mut due, mut needs_tips) = (Vec::new(), false);
        self.by_orphan.retain(|txid, _| wallet.graph.open.contains(txid));
        for txid in wallet.orphans() {
            if due.len() >= room {
                break;
            }
            let Trace { added, walks, round, rewards } = self.by_orphan.entry(txid).or_default();
            if *added >= MAX_TRACED_BYTES {
                continue;
            }
            round.take_if(|round| round.tip != tip);
            let Round { floor, calls_left, .. } = round.get_or_insert_with(|| {
                let floor = wallet.ancestors_floor(ledger, txid);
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
                    let query = wallet.ask_for_ancestors(txid, walk.next);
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
    pub fn conclude(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.has_added) {
            context.wallet.restate_unsettled();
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
        for reward in wallet.rewards_among(txid, shown) {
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
