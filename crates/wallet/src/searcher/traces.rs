//! Asks one provider for the [ancestors](crate::ancestors) that forks have taken from the wallet's
//! transactions.

use std::collections::BTreeMap;

use bitcoin::Txid;
use kestrel_chain::BlockId;

use super::Context;
use super::Purpose;
use crate::ancestors::Orphan;
use crate::limits::{MAX_TRACED_BYTES, MAX_TRACINGS};

#[derive(Default)]
pub(super) struct Traces(BTreeMap<Txid, Trace>);

struct Trace {
    /// The tip at which the provider was last asked.
    at: BlockId,
    is_refused: bool,
    /// If not, it is asked again at the next tip. That includes an empty answer about a transaction
    /// which is refused, since the provider may have been on the old branch.
    is_answered: bool,
    /// How many of the ancestors the wallet had then.
    known: usize,
    /// How much of its share the provider has used. No liar can use up an honest provider's.
    added: usize,
    /// Where its walk is to go on.
    deeper: Option<BlockId>,
}

impl Traces {
    /// It waits until the lane is at the tip, since a lookup that is under way would not look for
    /// the ancestors' rivals.
    pub fn ask(&mut self, context: &mut Context) {
        let tip = context.ledger.block();
        if !context.is_ready || context.cursor() < tip.height {
            return;
        }
        let orphans: Vec<_> = context.wallet.orphans().collect();
        self.0.retain(|txid, _| orphans.iter().any(|it| it.txid == *txid));
        for Orphan { txid, is_refused } in orphans {
            let added = self.0.get(&txid).map_or(0, |it| it.added);
            let block = match self.0.get(&txid) {
                _ if added >= MAX_TRACED_BYTES => continue,
                // A further fork may have abandoned more of them.
                Some(it) if context.ledger.contains(it.at) != Some(false) => match it.deeper {
                    None if it.is_answered || it.at == tip => continue,
                    deeper => deeper,
                },
                _ => None,
            };
            if let Some(block) = block.or_else(|| context.wallet.old_block_of(txid)) {
                let known = context.wallet.graph.txs[&txid].foreign.len();
                let trace =
                    Trace { at: tip, is_refused, is_answered: false, known, added, deeper: None };
                self.0.insert(txid, trace);
                let query = context.wallet.ask_for_ancestors(txid, block);
                context.ask(query, Purpose::Ancestors(txid, block));
            }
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
        let has_learnt = wallet.graph.txs[&txid].foreign.len() > trace.known;
        trace.is_answered |= !trace.is_refused || !shown.is_empty();
        trace.deeper =
            wallet.is_cut_short(*ledger, txid, (block, next), has_learnt).then_some(next);
    }
}
