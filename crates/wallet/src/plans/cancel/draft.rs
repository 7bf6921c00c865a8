//! What a cancellation spends, which coin pays its fee, and what else it stops.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, TxIn, TxOut, Txid};
use kestrel_ledger::Tokens;

use crate::base::{
    Error, Fee, Ledger, MIGRATION_VERSION, RENEWAL_FEE_FACTOR, Result, items, spends,
};
use crate::facts::{Known, Lineage, ancestry, progeny};
use crate::intents::Threat;
use crate::plans::{Canceller, Draft, Funded, Spendable};

/// Prices a cancellation, whose inputs decide what it replaces.
type Pricing<'a> = &'a dyn Fn(&Draft) -> Result<Fee>;

/// What one of the wallet's outputs rests on, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Basis {
    Sound,
    /// A deposit that a fork has removed, and that may come back.
    Removed,
    Doubtful,
}

impl Canceller<'_> {
    /// Moves an offer's tokens. Only a marked spend takes the entry from under the offer's signature.
    pub fn draft_withdrawal(&self, lot: OutPoint) -> Draft {
        let held = self.entries.get(&lot).map(|entry| entry.amount);
        let made = || {
            let opening = self.graph.txs.get(&lot.txid)?;
            // A fork may remove an opening that only the search found. The check before signing
            // replays that to test its claim.
            opening.created(lot.vout).or_else(|| match opening.block {
                Some(_) => self.tokens_of_ended_offer(lot),
                None => self.amounts().claimed(&lot),
            })
        };
        let inputs =
            self.graph.output(&lot).map(|prevout| (self.network.input(lot), prevout.clone()));
        self.draft_to_self(Vec::from_iter(inputs), held.or_else(made).unwrap_or_default().0)
    }

    /// The same in a wallet that may be behind the ledger or ahead of it. None if neither has the amount.
    pub(super) fn draft_withdrawal_by(&self, ledger: &dyn Ledger, lot: OutPoint) -> Option<Draft> {
        let tokens = ledger.entry(&lot).map(|it| it.amount).or_else(|| self.amount_on(&lot))?;
        Some(self.draft_to_self(self.draft_withdrawal(lot).inputs, tokens.0))
    }

    /// Takes back the inputs of a transaction. It leaves out those that could sink the
    /// cancellation, as far as the others do for all of `threats`.
    pub fn draft_rival(&self, txid: Txid, threats: &[Threat]) -> Result<Draft> {
        let [sound, removed, any] =
            [Basis::Sound, Basis::Removed, Basis::Doubtful].map(|it| self.inputs_of(txid, it));
        let shuts_out = |threat: &Threat| {
            let known = &self.graph.txs[&threat.txid];
            sound.iter().any(|(input, _)| known.input_of(&input.previous_output).is_some())
        };
        let mut inputs = match () {
            _ if threats.iter().all(shuts_out) => sound,
            _ if !removed.is_empty() => removed,
            _ if !any.is_empty() => any,
            _ => return Err(Error::WrongState(self.why_no_rival(txid))),
        };
        self.carry_tag(&self.graph.txs[&txid].tx, &mut inputs);
        self.mark_cancellation(&self.graph.txs[&txid], &mut inputs);
        // No replay has shown what a transaction from before a restore spends, but the ledger does. If a
        // fork has removed its parent too, the check before signing replays that to test its claim.
        let mut amounts = self.amounts();
        let spent = inputs.iter().filter_map(|(TxIn { previous_output: from, .. }, _)| {
            let held = self.entries.get(from).map(|entry| entry.amount);
            held.or_else(|| amounts.spent(txid, from)).or_else(|| amounts.claimed(from))
        });
        let tokens = spent.map(|amount| amount.0).sum();
        // A migration's inputs come into the rings by its cancellation too.
        let is_migration = self.graph.txs[&txid].tx.version == MIGRATION_VERSION;
        Ok(Draft { is_migration, ..self.draft_to_self(inputs, tokens) })
    }

    fn why_no_rival(&self, txid: Txid) -> String {
        let known = &self.graph.txs[&txid];
        match known.spends().find_map(|from| self.passed_to(known, &from)) {
            Some(later) => format!(
                "item {later} has taken its coins, and ends it once that is mined; a cancellation \
                 would only stop item {later}"
            ),
            None => "it spends only tokens whose recovery a reorganisation removed; try again \
                once that is mined again"
                .into(),
        }
    }

    /// The later item that has taken one of a transaction's inputs, and is likely to be mined.
    fn passed_to(&self, known: &Known, from: &OutPoint) -> Option<u64> {
        let later = self.graph.spenders(from).find(|(txid, it)| {
            let is_later =
                it.made.is_some() && it.stamp > known.stamp && it.activity != known.activity;
            is_later && !it.dead && self.view().is_sound(*txid)
        });
        later?.1.activity
    }

    /// A transaction's inputs that are the wallet's and rest on nothing worse than `worst`, unsigned.
    pub(super) fn inputs_of(&self, txid: Txid, worst: Basis) -> Vec<(TxIn, TxOut)> {
        let known = &self.graph.txs[&txid];
        let own = known.tx.input.iter().filter_map(|input| {
            let basis = self.basis(&input.previous_output)?;
            // Taking it back from a later item would evict that for nothing.
            let is_kept = self.passed_to(known, &input.previous_output).is_none();
            (basis <= worst && is_kept).then_some(())?;
            let prevout = self.graph.output(&input.previous_output)?.clone();
            Some((TxIn { witness: Default::default(), ..input.clone() }, prevout))
        });
        own.collect()
    }

    /// False if the output is another's, or has the tokens of a removed recovery, which may come back
    /// without them.
    fn can_take_back(&self, from: &OutPoint) -> bool {
        let parent = self.graph.txs.get(&from.txid).filter(|_| self.own_key(from).is_some());
        parent.is_some_and(|parent| {
            let recovers = parent.moved.as_ref().is_some_and(|moved| moved.is_recovery)
                && parent.created(from.vout) != Some(Tokens::ZERO);
            !recovers || parent.block.is_some()
        })
    }

    fn basis(&self, from: &OutPoint) -> Option<Basis> {
        let is_foreign = |txid: &Txid| self.graph.txs[txid].made.is_none();
        match () {
            _ if !self.can_take_back(from) => None,
            _ if self.may_be_spent_in_gap(from) => Some(Basis::Doubtful),
            _ if !self.view().is_sound(from.txid) => Some(Basis::Doubtful),
            _ if ancestry(self.graph, [from.txid]).iter().any(is_foreign) => Some(Basis::Removed),
            _ => Some(Basis::Sound),
        }
    }

    /// The other items that a cancellation or a new version of item `id` stops, and what to tell of all
    /// that it evicts. The `spared` ones don't count.
    pub fn side_effects(
        &self,
        id: u64,
        spent: impl Iterator<Item = OutPoint>,
        spared: &[u64],
        replacement: &str,
    ) -> (Vec<u64>, Vec<String>) {
        let evicted = self.graph.evicted_by(spent);
        let own = evicted.iter().map(|txid| &self.graph.txs[txid]).filter(|it| self.is_own(it));
        let is_other = |it: &u64| *it != id && !spared.contains(it);
        let touched: BTreeSet<_> = own.filter_map(|it| it.activity).filter(is_other).collect();
        let (mut stopped, mut redone, mut slowed) = (Vec::new(), Vec::new(), Vec::new());
        for (other, item) in
            touched.iter().filter_map(|&it| Some((it, self.activities.get(it).ok()?)))
        {
            // A list's old part does not go on either, since an earlier part's new version shuts it out.
            let is_superseded = |txid| {
                let mut replacements =
                    self.view().get(txid).into_iter().flat_map(|it| &it.replacements);
                !item.is_cancel_asked(self.graph) && replacements.any(|by| !evicted.contains(by))
            };
            match item
                .threats(self.graph)
                .iter()
                .all(|it| evicted.contains(&it.txid) || is_superseded(it.txid))
            {
                true if item.is_cancel_asked(self.graph) => {}
                true => stopped.push(other),
                false if item.is_cancel_asked(self.graph) => redone.push(other),
                false => slowed.push(other),
            }
        }
        let mut warnings = Vec::new();
        if !stopped.is_empty() {
            warnings.push(format!(
                "This also stops {}, which can't be mined without item {id} or its coins. Order \
                 again what you still want, once the {replacement} is mined.",
                items(&stopped)
            ));
        }
        if !redone.is_empty() {
            warnings.push(format!(
                "This also stops the cancellation of {}, whose fee came from item {id}. {}",
                items(&redone),
                if self.has_seed {
                    "That is signed anew, at up to the usual fee rate."
                } else {
                    "Order that again."
                }
            ));
        }
        if !slowed.is_empty() {
            warnings.push(format!(
                "A version of {} rests on item {id}. Another version does not, and goes on.",
                items(&slowed)
            ));
        }
        let mut stops = [stopped, redone].concat();
        stops.sort_unstable();
        (stops, warnings)
    }

    /// A cancellation can't wait for a block, so what its own inputs can't pay comes from the safest
    /// coin there is. That may rest on nothing doubtful, unless the cancellation's other inputs do too.
    pub(super) fn fund_cancellation(&self, draft: &Draft, price: Pricing<'_>) -> Result<Funded> {
        let doubts = self.view().doubts(draft.spends().map(|from| from.txid));
        let evicted = self.graph.evicted_by(draft.spends());
        let ancestors = Lineage::of(self.graph, draft.spends(), &[]);
        // The inputs of another copy's order count as free, though the draft has them already.
        let used = ancestors.transactions().flat_map(|(_, tx)| spends(tx)).chain(draft.spends());
        let taken = self.view().iter().filter(|(_, open)| open.is_taken);
        let taken = taken.flat_map(|(txid, _)| self.graph.txs[&txid].spends());
        let used = BTreeSet::from_iter(used.chain(taken).chain(self.spent.iter().copied()));
        let is_standby = self.is_standby(draft.spends());
        let is_new_doubt =
            |txid: &Txid| self.view().doubt(*txid).is_some() && !doubts.contains(txid);
        let unfit = self.graph.open.iter().copied().filter(is_new_doubt);
        let unfit = BTreeSet::from_iter(progeny(self.graph, unfit.chain(evicted.iter().copied())));
        let may_join = |from: OutPoint| {
            let lineage = || Lineage::of(self.graph, draft.spends().chain([from]), &[]);
            !used.contains(&from)
                && !unfit.contains(&from.txid)
                && (is_standby || !self.evicted.contains(&from.txid))
                && !ancestors.transactions().any(|(txid, _)| evicted.contains(&txid))
                && !lineage().conflicts(&draft.unfunded())
        };
        let from = |mut coins: Vec<Spendable>| {
            coins.retain(|coin| {
                coin.confirmed && !used.contains(&coin.outpoint) || may_join(coin.outpoint)
            });
            self.fund_padded(draft.clone(), coins, price(draft)?)
        };
        let coins = self.coins();
        let change =
            Vec::from_iter(self.change.iter().filter(|it| it.1 == is_standby).map(|it| it.0));
        let for_trade = || [coins.for_trade().coin, change.clone()].concat();
        let mut settled = coins.for_payment();
        settled.retain(|coin| {
            !coin.may_be_spent && self.is_final(&self.graph.txs[&coin.outpoint.txid])
        });
        let free = || {
            let paid = from(settled.coin.clone()).or_else(|_| from(coins.for_payment().coin));
            let Ok(paid) = paid else { return from(for_trade()) };
            // Making up for a cheap parent may cost far more than a second cancellation would.
            let owed = |coin| self.graph.owed_for_parents(draft.spends().chain(coin), paid.rate);
            let mut cheap = for_trade();
            cheap.retain(|coin| coin.confirmed || owed(Some(coin.outpoint)) <= owed(None));
            let is_far_cheaper = |cheap: &Funded| RENEWAL_FEE_FACTOR * cheap.fee < paid.fee;
            let pays_for_coin =
                self.graph.owed_for_parents(spends(&paid.psbt.unsigned_tx), paid.rate) > owed(None);
            Ok(pays_for_coin
                .then(|| from(cheap).ok())
                .flatten()
                .filter(is_far_cheaper)
                .unwrap_or(paid))
        };
        let tied = || {
            // A replacement may rest on no unconfirmed transaction that its rivals don't (BIP125, rule 2).
            let rivals = Vec::from_iter(self.graph.conflicts_with(draft.spends()));
            let is_replacement = price(draft).is_ok_and(|fee| fee.replaced.is_some())
                && rivals.iter().any(|&rival| self.view().is_sound(rival));
            let is_relayed = |from: OutPoint| {
                let mut spent = rivals.iter().flat_map(|rival| self.graph.txs[rival].spends());
                !is_replacement
                    || !self.graph.open.contains(&from.txid)
                    || spent.any(|input| input.txid == from.txid)
            };
            let tied = self.tied_coins(draft, &evicted).into_iter();
            let tied = tied.filter(|&(from, _)| may_join(from) && is_relayed(from));
            let best = tied.max_by_key(|(from, prevout)| {
                let is_confirmed = !self.graph.open.contains(&from.txid);
                (is_confirmed != is_standby, prevout.value)
            });
            let ((from, prevout), mut draft) = (best?, draft.clone());
            draft.inputs.push((self.network.input(from), prevout));
            price(&draft).and_then(|fee| self.fund_padded(draft, Vec::new(), fee)).ok()
        };
        // One that may never be needed should keep no free coin from other orders.
        let spare = is_standby.then(|| from(change.clone()).ok().or_else(tied)).flatten();
        spare.map_or_else(|| free().or_else(|refusal| tied().ok_or(refusal)), Ok)
    }

    /// Whether a cancellation with these inputs is needed only if something unlikely is mined.
    pub(super) fn is_standby(&self, mut inputs: impl Iterator<Item = OutPoint>) -> bool {
        inputs.any(|from| !self.view().is_sound(from.txid) || self.evicted.contains(&from.txid))
    }

    /// The base coin that waits only for a block, or for transactions that are withdrawn or `evicted`.
    fn tied_coins(&self, draft: &Draft, evicted: &BTreeSet<Txid>) -> Vec<(OutPoint, TxOut)> {
        let pending = self.graph.pending();
        let touched = pending.iter().flat_map(|(txid, it)| it.spends().chain(it.outpoints(*txid)));
        let may_go = |txid: &Txid| evicted.contains(txid) || self.view().is_withdrawn(*txid);
        let is_tied = |from: &OutPoint| {
            self.can_take_back(from)
                && !self.may_hold_tokens(from)
                && !self.graph.txs[&from.txid].dead
                && draft.spends().all(|drafted| drafted != *from)
                && self.graph.spenders(from).all(|(txid, it)| {
                    // Wanted orders may rest on one that had ended, and was then mined for a while.
                    it.dead || it.block.is_none() && progeny(self.graph, [txid]).iter().all(may_go)
                })
        };
        let tied = touched.filter(is_tied);
        tied.filter_map(|from| Some((from, self.graph.output(&from)?.clone()))).collect()
    }
}
