//! `kestrel lab run`: one machine's way through a timeline.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use kestrel_scenario::{
    Action, FullNodes, Host, HostEvent, Millis, Mode, Options, Report, Seen, Size, Start, Step,
    Timeline, millis,
};
use tokio::task::block_in_place;
use tokio::time::{Instant, interval, sleep};

use crate::clock::{second_before, unix_ms};
use crate::company::{Company, Venue, fresh_folder, side_after};
use crate::layout::{Cast, Layout, Machines};
use crate::member::Cue;
use crate::merge::merge;
use crate::pressure::Reading;
use crate::record::{self, Head, Record, Recorder, Rejoin, RunId};
use crate::role::Role;
use crate::stage::Stage;
use crate::usage::CpuTime;
use crate::verdict::{self, OutsideFaults};
use crate::world::{CACHED_END_TIME, Recipe};
use crate::{folders, process};

/// The quiet time before time zero on one machine, in which the last nodes find their peers.
const WARM_UP: Duration = Duration::from_secs(3);
/// On many machines, the history ends this long before time zero.
const HISTORY_LEAD_S: u64 = 120;
/// How often the record is flushed, and the machine's load is read.
const TICK: Duration = Duration::from_secs(1);

pub struct Plan {
    pub scenario: PathBuf,
    pub nodes: Option<u32>,
    pub seed: u64,
    pub size: Option<Size>,
    pub binary: PathBuf,
    pub cache: PathBuf,
    /// For the record, the report and the logs.
    pub out: PathBuf,
    /// For the data folders.
    pub work: PathBuf,
    pub keep_work: bool,
    pub simulate_delay: bool,
    /// Whether the world has run proofs, if not as usual.
    pub proofs: Option<bool>,
    pub spread: Option<Spread>,
}

/// This machine's place in a run on many.
pub struct Spread {
    pub machines: Machines,
    pub index: usize,
    /// Time zero, in Unix seconds.
    pub start_at: u64,
    /// How long the run goes on after the timeline's end. No machine knows when all are ready.
    pub wait_s: Option<f64>,
    /// Whether to carry on from the data folders that a power loss left.
    pub rejoin: bool,
    /// Whether traders are shared out like other nodes, instead of staying on machine 0.
    pub remote_traders: bool,
}

pub fn cast(timeline: &Timeline) -> Cast {
    let nodes = timeline.nodes.len() as u32;
    let traders = timeline.world.traders.min(nodes);
    Cast {
        providers: timeline.providers.len() as u32,
        monitors: timeline.monitors.len() as u32,
        own_full_nodes: timeline.world.full_nodes != FullNodes::Shared,
        nodes,
        traders,
        at_home: traders,
    }
}

pub fn head(timeline: &Timeline, layout: &Layout, start_at: Option<u64>) -> Result<Head> {
    let run = RunId {
        scenario: timeline.name.clone(),
        digest: digest(timeline)?,
        seed: timeline.seed,
        nodes: timeline.nodes.len() as u32,
        size: timeline.size,
        machines: layout.machines() as u32,
        start_at,
    };
    let (machine, providers) = (layout.me as u32, layout.my_providers().collect());
    Ok(Head { run, machine, nodes: layout.my_nodes(), providers, rejoined: None })
}

pub(crate) fn digest(timeline: &Timeline) -> Result<[u8; 32]> {
    Ok(blake3::hash(&postcard::to_stdvec(timeline)?).into())
}

pub(crate) fn load(
    scenario: &Path,
    nodes: Option<u32>,
    seed: u64,
    size: Option<Size>,
) -> Result<Timeline> {
    let timeline = Timeline::load(scenario, Options { mode: Mode::Real, nodes, seed, size })?;
    anyhow::ensure!(!timeline.slows_processors(), "only `lab model` plays `slow-cpu` steps");
    let cheats = |step: &Step| matches!(step.action, Action::Host(_, HostEvent::Cheat { .. }));
    ensure!(!timeline.steps.iter().any(cheats), "only `lab model` plays `cheat` steps");
    ensure!(
        timeline.awaits_wallets() || timeline.purchases().next().is_none(),
        "`lab run` plays `purchase` steps only with `[homes]`, where every node has a wallet"
    );
    ensure!(!timeline.forges_proofs(), "only `lab model` has proofs that `forge-proof` can break");
    let changes_line = |step: &Step| matches!(step.action, Action::Host(_, HostEvent::Line(_)));
    ensure!(
        timeline.homes.is_none() || !timeline.steps.iter().any(changes_line),
        "only `lab model` plays `line` steps in a scenario with `[homes]`"
    );
    Ok(timeline)
}

/// Runs `work` until it ends or the user interrupts it.
fn interruptible<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    process::supervise(async {
        tokio::select! {
            result = work => result,
            () = kestrel_node::interrupted() => bail!("interrupted"),
        }
    })
}

impl Plan {
    /// Only makes the world, and says where it is.
    pub fn prepare(&self) -> Result<PathBuf> {
        let timeline = load(&self.scenario, self.nodes, self.seed, self.size)?;
        let recipe = Recipe::new(&timeline, CACHED_END_TIME, self.proofs, &self.cache);
        interruptible(recipe.ensure(&self.binary, &self.cache))
    }

    /// Plays this machine's share. There is a report only if that is the whole run.
    pub fn run(&self) -> Result<Option<Report>> {
        let timeline = Arc::new(load(&self.scenario, self.nodes, self.seed, self.size)?);
        ensure!(
            self.spread.is_none() || !timeline.handles_wallets(),
            "steps on wallets and folders are played on one machine only"
        );
        if !self.spread.as_ref().is_some_and(|spread| spread.rejoin) {
            fresh_folder(&self.work)?;
            fresh_folder(&self.out.join("logs"))?;
            let _ = fs::remove_file(self.out.join("report.json"));
        }
        let played = interruptible(self.play(timeline));
        if !self.keep_work {
            folders::remove_tree(&self.work);
        }
        remove_empty_files(&self.out.join("logs"));
        let record = played?;
        let alone = || merge(&self.scenario, &[record], &OutsideFaults::default(), None, &self.out);
        Ok(self.spread.is_none().then(alone).transpose()?.map(|merged| merged.report))
    }

    /// Returns the path of the record.
    async fn play(&self, timeline: Arc<Timeline>) -> Result<PathBuf> {
        let began = Instant::now();
        let mut cast = cast(&timeline);
        if cast.monitors > 0 && !crate::product::has_monitors(&self.binary) {
            cast.monitors = 0;
        }
        let layout = match &self.spread {
            Some(s) => {
                let at_home = if s.remote_traders { 0 } else { cast.at_home };
                Layout::spread(&s.machines, s.index, Cast { at_home, ..cast })?
            }
            None => Layout::local(cast)?,
        };
        let start_at = self.spread.as_ref().map(|spread| spread.start_at);
        let mut head = head(&timeline, &layout, start_at)?;
        let mut name = format!("machine-{}", head.machine);
        if let Some(spread) = self.spread.as_ref().filter(|spread| spread.rejoin) {
            ensure!(!layout.has_base_chain(), "machine 0 holds the base chain, and can't rejoin");
            let at = unix_ms().saturating_sub(spread.start_at * 1000);
            head.rejoined = Some(Rejoin { at, hosts: running_at(&timeline, &head, at) });
            name += &format!("-from-{at}");
        }
        let rejoin = head.rejoined.clone();
        let path = self.out.join(name).with_extension(record::EXTENSION);
        let venue = Venue {
            binary: self.binary.clone(),
            cache: self.cache.clone(),
            proofs: self.proofs,
            work: self.work.clone(),
            logs: self.out.join("logs"),
            layout,
            simulate_delay: self.simulate_delay,
            end_time: CACHED_END_TIME,
            history_ends_at: start_at.map(|at| at.saturating_sub(HISTORY_LEAD_S)),
        };
        let stage = venue.into_stage(&timeline, Recorder::create(&path, head)?).await?;
        start_at.into_iter().for_each(|at| stage.watch.start_at(at * 1000));
        stage.note(format!("the world is ready after {:.1?}", began.elapsed()));

        let (mut company, first_step) = match rejoin {
            // The power may fail again while the hosts start.
            Some(rejoin) => recording(&stage, come_back(stage.clone(), timeline, rejoin)).await?,
            None => (self.reach_time_zero(stage.clone(), timeline, began).await?, 0),
        };
        recording(&stage, self.follow_timeline(&mut company, first_step)).await?;
        company.finish().await?;
        company.leave().await;
        Ok(path)
    }

    async fn reach_time_zero(
        &self,
        stage: Arc<Stage>,
        timeline: Arc<Timeline>,
        began: Instant,
    ) -> Result<Company> {
        let late = self.spread.is_some() && stage.watch.now() > 0;
        ensure!(!late, "the start time has passed; choose a later one");
        let mut company = Company::assemble(stage.clone(), timeline).await?;
        let settled = async {
            company.settle().await?;
            stage.note(format!(
                "all that run at time zero are synced after {:.1?}",
                began.elapsed()
            ));
            anyhow::Ok(())
        };
        if self.spread.is_some() {
            // The others can't be asked to wait, so the run goes ahead and the checker sees the rest.
            tokio::select! {
                result = settled => result?,
                () = stage.watch.sleep_until(0) => stage.note("not all were synced by time zero".into()),
            }
            let enrolled = company.traders.count() == cast(&company.timeline).traders;
            ensure!(
                enrolled || company.chain.is_none(),
                "the traders were not funded by time zero"
            );
            stage.watch.sleep_until(0).await;
            let following =
                running_at(&company.timeline, &stage.recorder.with(|r| r.head.clone()), 0);
            company.fleet.start(following).await;
        } else {
            settled.await?;
            sleep(WARM_UP).await;
        }
        company.fleet.cue_all(|| Cue::TimeZero).await;
        stage.watch.start_at(unix_ms());
        Ok(company)
    }

    async fn follow_timeline(&self, company: &mut Company, mut next: usize) -> Result<()> {
        let (stage, timeline) = (company.stage.clone(), company.timeline.clone());
        // Waking for the steps of a thousand other machines would take time from the nodes.
        while let Some(step) =
            timeline.steps[next..].iter().find(|step| company.plays(&step.action))
        {
            stage.watch.sleep_until(step.at).await;
            let now = stage.watch.now().max(step.at);
            let due = next + timeline.steps[next..].partition_point(|step| step.at <= now);
            company.perform(next..due);
            next = due;
        }
        stage.watch.sleep_until(timeline.end()).await;
        if let Some(spread) = &self.spread {
            // Traders on other machines answer only until the wait is over.
            if spread.remote_traders {
                company.close_market().await?;
            }
            let end = spread.wait_s.map_or(timeline.give_up(), |s| timeline.end() + millis(s));
            stage.watch.sleep_until(end).await;
            return Ok(());
        }
        if let Some(chain) = &company.chain {
            chain.witnessed().await?;
        }
        company.fleet.cue_all(|| Cue::Nothing).await;
        if timeline.handles_wallets() {
            company.traders.await_balances(timeline.give_up()).await;
        }
        while stage.watch.now() < timeline.give_up()
            && verdict::is_waiting(
                &timeline,
                &stage.recorder.with(Record::clone),
                stage.watch.now(),
            )
        {
            sleep(TICK).await;
        }
        Ok(())
    }
}

/// Keeps the record while `work` runs, and gives up if the run is aborted.
async fn recording<T>(stage: &Stage, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        result = work => result,
        error = keep_record(stage) => Err(error),
        error = stage.failed() => Err(error),
    }
}

/// Flushes the record and notes the machine's load, the nodes' calls and the runner's stalls, until that fails.
pub async fn keep_record(stage: &Stage) -> anyhow::Error {
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    ticks.tick().await;
    let (mut cpu, mut ticked) = (CpuTime::read(), stage.watch.now());
    let read_pressure = || {
        let running = stage.pulse().running.clone();
        block_in_place(|| Reading::take(&running, &stage.layout))
    };
    let mut pressure = read_pressure();
    stage.pulse().calls.clear();
    loop {
        ticks.tick().await;
        let now = stage.watch.now();
        stage.stood_still(None, now - std::mem::replace(&mut ticked, now));
        if let (Some(before), Some(now)) = (cpu, CpuTime::read()) {
            stage.observe(Seen::HostCpu { busy: (now.busy_since(before) * 100.0).round() / 100.0 });
            cpu = Some(now);
        }
        let (second, earlier) =
            (second_before(now), std::mem::replace(&mut pressure, read_pressure()));
        if let Some((new, earlier)) = pressure.as_ref().zip(earlier) {
            stage.observe(Seen::MachineLoad { second, load: new.since(&earlier) });
        }
        let calls = std::mem::take(&mut stage.pulse().calls);
        calls.into_iter().for_each(|(second, calls)| stage.observe(Seen::Calls { second, calls }));
        if let Err(error) = stage.recorder.flush(stage.watch.now()) {
            return error;
        }
    }
}

/// The hosts of one machine that the timeline has running just before `at`.
fn running_at(timeline: &Timeline, head: &Head, at: Millis) -> Vec<Host> {
    let mine = |host: &Host| head.hosts().any(|other| other == *host);
    let following = |host: &Host| match host {
        Host::Node(node) => timeline.nodes[*node as usize].start == Start::Following,
        Host::Provider(_) | Host::Monitor(_) => true,
    };
    let mut running: BTreeSet<_> = head.hosts().filter(following).collect();
    for step in timeline.steps.iter().take_while(|step| step.at < at) {
        match &step.action {
            Action::Host(host, HostEvent::Start {}) if mine(host) => running.insert(*host),
            Action::Host(
                host,
                HostEvent::Stop {} | HostEvent::Kill {} | HostEvent::PowerLoss {},
            ) => running.remove(host),
            _ => false,
        };
    }
    running.into_iter().collect()
}

/// Starts a machine's hosts again after a power loss. Returns the first step still to come.
async fn come_back(
    stage: Arc<Stage>,
    timeline: Arc<Timeline>,
    rejoin: Rejoin,
) -> Result<(Company, usize)> {
    let past = timeline.steps.partition_point(|step| step.at < rejoin.at);
    let events = || {
        timeline.steps[..past].iter().filter_map(|step| match &step.action {
            Action::Host(host, event) => Some((*host, event)),
            Action::Chain(_) => None,
        })
    };
    let mut roles = Role::all(&stage, &timeline)?;
    for (host, event) in events() {
        roles.iter_mut().find(|role| role.host == host).map(|role| role.note(event, &stage));
    }
    let mut company = Company::new(stage, timeline.clone(), roles).await?;
    for (host, side) in events().filter_map(|(host, event)| Some((host, side_after(event)?))) {
        company.fleet.set_side(host, side);
    }
    company.fleet.enforce_sides();
    for (host, event) in events() {
        if let (Host::Provider(provider), &HostEvent::Late { by_ms }) = (host, event) {
            company.own_full_nodes.set_lag(provider, by_ms)?;
        }
    }
    company.fleet.start(rejoin.hosts).await;
    Ok((company, past))
}

fn remove_empty_files(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let is_log = entry.path().extension().is_some_and(|extension| extension == "log");
        if is_log && entry.metadata().is_ok_and(|metadata| metadata.len() == 0) {
            let _ = fs::remove_file(entry.path());
        }
    }
}
