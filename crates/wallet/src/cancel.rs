//! Cancelling. An item may have several versions, and on each chain that can still mine one of
//! them a cancellation must be valid too. One transaction usually does for all. Where it can't,
//! the others are signed with it, so that a wallet that is locked afterwards has them.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Psbt, TxIn, TxOut, Txid};
use kestrel_ledger::Tokens;

use crate::activity::{Activity, Role};
use crate::amounts::Amounts;
use crate::api::State;
use crate::coins::{Coins, Spendable};
use crate::draft::{Draft, Fee, Funded};
use crate::error::{coin, items};
use crate::graph::{Known, spends};
use crate::keys::Branch;
use crate::limits::RENEWAL_FEE_FACTOR;
use crate::lineage::Lineage;
use crate::order::Item;
use crate::pending::{ancestry, progeny};
use crate::plan::Plan;
use crate::view::Threat;
use crate::{Error, Ledger, Wallet};

/// Prices a cancellation, whose inputs decide what it replaces.
type Pricing<'a> = &'a dyn Fn(&Draft) -> Result<Fee, Error>;

/// What an offer's cancellation does with an opening that is not mined.
#[derive(Clone, Copy)]
pub(crate) enum Opening {
    /// It spends the offer's output, if a child can end the offer.
    Keep,
    Replace,
}

/// What one of the wallet's outputs rests on, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Basis {
    Sound,
    /// A deposit that a fork has removed, and that may come back.
    Removed,
    Doubtful,
}

impl Wallet {
    /// A cancellation that the owner orders. If an unmined opening's chain has no room for a child, it
    /// replaces the opening.
    pub(crate) fn plan_cancel(&self, id: u64, rate: Option<u64>) -> Result<Plan, Error> {
        let plan = self.plan_gentle_cancel(id, rate)?;
        if self.check_chain(&plan.funded.psbt.unsigned_tx, &[]).is_ok() {
            return Ok(plan);
        }
        self.plan_outbidding(id, rate, Opening::Replace)
    }

    /// What providers refuse is outbid too if that can be done, since some full node may hold it.
    fn plan_outbidding(&self, id: u64, rate: Option<u64>, opening: Opening) -> Result<Plan, Error> {
        let plan = |may_hold: &dyn Fn(Txid) -> bool| {
            self.plan_cancel_with(id, opening, &|draft| self.outbid(draft, rate, may_hold))
        };
        plan(&|_| true).or_else(|_| plan(&|txid| !self.verdicts.is_refused(txid)))
    }

    /// A cancellation that leaves a sound opening, and all that rests on it, alone.
    pub(crate) fn plan_gentle_cancel(&self, id: u64, rate: Option<u64>) -> Result<Plan, Error> {
        match self.plan_outbidding(id, rate, Opening::Keep) {
            Err(short @ Error::InsufficientCoin { .. }) => {
                let has_rate = |plan: &Plan| rate.is_none_or(|rate| rate <= plan.funded.rate);
                self.plan_cancel_from_reserve(id).filter(has_rate).ok_or(short)
            }
            plan => plan,
        }
    }

    /// For when fees have outgrown an offer's reserve and no coin can make up the rest. A slow
    /// cancellation is better than none.
    pub(crate) fn plan_cancel_from_reserve(&self, id: u64) -> Option<Plan> {
        let threats = self.read(self.activities.get(id).ok()?).unanswered();
        let mut lots = threats.into_iter().filter_map(|threat| threat.lot);
        let funded = self.spend_reserve(lots.find(|lot| self.view().is_sound(lot.txid))?)?;
        let warnings = vec![format!(
            "The wallet has no coin to add to what the offer holds, so this pays less than the usual \
             fee rate and may be slow. Raise the fee of item {id} once there is coin."
        )];
        Some(Plan { warnings, ..Plan::of(Item::Old(id), Role::Cancel, funded) })
    }

    /// The version or the lot that a cancellation is to race. It refuses an item that can't be cancelled.
    pub(crate) fn threat_to_cancel(&self, id: u64) -> Result<Threat, Error> {
        let activity = self.activities.get(id)?;
        let (state, _) = self.assess(activity);
        let refusal = || Error::WrongState(format!("item {id} is {state}, and can't be cancelled"));
        let deal = self.read(activity).open_version(Role::Deal);
        if deal.is_some_and(|(txid, _)| self.view().is_spurned(txid)) {
            let why =
                "needs no cancellation: providers refuse it, so it is not sent and holds no coin";
            return Err(Error::WrongState(format!("item {id} {why}")));
        }
        let is_open = match state {
            State::Signed | State::Pending | State::Reorged => true,
            State::Cancelling => !self.is_being_cancelled(activity),
            _ => false,
        };
        let (threats, unanswered) =
            (activity.threats(&self.graph), self.read(activity).unanswered());
        let role = if activity.offers.is_empty() { Role::Deal } else { Role::Split };
        let likeliest = self.read(activity).version(role).map(|(txid, _)| txid);
        let is_own = |it: &&Threat| it.lot.is_some() || self.is_own(&self.graph.txs[&it.txid]);
        let threat = threats.iter().filter(is_own).max_by_key(|it| {
            let frees_coins = it.lot.is_none() && !self.inputs_of(it.txid, Basis::Sound).is_empty();
            let is_unanswered = it.lot.is_none() && unanswered.contains(it);
            (is_unanswered, frees_coins, Some(it.txid) == likeliest)
        });
        threat.copied().filter(|_| is_open).ok_or_else(refusal)
    }

    pub(crate) fn plan_cancel_with(
        &self,
        id: u64,
        opening: Opening,
        price: Pricing<'_>,
    ) -> Result<Plan, Error> {
        let (activity, threat) = (self.activities.get(id)?, self.threat_to_cancel(id)?);
        let (threats, unanswered) =
            (activity.threats(&self.graph), self.read(activity).unanswered());
        let has_child = |lot: &OutPoint| match opening {
            Opening::Keep => !self.must_replace_opening(*lot, price),
            Opening::Replace => !self.graph.open.contains(&lot.txid),
        };
        let draft = match threat.lot.filter(has_child) {
            Some(lot) => self.draft_withdrawal(lot),
            None => self.draft_rival(threat.txid, &threats)?,
        };

        let (stops, mut warnings) = self.side_effects(id, &draft, &[], "cancellation");
        let is_left = |it: &Threat| {
            let mut spent = self.graph.txs[&it.txid].spends().chain(it.lot);
            !spent.any(|from| draft.spends().any(|drafted| drafted == from))
        };
        if threat.lot.is_none() && unanswered.iter().any(is_left) {
            warnings.push(format!(
                "Another version of item {id} rests on what a reorganisation removed. If that comes \
                 back, it takes a second cancellation, which {} and has its own fee.", if self.vault().is_ok() { "is signed now" } else { "you must then order" }
            ));
        }
        let funded = self.fund_cancellation(draft, price)?;
        let inputs = &funded.psbt.unsigned_tx.input;
        if self.vault().is_ok() && inputs.len() > 1 && threat.lot == Some(inputs[0].previous_output)
        {
            warnings.push(format!(
                "If a race or a reorganisation takes the coin for this fee, the offer is cancelled anew \
                 at the usual fee rate, but for no more than twice the lost fee, the reserve or {}.",
                coin(self.most_for_renewal(id, funded.fee)?)
            ));
        }
        Ok(Plan { stops, warnings, ..Plan::of(Item::Old(id), Role::Cancel, funded) })
    }

    /// A child would share the fate of an opening that can't be mined. And another copy's opening that
    /// a fork has dropped may hold an unknown amount, or all the wallet's coin, which no child frees.
    fn must_replace_opening(&self, lot: OutPoint, price: Pricing<'_>) -> bool {
        let is_doubtful = !self.view().is_sound(lot.txid);
        let opening = &self.graph.txs[&lot.txid];
        if opening.made.is_some() {
            return is_doubtful;
        }
        let can_have_child = || {
            opening.moved.is_some()
                && !Coins::of(self)
                    .for_trade()
                    .coin
                    .iter()
                    .all(|coin| opening.input_of(&coin.outpoint).is_some())
                && self.fund_cancellation(self.draft_withdrawal(lot), price).is_ok()
        };
        self.graph.open.contains(&lot.txid)
            && !self.inputs_of(lot.txid, Basis::Doubtful).is_empty()
            && (is_doubtful || !can_have_child())
    }

    /// Whether a cancellation of this wallet's is on its way, and another could do no more.
    pub(crate) fn is_being_cancelled(&self, activity: &Activity) -> bool {
        let cancellation = self.read(activity).open_version(Role::Cancel);
        !self.read(activity).has_lost_cancellation()
            && cancellation.is_some_and(|it| it.1.made.is_some() && self.view().is_sound(it.0))
    }

    /// Signs a cancellation against each version of an item that has none. They are sent once they
    /// can be mined. One that can't be paid for now is left to [`Wallet::cancel_unattended`].
    pub(crate) fn answer_threats(&mut self, ledger: &dyn Ledger, id: u64, rate: u64) {
        let unanswered = |wallet: &Self| {
            // What may be spent on a live swap is limited, and so is left to that too.
            let item = wallet.activities.get(id).ok().filter(|it| it.negotiation.is_none());
            let item = item.filter(|it| it.is_cancel_asked(&wallet.graph));
            item.map_or_else(Vec::new, |item| wallet.read(item).unanswered())
        };
        if !unanswered(self).is_empty() {
            self.sign_again(ledger, id);
        }
        for threat in unanswered(self) {
            if unanswered(self).contains(&threat) {
                let plan = self.plan_answer(id, threat, rate);
                let _ = plan.and_then(|plan| self.commit_cancellation(ledger, plan));
            }
        }
    }

    /// Signs the very cancellation that another copy of the wallet made, and that a fork has removed.
    /// The chain gave it without its signatures. Full nodes mostly still hold it, and a new one would
    /// evict what that copy has built on it. Says whether there was one to sign.
    pub(crate) fn sign_again(&mut self, ledger: &dyn Ledger, id: u64) -> bool {
        let removed = self
            .activities
            .get(id)
            .ok()
            .and_then(|item| self.read(item).open_version(Role::Cancel));
        let removed = removed.filter(|(txid, known)| {
            known.made.is_none() && self.is_all_own(known) && self.view().is_sound(*txid)
        });
        let plan = removed.and_then(|(txid, known)| {
            let mut psbt = Psbt::from_unsigned_tx(known.tx.clone()).ok()?;
            for (input, from) in psbt.inputs.iter_mut().zip(known.spends()) {
                input.witness_utxo = self.graph.output(&from).cloned();
            }
            let fee = psbt.fee().ok()?.to_sat();
            let last = self.own_key(&known.outpoints(txid).last()?);
            let change = last.is_some_and(|key| key.branch.is_coin());
            let funded = Funded { psbt, fee, rate: self.fee_estimate(), change };
            Some(Plan::of(Item::Old(id), Role::Cancel, funded))
        });
        plan.is_some_and(|plan| self.commit_cancellation(ledger, plan).is_ok())
    }

    fn commit_cancellation(&mut self, ledger: &dyn Ledger, plan: Plan) -> Result<u64, Error> {
        let checked = self.check_plan(ledger, &plan)?;
        let made = checked.made(plan.funded.fee, plan.funded.change);
        self.commit(0, plan.item, plan.role, &checked, made)
    }

    /// An unasked cancellation of one version or lot, which outbids nothing and leaves an opening alone.
    pub(crate) fn plan_answer(&self, id: u64, threat: Threat, rate: u64) -> Result<Plan, Error> {
        let draft = match threat.lot {
            Some(lot) => self.draft_withdrawal(lot),
            None => self.draft_rival(threat.txid, &[threat])?,
        };
        let plan = |funded| Plan::of(Item::Old(id), Role::Cancel, funded);
        let at = |rate| self.fund_cancellation(draft.clone(), &|_| Ok(Fee::at(rate))).map(plan);
        let from_reserve = threat.lot.and_then(|lot| self.spend_reserve(lot)).map(plan);
        match at(rate) {
            Ok(usual) => self.limit_unasked_fee(id, usual, at, from_reserve),
            Err(refusal) => from_reserve.ok_or(refusal),
        }
    }

    /// Moves an offer's tokens. Only a marked spend takes the entry from under the offer's signature.
    pub(crate) fn draft_withdrawal(&self, lot: OutPoint) -> Draft {
        let held = self.entries.get(&lot).map(|entry| entry.amount);
        let made = || {
            let opening = self.graph.txs.get(&lot.txid)?;
            // A fork may remove an opening that only the search found. The check before signing
            // replays that to test its claim.
            opening.created(lot.vout).or_else(|| match opening.block {
                Some(_) => self.tokens_of_ended_offer(lot),
                None => Amounts::of(self).claimed(&lot),
            })
        };
        let inputs = self.graph.output(&lot).map(|prevout| (self.input(lot), prevout.clone()));
        self.draft_to_self(Vec::from_iter(inputs), held.or_else(made).unwrap_or_default().0)
    }

    /// Takes back the inputs of a transaction. It leaves out those that could sink the
    /// cancellation, as far as the others do for all of `threats`.
    fn draft_rival(&self, txid: Txid, threats: &[Threat]) -> Result<Draft, Error> {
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
        // No replay has shown what a transaction from before a restore spends, but the ledger does. If a
        // fork has removed its parent too, the check before signing replays that to test its claim.
        let mut amounts = Amounts::of(self);
        let spent = inputs.iter().filter_map(|(TxIn { previous_output: from, .. }, _)| {
            let held = self.entries.get(from).map(|entry| entry.amount);
            held.or_else(|| amounts.spent(txid, from)).or_else(|| amounts.claimed(from))
        });
        let tokens = spent.map(|amount| amount.0).sum();
        Ok(self.draft_to_self(inputs, tokens))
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

    pub(crate) fn draft_to_self(&self, inputs: Vec<(TxIn, TxOut)>, tokens: u64) -> Draft {
        let mut draft = Draft { inputs, ..Draft::default() };
        if tokens > 0 {
            draft.pay_tokens(self.carrier(Branch::TokenChange), tokens);
        }
        draft
    }

    /// A transaction's inputs that are the wallet's and rest on nothing worse than `worst`, unsigned.
    fn inputs_of(&self, txid: Txid, worst: Basis) -> Vec<(TxIn, TxOut)> {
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
            _ if ancestry(&self.graph, [from.txid]).iter().any(is_foreign) => Some(Basis::Removed),
            _ => Some(Basis::Sound),
        }
    }

    /// The other items that a cancellation or a new version of item `id` stops, and what to tell of all
    /// that it evicts. The `spared` ones don't count.
    pub(crate) fn side_effects(
        &self,
        id: u64,
        draft: &Draft,
        spared: &[u64],
        replacement: &str,
    ) -> (Vec<u64>, Vec<String>) {
        let evicted = self.graph.evicted_by(draft.spends());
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
                !item.is_cancel_asked(&self.graph) && replacements.any(|by| !evicted.contains(by))
            };
            match item
                .threats(&self.graph)
                .iter()
                .all(|it| evicted.contains(&it.txid) || is_superseded(it.txid))
            {
                true if item.is_cancel_asked(&self.graph) => {}
                true => stopped.push(other),
                false if item.is_cancel_asked(&self.graph) => redone.push(other),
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
                if self.vault().is_ok() {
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
    fn fund_cancellation(&self, draft: Draft, price: Pricing<'_>) -> Result<Funded, Error> {
        let doubts = self.view().doubts(draft.spends().map(|from| from.txid));
        let evicted = self.graph.evicted_by(draft.spends());
        let ancestors = Lineage::of(&self.graph, draft.spends(), &[]);
        // The inputs of another copy's order count as free, though the draft has them already.
        let used = ancestors.transactions().flat_map(|(_, tx)| spends(tx)).chain(draft.spends());
        let used = BTreeSet::from_iter(used);
        let is_new_doubt =
            |txid: &Txid| self.view().doubt(*txid).is_some() && !doubts.contains(txid);
        let unfit = self.graph.open.iter().copied().filter(is_new_doubt);
        let unfit = BTreeSet::from_iter(progeny(&self.graph, unfit.chain(evicted.iter().copied())));
        let may_join = |from: OutPoint| {
            let lineage = || Lineage::of(&self.graph, draft.spends().chain([from]), &[]);
            !used.contains(&from)
                && !unfit.contains(&from.txid)
                && !ancestors.transactions().any(|(txid, _)| evicted.contains(&txid))
                && !lineage().conflicts(&draft.unfunded())
        };
        let from = |mut coins: Vec<Spendable>| {
            coins.retain(|coin| {
                coin.confirmed && !used.contains(&coin.outpoint) || may_join(coin.outpoint)
            });
            self.fund_padded(draft.clone(), coins, price(&draft)?)
        };
        let coins = Coins::of(self);
        let mut settled = coins.for_payment();
        settled.retain(|coin| {
            !coin.may_be_spent && self.is_final(&self.graph.txs[&coin.outpoint.txid])
        });
        let free = || {
            let paid = from(settled.coin.clone()).or_else(|_| from(coins.for_payment().coin));
            let Ok(paid) = paid else { return from(coins.for_trade().coin) };
            // Making up for a cheap parent may cost far more than a second cancellation would.
            let owed = |coin| self.owed_for_parents(draft.spends().chain(coin), paid.rate);
            let mut cheap = coins.for_trade().coin;
            cheap.retain(|coin| coin.confirmed || owed(Some(coin.outpoint)) <= owed(None));
            let is_far_cheaper = |cheap: &Funded| RENEWAL_FEE_FACTOR * cheap.fee < paid.fee;
            let pays_for_coin =
                self.owed_for_parents(spends(&paid.psbt.unsigned_tx), paid.rate) > owed(None);
            Ok(pays_for_coin
                .then(|| from(cheap).ok())
                .flatten()
                .filter(is_far_cheaper)
                .unwrap_or(paid))
        };
        let tied = || {
            // A replacement may rest on no unconfirmed transaction that its rivals don't (BIP125, rule 2).
            let rivals = Vec::from_iter(self.graph.conflicts_with(draft.spends()));
            let is_replacement = price(&draft).is_ok_and(|fee| fee.replaced.is_some())
                && rivals.iter().any(|&rival| self.view().is_sound(rival));
            let is_relayed = |from: OutPoint| {
                let mut spent = rivals.iter().flat_map(|rival| self.graph.txs[rival].spends());
                !is_replacement
                    || !self.graph.open.contains(&from.txid)
                    || spent.any(|input| input.txid == from.txid)
            };
            let tied = self.tied_coins(&draft, &evicted).into_iter();
            let tied = tied.filter(|&(from, _)| may_join(from) && is_relayed(from));
            let best = tied.max_by_key(|(from, prevout)| {
                let is_confirmed = !self.graph.open.contains(&from.txid);
                (is_confirmed == doubts.is_empty(), prevout.value)
            });
            let ((from, prevout), mut draft) = (best?, draft.clone());
            draft.inputs.push((self.input(from), prevout));
            price(&draft).and_then(|fee| self.fund_padded(draft, Vec::new(), fee)).ok()
        };
        // One that may never be needed should keep no free coin from other orders.
        let spare = (!doubts.is_empty()).then(|| from(Vec::new()).ok().or_else(tied)).flatten();
        spare.map_or_else(|| free().or_else(|refusal| tied().ok_or(refusal)), Ok)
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
                    it.dead || it.block.is_none() && progeny(&self.graph, [txid]).iter().all(may_go)
                })
        };
        let tied = touched.filter(is_tied);
        tied.filter_map(|from| Some((from, self.graph.output(&from)?.clone()))).collect()
    }
}
