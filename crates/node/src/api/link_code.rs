//! The secret in a link to the page. A browser's history may keep the link, so it is not the API token.
//!
//! A code is a random nonce and a tag on it. Only a holder of the lasting token can make the tag, so a
//! session token can't be traded up to that one, and a new token ends every unused code.

use std::fmt;

use crate::Error;

const NONCE_BYTES: usize = 12;

pub(super) type Nonce = [u8; NONCE_BYTES];

pub struct LinkCode {
    nonce: Nonce,
    tag: blake3::Hash,
}

impl LinkCode {
    /// A new code for this `run` of the node.
    pub fn new(token: &str, run: &str) -> Result<Self, Error> {
        let nonce = crate::platform::random()?;
        Ok(Self { nonce, tag: tag(token, run, &nonce) })
    }

    pub(super) fn parse(text: &str) -> Option<Self> {
        let bytes = hex::decode(text).ok()?;
        let (nonce, tag) = bytes.split_first_chunk()?;
        Some(Self { nonce: *nonce, tag: blake3::Hash::from_slice(tag).ok()? })
    }

    pub(super) fn nonce_if_made_from(&self, token: &str, run: &str) -> Option<Nonce> {
        (self.tag == tag(token, run, &self.nonce)).then_some(self.nonce)
    }
}

impl fmt::Display for LinkCode {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}{}", hex::encode(self.nonce), self.tag)
    }
}

fn tag(token: &str, run: &str, nonce: &Nonce) -> blake3::Hash {
    let key = blake3::derive_key("Kestrel page link", token.as_bytes());
    blake3::Hasher::new_keyed(&key).update(nonce).update(run.as_bytes()).finalize()
}
