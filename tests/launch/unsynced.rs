//! Cancelling offers through a real full node, after every provider has gone.

use serde_json::json;

use crate::base::Base;
use crate::programs::eventually;
use crate::replacing::mempool;
use crate::trading::{Node, launch};

#[test]
fn a_full_node_takes_the_cancellations_that_an_unsynced_wallet_prints() {
    let (base, folder) = (&Base::litecoind(), tempfile::tempdir().unwrap());
    let providers = launch(folder.path(), base);
    let start = || Node::start(folder.path(), base, "seller", "node");
    let seller = start();
    seller.at_tip("status");
    seller.run("wallet restore launch/issuer.words --no-passphrase").unwrap();
    let supply = seller.tokens()["total"].take();
    let offer = seller.run("sell 100 --for 0.5 --yes").unwrap();
    let order = seller.run("sell 200 --for 1 --rest --lots 2 --yes").unwrap()["order"].take();
    eventually(|| (mempool(base).len() == 3).then_some(()).ok_or("the openings are not sent"));
    base.mine(1);
    assert_eq!(seller.tokens()["offered"], "300");

    providers.iter().for_each(|provider| provider.process.pause());
    drop(seller);
    base.mine(2);
    let seller = start();
    let stated = eventually(|| seller.run("offer cancel-all --dry-run"));
    assert!(seller.run(&format!("cancel {} --yes", offer["id"])).is_err());
    let printed = seller.run("offer cancel-all --yes").unwrap();
    let mut fees = 0;
    for cancellation in printed["cancellations"].as_array().unwrap() {
        let txid: String = base.call("sendrawtransaction", json!([cancellation["transaction"]]));
        let entry: serde_json::Value = base.call("getmempoolentry", json!([txid]));
        fees += (entry["fees"]["base"].as_f64().unwrap() * 1e8).round() as u64;
    }
    assert_eq!((mempool(base).len(), &stated["fee"]), (3, &json!(fees.to_string())));
    assert_eq!(seller.run("offer cancel-all").unwrap(), printed);

    base.mine(1);
    providers.iter().for_each(|provider| provider.process.signal("CONT"));
    assert_eq!(seller.tokens()["spendable"], supply);
    assert_eq!([&seller.item(&offer)["state"], &seller.item(&order)["state"]], ["cancelled"; 2]);
    assert_eq!(mempool(base).len(), 0, "the limit order has listed its tokens again");
}
