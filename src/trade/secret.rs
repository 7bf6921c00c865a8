//! Passphrases and seeds. None is ever an argument, which other users of the machine could read.

use std::fs::File;
use std::io::{IsTerminal, Read, stdin};
use std::path::Path;

use anyhow::{Context as _, anyhow, bail, ensure};
use kestrel_node::api::BACKUP_BYTES;
use kestrel_wallet::Seed;
use zeroize::Zeroizing;

pub const PASSPHRASE_VARIABLE: &str = "KESTREL_PASSPHRASE";
const EXTENSION_VARIABLE: &str = "KESTREL_EXTENSION";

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

/// A BIP39 passphrase. It is typed twice, since nothing else can tell that it is mistyped.
pub fn extension() -> anyhow::Result<Zeroizing<String>> {
    if let Ok(extension) = std::env::var(EXTENSION_VARIABLE) {
        return Ok(extension.into());
    }
    let first = hidden("BIP39 passphrase: ")?;
    ensure!(first == hidden("The same again: ")?, "the two BIP39 passphrases differ");
    Ok(first)
}

pub fn hidden(prompt: &str) -> anyhow::Result<Zeroizing<String>> {
    Ok(rpassword::prompt_password(prompt).context("cannot read from the terminal")?.into())
}

/// A seed's words. They are often pasted as several lines, and any left unread would go to the shell.
pub fn words(
    mut ask: impl FnMut(&str) -> anyhow::Result<Zeroizing<String>>,
) -> anyhow::Result<Zeroizing<String>> {
    let mut words = ask("The wallet's words: ")?;
    if Seed::from_words(&words, "").is_ok() {
        return Ok(words);
    }
    // Only an empty line ends it from here on, since the first 12 of 24 words may be a seed too.
    loop {
        let line = ask("More words, or nothing to end: ")?;
        if line.trim().is_empty() {
            return Ok(words);
        }
        words = [words.as_str(), &line].join("\n").into();
    }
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
    let read = || {
        let source: Box<dyn Read> =
            if path == Path::new("-") { Box::new(stdin()) } else { Box::new(File::open(path)?) };
        let mut source = source.take(BACKUP_BYTES as u64 + 1);
        let text = std::io::read_to_string(&mut source).map(Zeroizing::new);
        ensure!(source.limit() > 0, "it is over the limit of {} MiB", BACKUP_BYTES >> 20);
        Ok(text?)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_past_the_limit_is_refused_by_name() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(BACKUP_BYTES as u64 + 1).unwrap();
        let refusal = read_text(file.path()).map(drop).unwrap_err();
        assert!(format!("{refusal:#}").contains("limit of 256 MiB"));
    }

    #[test]
    fn words_are_read_from_one_line_or_from_several_up_to_an_empty_one() {
        let all = Seed::from_entropy([7; 16]).words();
        let each: Vec<_> = all.split(' ').chain([""]).collect();
        for lines in [vec![all.as_str()], each] {
            let mut lines = lines.into_iter();
            let read = words(|_| Ok(lines.next().unwrap().to_owned().into())).unwrap();
            assert_eq!((read.replace('\n', " "), lines.next()), (all.to_string(), None));
        }
    }
}
