//! Listing the wallet's outputs, and the payments to itself that split and merge them.

use bitcoin::OutPoint;

use crate::api::{Holding, Kind};
use crate::base::{
    Error, Fee, INPUT_VBYTES, MAX_INPUTS, MAX_PARTS, MAX_PAYLOAD_BYTES, Result, output,
};
use crate::keys::{Branch, KeyId};
use crate::plans::{Draft, Line, Plan, Planner, Purse, Spendable};

impl Planner<'_> {
    pub fn plan_split(&self, asset: Holding, named: Option<OutPoint>, parts: u32) -> Result<Plan> {
        if !(2..=MAX_PARTS).contains(&parts) {
            return Err(Error::BadAmount(format!(
                "an output is split into 2 to {MAX_PARTS} parts"
            )));
        }
        let outputs = self.spendable(asset, named.as_slice())?.into_iter();
        let largest = outputs.max_by_key(|output| {
            (Some(output.outpoint) == self.fee.key_coin, output.tokens, output.value)
        });
        let largest = largest.ok_or_else(|| too_few("an output", asset))?;
        self.split(largest, parts.into(), self.funds().coin, self.fee)
    }

    /// Joins the `named` outputs, or else as many of the smallest as fit in a transaction.
    pub fn plan_merge(&self, asset: Holding, named: &[OutPoint]) -> Result<Plan> {
        let mut outputs = self.spendable(asset, named)?;
        let stranded = self.stranded();
        if named.is_empty() {
            let is_keys = |output: &Spendable| Some(output.outpoint) == self.fee.key_coin;
            outputs.retain(|output| {
                is_keys(output) || output.tokens > 0 || output.value > self.fee.of(INPUT_VBYTES)
            });
            outputs.sort_by_key(|output| {
                (!is_keys(output), !output.confirmed, output.tokens, output.value)
            });
            outputs.truncate(MAX_INPUTS);
        }
        let frees_coin =
            outputs.iter().any(|it| stranded.iter().any(|its| its.outpoint == it.outpoint));
        match outputs.len() {
            0 | 1 if !frees_coin => Err(too_few("two outputs", asset)),
            ..=MAX_INPUTS => self.merge(&outputs, self.funds().coin),
            _ => Err(Error::TooManyInputs),
        }
    }

    /// Moves the tokens of `outputs` to one output, and their base coin to another.
    pub fn merge(&self, outputs: &[Spendable], coins: Vec<Spendable>) -> Result<Plan> {
        let is_migration = outputs.iter().all(|it| self.keys.is_far(it.key));
        let mut draft = Draft { is_migration, ..Draft::default() };
        self.spend(&mut draft, outputs);
        if let tokens @ 1.. = outputs.iter().map(|output| output.tokens).sum() {
            draft.pay_tokens(self.carrier(Branch::TokenChange), tokens);
        }
        Ok(Plan::new(Kind::Send, None, self.fund(draft, coins, self.fee)?, 0, 0))
    }

    /// The base coin that has been sent to token keys, and whose spending detaches no tokens.
    fn stranded(&self) -> Vec<Spendable> {
        let coins = self.coins();
        let free = coins.outputs().iter().filter(|(_, line)| *line == Line::Spendable);
        free.map(|it| it.0).filter(|it| self.can_free(it)).collect()
    }

    /// The `named` outputs, or all that a payment would choose first and the stranded coin.
    pub fn spendable(&self, asset: Holding, named: &[OutPoint]) -> Result<Vec<Spendable>> {
        let funds = self.funds();
        let mut outputs = if asset == Holding::Tokens {
            funds.tokens
        } else {
            [funds.coin, self.stranded()].concat()
        };
        if named.is_empty() {
            outputs.retain(|output| !output.is_promised);
        } else {
            let wanted = std::collections::BTreeSet::from_iter(named);
            outputs.retain(|output| wanted.contains(&output.outpoint));
        }
        match named.iter().find(|&at| outputs.iter().all(|output| output.outpoint != *at)) {
            Some(at) => Err(Error::WrongState(format!("{at} is no spendable output of {asset}"))),
            None => Ok(outputs),
        }
    }
}

impl Purse<'_> {
    /// Divides an output's tokens, or its base coin if it has none, into nearly equal parts.
    pub fn split(
        &self,
        whole: Spendable,
        parts: u64,
        coins: Vec<Spendable>,
        fee: Fee,
    ) -> Result<Plan> {
        let (mut draft, dust) = (Draft::default(), self.network.dust);
        let script = |branch, nth| {
            self.keys.script(KeyId { branch, index: self.keys.ring(branch).in_row(nth as usize) })
        };
        let too_small = || Error::BadAmount(format!("that output is too small for {parts} parts"));
        self.spend(&mut draft, &[whole]);
        if whole.tokens > 0 {
            (whole.tokens >= parts).then_some(()).ok_or_else(too_small)?;
            for nth in 0..parts {
                let tokens = whole.tokens / parts + u64::from(nth < whole.tokens % parts);
                draft.pay_tokens(output(dust, script(Branch::TokenChange, nth)), tokens);
            }
            if draft.payload_bytes() > MAX_PAYLOAD_BYTES {
                return Err(Error::BadAmount(format!(
                    "full nodes relay no transaction that names {parts} such amounts; split it into \
                     fewer parts, and then split those"
                )));
            }
        } else {
            // The last part is the change, which takes the next key.
            draft.outputs =
                (1..parts).map(|nth| output(0, script(Branch::CoinChange, nth))).collect();
            let (_, left) = self.fund_coin(&mut draft.clone(), Vec::new(), 0, fee)?;
            (left / parts >= dust).then_some(()).ok_or_else(too_small)?;
            draft
                .outputs
                .iter_mut()
                .for_each(|it| it.value = bitcoin::Amount::from_sat(left / parts));
        }
        Ok(Plan::new(Kind::Send, None, self.fund(draft, coins, fee)?, 0, 0))
    }

    pub fn can_free(&self, output: &Spendable) -> bool {
        output.is_stranded() && output.confirmed && self.stays_without_tokens(&output.outpoint)
    }
}

fn too_few(needed: &str, asset: Holding) -> Error {
    Error::WrongState(format!("this needs {needed} of {asset} that can be spent now"))
}
