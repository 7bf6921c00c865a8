//! `kestrel provider`: sets up, checks and runs a provider beside a full node.

use std::path::PathBuf;

use anyhow::{Context as _, bail, ensure};
use kestrel_node::folder::is_in_use;
use kestrel_node::{Hooks, ProverCommand, stored_roster};
use kestrel_prover::Build;
use kestrel_provider::{BaseNode, Grade, Login, Rpc};
use kestrel_store::Folder;

use crate::cli::{Context, ProviderSettings, Settings, table};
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
    let roster = stored_roster(&Folder::open(context.folder()?)?, network.clone().into())?;
    let findings = kestrel_provider::check(
        &base,
        &network,
        &roster,
        &(&key).into(),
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
