//! The wallet's lock, its words and its backups, through the HTTP API.

use kestrel_basechain::Order;
use kestrel_node::Hooks;
use kestrel_protocol::{Input, Machine, Message, Now, Service, Tap};
use kestrel_store::MemoryDisk;
use kestrel_traffic::Payment;
use kestrel_wallet::query::{self, Query};
use serde_json::{Value, json};

use crate::bench::{Bench, LOAD, eventually, rpc};
use crate::trader::{COIN, Trader};

const WORDS: &str = "legal winner thank year wave sausage worth useful legal winner thank yellow";

#[test]
fn a_new_wallet_locks_by_itself_and_another_extension_does_not_unlock_it() {
    let bench = Bench::new(1);
    let _provider = bench.provider(0);
    let [made, restored] =
        ["made", "restored"].map(|it| Trader::start(&bench, it, &MemoryDisk::new()));
    made.ok("", json!({ "passphrase": "secret", "kdf_memory_mib": 8 }));
    restored.ok("/restore", json!({ "words": WORDS, "passphrase": "secret", "kdf_memory_mib": 8 }));
    for trader in [&made, &restored] {
        assert!(trader.get("")["locks_at"].is_u64());
    }
    restored.ok("/lock", json!({}));
    restored.expect(|balance| balance.coin.total.is_some());
    let info = restored.ok("/extension", json!({ "passphrase": "secret", "extension": "x" }));
    assert_eq!([&info["locked"], &info["has_extension"]], [true, true]);
}

#[test]
fn nothing_is_signed_once_an_unlocking_has_run_out_although_no_timer_has_fired() {
    let bench = Bench::new(1);
    let _provider = bench.provider(0);
    let trader = Trader::funded(&bench, "trader", &MemoryDisk::new(), "secret");
    let info = trader.ok("/unlock", json!({ "passphrase": "secret", "seconds": 0 }));
    let order = json!({ "to": bench.owners[0].to_string(), "amount": "1" });
    assert_eq!(
        (&info["locked"], trader.refusal("/send", order)),
        (&json!(true), "403 locked".into())
    );
}

/// A provider that keeps nodes synced, and never answers these queries of their wallets.
struct Deaf(fn(Query) -> bool);

impl Tap for Deaf {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        let is_ignored = matches!(
            &input,
            Input::Received { message: Message::Ask { service: Service::Wallet, body, .. }, .. }
                if query::decode(body).is_none_or(self.0)
        );
        if !is_ignored {
            machine.handle(now, input);
        }
    }
}

#[test]
fn a_wallet_is_not_replaced_before_its_search_has_shown_it_to_be_empty() {
    let bench = Bench::new(1);
    let hooks = Hooks { tap: Box::new(Deaf(|_| true)), ..bench.hooks() };
    let _provider = bench.provider_with(0, bench.config("p0"), rpc(&bench.base), hooks);
    let trader = Trader::start(&bench, "trader", &MemoryDisk::new());
    trader.ok("/restore", json!({ "words": WORDS, "passphrase": "" }));
    let refusal = trader.refusal("/extension", json!({ "passphrase": "", "extension": "x" }));
    assert_eq!(refusal, "503 rescanning");
}

/// The key that an order's preview gives out.
fn key_for(trader: &Trader, order: &Value) -> String {
    let mut dry_run = order.clone();
    dry_run["dry_run"] = true.into();
    trader.ok("/send", dry_run)["key"].as_str().unwrap().into()
}

#[test]
fn a_previews_key_holds_across_running_copies_and_its_dearer_version_replaces_the_other() {
    let bench = Bench::new(1);
    let _provider = bench.provider(0);
    let first = Trader::funded(&bench, "first", &MemoryDisk::new(), "");
    let copy = Trader::start(&bench, "copy", &MemoryDisk::new());
    copy.ok("/restore", json!({ "backup": first.get("/backup")["backup"], "passphrase": "" }));
    copy.expect(|balance| balance.coin.spendable == COIN.into());

    let at =
        |rate: u32| json!({ "to": bench.owners[0].to_string(), "amount": "1", "fee_rate": rate });
    let key = key_for(&first, &at(2));
    assert_ne!(key, key_for(&first, &at(2)));
    let [_, dearer] = [(&first, 2), (&copy, 20)].map(|(trader, rate)| {
        let (status, item) = trader.post("/send", Some(&key), at(rate));
        assert_eq!(status, 200, "{item}");
        eventually(|| {
            trader.mempool().contains(&item["txid"]).then_some(()).ok_or("not sent".into())
        });
        item
    });
    copy.confirm(&dearer);
    for trader in [&first, &copy] {
        trader.expect(|balance| balance.tokens.total == 999.into());
        let item = trader.post("/send", Some(&key.to_uppercase()), at(2)).1;
        assert_eq!((&item["txid"], &item["state"]), (&dearer["txid"], &json!("confirmed")));
        assert_eq!(trader.post("/send", Some(&key[..40]), at(2)).1["code"], "bad_request");
        assert_eq!(trader.post("/send", Some("rent"), at(2)).1["code"], "bare_key");
        assert!(trader.get("")["other_copy"].is_string());
    }
    assert!(first.ok("/only-copy", json!({}))["other_copy"].is_null());
    assert_eq!(first.post("/send", Some("rent"), at(2)).0, 200);
}

#[test]
fn the_refusal_of_a_bare_key_has_a_preview_whose_key_places_the_order() {
    let bench = Bench::new(1);
    let _provider = bench.provider(0);
    let trader = Trader::funded(&bench, "trader", &MemoryDisk::new(), "");
    let order = |amount: &str| json!({ "to": bench.owners[0].to_string(), "amount": amount });
    let (status, refusal) = trader.post("/send", Some("rent"), order("1"));
    assert_eq!((status, &refusal["code"]), (409, &json!("bare_key")));
    assert_eq!((&refusal["preview"]["tokens"], trader.mempool()), (&json!("-1"), Vec::new()));
    let key = refusal["preview"]["key"].as_str().unwrap();
    assert!(refusal["message"].as_str().unwrap().ends_with(key));
    let [first, again] = [(); 2].map(|()| trader.post("/send", Some(key), order("1")));
    assert_eq!((first.0, &first.1["id"]), (200, &again.1["id"]));

    let refusal = trader.post("/send", Some("rent"), order("999999")).1;
    assert_eq!((&refusal["code"], &refusal["preview"]), (&json!("bare_key"), &Value::Null));
    assert!(refusal["message"].as_str().unwrap().contains("this needs 999999 KST"), "{refusal}");
}

#[test]
fn a_provider_lets_a_disk_image_replace_no_order_but_lets_the_wallet_bump_its_own() {
    // The contested coin is mined, or is the change of a transaction that both copies know.
    for has_parent in [false, true] {
        let (bench, disk) = (Bench::new(1), MemoryDisk::new());
        let provider = bench.provider(0);
        let payer = Trader::funded(&bench, "payer", &disk, "");
        let to = bench.owners[0].to_string();
        let sent = |trader: &Trader, path: &str, body: Value| {
            let item = trader.ok(path, body);
            let is_sent = || trader.mempool().contains(&item["txid"]);
            eventually(|| is_sent().then_some(()).ok_or("not sent".into()));
            item
        };
        let at = |rate: u32| json!({ "to": to, "amount": "1", "fee_rate": rate });
        has_parent.then(|| sent(&payer, "/send", at(2)));
        let image = disk.fork();
        let rent = sent(&payer, "/send", at(2));
        // It forgets the tags that it has relayed.
        bench.stop(provider);
        let _provider = bench.provider(0);

        let image = Trader::start(&bench, "image", &image);
        image.balance();
        let path = format!("/history/{}", image.ok("/send", at(50))["id"]);
        let reason = eventually(|| {
            image.get(&path)["rejected"].as_str().map(String::from).ok_or("no verdict".into())
        });
        assert!(reason.contains("another copy") && payer.mempool().contains(&rent["txid"]));
        payer.balance();
        sent(&payer, &format!("/history/{}/bump", rent["id"]), json!({}));
    }
}

#[test]
fn a_passphrase_that_would_go_unused_and_a_search_from_the_future_are_refused() {
    let bench = Bench::new(1);
    let _provider = bench.provider(0);
    let [old, new] = ["old", "new"].map(|name| Trader::start(&bench, name, &MemoryDisk::new()));
    old.ok("", json!({ "passphrase": "" }));
    let body = json!({ "backup": old.get("/backup")["backup"], "passphrase": "secret" });
    assert_eq!(new.refusal("/restore", body), "400 bad_request");
    assert_eq!(old.refusal("/rescan", json!({ "from_height": 99_999_999 })), "400 bad_request");
}

#[test]
fn a_full_disk_still_gives_the_words_a_backup_and_the_history() {
    let (bench, disk) = (Bench::new(1), MemoryDisk::new());
    let _provider = bench.provider(0);
    let trader = Trader::funded(&bench, "trader", &disk, "secret");
    let (script, items) = (trader.addresses().token_script, trader.get("/history")["items"].take());
    disk.set_capacity(Some(0));
    bench.base.client().faucet(&[Payment { script, sats: 1_000, tokens: 7 }]).unwrap();
    bench.mine(Order::extend(1, LOAD));
    eventually(|| {
        (trader.get("/balance")["code"] == "storage").then_some(()).ok_or("saved".into())
    });

    assert!(trader.ok("/words", json!({ "passphrase": "secret" }))["words"].is_string());
    assert_eq!(trader.ok("/lock", json!({}))["locked"], true);
    let history = trader.get("/history");
    assert_eq!(history["items"].as_array().unwrap().len(), items.as_array().unwrap().len());
    assert!(history["incomplete"].as_str().unwrap().contains("as last saved"));
    assert_eq!(trader.get("/history.csv")["code"], "storage");
    let copy = Trader::start(&bench, "copy", &MemoryDisk::new());
    copy.ok(
        "/restore",
        json!({ "backup": trader.get("/backup")["backup"], "passphrase": "secret" }),
    );
    copy.expect(|balance| balance.tokens.total == 1_007.into());
}

#[test]
fn a_repeated_order_gets_its_item_on_a_full_disk() {
    let (bench, disk) = (Bench::new(1), MemoryDisk::new());
    let _provider = bench.provider(0);
    let trader = Trader::funded(&bench, "trader", &disk, "");
    trader.ok("/only-copy", json!({}));
    let payment = json!({ "to": trader.addresses().token_address, "amount": "5" });
    let (status, first) = trader.post("/send", Some("rent"), payment.clone());
    assert_eq!(status, 200, "{first}");
    let script = trader.addresses().token_script;
    disk.set_capacity(Some(0));
    bench.base.client().faucet(&[Payment { script, sats: 1_000, tokens: 7 }]).unwrap();
    bench.mine(Order::extend(1, LOAD));
    eventually(|| {
        (trader.get("/balance")["code"] == "storage").then_some(()).ok_or("saved".into())
    });

    let (status, again) = trader.post("/send", Some("rent"), payment.clone());
    assert_eq!((status, &again["id"]), (200, &first["id"]), "{again}");
    assert_eq!(trader.post("/send", Some("tax"), payment).1["code"], "storage");
}

#[test]
fn a_copy_refuses_a_bare_key_at_whatever_moment_its_disk_recovers() {
    const ENOSPC: i32 = 28;
    let (bench, disk) = (Bench::new(1), MemoryDisk::new());
    let _provider = bench.provider(0);
    let payer = Trader::funded(&bench, "payer", &MemoryDisk::new(), "");
    payer.ok("/only-copy", json!({}));
    let rent = json!({ "to": payer.addresses().coin_address, "amount": "9000" });
    let copy = Trader::start(&bench, "copy", &disk);
    copy.ok("/restore", json!({ "backup": payer.get("/backup")["backup"], "passphrase": "" }));
    copy.expect(|balance| balance.coin.spendable == COIN.into());
    for failures in 1..24 {
        disk.fail_calls(0..failures, ENOSPC);
        // A write that fails makes the node read the wallet anew.
        copy.post("/receive", None, json!({ "fresh": true, "resume_from": 0 }));
        let reply = eventually(|| match copy.post("/send", Some("rent"), rent.clone()) {
            (500.., reply) => Err(reply.to_string()),
            (_, reply) => Ok(reply),
        });
        assert_eq!(reply["code"], "bare_key", "after {failures} failures: {reply}");
    }
}

#[test]
fn a_stream_of_events_does_not_resume_on_a_restored_wallet() {
    let bench = Bench::new(1);
    let _provider = bench.provider(0);
    let old = Trader::funded(&bench, "old", &MemoryDisk::new(), "");
    let (words, backup) = (old.ok("/words", json!({ "passphrase": "" })), old.get("/backup"));
    let first = old.events(&json!(0), 1).next().unwrap();
    let after_first = format!("/events?after={}", first["cursor"].as_str().unwrap());
    assert_eq!((&first["number"], old.status_of(&after_first)), (&json!(1), 200));
    for (way, text) in [("words", &words["words"]), ("backup", &backup["backup"])] {
        let new = Trader::start(&bench, way, &MemoryDisk::new());
        new.ok("/restore", json!({ way: text, "passphrase": "" }));
        new.expect(|balance| balance.coin.total.is_some());
        assert_eq!(new.events(&json!(0), 2).count(), 2);
        assert_eq!(new.status_of(&after_first), 410);
    }
}
