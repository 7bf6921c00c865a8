//! The files of one launch.

use std::path::PathBuf;

use anyhow::{Context as _, ensure};
use bitcoin::{OutPoint, ScriptBuf};
use kestrel_chain::Params;
use kestrel_ledger::Tokens;
use kestrel_network::{read_toml, write_private};
use kestrel_wallet::Seed;
use serde::{Deserialize, Serialize};

const VERSION: u32 = 1;
const TERMS_FILE: &str = "issue.toml";
const DEPOSIT_FILE: &str = "genesis.deposit";
const WORDS_FILE: &str = "issuer.words";
const NETWORK_FILE: &str = "network.toml";

/// What is being issued, and where. How far the issue has got is always read from the chain, so a
/// crash or a reorganisation can't put the two at odds.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    pub chain: String,
    pub supply: Tokens,
    pub mark: u8,
    /// The script that pays for the genesis transaction.
    pub funding: ScriptBuf,
    /// No payment to it lies below this block.
    pub from_height: u32,
    pub params: Params,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    issue: T,
}

pub struct Folder(pub PathBuf);

impl Folder {
    pub fn words_file(&self) -> PathBuf {
        self.0.join(WORDS_FILE)
    }

    pub fn key_file(&self) -> PathBuf {
        self.0.join(crate::maintainer::ROSTER_KEY_FILE)
    }

    pub fn network_file(&self) -> PathBuf {
        self.0.join(NETWORK_FILE)
    }

    /// None before the first `token issue`.
    pub fn terms(&self) -> anyhow::Result<Option<Terms>> {
        let path = self.0.join(TERMS_FILE);
        let file: Versioned<toml::Table> = match read_toml(&path, "issue file") {
            Err(error) if error.is_missing() => return Ok(None),
            file => file?,
        };
        ensure!(
            file.version == VERSION,
            "{} is from a later release: upgrade Kestrel",
            path.display()
        );
        let invalid = || format!("{} is not a valid issue file", path.display());
        let terms: Terms = file.issue.try_into().with_context(invalid)?;
        terms.params.validate().with_context(invalid)?;
        Ok(Some(terms))
    }

    pub fn save_terms(&self, issue: &Terms) -> anyhow::Result<()> {
        let text = toml::to_string(&Versioned { version: VERSION, issue })?;
        Ok(write_private(&self.0.join(TERMS_FILE), &text, false)?)
    }

    /// The deposit that every genesis spends, once one has been signed.
    pub fn first_deposit(&self) -> anyhow::Result<Option<OutPoint>> {
        let path = self.0.join(DEPOSIT_FILE);
        let unreadable = || format!("cannot read {}", path.display());
        match kestrel_os::text::read(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
            text => {
                text.with_context(unreadable)?.trim().parse().map(Some).with_context(unreadable)
            }
        }
    }

    pub fn save_first_deposit(&self, deposit: OutPoint) -> anyhow::Result<()> {
        Ok(write_private(&self.0.join(DEPOSIT_FILE), &format!("{deposit}\n"), false)?)
    }

    pub fn seed(&self) -> anyhow::Result<Seed> {
        let path = self.words_file();
        let unreadable = || format!("cannot read the issuer's words in {}", path.display());
        let words = kestrel_os::text::read(&path).with_context(unreadable)?;
        Seed::from_words(&words, "").with_context(unreadable)
    }

    /// Makes the issuer's words, unless the folder has some. They are on disk when this returns.
    pub fn make_seed(&self) -> anyhow::Result<()> {
        std::fs::create_dir_all(&self.0)
            .with_context(|| format!("cannot make the folder {}", self.0.display()))?;
        if !self.words_file().try_exists()? {
            let mut entropy = [0; 16];
            getrandom::fill(&mut entropy)?;
            write_private(&self.words_file(), &Seed::from_entropy(entropy).words(), false)?;
        }
        Ok(())
    }
}
