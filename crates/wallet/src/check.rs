//! The one gate before any signature. It takes nothing on trust from whoever built the
//! transaction, this wallet included: it runs the real token rules and counts what comes back.

use std::collections::BTreeSet;

use bitcoin::absolute::LockTime;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::transaction::Version;
use bitcoin::{OutPoint, Psbt, TapSighashType, Transaction, TxOut, Txid, XOnlyPublicKey, taproot};
use kestrel_ledger::{Delta, Entry, Tokens, View, preview};
use kestrel_messages::Ending;

use crate::activity::Role;
use crate::draft::{SIGNATURE_VBYTES, value_of};
use crate::graph::{Known, Made, Moved, Parent, is_recovery, spends};
use crate::keys::{SECP, owner};
use crate::limits::{MAX_COIN, MAX_RELAYED_CHAIN, MAX_RELAYED_CHAIN_VBYTES, MAX_RELAYED_CLUSTER};
use crate::lineage::{Lineage, WithPending, too_long_chain};
use crate::pending::{ancestry, cluster, progeny};
use crate::signing::Unsigned;
use crate::tags::tag_in;
use crate::{Error, Ledger, Wallet};

/// A change in the wallet's holdings, fee included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Net {
    pub tokens: i128,
    pub coin: i128,
}

impl Net {
    pub fn after_fee(self, fee: u64) -> Self {
        Self { coin: self.coin - i128::from(fee), ..self }
    }
}

/// A transaction that has passed the gate. Nothing else can be signed.
pub(crate) struct Checked {
    psbt: Psbt,
    pub prevouts: Vec<TxOut>,
    pub moved: Moved,
    pub net: Net,
    pub foreign: Vec<Parent>,
}

impl Checked {
    pub fn psbt(&self) -> &Psbt {
        &self.psbt
    }

    /// The record of it for a wallet that pays `fee`, and whose `change` is the last output.
    pub fn made(&self, fee: u64, change: bool) -> Made {
        Made { prevouts: self.prevouts.clone(), fee, change }
    }
}

pub(crate) fn require(holds: bool, otherwise: &str) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Error::unsafe_because(otherwise)) }
}

impl Wallet {
    /// Says why an unconfirmed output's tokens can't be replayed from the ledger.
    fn why_tokens_are_missing(&self, outpoint: &OutPoint) -> Error {
        let ancestors = ancestry(&self.graph, [outpoint.txid]);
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
        let mut paid = tx.output.iter().filter(|output| !output.script_pubkey.is_op_return());
        spends(tx).all(|from| self.own_key(&from).is_some())
            && paid.all(|output| self.keys.owner(&output.script_pubkey).is_some())
    }

    /// What an offer's output held before a mined transaction spent it.
    pub(crate) fn tokens_of_ended_offer(&self, lot: OutPoint) -> Option<Tokens> {
        self.activities.listed.get(&lot).and(self.graph.mined_spender(&lot))?;
        self.amount_on(&lot)
    }

    /// The entry that an unconfirmed output or an ended offer had, or was to have.
    fn recorded_entry(&self, outpoint: OutPoint) -> Option<(OutPoint, Entry)> {
        let tokens =
            self.unconfirmed_tokens(outpoint).or_else(|| self.tokens_of_ended_offer(outpoint));
        let tokens = tokens.filter(|&tokens| tokens > Tokens::ZERO)?;
        Some((outpoint, Entry::new(tokens, owner(&self.graph.output(&outpoint)?.script_pubkey))))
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
    pub(crate) fn check(
        &self,
        ledger: &dyn Ledger,
        psbt: Psbt,
        foreign: Vec<Parent>,
        may_spend: impl Fn(&OutPoint) -> bool,
        least: Net,
    ) -> Result<Checked, Error> {
        self.check_chain(&psbt.unsigned_tx, &foreign)?;
        self.check_signed(ledger, psbt, foreign, may_spend, least)
    }

    /// The same for a swap that its taker has signed, which passes even if its chain has since been
    /// filled by other descendants, or lengthened by a fork. The taker could not see that, and would pay to
    /// cancel a swap that only has to wait for a block. Refusing would not protect the maker either, since
    /// a taker can fill a chain with transactions that the maker never sees.
    pub(crate) fn check_signed(
        &self,
        ledger: &dyn Ledger,
        psbt: Psbt,
        foreign: Vec<Parent>,
        may_spend: impl Fn(&OutPoint) -> bool,
        least: Net,
    ) -> Result<Checked, Error> {
        let tx = &psbt.unsigned_tx;
        let is_ending = Ending::is_form_of(tx) && self.keeps_all(tx);
        require(
            tx.version == Version::TWO
                && (tx.lock_time == LockTime::ZERO
                    || is_ending
                    || tag_in(tx.lock_time).is_some() && self.may_tag_lock_time(tx)),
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
        let lineage = Lineage::of(&self.graph, spends(tx), &foreign);
        if !is_ending {
            self.check_new(tx)?;
        }
        if lineage.conflicts(tx) {
            // The two sides may disagree on which of two rivals providers have taken.
            return Err(Error::BadOffer("it rests on transactions that exclude each other"));
        }

        let mut view = WithPending::new(self, ledger, &lineage)?;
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
                    self.graph.output(outpoint) == Some(prevout),
                    "it misstates one of this wallet's coins",
                )?;
                let parent = self.graph.txs.get(&outpoint.txid).filter(|it| it.block.is_none());
                let has_tokens = |parent: &Known| match parent.created(outpoint.vout) {
                    Some(tokens) => tokens > Tokens::ZERO,
                    None => self.own_key(outpoint).is_some_and(|key| !key.branch.is_coin()),
                };
                if parent.is_some_and(has_tokens) && view.entry(outpoint).is_none() {
                    return Err(self.why_tokens_are_missing(outpoint));
                }
                net.coin -= i128::from(prevout.value.to_sat());
            } else {
                require(
                    !input.sequence.is_relative_lock_time()
                        || input.sequence == self.input(*outpoint).sequence,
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
        for output in tx.output.iter().filter(|output| !output.script_pubkey.is_op_return()) {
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
        Ok(Checked { psbt, prevouts, moved, net, foreign })
    }

    /// Refuses a repeat.
    fn check_new(&self, tx: &Transaction) -> Result<(), Error> {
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

    /// Refuses a transaction whose unconfirmed relatives are too many for full nodes.
    pub(crate) fn check_chain(&self, tx: &Transaction, foreign: &[Parent]) -> Result<(), Error> {
        let lineage = Lineage::of(&self.graph, spends(tx), foreign);
        check_ancestors(tx, &lineage)?;
        self.check_kin(tx, &lineage)
    }

    /// Refuses one more descendant, or one more in a cluster, than full nodes would take.
    fn check_kin(&self, tx: &Transaction, lineage: &Lineage) -> Result<(), Error> {
        let evicted = self.graph.evicted_by(spends(tx));
        let staying = |mut kin: Vec<Txid>| {
            kin.retain(|txid| !evicted.contains(txid) && !self.view().is_outranked(*txid));
            kin
        };
        let own_fit = |kin: Vec<Txid>, most| fits(tx, kin.len(), most, self.graph.weigh(&kin).1);
        let ancestors = || lineage.transactions().map(|(txid, _)| txid);
        let is_relayed = own_fit(staying(cluster(&self.graph, ancestors())), MAX_RELAYED_CLUSTER)
            && ancestors()
                .all(|it| own_fit(staying(progeny(&self.graph, [it])), MAX_RELAYED_CHAIN));
        is_relayed.then_some(()).ok_or_else(too_long_chain)
    }

    fn run_rules(
        &self,
        view: &WithPending<'_>,
        height: u32,
        tx: &Transaction,
    ) -> Result<Moved, Error> {
        let mut inputs = tx.input.iter().map(|input| input.previous_output);
        let has_payload = tx.output.iter().any(|output| output.script_pubkey.is_op_return());
        let delta = match preview(view, height, Some(self.network.mark), tx)
            .map_err(Error::unsafe_because)?
        {
            Ok(delta) => delta,
            Err(_) if !has_payload => Delta::default(),
            Err(void) => return Err(Error::Unsafe(format!("it would move no tokens: {void}"))),
        };
        let moves = |from: OutPoint| {
            view.entry(&from).is_none() || delta.spent.iter().any(|(spent, _)| *spent == from)
        };
        require(inputs.all(moves), "it would spend a token output as plain coin")?;
        let (spent, created) = (self.keys.amounts(&delta.spent), self.keys.amounts(&delta.created));
        Ok(Moved::of(tx, tx.compute_txid(), &spent, &created))
    }

    /// Signs the wallet's inputs over the whole transaction, and keeps the others' witnesses.
    /// An order asks [`Wallet::ready_to_sign`] once for all of its signatures, so it never stops halfway.
    pub(crate) fn sign(&self, checked: &Checked) -> Result<Transaction, Error> {
        self.sign_inputs(&checked.psbt, &checked.prevouts)
    }

    /// The same without the gate, for a transaction that a block has held, and so is signed already.
    pub(crate) fn sign_inputs(
        &self,
        psbt: &Psbt,
        prevouts: &[TxOut],
    ) -> Result<Transaction, Error> {
        let signer = self.custody.signer()?;
        let keys = prevouts.iter().map(|prevout| self.keys.owner(&prevout.script_pubkey));
        let inputs = keys.enumerate().filter_map(|(index, key)| Some((index, key?))).collect();
        let (tx, sighash) = (&psbt.unsigned_tx, TapSighashType::Default);
        let mut signed = Unsigned { tx, prevouts, inputs, sighash }.signed_by(signer)?;
        for ((input, given), prevout) in signed.input.iter_mut().zip(&psbt.inputs).zip(prevouts) {
            if self.keys.owner(&prevout.script_pubkey).is_none() {
                input.witness = given.final_script_witness.clone().unwrap_or_default();
            }
        }
        Ok(signed)
    }
}

/// Refuses a transaction with more unconfirmed ancestors than full nodes would take.
fn check_ancestors(tx: &Transaction, lineage: &Lineage) -> Result<(), Error> {
    let sizes: Vec<_> = lineage.transactions().map(|(_, tx)| tx.vsize() as u64).collect();
    let is_relayed = fits(tx, sizes.len(), MAX_RELAYED_CHAIN, sizes.iter().sum());
    is_relayed.then_some(()).ok_or_else(too_long_chain)
}

/// Whether `tx` can join `count` transactions of `others` virtual bytes where `most` are allowed.
fn fits(tx: &Transaction, count: usize, most: usize, others: u64) -> bool {
    let vbytes = tx.vsize() as u64 + SIGNATURE_VBYTES * tx.input.len() as u64;
    count < most && (count == 0 || vbytes + others <= MAX_RELAYED_CHAIN_VBYTES)
}

/// Whether an input's witness is a good taproot key-path signature.
pub(crate) fn is_signed(
    hasher: &mut SighashCache<&Transaction>,
    index: usize,
    prevouts: &[TxOut],
) -> bool {
    let mut verify = || {
        let witness = &hasher.transaction().input[index].witness;
        let signature =
            taproot::Signature::from_slice(witness.nth(0).filter(|_| witness.len() == 1)?).ok()?;
        // The default type must be left out, never written.
        (signature.to_vec() == witness[0]).then_some(())?;
        let key =
            XOnlyPublicKey::from_slice(prevouts[index].script_pubkey.as_bytes().get(2..)?).ok()?;
        let digest = hasher.taproot_key_spend_signature_hash(
            index,
            &Prevouts::All(prevouts),
            signature.sighash_type,
        );
        SECP.verify_schnorr(&signature.signature, &digest.ok()?.into(), &key).ok()
    };
    verify().is_some()
}
