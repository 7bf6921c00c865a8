//! What a trader is told before an order, and about the wallet's own listings.

use kestrel_market::api::Traded;
use kestrel_traffic::Payment;
use kestrel_wallet::api::{Activity, Addresses, Created, History, Preview, State};
use serde_json::{Value, json};

use crate::bench::eventually;
use crate::floor::Floor;

#[test]
fn every_kind_of_trade_shows_its_unit_price_and_warns_of_a_bad_one() {
    let floor = Floor::new();
    let [seller, buyer] = floor.traders(["seller", "buyer"]);
    seller.run::<Activity>("sell 100 --for 0.0002 --yes");
    let dear: Activity = seller.run("sell 10 --for 0.0002 --yes");
    floor.mine(2);
    buyer.expect_book(&[(100, 20_000), (10, 20_000)], &[]);
    buyer.run::<Traded>("buy 100 --for 0.0002 --yes");
    floor.mine(1);
    seller.holdings();
    seller.run::<Activity>("buy 100 --for 0.0001 --live --fee-budget 0 --yes");
    buyer.expect_book(&[(10, 20_000)], &[(100, 10_000)]);

    let take = format!("offer take {}", dear.offer.unwrap().text.unwrap());
    for (order, each, warning) in [
        ("sell 250 --for 0.000002", "0.0000000080000", "99% below"),
        ("sell 250 --for 0.00005 --live", "0.00000020000", "90% below"),
        ("sell 100 --now", "0.0000010000", "50% below"),
        ("buy 10", "0.000020000", "900% above"),
        ("buy 10 --for 0.0002 --live", "0.000020000", "900% above"),
        (&take, "0.000020000", "900% above"),
    ] {
        let shown = buyer.text(&format!("{order} --dry-run")).unwrap();
        assert!(
            shown.contains(&format!("{each} coin per KST")) && shown.contains(warning),
            "{shown}"
        );
        let json: Value = buyer.run(&format!("{order} --dry-run"));
        assert!(json["warnings"][0].as_str().unwrap().contains(warning), "{json}");
    }
    let fair: Preview = buyer.run("sell 100 --for 0.0002 --dry-run");
    assert!(!fair.advice.warning.unwrap().contains("Check the price"));
    let keyed = buyer.command("sell 250 --for 0.000002 --yes --key k").output().unwrap();
    assert!(String::from_utf8(keyed.stderr).unwrap().contains("99% below"));
}

#[test]
fn a_dry_run_refuses_what_its_order_would_and_bounds_its_fees() {
    let floor = Floor::new();
    let [maker, taker, rival] = floor.traders(["maker", "taker", "rival"]);
    let script = maker.run::<Addresses>("receive").token_script;
    let stock = vec![Payment { script, sats: 546, tokens: 500 }; 10];
    floor.bench.base.client().faucet(&stock).unwrap();
    rival.run::<Activity>("sell 50 --for 0.0001 --yes");
    floor.mine(2);
    maker.holdings();
    maker.run::<Activity>("sell 5900 --for 0.059 --live --least 100 --yes");
    maker.run::<Activity>("buy 2000 --for 0.002 --live --fee-budget 0 --yes");
    taker.expect_book(&[(50, 10_000), (5_900, 5_900_000)], &[(2_000, 200_000)]);
    taker.run::<Traded>("buy 50 --for 0.0001 --yes");
    floor.await_mempool(1);

    assert!(taker.text("balance").unwrap().contains("waiting    50 KST"));
    for (trader, order, complaint) in [
        (&taker, "sell 1051 --now --for 0.001", "1050 can be spent now"),
        (&taker, "sell 1051 --for 0.001 --live", "this needs 1051 KST"),
        (&maker, "buy 50 --for 0.0001", "nothing in the book"),
    ] {
        for how in ["--dry-run", "--yes --key k"] {
            let refusal = trader.text(&format!("{order} {how}")).unwrap_err();
            assert!(refusal.contains(complaint), "{order} {how}: {refusal}");
        }
    }

    let shown: Traded = taker.run("buy 5900 --dry-run");
    let body = |max_fee: i128| serde_json::json!({"tokens": "5900", "limit": shown.limit, "max_fee": max_fee.to_string()});
    assert_eq!(
        taker.post::<Value>("/v1/market/buy", body(shown.fee.unwrap().0))["code"],
        "changed"
    );
    let bought: Traded = serde_json::from_value(
        taker.post::<Value>("/v1/market/buy", body(shown.max_fee.unwrap().0)),
    )
    .unwrap();
    assert_eq!(bought.tokens.0, 5_900);
    assert!(
        2 * shown.fee.unwrap().0 < bought.fee.unwrap().0 && bought.fee <= shown.max_fee,
        "{shown:?} {bought:?}"
    );
}

#[test]
fn a_quote_leaves_the_book_with_the_lock_says_so_and_returns_with_the_unlock() {
    let floor = Floor::new();
    let [taker] = floor.traders(["taker"]);
    let maker = floor.newcomer("maker");
    let secret = serde_json::json!({"passphrase": "secret"});
    maker.post::<Value>(
        "/v1/wallet",
        serde_json::json!({"passphrase": "secret", "kdf_memory_mib": 8}),
    );
    let [maker] = floor.funded([maker]);
    let quote: Activity = maker.run("sell 400 --for 0.004 --live --minutes 1440 --yes");
    taker.expect_book(&[(400, 400_000)], &[]);
    let shown = || maker.text(&format!("history {}", quote.id)).unwrap();

    maker.run::<Value>("wallet lock");
    assert!(shown().contains("paused because the wallet is locked"), "{}", shown());
    taker.expect_book(&[], &[]);
    maker.post::<Value>("/v1/wallet/unlock", secret);
    assert!(shown().contains("open to takers"), "{}", shown());
    taker.expect_book(&[(400, 400_000)], &[]);
    assert_eq!(taker.run::<Traded>("buy 30 --for 0.0003 --yes").tokens.0, 30);
}

#[test]
fn a_restore_from_words_knows_its_own_listings_in_the_book() {
    let floor = Floor::new();
    let [witness] = floor.traders(["witness"]);
    let lost = floor.newcomer("lost");
    let Created { words, .. } = lost.run("wallet create --no-passphrase");
    let [mut lost] = floor.funded([lost]);
    let offer: Activity = lost.run("sell 100 --for 0.0002 --yes");
    floor.mine(1);
    lost.holdings();
    lost.run::<Activity>("sell 100 --for 0.0003 --live --yes");
    witness.expect_book(&[(100, 20_000), (100, 30_000)], &[]);
    lost.lose_power();

    let found = floor.newcomer("found");
    found.post::<Value>(
        "/v1/wallet/restore",
        serde_json::json!({"words": *words, "passphrase": ""}),
    );
    let item = eventually(|| {
        let History { items, .. } = found.get("/v1/wallet/history")?;
        let priced = items.into_iter().find(|item| item.offer.is_some() && item.coin.is_some());
        priced.ok_or("the offer has no price".into())
    });
    assert_eq!((item.coin, item.offer.unwrap().text), (offer.coin, offer.offer.unwrap().text));
    let book = found.expect_book(&[(100, 20_000), (100, 30_000)], &[]);
    assert!(book.asks.iter().all(|row| row.own), "{book:?}");
    found.holdings();
    assert!(found.text("buy 100 --dry-run").unwrap_err().contains("nothing in the book"));
}

#[test]
fn the_keys_that_dry_runs_print_hold_in_a_restored_copy() {
    let floor = Floor::new();
    let [payer, payee] = floor.traders(["payer", "payee"]);
    let copy = floor.newcomer("copy");
    let backup = payer.get::<Value>("/v1/wallet/backup").unwrap()["backup"].take();
    copy.post::<Value>(
        "/v1/wallet/restore",
        serde_json::json!({ "backup": backup, "passphrase": "" }),
    );
    let pay = format!("send {} 5", payee.run::<Addresses>("receive").token_address);
    let [keyed_payment, keyed_quote] =
        [&pay, "sell 100 --for 0.0002 --live --fee-budget 0"].map(|order| {
            let preview = payer.text(&format!("{order} --dry-run")).unwrap();
            format!("{order} {}", preview.split_once("at most once: ").unwrap().1.trim())
        });
    let paid: Activity = payer.run(&keyed_payment);
    floor.await_mempool(1);
    floor.mine(1);
    assert_eq!(copy.holdings(), payer.holdings());
    assert_eq!(copy.run::<Activity>(&keyed_payment).txid, paid.txid);

    assert_eq!(payer.run::<Activity>(&keyed_quote).id, payer.run::<Activity>(&keyed_quote).id);
    assert!(copy.text(&keyed_quote).unwrap_err().contains("from another node"));
    let bare = format!("{pay} --yes --key rent");
    for line in [
        &bare,
        &format!("{pay} --dry-run --key rent"),
        "sell 5 --for 0.001 --live --yes --key rent",
    ] {
        let refusal = copy.text(line).unwrap_err();
        assert!(
            refusal.contains("kestrel wallet only-copy") && refusal.contains(": kstkey1"),
            "{refusal}"
        );
    }
    copy.text("wallet only-copy").unwrap();
    assert_ne!(copy.run::<Activity>(&bare).txid, paid.txid);
}

#[test]
fn a_node_that_lacks_the_blocks_of_recent_swaps_still_warns_of_a_bad_price() {
    use kestrel_store::Disk;

    let floor = Floor::new();
    let [seller, mut buyer] = floor.traders(["seller", "buyer"]);
    let offer = seller.run::<Activity>("sell 100 --for 0.02 --yes").offer.unwrap().text.unwrap();
    floor.mine(1);
    buyer.holdings();
    buyer.run::<Activity>(&format!("offer take {offer} --yes"));
    floor.mine(1);
    let swapped = u64::from(floor.bench.tip().height);
    floor.bench.mine(kestrel_basechain::Order::extend(200, kestrel_traffic::Load::EMPTY));
    buyer.holdings();
    crate::bench::eventually(|| {
        let status: serde_json::Value = buyer.get("/v1/status")?;
        let saved = status["snapshot"]["height"].as_u64();
        (saved > Some(swapped)).then_some(()).ok_or(status.to_string())
    });
    buyer.stop();
    for file in buyer.disk.list().unwrap() {
        if file.name.starts_with("bundles-") || file.name.ends_with(".run") {
            buyer.disk.remove(&file.name).unwrap();
        }
    }
    buyer.start();
    buyer.holdings();
    let trades: kestrel_market::api::Trades = buyer.get("/v1/market/trades").unwrap();
    assert_eq!((trades.trades.len(), trades.lacks_below.is_some()), (0, true));
    let preview = crate::bench::eventually(|| {
        let preview = buyer.text("sell 100 --for 0.0002 --dry-run")?;
        if preview.contains("could not get") { Err(preview) } else { Ok(preview) }
    });
    assert!(preview.contains("99% below that of recent swaps"), "{preview}");
}

#[test]
fn a_bump_replaces_no_payment_of_another_copy() {
    for key in [None, Some("faster")] {
        let floor = Floor::new();
        let (payer, copy) = (floor.newcomer("payer"), floor.newcomer("copy"));
        payer.run::<Value>("wallet create --no-passphrase");
        let own: Addresses = payer.run("receive");
        let coin = |sats| Payment { script: own.coin_script.clone(), sats, tokens: 0 };
        floor.bench.base.client().faucet(&[100_000, 200_000, 5_000_000].map(coin)).unwrap();
        floor.mine(1);
        let held = payer.holdings();
        payer.run::<Value>("wallet only-copy");
        let backup = payer.get::<Value>("/v1/wallet/backup").unwrap()["backup"].take();
        copy.post::<Value>("/v1/wallet/restore", json!({ "backup": backup, "passphrase": "" }));
        assert_eq!(copy.holdings(), held);

        let pay = |amount| format!("send {} {amount} --fee-rate 2 --yes", own.coin_address);
        let slow: Activity = payer.run(&pay("0.00098"));
        let rent: Activity = copy.run(&pay("0.0015"));
        floor.await_mempool(2);
        let path = format!("/v1/wallet/history/{}/bump", slow.id);
        payer.post_with_key::<Activity>(&path, key, json!({ "fee_rate": 50 }));
        let refusal = eventually(|| payer.item(slow.id).refusal.ok_or("no refusal".into()));
        assert!(refusal.reason.contains("another copy"), "{refusal:?}");
        floor.bench.mine(kestrel_basechain::Order::extend(1, crate::bench::LOAD));
        let states = [copy.item(rent.id).state, payer.item(slow.id).state];
        assert_eq!(states, [State::Confirmed; 2], "with the key {key:?}");
    }
}
