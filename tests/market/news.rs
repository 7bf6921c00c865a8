//! Being told: `kestrel news`, the program that is run at each notice, and the warnings of paused quotes.

use kestrel_basechain::Order;
use kestrel_traffic::Payment;
use kestrel_wallet::api::{Activity, Addresses, Created, Info, News};
use serde_json::{Value, json};

use crate::bench::{LOAD, eventually};
use crate::floor::{Floor, Trader};

/// Oldest first.
fn told(trader: &Trader) -> Vec<String> {
    trader.holdings();
    let news: News = trader.run("news");
    let clause = |text: &str| text.split(" (item").next().unwrap().to_owned();
    news.notices.iter().rev().map(|notice| clause(&notice.text)).collect()
}

fn deposit(floor: &Floor, to: Addresses) {
    let payment = Payment { script: to.coin_script, sats: 70_000, tokens: 0 };
    floor.bench.base.client().faucet(&[payment]).unwrap();
    floor.mine(1);
}

#[test]
fn the_news_has_what_others_did_while_the_node_was_off_once_and_not_the_owners_own_orders() {
    let floor = Floor::new();
    let [mut seller, buyer] = floor.traders(["seller", "buyer"]);
    assert_eq!([told(&seller).len(), told(&buyer).len()], [1, 1]);
    let offer = seller.run::<Activity>("sell 100 --for 0.02 --yes").offer.unwrap().text.unwrap();
    floor.mine(1);
    let to = seller.run("receive");
    assert_eq!(told(&seller), [""; 0]);
    seller.stop();

    buyer.holdings();
    buyer.run::<Activity>(&format!("offer take {offer} --yes"));
    floor.mine(1);
    deposit(&floor, to);
    seller.start();
    seller.holdings();
    assert!(seller.text("status").unwrap().contains(" and 1 more; see `kestrel news`"));
    assert!(seller.text("news --keep").unwrap().contains("Sold 100 KST for 0.02 coin (item 2"));
    let mut news = told(&seller);
    news.sort();
    assert_eq!(news, ["Received 0.0007 coin", "Sold 100 KST for 0.02 coin"]);
    assert_eq!(told(&buyer), [""; 0]);

    floor.bench.mine(Order { replace: 1, mempool: false, ..Order::extend(2, LOAD) });
    let undone = "A reorganisation has undone the deposit of 0.0007 coin, which may be mined again";
    assert_eq!(told(&seller), [undone]);
    floor.bench.mine(Order::extend(8, LOAD));
    assert_eq!(told(&seller), ["Received 0.0007 coin"]);
    seller.lose_power();
    seller.start();
    assert_eq!(told(&seller), [""; 0]);
    let refusal: Value =
        seller.post("/v1/wallet/news/seen", json!({ "cursor": "1-0000000000000000" }));
    assert_eq!(refusal["code"], "events_expired");
}

#[test]
fn a_purchase_that_a_rival_beats_has_failed_until_a_reorganisation_removes_the_rival() {
    let floor = Floor::new();
    let [seller, buyer, rival] = floor.traders(["seller", "buyer", "rival"]);
    let offer = seller.run::<Activity>("sell 100 --for 0.02 --yes").offer.unwrap().text.unwrap();
    floor.mine(1);
    told(&buyer);
    rival.holdings();
    buyer.run::<Activity>(&format!("offer take {offer} --yes"));
    floor.await_mempool(1);
    let Activity { txid, .. } = rival.run(&format!("offer take {offer} --fee-rate 40 --yes"));
    eventually(|| {
        let pool: Value = floor.bench.base.client().call("getrawmempool", json!([])).unwrap();
        (pool == json!([txid])).then_some(()).ok_or(format!("the mempool holds {pool}"))
    });
    floor.mine(1);
    let failed = "The purchase of 100 KST has failed, as another transaction came first";
    assert_eq!(told(&buyer), [failed]);

    floor.bench.mine(Order { replace: 1, mempool: false, ..Order::extend(2, LOAD) });
    let revived = "After a reorganisation, the failed purchase of 100 KST may yet be mined";
    assert_eq!(told(&buyer), [revived]);
}

#[test]
fn a_stuck_payment_and_a_stuck_cancellation_are_told_apart_and_with_their_remedy() {
    let floor = Floor::new();
    let [seller, payer] = floor.traders(["seller", "payer"]);
    let offer: Activity = seller.run("sell 100 --for 0.02 --yes");
    floor.mine(1);
    let to = seller.run::<Addresses>("receive").token_address;
    _ = [told(&seller), told(&payer)];
    seller.run::<Activity>(&format!("cancel {} --yes", offer.id));
    payer.run::<Activity>(&format!("send {to} 7 --yes"));
    floor.bench.mine(Order { mempool: false, ..Order::extend(2, LOAD) });
    assert_eq!(told(&payer), ["The payment of 7 KST is stuck; raise its fee"]);
    let cancellation = "The cancellation of the sale of 100 KST is stuck; raise its fee";
    assert_eq!(told(&seller), [cancellation]);
    // `status` leaves out a wallet that does not answer at once.
    eventually(|| {
        let status = seller.text("status").unwrap();
        status.contains(&format!("item {} is stuck", offer.id)).then_some(()).ok_or(status)
    });
}

#[test]
fn a_payment_by_another_copy_is_told_with_its_amount() {
    let floor = Floor::new();
    let [payee] = floor.traders(["payee"]);
    let [owner, copy] = ["owner", "copy"].map(|name| floor.newcomer(name));
    let created: Created = owner.run("wallet create --no-passphrase");
    let Addresses { coin_script, token_script, .. } = owner.run("receive");
    let coin = Payment { script: coin_script, sats: 900_000, tokens: 0 };
    let tokens = Payment { script: token_script, sats: 546, tokens: 70 };
    floor.bench.base.client().faucet(&[coin, tokens]).unwrap();
    floor.mine(1);
    std::fs::write(copy.folder().join("words.txt"), created.words.as_str()).unwrap();
    copy.run::<Info>("wallet restore words.txt --no-passphrase");
    told(&owner);

    let Addresses { coin_address, token_address, .. } = payee.run("receive");
    for (to, amount, unit) in [(coin_address, "0.002", "coin"), (token_address, "7", "KST")] {
        copy.holdings();
        copy.run::<Activity>(&format!("send {to} {amount} --yes"));
        floor.mine(1);
        let spender = "Another copy of this wallet, or other software,";
        assert_eq!(told(&owner), [format!("{spender} has made a payment of {amount} {unit}")]);
    }
}

#[test]
fn a_fill_of_a_quote_is_news_and_status_warns_of_the_quotes_that_a_restart_has_paused() {
    let floor = Floor::new();
    let [mut maker, taker] = floor.traders(["maker", "taker"]);
    told(&maker);
    maker.run::<Activity>("buy 100 --each 0.0001 --live --fee-budget 0 --yes");
    taker.expect_book(&[], &[(100, 1_000_000)]);
    taker.run::<Value>("sell 40 --now --each 0.0001 --yes");
    floor.mine(1);
    assert_eq!(told(&maker), ["Bought 40 KST for 0.004 coin"]);
    assert!(!maker.text("status").unwrap().contains("warning"));
    maker.stop();
    maker.start();
    let status = maker.text("status").unwrap();
    assert!(status.contains("warning: a restart has paused your 1 bid;"), "{status}");
    maker.holdings();
    maker.run::<Value>("offer resume");
    assert!(!maker.text("status").unwrap().contains("warning"));
}

#[cfg(unix)]
#[test]
fn a_program_gets_each_notice_once_with_its_label_as_text_even_if_it_fails() {
    use kestrel_wallet::api::Happening;

    use std::os::unix::fs::PermissionsExt;

    let floor = Floor::new();
    let [mut shop] = floor.traders(["shop"]);
    let (program, log) = (shop.folder().join("on event"), shop.folder().join("on event.log"));
    std::fs::write(&program, "#!/bin/sh\necho \"$# $1\" >>\"$0.log\"\ncat >>\"$0.log\"\nexit 3\n")
        .unwrap();
    std::fs::set_permissions(&program, std::fs::Permissions::from_mode(0o700)).unwrap();
    shop.on_event = Some(program);
    let label = "$(echo run) \"; `echo run`";
    let address =
        |shop: &Trader| shop.post("/v1/wallet/receive", json!({ "fresh": true, "label": label }));
    let [first, second] = [(); 2].map(|()| address(&shop));
    let saved_place = |shop: &Trader| kestrel_store::Disk::map(&shop.disk, "news-told.cursor").ok();
    let await_new_place = |shop: &Trader, last| {
        eventually(|| {
            saved_place(shop).filter(|it| Some(it) != Option::as_ref(&last)).ok_or("unsaved".into())
        })
    };
    shop.stop();
    shop.start();
    let place = await_new_place(&shop, None);
    deposit(&floor, first);
    let place = await_new_place(&shop, Some(place));
    shop.stop();
    deposit(&floor, second);
    shop.start();
    await_new_place(&shop, Some(place));

    let log = std::fs::read_to_string(log).unwrap();
    let lines = Vec::from_iter(log.lines());
    assert_eq!(lines.len(), 4, "{log}");
    for (id, [argument, json]) in (2..).zip(lines.as_chunks().0) {
        let notice: kestrel_wallet::api::Notice = serde_json::from_str(json).unwrap();
        assert_eq!((notice.what, notice.item.id), (Happening::Received, id));
        assert_eq!(*argument, format!("1 {}", notice.text));
        assert_eq!(notice.item.received[0].label.as_deref(), Some(label));
    }
}
