//! A swap is signed, and a history exported, only while a provider is in reach.

use kestrel_store::MemoryDisk;
use serde_json::json;

use crate::bench::{Bench, eventually};
use crate::trader::Trader;

#[test]
fn a_node_that_has_just_lost_its_providers_signs_no_offer() {
    let bench = Bench::new(1);
    let provider = bench.provider(0);
    let trader = Trader::funded(&bench, "trader", &MemoryDisk::new(), "");
    let offer = || json!({ "tokens": "100", "price": "50000" });
    trader.ok("/sell", offer());

    bench.stop(provider);
    assert_eq!(trader.refusal("/sell", offer()), "503 unsynced");

    let _provider = bench.provider(0);
    bench.expect_current(&trader.node);
    trader.ok("/sell", offer());
}

#[test]
fn a_node_that_is_not_synced_exports_no_history() {
    let (bench, disk) = (Bench::new(1), MemoryDisk::new());
    let provider = bench.provider(0);
    let trader = Trader::funded(&bench, "trader", &disk, "");
    let expect = |path, status| {
        eventually(|| Some(()).filter(|()| trader.status_of(path) == status).ok_or(path.into()))
    };
    expect("/history.csv", 200);
    bench.stop(provider);
    expect("/balance", 503);
    assert_eq!(trader.status_of("/history.csv"), 503);
}
