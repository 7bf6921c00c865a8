//! What a transaction does to the wallet: whose its inputs and outputs are, what they hold, and the fee.

use bitcoin::{OutPoint, Txid};
use kestrel_chain::is_marked;
use kestrel_ledger::{Payload, Tokens};

use crate::Wallet;
use crate::amounts::Amounts;
use crate::draft::value_of;
use crate::graph::{Known, is_recovery};
use crate::keys::{Branch, KeyId};
use crate::versions::have_same_terms;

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

impl Wallet {
    /// The key of an output, if it is the wallet's.
    pub(crate) fn own_key(&self, outpoint: &OutPoint) -> Option<KeyId> {
        let script = self.graph.output(outpoint).map(|output| output.script_pubkey.as_script());
        self.keys.owner(script.or_else(|| Some(self.entries.get(outpoint)?.owner.script()))?)
    }

    pub(crate) fn is_all_own(&self, known: &Known) -> bool {
        known.spends().all(|from| self.own_key(&from).is_some())
    }

    /// Whether a replay or a known parent shows that one of its inputs is the wallet's.
    pub(crate) fn spends_own(&self, known: &Known) -> bool {
        known.moved.as_ref().is_some_and(|moved| !moved.spent.is_empty())
            || known.spends().any(|from| self.own_key(&from).is_some())
    }

    /// Whether this wallet or another copy of it has signed a transaction.
    pub(crate) fn is_own(&self, known: &Known) -> bool {
        known.made.is_some() || self.spends_own(known)
    }

    pub(crate) fn is_to_self(&self, known: &Known) -> bool {
        let mut paid = known.tx.output.iter().filter(|output| !output.script_pubkey.is_op_return());
        paid.all(|output| self.keys.owner(&output.script_pubkey).is_some())
    }

    /// Whether it was mined before the token existed. Any payload that it has is another token's.
    pub(crate) fn precedes_genesis(&self, known: &Known) -> bool {
        known.block.is_some_and(|block| block.height < self.network.genesis_height)
    }

    /// Whether the token's rules apply to it.
    pub(crate) fn is_marked(&self, txid: Txid) -> bool {
        is_marked(txid, self.network.mark) && !self.precedes_genesis(&self.graph.txs[&txid])
    }

    /// Whether it has the form of a transfer. Only a replay tells whether it is valid.
    pub(crate) fn is_transfer(&self, txid: Txid) -> bool {
        let payload = || Payload::from_transaction(&self.graph.txs[&txid].tx);
        self.is_marked(txid) && matches!(payload(), Ok(Payload::Transfer { .. }))
    }

    /// Whether it is a transfer that puts no tokens on its first output, as in a swap and in no
    /// other transaction of a wallet's.
    pub(crate) fn is_swap(known: &Known) -> bool {
        let payload = Payload::from_transaction(&known.tx);
        matches!(payload, Ok(Payload::Transfer { amounts, .. }) if amounts.iter().all(|(vout, _)| *vout > 0))
    }

    /// The wallet's key on the output that an offer's signature would cover.
    pub(crate) fn payee(&self, spender: &Known, lot: &OutPoint) -> Option<KeyId> {
        self.keys.owner(&spender.tx.output.get(spender.input_of(lot)?)?.script_pubkey)
    }

    /// Whether the spender of an offer's output buys it. A cancellation puts tokens where the price
    /// would go, which tells it even while its other inputs are unknown.
    pub(crate) fn takes(&self, spender: &Known, lot: &OutPoint) -> bool {
        self.payee(spender, lot).is_some_and(|key| key.branch == Branch::CoinChange)
            && !self.is_all_own(spender)
    }

    /// Whether a transaction touches the wallet in more than `sales`.
    pub(crate) fn has_own_part(&self, known: &Known, sales: &[usize]) -> bool {
        let inputs = known.spends().map(|from| self.own_key(&from)).enumerate();
        let outputs =
            known.tx.output.iter().map(|to| self.keys.owner(&to.script_pubkey)).enumerate();
        inputs.chain(outputs).any(|(at, key)| key.is_some() && !sales.contains(&at))
    }

    /// The inputs with which a buyer takes this wallet's offers. Each of those, with the output at
    /// the same index, belongs to its offer's item: one transaction may take several.
    pub(crate) fn sales_in(&self, known: &Known) -> Vec<usize> {
        let listed = known
            .spends()
            .enumerate()
            .filter(|(_, from)| self.activities.listed.contains_key(from));
        listed.filter(|(_, lot)| self.takes(known, lot)).map(|(index, _)| index).collect()
    }

    /// What the inputs and outputs at the chosen indices do to the wallet, fee included.
    pub(crate) fn legs(&self, txid: Txid, chosen: impl Fn(usize) -> bool) -> Legs {
        let known = &self.graph.txs[&txid];
        let outputs = (0..known.tx.output.len()).map(|at| (at, OutPoint::new(txid, at as u32), 1));
        let inputs = known.spends().enumerate().map(|(at, from)| (at, from, -1));
        let (mut legs, mut amounts) = (Legs::exact(Some(0), Some(0)), Amounts::of(self));
        for (at, outpoint, sign) in inputs.chain(outputs) {
            if chosen(at) && self.own_key(&outpoint).is_some() {
                let (tokens, likely) = match sign > 0 {
                    true => (amounts.on(&outpoint), amounts.likely_on(&outpoint)),
                    false => {
                        (amounts.spent(txid, &outpoint), amounts.likely_spent(txid, &outpoint))
                    }
                };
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
    pub(crate) fn amount_on(&self, outpoint: &OutPoint) -> Option<Tokens> {
        Amounts::of(self).likely_on(outpoint)
    }

    /// Whether a transaction has given detached tokens of the wallet's a live output again. Anyone can
    /// add the payload of a recovery to a payment, so its form says nothing.
    pub(crate) fn reattaches(&self, txid: Txid) -> Option<bool> {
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

    /// What this wallet paid. None if it shared the inputs with someone and kept no record.
    pub(crate) fn fee(&self, known: &Known) -> Option<i128> {
        if let Some(made) = &known.made {
            return Some(made.fee.into());
        }
        if known
            .spends()
            .all(|from| self.own_key(&from).is_none() || self.activities.listed.contains_key(&from))
            && !self.is_all_own(known)
        {
            let is_sale = !self.has_own_part(known, &self.sales_in(known));
            return (is_sale || !self.may_lack_inputs(known)).then_some(0);
        }
        if self.is_all_own(known) {
            return self.left_to_miners(known, known.spends());
        }
        self.raised_fee(known).or_else(|| {
            let price = self.signed_coin_leg(known).filter(|_| !self.may_lack_inputs(known))?;
            Some(price - self.net_coin(known)?)
        })
    }

    /// The coin leg of another copy's swap, if this copy has signed a version on the same terms.
    pub(crate) fn signed_coin_leg(&self, known: &Known) -> Option<i128> {
        let (old, made) = self.signed_versions(known).find(|(old, _)| {
            have_same_terms(old, known)
                && [old, known].iter().all(|it| self.sales_in(it).is_empty())
        })?;
        Some(self.net_coin(old)? + i128::from(made.fee))
    }

    /// The change in the wallet's base coin, fee included.
    fn net_coin(&self, known: &Known) -> Option<i128> {
        let spent = known.spends().filter(|from| self.own_key(from).is_some());
        let spent: Vec<_> = spent.map(|from| self.graph.output(&from)).collect::<Option<_>>()?;
        let paid = known.tx.output.iter().filter(|to| self.keys.owner(&to.script_pubkey).is_some());
        Some(i128::from(value_of(paid)) - i128::from(value_of(spent)))
    }

    /// The fee of another copy's version that has all of an order's inputs, and adds only the wallet's.
    fn raised_fee(&self, known: &Known) -> Option<i128> {
        let (old, made) = self
            .signed_versions(known)
            .find(|(old, _)| old.spends().all(|from| known.input_of(&from).is_some()))?;
        let added = known.spends().filter(|from| old.input_of(from).is_none());
        let brought = i128::from(made.fee) + i128::from(value_of(&old.tx.output));
        Some(brought + self.left_to_miners(known, added)?)
    }

    /// What `inputs` hold, less all of a transaction's outputs. None unless they are the wallet's.
    fn left_to_miners(
        &self,
        known: &Known,
        inputs: impl Iterator<Item = OutPoint>,
    ) -> Option<i128> {
        let own = inputs.map(|from| self.own_key(&from).and(self.graph.output(&from)));
        let brought = value_of(own.collect::<Option<Vec<_>>>()?);
        Some(i128::from(brought) - i128::from(value_of(&known.tx.output)))
    }
}
