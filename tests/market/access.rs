//! Tokens that can only read, receive or trade.

use kestrel_market::api::Traded;
use kestrel_node::folder::{TOKEN_FILE, read_address};
use kestrel_wallet::api::{Activity, Addresses, KeyedOrder};
use serde_json::{Value, json};

use crate::floor::{Floor, Trader};

pub const TRADE: &str = "trade bot --buy-at-most 0.000009 --sell-at-least 0.000011 --daily-fees";

/// A GET if there is no body. It reads no body of a success, which may be a stream.
fn request(
    trader: &Trader,
    token: &str,
    path: &str,
    body: Option<&Value>,
) -> ureq::http::Response<ureq::Body> {
    let url = format!("http://{}{path}", read_address(&trader.folder()).unwrap());
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    let (agent, token) = (ureq::Agent::from(config.build()), format!("Bearer {token}"));
    let reply = match body {
        None => agent.get(url).header("authorization", token).call(),
        Some(body) => agent.post(url).header("authorization", token).send_json(body),
    };
    reply.unwrap()
}

/// The code of the refusal, if there is one.
pub fn refusal(trader: &Trader, token: &str, path: &str, body: Option<Value>) -> Option<String> {
    let mut reply = request(trader, token, path, body.as_ref());
    let code = |reply: Value| reply["code"].as_str().unwrap().into();
    (!reply.status().is_success()).then(|| code(reply.body_mut().read_json().unwrap()))
}

#[test]
fn each_scope_reaches_just_its_own_routes() {
    let floor = Floor::new();
    let [owner] = floor.traders(["owner"]);
    let watching = "get/wallet/deposits get/wallet/unmined post/wallet/link";
    let reading = "get/wallet get/wallet/balance get/wallet/outputs get/wallet/history get/wallet/history/{id} \
        get/wallet/history.csv get/wallet/events get/wallet/labels get/wallet/labels.jsonl get/wallet/orders \
        get/wallet/metrics get/wallet/news get/wallet/tax.csv";
    let trading = "post/wallet/sell post/wallet/take post/wallet/history/{id}/cancel post/market/buy \
        post/market/sell post/market/quotes post/market/quotes/ladder post/market/quotes/{id}/change \
        post/market/quotes/withdraw post/market/quotes/{id}/withdraw";
    let description: Value = owner.get("/v1/openapi.json").unwrap();
    let quote: Activity = owner.run("sell 400 --for 0.004 --live --fee-budget 0 --yes");
    for (line, reads, routes) in [
        ("read a", true, format!("{watching} {reading}")),
        (
            "receive b",
            false,
            format!("{watching} post/wallet/receive post/wallet/deposits/addresses"),
        ),
        (&format!("{TRADE} 0.001"), true, format!("{watching} {reading} {trading}")),
    ] {
        let (token, mut unseen) = (owner.token(line), Vec::from_iter(routes.split(' ')));
        for (path, methods) in description["paths"].as_object().unwrap() {
            for (method, operation) in methods.as_object().unwrap() {
                let route = format!("{method}{}", path.trim_start_matches("/v1"));
                let is_allowed = unseen.contains(&&*route)
                    || operation.get("security").is_none()
                    || reads && route.starts_with("get/market/");
                unseen.retain(|it| *it != route);
                // No route takes this field, so none acts.
                let body = (method != "get").then(|| json!({"unknown": 1}));
                let code =
                    refusal(&owner, &token, &path.replace("{id}", &quote.id.to_string()), body);
                assert_eq!(
                    code.as_deref() != Some("not_allowed"),
                    is_allowed,
                    "{line}: {route}: {code:?}"
                );
                assert_ne!(code.as_deref(), Some("bad_token"));
            }
        }
        assert_eq!(unseen, [""; 0]);
    }
}

#[test]
fn a_trade_token_keeps_to_its_prices_and_its_fees() {
    let floor = Floor::new();
    let [owner, thief] = floor.traders(["owner", "thief"]);
    let token = owner.token(&format!("{TRADE} 0.00000001"));
    let post = |path: &str, body| refusal(&owner, &token, &format!("/v1{path}"), Some(body));
    let dear: Activity = thief.run("sell 100 --for 0.00090001 --yes");
    floor.mine(1);
    owner.expect_book(&[(100, 90_001)], &[]);
    let at = |side, price: u32| json!({"side": side, "tokens": "100", "price": price.to_string()});
    assert_eq!(
        post(
            "/market/quotes/ladder",
            json!({"quotes": [at("sell", 110_000), at("buy", 90_000)], "fee_budget": "0"})
        ),
        None
    );
    let quotes: Value = owner.get("/v1/market/quotes").unwrap();
    let change = |kind| {
        let quote = quotes["items"].as_array().unwrap().iter().find(|it| it["kind"] == kind);
        format!("/market/quotes/{}/change", quote.unwrap()["id"])
    };
    let to: Addresses = thief.run("receive");
    let payment: Activity = owner.run(&format!("send {} 0.0001 --yes", to.coin_address));
    for (path, body) in [
        ("/wallet/take", json!({"offer": dear.offer.unwrap().text})),
        ("/wallet/sell", json!({"tokens": "100", "price": "109999"})),
        ("/wallet/sell", json!({"tokens": "100", "price": "110000", "fee_rate": 2000})),
        ("/market/buy", json!({"tokens": "100"})),
        ("/market/buy", json!({"tokens": "100", "limit": "90001"})),
        ("/market/buy", json!({"tokens": "100", "limit": "90000", "max_fee": "2"})),
        ("/market/sell", json!({"tokens": "100", "limit": "109999", "rest": {}})),
        ("/market/quotes", at("buy", 90_001)),
        (
            "/market/quotes",
            json!({"side": "sell", "tokens": "1", "price": "1100", "fee_budget": "9"}),
        ),
        ("/market/quotes/ladder", json!({"quotes": [at("buy", 90_000), at("sell", 109_999)]})),
        (&change("sell"), json!({"price": "110000", "tokens": "100", "per": "101"})),
        (&change("buy"), json!({"price": "110000", "per": "100"})),
        (&format!("/wallet/history/{}/cancel", payment.id), json!({})),
    ] {
        assert_eq!(post(path, body.clone()).as_deref(), Some("not_allowed"), "{path} {body}");
    }
    let negative = json!({"tokens": "-100", "price": "-110000"});
    assert_eq!(post("/wallet/sell", negative).as_deref(), Some("bad_amount"));
    assert_eq!(post("/market/buy", json!({"tokens": "100", "dry_run": true})), None);
    assert_eq!(post(&change("buy"), json!({"price": "80000", "per": "100"})), None);

    let offer = || post("/wallet/sell", json!({"tokens": "10", "price": "20000"}));
    let mut codes = std::thread::scope(|scope| {
        [(); 4].map(|()| scope.spawn(offer)).map(|it| it.join().unwrap())
    });
    codes.sort();
    assert_eq!(
        codes.each_ref().map(Option::as_deref),
        [None, Some("not_allowed"), Some("not_allowed"), Some("not_allowed")]
    );
    let newest = owner.get::<Value>("/v1/wallet/history").unwrap()["items"][0]["id"].take();
    assert_eq!(post(&format!("/wallet/history/{newest}/cancel"), json!({})), None);
    assert_eq!(post("/market/quotes/ladder", json!({"quotes": []})), None);

    for prices in [
        "--buy-at-most 0.000012",
        "--sell-at-least 0.000008",
        "--buy-at-most 0.00001 --sell-at-least 0.0000099",
    ] {
        let complaint =
            owner.text(&format!("access trade other {prices} --daily-fees 1")).unwrap_err();
        assert!(complaint.contains("more than it sells"), "{complaint}");
    }
}

#[test]
fn a_scoped_token_outlasts_a_restart_and_ends_with_its_revocation_or_the_owners_token() {
    let floor = Floor::new();
    let [mut owner] = floor.traders(["owner"]);
    let [first, second, shop] =
        ["read first", "read second", "receive shop"].map(|it| owner.token(it));
    assert!(owner.text("access read first").is_err() && owner.text("access read ../x").is_err());
    owner.stop();
    owner.start();
    let receive = |body| refusal(&owner, &shop, "/v1/wallet/receive", Some(body));
    assert_eq!(receive(json!({"fresh": true})), None);
    assert_eq!(receive(json!({"fresh": true, "resume_from": 0})).unwrap(), "not_allowed");
    let mut events = request(&owner, &first, "/v1/wallet/events", None);
    owner.text("access revoke first").unwrap();
    events.body_mut().read_to_string().unwrap();
    owner.stop();
    owner.start();
    let read = |token| refusal(&owner, token, "/v1/wallet", None);
    assert_eq!([read(&first), read(&second)], [Some("bad_token".into()), None]);
    std::fs::remove_file(owner.folder().join(TOKEN_FILE)).unwrap();
    owner.text("status").unwrap();
    assert_eq!(read(&second).unwrap(), "bad_token");
    assert!(owner.text("access list").unwrap().contains("no scoped token"));
}

#[test]
fn an_order_is_found_by_its_key_and_the_metrics_show_quotes_that_a_restart_has_paused() {
    let floor = Floor::new();
    let [mut maker, taker] = floor.traders(["maker", "taker"]);
    for price in ["0.001", "0.0011"] {
        maker.run::<Activity>(&format!("sell 100 --for {price} --live --fee-budget 0 --yes"));
    }
    taker.expect_book(&[(100, 100_000), (100, 110_000)], &[]);
    let found = || taker.get::<KeyedOrder>("/v1/wallet/orders?key=k").unwrap();
    assert_eq!(found(), KeyedOrder { items: Vec::new(), at_work: false, unsigned: None });
    let traded: Traded = taker.run("buy 150 --for 0.00165 --yes --key k");
    let fills = Vec::from_iter(traded.fills.iter().map(|fill| fill.item.as_ref().unwrap().id));
    assert_eq!(
        (Vec::from_iter(found().items.iter().map(|item| item.id)), 2),
        (fills.clone(), fills.len())
    );

    floor.mine(2);
    let token = maker.token("read prometheus");
    for expected in
        [["serving_quotes 1.0", "paused_quotes 0.0"], ["serving_quotes 0.0", "paused_quotes 1.0"]]
    {
        maker.holdings();
        let page = request(&maker, &token, "/v1/wallet/metrics", None)
            .body_mut()
            .read_to_string()
            .unwrap();
        for line in expected.into_iter().chain(["ready 1.0", "tokens 850.0"]) {
            assert!(page.contains(&format!("\nkestrel_wallet_{line}\n")), "{line}: {page}");
        }
        assert!(!page.contains("unswept"));
        maker.stop();
        maker.start();
    }
}
