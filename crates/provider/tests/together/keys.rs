//! The wallet's lock, its words and its backups, through the HTTP API.

use std::sync::atomic::{AtomicBool, Ordering};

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
fn a_previews_key_holds_across_running_copies_that_are_shown_no_mempool() {
    static IS_DEAF: AtomicBool = AtomicBool::new(true);
    let bench = Bench::new(1);
    let deaf = Deaf(|query| matches!(query, Query::Tags(_)) && IS_DEAF.load(Ordering::SeqCst));
    let hooks = Hooks { tap: Box::new(deaf), ..bench.hooks() };
    let _provider = bench.provider_with(0, bench.config("p0"), rpc(&bench.base), hooks);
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
        assert_eq!(trader.post("/send", Some("rent"), at(2)).1["code"], "key_unverifiable");
        assert!(trader.get("")["other_copy"].is_string());
    }
    assert!(first.ok("/only-copy", json!({}))["other_copy"].is_null());
    assert_eq!(first.post("/send", Some("rent"), at(2)).1["code"], "rescanning");
    IS_DEAF.store(false, Ordering::SeqCst);
    eventually(|| match first.post("/send", Some("rent"), at(2)) {
        (200, _) => Ok(()),
        (_, refusal) => Err(refusal.to_string()),
    });
}

#[test]
fn a_wallet_that_never_stopped_refuses_the_bare_key_of_its_copys_unmined_order() {
    let bench = Bench::new(1);
    let _provider = bench.provider(0);
    let first = Trader::funded(&bench, "first", &MemoryDisk::new(), "");
    let copy = Trader::start(&bench, "copy", &MemoryDisk::new());
    copy.ok("/restore", json!({ "backup": first.get("/backup")["backup"], "passphrase": "" }));
    copy.expect(|balance| balance.coin.spendable == COIN.into());
    copy.ok("/only-copy", json!({}));
    let order = json!({ "to": bench.owners[0].to_string(), "amount": "1" });
    let txid = copy.post("/send", Some("rent"), order.clone()).1["txid"].take();
    eventually(|| copy.mempool().contains(&txid).then_some(()).ok_or("not sent".into()));
    // The wallet can't afford this, so it may be repeated if the provider is slow.
    let order = json!({ "to": order["to"], "amount": "999999999999" });
    eventually(|| {
        let refusal = first.post("/send", Some("rent"), order.clone()).1;
        (refusal["code"] == "key_undecided").then_some(()).ok_or(refusal.to_string())
    });
}

#[test]
fn a_disk_image_repeats_no_order_that_a_restarted_provider_has_relayed_and_its_mempool_has_lost() {
    for (repeated, was_mined) in [(&[0, 1][..], false), (&[1], false), (&[0, 1], true)] {
        let (bench, disk) = (Bench::new(1), MemoryDisk::new());
        let (provider, base) = (bench.provider(0), bench.base.client());
        let payer = Trader::funded(&bench, "payer", &disk, "");
        let payee = Trader::start(&bench, "payee", &MemoryDisk::new());
        payee.ok("", json!({ "passphrase": "" }));
        let (script, to) = (payer.addresses().coin_script, payee.addresses().coin_address);
        let deposit = |sats| {
            base.faucet(&[Payment { script: script.clone(), sats, tokens: 0 }]).unwrap();
            bench.mine(Order::extend(1, LOAD));
        };
        let pay = |trader: &Trader, nth: u64| {
            let order = json!({ "to": to, "amount": (9_000 + nth).to_string() });
            let txid = eventually(|| {
                match trader.post("/send", Some(&format!("rent-{nth}")), order.clone()) {
                    (200, mut item) => Ok(item["txid"].take()),
                    (_, refusal) => Err(refusal.to_string()),
                }
            });
            let raw = || base.call::<String>("getrawtransaction", json!([txid]));
            eventually(|| raw().map_err(|error| error.to_string()))
        };
        deposit(2 * COIN);
        payer.expect(|balance| balance.coin.spendable == (3 * COIN).into());
        let image = disk.fork();
        let lost = [0, 1].map(|nth| pay(&payer, nth));
        // A provider that stops within a moment of relaying an order may not have saved its tag.
        let last: bitcoin::Transaction =
            bitcoin::consensus::encode::deserialize_hex(&lost[1]).unwrap();
        let last = last.compute_txid();
        eventually(|| {
            let files = std::fs::read_dir(bench.config("p0").folder).unwrap().flatten();
            let files = files.filter(|it| it.file_name().to_string_lossy().starts_with("relayed-"));
            let mut saved = files.flat_map(|it| std::fs::read(it.path()));
            let has_it = saved.any(|bytes| bytes.windows(32).any(|it| *it == last[..]));
            has_it.then_some(()).ok_or("the tag is not saved".into())
        });
        let mut provider = Some(provider);
        if was_mined {
            bench.mine(Order::extend(1, LOAD));
            payer.expect(|it| it.coin.total.is_some() && it.coin.block == bench.tip());
            // A preview has the provider find the coins spent, once its last reading is too old.
            std::thread::sleep(std::time::Duration::from_secs(1));
            let preview = json!({ "to": to, "amount": "9000", "dry_run": true });
            eventually(|| match payer.post("/send", None, preview.clone()) {
                (200, _) => Ok(()),
                (_, refusal) => Err(refusal.to_string()),
            });
            drop(payer);
            bench.mine(Order { mempool: false, ..Order::reorganise(1, LOAD, 0) });
        } else {
            drop(payer);
            bench.stop(provider.take().unwrap());
        }
        base.call::<Value>("lab_forget", json!([])).unwrap();
        deposit(COIN / 10);

        let _provider = provider.unwrap_or_else(|| bench.provider(0));
        let image = Trader::start(&bench, "image", &image);
        image.expect(|balance| balance.coin.spendable == (3 * COIN + COIN / 10).into());
        repeated.iter().for_each(|&nth| _ = pay(&image, nth));
        bench.mine(Order::extend(1, LOAD));
        lost.iter().for_each(|raw| _ = base.call::<Value>("sendrawtransaction", json!([raw])));
        bench.mine(Order::extend(1, LOAD));
        let paid = payee.expect(|it| it.coin.total.is_some() && it.coin.block == bench.tip());
        assert_eq!(paid.coin.total, Some(18_001.into()), "{repeated:?}");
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
fn a_copy_refuses_a_used_key_at_whatever_moment_its_disk_recovers() {
    const ENOSPC: i32 = 28;
    let (bench, disk) = (Bench::new(1), MemoryDisk::new());
    let _provider = bench.provider(0);
    let payer = Trader::funded(&bench, "payer", &MemoryDisk::new(), "");
    let backup = payer.get("/backup")["backup"].take();
    let rent = json!({ "to": payer.addresses().coin_address, "amount": "9000" });
    let txid = payer.post("/send", Some("rent"), rent.clone()).1["txid"].take();
    eventually(|| payer.mempool().contains(&txid).then_some(()).ok_or("not sent".into()));
    drop(payer);

    let copy = Trader::start(&bench, "copy", &disk);
    copy.ok("/restore", json!({ "backup": backup, "passphrase": "" }));
    copy.expect(|balance| balance.coin.spendable == COIN.into());
    copy.ok("/only-copy", json!({}));
    for failures in 1..24 {
        disk.fail_calls(0..failures, ENOSPC);
        // A write that fails makes the node read the wallet anew.
        copy.post("/receive", None, json!({ "fresh": true, "resume_from": 0 }));
        let reply = eventually(|| match copy.post("/send", Some("rent"), rent.clone()) {
            (500.., reply) => Err(reply.to_string()),
            (_, reply) => Ok(reply),
        });
        assert_eq!(reply["code"], "key_undecided", "after {failures} failures: {reply}");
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
