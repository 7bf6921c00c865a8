//! `kestrel roster`: how the maintainer changes the providers and the monitors without a release.

pub mod signing;

use std::path::PathBuf;

use anyhow::{Context as _, bail, ensure};
use kestrel_network::{Monitor, Network, Provider, Roster, RosterFile};
use kestrel_node::api::{ProvidersReply, PublishedRoster};
use kestrel_protocol::limits::MAX_POLL_WINDOW_S;

use crate::cli::{ApiError, Context, parse};
use crate::maintainer::{Files, Roots};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Drop a provider or a monitor from the network file, and sign and publish the new roster
    Drop {
        /// Its name or its key
        host: String,
        #[command(flatten)]
        signers: Signers,
    },
    /// Add a monitor to the network file, and sign and publish the new roster
    AddMonitor {
        /// With the key that `monitor init` printed, and up to 4 addresses
        #[arg(value_name = "NAME,KEY,HOST:PORT", value_parser = |text: &str| listed_host(text).map(Box::new))]
        monitor: Box<Monitor>,
        #[command(flatten)]
        signers: Signers,
    },
    /// Spread the nodes' polls in an outage over at least this time, and sign and publish the new roster
    PollWindow {
        /// One second for each 14,500 nodes, if there are over 200,000. While half of the providers are down, a block waits up to this much longer
        #[arg(value_parser = clap::value_parser!(u8).range(..=i64::from(MAX_POLL_WINDOW_S)))]
        seconds: u8,
        #[command(flatten)]
        signers: Signers,
    },
    /// Sign the roster in a network file. This needs no node, so the key can stay offline
    Sign {
        /// The network file, with its roster edited and the roster's number raised
        #[arg(long, value_name = "FILE")]
        network: PathBuf,
        /// The roster key's file
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// Where to write the signed roster
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// Prepare the roster for `roster approve`, even if the roster key could sign it alone
        #[arg(long)]
        for_approval: bool,
        #[command(flatten)]
        roots: Roots,
    },
    /// Add a root key's approval to a signed roster, and show what it changes. This needs no node
    Approve {
        #[arg(value_parser = parse::path())]
        file: PathBuf,
        /// Your own copy of the network file, with which the roster is compared
        #[arg(long, value_name = "FILE", default_value = "launch/network.toml")]
        #[arg(value_parser = parse::path())]
        network: PathBuf,
        /// Your root key's file
        #[arg(long, value_name = "FILE", value_parser = parse::path())]
        root_key: PathBuf,
    },
    /// Give a signed roster to the running node, which spreads it
    Publish { file: PathBuf },
}

#[derive(clap::Args)]
pub struct Signers {
    #[command(flatten)]
    files: Files,
    #[command(flatten)]
    roots: Roots,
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
        Command::Drop { host, signers } => change(signers, context, |roster| {
            let is_meant = |it: &&Provider| it.name == host.trim() || host.parse() == Ok(it.key);
            let key = roster.hosts().find(is_meant).map(|it| it.key).with_context(|| {
                let names = Vec::from_iter(roster.hosts().map(|it| it.name.as_str())).join(", ");
                format!("the roster has no {host:?}; it lists {names}")
            })?;
            roster.providers.retain(|it| it.key != key);
            roster.monitors.retain(|it| it.key != key);
            Ok(())
        }),
        Command::AddMonitor { monitor, signers } => change(signers, context, |roster| {
            roster.monitors.push(*monitor);
            Ok(())
        }),
        Command::PollWindow { seconds, signers } => change(signers, context, |roster| {
            roster.poll_window = seconds;
            Ok(())
        }),
        Command::Sign { network: file, key, out, for_approval, roots } => {
            let mut network = Network::read(&file)?;
            let earlier = RosterFile::read(&out).ok();
            let signed = signing::sign_again(&mut network, &key, &roots, earlier, for_approval)?;
            signing::save(&signed, &out)?;
            if signed.approved.is_some() {
                network.write(&file)?;
            }
            context.show(&signed.notice, |roster| {
                let (number, count) = (roster.number, roster.providers.len());
                let next = signing::next_step(&signed, &network, &out);
                format!("Signed roster {number}, of {count} providers. {next}")
            })
        }
        Command::Approve { file, network, root_key } => {
            let (mut signed, network) = (RosterFile::read(&file)?, Network::read(&network)?);
            let approved = signing::approve(&mut signed, &network, &root_key)?;
            signed.write(&file)?;
            context.show(&signed, |_| {
                let next = signing::next_step(&signed, &network, &file);
                format!("{approved}\nYou have approved this. If it is not what you were told, delete the file.\n{next}")
            })
        }
        Command::Publish { file } => {
            show(&context.client()?.post("/v1/roster", &RosterFile::read(&file)?)?, context)
        }
    }
}

/// The file changes only once the node has taken the roster, so a command that fails can be repeated.
fn change(
    Signers { files, roots }: Signers,
    context: &Context,
    edit: impl FnOnce(&mut Roster) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut network = Network::read(&files.network)?;
    edit(&mut network.roster)?;
    network.roster.number =
        network.roster.number.checked_add(1).context("the roster's number can't be raised")?;
    network.validate()?;
    let allowed = network.delegation().map(|it| it.allows(&network.roster));
    let signed = signing::sign(&mut network, &files.roster_key(), &roots, false)?;
    if let Some(Err(need)) = allowed
        && signing::missing_approvals(&signed, &network) > 0
    {
        bail!(
            "{need}; name two with --root-key, or edit the roster and use `roster sign` and `roster approve`"
        );
    }
    let client = context.client()?;
    let newest = client.get::<ProvidersReply>("/v1/providers", &[])?.roster;
    ensure!(
        newest <= network.roster.number,
        "{} is older than roster {newest}, which the node has; name the newest file with --network, or see `kestrel keys replace` if you never signed that roster",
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
