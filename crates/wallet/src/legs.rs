//! What a transaction does to the wallet: whose its inputs and outputs are, what they hold, and the fee.

use bitcoin::{OutPoint, Txid};
use kestrel_chain::is_marked;
use kestrel_ledger::{Payload, Tokens};

use crate::Wallet;
use crate::graph::{Known, is_recovery};
use crate::keys::{Branch, KeyId};

/// Changes to the wallet's holdings. None is unknown.
#[derive(Clone, Copy, Default)]
pub(crate) struct Legs {
    pub tokens: Option<i128>,
    pub coin: Option<i128>,
}

/// What a transaction's payload gives one of its outputs, if it is valid.
enum Claim {
    Nothing,
    Amount(Tokens),
    Remainder,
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

    pub(crate) fn is_to_self(&self, known: &Known) -> bool {
        let mut paid = known.tx.output.iter().filter(|output| !output.script_pubkey.is_op_return());
        paid.all(|output| self.keys.owner(&output.script_pubkey).is_some())
    }

    /// Whether it has the form of a transfer. Only a replay tells whether it is valid.
    pub(crate) fn is_transfer(&self, txid: Txid) -> bool {
        let payload = || Payload::from_transaction(&self.graph.txs[&txid].tx);
        is_marked(txid, self.network.mark) && matches!(payload(), Ok(Payload::Transfer { .. }))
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
        let mut legs = Legs { tokens: Some(0), coin: Some(0) };
        for (at, outpoint, sign) in inputs.chain(outputs) {
            if chosen(at) && self.own_key(&outpoint).is_some() {
                let tokens = if sign > 0 {
                    self.amount_on(&outpoint)
                } else {
                    self.amount_spent(txid, &outpoint)
                };
                let value = self.graph.output(&outpoint).map(|output| output.value.to_sat());
                let add =
                    |sum: Option<i128>, more: Option<u64>| Some(sum? + sign * i128::from(more?));
                legs = Legs {
                    tokens: add(legs.tokens, tokens.map(|t| t.0)),
                    coin: add(legs.coin, value),
                };
            }
        }
        if is_recovery(&known.tx) {
            // It moves an entry between two outputs of one owner.
            legs.tokens = Some(0);
        }
        legs
    }

    /// The tokens that one of the wallet's outputs got.
    ///
    /// A restored wallet saw no replay of its past. What is still in the ledger is known exactly.
    /// An output that is gone from it was spent in a transfer or recovered, or never held tokens.
    /// The wallet spends an output of a token branch only if it has an entry, so the payload that
    /// made such an output was valid, and tells the amount unless that was the remainder.
    pub(crate) fn amount_on(&self, outpoint: &OutPoint) -> Option<Tokens> {
        let parent = self.graph.txs.get(&outpoint.txid);
        let exact = parent.and_then(|parent| parent.created(outpoint.vout));
        let entries = self.history_entries();
        let entry = || entries.and_then(|it| it.get(outpoint)).or(self.entries.get(outpoint));
        if let Some(amount) = exact.or_else(|| Some(entry()?.amount)) {
            return Some(amount);
        }
        let spender = self.graph.mined_spender(outpoint);
        let mut spent = spender.iter().flat_map(|(_, known)| &known.moved).flat_map(|it| &it.spent);
        if let Some((_, amount)) = spent.find(|(from, _)| from == outpoint) {
            return Some(*amount);
        }
        if entries.is_none() {
            return matches!(self.claim_on(outpoint)?, Claim::Nothing).then_some(Tokens::ZERO);
        }
        let claimed = match (self.claim_on(outpoint)?, self.own_key(outpoint)?.branch) {
            (Claim::Nothing, _) | (Claim::Remainder, Branch::CoinChange) => {
                return Some(Tokens::ZERO);
            }
            (Claim::Amount(amount), branch) if !branch.is_coin() => Some(amount),
            _ => None,
        };
        let was_moved = spender.is_some_and(|(txid, _)| {
            self.is_transfer(txid) || self.graph.recovered.contains(outpoint)
        });
        if was_moved {
            return claimed;
        }
        // The ledger says nothing about a transaction that a reorganisation has removed.
        parent?.block?;
        // Its tokens may have gone in a block that the search has yet to reach, or that liars hid.
        let coverage = self.coverage();
        let is_seen = |tip: &u32| coverage.has_seen(*tip) && *tip <= coverage.corroborated();
        coverage.tip.filter(is_seen).map(|_| Tokens::ZERO)
    }

    /// None if the wallet lacks the transaction that made the output.
    fn claim_on(&self, outpoint: &OutPoint) -> Option<Claim> {
        let parent = self.graph.txs.get(&outpoint.txid)?;
        let marked = is_marked(outpoint.txid, self.network.mark);
        let (amounts, remainder) = match Payload::from_transaction(&parent.tx) {
            Ok(Payload::Transfer { amounts, remainder }) if marked => (amounts, Some(remainder)),
            Ok(Payload::Issue { amounts })
                if parent.block?.height == self.network.genesis_height =>
            {
                (amounts, None)
            }
            Ok(Payload::Recovery { vout, .. }) if marked => (Vec::new(), Some(vout)),
            _ => (Vec::new(), None),
        };
        Some(match amounts.iter().find(|(vout, _)| *vout == outpoint.vout) {
            Some((_, amount)) => Claim::Amount(*amount),
            None if remainder == Some(outpoint.vout) => Claim::Remainder,
            None => Claim::Nothing,
        })
    }

    /// The tokens that a transaction took from one of the wallet's outputs.
    fn amount_spent(&self, txid: Txid, outpoint: &OutPoint) -> Option<Tokens> {
        let known = &self.graph.txs[&txid];
        if let Some(moved) = &known.moved {
            let spent = moved.spent.iter().find(|(from, _)| from == outpoint);
            return Some(spent.map_or(Tokens::ZERO, |(_, amount)| *amount));
        }
        if !self.is_transfer(txid) {
            return Some(Tokens::ZERO);
        }
        match self.history_entries() {
            // Only the ledger can tell whether the transfer was valid.
            None => self.amount_on(outpoint).filter(|amount| *amount == Tokens::ZERO),
            Some(entries) if entries.contains_key(outpoint) => Some(Tokens::ZERO),
            Some(_) => self.amount_on(outpoint),
        }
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
        let value = |output: &bitcoin::TxOut| i128::from(output.value.to_sat());
        let spent: Option<i128> =
            known.spends().map(|from| self.graph.output(&from).map(value)).sum();
        Some(
            spent.filter(|_| self.is_all_own(known))?
                - known.tx.output.iter().map(value).sum::<i128>(),
        )
    }
}
