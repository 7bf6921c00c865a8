//! Listings whose price the other side of the book already beats.

use kestrel_wallet::api::Activity;
use serde_json::{Value, json};

use crate::bench::eventually;
use crate::floor::{Floor, Trader};

#[track_caller]
fn assert_refused(trader: &Trader, line: &str, row: &str) {
    let preview = trader.text(&format!("{line} --dry-run")).unwrap();
    let refusal = trader.text(&format!("{line} --yes --allow-far-price")).unwrap_err();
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
fn an_unheard_book_stops_a_listing_unless_it_may_cross() {
    let floor = Floor::new();
    let [seller] = floor.traders(["seller"]);
    seller.miss_book_during(|| {
        for line in ["sell 100 --for 0.0018 --live", "sell 100 --for 0.003"] {
            assert_refused(&seller, line, "has not heard the book");
        }
        let refusal = seller.text("sell 100 --for 0.003 --rest --yes").unwrap_err();
        assert!(refusal.contains("has not heard the book"), "{refusal}");
        let allowed = "sell 100 --for 0.003 --allow-crossing --yes";
        assert!(seller.run::<Activity>(allowed).offer.unwrap().text.is_some());
        let quote: Activity = seller.run(&format!("{allowed} --live --fee-budget 0"));
        assert!(quote.live.is_some());
        let order: Value = seller.run(&format!("{allowed} --rest"));
        assert_eq!(order["order"]["order"]["resting"], "100");
    });
}

#[test]
fn providers_show_the_book_that_peers_withhold() {
    let floor = Floor::new();
    let [seller, bidder] = floor.traders(["seller", "bidder"]);
    seller.miss_news_during(|| {
        bidder.run::<Activity>("buy 100 --for 0.002 --live --fee-budget 0 --yes");
        floor.await_listings(1);
        let cheap = json!({"tokens": "100", "price": "180000"});
        assert_eq!(seller.post::<Value>("/v1/wallet/sell", cheap)["code"], "crossed");
        let item: Activity = seller.run("sell 100 --for 0.003 --yes");
        assert!(item.offer.unwrap().text.is_some());
    });
}

#[test]
fn quotes_that_are_resumed_together_are_compared_with_each_other() {
    let floor = Floor::new();
    let [mut trader] = floor.traders(["trader"]);
    for line in ["buy 100 --for 0.003", "sell 100 --for 0.002"] {
        trader.run::<Activity>(&format!("{line} --live --fee-budget 0 --allow-crossing --yes"));
    }
    trader.stop();
    trader.start();
    assert!(trader.text("offer resume").unwrap_err().contains("your own"));
}

#[test]
fn bids_cross_a_lot_that_is_larger_than_each_of_them_until_it_is_taken() {
    let floor = Floor::new();
    let [seller, buyer, maker] = floor.traders(["seller", "buyer", "maker"]);
    seller.run::<Activity>("sell 300 --for 0.003 --yes");
    floor.mine(1);
    for trader in [&buyer, &maker] {
        trader.expect_book(&[(300, 300_000)], &[]);
    }
    let ladder = "offer ladder --buy 100 0.002 --buy 100 0.0019 --buy 100 0.0018 --fee-budget 0";
    let bid = "buy 100 --for 0.01 --live --fee-budget 0";
    for line in [ladder, bid] {
        assert_refused(&maker, line, "over an ask");
    }
    assert!(maker.text("offer ladder --buy 100 0.002 --dry-run").unwrap().contains("over an ask"));

    buyer.run::<Value>("buy 300 --for 0.003 --yes");
    maker.expect_book(&[], &[]);
    for line in [ladder, bid, "buy 300 --for 0.004 --live --fee-budget 0"] {
        maker.run::<Value>(&format!("{line} --yes"));
    }
}

#[test]
fn a_makers_own_offer_that_is_taken_does_not_block_its_bid() {
    let floor = Floor::new();
    let [maker, buyer] = floor.traders(["maker", "buyer"]);
    maker.run::<Activity>("sell 100 --for 0.01 --yes");
    floor.mine(1);
    [&maker, &buyer].iter().for_each(|it| _ = it.expect_book(&[(100, 1_000_000)], &[]));
    let bid = "buy 100 --for 0.0105 --live --fee-budget 0";
    assert_refused(&maker, bid, "over your own ask");
    buyer.run::<Value>("buy 100 --for 0.01 --yes");
    maker.expect_book(&[], &[]);
    maker.run::<Activity>(&format!("{bid} --yes"));
}

#[test]
fn a_bid_above_its_makers_taken_offer_is_listed_only_once_that_sale_is_mined() {
    for backs_out in [true, false] {
        let floor = Floor::new();
        let [maker, buyer] = floor.traders(["maker", "buyer"]);
        let ask = [(100, 1_000_000)];
        maker.run::<Activity>("sell 100 --for 0.01 --yes");
        floor.mine(1);
        [&maker, &buyer].iter().for_each(|it| _ = it.expect_book(&ask, &[]));
        let swap = buyer.run::<Value>("buy 100 --for 0.01 --yes")["fills"][0]["item"]["id"].take();
        maker.expect_book(&[], &[]);
        let bid = "buy 100 --for 0.012 --live --fee-budget 0";
        assert!(maker.text(&format!("{bid} --dry-run")).unwrap().contains("is paused until"));
        let bid: Activity = maker.run(&format!("{bid} --yes"));
        if backs_out {
            let txid = buyer.run::<Activity>(&format!("cancel {swap} --yes")).txid;
            let base = floor.bench.base.client();
            eventually(|| {
                base.call::<Value>("getmempoolentry", json!([txid])).map_err(|it| it.to_string())
            });
        }
        floor.mine(1);
        // A later quote shows that the book has had its time.
        maker.holdings();
        maker.run::<Activity>("buy 100 --for 0.009 --live --fee-budget 0 --yes");
        match backs_out {
            true => buyer.expect_book(&ask, &[(100, 900_000)]),
            false => buyer.expect_book(&[], &[(100, 1_200_000), (100, 900_000)]),
        };
        let paused = maker.item(bid.id).paused;
        assert_eq!(paused.is_some_and(|why| why.contains("an offer of yours")), backs_out);
    }
}

#[test]
fn a_standing_offer_asks_again_for_a_book_that_nobody_has_shown() {
    let floor = Floor::new();
    let [seller] = floor.traders(["seller"]);
    seller.miss_news_during(|| {
        seller.miss_best_rows(2);
        let item: Activity =
            seller.post("/v1/wallet/sell", json!({"tokens": "100", "price": "300000"}));
        assert!(item.offer.is_some());
    });
}
