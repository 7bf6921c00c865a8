//! Reduces "every gate holds in every row" to a claim on one random combination of the rows.
//!
//! This is the zerocheck of Plonky3's prover, which is fast on bits. That prover would go on to send
//! the value of every column, 1.5 MB in all, so it is stopped here.

use p3_air::{Air, AirBuilder, BaseAir, WindowAccess};
use p3_commit::MultilinearPcs;
use p3_field::{Field, PrimeCharacteristicRing};
use p3_matrix::dense::RowMajorMatrix;
use p3_multi_stark::config::MultiStarkConfig;
use p3_multi_stark::transcript::{MultiStarkShape, MultiStarkVerifierTranscript};
use p3_multi_stark::zerocheck::AirZerocheck;
use p3_multi_stark::{BooleanTensorBackend, ProverInstance, ProverInstances, prove_with_backend};
use p3_multilinear_util::point::Point;
use p3_sumcheck::generic_degree::GenericDegreeProof;
use p3_sumcheck::layout::Table;
use p3_sumcheck::{OpeningEvals, OpeningProtocol, PrescribedPointPcs};

use crate::circuit::{self, COLUMNS, Gates};
use crate::commitment::Transcript;
use crate::trace::Trace;
use crate::{Element, Packed};

pub type Rounds = GenericDegreeProof<Packed, Element>;

/// With each column read at `row`, the gates' errors add up to `sum`. The last gate has weight 1,
/// and each earlier one `alpha` times the weight of the next.
pub struct Reduced {
    pub row: Vec<Element>,
    pub alpha: Element,
    pub sum: Element,
}

/// Gives the rounds, and each column's value at the row that they end on. [`verify`] then moves the transcript.
pub fn prove(trace: Trace, transcript: &Transcript) -> (Rounds, Vec<Element>) {
    const SOUND: &str = "the circuit and the trace have the shape that the prover takes";
    let (key, _) =
        p3_multi_stark::setup(&Reveal, &[&Circuit], &mut transcript.clone()).expect(SOUND);
    let table = Table::from_packed_bits(RowMajorMatrix::new(trace.words, COLUMNS), trace.log_rows);
    let instances = ProverInstances::new(vec![ProverInstance::new(&Circuit, table, &key, &[])]);
    let transcript = &mut transcript.clone();
    let proof = prove_with_backend::<_, _, BooleanTensorBackend>(&Reveal, instances, 0, transcript);
    proof.map(|proof| (proof.sumcheck, proof.opening)).expect(SOUND)
}

/// Plonky3's verifier, as far as the end of its zerocheck.
pub fn verify(rounds: &Rounds, log_rows: usize, transcript: &mut Transcript) -> Option<Reduced> {
    let shape = MultiStarkShape::new::<Packed, _>(&[&Circuit], &[log_rows], 0, false, false);
    let mut steps = MultiStarkVerifierTranscript::<_, Packed>::new(transcript, shape);
    steps.preprocessed_commitment(None::<Packed>).ok()?;
    // The transcript has the commitment already.
    steps.main_commitment(|_| ());
    steps.public_values(&[&[]]).ok()?;
    steps.lookup_argument(|_| ());
    let reduced = steps.zerocheck(|transcript| {
        AirZerocheck::new(&[&OneGate], 0).verify_reduction(rounds, &[log_rows], &[&[]], transcript)
    });
    steps.abort();
    let reduced = reduced.ok()?;
    let row = reduced.point.as_slice().to_vec();
    let sum = reduced.final_sum * Point::eval_eq(&reduced.tau, &row).try_inverse()?;
    Some(Reduced { row, alpha: reduced.alpha, sum })
}

struct Circuit;

impl BaseAir<Packed> for Circuit {
    fn width(&self) -> usize {
        COLUMNS
    }

    fn main_next_row_columns(&self) -> Vec<usize> {
        Vec::new()
    }
}

impl<B: AirBuilder<F = Packed>> Air<B> for Circuit {
    fn eval(&self, builder: &mut B) {
        let main = builder.main();
        circuit::run(&mut Constraints { builder, row: main.current_slice() });
    }
}

struct Constraints<'a, B: AirBuilder> {
    builder: &'a mut B,
    row: &'a [B::Var],
}

impl<B: AirBuilder> Gates for Constraints<'_, B> {
    type Bit = B::Expr;

    fn zero(&self) -> B::Expr {
        B::Expr::ZERO
    }

    fn column(&self, column: usize) -> B::Expr {
        self.row[column].into()
    }

    fn xor(x: &B::Expr, y: &B::Expr) -> B::Expr {
        x.clone() + y.clone()
    }

    fn gate(&mut self, column: usize, a: &B::Expr, b: &B::Expr, c: &B::Expr) {
        self.builder.assert_zero(a.clone() * b.clone() + c.clone() + self.row[column]);
    }
}

/// Stands for [`Circuit`] in the verifier, which reads only its degree, and would expand every gate to find that.
struct OneGate;

impl BaseAir<Packed> for OneGate {
    fn width(&self) -> usize {
        1
    }
}

impl<B: AirBuilder<F = Packed>> Air<B> for OneGate {
    fn eval(&self, builder: &mut B) {
        let bit = builder.main().current_slice()[0];
        builder.assert_zero(bit * bit);
    }
}

/// Stands for the commitment, which was made beforehand, and hands back the columns' values unproven.
struct Reveal;

type Tables = Vec<Table<Packed>>;

impl MultiStarkConfig for Reveal {
    type Val = Packed;
    type Challenge = Element;
    type Challenger = Transcript;
    type Pcs = Self;

    fn pcs(&self) -> &Self {
        self
    }

    fn min_num_variables(&self) -> usize {
        1
    }

    fn build_witness(&self, tables: Tables) -> Tables {
        tables
    }

    fn committed_table<'a>(&self, tables: &'a Tables, index: usize) -> &'a Table<Packed> {
        &tables[index]
    }
}

#[rustfmt::skip]
impl MultilinearPcs<Element, Transcript> for Reveal {
    type Val = Packed;
    type Commitment = Packed;
    type ProverData = Tables;
    type Proof = Vec<Element>;
    type Error = ();
    type ProverError = ();
    type Witness = Tables;
    type OpeningProtocol = OpeningProtocol;

    fn num_vars(&self) -> usize { 0 }
    fn commit(&self, tables: Tables, _: &mut Transcript) -> Result<(Packed, Tables), ()> { Ok((Packed::ZERO, tables)) }
    fn observe_commitment(&self, _: &Packed, _: &mut Transcript) {}
    fn open(&self, _: Tables, _: OpeningProtocol, _: &mut Transcript) -> Result<Vec<Element>, ()> { Err(()) }
    fn verify(&self, _: &Packed, _: &Vec<Element>, _: &mut Transcript, _: OpeningProtocol) -> Result<(), ()> { Err(()) }
}

#[rustfmt::skip]
impl PrescribedPointPcs<Element, Transcript> for Reveal {
    fn open_at_known(&self, _: Tables, _: &OpeningProtocol, _: &[Point<Element>], known: &[Option<OpeningEvals<Element>>], _: &mut Transcript) -> Result<Vec<Element>, ()> {
        Ok(known[0].as_ref().ok_or(())?.current().to_vec())
    }
    fn open_at(&self, _: Tables, _: &OpeningProtocol, _: &[Point<Element>], _: &mut Transcript) -> Result<Vec<Element>, ()> { Err(()) }
    fn verify_at(&self, _: &Packed, _: &Vec<Element>, _: &OpeningProtocol, _: &[Point<Element>], _: &mut Transcript) -> Result<Vec<OpeningEvals<Element>>, ()> { Err(()) }
}
