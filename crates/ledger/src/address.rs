//! Token addresses. They have a prefix of their own, so that ordinary wallets refuse them.

use std::fmt;
use std::str::FromStr;

use bitcoin::bech32::{Fe32, Hrp, segwit};
use serde::{Deserialize, Serialize};

use crate::Owner;

const PREFIX: Hrp = Hrp::parse_unchecked("kst");
/// `OP_1` to `OP_16` are this plus their number.
const OP_NUMBER_BASE: u8 = 0x50;

/// The text form of an [`Owner`]: a segwit address with the prefix `kst`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Address(pub Owner);

/// Why text is not a token address.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("this is a base-coin address or another token's; a token address starts with kst1")]
    OtherPrefix,
    #[error("this is not a token address, which starts with kst1")]
    NotAnAddress,
    #[error("this token address is mistyped or cut short")]
    Mistyped,
    #[error("this address mixes upper and lower case; write it all in lower case")]
    MixedCase,
    #[error("this address names a kind of script that can't hold tokens")]
    UnfitScript,
}

impl Address {
    pub fn owner(&self) -> Owner {
        self.0
    }
}

impl From<Owner> for Address {
    fn from(owner: Owner) -> Self {
        Self(owner)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let script = self.0.script().as_bytes();
        let version =
            Fe32::try_from(script[0].saturating_sub(OP_NUMBER_BASE)).map_err(|_| fmt::Error)?;
        f.pad(&segwit::encode(PREFIX, version, &script[2..]).map_err(|_| fmt::Error)?)
    }
}

/// What a paste brings along unseen: spaces, line breaks, zero-width marks and soft hyphens.
fn is_blank(c: char) -> bool {
    c.is_whitespace() || matches!(c, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}')
}

/// Text without the blanks and quotes around it.
pub fn trim_paste(text: &str) -> &str {
    text.trim_matches(|c| is_blank(c) || "\"'`“”‘’<>".contains(c))
}

/// Text without any of its blanks, and without surrounding quotes.
pub fn unpaste(text: &str) -> String {
    trim_paste(text).replace(is_blank, "")
}

/// BIP173 requires that such text is refused as an address.
pub fn is_mixed_case(text: &str) -> bool {
    text.contains(char::is_lowercase) && text.contains(char::is_uppercase)
}

impl FromStr for Address {
    type Err = AddressError;

    /// Ignores blanks and surrounding quotes. The checksum still guards every character.
    fn from_str(typed: &str) -> Result<Self, Self::Err> {
        let text = &unpaste(typed).to_ascii_lowercase();
        let (prefix, version, program) = segwit::decode(text).map_err(|_| {
            if text.starts_with("kst1") {
                AddressError::Mistyped
            } else {
                AddressError::NotAnAddress
            }
        })?;
        if prefix != PREFIX {
            return Err(AddressError::OtherPrefix);
        }
        if is_mixed_case(typed) {
            return Err(AddressError::MixedCase);
        }
        let opcode = if version == Fe32::Q { 0 } else { OP_NUMBER_BASE + version.to_u8() };
        let script = [&[opcode, program.len() as u8], &program[..]].concat();
        Owner::from_script(&script).map(Self).ok_or(AddressError::UnfitScript)
    }
}
