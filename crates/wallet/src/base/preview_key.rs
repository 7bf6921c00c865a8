//! The idempotency key that a preview gives out, and its text.
//!
//! The text is Bech32m, with its prefix repeated throughout and at its end. No bare key may hold that
//! prefix, so a key that has been cut is refused, and does not place its order again as a bare key.

use std::fmt;
use std::str::FromStr;

use bitcoin::OutPoint;
use bitcoin::bech32::primitives::decode::CheckedHrpstring;
use bitcoin::bech32::{self, Bech32m, Hrp};
use kestrel_ledger::unpaste;
use serde::{Deserialize, Serialize};

use crate::base::{Error, Result};

const PREFIX: Hrp = Hrp::parse_unchecked("kstkey");
const MARK: &str = "kstkey1";
/// The fewest letters between two marks with which the longest key fits the limit on keys.
const LETTERS_BETWEEN_MARKS: usize = 13;
const VERSION: u8 = 2;
/// That of a key which has a subject and names no coin.
const SUBJECT_VERSION: u8 = 3;
/// That of release 0.5.0, whose keys have only their first mark.
const UNMARKED_VERSION: u8 = 1;

/// Tells one run of a node from every other.
pub type RunId = [u8; 8];

/// A key that names a coin is [enforced by the chain](crate::plans::key_coin). One that names none is
/// carried out only in the run that gave it out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct PreviewKey {
    pub(crate) binding: Option<Binding>,
    /// What a key that names no coin has in place of [`Binding::subject`]. Those of 0.7.0 and earlier lack it.
    subject: Option<[u8; 8]>,
    /// The run that gave it out, and a number that tells equal previews apart.
    issue: Option<(RunId, [u8; 8])>,
    /// A key keeps the spelling that it was given out with, since its tag is a hash of that.
    is_unmarked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Binding {
    pub coin: OutPoint,
    /// A salted hash of what is ordered, so that every copy can refuse another order with this key.
    pub subject: [u8; 8],
    /// For a bump or a cancellation, the same of what its item pays. Copies number their items differently.
    pub amended: Option<[u8; 8]>,
}

impl PreviewKey {
    /// Makes a key unique, which the wallet can't do without randomness. A key that has already been
    /// given out stays as it is.
    #[must_use]
    pub fn issued(self, run: RunId, nonce: [u8; 8]) -> Self {
        Self { issue: self.issue.or(Some((run, nonce))), ..self }
    }

    pub fn names_coin(&self) -> bool {
        self.binding.is_some()
    }

    /// The one spelling of any idempotency key. A damaged preview's key is refused, since as a bare
    /// key it would place its order again.
    pub fn canonical(key: &str) -> Result<String> {
        match unpaste(key).to_ascii_lowercase().contains(MARK) {
            true => key.parse::<Self>().map(String::from),
            false => Ok(key.into()),
        }
    }

    pub(crate) fn bound(binding: Option<Binding>) -> Self {
        Self { binding, ..Self::default() }
    }

    /// Ties a key that names no coin to what is ordered.
    pub(crate) fn about(self, subject: [u8; 8]) -> Self {
        Self { subject: self.binding.is_none().then_some(subject), ..self }
    }

    pub(crate) fn subject_of(key: Option<&str>) -> Option<[u8; 8]> {
        let key = key?.parse::<Self>().ok()?;
        key.binding.map(|binding| binding.subject).or(key.subject)
    }

    pub(crate) fn amending(self, amended: Option<[u8; 8]>) -> Self {
        Self { binding: self.binding.map(|binding| Binding { amended, ..binding }), ..self }
    }

    pub(crate) fn binding_of(key: Option<&str>) -> Option<Binding> {
        key?.parse::<Self>().ok()?.binding
    }

    pub(crate) fn is_from(&self, run: RunId) -> bool {
        self.issue.is_some_and(|(issuer, _)| issuer == run)
    }
}

impl fmt::Display for PreviewKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let version = if self.is_unmarked { UNMARKED_VERSION } else { VERSION };
        let bytes = match self.subject {
            Some(subject) => postcard::to_stdvec(&(SUBJECT_VERSION, subject, self.issue)),
            None => postcard::to_stdvec(&(version, self.binding, self.issue)),
        };
        let text = bech32::encode::<Bech32m>(PREFIX, &bytes.map_err(|_| fmt::Error)?);
        let text = text.map_err(|_| fmt::Error)?;
        if self.is_unmarked {
            return f.write_str(&text);
        }
        for letters in text.as_bytes()[MARK.len()..].chunks(LETTERS_BETWEEN_MARKS) {
            write!(f, "{MARK}{}", String::from_utf8_lossy(letters))?;
        }
        f.write_str(MARK)
    }
}

impl FromStr for PreviewKey {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let refusal = |why| Error::BadRequest(format!("that preview's key is {why}"));
        let (text, mistyped) = (unpaste(text).to_ascii_lowercase(), "mistyped or cut short");
        let letters = text.strip_prefix(MARK).ok_or(refusal(mistyped))?.replace(MARK, "");
        let unmarked = format!("{MARK}{letters}");
        let checked = CheckedHrpstring::new::<Bech32m>(&unmarked).map_err(|_| refusal(mistyped))?;
        let bytes = Vec::from_iter(checked.byte_iter());
        let key = match bytes.split_first() {
            Some((&version @ (UNMARKED_VERSION | VERSION), bytes)) => {
                let is_unmarked = version == UNMARKED_VERSION;
                postcard::from_bytes(bytes).map(|(binding, issue)| Self {
                    binding,
                    subject: None,
                    issue,
                    is_unmarked,
                })
            }
            Some((&SUBJECT_VERSION, bytes)) => postcard::from_bytes(bytes)
                .map(|(subject, issue)| Self { subject: Some(subject), issue, ..Self::default() }),
            _ => return Err(refusal("of a newer kind: upgrade Kestrel")),
        };
        let key = key.map_err(|_| refusal(mistyped))?;
        (key.to_string() == text).then_some(key).ok_or(refusal(mistyped))
    }
}

impl From<PreviewKey> for String {
    fn from(key: PreviewKey) -> Self {
        key.to_string()
    }
}

impl TryFrom<String> for PreviewKey {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

/// Each fill of a market order is saved with a key of its own, in the same write as its signature.
pub fn key_of_fill(key: &str, fill: usize) -> String {
    if fill == 0 { key.into() } else { format!("{fill}\n{}", blake3::hash(key.as_bytes())) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::MAX_KEY_BYTES;

    #[test]
    fn the_longest_key_fits_the_limit_on_keys() {
        // No block has room for a transaction with more outputs.
        let coin = OutPoint { vout: 1_000_000, ..OutPoint::null() };
        let key = PreviewKey::bound(Some(Binding { coin, subject: [1; 8], amended: Some([2; 8]) }));
        let key = key.issued([3; 8], [4; 8]);
        assert!(key.to_string().len() <= MAX_KEY_BYTES);
        assert_eq!(key.to_string().parse(), Ok(key));
    }
}
