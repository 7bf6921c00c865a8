//! The library's transcript, with grinding that gives one result on any number of threads.

use p3_binary_field::{BinaryChallenger, TowerLevel};
use p3_blake3::Blake3;
use p3_challenger::{
    CanObserve, CanSample, CanSampleBits, CanSampleUniformBits, FieldChallenger,
    GrindingChallenger, HashChallenger, ResamplingError,
};
use rayon::prelude::*;

use crate::{Packed, Statement};

/// Nonces that the threads share out at a time.
const NONCE_BATCH: u64 = 1 << 14;

type Inner = BinaryChallenger<Packed, HashChallenger<u8, Blake3, 32>>;

#[derive(Clone)]
pub struct Transcript(Inner);

impl Transcript {
    pub fn new(statement: &Statement) -> Self {
        Self(Inner::from_hasher(statement.digest().into(), Blake3))
    }
}

impl GrindingChallenger for Transcript {
    type Witness = Packed;

    /// It takes the lowest nonce. The library takes whichever a thread finds first, and nodes could
    /// then not fetch the parts of one run from the copies of different provers.
    fn grind(&mut self, bits: usize) -> Packed {
        let lowest_in = |batch: u64| {
            let nonces = (batch * NONCE_BATCH..(batch + 1) * NONCE_BATCH).into_par_iter();
            nonces
                .map(|nonce| Packed::from_le_byte_iter(nonce.to_le_bytes().into_iter()))
                .find_first(|&nonce| self.clone().check_witness(bits, nonce))
        };
        let nonce = (0..).find_map(lowest_in).expect("the search ends only with a nonce");
        assert!(self.check_witness(bits, nonce));
        nonce
    }
}

impl<T> CanObserve<T> for Transcript
where
    Inner: CanObserve<T>,
{
    fn observe(&mut self, value: T) {
        self.0.observe(value);
    }
}

impl<T> CanSample<T> for Transcript
where
    Inner: CanSample<T>,
{
    fn sample(&mut self) -> T {
        self.0.sample()
    }
}

impl CanSampleBits<usize> for Transcript {
    fn sample_bits(&mut self, bits: usize) -> usize {
        self.0.sample_bits(bits)
    }
}

impl CanSampleUniformBits<Packed> for Transcript {
    fn sample_uniform_bits<const RESAMPLE: bool>(
        &mut self,
        bits: usize,
    ) -> Result<usize, ResamplingError> {
        self.0.sample_uniform_bits::<RESAMPLE>(bits)
    }
}

impl FieldChallenger<Packed> for Transcript {}
