//! `kestrel network new`: writes the network file of a mined genesis.

use anyhow::{Context as _, bail, ensure};
use kestrel_chain::BlockId;
use kestrel_network::{Monitor, Network, Notice, Provider, Roster, write_public};
use serde::Serialize;

use super::Common;
use super::base::{BaseChain, Progress, checkpoint, progress};
use crate::cli::Context;
use crate::keys::Holders;
use crate::roster::listed_host;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the network file for the token that `token issue` made
    New(Args),
}

#[derive(clap::Args)]
pub struct Args {
    /// The network's name, for people
    #[arg(long)]
    name: String,
    /// A provider, with the key that `provider init` printed and up to 4 addresses. Repeat it for each
    #[arg(long, required = true, value_name = "NAME,KEY,HOST:PORT", value_parser = listed_host)]
    provider: Vec<Provider>,
    /// A monitor, with the key that `monitor init` printed. Repeat it for two or three
    #[arg(long, value_name = "NAME,KEY,HOST:PORT", value_parser = listed_host)]
    monitor: Vec<Monitor>,
    /// Let nodes dial loopback and private addresses that they hear of. For test networks
    #[arg(long)]
    private_addresses: bool,
    /// Blocks needed on top of the genesis. A network does not survive the loss of that block
    #[arg(long, value_name = "N", default_value_t = 100)]
    min_depth: u32,
    #[command(flatten)]
    holders: Holders,
    #[command(flatten)]
    common: Common,
}

#[derive(Serialize)]
struct Made {
    id: String,
    genesis: BlockId,
    network_file: String,
    maintainer_key_file: String,
}

pub fn run(Command::New(args): Command, context: &Context) -> anyhow::Result<()> {
    let roster = Roster { monitors: args.monitor, ..Roster::new(1, args.provider) };
    roster.validate()?;
    let (folder, base) = args.common.open()?;
    let terms = folder.terms()?.with_context(|| {
        format!(
            "{} holds no issue; run `kestrel token issue` first, or name its --folder",
            folder.0.display()
        )
    })?;
    let chain = BaseChain::named(&terms.chain)?;
    let tip = chain.verify(&terms.params, &base)?;
    let Progress::Mined(genesis) = progress(&base, &terms, tip)? else {
        bail!("the genesis is not mined yet; `kestrel token issue` says what comes next");
    };
    let (block, depth) = (genesis.block, tip - genesis.block.height);
    ensure!(
        depth >= args.min_depth,
        "the genesis has {depth} blocks on top and needs {}; wait for more",
        args.min_depth
    );
    let network = Network {
        name: args.name,
        mark: terms.mark,
        coin_prefix: chain.coin_prefix.into(),
        private_addresses: args.private_addresses,
        maintainer: None,
        keys: Some(args.holders.keys(&folder.network_file(), &roster)?),
        revoked: Vec::new(),
        signatures: Vec::new(),
        release: None,
        roster,
        checkpoint: checkpoint(&base, &terms.params, block.height)?,
        chain: terms.params,
        genesis,
    };
    network.validate()?;
    write_public(&folder.network_file(), &network.to_toml(), false)?;

    let made = Made {
        id: hex::encode(network.id()),
        genesis: block,
        network_file: folder.network_file().display().to_string(),
        maintainer_key_file: folder.key_file().display().to_string(),
    };
    context.show(&made, |made| {
        format!(
            "Wrote {}, for network {}.\nGive that file to providers and traders.\n\
             Keep {} and release.key secret: they sign rosters and releases.{}",
            made.network_file,
            made.id,
            made.maintainer_key_file,
            args.holders.advice()
        )
    })
}
