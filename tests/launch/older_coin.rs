//! Words that another wallet used before the token existed.

use bitcoin::ScriptBuf;
use serde_json::json;

use crate::base::Base;
use crate::programs::eventually;
use crate::replacing::mempool;
use crate::trading::{Node, launch};

/// Of `m/86'/1'/0'/0/0`.
const FIRST_SCRIPT: &str = "51203b82b2b2a9185315da6f80da5f06d0440d8a5e1457fa93387c2d919c86ec8786";

#[test]
fn a_restore_counts_and_trades_coin_from_before_the_genesis() {
    let (base, folder) = (&Base::litecoind(), tempfile::tempdir().unwrap());
    let (folder, script) = (folder.path(), ScriptBuf::from_hex(FIRST_SCRIPT).unwrap());
    std::fs::write(folder.join("older.words"), "abandon ".repeat(11) + "about").unwrap();
    base.confirm(&json!(base.pay(&script, 5_000_000)));
    let _providers = launch(folder, base);
    base.confirm(&json!(base.pay(&script, 100_000)));
    let [seller, buyer] = [("seller", "launch/issuer"), ("buyer", "older")].map(|(name, words)| {
        let node = Node::start(folder, base, name, "node");
        node.at_tip("status");
        node.run(&format!("wallet restore {words}.words --no-passphrase")).unwrap();
        node
    });
    assert_eq!(buyer.at_tip("balance")["coin"]["total"], "5100000");

    seller.tokens();
    let issued = seller.at_tip("history")["items"].take();
    let kinds = Vec::from_iter(issued.as_array().unwrap().iter().map(|item| &item["kind"]));
    assert_eq!(kinds, ["receive"; 2]);
    let sale = seller.run("sell 250 --for 0.01 --yes").unwrap();
    eventually(|| mempool(base).first().map(|txid| base.confirm(txid)).ok_or("no offer is sent"));
    let offer = seller.item(&sale)["offer"]["text"].take();
    buyer.tokens();
    let take = format!("offer take {} --yes", offer.as_str().unwrap());
    base.confirm(&eventually(|| buyer.run(&take))["txid"]);
    assert_eq!(buyer.tokens()["total"], "250");
}
