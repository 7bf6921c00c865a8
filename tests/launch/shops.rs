//! An exchange's withdrawals, within a real full node's limits on payloads and chains.

use bitcoin::bech32::{Hrp, segwit};
use serde_json::json;

use crate::base::Base;
use crate::programs::eventually;
use crate::replacing::mempool;
use crate::trading::{Node, launch};

#[test]
fn one_order_pays_two_hundred_payees_in_one_block() {
    let (base, folder) = (&Base::litecoind(), tempfile::tempdir().unwrap());
    let _providers = launch(folder.path(), base);
    let [exchange, customer] =
        ["exchange", "customer"].map(|name| Node::start(folder.path(), base, name, "node"));
    exchange.at_tip("status");
    exchange.run("wallet restore launch/issuer.words --no-passphrase").unwrap();
    customer.at_tip("status");
    customer.run("wallet create --no-passphrase").unwrap();
    let to = customer.run("receive").unwrap()["token_address"].as_str().unwrap().to_owned();
    let others =
        (1..200).map(|nth| segwit::encode_v1(Hrp::parse_unchecked("kst"), &[nth; 32]).unwrap());
    let list = String::from_iter(others.chain([to.clone()]).map(|to| to + ",4000\r\n"));
    std::fs::write(folder.path().join("payees.csv"), &list).unwrap();

    exchange.tokens();
    exchange.run("wallet only-copy").unwrap();
    let batch = exchange.run("send-many payees.csv --yes --key pay-1").unwrap()["batch"].take();
    // Release 0.5.0 took this heading.
    std::fs::write(folder.path().join("payees.csv"), format!("address,withdrawal\n{list}"))
        .unwrap();
    assert_eq!(exchange.run("send-many payees.csv --yes --key pay-1").unwrap()["batch"], batch);
    let refusal = exchange.run("send-many payees.csv --yes --key pay-2").unwrap_err();
    assert!(refusal.contains("in the heading"), "{refusal}");
    let parts = batch.as_array().unwrap();
    eventually(|| {
        let held = mempool(base).len();
        (held == parts.len()).then_some(()).ok_or(format!("the mempool holds {held} of {batch}"))
    });
    let txid = exchange.run(&format!("history {}", parts.last().unwrap())).unwrap()["txid"].take();
    let look_up = |txid: &str| {
        eventually(|| {
            let found = customer.run(&format!("unmined {txid}"))?;
            (found["answered"] == 2).then_some(found.clone()).ok_or(found.to_string())
        })
    };
    let (found, absent) = (look_up(txid.as_str().unwrap()), look_up(&"ab".repeat(32)));
    assert_eq!([&found["held_by"], &absent["held_by"]], [2, 0]);
    assert_eq!(
        [&found["unverified"][0]["tokens"], &found["unverified"][0]["address"]],
        ["4000", &to]
    );
    let held = customer.tokens();
    assert_eq!([&held["total"], &held["pending"]], ["0", "0"]);

    base.mine(1);
    assert_eq!([&exchange.tokens()["total"], &customer.tokens()["total"]], ["200000", "4000"]);
    assert_eq!(customer.at_tip("history")["items"][0]["received"][0]["address"], to);
}

#[test]
fn a_provider_with_txindex_does_not_hold_a_payment_that_has_left_its_mempool() {
    let base = &Base::litecoind().restarted_with(&["-txindex=1"]);
    let folder = tempfile::tempdir().unwrap();
    let _providers = launch(folder.path(), base);
    let shop = Node::start(folder.path(), base, "shop", "node");
    shop.at_tip("status");
    shop.run("wallet create --no-passphrase").unwrap();
    let to: String = base.call("getnewaddress", json!([]));
    let txid: String = base.call("sendtoaddress", json!([to, 1]));
    base.mine(1);
    let found = eventually(|| {
        let found = shop.run(&format!("unmined {txid}"))?;
        (found["answered"] == 2).then_some(found.clone()).ok_or(found.to_string())
    });
    assert_eq!(found["held_by"], 0);
}

#[test]
fn providers_hold_payments_into_and_out_of_mweb() {
    let (base, folder) = (&Base::litecoind_with_mweb(), tempfile::tempdir().unwrap());
    let _providers = launch(folder.path(), base);
    let shop = Node::start(folder.path(), base, "shop", "node");
    shop.at_tip("status");
    shop.run("wallet create --no-passphrase").unwrap();
    let to = shop.run("receive").unwrap()["coin_address"].as_str().unwrap().to_owned();
    let look_up = |txid: String| {
        let raw: String = base.call("getrawtransaction", json!([txid]));
        assert!(["0008", "0009"].contains(&&raw[8..12]), "it has no MWEB data");
        let found = eventually(|| {
            let found = shop.run(&format!("unmined {txid}"))?;
            (found["answered"] == 2).then_some(found.clone()).ok_or(found.to_string())
        });
        assert_eq!(found["held_by"], 2);
        found["unverified"].clone()
    };

    let inside: String = base.call("getnewaddress", json!(["", "mweb"]));
    assert_eq!(look_up(base.call("sendtoaddress", json!([inside, 40]))), json!([]));
    base.mine(1);
    // With its other coins locked, the payer must pay from MWEB.
    let coins: Vec<serde_json::Value> = base.call("listunspent", json!([]));
    let outside = coins.iter().filter(|it| it["vout"].is_u64());
    let outside = Vec::from_iter(outside.map(|it| json!({"txid": it["txid"], "vout": it["vout"]})));
    base.call::<bool>("lockunspent", json!([false, outside]));
    assert_eq!(look_up(base.call("sendtoaddress", json!([to, 2]))), json!(null));
}
