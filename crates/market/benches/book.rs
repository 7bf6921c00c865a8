//! What a book of 10,000 offers costs: `cargo bench -p kestrel-market`.

#[allow(dead_code)]
#[path = "../tests/market/stock.rs"]
mod stock;
#[allow(dead_code)]
#[path = "../tests/market/swarm.rs"]
mod swarm;

use std::time::Duration;

use kestrel_wallet::Side;

const OFFERS: u32 = 10_000;
const RELAYS: usize = 17;

#[allow(clippy::disallowed_types, reason = "a benchmark reads the clock")]
fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let started = std::time::Instant::now();
    (work(), started.elapsed())
}

fn main() {
    let (mut stock, mut swarm) = (stock::Stock::new(), swarm::Swarm::new(RELAYS, 1, 8));
    for number in 0..OFFERS {
        let listing = stock.listing(
            number,
            1 + u64::from(number % 997),
            1_000 + u64::from(number) * 7_919 % 99_991,
        );
        swarm.publish(number as usize % RELAYS, listing, &stock);
    }
    swarm.run(&stock, 10.0);
    let spread = swarm.nodes[0].bytes_received;
    println!(
        "spreading: {} bytes an offer at a relay with 16 relay peers",
        spread / OFFERS as usize
    );
    swarm.run(&stock, 200.0);
    println!(
        "at rest: {} bytes a second at that relay",
        (swarm.nodes[0].bytes_received - spread) / 200
    );

    let asked = swarm.now;
    swarm.nodes[RELAYS].gossip.look(&stock, swarm.now);
    let ((), cpu) = timed(|| {
        while swarm.listings()[RELAYS] < OFFERS as usize {
            swarm.run(&stock, 0.04);
        }
    });
    let leaf = &mut swarm.nodes[RELAYS];
    let (bytes, wait) = (leaf.bytes_received, swarm.now - asked);
    println!(
        "first look from a leaf: {bytes} bytes, {wait:.2?} of 80 ms round trips (modelled), {cpu:.2?} of CPU"
    );

    stock.height += 1;
    println!(
        "checking it against a block: {:.2?}",
        timed(|| leaf.gossip.follow(&stock, Duration::ZERO)).1
    );
    let (rows, sorting) = timed(|| leaf.gossip.book().sorted_rows(Side::Sell, asked).len());
    println!("sorting {rows} rows for a reply: {sorting:.2?}");
}
