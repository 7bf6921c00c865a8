//! The ed25519 keys of providers and of the maintainer.

use std::fmt;
use std::path::Path;
use std::str::FromStr;

use ed25519_dalek::{SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::file::{FileError, read_versioned, versioned, write_private};

/// A public key. Its text is 64 hex digits.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PublicKey(pub VerifyingKey);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    #[error("a public key is 64 hex digits")]
    NotHex,
    #[error("these digits are not an ed25519 public key; check them for a typing error")]
    NotAKey,
}

impl From<&SigningKey> for PublicKey {
    fn from(key: &SigningKey) -> Self {
        Self(key.verifying_key())
    }
}

impl FromStr for PublicKey {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let bytes = hex::FromHex::from_hex(text.trim()).map_err(|_| KeyError::NotHex)?;
        VerifyingKey::from_bytes(&bytes)
            .ok()
            .filter(|key| !key.is_weak())
            .map(Self)
            .ok_or(KeyError::NotAKey)
    }
}

impl TryFrom<String> for PublicKey {
    type Error = KeyError;

    fn try_from(text: String) -> Result<Self, KeyError> {
        text.parse()
    }
}

impl From<PublicKey> for String {
    fn from(key: PublicKey) -> Self {
        hex::encode(key.0.as_bytes())
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&String::from(*self))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The public half is stored too, so that a damaged secret is noticed.
#[derive(Serialize, Deserialize)]
struct KeyFile {
    public: PublicKey,
    #[serde(with = "hex")]
    secret: [u8; 32],
}

/// A new key from the operating system's randomness.
pub fn generate_key() -> std::io::Result<SigningKey> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret)?;
    Ok(SigningKey::from_bytes(&secret))
}

/// Saves a key. It never replaces a file.
pub fn write_key(path: &Path, key: &SigningKey) -> Result<(), FileError> {
    let file = KeyFile { public: key.into(), secret: key.to_bytes() };
    write_private(
        path,
        &versioned("A secret Kestrel key. Keep a copy, and show it to nobody.", &file),
        false,
    )
}

pub fn read_key(path: &Path) -> Result<SigningKey, FileError> {
    const KIND: &str = "key file";
    let KeyFile { public, secret } = read_versioned(path, KIND)?;
    let key = SigningKey::from_bytes(&secret);
    if public != PublicKey::from(&key) {
        return Err(FileError::invalid(
            path,
            KIND,
            "its halves don't match; restore it from a copy",
        ));
    }
    Ok(key)
}
