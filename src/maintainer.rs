//! The maintainer's key files, for the commands that sign with them.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use kestrel_network::{Keys, Network, PublicKey, SigningKey, generate_key, read_key, write_key};

use crate::cli::parse;

pub const ROSTER_KEY_FILE: &str = "maintainer.key";
pub const RELEASE_KEY_FILE: &str = "release.key";
pub const ROOT_KEY_FILES: [&str; 3] = ["root-1.key", "root-2.key", "root-3.key"];

pub const NO_MAINTAINER: &str =
    "this network has no maintainer, so its roster is fixed and nobody signs its downloads";

#[derive(clap::Args)]
pub struct Files {
    /// The maintainer's network file
    #[arg(long, value_name = "FILE", default_value = "launch/network.toml")]
    #[arg(value_parser = parse::path())]
    pub network: PathBuf,
    /// The key file [default: maintainer.key beside the network file, or release.key for a release]
    #[arg(long, value_name = "FILE", value_parser = parse::path())]
    key: Option<PathBuf>,
}

impl Files {
    pub fn roster_key(&self) -> PathBuf {
        self.key.clone().unwrap_or_else(|| self.network.with_file_name(ROSTER_KEY_FILE))
    }

    pub fn release_key(&self, network: &Network) -> anyhow::Result<SigningKey> {
        let name = if network.keys.is_some() { RELEASE_KEY_FILE } else { ROSTER_KEY_FILE };
        let file = self.key.clone().unwrap_or_else(|| self.network.with_file_name(name));
        signing_key(&file, network.release_key(), "releases")
    }
}

#[derive(clap::Args)]
pub struct Roots {
    /// A root key's file. Repeat it for a second [default: any root-N.key beside the roster key]
    #[arg(long = "root-key", value_name = "FILE", value_parser = parse::path())]
    files: Vec<PathBuf>,
}

impl Roots {
    /// The root keys that are at hand, each once.
    pub fn read(&self, keys: &Keys, roster_key: &Path) -> anyhow::Result<Vec<SigningKey>> {
        let mut roots = Vec::new();
        for file in &self.files {
            roots.push(root_key(keys, file)?);
        }
        if roots.is_empty() {
            let beside = ROOT_KEY_FILES.map(|name| roster_key.with_file_name(name));
            for file in beside.iter().filter(|file| file.exists()) {
                roots.push(read_key(file)?);
            }
        }
        let at_hand = |root: &PublicKey| roots.iter().find(|it| PublicKey::from(*it) == *root);
        Ok(keys.roots.iter().filter_map(at_hand).cloned().collect())
    }
}

pub fn root_key(keys: &Keys, file: &Path) -> anyhow::Result<SigningKey> {
    let key = read_key(file)?;
    ensure!(
        keys.roots.contains(&(&key).into()),
        "{} is none of this network's three root keys",
        file.display()
    );
    Ok(key)
}

/// The key in `file`, if it is the `expected` one. `signs` names what that key is for.
pub fn signing_key(
    file: &Path,
    expected: Option<PublicKey>,
    signs: &str,
) -> anyhow::Result<SigningKey> {
    let (key, expected) = (read_key(file)?, expected.context(NO_MAINTAINER)?);
    ensure!(
        expected == PublicKey::from(&key),
        "that is not the key of the maintainer for {signs}, {expected}"
    );
    Ok(key)
}

/// The key in `file`, which is made now unless it exists.
pub fn make_key(file: &Path) -> anyhow::Result<SigningKey> {
    if !file.try_exists()? {
        write_key(file, &generate_key()?)?;
    }
    Ok(read_key(file)?)
}
