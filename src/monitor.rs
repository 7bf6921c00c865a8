//! `kestrel monitor`: sets up and runs a monitor, which times the providers' outages for all nodes.

use kestrel_node::Hooks;

use crate::cli::Context;
use crate::server::{Args, Server};

const MONITOR: Server = Server("monitor");

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make the monitor's key, and save the given options as its settings
    Init(Args),
    /// Run the monitor. Its status page is at /monitor on its API. A full node is optional
    Run(Args),
}

pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::Init(args) => MONITOR.init(args.into(), context, |key| {
            format!(
                "Start it with `kestrel monitor run`. The maintainer lists it with:\n\
                 kestrel roster add-monitor NAME,{key},HOST:PORT"
            )
        }),
        Command::Run(args) => {
            let settings = Server::prepare(args.into(), context)?;
            let full_node = Some(&settings.provider).filter(|it| it.rpc_url.is_some());
            let rpc = full_node.map(crate::provider::rpc).transpose()?;
            let (key, config) = (MONITOR.key(context)?, settings.node_config(context)?);
            crate::node::serve(kestrel_provider::start_monitor(config, key, rpc, Hooks::default())?)
        }
    }
}
