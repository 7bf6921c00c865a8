//! The idempotency key that a preview gives out, and its text.
//!
//! The text is Bech32m, with its prefix repeated throughout and at its end. No bare key may hold that
//! prefix, so a key that has been cut is refused, and does not place its order again as a bare key.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use bitcoin::OutPoint;
use bitcoin::bech32::primitives::decode::CheckedHrpstring;
use bitcoin::bech32::{self, Bech32m, Fe32, Fe32IterExt, Hrp};
use kestrel_ledger::unpaste;
use serde::{Deserialize, Serialize};

use crate::{Error, Wallet};

const PREFIX: Hrp = Hrp::parse_unchecked("kstkey");
const MARK: &str = "kstkey1";
/// The fewest letters between two marks with which the longest key fits the limit on keys.
const LETTERS_BETWEEN_MARKS: usize = 13;
const VERSION: u8 = 2;
/// That of release 0.5.0, whose keys have only their first mark.
const UNMARKED_VERSION: u8 = 1;
/// This many letters hold 60 bits, so no two keys share them by chance.
const PIECE_LETTERS: usize = 12;
/// A bare key may itself be a piece if it has this many. Clients' own keys often share fewer.
const LONG_PIECE_LETTERS: usize = 24;
/// No key spells this much of a txid or a run by chance.
const PIECE_BYTES: usize = 7;

/// Tells one run of a node from every other.
pub type RunId = [u8; 8];

/// A key that names a coin is [enforced by the chain](crate::key_coin). One that names none is
/// carried out only in the run that gave it out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct PreviewKey {
    pub(crate) binding: Option<Binding>,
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
    pub fn canonical(key: &str) -> Result<String, Error> {
        let text = unpaste(key).to_ascii_lowercase();
        // The checksum shows an unmarked key that has lost any part of its prefix.
        let mut parts = text.split(|c: char| c == '1' || !c.is_ascii_alphanumeric());
        let is_data = |part| format!("{MARK}{part}").parse::<Self>().is_ok();
        match text.contains(MARK) || parts.any(is_data) {
            true => key.parse::<Self>().map(String::from),
            false => Ok(key.into()),
        }
    }

    pub(crate) fn bound(binding: Option<Binding>) -> Self {
        Self { binding, ..Self::default() }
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

impl Wallet {
    /// Refuses a new bare key that is what pasting has left of a preview's key, since it would place that
    /// key's order again. A piece with no mark is known by what it spells, or by the keys that have been used.
    pub(crate) fn require_no_cut_key(&self, key: &str) -> Result<(), Error> {
        let text = unpaste(key).to_ascii_lowercase();
        let is_piece = |piece| {
            self.used_keys().any(|used| used.starts_with(MARK) && used.contains(piece))
                || may_be_long_piece(piece) && self.is_named_in(piece)
        };
        match text.contains(MARK) || pieces(&text).any(is_piece) {
            true => Err(Error::BadRequest("that preview's key is mistyped or cut short".into())),
            false => Ok(()),
        }
    }

    /// Refuses a new preview's key if a piece of it has been used as a bare key.
    pub(crate) fn require_no_used_piece(&self, key: &str) -> Result<(), Error> {
        let bare = self.used_keys().filter(|used| !used.starts_with(MARK));
        // A short stretch from the middle may be in every preview of the same order.
        let is_part = |piece: &str| {
            key.ends_with(piece) || piece.len() >= LONG_PIECE_LETTERS && key.contains(piece)
        };
        let mut candidates = bare.filter(|used| pieces(used).next().is_some());
        let used = candidates.find(|used| pieces(&unpaste(used).to_ascii_lowercase()).any(is_part));
        used.map_or(Ok(()), |piece| {
            Err(Error::KeyUnverifiable(format!(
                "an order was placed with its piece {piece:?} as the key. Look for the order in the history"
            )))
        })
    }

    fn used_keys(&self) -> impl Iterator<Item = &str> {
        self.requests.keys().chain(self.waiting.keys())
    }

    /// Whether letters of Bech32 spell part of the present run, or of the txid of one of the wallet's coins.
    fn is_named_in(&self, piece: &str) -> bool {
        // Eight letters are five bytes, so one of these readings begins on a byte.
        let letters = piece.chars().flat_map(Fe32::from_char);
        let readings =
            (0..8).map(|skipped| Vec::from_iter(letters.clone().skip(skipped).fes_to_bytes()));
        let readings = Vec::from_iter(readings);
        let spelt = BTreeSet::from_iter(readings.iter().flat_map(|it| it.windows(PIECE_BYTES)));
        let is_spelt = |name: &[u8]| name.windows(PIECE_BYTES).any(|part| spelt.contains(part));
        is_spelt(&self.run) || self.graph.txs.keys().any(|txid| is_spelt(txid.as_ref()))
    }
}

fn is_letter(c: char) -> bool {
    c == '1' || Fe32::from_char(c).is_ok()
}

/// The stretches of a text that could be from a preview's key.
fn pieces(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c| !is_letter(c)).filter(|piece| piece.len() >= PIECE_LETTERS)
}

/// A number or a hexadecimal key may happen to have only letters of Bech32.
fn may_be_long_piece(text: &str) -> bool {
    text.len() >= LONG_PIECE_LETTERS
        && text.chars().all(is_letter)
        && !text.chars().all(|c| c.is_ascii_hexdigit())
}

impl fmt::Display for PreviewKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let version = if self.is_unmarked { UNMARKED_VERSION } else { VERSION };
        let bytes = postcard::to_stdvec(&(version, self.binding, self.issue));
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

    fn from_str(text: &str) -> Result<Self, Error> {
        let refusal = |why| Error::BadRequest(format!("that preview's key is {why}"));
        let (text, mistyped) = (unpaste(text).to_ascii_lowercase(), "mistyped or cut short");
        let letters = text.strip_prefix(MARK).ok_or(refusal(mistyped))?.replace(MARK, "");
        let unmarked = format!("{MARK}{letters}");
        let checked = CheckedHrpstring::new::<Bech32m>(&unmarked).map_err(|_| refusal(mistyped))?;
        let bytes = Vec::from_iter(checked.byte_iter());
        let Some((&version @ (UNMARKED_VERSION | VERSION), bytes)) = bytes.split_first() else {
            return Err(refusal("of a newer kind: upgrade Kestrel"));
        };
        let (binding, issue) = postcard::from_bytes(bytes).map_err(|_| refusal(mistyped))?;
        let key = Self { binding, issue, is_unmarked: version == UNMARKED_VERSION };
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

    fn try_from(text: String) -> Result<Self, Error> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::MAX_KEY_BYTES;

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
