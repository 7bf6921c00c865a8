//! `report.json`: a summary held against a scenario's limits.

use std::{collections::BTreeMap, fmt, fs, io, path::Path};

use serde::{Serialize, Serializer};

use crate::{
    Limits, LoadFigures, Mode, Promise, Router, Size, Summary, Timeline, Validity, WaitLimits,
    load::Seconds, millis, summary::Usage, waits::Waits,
};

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
    /// How many nodes each one stands for.
    pub scale: u32,
    pub duration_s: f64,
    pub replies_checked: u64,
    pub wrong_balances: u64,
    /// The first few violations of each promise. Any one fails the run.
    pub violations: Vec<String>,
    /// Speed and resource limits that were exceeded.
    pub missed: Vec<String>,
    /// Limits for which the player gave no figure, and parts of the scenario that it left out.
    pub unmeasured: Vec<String>,
    #[serde(flatten)]
    pub resources: Resources,
    /// The bytes ratio of the one following node that did worst.
    pub worst_bytes_ratio: Option<f64>,
    /// All bytes that the nodes of `main` received while catching up, over the blocks.
    pub catch_up_bytes_per_block: Option<f64>,
    pub busiest_host_cpu: Option<f64>,
    /// The longest that a process stood still although no step paused it.
    pub longest_stall_s: Option<f64>,
    pub invalid_blocks_shown: u64,
    pub swaps_signed: u64,
    pub swaps_refused: u64,
    #[serde(flatten)]
    pub purchases: PurchaseFigures,
    pub traders_audited: u64,
    /// Confirmed swaps in their books. Each swap has two sides.
    pub swap_sides_audited: u64,
    pub waits: BTreeMap<String, WaitFigures>,
    /// The resources of each event, from its first step until another event's.
    pub events: BTreeMap<String, Resources>,
    pub promises: BTreeMap<Promise, Checks>,
    pub load: Option<LoadFigures>,
    /// It has a file of its own.
    #[serde(skip)]
    seconds: Seconds,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct PurchaseFigures {
    /// Purchases whose last swap lost its row to another buyer.
    pub races_lost: u64,
    /// Swaps that purchases signed in place of earlier ones. Only the model sees those.
    pub swaps_replaced: u64,
    /// By what share the mean price was above that of one queue that serves the best rows in turn.
    pub price_over_queue: Option<f64>,
    /// The first few that bought nothing, each with its node and the cause.
    pub failed_purchases: Vec<String>,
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

#[derive(Clone, Debug, Serialize)]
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
    /// Only a real run's events have it, where the machines tell their load.
    #[serde(flatten)]
    pub validity: Option<Validity>,
    /// The load in the seconds in which an event's waits were open.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub load: Option<LoadFigures>,
    /// The wait for the tokens alone. An event that times swaps has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tokens: Option<Box<WaitFigures>>,
    /// In a home world, the same for each line and each router that had a wait.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub by_line: BTreeMap<String, WaitFigures>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub by_router: BTreeMap<Router, WaitFigures>,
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
            scale: timeline.run.scale,
            duration_s: summary.ended as f64 / 1000.0,
            replies_checked: summary.replies,
            wrong_balances: summary.violations(Promise::Balance),
            violations: Vec::new(),
            missed: Vec::new(),
            unmeasured: Vec::new(),
            resources: Resources::of(&summary.whole),
            worst_bytes_ratio: summary.worst_bytes_ratio,
            catch_up_bytes_per_block: None,
            busiest_host_cpu: summary.busiest_host_cpu,
            longest_stall_s: summary.longest_stall_s,
            invalid_blocks_shown: summary.invalid_shown,
            swaps_signed: summary.swaps_signed,
            swaps_refused: summary.swaps_refused,
            purchases: summary.purchases.clone(),
            traders_audited: summary.audits,
            swap_sides_audited: summary.swap_sides_audited,
            waits: BTreeMap::new(),
            events: BTreeMap::new(),
            promises: BTreeMap::new(),
            load: summary.seconds.figures(|_| true, timeline.run.scale),
            seconds: summary.seconds.clone(),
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

        let lines = timeline.homes.as_ref().map_or(&[][..], |homes| &homes.lines);
        let waits =
            WaitFigures { load: report.load.clone(), ..WaitFigures::of(&summary.whole, lines) };
        report.hold_to("run", &timeline.limits, &summary.whole, &waits);
        for (event, usage) in timeline.events.iter().zip(&summary.events) {
            let open = usage.spans.seconds();
            let waits = WaitFigures::of(usage, lines);
            let median_s = waits.tokens.as_ref().map_or(waits.p50_s, |tokens| tokens.p50_s);
            let median = if median_s.is_finite() { millis(median_s) } else { 0 };
            let waits = WaitFigures {
                validity: Validity::of(&usage.spans, median, &summary.seconds),
                load: summary.seconds.figures(|second| open.contains(&second), report.scale),
                ..waits
            };
            report.events.insert(event.name.clone(), Resources::of(usage));
            report.hold_to(&event.name, &event.limits, usage, &waits);
            report.waits.insert(event.name.clone(), waits);
            if event.name == "main" {
                report.catch_up_bytes_per_block = usage.catch_up_bytes_per_block();
            }
        }
        report
    }

    /// Whether every promise held. Missed speed limits do not count.
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }

    /// Writes `report.json` and `load.json` into `dir`.
    pub fn write(&self, dir: &Path) -> io::Result<()> {
        fs::create_dir_all(dir)?;
        fs::write(dir.join("load.json"), format!("{}\n", self.seconds.table(self.scale)))?;
        fs::write(dir.join("report.json"), serde_json::to_string_pretty(self)? + "\n")
    }

    fn hold_to(&mut self, scope: &str, limits: &Limits, usage: &Usage, waits: &WaitFigures) {
        let (&Limits { p50_s, p99_s, max_s, .. }, resources) = (limits, Resources::of(usage));
        self.hold_waits(scope, WaitLimits { p50_s, p99_s, max_s }, Some(waits));
        self.hold_waits(&format!("{scope}, tokens"), limits.tokens, waits.tokens.as_deref());
        for (line, &limits) in &limits.by_line {
            self.hold_waits(&format!("{scope}, {line}"), limits, waits.by_line.get(line));
        }
        let figure = self.purchases.price_over_queue;
        self.hold(scope, "price_over_queue", limits.price_over_queue, figure);
        let figure = waits.load.as_ref().map(|it| it.offered_in_mbit.max(it.offered_out_mbit));
        self.hold(scope, "offered_mbit", limits.offered_mbit, figure);
        self.hold(scope, "copies", limits.copies, resources.copies);
        self.hold(scope, "bytes_ratio", limits.bytes_ratio, resources.bytes_ratio);
        self.hold(scope, "memory_mb", limits.memory_mb, resources.memory_mb);
        let (limit, figure) = (limits.catch_up_bytes_per_block, usage.catch_up_bytes_per_block());
        self.hold(scope, "catch_up_bytes_per_block", limit, figure);
        let Resources { availability, rollbacks, .. } = resources;
        if let Some(limit) = limits.availability.filter(|&limit| availability < limit) {
            self.missed.push(format!("{scope}: availability is {availability:.5}, under {limit}"));
        }
        // A rollback that a lie caused is a fault in the design, not a matter of speed.
        if let Some(limit) = limits.rollbacks.filter(|&limit| rollbacks > limit) {
            self.violations.push(format!("scenario: {scope}: {rollbacks} rollbacks, over {limit}"));
        }
    }

    fn hold_waits(&mut self, scope: &str, limits: WaitLimits, waits: Option<&WaitFigures>) {
        self.hold(scope, "p50_s", limits.p50_s, waits.map(|waits| waits.p50_s));
        self.hold(scope, "p99_s", limits.p99_s, waits.map(|waits| waits.p99_s));
        self.hold(scope, "max_s", limits.max_s, waits.map(|waits| waits.max_s));
    }

    fn hold(&mut self, scope: &str, name: &str, limit: Option<f64>, figure: Option<f64>) {
        match (limit, figure) {
            (Some(limit), Some(figure)) if figure > limit => {
                self.missed.push(format!("{scope}: {name} is {figure:.3}, over {limit}"));
            }
            (Some(_), None) => self.unmeasured.push(format!("{scope}: {name}")),
            _ => {}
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
    fn of(usage: &Usage, lines: &[String]) -> Self {
        let homes = || usage.waits.keys().flatten();
        let behind = |router: Option<Router>| {
            let homes = homes().filter(|home| router.is_none_or(|router| home.router == router));
            let on = |line| WaitFigures::plain(&usage.waits_of(Some(line), router));
            let by_line = homes.map(|home| (lines[home.line].clone(), on(home.line))).collect();
            WaitFigures { by_line, ..WaitFigures::plain(&usage.waits_of(None, router)) }
        };
        let by_router = homes().map(|home| (home.router, behind(Some(home.router)))).collect();
        let tokens = Some(&usage.token_waits).filter(|waits| waits.count() > 0);
        let tokens = tokens.map(|waits| Box::new(WaitFigures::plain(waits)));
        WaitFigures { tokens, by_router, ..behind(None) }
    }

    fn plain(waits: &Waits) -> Self {
        WaitFigures {
            p50_s: waits.percentile_s(50),
            p99_s: waits.percentile_s(99),
            max_s: waits.percentile_s(100),
            count: waits.count(),
            never: waits.never,
            interrupted: waits.interrupted,
            validity: None,
            load: None,
            tokens: None,
            by_line: BTreeMap::new(),
            by_router: BTreeMap::new(),
        }
    }
}

impl fmt::Display for WaitFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let WaitFigures { p50_s, p99_s, max_s, count, never, .. } = self;
        write!(f, "p50 {p50_s:.2} s, p99 {p99_s:.2} s, max {max_s:.2} s")?;
        write!(f, " ({count} waits, {never} never ended)")?;
        match self.validity.as_ref().map(|validity| &validity.void_because) {
            Some(Some(cause)) => write!(f, ", VOID: {cause}"),
            Some(None) => write!(f, ", valid"),
            None => Ok(()),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { scenario, nodes, seed, duration_s, replies_checked, wrong_balances, .. } =
            self;
        let kind = if self.modelled { "modelled" } else { "real" };
        writeln!(f, "{scenario}: {nodes} {kind} nodes, seed {seed}, {duration_s:.0} s")?;
        if self.scale > 1 {
            writeln!(
                f,
                "loads are for the {} nodes that these stand for",
                nodes * u64::from(self.scale)
            )?;
        }
        writeln!(f, "{replies_checked} replies checked, {wrong_balances} wrong balances")?;
        if let (traders @ 1.., sides) = (self.traders_audited, self.swap_sides_audited) {
            writeln!(
                f,
                "{traders} traders audited, with {} confirmed swaps between them",
                sides / 2
            )?;
        }
        for (name, waits) in &self.waits {
            writeln!(f, "wait {name}: {waits}")?;
            if let Some(tokens) = waits.tokens.as_ref().filter(|it| it.p99_s < waits.p99_s) {
                writeln!(f, "  tokens alone: {tokens}")?;
            }
            waits.by_line.iter().try_for_each(|(line, waits)| writeln!(f, "  {line}: {waits}"))?;
            if let Some(waits) = waits.by_router.get(&Router::NoUdp) {
                writeln!(f, "  without UDP: {waits}")?;
            }
            waits.load.iter().try_for_each(|load| writeln!(f, "  meanwhile {load}"))?;
        }
        self.load.iter().try_for_each(|load| writeln!(f, "over the run, {load}"))?;
        let PurchaseFigures { swaps_replaced, price_over_queue, failed_purchases, .. } =
            &self.purchases;
        if let Some(percent) = price_over_queue.map(|share| share * 100.0) {
            writeln!(
                f,
                "purchases paid {percent:.3}% more than a queue, and replaced {swaps_replaced} swaps"
            )?;
        }
        failed_purchases.iter().try_for_each(|failure| writeln!(f, "bought nothing: {failure}"))?;
        let Resources { rollbacks, availability, copies, bytes_ratio, memory_mb } = self.resources;
        write!(f, "availability {:.3}%, {rollbacks} rollbacks", availability * 100.0)?;
        let measured = [
            ("copies", copies),
            ("bytes ratio", bytes_ratio),
            ("memory MB", memory_mb),
            ("catch-up KB a block", self.catch_up_bytes_per_block.map(|bytes| bytes / 1e3)),
            ("busiest host CPU", self.busiest_host_cpu),
        ];
        for (name, figure) in measured {
            figure.map_or(Ok(()), |figure| write!(f, ", {name} {figure:.2}"))?;
        }
        writeln!(f)?;
        if let Some(seconds) = self.longest_stall_s {
            writeln!(f, "a process stood still for {seconds:.0} s, and no step paused it")?;
        }
        self.unmeasured.iter().try_for_each(|what| writeln!(f, "unmeasured: {what}"))?;
        self.missed.iter().try_for_each(|miss| writeln!(f, "missed: {miss}"))?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "VIOLATION {violation}"))?;
        let failed = "FAILED: see the violations above";
        f.write_str(if self.passed() { "every promise held" } else { failed })
    }
}
