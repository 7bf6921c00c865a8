//! `kestrel provider`: sets up, checks and runs a provider beside a full node.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context as _, bail, ensure};
use kestrel_chain::BlockId;
use kestrel_index::Root;
use kestrel_node::folder::is_in_use;
use kestrel_node::{Hooks, ProverCommand, stored_roster};
use kestrel_prover::Build;
use kestrel_provider::{BaseNode, Grade, Login, OfflineIndex, Rpc};
use kestrel_store::Folder;
use serde::Serialize;

use crate::cli::{BLOCKS_BAR, Context, ProviderSettings, Settings, progress_bar, table};
use crate::server::{Args, Server};

pub const PROVIDER: Server = Server("provider");
/// About ten weeks of ordinary blocks, for traders who have been away.
const HISTORY_MB: u64 = 10_000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make the provider's key, and save the given options as its settings
    Init(Args),
    /// Say what is wrong with the full node or the key, if anything
    Check(Args),
    /// Run the provider
    Run(Args),
    /// Build a release's snapshot from this provider's own ledger, and sign it for the maintainer
    Attest {
        /// The network file that pins the release
        file: PathBuf,
        #[command(flatten)]
        args: Args,
    },
    /// Build the wallets' index now, as before an upgrade. An earlier release's provider can keep running
    Index(Args),
    /// Make the proofs of one run, for a provider that has started this process
    #[command(hide = true)]
    Prove,
    /// List the builds of the prover that a release ships, with their processor features
    #[command(hide = true)]
    ProverBuilds,
}

pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::Init(args) => PROVIDER.init(args.into(), context, |key| {
            format!(
                "Send the maintainer a name, your HOST:PORT and this public key:\n{key}\n\n\
                 Then run `kestrel provider check`."
            )
        }),
        Command::Check(args) => check(args.into(), context),
        Command::Run(args) => start(args.into(), context),
        Command::Attest { file, args } => {
            let base = rpc(&Settings::from(args).complete(context)?.provider).map(BaseNode::new);
            crate::snapshot::attest(&file, &PROVIDER.key(context)?, base, context)
        }
        Command::Index(args) => index(args.into(), context),
        Command::Prove => Ok(kestrel_prover::run()?),
        Command::ProverBuilds => {
            for build in Build::all() {
                println!("{} {}", build.file_name(), build.features);
            }
            Ok(())
        }
    }
}

fn check(settings: Settings, context: &Context) -> anyhow::Result<()> {
    let settings = settings.complete(context)?;
    let (network, key) = (settings.read_network(context)?, PROVIDER.key(context)?);
    let base = BaseNode::new(rpc(&settings.provider)?);
    let folder = Folder::open(context.folder()?)?;
    let roster = stored_roster(&folder, network.clone().into())?;
    let index = OfflineIndex::open(Arc::new(folder), &network)?;
    let findings = kestrel_provider::check(
        &base,
        &network,
        &roster,
        &(&key).into(),
        &index,
        is_in_use(&context.folder()?),
    );
    context.show(&findings, |findings| {
        table(findings.iter().map(|it| {
            [format!("{:?}", it.grade).to_lowercase(), it.subject.into(), it.message.clone()]
        }))
    })?;
    ensure!(
        findings.iter().all(|finding| finding.grade != Grade::Failed),
        "the provider can't run like this"
    );
    Ok(())
}

#[derive(Serialize)]
struct Indexed {
    first: u32,
    block: BlockId,
    root: String,
}

fn index(settings: Settings, context: &Context) -> anyhow::Result<()> {
    let settings = settings.complete(context)?;
    let (network, base) =
        (settings.read_network(context)?, BaseNode::new(rpc(&settings.provider)?));
    let tip = base.ready(&network)?.tip();
    let index = OfflineIndex::open(Arc::new(Folder::open(context.folder()?)?), &network)?;
    let Root { first, block, hash } = build_index(&index, &base, tip)?;
    context.show(&Indexed { first, block, root: hex::encode(hash) }, |_| {
        format!("The index has the blocks from {first} to {}.", block.height)
    })
}

/// The root at `block`. What is built stays, so the work can be interrupted and begun again.
pub fn build_index(index: &OfflineIndex, base: &BaseNode, block: BlockId) -> anyhow::Result<Root> {
    let blocks_from = |first: u32| u64::from((block.height + 1).saturating_sub(first));
    let bar = progress_bar(blocks_from(index.floor()), BLOCKS_BAR);
    bar.set_message("indexing the full node's blocks");
    let root = index.build(base, block, |first| bar.set_position(blocks_from(first)));
    root.context("cannot build the wallets' index")
}

fn start(settings: Settings, context: &Context) -> anyhow::Result<()> {
    let mut settings = Server::prepare(settings, context)?;
    settings.history_mb.get_or_insert(HISTORY_MB);
    let (key, rpc, mut config) =
        (PROVIDER.key(context)?, rpc(&settings.provider)?, settings.node_config(context)?);
    let memory_bytes = match settings.provider.prover_mb {
        Some(mb) => Some(mb.saturating_mul(1_000_000)).filter(|bytes| *bytes > 0),
        None => kestrel_provider::usual_prover_memory(kestrel_os::machine_memory()),
    };
    if let Some(memory_bytes) = memory_bytes.filter(|_| config.run_proofs) {
        let program = std::env::current_exe().context("cannot find this program's file")?;
        let (program, arguments) = match Build::quickest_beside(&program) {
            Some(quicker) => (quicker, Vec::new()),
            None => (program, vec!["provider".into(), "prove".into()]),
        };
        tracing::info!(program = %program.display(), "making run proofs");
        config.prover = Some(ProverCommand { program, arguments, memory_bytes });
    } else if config.run_proofs && settings.provider.prover_mb.is_none() {
        tracing::info!(
            "leaving run proofs to providers with more memory; --prover-mb overrides that"
        );
    }
    crate::node::serve(kestrel_provider::start(config, key, rpc, Hooks::default())?)
}

pub fn rpc(settings: &ProviderSettings) -> anyhow::Result<Rpc> {
    let url = settings
        .rpc_url
        .as_ref()
        .context("name the full node with --rpc-url, such as http://127.0.0.1:8332")?;
    let login = match (
        settings.rpc_cookie.clone(),
        settings.rpc_user.clone(),
        settings.rpc_password.clone(),
    ) {
        (Some(cookie), None, None) => Login::Cookie(cookie),
        (None, Some(user), Some(password)) => Login::Password { user, password },
        _ => bail!(
            "log in to the full node with either --rpc-cookie, or both --rpc-user and --rpc-password"
        ),
    };
    Ok(Rpc::new(url, login)?)
}
