//! Checks a proof. The steps are numbered as in `docs/spec/run-proofs.md`.

use std::panic::catch_unwind;

use kestrel_chain::MAX_PROOF_BYTES;
use p3_binary_pcs::BooleanMultilinearPcs as _;
use p3_field::{Field, PrimeCharacteristicRing};

use crate::challenges::Challenges;
use crate::circuit::{self, GATES, Gates, LOG_COLUMNS, LOG_SLOTS};
use crate::format::Proof;
use crate::multilinear::{eq, eq_table, evaluate};
use crate::sumcheck::reduce;
use crate::wiring::Folding;
use crate::{Element, Statement, commitment};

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
    #[error("the proof made the verifier panic")]
    Panicked,
}

pub fn verify(statement: &kestrel_chain::Statement, proof: &[u8]) -> Result<(), ProofError> {
    verify_bytes(&statement.into(), proof)
}

pub(crate) fn verify_bytes(statement: &Statement, proof: &[u8]) -> Result<(), ProofError> {
    // Plonky3 does not promise never to panic on a malformed proof, and these bytes are a stranger's.
    catch_unwind(|| check(statement, &Proof::decode(proof)?)).unwrap_or(Err(ProofError::Panicked))
}

fn check(statement: &Statement, proof: &Proof) -> Result<(), ProofError> {
    use ProofError::{Columns, Gates, Malformed, Opening, Rows, Wires};
    let require = |holds: bool, error| if holds { Ok(()) } else { Err(error) };
    let log_rows = statement.log_rows();
    let rounds = [&proof.rows, &proof.gates, &proof.columns, &proof.wires].map(Vec::len);
    require(rounds == [log_rows, LOG_COLUMNS, LOG_COLUMNS, LOG_SLOTS + log_rows], Malformed)?;

    // 1. The statement and the trace are fixed before any challenge.
    let scheme = commitment::scheme(log_rows);
    let transcript = &mut commitment::committed(&scheme, statement, &proof.commitment);
    let Challenges { alpha, tau, row, gate, rho, column, beta, gamma, slot_and_row } =
        Challenges::draw(proof, log_rows, transcript);

    // 2. All rows become one.
    let summand = reduce(Element::ZERO, &proof.rows, &row).ok_or(Rows)?;
    let error = summand * eq(&tau, &row).try_inverse().ok_or(Rows)?;

    // 3. All gates become one.
    let summand = reduce(error, &proof.gates, &gate).ok_or(Gates)?;
    let [a, b, c] = proof.operands;
    require(summand == powers_at(alpha, &gate) * (a * b + c), Gates)?;

    // 4. That gate's operands become one value of the trace.
    let summand = reduce(a + rho * (b + rho * c), &proof.columns, &column).ok_or(Columns)?;
    require(summand == coefficient(&gate, &column, rho) * proof.gate_value, Columns)?;

    // 5. All wires become another value of the trace.
    let (weights, total) = Folding::new(beta, &gamma).fold(statement);
    let summand = reduce(total, &proof.wires, &slot_and_row).ok_or(Wires)?;
    let (slot, wired_row) = slot_and_row.split_at(LOG_SLOTS);
    let by_slot = weights.map(|by_row| evaluate(by_row, wired_row));
    require(summand == evaluate(by_slot.into(), slot) * proof.wire_value, Wires)?;

    // 6. Both values are the committed trace's.
    let points = commitment::points((&column, &row), &gamma, &slot_and_row);
    let values = [proof.gate_value, proof.wire_value];
    scheme
        .verify_at_points(&proof.commitment, &points, &values, &proof.opening, transcript)
        .map_err(|_| Opening)
}

/// The multilinear extension of the table of `alpha`'s powers.
fn powers_at(alpha: Element, point: &[Element]) -> Element {
    let squares = std::iter::successors(Some(alpha), |power| Some(power.square()));
    point.iter().rev().zip(squares).map(|(&r, power)| Element::ONE + r + r * power).product()
}

/// The multilinear extension of each column's coefficient in each gate's `a + rho·b + rho²·c`.
fn coefficient(gate: &[Element], column: &[Element], rho: Element) -> Element {
    let [mut a, mut b, mut c] = std::array::from_fn(|_| vec![Element::ZERO; 1 << LOG_COLUMNS]);
    read_operands(&eq_table(column), |gate, operands| [a[gate], b[gate], c[gate]] = operands);
    let [a, b, c] = [a, b, c].map(|by_gate| evaluate(by_gate, gate));
    a + rho * (b + rho * c)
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
