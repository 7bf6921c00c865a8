//! The BIP39 secret, and its encrypted form.

mod words;

use argon2::{Algorithm, Argon2, Version};
use bip39::Mnemonic;
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::base::{Error, KDF_MEMORY_MIB, KDF_PASSES, Result};

/// A mnemonic and its optional BIP39 passphrase, here called the extension.
#[derive(Clone, Serialize, Deserialize)]
pub struct Seed {
    entropy: Zeroizing<Vec<u8>>,
    extension: Zeroizing<String>,
}

impl Seed {
    /// Lines to print above the words, which [`Seed::from_words`] understands.
    pub fn advice(has_extension: bool) -> String {
        let [write, enough, not_enough] = words::ADVICE;
        format!("{write}\n{}", if has_extension { not_enough } else { enough })
    }

    /// A twelve-word seed. Its 128 bits match the strength of the curve.
    pub fn from_entropy(entropy: [u8; 16]) -> Self {
        Self { entropy: entropy.to_vec().into(), extension: Zeroizing::default() }
    }

    /// Reads words as people keep them: in any case, numbered or not, with any separators, cut to
    /// four letters as on metal backups, and among labels and notes. It refuses rather than guess.
    pub fn from_words(text: &str, extension: &str) -> Result<Self> {
        if crate::keys::is_one(text) {
            let cause = "it is a backup; choose \"From a backup\" on the page, or give it to the API as `backup`";
            return Err(Error::BadSeed(cause.into()));
        }
        let text = Zeroizing::new(text.nfkd().collect::<String>().to_lowercase());
        let entropy = words::read(&text).map_err(Error::BadSeed)?.to_entropy().into();
        if extension.is_empty() && words::asks_for_extension(&text) {
            let cause = "it says that the words also need their BIP39 extension, and none is given";
            return Err(Error::BadSeed(cause.into()));
        }
        Ok(Self { entropy, extension: extension.to_owned().into() })
    }

    /// The same words with another BIP39 passphrase, which makes them another wallet.
    pub fn with_extension(self, extension: &str) -> Self {
        Self { extension: extension.to_owned().into(), ..self }
    }

    /// Whether the words alone would give another wallet.
    pub fn has_extension(&self) -> bool {
        !self.extension.is_empty()
    }

    pub fn words(&self) -> Zeroizing<String> {
        self.mnemonic().to_string().into()
    }

    /// The bytes from which BIP32 derives every key.
    pub fn bytes(&self) -> Zeroizing<[u8; 64]> {
        self.mnemonic().to_seed(self.extension.as_str()).into()
    }

    fn mnemonic(&self) -> Mnemonic {
        Mnemonic::from_entropy(&self.entropy).expect("every constructor checks the length")
    }
}

/// A seed under Argon2id and XChaCha20-Poly1305. Under the empty passphrase it is only encoded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vault {
    /// Zero for the empty passphrase, which no stretching could protect.
    memory_mib: u32,
    /// The salt, and the cipher's nonce: the key is used once.
    salt: [u8; 24],
    sealed: Vec<u8>,
}

impl Vault {
    /// `salt` must be fresh randomness.
    pub fn seal(seed: &Seed, passphrase: &str, memory_mib: u32, salt: [u8; 24]) -> Result<Self> {
        let memory_mib = if passphrase.is_empty() { 0 } else { checked_memory(memory_mib)? };
        let mut vault = Self { memory_mib, salt, sealed: Vec::new() };
        let plain = Zeroizing::new(postcard::to_stdvec(seed).expect("a seed always encodes"));
        let sealed = vault.cipher(passphrase)?.encrypt(&salt.into(), plain.as_slice());
        vault.sealed = sealed.expect("a seed is far below the cipher's limit");
        Ok(vault)
    }

    /// A blank one is a slip, and would only seem to protect the seed. The empty one stands for none.
    pub fn check_new_passphrase(passphrase: &str) -> Result<()> {
        match !passphrase.is_empty() && passphrase.trim().is_empty() {
            true => Err(Error::BadRequest("the new passphrase has only spaces".into())),
            false => Ok(()),
        }
    }

    /// Slow on purpose, and as hungry for memory as `seal` was told to be.
    pub fn open(&self, passphrase: &str) -> Result<Seed> {
        let plain = self.cipher(passphrase)?.decrypt(&self.salt.into(), self.sealed.as_slice());
        let plain = Zeroizing::new(plain.map_err(|_| Error::WrongPassphrase)?);
        postcard::from_bytes::<Seed>(&plain)
            .ok()
            .filter(|seed| Mnemonic::from_entropy(&seed.entropy).is_ok())
            .ok_or_else(|| Error::BadFile("its seed is malformed".into()))
    }

    pub fn is_encrypted(&self) -> bool {
        self.memory_mib > 0
    }

    /// Whether a wallet's file has this very seal, however damaged the rest of it is.
    pub fn is_in(&self, file: &[u8]) -> bool {
        file.windows(self.salt.len()).any(|bytes| bytes == self.salt)
    }

    /// What [`Vault::seal`] was given, if it stretched a passphrase.
    pub fn memory_mib(&self) -> Option<u32> {
        self.is_encrypted().then_some(self.memory_mib)
    }

    fn cipher(&self, passphrase: &str) -> Result<XChaCha20Poly1305> {
        let mut key = Zeroizing::new([0; 32]);
        if self.is_encrypted() {
            // Keyboards differ in how they compose accents.
            let passphrase = Zeroizing::new(passphrase.nfkd().collect::<String>());
            let kib = checked_memory(self.memory_mib)? * 1024;
            let params = argon2::Params::new(kib, KDF_PASSES, 1, None).expect("within its limits");
            Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
                .hash_password_into(passphrase.as_bytes(), &self.salt, key.as_mut_slice())
                .map_err(|error| Error::BadRequest(format!("unusable passphrase: {error}")))?;
        }
        Ok(XChaCha20Poly1305::new(key.as_slice().into()))
    }
}

fn checked_memory(mib: u32) -> Result<u32> {
    let (low, high) = KDF_MEMORY_MIB.into_inner();
    KDF_MEMORY_MIB.contains(&mib).then_some(mib).ok_or_else(|| {
        Error::BadRequest(format!("key stretching takes {low} to {high} MiB, not {mib}"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORDS: &str =
        "legal winner thank year wave sausage worth useful legal winner thank yellow";

    #[test]
    fn words_are_read_as_people_keep_them() {
        let numbered: String =
            WORDS.split(' ').zip(1..).map(|(word, n)| format!("{n}. {word}\r\n")).collect();
        let stamped: String = WORDS.split(' ').map(|word| format!("{word:.4},")).collect();
        let pasted = format!("\u{feff}\"{}\"\n", WORDS.replace(' ', "\u{a0} "));
        for text in [numbered, stamped, pasted, WORDS.to_uppercase()] {
            assert_eq!(*Seed::from_words(&text, "").unwrap().words(), WORDS, "{text}");
        }
    }

    #[test]
    fn labels_and_notes_around_the_words_are_passed_over() {
        let labelled: String =
            WORDS.split(' ').zip(1..).map(|(word, n)| format!("Word {n}: {word}\n")).collect();
        let noted = format!("These are the words of my Kestrel wallet.\n\nSeed: {WORDS}\n");
        for text in [labelled, noted.replace('\n', "\r"), noted] {
            assert_eq!(*Seed::from_words(&text, "").unwrap().words(), WORDS, "{text}");
        }
    }

    #[test]
    fn a_mistyped_line_is_not_taken_for_a_note() {
        // The first twelve of these 24 words are a seed by themselves.
        let text = format!("Seed:\n{WORDS}\n{}.", WORDS.replace("legal", "leagl"));
        assert!(Seed::from_words(&text, "").err().unwrap().to_string().contains("word 13 is not"));
    }

    #[test]
    fn a_bad_seed_is_explained_without_repeating_it() {
        let cause = |text: &str| Seed::from_words(text, "").err().unwrap().to_string();
        assert!(cause(&WORDS.replace("wave", "wavy")).contains("word 5 is not"));
        assert!(cause(&WORDS.replace(" yellow", "")).contains("11 words"));
        assert!(cause(&WORDS.replace("yellow", "zoo")).contains("checksum"));
    }

    #[test]
    fn only_the_passphrase_opens_a_vault() {
        let seed = Seed::from_words(WORDS, "extra").unwrap();
        let vault = Vault::seal(&seed, "caf\u{e9}", 8, [1; 24]).unwrap();
        assert!(!vault.sealed.windows(16).any(|bytes| bytes == seed.entropy.as_slice()));
        assert_eq!(vault.open("cafe\u{301}").unwrap().bytes(), seed.bytes());
        assert_eq!(vault.open("cafe").err(), Some(Error::WrongPassphrase));
        assert_eq!(vault.open("").err(), Some(Error::WrongPassphrase));
    }

    #[test]
    fn a_file_cannot_ask_for_unbounded_memory() {
        let vault = Vault { memory_mib: u32::MAX, salt: [0; 24], sealed: vec![0; 40] };
        assert!(matches!(vault.open("x"), Err(Error::BadRequest(_))));
    }
}
