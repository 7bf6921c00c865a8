//! Checks a proof. The steps are numbered as in `docs/run-proofs.md`.

use std::panic::catch_unwind;

use kestrel_chain::MAX_PROOF_BYTES;
use p3_binary_pcs::BooleanMultilinearPcs;
use p3_field::PrimeCharacteristicRing;

use crate::circuit::{self, GATES, Gates, LOG_COLUMNS, LOG_SLOT_BITS, LOG_SLOTS};
use crate::format::Proof;
use crate::sumcheck::{self, Evaluation, draw, eq_table};
use crate::wiring::Folding;
use crate::{Element, Statement, commitment, zerocheck};

/// Any of these shows that the proof is bad. None says anything about the blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("the proof has over {MAX_PROOF_BYTES} bytes")]
    TooLong,
    #[error("the proof has version {0}, which this release can't check")]
    Version(u8),
    #[error("the proof is malformed")]
    Malformed,
    #[error("the proof fails its check of the rows")]
    Rows,
    #[error("the proof fails its check of the gates")]
    Gates,
    #[error("the proof fails its check of the columns")]
    Columns,
    #[error("the proof fails its check of the wires")]
    Wires,
    #[error("the proof's values are not those that it committed to")]
    Opening,
}

pub fn verify(statement: &kestrel_chain::Statement, proof: &[u8]) -> Result<(), ProofError> {
    verify_bytes(&statement.into(), proof)
}

pub(crate) fn verify_bytes(statement: &Statement, proof: &[u8]) -> Result<(), ProofError> {
    // Plonky3 does not promise never to panic on a malformed proof, and these bytes are a stranger's.
    catch_unwind(|| check(statement, &Proof::decode(proof)?)).unwrap_or(Err(ProofError::Malformed))
}

fn check(statement: &Statement, proof: &Proof) -> Result<(), ProofError> {
    let require = |holds: bool, error| if holds { Ok(()) } else { Err(error) };
    let (log_rows, transcript) = (statement.log_rows(), &mut commitment::transcript(statement));
    let scheme = commitment::scheme(log_rows);
    // 1. The trace is fixed before any challenge.
    scheme.observe_commitment(&proof.commitment, transcript);

    // 2. All rows become one.
    let rows = zerocheck::verify(&proof.rows, log_rows, transcript).ok_or(ProofError::Rows)?;

    // 3. All gates become one.
    let gates = sumcheck::verify(&proof.gates, LOG_COLUMNS, transcript).ok_or(ProofError::Gates)?;
    let [a, b, c] = proof.operands;
    require(gates.sum == rows.sum, ProofError::Gates)?;
    require(gates.summand == powers_at(rows.alpha, &gates.point) * (a * b + c), ProofError::Gates)?;

    // 4. That gate's operands become one value of the trace.
    let rho = draw(transcript, &proof.operands);
    let mix = |[a, b, c]: [Element; 3]| a + rho * (b + rho * c);
    let columns =
        sumcheck::verify(&proof.columns, LOG_COLUMNS, transcript).ok_or(ProofError::Columns)?;
    require(columns.sum == mix(proof.operands), ProofError::Columns)?;
    let weight = mix(operand_weights(&gates.point, &columns.point));
    require(columns.summand == weight * proof.gate_value, ProofError::Columns)?;

    // 5. All wires become another value of the trace.
    let beta = draw(transcript, &[proof.gate_value]);
    let gamma = [(); LOG_SLOT_BITS].map(|()| draw(transcript, &[]));
    let wires = sumcheck::verify(&proof.wires, LOG_SLOTS + log_rows, transcript)
        .ok_or(ProofError::Wires)?;
    let mut weight = Evaluation::at(&wires.point);
    let total = Folding::new(beta, &gamma).fold(statement, |index, term| weight.add(index, term));
    require(wires.sum == total, ProofError::Wires)?;
    require(wires.summand == weight.value() * proof.wire_value, ProofError::Wires)?;

    // 6. Both values are the committed trace's.
    let points = commitment::points((&columns.point, &rows.row), &gamma, &wires.point);
    let values = [proof.gate_value, proof.wire_value];
    scheme
        .verify_at_points(&proof.commitment, &points, &values, &proof.opening, transcript)
        .map_err(|_| ProofError::Opening)
}

/// The multilinear extension of the table of `alpha`'s powers.
fn powers_at(alpha: Element, point: &[Element]) -> Element {
    let squares = std::iter::successors(Some(alpha), |power| Some(power.square()));
    point.iter().rev().zip(squares).map(|(&r, power)| Element::ONE + r + r * power).product()
}

/// The multilinear extensions, at one gate and one column, of each operand's coefficients.
fn operand_weights(gate: &[Element], column: &[Element]) -> [Element; 3] {
    let mut weights = [(); 3].map(|()| Evaluation::at(gate));
    read_operands(&eq_table(column), |gate, operands| {
        weights.iter_mut().zip(operands).for_each(|(weight, operand)| weight.add(gate, operand));
    });
    weights.map(|weight| weight.value())
}

/// Gives `read` the operands of each gate's error `a·b + c`, if the columns have these values. A
/// gate's own column is part of `c`. Gates are numbered from the last, as the zerocheck weighs them.
pub(crate) fn read_operands(columns: &[Element], read: impl FnMut(usize, [Element; 3])) {
    circuit::run(&mut Operands { columns, gates_left: GATES, read });
}

struct Operands<'a, R> {
    columns: &'a [Element],
    gates_left: usize,
    read: R,
}

impl<R: FnMut(usize, [Element; 3])> Gates for Operands<'_, R> {
    type Bit = Element;

    fn zero(&self) -> Element {
        Element::ZERO
    }

    fn column(&self, column: usize) -> Element {
        self.columns[column]
    }

    fn xor(x: &Element, y: &Element) -> Element {
        *x + *y
    }

    fn gate(&mut self, column: usize, a: &Element, b: &Element, c: &Element) {
        self.gates_left -= 1;
        (self.read)(self.gates_left, [*a, *b, *c + self.columns[column]]);
    }
}
