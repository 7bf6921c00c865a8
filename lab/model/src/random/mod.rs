//! Scenarios made from a seed: a storm of faults, then repair, after which every node must be ready.
//!
//! The world is tiny and the store's limits are shrunk, so that a run of a few minutes crosses
//! snapshots, retargets and the log's cap, and still costs only milliseconds.

mod crowds;
mod deposits;
mod forgers;
mod general;
mod markets;
mod mix;
mod monitors;
mod providers;
mod releases;
mod runs;
mod shares;
mod storm;
mod wallets;

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use kestrel_protocol::HistoryPolicy;
use kestrel_scenario::{Event, Limits, Line, Mode, NodeSpec, Run, Size, Start, Timeline, World};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::mix::Mix;
use self::storm::Storm;
use crate::{Outcome, Settings, play};

/// The event whose waits begin when all faults have ended.
const HEALED: &str = "healed";

/// Deeper than the store can undo in memory.
const HISTORY_BLOCKS: u32 = 20;
/// Longer than any run. Long bursts of blocks would otherwise raise the difficulty without bound.
const NO_RETARGET: u32 = 2_016;

/// A scenario and the settings to play it with.
pub struct Trial {
    pub timeline: Timeline,
    pub settings: Settings,
}

impl Trial {
    pub fn new(mix: Mix, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut timeline = fleet(seed, &mut rng);
        let tuning = (mix.shape)(&mut timeline, &mut rng);
        let settings = Settings {
            provider_places: tuning.provider_places,
            stores: tuning.stores,
            proofs: tuning.proofs,
            stocked: tuning.stocked,
            limits: kestrel_store::Limits {
                snapshot_blocks: rng.random_range(3..=12),
                overlay_changes: rng.random_range(10..200),
                undo_changes: rng.random_range(10..200),
                burst_changes: (seed % 3) as usize * 150,
                mapped_changes: (seed % 5) as usize * 10,
                ..Default::default()
            },
            history: HistoryPolicy {
                bytes: tuning.history_bytes.or(Some(1 << rng.random_range(13..22))),
                era_spans: 1 + (seed % 2) as u32,
                share_delay: Duration::from_secs(seed % 7),
                ..HistoryPolicy::default()
            },
            erratic: rng.random_bool(0.5) && tuning.may_be_erratic,
            ..Settings::new(&timeline)
        };
        let mut storm = Storm::new(&timeline, rng);
        (mix.plan)(&mut storm);
        let monitors = monitors::add(&mut storm);
        timeline.steps = storm.into_steps();
        timeline.monitors = monitors;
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
        let Timeline { world, providers, monitors, nodes, steps, .. } = &self.timeline;
        writeln!(
            f,
            "{world:?}\n{:?}\n{} providers, {} monitors",
            self.settings,
            providers.len(),
            monitors.len()
        )?;
        for (index, NodeSpec { reachable, start, .. }) in nodes.iter().enumerate() {
            writeln!(f, "node {index}: {start:?}{}", if *reachable { ", reachable" } else { "" })?;
        }
        steps
            .iter()
            .try_for_each(|step| writeln!(f, "{:8.3} s  {:?}", step.at as f64 / 1e3, step.action))
    }
}

fn resize_roster(timeline: &mut Timeline, sizes: &[usize], rng: &mut ChaCha8Rng) {
    let providers = *sizes.choose(rng).expect("it is not empty");
    timeline.providers.resize_with(providers, || line(rng));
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
        home: None,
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
        homes: None,
        providers: (0..providers).map(|_| line(rng)).collect(),
        monitors: Vec::new(),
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
        loss: 0.0,
    }
}
