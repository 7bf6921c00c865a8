//! Working out from payments how far an earlier copy of the wallet had handed out a ring's addresses.
//!
//! A second payment to a key may be a new payer's. The earlier copy has then come round to that key, and
//! may have handed out every free key. The chain does not tell that from a payer who pays twice, so
//! those keys are *withheld* until they are paid again or the owner reclaims them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::Wallet;
use crate::keys::{Branch, KeyId};
use crate::limits::{FINAL_DEPTH, GAP};
use crate::record::Record;

/// Where a copy takes a ring over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Succession {
    /// The place after the last paid key, if the earlier copy has gone on past the first lap.
    pub next: Option<u64>,
    pub withheld: BTreeSet<u32>,
}

/// Follows the earlier copy round the ring, one payment at a time.
struct Walk {
    size: u64,
    /// The place that the copy had reached at least.
    place: u64,
    /// The height of each key's newest payment, unless the key is known to have gone out since.
    paid_at: BTreeMap<u32, u32>,
    /// The free keys that the walk has passed, and that are unpaid since.
    passed: BTreeSet<u32>,
    withheld: BTreeSet<u32>,
}

impl Walk {
    fn steps_to(&self, index: u32) -> u64 {
        (u64::from(index) + self.size - self.place % self.size) % self.size
    }

    /// A labelled key has stayed with its payer, and so shows nothing by a second payment.
    fn note(&mut self, index: u32, height: u32, is_labelled: bool) {
        let may_have_come_round = !is_labelled && self.place + u64::from(GAP) > self.size;
        match self.paid_at.insert(index, height) {
            Some(before) if may_have_come_round && before + FINAL_DEPTH <= height => {
                self.note_reuse(index, height)
            }
            _ => self.place = self.place.max(u64::from(index) + 1),
        }
        self.passed.remove(&index);
        self.withheld.remove(&index);
    }

    fn note_reuse(&mut self, index: u32, height: u32) {
        let steps = self.steps_to(index);
        // A key that was passed is a late payer's, unless the walk has nearly come round to it again.
        let is_ahead = !self.passed.contains(&index) || steps < GAP.into();
        let free = self.paid_at.iter().filter(|&(_, paid_at)| paid_at + FINAL_DEPTH <= height);
        for (&other, _) in free {
            let is_passed = is_ahead && self.steps_to(other) < steps;
            self.passed.extend(is_passed.then_some(other));
            // The copy may have gone all the way round while this key was not yet free.
            self.withheld.insert(other);
        }
        if is_ahead {
            self.place += steps + 1;
        }
    }
}

impl Wallet {
    /// Does nothing unless the file is a copy that has yet to take this ring over. The search must be whole.
    pub(crate) fn take_ring_over(&mut self, branch: Branch) {
        let ring = self.keys.ring(branch);
        let Some(copied) = ring.as_copied() else { return };
        let paid_at = copied.payments.iter();
        let paid_at =
            paid_at.filter_map(|(&index, txid)| Some((index, self.graph.txs[txid].block?.height)));
        let mut walk = Walk {
            size: ring.size().into(),
            place: copied.place,
            paid_at: paid_at.collect(),
            passed: BTreeSet::new(),
            withheld: BTreeSet::new(),
        };
        for (height, mut indices) in self.payments_learnt_after(copied.transactions, branch) {
            indices.sort_by_key(|&index| walk.steps_to(index));
            for index in indices {
                walk.note(index, height, self.is_labelled(KeyId { branch, index }));
            }
        }
        let next = Some(walk.place).filter(|&place| place >= walk.size && place > copied.place);
        let succession = Succession { next, withheld: walk.withheld };
        self.record(Record::TookOver { branch, succession });
    }

    /// The keys of a ring that each block pays, leaving out the wallet's first `transactions`.
    fn payments_learnt_after(
        &self,
        transactions: usize,
        branch: Branch,
    ) -> BTreeMap<u32, Vec<u32>> {
        let mut blocks = BTreeMap::<_, Vec<_>>::new();
        for known in self.graph.txs.values().skip(transactions) {
            let Some(block) = known.block else { continue };
            let paid = self.keys.paid_by(&known.tx);
            let paid = paid.filter(|&key| key.branch == branch && self.keys.is_in_ring(key));
            blocks.entry(block.height).or_default().extend(paid.map(|key| key.index));
        }
        blocks
    }
}
