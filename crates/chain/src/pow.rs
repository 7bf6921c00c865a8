//! Targets and proof of work.

use bitcoin::block::Header;
use bitcoin::consensus::serialize;
use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, CompactTarget, Work};
use ruint::aliases::{U256, U384};

use crate::{Params, Pow, Retarget};

const SIGN_BIT: u32 = 0x0080_0000;
/// One retarget changes the target by at most this factor.
const MAX_STEP: i128 = 4;

/// The target that `bits` stands for, unless it is negative, zero or wider than 256 bits.
pub(crate) fn expand(bits: CompactTarget) -> Option<U256> {
    let bits = bits.to_consensus();
    let (size, mantissa) = ((bits >> 24) as usize, U256::from(bits & (SIGN_BIT - 1)));
    let target = match size.checked_sub(3) {
        Some(bytes) => mantissa.checked_shl(8 * bytes)?,
        None => mantissa >> (8 * (3 - size)),
    };
    (bits & SIGN_BIT == 0 && !target.is_zero()).then_some(target)
}

fn compact(target: U256) -> CompactTarget {
    // One spare bit keeps the mantissa's sign clear.
    let size = (target.bit_len() + 1).div_ceil(8);
    let mantissa = match size.checked_sub(3) {
        Some(bytes) => target >> (8 * bytes),
        None => target << (8 * (3 - size)),
    };
    CompactTarget::from_consensus((size as u32) << 24 | mantissa.wrapping_to::<u32>())
}

/// `total` plus the work of so many `blocks` with `bits`.
pub(crate) fn add_work(total: Work, bits: CompactTarget, blocks: u32) -> Work {
    // 2^256 / (target + 1), without leaving 256 bits.
    let one = U256::from(1);
    let work = expand(bits).map_or(U256::ZERO, |target| !target / (target + one) + one);
    let total = U256::from_le_bytes(total.to_le_bytes());
    Work::from_le_bytes(total.saturating_add(work.saturating_mul(U256::from(blocks))).to_le_bytes())
}

impl Params {
    /// The bits that follow a period at `bits` which took `span_s`. Block times may run backwards,
    /// so the span may be negative.
    pub fn retargeted(&self, bits: CompactTarget, span_s: i64) -> CompactTarget {
        let (Some(old), Some(limit)) = (expand(bits), expand(self.limit())) else { return bits };
        let intended = (i128::from(self.spacing_s) * i128::from(self.period_blocks)).max(1);
        let span = i128::from(span_s).clamp(intended / MAX_STEP, intended * MAX_STEP);
        // Litecoin halves a target near its limit to fit 256 bits, which costs the lowest bit.
        let halved = self.retarget == Retarget::Litecoin && old.bit_len() >= limit.bit_len();
        let shift = usize::from(halved);
        let new = ((U384::from(old) >> shift) * U384::from(span) / U384::from(intended)) << shift;
        compact(new.min(U384::from(limit)).to())
    }

    /// Whether the header's hash meets the target that it claims, and that target is allowed here.
    pub fn has_work(&self, header: &Header) -> bool {
        self.has_work_with_id(header, header.block_hash())
    }

    pub(crate) fn has_work_with_id(&self, header: &Header, id: BlockHash) -> bool {
        let (Some(target), Some(limit)) = (expand(header.bits), expand(self.limit())) else {
            return false;
        };
        let hash = || match self.pow {
            Pow::Sha256d => id.to_byte_array(),
            Pow::Scrypt => scrypt_hash(&serialize(header)),
        };
        target <= limit && U256::from_le_bytes(hash()) <= target
    }

    /// Tries nonces from the header's own upwards until it has its work. False if none is left.
    pub fn mine(&self, header: &mut Header) -> bool {
        (header.nonce..=u32::MAX).any(|nonce| {
            header.nonce = nonce;
            self.has_work(header)
        })
    }
}

fn scrypt_hash(header: &[u8]) -> [u8; 32] {
    let mut hash = [0; 32];
    let params = scrypt::Params::new(10, 1, 1, hash.len()).expect("constant parameters");
    scrypt::scrypt(header, header, &params, &mut hash).expect("constant output length");
    hash
}
