//! Passphrases and seeds. None is ever an argument, which other users of the machine could read.

use std::io::{IsTerminal, stdin};
use std::path::Path;

use anyhow::{Context as _, anyhow, bail, ensure};
use zeroize::Zeroizing;

pub const PASSPHRASE_VARIABLE: &str = "KESTREL_PASSPHRASE";

/// The wallet's passphrase, from the environment or the keyboard.
pub fn passphrase(prompt: &str) -> anyhow::Result<Zeroizing<String>> {
    match std::env::var(PASSPHRASE_VARIABLE) {
        Ok(passphrase) => Ok(passphrase.into()),
        Err(_) if stdin().is_terminal() => hidden(prompt),
        Err(_) => bail!(
            "this needs the wallet's passphrase: run it in a terminal, or set {PASSPHRASE_VARIABLE}"
        ),
    }
}

/// The same, or none for a seed that is not encrypted.
pub fn passphrase_if(encrypted: bool, prompt: &str) -> anyhow::Result<Zeroizing<String>> {
    if encrypted { passphrase(prompt) } else { Ok(Zeroizing::default()) }
}

pub fn hidden(prompt: &str) -> anyhow::Result<Zeroizing<String>> {
    Ok(rpassword::prompt_password(prompt).context("cannot read from the terminal")?.into())
}

/// How a new wallet's seed is kept.
#[derive(clap::Args)]
pub struct Protection {
    /// Keep the seed unencrypted, so that whoever can read the data folder can spend
    #[arg(long)]
    pub no_passphrase: bool,
}

impl Protection {
    pub fn new_passphrase(&self) -> anyhow::Result<Zeroizing<String>> {
        if self.no_passphrase {
            return Ok(Zeroizing::default());
        }
        let first = passphrase("New passphrase: ")
            .map_err(|error| anyhow!("{error:#}, or choose --no-passphrase"))?;
        ensure!(
            !first.is_empty(),
            "the passphrase is empty; to go without, choose --no-passphrase"
        );
        ensure!(first == passphrase("The same again: ")?, "the two passphrases differ");
        Ok(first)
    }
}

/// The text of a file, or of standard input for `-`.
pub fn read_text(path: &Path) -> anyhow::Result<Zeroizing<String>> {
    let text = if path == Path::new("-") {
        std::io::read_to_string(stdin())
    } else {
        std::fs::read_to_string(path)
    };
    text.map(Zeroizing::new).with_context(|| format!("cannot read {}", path.display()))
}
