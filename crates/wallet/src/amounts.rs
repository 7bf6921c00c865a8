//! How many tokens the wallet's outputs held, where no replay has told it.
//!
//! A restored wallet saw no replay of its past. What is still in the ledger is known exactly. An output
//! that is gone from it was spent in a transfer or recovered, or never held tokens. A payload's amount is believed
//! only if its transaction is known to have been valid. Either Kestrel signed that transaction or passed the
//! tokens on, as the [layout](crate::layout) shows, or an entry descends from it. Anyone can send a
//! recovery, so that counts only if its entry can be traced.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::{Payload, Tokens};

use crate::Wallet;
use crate::graph::Known;
use crate::keys::Branch;

/// How many transfers of other software are followed from one output in search of an entry. Each
/// item of a history does that anew.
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

/// What the payloads say that a transfer took from the wallet, and what it gave out.
#[derive(Clone, Copy)]
struct Sums {
    /// An unknown remainder counts as zero, here and in `left`.
    brought: u128,
    /// What it spells out, unless the wallet is the buyer.
    owed: u128,
    left: u128,
    is_all_own: bool,
}

/// Reads each transaction once, however many of its inputs and outputs are the wallet's.
pub(crate) struct Amounts<'a> {
    wallet: &'a Wallet,
    claims: BTreeMap<Txid, Claims>,
    sums: BTreeMap<Txid, Sums>,
    vouched: BTreeMap<Txid, bool>,
}

impl<'a> Amounts<'a> {
    pub fn of(wallet: &'a Wallet) -> Self {
        Self { wallet, claims: BTreeMap::new(), sums: BTreeMap::new(), vouched: BTreeMap::new() }
    }

    /// The tokens that one of the wallet's outputs got.
    pub fn on(&mut self, outpoint: &OutPoint) -> Option<Tokens> {
        let (wallet, graph) = (self.wallet, &self.wallet.graph);
        if let Some(amount) = self.recorded(outpoint) {
            return Some(amount);
        }
        let (claim, branch) = (self.claim(outpoint)?, wallet.own_key(outpoint)?.branch);
        if matches!(claim, Claim::Nothing)
            || matches!(claim, Claim::Remainder) && self.leaves_nothing(outpoint.txid)
        {
            return Some(Tokens::ZERO);
        }
        wallet.history_entries()?;
        if let Some((txid, spender)) = graph.mined_spender(outpoint) {
            let is_transfer = self.claims(txid)?.is_transfer;
            match claim {
                Claim::Amount(amount) if self.was_recovered(outpoint) => {
                    return (!branch.is_coin()).then_some(amount);
                }
                Claim::Amount(amount) if is_transfer && spender.moved.is_none() => {
                    return self.was_valid(outpoint.txid).then_some(amount);
                }
                Claim::Remainder if is_transfer || self.was_recovered(outpoint) => {
                    return (is_transfer && branch == Branch::CoinChange)
                        .then(|| self.spells_out_its_inputs(txid, spender))?
                        .then_some(Tokens::ZERO);
                }
                _ => {}
            }
        }
        // The ledger says nothing about a transaction that a reorganisation has removed.
        graph.txs[&outpoint.txid].block?;
        // Its tokens may have gone in a block that the search has yet to reach, or that liars hid.
        wallet.coverage().has_every_transfer().then_some(Tokens::ZERO)
    }

    /// The tokens that a transaction took from one of the wallet's outputs.
    pub fn spent(&mut self, txid: Txid, outpoint: &OutPoint) -> Option<Tokens> {
        let known = &self.wallet.graph.txs[&txid];
        if let Some(moved) = &known.moved {
            let spent = moved.spent.iter().find(|(from, _)| from == outpoint);
            return Some(spent.map_or(Tokens::ZERO, |(_, amount)| *amount));
        }
        if !self.claims(txid)?.is_transfer {
            return Some(Tokens::ZERO);
        }
        match known.block.and(self.wallet.history_entries()) {
            // Only the ledger of a chain that holds the transfer can tell whether it was valid.
            None => self.on(outpoint).filter(|amount| *amount == Tokens::ZERO),
            Some(entries) if entries.contains_key(outpoint) => Some(Tokens::ZERO),
            Some(_) if self.was_recovered(outpoint) => Some(Tokens::ZERO),
            Some(_) => self.on(outpoint),
        }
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
        let wallet = self.wallet;
        let parent = wallet.graph.txs.get(&outpoint.txid);
        let entry = || wallet.history_entries().and_then(|it| it.get(outpoint));
        let spent = || {
            let moved = wallet.graph.mined_spender(outpoint)?.1.moved.as_ref()?;
            moved.spent.iter().find(|(from, _)| from == outpoint).map(|(_, amount)| *amount)
        };
        (parent.and_then(|parent| parent.created(outpoint.vout)))
            .or_else(|| Some(entry().or(wallet.entries.get(outpoint))?.amount))
            .or_else(spent)
    }

    /// Whether a recovery has moved an output's entry. It must have ended, perhaps after more
    /// recoveries, on an output that is known to have had it or that went into a transfer.
    fn was_recovered(&mut self, from: &OutPoint) -> bool {
        let (wallet, mut detached) = (self.wallet, vec![*from]);
        while let Some(from) = detached.pop() {
            for to in wallet.graph.recovered.get(&from).into_iter().flatten() {
                if wallet.graph.txs[&to.txid].block.is_none()
                    || wallet.own_key(to) != wallet.own_key(&from)
                    || !matches!(self.claim(to), Some(Claim::Remainder))
                {
                    continue;
                }
                let is_transferred =
                    wallet.graph.mined_spender(to).is_some_and(|(txid, spender)| {
                        spender.moved.is_none() && self.is_vouched_for(txid, spender)
                    });
                if self.recorded(to).map_or(is_transferred, |amount| amount > Tokens::ZERO) {
                    return true;
                }
                detached.push(*to);
            }
        }
        false
    }

    /// Whether a transaction's payload is known to have taken effect.
    fn was_valid(&mut self, txid: Txid) -> bool {
        let (wallet, mut next, mut traced) = (self.wallet, vec![txid], BTreeSet::from([txid]));
        // Each of these can have been valid only if the first was.
        while let Some(txid) = next.pop().filter(|_| traced.len() <= MAX_TRACED_TRANSFERS) {
            let known = &wallet.graph.txs[&txid];
            if wallet.network.genesis_txid == Some(txid) || self.is_vouched_for(txid, known) {
                return true;
            }
            for output in known.outpoints(txid).filter(|it| wallet.own_key(it).is_some()) {
                if self.recorded(&output) > Some(Tokens::ZERO) {
                    return true;
                }
                let (Some(Claim::Amount(_)), Some((child, spender))) =
                    (self.claim(&output), wallet.graph.mined_spender(&output))
                else {
                    continue;
                };
                if self.is_vouched_for(child, spender) {
                    return true;
                }
                if traced.insert(child) && self.needs_every_input(child, spender) {
                    next.push(child);
                }
            }
        }
        false
    }

    /// Whether Kestrel signed a transfer, which was then valid, with an entry behind each amount that
    /// the wallet brought. Kestrel spells out all the tokens that it spends, and spends none as a buyer.
    fn is_vouched_for(&mut self, txid: Txid, known: &Known) -> bool {
        if let Some(&is_vouched) = self.vouched.get(&txid) {
            return is_vouched;
        }
        let is_vouched = self.claims(txid).is_some_and(|claims| claims.is_transfer)
            && !self.wallet.provenance.is_suspect(txid)
            && self.wallet.has_own_layout(known)
            && self.sums(txid, known).brought <= self.sums(txid, known).owed
            && !self.lacks_an_entry(txid);
        self.vouched.insert(txid, is_vouched);
        is_vouched
    }

    /// Whether Kestrel signed a transfer alone, so that no stranger's surplus went to its remainder.
    fn leaves_nothing(&mut self, txid: Txid) -> bool {
        let known = &self.wallet.graph.txs[&txid];
        !Wallet::is_swap(known) && self.is_vouched_for(txid, known)
    }

    /// Whether the ledger lacks the tokens that a transfer names for an unspent output of the wallet's.
    fn lacks_an_entry(&self, txid: Txid) -> bool {
        let wallet = self.wallet;
        let mut named = self.claims[&txid].amounts.keys().map(|&vout| OutPoint::new(txid, vout));
        wallet.coverage().has_every_transfer()
            && named.any(|output| {
                wallet.graph.coins.contains_key(&output)
                    && self.recorded(&output) <= Some(Tokens::ZERO)
            })
    }

    /// Whether a transfer can have been valid only with every amount that its inputs' payloads name.
    fn needs_every_input(&mut self, txid: Txid, known: &Known) -> bool {
        if !self.claims(txid).is_some_and(|claims| claims.is_transfer) {
            return false;
        }
        let Sums { brought, owed, left, is_all_own } = self.sums(txid, known);
        let is_bounded = |from| {
            self.recorded(&from).is_some()
                || matches!(self.claim(&from), Some(Claim::Amount(_) | Claim::Nothing))
                || self.leaves_nothing(from.txid)
        };
        is_all_own && brought == owed + left && known.spends().all(is_bounded)
    }

    /// Whether a transfer shows that the remainders among the wallet's inputs were all zero. They were
    /// if Kestrel signed it, its other inputs add up to what it spells out, and nothing was left over.
    fn spells_out_its_inputs(&mut self, txid: Txid, known: &Known) -> bool {
        let Sums { brought, owed, left, .. } = self.sums(txid, known);
        known.moved.is_some() || brought == owed && left == 0 && self.is_vouched_for(txid, known)
    }

    fn sums(&mut self, txid: Txid, known: &Known) -> Sums {
        if let Some(&sums) = self.sums.get(&txid) {
            return sums;
        }
        let (wallet, mut brought) = (self.wallet, 0);
        for from in known.spends().filter(|from| wallet.own_key(from).is_some()) {
            brought += u128::from(match (self.recorded(&from), self.claim(&from)) {
                (Some(amount), _) | (None, Some(Claim::Amount(amount))) => amount.0,
                _ => 0,
            });
        }
        let claims = &self.claims[&txid];
        let needed = claims.amounts.values().map(|it| u128::from(it.0)).sum();
        let left = claims.remainder.and_then(|vout| self.recorded(&OutPoint::new(txid, vout)));
        let left = left.map_or(0, |it| it.0.into());
        let (is_all_own, is_swap) = (wallet.is_all_own(known), Wallet::is_swap(known));
        let is_purchase =
            is_swap && !is_all_own && wallet.own_key(&OutPoint::new(txid, 0)).is_none();
        let sums = Sums { brought, owed: if is_purchase { 0 } else { needed }, left, is_all_own };
        self.sums.insert(txid, sums);
        sums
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
            let (known, network) = (self.wallet.graph.txs.get(&txid)?, &self.wallet.network);
            let marked = self.wallet.is_marked(txid);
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
