//! `kestrel roster`: how the maintainer adds, removes and replaces providers without a release.

use std::path::PathBuf;

use anyhow::{Context as _, ensure};
use kestrel_network::{Network, PublicKey, Roster, Signed, read_key};
use kestrel_node::api::PublishedRoster;

use crate::cli::Context;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Sign the roster in a network file. This needs no node, so the key can stay offline
    Sign {
        /// The network file, with its roster edited and the roster's number raised
        #[arg(long, value_name = "FILE")]
        network: PathBuf,
        /// The maintainer's key file
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// Where to write the signed roster
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Give a signed roster to the running node, which spreads it
    Publish { file: PathBuf },
}

pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::Sign { network, key, out } => {
            let (network, key) = (Network::read(&network)?, read_key(&key)?);
            let maintainer = network
                .maintainer
                .context("this network has no maintainer, so its roster is fixed")?;
            ensure!(
                maintainer == PublicKey::from(&key),
                "that is not the key of the maintainer, {maintainer}"
            );
            // A slip of the hand must not replace the key or the network file.
            ensure!(
                !out.try_exists()? || Signed::<Roster>::read(&out).is_ok(),
                "{} exists and is not a signed roster; choose another name",
                out.display()
            );
            let signed = Signed::new(network.roster.clone(), &network.id(), &key)?;
            signed.write(&out)?;
            crate::snapshot::warn_if_unsigned(&network);
            context.show(&signed.notice, |roster| {
                let (number, count, out) = (roster.number, roster.providers.len(), out.display());
                format!("Signed roster {number}, of {count} providers. Spread it with `kestrel roster publish {out}`.")
            })
        }
        Command::Publish { file } => {
            let signed = Signed::<Roster>::read(&file)?;
            let reply: PublishedRoster = context.client()?.post("/v1/roster", &signed)?;
            context.show(&reply, |it| {
                format!("The node has roster {}, and {} peers to tell.", it.roster, it.peers)
            })
        }
    }
}
