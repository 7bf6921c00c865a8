//! The specification's test vectors.

use std::collections::HashMap;

use bitcoin::{OutPoint, Txid, hashes::Hash};
use kestrel_reference::{Block, Entry, Validator, owner_of};
use serde_json::Value;

fn vectors() -> Value {
    serde_json::from_str(include_str!("../../../docs/spec/vectors.json")).unwrap()
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

fn bytes(value: &Value) -> Vec<u8> {
    hex::decode(text(value)).unwrap()
}

fn list(value: &Value) -> &[Value] {
    let list = value.as_array().unwrap();
    assert!(!list.is_empty());
    list
}

fn row(row: &Value) -> (OutPoint, Entry) {
    let entry = Entry {
        amount: text(&row["amount"]).parse().unwrap(),
        owner: owner_of(text(&row["owner"])).unwrap(),
        recovered: row["recovered"].as_u64().map(|height| height as u32),
    };
    (text(&row["outpoint"]).parse().unwrap(), entry)
}

#[test]
fn addresses_give_their_scripts() {
    for case in list(&vectors()["addresses"]) {
        assert_eq!(owner_of(text(&case["address"])).unwrap().to_bytes(), bytes(&case["script"]));
    }
}

#[test]
fn the_chain_gives_its_ledgers_and_their_hashes() {
    let vectors = vectors();
    let (mark, chain) = (bytes(&vectors["mark"])[0], &vectors["chain"]);
    let blocks: Vec<_> = list(&chain["blocks_from_genesis"]).iter().map(bytes).collect();
    let first = chain["genesis"]["block"]["height"].as_u64().unwrap();
    let issue: Txid = text(&chain["genesis"]["txid"]).parse().unwrap();

    let mut validator =
        Validator::new(mark, &blocks[0], first as u32, issue.to_byte_array()).unwrap();
    blocks.iter().for_each(|block| validator.add_block(block).unwrap());

    for case in list(&chain["ledgers"]) {
        let raw = &blocks[(case["height"].as_u64().unwrap() - first) as usize];
        let block = Block::parse(raw, mark).unwrap().header.block_hash().to_byte_array();
        let entries: HashMap<_, _> = list(&case["entries"]).iter().map(row).collect();
        assert_eq!(validator.ledger_at(block).unwrap().entries(), &entries, "{}", case["case"]);
        assert_eq!(validator.ledger_hash(block).unwrap()[..], bytes(&case["ledger_hash"]));
    }
}
