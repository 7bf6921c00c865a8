//! How many tokens the wallet's outputs held, where no replay has told it.
//!
//! A restored wallet saw no replay of its past. What is still in the ledger is known exactly. An output
//! that is gone from it was spent in a transfer or recovered, or never held tokens. Anyone can write any
//! amount into a payload, so that amount is *proved* only if a known entry could not exist without it.
//! Otherwise it is a *claim*, which is right whenever the transfer was valid.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::{Payload, Tokens};

use crate::facts::Facts;
use crate::keys::Branch;

/// How many transfers are followed from one output, forwards in search of an entry and backwards for
/// the most that a remainder can be. Each item of a history does that anew.
const MAX_TRACED_TRANSFERS: usize = 100;

/// What a transaction's payload gives one of its outputs, if it is valid.
enum Claim {
    Nothing,
    Amount(Tokens),
    Remainder,
}

/// The same for all of its outputs.
#[derive(Default)]
struct Claims {
    amounts: BTreeMap<u32, Tokens>,
    remainder: Option<u32>,
    is_transfer: bool,
}

impl Claims {
    fn total(&self) -> u128 {
        self.amounts.values().map(|amount| u128::from(amount.0)).sum()
    }
}

/// The most that a transfer's inputs can have held, by the transaction that made them.
#[derive(Default)]
struct Brought {
    by_parent: BTreeMap<Txid, u128>,
    total: u128,
    /// Those whose parents the wallet lacks, and remainders, which are traced only when they are needed.
    others: Vec<OutPoint>,
}

/// Reads each transaction once, however many of its inputs and outputs are the wallet's.
pub(crate) struct Amounts<'a> {
    facts: Facts<'a>,
    claims: BTreeMap<Txid, Claims>,
    /// The most that each transfer can have left to its remainder.
    surpluses: BTreeMap<Txid, Option<u128>>,
    proved: BTreeMap<Txid, bool>,
    /// A sweep is asked about for each of its hundreds of deposits.
    brought: BTreeMap<Txid, Brought>,
}

impl<'a> Facts<'a> {
    pub fn amounts(&self) -> Amounts<'a> {
        let (claims, surpluses, proved, brought) = Default::default();
        Amounts { facts: *self, claims, surpluses, proved, brought }
    }
}

impl Amounts<'_> {
    /// Lets it trace as far for another item as it would for a first one.
    pub fn renew(&mut self) -> &mut Self {
        self.surpluses.clear();
        self
    }

    /// The tokens that one of the wallet's outputs is proved to have got.
    pub fn on(&mut self, outpoint: &OutPoint) -> Option<Tokens> {
        let (facts, graph) = (self.facts, self.facts.graph);
        if let Some(amount) = self.recorded(outpoint) {
            return Some(amount);
        }
        let (claim, key) = (self.claim(outpoint)?, facts.own_key(outpoint)?);
        if self.most_on(outpoint) == Some(0) {
            return Some(Tokens::ZERO);
        }
        facts.history_entries()?;
        if let Some((txid, spender)) = graph.mined_spender(outpoint) {
            let is_transferred = self.claims(txid)?.is_transfer && spender.moved.is_none();
            let was_recovered = self.was_recovered(outpoint);
            if is_transferred || was_recovered != Some(false) {
                let Claim::Amount(amount) = claim else { return None };
                let is_proved = was_recovered == Some(true) || self.was_valid(outpoint.txid);
                return is_proved.then_some(amount);
            }
        }
        // The ledger says nothing about a transaction that a reorganisation has removed.
        graph.txs[&outpoint.txid].block?;
        // Its tokens may have gone in a block that the search has yet to reach, or that liars hid.
        let is_ruled_out = match key.branch.address_kind() {
            Some(_) => facts.rules_out_transfers(),
            None => facts.coverage().has_every_transfer(),
        };
        is_ruled_out.then_some(Tokens::ZERO)
    }

    /// The tokens that a transaction is proved to have taken from one of the wallet's outputs.
    pub fn spent(&mut self, txid: Txid, outpoint: &OutPoint) -> Option<Tokens> {
        let known = &self.facts.graph.txs[&txid];
        if let Some(moved) = &known.moved {
            let spent = moved.spent.iter().find(|(from, _)| from == outpoint);
            return Some(spent.map_or(Tokens::ZERO, |(_, amount)| *amount));
        }
        if !self.claims(txid)?.is_transfer {
            return Some(Tokens::ZERO);
        }
        // Only the ledger of a chain that holds the transfer can tell whether it was valid.
        let entries = known.block.and(self.facts.history_entries());
        let was_void = entries.and_then(|entries| match entries.contains_key(outpoint) {
            true => Some(true),
            false => self.was_recovered(outpoint),
        });
        match was_void {
            Some(true) => Some(Tokens::ZERO),
            Some(false) => self.on(outpoint),
            None => self.on(outpoint).filter(|amount| *amount == Tokens::ZERO),
        }
    }

    /// What an output is proved to have got, or else what it got if the transfers on its way were valid.
    pub fn likely_on(&mut self, outpoint: &OutPoint) -> Option<Tokens> {
        let facts = self.facts;
        self.on(outpoint).or_else(|| match self.claim(outpoint)? {
            Claim::Amount(amount) => Some(amount),
            // Kestrel spells out all the tokens that it spends, and has the other side of a swap do so.
            _ if facts.own_key(outpoint)?.branch == Branch::CoinChange
                && facts.has_signed_whole(&facts.graph.txs[&outpoint.txid]) =>
            {
                Some(Tokens::ZERO)
            }
            _ => facts.provenance.withdrawn_amount(outpoint),
        })
    }

    /// The same for what a transaction took from an output.
    pub fn likely_spent(&mut self, txid: Txid, outpoint: &OutPoint) -> Option<Tokens> {
        self.spent(txid, outpoint).or_else(|| self.likely_on(outpoint))
    }

    /// The amount that its transaction's payload names for an output. Only a replay can confirm it.
    pub fn claimed(&mut self, outpoint: &OutPoint) -> Option<Tokens> {
        match self.claim(outpoint)? {
            Claim::Amount(amount) => Some(amount),
            Claim::Nothing | Claim::Remainder => None,
        }
    }

    /// What a replay or the ledger says of an output.
    pub fn recorded(&self, outpoint: &OutPoint) -> Option<Tokens> {
        let facts = self.facts;
        let parent = facts.graph.txs.get(&outpoint.txid);
        let entries = facts.history_entries().unwrap_or(facts.entries);
        let spent = || {
            let moved = facts.graph.mined_spender(outpoint)?.1.moved.as_ref()?;
            moved.spent.iter().find(|(from, _)| from == outpoint).map(|(_, amount)| *amount)
        };
        (parent.and_then(|parent| parent.created(outpoint.vout)))
            .or_else(|| Some(entries.get(outpoint)?.amount))
            .or_else(spent)
    }

    /// Whether a recovery has moved an output's entry. Anyone can send one, so it must have ended, perhaps
    /// after more recoveries, on an output that is known to have had the entry. None if it ended on one
    /// that went into a transfer which no replay has shown.
    fn was_recovered(&mut self, from: &OutPoint) -> Option<bool> {
        let (facts, mut detached, mut answer) = (self.facts, vec![*from], Some(false));
        while let Some(from) = detached.pop() {
            for to in facts.graph.recovered.get(&from).into_iter().flatten() {
                if facts.graph.txs[&to.txid].block.is_none()
                    || facts.own_key(to) != facts.own_key(&from)
                    || !matches!(self.claim(to), Some(Claim::Remainder))
                {
                    continue;
                }
                let spender = facts.graph.mined_spender(to).filter(|(_, it)| it.moved.is_none());
                match self.recorded(to) {
                    Some(amount) if amount > Tokens::ZERO => return Some(true),
                    None if spender.is_some_and(|(txid, _)| facts.is_transfer(txid)) => {
                        answer = None
                    }
                    _ => {}
                }
                detached.push(*to);
            }
        }
        answer
    }

    /// Whether a transaction's payload is proved to have taken effect.
    fn was_valid(&mut self, txid: Txid) -> bool {
        if !self.proved.contains_key(&txid) {
            // All the deposits of one sweep stand or fall with it, so that is traced only once.
            let traced = match self.dependants(txid).as_deref() {
                Some(&[child]) => child,
                _ => txid,
            };
            let known = self.proved.get(&traced).copied();
            let is_proved = known.unwrap_or_else(|| self.leads_to_entry(traced));
            self.proved.extend([(traced, is_proved), (txid, is_proved)]);
        }
        self.proved[&txid]
    }

    fn leads_to_entry(&mut self, txid: Txid) -> bool {
        let (mut next, mut traced) = (vec![txid], BTreeSet::from([txid]));
        while let Some(txid) = next.pop().filter(|_| traced.len() <= MAX_TRACED_TRANSFERS) {
            let Some(children) = self.dependants(txid) else { return true };
            next.extend(children.into_iter().filter(|child| traced.insert(*child)));
        }
        false
    }

    /// The transfers that can have been valid only if this one was. None if an output of its own shows that.
    fn dependants(&mut self, txid: Txid) -> Option<Vec<Txid>> {
        let facts = self.facts;
        let outputs = facts.graph.txs[&txid].outpoints(txid);
        let own = Vec::from_iter(outputs.filter(|it| facts.own_key(it).is_some()));
        if facts.network.genesis_txid == Some(txid)
            || own.iter().any(|output| self.recorded(output) > Some(Tokens::ZERO))
        {
            return None;
        }
        let children = own.iter().filter_map(|it| Some(facts.graph.mined_spender(it)?.0));
        let children = BTreeSet::from_iter(children).into_iter();
        Some(children.filter(|&child| self.is_void_without(child, txid)).collect())
    }

    /// Whether a transfer's other inputs can't have held what it gave out, if `parent` gave it nothing.
    fn is_void_without(&mut self, txid: Txid, parent: Txid) -> bool {
        let Some(claims) = self.claims(txid).filter(|claims| claims.is_transfer) else {
            return false;
        };
        let (named, remainder) = (claims.total(), claims.remainder);
        let left = remainder.and_then(|vout| self.recorded(&OutPoint::new(txid, vout)));
        let given = named + u128::from(left.unwrap_or_default().0);
        let Brought { by_parent, total, others } = self.brought(txid);
        let known = total - by_parent.get(&parent).unwrap_or(&0);
        let others = Vec::from_iter(others.iter().copied().filter(|from| from.txid != parent));
        let traced = others.iter().map(|from| self.most_on(from)).sum::<Option<u128>>();
        traced.is_some_and(|traced| known + traced < given)
    }

    fn brought(&mut self, txid: Txid) -> &Brought {
        if !self.brought.contains_key(&txid) {
            let mut brought = Brought::default();
            for from in self.facts.graph.txs[&txid].spends() {
                let is_plain = matches!(self.claim(&from), Some(Claim::Nothing | Claim::Amount(_)));
                match is_plain.then(|| self.most_on(&from)).flatten() {
                    Some(most) => {
                        *brought.by_parent.entry(from.txid).or_default() += most;
                        brought.total += most;
                    }
                    None => brought.others.push(from),
                }
            }
            self.brought.insert(txid, brought);
        }
        &self.brought[&txid]
    }

    /// The most that an output can have held, whichever transfers were valid.
    fn most_on(&mut self, outpoint: &OutPoint) -> Option<u128> {
        // A replay's amounts are only those of the wallet's own outputs.
        if let Some(amount) = self.facts.own_key(outpoint).and(self.recorded(outpoint)) {
            return Some(amount.0.into());
        }
        match self.claim(outpoint)? {
            Claim::Nothing => Some(0),
            Claim::Amount(amount) => Some(amount.0.into()),
            Claim::Remainder => self.most_left_by(outpoint.txid),
        }
    }

    fn most_left_by(&mut self, txid: Txid) -> Option<u128> {
        if let Some(&most) = self.surpluses.get(&txid) {
            return most;
        }
        let named = self.claims(txid).filter(|claims| claims.is_transfer)?.total();
        (self.surpluses.len() < MAX_TRACED_TRANSFERS).then_some(())?;
        // It counts towards the limit while its parents are read.
        self.surpluses.insert(txid, None);
        let inputs = self.facts.graph.txs[&txid].spends();
        let brought: u128 = inputs.map(|from| self.most_on(&from)).sum::<Option<_>>()?;
        self.surpluses.insert(txid, Some(brought.saturating_sub(named)));
        self.surpluses[&txid]
    }

    /// None if the wallet lacks the transaction that made the output.
    fn claim(&mut self, outpoint: &OutPoint) -> Option<Claim> {
        let claims = self.claims(outpoint.txid)?;
        Some(match claims.amounts.get(&outpoint.vout) {
            Some(amount) => Claim::Amount(*amount),
            None if claims.remainder == Some(outpoint.vout) => Claim::Remainder,
            None => Claim::Nothing,
        })
    }

    fn claims(&mut self, txid: Txid) -> Option<&Claims> {
        if !self.claims.contains_key(&txid) {
            let (known, network) = (self.facts.graph.txs.get(&txid)?, self.facts.network);
            let marked = self.facts.is_marked(txid);
            let claims = match Payload::from_transaction(&known.tx) {
                Ok(Payload::Transfer { amounts, remainder }) if marked => Claims {
                    amounts: amounts.into_iter().collect(),
                    remainder: Some(remainder),
                    is_transfer: true,
                },
                Ok(Payload::Issue { amounts }) if known.block?.height == network.genesis_height => {
                    Claims { amounts: amounts.into_iter().collect(), ..Claims::default() }
                }
                Ok(Payload::Recovery { vout, .. }) if marked => {
                    Claims { remainder: Some(vout), ..Claims::default() }
                }
                _ => Claims::default(),
            };
            self.claims.insert(txid, claims);
        }
        self.claims.get(&txid)
    }
}
