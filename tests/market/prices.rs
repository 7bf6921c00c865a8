//! The ticker, the candles and the pages of trades.

use kestrel_basechain::Order;
use kestrel_market::api::{Trade, Trades};
use kestrel_market::prices::Trust;
use kestrel_market::prices::api::{Candles, Ticker};
use kestrel_store::Disk;
use kestrel_traffic::Load;
use kestrel_wallet::api::{Activity, Units};
use serde_json::Value;

use crate::bench::eventually;
use crate::floor::{Floor, Trader};

/// Mines three blocks of three swaps, at rising prices.
fn trade(floor: &Floor) {
    let [maker, taker] = floor.traders(["maker", "taker"]);
    for price in 1..=3 {
        maker.holdings();
        maker.run::<Value>(&format!("offer ladder --sell 100 0.0{price} --fee-budget 0 --yes"));
        taker.holdings();
        taker.expect_book(&[(100, price * 1_000_000)], &[]);
        for tokens in [5, 7, 9] {
            taker.run::<Value>(&format!("buy {tokens} --each 0.001 --yes --allow-far-price"));
        }
        floor.mine(3);
    }
}

/// Once the node has read and asked all that it can at the tip.
fn candles(floor: &Floor, trader: &Trader, state: Trust) -> Candles {
    eventually(|| {
        let it: Candles = trader.get("/v1/market/candles?interval=1d")?;
        let is_ready = it.basis.complete && it.basis.synced && it.basis.block == floor.bench.tip();
        if is_ready && it.total.state == state { Ok(it) } else { Err(format!("{it:?}")) }
    })
}

/// Newest first.
fn all_trades(trader: &Trader, limit: usize) -> Vec<Trade> {
    let (mut trades, mut before) = (Vec::new(), Some(String::new()));
    while let Some(query) = before {
        let page: Trades = trader.get(&format!("/v1/market/trades?limit={limit}{query}")).unwrap();
        assert!(page.trades.len() <= limit);
        trades.extend(page.trades);
        before = page.next.map(|next| format!("&before={next}"));
    }
    trades
}

fn forget_blocks(trader: &mut Trader) {
    trader.stop();
    for file in trader.disk.list().unwrap() {
        if file.name.starts_with("bundles-") || file.name.ends_with(".run") {
            trader.disk.remove(&file.name).unwrap();
        }
    }
}

fn await_snapshot(trader: &Trader, height: u32) {
    eventually(|| {
        let status: Value = trader.get("/v1/status")?;
        let saved = status["snapshot"]["height"].as_u64();
        (saved >= Some(height.into())).then_some(()).ok_or(status.to_string())
    });
}

#[test]
fn candles_add_up_to_the_pages_of_trades_and_follow_a_reorganisation() {
    let floor = Floor::new();
    let trader = floor.newcomer("trader");
    trade(&floor);
    let mut old_page = None;
    for (replace, count) in [(0, 9), (2, 6)] {
        floor.bench.mine(Order {
            replace,
            mempool: false,
            ..Order::extend(replace + 1, Load::EMPTY)
        });
        let total = candles(&floor, &trader, Trust::Verified).total;
        let trades = all_trades(&trader, 2);
        assert_eq!((trades.len(), &trades), (count, &all_trades(&trader, 10_000)));
        let sum = |part: fn(&Trade) -> Units| Some(Units(trades.iter().map(|it| part(it).0).sum()));
        assert_eq!((total.tokens, total.coin), (sum(|it| it.tokens), sum(|it| it.price)));
        assert_eq!(total.open, trades.last().map(|it| it.unit_price));
        let ticker: Ticker = trader.run("price");
        assert_eq!(ticker.last.map(|it| it.unit_price), Some(trades[0].unit_price));
        old_page = old_page.or(trader.run::<Trades>("price --trades --limit 1").next);
    }
    let refusal = trader.text(&format!("price --trades --before {}", old_page.unwrap()));
    assert!(refusal.unwrap_err().contains("no longer on the chain"));
    for query in ["candles?limit=0", "candles?limit=1001", "candles?interval=2d", "trades?before=7"]
    {
        assert_eq!(trader.status_of(&format!("/v1/market/{query}")), 400, "{query}");
    }
}

#[test]
fn candles_outlast_their_blocks_and_a_power_cut_and_are_otherwise_a_providers_word_or_unknown() {
    let floor = Floor::new();
    let [mut looker, mut other] = ["looker", "other"].map(|name| floor.newcomer(name));
    trade(&floor);
    floor.bench.mine(Order::extend(200 - floor.bench.tip().height % 100, Load::EMPTY));
    let has_file =
        |it: &Trader| it.disk.list().unwrap().iter().any(|it| it.name == "prices.candles");
    [&looker, &other].iter().for_each(|trader| await_snapshot(trader, floor.bench.tip().height));
    let truth = candles(&floor, &looker, Trust::Verified).total;
    eventually(|| has_file(&looker).then_some(()).ok_or("no file".into()));
    assert!(truth.trades == Some(9) && !has_file(&other));

    looker.lose_power();
    looker.start();
    forget_blocks(&mut looker);
    looker.start();
    assert_eq!(candles(&floor, &looker, Trust::Verified).total, truth);

    // The provider then has only its full node to read from.
    floor.stop_provider();
    let logs = ["bundles", "run1"].map(|kind| floor.providers_files(kind)).concat();
    assert!(logs.iter().map(|file| std::fs::remove_file(file).unwrap()).count() > 0);
    floor.start_provider();
    forget_blocks(&mut other);
    other.start();
    let told = candles(&floor, &other, Trust::Unverified);
    assert_eq!((told.total.trades, told.total.coin), (truth.trades, truth.coin));
    let text = other.text("price --candles 1d").unwrap();
    assert!(text.contains("(unverified)") && text.contains(&told.basis.reported_by[0]), "{text}");

    other.stop();
    other.start();
    other.miss_candles();
    let unknown = candles(&floor, &other, Trust::Unknown).total;
    assert_eq!((unknown.trades, unknown.tokens, unknown.close), (None, None, None));
}

#[test]
fn a_price_for_one_token_is_the_same_in_an_order_the_book_and_the_ticker() {
    let floor = Floor::new();
    let [seller, buyer] = floor.traders(["seller", "buyer"]);
    for line in ["sell 5", "sell 5 --each 1 --for 5", "offer change 1 5", "buy 5 --live"] {
        assert!(seller.text(line).unwrap_err().contains("--for"), "{line}");
    }
    let quote: Activity = seller.run("sell 100 --each 0.0003 --live --fee-budget 0 --yes");
    seller.run::<Activity>(&format!("offer change {} 100 --each 0.00025 --yes", quote.id));
    buyer.expect_book(&[(100, 2_500_000)], &[]);
    buyer.run::<Value>("buy 40 --each 0.00025 --yes");
    floor.mine(1);
    buyer.holdings();
    buyer.expect_book(&[(60, 1_500_000)], &[]);
    let text = buyer.text("price --rate 80,40 EUR").unwrap();
    for line in [
        "0.00025000 coin per KST, or 0.02010 EUR at your rate\n  last swap",
        "1 swap of 40 KST for 0.01 coin",
        "best bid   none known\n  best ask   0.00025000 coin per KST",
    ] {
        assert!(text.contains(line), "{text}");
    }
}
