//! The family in which traders list, quote, take and cancel through the market, and some of them cheat.

use kestrel_scenario::{BlockSize, Cheat, Host, HostEvent, Lie, Millis, Move, Start, Timeline};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::mix::{Mix, Tuning};
use super::storm::Storm;
use super::{HISTORY_BLOCKS, NO_RETARGET};

pub const MARKET: Mix = Mix { name: "market", shape, plan };

/// Long enough for a listing to spread.
const SPREADING: Millis = 2_500;

fn shape(timeline: &mut Timeline, rng: &mut ChaCha8Rng) -> Tuning {
    timeline.providers.truncate(4);
    timeline.nodes.resize(rng.random_range(4..=7), timeline.nodes[0]);
    timeline.nodes.iter_mut().for_each(|node| node.start = Start::Following);
    (timeline.world.traders, timeline.world.retarget_blocks) =
        (rng.random_range(3..=4), NO_RETARGET);
    if rng.random_bool(0.2) { Tuning::USUAL } else { Tuning::STEADY }
}

fn plan(storm: &mut Storm) {
    storm.calm = storm.calm.max(60_000);
    for _ in 0..storm.rng.random_range(6..16) {
        let at = storm.moment();
        deal(storm, at);
    }
    storm.rage(&[
        Storm::crash,
        Storm::fork,
        Storm::freeze,
        Storm::partition,
        Storm::disturb,
        |storm, at| storm.tell(at, vec![Lie::DropSwaps], 0.6),
    ]);
    for _ in 0..storm.pick(&[0, 1, 1, 2]) {
        cheat(storm);
    }
    storm.heal();
    // One swap comes before all faults and is buried below every fork, so no audit is of empty books.
    storm.postpone(20_000);
    storm.host(0, Host::Node(0), HostEvent::Trade { how: Move::List });
    storm.mine(4_000, 1, BlockSize::Empty);
    storm.host(12_000, Host::Node(1), HostEvent::Trade { how: Move::Take });
    storm.mine(20_000 - 1, HISTORY_BLOCKS, BlockSize::Empty);
}

fn trader(storm: &mut Storm) -> Host {
    Host::Node(storm.rng.random_range(0..storm.timeline.world.traders))
}

/// One trader offers, and then several go for it at about the same time, while it may cancel.
fn deal(storm: &mut Storm, mut at: Millis) {
    let (maker, how) = (trader(storm), storm.pick(&[Move::List, Move::Quote, Move::Quote]));
    storm.host(at, maker, HostEvent::Trade { how });
    if how == Move::List {
        at += SPREADING;
        storm.mine(at.min(storm.calm), 1, BlockSize::Empty);
    }
    let takes = if how == Move::List { Move::Take } else { Move::Hit };
    for _ in 0..storm.rng.random_range(1..=5) {
        let how = storm.pick(&[takes, takes, takes, Move::Buy, Move::Sell, Move::Cancel]);
        let who = if how == Move::Cancel && storm.rng.random() { maker } else { trader(storm) };
        let window = storm.pick(&[300, 5_000]);
        let at = at + SPREADING + storm.rng.random_range(0..window);
        storm.host(at.min(storm.calm), who, HostEvent::Trade { how });
    }
}

fn cheat(storm: &mut Storm) {
    let at = storm.moment();
    let how = storm.pick(&[Cheat::Stall, Cheat::Abandon, Cheat::DoubleSpend]);
    let (who, from) = (trader(storm), storm.pick(&[0, at]));
    storm.host(from, who, HostEvent::Cheat { how });
}
