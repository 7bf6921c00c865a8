//! What one run proof costs to make, to send and to check.

use std::time::Instant;

use anyhow::{Result, ensure};
use kestrel_chain::{Bundle, Leaf, Prover, Statement, StatementError};
use kestrel_proof::{RunProver, verify};
use kestrel_traffic::{MARK, World};
use serde::Serialize;

use crate::Shape;

const CHECKS: usize = 5;

/// Times are on one thread.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ProofReport {
    pub blocks: usize,
    pub proof_bytes: usize,
    /// The bare txids that the proof stands for.
    pub replaced_bytes: usize,
    pub bundle_bytes: usize,
    pub prove_ms: u128,
    pub fastest_check_ms: u128,
    pub slowest_check_ms: u128,
}

/// Proves as many of the shape's blocks as one proof holds.
pub fn proof(shape: &Shape) -> Result<ProofReport> {
    let history = shape.history();
    let (mut world, mut statement, mut bundles) =
        (World::new(&history), Statement::new(MARK), Vec::new());
    for block in world.blocks().skip(history.fan_out_height() as usize + 1) {
        let bundle = Bundle::from_block(&block.raw(), MARK)?;
        match statement.push_bundle(&bundle) {
            Err(StatementError::Full) => break,
            pushed => pushed?,
        }
        bundles.push(bundle);
    }
    ensure!(!bundles.is_empty(), "there is no block to prove");

    let started = Instant::now();
    let txids = |bundle: &Bundle| bundle.leaves().map(|leaf| leaf.txid()).collect();
    let proof = RunProver::LARGEST.prove(&statement, &Vec::from_iter(bundles.iter().map(txids)));
    let prove_ms = started.elapsed().as_millis();
    let mut checks = Vec::new();
    for _ in 0..CHECKS {
        let started = Instant::now();
        verify(&statement, &proof)?;
        checks.push(started.elapsed().as_millis());
    }
    checks.sort_unstable();
    let bare = bundles.iter().flat_map(Bundle::leaves).filter(|leaf| matches!(leaf, Leaf::Bare(_)));
    Ok(ProofReport {
        blocks: bundles.len(),
        proof_bytes: proof.len(),
        replaced_bytes: 32 * bare.count(),
        bundle_bytes: bundles.iter().map(|bundle| bundle.wire().len()).sum(),
        prove_ms,
        fastest_check_ms: checks[0],
        slowest_check_ms: checks[CHECKS - 1],
    })
}
