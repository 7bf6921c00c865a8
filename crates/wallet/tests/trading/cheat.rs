//! A trader's keys in other hands: software that builds and signs whatever it likes.

use std::collections::BTreeMap;

use bitcoin::absolute::LockTime;
use bitcoin::bip32::{DerivationPath, Xpriv};
use bitcoin::key::{Keypair, TapTweak};
use bitcoin::secp256k1::Secp256k1;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, NetworkKind, OutPoint, Psbt, Script, ScriptBuf, Sequence, TapSighashType, Transaction,
    TxIn, TxOut, Witness,
};
use kestrel_chain::is_marked;
use kestrel_ledger::{Payload, Tokens, find_nonce};

use crate::trader::Trader;
use crate::world::{MARK, RING_KEYS, World};

pub struct Cheat(BTreeMap<ScriptBuf, Keypair>);

pub fn output(value: u64, script: &Script) -> TxOut {
    TxOut { value: Amount::from_sat(value), script_pubkey: script.into() }
}

pub fn input(outpoint: OutPoint) -> TxIn {
    TxIn {
        previous_output: outpoint,
        sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
        ..TxIn::default()
    }
}

pub fn payload(amounts: &[(u32, u64)], remainder: u32) -> TxOut {
    let amounts = amounts.iter().map(|&(vout, amount)| (vout, Tokens(amount))).collect();
    output(0, &Payload::Transfer { amounts, remainder }.script(0))
}

pub fn prevout(world: &World, outpoint: OutPoint) -> TxOut {
    world.transaction(outpoint.txid).unwrap().output[outpoint.vout as usize].clone()
}

/// An unsigned transaction, marked if and only if it has a payload.
pub fn build(inputs: &[OutPoint], outputs: Vec<TxOut>) -> Transaction {
    let input = inputs.iter().copied().map(input).collect();
    let mut tx =
        Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input, output: outputs };
    if find_nonce(&mut tx, MARK).is_err() {
        while is_marked(tx.compute_txid(), MARK) {
            tx.output[0].value -= Amount::ONE_SAT;
        }
    }
    tx
}

impl Cheat {
    pub fn new(trader: &Trader) -> Self {
        Self::with_far_keys(trader, &[])
    }

    /// It also has the keys at these indices, which are outside the rings.
    pub fn with_far_keys(trader: &Trader, far: &[u32]) -> Self {
        let (secp, mut keys) = (Secp256k1::new(), BTreeMap::new());
        let master =
            Xpriv::new_master(NetworkKind::Test, trader.seed().bytes().as_slice()).unwrap();
        for branch in ["0'/0", "0'/1", "4936532'/0", "4936532'/1", "4936532'/2"] {
            let path: DerivationPath = format!("m/86'/1'/{branch}").parse().unwrap();
            let chain = master.derive_priv(&secp, &path).unwrap();
            for index in (0..RING_KEYS).chain(far.iter().copied()) {
                let key = chain.derive_priv(&secp, &[index.into()]).unwrap().to_keypair(&secp);
                let script = ScriptBuf::new_p2tr(&secp, key.x_only_public_key().0, None);
                keys.insert(script, key.tap_tweak(&secp, None).to_keypair());
            }
        }
        Self(keys)
    }

    /// Signs the inputs that it has keys for, and leaves the others as they are.
    pub fn sign(&self, world: &World, tx: Transaction) -> Transaction {
        let prevouts = tx.input.iter().map(|input| prevout(world, input.previous_output)).collect();
        self.sign_for(tx, prevouts)
    }

    /// The same for a proposal, whose parents the chain may not have seen.
    pub fn sign_with(&self, psbt: &Psbt) -> Transaction {
        let prevouts =
            psbt.inputs.iter().map(|input| input.witness_utxo.clone().unwrap()).collect();
        self.sign_for(psbt.clone().extract_tx_unchecked_fee_rate(), prevouts)
    }

    fn sign_for(&self, mut tx: Transaction, prevouts: Vec<TxOut>) -> Transaction {
        for (index, key) in prevouts
            .iter()
            .enumerate()
            .filter_map(|(at, out)| Some((at, self.0.get(&out.script_pubkey)?)))
        {
            let all = Prevouts::All(&prevouts);
            let digest = SighashCache::new(&tx).taproot_key_spend_signature_hash(
                index,
                &all,
                TapSighashType::Default,
            );
            let signature = Secp256k1::new().sign_schnorr_no_aux_rand(&digest.unwrap().into(), key);
            tx.input[index].witness = Witness::from_slice(&[signature.serialize()]);
        }
        tx
    }

    /// A proposal with its own signatures.
    pub fn propose(&self, world: &World, tx: Transaction) -> Psbt {
        let mut psbt = Psbt::from_unsigned_tx(tx.clone()).unwrap();
        for (slot, input) in psbt.inputs.iter_mut().zip(self.sign(world, tx).input) {
            slot.witness_utxo = Some(prevout(world, input.previous_output));
            slot.final_script_witness = Some(input.witness).filter(|witness| !witness.is_empty());
        }
        psbt
    }

    /// Spends an output as an ordinary wallet would, with `fee_from` for the fee, and sends that.
    pub fn spend_plainly(
        &self,
        world: &mut World,
        outpoint: OutPoint,
        fee_from: OutPoint,
    ) -> Transaction {
        let coin = prevout(world, fee_from);
        let tx = build(
            &[outpoint, fee_from],
            vec![output(coin.value.to_sat() - 50_000, &coin.script_pubkey)],
        );
        let tx = self.sign(world, tx);
        world.send(tx.clone()).unwrap();
        tx
    }

    /// Its largest unspent output without tokens.
    pub fn coin(&self, world: &World) -> OutPoint {
        self.largest(world, |output, tokens| if tokens == 0 { output.value.to_sat() } else { 0 })
    }

    /// Its unspent output with the most tokens.
    pub fn tokens(&self, world: &World) -> OutPoint {
        self.largest(world, |_, tokens| tokens)
    }

    fn largest(&self, world: &World, worth: impl Fn(&TxOut, u64) -> u64) -> OutPoint {
        let entries = &world.shown().at.ledger.entries;
        let outputs = world.sent.iter().flat_map(|tx| {
            (0..)
                .zip(&tx.output)
                .map(|(vout, output)| (OutPoint::new(tx.compute_txid(), vout), output))
        });
        let own = outputs.filter(|(at, output)| {
            self.0.contains_key(&output.script_pubkey) && world.base.utxo(at, false).is_some()
        });
        own.max_by_key(|(at, output)| {
            worth(output, entries.get(at).map_or(0, |entry| entry.amount.0))
        })
        .unwrap()
        .0
    }
}
