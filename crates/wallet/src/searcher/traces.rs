//! Asks one provider for the [ancestors](crate::ancestors) that forks have taken from the wallet's
//! transactions.

use std::collections::BTreeMap;

use bitcoin::Txid;
use kestrel_chain::BlockId;

use super::Context;
use super::Purpose;
use crate::limits::{MAX_TRACED_BYTES, MAX_TRACINGS};

#[derive(Default)]
pub(super) struct Traces(BTreeMap<Txid, Trace>);

#[derive(Default)]
struct Trace {
    /// How much of its share the provider has used. No liar can use up an honest provider's.
    added: usize,
    /// By the block at which each began. No block is asked for again once the provider has read it.
    walks: BTreeMap<BlockId, Walk>,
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
        let (wallet, mut due) = (&*context.wallet, Vec::new());
        self.0.retain(|txid, _| wallet.graph.open.contains(txid));
        for txid in wallet.orphans() {
            let Trace { added, walks } = self.0.entry(txid).or_default();
            let known = wallet.graph.txs[&txid].foreign.len();
            for branch in wallet.old_branches(txid).iter().filter(|_| *added < MAX_TRACED_BYTES) {
                let walk = walks.entry(branch.top).or_insert(Walk {
                    next: branch.top,
                    asked_at: None,
                    known,
                });
                if walk.asked_at != Some(tip) && branch.reaches(context.ledger, walk.next) {
                    (walk.asked_at, walk.known) = (Some(tip), known);
                    due.push((wallet.ask_for_ancestors(txid, walk.next), txid, walk.next));
                }
            }
        }
        for (query, txid, block) in due {
            context.ask(query, Purpose::Ancestors(txid, block));
        }
    }

    /// Takes what a walk from `block` has `shown` before it came to `next`.
    pub fn take(
        &mut self,
        (txid, block): (Txid, BlockId),
        (shown, next): (&[Vec<u8>], BlockId),
        context: &mut Context,
    ) {
        let Some(trace) = self.0.get_mut(&txid).filter(|it| it.added < MAX_TRACED_BYTES) else {
            return;
        };
        let Context { wallet, ledger, .. } = context;
        match wallet.trace(*ledger, txid, shown) {
            0 => {}
            bytes => trace.added += bytes.max(MAX_TRACED_BYTES / MAX_TRACINGS),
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
