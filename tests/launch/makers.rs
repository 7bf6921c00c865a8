//! Measures what sleeping makers cost a taker, and how many fills one maker makes in a block.
//!
//! `cargo test --test launch makers -- --ignored --nocapture --test-threads 1` prints the figures.

use std::path::Path;
use std::time::Instant;

use serde_json::{Value, json};

use crate::base::Base;
use crate::crowd::all;
use crate::issue::script;
use crate::programs::eventually;
use crate::replacing::mempool;
use crate::trading::{Node, launch};

fn issuer<'a>(folder: &'a Path, base: &'a Base) -> Node<'a> {
    let issuer = Node::start(folder, base, "issuer", "node");
    issuer.at_tip("status");
    issuer.run("wallet restore launch/issuer.words --no-passphrase").unwrap();
    issuer.tokens();
    issuer
}

/// Nodes with new wallets that each hold this many `coins`.
fn traders<'a>(folder: &'a Path, base: &'a Base, count: usize, coins: usize) -> Vec<Node<'a>> {
    let start = |number| Node::start(folder, base, &format!("trader-{number}"), "node");
    let nodes = Vec::from_iter((0..count).map(start));
    for node in &nodes {
        node.at_tip("status");
        node.run("wallet create --no-passphrase").unwrap();
        let to = script(&node.run("receive").unwrap()["coin_script"]);
        (0..coins).for_each(|_| _ = base.pay(&to, 10_000_000));
        base.mine(1);
    }
    all(&nodes, |node| node.tokens());
    nodes
}

/// Posts an ask, and mines the split of its stock.
fn quote(base: &Base, maker: &Node<'_>, each: u64) {
    let ask = json!({"side": "sell", "tokens": "100000", "price": (100_000 * each).to_string(), "seconds": 3_600});
    maker.tokens();
    eventually(|| maker.post("/v1/market/quotes", ask.clone()));
    eventually(|| (!mempool(base).is_empty()).then_some(()).ok_or("the stock is not split"));
    base.mine(1);
    maker.tokens();
}

fn await_asks(taker: &Node<'_>, count: usize) {
    taker.tokens();
    eventually(|| {
        let book = taker.at_tip("offer list");
        (book["ask_count"] == count).then_some(()).ok_or(book)
    });
}

fn buy(taker: &Node<'_>) -> Result<Value, Value> {
    taker.post("/v1/market/buy", json!({"tokens": "50", "limit": "60000"}))
}

#[test]
#[ignore = "a measurement"]
fn part_of_a_quote_is_bought_past_three_sleeping_makers() {
    let (base, folder) = (&Base::litecoind(), tempfile::tempdir().unwrap());
    let _providers = launch(folder.path(), base);
    let (issuer, nodes) = (issuer(folder.path(), base), traders(folder.path(), base, 9, 1));
    let (sleepers, takers) = nodes.split_at(3);
    for (sleeper, each) in sleepers.iter().zip(1_000..) {
        let to = sleeper.run("receive").unwrap()["token_address"].take();
        issuer.tokens();
        base.confirm(
            &issuer.post("/v1/wallet/send", json!({"to": to, "amount": "100000"})).unwrap()["txid"],
        );
        quote(base, sleeper, each);
    }
    quote(base, &issuer, 1_100);
    for (number, taker) in takers.iter().enumerate() {
        let (way, by_command) = [("API", false), ("command", true)][number % 2];
        let time = |price: &str| {
            let began = Instant::now();
            let bought = match by_command {
                true => taker.run("buy 50 --for 0.0006 --yes").unwrap(),
                false => buy(taker).unwrap(),
            };
            assert_eq!((&bought["price"], &bought["undecided"]), (&json!(price), &json!("0")));
            began.elapsed()
        };
        await_asks(taker, 4);
        let awake = time("50000");
        sleepers.iter().for_each(|sleeper| sleeper.process.pause());
        println!("{way}: {awake:.2?}, and {:.2?} past three sleeping makers", time("55000"));
        sleepers.iter().for_each(|sleeper| sleeper.process.signal("CONT"));
        all(sleepers, |sleeper| sleeper.tokens());
    }
}

#[test]
#[ignore = "a measurement"]
fn six_takers_who_keep_ordering_get_120_fills_in_a_block() {
    for coins in [1, 2, 4] {
        let (base, folder) = (&Base::litecoind(), tempfile::tempdir().unwrap());
        let _providers = launch(folder.path(), base);
        let (maker, takers) = (issuer(folder.path(), base), traders(folder.path(), base, 6, coins));
        quote(base, &maker, 1_000);
        all(&takers, |taker| await_asks(taker, 1));
        let began = Instant::now();
        let orders = all(&takers, |taker| (0..).take_while(|_| buy(taker).is_ok()).count());
        let took = began.elapsed();
        let ordered: usize = orders.iter().sum();
        eventually(|| {
            let items = maker.run("history --limit 1000")?["items"].take();
            let refused =
                items.as_array().unwrap().iter().filter(|item| !item["refusal"].is_null());
            let ended = mempool(base).len() + refused.count();
            (ended >= ordered).then_some(()).ok_or(format!("{ended} of {ordered} have a verdict"))
        });
        base.mine(1);
        let items = maker.at_tip("history --limit 1000")["items"].take();
        let is_fill = |item: &&Value| item["kind"] == "sell" && item["state"] == "confirmed";
        let fills = items.as_array().unwrap().iter().filter(is_fill).count();
        println!(
            "{coins} coins each: {fills} fills in one block, of {orders:?} orders in {took:.1?}"
        );
        assert!(fills >= 120);
    }
}
