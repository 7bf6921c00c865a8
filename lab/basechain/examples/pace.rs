//! Times the making of a standard history: `pace [OUTPUTS] [BLOCKS] [SEED]`.

use std::time::Instant;

use kestrel_basechain::{FullNode, Order};
use kestrel_traffic::{History, Load, MARK, World};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arg = |n, default: u32| std::env::args().nth(n).map_or(Ok(default), |text| text.parse());
    let (live_outputs, blocks, seed) = (arg(1, 2_000_000)?, arg(2, 650)?, arg(3, 0)?.into());
    let history = |load| History::new(seed, live_outputs, 1_800_000_000).then(blocks, load);
    for (name, load) in [("whole", Load::MEAN), ("bare", Load { bare: true, ..Load::MEAN })] {
        let history = history(load);
        let mut world = World::new(&history);
        timed("fan-out", || world.blocks().take(history.fan_out_height() as usize + 1).count());
        timed(&format!("{blocks} {name} mean blocks"), || world.blocks().count());
    }
    let mut node = timed("full node start", || FullNode::new(&history(Load::MEAN)));
    let now_ms = 1_800_000_000_000;
    for (name, load) in [("mean", Load::MEAN), ("full", Load::FULL)] {
        node.mine(&Order::extend(6, load), now_ms)?;
        let order = Order::reorganise(6, load, 80);
        let blocks = timed(&format!("prepare 7 {name}"), || node.prepare(&order, now_ms))?;
        timed(&format!("release 7 {name}"), || node.release(&blocks, now_ms));
        let bundle = blocks[6].bundle(MARK)?;
        println!(
            "{name}: block {} B, plain bundle {} B",
            blocks[6].raw().len(),
            bundle.plain_len()
        );
    }
    Ok(())
}

fn timed<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    println!("{name}: {:.3} s", start.elapsed().as_secs_f64());
    result
}
