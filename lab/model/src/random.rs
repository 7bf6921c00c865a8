//! Scenarios made from a seed: a storm of faults, then repair, after which every node must be ready.
//!
//! The world is tiny and the store's limits are shrunk, so that a run of a few minutes crosses
//! snapshots, retargets and the log's cap, and still costs only milliseconds.

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};

use kestrel_scenario::{
    Action, BlockShape, BlockSize, ChainEvent, Damage, Event, Files, Host, HostEvent, Lie, Limits,
    Line, Lying, Millis, Mode, NodeSpec, Run, Size, Start, Step, Timeline, World,
};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Outcome, Settings, Stores, play};

/// The event whose waits begin when all faults have ended.
const HEALED: &str = "healed";

/// Deeper than the store can undo in memory.
const HISTORY_BLOCKS: u32 = 20;

/// A scenario and the settings to play it with.
pub struct Trial {
    pub timeline: Timeline,
    pub settings: Settings,
}

impl Trial {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut timeline = fleet(seed, &mut rng);
        let settings = Settings {
            stores: Stores::Own,
            limits: kestrel_store::Limits {
                snapshot_blocks: rng.random_range(3..=12),
                overlay_changes: rng.random_range(10..200),
                undo_changes: rng.random_range(10..200),
                burst_changes: (seed % 3) as usize * 150,
                mapped_changes: (seed % 5) as usize * 10,
                ..Default::default()
            },
            log_bytes: 1 << rng.random_range(13..22),
            erratic: rng.random_bool(0.5),
            ..Settings::new(&timeline)
        };
        let calm = rng.random_range(20_000..150_000);
        timeline.steps = Storm { timeline: &timeline, rng, calm, steps: Vec::new() }.plan();
        Self { timeline, settings }
    }

    /// Plays it. A panic counts as a failure, and has no outcome.
    pub fn run(&self) -> (Vec<String>, Option<Outcome>) {
        match catch_unwind(AssertUnwindSafe(|| play(&self.timeline, &self.settings))) {
            Ok(Ok(outcome)) => {
                let mut failures = outcome.report.violations.clone();
                match outcome.report.waits.get(HEALED) {
                    Some(waits) if waits.never == 0 && waits.count > 0 => {}
                    _ => failures.push("some node was never ready after the faults ended".into()),
                }
                (failures, Some(outcome))
            }
            Ok(Err(error)) => (vec![format!("{error:#}")], None),
            Err(panic) => {
                let text = panic.downcast_ref::<String>().map(String::as_str);
                let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
                (vec![format!("panicked: {text}")], None)
            }
        }
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Timeline { world, providers, nodes, steps, .. } = &self.timeline;
        writeln!(f, "{world:?}\n{:?}\n{} providers", self.settings, providers.len())?;
        for (index, NodeSpec { reachable, start, .. }) in nodes.iter().enumerate() {
            writeln!(f, "node {index}: {start:?}{}", if *reachable { ", reachable" } else { "" })?;
        }
        steps
            .iter()
            .try_for_each(|step| writeln!(f, "{:8.3} s  {:?}", step.at as f64 / 1e3, step.action))
    }
}

fn fleet(seed: u64, rng: &mut ChaCha8Rng) -> Timeline {
    let providers = *[1, 2, 3, 3, 4, 5, 7].choose(rng).expect("it is not empty");
    let reachable = rng.random_range(0.0..1.0);
    let node = |rng: &mut ChaCha8Rng| NodeSpec {
        line: line(rng),
        reachable: rng.random_bool(reachable),
        start: match rng.random_range(0..8) {
            0 => Start::Away { blocks: HISTORY_BLOCKS / 2 },
            1 => Start::Release,
            2 => Start::Empty,
            _ => Start::Following,
        },
    };
    let mut nodes: Vec<_> = (0..rng.random_range(2..=10)).map(|_| node(rng)).collect();
    let traders = if rng.random_bool(0.25) { 2 } else { 0 };
    nodes.iter_mut().take(traders as usize).for_each(|trader| trader.start = Start::Following);
    Timeline {
        name: format!("random-{seed}"),
        mode: Mode::Model,
        size: Size::Small,
        seed,
        run: Run { linger_s: 0.0, ..Run::default() },
        world: World {
            block_interval_s: rng.random_range(15..=63),
            retarget_blocks: rng.random_range(8..40),
            other_transactions: rng.random_range(0..4),
            mean_transfers: rng.random_range(1..3),
            // Enough for a second slice.
            full_transfers: 130,
            live_outputs: 20,
            snapshot_age_blocks: HISTORY_BLOCKS,
            traders,
            ..World::default()
        },
        providers: (0..providers).map(|_| line(rng)).collect(),
        nodes,
        steps: Vec::new(),
        events: vec![Event { name: HEALED.into(), limits: Limits::default() }],
        limits: Limits::default(),
    }
}

fn line(rng: &mut ChaCha8Rng) -> Line {
    Line {
        down_mbit: rng.random_range(2.0..100.0),
        up_mbit: rng.random_range(1.0..40.0),
        round_trip_ms: rng.random_range(10..300),
    }
}

/// Plans the steps. Each seed leaves some kinds of fault out, so that the rest strike harder.
struct Storm<'a> {
    timeline: &'a Timeline,
    rng: ChaCha8Rng,
    /// When the last fault ends.
    calm: Millis,
    steps: Vec<Step>,
}

impl Storm<'_> {
    fn plan(mut self) -> Vec<Step> {
        let faults: [fn(&mut Self, Millis); 9] = [
            Self::grow,
            Self::fork,
            Self::mine_invalid,
            Self::crash,
            Self::freeze,
            Self::partition,
            Self::disturb,
            Self::lie,
            Self::lie,
        ];
        let (kept, some) = faults.split_at(1);
        let mut kinds = kept.to_vec();
        kinds.extend(some.iter().filter(|_| self.rng.random_bool(0.6)));
        for _ in 0..self.rng.random_range(4..30) {
            let at = self.moment();
            self.pick(&kinds)(&mut self, at);
        }
        for trader in 0..self.timeline.world.traders {
            for _ in 0..self.rng.random_range(1..=2) {
                self.swap(trader);
            }
        }
        if self.rng.random_bool(0.3) {
            let invalid_share = self.pick(&[0.0, 0.3]);
            self.chain(0, ChainEvent::StartMiners { size: BlockSize::Mean, invalid_share });
        }
        for (node, spec) in (0..).zip(&self.timeline.nodes) {
            if spec.start != Start::Following {
                let at = self.rng.random_range(0..self.calm);
                self.host(at, Host::Node(node), HostEvent::Start {});
            }
        }
        self.cover_up();
        // The record can't tell time zero from the history before it.
        self.steps.iter_mut().for_each(|step| step.at = step.at.max(1));
        self.steps.sort_by_key(|step| step.at);
        self.heal();
        self.steps
    }

    /// Often just after another step, since that is where the races are.
    fn moment(&mut self) -> Millis {
        match self.steps.choose(&mut self.rng).map(|step| step.at) {
            Some(at) if self.rng.random_bool(0.5) => {
                (at + self.rng.random_range(0..1_000)).min(self.calm)
            }
            _ => self.rng.random_range(0..self.calm),
        }
    }

    /// From a millisecond to over a minute later.
    fn after(&mut self, at: Millis) -> Millis {
        let bits = self.pick(&[8, 11, 14, 16, 17]);
        (at + self.rng.random_range(1..1 << bits)).min(self.calm)
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.rng).expect("there is a choice").clone()
    }

    fn providers(&self) -> impl Iterator<Item = Host> + use<> {
        (0..self.timeline.providers.len() as u32).map(Host::Provider)
    }

    fn nodes(&self) -> impl Iterator<Item = Host> + use<> {
        (0..self.timeline.nodes.len() as u32).map(Host::Node)
    }

    /// One host, or any number of providers or of nodes.
    fn victims(&mut self, providers_share: f64) -> Vec<Host> {
        let hosts: Vec<_> = match self.rng.random_bool(providers_share) {
            true => self.providers().collect(),
            false => self.nodes().collect(),
        };
        let count =
            if self.rng.random_bool(0.5) { 1 } else { self.rng.random_range(1..=hosts.len()) };
        hosts.into_iter().choose_multiple(&mut self.rng, count)
    }

    fn chain(&mut self, at: Millis, event: ChainEvent) {
        self.steps.push(Step { at, action: Action::Chain(event), event: None });
    }

    fn host(&mut self, at: Millis, host: Host, event: HostEvent) {
        self.steps.push(Step { at, action: Action::Host(host, event), event: None });
    }

    /// Strikes some hosts at once, and undoes it for each in its own time.
    fn strike(&mut self, at: Millis, providers_share: f64, fault: HostEvent, repair: HostEvent) {
        for host in self.victims(providers_share) {
            self.host(at, host, fault.clone());
            let at = self.after(at);
            self.host(at, host, repair.clone());
        }
    }

    fn grow(&mut self, at: Millis) {
        use BlockShape::*;
        let odd =
            self.pick(&[CoinbaseOnly, SixtyFourBytes, OddTail, Chained, VoidSpends, TinyCoinbase]);
        let shape = self.pick(&[Plain, odd]);
        let (blocks, size) = match self.rng.random_range(0..20) {
            0 => (1, BlockSize::Full),
            1 => (self.rng.random_range(5..20), BlockSize::Empty),
            2..6 => (self.rng.random_range(2..5), BlockSize::Mean),
            _ => (1, BlockSize::Mean),
        };
        self.chain(at, ChainEvent::Mine { blocks, size, shape });
    }

    /// Most swaps are soon buried, so that the faults after them have a final swap to lose.
    fn swap(&mut self, trader: u32) {
        let at = self.moment();
        self.host(at, Host::Node(trader), HostEvent::Swap {});
        let (at, blocks) = (self.after((at + 2_000).min(self.calm)), self.rng.random_range(1..10));
        self.chain(
            at,
            ChainEvent::Mine { blocks, size: BlockSize::Empty, shape: BlockShape::Plain },
        );
    }

    fn fork(&mut self, at: Millis) {
        let depth = self.pick(&[1, 1, 1, 1, 2, 2, 3, 6, 6, HISTORY_BLOCKS - 2]);
        let (blocks, reuse) = (depth + self.rng.random_range(0..=2), self.pick(&[0.0, 0.8, 1.0]));
        let size = if depth > 6 { BlockSize::Empty } else { BlockSize::Mean };
        self.chain(at, ChainEvent::Reorg { depth, blocks, size, reuse });
        if self.rng.random_bool(0.3) {
            let at = self.after(at);
            self.chain(at, ChainEvent::Switch {});
        }
    }

    fn mine_invalid(&mut self, at: Millis) {
        let blocks = self.pick(&[1, 1, 2, 3, 4, 7]);
        self.chain(at, ChainEvent::MineInvalid { blocks });
        if self.rng.random_bool(0.7) {
            self.tell(at, vec![Lie::InvalidBlocks], 1.0);
        }
    }

    fn crash(&mut self, at: Millis) {
        let fault = self.pick(&[HostEvent::Kill {}, HostEvent::PowerLoss {}]);
        for host in self.victims(0.35) {
            self.host(at, host, fault.clone());
            if self.rng.random_bool(0.4) {
                let how =
                    self.pick(&[Damage::Corrupt, Damage::Truncate, Damage::Delete, Damage::Stale]);
                let files = self.pick(&[Files::Any, Files::Newest, Files::All]);
                self.host(at, host, HostEvent::Damage { how, files });
            }
            let at = self.after(at);
            self.host(at, host, HostEvent::Start {});
        }
    }

    fn freeze(&mut self, at: Millis) {
        match self.rng.random() {
            true => self.strike(at, 0.35, HostEvent::Pause {}, HostEvent::Resume {}),
            false => self.strike(at, 0.2, HostEvent::Sleep {}, HostEvent::Wake {}),
        }
    }

    fn partition(&mut self, at: Millis) {
        self.strike(at, 0.5, HostEvent::Partition { side: 1 }, HostEvent::Heal {});
    }

    fn disturb(&mut self, at: Millis) {
        if self.rng.random() {
            return self.strike(at, 0.3, HostEvent::FillDisk {}, HostEvent::FreeDisk {});
        }
        let offset_s = self.pick(&[-1, 1]) * self.pick(&[5, 100, 3_000, 100_000]);
        self.strike(at, 0.4, HostEvent::Clock { offset_s }, HostEvent::Clock { offset_s: 0 });
    }

    fn lie(&mut self, at: Millis) {
        use Lie::*;
        let stale = Stale { blocks: self.rng.random_range(1..6) };
        let slow = Slow { delay_ms: self.pick(&[100, 1_000, 8_000]) };
        #[rustfmt::skip]
        let all = [
            Omit, Invent, Reorder, Truncate, Corrupt, WrongLedgerHash, stale, Frozen, Silent, slow,
            Withhold, Trickle, Flood, DropSwaps, ReplayStatements, LowWorkHeaders, FalseDissent,
        ];
        let count = self.pick(&[1, 1, 1, 2, 3]);
        let lies = all.choose_multiple(&mut self.rng, count).copied().collect();
        self.tell(at, lies, 0.75);
    }

    /// It draws from a stream of its own, so the seeds that it spares keep their scenarios.
    fn cover_up(&mut self) {
        let mut own = ChaCha8Rng::seed_from_u64(self.timeline.seed);
        own.set_stream(1);
        let shared = std::mem::replace(&mut self.rng, own);
        if self.rng.random_bool(0.2) {
            let at = self.moment();
            self.tell(at, vec![Lie::CoverUp], 1.0);
        }
        self.rng = shared;
    }

    fn tell(&mut self, at: Millis, lies: Vec<Lie>, providers_share: f64) {
        let (toward, together) = (self.pick(&[1.0, 1.0, 0.5]), self.rng.random());
        let shared_plot = self.rng.random();
        for host in self.victims(providers_share) {
            let plot = if together { shared_plot } else { self.rng.random() };
            self.host(
                at,
                host,
                HostEvent::Lie(Lying { lies: lies.clone(), toward, together, plot }),
            );
            // A flood costs the simulation too much to go on for long.
            let ends = if lies.contains(&Lie::Flood) {
                (at + 1_000).min(self.calm)
            } else {
                self.after(at)
            };
            if lies.contains(&Lie::Flood) || self.rng.random_bool(0.7) {
                self.host(ends, host, HostEvent::Honest {});
            }
        }
    }

    /// Every node is left sound, with at least one honest provider and a chain that grows. Other
    /// providers may go on lying, unless they would be entitled to stop the nodes.
    fn heal(&mut self) {
        let at = self.calm + 1;
        let honest = self.providers().choose(&mut self.rng);
        for host in self.providers().chain(self.nodes()) {
            let disputes = self.steps.iter().any(|step| match &step.action {
                Action::Host(who, HostEvent::Lie(lying)) if *who == host => lying
                    .lies
                    .iter()
                    .any(|lie| matches!(lie, Lie::FalseDissent | Lie::InvalidBlocks)),
                _ => false,
            });
            if Some(host) == honest || disputes || matches!(host, Host::Node(_)) {
                self.host(at, host, HostEvent::Honest {});
            }
        }
        self.chain(at, ChainEvent::StartMiners { size: BlockSize::Mean, invalid_share: 0.0 });
        let invalid = self.steps.iter().map(|step| match step.action {
            Action::Chain(ChainEvent::MineInvalid { blocks }) => blocks,
            _ => 0,
        });
        let invalid = invalid.max().unwrap_or(0);
        // A retarget can give each invalid block the work of four valid ones.
        if invalid > 0 {
            let (size, shape) = (BlockSize::Empty, BlockShape::CoinbaseOnly);
            self.chain(at, ChainEvent::Mine { blocks: 3 * invalid, size, shape });
        }
        let blocks = invalid + 1;
        let mine = ChainEvent::Mine { blocks, size: BlockSize::Mean, shape: BlockShape::Plain };
        self.steps.push(Step { at: at + 1, action: Action::Chain(mine), event: Some(0) });
    }
}
