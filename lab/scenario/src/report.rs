//! `report.json`: a summary held against a scenario's limits.

use std::{collections::BTreeMap, fmt, fs, io, path::Path};

use serde::{Serialize, Serializer};

use crate::{Limits, Mode, Promise, Size, Summary, Timeline, summary::Usage};

/// JSON has no infinity. A number above every limit fails comparisons that `null` could pass.
const INFINITE_S: f64 = 1e308;

/// The outcome of a run. It prints as a few lines of text.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub scenario: String,
    pub nodes: u64,
    pub modelled: bool,
    pub size: Size,
    pub seed: u64,
    pub duration_s: f64,
    pub replies_checked: u64,
    pub wrong_balances: u64,
    /// The first few violations of each promise. Any one fails the run.
    pub violations: Vec<String>,
    /// Speed and resource limits that were exceeded.
    pub missed: Vec<String>,
    /// Limits for which the player gave no figure.
    pub unmeasured: Vec<String>,
    #[serde(flatten)]
    pub resources: Resources,
    /// The bytes ratio of the one following node that did worst.
    pub worst_bytes_ratio: Option<f64>,
    pub busiest_host_cpu: Option<f64>,
    /// The longest that a process stood still although no step paused it.
    pub longest_stall_s: Option<f64>,
    pub invalid_blocks_shown: u64,
    pub swaps_signed: u64,
    pub swaps_refused: u64,
    pub traders_audited: u64,
    /// Confirmed swaps in their books. Each swap has two sides.
    pub swap_sides_audited: u64,
    pub waits: BTreeMap<String, WaitFigures>,
    /// The resources of each event, from its first step until another event's.
    pub events: BTreeMap<String, Resources>,
    pub promises: BTreeMap<Promise, Checks>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Resources {
    pub rollbacks: u64,
    /// 0 if no node ever got past catch-up.
    pub availability: f64,
    pub copies: Option<f64>,
    pub bytes_ratio: Option<f64>,
    pub memory_mb: Option<f64>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct WaitFigures {
    #[serde(serialize_with = "finite")]
    pub p50_s: f64,
    #[serde(serialize_with = "finite")]
    pub p99_s: f64,
    #[serde(serialize_with = "finite")]
    pub max_s: f64,
    pub count: u64,
    pub never: u64,
    pub interrupted: u64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Checks {
    pub checks: u64,
    pub violations: u64,
}

fn finite<S: Serializer>(seconds: &f64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(seconds.min(INFINITE_S))
}

impl Report {
    pub fn new(timeline: &Timeline, summary: &Summary) -> Report {
        let mut report = Report {
            scenario: timeline.name.clone(),
            nodes: summary.nodes,
            modelled: timeline.mode == Mode::Model,
            size: timeline.size,
            seed: timeline.seed,
            duration_s: summary.ended as f64 / 1000.0,
            replies_checked: summary.replies,
            wrong_balances: summary.violations(Promise::Balance),
            violations: Vec::new(),
            missed: Vec::new(),
            unmeasured: Vec::new(),
            resources: Resources::of(&summary.whole),
            worst_bytes_ratio: summary.worst_bytes_ratio,
            busiest_host_cpu: summary.busiest_host_cpu,
            longest_stall_s: summary.longest_stall_s,
            invalid_blocks_shown: summary.invalid_shown,
            swaps_signed: summary.swaps_signed,
            swaps_refused: summary.swaps_refused,
            traders_audited: summary.audits,
            swap_sides_audited: summary.swap_sides_audited,
            waits: BTreeMap::new(),
            events: BTreeMap::new(),
            promises: BTreeMap::new(),
        };
        for (&promise, tally) in &summary.promises {
            let checks = Checks { checks: tally.checks, violations: tally.violations };
            report.promises.insert(promise, checks);
            report.violations.extend(
                tally.examples.iter().map(|(at, what)| {
                    format!("{promise}: at {:.3} s, {what}", *at as f64 / 1000.0)
                }),
            );
        }
        // A run that looked at nothing, or at part of the fleet, has shown nothing.
        if report.promises.get(&Promise::Balance).is_none_or(|balance| balance.checks == 0) {
            report.violations.push("scenario: no balance was checked".to_owned());
        }
        if summary.nodes != timeline.nodes.len() as u64 {
            let (seen, all) = (summary.nodes, timeline.nodes.len());
            report.violations.push(format!("scenario: the record covers {seen} of {all} nodes"));
        }
        let traders = summary.nodes.min(timeline.world.traders.into());
        if timeline.has_market() && (summary.audits < traders || summary.swap_sides_audited == 0) {
            let (audits, sides) = (summary.audits, summary.swap_sides_audited);
            report.violations.push(format!(
                "scenario: {audits} of {traders} traders were audited, with {sides} swaps"
            ));
        }

        report.hold_to("run", &timeline.limits, &summary.whole);
        for (event, usage) in timeline.events.iter().zip(&summary.events) {
            report.waits.insert(event.name.clone(), WaitFigures::of(usage));
            report.events.insert(event.name.clone(), Resources::of(usage));
            report.hold_to(&event.name, &event.limits, usage);
        }
        report
    }

    /// Whether every promise held. Missed speed limits do not count.
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }

    /// Writes `report.json` into `dir`.
    pub fn write(&self, dir: &Path) -> io::Result<()> {
        fs::create_dir_all(dir)?;
        fs::write(dir.join("report.json"), serde_json::to_string_pretty(self)? + "\n")
    }

    fn hold_to(&mut self, scope: &str, limits: &Limits, usage: &Usage) {
        let (waits, resources) = (WaitFigures::of(usage), Resources::of(usage));
        let ceilings = [
            ("p50_s", limits.p50_s, Some(waits.p50_s)),
            ("p99_s", limits.p99_s, Some(waits.p99_s)),
            ("max_s", limits.max_s, Some(waits.max_s)),
            ("copies", limits.copies, resources.copies),
            ("bytes_ratio", limits.bytes_ratio, resources.bytes_ratio),
            ("memory_mb", limits.memory_mb, resources.memory_mb),
        ];
        for (name, limit, figure) in ceilings {
            match (limit, figure) {
                (Some(limit), Some(figure)) if figure > limit => {
                    self.missed.push(format!("{scope}: {name} is {figure:.3}, over {limit}"));
                }
                (Some(_), None) => self.unmeasured.push(format!("{scope}: {name}")),
                _ => {}
            }
        }
        let Resources { availability, rollbacks, .. } = resources;
        if let Some(limit) = limits.availability.filter(|&limit| availability < limit) {
            self.missed.push(format!("{scope}: availability is {availability:.5}, under {limit}"));
        }
        // A rollback that a lie caused is a fault in the design, not a matter of speed.
        if let Some(limit) = limits.rollbacks.filter(|&limit| rollbacks > limit) {
            self.violations.push(format!("scenario: {scope}: {rollbacks} rollbacks, over {limit}"));
        }
    }
}

impl Resources {
    fn of(usage: &Usage) -> Self {
        let ratio = |part: u64, whole: u64| (whole > 0).then(|| part as f64 / whole as f64);
        Resources {
            rollbacks: usage.rollbacks,
            availability: ratio(usage.available_ms, usage.following_ms).unwrap_or(0.0),
            copies: usage.copies,
            bytes_ratio: ratio(usage.bytes_received, usage.bundle_bytes),
            memory_mb: (usage.memory_bytes > 0).then(|| usage.memory_bytes as f64 / 1e6),
        }
    }
}

impl WaitFigures {
    fn of(usage: &Usage) -> Self {
        let waits = &usage.waits;
        WaitFigures {
            p50_s: waits.percentile_s(50),
            p99_s: waits.percentile_s(99),
            max_s: waits.percentile_s(100),
            count: waits.count(),
            never: waits.never,
            interrupted: waits.interrupted,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { scenario, nodes, seed, duration_s, replies_checked, wrong_balances, .. } =
            self;
        let kind = if self.modelled { "modelled" } else { "real" };
        writeln!(f, "{scenario}: {nodes} {kind} nodes, seed {seed}, {duration_s:.0} s")?;
        writeln!(f, "{replies_checked} replies checked, {wrong_balances} wrong balances")?;
        if let (traders @ 1.., sides) = (self.traders_audited, self.swap_sides_audited) {
            writeln!(
                f,
                "{traders} traders audited, with {} confirmed swaps between them",
                sides / 2
            )?;
        }
        for (name, WaitFigures { p50_s, p99_s, max_s, count, never, .. }) in &self.waits {
            write!(f, "wait {name}: p50 {p50_s:.2} s, p99 {p99_s:.2} s, max {max_s:.2} s")?;
            writeln!(f, " ({count} waits, {never} never ended)")?;
        }
        let Resources { rollbacks, availability, copies, bytes_ratio, memory_mb } = self.resources;
        write!(f, "availability {:.3}%, {rollbacks} rollbacks", availability * 100.0)?;
        let measured = [
            ("copies", copies),
            ("bytes ratio", bytes_ratio),
            ("memory MB", memory_mb),
            ("busiest host CPU", self.busiest_host_cpu),
        ];
        for (name, figure) in measured {
            figure.map_or(Ok(()), |figure| write!(f, ", {name} {figure:.2}"))?;
        }
        writeln!(f)?;
        if let Some(seconds) = self.longest_stall_s {
            writeln!(f, "a process stood still for {seconds:.0} s, and no step paused it")?;
        }
        self.missed.iter().try_for_each(|miss| writeln!(f, "missed: {miss}"))?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "VIOLATION {violation}"))?;
        let failed = "FAILED: see the violations above";
        f.write_str(if self.passed() { "every promise held" } else { failed })
    }
}
