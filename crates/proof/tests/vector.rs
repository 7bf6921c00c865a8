//! The proof that `docs/spec/run-proofs.md` gives as its test vector. `KESTREL_WRITE_VECTORS=1` writes it anew.
#![allow(clippy::disallowed_methods)]

use kestrel_chain::{Bundle, Prover, Statement};
use kestrel_proof::{RunProver, verify};

const VECTORS: &str = include_str!("../../../docs/spec/vectors.json");
const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/spec/run-proof.bin");
const MARK: u8 = 0x4b;

#[test]
fn the_vector_is_accepted_and_is_what_the_prover_gives() {
    let vectors: serde_json::Value = serde_json::from_str(VECTORS).unwrap();
    let raw = hex::decode(vectors["bundle"]["block"].as_str().unwrap()).unwrap();
    let bundle = Bundle::from_block(&raw, MARK).unwrap();
    let mut statement = Statement::new(MARK);
    statement.push_bundle(&bundle).unwrap();
    let leaves = [bundle.leaves().map(|leaf| leaf.txid()).collect()];
    let proof = RunProver::LARGEST.prove(&statement, &leaves);
    if std::env::var_os("KESTREL_WRITE_VECTORS").is_some() {
        std::fs::write(PATH, &proof).unwrap();
    }
    let published = std::fs::read(PATH).unwrap();
    assert_eq!(verify(&statement, &published), Ok(()));
    assert!(proof == published, "a change of bytes needs a new version");
}
