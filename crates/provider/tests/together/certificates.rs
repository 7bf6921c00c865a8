//! Replies say which blocks most of the roster back.

use kestrel_basechain::Order;
use kestrel_store::MemoryDisk;
use serde_json::json;

use crate::bench::{Bench, LOAD, call, eventually};
use crate::trader::Trader;

#[test]
fn a_payment_that_one_provider_of_three_has_signed_is_not_certified_until_another_returns() {
    let bench = Bench::new(3);
    let [_first, second, third] = [0, 1, 2].map(|index| bench.provider(index));
    let trader = Trader::funded(&bench, "shop", &MemoryDisk::new(), "");
    let flags = || {
        let items = trader.get("/history")["items"].as_array().unwrap().clone();
        Vec::from_iter(items.iter().map(|item| item["certified"].as_bool().unwrap()))
    };
    let expect = |certified, expected_flags: &[bool]| {
        eventually(|| {
            let replies = [
                trader.get("/balance"),
                call(&trader.node, "/v1/status", &[]).1,
                call(&trader.node, &bench.balances_path(), &[]).1,
            ];
            let tips = replies.map(|reply| [reply["block"].clone(), reply["certified"].clone()]);
            let is_right = tips.iter().all(|it| json!(it) == json!([bench.tip(), certified]));
            (is_right && flags() == expected_flags)
                .then_some(())
                .ok_or(format!("{tips:?} {:?}", flags()))
        })
    };
    let before = bench.tip();
    expect(before, &[true, true]);
    let item = trader.ok("/send", json!({ "to": bench.owners[0].to_string(), "amount": "5" }));
    eventually(|| trader.mempool().contains(&item["txid"]).then_some(()).ok_or("not sent".into()));
    expect(before, &[false, true, true]);

    [second, third].into_iter().for_each(|provider| bench.stop(provider));
    bench.mine(Order::extend(1, LOAD));
    expect(before, &[false, true, true]);
    assert_eq!(trader.get("/history")["items"][0]["state"], "confirmed");

    let _second = bench.provider(1);
    expect(bench.tip(), &[true, true, true]);
}

#[test]
fn a_certificate_that_comes_late_makes_an_event_with_no_new_block() {
    let bench = Bench::new(3);
    let [_first, second, third] = [0, 1, 2].map(|index| bench.provider(index));
    let trader = Trader::funded(&bench, "shop", &MemoryDisk::new(), "");
    [second, third].into_iter().for_each(|provider| bench.stop(provider));
    bench.mine(Order::extend(6, LOAD));
    let history = eventually(|| {
        let history = trader.get("/history");
        (history["block"] == json!(bench.tip())).then(|| history.clone()).ok_or(history.to_string())
    });
    assert_eq!(history["items"][0]["state"], "confirmed");

    let mut events = trader.events(&history["cursor"], 1);
    let _second = bench.provider(1);
    assert_eq!(events.next().unwrap()["state"], "final");
}
