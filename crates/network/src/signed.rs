//! Notices that anyone may pass on, because a signature vouches for them.

use std::path::Path;

use ed25519_dalek::{Signature, Signer, SigningKey};
use kestrel_protocol::NetworkId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::PublicKey;
use crate::file::{FileError, read_versioned, versioned, write_public};

pub trait Notice: Serialize + DeserializeOwned {
    /// Keeps this kind's signatures apart from every other use of the key.
    const DOMAIN: &[u8];
    /// Names the kind in errors.
    const KIND: &str;
    type Error;

    fn validate(&self) -> Result<(), Self::Error>;
}

/// A notice with a signature that has yet to be checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signed<T> {
    #[serde(with = "hex")]
    pub(crate) signature: [u8; 64],
    pub notice: T,
}

pub(crate) fn signed_bytes<T: Notice>(notice: &T, network: &NetworkId) -> Vec<u8> {
    postcard::to_extend(notice, [T::DOMAIN, network].concat()).expect("a vector takes any notice")
}

impl<T> Signed<T> {
    /// The same signature, beside another form of the notice.
    pub fn map<U>(self, reshape: impl FnOnce(T) -> U) -> Signed<U> {
        Signed { signature: self.signature, notice: reshape(self.notice) }
    }
}

impl<T: Notice> Signed<T> {
    pub fn new(notice: T, network: &NetworkId, key: &SigningKey) -> Result<Self, T::Error> {
        notice.validate()?;
        Ok(Self { signature: key.sign(&signed_bytes(&notice, network)).to_bytes(), notice })
    }

    /// Whether the notice is well formed, and `key` signed it for this network.
    pub fn is_by(&self, key: &PublicKey, network: &NetworkId) -> bool {
        let signature = Signature::from_bytes(&self.signature);
        self.notice.validate().is_ok()
            && key.0.verify_strict(&signed_bytes(&self.notice, network), &signature).is_ok()
    }

    pub fn read(path: &Path) -> Result<Self, FileError> {
        read_versioned(path, T::KIND)
    }

    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        write_public(path, &versioned(&format!("A {}. Any change voids it.", T::KIND), self), true)
    }
}
