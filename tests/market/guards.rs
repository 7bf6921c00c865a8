//! Calls that must not act: a dry run in the wrong place, another order's key, and an idle long poll.

use kestrel_market::api::Book;
use kestrel_wallet::api::{Activity, Addresses, History, State};
use serde_json::{Value, json};

use crate::floor::Floor;

#[test]
fn a_dry_run_that_a_route_does_not_read_is_refused() {
    let floor = Floor::new();
    let [maker] = floor.traders(["maker"]);
    let quote: Activity = maker.run("sell 400 --for 0.004 --live --fee-budget 0 --yes");
    let payment = json!({"to": maker.run::<Addresses>("receive").coin_address, "amount": "9000"});
    for (path, body) in [
        (&*format!("/v1/market/quotes/{}/withdraw", quote.id), json!({"dry_run": true})),
        ("/v1/market/quotes/withdraw", json!({"dry_run": true})),
        ("/v1/market/quotes/withdraw?dry_run=true", json!({})),
        ("/v1/wallet/send?dry_run=true", payment),
    ] {
        assert_eq!(maker.post::<Value>(path, body)["code"], "bad_request", "{path}");
    }
    let newest = maker.get::<History>("/v1/wallet/history").unwrap().items.remove(0);
    assert_eq!((newest.id, newest.state), (quote.id, State::Negotiating));
}

#[test]
fn a_key_serves_only_the_quote_that_it_was_first_used_for() {
    let floor = Floor::new();
    let [maker] = floor.traders(["maker"]);
    let post = |more| maker.text(&format!("sell 400 --for 0.004 --live --yes --key k {more}"));
    let first = post("--fee-budget 0").unwrap();
    assert_eq!(post("--fee-budget 0"), Ok(first));
    for more in ["--fee-budget 0.0001", "--fee-budget 0 --least-fee-rate 50"] {
        assert!(post(more).unwrap_err().contains("another request"), "{more}");
    }
}

#[test]
fn a_long_poll_of_the_book_ends_only_with_a_new_cursor() {
    let floor = Floor::new();
    let [maker, taker] = floor.traders(["maker", "taker"]);
    let mut book = taker.expect_book(&[], &[]);
    maker.run::<Activity>("sell 400 --for 0.004 --live --fee-budget 0 --yes");
    while book.asks.is_empty() {
        let next: Book =
            taker.get(&format!("/v1/market/book?after={}&wait=100", book.cursor)).unwrap();
        assert_ne!(std::mem::replace(&mut book, next).cursor, book.cursor);
    }
}
