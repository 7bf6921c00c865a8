//! A ledger with as many signed offers as a test wants, and no chain behind it.

use std::cell::Cell;

use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::key::{Keypair, Secp256k1, TweakedPublicKey};
use bitcoin::secp256k1::All;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, BlockHash, OutPoint, ScriptBuf, Sequence, TapSighashType, Transaction, TxIn,
    TxMerkleNode, TxOut, Txid,
};
use kestrel_chain::{BlockId, Header};
use kestrel_ledger::{Entry, LedgerHash, MemoryLedger, Owner, Tokens, View};
use kestrel_market::Listing;
use kestrel_wallet::{Ledger, Network, Offer};

pub struct Stock {
    pub ledger: MemoryLedger,
    pub height: u32,
    pub is_synced: bool,
    /// The ledger's hash, its parent's, and the outpoints that differ between them.
    pub last_change: Option<(LedgerHash, LedgerHash, Vec<OutPoint>)>,
    pub lookups: Cell<usize>,
    secp: Secp256k1<All>,
    key: Keypair,
}

pub fn network() -> Network {
    Network::new([7; 32], "bcrt", 0x4b, 1).unwrap()
}

impl Stock {
    pub fn new() -> Self {
        let secp = Secp256k1::new();
        let key = Keypair::from_seckey_slice(&secp, &[1; 32]).unwrap();
        let (ledger, last_change, lookups) = Default::default();
        Self { ledger, height: 100, is_synced: true, last_change, lookups, secp, key }
    }

    /// An offer of entry `number`, which is made if need be.
    pub fn offer(&mut self, number: u32, tokens: u64, price: u64) -> Offer {
        let owner = self.key.x_only_public_key().0;
        let script = ScriptBuf::new_p2tr_tweaked(TweakedPublicKey::dangerous_assume_tweaked(owner));
        let outpoint = OutPoint::new(Txid::hash(&number.to_le_bytes()), 0);
        let entry = Entry::new(Tokens(tokens), Owner::from_script(script.as_bytes()).unwrap());
        self.ledger.entries.insert(outpoint, entry);

        let output =
            |value| TxOut { value: Amount::from_sat(value), script_pubkey: script.clone() };
        let input = TxIn {
            previous_output: outpoint,
            sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
            ..TxIn::default()
        };
        let tx = Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: vec![input],
            output: vec![output(price + 330)],
        };
        let (spent, kind) = (Prevouts::One(0, output(330)), TapSighashType::SinglePlusAnyoneCanPay);
        let digest =
            SighashCache::new(&tx).taproot_key_spend_signature_hash(0, &spent, kind).unwrap();
        let signature = self.secp.sign_schnorr_no_aux_rand(&digest.into(), &self.key).serialize();
        let fields = (
            [7u8; 4],
            outpoint,
            Tokens(tokens),
            price,
            330u64,
            owner.serialize(),
            owner.serialize(),
        );
        postcard::from_bytes(&[postcard::to_stdvec(&fields).unwrap(), signature.into()].concat())
            .unwrap()
    }

    pub fn listing(&mut self, number: u32, tokens: u64, price: u64) -> Listing {
        Listing::offer(self.offer(number, tokens, price), self.height)
    }
}

impl View for Stock {
    fn entry(&self, outpoint: &OutPoint) -> Option<Entry> {
        self.lookups.update(|count| count + 1);
        self.ledger.entry(outpoint)
    }

    fn merkle_root(&self, _: u32) -> Option<TxMerkleNode> {
        None
    }

    fn genesis_height(&self) -> u32 {
        1
    }
}

impl Ledger for Stock {
    fn block(&self) -> BlockId {
        BlockId { height: self.height, hash: BlockHash::all_zeros() }
    }

    fn is_synced(&self) -> bool {
        self.is_synced
    }

    fn ledger_hash(&self) -> Option<LedgerHash> {
        self.last_change.as_ref().map(|(hash, ..)| *hash)
    }

    fn touched_since(&self, earlier: LedgerHash) -> Option<Vec<OutPoint>> {
        self.last_change.clone().filter(|(_, parent, _)| *parent == earlier).map(|it| it.2)
    }

    fn header(&self, _: u32) -> Option<Header> {
        None
    }

    fn entries_of(&self, _: &Owner) -> Vec<(OutPoint, Entry)> {
        Vec::new()
    }
}
