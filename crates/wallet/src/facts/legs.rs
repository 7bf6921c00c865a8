//! What a transaction does to the wallet: whose its inputs and outputs are, what they hold, and the fee.

use bitcoin::{OutPoint, Script, Txid};
use kestrel_chain::{Tx, is_marked};
use kestrel_ledger::{Payload, Tokens};

use crate::base::{has_payload, is_recovery, paid_outputs, value_of};
use crate::facts::{Amounts, Facts, Known};
use crate::keys::{Branch, KeyId, spell};

/// Changes to the wallet's holdings. None is unknown.
#[derive(Clone, Copy, Default)]
pub(crate) struct Legs {
    pub tokens: Option<i128>,
    /// The same as `tokens` if that is proved, and else what the payloads claim.
    pub likely_tokens: Option<i128>,
    pub coin: Option<i128>,
}

impl Legs {
    pub fn exact(tokens: Option<i128>, coin: Option<i128>) -> Self {
        Self { tokens, likely_tokens: tokens, coin }
    }
}

impl Facts<'_> {
    /// The key of an output, if it is the wallet's.
    pub fn own_key(&self, outpoint: &OutPoint) -> Option<KeyId> {
        let script = self.graph.output(outpoint).map(|output| output.script_pubkey.as_script());
        self.keys.owner(script.or_else(|| Some(self.entries.get(outpoint)?.owner.script()))?)
    }

    pub fn is_all_own(&self, known: &Known) -> bool {
        known.spends().all(|from| self.own_key(&from).is_some())
    }

    /// Whether a replay or a known parent shows that one of its inputs is the wallet's.
    pub fn spends_own(&self, known: &Known) -> bool {
        self.spends_own_beside(known, &[])
    }

    pub fn spends_own_beside(&self, known: &Known, left_out: &[OutPoint]) -> bool {
        let moved = known.moved.iter().flat_map(|moved| &moved.spent).map(|(from, _)| *from);
        let mut own = moved.chain(known.spends().filter(|from| self.own_key(from).is_some()));
        own.any(|from| !left_out.contains(&from))
    }

    /// Whether it has an input of the wallet's beside the offers that it takes, whose signatures leave the
    /// payload to their buyer.
    pub fn has_signed_whole(&self, known: &Known) -> bool {
        let is_lot = |from: &OutPoint| {
            self.own_key(from).is_some_and(|key| key.branch == Branch::Offer)
                && self.takes(known, from)
        };
        self.spends_own_beside(known, &Vec::from_iter(known.spends().filter(is_lot)))
    }

    /// Whether this wallet or another copy of it has signed a transaction.
    pub fn is_own(&self, known: &Known) -> bool {
        known.made.is_some() || self.spends_own(known)
    }

    pub fn is_to_self(&self, known: &Known) -> bool {
        let mut paid = paid_outputs(&known.tx);
        paid.all(|output| self.keys.owner(&output.script_pubkey).is_some())
    }

    /// Whether it was mined before the token existed. Any payload that it has is another token's.
    pub fn precedes_genesis(&self, known: &Known) -> bool {
        known.block.is_some_and(|block| block.height < self.network.genesis_height)
    }

    /// Whether the token's rules apply to it.
    pub fn is_marked(&self, txid: Txid) -> bool {
        is_marked(txid, self.network.mark) && !self.precedes_genesis(&self.graph.txs[&txid])
    }

    /// Whether it has the form of a transfer. Only a replay tells whether it is valid.
    pub fn is_transfer(&self, txid: Txid) -> bool {
        let payload = || Payload::from_transaction(&self.graph.txs[&txid].tx);
        self.is_marked(txid) && matches!(payload(), Ok(Payload::Transfer { .. }))
    }

    /// The wallet's key on the output that an offer's signature would cover.
    pub fn payee(&self, spender: &Known, lot: &OutPoint) -> Option<KeyId> {
        self.keys.owner(&spender.tx.output.get(spender.input_of(lot)?)?.script_pubkey)
    }

    /// Whether the spender of an offer's output buys it. A cancellation puts tokens where the price
    /// would go, which tells it even while its other inputs are unknown.
    pub fn takes(&self, spender: &Known, lot: &OutPoint) -> bool {
        self.payee(spender, lot).is_some_and(|key| key.branch == Branch::CoinChange)
            && !self.is_all_own(spender)
    }

    /// Whether a transaction touches the wallet in more than `sales`.
    pub fn has_own_part(&self, known: &Known, sales: &[usize]) -> bool {
        let inputs = known.spends().map(|from| self.own_key(&from)).enumerate();
        let outputs =
            known.tx.output.iter().map(|to| self.keys.owner(&to.script_pubkey)).enumerate();
        inputs.chain(outputs).any(|(at, key)| key.is_some() && !sales.contains(&at))
    }

    /// What the inputs and outputs at the chosen indices do to the wallet, fee included.
    pub fn legs(&self, txid: Txid, chosen: impl Fn(usize) -> bool) -> Legs {
        self.legs_by(&mut self.amounts(), txid, chosen)
    }

    /// The same for one of many transactions, which share what `amounts` has read.
    pub fn legs_by(
        &self,
        amounts: &mut Amounts,
        txid: Txid,
        chosen: impl Fn(usize) -> bool,
    ) -> Legs {
        let known = &self.graph.txs[&txid];
        let outputs = (0..known.tx.output.len()).map(|at| (at, OutPoint::new(txid, at as u32), 1));
        let inputs = known.spends().enumerate().map(|(at, from)| (at, from, -1));
        let (mut legs, amounts) = (Legs::exact(Some(0), Some(0)), amounts.renew());
        for (at, outpoint, sign) in inputs.chain(outputs) {
            if chosen(at) && self.own_key(&outpoint).is_some() {
                let tokens =
                    if sign > 0 { amounts.on(&outpoint) } else { amounts.spent(txid, &outpoint) };
                let likely = tokens.or_else(|| amounts.likely_on(&outpoint));
                let value = self.graph.output(&outpoint).map(|output| output.value.to_sat());
                let add =
                    |sum: Option<i128>, more: Option<u64>| Some(sum? + sign * i128::from(more?));
                legs = Legs {
                    tokens: add(legs.tokens, tokens.map(|t| t.0)),
                    likely_tokens: add(legs.likely_tokens, likely.map(|t| t.0)),
                    coin: add(legs.coin, value),
                };
            }
        }
        if is_recovery(&known.tx) {
            // It moves an entry between two outputs of one owner.
            legs = Legs::exact(Some(0), legs.coin);
        }
        legs
    }

    /// The tokens that one of the wallet's outputs got, or that are claimed for it. It is for planning
    /// with the outputs of the wallet's own transactions, and not for showing.
    pub fn amount_on(&self, outpoint: &OutPoint) -> Option<Tokens> {
        self.amounts().likely_on(outpoint)
    }

    /// Whether a transaction has given detached tokens of the wallet's a live output again. Anyone can
    /// add the payload of a recovery to a payment, so its form says nothing.
    pub fn reattaches(&self, txid: Txid) -> Option<bool> {
        let known = &self.graph.txs[&txid];
        let Ok(Payload::Recovery { vout, .. }) = Payload::from_transaction(&known.tx) else {
            return Some(false);
        };
        let output = OutPoint::new(txid, vout);
        if self.own_key(&output).is_none() {
            return Some(false);
        }
        // The wallet spends an output of a token branch only if it has an entry.
        let is_spent = || self.graph.mined_spender(&output).is_some() || self.spends_own(known);
        self.amount_on(&output).map(|it| it > Tokens::ZERO).or_else(|| is_spent().then_some(true))
    }

    /// The change in the wallet's base coin, fee included.
    pub fn net_coin(&self, known: &Known) -> Option<i128> {
        let spent = known.spends().filter(|from| self.own_key(from).is_some());
        let spent: Vec<_> = spent.map(|from| self.graph.output(&from)).collect::<Option<_>>()?;
        let paid = known.tx.output.iter().filter(|to| self.keys.owner(&to.script_pubkey).is_some());
        Some(i128::from(value_of(paid)) - i128::from(value_of(spent)))
    }

    /// What `inputs` hold, less all of a transaction's outputs. None unless they are the wallet's.
    pub fn left_to_miners(
        &self,
        known: &Known,
        inputs: impl Iterator<Item = OutPoint>,
    ) -> Option<i128> {
        let own = inputs.map(|from| self.own_key(&from).and(self.graph.output(&from)));
        let brought = value_of(own.collect::<Option<Vec<_>>>()?);
        Some(i128::from(brought) - i128::from(value_of(&known.tx.output)))
    }

    pub fn is_base_coin(&self, output: &OutPoint) -> bool {
        self.own_key(output).is_some_and(|key| key.branch.is_coin())
    }

    /// Whether an output that the ledger lacks can be spent as plain coin. Until its transaction is final, a
    /// fork could make a payload give it tokens.
    pub fn stays_without_tokens(&self, output: &OutPoint) -> bool {
        let known = &self.graph.txs[&output.txid];
        !has_payload(&known.tx) || self.is_final(known)
    }

    /// A key's address, in the form in which the wallet hands it out.
    pub fn address_of(&self, key: KeyId) -> String {
        spell(self.network, key.branch, &self.keys.script(key))
    }

    pub fn concerns(&self, tx: Tx<'_>) -> bool {
        tx.outputs().any(|(_, script)| self.keys.owner(Script::from_bytes(script)).is_some())
            || tx.inputs().map(|input| input.outpoint).any(|outpoint| {
                self.own_key(&outpoint).is_some()
                    || self.graph.spenders(&outpoint).next().is_some()
                    || self.graph.replaces_foreign(&outpoint, || tx.txid())
            })
    }

    pub fn was_read_in_part(&self, known: &Known) -> bool {
        let paid = self.keys.paid_by(&known.tx);
        let mut keys = paid.chain(known.spends().filter_map(|from| self.own_key(&from)));
        !keys.all(|key| known.moved_with.covers(key))
    }

    pub fn may_hold_tokens(&self, outpoint: &OutPoint) -> bool {
        self.entries.contains_key(outpoint)
            || self.own_key(outpoint).is_some_and(|key| !key.branch.is_coin())
            || self.graph.txs.get(&outpoint.txid).and_then(|parent| parent.created(outpoint.vout))
                > Some(Tokens::ZERO)
    }
}
