use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use kestrel_basechain::Order;
use kestrel_market::api::{Book, Traded, Trades};
use kestrel_wallet::api::{Activity, Info, State};
use serde_json::{Value, json};

use crate::bench::{LOAD, eventually};
use crate::floor::{CATCH_UP, COIN, Floor, TOKENS, Trader};
use crate::programs::Running;

/// The calls that a command's purchase makes to its maker before the signed swap.
const PING_AND_SHARE: usize = 2;

#[test]
fn a_buyer_finds_the_offers_of_a_seller_who_is_offline() {
    let floor = Floor::new();
    let [mut seller, mut buyer, rival] = floor.traders(["seller", "buyer", "rival"]);
    assert!(buyer.text("buy 10 --dry-run").unwrap_err().contains("nothing in the book"));
    for offer in ["100 --for 0.0002", "200 --for 0.0003", "300 --for 0.0090"] {
        seller.run::<Activity>(&format!("sell {offer} --yes"));
    }
    floor.mine(3);
    let asks = [(200, 30_000), (100, 20_000), (300, 900_000)];
    rival.expect_book(&asks, &[]);
    seller.lose_power();

    buyer.expect_book(&asks, &[]);
    assert!(
        buyer
            .text("offer list")
            .unwrap()
            .contains("0.0000015000                200           0.0003  whole lot")
    );
    assert!(buyer.text("buy 600 --yes").unwrap_err().contains("name your limit"));
    assert_eq!(buyer.run::<Traded>("buy 350 --dry-run --tolerance 0").limit.0, 70_000);
    assert_eq!(buyer.run::<Traded>("buy 350 --dry-run").limit.0, 70_350);
    let preview = buyer.text("buy 350 --dry-run").unwrap();
    assert!(preview.contains("0.0005025 coin, if prices move"), "{preview}");
    let order = "buy 600 --for 0.0012 --yes --key once";
    let bought: Traded = buyer.run(order);
    assert_eq!((bought.tokens.0, bought.price.unwrap().0, bought.fills.len()), (300, 50_000, 2));
    buyer.lose_power();
    buyer.start();
    let ids = |traded: &Traded| {
        traded.fills.iter().map(|fill| fill.item.as_ref().unwrap().id).collect::<Vec<_>>()
    };
    assert_eq!(ids(&buyer.run(order)), ids(&bought));
    assert!(
        buyer
            .text("buy 601 --for 0.0012 --yes --key once")
            .unwrap_err()
            .contains("another request")
    );

    floor.await_mempool(2);
    assert!(rival.text("buy 200 --for 0.0003 --yes").unwrap_err().contains("taken or withdrawn"));
    floor.mine(2);
    rival.expect_book(&asks[2..], &[]);
    seller.start();
    assert_eq!(seller.holdings(), (TOKENS - 300, COIN + 50_000 - seller.fees()));
    assert_eq!(buyer.holdings(), (TOKENS + 300, COIN - 50_000 - bought.fee.unwrap().0));
    let Trades { trades, .. } = rival.get("/v1/market/trades").unwrap();
    let mut trades: Vec<_> = trades.iter().map(|trade| (trade.tokens.0, trade.price.0)).collect();
    trades.sort_unstable();
    assert_eq!(trades, [asks[1], asks[0]]);
}

#[test]
fn buyers_who_come_at_once_each_get_an_offer_and_the_book_drops_those_before_the_block() {
    let floor = Floor::new();
    let [seller, buyers @ ..] = floor.traders(["seller", "first", "second", "third"]);
    let asks = [1, 2, 3, 9].map(|price| {
        seller.run::<Activity>(&format!("sell 100 --for 0.000{price} --yes"));
        (100, price * 10_000)
    });
    floor.mine(4);
    buyers.iter().for_each(|buyer| drop(buyer.expect_book(&asks, &[])));
    let line = "buy 100 --for 0.0003 --yes --allow-far-price";
    let mut orders = buyers.each_ref().map(|buyer| buyer.command(line));
    for order in orders.each_mut().map(|order| order.stdout(Stdio::piped()).spawn()) {
        assert!(order.unwrap().wait_with_output().unwrap().status.success());
    }
    seller.expect_book(&asks[3..], &[]);
    floor.mine(3);
    buyers.iter().for_each(|buyer| assert_eq!(buyer.holdings().0, TOKENS + 100));
}

#[test]
fn live_quotes_are_traded_in_parts_across_a_crash_until_cancelled() {
    let floor = Floor::new();
    let [mut maker, taker] = floor.traders(["maker", "taker"]);
    let ask: Activity = maker.run("sell 400 --for 0.0040 --live --fee-budget 0 --yes");
    maker.run::<Activity>("buy 400 --for 0.0020 --live --fee-budget 0 --least 50 --yes");
    taker.expect_book(&[(400, 400_000)], &[(400, 200_000)]);
    assert!(taker.text("sell 49 --now --dry-run").is_err());
    assert!(taker.text("buy 30 --for 0.00029999 --yes").is_err());
    assert_eq!(taker.run::<Traded>("buy 30 --for 0.0003 --yes").price.unwrap().0, 30_000);
    assert_eq!(taker.run::<Traded>("sell 70 --now --for 0.0003 --yes").price.unwrap().0, 35_000);

    maker.lose_power();
    floor.mine(2);
    maker.start();
    taker.expect_book(&[], &[]);
    maker.run::<Activity>(&format!("offer resume {}", ask.id));
    taker.expect_book(&[(370, 370_000)], &[]);
    maker.stop();
    taker.expect_book(&[], &[]);
    maker.start();
    maker.run::<serde_json::Value>("offer resume");
    taker.holdings();
    let bought = eventually(|| taker.text("buy 1000 --for 0.01 --yes --key rest --json"));
    assert_eq!(serde_json::from_str::<Traded>(&bought).unwrap().tokens.0, 370);
    floor.mine(1);
    assert_eq!(maker.item(ask.id).state, State::Confirmed);
    assert_eq!(maker.holdings(), (TOKENS - 330, COIN + 365_000));
    assert_eq!(taker.holdings(), (TOKENS + 330, COIN - 365_000 - taker.fees()));
    assert_eq!(
        taker.get::<Trades>("/v1/market/trades?limit=1").unwrap().trades[0].unit_price,
        1_000.0
    );

    assert_eq!(
        maker.run::<Activity>(&format!("offer cancel {} --yes", ask.id + 1)).state,
        State::Cancelled
    );
    taker.expect_book(&[], &[]);
}

#[test]
fn a_maker_that_falls_silent_after_the_takers_signature_gets_no_free_option() {
    let floor = Floor::new();
    let [maker, taker] = floor.traders(["maker", "taker"]);
    maker.run::<Activity>("sell 400 --for 0.0040 --live --fee-budget 0 --yes");
    taker.expect_book(&[(400, 400_000)], &[]);
    maker.hearing.store(PING_AND_SHARE, Ordering::SeqCst);
    let receipt = taker.text("buy 30 --for 0.0003 --yes").unwrap();
    for words in ["cancelling", "did not answer", "30 KST is undecided"] {
        assert!(receipt.contains(words), "{receipt}");
    }
    taker.expect_book(&[], &[]);
    floor.mine(1);
    assert_eq!(taker.item(2).state, State::Cancelled);
    assert_eq!(
        [maker.holdings(), taker.holdings()],
        [(TOKENS, COIN), (TOKENS, COIN - taker.fees())]
    );
}

/// A maker with a passphrase has given its share, and hears the signed swap only once `change` calls back.
fn change_lock_during_a_swap(change: impl FnOnce(&Trader, &dyn Fn())) {
    let floor = Floor::new();
    let ([taker], maker) = (floor.traders(["taker"]), floor.newcomer("maker"));
    maker.post::<Value>("/v1/wallet", json!({"passphrase": "secret", "kdf_memory_mib": 8}));
    let [maker] = floor.funded([maker]);
    maker.run::<Activity>("sell 400 --for 0.0040 --live --fee-budget 0 --yes");
    taker.expect_book(&[(400, 400_000)], &[]);
    maker.hearing.store(PING_AND_SHARE, Ordering::SeqCst);
    std::thread::scope(|scope| {
        let purchase = scope.spawn(|| taker.run::<Traded>("buy 30 --for 0.0003 --yes"));
        eventually(|| taker.get::<Activity>("/v1/wallet/history/2"));
        change(&maker, &|| {
            maker.hearing.store(CATCH_UP, Ordering::SeqCst);
            floor.bench.mine(Order::extend(1, LOAD));
        });
        assert_eq!(purchase.join().unwrap().undecided.0, 0);
    });
}

#[test]
fn a_wallet_that_is_locked_during_a_swap_first_completes_it() {
    change_lock_during_a_swap(|maker, go_on| {
        let info = || maker.get::<Info>("/v1/wallet").unwrap();
        let locks_at = info().locks_at.unwrap();
        std::thread::scope(|scope| {
            let lock = scope.spawn(|| maker.post::<Info>("/v1/wallet/lock", json!({})));
            eventually(|| {
                (info().locks_at < Some(locks_at - 60)).then_some(()).ok_or("it is open".into())
            });
            assert!(info().held, "no command may lean on the keys meanwhile");
            go_on();
            assert!(lock.join().unwrap().locked);
        });
    });
}

#[test]
fn a_short_unlocking_cuts_no_swap_short() {
    change_lock_during_a_swap(|maker, go_on| {
        maker.post::<Info>("/v1/wallet/unlock", json!({"passphrase": "secret", "seconds": 0}));
        go_on();
    });
}

#[test]
fn a_commands_unlocking_revives_no_quote() {
    let floor = Floor::new();
    let ([taker], maker) = (floor.traders(["taker"]), floor.newcomer("maker"));
    maker.post::<Value>("/v1/wallet", json!({"passphrase": "secret", "kdf_memory_mib": 8}));
    let [maker] = floor.funded([maker]);
    let quote: Activity = maker.run("sell 400 --for 0.0040 --live --fee-budget 0 --yes");
    taker.expect_book(&[(400, 400_000)], &[]);
    maker.post::<Info>("/v1/wallet/lock", json!({}));
    taker.expect_book(&[], &[]);

    maker.post::<Info>("/v1/wallet/unlock", json!({"passphrase": "secret", "holder": 1}));
    eventually(|| {
        let paused = maker.item(quote.id).paused;
        paused.filter(|why| why.contains("only for a command")).ok_or("it is not paused".into())
    });
    assert!(taker.text("buy 30 --for 0.0003 --yes").unwrap_err().contains("nothing in the book"));
    maker.post::<Info>("/v1/wallet/unlock", json!({"passphrase": "secret"}));
    taker.expect_book(&[(400, 400_000)], &[]);
}

#[test]
fn a_node_that_is_stopped_during_a_swap_first_completes_it() {
    let floor = Floor::new();
    let [mut maker, taker] = floor.traders(["maker", "taker"]);
    maker.run::<Activity>("sell 400 --for 0.0040 --live --fee-budget 0 --yes");
    taker.expect_book(&[(400, 400_000)], &[]);
    let hearing = maker.hearing.clone();
    hearing.store(PING_AND_SHARE, Ordering::SeqCst);
    std::thread::scope(|scope| {
        let purchase = scope.spawn(|| taker.run::<Traded>("buy 30 --for 0.0003 --yes"));
        eventually(|| taker.get::<Activity>("/v1/wallet/history/2"));
        scope.spawn(|| maker.stop());
        std::thread::sleep(Duration::from_millis(500));
        hearing.store(CATCH_UP, Ordering::SeqCst);
        floor.bench.mine(Order::extend(1, LOAD));
        assert_eq!(purchase.join().unwrap().undecided.0, 0);
    });
}

#[test]
fn a_taker_that_crashes_after_signing_cancels_once_it_is_back() {
    let floor = Floor::new();
    let [maker, mut taker] = floor.traders(["maker", "taker"]);
    maker.run::<Activity>("sell 400 --for 0.0040 --live --fee-budget 0 --yes");
    taker.expect_book(&[(400, 400_000)], &[]);
    maker.hearing.store(PING_AND_SHARE, Ordering::SeqCst);
    let order = "buy 30 --for 0.0003 --yes --key once";
    let _call =
        Running(taker.command(order).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    eventually(|| taker.get::<Activity>("/v1/wallet/history/2"));
    // A signed swap that was still on its way would reach the maker, which would complete it.
    let is_lost = || maker.missed.load(Ordering::SeqCst) > 0;
    eventually(|| is_lost().then_some(()).ok_or("the swap is on its way".into()));
    taker.lose_power();
    maker.hearing.store(usize::MAX, Ordering::SeqCst);
    taker.start();
    let repeat = taker.text(order).unwrap();
    assert!(repeat.contains("item 2") && repeat.contains("30 KST is undecided"), "{repeat}");
    floor.mine(1);
    assert_eq!(taker.item(2).state, State::Cancelled);
    assert!(taker.text(order).unwrap_err().contains("no swap went through"));
    assert_eq!(
        [maker.holdings(), taker.holdings()],
        [(TOKENS, COIN), (TOKENS, COIN - taker.fees())]
    );
}

#[test]
fn the_example_bot_leaves_its_owners_quote_alone() {
    let floor = Floor::new();
    let [maker, taker] = floor.traders(["maker", "taker"]);
    let own = json!({"side": "sell", "tokens": "50", "price": "500000", "seconds": 3_600});
    maker.post::<Activity>("/v1/market/quotes", own);
    let program =
        Path::new(env!("CARGO_BIN_EXE_kestrel")).with_file_name("examples").join("market_maker");
    let mut bot = Command::new(&program);
    bot.arg(maker.folder()).args(["--tokens", "100", "--price", "100000", "--margin", "500"]);
    let bot = Running(bot.stdout(Stdio::null()).spawn().unwrap());
    taker.expect_book(&[(100, 105_000), (50, 500_000)], &[(100, 95_000)]);
    drop(bot);
    assert!(Command::new(&program).arg(maker.folder()).arg("--stop").status().unwrap().success());
    taker.expect_book(&[], &[]);
}

#[test]
fn the_example_bot_quotes_both_sides_and_earns_its_margin() {
    let floor = Floor::new();
    let [mut maker, taker] = floor.traders(["maker", "taker"]);
    let folder = maker.folder();
    let program =
        Path::new(env!("CARGO_BIN_EXE_kestrel")).with_file_name("examples").join("market_maker");
    let command = || {
        let mut bot = Command::new(&program);
        bot.arg(&folder).args(["--tokens", "100", "--price", "100000", "--margin", "500"]);
        bot
    };
    let bot = command().stdout(Stdio::null()).spawn();
    let bot = Running(bot.expect("a plain `cargo test` builds the example"));

    taker.expect_book(&[(100, 105_000)], &[(100, 95_000)]);
    // Its node splits the tokens and the coin.
    floor.mine(2);
    taker.expect_book(&[(100, 105_000)], &[(100, 95_000)]);
    taker.run::<Traded>("buy 50 --for 0.000525 --yes");
    floor.mine(1);
    taker.expect_book(&[(100, 107_500)], &[(100, 97_500)]);
    taker.run::<Traded>("sell 50 --now --for 0.0004875 --yes");
    floor.mine(1);
    taker.expect_book(&[(100, 105_000)], &[(100, 95_000)]);
    assert_eq!(maker.holdings(), (TOKENS, COIN + 52_500 - 48_750 - maker.fees()));

    drop(bot);
    for quote in maker.get::<Value>("/v1/market/quotes").unwrap()["items"].as_array().unwrap() {
        let price = quote["coin"].as_str().unwrap().trim_start_matches('-');
        let longer = json!({"price": price, "per": "100", "seconds": 3_600});
        maker.post::<Activity>(&format!("/v1/market/quotes/{}/change", quote["id"]), longer);
    }
    maker.stop();
    taker.expect_book(&[], &[]);
    maker.start();
    let ends = || {
        let quotes: Value = maker.get("/v1/market/quotes").unwrap();
        [0, 1].map(|at| quotes["items"][at]["expires"].as_u64().unwrap())
    };
    let (paused, bot) = (ends(), Running(command().stdout(Stdio::null()).spawn().unwrap()));
    taker.expect_book(&[(100, 105_000)], &[(100, 95_000)]);
    assert_eq!(ends(), paused, "the bot has resumed its quotes, and not waited to renew them");

    let to: Value = maker.post("/v1/wallet/receive", json!({}));
    taker.run::<Activity>(&format!("send {} 500 --yes", to["token_address"].as_str().unwrap()));
    floor.mine(1);
    // A deposit is no purchase, so only the sale after it moves the prices.
    taker.expect_book(&[(100, 105_000)], &[(100, 95_000)]);
    taker.run::<Traded>("buy 50 --for 0.000525 --yes");
    floor.mine(1);
    taker.expect_book(&[(100, 107_500)], &[(100, 97_500)]);

    drop(bot);
    let stopped = command().arg("--stop").output().unwrap();
    assert_eq!(String::from_utf8(stopped.stdout).unwrap(), "withdrew 2 quotes\n");
    taker.expect_book(&[], &[]);
}

#[test]
fn no_book_calls_an_offer_of_the_wallets_other_copy_a_strangers() {
    let floor = Floor::new();
    let ([seller], copy) = (floor.traders(["seller"]), floor.newcomer("copy"));
    let words = seller.text("wallet backup --words").unwrap();
    std::fs::write(copy.folder().join("words"), words).unwrap();
    copy.run::<Info>("wallet restore words --no-passphrase");
    copy.holdings();
    for count in 1..=8 {
        seller.run::<Activity>("sell 10 --for 0.0002 --yes");
        std::thread::scope(|scope| {
            // With this many readers, some are under way when the offer comes.
            let read = || {
                let deadline = Instant::now() + Duration::from_secs(60);
                let books = std::iter::repeat_with(|| copy.get::<Book>("/v1/market/book").unwrap());
                let mut books = books.take_while(|_| Instant::now() < deadline);
                let book = books.find(|book| book.asks.len() == count).unwrap();
                assert!(book.asks.iter().all(|row| row.own), "{book:#?}");
            };
            (0..4).for_each(|_| _ = scope.spawn(read));
            floor.mine(1);
        });
        seller.holdings();
    }
}

#[test]
fn after_a_short_sleep_no_book_is_complete_that_lacks_a_newer_bid() {
    let floor = Floor::new();
    let [maker, sleeper, witness] = floor.traders(["maker", "sleeper", "witness"]);
    let complete_book = || {
        eventually(|| {
            let book: Book = sleeper.get("/v1/market/book")?;
            if book.complete { Ok(book) } else { Err("it is not complete".into()) }
        })
    };
    maker.run::<Activity>("buy 400 --for 0.0020 --live --fee-budget 0 --yes");
    sleeper.expect_book(&[], &[(400, 200_000)]);
    complete_book();
    sleeper.sleep_during(|| {
        maker.run::<Activity>("buy 400 --for 0.0040 --live --fee-budget 0 --yes");
        witness.expect_book(&[], &[(400, 400_000), (400, 200_000)]);
        // Every carrier has then announced the bid.
        std::thread::sleep(Duration::from_secs(3));
    });
    assert_eq!(complete_book().bids.len(), 2);
}
