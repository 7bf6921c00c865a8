//! The seed, and the private keys for as long as the wallet is unlocked. A watch-only wallet has neither.

use crate::base::{Error, Result};
use crate::keys::{Sign, Signer, Vault};

pub(crate) struct Custody {
    vault: Option<Vault>,
    signer: Option<Signer>,
    words_backed_up: bool,
    has_extension: bool,
}

impl Custody {
    /// It starts locked.
    pub fn new(vault: Option<Vault>) -> Self {
        let (signer, words_backed_up, has_extension) = Default::default();
        Self { vault, signer, words_backed_up, has_extension }
    }

    pub fn vault(&self) -> Result<&Vault> {
        self.vault.as_ref().ok_or(Error::WatchOnly)
    }

    /// A seed with no passphrase is always unlocked.
    pub fn reseal(&mut self, vault: Vault, signer: Signer) {
        let is_locked = self.is_locked() && vault.is_encrypted();
        (self.vault, self.signer) = (Some(vault), (!is_locked).then_some(signer));
    }

    pub fn is_encrypted(&self) -> bool {
        self.vault().is_ok_and(Vault::is_encrypted)
    }

    pub fn signer(&self) -> Result<&dyn Sign> {
        self.vault()?;
        Ok(self.signer.as_ref().ok_or(Error::Locked)?)
    }

    pub fn is_locked(&self) -> bool {
        self.vault.is_some() && self.signer.is_none()
    }

    pub fn unlock(&mut self, signer: Signer) {
        self.signer = Some(signer);
    }

    /// Forgets the private keys, unless no passphrase guards them anyway.
    pub fn lock(&mut self) {
        if self.is_encrypted() {
            self.signer = None;
        }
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
        self.words_backed_up || self.vault.is_none()
    }

    pub fn mark_words_backed_up(&mut self) {
        self.words_backed_up = true;
    }
}
