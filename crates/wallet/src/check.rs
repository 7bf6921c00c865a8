//! The one gate before any signature. It takes nothing on trust from whoever built the
//! transaction, this wallet included: it runs the real token rules and counts what comes back.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::absolute::LockTime;
use bitcoin::key::Keypair;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::transaction::Version;
use bitcoin::{
    OutPoint, Psbt, TapSighashType, Transaction, TxOut, Witness, XOnlyPublicKey, taproot,
};
use kestrel_chain::TxMerkleNode;
use kestrel_ledger::{Delta, Entry, Tokens, View, preview};

use crate::draft::SIGNATURE_VBYTES;
use crate::graph::{Moved, is_recovery};
use crate::keys::SECP;
use crate::limits::{MAX_RELAYED_CHAIN, MAX_RELAYED_CHAIN_VBYTES};
use crate::pending::{ancestry, cluster, progeny};
use crate::{Error, Ledger, Wallet};

/// A change in the wallet's holdings, fee included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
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
}

impl Checked {
    pub fn psbt(&self) -> &Psbt {
        &self.psbt
    }
}

/// The ledger, and the entries that a transaction's unconfirmed ancestors would give this wallet.
///
/// A transfer of confirmed entries moves the same tokens on every fork that mines it. A recovery
/// does not, since another may win the race, so its outputs and all that rests on them are left out.
/// Nothing here is taken from what the wallet recorded of those ancestors: each is replayed.
struct WithPending<'a> {
    ledger: &'a dyn Ledger,
    pending: BTreeMap<OutPoint, Entry>,
}

impl<'a> WithPending<'a> {
    fn new(wallet: &Wallet, ledger: &'a dyn Ledger, tx: &Transaction) -> Result<Self, Error> {
        let mut view = Self { ledger, pending: BTreeMap::new() };
        let (height, mark) = (ledger.block().height + 1, Some(wallet.network.mark));
        for txid in ancestry(&wallet.graph, tx.input.iter().map(|it| it.previous_output.txid)) {
            let ancestor = &wallet.graph.txs[&txid].tx;
            if !is_recovery(ancestor)
                && let Ok(delta) =
                    preview(&view, height, mark, ancestor).map_err(Error::unsafe_because)?
            {
                let is_own = |entry: &Entry| wallet.keys.owner(entry.owner.script()).is_some();
                view.pending.extend(delta.created.into_iter().filter(|(_, entry)| is_own(entry)));
            }
        }
        Ok(view)
    }
}

impl View for WithPending<'_> {
    fn entry(&self, outpoint: &OutPoint) -> Option<Entry> {
        self.ledger.entry(outpoint).or_else(|| self.pending.get(outpoint).copied())
    }

    fn genesis_height(&self) -> u32 {
        self.ledger.genesis_height()
    }

    fn merkle_root(&self, height: u32) -> Option<TxMerkleNode> {
        self.ledger.merkle_root(height)
    }
}

pub(crate) fn require(holds: bool, otherwise: &str) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Error::unsafe_because(otherwise)) }
}

impl Wallet {
    /// Says why an unconfirmed output's tokens can't be replayed from the ledger.
    fn why_tokens_are_missing(&self, outpoint: &OutPoint) -> Error {
        let ancestors = ancestry(&self.graph, [outpoint.txid]);
        if ancestors.iter().any(|txid| !self.is_all_own(&self.graph.txs[txid])) {
            let why = "these tokens come from a transaction that a reorganisation removed; try \
                again once that is mined again";
            return Error::WrongState(why.into());
        }
        Error::unsafe_because("it spends unconfirmed tokens that may never arrive")
    }

    /// Passes `psbt` only if, on any fork that mines it, the wallet changes by `least` or better.
    /// Of the wallet's outputs it may spend only those that `may_spend`.
    pub(crate) fn check(
        &self,
        ledger: &dyn Ledger,
        psbt: Psbt,
        may_spend: impl Fn(&OutPoint) -> bool,
        least: Net,
    ) -> Result<Checked, Error> {
        let tx = &psbt.unsigned_tx;
        require(
            tx.version == Version::TWO && tx.lock_time == LockTime::ZERO,
            "it has a time lock or an odd version",
        )?;
        let prevouts: Option<Vec<TxOut>> =
            psbt.inputs.iter().map(|input| input.witness_utxo.clone()).collect();
        let prevouts = prevouts.filter(|prevouts| prevouts.len() == tx.input.len());
        let prevouts =
            prevouts.ok_or_else(|| Error::unsafe_because("an input is not native segwit"))?;
        let distinct: BTreeSet<_> = tx.input.iter().map(|input| input.previous_output).collect();
        require(distinct.len() == tx.input.len(), "it spends an output twice")?;
        self.check_relayed(tx)?;

        let view = WithPending::new(self, ledger, tx)?;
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
                if parent.and_then(|parent| parent.created(outpoint.vout)) > Some(Tokens::ZERO)
                    && view.entry(outpoint).is_none()
                {
                    return Err(self.why_tokens_are_missing(outpoint));
                }
                net.coin -= i128::from(prevout.value.to_sat());
            } else {
                require(
                    !input.sequence.is_relative_lock_time(),
                    "the other side's input has a time lock",
                )?;
                let entry = view.entry(outpoint);
                require(
                    entry.is_none_or(|entry| entry.recovered.is_none()),
                    "the other side's tokens come straight from a recovery",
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
        Ok(Checked { psbt, prevouts, moved, net })
    }

    /// Refuses what full nodes would: a repeat, or one more in too long a chain of unconfirmed ones.
    fn check_relayed(&self, tx: &Transaction) -> Result<(), Error> {
        if self.graph.txs.contains_key(&tx.compute_txid()) {
            return Err(Error::WrongState("the wallet already holds this very transaction".into()));
        }
        let inputs = || tx.input.iter().map(|input| input.previous_output);
        let rivals = inputs().flat_map(|from| self.graph.spenders(&from)).map(|(txid, _)| txid);
        let evicted = progeny(&self.graph, rivals);
        let mut kin = cluster(&self.graph, inputs().map(|from| from.txid));
        kin.retain(|txid| !evicted.contains(txid) && !self.is_outranked(&self.graph.txs[txid]));
        let vbytes =
            self.weigh(&kin).1 + tx.vsize() as u64 + SIGNATURE_VBYTES * inputs().count() as u64;
        if kin.len() >= MAX_RELAYED_CHAIN || !kin.is_empty() && vbytes > MAX_RELAYED_CHAIN_VBYTES {
            return Err(Error::WrongState(
                "this rests on more unconfirmed transactions than full nodes relay; wait for a block"
                    .into(),
            ));
        }
        Ok(())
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
    pub(crate) fn sign(
        &self,
        ledger: &dyn Ledger,
        checked: &Checked,
    ) -> Result<Transaction, Error> {
        let signer = self.signer.as_ref().ok_or(Error::Locked)?;
        if !ledger.is_synced() {
            return Err(Error::Unsynced);
        }
        let Checked { psbt, prevouts, .. } = checked;
        let mut signed = psbt.unsigned_tx.clone();
        let mut hasher = SighashCache::new(&psbt.unsigned_tx);
        for (index, (input, prevout)) in signed.input.iter_mut().zip(prevouts).enumerate() {
            input.witness = match self.keys.owner(&prevout.script_pubkey) {
                Some(key) => sign_input(&mut hasher, index, prevouts, &signer.keypair(key))?,
                None => psbt.inputs[index].final_script_witness.clone().unwrap_or_default(),
            };
        }
        Ok(signed)
    }
}

/// A taproot key-path signature over the whole transaction.
pub(crate) fn sign_input(
    hasher: &mut SighashCache<&Transaction>,
    index: usize,
    prevouts: &[TxOut],
    keypair: &Keypair,
) -> Result<Witness, Error> {
    let all = Prevouts::All(prevouts);
    let digest = hasher.taproot_key_spend_signature_hash(index, &all, TapSighashType::Default);
    let digest = digest.map_err(Error::unsafe_because)?.into();
    Ok(Witness::from_slice(&[SECP.sign_schnorr_no_aux_rand(&digest, keypair).serialize()]))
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
