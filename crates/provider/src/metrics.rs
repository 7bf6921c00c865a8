//! What a provider adds to a node's metrics: its calls to the full node, and the state of its index.

use kestrel_node::Setup;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::sync::watch;

use crate::RpcError;
use crate::index::Signed;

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

pub fn attach(setup: &mut Setup, rpc: RpcMetrics, signed: watch::Receiver<Signed>) {
    let handle = setup.handle();
    let (floor, genesis) = (handle.network().index_floor(), handle.network().genesis.block.height);
    setup.metrics(move |registry, view| {
        rpc.register(registry);
        register_index(registry, *signed.borrow(), [floor, genesis, view.target.height]);
    });
}

fn register_index(registry: &mut Registry, signed: Signed, [floor, genesis, tip]: [u32; 3]) {
    let (first, end) = signed.root.map_or((genesis, 0), |it| (it.first, it.block.height + 1));
    let covered = end.min(tip + 1).saturating_sub(first.max(genesis));
    let missing = (tip + 1).saturating_sub(genesis + covered);
    let missing_older = first.min(genesis).saturating_sub(floor);
    let pruned = if signed.is_pruned { first - floor } else { 0 };
    for (name, help, blocks) in [
        ("index_blocks", "Blocks since the genesis that the signed root covers", covered),
        ("index_missing_blocks", "Blocks since the genesis that it lacks", missing),
        ("index_missing_older_blocks", "Blocks before the genesis that it lacks", missing_older),
        ("index_pruned_blocks", "Blocks that wallets are told are pruned", pruned),
    ] {
        registry.register(name, help, ConstGauge::new(i64::from(blocks)));
    }
}
