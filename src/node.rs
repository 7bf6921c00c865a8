//! `kestrel node`: runs a lite node until it is told to stop.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use kestrel_node::{Config, Market, Node};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::cli::{Context, Settings, log};

pub fn run(settings: Settings, context: &Context) -> anyhow::Result<()> {
    let mut settings = prepare(settings, context)?;
    if settings.network.is_none() {
        settings.network =
            crate::shipped::network_file_for(&context.folder()?).unwrap_or_else(|cause| {
                tracing::warn!("{cause:#}");
                None
            });
    }
    let hooks = settings.take_hooks()?;
    let metered = settings.metered.unwrap_or(false);
    let settings = Settings { metered: None, ..settings };
    let mut config = Config { metered, ..settings.node_config(context)? };
    if settings.relay == Some(false) {
        config.listen = None;
    } else if config.listen.is_none() {
        config.listen_as_usual();
    }
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    let stop_order = Arc::new(Notify::new());
    let node = Node::start_with(config, hooks, |setup| {
        let routes = OpenApiRouter::new().routes(routes!(stop));
        setup.private_routes(routes.with_state((setup.market(), stop_order.clone())));
        Ok(())
    })?;
    log_start(&node);
    let node = node.stop_on_signal();
    let is_ordered = runtime.block_on(async {
        tokio::select! {
            () = stop_order.notified() => true,
            () = node.handle().stopping() => false,
        }
    });
    Ok(if is_ordered { node.stop() } else { node.wait() }?)
}

/// Stops a lite node, as Ctrl-C does.
///
/// The node first waits for swaps under way, and for providers to take what the wallet has acknowledged. That
/// takes 15 s at most. It may close the connection before it replies.
#[utoipa::path(post, path = "/v1/stop", security(("token" = [])), responses((status = ACCEPTED, body = Stopping)))]
async fn stop(
    State((market, stop_order)): State<(Market, Arc<Notify>)>,
) -> (StatusCode, Json<Stopping>) {
    // A task of its own stops the node even if the client hangs up.
    let (replied, reply) = oneshot::channel::<()>();
    tokio::spawn(async move { reply.await.inspect_err(|_| stop_order.notify_one()) });
    let undelivered = market.close().await;
    drop(replied);
    (StatusCode::ACCEPTED, Json(Stopping { undelivered }))
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct Stopping {
    /// The items of which no provider has confirmed a transaction, the offer or its ending. The next start hands them over.
    pub undelivered: Vec<u64>,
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
    log_start(&node);
    Ok(node.stop_on_signal().wait()?)
}

fn log_start(node: &Node) {
    let config = node.handle().config();
    tracing::info!(
        network = config.network.name,
        folder = %config.folder.display(),
        api = node.api_address().map(|address| format!("http://{address}")),
        listen = node.listen_address().map(tracing::field::display),
        "started"
    );
}
