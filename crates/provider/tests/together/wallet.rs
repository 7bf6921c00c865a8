//! The wallet through its HTTP API, against providers that lie to it and a disk that fails.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, RwLock};

use bytes::Bytes;
use kestrel_basechain::Order;
use kestrel_liars::Liar;
use kestrel_node::{Hooks, Node};
use kestrel_scenario::{Lie, Lying};
use kestrel_store::{Disk, MemoryDisk};
use kestrel_traffic::{Load, Payment};
use kestrel_wallet::api::Units;
use kestrel_wallet::query::Query;
use serde_json::{Value, json};

use crate::bench::{Bench, LOAD, agent, call, eventually, key, rpc, url};
use crate::trader::{Count, Trader, liar, liar_with};

#[test]
fn one_honest_provider_is_enough_to_find_deposits_and_to_swap() {
    let bench = Bench::new(5);
    let _liars = [(0, Lie::Omit), (1, Lie::Truncate), (2, Lie::Omit)]
        .map(|(index, lie)| liar(&bench, index, lie));
    // Those three earn blame, and a node with no other provider signs nothing. This one leaves no proof.
    let _unblamed = liar_with(&bench, 4, &[Lie::Withhold, Lie::Omit], bench.config("p4"));
    let honest = bench.provider(3);
    let [seller, buyer] =
        ["seller", "buyer"].map(|name| Trader::funded(&bench, name, &MemoryDisk::new(), ""));
    seller.balance();
    let sale = seller.ok("/sell", json!({ "tokens": "400", "price": "50000" }));
    seller.confirm(&sale);
    buyer.balance();

    // The liars acknowledge the swap and drop it, until the honest provider is back.
    bench.stop(honest);
    let purchase = buyer.ok("/take", json!({ "offer": sale["offer"]["text"] }));
    assert_eq!(buyer.mempool(), Vec::<Value>::new());
    let _honest = bench.provider(3);
    buyer.confirm(&purchase);
    assert_eq!(
        [&seller, &buyer].map(|trader| trader.balance().tokens.total),
        [Units(600), Units(1_400)]
    );
}

#[test]
fn a_final_swap_survives_power_loss_and_a_rebuilt_ledger_and_events_resume() {
    let (bench, disk) = (Bench::new(1), MemoryDisk::new());
    let _provider = bench.provider(0);
    let (seller, buyer) = (
        Trader::funded(&bench, "seller", &MemoryDisk::new(), ""),
        Trader::funded(&bench, "buyer", &disk, ""),
    );
    seller.balance();
    let sale = seller.ok("/sell", json!({ "tokens": "400", "price": "50000" }));
    seller.confirm(&sale);
    buyer.balance();
    let start = buyer.get("/history")["cursor"].take();
    let live = buyer.events(&start, 6);
    let purchase = buyer.ok("/take", json!({ "offer": sale["offer"]["text"] }));
    buyer.confirm(&purchase);
    assert_eq!(buyer.state(&purchase), "confirmed");
    bench.mine(Order { mempool: false, ..Order::reorganise(1, LOAD, 0) });
    assert_eq!(buyer.state(&purchase), "reorged");
    buyer.confirm(&purchase);
    bench.mine(Order::extend(6, LOAD));
    assert_eq!(buyer.state(&purchase), "final");
    let live: Vec<_> = live.collect();
    let of_purchase = live
        .iter()
        .filter(|event| event["id"] == purchase["id"] || event["type"] == "reorganisation");
    let told: Vec<_> =
        of_purchase.map(|event| event.get("state").unwrap_or(&event["type"])).collect();
    assert_eq!(told[..4], ["pending", "confirmed", "reorganisation", "reorged"]);

    let (balance, history) = (buyer.balance(), buyer.get("/history"));
    disk.fail_after(0);
    drop(buyer);
    disk.lose_power(1);
    for file in disk.list().unwrap().iter().filter(|file| !file.name.starts_with("wallet")) {
        disk.remove(&file.name).unwrap();
    }
    let buyer = Trader::start(&bench, "buyer", &disk);
    assert_eq!((buyer.balance(), buyer.get("/history")), (balance, history));
    assert_eq!(buyer.events(&live[1]["cursor"], 4).collect::<Vec<_>>(), live[2..]);
    let resumed = |after: &str| buyer.status_of(&format!("/events?after={after}"));
    assert_eq!(resumed(buyer.get("/history")["cursor"].as_str().unwrap()), 200);
    assert_eq!(resumed(&format!("{}-{:016x}", live[1]["number"], 1)), 410);
    assert_eq!([resumed("7-x"), resumed(&live[1]["number"].to_string())], [400; 2]);

    // Client generators keep only a plain object.
    let described = &call(&buyer.node, "/v1/openapi.json", &[]).1["components"]["schemas"]["Event"];
    let fields = |object: &Value| Vec::from_iter(object.as_object().unwrap().keys().cloned());
    let sent: std::collections::BTreeSet<_> = live.iter().flat_map(fields).collect();
    assert_eq!(sent, fields(&described["properties"]).into_iter().collect());
}

#[test]
fn a_node_cancels_again_when_a_cancellation_is_lost() {
    let bench = Bench::new(1);
    let liar = Liar::new(bench.network.id(), bench.network.mark, Some((0, key(0))));
    let (switch, hooks) = (liar.switch(), Hooks { tap: Box::new(liar), ..bench.hooks() });
    let _provider = bench.provider_with(0, bench.config("p0"), rpc(&bench.base), hooks);
    let traders = ["trader", "seller", "rival"]
        .map(|name| Trader::funded(&bench, name, &MemoryDisk::new(), ""));
    let [own, theirs] = [0, 1].map(|who| {
        traders[who].balance();
        let sale = traders[who].ok("/sell", json!({ "tokens": "400", "price": "50000" }));
        traders[who].confirm(&sale);
        sale
    });
    let [trader, _, rival] = &traders;
    let take = json!({ "offer": theirs["offer"]["text"] });
    trader.balance();
    rival.balance();
    let won = rival.ok("/take", take.clone());
    eventually(|| rival.mempool().contains(&won["txid"]).then_some(()).ok_or("not sent".into()));
    // Told that its purchase is accepted, the trader adds its change to the offer's reserve.
    switch.set(Some(Lying { lies: vec![Lie::DropSwaps], toward: 1.0, together: false, plot: 1 }));
    let lost = trader.ok("/take", json!({ "offer": take["offer"], "fee_rate": 1.0 }));
    let first = trader.ok(&format!("/history/{}/cancel", own["id"]), json!({ "fee_rate": 20.0 }));
    rival.confirm(&won);
    assert_eq!(trader.state(&lost), "conflicted");
    switch.set(None);

    let last = eventually(|| {
        bench.mine(Order::extend(1, LOAD));
        let state = trader.state(&own);
        let item = trader.get(&format!("/history/{}", own["id"]));
        (state == "cancelled").then_some(item).ok_or(state.to_string())
    });
    assert_ne!(last["txid"], first["txid"]);
}

#[test]
fn a_payment_ends_once_a_fork_has_replaced_the_parent_of_its_deposit() {
    let bench = Bench::new(1);
    let _provider = bench.provider(0);
    let [shop, other] = ["shop", "other"].map(|it| Trader::start(&bench, it, &MemoryDisk::new()));
    // The faucet pays the shop from the change of its payment to the other.
    for trader in [&other, &shop] {
        trader.ok("", json!({ "passphrase": "" }));
        let payment = Payment { script: trader.addresses().coin_script, sats: 500_000, tokens: 0 };
        bench.base.client().faucet(&[payment]).unwrap();
    }
    bench.mine(Order::extend(1, LOAD));
    shop.expect(|balance| balance.coin.spendable == Units(500_000));
    let bill = shop.ok("/send", json!({ "to": other.addresses().coin_address, "amount": "9000" }));
    bench.mine(Order { cancel: true, ..Order::reorganise(1, LOAD, 0) });
    eventually(|| (shop.state(&bill) == "conflicted").then_some(()).ok_or("it is open".into()));
    shop.expect(|it| (it.coin.total, it.coin.pending) == (Some(Units(0)), Units(0)));
}

#[test]
fn an_order_that_cannot_be_saved_is_never_sent() {
    let (bench, disk) = (Bench::new(1), MemoryDisk::new());
    let _provider = bench.provider(0);
    let trader = Trader::funded(&bench, "trader", &disk, "secret");
    let order = |amount: &str| json!({ "to": bench.owners[0].to_string(), "amount": amount });
    disk.set_capacity(Some(0));
    assert_eq!(trader.refusal("/send", order("7")), "507 storage");
    disk.set_capacity(None);

    trader.ok("/only-copy", json!({}));
    let [first, again] = [(); 2].map(|()| trader.post("/send", Some("k"), order("5")));
    assert_eq!((first.0, &first.1["id"]), (200, &again.1["id"]));
    assert_eq!(trader.post("/send", Some("k"), order("6")).1["code"], "key_reused");
    trader.confirm(&first.1);
    drop(trader);
    let trader = Trader::start(&bench, "trader", &disk);
    assert_eq!((trader.balance().tokens.spendable, trader.mempool()), (Units(995), vec![]));
}

#[test]
fn every_method_of_every_wallet_route_needs_the_token() {
    let bench = Bench::new(1);
    let _provider = bench.provider(0);
    let Trader { node, .. } = &Trader::funded(&bench, "trader", &MemoryDisk::new(), "");
    let described = call(node, "/v1/openapi.json", &[]).1;
    let mut paths = described["paths"].as_object().unwrap().clone();
    paths.retain(|path, _| path.starts_with("/v1/wallet"));
    assert!(paths.contains_key("/v1/wallet/send"), "{paths:?}");
    for (path, methods) in paths {
        let url = url(node, &path.replace("{id}", "1"));
        for method in methods.as_object().unwrap().keys() {
            let reply = match method.as_str() {
                "get" => agent().get(&url).call(),
                "post" => agent().post(&url).send_empty(),
                other => panic!("{path} has the untested method {other}"),
            };
            assert_eq!(reply.unwrap().status(), 401, "{method} {path} needs the token");
        }
    }
}

#[test]
fn the_wallet_is_guarded_and_moves_by_backup() {
    let (bench, disk) = (Bench::new(1), MemoryDisk::new());
    let provider = bench.provider(0);
    drop(Trader::funded(&bench, "old", &disk, "secret"));
    let old = Trader::start(&bench, "old", &disk);
    let (balance, to) = (old.balance(), bench.owners[0].to_string());
    let pay = json!({ "to": to, "amount": "5" });
    for (path, body, refusal) in [
        ("", json!({ "passphrase": "" }), "409 wallet_exists"),
        ("/send", pay.clone(), "403 locked"),
        ("/unlock", json!({ "passphrase": "guess" }), "403 wrong_passphrase"),
        ("/send", json!({ "to": to, "amount": "5", "dryrun": true }), "400 bad_request"),
        ("/send", json!({ "to": to, "amount": "5.5" }), "400 bad_request"),
        ("/send", json!({ "to": to, "amount": "-5" }), "400 bad_amount"),
        ("/send", json!({ "to": to, "amount": "5", "fee_rate": 1e9 }), "400 bad_amount"),
        ("/send", json!({ "to": to[..30], "amount": "5" }), "400 bad_address"),
        ("/send", json!({ "to": to, "amount": "1001" }), "422 insufficient_tokens"),
        ("/take", json!({ "offer": to }), "400 bad_offer"),
        ("/history/99/bump", json!({}), "404 not_found"),
        ("/history/1/cancel", json!({}), "409 wrong_state"),
    ] {
        assert_eq!(old.refusal(path, body), refusal);
    }
    let (new, backup) =
        (Trader::start(&bench, "new", &MemoryDisk::new()), old.get("/backup")["backup"].take());
    assert_eq!(new.get("/balance")["code"], "no_wallet");
    assert_eq!(
        new.refusal("/restore", json!({ "backup": backup, "passphrase": "" })),
        "403 wrong_passphrase"
    );
    new.ok("/restore", json!({ "backup": backup, "passphrase": "secret" }));
    assert_eq!(new.expect(|it| it.coin.total.is_some()), balance);
    assert_eq!(new.refusal("/words", json!({ "passphrase": "" })), "403 wrong_passphrase");
    assert_eq!(
        new.ok("/words", json!({ "passphrase": "secret" }))["words"]
            .as_str()
            .unwrap()
            .split(' ')
            .count(),
        12
    );
    new.confirm(&new.ok("/send", pay.clone()));
    assert_eq!(old.balance().tokens.total, Units(995));
    new.ok("/unlock", json!({ "passphrase": "secret", "seconds": 1 }));
    eventually(|| (new.get("")["locked"] == true).then_some(()).ok_or("still unlocked".into()));

    bench.stop(provider);
    drop(old);
    let node =
        Node::start(bench.config("old"), Hooks { disk: Some(Arc::new(disk)), ..bench.hooks() })
            .unwrap();
    let alone = Trader::with(&bench, node, "old");
    alone.ok("/unlock", json!({ "passphrase": "secret" }));
    assert_eq!(
        (alone.refusal("/send", pay), alone.get("/balance")["code"].take()),
        ("503 unsynced".into(), "unsynced".into())
    );
    assert_eq!(alone.get("/history")["items"].as_array().unwrap().len(), 3);
}

/// A disk on which reading the wallet waits for a lock.
struct SlowWallet(MemoryDisk, Arc<RwLock<()>>);

impl kestrel_store::DiskOverlay for SlowWallet {
    fn under(&self) -> &dyn Disk {
        &self.0
    }

    fn map(&self, name: &str) -> io::Result<Bytes> {
        drop(name.starts_with("wallet").then(|| self.1.read()));
        self.0.map(name)
    }
}

#[test]
fn a_node_syncs_while_its_wallet_is_being_read_and_the_wallet_misses_no_block() {
    let (bench, disk, proofs) = (Bench::new(1), MemoryDisk::new(), Arc::new(AtomicUsize::new(0)));
    let count = Count(proofs.clone(), |query| matches!(query, Query::Proofs { .. }).into());
    let hooks = Hooks { tap: Box::new(count), ..bench.hooks() };
    let _provider = bench.provider_with(0, bench.config("p0"), rpc(&bench.base), hooks);
    let trader = Trader::start(&bench, "trader", &disk);
    trader.ok("", json!({ "passphrase": "" }));
    let script = trader.addresses().token_script;
    drop(trader);

    let gate = Arc::new(RwLock::new(()));
    let shut = gate.write();
    let hooks = Hooks { disk: Some(Arc::new(SlowWallet(disk, gate.clone()))), ..bench.hooks() };
    let trader =
        Trader::with(&bench, Node::start(bench.config("trader"), hooks).unwrap(), "trader");
    bench.base.client().faucet(&[Payment { script, sats: 1_000, tokens: 7 }]).unwrap();
    bench.mine(Order::extend(20, LOAD));
    bench.expect_current(&trader.node);
    drop(shut);
    assert_eq!(trader.balance().coin.total, Some(Units(1_000)));
    assert_eq!(proofs.load(Ordering::SeqCst), 0, "only a missed block needs a search");
}

#[test]
fn a_long_restore_ends_with_what_a_liar_hides_and_what_came_before_the_height_that_it_was_given() {
    let bench = Bench::new(2);
    let (_liar, _honest) = (liar(&bench, 0, Lie::Truncate), bench.provider(1));
    let lost = Trader::funded(&bench, "lost", &MemoryDisk::new(), "");
    let words = lost.ok("/words", json!({ "passphrase": "" }))["words"].take();
    bench.mine(Order::extend(300, Load::EMPTY));
    let found = Trader::start(&bench, "found", &MemoryDisk::new());
    found.ok("/restore", json!({ "words": words, "passphrase": "" }));
    let whole = lost.expect(|balance| balance.coin.unheard_providers == 0);
    found.expect(|balance| *balance == whole);
}

#[test]
fn tokens_wait_for_no_search_after_a_crash() {
    let (bench, disk) = (Bench::new(1), MemoryDisk::new());
    let provider = bench.provider(0);
    let trader = Trader::funded(&bench, "trader", &disk, "");
    // The wallet writes for the last time when its deposits become final.
    bench.mine(Order::extend(10, LOAD));
    trader.balance();
    bench.stop(provider);
    let _useless = liar(&bench, 0, Lie::IgnoreWallets);
    let written_at = bench.tip().height;
    bench.mine(Order::extend(120, LOAD));
    bench.expect_current(&trader.node);
    eventually(|| {
        let snapshot = crate::bench::status(&trader.node).storage.snapshot;
        snapshot.filter(|it| it.height > written_at).ok_or("no new snapshot".into())
    });
    disk.fail_after(0);
    drop(trader);
    disk.lose_power(1);

    let trader = Trader::start(&bench, "trader", &disk);
    let balance = trader.get("/balance");
    assert_eq!(balance["tokens"]["total"], "1000", "{balance}");
    assert_ne!(balance["coin"]["block"], balance["block"], "the search has ended");
}

#[test]
fn a_wallet_that_is_made_while_blocks_arrive_waits_for_no_search() {
    let bench = Bench::new(1);
    let _useless = liar(&bench, 0, Lie::IgnoreWallets);
    let trader = Trader::start(&bench, "trader", &MemoryDisk::new());
    std::thread::scope(|scope| {
        let slow = json!({ "passphrase": "secret", "kdf_memory_mib": 256 });
        let making = scope.spawn(|| trader.ok("", slow));
        while !making.is_finished() {
            bench.mine(Order::extend(1, LOAD));
            bench.expect_current(&trader.node);
        }
    });
    assert_eq!(trader.get("/balance")["tokens"]["total"], "0");
}
