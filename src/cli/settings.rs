//! The settings of `node`, `provider` and `monitor`. A flag beats the environment, which beats the settings file.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, ensure};
use clap::builder::BoolishValueParser;
use clap::{Args, FromArgMatches};
use kestrel_network::{Endpoint, Network, check_addresses, read_toml, write_private};
use kestrel_node::api::TlsApi;
use kestrel_node::folder::NETWORK_FILE;
use kestrel_node::folder::SETTINGS_FILE;
use kestrel_node::{Config, Hooks, Proxy};
use kestrel_store::Pin;
use serde::{Deserialize, Serialize};
use toml_edit::{DocumentMut, Item, TableLike};

use super::log::{self, LogFormat};
use super::{Context, parse};

/// Notepad adds this ending, and Windows hides it. To pass over the file would be to start without its proxy.
const SETTINGS_TEXT_FILE: &str = "kestrel.toml.txt";
/// Looked for beside the network file.
const SNAPSHOT_FILE: &str = "release.snapshot";
const USUAL_API: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 7412);
const UPLOAD_MBIT: std::ops::RangeInclusive<f64> = 0.1..=100_000.0;
const MOST_PEERS: usize = 100_000;
const MOST_THREADS: usize = 256;

/// Declares each setting once, as a flag, a variable and a key of the file.
macro_rules! settings {
    ($(#[$meta:meta])* $name:ident { $($(#[$field_meta:meta])* $field:ident: $type:ty,)* } $($extra:tt)*) => {
        $(#[$meta])*
        #[derive(clap::Args, Clone, Default, Serialize, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct $name {
            $($(#[$field_meta])* pub $field: Option<$type>,)*
            $($extra)*
        }

        impl $name {
            fn fill_from(&mut self, file: &Self) {
                $(self.$field = self.$field.take().or_else(|| file.$field.clone());)*
            }
        }
    };
}

settings! {
    Settings {
        /// The settings file [default: kestrel.toml in the data folder]
        #[arg(long, env = "KESTREL_CONFIG", value_name = "FILE", value_parser = parse::path())]
        #[serde(skip)]
        config: PathBuf,
        /// The network file. The data folder keeps a copy, so later starts need none [default for a lite node: network.toml beside this program]
        #[arg(long, env = "KESTREL_NETWORK", value_name = "FILE", value_parser = parse::path())]
        network: PathBuf,
        /// The release snapshot [default: release.snapshot beside the network file]
        #[arg(long, env = "KESTREL_SNAPSHOT", value_name = "FILE", value_parser = parse::path())]
        snapshot: PathBuf,
        /// Reproduce the release snapshot from the genesis, in the background. It downloads the whole history
        #[arg(long, env = "KESTREL_VERIFY_RELEASE", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
        #[arg(value_parser = BoolishValueParser::new())]
        verify_release: bool,
        /// In the file only; the flag is the global --api
        #[arg(skip)]
        api: SocketAddr,
        /// Also serve the page and the API here, over TLS, to paired phones and scoped tokens [default: off]
        #[arg(long, env = "KESTREL_TLS_API", value_name = "IP:PORT", value_parser = parse::socket_address)]
        tls_api: SocketAddr,
        /// The names and IP addresses by which devices call that. Pairing links have the first [default: the IP address of --tls-api]
        #[arg(long, env = "KESTREL_TLS_HOSTS", value_name = "HOST", value_delimiter = ',')]
        tls_hosts: Vec<String>,
        /// Your own certificate chain for those names, in PEM form [default: a self-signed one]
        #[arg(long, env = "KESTREL_TLS_CERT", value_name = "FILE", value_parser = parse::path())]
        tls_cert: PathBuf,
        /// That certificate's private key, in PEM form
        #[arg(long, env = "KESTREL_TLS_KEY", value_name = "FILE", value_parser = parse::path())]
        tls_key: PathBuf,
        /// Relay blocks to other nodes, and ask the router for a port. A provider always relays [default: true]
        #[arg(long, env = "KESTREL_RELAY", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
        #[arg(value_parser = BoolishValueParser::new())]
        relay: bool,
        /// For a line that is paid for by the byte: relay nothing, and take the least. It overrides --relay
        #[arg(long, env = "KESTREL_METERED", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
        #[arg(value_parser = BoolishValueParser::new())]
        metered: bool,
        /// Accept other nodes here [default: port 7413, or any if that is taken; 0.0.0.0:7411 for a provider]
        #[arg(long, env = "KESTREL_LISTEN", value_name = "IP:PORT", value_parser = parse::socket_address)]
        listen: SocketAddr,
        /// The port that your router forwards to --listen, if it is another one
        #[arg(long, env = "KESTREL_PUBLIC_PORT", value_name = "PORT")]
        public_port: u16,
        /// Make every connection through this SOCKS5 proxy, such as Tor's 127.0.0.1:9050, and accept none
        #[arg(long, env = "KESTREL_PROXY", value_name = "IP:PORT")]
        proxy: String,
        /// Cap on upload, in Mbit/s [default: what the node measures; 95 for a provider]
        #[arg(long, env = "KESTREL_UPLOAD_MBIT", value_name = "N")]
        upload_mbit: f64,
        /// Cap on admitted inbound peers, other than providers [default: what the upload cap can feed; 16 for a provider]
        #[arg(long, env = "KESTREL_MAX_PEERS", value_name = "N")]
        max_peers: usize,
        /// Disk space for recent blocks, in MB [default: 2000; 10000 for a provider]
        #[arg(long, env = "KESTREL_HISTORY_MB", value_name = "N")]
        history_mb: u64,
        /// Keep every block from the genesis on, and serve it. A lite node replays the chain for those that it lacks
        #[arg(long, env = "KESTREL_ARCHIVE", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
        #[arg(value_parser = BoolishValueParser::new())]
        archive: bool,
        /// Catch up on a third of the bytes, with run proofs in place of other transactions' ids [default: true]
        #[arg(long, env = "KESTREL_RUN_PROOFS", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
        #[arg(value_parser = BoolishValueParser::new())]
        run_proofs: bool,
        /// Take two monitors' word on how long a provider has been down, in place of waiting for it [default: true]
        #[arg(long, env = "KESTREL_MONITORS", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
        #[arg(value_parser = BoolishValueParser::new())]
        monitors: bool,
        /// A program to run at each fill and deposit. It gets a sentence as its argument, and JSON on standard input
        #[arg(long, env = "KESTREL_ON_EVENT", value_name = "PROGRAM", value_parser = parse::path())]
        on_event: PathBuf,
        /// Threads that check large blocks [default: the cores, up to 8]
        #[arg(long, env = "KESTREL_THREADS", value_name = "N")]
        threads: usize,
        /// What to log: error, warn, info or debug [default: info]
        #[arg(long, env = "KESTREL_LOG", value_name = "LEVEL")]
        log: String,
        /// How to log; json gives one object a line [default: text]
        #[arg(long, env = "KESTREL_LOG_FORMAT", value_name = "FORMAT", ignore_case = true)]
        log_format: LogFormat,
    }
    #[arg(skip)]
    pub provider: ProviderSettings,
}

settings! {
    ProviderSettings {
        /// The full node's JSON-RPC address, such as http://127.0.0.1:8332
        #[arg(long, env = "KESTREL_RPC_URL", value_name = "URL")]
        rpc_url: String,
        /// The full node's cookie file, such as ~/.bitcoin/.cookie
        #[arg(long, env = "KESTREL_RPC_COOKIE", value_name = "FILE", value_parser = parse::path())]
        rpc_cookie: PathBuf,
        /// The RPC user, in place of a cookie
        #[arg(long, env = "KESTREL_RPC_USER", value_name = "NAME")]
        rpc_user: String,
        /// Its password. Other users can see a flag, so prefer the variable or the settings file
        #[arg(long, env = "KESTREL_RPC_PASSWORD", value_name = "TEXT", hide_env_values = true)]
        rpc_password: String,
        /// Where nodes reach this provider, if not at the roster's address. Repeat it for up to 4
        #[arg(long, env = "KESTREL_ADDRESS", value_name = "HOST:PORT", value_delimiter = ',')]
        address: Vec<Endpoint>,
        /// The most memory for making run proofs, in MB; 0 makes none [default: what a proof needs, if the machine has three times that]
        #[arg(long, env = "KESTREL_PROVER_MB", value_name = "N")]
        prover_mb: u64,
    }
}

impl ProviderSettings {
    /// For a command that has no flags for them.
    pub fn from_environment() -> anyhow::Result<Self> {
        from_environment()
    }

    /// The keys of the way to log in that these settings replace.
    fn other_login(&self) -> &'static [&'static str] {
        match (&self.rpc_cookie, &self.rpc_user) {
            (Some(_), _) => &["rpc_user", "rpc_password"],
            (None, Some(_)) => &["rpc_cookie"],
            (None, None) => &[],
        }
    }
}

/// Keeps the comments around each value that it replaces.
fn set_values(file: &mut dyn TableLike, given: &toml_edit::Table) {
    for (key, value) in given {
        let (mut value, slot) = (value.clone(), file.entry(key).or_insert(Item::None));
        if let (Some(new), Some(old)) = (value.as_value_mut(), slot.as_value()) {
            *new.decor_mut() = old.decor().clone();
        }
        *slot = value;
    }
}

fn from_environment<T: Args + FromArgMatches>() -> anyhow::Result<T> {
    let command = T::augment_args(clap::Command::new("kestrel"));
    Ok(T::from_arg_matches(&command.try_get_matches_from(["kestrel"])?)?)
}

/// A dangling link, or a file that can't be examined, may hold a proxy.
fn may_exist(path: &Path) -> bool {
    use std::io::ErrorKind::{NotADirectory, NotFound};
    !path.symlink_metadata().is_err_and(|error| matches!(error.kind(), NotFound | NotADirectory))
}

impl Settings {
    /// For a command that has no flags for the settings. It leaves out a provider's.
    pub fn from_environment() -> anyhow::Result<Self> {
        from_environment()
    }

    pub fn file(&self, context: &Context) -> anyhow::Result<PathBuf> {
        if let Some(named) = &self.config {
            return Ok(named.clone());
        }
        let folder = context.folder()?;
        let [usual, text] = [SETTINGS_FILE, SETTINGS_TEXT_FILE].map(|name| folder.join(name));
        let has_text = text.symlink_metadata().is_ok();
        ensure!(
            !(has_text && may_exist(&usual)),
            "{} has both {SETTINGS_FILE} and {SETTINGS_TEXT_FILE}; keep only one",
            folder.display()
        );
        Ok(if has_text { text } else { usual })
    }

    /// Takes from the settings file whatever the flags and the environment left unsaid.
    pub fn complete(mut self, context: &Context) -> anyhow::Result<Self> {
        let path = self.file(context)?;
        let mut file: Self = match read_toml(&path, "settings file") {
            Err(error) if error.is_missing() && self.config.is_none() && !may_exist(&path) => {
                Self::default()
            }
            file => file?,
        };
        // In double quotes, TOML reads the `\t` of `D:\token` as a tab.
        ensure!(
            !file.paths().any(|named| named.to_string_lossy().contains(char::is_control)),
            "a path in {} has a control character; put a path that has backslashes in single quotes",
            path.display()
        );
        file.anchor_paths(path.parent().unwrap_or(Path::new("")));
        if self.provider.rpc_cookie.is_some() {
            (file.provider.rpc_user, file.provider.rpc_password) = (None, None);
        } else if self.provider.rpc_user.is_some() {
            file.provider.rpc_cookie = None;
        }
        // A saved snapshot goes with the network file that was named then. If it has been deleted
        // since, other nodes have it.
        file.snapshot.take_if(|saved| self.shipped_snapshot().is_some() || !saved.exists());
        self.api = context.api;
        self.fill_from(&file);
        self.provider.fill_from(&file.provider);
        self.validate().map(|()| self)
    }

    /// Writes the settings that are present into the file, and leaves the rest of it as it is. The data
    /// folder keeps a network file that is named, so that one takes the place of any in the settings.
    pub fn save_in(mut self, path: &Path) -> anyhow::Result<()> {
        let old = match kestrel_os::text::read(path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => None,
            text => Some(text.with_context(|| format!("cannot read {}", path.display()))?),
        };
        let mut file: DocumentMut = old.as_deref().unwrap_or_default().parse()?;
        if self.network.take().is_some() {
            file.remove("network");
            file.remove("snapshot");
        }
        let mut given: DocumentMut = toml::to_string(&self)?.parse()?;
        let provider = given.remove("provider").and_then(|it| it.into_table().ok());
        set_values(file.as_table_mut(), given.as_table());
        let table = file.entry("provider").or_insert_with(toml_edit::table).as_table_like_mut();
        let table = table.context("`provider` in the settings file is not a table")?;
        set_values(table, &provider.unwrap_or_default());
        self.provider.other_login().iter().for_each(|key| drop(table.remove(key)));
        if old != Some(file.to_string()) {
            write_private(path, &file.to_string(), true)?;
        }
        Ok(())
    }

    /// How a lite node connects. This takes `proxy` out, as [`Settings::node_config`] requires.
    pub fn take_hooks(&mut self) -> anyhow::Result<Hooks> {
        let mut hooks = Hooks::default();
        if let Some(proxy) = self.proxy()? {
            tracing::info!(%proxy, "every connection goes through the proxy");
            hooks.transport = Arc::new(Proxy::new(proxy));
        }
        self.proxy = None;
        Ok(hooks)
    }

    pub fn proxy(&self) -> anyhow::Result<Option<SocketAddr>> {
        self.proxy
            .as_deref()
            .map(parse::proxy)
            .transpose()
            .context("cannot use the setting `proxy`")
    }

    fn shipped_snapshot(&self) -> Option<PathBuf> {
        Some(self.network.as_ref()?.with_file_name(SNAPSHOT_FILE)).filter(|path| path.exists())
    }

    /// The checks that need no network file, so that `provider init` saves nothing that `run` refuses.
    fn validate(&self) -> anyhow::Result<()> {
        log::level(self.log.as_deref())?;
        self.proxy()?;
        for (name, value) in [("archive", self.archive), ("verify-release", self.verify_release)] {
            ensure!(
                self.metered != Some(true) || value != Some(true),
                "--{name} downloads the whole history, so it can't go with --metered; turn one off"
            );
        }
        ensure!(
            self.tls_cert.is_some() == self.tls_key.is_some(),
            "`tls_cert` and `tls_key` go together; give both, or neither for a self-signed certificate"
        );
        if let Some(mbit) = self.upload_mbit {
            let (least, most) = UPLOAD_MBIT.into_inner();
            ensure!(
                UPLOAD_MBIT.contains(&mbit),
                "the upload cap is {least} to {most} Mbit/s, not {mbit}"
            );
        }
        ensure!(
            self.max_peers.unwrap_or(0) <= MOST_PEERS,
            "the cap on peers can be {MOST_PEERS} at most"
        );
        if let Some(mb @ 1..) = self.provider.prover_mb {
            let least = kestrel_provider::least_prover_memory().div_ceil(1_000_000);
            ensure!(mb >= least, "a run proof needs {least} MB; give --prover-mb that much, or 0");
        }
        Ok(self.provider.address.as_deref().map_or(Ok(()), check_addresses)?)
    }

    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        // The system looks for a program that is given by its name alone.
        let program = self.on_event.as_mut().filter(|it| it.file_name() != Some(it.as_os_str()));
        let files = [&mut self.network, &mut self.snapshot, &mut self.provider.rpc_cookie];
        files.into_iter().chain([&mut self.tls_cert, &mut self.tls_key]).flatten().chain(program)
    }

    /// Makes relative paths start at `folder`, and `~` at the home folder, as no shell does it for a file.
    pub fn anchor_paths(&mut self, folder: &Path) {
        for path in self.paths() {
            *path = parse::under_home(path).unwrap_or_else(|| folder.join(&path));
        }
    }

    pub fn read_network(&self, context: &Context) -> anyhow::Result<Network> {
        let Some(path) = &self.network else {
            let folder = context.folder()?;
            return match Network::read(&folder.join(NETWORK_FILE)) {
                Err(error) if error.is_missing() => {
                    anyhow::bail!(
                        "{} has not joined a network yet; name one with --network FILE",
                        folder.display()
                    )
                }
                network => Ok(network?),
            };
        };
        Ok(Network::read(path)?)
    }

    /// A command that honours `proxy` or `metered` takes it out first, so that no other can ignore it unnoticed.
    pub fn node_config(&self, context: &Context) -> anyhow::Result<Config> {
        ensure!(
            self.proxy.is_none(),
            "only `kestrel node` can use a proxy; remove the setting `proxy`"
        );
        ensure!(
            self.metered != Some(true),
            "only `kestrel node` can run on a metered line; remove the setting `metered`"
        );
        let mut config = Config::new(context.folder()?, self.read_network(context)?);
        let installed =
            config.network.release.map(|it| config.folder.join(Pin(it.hash).file_name()));
        let is_needless =
            installed.is_some_and(|it| it.exists() || config.network.signed_release().is_none());
        if let Some(path) = self.snapshot.as_ref().filter(|_| !is_needless) {
            std::fs::metadata(path)
                .with_context(|| format!("cannot read the snapshot {}", path.display()))?;
        }
        config.snapshot =
            self.snapshot.clone().or(self.shipped_snapshot()).filter(|it| it.exists());
        // A second node on the machine takes any free port. Commands find it through its data folder.
        config.api = Some(self.api.unwrap_or(USUAL_API));
        config.api_on_any_port = self.api.is_none();
        config.tls_api = self.tls_api.map(|address| TlsApi {
            address,
            hosts: self.tls_hosts.clone().unwrap_or_default(),
            files: self.tls_cert.clone().zip(self.tls_key.clone()),
        });
        config.verify_release = self.verify_release.unwrap_or(false);
        if let Some(program) = &self.on_event {
            ensure!(
                kestrel_os::file::is_program(program),
                "the setting `on_event` names no program that can be run: `{}`; give a name or a path, with no arguments",
                program.display()
            );
        }
        config.on_event.clone_from(&self.on_event);
        config.listen = self.listen;
        config.public_port = self.public_port;
        if let Some(addresses) = &self.provider.address {
            config.network.check_reachable(addresses)?;
            config.addresses = addresses.clone();
        }
        if let Some(mbit) = self.upload_mbit {
            config.upload_rate = Some((mbit * 1e6 / 8.0) as u64);
        }
        config.max_inbound = self.max_peers;
        config.history.bytes = match (self.archive, self.history_mb) {
            (Some(true), _) => None,
            (_, Some(mb)) => Some(mb.saturating_mul(1_000_000)),
            _ => config.history.bytes,
        };
        config.run_proofs = self.run_proofs.unwrap_or(config.run_proofs);
        config.asks_monitors = self.monitors.unwrap_or(config.asks_monitors);
        config.threads = self.threads.map_or(config.threads, |threads| threads.min(MOST_THREADS));
        Ok(config)
    }
}
