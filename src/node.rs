//! `kestrel node`: runs a lite node until it is told to stop.

use std::sync::Arc;

use kestrel_node::{Config, Hooks, Node, Proxy};

use crate::cli::{Context, Settings, log};

pub fn run(settings: Settings, context: &Context) -> anyhow::Result<()> {
    let settings = prepare(settings, context)?;
    let mut hooks = Hooks::default();
    if let Some(proxy) = settings.proxy()? {
        tracing::info!(%proxy, "every connection goes through the proxy");
        hooks.transport = Arc::new(Proxy::new(proxy));
    }
    let metered = settings.metered.unwrap_or(false);
    let settings = Settings { proxy: None, metered: None, ..settings };
    let mut config = Config { metered, ..settings.node_config(context)? };
    if settings.relay == Some(false) {
        config.listen = None;
    } else if config.listen.is_none() {
        config.listen_as_usual();
    }
    serve(Node::start(config, hooks)?)
}

/// Reads the settings file, starts the log, and guards against bad sectors.
pub fn prepare(settings: Settings, context: &Context) -> anyhow::Result<Settings> {
    let settings = settings.complete(context)?;
    let format = settings.log_format.or(context.json.then_some(log::LogFormat::Json));
    log::start(log::level(settings.log.as_deref())?, format.unwrap_or_default());
    match kestrel_store::restart_on_unreadable_page() {
        Ok(true) => tracing::warn!("started again because a mapped file could not be read"),
        Ok(false) => {}
        Err(error) => tracing::warn!(%error, "a page that can't be read will end this process"),
    }
    Ok(settings)
}

pub fn serve(node: Node) -> anyhow::Result<()> {
    let config = node.handle().config();
    tracing::info!(
        network = config.network.name,
        folder = %config.folder.display(),
        api = node.api_address().map(|address| format!("http://{address}")),
        listen = node.listen_address().map(tracing::field::display),
        "started"
    );
    Ok(node.stop_on_signal().wait()?)
}
