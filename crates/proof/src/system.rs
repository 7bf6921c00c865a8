//! The proof system, as runs use it.

use kestrel_chain::{MAX_PROOF_NODES, Prover, Statement, Txid, Verifier};

use crate::statement::{FEWEST_ROWS, log_rows};
use crate::{prover, verify};

/// What the prover needs for each row of a padded trace, and besides. Both are measured.
const MEMORY_BYTES_PER_ROW: u64 = 106_000;
const MEMORY_BYTES_FIXED: u64 = 150_000_000;

/// The product's only verifier.
#[derive(Clone, Copy, Debug)]
pub struct RunVerifier;

impl Verifier for RunVerifier {
    fn accepts(&self, statement: &Statement, proof: &[u8]) -> bool {
        let check = || verify(statement, proof).is_ok();
        // Outside a pool, the library would start a thread for each core and keep them all.
        match rayon::ThreadPoolBuilder::new().num_threads(1).build() {
            Ok(pool) => pool.install(check),
            Err(_) => check(),
        }
    }
}

/// Proves on the current rayon pool. Provers with the same [`Prover::max_nodes`] make the same runs.
#[derive(Clone, Copy, Debug)]
pub struct RunProver {
    max_nodes: usize,
}

impl RunProver {
    /// It makes the shortest runs, and needs the most memory.
    pub const LARGEST: Self = Self { max_nodes: MAX_PROOF_NODES };

    /// The largest prover that stays within so many bytes of memory, if any does.
    pub fn within(memory_bytes: u64) -> Option<Self> {
        let halved = |it: &Self| Some(Self { max_nodes: it.max_nodes / 2 });
        std::iter::successors(Some(Self::LARGEST), halved)
            .take_while(|it| it.max_nodes >= FEWEST_ROWS)
            .find(|it| it.memory_bytes() <= memory_bytes)
    }

    /// The most that it uses, while it makes a proof of its largest size.
    pub fn memory_bytes(&self) -> u64 {
        MEMORY_BYTES_FIXED + MEMORY_BYTES_PER_ROW * self.max_nodes as u64
    }
}

impl Prover for RunProver {
    fn max_nodes(&self) -> usize {
        self.max_nodes
    }

    /// A line through the measured sizes.
    fn proof_bytes(&self, nodes: usize) -> usize {
        32_000 + 8_500 * log_rows(nodes)
    }

    fn prove(&self, statement: &Statement, leaves: &[Vec<Txid>]) -> Vec<u8> {
        prover::prove(&statement.into(), leaves)
    }
}
