//! Everyday transactions. Amounts, fees, owners, lock times and orders are all drawn at random, so
//! that an encoding can't save bytes here that it would not save on a real chain.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::coins::{Coins, Move};
use crate::limits::CARRIER_SATS;
use crate::owners::{Owners, Ring};
use crate::plan::{Output, Plan, Stamp};

/// Counts of token inputs, token outputs, and plain coins in and out.
#[derive(Clone, Copy, PartialEq)]
struct Shape(usize, usize, usize);

const SPLIT: Shape = Shape(1, 2, 1);
const MERGE: Shape = Shape(2, 1, 1);
const MOVE: Shape = Shape(1, 1, 1);
const SEND: Shape = Shape(2, 2, 1);
const SWAP: Shape = Shape(1, 1, 2);
const MIX: [Shape; 10] = [SPLIT, SPLIT, SPLIT, MERGE, MERGE, MERGE, MOVE, MOVE, SEND, SWAP];

/// Chooses the coins and amounts of transactions for one block.
pub(crate) struct Planner<'a> {
    pub coins: &'a mut Coins,
    pub owners: Owners,
    pub rng: ChaCha8Rng,
    pub height: u32,
    pub live_outputs: u32,
    /// The keys that each ring has given out, with those of plans that are not in the coin table yet.
    pub used_keys: BTreeMap<Ring, u32>,
}

impl Planner<'_> {
    /// A transfer, leaning to the shape that brings the ledger back to its wanted size.
    pub fn transfer(&mut self) -> Option<Plan> {
        let drawn = MIX[self.rng.random_range(0..MIX.len() as u32) as usize];
        let short = self.coins.live() < self.live_outputs;
        let shape = match drawn {
            MERGE if short && self.rng.random_ratio(1, 3) => SPLIT,
            SPLIT if !short && self.rng.random_ratio(1, 3) => MERGE,
            shape => shape,
        };
        let first = self.claim_tokens(true)?;
        Some(self.spend(first, shape))
    }

    /// Moves all tokens of one slot, or of any, to a new owner in the same slot.
    pub fn pass_on(&mut self, slot: Option<u32>) -> Option<Plan> {
        let first = match slot {
            Some(slot) => self.coins.claim_slot(slot),
            None => self.claim_tokens(true)?,
        };
        Some(self.spend(first, MOVE))
    }

    /// A payment of base coin. One input and one output let 2,000 fit beside a full load of tokens.
    pub fn other(&mut self) -> Plan {
        let mut plan = self.plan(Stamp::None);
        self.add_plain(&mut plan, 1, 50..500);
        plan
    }

    fn spend(&mut self, first: Move, Shape(inputs, outputs, plain): Shape) -> Plan {
        let mut plan = self.plan(Stamp::Transfer);
        plan.add_input(first);
        if let Some(second) = (inputs == 2).then(|| self.claim_tokens(true)).flatten() {
            plan.add_input(second);
        }
        let tokens: u64 = plan.inputs.iter().map(|coin| coin.tokens).sum();
        let splits = outputs == 2 && tokens > 1;
        if splits && plan.moves.len() == 1 {
            plan.moves.extend(self.claim_tokens(false));
        }
        let mut amounts = vec![tokens];
        if splits && plan.moves.len() == 2 {
            let sent = self.rng.random_range(1..tokens);
            amounts = vec![sent, tokens - sent];
        }
        for (fills, tokens) in amounts.into_iter().enumerate() {
            let owner = self.owners.draw(&mut self.rng);
            plan.outputs.push(Output { owner, sats: CARRIER_SATS, tokens, fills: Some(fills) });
        }
        self.add_plain(&mut plan, plain, 200..5_000);
        plan.inputs.shuffle(&mut self.rng);
        plan.outputs.shuffle(&mut self.rng);
        plan
    }

    /// Adds one or two plain coins, which pay the fee and come back as change.
    fn add_plain(&mut self, plan: &mut Plan, count: usize, fee: std::ops::Range<u64>) {
        let first = plan.moves.len();
        for _ in 0..count {
            let claimed = self.coins.claim(self.coins.plain_slots(), true, &mut self.rng);
            plan.add_input(claimed.expect("a wave claims under half of the plain coins"));
        }
        let mut left = plan.surplus_sats();
        left -= self.rng.random_range(fee).min(left / 16);
        for fills in first..first + count {
            let last = fills == first + count - 1;
            let sats = if last { left } else { self.rng.random_range(left / 4..=left / 4 * 3) };
            left -= sats;
            let owner = self.owners.draw(&mut self.rng);
            plan.outputs.push(Output { owner, sats, tokens: 0, fills: Some(fills) });
        }
    }

    pub fn claim_tokens(&mut self, held: bool) -> Option<Move> {
        self.coins.claim(self.coins.token_slots(), held, &mut self.rng)
    }

    /// Half of all wallets lock a transaction to a recent height, against fee sniping.
    fn plan(&mut self, stamp: Stamp) -> Plan {
        let recent = self.height.saturating_sub(self.rng.random_range(1..8));
        Plan { lock_height: if self.rng.random() { recent } else { 0 }, ..Plan::new(stamp) }
    }
}
