//! Passphrases and seeds. None is ever an argument, which other users of the machine could read.

use std::fs::File;
use std::io::{IsTerminal, Read, stdin};
use std::path::Path;

use anyhow::{Context as _, anyhow, bail, ensure};
use kestrel_os::secrets::EXTENSION_VARIABLE;
pub use kestrel_os::secrets::{NEW_PASSPHRASE_VARIABLE, PASSPHRASE_VARIABLE};
use kestrel_os::text;
use zeroize::Zeroizing;

/// The wallet's passphrase, from the environment or the keyboard.
pub fn passphrase(prompt: &str) -> anyhow::Result<Zeroizing<String>> {
    passphrase_in(PASSPHRASE_VARIABLE, prompt)
}

fn passphrase_in(variable: &str, prompt: &str) -> anyhow::Result<Zeroizing<String>> {
    match std::env::var(variable) {
        Ok(passphrase) => Ok(passphrase.into()),
        Err(_) if stdin().is_terminal() => hidden(prompt),
        Err(_) => {
            bail!("this needs the wallet's passphrase: run it in a terminal, or set {variable}")
        }
    }
}

pub fn is_passphrase_set() -> bool {
    std::env::var(PASSPHRASE_VARIABLE).is_ok()
}

/// Whether [`passphrase`] has anywhere to get it from.
pub fn can_ask() -> bool {
    is_passphrase_set() || stdin().is_terminal()
}

/// The passphrase, or none for a seed that is not encrypted.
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

/// A seed's words, in any number of lines. No count ends them, since the first 12 of 24 words may be
/// a seed too. An empty line does, unless it is in the middle of a paste.
pub fn words(
    mut ask: impl FnMut(&str) -> anyhow::Result<Zeroizing<String>>,
    is_pasting: impl Fn() -> bool,
) -> anyhow::Result<Zeroizing<String>> {
    let mut words = ask("The wallet's words: ")?;
    loop {
        let line = ask("More words, or nothing to end: ")?;
        if line.trim().is_empty() && !is_pasting() {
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
        self.passphrase_in(PASSPHRASE_VARIABLE)
    }

    pub fn passphrase_in(&self, variable: &str) -> anyhow::Result<Zeroizing<String>> {
        if self.no_passphrase {
            return Ok(Zeroizing::default());
        }
        let first = passphrase_in(variable, "New passphrase: ")
            .map_err(|error| anyhow!("{error:#}, or choose --no-passphrase"))?;
        ensure!(
            !first.is_empty(),
            "the passphrase is empty; to go without, choose --no-passphrase"
        );
        kestrel_wallet::Vault::check_new_passphrase(&first)?;
        ensure!(
            first == passphrase_in(variable, "The same again: ")?,
            "the two passphrases differ"
        );
        Ok(first)
    }
}

/// The limit on any text but a backup, which is as large as its wallet.
const MAX_TEXT_BYTES: u64 = 1 << 20;

/// The text of a file, or of standard input for `-`.
pub fn read_text(path: &Path) -> anyhow::Result<Zeroizing<String>> {
    let text = text::decode(&read_bytes(path)?).map(|text| text.into_owned().into());
    text.with_context(|| format!("cannot read {}", path.display()))
}

/// The same before it is decoded.
pub fn read_bytes(path: &Path) -> anyhow::Result<Zeroizing<Vec<u8>>> {
    let read = || {
        let source: Box<dyn Read> =
            if path == Path::new("-") { Box::new(stdin()) } else { Box::new(File::open(path)?) };
        let (mut source, mut bytes) = (source.take(MAX_TEXT_BYTES + 1), Zeroizing::new(Vec::new()));
        source.read_to_end(&mut bytes)?;
        if source.limit() == 0 {
            ensure!(
                kestrel_wallet::backup::is_one(&text::decode_lossy(&bytes)),
                "it is no backup, and is over the limit of {} MiB",
                MAX_TEXT_BYTES >> 20
            );
            source.into_inner().read_to_end(&mut bytes)?;
        }
        Ok(bytes)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_past_the_limit_is_refused_by_name() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(MAX_TEXT_BYTES + 1).unwrap();
        let refusal = read_text(file.path()).map(drop).unwrap_err();
        assert!(format!("{refusal:#}").contains("limit of 1 MiB"));
    }

    #[test]
    fn a_backup_of_any_size_is_read() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, kestrel_wallet::backup::encode(&[])).unwrap();
        file.as_file().set_len(300 << 20).unwrap();
        assert_eq!(read_text(file.path()).unwrap().len(), 300 << 20);
    }

    #[test]
    fn words_are_read_up_to_an_empty_line_that_nothing_follows() {
        let seed = "legal winner thank year wave sausage worth useful legal winner thank yellow";
        for lines in [vec![seed, ""], vec![seed, "more", ""], vec![seed, "", "more", ""]] {
            let rest = std::cell::RefCell::new(lines.iter());
            let ask = |_: &str| Ok(rest.borrow_mut().next().unwrap().to_string().into());
            let read = words(ask, || rest.borrow().len() > 0).unwrap();
            assert_eq!(format!("{}\n", *read), lines.join("\n"));
        }
    }

    #[test]
    fn words_and_large_backups_are_read_as_powershell_saves_them() {
        let backup =
            kestrel_wallet::backup::encode(&[]).to_string() + &"\n".repeat(MAX_TEXT_BYTES as usize);
        for text in ["legal winner\r\n", &backup] {
            let (file, marked) =
                (tempfile::NamedTempFile::new().unwrap(), format!("\u{feff}{text}"));
            std::fs::write(&file, Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes)))
                .unwrap();
            assert!(*read_text(file.path()).unwrap() == text);
        }
    }
}
