//! A provider: a node that takes its blocks from a full node, and signs what it replays.

mod base;
mod check;
mod doubt;
mod limits;
mod rpc;
mod source;

use kestrel_network::SigningKey;
use kestrel_node::{Config, Error, Hooks, Node};

pub use base::{BaseNode, Submitted, Unready};
pub use check::{Finding, Grade, check};
pub use rpc::{Login, Rpc, RpcError};

/// Starts a provider. It needs `config.listen`, and waits for as long as its full node is not ready.
pub fn start(mut config: Config, key: SigningKey, rpc: Rpc, hooks: Hooks) -> Result<Node, Error> {
    if config.listen.is_none() {
        return Err(Error::service("a provider needs an address to listen on"));
    }
    config.provider_key = Some(key);
    let base = BaseNode::new(rpc);
    Node::start_with(config, hooks, |setup| {
        source::attach(setup, base.clone());
        doubt::attach(setup, base.clone());
        Ok(())
    })
}

/// Runs blocking work, such as a call to the full node, off the services' thread.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    finished(tokio::task::spawn_blocking(work).await).await
}

/// Passes a panic on. Work is cancelled only when the node stops, and then its caller is about to be dropped too.
async fn finished<T>(result: Result<T, tokio::task::JoinError>) -> T {
    match result.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_)) => std::future::pending().await,
    }
}
