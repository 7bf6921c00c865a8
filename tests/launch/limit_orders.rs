//! Limit orders from the command line, and lots that a provider ends on a real full node.

use serde_json::{Value, json};

use crate::base::Base;
use crate::issue::script;
use crate::programs::{command, eventually};
use crate::trading::{Node, launch};

#[test]
fn lots_sell_and_end_while_their_seller_is_away() {
    let (base, folder) = (&Base::litecoind(), tempfile::tempdir().unwrap());
    let start = |name| Node::start(folder.path(), base, name, "node");
    let mine_mempool_of = |count: usize| {
        eventually(|| {
            let pending: Vec<Value> = base.call("getrawmempool", json!([]));
            (pending.len() == count).then_some(()).ok_or(format!("{pending:?}"))
        });
        base.mine(1);
    };
    let [_provider, other_provider] = launch(folder.path(), base);
    let [seller, buyer] = ["seller", "buyer"].map(start);
    seller.at_tip("status");
    seller.run("wallet restore launch/issuer.words --no-passphrase").unwrap();
    buyer.at_tip("status");
    buyer.run("wallet create --no-passphrase").unwrap();
    let to_buyer = script(&buyer.run("receive").unwrap()["coin_script"]);
    base.confirm(&json!(base.pay(&to_buyer, 5_000_000)));

    seller.tokens();
    let sale = seller.run("sell 800 --for 0.08 --rest --minutes 5 --yes").unwrap()["order"].take();
    for lot in sale["order"]["parts"].as_array().unwrap() {
        eventually(|| {
            let offer = seller.item(&json!({"id": lot}))["offer"].take();
            (offer["end_held_by"] == 2).then_some(()).ok_or(offer)
        });
    }
    mine_mempool_of(4);
    eventually(|| {
        let book = buyer.at_tip("offer list");
        (book["ask_count"] == 4).then_some(()).ok_or(book)
    });
    drop(seller);

    buyer.tokens();
    let purchase = buyer.run("buy 300 --for 0.03 --rest --yes").unwrap()["order"].take();
    assert_eq!([&purchase["order"]["traded"], &purchase["order"]["resting"]], ["200", "100"]);
    buyer.run(&format!("cancel {} --yes", purchase["id"])).unwrap();
    mine_mempool_of(1);
    assert_eq!(buyer.item(&purchase)["state"], "confirmed");
    eventually(|| {
        let listed = command(folder.path(), "--data-dir buyer history").output().unwrap().stdout;
        let listed = String::from_utf8(listed).unwrap();
        listed.contains("+200 KST").then_some(()).ok_or(listed)
    });

    drop(other_provider);
    base.call::<()>("setmocktime", json!([sale["order"]["ends"].as_u64().unwrap() + 1]));
    base.mine(6);
    mine_mempool_of(3);
    assert_eq!(buyer.at_tip("offer list")["ask_count"], 0);
    let seller = start("seller");
    eventually(|| {
        let order = seller.run(&format!("history {}", sale["id"]))?["order"].take();
        let is_over = order["traded"] == "200" && order["resting"] == "0";
        is_over.then_some(()).ok_or(order.to_string())
    });
}
