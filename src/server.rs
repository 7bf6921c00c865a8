//! What `kestrel provider` and `kestrel monitor` share: a key in the data folder, and saved settings.

use std::net::Ipv4Addr;

use anyhow::Context as _;
use kestrel_network::{PublicKey, SigningKey, generate_key, read_key, write_key};
use kestrel_node::DEFAULT_PORT;
use kestrel_node::folder::LockedFolder;
use serde::Serialize;

use crate::cli::{Context, ProviderSettings, Settings};

/// Just under a 100 Mbit/s uplink.
const UPLOAD_MBIT: f64 = 95.0;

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

#[derive(Serialize)]
struct Identity {
    key: PublicKey,
    new_key: bool,
    key_file: String,
    settings_file: String,
}

/// A kind of host that the roster lists, by the name of its command.
#[derive(Clone, Copy)]
pub struct Server(pub &'static str);

impl Server {
    /// The kind of server whose key is in a data folder, unless that also holds a wallet.
    pub fn of_folder(folder: &std::path::Path) -> Option<Self> {
        let mut files = folder.read_dir().ok()?.flatten();
        if files.any(|file| file.file_name().to_string_lossy().starts_with("wallet-")) {
            return None;
        }
        [Self("provider"), Self("monitor")]
            .into_iter()
            .find(|it| folder.join(it.key_file()).exists())
    }

    fn key_file(self) -> String {
        format!("{}.key", self.0)
    }

    /// Running it again keeps the key, and changes only the settings that are given.
    pub fn init(
        self,
        mut settings: Settings,
        context: &Context,
        next_step: fn(PublicKey) -> String,
    ) -> anyhow::Result<()> {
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
            crate::provider::rpc(&settings.provider)?;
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

        let key_file = folder.join(self.key_file());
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
                "{} the key in {}. Keep a copy of that file.\nThe settings are in {}.\n\n{}",
                if new_key { "Made" } else { "Kept" },
                it.key_file,
                it.settings_file,
                next_step(key),
            )
        })
    }

    /// As [`crate::node::prepare`], with a server's defaults.
    pub fn prepare(settings: Settings, context: &Context) -> anyhow::Result<Settings> {
        let mut settings = crate::node::prepare(settings, context)?;
        settings.listen.get_or_insert((Ipv4Addr::UNSPECIFIED, DEFAULT_PORT).into());
        settings.upload_mbit.get_or_insert(UPLOAD_MBIT);
        Ok(settings)
    }

    pub fn key(self, context: &Context) -> anyhow::Result<SigningKey> {
        let folder = context.folder()?;
        self.stored_key(context)?.with_context(|| {
            format!(
                "{} has no {}; run `kestrel {} init`",
                folder.display(),
                self.key_file(),
                self.0
            )
        })
    }

    /// The key, if the data folder is that of such a server.
    pub fn stored_key(self, context: &Context) -> anyhow::Result<Option<SigningKey>> {
        match read_key(&context.folder()?.join(self.key_file())) {
            Err(error) if error.is_missing() => Ok(None),
            key => Ok(Some(key?)),
        }
    }
}
