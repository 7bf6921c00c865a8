//! `kestrel provider`: sets up, checks and runs a provider beside a full node.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::{Context as _, bail, ensure};
use kestrel_network::{PublicKey, SigningKey, generate_key, read_key, write_key};
use kestrel_node::folder::{LockedFolder, is_in_use};
use kestrel_node::{DEFAULT_PORT, Hooks, ProverCommand, stored_roster};
use kestrel_provider::{BaseNode, Grade, Login, Rpc};
use kestrel_store::Folder;
use serde::Serialize;

use crate::cli::{Context, ProviderSettings, Settings, table};

const KEY_FILE: &str = "provider.key";
/// Just under a 100 Mbit/s uplink.
const UPLOAD_MBIT: f64 = 95.0;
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
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    provider: ProviderSettings,
    #[command(flatten)]
    settings: Settings,
}

impl From<Args> for Settings {
    fn from(Args { provider, settings }: Args) -> Self {
        Self { provider, ..settings }
    }
}

pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::Init(args) => init(args.into(), context),
        Command::Check(args) => check(args.into(), context),
        Command::Run(args) => start(args.into(), context),
        Command::Attest { file, args } => {
            let base = rpc(&Settings::from(args).complete(context)?.provider).map(BaseNode::new);
            crate::snapshot::attest(&file, &key(context)?, base, context)
        }
        Command::Prove => Ok(kestrel_provider::run_prover()?),
    }
}

#[derive(Serialize)]
struct Identity {
    key: PublicKey,
    new_key: bool,
    key_file: String,
    settings_file: String,
}

/// Running it again keeps the key, and changes only the settings that are given.
fn init(mut settings: Settings, context: &Context) -> anyhow::Result<()> {
    let folder = context.folder()?;
    let lock = LockedFolder::open(&folder)?;
    let settings_file = settings.file(context)?;
    settings.anchor_paths(&std::env::current_dir()?);
    settings.config = settings.config.filter(|path| path.exists());
    let (mut given, mut settings) = (settings.clone(), settings.complete(context)?);
    // A saved snapshot goes with the network file before this one.
    if given.network.is_some() {
        settings.snapshot = given.snapshot.clone();
    }
    if settings.provider.rpc_url.is_some() {
        rpc(&settings.provider)?;
    }
    // The maintainer of a new token collects keys before there is any network file.
    if settings.network.is_some() {
        let config = settings.node_config(context)?;
        lock.adopt(&config.network)?;
        if given.network.is_some() {
            given.snapshot = config.snapshot;
        }
    }
    given.api = context.api;

    let key_file = folder.join(KEY_FILE);
    let new_key = !key_file.try_exists()?;
    if new_key {
        write_key(&key_file, &generate_key()?)?;
    }
    let key = PublicKey::from(&read_key(&key_file)?);
    given.save_in(&settings_file)?;

    let (key_file, settings_file) =
        (key_file.display().to_string(), settings_file.display().to_string());
    context.show(&Identity { key, new_key, key_file, settings_file }, |it| {
        format!(
            "{} the key in {}. Keep a copy of that file.\nThe settings are in {}.\n\n\
             Send the maintainer a name, your HOST:PORT and this public key:\n{key}\n\n\
             Then run `kestrel provider check`.",
            if new_key { "Made" } else { "Kept" },
            it.key_file,
            it.settings_file,
        )
    })
}

fn check(settings: Settings, context: &Context) -> anyhow::Result<()> {
    let settings = settings.complete(context)?;
    let (network, key) = (settings.read_network(context)?, key(context)?);
    let base = BaseNode::new(rpc(&settings.provider)?);
    let roster = stored_roster(&Folder::open(context.folder()?)?, network.clone().into());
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
    let mut settings = crate::node::prepare(settings, context)?;
    settings.listen.get_or_insert((Ipv4Addr::UNSPECIFIED, DEFAULT_PORT).into());
    settings.upload_mbit.get_or_insert(UPLOAD_MBIT);
    settings.history_mb.get_or_insert(HISTORY_MB);
    let (key, rpc, mut config) =
        (key(context)?, rpc(&settings.provider)?, settings.node_config(context)?);
    let memory_bytes = match settings.provider.prover_mb {
        Some(mb) => Some(mb.saturating_mul(1_000_000)).filter(|bytes| *bytes > 0),
        None => kestrel_provider::usual_prover_memory(kestrel_os::machine_memory()),
    };
    if let Some(memory_bytes) = memory_bytes.filter(|_| config.run_proofs) {
        let program = std::env::current_exe().context("cannot find this program's file")?;
        let arguments = vec!["provider".into(), "prove".into()];
        config.prover = Some(ProverCommand { program, arguments, memory_bytes });
    } else if config.run_proofs && settings.provider.prover_mb.is_none() {
        tracing::info!(
            "leaving run proofs to providers with more memory; --prover-mb overrides that"
        );
    }
    crate::node::serve(kestrel_provider::start(config, key, rpc, Hooks::default())?)
}

fn key(context: &Context) -> anyhow::Result<SigningKey> {
    let folder = context.folder()?;
    stored_key(context)?.with_context(|| {
        format!("{} has no {KEY_FILE}; run `kestrel provider init`", folder.display())
    })
}

/// The provider's key, if the data folder is a provider's.
pub fn stored_key(context: &Context) -> anyhow::Result<Option<SigningKey>> {
    match read_key(&context.folder()?.join(KEY_FILE)) {
        Err(error) if error.is_missing() => Ok(None),
        key => Ok(Some(key?)),
    }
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
