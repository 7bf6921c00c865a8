//! A trade token's bounds, for repeats and cancellations, and what a receive token is shown.

use kestrel_market::api::Traded;
use kestrel_node::folder::read_address;
use kestrel_wallet::api::{Activity, Addresses, History, State, Unmined};
use serde_json::{Value, json};

use crate::access::{TRADE, refusal};
use crate::bench::{agent, eventually};
use crate::floor::{Floor, Trader};

fn post(trader: &Trader, token: &str, path: &str, key: Option<&str>, body: &Value) -> Value {
    let url = format!("http://{}/v1{path}", read_address(&trader.folder()).unwrap());
    let request = agent().post(url).header("authorization", format!("Bearer {token}"));
    let request = key.into_iter().fold(request, |it, key| it.header("idempotency-key", key));
    request.send_json(body).unwrap().body_mut().read_json().unwrap()
}

fn cancel(trader: &Trader, token: &str, id: impl std::fmt::Display, body: Value) -> Option<String> {
    refusal(trader, token, &format!("/v1/wallet/history/{id}/cancel"), Some(body))
}

#[test]
fn the_repeat_of_an_order_that_has_passed_the_days_fees_gives_that_order() {
    let floor = Floor::new();
    let [maker, buyer, seller] = floor.traders(["maker", "buyer", "seller"]);
    maker.run::<Activity>("sell 400 --for 0.0036 --live --fee-budget 0 --yes");
    buyer.expect_book(&[(400, 360_000)], &[]);
    for (trader, path, order, id) in [
        (&buyer, "/market/buy", json!({"tokens": "10", "limit": "9000"}), "/fills/0/item/id"),
        (&seller, "/wallet/sell", json!({"tokens": "10", "price": "90000"}), "/id"),
    ] {
        let token = trader.token(&format!("{TRADE} 0.00000001"));
        let [first, repeat, other] =
            ["k", "k", "other"].map(|key| post(trader, &token, path, Some(key), &order));
        assert_eq!(repeat.pointer(id), Some(first.pointer(id).unwrap()), "{repeat}");
        assert_eq!(other["code"], "not_allowed");
    }
}

#[test]
fn an_offer_that_is_taken_again_past_the_days_fees_gives_its_purchase() {
    let floor = Floor::new();
    let [seller, buyer] = floor.traders(["seller", "buyer"]);
    let offer: Activity = seller.run("sell 100 --for 0.0009 --yes");
    floor.mine(1);
    buyer.expect_book(&[(100, 90_000)], &[]);
    let token = buyer.token(&format!("{TRADE} 0.00000001"));
    let take = json!({"offer": offer.offer.unwrap().text});
    let [first, again] = [(); 2].map(|()| post(&buyer, &token, "/wallet/take", None, &take));
    assert_eq!(again["id"].as_u64(), Some(first["id"].as_u64().unwrap()), "{again}");
}

#[test]
fn an_order_stops_before_the_swap_that_follows_the_days_fees() {
    let floor = Floor::new();
    let [maker, buyer] = floor.traders(["maker", "buyer"]);
    for price in ["0.0008", "0.0009"] {
        maker.run::<Activity>(&format!("sell 100 --for {price} --live --fee-budget 0 --yes"));
    }
    buyer.expect_book(&[(100, 80_000), (100, 90_000)], &[]);
    let token = buyer.token(&format!("{TRADE} 0.00000001"));
    let order = json!({"tokens": "200", "limit": "180000"});
    assert_eq!(post(&buyer, &token, "/market/buy", None, &order)["tokens"], "100");
}

#[test]
fn a_limit_order_stays_held_by_the_days_fees_after_a_restart() {
    let floor = Floor::new();
    let [maker, mut buyer] = floor.traders(["maker", "buyer"]);
    for price in ["0.0008", "0.0009"] {
        maker.run::<Activity>(&format!("sell 100 --for {price} --live --fee-budget 0 --yes"));
    }
    buyer.expect_book(&[(100, 80_000), (100, 90_000)], &[]);
    let token = buyer.token(&format!("{TRADE} 0.00000001"));
    let order = json!({"tokens": "200", "limit": "180000", "rest": {}});
    let id = post(&buyer, &token, "/market/buy", None, &order)["order"]["id"].as_u64().unwrap();
    floor.await_mempool(1);
    buyer.stop();
    buyer.start();
    floor.mine(1);
    // An obstacle is not saved, so this one shows that the order has tried to go on.
    let parts = eventually(|| {
        let Activity { order, paused, .. } = buyer.item(id);
        let parts = order.unwrap().parts;
        let is_held = paused.as_ref().is_some_and(|why| why.contains("this token stops at"));
        (is_held || parts.len() > 1).then_some(parts).ok_or(format!("{paused:?}"))
    });
    assert_eq!(parts.len(), 1);
}

#[test]
fn a_trade_token_cancels_its_limit_orders_even_past_the_days_fees() {
    let floor = Floor::new();
    let [owner] = floor.traders(["owner"]);
    let token = owner.token(&format!("{TRADE} 0.00000001"));
    let order = json!({"tokens": "800", "limit": "2000000", "rest": {}});
    let placed = post(&owner, &token, "/market/sell", None, &order);
    assert_eq!(cancel(&owner, &token, &placed["order"]["id"], json!({})), None, "{placed}");
}

#[test]
fn a_trade_token_outbids_no_taker_past_the_days_fees() {
    let floor = Floor::new();
    let [maker, taker] = floor.traders(["maker", "taker"]);
    maker.run::<Activity>("sell 400 --for 0.0044 --live --fee-budget 0 --yes");
    taker.expect_book(&[(400, 440_000)], &[]);
    let order = json!({"tokens": "10", "limit": "11000", "fee_rate": 200});
    taker.post::<Traded>("/v1/market/buy", order);
    floor.await_mempool(1);
    let History { items, .. } = maker.get("/v1/wallet/history").unwrap();
    let fill = items.iter().find(|item| item.txid.is_some() && item.quote.is_some()).unwrap();
    for (fees, code) in [("0.0001", Some("not_allowed")), ("0.01", None)] {
        let token = maker.token(&format!("{TRADE} {fees}"));
        assert_eq!(cancel(&maker, &token, fill.id, json!({})).as_deref(), code);
        maker.text("access revoke bot").unwrap();
    }
}

#[test]
fn a_trade_token_cannot_agree_to_stop_a_payment() {
    let floor = Floor::new();
    let [owner, seller] = floor.traders(["owner", "seller"]);
    let token = owner.token(&format!("{TRADE} 1"));
    let sell = || {
        post(&owner, &token, "/wallet/sell", None, &json!({"tokens": "10", "price": "90000"}))["id"]
            .take()
    };
    let mut offers = vec![sell()];
    let to = seller.run::<Addresses>("receive").coin_address;
    let payment: Activity = owner.run(&format!("send {to} 0.08 --yes"));
    offers.extend((0..19).map(|_| sell()));
    // Once the chain has no room for a child, a cancellation replaces its offer's opening.
    let mut attempts = 0;
    for offer in offers[1..].iter().rev().take(4).chain(&offers[..1]) {
        let path = format!("/wallet/history/{offer}/cancel");
        let agreed = post(&owner, &token, &path, None, &json!({"dry_run": true}))["agreed"].take();
        let stops = agreed["stops"].as_array().is_some_and(|it| it.contains(&json!(payment.id)));
        let code = cancel(&owner, &token, offer, json!({"agreed": agreed}));
        assert_eq!(code.as_deref() == Some("not_allowed"), stops, "{offer}: {code:?}");
        attempts += usize::from(stops);
    }
    assert!(attempts > 0);
    assert_eq!(owner.item(payment.id).state, State::Pending);
}

#[test]
fn a_look_up_of_the_wallets_own_payment_shows_no_change() {
    let floor = Floor::new();
    let [shop, customer] = floor.traders(["shop", "customer"]);
    let to = customer.run::<Addresses>("receive").token_address;
    let refund: Activity = shop.run(&format!("send {to} 5 --yes"));
    let path = format!("/v1/wallet/unmined?txid={}", refund.txid.unwrap());
    let claims = |trader: &Trader| {
        eventually(|| trader.get::<Unmined>(&path)?.unverified.ok_or("no provider has it".into()))
    };
    assert_eq!([claims(&shop).len(), claims(&customer).len()], [0, 1]);
}
