//! A signature by the owner of an output, which gives a message the standing of that output.

use bitcoin::hashes::Hash;
use bitcoin::secp256k1::{Message, schnorr};
use bitcoin::{OutPoint, Script, TxOut, Txid, XOnlyPublicKey};
use kestrel_chain::{BlockId, Tx};
use kestrel_ledger::{Entry, Owner, Payload, SpendProof, Tokens};
use serde::{Deserialize, Serialize};

use crate::coins::Coins;
use crate::keys::SECP;
use crate::limits::MAX_STAKE_PROOF_BYTES;
use crate::record::Record;
use crate::{Error, Ledger, Network, Wallet};

/// No transaction's digest is made with this hash, so a voucher can spend nothing.
const CONTEXT: &str = "kestrel voucher 1";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub outpoint: OutPoint,
    signature: [[u8; 32]; 2],
    /// For an output that is in no ledger, the transaction that made it.
    pub proof: Option<Box<SpendProof>>,
}

/// An empty listing that replaces the one with the wallet's quotes. It is signed and saved with that,
/// since a wallet that starts after a crash is locked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Retraction {
    pub until: u32,
    pub serial: u64,
    pub voucher: Voucher,
}

/// A taker's signature by one of its coins. Providers can tell whether that coin is unspent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bond {
    pub outpoint: OutPoint,
    pub output: TxOut,
    signature: [[u8; 32]; 2],
}

impl Voucher {
    /// The entry that it stands on. An output of base coin counts as an entry of no tokens. Nothing
    /// shows whether that one is unspent, but making it cost a fee.
    pub fn entry(&self, ledger: &dyn Ledger) -> Option<Entry> {
        let Some(proof) = &self.proof else { return ledger.entry(&self.outpoint) };
        let parent = proof.verify(ledger.merkle_root(proof.height)?)?;
        let (_, script) = parent.outputs().nth(self.outpoint.vout as usize)?;
        let owner = Owner::from_script(script).filter(|_| parent.txid() == self.outpoint.txid)?;
        shows_base_coin(proof, self.outpoint).then(|| Entry::new(Tokens::ZERO, owner))
    }

    /// Whether `owner`, whom its entry names, signed `message`.
    pub fn is_by(&self, owner: &Owner, network: &Network, message: &[u8]) -> bool {
        verify(owner.script(), &self.signature, &digest(network, self.outpoint, message))
    }
}

impl Bond {
    pub fn is_for(&self, network: &Network, message: &[u8]) -> bool {
        let digest = digest(network, self.outpoint, message);
        verify(&self.output.script_pubkey, &self.signature, &digest)
    }
}

impl Wallet {
    /// The output to vouch with: `last` while that will do, and otherwise the largest entry, or
    /// else an output of base coin.
    pub fn stake(&self, last: Option<OutPoint>) -> Option<OutPoint> {
        let entries = self.entries.iter().map(|(outpoint, entry)| (*outpoint, entry.amount));
        let free = entries.filter(|(at, _)| !self.is_offered(at) && !self.is_detached(at));
        let all =
            free.chain(self.graph.coin_proofs().map(|(outpoint, _)| (outpoint, Tokens::ZERO)));
        all.max_by_key(|&(outpoint, tokens)| (Some(outpoint) == last, tokens)).map(|it| it.0)
    }

    /// The output on which the quotes were last listed, unless that listing has been emptied. It is
    /// saved, so that a node replaces its old listing after a restart.
    pub fn listed_stake(&self) -> Option<OutPoint> {
        self.postings.stake
    }

    pub fn set_listed_stake(&mut self, stake: Option<OutPoint>) {
        if self.postings.stake != stake {
            self.record(Record::Staked(stake));
        }
    }

    pub fn keep_retraction(&mut self, mut retraction: Retraction) {
        // The file has the proof already.
        retraction.voucher.proof = None;
        self.record(Record::Retractable(retraction));
    }

    pub fn retraction(&self) -> Option<Retraction> {
        let mut retraction = self.postings.retraction.clone()?;
        retraction.voucher.proof =
            self.coin_proof(retraction.voucher.outpoint).cloned().map(Box::new);
        Some(retraction)
    }

    /// The serial for a new listing, which is at least `least`. It is saved, since the clock may be
    /// set back before the next start. The number after it is left for the listing's withdrawal.
    pub fn next_serial(&mut self, least: u64) -> u64 {
        let serial = least.max(self.postings.serial.saturating_add(2));
        self.record(Record::Serial(serial));
        serial
    }

    pub fn has_entry(&self, outpoint: &OutPoint) -> bool {
        self.entries.contains_key(outpoint)
    }

    pub fn has_key_of(&self, owner: &Owner) -> bool {
        self.keys.owner(owner.script()).is_some()
    }

    /// None if the wallet is locked, or the output is not its own.
    pub fn vouch(&self, outpoint: OutPoint, message: &[u8]) -> Option<Voucher> {
        let proof = self.coin_proof(outpoint).cloned().map(Box::new);
        Some(Voucher { outpoint, signature: self.sign_message(outpoint, message)?, proof })
    }

    /// Whether a new voucher by the same output would have the same proof.
    pub fn has_proof_of(&self, voucher: &Voucher) -> bool {
        self.coin_proof(voucher.outpoint) == voucher.proof.as_deref()
    }

    fn coin_proof(&self, outpoint: OutPoint) -> Option<&SpendProof> {
        self.graph.coin_proofs().find(|(at, _)| *at == outpoint).map(|(_, proof)| proof)
    }

    /// A bond by `coin`, or else by the output that providers are likeliest to know.
    pub fn bond(&self, message: &[u8], coin: Option<OutPoint>) -> Result<Bond, Error> {
        let likeliest = || {
            let funds = Coins::of(self).for_trade();
            let free = funds.coin.into_iter().chain(funds.tokens);
            free.max_by_key(|coin| (coin.confirmed, coin.value)).map(|coin| coin.outpoint)
        };
        let coin =
            coin.or_else(likeliest).and_then(|at| Some((at, self.graph.output(&at)?.clone())));
        let (outpoint, output) = coin.ok_or_else(|| self.short_of_coin(self.network.dust, 0))?;
        let signature = self.sign_message(outpoint, message).ok_or(Error::Locked)?;
        Ok(Bond { outpoint, output, signature })
    }

    fn sign_message(&self, outpoint: OutPoint, message: &[u8]) -> Option<[[u8; 32]; 2]> {
        let (signer, key) = (self.custody.signer().ok()?, self.own_key(&outpoint)?);
        let (digest, mut signature) = (digest(&self.network, outpoint, message), [[0; 32]; 2]);
        let bytes = signer.sign_message(key, &digest).ok()?.serialize();
        signature.as_flattened_mut().copy_from_slice(&bytes);
        Some(signature)
    }

    /// Keeps the proof of a mined transaction that pays the wallet base coin, unless it has one.
    pub(crate) fn keep_proof(
        &mut self,
        block: BlockId,
        txid: Txid,
        prove: impl FnOnce() -> Option<SpendProof>,
    ) {
        if !self.graph.lacks_coin_proof(block, txid) {
            return;
        }
        let is_coin = |at: &OutPoint| self.own_key(at).is_some_and(|key| key.branch.is_coin());
        let is_short =
            |proof: &SpendProof| crate::query::encode(proof).len() <= MAX_STAKE_PROOF_BYTES;
        if let Some(outpoint) = self.graph.txs[&txid].outpoints(txid).find(is_coin)
            && let Some(proof) = prove().filter(|it| is_short(it) && shows_base_coin(it, outpoint))
        {
            self.record(Record::Proven { block, outpoint, proof });
        }
    }
}

/// Whether the transaction in a proof gives `output` no tokens. A voucher's signature does not cover its
/// proof, so anyone could otherwise add one, and make a spent entry stand again as base coin.
pub(crate) fn shows_base_coin(proof: &SpendProof, output: OutPoint) -> bool {
    let names = |amounts: &[(u32, Tokens)]| amounts.iter().any(|(vout, _)| *vout == output.vout);
    let gives_tokens = |(payload, _)| match payload {
        Payload::Issue { amounts } => names(&amounts),
        Payload::Transfer { amounts, remainder } => names(&amounts) || remainder == output.vout,
        Payload::Recovery { vout, .. } => vout == output.vout,
    };
    Tx::parse(&proof.spender).is_some_and(|parent| {
        !parent.outputs().filter_map(|(_, script)| Payload::from_script(script)).any(gives_tokens)
    })
}

fn verify(script: &Script, signature: &[[u8; 32]; 2], digest: &Message) -> bool {
    let verify = || {
        let key =
            XOnlyPublicKey::from_slice(script.is_p2tr().then(|| &script.as_bytes()[2..])?).ok()?;
        let signature = schnorr::Signature::from_slice(signature.as_flattened()).ok()?;
        SECP.verify_schnorr(&signature, digest, &key).ok()
    };
    verify().is_some()
}

fn digest(network: &Network, outpoint: OutPoint, message: &[u8]) -> Message {
    let mut hasher = blake3::Hasher::new_derive_key(CONTEXT);
    hasher.update(&network.id).update(outpoint.txid.as_byte_array());
    hasher.update(&outpoint.vout.to_le_bytes()).update(message);
    Message::from_digest(hasher.finalize().into())
}
