//! The root of the wallets' index that a release pins.

use std::sync::{Arc, OnceLock};

use kestrel_network::Attestation;
use kestrel_node::{Config, Node};
use kestrel_store::MemoryDisk;
use serde_json::json;

use super::pin_release_at;
use crate::bench::{Bench, key, rpc, rpc_through};
use crate::roots::true_root;
use crate::trader::Trader;

#[test]
fn a_restore_takes_the_pinned_blocks_from_one_provider_while_the_other_is_indexing_them() {
    let mut bench = Bench::new(2);
    let snapshot = Some(pin_release_at(&mut bench, 70, false, &[]));
    let (id, release) = (bench.network.id(), bench.network.release.unwrap());
    let ledger_hash = bench.network.release_ledger_hash().unwrap();
    let root = true_root(&bench.base, 1, release.block);
    for key in [0, 1].map(key) {
        let signed = Attestation::new(&id, release.block, release.hash, ledger_hash, &key);
        bench.network.add_signature(&signed.with_index(&id, root, &key));
    }
    let config = |name| Config { snapshot: snapshot.clone(), ..bench.config(name) };
    let held: String = bench.base.client().call("getblockhash", json!([60])).unwrap();
    let (done, gate) = (Arc::new(OnceLock::new()), Arc::new(OnceLock::new()));
    // Its index gets no further than that block, which it never calls pruned.
    let line = rpc_through(&bench.base, "getblock", {
        let (done, gate) = (done.clone(), gate.clone());
        move |request| {
            if request.contains(&held) {
                gate.get_or_init(|| ());
                done.wait();
            }
            true
        }
    });
    let _providers = [
        bench.provider_with(0, config("p0"), rpc(&bench.base), bench.hooks()),
        bench.provider_with(1, config("p1"), line, bench.hooks()),
    ];
    gate.wait();
    let hooks = kestrel_node::Hooks { disk: Some(Arc::new(MemoryDisk::new())), ..bench.hooks() };
    let trader = Trader::with(&bench, Node::start(config("trader"), hooks).unwrap(), "trader");
    trader.ok("/restore", json!({ "words": "abandon ".repeat(11) + "about", "passphrase": "" }));
    let balance = trader.expect(|balance| balance.coin.total.is_some());
    done.set(()).unwrap();
    assert_eq!(balance.coin.unheard_providers, 1, "the pin is not the second one's word");
    assert_eq!(balance.unheard, ["p1"]);
}
