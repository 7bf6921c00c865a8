//! Standing offers are listed, end and stay cancelled while their sellers are away.

use bitcoin::{BlockHash, Txid};
use kestrel_basechain::{Config, Order, Process};
use kestrel_messages::outspend::{Outspend, OutspendQuery, Purpose};
use kestrel_messages::query::{self, Answer, Query};
use kestrel_protocol::{Callee, Service};
use kestrel_traffic::{Load, Payment};
use kestrel_wallet::api::{Activity, Addresses, State};
use serde_json::{Value, json};

use crate::bench::eventually;
use crate::floor::Floor;

#[test]
fn offers_are_still_listed_after_all_who_carry_the_book_have_restarted() {
    let floor = Floor::new();
    let [mut seller] = floor.traders(["seller"]);
    let mined: Activity = seller.run("sell 100 --for 0.001 --yes");
    floor.mine(1);
    seller.holdings();
    let unmined: Activity = seller.run("sell 200 --for 0.003 --yes");
    seller.stop();
    for item in [mined, unmined] {
        assert!(floor.has_saved("offers-", &item), "it was acknowledged before it was saved");
    }
    floor.stop_relay();
    floor.restart_provider();
    floor.await_listings(1);
    floor.mine(1);
    floor.newcomer("buyer").expect_book(&[(100, 100_000), (200, 300_000)], &[]);
}

#[test]
fn a_provider_that_stops_saves_the_offers_that_only_peers_have_told_it_of() {
    let floor = Floor::new();
    let [mut seller] = floor.traders(["seller"]);
    let item: Activity = seller.run("sell 100 --for 0.001 --yes");
    floor.mine(1);
    seller.stop();
    floor.stop_relay();
    floor.stop_provider();
    for file in floor.providers_files("offers-") {
        std::fs::remove_file(file).unwrap();
    }
    floor.start_provider();
    floor.list_at_provider(&item);
    floor.restart_provider();
    floor.await_listings(1);
}

/// A limit. A provider can't tell a dropped opening from one whose cancellation it has missed.
#[test]
fn an_offer_whose_dropped_opening_is_mined_is_listed_only_once_its_seller_returns() {
    let floor = Floor::new();
    let ([mut seller, buyer], base) = (floor.traders(["seller", "buyer"]), &floor.bench.base);
    let item: Activity = seller.run("sell 100 --for 0.001 --yes");
    let offer = item.offer.as_ref().unwrap();
    floor.await_handover(&item);
    floor.await_mempool(1);
    let opening: String =
        base.client().call("getrawtransaction", json!([offer.outpoint.txid])).unwrap();
    seller.stop();
    base.client().call::<Value>("lab_forget", json!([])).unwrap();
    floor.mine(0);
    floor.await_expected(&item, false);
    base.client().call::<Txid>("sendrawtransaction", json!([opening])).unwrap();
    floor.mine(1);
    buyer.holdings();
    buyer.expect_book(&[], &[]);
    buyer.text(&format!("offer take {} --dry-run", offer.text.as_ref().unwrap())).unwrap();
    seller.start();
    buyer.expect_book(&[(100, 100_000)], &[]);
}

fn copy_block(from: &Process, to: &Process, height: u32) {
    let hash: BlockHash = from.client().call("getblockhash", json!([height])).unwrap();
    let raw: String = from.client().call("getblock", json!([hash, 0])).unwrap();
    to.client().call::<Value>("submitblock", json!([raw])).unwrap();
}

#[test]
fn a_running_provider_keeps_its_offers_while_its_full_node_regains_many_blocks() {
    let mut floor = Floor::new();
    let [mut seller] = floor.traders(["seller"]);
    let flushed = floor.bench.tip().height;
    floor.bench.mine(Order::extend(20, Load::EMPTY));
    seller.holdings();
    let item: Activity = seller.run("sell 100 --for 0.001 --yes");
    floor.mine(1);
    floor.await_listings(1);
    floor.await_saved("offers-", &item);
    seller.holdings();
    floor.await_saved("offers-", &seller.run("sell 200 --for 0.003 --yes"));
    seller.stop();
    drop(seller);
    floor.stop_relay();

    let (config, top) = (Config::new(floor.bench.history.clone()), floor.bench.tip().height);
    let (peer, listen) = (Process::start(config.clone()).unwrap(), floor.bench.base.address());
    let first = peer.client().call::<u32>("getblockcount", json!([])).unwrap() + 1;
    (first..=top).for_each(|height| copy_block(&floor.bench.base, &peer, height));
    floor.bench.base = peer;
    let config = Config { listen, ..config };
    let emptied = eventually(|| Process::start(config.clone()).map_err(|error| error.to_string()));
    let peer = std::mem::replace(&mut floor.bench.base, emptied);
    for height in first..=top {
        copy_block(&peer, &floor.bench.base, height);
        if height >= flushed {
            floor.await_provider();
        }
    }
    floor.await_listings(1);
}

#[test]
fn offers_are_still_listed_after_the_full_node_has_lost_their_blocks_for_a_time() {
    let mut floor = Floor::new();
    let [mut seller] = floor.traders(["seller"]);
    let item: Activity = seller.run("sell 100 --for 0.001 --yes");
    floor.await_handover(&item);
    floor.await_saved("offers-", &item);
    floor.mine(1);
    seller.holdings();
    // An offer that is saved later shows that the provider has had its turn to save.
    let later: Activity = seller.run("sell 200 --for 0.003 --yes");
    floor.await_handover(&later);
    floor.await_saved("offers-", &later);
    seller.stop();
    drop(seller);
    floor.stop_relay();
    floor.stop_provider();

    let emptied = Process::start(Config::new(floor.bench.history.clone())).unwrap();
    let (top, old) = (floor.bench.tip().height, std::mem::replace(&mut floor.bench.base, emptied));
    let give_back = |height| copy_block(&old, &floor.bench.base, height);
    (floor.bench.tip().height + 1..top).for_each(give_back);
    floor.start_provider();
    let buyer = floor.newcomer("buyer");
    buyer.expect_book(&[], &[]);
    give_back(top);
    floor.await_listings(1);
}

#[test]
fn a_fast_clock_gives_no_offer_and_no_lot_an_end() {
    let floor = Floor::new();
    let [mut seller] = floor.traders(["seller"]);
    seller.restart_with_lead(200);
    seller.holdings();
    for kind in ["", "--rest", "--dry-run", "--rest --dry-run"] {
        let refusal = seller.text(&format!("sell 100 --for 0.01 --minutes 5 --yes {kind}"));
        assert!(refusal.as_ref().is_err_and(|why| why.contains("clock")), "{refusal:?}");
    }
    seller.run::<Activity>("sell 100 --for 0.01 --yes");
}

#[test]
fn a_provider_sends_the_spare_of_a_cancellation_that_a_fork_has_undone() {
    let floor = Floor::new();
    let ([mut seller], base) = (floor.traders(["seller"]), floor.bench.base.client());
    let item: Activity = seller.run("sell 100 --for 0.001 --yes");
    floor.mine(1);
    seller.holdings();
    let to = floor.traders(["payee"])[0].run::<Addresses>("receive").coin_address;
    seller.holdings();
    seller.run::<Activity>(&format!("send {to} all --yes"));
    floor.mine(1);
    let script = seller.run::<Addresses>("receive").coin_script;
    base.faucet(&[Payment { script, sats: 100_000, tokens: 0 }]).unwrap();
    floor.mine(1);
    seller.holdings();
    let dear: Activity = seller.run(&format!("cancel {} --fee-rate 150 --yes", item.id));
    floor.await_saved("endings-", &item);
    seller.stop();
    floor.mine(1);
    floor.bench.mine(Order { cancel: true, ..Order::reorganise(2, Load::EMPTY, 0) });
    floor.await_mempool(1);
    let pending: Vec<Txid> = base.call("getrawmempool", json!([])).unwrap();
    assert_ne!(Some(pending[0]), dear.txid);
    floor.mine(1);
    seller.start();
    assert_eq!(seller.item(item.id).state, State::Cancelled);
    assert_eq!(seller.get::<Value>("/v1/wallet").unwrap()["other_copy"], Value::Null);
}

#[test]
fn a_remade_offer_takes_the_place_of_the_old_one() {
    let floor = Floor::new();
    let [seller] = floor.traders(["seller"]);
    let old: Activity = seller.run("sell 100 --for 0.001 --yes");
    floor.mine(1);
    seller.holdings();
    let remake = format!("offer remake {} --yes", old.id);
    seller.text(&remake).unwrap();
    floor.mine(2);
    assert_eq!(seller.item(old.id).state, State::Cancelled);
    assert!(seller.text(&remake).unwrap_err().contains("in a later item"));
    seller.expect_book(&[(100, 100_000)], &[]);
}

#[test]
fn a_running_seller_ends_its_offer_before_any_provider_can() {
    let floor = Floor::new();
    let [seller] = floor.traders(["seller"]);
    let sell = json!({"tokens": "100", "price": "100000", "seconds": 2});
    let item: Activity = seller.post("/v1/wallet/sell", sell);
    floor.mine(1);
    floor.mine(1);
    assert!(seller.item(item.id).ran_out);
}

#[test]
fn an_offer_leaves_the_book_at_its_end_while_its_seller_is_off() {
    let floor = Floor::new();
    let [mut seller, buyer] = floor.traders(["seller", "buyer"]);
    let sell = json!({"tokens": "100", "price": "100000", "seconds": 2});
    let ending: Activity = seller.post("/v1/wallet/sell", sell);
    seller.run::<Activity>("sell 100 --for 0.0011 --yes");
    floor.await_saved("endings-", &ending);
    seller.stop();
    floor.mine(2);
    floor.await_listings(2);
    buyer.expect_book(&[(100, 110_000)], &[]);
    let bought: Value = buyer.run("buy 200 --for 0.0022 --yes");
    assert_eq!((&bought["tokens"], &bought["price"]), (&json!("100"), &json!("110000")));
}

#[test]
fn a_provider_that_was_away_at_the_listing_ends_the_offer_too() {
    let bench = crate::bench::Bench::new(3);
    let _second = bench.provider(1);
    let third = bench.provider(2);
    let floor = Floor::on(bench);
    let [mut seller, buyer] = floor.traders(["seller", "buyer"]);
    floor.bench.stop(third);
    let sell = json!({"tokens": "100", "price": "100000", "seconds": 2});
    let ending: Activity = seller.post("/v1/wallet/sell", sell);
    seller.run::<Activity>("sell 100 --for 0.0011 --yes");
    floor.await_saved("endings-", &ending);
    seller.stop();
    floor.mine(2);
    floor.await_listings(2);
    let third = floor.bench.provider(2);
    floor.bench.expect_current(&third);
    eventually(|| (third.market().listings() >= 2).then_some(()).ok_or("no book yet".into()));

    let output = ending.offer.as_ref().unwrap().text.as_ref().unwrap();
    let offer: kestrel_wallet::Offer = output.parse().unwrap();
    let outputs = vec![(offer.outpoint, offer.prevout())];
    let question = Query::Outspends(OutspendQuery { outputs, purpose: Purpose::Book });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let asker = floor.bench.node("asker");
    eventually(|| {
        let (handle, body) = (asker.handle(), query::encode(&question).into());
        let answer = runtime.block_on(handle.ask(Callee::Provider(2), Service::Wallet, body));
        match answer.and_then(|it| query::decode(&it)) {
            Some(Answer::Outspends(it)) if it.outputs == [Outspend::Gone] => Ok(()),
            other => Err(format!("the third provider answers {other:?}")),
        }
    });
    let bought: Value = buyer.run("buy 200 --for 0.0022 --yes");
    assert_eq!((&bought["tokens"], &bought["price"]), (&json!("100"), &json!("110000")));
}
