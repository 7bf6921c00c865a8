//! The commitment to the trace's bits, which is Plonky3's: ring switching, and then WHIR.

use p3_binary_pcs::whir::{
    BinaryWhirDomain, BooleanWhirPcs, BooleanWhirProver, recommended_cap_height,
};
use p3_binary_pcs::{BooleanBackend, BooleanMultilinearPcs as _};
use p3_blake3::Blake3;
use p3_field::PrimeCharacteristicRing;
use p3_merkle_tree::MerkleTreeMmcs;
use p3_multilinear_util::point::Point;
use p3_symmetric::{CompressionFunctionFromHasher, SerializingHasher};
use p3_whir::{FoldingFactor, ProtocolParameters, SecurityAssumption, WhirConfig};

use crate::circuit::{LOG_COLUMNS, LOG_SLOT_BITS, LOG_SLOTS};
use crate::transcript::Transcript;
use crate::{Element, Packed, Statement};

/// What each of WHIR's rounds is sized for. Together they give over 100 bits.
const SECURITY_BITS: usize = 104;
const GRINDING_BITS: usize = 20;
/// The first code has rate 2^-2, and each later one 2^-3 of the one before.
const FIRST_LOG_RATE: usize = 2;
const LOG_RATE_STEP: usize = 3;
/// Variables that the first round folds, and each later one. The last few are sent in the clear.
const FIRST_FOLD: usize = 5;
const LATER_FOLD: usize = 4;
const CLEAR_VARIABLES: usize = 6;
/// An element of [`Packed`] holds 2^6 bits.
pub const LOG_PACKING: usize = 6;

type Compression = CompressionFunctionFromHasher<Blake3, 2, 32>;
type Trees = MerkleTreeMmcs<Packed, u8, SerializingHasher<Blake3>, Compression, 2, 32>;
pub type Scheme = BooleanWhirPcs<Packed, Element, BinaryWhirDomain<Packed>, Trees, Transcript>;
pub type Commitment = <Scheme as BooleanBackend<Element>>::Commitment;
pub type Opening = <Scheme as BooleanBackend<Element>>::Proof;

/// The transcript after step 1.
pub fn committed(scheme: &Scheme, statement: &Statement, commitment: &Commitment) -> Transcript {
    let mut transcript = Transcript::new(statement);
    scheme.observe_commitment(commitment, &mut transcript);
    transcript
}

/// The Johnson bound rests on a theorem, and the tighter capacity bound does not.
pub fn scheme(log_rows: usize) -> Scheme {
    const VALID: &str = "a test builds the scheme for every size of trace";
    let log_bits = log_rows + LOG_COLUMNS;
    let variables = log_bits - LOG_PACKING;
    let rounds = (variables - FIRST_FOLD - CLEAR_VARIABLES).div_ceil(LATER_FOLD);
    let parameters = ProtocolParameters {
        starting_log_inv_rate: FIRST_LOG_RATE,
        round_log_inv_rates: (1..=rounds).map(|i| FIRST_LOG_RATE + LOG_RATE_STEP * i).collect(),
        folding_factor: FoldingFactor::ConstantFromSecondRound(FIRST_FOLD, LATER_FOLD),
        soundness_type: SecurityAssumption::JohnsonBound,
        security_level: SECURITY_BITS,
        pow_bits: GRINDING_BITS,
    };
    let domain = BinaryWhirDomain::default();
    let config = WhirConfig::new_with_domain(variables, parameters, &domain).expect(VALID);
    let cap = recommended_cap_height(&config);
    let trees = Trees::new(SerializingHasher::new(Blake3), Compression::new(Blake3), cap);
    Scheme::new(BooleanWhirProver::new(config, domain, trees), log_bits).expect(VALID)
}

/// Where the trace is opened, for the gates and for the wires. A bit's index is its column and then its row.
pub fn points(
    (column, row): (&[Element], &[Element]),
    gamma: &[Element],
    slot_and_row: &[Element],
) -> [Point<Element>; 2] {
    let first_columns = [Element::ZERO; LOG_COLUMNS - LOG_SLOTS - LOG_SLOT_BITS];
    let (slot, wired_row) = slot_and_row.split_at(LOG_SLOTS);
    [[column, row].concat(), [&first_columns, slot, gamma, wired_row].concat()].map(Point::new)
}
