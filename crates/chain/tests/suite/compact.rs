use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Txid};
use kestrel_chain::{
    Bundle, BundleError, MAX_WIRE_BYTES, Outline, Pool, RUN_BLOCKS, Slice, write_varint,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::blocks::*;
use crate::runs::{FORGEABLE, linked, round_trip};

/// Templates, near misses of them, data with repeated starts and trailing zeros, and anything.
fn script() -> impl Strategy<Value = Vec<u8>> {
    let frames: &[(&[u8], usize, &[u8])] = &[
        (&[0x51, 32], 32, &[]),
        (&[0, 32], 32, &[]),
        (&[0, 20], 20, &[]),
        (&[0x76, 0xa9, 20], 20, &[0x88, 0xac]),
        (&[0xa9, 20], 20, &[0x87]),
        (&[0x51, 32], 33, &[]),
        (&[0xa9, 20], 20, &[0x88]),
    ];
    let templated = (select(frames), 0..3u8)
        .prop_map(|((prefix, len, suffix), fill)| [prefix, &vec![fill; len], suffix].concat());
    let data = prop_oneof![vec(0..2u8, 0..9), vec(0..2u8, 73..78)]
        .prop_map(|data| [&[0x6a, data.len() as u8], &data[..]].concat());
    prop_oneof![3 => templated, 3 => data, 1 => vec(any::<u8>(), 0..300)]
}

fn number() -> impl Strategy<Value = u32> {
    prop_oneof![0..9u32, u32::MAX - 3.., any::<u32>()]
}

/// A transaction, and for each input the earlier transaction that it spends, if any.
fn transaction() -> impl Strategy<Value = (Transaction, Vec<Option<Index>>)> {
    let script_sig = prop_oneof![4 => Just(vec![]), 1 => vec(any::<u8>(), 0..260)];
    let input =
        (1..5u8, number(), script_sig, number()).prop_map(|(txid, vout, script, sequence)| TxIn {
            previous_output: OutPoint::new(Txid::hash(&[txid]), vout),
            script_sig: ScriptBuf::from_bytes(script),
            sequence: Sequence(sequence),
            ..TxIn::default()
        });
    let value = prop_oneof![
        select(&[0, 330, 546, 16_383, 16_384, (1 << 56) - 1, 1 << 56][..]),
        any::<u64>()
    ];
    let output = (value, script()).prop_map(|(sats, script)| TxOut {
        value: Amount::from_sat(sats),
        script_pubkey: script.into(),
    });
    let parts = (number(), vec(input, 1..10), vec(output, 0..10), vec(any::<Option<Index>>(), 10));
    parts.prop_map(|(version, input, output, parents)| {
        (
            Transaction {
                version: Version(version.cast_signed()),
                lock_time: LockTime::ZERO,
                input,
                output,
            },
            parents,
        )
    })
}

type Draft = ((Transaction, Vec<Option<Index>>), u32, bool);

/// Adds the drafts, each with its lock time, marked or not, and spending from those before it.
fn extend(txdata: &mut Vec<Transaction>, drafts: Vec<Draft>) {
    for (number, ((mut tx, parents), lock_time, marked)) in drafts.into_iter().enumerate() {
        for (input, parent) in tx.input.iter_mut().zip(parents) {
            let parent = parent
                .map(|parent| parent.get(&txdata[txdata.len().saturating_sub(8)..]).compute_txid());
            input.previous_output.txid = parent.unwrap_or(input.previous_output.txid);
        }
        tx.lock_time = LockTime::from_consensus(lock_time);
        tx.input[0].script_sig.push_slice([number as u8]);
        txdata.push(with_mark(tx, marked));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn any_transactions_come_back_exactly_from_a_run(drafts in vec((transaction(), number(), any::<bool>()), 0..20), each in 1..4usize) {
        let mut txdata = vec![coinbase()];
        extend(&mut txdata, drafts);
        let mut contents = txdata[1..].chunks(each);
        let block = |_| block_of([&txdata[..1], contents.next().unwrap_or_default()].concat());
        let bundles = linked((0..RUN_BLOCKS).map(block));
        round_trip(&bundles, None);
        round_trip(&bundles, Some(&FORGEABLE));
    }

    #[test]
    fn any_transactions_come_back_exactly(drafts in vec((transaction(), number(), any::<bool>()), 0..12), bare in select(&[0, 122][..])) {
        let mut txdata: Vec<_> = [coinbase()].into_iter().chain((0..bare).map(|at| numbered(at, false))).collect();
        extend(&mut txdata, drafts);
        let block = block_of(txdata);
        let truth = bundle(&block);
        prop_assert!(Bundle::verify(&block.header, MARK, truth.wire()).unwrap().leaves().eq(truth.leaves()));

        // In a thin slice, what a transaction refers back to may have come from the pool.
        let mut pool = Pool::new(1 << 20);
        truth.marked().step_by(2).for_each(|tx| pool.add_transaction(tx));
        let outline = Outline::verify(&block.header, &truth.outline()).unwrap();
        for index in 0..truth.slices() {
            let thin = Slice::verify_thin(&block.header, &outline, MARK, index, truth.thin_slice(index, &pool).unwrap(), &pool);
            prop_assert_eq!(Some(thin.unwrap().wire()), truth.slice(index));
        }
    }
}

#[test]
fn the_longest_form_of_a_full_block_fits_the_wire() {
    let mut tx = spend(OutPoint::new(Txid::all_zeros(), 0), 0);
    tx.output = vec![TxOut { value: Amount::MAX, script_pubkey: ScriptBuf::new() }; 111_000];
    // Another mark, because a search for one would hash a megabyte 256 times.
    let mark = tx.compute_txid().as_byte_array()[0];
    let block = block_of(vec![coinbase(), tx]);
    let wire = Bundle::from_block(&bitcoin::consensus::serialize(&block), mark).unwrap().wire();
    assert!((1_110_000..MAX_WIRE_BYTES).contains(&wire.len()));
    assert!(Bundle::verify(&block.header, mark, wire).is_ok());
}

#[test]
fn back_references_cannot_grow_past_a_block() {
    let verdict = |outputs: u64| {
        // One full leaf with one input, a templated output, and repeats of that at two bytes each.
        let mut wire = [&[1, 1, 1, 0][..], &[0; 32]].concat();
        write_varint(&mut wire, outputs);
        wire.extend([0; 33].into_iter().chain([5, 0].repeat(500_000)));
        Bundle::verify(&block(1).header, MARK, wire.into()).map(drop)
    };
    assert_eq!(verdict(111_111), Err(BundleError::TooLarge));
    assert_eq!(verdict(500_001), Err(BundleError::Malformed));
}
