//! The one gate before any signature. It takes nothing on trust from whoever built the
//! transaction, this wallet included: it runs the real token rules and counts what comes back.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{OutPoint, Psbt, Transaction, TxOut, Txid, Witness};
use kestrel_ledger::{Delta, Entry, Tokens, View, preview};
use kestrel_messages::Ending;
use kestrel_messages::tags::tag_in;

use crate::base::{
    CANCELLATION_VBYTES, Error, Fee, INPUT_VBYTES, Ledger, MAX_COIN, MAX_RELAYED_CHAIN,
    MAX_RELAYED_CHAIN_VBYTES, MAX_RELAYED_CLUSTER, MIGRATION_VERSION, Net, Result,
    SIGNATURE_VBYTES, has_relative_lock, is_recovery, items, paid_outputs, require, rests_on,
    spends, tokens_at, value_of,
};
use crate::facts::{
    Known, Lineage, Made, Moved, Parent, WithPending, ancestry, cluster, may_tag_lock_time,
    progeny, too_long_chain,
};
use crate::intents::{Presigned, Role};
use crate::keys::{KeyId, owner};
use crate::plans::{Pen, Plan, Purse};

/// A transaction that has passed the gate. Nothing else can be signed.
pub(crate) struct Checked {
    psbt: Psbt,
    pub txid: Txid,
    pub prevouts: Vec<TxOut>,
    pub moved: Moved,
    pub net: Net,
    pub foreign: Vec<Parent>,
}

impl Checked {
    pub fn psbt(&self) -> &Psbt {
        &self.psbt
    }

    /// It is for a wallet that pays `fee`, and whose `change` is the last output.
    pub fn sign(&self, pen: &Pen, fee: u64, change: bool) -> Result<Presigned> {
        let made = Made { prevouts: self.prevouts.clone(), fee, change };
        Ok(Presigned { tx: pen.sign(&self.psbt, &self.prevouts)?, made, moved: self.moved.clone() })
    }

    /// The same for a cancellation that is kept back.
    pub fn sign_ahead(&self, pen: &Pen, change: bool) -> Result<Presigned> {
        self.sign(pen, self.psbt.fee().map_err(Error::unsafe_because)?.to_sat(), change)
    }

    /// What one of the wallet's outputs will hold.
    pub fn tokens_on(&self, vout: u32) -> Tokens {
        tokens_at(&self.moved.created, vout)
    }

    /// Its transaction, as large as it will be once it is signed.
    fn sized(&self) -> Transaction {
        let mut tx = self.psbt.unsigned_tx.clone();
        tx.input.iter_mut().for_each(|input| input.witness = Witness::from_slice(&[[0; 64]]));
        tx
    }
}

pub(crate) struct Gate<'a> {
    purse: Purse<'a>,
    pub ledger: &'a dyn Ledger,
    /// They are not yet signed, and so not in the wallet.
    earlier: Vec<&'a Checked>,
}
rests_on!(Gate.purse: Purse);

impl<'a> Gate<'a> {
    /// The gate for a transaction that may rest on `earlier` ones of the same order.
    pub fn after(&self, earlier: impl IntoIterator<Item = &'a Checked>) -> Self {
        Self { earlier: Vec::from_iter(earlier), ..*self }
    }

    pub fn check_plan(&self, plan: &Plan) -> Result<Checked> {
        let least = plan.least.after_fee(plan.funded.fee);
        self.check(plan.funded.psbt.clone(), Vec::new(), |_| true, least)
    }

    /// Passes a cancellation or an ending that costs only its fee. It is not sent now, so its chain need
    /// have no room for it.
    pub fn check_kept_back(&self, psbt: Psbt) -> Result<Checked> {
        let least = Net::default().after_fee(psbt.fee().map_err(Error::unsafe_because)?.to_sat());
        self.check_signed(psbt, Vec::new(), |_| true, least)
    }

    /// The unconfirmed transactions that the wallet does not hold: the other side's, and the earlier ones.
    fn parents(&self, foreign: &[Parent]) -> Vec<Parent> {
        let earlier = self.earlier.iter().map(|it| Parent { txid: it.txid, tx: it.sized() });
        foreign.iter().cloned().chain(earlier).collect()
    }

    fn planned(&self, txid: Txid) -> Option<&'a Checked> {
        self.earlier.iter().copied().find(|it| it.txid == txid)
    }

    fn planned_tokens(&self, at: &OutPoint) -> Option<Tokens> {
        Some(self.planned(at.txid)?.tokens_on(at.vout))
    }

    fn output(&self, at: &OutPoint) -> Option<&'a TxOut> {
        let planned = || self.planned(at.txid)?.psbt.unsigned_tx.output.get(at.vout as usize);
        self.graph.output(at).or_else(planned)
    }

    fn own_key(&self, at: &OutPoint) -> Option<KeyId> {
        self.keys.owner(&self.output(at)?.script_pubkey)
    }

    /// Says why an unconfirmed output's tokens can't be replayed from the ledger.
    fn why_tokens_are_missing(&self, outpoint: &OutPoint) -> Error {
        let ancestors = ancestry(self.graph, [outpoint.txid]);
        let known = || ancestors.iter().map(|txid| &self.graph.txs[txid]);
        if known().any(|it| it.was_mined) && known().any(|it| !self.is_all_own(it)) {
            let why = "these tokens come from a transaction that a reorganisation removed; try \
                again once that is mined again";
            return Error::WrongState(why.into());
        }
        Error::unsafe_because("it spends unconfirmed tokens that may never arrive")
    }

    /// Whether a transaction has only this wallet's inputs and outputs, as a cancellation does.
    fn keeps_all(&self, tx: &Transaction) -> bool {
        let mut paid = paid_outputs(tx);
        spends(tx).all(|from| self.own_key(&from).is_some())
            && paid.all(|output| self.keys.owner(&output.script_pubkey).is_some())
    }

    /// The entry that an unconfirmed output or an ended offer had, or was to have.
    fn recorded_entry(&self, outpoint: OutPoint) -> Option<(OutPoint, Entry)> {
        let tokens = self.planned_tokens(&outpoint).or_else(|| self.unconfirmed_tokens(outpoint));
        let tokens = tokens.or_else(|| self.tokens_of_ended_offer(outpoint));
        // An unsynced ledger may be behind the offer's opening, or on a dead fork that has its sale.
        let is_unsure = !self.ledger.is_synced() && self.activities.listed.contains_key(&outpoint);
        let tokens = tokens.or_else(|| is_unsure.then(|| self.amount_on(&outpoint))?);
        let tokens = tokens.filter(|&tokens| tokens > Tokens::ZERO)?;
        Some((outpoint, Entry::new(tokens, owner(&self.output(&outpoint)?.script_pubkey))))
    }

    fn unconfirmed_tokens(&self, outpoint: OutPoint) -> Option<Tokens> {
        let parent = self.graph.txs.get(&outpoint.txid).filter(|it| it.block.is_none())?;
        // A deposit that only the search found was never replayed, but what spends it was.
        let spenders = self.graph.spenders(&outpoint).flat_map(|(_, known)| &known.moved);
        let spent = spenders.flat_map(|moved| &moved.spent).find(|(from, _)| *from == outpoint);
        parent.created(outpoint.vout).or(spent.map(|(_, tokens)| *tokens))
    }

    /// Passes `psbt` only if, on any fork that mines it, the wallet changes by `least` or better.
    /// Of the wallet's outputs it may spend only those that `may_spend`. `foreign` has the
    /// unconfirmed ancestors that the other side has shown.
    pub fn check(
        &self,
        psbt: Psbt,
        foreign: Vec<Parent>,
        may_spend: impl Fn(&OutPoint) -> bool,
        least: Net,
    ) -> Result<Checked> {
        let parents = self.parents(&foreign);
        check_chain(&self.purse, &psbt.unsigned_tx, &parents, &self.earlier)?;
        self.check_fee_coin_stays(&psbt.unsigned_tx)?;
        self.check_signed(psbt, foreign, may_spend, least)
    }

    /// Refuses to give away the last coin that no fork can take, while an offer with no reserve is open.
    /// Its cancellation could otherwise be undone for good.
    fn check_fee_coin_stays(&self, tx: &Transaction) -> Result<()> {
        let bare = self.offers_without_reserve();
        if bare.is_empty() || self.keeps_all(tx) {
            return Ok(());
        }
        let mut coins = self.coins().free_soon().coin;
        coins.retain(|coin| {
            let parent = &self.graph.txs[&coin.outpoint.txid];
            self.is_own(parent) || self.is_final(parent)
        });
        let mut left = BTreeMap::from_iter(coins.iter().map(|coin| (coin.outpoint, coin.value)));
        let mut takes_some = false;
        for tx in self.earlier.iter().map(|it| &it.psbt.unsigned_tx).chain([tx]) {
            spends(tx).for_each(|from| takes_some |= left.remove(&from).is_some());
            let change = (0..).zip(&tx.output).filter(|(_, to)| {
                self.keys.owner(&to.script_pubkey).is_some_and(|key| key.branch.is_coin())
            });
            let txid = tx.compute_txid();
            left.extend(change.map(|(vout, to)| (OutPoint::new(txid, vout), to.value.to_sat())));
        }
        let fee = Fee::at(self.fee_estimate()).of(CANCELLATION_VBYTES + INPUT_VBYTES);
        if !takes_some || left.values().any(|&value| value >= fee + self.network.dust) {
            return Ok(());
        }
        Err(Error::WrongState(format!(
            "this would leave no base coin for cancelling {}, which an earlier release offered with \
             no reserve; first cancel that, or run `kestrel offer remake`",
            items(&bare)
        )))
    }

    /// The same for a swap that its taker has signed, which passes even if its chain has since been
    /// filled by other descendants, or lengthened by a fork. The taker could not see that, and would pay to
    /// cancel a swap that only has to wait for a block. Refusing would not protect the maker either, since
    /// a taker can fill a chain with transactions that the maker never sees.
    pub fn check_signed(
        &self,
        psbt: Psbt,
        foreign: Vec<Parent>,
        may_spend: impl Fn(&OutPoint) -> bool,
        least: Net,
    ) -> Result<Checked> {
        let (tx, purse, ledger) = (&psbt.unsigned_tx, &self.purse, self.ledger);
        let is_ending = Ending::is_form_of(tx) && self.keeps_all(tx);
        let is_migration = tx.version == MIGRATION_VERSION
            && !has_relative_lock(tx)
            && self.keeps_all(tx)
            && spends(tx).all(|from| self.own_key(&from).is_some());
        require(
            (tx.version == Version::TWO || is_migration)
                && (tx.lock_time == LockTime::ZERO
                    || is_ending
                    || tag_in(tx.lock_time).is_some()
                        && may_tag_lock_time(tx, |from| self.own_key(from).is_some())),
            "it has a time lock or an odd version",
        )?;
        let prevouts: Option<Vec<TxOut>> =
            psbt.inputs.iter().map(|input| input.witness_utxo.clone()).collect();
        let prevouts = prevouts.filter(|prevouts| prevouts.len() == tx.input.len());
        let prevouts =
            prevouts.ok_or_else(|| Error::unsafe_because("an input is not native segwit"))?;
        require(
            value_of(&tx.output) <= value_of(&prevouts) && value_of(&prevouts) <= MAX_COIN,
            "it spends more than it has, or more than there can be",
        )?;
        let distinct: BTreeSet<_> = tx.input.iter().map(|input| input.previous_output).collect();
        require(distinct.len() == tx.input.len(), "it spends an output twice")?;
        let parents = self.parents(&foreign);
        let lineage = Lineage::of(purse.graph, spends(tx), &parents);
        if !is_ending {
            self.check_new(tx)?;
        }
        if lineage.conflicts(tx) {
            // The two sides may disagree on which of two rivals providers have taken.
            return Err(Error::BadOffer("it rests on transactions that exclude each other"));
        }

        let mut view = WithPending::new(purse, ledger, &lineage)?;
        if self.keeps_all(tx) && !lineage.transactions().any(|(_, tx)| is_recovery(tx)) {
            // If the record of a removed deposit proved wrong, the tokens would at worst be detached.
            spends(tx).filter_map(|from| self.recorded_entry(from)).for_each(|it| view.assume(it));
        }
        let mut net = Net::default();
        for (input, prevout) in tx.input.iter().zip(&prevouts) {
            // Any other kind of input lets its owner change the txid, and so lose the mark. A false
            // claim here is harmless, since a taproot signature covers every spent script and value.
            require(
                prevout.script_pubkey.is_p2tr() && input.script_sig.is_empty(),
                "an input is not native segwit with taproot",
            )?;
            let outpoint = &input.previous_output;
            if self.own_key(outpoint).is_some() || self.keys.owner(&prevout.script_pubkey).is_some()
            {
                // An offer's input needs no new signature, and its payout would pass for payment.
                require(
                    may_spend(outpoint),
                    "it spends more of this wallet's coins than was agreed",
                )?;
                require(
                    self.output(outpoint) == Some(prevout),
                    "it misstates one of this wallet's coins",
                )?;
                let parent = self.graph.txs.get(&outpoint.txid).filter(|it| it.block.is_none());
                let has_tokens = |parent: &Known| match parent.created(outpoint.vout) {
                    Some(tokens) => tokens > Tokens::ZERO,
                    None => self.own_key(outpoint).is_some_and(|key| !key.branch.is_coin()),
                };
                let is_planned = self.planned_tokens(outpoint) > Some(Tokens::ZERO);
                if (is_planned || parent.is_some_and(has_tokens)) && view.entry(outpoint).is_none()
                {
                    return Err(self.why_tokens_are_missing(outpoint));
                }
                net.coin -= i128::from(prevout.value.to_sat());
            } else {
                require(
                    !input.sequence.is_relative_lock_time()
                        || input.sequence == self.network.input(*outpoint).sequence,
                    "the other side's input has a time lock",
                )?;
                let entry = view.entry(outpoint);
                require(
                    !view.is_unsure(outpoint),
                    "the other side's tokens come straight from a recovery, or from a parent that \
                     may be in the genesis block",
                )?;
                require(
                    entry.is_none_or(|entry| *entry.owner.script() == prevout.script_pubkey),
                    "it misstates who owns a token input",
                )?;
            }
        }
        for output in paid_outputs(tx) {
            let value = output.value.to_sat();
            require(
                value >= self.network.dust_for(&output.script_pubkey),
                "an output is too small for full nodes to relay",
            )?;
            if self.keys.owner(&output.script_pubkey).is_some() {
                net.coin += i128::from(value);
            }
        }

        let moved = self.run_rules(&view, ledger.block().height + 1, tx)?;
        // A recovery's entry is no input of its own, and stays with its owner.
        if !moved.is_recovery {
            net.tokens = moved.net();
        }
        if net.tokens < least.tokens || net.coin < least.coin {
            return Err(Error::Unsafe(format!(
                "it would change this wallet by {} token units and {} base units, not by {} and {}",
                net.tokens, net.coin, least.tokens, least.coin
            )));
        }
        Ok(Checked { txid: tx.compute_txid(), psbt, prevouts, moved, net, foreign })
    }

    /// Refuses a repeat.
    fn check_new(&self, tx: &Transaction) -> Result<()> {
        // Another copy's cancellation comes from the chain unsigned, and may be signed again.
        let is_unsigned_cancellation = |it: &Known| {
            it.made.is_none()
                && matches!(self.activities.purpose(tx.compute_txid(), it), Some((_, Role::Cancel)))
        };
        if self.graph.txs.get(&tx.compute_txid()).is_some_and(|it| !is_unsigned_cancellation(it)) {
            return Err(Error::WrongState("the wallet already holds this very transaction".into()));
        }
        Ok(())
    }

    fn run_rules(&self, view: &WithPending<'_>, height: u32, tx: &Transaction) -> Result<Moved> {
        let mut inputs = tx.input.iter().map(|input| input.previous_output);
        let is_plain = paid_outputs(tx).count() == tx.output.len();
        let delta = match preview(view, height, Some(self.network.mark), tx)
            .map_err(Error::unsafe_because)?
        {
            Ok(delta) => delta,
            Err(_) if is_plain => Delta::default(),
            Err(void) => return Err(Error::Unsafe(format!("it would move no tokens: {void}"))),
        };
        let moves = |from: OutPoint| {
            view.entry(&from).is_none() || delta.spent.iter().any(|(spent, _)| *spent == from)
        };
        require(inputs.all(moves), "it would spend a token output as plain coin")?;
        let (spent, created) = (self.keys.amounts(&delta.spent), self.keys.amounts(&delta.created));
        Ok(Moved::of(tx, tx.compute_txid(), &spent, &created))
    }
}

impl<'a> Purse<'a> {
    pub fn gate(&self, ledger: &'a dyn Ledger) -> Gate<'a> {
        Gate { purse: *self, ledger, earlier: Vec::new() }
    }

    /// Refuses a transaction whose unconfirmed relatives are too many for full nodes.
    pub fn check_chain(&self, tx: &Transaction, foreign: &[Parent]) -> Result<()> {
        check_chain(self, tx, foreign, &[])
    }

    /// Whether full nodes have no room for a signed cancellation, which goes before any that was signed later.
    pub fn is_crowded_out(&self, cancellation: Txid) -> bool {
        let known = &self.graph.txs[&cancellation];
        let evicted = self.graph.evicted_by(known.spends());
        let is_absent = |txid: &Txid| {
            let other = &self.graph.txs[txid];
            evicted.contains(txid)
                || other.order > known.order
                    && matches!(self.activities.purpose(*txid, other), Some((_, Role::Cancel)))
        };
        let lineage = Lineage::of(self.graph, known.spends(), &[]);
        check_ancestors(&known.tx, &lineage).is_err()
            || !has_room(self, &known.tx, &lineage, is_absent, |_| Vec::new())
    }

    /// The same for one that follows the `earlier` ones of its order, and rests on none of them.
    pub fn would_be_crowded_out(&self, tx: &Transaction, earlier: &[&Checked]) -> bool {
        let planned = earlier.iter().map(|it| &it.psbt.unsigned_tx).chain([tx]);
        let evicted = self.graph.evicted_by(planned.flat_map(spends));
        let children = |kin: &[Txid]| {
            let is_child =
                |it: &&Checked| spends(&it.psbt.unsigned_tx).any(|from| kin.contains(&from.txid));
            earlier.iter().copied().filter(is_child).collect()
        };
        let lineage = Lineage::of(self.graph, spends(tx), &[]);
        !has_room(self, tx, &lineage, |txid| evicted.contains(txid), children)
    }
}

/// Refuses one more ancestor, descendant or member of a cluster than full nodes would take. The `earlier`
/// transactions of its order count as relatives of all its ancestors.
fn check_chain(
    purse: &Purse,
    tx: &Transaction,
    parents: &[Parent],
    earlier: &[&Checked],
) -> Result<()> {
    let (graph, lineage) = (&purse.graph, Lineage::of(purse.graph, spends(tx), parents));
    check_ancestors(tx, &lineage)?;
    let planned = earlier.iter().map(|it| &it.psbt.unsigned_tx).chain([tx]);
    let evicted = graph.evicted_by(planned.flat_map(spends));
    // What rests on a transaction that its own order replaces is kept back, and needs no room now.
    let is_relayed = !earlier.is_empty()
        && lineage.transactions().any(|(txid, _)| evicted.contains(&txid))
        || has_room(purse, tx, &lineage, |txid| evicted.contains(txid), |_| earlier.to_vec());
    is_relayed.then_some(()).ok_or_else(too_long_chain)
}

/// Whether `tx` can join its cluster, and the descendants of each of its ancestors. `planned` gives the
/// unsigned transactions that join some of the wallet's before it does.
fn has_room<'a>(
    purse: &Purse,
    tx: &Transaction,
    lineage: &Lineage,
    is_absent: impl Fn(&Txid) -> bool,
    planned: impl Fn(&[Txid]) -> Vec<&'a Checked>,
) -> bool {
    let fit = |mut kin: Vec<Txid>, most| {
        kin.retain(|txid| !is_absent(txid) && !purse.view().is_outranked(*txid));
        let planned = planned(&kin);
        let planned_vbytes: u64 = planned.iter().map(|it| it.sized().vsize() as u64).sum();
        fits(tx, kin.len() + planned.len(), most, purse.graph.weigh(&kin).1 + planned_vbytes)
    };
    let ancestors = || lineage.transactions().map(|(txid, _)| txid);
    fit(cluster(purse.graph, ancestors()), MAX_RELAYED_CLUSTER)
        && ancestors().all(|it| fit(progeny(purse.graph, [it]), MAX_RELAYED_CHAIN))
}

/// Refuses a transaction with more unconfirmed ancestors than full nodes would take.
fn check_ancestors(tx: &Transaction, lineage: &Lineage) -> Result<()> {
    let sizes: Vec<_> = lineage.transactions().map(|(_, tx)| tx.vsize() as u64).collect();
    let is_relayed = fits(tx, sizes.len(), MAX_RELAYED_CHAIN, sizes.iter().sum());
    is_relayed.then_some(()).ok_or_else(too_long_chain)
}

/// Whether `tx` can join `count` transactions of `others` virtual bytes where `most` are allowed.
fn fits(tx: &Transaction, count: usize, most: usize, others: u64) -> bool {
    let vbytes = tx.vsize() as u64 + SIGNATURE_VBYTES * tx.input.len() as u64;
    count < most && (count == 0 || vbytes + others <= MAX_RELAYED_CHAIN_VBYTES)
}
