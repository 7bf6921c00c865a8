//! What each transaction does to the traders' wallets, over every key that their words can derive.
//!
//! Generated traffic has no taproot outputs, so each one on the chain belongs to some trader. Keys
//! are derived until its owner is found. No gap between used keys can therefore hide one.

use std::collections::{BTreeMap, HashMap};

use bitcoin::bip32::{ChildNumber, Xpub};
use bitcoin::secp256k1::{Secp256k1, VerifyOnly};
use bitcoin::{OutPoint, Script, ScriptBuf, Txid};

use crate::block::parse_whole;
use crate::{Error, Validator};

/// Keys are derived this many at a time on each chain, and no further than a run could use them.
const BATCH_KEYS: u32 = 8;
const MAX_KEYS: u32 = 30_000;

/// What one transaction adds to one wallet, or takes from it. The coin includes any fee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Movement {
    pub txid: Txid,
    pub wallet: u32,
    pub tokens: i64,
    pub coin: i64,
}

struct KeyChain {
    wallet: u32,
    key: Xpub,
    derived: u32,
    /// One past the highest index that has been paid.
    used: u32,
}

#[derive(Default)]
pub struct Accounts {
    chains: Vec<KeyChain>,
    /// Each derived script's place in `chains`, and its index there.
    owners: HashMap<ScriptBuf, (usize, u32)>,
    /// Each wallet's outputs on any branch, spent or not, with their coin.
    outputs: HashMap<OutPoint, (u32, i64)>,
}

/// The key whose children a descriptor `tr([ORIGIN]XPUB/STEPS/*)` names. It may have no steps.
pub fn chain_key(descriptor: &str) -> Result<Xpub, Error> {
    let read = || {
        let (key, _) = descriptor.strip_prefix("tr(")?.split_once("/*)")?;
        let mut parts = key.rsplit(']').next()?.split('/');
        let (secp, root) = (Secp256k1::verification_only(), parts.next()?.parse().ok()?);
        parts.try_fold(root, |key: Xpub, step| key.ckd_pub(&secp, step.parse().ok()?).ok())
    };
    read().ok_or_else(|| Error::Descriptor(descriptor.into()))
}

impl Accounts {
    /// Adds a wallet by its descriptors, before any block pays it.
    pub fn enrol(&mut self, wallet: u32, descriptors: &[String]) -> Result<(), Error> {
        for descriptor in descriptors {
            let key = chain_key(descriptor)?;
            self.chains.push(KeyChain { wallet, key, derived: 0, used: 0 });
        }
        Ok(())
    }

    /// Reads a raw block that `validator` has. Its parent must have been read before, if it pays a
    /// wallet. There is nothing to read until a wallet is enrolled.
    pub fn read(&mut self, raw: &[u8], validator: &Validator) -> Result<Vec<Movement>, Error> {
        if self.chains.is_empty() {
            return Ok(Vec::new());
        }
        let (header, transactions) = parse_whole(raw)?;
        let mut sums: BTreeMap<(Txid, u32), (i64, i64)> = BTreeMap::new();
        for (txid, transaction) in transactions {
            for input in &transaction.input {
                if let Some(&(wallet, coin)) = self.outputs.get(&input.previous_output) {
                    sums.entry((txid, wallet)).or_default().1 -= coin;
                }
            }
            for (vout, output) in (0..).zip(&transaction.output) {
                if output.script_pubkey.is_p2tr() {
                    let wallet = self.owner(&output.script_pubkey)?;
                    let coin = output.value.to_sat() as i64;
                    self.outputs.insert(OutPoint { txid, vout }, (wallet, coin));
                    sums.entry((txid, wallet)).or_default().1 += coin;
                }
            }
        }
        for (txid, owner, tokens) in validator.taproot_moves(header.block_hash()) {
            sums.entry((*txid, self.owner(owner)?)).or_default().0 += tokens;
        }
        let movement = |((txid, wallet), (tokens, coin))| Movement { txid, wallet, tokens, coin };
        Ok(sums.into_iter().map(movement).collect())
    }

    fn owner(&mut self, script: &Script) -> Result<u32, Error> {
        loop {
            if let Some(&(place, index)) = self.owners.get(script) {
                let chain = &mut self.chains[place];
                chain.used = chain.used.max(index + 1);
                return Ok(chain.wallet);
            }
            // The owner is most likely on the chain with the fewest unused keys.
            let open = self.chains.iter_mut().enumerate().filter(|(_, it)| it.derived < MAX_KEYS);
            let chain = open.min_by_key(|(_, chain)| chain.derived - chain.used);
            let (place, chain) = chain.ok_or_else(|| Error::NoOwner(script.into()))?;
            let secp = Secp256k1::verification_only();
            let scripts = (chain.derived..chain.derived + BATCH_KEYS)
                .map(|index| (script_at(&secp, &chain.key, index), (place, index)));
            self.owners.extend(scripts);
            chain.derived += BATCH_KEYS;
        }
    }
}

fn script_at(secp: &Secp256k1<VerifyOnly>, chain: &Xpub, index: u32) -> ScriptBuf {
    let key = chain.ckd_pub(secp, ChildNumber::Normal { index }).expect("odds of 2^-127");
    ScriptBuf::new_p2tr(secp, key.to_x_only_pub(), None)
}
