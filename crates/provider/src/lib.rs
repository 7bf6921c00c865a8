//! A provider: a node that takes its blocks from a full node, and signs what it replays.

mod archive;
mod base;
mod cache;
mod check;
mod doubt;
mod endings;
mod index;
mod limits;
mod metrics;
mod naming;
mod offers;
mod proving;
mod ration;
mod register;
mod rpc;
mod saved_offers;
mod sharing;
mod source;
mod wallets;

use kestrel_network::SigningKey;
use kestrel_node::{Config, Error, Hooks, Node};

pub use base::{BaseNode, Submitted, Unready};
pub use check::{Finding, Grade, check};
pub use index::{IndexError, OfflineIndex, attach_monitors_index};
pub use proving::{least_prover_memory, usual_prover_memory};
pub use rpc::{Login, Rpc, RpcError};

/// Starts a provider. It needs `config.listen`, and waits for as long as its full node is not ready.
pub fn start(mut config: Config, key: SigningKey, rpc: Rpc, hooks: Hooks) -> Result<Node, Error> {
    if config.listen.is_none() {
        return Err(Error::service("a provider needs an address to listen on"));
    }
    config.provider_key = Some(key);
    let rpc_metrics = rpc.metrics.clone();
    let base = BaseNode::new(rpc);
    Node::start_with(config, hooks, |setup| {
        let tips = source::attach(setup, base.clone());
        doubt::attach(setup, base.clone());
        archive::attach(setup, base.clone());
        proving::attach(setup);
        let index = index::attach(setup, base.clone(), tips);
        metrics::attach(setup, rpc_metrics, index.signed.clone());
        let endings = endings::attach(setup, base.clone());
        offers::attach(setup, base.clone(), index.clone(), endings.clone());
        sharing::attach(setup, endings.clone());
        saved_offers::attach(setup, base.clone());
        wallets::attach(setup, base.clone(), index.pieces, endings);
        Ok(())
    })
}

/// Starts a monitor. It needs `config.listen`. With `rpc`, it indexes that full node's blocks and passes its
/// headers on.
pub fn start_monitor(
    mut config: Config,
    key: SigningKey,
    rpc: Option<Rpc>,
    hooks: Hooks,
) -> Result<Node, Error> {
    if config.listen.is_none() {
        return Err(Error::service("a monitor needs an address to listen on"));
    }
    if !config.addresses.is_empty() {
        return Err(Error::service(
            "only the roster can give a monitor's address; remove `address`",
        ));
    }
    config.monitor_key = Some(key);
    Node::start_with(config, hooks, |setup| {
        let base = rpc.map(BaseNode::new);
        base.iter().for_each(|base| _ = source::attach(setup, base.clone()));
        attach_monitors_index(setup, base);
        Ok(())
    })
}
