//! The maintainer's key, for the commands that sign with it.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use kestrel_network::{Network, PublicKey, SigningKey, read_key};

use crate::cli::parse;

#[derive(clap::Args)]
pub struct Files {
    /// The maintainer's network file
    #[arg(long, value_name = "FILE", default_value = "launch/network.toml")]
    #[arg(value_parser = parse::path())]
    pub network: PathBuf,
    /// The maintainer's key file [default: maintainer.key beside the network file]
    #[arg(long, value_name = "FILE", value_parser = parse::path())]
    key: Option<PathBuf>,
}

impl Files {
    pub fn key(&self) -> PathBuf {
        self.key.clone().unwrap_or_else(|| self.network.with_file_name("maintainer.key"))
    }
}

pub fn public_key(network: &Network) -> anyhow::Result<PublicKey> {
    (network.maintainer).context(
        "this network has no maintainer, so its roster is fixed and nobody signs its downloads",
    )
}

pub fn signing_key(network: &Network, file: &Path) -> anyhow::Result<SigningKey> {
    let (key, maintainer) = (read_key(file)?, public_key(network)?);
    ensure!(
        maintainer == PublicKey::from(&key),
        "that is not the key of the maintainer, {maintainer}"
    );
    Ok(key)
}
