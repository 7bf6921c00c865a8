//! `kestrel roster`: how the maintainer changes the providers and the monitors without a release.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, bail, ensure};
use kestrel_network::{Monitor, Network, Provider, Roster, Signed};
use kestrel_node::api::{ProvidersReply, PublishedRoster};
use kestrel_protocol::limits::{MAX_POLL_WINDOW_S, MONITORS_NEEDED};

use crate::cli::{ApiError, Context};
use crate::maintainer::{Files, signing_key};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Drop a provider or a monitor from the network file, and sign and publish the new roster
    Drop {
        /// Its name or its key
        host: String,
        #[command(flatten)]
        files: Files,
    },
    /// Add a monitor to the network file, and sign and publish the new roster
    AddMonitor {
        /// With the key that `monitor init` printed, and up to 4 addresses
        #[arg(value_name = "NAME,KEY,HOST:PORT", value_parser = |text: &str| listed_host(text).map(Box::new))]
        monitor: Box<Monitor>,
        #[command(flatten)]
        files: Files,
    },
    /// Spread the nodes' polls in an outage over this time, and sign and publish the new roster
    PollWindow {
        /// One second for each 14,500 nodes. While half of the providers are down, a block waits up to this much longer
        #[arg(value_parser = clap::value_parser!(u8).range(..=i64::from(MAX_POLL_WINDOW_S)))]
        seconds: u8,
        #[command(flatten)]
        files: Files,
    },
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

/// Reads a provider or a monitor from the command line.
pub fn listed_host(text: &str) -> anyhow::Result<Provider> {
    let parts: Vec<_> = text.split(',').map(str::trim).collect();
    let [name, key, addresses @ ..] = &parts[..] else { bail!("write it as NAME,KEY,HOST:PORT") };
    let addresses = addresses.iter().map(|address| address.parse()).collect::<Result<_, _>>()?;
    let provider = Provider { name: (*name).into(), key: key.parse()?, addresses };
    Ok(provider.validate().map(|()| provider)?)
}

pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::Drop { host, files } => change(files, context, |roster| {
            let is_meant = |it: &&Provider| it.name == host.trim() || host.parse() == Ok(it.key);
            let key = roster.hosts().find(is_meant).map(|it| it.key).with_context(|| {
                let names = Vec::from_iter(roster.hosts().map(|it| it.name.as_str())).join(", ");
                format!("the roster has no {host:?}; it lists {names}")
            })?;
            roster.providers.retain(|it| it.key != key);
            roster.monitors.retain(|it| it.key != key);
            Ok(())
        }),
        Command::AddMonitor { monitor, files } => change(files, context, |roster| {
            roster.monitors.push(*monitor);
            Ok(())
        }),
        Command::PollWindow { seconds, files } => change(files, context, |roster| {
            roster.poll_window = seconds;
            Ok(())
        }),
        Command::Sign { network, key, out } => {
            let network = Network::read(&network)?;
            let signed = sign(&network, &key)?;
            // A slip of the hand must not replace the key or the network file.
            ensure!(
                !out.try_exists()? || Signed::<Roster>::read(&out).is_ok(),
                "{} exists and is not a signed roster; choose another name",
                out.display()
            );
            signed.write(&out)?;
            context.show(&signed.notice, |roster| {
                let (number, count, out) = (roster.number, roster.providers.len(), out.display());
                format!("Signed roster {number}, of {count} providers. Spread it with `kestrel roster publish {out}`.")
            })
        }
        Command::Publish { file } => {
            show(&context.client()?.post("/v1/roster", &Signed::<Roster>::read(&file)?)?, context)
        }
    }
}

fn sign(network: &Network, key: &Path) -> anyhow::Result<Signed<Roster>> {
    let key = signing_key(network, key)?;
    crate::snapshot::warn_if_unsigned(network);
    if (1..MONITORS_NEEDED).contains(&network.roster.monitors.len()) {
        eprintln!("warning: nodes believe no single monitor; add a second one");
    }
    Ok(Signed::new(network.roster.clone(), &network.id(), &key)?)
}

/// The file changes only once the node has taken the roster, so a command that fails can be repeated.
fn change(
    files: Files,
    context: &Context,
    edit: impl FnOnce(&mut Roster) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut network = Network::read(&files.network)?;
    edit(&mut network.roster)?;
    network.roster.number =
        network.roster.number.checked_add(1).context("the roster's number can't be raised")?;
    network.validate()?;
    let signed = sign(&network, &files.key())?;
    let client = context.client()?;
    let newest = client.get::<ProvidersReply>("/v1/providers", &[])?.roster;
    ensure!(
        newest <= network.roster.number,
        "{} is older than roster {newest}, which the node has; name the newest file with --network",
        files.network.display()
    );
    let reply = client.post("/v1/roster", &signed);
    let is_unsaved = |error: &anyhow::Error| {
        error.downcast_ref::<ApiError>().is_some_and(|it| it.has_code("not_saved"))
    };
    if reply.as_ref().err().is_none_or(is_unsaved) {
        network.write(&files.network).context("the node has passed the new roster to its peers, but the file still has the old one; repeat the command")?;
    }
    show(&reply?, context)
}

fn show(reply: &PublishedRoster, context: &Context) -> anyhow::Result<()> {
    context.show(reply, |it| {
        format!("The node has roster {}, and {} peers to tell.", it.roster, it.peers)
    })
}
