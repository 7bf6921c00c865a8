//! Fees, replacement and unconfirmed chains, by a real full node's rules.

use std::path::Path;

use serde_json::{Value, json};

use crate::base::Base;
use crate::issue::script;
use crate::programs::eventually;
use crate::trading::{Node, launch};

/// A new wallet with one confirmed coin.
pub fn trader<'a>(folder: &'a Path, base: &'a Base, name: &'static str) -> Node<'a> {
    let node = Node::start(folder, base, name, "node");
    node.at_tip("status");
    node.run("wallet create --no-passphrase").unwrap();
    let to = script(&node.run("receive").unwrap()["coin_script"]);
    base.confirm(&json!(base.pay(&to, 100_000_000)));
    node.at_tip("balance");
    node
}

pub fn mempool(base: &Base) -> Vec<Value> {
    base.call("getrawmempool", json!([]))
}

/// Places an order, and waits for the full node to take it.
#[track_caller]
pub fn pooled(base: &Base, node: &Node<'_>, line: &str) -> Value {
    let item = node.run(&format!("{line} --yes")).unwrap();
    eventually(|| mempool(base).contains(&item["txid"]).then_some(()).ok_or(format!("{item}")));
    item
}

pub fn address(base: &Base) -> String {
    base.call("getnewaddress", json!([]))
}

fn received(base: &Base, address: &str) -> f64 {
    base.call("getreceivedbyaddress", json!([address]))
}

/// The rate of a transaction with its ancestors, as the full node weighs it.
fn package_rate(base: &Base, item: &Value) -> u64 {
    let entry: Value = base.call("getmempoolentry", json!([item["txid"]]));
    entry["ancestorfees"].as_u64().unwrap() / entry["ancestorsize"].as_u64().unwrap()
}

#[test]
fn a_payment_is_sped_up_or_stopped_whatever_has_been_built_on_it() {
    let (base, folder) = (&Base::litecoind(), tempfile::tempdir().unwrap());
    let _providers = launch(folder.path(), base);
    let payer = trader(folder.path(), base, "payer");
    let settle = || {
        base.mine(1);
        payer.at_tip("balance")
    };

    // The payee spends the payment at once, for a fee that the bump does not beat.
    let first = pooled(base, &payer, &format!("send {} 0.01", address(base)));
    let onward = json!([[{"txid": first["txid"], "vout": 0}], {address(base): 0.0099}]);
    let onward: String = base.call("createrawtransaction", onward);
    let onward: Value = base.call("signrawtransactionwithwallet", json!([onward]));
    base.call::<Value>("sendrawtransaction", json!([onward["hex"]]));
    let bump = format!("bump {} --fee-rate 10", first["id"]);
    payer.run(&format!("{bump} --yes")).unwrap();
    let item = eventually(|| {
        Some(payer.item(&first)).filter(|item| item["refusal"]["of"] == "bump").ok_or("no refusal")
    });
    assert_eq!([&item["txid"], &item["rejected"]], [&first["txid"], &Value::Null]);
    assert_eq!(package_rate(base, &pooled(base, &payer, &bump)), 10);
    settle();
    assert_eq!(payer.item(&first)["state"], "confirmed");

    // A cancellation must pay for the later payment that it evicts too.
    let to = address(base);
    let parent = pooled(base, &payer, &format!("send {to} 0.01 --fee-rate 1"));
    let child = pooled(base, &payer, &format!("send {to} 0.02 --fee-rate 30"));
    assert_eq!(package_rate(base, &child), 30);
    let cancel = pooled(base, &payer, &format!("cancel {}", parent["id"]));
    assert_eq!(mempool(base), [cancel["txid"].clone()]);
    settle();
    assert_eq!([&parent, &child].map(|it| payer.item(it)["state"].take()), ["cancelled"; 2]);
    assert_eq!(received(base, &to), 0.0);

    let sweep = pooled(base, &payer, &format!("send {to} all --fee-rate 1"));
    let bumped = pooled(base, &payer, &format!("bump {} --fee-rate 20", sweep["id"]));
    assert_eq!((package_rate(base, &bumped), mempool(base).len()), (20, 1));
    assert_eq!(settle()["coin"]["total"], "0");
}

#[test]
fn a_purchase_that_is_outbid_takes_no_payment_with_it() {
    let (base, folder) = (&Base::litecoind(), tempfile::tempdir().unwrap());
    let _providers = launch(folder.path(), base);
    let [first, second] = ["first", "second"].map(|name| trader(folder.path(), base, name));
    let seller = Node::start(folder.path(), base, "seller", "node");
    seller.at_tip("status");
    seller.run("wallet restore launch/issuer.words --no-passphrase").unwrap();
    seller.tokens();
    let sale = eventually(|| seller.run("sell 100 --for 0.01 --yes"));
    base.confirm(&eventually(|| mempool(base).pop().ok_or("the offer's output is not sent")));
    let take = format!("offer take {}", sale["offer"]["text"].as_str().unwrap());
    [&first, &second].into_iter().for_each(|buyer| drop(buyer.tokens()));

    let purchase = pooled(base, &first, &take);
    let (to, pay) = (address(base), |to: &str| format!("send {to} 0.05"));
    let refusal = first.run(&format!("{} --yes", pay(&to))).unwrap_err();
    assert!(refusal.contains("waits for a block"), "{refusal}");
    base.confirm(&pooled(base, &second, &format!("{take} --fee-rate 50"))["txid"]);
    assert_eq!(first.item(&purchase)["state"], "conflicted");
    base.confirm(&pooled(base, &first, &pay(&to))["txid"]);
    assert_eq!(received(base, &to), 0.05);
}

#[test]
fn coin_that_has_left_mweb_is_spent_only_once_full_nodes_allow_it() {
    let (base, folder) = (&Base::litecoind_with_mweb(), tempfile::tempdir().unwrap());
    let _providers = launch(folder.path(), base);
    let payee = Node::start(folder.path(), base, "payee", "node");
    payee.at_tip("status");
    payee.run("wallet create --no-passphrase").unwrap();
    let to = script(&payee.run("receive").unwrap()["coin_script"]);

    // A second wallet has coin only in the extension, so its payment is a peg-out.
    base.call::<Value>("createwallet", json!(["private"]));
    base.call::<Value>("unloadwallet", json!(["miner"]));
    let private: String = base.call("getnewaddress", json!(["", "mweb"]));
    let switch = |from: &str, to: &str| {
        base.call::<Value>("unloadwallet", json!([from]));
        base.call::<Value>("loadwallet", json!([to]));
    };
    switch("private", "miner");
    base.call::<Value>("sendtoaddress", json!([private, 0.5]));
    base.mine(1);
    switch("miner", "private");
    base.pay(&to, 10_000_000);

    for depth in 0..=6 {
        base.mine(1);
        let coin = payee.at_tip("balance")["coin"].take();
        let line = if depth < 6 { "maturing" } else { "spendable" };
        assert_eq!([&coin["total"], &coin[line]], ["10000000"; 2], "at depth {depth}");
    }
    pooled(base, &payee, &format!("send {} all", address(base)));
}
