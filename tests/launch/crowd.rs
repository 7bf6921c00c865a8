//! A maker with one deposit and a crowd of buyers, within a real full node's limits on chains.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::base::Base;
use crate::issue::script;
use crate::programs::eventually;
use crate::replacing::mempool;
use crate::trading::{Node, launch};

const BUYERS: usize = 50;
const REPRICING: Duration = Duration::from_secs(2);

/// Runs `work` for all of the nodes at once.
pub fn all<T: Send>(nodes: &[Node<'_>], work: impl Fn(&Node<'_>) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = nodes.iter().map(|node| scope.spawn(|| work(node))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn await_mempool(base: &Base, count: usize) {
    eventually(|| {
        let held = mempool(base).len();
        (held == count).then_some(()).ok_or(format!("the mempool holds {held}, not {count}"))
    });
}

/// Has each buyer buy 100 tokens while the maker re-prices, and mines the block.
fn rush(base: &Base, maker: &Node<'_>, quote: &Value, buyers: &[Node<'_>]) {
    let (is_over, pooled) = (AtomicBool::new(false), mempool(base).len());
    let started = Instant::now();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let path = format!("/v1/market/quotes/{quote}/change");
            let prices = [1_010, 990, 1_020].into_iter().cycle();
            for each in prices.take_while(|_| !is_over.load(Ordering::SeqCst)) {
                maker.post(&path, json!({"price": each.to_string(), "per": "1"})).unwrap();
                std::thread::sleep(REPRICING);
            }
        });
        // A busy machine may outlast an order's patience. That signs nothing, so the buyer asks again.
        let buy = |buyer: &Node<'_>| {
            eventually(|| buyer.post("/v1/market/buy", json!({"tokens": "100", "limit": "110000"})))
        };
        let bought = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| all(buyers, buy)));
        is_over.store(true, Ordering::SeqCst);
        bought.unwrap().iter().for_each(|order| assert_eq!(order["tokens"], "100", "{order}"));
        await_mempool(base, pooled + buyers.len());
        println!("{} swaps were in the mempool after {:.1?}", buyers.len(), started.elapsed());
    });
    base.mine(1);
    assert_eq!(mempool(base).len(), 0);
}

#[test]
fn one_deposit_serves_twenty_buyers_in_its_first_block_and_fifty_in_the_next() {
    let (base, folder) = (&Base::litecoind(), tempfile::tempdir().unwrap());
    let _providers = launch(folder.path(), base);
    let start = |name: &str| Node::start(folder.path(), base, name, "node");
    let (maker, buyers) = (start("maker"), (0..BUYERS).map(|it| start(&format!("buyer-{it}"))));
    let buyers: Vec<_> = buyers.collect();
    maker.at_tip("status");
    maker.run("wallet restore launch/issuer.words --no-passphrase").unwrap();
    let addresses = all(&buyers, |buyer| {
        buyer.at_tip("status");
        buyer.run("wallet create --no-passphrase").unwrap();
        script(&buyer.run("receive").unwrap()["coin_script"])
    });
    for some in addresses.chunks(20) {
        some.iter().for_each(|to| _ = base.pay(to, 1_000_000));
        base.mine(1);
    }
    let outputs = eventually(|| maker.run("outputs"))["outputs"].take();
    assert_eq!(outputs.as_array().unwrap().iter().filter(|it| it["tokens"] != "0").count(), 1);
    all(&buyers, |buyer| buyer.tokens());

    maker.tokens();
    let ask = json!({"side": "sell", "tokens": "100000", "price": "100000000", "seconds": 3_600});
    let quote = maker.post("/v1/market/quotes", ask).unwrap();
    await_mempool(base, 1);
    rush(base, &maker, &quote["id"], &buyers[..20]);
    maker.tokens();
    all(&buyers, |buyer| buyer.tokens());
    rush(base, &maker, &quote["id"], &buyers);

    assert_eq!(maker.tokens()["total"], "993000");
    let states = all(&buyers, |buyer| {
        let items = buyer.at_tip("history")["items"].take();
        let orders = items.as_array().unwrap().iter().filter(|item| item["kind"] != "receive");
        orders.map(|item| item["state"].clone()).collect::<Vec<_>>()
    });
    assert_eq!(states.concat(), ["confirmed"; 20 + BUYERS]);
    let items = maker.at_tip("history --limit 100")["items"].take();
    let own = items.as_array().unwrap().iter().filter(|item| item["quote"] == quote["id"]);
    let paid: u64 = own.map(|item| number(&item["fee"])).sum();
    let left =
        number(&maker.run(&format!("history {}", quote["id"])).unwrap()["live"]["fee_budget"]);
    assert!(paid > 0 && paid + left == number(&quote["live"]["fee_budget"]), "{paid} and {left}");
}

fn number(units: &Value) -> u64 {
    units.as_str().unwrap().parse().unwrap()
}
