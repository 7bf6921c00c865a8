//! Changes of a quote that move its price away from takers.

use kestrel_wallet::api::Activity;
use serde_json::{Value, json};

use crate::access::{TRADE, refusal};
use crate::floor::Floor;

#[test]
fn what_a_change_lists_anew_is_compared_with_the_book_though_its_price_backs_off() {
    let floor = Floor::new();
    let [maker, bidder] = floor.traders(["maker", "bidder"]);
    maker.run::<Value>("offer ladder --sell 100 0.002 --fee-budget 0 --yes");
    let id = maker.get::<Value>("/v1/wallet/history").unwrap()["items"][0]["id"].take();
    bidder.run::<Activity>("buy 400 --for 0.01 --live --fee-budget 0 --allow-crossing --yes");
    maker.expect_book(&[(100, 200_000)], &[(400, 1_000_000)]);
    for line in [format!("change {id} 400 --for 0.0081"), "ladder --sell 400 0.0081".into()] {
        let refusal = maker.text(&format!("offer {line} --yes")).unwrap_err();
        assert!(refusal.contains("under a bid"), "{refusal}");
    }
    maker.run::<Value>("offer ladder --sell 100 0.0021 --yes");
    // A smaller amount at the same price gives takers nothing new either.
    maker.run::<Activity>(&format!("offer change {id} 50 --for 0.00105 --yes"));
    bidder.expect_book(&[(50, 105_000)], &[(400, 1_000_000)]);
}

#[test]
fn a_script_may_raise_an_ask_that_stays_far_under_the_market() {
    let floor = Floor::new();
    let [maker, bidder] = floor.traders(["maker", "bidder"]);
    maker.run::<Value>("offer ladder --sell 100 0.001 --fee-budget 0 --yes");
    let id = maker.get::<Value>("/v1/wallet/history").unwrap()["items"][0]["id"].take();
    let bid = "buy 400 --for 0.02 --live --fee-budget 0 --allow-crossing --allow-far-price --yes";
    bidder.run::<Activity>(bid);
    maker.expect_book(&[(100, 100_000)], &[(400, 2_000_000)]);
    maker.run::<Value>("offer ladder --sell 100 0.0011 --yes");
    maker.run::<Activity>(&format!("offer change {id} 100 --for 0.0012 --rate-only --yes"));
    let more = format!("offer change {id} 200 --for 0.0026 --allow-crossing --yes");
    assert!(maker.text(&more).unwrap_err().contains("--allow-far-price"));
    bidder.expect_book(&[(100, 120_000)], &[(400, 2_000_000)]);
}

#[test]
fn a_token_past_the_days_fees_may_only_back_off() {
    let floor = Floor::new();
    let [maker] = floor.traders(["maker"]);
    let token = maker.token(&format!("{TRADE} 0.00000001"));
    let ladder = |ask: &str, tokens: &str| {
        let bid = json!({"side": "buy", "tokens": "100", "price": "80000"});
        let quotes = [bid, json!({"side": "sell", "tokens": tokens, "price": ask})];
        refusal(&maker, &token, "/v1/market/quotes/ladder", Some(json!({ "quotes": quotes })))
    };
    let ask: Activity = maker.run("sell 100 --for 0.002 --live --yes");
    let change =
        |body| refusal(&maker, &token, &format!("/v1/market/quotes/{}/change", ask.id), Some(body));
    maker.run::<Value>("offer ladder --buy 100 0.0008 --sell 100 0.002 --yes");
    assert_eq!(change(json!({"per": "100", "price": "300000"})), None);
    assert_eq!(ladder("300000", "100"), None);
    for refused in [
        change(json!({"per": "100", "price": "290000"})),
        change(json!({"tokens": "101", "price": "400000"})),
        change(json!({"per": "100", "price": "300000", "seconds": 9_000})),
        ladder("290000", "100"),
        ladder("400000", "101"),
    ] {
        assert_eq!(refused.as_deref(), Some("not_allowed"));
    }
}

#[test]
fn a_ladder_may_drop_its_small_best_rung_and_raise_the_large_one_across_a_bid() {
    let floor = Floor::new();
    let [maker, bidder] = floor.traders(["maker", "bidder"]);
    maker.run::<Value>("offer ladder --sell 10 0.0002 --sell 100 0.00202 --fee-budget 0 --yes");
    bidder.run::<Activity>("buy 400 --for 0.01 --live --fee-budget 0 --allow-crossing --yes");
    maker.expect_book(&[(10, 20_000), (100, 202_000)], &[(400, 1_000_000)]);
    let more = maker.text("offer ladder --sell 200 0.0048 --yes").unwrap_err();
    assert!(more.contains("under a bid"), "{more}");
    maker.run::<Value>("offer ladder --sell 100 0.0024 --yes");
    bidder.expect_book(&[(100, 240_000)], &[(400, 1_000_000)]);
}
