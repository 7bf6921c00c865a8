//! The output on which the wallet lists its quotes, and the vouchers and bonds that it signs.

use bitcoin::{OutPoint, Txid};
use kestrel_chain::BlockId;
use kestrel_ledger::{Owner, SpendProof};

use crate::base::{Error, MAX_STAKE_PROOF_BYTES, Result};
use crate::intents::{Bond, Retraction, Voucher, shows_base_coin, vouched_digest};
use crate::storage::Record;
use crate::wallet::Wallet;

impl Wallet {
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
            self.graph.coin_proof(retraction.voucher.outpoint).cloned().map(Box::new);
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
        let proof = self.graph.coin_proof(outpoint).cloned().map(Box::new);
        Some(Voucher { outpoint, signature: self.sign_message(outpoint, message)?, proof })
    }

    /// Whether a new voucher by the same output would have the same proof.
    pub fn has_proof_of(&self, voucher: &Voucher) -> bool {
        self.graph.coin_proof(voucher.outpoint) == voucher.proof.as_deref()
    }

    /// A bond by `coin`, or else by the output that providers are likeliest to know.
    pub fn bond(&self, message: &[u8], coin: Option<OutPoint>) -> Result<Bond> {
        let likeliest = || {
            let funds = self.purse().coins().for_trade();
            let free = funds.coin.into_iter().chain(funds.tokens);
            free.max_by_key(|coin| (coin.confirmed, coin.value)).map(|coin| coin.outpoint)
        };
        let coin =
            coin.or_else(likeliest).and_then(|at| Some((at, self.graph.output(&at)?.clone())));
        let (outpoint, output) =
            coin.ok_or_else(|| self.purse().short_of_coin(self.network.dust, 0))?;
        let signature = self.sign_message(outpoint, message).ok_or(Error::Locked)?;
        Ok(Bond { outpoint, output, signature })
    }

    pub(crate) fn sign_message(&self, outpoint: OutPoint, message: &[u8]) -> Option<[[u8; 32]; 2]> {
        let (signer, key) = (self.custody.signer().ok()?, self.facts().own_key(&outpoint)?);
        let (digest, mut signature) =
            (vouched_digest(&self.network, outpoint, message), [[0; 32]; 2]);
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
        let is_coin =
            |at: &OutPoint| self.facts().own_key(at).is_some_and(|key| key.branch.is_coin());
        let is_short = |proof: &SpendProof| {
            kestrel_messages::query::encode(proof).len() <= MAX_STAKE_PROOF_BYTES
        };
        if let Some(outpoint) = self.graph.txs[&txid].outpoints(txid).find(is_coin)
            && let Some(proof) = prove().filter(|it| is_short(it) && shows_base_coin(it, outpoint))
        {
            self.record(Record::Proven { block, outpoint, proof });
        }
    }

    pub fn stake(&self, last: Option<OutPoint>) -> Option<OutPoint> {
        self.reader().stake(last)
    }
}
