//! The largest proof, made by a real process under its limit on memory.

use std::io::Write;
use std::path::Path;

use kestrel_chain::{RUN_BLOCKS, Run};
use kestrel_proof::{RunProver, RunVerifier};
use kestrel_traffic::{History, Load, MARK, World};

#[test]
fn the_stated_memory_is_enough_for_the_largest_proof_on_several_threads() {
    let history = History::new(1, 40, 1_800_000_000).then(RUN_BLOCKS, Load::new(2, 2000));
    let mut world = World::new(&history);
    let blocks = world.blocks().skip(history.fan_out_height() as usize + 1);
    let bundles = Vec::from_iter(blocks.map(|block| block.bundle(MARK).unwrap()));

    let program = Path::new(env!("CARGO_BIN_EXE_kestrel-prover"));
    let mut child = kestrel_prover::command(program).spawn().unwrap();
    let mut input = child.stdin.take().unwrap();
    let order = kestrel_prover::order(MARK, RunProver::LARGEST.memory_bytes(), &bundles, None);
    input.write_all(&order).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", output.status);

    assert!(Run::has_proofs(&output.stdout));
    let wire = Run::complete(&output.stdout, &bundles).unwrap();
    Run::verify(bundles[bundles.len() - 1].block_hash(), MARK, wire, &RunVerifier).unwrap();
}
