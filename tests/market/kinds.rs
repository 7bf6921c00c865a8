//! The rules that every kind of order keeps, by the commands and by the API.

use kestrel_basechain::Order;
use kestrel_wallet::api::{Activity, Addresses};
use serde_json::{Value, json};

use crate::bench::LOAD;
use crate::floor::{Floor, Trader};

struct Kind {
    command: String,
    path: String,
    body: Value,
}

/// Each kind of order that trades or lists. None crosses another, and the book has rows for those that take.
fn trades(maker: &Trader, trader: &Trader) -> Vec<Kind> {
    maker.run::<Activity>("sell 500 --for 0.01 --live --fee-budget 0 --yes");
    let Activity { id, .. } = trader.run("sell 10 --for 0.009 --live --fee-budget 0 --yes");
    trader.expect_book(&[(500, 1_000_000), (10, 900_000)], &[]);
    let kind = |command: &str, path: &str, body| Kind {
        command: command.into(),
        path: format!("/v1/{path}"),
        body,
    };
    let ask = |price| json!({"side": "sell", "tokens": "10", "price": price});
    let limit = |limit| json!({"tokens": "10", "limit": limit, "rest": {}});
    vec![
        kind("buy 10 --for 0.0002", "market/buy", json!({"tokens": "10", "limit": "20000"})),
        kind("sell 10 --for 0.005", "wallet/sell", json!({"tokens": "10", "price": "500000"})),
        kind("buy 10 --for 0.0001 --rest", "market/buy", limit("10000")),
        kind("sell 10 --for 0.005 --rest", "market/sell", limit("500000")),
        kind("sell 10 --for 0.005 --live", "market/quotes", ask("500000")),
        kind(
            &format!("offer change {id} 10 --for 0.008"),
            &format!("market/quotes/{id}/change"),
            json!({"tokens": "10", "price": "700000"}),
        ),
        kind(
            "offer ladder --sell 10 0.006",
            "market/quotes/ladder",
            json!({"quotes": [ask("500000")]}),
        ),
    ]
}

/// Each kind of order that only pays or moves what the wallet holds, and then those that trade.
fn all_kinds(maker: &Trader, trader: &Trader) -> Vec<Kind> {
    let Addresses { token_address, coin_address, .. } = maker.run("receive");
    let list = trader.folder().join("payees.csv");
    std::fs::write(&list, format!("{token_address},1\n").repeat(30)).unwrap();
    let payees = vec![json!({"to": token_address, "amount": "1"}); 30];
    let kinds = [
        (format!("send {token_address} 5"), "send", json!({"to": token_address, "amount": "5"})),
        (
            format!("send {coin_address} 0.0001"),
            "send",
            json!({"to": coin_address, "amount": "10000"}),
        ),
        (format!("send-many {}", list.display()), "send-many", json!({"payees": payees})),
        ("outputs split 2".into(), "outputs/split", json!({"asset": "tokens", "parts": 2})),
    ];
    let kinds = kinds.map(|(command, path, body)| Kind {
        command,
        path: format!("/v1/wallet/{path}"),
        body,
    });
    kinds.into_iter().chain(trades(maker, trader)).collect()
}

/// The ids of the items that the trader has ordered.
fn ordered(trader: &Trader) -> Vec<u64> {
    let items = trader.get::<kestrel_wallet::api::History>("/v1/wallet/history").unwrap().items;
    items.iter().filter(|item| item.quote.is_none()).map(|item| item.id).collect()
}

/// `call` is told whether to make a dry run, and with which key.
fn assert_keeps_key(
    trader: &Trader,
    bare: Option<&str>,
    call: impl Fn(bool, Option<&str>) -> Value,
) {
    let first = call(true, None);
    let key = bare.or(first["key"].as_str());
    let shows_order = || {
        let preview = call(true, key);
        assert_eq!(preview["key"], key.unwrap(), "{preview}");
        preview["warning"].as_str().is_some_and(|text| text.contains("already placed"))
    };
    assert!(!shows_order(), "{first}");
    assert_eq!(call(false, key)["message"], Value::Null);
    let items = ordered(trader);
    assert!(shows_order(), "{first}");
    assert_eq!(call(false, key)["message"], Value::Null);
    assert_eq!(ordered(trader), items);
}

#[test]
fn a_dry_run_gives_its_key_back_and_shows_the_order_that_the_key_has_placed() {
    for is_bare in [false, true] {
        let floor = Floor::new();
        let [maker, trader] = floor.traders(["maker", "trader"]);
        for (nth, kind) in all_kinds(&maker, &trader).into_iter().enumerate() {
            let bare = |way| is_bare.then(|| format!("{way}-{nth}"));
            assert_keeps_key(&trader, bare("command").as_deref(), |dry_run, key| {
                let key = key.map_or(String::new(), |key| format!(" --key {key}"));
                let dry_run = if dry_run { " --dry-run" } else { "" };
                trader.run(&format!("{} --yes{dry_run}{key}", kind.command))
            });
            assert_keeps_key(&trader, bare("api").as_deref(), |dry_run, key| {
                let mut body = kind.body.clone();
                body["dry_run"] = dry_run.into();
                trader.post_with_key(&kind.path, key, body)
            });
        }
    }
}

#[test]
fn a_bare_key_is_refused_with_a_preview_whose_key_places_the_order() {
    let floor = Floor::new();
    let [maker, trader] = floor.funded_undeclared(["maker", "trader"].map(|name| {
        let trader = floor.newcomer(name);
        trader.run::<Value>("wallet create --no-passphrase");
        trader
    }));
    let to = maker.run::<Addresses>("receive").coin_address;
    let Activity { id, .. } = trader.run(&format!("send {to} 0.0001 --yes"));
    let amendments = ["bump", "cancel"].map(|verb| Kind {
        command: format!("{verb} {id}"),
        path: format!("/v1/wallet/history/{id}/{verb}"),
        body: json!({}),
    });
    for Kind { command, path, body } in amendments.into_iter().chain(all_kinds(&maker, &trader)) {
        let items = ordered(&trader);
        let said = trader.text(&format!("{command} --yes --key mine")).unwrap_err();
        assert!(said.contains("only-copy") && said.contains(": kstkey1"), "{command}: {said}");
        let refusal: Value = trader.post_with_key(&path, Some("mine"), body.clone());
        assert_eq!((&refusal["code"], ordered(&trader)), (&json!("bare_key"), items), "{path}");
        let key = refusal["preview"]["key"].as_str().unwrap();
        let placed: Value = trader.post_with_key(&path, Some(key), body);
        assert_eq!(placed["message"], Value::Null, "{path}");
    }
}

#[test]
fn a_repeat_with_a_previews_key_may_name_other_fees_or_another_limit() {
    let floor = Floor::new();
    let [trader] = floor.traders(["trader"]);
    let limit = json!({"tokens": "10", "limit": "10000", "rest": {}});
    let quote = json!({"side": "buy", "tokens": "10", "price": "10000"});
    for (path, body, id, changes) in [
        ("/v1/market/buy", limit, "/order/id", [("limit", json!("10001")), ("fee_rate", json!(3))]),
        (
            "/v1/market/quotes",
            quote,
            "/id",
            [("fee_budget", json!("1")), ("least_fee_rate", json!(3))],
        ),
    ] {
        let post = |key, (field, value): (&str, Value)| {
            let mut body = body.clone();
            body[field] = value;
            trader.post_with_key::<Value>(path, key, body)
        };
        let preview = post(None, ("dry_run", json!(true)));
        let key = preview["key"].as_str();
        let placed = post(key, ("dry_run", json!(false)));
        for change in changes {
            assert_eq!(post(key, change).pointer(id), Some(placed.pointer(id).unwrap()));
        }
        assert_eq!(post(key, ("tokens", json!("11")))["code"], "key_reused");
    }
}

#[test]
fn so_may_that_of_a_ladder_a_change_or_a_limit_orders_cancellation() {
    let floor = Floor::new();
    let [trader] = floor.traders(["trader"]);
    let limit = json!({"tokens": "10", "limit": "10000", "rest": {}});
    let order = trader.post::<Value>("/v1/market/buy", limit)["order"]["id"].take();
    let bid = json!({"side": "buy", "tokens": "10", "price": "10000"});
    let quote = trader.post::<Value>("/v1/market/quotes", bid.clone())["id"].take();
    let orders = [
        ("/v1/market/quotes/ladder".into(), json!({"quotes": [bid]}), "least_fee_rate"),
        (
            format!("/v1/market/quotes/{quote}/change"),
            json!({"tokens": "10", "price": "9000"}),
            "least_fee_rate",
        ),
        (format!("/v1/wallet/history/{order}/cancel"), json!({}), "fee_rate"),
    ];
    let codes = orders.map(|(path, body, fee): (String, _, _)| {
        let post = |key: Option<&str>, field: &str, value: Value| {
            let mut body = body.clone();
            body[field] = value;
            trader.post_with_key::<Value>(&path, key, body)
        };
        let preview = post(None, "dry_run", json!(true));
        [preview["key"].as_str().unwrap(), &path].map(|key| {
            let [first, repeat] = [2, 3].map(|rate| post(Some(key), fee, json!(rate)));
            let id = |reply: &Value| reply.pointer("/items/0/id").or(reply.get("id"))?.as_u64();
            assert!(first["code"].is_null() && id(&first).is_some(), "{first}");
            assert!(!repeat["code"].is_null() || id(&repeat) == id(&first), "{repeat}");
            repeat["code"].clone()
        })
    });
    // A bare key stands for a quote's fee settings too, but not for what its owner's own transactions pay.
    let refused = json!("key_reused");
    assert_eq!(codes, [refused.clone(), refused, Value::Null].map(|bare| [Value::Null, bare]));
}

#[test]
fn a_bare_key_shows_its_order_to_the_first_dry_run_whatever_fee_and_limit_that_suggested() {
    let floor = Floor::new();
    let [maker, trader] = floor.traders(["maker", "trader"]);
    for (nth, Kind { path, body, .. }) in all_kinds(&maker, &trader).into_iter().enumerate() {
        let (key, mut dry, mut order) = (format!("key-{nth}"), body.clone(), body);
        dry["dry_run"] = true.into();
        if dry.get("rest").is_none() {
            dry.as_object_mut().unwrap().remove("limit");
        }
        order[if path.contains("quotes") { "least_fee_rate" } else { "fee_rate" }] = json!(3);
        let post = |body| trader.post_with_key::<Value>(&path, Some(&key), body);
        assert_eq!(post(order)["message"], Value::Null, "{path}");
        let again = post(dry);
        assert!(again["warning"].as_str().is_some_and(|it| it.contains("placed")), "{again}");
    }
}

#[test]
fn no_previews_key_places_another_kind_of_order() {
    let floor = Floor::new();
    let [maker, trader] = floor.traders(["maker", "trader"]);
    let (kinds, items) = (all_kinds(&maker, &trader), ordered(&trader));
    for previewed in &kinds {
        let mut dry = previewed.body.clone();
        dry["dry_run"] = true.into();
        let preview = trader.post::<Value>(&previewed.path, dry);
        for Kind { path, body, command } in
            kinds.iter().filter(|it| it.command != previewed.command)
        {
            let reply: Value = trader.post_with_key(path, preview["key"].as_str(), body.clone());
            assert_eq!(reply["code"], "key_reused", "{command}, after {}", previewed.command);
        }
    }
    assert_eq!(ordered(&trader), items);
}

#[test]
fn a_locked_wallet_gives_the_item_of_every_repeated_command() {
    let floor = Floor::new();
    let [maker, trader] = floor.traders(["maker", "trader"]);
    let kinds = all_kinds(&maker, &trader).into_iter().enumerate();
    let lines = Vec::from_iter(kinds.map(|(nth, it)| format!("{} --yes --key {nth}", it.command)));
    lines.iter().for_each(|line| _ = trader.run::<Value>(line));
    let change = json!({"passphrase": "", "new_passphrase": "a long passphrase"});
    trader.post::<Value>("/v1/wallet/passphrase", change);
    assert_eq!(trader.post::<Value>("/v1/wallet/lock", json!({}))["locked"], true);
    lines.iter().for_each(|line| _ = trader.run::<Value>(line));
}

#[test]
fn a_node_that_has_just_lost_its_providers_trades_and_lists_nothing() {
    let floor = Floor::new();
    let [maker, trader] = floor.traders(["maker", "trader"]);
    let (kinds, trader) = (trades(&maker, &trader), &trader);
    let items = ordered(trader);
    floor.stop_provider();
    std::thread::scope(|scope| {
        for Kind { command, path, body } in kinds {
            scope.spawn(move || trader.text(&format!("{command} --yes")).unwrap_err());
            scope.spawn(move || {
                let reply: Value = trader.post(&path, body);
                assert!(
                    reply["code"] == "unsynced" || reply["code"] == "no_match",
                    "{path}: {reply}"
                );
            });
        }
    });
    assert_eq!(ordered(trader), items);
}

#[test]
fn a_repeat_gives_the_same_items_after_a_stop_a_power_cut_and_a_fork() {
    let floor = Floor::new();
    let [maker, mut trader] = floor.traders(["maker", "trader"]);
    let orders = Vec::from_iter(all_kinds(&maker, &trader).into_iter().map(|kind| {
        let mut preview = kind.body.clone();
        preview["dry_run"] = true.into();
        let preview: Value = trader.post(&kind.path, preview);
        let key = preview["key"].as_str().unwrap().to_string();
        let placed: Value = trader.post_with_key(&kind.path, Some(&key), kind.body.clone());
        assert_eq!(placed["message"], Value::Null);
        (kind, key)
    }));
    let items = ordered(&trader);
    for fault in ["stop", "power cut", "fork"] {
        match fault {
            "stop" => trader.stop(),
            "power cut" => trader.lose_power(),
            _ => {
                floor.bench.mine(Order::extend(1, LOAD));
                trader.holdings();
                floor.bench.mine(Order::reorganise(1, LOAD, 0));
                trader.holdings();
                trader.stop();
            }
        }
        trader.start();
        trader.holdings();
        for (Kind { path, body, .. }, key) in &orders {
            let repeated: Value = trader.post_with_key(path, Some(key), body.clone());
            assert_eq!(repeated["message"], Value::Null, "{path} after a {fault}");
        }
        assert_eq!(ordered(&trader), items, "after a {fault}");
    }
}
