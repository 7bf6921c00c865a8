//! Run proofs.

use std::sync::LazyLock;

use bitcoin::hex::FromHex;
use kestrel_chain::{Bundle, Statement};
use kestrel_proof::verify;

use crate::Target;

/// Proving takes seconds, so this starts from the specification's vector.
const PROOF: &[u8] = include_bytes!("../../../docs/run-proof.bin");
const MARK: u8 = 0x4b;

static STATEMENT: LazyLock<Statement> = LazyLock::new(|| {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../docs/vectors.json")).unwrap();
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
