//! Listings whose price the other side of the book already beats.

use kestrel_wallet::api::Activity;
use serde_json::{Value, json};

use crate::floor::{Floor, Trader};

#[track_caller]
fn assert_refused(trader: &Trader, line: &str, row: &str) {
    let preview = trader.text(&format!("{line} --dry-run")).unwrap();
    let refusal = trader.text(&format!("{line} --yes")).unwrap_err();
    assert!(preview.contains(row), "{preview}");
    assert!(refusal.contains("--allow-crossing"), "{refusal}");
}

#[test]
fn a_listing_that_crosses_the_book_is_refused_unless_its_trader_allows_that() {
    let floor = Floor::new();
    let [maker, mut trader] = floor.traders(["maker", "trader"]);
    let first = "sell 100 --for 0.0021 --live --fee-budget 0 --yes --key first";
    let ask: Activity = trader.run(first);
    let bid: Activity = maker.run("buy 100 --for 0.002 --live --fee-budget 0 --yes");
    for trader in [&maker, &trader] {
        trader.expect_book(&[(100, 210_000)], &[(100, 200_000)]);
    }
    assert_refused(&trader, "sell 100 --for 0.0018", "under a bid");
    assert_refused(&trader, "sell 100 --for 0.0018 --live", "under a bid");
    assert_refused(&trader, &format!("offer change {} 100 --for 0.0018", ask.id), "under a bid");
    assert_refused(&maker, "buy 100 --for 0.0023 --live", "over an ask");
    assert_refused(&maker, "sell 100 --for 0.0018 --live", "under your own bid");

    // The market moves past the ask while its maker is away.
    trader.stop();
    maker.run::<Activity>(&format!(
        "offer change {} 100 --for 0.003 --allow-crossing --yes",
        bid.id
    ));
    trader.start();
    trader.expect_book(&[], &[(100, 300_000)]);
    assert!(trader.text("offer resume").unwrap_err().contains("under a bid"));
    trader.run::<Value>("offer resume --allow-crossing");
    assert_eq!(trader.run::<Activity>(first).id, ask.id);
    // Neither a step away from the bid nor a loss below the fee is refused.
    trader.run::<Activity>(&format!("offer change {} 100 --for 0.0025 --yes", ask.id));
    trader.run::<Activity>("sell 100 --for 0.00299990 --live --fee-budget 0 --yes");
    maker.expect_book(&[(100, 250_000), (100, 299_990)], &[(100, 300_000)]);
}

#[test]
fn an_unheard_book_stops_a_quote_and_delays_an_offer() {
    let floor = Floor::new();
    let [seller, bidder] = floor.traders(["seller", "bidder"]);
    std::thread::scope(|scope| {
        let mut sale = None;
        seller.miss_news_during(|| {
            assert_refused(&seller, "sell 100 --for 0.0018 --live", "has not heard the book");
            let item: Activity = seller.run("sell 100 --for 0.003 --yes");
            assert!(item.offer.unwrap().text.is_some());
            let allowed = "sell 100 --for 0.003 --allow-crossing --yes";
            assert!(seller.run::<Activity>(allowed).offer.unwrap().text.is_some());
            let quote: Activity = seller.run(&format!("{allowed} --live --fee-budget 0"));
            assert!(quote.live.is_some());

            bidder.run::<Activity>("buy 100 --for 0.002 --live --fee-budget 0 --yes");
            let cheap = json!({"tokens": "100", "price": "180000"});
            sale = Some(scope.spawn(|| seller.post::<Value>("/v1/wallet/sell", cheap)));
            // This is longer than any other order waits for the book.
            std::thread::sleep(std::time::Duration::from_secs(4));
        });
        assert_eq!(sale.unwrap().join().unwrap()["code"], "crossed");
    });
}
