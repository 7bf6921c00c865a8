//! `kestrel snapshot build|gather|verify|revoke`: the snapshot that ships with a release, and its signatures.

mod attest;
mod build;
mod gather;
mod index_pin;
mod objections;
mod pins;
mod verify;
mod workshop;

use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use kestrel_chain::BlockId;
use kestrel_network::{Network, Revoked};
use kestrel_store::{Pin, Release};
use serde::Serialize;

use crate::cli::{Context, ProviderSettings, Settings};
pub use attest::attest;
use verify::{reproduce_from_genesis, verify, verify_pinned, verify_undo};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the ledger and the headers at one block, from a node's data folder, and print the pin
    Build(build::Args),
    /// Put the providers' signatures into the network file, and name whoever is missing or differs
    Gather(gather::Args),
    /// Check every byte of a snapshot against its pin, and of the undo data if that is beside it
    Verify {
        file: PathBuf,
        /// The network file [default: the data folder's]
        #[arg(long, env = "KESTREL_NETWORK", value_name = "FILE")]
        network: Option<PathBuf>,
        /// The pin to expect [default: the network file's]
        #[arg(long, value_name = "HEX")]
        pin: Option<Pin>,
        /// Also replay every block from the genesis, and require the same bytes. It can be interrupted and run again
        #[arg(long)]
        reproduce: bool,
    },
    /// Withdraw a release, so that nodes rebuild any ledger that descends from it
    Revoke {
        /// The network file to change
        #[arg(long, value_name = "FILE")]
        network: PathBuf,
        /// The release's pin [default: the network file's]
        #[arg(long, value_name = "HEX")]
        pin: Option<Pin>,
        /// Take a pin that FILE.pins, beside the network file, does not list. Check it letter by letter first
        #[arg(long, requires = "pin")]
        unlisted: bool,
    },
}

#[derive(Serialize)]
struct Facts {
    pin: Pin,
    bytes: u64,
    block: BlockId,
    ledger_hash: kestrel_ledger::LedgerHash,
    /// How deep a reorganisation below the snapshot its undo data reaches.
    undo_blocks: u32,
    reproduced: bool,
}

#[derive(Serialize)]
struct Revocation {
    revoked: Pin,
    still_pinned: Option<Pin>,
}

pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::Build(args) => {
            let (release, network) = build::build(&args, context)?;
            show(&release, false, &format!("Wrote {}", args.out.display()), context)?;
            network.iter().for_each(warn_if_unsigned);
            Ok(())
        }
        Command::Gather(args) => gather::gather(args, context),
        Command::Verify { file, network, pin, reproduce } => {
            let settings = || {
                let provider = ProviderSettings::from_environment()?;
                Settings { network: network.clone(), provider, ..Settings::from_environment()? }
                    .complete(context)
            };
            let network = || settings()?.read_network(context);
            let release = match pin {
                Some(pin) => verify(&file, pin, None)?,
                None => verify_pinned(&file, &network().inspect(warn_if_unsigned)?)?,
            };
            let undo = if verify_undo(&file, &release)? { ", as does its undo data" } else { "" };
            if reproduce {
                reproduce_from_genesis(&release, &network()?, settings()?, context)?;
                index_pin::reproduce(&network()?, &settings()?, context)?;
            }
            let also =
                if reproduce { ", and a replay from the genesis gives the same bytes" } else { "" };
            let verdict = format!("{} matches its pin{undo}{also}", file.display());
            show(&release, reproduce, &verdict, context)
        }
        Command::Revoke { network, pin, unlisted } => revoke(&network, pin, unlisted, context),
    }
}

fn revoke(path: &Path, pin: Option<Pin>, unlisted: bool, context: &Context) -> anyhow::Result<()> {
    let mut network = Network::read(path)?;
    let pinned = network.release.map(|release| Pin(release.hash));
    let pin = pin.or(pinned).context("the network file pins no snapshot; give a pin with --pin")?;
    let still_pinned = pinned.filter(|pinned| *pinned != pin);
    match pins::PinLog::read(&network, path)?.nearest(pin) {
        Some(listed) => {
            ensure!(listed == pin, "nothing was revoked: that pin is a mistyped copy of {listed}")
        }
        None => ensure!(
            unlisted,
            "nothing was revoked: this network file is not known to have had that pin. Copy it from the network file that shipped with the release, and add --unlisted"
        ),
    }
    network.revoke(pin.0);
    network.write(path)?;
    context.show(&Revocation { revoked: pin, still_pinned }, |_| {
        let rest = still_pinned.map(|pinned| format!("\nThe network file still pins {pinned}."));
        let rest = rest.unwrap_or_default();
        format!("Revoked {pin}. Revoke each later release that may descend from it too.{rest}")
    })
}

fn show(
    release: &Release,
    reproduced: bool,
    verdict: &str,
    context: &Context,
) -> anyhow::Result<()> {
    let (pin, bytes, block, ledger_hash) =
        (release.pin(), release.bytes(), release.block(), release.ledger_hash());
    let undo_blocks =
        release.undo_steps().last().map_or(0, |it| block.height.saturating_sub(it.block.height));
    context.show(&Facts { pin, bytes, block, ledger_hash, undo_blocks, reproduced }, |_| {
        format!("{verdict}.\npin          {pin}\nbytes        {bytes}\nblock        {block}\nledger hash  {ledger_hash}\nundo blocks  {undo_blocks}")
    })
}

/// The release that the network file at `path` offers for signing.
fn pinned(network: &Network, path: &Path) -> anyhow::Result<kestrel_network::Release> {
    let path = path.display();
    let release = network.release.with_context(|| {
        format!("{path} pins no snapshot; the maintainer pins one with `kestrel snapshot build --pin-in`")
    })?;
    ensure!(!network.revoked.contains(&Revoked(release.hash)), "{path} revokes its own release");
    Ok(release)
}

pub fn warn_if_unsigned(network: &Network) {
    let names = Vec::from_iter(network.yet_to_sign().iter().map(|it| it.name.as_str())).join(", ");
    if !names.is_empty() {
        eprintln!(
            "warning: no node will use the release in this network file until it is signed by {names}. Each runs `kestrel provider attest FILE`, and the maintainer `kestrel snapshot gather`."
        );
    }
}
