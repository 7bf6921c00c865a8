//! `kestrel release`: the maintainer signs and announces a release, and anyone checks a download.

mod sign;
mod verify;

use std::path::PathBuf;

use anyhow::Context as _;
use kestrel_network::{Announcement, Network, Signed, allowed_signer, program_version};
use kestrel_node::api::PublishedNotice;
use kestrel_node::stored_book;
use serde_json::json;

use crate::cli::{Context, parse};
use crate::maintainer::NO_MAINTAINER;
use crate::shipped;

const NOTICE_FILE: &str = "notice.toml";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Check that a download is the maintainer's, and is no step back. This installs nothing
    Verify(verify::Args),
    /// Print the number of the release that you have: the program's version, and its snapshot's height
    Version(Trusted),
    /// Print the key that signs releases, in the form that `ssh-keygen` takes
    Key(Trusted),
    /// Sign a folder of packages, and a notice of the release. This needs no node, so the key can stay offline
    Sign(sign::Args),
    /// Give the signed notice to the running node, which spreads it
    Publish {
        /// The signed folder, or its notice.toml
        #[arg(value_parser = parse::path())]
        notice: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Trusted {
    /// A network file that you trust, and never one from the download [default: the data folder's, or the one beside this program]
    #[arg(long, value_name = "FILE", value_parser = parse::path())]
    network: Option<PathBuf>,
}

impl Trusted {
    fn read(self, context: &Context) -> anyhow::Result<Network> {
        shipped::trusted_network(self.network, context)
    }
}

pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::Verify(args) => verify::run(args, context),
        Command::Sign(args) => sign::run(args, context),
        Command::Version(trusted) => {
            let version = trusted.read(context)?.release_version(program_version());
            context.show(&json!({ "version": version }), |_| version.to_string())
        }
        Command::Key(trusted) => {
            let book = stored_book(&context.folder()?, trusted.read(context)?.into())?;
            let line = allowed_signer(&book.release_key().context(NO_MAINTAINER)?);
            context.show(&json!({ "allowed_signer": line }), |_| line.clone())
        }
        Command::Publish { notice } => {
            let file = if notice.is_dir() { notice.join(NOTICE_FILE) } else { notice };
            let signed = Signed::<Announcement>::read(&file)?;
            let reply = context.client()?.post("/v1/notice", &signed)?;
            context.show(&reply, |PublishedNotice { version, peers }| {
                format!("The node has the notice of release {version}, and {peers} peers to tell.")
            })
        }
    }
}
