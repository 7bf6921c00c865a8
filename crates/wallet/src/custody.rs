//! The seed, and the private keys for as long as the wallet is unlocked.

use crate::signing::Sign;
use crate::{Error, Signer, Vault};

pub(crate) struct Custody {
    vault: Vault,
    signer: Option<Signer>,
    words_backed_up: bool,
    has_extension: bool,
}

impl Custody {
    /// It starts locked.
    pub fn new(vault: Vault) -> Self {
        Self { vault, signer: None, words_backed_up: false, has_extension: false }
    }

    pub fn vault(&self) -> &Vault {
        &self.vault
    }

    pub fn signer(&self) -> Result<&dyn Sign, Error> {
        Ok(self.signer.as_ref().ok_or(Error::Locked)?)
    }

    pub fn is_locked(&self) -> bool {
        self.signer.is_none()
    }

    pub fn unlock(&mut self, signer: Signer) {
        self.signer = Some(signer);
    }

    /// Forgets the private keys, unless no passphrase guards them anyway.
    pub fn lock(&mut self) {
        self.signer.take_if(|_| self.vault.is_encrypted());
    }

    pub fn into_signer(self) -> Option<Signer> {
        self.signer
    }

    /// The seed is sealed, so this is noted when it is first open.
    pub fn has_extension(&self) -> bool {
        self.has_extension
    }

    pub fn note_extension(&mut self) {
        self.has_extension = true;
    }

    pub fn words_backed_up(&self) -> bool {
        self.words_backed_up
    }

    pub fn mark_words_backed_up(&mut self) {
        self.words_backed_up = true;
    }
}
