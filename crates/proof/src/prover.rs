//! Makes a proof, in the steps that the verifier takes.

use bitcoin::hashes::Hash as _;
use kestrel_chain::Txid;
use p3_binary_pcs::{BooleanMultilinearPcs, PackedWords};
use p3_challenger::FieldChallenger;
use p3_field::PrimeCharacteristicRing;
use rayon::prelude::*;

use crate::challenges::{draw, draw_point};
use crate::circuit::{
    self, GATES, Gates, LOG_COLUMNS, LOG_SLOT_BITS, LOG_SLOTS, SLOT_BITS, WIRED_COLUMNS,
};
use crate::commitment::{self, LOG_PACKING};
use crate::format::Proof;
use crate::multilinear::eq_table;
use crate::sumcheck;
use crate::trace::{Trace, climb};
use crate::transcript::Transcript;
use crate::verifier::read_operands;
use crate::wiring::Folding;
use crate::{Element, Statement, zerocheck};

/// `leaves` has the txids of each block. If they don't fit the statement, the proof does not verify.
pub fn prove(statement: &Statement, leaves: &[Vec<Txid>]) -> Vec<u8> {
    let mut rows = Vec::new();
    for txids in leaves {
        climb(&Vec::from_iter(txids.iter().map(|txid| txid.to_byte_array())), &mut rows);
    }
    prove_trace(statement, Trace::inputs(statement, &rows).completed(), |_, _| ()).encode()
}

/// A sumcheck, by its step in the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Rows,
    Gates,
    Columns,
    Wires,
}

/// It checks nothing, and shows `inspect` each round over the rows and each other sumcheck's tables
/// first, so that tests can cheat with it.
pub(crate) fn prove_trace(
    statement: &Statement,
    trace: Trace,
    mut inspect: impl FnMut(Step, &mut [Vec<Element>]),
) -> Proof {
    const SOUND: &str = "the trace has the scheme's size";
    let (log_rows, transcript) = (statement.log_rows(), &mut Transcript::new(statement));
    let (scheme, height) = (commitment::scheme(log_rows), 1 << (log_rows - LOG_PACKING));
    let mut packed = PackedWords::zeroed(height << LOG_COLUMNS).expect(SOUND);
    trace.transpose_into(packed.words_mut());
    let wired = packed.words_mut()[..WIRED_COLUMNS * height].to_vec();
    let (commitment, committed) = scheme.commit_packed(packed, transcript).expect(SOUND);

    let alpha = draw(transcript, &[]);
    let tau = draw_point(transcript, log_rows);
    let (mut rows, mut row) = (Vec::new(), Vec::new());
    let mut values = zerocheck::prove(trace, alpha, &tau, |round| {
        let mut said = [round.to_vec()];
        inspect(Step::Rows, &mut said);
        rows.push(std::array::from_fn(|node| said[0][node]));
        row.push(draw(transcript, &said[0]));
        row[row.len() - 1]
    });
    values.resize(1 << LOG_COLUMNS, Element::ZERO);

    let mut tables = [(); 4].map(|()| vec![Element::ZERO; 1 << LOG_COLUMNS]);
    tables[0] = alpha.powers().collect_n(1 << LOG_COLUMNS);
    read_operands(&values, |gate, operands| {
        tables[1..].iter_mut().zip(operands).for_each(|(table, operand)| table[gate] = operand);
    });
    inspect(Step::Gates, &mut tables);
    let gates = sumcheck::prove(tables, |[weight, a, b, c]| weight * (a * b + c), transcript);
    let [_, operands @ ..] = gates.values;

    let mut tables = [column_weights(&gates.point, draw(transcript, &operands)), values];
    inspect(Step::Columns, &mut tables);
    let columns = sumcheck::prove(tables, |[weight, value]| weight * value, transcript);
    let gate_value = columns.values[1];

    let beta = draw(transcript, &[gate_value]);
    let gamma = draw_point(transcript, LOG_SLOT_BITS);
    let folding = Folding::new(beta, &gamma);
    let mut tables = [folding.fold(statement).0.concat(), slot_values(&wired, log_rows, &folding)];
    inspect(Step::Wires, &mut tables);
    let wires = sumcheck::prove(tables, |[weight, value]| weight * value, transcript);
    transcript.observe_algebra_element(wires.values[1]);

    let points = commitment::points((&columns.point, &row), &gamma, &wires.point);
    let (_, opening) = scheme.open_at_points(committed, &points, transcript).expect(SOUND);
    Proof {
        commitment,
        rows,
        gates: gates.rounds,
        operands,
        columns: columns.rounds,
        gate_value,
        wires: wires.rounds,
        wire_value: wires.values[1],
        opening,
    }
}

/// Every slot of every row, with its bits folded into one value. `wired` has the slots' columns in turn.
fn slot_values(wired: &[u64], log_rows: usize, folding: &Folding) -> Vec<Element> {
    let height = 1 << (log_rows - LOG_PACKING);
    let value = |index: usize| {
        let (slot, row) = (index >> log_rows, index % (1 << log_rows));
        let mut bits = [0; SLOT_BITS / 64];
        for bit in 0..SLOT_BITS {
            let word = wired[(slot * SLOT_BITS + bit) * height + row / 64];
            bits[bit / 64] |= (word >> (row % 64) & 1) << (bit % 64);
        }
        folding.slot_value.apply(bits)
    };
    (0..1 << (LOG_SLOTS + log_rows)).into_par_iter().map(value).collect()
}

/// Each column's coefficient in `a + rho·b + rho²·c`, at the gate `point`.
fn column_weights(point: &[Element], rho: Element) -> Vec<Element> {
    let mut gates = eq_table(point);
    gates.truncate(GATES);
    let mut weigher = Weigher { gates, rho, columns: vec![Element::ZERO; 1 << LOG_COLUMNS] };
    circuit::run(&mut weigher);
    weigher.columns
}

/// Runs the circuit on lists of the columns that each sum holds. A column that is listed twice cancels.
struct Weigher {
    /// The weights of the gates that are still to come, the next one last.
    gates: Vec<Element>,
    rho: Element,
    columns: Vec<Element>,
}

impl Gates for Weigher {
    type Bit = Vec<usize>;

    fn zero(&self) -> Vec<usize> {
        Vec::new()
    }

    fn column(&self, column: usize) -> Vec<usize> {
        vec![column]
    }

    fn xor(x: &Vec<usize>, y: &Vec<usize>) -> Vec<usize> {
        [&x[..], y].concat()
    }

    fn gate(&mut self, column: usize, a: &Vec<usize>, b: &Vec<usize>, c: &Vec<usize>) {
        let mut weight = self.gates.pop().expect("there is a weight for each gate");
        for operand in [a, b, &Self::xor(c, &vec![column])] {
            operand.iter().for_each(|&column| self.columns[column] += weight);
            weight *= self.rho;
        }
    }
}
