//! The header rules of one base chain.

use bitcoin::CompactTarget;
use serde::{Deserialize, Serialize};

/// The hash that proof of work is measured with. Block ids are SHA-256d on every chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Pow {
    Sha256d,
    /// N = 1024, r = 1, p = 1, with the header as password and salt.
    Scrypt,
}

/// How the target changes at the start of each period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Retarget {
    /// It never does, as on regtest.
    Never,
    /// By the time from the first block of the period to its last.
    Bitcoin,
    /// By the time from the last block of the period before, with Litecoin's rounding.
    Litecoin,
}

/// From `height` on, a header's version is at least `version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VersionFloor {
    pub height: u32,
    pub version: i32,
}

/// The header rules of one base chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Params {
    pub pow: Pow,
    /// The easiest target, in compact form.
    pub limit_bits: u32,
    /// The intended time between blocks.
    pub spacing_s: u32,
    pub retarget: Retarget,
    /// Blocks in a retarget period.
    pub period_blocks: u32,
    pub version_floors: Vec<VersionFloor>,
}

/// Why a set of parameters can't be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParamsError {
    #[error("Kestrel checks the header rules of {known}, but not of `{0}`", known = Params::NAMES.join(", "))]
    UnknownChain(String),
    #[error("limit_bits {0:#010x} is not a positive target")]
    Limit(u32),
    #[error("spacing_s must be at least 1 and period_blocks at least 2")]
    Period,
}

const REGTEST_BITS: u32 = 0x207f_ffff;
const PERIOD_BLOCKS: u32 = 2016;
/// Litecoin refuses versions below this once segwit is active.
const VERSION_BITS: i32 = 0x2000_0000;

fn floors(floors: &[(u32, i32)]) -> Vec<VersionFloor> {
    floors.iter().map(|&(height, version)| VersionFloor { height, version }).collect()
}

impl Params {
    /// The chains that [`Params::by_name`] knows.
    pub const NAMES: [&str; 4] = ["bitcoin", "bitcoin-regtest", "litecoin", "litecoin-regtest"];

    pub fn by_name(name: &str) -> Result<Self, ParamsError> {
        match name.trim().to_ascii_lowercase().as_str() {
            "bitcoin" => Ok(Self::bitcoin()),
            "bitcoin-regtest" => Ok(Self::bitcoin_regtest()),
            "litecoin" => Ok(Self::litecoin()),
            "litecoin-regtest" => Ok(Self::litecoin_regtest()),
            _ => Err(ParamsError::UnknownChain(name.to_owned())),
        }
    }

    pub fn bitcoin() -> Self {
        Self {
            pow: Pow::Sha256d,
            limit_bits: 0x1d00_ffff,
            spacing_s: 600,
            retarget: Retarget::Bitcoin,
            period_blocks: PERIOD_BLOCKS,
            version_floors: floors(&[(227_931, 2), (363_725, 3), (388_381, 4)]),
        }
    }

    pub fn bitcoin_regtest() -> Self {
        Self {
            limit_bits: REGTEST_BITS,
            retarget: Retarget::Never,
            version_floors: floors(&[(1, 4)]),
            ..Self::bitcoin()
        }
    }

    pub fn litecoin() -> Self {
        Self {
            pow: Pow::Scrypt,
            limit_bits: 0x1e0f_ffff,
            spacing_s: 150,
            retarget: Retarget::Litecoin,
            period_blocks: PERIOD_BLOCKS,
            version_floors: floors(&[
                (710_000, 2),
                (811_879, 3),
                (918_684, 4),
                (1_201_536, VERSION_BITS),
            ]),
        }
    }

    pub fn litecoin_regtest() -> Self {
        Self {
            limit_bits: REGTEST_BITS,
            retarget: Retarget::Never,
            version_floors: floors(&[(1, VERSION_BITS)]),
            ..Self::litecoin()
        }
    }

    /// Bitcoin's rules with another pace, and targets as easy as regtest's.
    pub fn simulated(spacing_s: u32, period_blocks: u32) -> Self {
        Self { spacing_s, period_blocks, retarget: Retarget::Bitcoin, ..Self::bitcoin_regtest() }
    }

    /// Checks parameters that were read from a file.
    pub fn validate(&self) -> Result<(), ParamsError> {
        if crate::pow::expand(self.limit()).is_none() {
            return Err(ParamsError::Limit(self.limit_bits));
        }
        if self.spacing_s == 0 || self.period_blocks < 2 {
            return Err(ParamsError::Period);
        }
        Ok(())
    }

    /// No wallet has used taproot in a block below this height. It is 1 on every test chain.
    pub fn first_taproot_height(&self) -> u32 {
        let main_chains = [(Self::bitcoin(), 709_632), (Self::litecoin(), 2_161_152)];
        main_chains.iter().find(|(params, _)| params == self).map_or(1, |(_, height)| *height)
    }

    /// The easiest target.
    pub fn limit(&self) -> CompactTarget {
        CompactTarget::from_consensus(self.limit_bits)
    }

    /// The lowest version that a header at `height` may have.
    pub fn min_version(&self, height: u32) -> i32 {
        let active = self.version_floors.iter().filter(|floor| height >= floor.height);
        active.map(|floor| floor.version).max().unwrap_or(i32::MIN)
    }

    /// Whether the target is computed anew for the block at `height`.
    pub fn retargets_at(&self, height: u32) -> bool {
        self.retarget != Retarget::Never && height.is_multiple_of(self.period_blocks)
    }

    /// The height of the block from whose time the first retarget after `height` is measured.
    pub fn period_start(&self, height: u32) -> u32 {
        let first = height - height.checked_rem(self.period_blocks).unwrap_or(0);
        match self.retarget {
            Retarget::Never => height,
            Retarget::Bitcoin => first,
            Retarget::Litecoin => first.saturating_sub(1),
        }
    }
}
