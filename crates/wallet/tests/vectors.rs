//! The standard BIP39 vectors, from the folder that `KESTREL_TEST_DATA` names.
#![allow(clippy::disallowed_methods, reason = "the data is in a file")]

use std::path::{Path, PathBuf};

use bitcoin::hex::DisplayHex;
use kestrel_wallet::Seed;
use libtest_mimic::{Arguments, Trial};

fn main() {
    let folder =
        std::env::var_os("KESTREL_TEST_DATA").filter(|path| !path.is_empty()).map(PathBuf::from);
    let absent = folder.is_none();
    let run = move || Ok(folder.as_deref().map(bip39).ok_or("KESTREL_TEST_DATA is not set")?);
    let trial = Trial::test("bip39_words_give_their_seeds", run).with_ignored_flag(absent);
    libtest_mimic::run(&Arguments::from_args(), vec![trial]).exit()
}

fn bip39(folder: &Path) {
    let file = std::fs::read(folder.join("vectors/bip39-vectors.json")).unwrap();
    let all: serde_json::Value = serde_json::from_slice(&file).unwrap();
    let vectors: Vec<[String; 4]> = serde_json::from_value(all["english"].clone()).unwrap();
    assert_eq!(vectors.len(), 24);
    for [entropy, words, bytes, _] in vectors {
        let seed = Seed::from_words(&words, "TREZOR").unwrap();
        assert_eq!(seed.bytes().to_lower_hex_string(), bytes);
        if let Ok(entropy) = bitcoin::hex::FromHex::from_hex(&entropy) {
            assert_eq!(*Seed::from_entropy(entropy).words(), words);
        }
    }
}
