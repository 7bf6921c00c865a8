//! Swaps and payments beside a real full node whose blocks others have filled.

use serde_json::{Value, json};

use crate::base::Base;
use crate::programs::eventually;
use crate::replacing::{address, mempool, pooled, trader};
use crate::trading::{Node, launch};

/// Ten such transactions leave a block no room for a swap.
const FILLER_DATA: usize = 99_660;

/// Has others bid `rate` for all of so many blocks.
fn fill(base: &Base, blocks: usize, rate: f64) {
    let mut coins: Vec<Value> = base.call("listunspent", json!([101]));
    coins.retain(|coin| coin["amount"].as_f64() > Some(1.0));
    for coin in &coins[..10 * blocks] {
        let change = coin["amount"].as_f64().unwrap() - (FILLER_DATA + 200) as f64 * rate / 1e8;
        let outputs =
            json!([{address(base): format!("{change:.8}")}, {"data": "00".repeat(FILLER_DATA)}]);
        let raw: String = base.call("createrawtransaction", json!([[coin], outputs]));
        let signed: Value = base.call("signrawtransactionwithwallet", json!([raw]));
        base.call::<Value>("sendrawtransaction", json!([signed["hex"], 0]));
    }
}

fn await_fee_rate(node: &Node<'_>, rate: f64) {
    eventually(|| {
        let info = node.run("wallet info")?;
        (info["fee_rate"] == rate).then_some(()).ok_or(format!("{info}"))
    });
}

#[test]
fn swaps_that_a_tenfold_rise_leaves_behind_are_stuck_after_two_blocks_and_mined_in_the_third() {
    let (base, folder) = (&Base::litecoind(), tempfile::tempdir().unwrap());
    let _providers = launch(folder.path(), base);
    let seller = Node::start(folder.path(), base, "seller", "node");
    seller.at_tip("status");
    seller.run("wallet restore launch/issuer.words --no-passphrase").unwrap();
    let buyers = ["first", "second", "third", "late"].map(|name| trader(folder.path(), base, name));
    seller.tokens();
    let sale = seller.run("sell 250 --for 0.01 --yes").unwrap();
    base.confirm(&eventually(|| mempool(base).pop().ok_or("the offer's output is not sent")));
    let offer = seller.item(&sale)["offer"]["text"].take();
    seller.run("sell 1000 --for 0.04 --live --fee-budget 0 --yes").unwrap();

    buyers.iter().for_each(|buyer| _ = buyer.tokens());
    let taken = pooled(base, &buyers[0], &format!("offer take {}", offer.as_str().unwrap()));
    let buy = |buyer: &Node<'_>| {
        eventually(|| buyer.run("buy 100 --for 0.005 --yes"))["fills"][0]["item"].take()
    };
    // The third buyer's swap rests on the second's, whose owner never mends it.
    let [_, chained] = [&buyers[1], &buyers[2]].map(buy);
    eventually(|| (mempool(base).len() == 3).then_some(()).ok_or("a swap is not sent"));
    let swaps = [(&buyers[0], &taken), (&buyers[2], &chained)];

    fill(base, 4, 20.0);
    base.mine(1);
    await_fee_rate(&buyers[3], 21.0);
    swaps.iter().for_each(|(buyer, swap)| assert_eq!(buyer.item(swap)["stuck"], Value::Null));
    base.mine(1);
    for (buyer, swap) in swaps {
        let stuck = json!({"blocks": 2, "remedy": "bump", "item": swap["id"], "fee_rate": null});
        eventually(|| Some(buyer.item(swap)).filter(|it| it["stuck"] == stuck).ok_or("not stuck"));
        pooled(base, buyer, &format!("bump {}", swap["id"]));
        assert_eq!(buyer.item(swap)["stuck"], Value::Null);
    }
    buyers[3].tokens();
    let payment = pooled(base, &buyers[3], &format!("send {} 0.01", address(base)));
    base.mine(1);
    for (buyer, item) in swaps.into_iter().chain([(&buyers[3], &payment)]) {
        assert_eq!(buyer.item(item)["state"], "confirmed", "{}", buyer.item(item));
    }
    assert!(mempool(base).len() >= 10, "the spike goes on");
}

#[test]
fn beyond_the_default_cap_a_preview_names_the_rate_and_yes_signs_no_trade_without_it() {
    let (base, folder) = (&Base::litecoind(), tempfile::tempdir().unwrap());
    let _providers = launch(folder.path(), base);
    let seller = Node::start(folder.path(), base, "seller", "node");
    seller.at_tip("status");
    seller.run("wallet restore launch/issuer.words --no-passphrase").unwrap();
    let buyer = trader(folder.path(), base, "buyer");
    seller.tokens();
    let sale = seller.run("sell 250 --for 0.01 --yes").unwrap();
    base.confirm(&eventually(|| mempool(base).pop().ok_or("the offer's output is not sent")));
    let take = format!("offer take {}", seller.item(&sale)["offer"]["text"].as_str().unwrap());
    buyer.tokens();
    let payment = pooled(base, &buyer, &format!("send {} 0.01", address(base)));

    fill(base, 3, 150.0);
    base.mine(2);
    await_fee_rate(&buyer, 100.0);
    for line in [&take, "buy 250 --for 0.01"] {
        let preview = eventually(|| {
            Some(buyer.run(&format!("{line} --dry-run"))?)
                .filter(|it| it["underpays"] == true)
                .ok_or("a provider has yet to name its rate".to_owned())
        });
        assert!(preview["warning"].as_str().unwrap().contains("ask 151 units"), "{preview}");
        assert!(buyer.run(&format!("{line} --yes")).unwrap_err().contains("give --fee-rate"));
    }
    assert_eq!(buyer.item(&payment)["stuck"]["fee_rate"], 151.0);
    let taken = pooled(base, &buyer, &format!("{take} --fee-rate 151"));
    base.mine(1);
    assert_eq!(buyer.item(&taken)["state"], "confirmed");
}
