//! `kestrel snapshot build|verify`: makes and checks the snapshot that ships with a release.

mod build;
mod verify;

use std::path::PathBuf;

use kestrel_chain::BlockId;
use kestrel_store::Pin;
use serde::Serialize;

use crate::cli::{Context, Settings};
use build::build;
use verify::{reproduce_from_genesis, verify, verify_pinned, verify_undo};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the ledger and the headers at one block, from a node's data folder, and print the pin
    Build {
        /// The file to write. Nodes look for release.snapshot beside the network file. The undo data, for providers, goes in FILE.undo
        #[arg(long, short, value_name = "FILE", default_value = "release.snapshot")]
        out: PathBuf,
        /// The block's height [default: the highest multiple of 100 that is deep enough]
        #[arg(long)]
        height: Option<u32>,
        /// Also put the pin into this network file
        #[arg(long, value_name = "FILE")]
        pin_in: Option<PathBuf>,
    },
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

pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    let (release, reproduced, verdict) = match command {
        Command::Build { out, height, pin_in } => (
            build(&out, height, pin_in.as_deref(), context)?,
            false,
            format!("Wrote {}", out.display()),
        ),
        Command::Verify { file, network, pin, reproduce } => {
            let network = || {
                Settings { network: network.clone(), ..Settings::default() }
                    .complete(context)?
                    .read_network(context)
            };
            let release = match pin {
                Some(pin) => verify(&file, pin, None)?,
                None => verify_pinned(&file, &network()?)?,
            };
            let undo = if verify_undo(&file, &release)? { ", as does its undo data" } else { "" };
            if reproduce {
                reproduce_from_genesis(&release, &network()?, context)?;
            }
            let also =
                if reproduce { ", and a replay from the genesis gives the same bytes" } else { "" };
            (release, reproduce, format!("{} matches its pin{undo}{also}", file.display()))
        }
    };
    let (pin, bytes, block, ledger_hash) =
        (release.pin(), release.bytes(), release.block(), release.ledger_hash());
    let undo_blocks =
        release.undo_steps().last().map_or(0, |it| block.height.saturating_sub(it.block.height));
    context.show(&Facts { pin, bytes, block, ledger_hash, undo_blocks, reproduced }, |_| {
        format!("{verdict}.\npin          {pin}\nbytes        {bytes}\nblock        {block}\nledger hash  {ledger_hash}\nundo blocks  {undo_blocks}")
    })
}
