//! The validator's answers on a small tree of blocks, against balances written out here.

use bitcoin::{
    Amount, Block, Network, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, absolute::LockTime,
    bech32, consensus::serialize, constants::genesis_block, hashes::Hash, transaction::Version,
};
use kestrel_reference::{Accounts, Error, Movement, Validator, owner_of};

const MARK: u8 = 0x4b;
const ALICE: u8 = 1;
const BOB: u8 = 2;

fn owner(key: u8) -> ScriptBuf {
    ScriptBuf::from([&[0x51, 32][..], &[key; 32]].concat())
}

/// Pays output 0 to Alice and output 1 to Bob. `payload` is the kind and the body.
fn transaction(spends: OutPoint, payload: &[u8], marked: bool) -> Transaction {
    let with_nonce = |nonce: u32| {
        let data = [b"KST", payload, &nonce.to_le_bytes()].concat();
        let carrier = ScriptBuf::from([&[0x6a, data.len() as u8][..], &data].concat());
        let output = |script_pubkey| TxOut { value: Amount::ZERO, script_pubkey };
        Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: vec![TxIn { previous_output: spends, ..TxIn::default() }],
            output: [owner(ALICE), owner(BOB), carrier].map(output).to_vec(),
        }
    };
    let fits = |tx: &Transaction| (tx.compute_txid().as_byte_array()[0] == MARK) == marked;
    (0..).map(with_nonce).find(fits).unwrap()
}

fn pay_bob(spends: &Transaction, amount: u8, marked: bool) -> Transaction {
    transaction(OutPoint::new(spends.compute_txid(), 0), &[1, 0, 1, amount], marked)
}

fn child(parent: &Block, transactions: &[&Transaction]) -> Block {
    let mut block = genesis_block(Network::Regtest);
    block.txdata.extend(transactions.iter().copied().cloned());
    block.header.prev_blockhash = parent.block_hash();
    block.header.merkle_root = block.compute_merkle_root().unwrap();
    block
}

/// A genesis at height 1 that gives Alice 100.
fn start() -> (Validator, Block, Transaction) {
    let issue = transaction(OutPoint::null(), &[0, 0, 100], false);
    let genesis = child(&genesis_block(Network::Regtest), &[&issue]);
    let txid = issue.compute_txid().to_byte_array();
    (Validator::new(MARK, &serialize(&genesis), 1, txid).unwrap(), genesis, issue)
}

fn balances(validator: &mut Validator, block: &Block) -> Result<[u64; 2], Error> {
    let ledger = validator.ledger_at(block.block_hash().to_byte_array())?;
    Ok([ALICE, BOB].map(|key| ledger.balance(&owner(key))))
}

#[test]
fn every_fork_has_its_own_balances_in_any_order_of_asking() {
    let (mut validator, genesis, issue) = start();
    let first = pay_bob(&issue, 30, true);
    let a1 = child(&genesis, &[&first, &pay_bob(&first, 5, true)]);
    let b1 = child(&genesis, &[&pay_bob(&issue, 60, false)]);
    let c1 = child(&genesis, &[&pay_bob(&issue, 101, true)]);
    let c2 = child(&c1, &[&pay_bob(&issue, 100, true)]);
    for block in [&c1, &a1, &c2, &b1, &a1] {
        validator.add_block(&serialize(block)).unwrap();
    }
    let expected =
        [(&genesis, [100, 0]), (&a1, [65, 35]), (&b1, [100, 0]), (&c1, [100, 0]), (&c2, [0, 100])];
    for from in expected {
        for (block, amounts) in expected.into_iter().flat_map(|to| [from, to]) {
            assert_eq!(balances(&mut validator, block).unwrap(), amounts);
        }
    }
}

#[test]
fn what_cannot_be_known_is_an_error_and_harms_nothing() {
    let (mut validator, genesis, issue) = start();
    let first = child(&genesis, &[&pay_bob(&issue, 30, true)]);
    let second = child(&first, &[]);
    assert!(matches!(validator.add_block(&serialize(&second)), Err(Error::UnknownBlock(_))));
    let cut = Block { txdata: first.txdata[..1].to_vec(), ..first.clone() };
    assert!(matches!(validator.add_block(&serialize(&cut)), Err(Error::WrongRoot(_))));

    validator.add_block(&serialize(&first)).unwrap();
    validator.add_block(&serialize(&second)).unwrap();
    validator.forget_below(3);
    assert!(matches!(balances(&mut validator, &genesis), Err(Error::Forgotten(_))));
    assert_eq!(balances(&mut validator, &first).unwrap(), [70, 30]);
}

#[test]
fn only_token_addresses_name_an_owner() {
    let address = |prefix, program: &[u8]| {
        bech32::segwit::encode_v1(bech32::Hrp::parse(prefix).unwrap(), program).unwrap()
    };
    assert_eq!(owner_of(&address("kst", &[BOB; 32])), Some(owner(BOB)));
    assert_eq!(owner_of(&address("kst", &[BOB; 32]).to_uppercase()), Some(owner(BOB)));
    assert_eq!(owner_of(&address("bc", &[BOB; 32])), None);
    assert_eq!(owner_of(&address("kst", &[BOB; 31])), None);
}

#[test]
fn a_wallets_payment_is_found_however_far_its_key_lies_past_the_used_ones() {
    use bitcoin::bip32::{ChildNumber, Xpriv, Xpub};
    let secp = bitcoin::secp256k1::Secp256k1::new();
    let [near, far] = [1, 2].map(|seed| {
        Xpub::from_priv(&secp, &Xpriv::new_master(Network::Regtest, &[seed; 32]).unwrap())
    });
    let mut accounts = Accounts::default();
    accounts.enrol(0, &[format!("tr({near}/*)")]).unwrap();
    accounts.enrol(1, &[format!("tr({far}/*)")]).unwrap();

    let key = far.ckd_pub(&secp, ChildNumber::Normal { index: 700 }).unwrap().to_x_only_pub();
    let script_pubkey = ScriptBuf::new_p2tr(&secp, key, None);
    let output = vec![TxOut { value: Amount::from_sat(5), script_pubkey }];
    let (mut validator, genesis, issue) = start();
    let payment = Transaction { output, ..issue };
    let block = serialize(&child(&genesis, &[&payment]));
    validator.add_block(&block).unwrap();
    let movement = Movement { txid: payment.compute_txid(), wallet: 1, tokens: 0, coin: 5 };
    assert_eq!(accounts.read(&block, &validator).unwrap(), [movement]);
}
