//! What the ledger holds for an outpoint.

use std::fmt;
use std::num::{NonZeroU32, ParseIntError};
use std::str::FromStr;

use bitcoin::Script;
use serde::{Deserialize, Serialize};

use crate::text::text_or_raw;
use crate::{Address, AddressError};

/// An amount of tokens, in the smallest unit. JSON and TOML carry it as a string of digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tokens(pub u64);

impl Tokens {
    pub const ZERO: Self = Self(0);

    pub fn checked_add(self, other: Self) -> Option<Self> {
        self.0.checked_add(other.0).map(Self)
    }

    pub fn checked_sub(self, other: Self) -> Option<Self> {
        self.0.checked_sub(other.0).map(Self)
    }

    /// None on overflow, which distinct entries of one ledger never reach.
    pub fn checked_sum(amounts: impl IntoIterator<Item = Self>) -> Option<Self> {
        amounts.into_iter().try_fold(Self::ZERO, Self::checked_add)
    }
}

impl fmt::Display for Tokens {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for Tokens {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.trim().parse().map(Self)
    }
}

text_or_raw!(Tokens, u64, |tokens| tokens.0, |raw| Some(Tokens(raw)));

/// A script that can hold tokens: a native segwit program of 20 or 32 bytes. Its text is its
/// [`Address`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Owner([u8; Owner::BYTES]);

impl Owner {
    /// The length of the fixed form: the script, padded with zeros.
    pub const BYTES: usize = 34;

    /// None for a script that can't hold tokens.
    #[inline]
    pub fn from_script(script: &[u8]) -> Option<Self> {
        let mut fixed = [0; Self::BYTES];
        match script {
            [0x00 | 0x51..=0x60, 32, ..] if script.len() == 34 => fixed.copy_from_slice(script),
            [0x00 | 0x51..=0x60, 20, ..] if script.len() == 22 => {
                fixed[..22].copy_from_slice(script)
            }
            _ => return None,
        }
        Some(Self(fixed))
    }

    /// Reads the fixed form.
    #[inline]
    pub fn from_bytes(fixed: &[u8; Self::BYTES]) -> Option<Self> {
        let has_length = fixed[1] == 32 || fixed[1] == 20 && fixed[22..] == [0; 12];
        (has_length && matches!(fixed[0], 0x00 | 0x51..=0x60)).then_some(Self(*fixed))
    }

    /// The fixed form.
    #[inline]
    pub fn as_bytes(&self) -> &[u8; Self::BYTES] {
        &self.0
    }

    pub fn script(&self) -> &Script {
        Script::from_bytes(&self.0[..2 + usize::from(self.0[1])])
    }

    pub fn address(&self) -> Address {
        Address(*self)
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.address().fmt(f)
    }
}

impl fmt::Debug for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Owner({self})")
    }
}

impl FromStr for Owner {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(|Address(owner)| owner)
    }
}

text_or_raw!(Owner, Vec<u8>, |owner| owner.script().to_bytes(), |raw| Owner::from_script(&raw));

/// The tokens on one outpoint. The output itself may be spent: then they are *detached*.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Never zero.
    pub amount: Tokens,
    pub owner: Owner,
    /// The height of the recovery that made this entry, if one did.
    pub recovered: Option<NonZeroU32>,
}

impl Entry {
    /// The length of the fixed form: amount, owner, and recovered height or 0.
    pub const BYTES: usize = 8 + Owner::BYTES + 4;

    /// An entry made by the genesis or a transfer.
    pub fn new(amount: Tokens, owner: Owner) -> Self {
        Self { amount, owner, recovered: None }
    }

    #[inline]
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..8].copy_from_slice(&self.amount.0.to_le_bytes());
        bytes[8..42].copy_from_slice(self.owner.as_bytes());
        bytes[42..].copy_from_slice(&self.recovered.map_or(0, NonZeroU32::get).to_le_bytes());
        bytes
    }

    #[inline]
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Option<Self> {
        let (amount, rest) = bytes.split_first_chunk()?;
        let (owner, recovered) = rest.split_first_chunk()?;
        Some(Self {
            amount: Tokens(u64::from_le_bytes(*amount)),
            owner: Owner::from_bytes(owner)?,
            recovered: NonZeroU32::new(u32::from_le_bytes(recovered.try_into().ok()?)),
        })
    }
}
