//! The start of a world: the token genesis, and the blocks that spread coins and tokens.

use bitcoin::Txid;
use rand::Rng;

use crate::block::Tx;
use crate::coins::{Coin, Coins};
use crate::limits::*;
use crate::owners::{Owner, Owners};
use crate::plan::{Output, Plan, Stamp};

/// The base coin in the first block's coinbase.
pub(crate) const PREMINE_SATS: u64 = TREASURY_SATS + FAUCETS as u64 * FAUCET_SATS;
const TREASURY_TOKENS: u64 = TOKEN_SUPPLY / 2;
/// Amounts span this many powers of two.
const AMOUNT_SPREAD_BITS: u32 = 12;

/// The number of blocks that it takes to make this many token outputs, and the plain coins.
pub(crate) fn blocks(live_outputs: u32) -> u32 {
    (Coins::plain_count(live_outputs) + live_outputs).div_ceil(FAN_OUT_WIDTH * FAN_OUTS_PER_BLOCK)
}

/// The token genesis. Output 0 is the treasury, and each later one a faucet.
pub(crate) fn issue(premine: Coin) -> Plan {
    let output = |owner, sats, tokens| Output { owner, sats, tokens, fills: None };
    let share = (TOKEN_SUPPLY - TREASURY_TOKENS) / u64::from(FAUCETS);
    let mut plan = Plan::new(Stamp::Issue);
    plan.inputs.push(premine);
    plan.outputs.push(output(Owner::TREASURY, TREASURY_SATS, TREASURY_TOKENS));
    plan.outputs.extend((0..FAUCETS).map(|n| output(Owner::faucet(n), FAUCET_SATS, share)));
    plan
}

/// Pays the treasury out into the coin table, slot by slot.
pub(crate) struct FanOut {
    treasury: Coin,
    live_outputs: u32,
    next_slot: u32,
}

impl FanOut {
    pub fn new(issue: &Plan, txid: Txid, live_outputs: u32) -> Self {
        Self { treasury: issue.coin(txid, 0), live_outputs, next_slot: 0 }
    }

    pub fn next_block(
        &mut self,
        coins: &mut Coins,
        owners: &Owners,
        mark: u8,
        rng: &mut impl Rng,
    ) -> Vec<Tx> {
        let plain = coins.plain_slots().end;
        let end = plain + self.live_outputs;
        let most_sats = TREASURY_SATS / 2 / u64::from(plain);
        let most_tokens = TREASURY_TOKENS / 2 / u64::from(self.live_outputs.max(1));
        let mut txs = Vec::new();
        while self.next_slot < end && txs.len() < FAN_OUTS_PER_BLOCK as usize {
            let mut plan = Plan::new(Stamp::Transfer);
            plan.inputs.push(self.treasury);
            for (index, slot) in (self.next_slot..end).take(FAN_OUT_WIDTH as usize).enumerate() {
                let (sats, tokens) = if slot < plain {
                    (rng.random_range(most_sats / 16..most_sats), 0)
                } else {
                    let most = most_tokens >> rng.random_range(0..AMOUNT_SPREAD_BITS);
                    (CARRIER_SATS, rng.random_range(1..=most.max(1)))
                };
                plan.moves.push(coins.claim_slot(slot));
                plan.outputs.push(Output {
                    owner: owners.draw(rng),
                    sats,
                    tokens,
                    fills: Some(index),
                });
                self.next_slot += 1;
            }
            let tokens = self.treasury.tokens - plan.outputs.iter().map(|o| o.tokens).sum::<u64>();
            let change =
                Output { owner: Owner::TREASURY, sats: plan.surplus_sats(), tokens, fills: None };
            plan.outputs.push(change);
            let mut tx = plan.make(owners, mark);
            self.treasury = plan.coin(tx.txid(), plan.outputs.len() - 1);
            // No branch starts this low, so nothing will undo these moves.
            coins.apply(&std::mem::take(&mut tx.moves));
            txs.push(tx);
        }
        txs
    }
}
