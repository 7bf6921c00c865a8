//! Kestrel as the outside signer, on a machine with no ledger.
//!
//! The node that made a PSBT may be lying. So a [`Review`] holds only what the signatures commit to, or what
//! the signer's own keys prove, and a PSBT whose worst outcome can't be told that way is refused.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::bip32::KeySource;
use bitcoin::sighash::SighashCache;
use bitcoin::{
    Psbt, Script, TapLeafHash, TapSighashType, Transaction, TxOut, Txid, XOnlyPublicKey,
};
use kestrel_chain::is_marked;
use kestrel_ledger::{Owner, Payload};
use kestrel_messages::Ending;
use serde::Serialize;

use crate::api::Units;
use crate::base::{Error, MAX_COIN, Network, Result, is_signed, require, stated_tokens, value_of};
use crate::keys::{Branch, KeyId, Sign, Signer, Unsigned};

const OFFER: TapSighashType = TapSighashType::SinglePlusAnyoneCanPay;
const UNSEEN_OFFER: &str = "This machine has no ledger, so it can't tell whether the seller's output holds the tokens. If it does not, the coin is paid all the same.";
const OWN_TOKENS: &str = "This purchase also spends from your token account, so the tokens that it pays you may be your own.";
const DETACHES: &str = "This spends from your token account as plain coin. Any tokens there are detached, until `kestrel reattach` recovers them.";
const MAY_BE_VOID: &str = "This machine has no ledger, so it can't tell whether the inputs hold the tokens above. If they hold fewer, no tokens move, and yours are detached until `kestrel reattach` recovers them.";

type Origins = BTreeMap<XOnlyPublicKey, (Vec<TapLeafHash>, KeySource)>;

/// What signing a PSBT allows.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Review {
    /// Anyone may take `tokens` for `price`, until the output that holds them is spent.
    Offer { tokens: Units, price: Units, opening: Txid },
    Transaction {
        txid: Txid,
        outputs: Vec<Paid>,
        /// By how much the wallet's base coin changes, with the fee.
        coin: Units,
        fee: Units,
        /// It is an offer's ending, which no block can hold before this Unix time.
        not_before: Option<u64>,
        is_recovery: bool,
        warnings: Vec<&'static str>,
    },
}

/// One output of a transaction.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Paid {
    pub address: String,
    pub tokens: Units,
    pub coin: Units,
    /// The part of `coin` that returns what a seller's input brings, and so is no part of the price.
    pub returned: Units,
    /// The signer has derived its key, and a restore would find it.
    pub own: bool,
}

/// A PSBT's inputs, as far as a signature would vouch for them.
struct Inputs {
    prevouts: Vec<TxOut>,
    own: Vec<(usize, KeyId)>,
    sighash: TapSighashType,
}

impl Signer {
    pub fn descriptors(&self, network: &Network) -> Vec<String> {
        crate::keys::write_descriptors(self.public_keys(), network.coin_type)
    }

    pub fn review(&self, network: &Network, psbt: &Psbt) -> Result<Review> {
        let inputs = self.inputs(psbt)?;
        // Change on a key past the rings would be lost to a restore, and a customer is credited
        // with what a deposit key gets.
        let keys = psbt.outputs.iter().zip(&psbt.unsigned_tx.output).map(|(fields, output)| {
            self.key_of(&fields.tap_key_origins, &output.script_pubkey)
                .filter(|key| key.index < network.ring_keys && !key.branch.is_deposit())
        });
        let keys = Vec::from_iter(keys);
        self.require_no_own_offer(network, &inputs, &keys)?;
        match inputs.sighash {
            OFFER => review_offer(psbt, &inputs, &keys),
            _ => review_transaction(network, &psbt.unsigned_tx, &inputs, &keys),
        }
    }

    /// An offer of this wallet's is already signed, and passes for another's if its origin is left out. What
    /// it spends would then be missing from the total. One on a key past the rings is known by its payout,
    /// or else counts as a loss of that payout.
    fn require_no_own_offer(
        &self,
        network: &Network,
        inputs: &Inputs,
        paid_keys: &[Option<KeyId>],
    ) -> Result<()> {
        let is_other = |at: &usize| inputs.own.iter().all(|(own, _)| own != at);
        let others = Vec::from_iter((0..inputs.prevouts.len()).filter(is_other));
        let pays_wallet = others.iter().any(|&at| matches!(paid_keys.get(at), Some(Some(_))));
        let spent =
            BTreeSet::from_iter(others.iter().map(|&at| &inputs.prevouts[at].script_pubkey));
        let mut rings = (0..network.ring_keys)
            .flat_map(|index| Branch::RINGS.map(|branch| KeyId { branch, index }));
        require(
            others.is_empty()
                || !pays_wallet && !rings.any(|key| spent.contains(&self.script(key))),
            "it passes off this wallet's own offer or coin as another's",
        )
    }

    /// Adds the signatures of this wallet's inputs to a PSBT that passes its review.
    pub fn sign_psbt(&self, network: &Network, psbt: &mut Psbt) -> Result<()> {
        self.review(network, psbt)?;
        let Inputs { prevouts, own, sighash } = self.inputs(psbt)?;
        let request = Unsigned { tx: &psbt.unsigned_tx, prevouts: &prevouts, inputs: own, sighash };
        for (&(at, _), signature) in request.inputs.iter().zip(self.sign_inputs(&request)?) {
            psbt.inputs[at].tap_key_sig = Some(signature);
        }
        Ok(())
    }

    /// An origin only hints at an index. A key is the wallet's if deriving it gives the script.
    fn key_of(&self, origins: &Origins, script: &Script) -> Option<KeyId> {
        let (_, (_, path)) = origins.values().next()?;
        let index = u32::from(*path.into_iter().last().filter(|step| step.is_normal())?);
        let mut keys = Branch::all().into_iter().map(|branch| KeyId { branch, index });
        keys.find(|&key| self.script(key) == *script)
    }

    /// A taproot signature covers the value and script of what it spends, so a false one voids it.
    fn inputs(&self, psbt: &Psbt) -> Result<Inputs> {
        let prevouts: Option<Vec<_>> =
            psbt.inputs.iter().map(|input| input.witness_utxo.clone()).collect();
        let prevouts = prevouts
            .ok_or_else(|| Error::unsafe_because("it does not say what each input spends"))?;
        require(
            value_of(&prevouts).max(value_of(&psbt.unsigned_tx.output)) <= MAX_COIN,
            "it moves more coin than there can be",
        )?;
        let keys =
            Vec::from_iter(psbt.inputs.iter().zip(&prevouts).map(|(input, prevout)| {
                self.key_of(&input.tap_key_origins, &prevout.script_pubkey)
            }));
        let own =
            Vec::from_iter(keys.iter().enumerate().filter_map(|(at, key)| Some((at, (*key)?))));
        require(
            !own.is_empty(),
            "none of its inputs is this wallet's; check the words, their BIP39 passphrase and the network",
        )?;
        let has_type =
            |sighash| own.iter().all(|&(at, _)| psbt.inputs[at].taproot_hash_ty() == Ok(sighash));
        let sighash =
            [TapSighashType::Default, OFFER].into_iter().find(|&sighash| has_type(sighash));
        let sighash = sighash.ok_or_else(|| {
            Error::unsafe_because("it asks for a kind of signature that Kestrel never makes")
        })?;

        // An input of the wallet's that passed for another's could be signed in a second PSBT.
        let mut tx = psbt.unsigned_tx.clone();
        for (input, fields) in tx.input.iter_mut().zip(&psbt.inputs) {
            input.witness = fields.final_script_witness.clone().unwrap_or_default();
        }
        let mut hasher = SighashCache::new(&tx);
        let mut others = (0..keys.len()).filter(|&at| keys[at].is_none());
        require(
            others.all(|at| is_signed(&mut hasher, at, &prevouts)),
            "an input is neither this wallet's nor signed by its owner",
        )?;
        Ok(Inputs { prevouts, own, sighash })
    }
}

/// The signature gives away all that the output holds. The opening's txid commits to how much that is.
fn review_offer(psbt: &Psbt, inputs: &Inputs, keys: &[Option<KeyId>]) -> Result<Review> {
    let tx = &psbt.unsigned_tx;
    let is_lot = tx.input.len() == 1 && inputs.own[0].1.branch == Branch::Offer;
    require(is_lot, "it offers an output that is not set apart for an offer")?;
    require(
        matches!(keys, [Some(key)] if key.branch.is_coin()),
        "the offer's price would not go to this wallet",
    )?;
    let lot = tx.input[0].previous_output;
    let opening = psbt.inputs[0]
        .non_witness_utxo
        .as_ref()
        .filter(|opening| opening.compute_txid() == lot.txid);
    let tokens = opening
        .and_then(|opening| stated_tokens(&Payload::from_transaction(opening).ok()?, lot.vout));
    let tokens = tokens
        .ok_or_else(|| Error::unsafe_because("it does not show how many tokens the offer sells"))?;
    let price = value_of(&tx.output).checked_sub(value_of(&inputs.prevouts));
    let price = price.ok_or_else(|| Error::unsafe_because("the offer would pay its buyer"))?;
    Ok(Review::Offer { tokens: tokens.into(), price: price.into(), opening: lot.txid })
}

fn review_transaction(
    network: &Network,
    tx: &Transaction,
    inputs: &Inputs,
    keys: &[Option<KeyId>],
) -> Result<Review> {
    let (txid, payload) = (tx.compute_txid(), Payload::from_transaction(tx).ok());
    let data =
        Vec::from_iter(tx.output.iter().filter(|output| output.script_pubkey.is_op_return()));
    require(value_of(data.iter().copied()) == 0, "it burns coin")?;
    let is_transfer = matches!(payload, Some(Payload::Transfer { .. }));
    let is_recovery = matches!(payload, Some(Payload::Recovery { .. }));
    require(
        data.len() == usize::from(is_transfer || is_recovery),
        "it carries data that is no transfer or recovery of tokens",
    )?;
    require(
        data.is_empty() || is_marked(txid, network.mark),
        "it lacks this network's mark, and so would move no tokens",
    )?;
    if let Some(Payload::Transfer { remainder, .. }) = payload {
        require(
            keys[remainder as usize].is_some(),
            "all tokens that it does not count out would leave this wallet",
        )?;
    }
    let fee = value_of(&inputs.prevouts).checked_sub(value_of(&tx.output));
    let fee = fee.ok_or_else(|| Error::unsafe_because("it spends more than it has"))?;

    let mut outputs = Vec::new();
    for ((output, key), vout) in tx.output.iter().zip(keys).zip(0..) {
        let script = &output.script_pubkey;
        let tokens = payload.as_ref().and_then(|payload| stated_tokens(payload, vout));
        let address = match tokens {
            _ if script.is_op_return() => continue,
            Some(_) => Owner::from_script(script.as_bytes()).map(|owner| owner.to_string()),
            None => network.address_of(script),
        };
        let (at, coin) = (vout as usize, output.value.to_sat());
        let brought = inputs.prevouts.get(at).filter(|_| inputs.own.iter().all(|it| it.0 != at));
        let returned = brought.map(|from| from.value.to_sat()).filter(|&brought| brought <= coin);
        outputs.push(Paid {
            address: address
                .ok_or_else(|| Error::unsafe_because("it pays a script that has no address"))?,
            tokens: tokens.unwrap_or(0).into(),
            coin: coin.into(),
            returned: returned.unwrap_or(0).into(),
            own: key.is_some(),
        });
    }
    let kept: i128 = outputs.iter().filter(|paid| paid.own).map(|paid| paid.coin.0).sum();
    let spent = value_of(inputs.own.iter().map(|&(at, _)| &inputs.prevouts[at]));
    let is_purchase = inputs.own.len() < tx.input.len();
    let spends_tokens = inputs.own.iter().any(|(_, key)| !key.branch.is_coin());
    let warnings = [
        (is_purchase, UNSEEN_OFFER),
        (is_purchase && spends_tokens, OWN_TOKENS),
        (spends_tokens && !is_transfer, DETACHES),
        (spends_tokens && outputs.iter().any(|paid| paid.tokens > Units(0)), MAY_BE_VOID),
    ];
    Ok(Review::Transaction {
        txid,
        outputs,
        coin: Units(kept - i128::from(spent)),
        fee: fee.into(),
        not_before: Ending::new(tx.clone()).map(|ending| ending.time()),
        is_recovery,
        warnings: warnings
            .into_iter()
            .filter_map(|(applies, text)| applies.then_some(text))
            .collect(),
    })
}
