//! Runs, with a stand-in for the proof system.

use bitcoin::consensus::serialize;
use bitcoin::hashes::{Hash, sha256, sha256d};
use bitcoin::{Block, BlockHash, Txid};
use bytes::Bytes;
use kestrel_chain::*;

use crate::blocks::{MARK, block_of, bundle, coinbase, numbered, spend, with_mark};

/// Its proof is a hash of the statement, so anyone can forge one, but none fits another statement.
pub struct Forgeable {
    pub max_nodes: usize,
    pub proof_bytes: usize,
}

pub const FORGEABLE: Forgeable = Forgeable { max_nodes: MAX_PROOF_NODES, proof_bytes: 0 };

impl Prover for Forgeable {
    fn max_nodes(&self) -> usize {
        self.max_nodes
    }

    fn proof_bytes(&self, _: usize) -> usize {
        self.proof_bytes
    }

    fn prove(&self, statement: &Statement, _: &[Vec<Txid>]) -> Vec<u8> {
        assert!(statement.nodes() <= self.max_nodes);
        sha256::Hash::hash(format!("{statement:?}").as_bytes()).to_byte_array().into()
    }
}

impl Verifier for Forgeable {
    fn accepts(&self, statement: &Statement, proof: &[u8]) -> bool {
        proof == FORGEABLE.prove(statement, &[])
    }
}

struct Credulous;

impl Verifier for Credulous {
    fn accepts(&self, _: &Statement, _: &[u8]) -> bool {
        true
    }
}

pub fn linked(blocks: impl IntoIterator<Item = Block>) -> Vec<Bundle> {
    let mut parent = BlockHash::hash(b"below the span");
    let link = |mut block: Block| {
        block.header.prev_blockhash = parent;
        parent = block.block_hash();
        bundle(&block)
    };
    blocks.into_iter().map(link).collect()
}

/// A span whose blocks have so many transactions. Those at positions 1, 6, 11 and so on are marked.
pub fn span(count: impl Fn(usize) -> usize) -> Vec<Bundle> {
    linked((0..RUN_BLOCKS as usize).map(|place| {
        let others = (1..count(place)).map(|at| numbered(1000 * place + at, at % 5 == 1));
        block_of([coinbase()].into_iter().chain(others).collect())
    }))
}

pub fn verify(bundles: &[Bundle], wire: impl Into<Bytes>) -> Result<Run, RunError> {
    Run::verify(bundles[bundles.len() - 1].block_hash(), MARK, wire.into(), &FORGEABLE)
}

#[track_caller]
pub fn round_trip(bundles: &[Bundle], prover: Option<&dyn Prover>) -> Run {
    let run = verify(bundles, Run::encode(MARK, bundles, prover).unwrap()).unwrap();
    assert_eq!(Run::complete(Run::front(&run.wire()).unwrap(), bundles), Ok(run.wire()));
    assert_eq!(run.blocks().len(), bundles.len());
    for (block, bundle) in run.blocks().iter().zip(bundles) {
        assert_eq!((block.header(), block.coinbase()), (bundle.header(), bundle.coinbase()));
        assert!(block.marked().eq(bundle.marked()));
        assert!(block.bundle().is_none_or(|it| it.leaves().eq(bundle.leaves())));
        assert!(run.refute(bundle).is_none());
    }
    run
}

/// The run of `bundles`, with the leaves of its eighth block changed.
fn forged(
    bundles: &[Bundle],
    prover: Option<&dyn Prover>,
    lie: fn(&mut Vec<Leaf<'_>>),
) -> Result<Run, RunError> {
    let mut blocks =
        Vec::from_iter(bundles.iter().map(|it| (*it.header(), Vec::from_iter(it.leaves()))));
    lie(&mut blocks[7].1);
    verify(bundles, Run::encode_leaves(MARK, &blocks, prover, None)?)
}

const LIES: [fn(&mut Vec<Leaf<'_>>); 4] = [
    |leaves| leaves[6] = Leaf::Bare(leaves[6].txid()),
    |leaves| leaves.swap(1, 6),
    |leaves| leaves.truncate(11),
    |leaves| leaves[2] = leaves[1],
];

fn plain_blocks(run: &Run) -> Vec<usize> {
    (0..run.blocks().len()).filter(|&at| !run.blocks()[at].rests_on_proof()).collect()
}

#[test]
fn spans_are_aligned_and_no_number_overflows() {
    assert_eq!([29, 30, 59].map(Span::of), [Span(0), Span(1), Span(1)]);
    assert_eq!((Span(2).heights(), Span(2).next()), (60..=89, Span(3)));
    assert_eq!(Span(u32::MAX).next().last(), u32::MAX);
}

#[test]
fn a_run_gives_each_blocks_marked_transactions_with_a_proof_or_without() {
    let bundles = span(|place| 1 + place);
    assert!(!round_trip(&bundles, None).rests_on_proof());
    // The first two blocks have no bare txid to replace.
    assert_eq!(plain_blocks(&round_trip(&bundles, Some(&FORGEABLE))), [0, 1]);
}

#[test]
fn blocks_that_overflow_a_proof_get_another_only_if_it_is_shorter_than_their_txids() {
    // A block of 16 has 15 nodes and 12 bare txids. The block of 8 has 7 and 5.
    let bundles = span(|place| if place == 4 { 8 } else { 16 });
    let plain = |max_nodes, proof_bytes| {
        plain_blocks(&round_trip(&bundles, Some(&Forgeable { max_nodes, proof_bytes })))
    };
    assert_eq!(plain(29 * 15 + 7, 5 * 32), []);
    assert_eq!(plain(29 * 15 + 6, 5 * 32), [4]);
    assert_eq!(plain(29 * 15 + 6, 5 * 32 - 1), []);
    assert_eq!(plain(29 * 15 - 1, 17 * 32).len(), 1);
    assert_eq!(plain(15, 0), []);
    assert_eq!(plain(14, 0).len(), 29);
}

#[test]
fn only_the_linked_blocks_of_a_whole_span_make_a_run() {
    let mut bundles = span(|_| 3);
    let wire = Run::encode(MARK, &bundles, None).unwrap();
    assert_eq!(verify(&bundles[..29], wire).unwrap_err(), RunError::WrongBlocks);
    assert_eq!(Run::encode(MARK, &bundles[1..], None), Err(RunError::WrongBlocks));
    bundles.swap(3, 4);
    assert_eq!(Run::encode(MARK, &bundles, None), Err(RunError::WrongBlocks));
}

#[test]
fn a_block_that_keeps_its_txids_is_checked_as_a_bundle_is() {
    let bundles = span(|_| 12);
    for lie in LIES {
        assert!(matches!(forged(&bundles, None, lie), Err(RunError::Block(_))));
    }
}

#[test]
fn no_changed_or_cut_run_gives_other_transactions() {
    let bundles = span(|place| if place < 3 { 8 } else { 1 });
    let wire = round_trip(&bundles, Some(&Forgeable { max_nodes: 14, proof_bytes: 200 })).wire();
    for at in 0..wire.len() {
        assert!(verify(&bundles, wire.slice(..at)).is_err());
        let mut changed = wire.to_vec();
        changed[at] ^= 1 << (at % 8);
        match verify(&bundles, changed) {
            Ok(run) => assert!(bundles.iter().all(|bundle| run.refute(bundle).is_none())),
            Err(error) => {
                assert_eq!(matches!(error, RunError::Version(_)), at == 0, "{error} at {at}")
            }
        }
    }
    assert_eq!(verify(&bundles, [&wire[..], &[0]].concat()).unwrap_err(), RunError::Malformed);
}

#[test]
fn a_false_proof_and_the_true_bundle_make_evidence_that_anyone_can_check() {
    struct Sound;
    impl Verifier for Sound {
        fn accepts(&self, _: &Statement, _: &[u8]) -> bool {
            false
        }
    }
    let bundles = span(|_| 12);
    for lie in LIES {
        let run = forged(&bundles, Some(&FORGEABLE), lie).unwrap();
        assert!(run.refute(&bundles[6]).is_none());
        let wire = run.refute(&bundles[7]).unwrap().wire();
        let evidence = FalseProof::verify(MARK, wire.clone(), &FORGEABLE).unwrap();
        assert_eq!(evidence.block_hash(), bundles[7].block_hash());
        assert_eq!(FalseProof::verify(MARK, wire, &Sound).unwrap_err(), RunError::Proof);
        let last = bundles[29].block_hash();
        assert_eq!(Run::verify(last, MARK, run.wire(), &Sound).unwrap_err(), RunError::Proof);
    }
}

/// A true statement can differ from the bundle's, if it breaks a rule that no proof checks.
#[test]
fn a_true_proof_cannot_be_passed_off_as_false() {
    let bundle = &span(|_| 4)[0];
    let ids = Vec::from_iter(bundle.leaves().map(|leaf| leaf.txid().to_byte_array()));
    let verdict = |count: u8, named: &[[u8; 32]], coinbase: &[u8]| {
        let gaps = vec![0; named.len() - 1];
        let (root, header) = (bundle.header().merkle_root, serialize(bundle.header()));
        let tree = [&root[..], &[count, gaps.len() as u8], &gaps, named.as_flattened()].concat();
        let wire = [&[1, 1][..], &tree, &[0], coinbase, &header, &bundle.wire()].concat();
        FalseProof::verify(MARK, wire.into(), &Credulous).map(drop)
    };
    let coinbase = bundle.coinbase().bytes();
    assert_eq!(verdict(4, &ids[..1], coinbase), Ok(()));
    assert_eq!(verdict(4, &ids[..2], coinbase), Err(RunError::NotFalse));
    assert_eq!(verdict(4, &ids[..3], coinbase), Err(StatementError::Unmarked.into()));
    let node = sha256d::Hash::hash(ids[..2].as_flattened()).to_byte_array();
    assert_eq!(verdict(2, &[node], coinbase), Err(RunError::NotFalse));
    // Some pairs of nodes read as a transaction, but none as a coinbase.
    let other = bundle.marked().next().unwrap();
    assert_eq!(verdict(2, &ids[1..2], other.bytes()), Err(RunError::NotFalse));
}

#[test]
fn a_front_is_refused_unless_each_proof_has_blocks_of_its_own() {
    let front = |covers: &[u32]| {
        let proofs = covers.iter().flat_map(|blocks| [&blocks.to_le_bytes()[..], &[0]].concat());
        Run::front(&Vec::from_iter([1, covers.len() as u8].into_iter().chain(proofs))).map(drop)
    };
    assert_eq!(front(&[1, 1 << 29]), Ok(()));
    for covers in [&[0][..], &[3, 6], &[1 << 30]] {
        assert_eq!(front(covers), Err(RunError::Malformed));
    }
    let with_proof_of = |len: usize| {
        let mut wire = vec![1, 1, 1, 0, 0, 0];
        write_varint(&mut wire, len as u64);
        wire.resize(wire.len() + len, 0);
        Run::front(&wire).is_ok()
    };
    assert!(with_proof_of(MAX_PROOF_BYTES) && !with_proof_of(MAX_PROOF_BYTES + 1));
}

#[test]
fn a_few_bytes_cannot_grow_past_a_block() {
    let bundles = span(|_| 3);
    let mut wide = spend(OutPoint::new(Txid::all_zeros(), 0), 0);
    wide.output = vec![wide.output[0].clone(); 1_000];
    let wide = Tx::strip(&with_mark(wide, true));
    let verdict = |copies: usize, bare: usize| {
        let mut blocks =
            Vec::from_iter(bundles.iter().map(|it| (*it.header(), Vec::from_iter(it.leaves()))));
        blocks[7].1.extend(vec![Leaf::Full(Tx::parse(&wide).unwrap()); copies]);
        blocks[7].1.extend(vec![Leaf::Bare(Txid::all_zeros()); bare]);
        let wire = Run::encode_leaves(MARK, &blocks, Some(&FORGEABLE), None).unwrap();
        assert!(wire.len() < 60_000);
        verify(&bundles, wire).map(drop)
    };
    let too_large = Err(RunError::Block(BundleError::TooLarge));
    assert_eq!(
        [verdict(110, 0), verdict(111, 0), verdict(110, 200)],
        [Ok(()), too_large, too_large]
    );
    assert_eq!(verify(&bundles, vec![1; MAX_RUN_BYTES + 1]).unwrap_err(), RunError::TooLarge);
}

#[test]
fn a_run_that_would_take_long_to_decode_for_its_length_is_padded_and_no_other() {
    let mut wide = spend(OutPoint::new(Txid::all_zeros(), 0), 0);
    wide.output[0].script_pubkey = [&[0x6a, 75][..], &[1; 75]].concat().into();
    wide.output = vec![wide.output[0].clone(); 100];
    let block = block_of(vec![coinbase(), with_mark(wide, true)]);
    let bundles = linked(vec![block; RUN_BLOCKS as usize]);
    let wire = round_trip(&bundles, None).wire();
    assert!(wire.len() > 30 * 100 * 71 / 4);
    let unpadded = &wire[..wire.iter().rposition(|&byte| byte != 0).unwrap() + 100];
    let (last, short) = wire.split_last().unwrap();
    for changed in [unpadded, short, &[short, &[last + 1]].concat(), &[&wire[..], &[0]].concat()] {
        assert_eq!(verify(&bundles, changed.to_vec()).unwrap_err(), RunError::Malformed);
    }
}

#[test]
fn a_txid_or_a_script_that_an_earlier_block_has_is_not_written_again() {
    let length = |repeats: bool| {
        let mut parent = Txid::hash(b"first");
        let block = |place: u32| {
            let fresh = |what: u8| Txid::hash(&[what, if repeats { 0 } else { place as u8 }]);
            let mut tx = spend(OutPoint::new(if repeats { parent } else { fresh(0) }, 0), 0);
            tx.input.extend(spend(OutPoint::new(fresh(1), place), 0).input);
            tx.output[0].script_pubkey = [&[0x51, 32], &fresh(2)[..]].concat().into();
            let tx = with_mark(tx, true);
            parent = tx.compute_txid();
            block_of(vec![coinbase(), tx])
        };
        round_trip(&linked((0..RUN_BLOCKS).map(block)), None).wire().len()
    };
    assert!(length(true) + 29 * 3 * 28 < length(false));
}

#[test]
fn a_statement_takes_only_what_a_bundle_could_hold() {
    let bytes = [coinbase(), numbered(1, true), numbered(2, false)].map(|tx| Tx::strip(&tx));
    let [coinbase, marked, unmarked] = bytes.each_ref().map(|bytes| Tx::parse(bytes).unwrap());
    let (root, mut statement) = (TxMerkleNode::all_zeros(), Statement::new(MARK));
    let first = (0, coinbase);
    for (count, named, error) in [
        (0, &[first][..], StatementError::Count),
        (32_769, &[first], StatementError::Count),
        (1, &[first], StatementError::WrongRoot),
        (3, &[], StatementError::NoCoinbase),
        (3, &[(0, marked)], StatementError::NoCoinbase),
        (3, &[(1, coinbase)], StatementError::Position),
        (3, &[first, (0, marked)], StatementError::Position),
        (3, &[first, (3, marked)], StatementError::Position),
        (3, &[first, (1, marked), (1, marked)], StatementError::Position),
        (3, &[first, (1, unmarked)], StatementError::Unmarked),
    ] {
        assert_eq!(statement.push(root, count, named.iter().copied()), Err(error));
    }
    assert_eq!(statement, Statement::new(MARK));
    let results = [32_768, 32_768, 3, 2].map(|count| statement.push(root, count, [first]));
    assert_eq!(results, [Ok(()), Ok(()), Err(StatementError::Full), Ok(())]);

    let mut statement = Statement::new(MARK);
    (0..RUN_BLOCKS).for_each(|_| statement.push(root, 2, [first]).unwrap());
    assert_eq!(statement.push(root, 2, [first]), Err(StatementError::Full));
}
