//! What two years of candles cost: `cargo bench -p kestrel-market --bench prices`.

#[allow(dead_code)]
#[path = "../tests/market/chart_chain.rs"]
mod chart_chain;

use chart_chain::{Chain, Shelf};
use kestrel_market::message::encode;
use kestrel_market::prices::{Hearsay, Interval, Pages};
use kestrel_wallet::Ledger;

#[allow(clippy::disallowed_types, reason = "a benchmark reads the clock")]
fn timed<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let started = std::time::Instant::now();
    let result = work();
    println!("{name}: {:.2?}", started.elapsed());
    result
}

fn main() {
    let (mut chain, none) = (Chain::new(1_000_000, 63), Hearsay::default());
    let shelf = |from| Shelf { most_trades: 300, ..Shelf::from(from) };
    let (mut pages, mut newcomer) = (Pages::default(), Pages::default());
    timed("make up and sum 100 million swaps", || pages.read(&chain, &mut shelf(0)));
    let bytes = timed("encode the file", || pages.to_bytes());
    println!("  {} bytes", bytes.len());
    timed("decode the file", || Pages::from_bytes(&bytes));
    for (name, replace) in [("a new block", 0), ("a fork", 1)] {
        chain.mine(replace, 1, replace.into());
        timed(name, || pages.read(&chain, &mut shelf(0)));
    }
    timed("the ticker", || chain.prices(&pages, &none).ticker());
    newcomer.read(&chain, &mut shelf(chain.block().height - 200));
    for (interval, limit) in
        [(Interval::QuarterHour, 96), (Interval::Day, 730), (Interval::Week, 105)]
    {
        let candles = |pages| chain.prices(pages, &none).candles(interval, limit, None);
        timed(&format!("{limit} candles of one {interval:?}"), || candles(&pages));
        let question = candles(&newcomer).questions.remove(0);
        let answer =
            timed("  a provider's answer", || chain.prices(&pages, &none).answer(question));
        println!("  {} bytes", encode(&answer).len());
    }
}
