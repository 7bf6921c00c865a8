//! Transfers with the shape of Kestrel's own wallets', on a valid chain.
//!
//! The coin table must wind back for forks, so no wallet has a state. Makers keep their coins in the
//! first slots, and therefore spend recent change. A key is drawn from its wallet's ring at random.

use std::ops::Range;

use rand::Rng;

use crate::coins::Move;
use crate::limits::{BUSY_RANK_BITS, CARRIER_SATS};
use crate::owners::Owner;
use crate::plan::{Output, Plan, Stamp};
use crate::shapes::Planner;
use crate::traders::{RING_KEYS, SWAP_PERCENT, WALLETS};

const MAKER_SLOTS: u32 = 1_024;
/// The share of consolidations while the ledger is too large, and how many further outputs each takes in.
const CONSOLIDATION_PERCENT: u32 = 25;
const CONSOLIDATED: Range<u32> = 2..8;

impl Planner<'_> {
    pub fn wallet_transfer(&mut self) -> Option<Plan> {
        let consolidates = self.coins.live() > self.live_outputs
            && self.rng.random_ratio(CONSOLIDATION_PERCENT, 100);
        let is_swap = !consolidates && self.rng.random_ratio(SWAP_PERCENT, 100);
        let maker_sells = is_swap && self.rng.random();
        let taker = self.rng.random_range(0..WALLETS);
        let other = match () {
            _ if consolidates => taker,
            _ if is_swap => self.maker(),
            _ => self.rng.random_range(0..WALLETS),
        };
        let (sender, recipient) = if maker_sells { (other, taker) } else { (taker, other) };

        let mut plan = Plan::new(Stamp::Transfer);
        plan.add_input(self.claim_for(maker_sells, self.coins.token_slots())?);
        for _ in 0..if consolidates { self.rng.random_range(CONSOLIDATED) } else { 0 } {
            self.claim_tokens(true).into_iter().for_each(|claim| plan.add_input(claim));
        }
        let held: u64 = plan.inputs.iter().map(|coin| coin.tokens).sum();
        let change = (!consolidates && held > 1).then(|| self.claim_tokens(false)).flatten();
        let sent = if change.is_some() { self.amount().min(held / 2) } else { held };
        self.pay(&mut plan, recipient, (CARRIER_SATS, sent), Some(0));
        if let Some(change) = change {
            plan.moves.push(change);
            self.pay(&mut plan, sender, (CARRIER_SATS, held - sent), Some(1));
            // The change stays in its owner's slot.
            (plan.outputs[0].fills, plan.outputs[1].fills) = (Some(1), Some(0));
        }
        if is_swap && !maker_sells {
            self.spend_coin(&mut plan, (other, true), Some(sender));
        }
        self.spend_coin(&mut plan, (taker, false), maker_sells.then_some(sender));
        Some(plan)
    }

    /// Adds a wallet's coin and its change, and the price if there is a seller to pay. Makers pay no fee.
    fn spend_coin(
        &mut self,
        plan: &mut Plan,
        (wallet, is_maker): (u32, bool),
        seller: Option<u32>,
    ) {
        let claim = self.claim_for(is_maker, self.coins.plain_slots());
        plan.add_input(claim.expect("a wave claims under half of the plain coins"));
        if let Some(seller) = seller {
            // No slot is free for the price, so it leaves circulation and must be small.
            let price = self.amount().min(plan.surplus_sats() / 65_536);
            self.pay(plan, seller, (price, 0), None);
            plan.outputs.rotate_right(1);
        }
        let (left, slot) = (plan.surplus_sats(), plan.moves.len() - 1);
        let fee = if is_maker { 0 } else { self.rng.random_range(200..5_000).min(left / 16) };
        self.pay(plan, wallet, (left - fee, 0), Some(slot));
    }

    fn claim_for(&mut self, is_maker: bool, slots: Range<u32>) -> Option<Move> {
        let makers = slots.start..slots.end.min(slots.start + MAKER_SLOTS);
        let own = is_maker.then(|| self.coins.claim(makers, true, &mut self.rng)).flatten();
        own.or_else(|| self.coins.claim(slots, true, &mut self.rng))
    }

    fn pay(
        &mut self,
        plan: &mut Plan,
        wallet: u32,
        (sats, tokens): (u64, u64),
        fills: Option<usize>,
    ) {
        let owner = Owner::ring_key(wallet * RING_KEYS + self.rng.random_range(0..RING_KEYS));
        plan.outputs.push(Output { owner, sats, tokens, fills });
    }

    /// Each doubling of rank halves a maker's trade.
    fn maker(&mut self) -> u32 {
        let first = 1u32 << self.rng.random_range(0..BUSY_RANK_BITS);
        self.rng.random_range(first..2 * first)
    }

    fn amount(&mut self) -> u64 {
        crate::traders::amount(&mut self.rng)
    }
}
