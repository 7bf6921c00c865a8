use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use bytes::Bytes;
use kestrel_chain::BundleError::{EqualSiblings, Hidden, Miss, NoCoinbase, WrongSlices};
use kestrel_chain::{
    Bundle, BundleError, Leaf, Outline, Pool, Sheet, Slice, ThinSlice, Tx, encode_leaves,
    write_varint,
};

use crate::blocks::*;

const POOL_BYTES: usize = 1 << 20;

fn outline(bundle: &Bundle) -> Outline {
    Outline::verify(bundle.header(), &bundle.outline()).unwrap()
}

fn verify(bundle: &Bundle, index: usize, wire: Bytes) -> Result<Slice, BundleError> {
    Slice::verify(bundle.header(), &outline(bundle), MARK, index, wire)
}

fn slices(bundle: &Bundle) -> Vec<Slice> {
    (0..bundle.slices())
        .map(|index| verify(bundle, index, bundle.slice(index).unwrap()).unwrap())
        .collect()
}

#[test]
fn slices_join_into_the_same_bundle() {
    for count in [1, 2, 5, 127, 128, 129, 255, 256, 257, 384, 385, 650] {
        let truth = bundle(&block(count));
        assert_eq!(
            (outline(&truth).transactions(), outline(&truth).slices()),
            (count, count.div_ceil(128))
        );
        let joined = Bundle::from_slices(&outline(&truth), slices(&truth)).unwrap();
        assert!(joined.leaves().eq(truth.leaves()));
        assert_eq!((joined.wire(), joined.outline()), (truth.wire(), truth.outline()));
        assert_eq!(joined.slice(truth.slices() - 1), truth.slice(truth.slices() - 1));
        assert_eq!(truth.slice(truth.slices()), None);
    }
}

/// The best outline that a liar can make for another count: true branches, cut as that count asks.
fn outline_for(truth: &Bundle, count: usize, last: usize) -> Vec<u8> {
    let mut out = Vec::new();
    write_varint(&mut out, count as u64);
    let last_txid = truth.leaves().nth(last).unwrap().txid();
    for (leaf, claimed, real) in
        [(truth.coinbase().bytes(), 0, 0), (last_txid.as_byte_array(), count - 1, last)]
    {
        out.extend(leaf);
        let levels = truth.branch(real).unwrap().into_iter().enumerate();
        out.extend(
            levels
                .filter(|(level, _)| (claimed >> level) ^ 1 <= (count - 1) >> level)
                .flat_map(|(_, hash)| hash),
        );
    }
    out
}

#[test]
fn an_outline_proves_one_count_only() {
    for count in 1..=20 {
        let truth = bundle(&block(count));
        for claimed in 1..=33 {
            let passes =
                |last| Outline::verify(truth.header(), &outline_for(&truth, claimed, last)).is_ok();
            assert_eq!((0..count).any(passes), claimed == count, "{claimed} for {count}");
        }
    }
    let truth = bundle(&block(6));
    assert_eq!(
        Outline::verify(truth.header(), &outline_for(&truth, 8, 5)).map(drop),
        Err(EqualSiblings)
    );
}

#[test]
fn an_outline_starts_with_a_coinbase() {
    let block = block_of(vec![numbered(1, true)]);
    let wire =
        [&[1], &Tx::strip(&block.txdata[0])[..], block.txdata[0].compute_txid().as_byte_array()]
            .concat();
    assert_eq!(Outline::verify(&block.header, &wire).map(drop), Err(NoCoinbase));
}

#[test]
fn a_slice_hides_nothing_and_fits_one_place() {
    let truth = bundle(&block(512));
    let mut leaves: Vec<_> = truth.leaves().skip(128).take(128).collect();
    leaves[3] = Leaf::Bare(leaves[3].txid());
    // Two hashes of branch, then a section, which is a bundle without its two bytes of count.
    let wire = [&truth.slice(1).unwrap()[..64], &encode_leaves(&leaves)[2..]].concat();
    assert_eq!(verify(&truth, 1, wire.into()).map(drop), Err(Hidden { position: 131 }));
    for index in [0, 2, 3, 4, usize::MAX] {
        assert!(verify(&truth, index, truth.slice(1).unwrap()).is_err());
    }
}

#[test]
fn slices_join_only_without_a_gap_to_the_end() {
    let (truth, other) = (bundle(&block(384)), slices(&bundle(&block(383))));
    let join = |change: &dyn Fn(&mut Vec<Slice>)| {
        let mut slices = slices(&truth);
        change(&mut slices);
        Bundle::from_slices(&outline(&truth), slices).map(drop)
    };
    assert_eq!(join(&|slices| slices.truncate(2)), Err(WrongSlices));
    assert_eq!(join(&|slices| slices.swap(1, 2)), Err(WrongSlices));
    assert_eq!(join(&|slices| slices[1] = slices[2].clone()), Err(WrongSlices));
    assert_eq!(join(&|slices| slices[2] = other[2].clone()), Err(WrongSlices));
}

#[test]
fn damaged_outlines_and_slices_never_prove_anything_else() {
    let truth = bundle(&block(135));
    let mut pool = Pool::new(POOL_BYTES);
    pool.add_bundle(&bundle(&block(131)));
    let damaged = |wire: Bytes| {
        (0..wire.len()).flat_map(move |at| {
            let flip = |bit: u8| [&wire[..at], &[wire[at] ^ bit], &wire[at + 1..]].concat().into();
            [wire.slice(..at), flip(1), flip(0x10), flip(0x80)]
        })
    };
    assert!(damaged(truth.outline()).all(|wire| Outline::verify(truth.header(), &wire).is_err()));
    let outline = outline(&truth);
    let whole = damaged(truth.slice(1).unwrap())
        .map(|wire| Slice::verify(truth.header(), &outline, MARK, 1, wire));
    let thin = damaged(truth.thin_slice(1, &pool).unwrap());
    let thin = thin.map(|wire| Slice::verify_thin(truth.header(), &outline, MARK, 1, wire, &pool));
    assert!(whole.chain(thin).flatten().all(|passed| passed.leaves().eq(truth.leaves().skip(128))));
}

fn through_thin(
    bundle: &Bundle,
    index: usize,
    sender: &Pool,
    receiver: &Pool,
) -> Result<Slice, BundleError> {
    let wire = bundle.thin_slice(index, sender).unwrap();
    Slice::verify_thin(bundle.header(), &outline(bundle), MARK, index, wire, receiver)
}

#[test]
fn a_thin_slice_carries_only_what_the_pool_lacks() {
    let displaced = block(300);
    let mut mined_again = displaced.txdata.clone();
    mined_again[1..].reverse();
    mined_again[130] = numbered(1000, true);
    let new = bundle(&block_of(mined_again));
    let mut pool = Pool::new(POOL_BYTES);
    pool.add_bundle(&bundle(&displaced));

    for index in 0..new.slices() {
        let slice = through_thin(&new, index, &pool, &pool).unwrap();
        assert_eq!(Some(slice.wire()), new.slice(index));
        assert_eq!(Some(slice.thin(&pool)), new.thin_slice(index, &pool));
        assert!(slice.thin(&pool).len() < slice.wire().len() / 6);
    }
    let empty = Pool::new(POOL_BYTES);
    assert!(through_thin(&new, 1, &empty, &pool).is_ok());
    assert_eq!(through_thin(&new, 1, &pool, &empty).map(drop), Err(Miss));
    assert!(!Miss.is_lie());
}

#[test]
fn equal_short_ids_cost_bytes_or_a_miss_and_never_blame() {
    let mut seen = std::collections::BTreeMap::new();
    let candidate = |vout| spend(OutPoint::new(Txid::all_zeros(), vout), 0);
    let short_id = |vout| candidate(vout).compute_txid().as_byte_array()[1..5].to_vec();
    let (a, b) = (0..).find_map(|vout| Some((seen.insert(short_id(vout), vout)?, vout))).unwrap();
    let [a, b] = [a, b].map(|vout| bundle(&block_of(vec![coinbase(), candidate(vout)])));
    let pool = |bundles: &[&Bundle]| {
        let mut pool = Pool::new(POOL_BYTES);
        bundles.iter().for_each(|bundle| pool.add_bundle(bundle));
        pool
    };
    assert!(through_thin(&a, 0, &pool(&[&a, &b]), &pool(&[&b, &a])).is_ok());
    assert!(through_thin(&a, 0, &pool(&[&b]), &pool(&[&b])).is_ok());
    assert_eq!(through_thin(&a, 0, &pool(&[&a]), &pool(&[&b])).map(drop), Err(Miss));
}

fn verify_thin(bundle: &Bundle, wire: Bytes, pool: &Pool) -> Result<ThinSlice, BundleError> {
    ThinSlice::verify(bundle.header(), &outline(bundle), MARK, 0, wire, pool)
}

#[test]
fn a_thin_slice_is_passed_on_as_thin_as_the_pool_allows() {
    let truth = bundle(&block(100));
    let pool_of = |count| Pool::of(vec![Sheet::of(&bundle(&block(count)))], POOL_BYTES, 7);
    let pool = pool_of(80);
    let thinnest = truth.thin_slice(0, &pool).unwrap();
    for sender in [pool_of(1), pool_of(79), pool_of(80)] {
        let thin = verify_thin(&truth, truth.thin_slice(0, &sender).unwrap(), &pool).unwrap();
        assert_eq!(thin.pass_on(&pool), Some(thinnest.clone()));
        assert_eq!(thin.plain_len(), thin.fill(&pool).unwrap().plain_len());
    }
}

#[test]
fn a_damaged_sheet_gives_the_true_leaves_or_none() {
    let truth = bundle(&block(8));
    let sheet = Sheet::of(&truth);
    let sound = Pool::of(vec![sheet.clone()], POOL_BYTES, 7);
    let wire = truth.thin_slice(0, &sound).unwrap();
    let checked_before = verify_thin(&truth, wire.clone(), &sound).unwrap();
    let mut refused = [0; 2];
    for (at, bit) in (0..).flat_map(|at| [(at, 1), (at, 0x80)]) {
        let flip = |bytes: &[u8]| {
            let mut bytes = bytes.to_vec();
            bytes.get_mut(at).map(|byte| *byte ^= bit).map(|()| bytes.into()).ok_or(())
        };
        let Ok(damaged) = sheet.moved(flip) else { break };
        let pool = Pool::of(vec![damaged], POOL_BYTES, 7);
        let checked_after = verify_thin(&truth, wire.clone(), &pool);
        assert!(checked_after.as_ref().err().is_none_or(|error| !error.is_lie()));
        let filled = [checked_before.fill(&pool), checked_after.ok().and_then(|it| it.fill(&pool))];
        for (slice, refused) in filled.iter().zip(&mut refused) {
            *refused += usize::from(slice.is_none());
            assert!(slice.as_ref().is_none_or(|slice| slice.leaves().eq(truth.leaves())), "{at}");
        }
    }
    assert!(refused.iter().all(|&count| count >= 2 * (truth.plain_len() - 100)), "{refused:?}");
}

#[test]
fn a_full_pool_forgets_its_oldest_leaves() {
    let truth = bundle(&block(384));
    let (mut roomy, mut tight) = (Pool::new(POOL_BYTES), Pool::new(30_000));
    roomy.add_bundle(&truth);
    tight.add_bundle(&truth);
    assert_eq!(through_thin(&truth, 0, &roomy, &tight).map(drop), Err(Miss));
    assert!(through_thin(&truth, 2, &roomy, &tight).is_ok());
}
