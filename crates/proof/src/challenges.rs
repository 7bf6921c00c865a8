//! The order in which the prover's messages are bound, and the verifier's challenges drawn.

use p3_challenger::FieldChallenger;

use crate::Element;
use crate::circuit::LOG_SLOT_BITS;
use crate::format::Proof;
use crate::sumcheck::Rounds;
use crate::transcript::Transcript;

/// Adds `said` to the transcript, and draws a challenge.
pub fn draw(transcript: &mut Transcript, said: &[Element]) -> Element {
    transcript.observe_algebra_slice(said);
    transcript.sample_algebra_element()
}

pub fn draw_point(transcript: &mut Transcript, variables: usize) -> Vec<Element> {
    (0..variables).map(|_| draw(transcript, &[])).collect()
}

/// Every challenge of steps 2 to 5, in order.
pub struct Challenges {
    /// Weighs the gates.
    pub alpha: Element,
    /// Weighs the rows.
    pub tau: Vec<Element>,
    pub row: Vec<Element>,
    pub gate: Vec<Element>,
    /// Weighs the operands.
    pub rho: Element,
    pub column: Vec<Element>,
    /// Weighs the wires.
    pub beta: Element,
    /// Weighs a slot's bits.
    pub gamma: Vec<Element>,
    pub slot_and_row: Vec<Element>,
}

impl Challenges {
    /// `transcript` has the statement and the commitment. It is left ready for the opening.
    pub fn draw(proof: &Proof, log_rows: usize, transcript: &mut Transcript) -> Self {
        let point = |transcript: &mut Transcript, rounds: &Rounds| {
            rounds.iter().map(|round| draw(transcript, round)).collect()
        };
        let alpha = draw(transcript, &[]);
        let tau = draw_point(transcript, log_rows);
        let row = point(transcript, &proof.rows);
        let gate = point(transcript, &proof.gates);
        let rho = draw(transcript, &proof.operands);
        let column = point(transcript, &proof.columns);
        let beta = draw(transcript, &[proof.gate_value]);
        let gamma = draw_point(transcript, LOG_SLOT_BITS);
        let slot_and_row = point(transcript, &proof.wires);
        transcript.observe_algebra_element(proof.wire_value);
        Self { alpha, tau, row, gate, rho, column, beta, gamma, slot_and_row }
    }
}
