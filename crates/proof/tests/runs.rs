//! A run with real proofs.

use kestrel_chain::{Leaf, Prover, RUN_BLOCKS, Run, RunError, Statement, Txid};
use kestrel_proof::{RunProver, RunVerifier};
use kestrel_traffic::{History, Load, MARK, World};

/// It proves even blocks whose txids are shorter than a proof.
struct Eager(RunProver);

impl Prover for Eager {
    fn max_nodes(&self) -> usize {
        self.0.max_nodes()
    }

    fn proof_bytes(&self, _: usize) -> usize {
        0
    }

    fn prove(&self, statement: &Statement, leaves: &[Vec<Txid>]) -> Vec<u8> {
        self.0.prove(statement, leaves)
    }
}

#[test]
fn a_true_run_passes_and_one_that_hides_a_transfer_does_not() {
    let history = History::new(1, 40, 1_800_000_000).then(RUN_BLOCKS, Load::new(2, 5));
    let mut world = World::new(&history);
    let made = world.blocks().skip(history.fan_out_height() as usize + 1);
    let bundles = Vec::from_iter(made.map(|block| block.bundle(MARK).unwrap()));
    let mut blocks =
        Vec::from_iter(bundles.iter().map(|it| (*it.header(), Vec::from_iter(it.leaves()))));
    let verdict = |blocks: &[_]| {
        let wire =
            Run::encode_leaves(MARK, blocks, Some(&Eager(RunProver::LARGEST)), None).unwrap();
        Run::verify(bundles[bundles.len() - 1].block_hash(), MARK, wire, &RunVerifier)
    };
    for (block, bundle) in verdict(&blocks).unwrap().blocks().iter().zip(&bundles) {
        assert!(block.rests_on_proof() && block.marked().eq(bundle.marked()));
    }
    let hidden = blocks[17].1.iter_mut().rfind(|leaf| matches!(leaf, Leaf::Full(_))).unwrap();
    *hidden = Leaf::Bare(hidden.txid());
    assert_eq!(verdict(&blocks).unwrap_err(), RunError::Proof);
}

#[test]
fn a_limit_on_memory_picks_the_largest_prover_within_it() {
    let most = RunProver::LARGEST.memory_bytes();
    let nodes = |limit| RunProver::within(limit).map(|prover| prover.max_nodes());
    assert_eq!(
        [u64::MAX, most, most - 1, 0].map(nodes),
        [Some(65_536), Some(65_536), Some(32_768), None]
    );
}
