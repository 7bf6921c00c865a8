//! Real run proofs for a prepared world. They take minutes each, so they outlive worlds and builds in a
//! folder of their own, by the hash of what they prove.

use std::fs;
use std::path::Path;

use anyhow::Result;
use bytes::Bytes;
use kestrel_chain::{Bundle, Choices, Prover, Run, Statement, Txid, Verifier};
use kestrel_proof::{RunProver, RunVerifier};
use rayon::prelude::*;

struct CachingProver<'a> {
    folder: &'a Path,
    /// It proves blocks even where their txids are shorter than the proof, as they are in tests.
    is_eager: bool,
}

impl Prover for CachingProver<'_> {
    fn max_nodes(&self) -> usize {
        RunProver::LARGEST.max_nodes()
    }

    fn proof_bytes(&self, nodes: usize) -> usize {
        if self.is_eager { 0 } else { RunProver::LARGEST.proof_bytes(nodes) }
    }

    fn prove(&self, statement: &Statement, leaves: &[Vec<Txid>]) -> Vec<u8> {
        let name = blake3::hash(format!("{statement:?}").as_bytes()).to_hex();
        let path = self.folder.join(name.as_str());
        // The check also catches a file that is torn, or from another version of the proof.
        fs::read(&path).ok().filter(|proof| RunVerifier.accepts(statement, proof)).unwrap_or_else(
            || {
                let proof = RunProver::LARGEST.prove(statement, leaves);
                let _only_costs_time = fs::write(&path, &proof);
                proof
            },
        )
    }
}

/// The proven run of each span's bundles and choices. It makes as many proofs at once as three quarters
/// of the machine's memory allow.
pub fn prove_all(
    mark: u8,
    spans: &[(Vec<Bundle>, Option<Choices>)],
    folder: &Path,
) -> Result<Vec<Bytes>> {
    fs::create_dir_all(folder)?;
    let fitting = kestrel_os::machine_memory() * 3 / 4 / RunProver::LARGEST.memory_bytes();
    let prove = |(bundles, choices): &(Vec<Bundle>, Option<Choices>)| {
        let encode = |is_eager| {
            let prover = CachingProver { folder, is_eager };
            Run::encode_with_names(mark, bundles, &prover, choices.as_ref())
        };
        let (wire, bare) = (encode(false)?, Run::encode(mark, bundles, None)?);
        Ok(if wire == bare { encode(true)? } else { wire })
    };
    let batches = spans.chunks((fitting as usize).max(1));
    batches.flat_map(|batch| Vec::from_par_iter(batch.par_iter().map(prove))).collect()
}
