//! `kestrel token issue` and `kestrel network new`: from nothing to a network file.

mod base;
mod folder;
pub mod network;
pub mod token;

use std::path::PathBuf;

use kestrel_provider::BaseNode;

use crate::cli::{ProviderSettings, parse};
use folder::Folder;

/// The options that both commands take.
#[derive(clap::Args)]
struct Common {
    /// The folder for this launch's keys and files
    #[arg(long, value_name = "DIR", default_value = "launch", value_parser = parse::path())]
    folder: PathBuf,
    /// The full node's JSON-RPC address, such as http://127.0.0.1:8332
    #[arg(long, env = "KESTREL_RPC_URL", value_name = "URL")]
    rpc_url: Option<String>,
    /// The full node's cookie file, such as ~/.bitcoin/.cookie
    #[arg(long, env = "KESTREL_RPC_COOKIE", value_name = "FILE", value_parser = parse::path())]
    rpc_cookie: Option<PathBuf>,
    /// The RPC user, in place of a cookie
    #[arg(long, env = "KESTREL_RPC_USER", value_name = "NAME")]
    rpc_user: Option<String>,
    /// Its password. Other users can see a flag, so prefer the variable
    #[arg(long, env = "KESTREL_RPC_PASSWORD", value_name = "TEXT", hide_env_values = true)]
    rpc_password: Option<String>,
}

impl Common {
    fn open(self) -> anyhow::Result<(Folder, BaseNode)> {
        let Self { folder, rpc_url, rpc_cookie, rpc_user, rpc_password } = self;
        let settings =
            ProviderSettings { rpc_url, rpc_cookie, rpc_user, rpc_password, ..Default::default() };
        Ok((Folder(folder), BaseNode::new(crate::provider::rpc(&settings)?)))
    }
}
