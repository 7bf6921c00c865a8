//! Keeps `docs/spec/vectors.json` true. After a change of the rules, `KESTREL_WRITE_VECTORS=1` rewrites it.
#![allow(clippy::disallowed_methods, reason = "the data is in files")]

use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{Block, ScriptBuf, Transaction};
use kestrel_chain::{Pool, RUN_BLOCKS, Reader, Run};
use kestrel_ledger::Payload;
use serde_json::{Value, json};

use crate::world::*;

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/spec/vectors.json");

fn varints() -> Value {
    let cases = ["00", "7f", "8001", "ffffffffffffffffff01", "8000", "80", "ffffffffffffffffff02"];
    let value =
        |text| Reader::new(&hex::decode(text).unwrap()).varint().map(|value| value.to_string());
    cases.map(|text| json!({ "bytes": text, "value": value(text) })).into()
}

fn payloads() -> Value {
    let cases = [
        ("a transfer", "6a0c4b5354010100ac0207000000"),
        ("only a remainder", "6a094b5354010000000000"),
        ("a longer push than needed", "6a4c094b5354010000000000"),
        ("an issue", "6a0c4b5354000064013200000000"),
        ("no kind", "6a074b535400000000"),
        ("an unknown kind", "6a094b5354030000000000"),
        ("a zero amount", "6a0b4b53540101000000000000"),
        ("falling vouts", "6a0d4b535401020105000500000000"),
        ("the remainder among the amounts", "6a0b4b53540100000500000000"),
        ("a vout without an amount", "6a0a4b535401010000000000"),
        ("a padded varint", "6a0a4b535401800000000000"),
        ("an opcode after the push", "6a094b535401000000000051"),
    ];
    let parsed =
        |text| Payload::from_script(&hex::decode(text).unwrap()).map(|(payload, _)| payload);
    cases
        .map(|(case, script)| json!({ "case": case, "script": script, "payload": parsed(script) }))
        .into()
}

fn chain() -> (Value, World) {
    let mut world = World::new();
    let mut ledgers = Vec::new();
    let mut note = |world: &World, case: &str| {
        let entries = world.ledger.entries.iter().map(|(outpoint, entry)| {
            json!({ "outpoint": outpoint, "amount": entry.amount, "owner": entry.owner, "recovered": entry.recovered })
        });
        let entries: Vec<_> = entries.collect();
        ledgers.push(json!({ "case": case, "height": world.height(), "ledger_hash": world.hash, "entries": entries }));
    };
    note(&world, "the genesis");

    let split = transfer(&[world.first(0), coin(1)], "abd", &[(0, 10), (2, 30)], 1);
    let onward = transfer(&[out(&split, 2), out(&split, 0)], "ea", &[(0, 40)], 1);
    world.mine(&[split.clone(), plain_spend(coin(2)), onward.clone()]);
    note(
        &world,
        "a remainder between two amounts, then a spend in the same block with no remainder",
    );

    let spend = plain_spend(world.first(1));
    let uncovered = transfer(&[world.first(2)], "da", &[(0, 8)], 1);
    let twice =
        with_mark(draft(&[out(&onward, 0)], "d", &[payload(&[], 0), payload(&[], 0)]), true);
    world.mine(&[spend.clone(), uncovered.clone(), twice]);
    note(&world, "a plain spend, an uncovered amount and two payloads move nothing");

    world.wait(98);
    world.mine(&[recovery(coin(3), 'b', world.proof(&spend))]);
    note(&world, "a recovery one block too soon");
    let [won, lost] = [4, 5].map(|number| recovery(coin(number), 'b', world.proof(&spend)));
    let other = recovery(coin(6), 'c', world.proof(&uncovered));
    world.mine(&[won.clone(), lost, other.clone()]);
    note(&world, "two recoveries race, and another recovers from the uncovered transfer");

    world.wait(99);
    let locked = with_sequence(transfer(&[out(&won, 0)], "f", &[], 0), 100);
    world.mine(&[locked, transfer(&[out(&other, 0), out(&split, 1)], "g", &[], 0)]);
    note(&world, "a recovered entry moves under a lock, and stays without one");

    let blocks: Vec<_> = world.blocks.iter().map(serialize_hex).collect();
    (json!({ "genesis": world.genesis, "ledgers": ledgers, "blocks_from_genesis": blocks }), world)
}

/// Two slices, with transactions of many shapes in the second.
fn bundle_vector(world: &World) -> Value {
    let filler =
        (0..127).map(|number| with_mark(draft(&[coin(number)], "", &[ScriptBuf::new()]), false));
    let transfers = world.blocks[1..3].iter().flat_map(|block| block.txdata[1..].iter().cloned());
    let txdata: Vec<Transaction> =
        [world.blocks[1].txdata[0].clone()].into_iter().chain(filler).chain(transfers).collect();
    let mut block = Block { header: world.blocks[1].header, txdata };
    block.header.merkle_root = block.compute_merkle_root().unwrap();
    let (bundle, mut pool) = (bundle(&block), Pool::new(1 << 20));
    pool.add_bundle(&crate::world::bundle(&world.blocks[2]));
    json!({
        "block": serialize_hex(&block),
        "bundle": hex::encode(bundle.wire()),
        "outline": hex::encode(bundle.outline()),
        "slice_1": bundle.slice(1).map(hex::encode),
        "thin_slice_1_with_the_last_three_leaves_pooled": bundle.thin_slice(1, &pool).map(hex::encode),
    })
}

/// The chain's blocks, and then blocks of a coinbase and one bare txid.
fn run_vector(world: &World) -> Value {
    let mut blocks = world.blocks[1..4].to_vec();
    while blocks.len() < RUN_BLOCKS as usize {
        let other = draft(&[coin(blocks.len() as _)], "", &[ScriptBuf::new()]);
        let last = &blocks[blocks.len() - 1];
        let txdata = vec![last.txdata[0].clone(), with_mark(other, false)];
        let mut block = Block { header: last.header, txdata };
        block.header.prev_blockhash = last.block_hash();
        block.header.merkle_root = block.compute_merkle_root().unwrap();
        blocks.push(block);
    }
    let bundles = Vec::from_iter(blocks.iter().map(bundle));
    let run = |front: &[u8]| hex::encode(Run::complete(front, &bundles).unwrap());
    json!({
        "blocks": Vec::from_iter(blocks.iter().map(serialize_hex)),
        "run_without_proofs": run(&[1, 0]),
        "run_with_an_empty_proof_of_all_but_the_last_block": run(&[1, 1, 0xff, 0xff, 0xff, 0x1f, 0]),
        "the_same_with_names_for_two_txids_and_a_key": run(&[2, 2, 0, 0, 0, 1, 0, 0, 0, 1, 0x3a, 1, 1, 1, 0xff, 0xff, 0xff, 0x1f, 0]),
    })
}

#[test]
fn the_published_vectors_are_what_the_code_gives() {
    let (chain, world) = chain();
    let addresses =
        ['a', 'b'].map(|name| json!({ "script": owner(name).script(), "address": owner(name) }));
    let vectors = json!({
        "mark": hex::encode([MARK]),
        "varints": varints(),
        "addresses": addresses,
        "payloads": payloads(),
        "chain": chain,
        "bundle": bundle_vector(&world),
        "run": run_vector(&world),
    });
    if std::env::var_os("KESTREL_WRITE_VECTORS").is_some() {
        std::fs::write(PATH, format!("{vectors:#}\n")).unwrap();
    }
    let published: Value = serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap();
    for (section, expected) in vectors.as_object().unwrap() {
        assert!(
            published[section] == *expected,
            "the section `{section}` of docs/spec/vectors.json differs"
        );
    }
}
