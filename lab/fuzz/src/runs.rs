//! Runs, their proofs, and evidence against those.

use std::sync::LazyLock;

use bitcoin::hex::FromHex;
use bytes::Bytes;
use kestrel_chain::{
    BlockId, Bundle, Choices, FalseProof, Leaf, Lexicon, Name, Noun, OutPoint, Prover, RUN_BLOCKS,
    Run, Statement, Term, Txid, Verifier,
};
use kestrel_ledger::Owner;
use kestrel_proof::verify;
use kestrel_protocol::{Edition, RunId, RunVerdict};
use kestrel_traffic::{History, Load, World};
use kestrel_worker::{CheckedRun, Cut};

use crate::Target;
use crate::fixture::{END_TIME, MARK};

/// Proving takes seconds, so this starts from the specification's vector.
const PROOF: &[u8] = include_bytes!("../../../docs/spec/run-proof.bin");

static STATEMENT: LazyLock<Statement> = LazyLock::new(|| {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../docs/spec/vectors.json")).unwrap();
    let raw = Vec::from_hex(vectors["bundle"]["block"].as_str().unwrap()).unwrap();
    let mut statement = Statement::new(MARK);
    statement.push_bundle(&Bundle::from_block(&raw, MARK).unwrap()).unwrap();
    statement
});

pub const RUN_PROOF: Target = Target {
    name: "run_proof",
    run: |data| assert_eq!(verify(&STATEMENT, data).is_ok(), data == PROOF),
    seeds: || vec![PROOF.to_vec()],
};

/// Small blocks, and a last one with every odd shape.
static SPAN: LazyLock<Vec<Bundle>> = LazyLock::new(|| {
    let odd = Load { transfers: 3, others: 5, chained: 3, ..Load::ODD };
    let history = History::new(1, 40, END_TIME).then(RUN_BLOCKS - 1, Load::new(1, 2)).then(1, odd);
    let mut world = World::new(&history);
    let blocks = world.blocks().skip(history.fan_out_height() as usize + 1);
    blocks.map(|block| block.bundle(MARK).unwrap()).collect()
});

/// Stands for a ledger that has each owner of the span, and output 1 of each transaction that it spends from.
struct Ledger;

impl Lexicon for Ledger {
    fn look_up(&self, noun: Noun, names: &[Name]) -> Vec<Option<[u8; 32]>> {
        let all = SPAN.iter().flat_map(Bundle::marked);
        let terms = match noun {
            Noun::Txid => {
                let spent = all.flat_map(|tx| tx.inputs()).map(|input| input.outpoint.txid);
                Vec::from_iter(spent.map(|txid| Term::of_outpoint(OutPoint::new(txid, 1))))
            }
            Noun::Key => {
                let owners = all
                    .flat_map(|tx| tx.outputs())
                    .filter_map(|(_, script)| Owner::from_script(script));
                Vec::from_iter(owners.map(|owner| Term::of_owner(owner.as_bytes())))
            }
        };
        let meaning = |name: &Name| Some(terms.iter().find(|term| term.name == *name)?.meaning);
        names.iter().map(meaning).collect()
    }
}

static WITH_NAMES: LazyLock<Bytes> = LazyLock::new(|| {
    let choices = Choices::make(&SPAN, &Ledger).unwrap();
    Run::encode_with_names(MARK, &SPAN, &Oracle::Sound, Some(&choices)).unwrap()
});

/// A proof system whose proofs are one byte. Its verifier knows the truth, or else accepts anything.
enum Oracle {
    Sound,
    Broken,
}

impl Prover for Oracle {
    fn max_nodes(&self) -> usize {
        50
    }

    fn proof_bytes(&self, _: usize) -> usize {
        // The sound prover leaves some blocks with their txids.
        if matches!(self, Self::Sound) { 500 } else { 0 }
    }

    fn prove(&self, _: &Statement, _: &[Vec<Txid>]) -> Vec<u8> {
        vec![0]
    }
}

impl Verifier for Oracle {
    fn accepts(&self, statement: &Statement, _: &[u8]) -> bool {
        let mut truth = Statement::new(MARK);
        SPAN.iter().for_each(|bundle| truth.push_bundle(bundle).unwrap());
        matches!(self, Self::Broken)
            || statement.trees().iter().all(|tree| truth.trees().contains(tree))
    }
}

fn verify_run(wire: Bytes, oracle: Oracle) -> Option<Run> {
    Run::verify(SPAN[SPAN.len() - 1].block_hash(), MARK, wire, &oracle).ok()
}

/// Whatever passes a sound verifier is the truth. Whatever else passes a broken one can be refuted.
pub const RUN: Target = Target {
    name: "run",
    run: |data| {
        let completed = Run::front(data).and_then(|front| Run::complete(front, &SPAN));
        let guessed = Run::guess_glossary(data.into(), &Ledger).filter(|wire| wire != data);
        for wire in [Bytes::copy_from_slice(data)].into_iter().chain(completed).chain(guessed) {
            let Some(run) = verify_run(wire.clone(), Oracle::Broken) else { continue };
            let is_sound = verify_run(wire, Oracle::Sound).is_some();
            assert_eq!(is_sound, SPAN.iter().all(|bundle| run.refute(bundle).is_none()));
            let mut pairs = run.blocks().iter().zip(&*SPAN);
            assert!(!is_sound || pairs.all(|(block, bundle)| block.marked().eq(bundle.marked())));
        }
    },
    seeds: || {
        let provers = [None, Some(&Oracle::Sound as &dyn Prover)];
        let plain = provers.map(|prover| Run::encode(MARK, &SPAN, prover).unwrap());
        let leading = WITH_NAMES.slice(..WITH_NAMES.len() - Run::glossary_bytes(&WITH_NAMES));
        plain.into_iter().chain([WITH_NAMES.clone(), leading]).map(Vec::from).collect()
    },
};

/// The input is a part's index, and bytes that take its place. The check must name that part alone.
pub const RUN_PARTS: Target = Target {
    name: "run_parts",
    run: |data| {
        let Some((&index, bytes)) = data.split_first() else { return };
        let (edition, true_parts) = &*PARTS;
        let index = index % true_parts.len() as u8;
        let mut parts = Vec::from_iter((0..).zip(true_parts.iter().map(|part| vec![part.clone()])));
        parts[usize::from(index)].1 = bytes.chunks(100).map(Bytes::copy_from_slice).collect();
        let last = BlockId { height: RUN_BLOCKS - 1, hash: SPAN[SPAN.len() - 1].block_hash() };
        let id = (RunId { last, proven: true }, *edition);
        let leading = id.0.leading_parts();
        parts.retain(|(other, _)| leading.contains(*other) || !leading.contains(index));
        let found =
            CheckedRun::from_parts(id, &parts, MARK, |_| None, &Ledger, &Oracle::Sound).err();
        // The machine has sorted the part by its first bytes, so the check does not read those.
        let is_true =
            bytes.get(edition.len()..) == true_parts[usize::from(index)].get(edition.len()..);
        assert_eq!(found, (!is_true).then(|| RunVerdict::BadParts([index].into_iter().collect())));
    },
    seeds: || [0, 6, 31].map(|index| [&[index], &PARTS.1[usize::from(index)][..]].concat()).into(),
};

static PARTS: LazyLock<(Edition, Vec<Bytes>)> = LazyLock::new(|| {
    let cut = Cut::new(&WITH_NAMES, true).unwrap();
    (cut.edition(), cut.parts(&WITH_NAMES))
});

pub const FALSE_PROOF: Target = Target {
    name: "false_proof",
    run: |data| {
        assert!(FalseProof::verify(MARK, Bytes::copy_from_slice(data), &Oracle::Sound).is_err());
    },
    seeds: || {
        let leaves = |bundle: &'static Bundle| (*bundle.header(), Vec::from_iter(bundle.leaves()));
        let mut blocks = Vec::from_iter(SPAN.iter().map(leaves));
        for leaf in blocks.iter_mut().flat_map(|(_, leaves)| &mut leaves[1..]) {
            *leaf = Leaf::Bare(leaf.txid());
        }
        let wire = Run::encode_leaves(MARK, &blocks, Some(&Oracle::Broken), None).unwrap();
        let run = verify_run(wire, Oracle::Broken).unwrap();
        SPAN.iter().filter_map(|bundle| Some(run.refute(bundle)?.wire().into())).take(2).collect()
    },
};
