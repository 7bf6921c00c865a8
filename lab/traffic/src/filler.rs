//! Fills one block with transactions.

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid, Weight};
use rand::Rng;
use rayon::prelude::*;

use crate::block::{Origin, Tx};
use crate::history::Load;
use crate::limits::{PARALLEL_FROM, RESERVED_WEIGHT};
use crate::odd::{self, Defect};
use crate::plan::{Plan, Stamp};
use crate::shapes::Planner;

/// The transactions of a block so far. The coin table always reflects exactly these.
pub(crate) struct Filler<'a> {
    planner: Planner<'a>,
    mark: u8,
    txs: Vec<Tx>,
    /// Weight units still free.
    room: u64,
}

impl<'a> Filler<'a> {
    pub fn new(planner: Planner<'a>, mark: u8) -> Self {
        Self { planner, mark, txs: Vec::new(), room: Weight::MAX_BLOCK.to_wu() - RESERVED_WEIGHT }
    }

    pub fn finish(self) -> Vec<Tx> {
        self.txs
    }

    /// Adds a transaction if it fits, and otherwise gives up its claims.
    pub fn push(&mut self, tx: Tx) -> bool {
        let Some(room) = self.room.checked_sub(tx.weight.into()) else {
            self.planner.coins.release(&tx.moves);
            return false;
        };
        self.room = room;
        self.planner.coins.apply(&tx.moves);
        self.txs.push(tx);
        true
    }

    /// Mines `percent` of a displaced block's generated transactions again, and returns what is
    /// left of `load`. Those whose inputs are gone count among the ones dropped.
    pub fn reuse(&mut self, displaced: &[Tx], percent: u32, mut load: Load) -> Load {
        // Transactions seen and kept, for others and for transfers.
        let mut counts = [(0u32, 0u32); 2];
        for tx in displaced.iter().filter(|tx| tx.origin() == Origin::Generated) {
            let has_tokens = tx.has_tokens();
            let (seen, kept) = &mut counts[usize::from(has_tokens)];
            *seen += 1;
            // The jitter keeps the dropped ones from falling in a regular pattern.
            let jitter =
                if percent.is_multiple_of(100) { 0 } else { self.planner.rng.random_range(0..400) };
            let wanted = *kept * 100 + jitter < *seen * percent;
            if wanted && self.planner.coins.can_apply(&tx.moves) && self.push(tx.clone()) {
                *kept += 1;
            }
        }
        load.others = load.others.saturating_sub(counts[0].1);
        load.transfers = load.transfers.saturating_sub(counts[1].1);
        load
    }

    pub fn fill(&mut self, load: Load) {
        self.chain(load.chained);
        for index in 0..load.bad_payloads {
            self.detach(Stamp::Bad(Defect::nth(self.planner.height + index)));
        }
        (0..load.plain_spends).for_each(|_| self.detach(Stamp::None));
        (0..load.tiny).for_each(|index| self.tiny(index % 2 == 0));
        let start = self.txs.len();
        self.waves(load);
        if load.bare {
            self.scatter_bare_ids(start, load.others);
        }
    }

    /// Adds a transfer that spends someone's tokens without the right witness.
    pub fn forge(&mut self) {
        let plan = self.planner.pass_on(None).unwrap_or_else(|| self.planner.other());
        self.make(Plan { forged: true, ..plan });
    }

    /// Plans as many independent transactions as the coins allow, and makes them in parallel.
    fn waves(&mut self, load: Load) {
        let Load { mut transfers, wallets, .. } = load;
        let mut others = if load.bare { 0 } else { load.others };
        while transfers + others > 0 {
            let coins = &self.planner.coins;
            let width =
                (coins.plain_slots().end.min(coins.live()) / 8).clamp(1, transfers + others);
            let mut plans = Vec::with_capacity(width as usize);
            for _ in 0..width {
                if self.planner.rng.random_ratio(transfers, transfers + others) {
                    transfers -= 1;
                    plans.extend(if wallets {
                        self.planner.wallet_transfer()
                    } else {
                        self.planner.transfer()
                    });
                } else {
                    others -= 1;
                    plans.push(self.planner.other());
                }
            }
            if load.bare {
                plans.iter_mut().for_each(|plan| self.fund_from_bare_ids(plan, load));
            }
            let (owners, mark) = (self.planner.owners, self.mark);
            let make = |plan: &Plan| plan.make(&owners, mark);
            let txs: Vec<Tx> = if plans.len() < PARALLEL_FROM {
                plans.iter().map(make).collect()
            } else {
                plans.par_iter().map(make).collect()
            };
            let left_out = txs.into_iter().map(|tx| self.push(tx)).filter(|fits| !fits).count();
            if left_out > 0 {
                return;
            }
        }
    }

    fn chain(&mut self, length: u32) {
        let mut slot = None;
        for _ in 0..length {
            let Some(plan) = self.planner.pass_on(slot) else { return };
            slot = Some(plan.moves[0].slot);
            if !self.make(plan) {
                return;
            }
        }
    }

    /// Detached tokens leave circulation, so this stops before the traffic would run dry.
    fn detach(&mut self, stamp: Stamp) {
        if self.planner.coins.live() > self.planner.live_outputs.div_ceil(2)
            && let Some(plan) = self.planner.pass_on(None)
        {
            self.make(odd::detaching(plan, stamp));
        }
    }

    fn tiny(&mut self, marked: bool) {
        let (owners, mark) = (self.planner.owners, self.mark);
        let (funding, tiny) = odd::tiny_pair(self.planner.other(), &owners, mark, marked);
        if self.push(funding) {
            self.push(tiny);
        }
    }

    /// Gives a plan's plain coins the unknown txids that they would mostly have, had the transactions
    /// behind the bare ids spent them in turn.
    fn fund_from_bare_ids(&mut self, plan: &mut Plan, load: Load) {
        let Planner { coins, rng, .. } = &mut self.planner;
        let plain = plan.moves.iter().filter(|claim| coins.plain_slots().contains(&claim.slot));
        for coin in &mut plan.inputs {
            if plain.clone().any(|claim| claim.before == Some(*coin))
                && rng.random_ratio(load.others, load.others + load.transfers)
            {
                coin.outpoint = OutPoint::new(unmarked_txid(self.mark, rng), 0);
            }
        }
    }

    fn scatter_bare_ids(&mut self, start: usize, mut count: u32) {
        let mut real = self.txs.split_off(start).into_iter();
        self.txs.reserve(real.len() + count as usize);
        while count > 0 {
            if self.planner.rng.random_ratio(count, count + real.len() as u32) {
                self.txs.push(Tx::bare(unmarked_txid(self.mark, &mut self.planner.rng)));
                count -= 1;
            } else {
                self.txs.extend(real.next());
            }
        }
        self.txs.extend(real);
    }

    fn make(&mut self, plan: Plan) -> bool {
        let tx = plan.make(&self.planner.owners, self.mark);
        self.push(tx)
    }
}

fn unmarked_txid(mark: u8, rng: &mut impl Rng) -> Txid {
    let mut id = [0; 32];
    rng.fill(&mut id);
    id[0] = mark.wrapping_add(rng.random_range(1..=255));
    Txid::from_byte_array(id)
}
