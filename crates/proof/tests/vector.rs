//! The proof that `docs/run-proofs.md` gives as its test vector.

use kestrel_chain::{Bundle, Prover, Statement};
use kestrel_proof::{RunProver, verify};

const VECTORS: &str = include_str!("../../../docs/vectors.json");
const PROOF: &[u8] = include_bytes!("../../../docs/run-proof.bin");
const MARK: u8 = 0x4b;

#[test]
fn the_vector_is_accepted_and_is_what_the_prover_gives() {
    let vectors: serde_json::Value = serde_json::from_str(VECTORS).unwrap();
    let raw = hex::decode(vectors["bundle"]["block"].as_str().unwrap()).unwrap();
    let bundle = Bundle::from_block(&raw, MARK).unwrap();
    let mut statement = Statement::new(MARK);
    statement.push_bundle(&bundle).unwrap();
    assert_eq!(verify(&statement, PROOF), Ok(()));
    let leaves = [bundle.leaves().map(|leaf| leaf.txid()).collect()];
    assert!(
        RunProver::LARGEST.prove(&statement, &leaves) == PROOF,
        "a change of bytes needs a new version"
    );
}
