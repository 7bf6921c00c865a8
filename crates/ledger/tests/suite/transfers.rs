use bitcoin::ScriptBuf;
use kestrel_chain::{Bundle, BundleError, Leaf, encode_leaves};
use kestrel_ledger::{Delta, Payload, Tokens, Void, apply, preview};

use crate::world::*;

#[test]
fn a_transfer_pays_its_amounts_and_the_remainder() {
    let mut world = World::new();
    let tx = transfer(&[world.first(0), coin(1), world.first(1)], "defg", &[(0, 30), (3, 1)], 1);
    assert_eq!(world.preview(&tx), Ok(world.mine(std::slice::from_ref(&tx))));
    world.assert_holds(&[
        (out(&tx, 0), 'd', 30),
        (out(&tx, 1), 'e', 119),
        (out(&tx, 3), 'g', 1),
        (world.first(2), 'c', 7),
    ]);
}

#[test]
fn a_remainder_of_zero_makes_no_entry() {
    let mut world = World::new();
    let tx = transfer(&[world.first(0)], "da", &[(0, 100)], 1);
    world.mine(std::slice::from_ref(&tx));
    world.assert_holds(&[
        (out(&tx, 0), 'd', 100),
        (world.first(1), 'b', 50),
        (world.first(2), 'c', 7),
    ]);
}

#[test]
fn a_chain_within_one_block_leaves_only_its_ends() {
    let mut world = World::new();
    let one = transfer(&[world.first(0)], "da", &[(0, 60)], 1);
    let two = transfer(&[out(&one, 0)], "e", &[], 0);
    let delta = world.mine(&[one.clone(), two.clone()]);
    let outpoints = |rows: &[(_, _)]| rows.iter().map(|row| row.0).collect::<Vec<_>>();
    assert_eq!(outpoints(&delta.spent), [world.first(0)]);
    assert_eq!(outpoints(&delta.created), [out(&one, 1), out(&two, 0)]);
    assert_eq!(outpoints(&delta.transient), [out(&one, 0)]);
}

#[test]
fn anything_else_moves_nothing_and_the_owner_keeps_the_tokens() {
    let world = World::new();
    let inputs = [world.first(0)];
    let with = |extra: &[ScriptBuf]| world.void(&with_mark(draft(&inputs, "de", extra), true));
    let raw = |hex: &str| ScriptBuf::from_hex(hex).unwrap();
    let good = payload(&[(0, 1)], 1);

    assert_eq!(
        world.void(&with_mark(draft(&inputs, "de", std::slice::from_ref(&good)), false)),
        Void::Unmarked
    );
    assert_eq!(with(&[]), Void::NoPayload);
    assert_eq!(
        with(&[ScriptBuf::from_bytes([good.as_bytes(), &[0x51]].concat())]),
        Void::NoPayload
    );
    assert_eq!(with(&[good.clone(), good.clone()]), Void::TwoPayloads);
    assert_eq!(with(&[good.clone(), raw("6a034b5354")]), Void::TwoPayloads);
    assert_eq!(with(&[raw("6a094b5354030000000000")]), Void::BadPayload);
    assert_eq!(with(&[payload(&[(0, 0)], 1)]), Void::BadPayload);
    assert_eq!(with(&[payload(&[(0, 1), (0, 1)], 1)]), Void::BadPayload);
    assert_eq!(with(&[payload(&[(0, 1)], 0)]), Void::BadPayload);
    assert_eq!(with(&[payload(&[(3, 1)], 1)]), Void::BadOutput);
    assert_eq!(with(&[payload(&[(2, 1)], 1)]), Void::BadOutput);
    assert_eq!(with(&[payload(&[(0, 100)], 2)]), Void::BadOutput);
    assert_eq!(
        with(&[payload(&[], 3), raw("76a914000000000000000000000000000000000000000088ac")]),
        Void::BadOutput
    );
    assert_eq!(with(&[payload(&[(0, 101)], 1)]), Void::NotCovered);
    assert_eq!(with(&[Payload::Issue { amounts: vec![(0, Tokens(5))] }.script(0)]), Void::Issue);
    assert_eq!(
        world.void(&transfer(&inputs, "def", &[(0, u64::MAX), (1, 2)], 2)),
        Void::NotCovered
    );
    assert_eq!(world.void(&transfer(&[coin(1)], "d", &[], 0)), Void::NoTokens);
}

#[test]
fn another_op_return_and_a_long_push_do_no_harm() {
    let mut world = World::new();
    let short = payload(&[], 0).into_bytes();
    let long = ScriptBuf::from_bytes([&[0x6a, 0x4d, short[1], 0], &short[2..]].concat());
    let tx =
        with_mark(draft(&[world.first(2)], "d", &[ScriptBuf::new_op_return(b"hello"), long]), true);
    world.mine(std::slice::from_ref(&tx));
    world.assert_holds(&[
        (world.first(0), 'a', 100),
        (world.first(1), 'b', 50),
        (out(&tx, 0), 'd', 7),
    ]);
}

#[test]
fn a_coinbase_moves_nothing() {
    let world = World::new();
    let mut block = world.blocks[0].clone();
    block.txdata = vec![transfer(&[kestrel_ledger::OutPoint::null()], "d", &[], 0)];
    block.header.merkle_root = block.compute_merkle_root().unwrap();
    let mut ledger = world.ledger.clone();
    ledger.entries.insert(kestrel_ledger::OutPoint::null(), ledger.entries[&world.first(0)]);
    assert_eq!(apply(&ledger, 11, bundle(&block)), Ok(Delta::default()));
}

#[test]
fn an_invalid_block_cannot_spend_an_entry_twice() {
    let mut world = World::new();
    assert_eq!(
        world.void(&transfer(&[world.first(0), world.first(0)], "de", &[(0, 200)], 1)),
        Void::NotCovered
    );
    let [one, two] = ["d", "e"].map(|to| transfer(&[world.first(0), world.first(0)], to, &[], 0));
    world.mine(&[one.clone(), two]);
    world.assert_holds(&[
        (out(&one, 0), 'd', 100),
        (world.first(1), 'b', 50),
        (world.first(2), 'c', 7),
    ]);
}

#[test]
fn an_invalid_block_cannot_overwrite_an_entry() {
    let mut world = World::new();
    let parent = transfer(&[world.first(1)], "d", &[], 0);
    let child = transfer(&[world.first(0), out(&parent, 0)], "e", &[], 0);
    world.mine(&[child.clone(), parent]);
    assert_eq!(world.void(&child), Void::Repeated);
}

#[test]
fn a_payload_for_a_send_or_a_swap_is_within_80_bytes() {
    assert!(payload(&[(0, u64::MAX), (1, u64::MAX), (2, u64::MAX)], 3).len() <= 80);
}

#[test]
fn the_ledger_hash_tells_any_change() {
    let world = World::new();
    let id = world.genesis.block;
    let delta = world.preview(&transfer(&[world.first(0)], "da", &[(0, 60)], 1)).unwrap();
    let changes: [fn(&mut Delta); 7] = [
        |_| (),
        |delta| delta.spent[0].0.vout = 9,
        |delta| delta.created[0].0.vout = 9,
        |delta| delta.created[0].1.amount = Tokens(61),
        |delta| delta.created[0].1.owner = owner('x'),
        |delta| delta.created[0].1.recovered = 5.try_into().ok(),
        |delta| delta.created.truncate(1),
    ];
    let hashes = changes.map(|change| {
        let mut delta = delta.clone();
        change(&mut delta);
        world.hash.next(id, &delta)
    });
    assert_eq!(std::collections::BTreeSet::from(hashes).len(), changes.len());
}

#[test]
fn inclusion_proofs_let_an_omission_through_and_a_bundle_does_not() {
    let mut world = World::new();
    let (mut fooled, shown) = (world.ledger.clone(), transfer(&[world.first(1)], "d", &[], 0));
    let hidden = transfer(&[world.first(0)], "e", &[], 0);
    world.mine(&[hidden, shown.clone()]);
    let block = world.blocks.last().unwrap();

    // All that the liar shows is proven, and yet `a` seems to hold what it has sold.
    assert!(world.proof(&shown).verify(block.header.merkle_root).is_some());
    fooled.commit(&preview(&fooled, world.height(), Some(MARK), &shown).unwrap().unwrap());
    assert_eq!([&fooled, &world.ledger].map(|ledger| ledger.balance(&owner('a')).0), [100, 0]);

    let truth = bundle(block);
    let mut leaves: Vec<_> = truth.leaves().collect();
    leaves[1] = Leaf::Bare(leaves[1].txid());
    let verdict = Bundle::verify(&block.header, MARK, encode_leaves(&leaves));
    assert_eq!(verdict.unwrap_err(), BundleError::Hidden { position: 1 });
}
