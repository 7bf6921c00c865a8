//! A proof's bytes.

use bincode::Options;
use kestrel_chain::MAX_PROOF_BYTES;
use serde::{Deserialize, Serialize};

use crate::commitment::{Commitment, Opening};
use crate::sumcheck::Rounds;
use crate::{Element, ProofError};

/// A proof's first byte. It changes with the circuit, the parameters or the libraries' transcripts.
pub const VERSION: u8 = 1;

/// The prover's messages, in the order of the protocol.
#[derive(Clone, Serialize, Deserialize)]
pub struct Proof {
    pub commitment: Commitment,
    pub rows: Rounds,
    pub gates: Rounds,
    /// The three operands' values at the end of `gates`.
    pub operands: [Element; 3],
    pub columns: Rounds,
    /// The trace's value at the end of `columns`.
    pub gate_value: Element,
    pub wires: Rounds,
    /// The trace's value at the end of `wires`.
    pub wire_value: Element,
    pub opening: Opening,
}

/// Field elements are uniform, so variable-length integers would only lengthen them.
fn codec() -> impl Options {
    bincode::options().with_fixint_encoding().with_limit(MAX_PROOF_BYTES as u64 - 1)
}

impl Proof {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![VERSION];
        codec().serialize_into(&mut bytes, self).expect("every proof is within the limit");
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, ProofError> {
        match bytes {
            _ if bytes.len() > MAX_PROOF_BYTES => Err(ProofError::TooLong),
            [VERSION, body @ ..] => codec().deserialize(body).map_err(|_| ProofError::Malformed),
            [version, ..] => Err(ProofError::Version(*version)),
            [] => Err(ProofError::Malformed),
        }
    }
}
