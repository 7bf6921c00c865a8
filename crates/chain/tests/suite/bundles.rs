use bitcoin::consensus::serialize;
use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use kestrel_chain::BundleError::{
    EqualSiblings, Hidden, NoCoinbase, TooLarge, Unmarked, WrongRoot,
};
use kestrel_chain::{Bundle, BundleError, Leaf, Tx, encode_leaves, is_included, merkle_root};
use proptest::prelude::*;

use crate::blocks::*;

/// What a node says to the true bundle's leaves after `change`.
fn verdict<'a>(
    truth: &'a Bundle,
    change: impl FnOnce(&mut Vec<Leaf<'a>>),
) -> Result<(), BundleError> {
    let mut leaves: Vec<_> = truth.leaves().collect();
    change(&mut leaves);
    Bundle::verify(truth.header(), MARK, encode_leaves(&leaves)).map(drop)
}

#[test]
fn a_bundle_has_every_txid_and_the_marked_transactions() {
    for count in [1, 2, 3, 7, 127, 128, 129, 256, 257, 700] {
        let block = block(count);
        let bundle = Bundle::verify(&block.header, MARK, bundle(&block).wire()).unwrap();
        assert!(
            bundle
                .leaves()
                .map(|leaf| leaf.txid())
                .eq(block.txdata.iter().map(|tx| tx.compute_txid()))
        );
        let marked = block.txdata.iter().skip(1).step_by(5);
        assert!(
            bundle
                .marked()
                .map(|tx| tx.to_transaction().compute_txid())
                .eq(marked.map(|tx| tx.compute_txid()))
        );
        assert_eq!(
            merkle_root(bundle.leaves().map(|leaf| leaf.txid())),
            Some(block.header.merkle_root)
        );
    }
}

#[test]
fn hiding_adding_reordering_and_altering_all_fail() {
    let block = block(12);
    let truth = bundle(&block);
    let (foreign, unmarked) = (Tx::strip(&numbered(99, true)), Tx::strip(&block.txdata[2]));
    let (foreign, unmarked) =
        (Leaf::Full(Tx::parse(&foreign).unwrap()), Leaf::Full(Tx::parse(&unmarked).unwrap()));

    assert_eq!(verdict(&truth, |_| ()), Ok(()));
    assert_eq!(verdict(&truth, |l| l[6] = Leaf::Bare(l[6].txid())), Err(Hidden { position: 6 }));
    assert_eq!(verdict(&truth, |l| _ = l.remove(6)), Err(WrongRoot));
    assert_eq!(verdict(&truth, |l| l.truncate(11)), Err(WrongRoot));
    assert_eq!(verdict(&truth, |l| l[6] = Leaf::Bare(Txid::all_zeros())), Err(WrongRoot));
    assert_eq!(verdict(&truth, |l| l.insert(3, foreign)), Err(WrongRoot));
    assert_eq!(verdict(&truth, |l| l.push(foreign)), Err(WrongRoot));
    assert_eq!(verdict(&truth, |l| l[6] = foreign), Err(WrongRoot));
    assert_eq!(verdict(&truth, |l| l.swap(1, 6)), Err(WrongRoot));
    assert_eq!(verdict(&truth, |l| l[2] = unmarked), Err(Unmarked { position: 2 }));
    assert_eq!(verdict(&truth, |l| l[0] = Leaf::Bare(l[0].txid())), Err(NoCoinbase));
    assert_eq!(verdict(&truth, |l| l.swap(0, 1)), Err(NoCoinbase));
    assert_eq!(verdict(&truth, Vec::clear), Err(NoCoinbase));
}

#[test]
fn a_repeated_tail_has_the_true_root_and_still_fails() {
    // The repeat shows at the leaves, within a slice, and between slices.
    for (count, repeated) in [(7, 1), (6, 2), (12, 4), (384, 128)] {
        let truth = bundle(&block(count));
        let verdict = verdict(&truth, |leaves| {
            leaves.extend_from_within(count - repeated..);
            assert_eq!(
                merkle_root(leaves.iter().map(Leaf::txid)),
                Some(truth.header().merkle_root)
            );
        });
        assert_eq!(verdict, Err(EqualSiblings));
    }
}

#[test]
fn an_upper_level_has_the_true_root_and_still_fails() {
    let truth = bundle(&block(8));
    let verdict = verdict(&truth, |leaves| {
        let parent = |pair: &[Leaf]| {
            Txid::from_raw_hash(merkle_root(pair.iter().map(Leaf::txid)).unwrap().into())
        };
        *leaves = leaves.chunks(2).map(parent).map(Leaf::Bare).collect();
        assert_eq!(merkle_root(leaves.iter().map(Leaf::txid)), Some(truth.header().merkle_root));
    });
    assert_eq!(verdict, Err(NoCoinbase));
}

#[test]
fn transactions_and_coinbases_of_64_bytes_pass() {
    let tiny = |previous, marked| with_mark(spend(previous, 4), marked);
    let other = |vout| OutPoint::new(Txid::all_zeros(), vout);
    for marked_coinbase in [false, true] {
        let all =
            [tiny(OutPoint::null(), marked_coinbase), tiny(other(0), true), tiny(other(1), false)];
        assert!(all.iter().all(|tx| tx.base_size() == 64));
        for count in 1..=3 {
            let truth = bundle(&block_of(all[..count].to_vec()));
            assert_eq!(verdict(&truth, |_| ()), Ok(()));
            assert_eq!(truth.marked().len(), usize::from(count > 1));
        }
    }
}

#[test]
fn a_bundle_may_fill_a_block_and_no_more() {
    let fill = |script_len| {
        let big = with_mark(spend(OutPoint::new(Txid::all_zeros(), 0), script_len), true);
        let block = block_of(vec![coinbase(), big]);
        let stripped: Vec<_> = block.txdata.iter().map(Tx::strip).collect();
        let leaves: Vec<_> =
            stripped.iter().map(|bytes| Leaf::Full(Tx::parse(bytes).unwrap())).collect();
        Bundle::verify(&block.header, MARK, encode_leaves(&leaves)).map(drop)
    };
    assert_eq!(fill(1_000_000 - 82 - 64), Ok(()));
    assert_eq!(fill(1_000_000 - 82 - 63), Err(TooLarge));
    assert_eq!(verdict(&bundle(&block(3)), |l| l.resize(32_769, l[2])), Err(TooLarge));
}

#[test]
fn a_litecoin_extension_block_is_passed_over() {
    let block = block_of(vec![coinbase(), numbered(1, true)]);
    let last = Tx::strip(&block.txdata[1]);
    let raw = serialize(&block);
    let (version, body, lock_time) =
        (&last[..4], &last[4..last.len() - 4], &last[last.len() - 4..]);
    let extended =
        [&raw[..raw.len() - last.len()], version, &[0, 8], body, &[0], lock_time, &[1, 2, 3]]
            .concat();
    assert_eq!(Bundle::from_block(&extended, MARK).unwrap().wire(), bundle(&block).wire());
    assert_eq!(
        Bundle::from_block(&[&raw[..], &[1]].concat(), MARK).map(drop),
        Err(BundleError::Malformed)
    );
}

#[test]
fn inclusion_needs_the_depth_of_the_coinbase() {
    let truth = bundle(&block(300));
    let (root, coinbase, tx) =
        (truth.header().merkle_root, truth.coinbase(), truth.marked().last().unwrap());
    let (branch, first) = (truth.branch(296).unwrap(), truth.branch(0).unwrap());
    assert!(is_included(root, tx, 296, &branch, coinbase, &first));
    assert!(!is_included(root, tx, 297, &branch, coinbase, &first));
    assert!(!is_included(root, tx, 296 + 512, &branch, coinbase, &first));

    // A miner's tree with a transaction one level below the coinbase, as a 64-byte leaf would allow.
    let (left, low) = (coinbase.txid(), Txid::all_zeros());
    let right = Txid::from_raw_hash(merkle_root([tx.txid(), low]).unwrap().into());
    let root = merkle_root([left, right]).unwrap();
    let deep = [low.to_byte_array(), left.to_byte_array()];
    assert!(!is_included(root, tx, 2, &deep, coinbase, &[right.to_byte_array()]));
}

#[test]
fn no_flipped_bit_and_no_cut_changes_what_passes() {
    let truth = bundle(&block(13));
    let wire = truth.wire();
    for at in 0..wire.len() {
        assert!(Bundle::verify(truth.header(), MARK, wire.slice(..at)).is_err());
        for bit in 0..8 {
            let mut bytes = wire.to_vec();
            bytes[at] ^= 1 << bit;
            if let Ok(passed) = Bundle::verify(truth.header(), MARK, bytes.into()) {
                assert!(passed.leaves().eq(truth.leaves()));
            }
        }
    }
    assert!(Bundle::verify(truth.header(), MARK, [&wire[..], &[0]].concat().into()).is_err());
}

proptest! {
    #[test]
    fn damaged_blocks_never_give_other_leaves(edits in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..6)) {
        let block = block(4);
        let mut raw = serialize(&block);
        edits.iter().for_each(|(at, byte)| *at.get_mut(&mut raw) = *byte);
        if let Ok(passed) = Bundle::from_block(&raw, MARK) {
            prop_assert!(passed.leaves().eq(bundle(&block).leaves()));
        }
    }
}
