//! Asks one provider for the [ancestors](crate::ancestors) that forks have taken from the wallet's
//! transactions.

use std::collections::BTreeMap;

use bitcoin::Txid;
use kestrel_chain::BlockId;

use super::Context;
use super::calls::Purpose;
use crate::ancestors::Orphan;

#[derive(Default)]
pub(super) struct Traces(BTreeMap<Txid, Trace>);

struct Trace {
    /// The tip at which the provider was last asked.
    at: BlockId,
    /// If not, it is asked again at the next tip, since it may have been on the old branch.
    is_answered: bool,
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
            let block = match self.0.get(&txid) {
                // A further fork may have abandoned more of them.
                Some(it) if context.ledger.contains(it.at) != Some(false) => match it.deeper {
                    None if it.is_answered || it.at == tip => continue,
                    deeper => deeper,
                },
                _ => None,
            };
            if let Some(block) = block.or_else(|| context.wallet.old_block_of(txid)) {
                self.0.insert(txid, Trace { at: tip, is_answered: !is_refused, deeper: None });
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
        if let Some(trace) = self.0.get_mut(&txid) {
            trace.is_answered |= !shown.is_empty();
            trace.deeper = context.wallet.is_cut_short(txid, block, next).then_some(next);
        }
        context.wallet.trace(txid, block, shown);
    }
}
