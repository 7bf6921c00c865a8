//! Transfers with the shape of Kestrel's own wallets', on a valid chain.
//!
//! A wallet pays to the next key of one of three rings, spends the smallest of its coins that is
//! enough, and puts the payload before its last change. Its state is all in the coin table, which
//! winds back for forks. Makers keep their tokens in the first slots, and so spend recent change.

use std::cmp::Reverse;
use std::ops::Range;

use rand::Rng;

use crate::coins::Move;
use crate::limits::{BUSY_RANK_BITS, CARRIER_SATS};
use crate::owners::{Owner, Ring};
use crate::plan::{Output, Plan, Stamp};
use crate::shapes::Planner;

const WALLETS: u32 = 200_000;
/// The rest are sends. This share is an assumption.
const SWAP_PERCENT: u32 = 70;
const MAKER_SLOTS: u32 = 1_024;
/// The share of consolidations while the ledger is too large, and how many further outputs each takes in.
const CONSOLIDATION_PERCENT: u32 = 25;
const CONSOLIDATED: Range<u32> = 2..8;
/// A price takes at most one part in this many of a deposit, so that the plain coins never run dry.
const DEPOSIT_SHARE: u64 = 256;

/// A wallet's chains of keys.
#[derive(Clone, Copy)]
enum Keys {
    Tokens,
    TokenChange,
    CoinChange,
}

impl Planner<'_> {
    pub fn wallet_transfer(&mut self) -> Option<Plan> {
        let consolidates = self.coins.live() > self.live_outputs
            && self.rng.random_ratio(CONSOLIDATION_PERCENT, 100);
        let is_swap = !consolidates && self.rng.random_ratio(SWAP_PERCENT, 100);
        let maker_sells = is_swap && self.rng.random();
        let taker = self.rng.random_range(0..WALLETS);
        let (other, keys) = match () {
            _ if consolidates => (taker, Keys::TokenChange),
            _ if is_swap => (self.maker(), Keys::TokenChange),
            _ => (self.rng.random_range(0..WALLETS), Keys::Tokens),
        };
        let (sender, recipient) = if maker_sells { (other, taker) } else { (taker, other) };

        let mut plan = Plan::new(Stamp::WalletTransfer);
        plan.add_input(self.claim_tokens_for(maker_sells)?);
        for _ in 0..if consolidates { self.rng.random_range(CONSOLIDATED) } else { 0 } {
            self.claim_tokens(true).into_iter().for_each(|claim| plan.add_input(claim));
        }
        let held: u64 = plan.inputs.iter().map(|coin| coin.tokens).sum();
        let change = (!consolidates && held > 1).then(|| self.claim_tokens(false)).flatten();
        let sent = if change.is_some() { self.amount().min(held / 2) } else { held };
        self.pay(&mut plan, (recipient, keys), (CARRIER_SATS, sent), Some(0));
        if let Some(change) = change {
            plan.moves.push(change);
            self.pay(&mut plan, (sender, Keys::TokenChange), (CARRIER_SATS, held - sent), Some(1));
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
        let fee = if is_maker { 0 } else { self.rng.random_range(200..5_000) };
        let (mut price, slot) = (seller.map_or(0, |_| self.amount()), plan.moves.len());
        let mut own = self.coins.purse(wallet);
        own.sort_by_key(|&(_, sats)| Reverse(sats));
        let enough = own.iter().rposition(|&(_, sats)| sats >= price + fee + 2 * CARRIER_SATS);
        if let Some(at) = enough {
            plan.add_input(self.coins.claim_slot(own.remove(at).0));
        } else {
            // A wallet that is short of coin is taken to have had a deposit from a stranger.
            let deposit = self.coins.claim(self.coins.plain_slots(), true, &mut self.rng);
            plan.add_input(deposit.expect("a wave claims under half of the plain coins"));
            price = price.min(plan.surplus_sats() / DEPOSIT_SHARE);
        }
        if let Some(&(smallest, _)) = own.last().filter(|_| self.coins.is_purse_crowded(wallet)) {
            plan.add_input(self.coins.claim_slot(smallest));
        }
        if let Some(seller) = seller {
            let fills = self.coins.claim_in_purse(seller).map(|vacant| {
                plan.moves.push(vacant);
                plan.moves.len() - 1
            });
            self.pay(plan, (seller, Keys::CoinChange), (price, 0), fills);
            plan.outputs.rotate_right(1);
        }
        let left = plan.surplus_sats();
        self.pay(plan, (wallet, Keys::CoinChange), (left - fee.min(left / 16), 0), Some(slot));
    }

    fn claim_tokens_for(&mut self, is_maker: bool) -> Option<Move> {
        let slots = self.coins.token_slots();
        let makers = slots.start..slots.end.min(slots.start + MAKER_SLOTS);
        let own = is_maker.then(|| self.coins.claim(makers, true, &mut self.rng)).flatten();
        own.or_else(|| self.claim_tokens(true))
    }

    fn pay(
        &mut self,
        plan: &mut Plan,
        (wallet, keys): (u32, Keys),
        (sats, tokens): (u64, u64),
        fills: Option<usize>,
    ) {
        let ring = Ring(keys as u32 * WALLETS + wallet);
        let used = self.used_keys.entry(ring).or_insert_with(|| self.coins.used_keys(ring));
        plan.outputs.push(Output { owner: Owner::in_ring(ring, *used), sats, tokens, fills });
        *used += 1;
    }

    /// Each doubling of rank halves a maker's trade.
    fn maker(&mut self) -> u32 {
        let first = 1u32 << self.rng.random_range(0..BUSY_RANK_BITS);
        self.rng.random_range(first..2 * first)
    }

    /// From 10,000 to 100,000,000, evenly on a log scale. Half are round, as people type them.
    fn amount(&mut self) -> u64 {
        let unit = 10u64.pow(self.rng.random_range(3..7));
        let amount = self.rng.random_range(10 * unit..100 * unit);
        if self.rng.random() { amount / unit * unit } else { amount }
    }
}
