//! What a provider adds to a node's metrics: its calls to the full node, and the state of its index.

use std::sync::Arc;

use kestrel_node::Setup;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::RpcError;
use crate::index::{Chain, Index, OlderIndex};

/// Each starts at 0, since Prometheus sees no rise in a series that begins at 1.
const CAUSES: [&str; 7] =
    ["unreachable", "login", "forbidden", "busy", "warming_up", "malformed", "refused"];

/// Clones share the counts.
#[derive(Clone, Debug, Default)]
pub struct RpcMetrics {
    calls: Counter,
    errors: Family<[(&'static str, &'static str); 1], Counter>,
}

impl RpcMetrics {
    pub fn count<T>(&self, result: &Result<T, RpcError>) {
        self.calls.inc();
        let Err(error) = result else { return };
        let cause = match error {
            RpcError::BadUrl(_) | RpcError::Unreachable { .. } => "unreachable",
            RpcError::Cookie { .. } | RpcError::Unauthorised(_) => "login",
            RpcError::Forbidden => "forbidden",
            RpcError::Busy => "busy",
            RpcError::WarmingUp(_) => "warming_up",
            RpcError::Malformed { .. } => "malformed",
            RpcError::Refused { .. } => "refused",
        };
        self.errors.get_or_create(&[("cause", cause)]).inc();
    }

    fn register(&self, registry: &mut Registry) {
        for cause in CAUSES {
            self.errors.get_or_create(&[("cause", cause)]).inc_by(0);
        }
        registry.register("rpc_calls", "Calls to the full node", self.calls.clone());
        registry.register("rpc_errors", "Calls to the full node that failed", self.errors.clone());
    }
}

pub fn attach(setup: &mut Setup, rpc: RpcMetrics, index: &Arc<Index>, older: &Arc<OlderIndex>) {
    // A handle can outlive its node, and must not keep the index's files open.
    let (index, genesis) = (Arc::downgrade(index), setup.handle().network().genesis.block.height);
    let older = Arc::downgrade(older);
    setup.metrics(move |registry, view| {
        rpc.register(registry);
        if let Some((index, older)) = index.upgrade().zip(older.upgrade()) {
            register_index(registry, &index, &older, genesis, &view.ledger);
        }
    });
}

fn register_index(
    registry: &mut Registry,
    index: &Index,
    older: &OlderIndex,
    genesis: u32,
    chain: &impl Chain,
) {
    let covered = index.covered_blocks(chain);
    let missing = (chain.height() + 1).saturating_sub(genesis + covered);
    let missing_older = older.blocks() - older.index.covered_blocks(&older);
    for (name, help, blocks) in [
        ("index_blocks", "Blocks that the wallets' index covers", covered),
        ("index_missing_blocks", "Blocks of the ledger's chain that the index lacks", missing),
        ("index_pruned_blocks", "Blocks that wallets are told are pruned", index.floor() - genesis),
        ("index_missing_older_blocks", "Blocks before the genesis that it lacks", missing_older),
    ] {
        registry.register(name, help, ConstGauge::new(i64::from(blocks)));
    }
}
