//! One lite node or provider, through all its processes: started, watched, harmed and restarted.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kestrel_scenario::{Hash, Host, HostEvent, Millis, Phase, Reply, Seen, ServerLoad};
use kestrel_wallet::Offer;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::clock::second_before;
use crate::control::{Conditions, Notice, Order, Tally};
use crate::line::Traffic;
use crate::process::Process;
use crate::readiness::{self, Ready};
use crate::role::Role;
use crate::stage::Stage;
use crate::{client, folders, usage};

/// How long a process may take to listen, count or stop, on a machine that is overloaded.
const PATIENCE: Duration = Duration::from_secs(120);

/// Hands cues to one host, which takes them in order.
#[derive(Clone)]
pub struct Member {
    pub host: Host,
    cues: mpsc::UnboundedSender<(Cue, oneshot::Sender<()>)>,
    /// A lite node's latest reply, while it runs.
    pub latest: watch::Receiver<Option<Reply>>,
    pub ready: watch::Receiver<Ready>,
}

pub enum Cue {
    /// `step` is its index in the timeline, if it has one.
    Act { event: HostEvent, step: Option<usize> },
    /// The listeners that it can't reach from now on.
    Unreachable(Vec<SocketAddr>),
    /// Records its counters, and keeps its folder for a later [`kestrel_scenario::Damage::Stale`].
    TimeZero,
    /// Has a provider put these in its book.
    List(Vec<Offer>),
    /// Records what a node has spent, now that it has ended this phase.
    Reached(Phase),
    /// Ends its process.
    Leave,
    /// Records its counters and stops watching it.
    Finish,
    /// Completes when all earlier cues have been carried out.
    Nothing,
}

impl Member {
    pub fn new(stage: &Arc<Stage>, role: Role) -> Self {
        let (cues, inbox) = mpsc::unbounded_channel();
        let (latest, watched) = watch::channel(None);
        let (readiness, ready) = watch::channel(None);
        let host = role.host;
        let seed = blake3::hash(format!("{} {host}", stage.seed).as_bytes()).into();
        let actor = Actor {
            stage: stage.clone(),
            role,
            rng: SmallRng::from_seed(seed),
            process: None,
            paused: false,
            resumed: None,
            begun: stage.watch.now() > 0,
            client: None,
            latest,
            ready: readiness,
            absence: None,
            load: Default::default(),
        };
        tokio::spawn(actor.run(inbox));
        Self { host, cues, latest: watched, ready }
    }

    /// Queues a cue. The result, which need not be awaited, completes when it has been carried out.
    pub fn cue(&self, cue: Cue) -> oneshot::Receiver<()> {
        let (done, result) = oneshot::channel();
        let _ = self.cues.send((cue, done));
        result
    }

    /// Whether its latest reply confirms balances at this block.
    pub fn confirms(&self, block: Hash) -> bool {
        confirmed_block(&self.latest.borrow()) == Some(block)
    }
}

fn confirmed_block(reply: &Option<Reply>) -> Option<Hash> {
    Some(reply.as_ref().filter(|reply| reply.confirmed)?.figures.as_ref()?.block)
}

struct Actor {
    stage: Arc<Stage>,
    role: Role,
    rng: SmallRng,
    process: Option<Process>,
    paused: bool,
    /// When a step last ended a pause.
    resumed: Option<Millis>,
    /// Whether time zero has come.
    begun: bool,
    client: Option<JoinHandle<()>>,
    latest: watch::Sender<Option<Reply>>,
    ready: watch::Sender<Ready>,
    /// Set from when a node starts or is frozen until it is next ready.
    absence: Option<Absence>,
    /// A server's totals when they were last read, and the next second to read them for.
    load: (ServerLoad, u64),
}

/// Where a node's catch-up begins.
#[derive(Clone, Copy)]
struct Absence {
    height: u32,
    /// The bytes that its process had received by then.
    received: u64,
}

impl Actor {
    async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<(Cue, oneshot::Sender<()>)>) {
        let mut ready = self.ready.subscribe();
        loop {
            let next_ready =
                async { Some(ready.wait_for(Option::is_some).await.ok()?.as_ref()?.height) };
            let is_read =
                !matches!(self.role.host, Host::Node(_)) && self.begun && self.is_running();
            let to_reading = ((self.load.1 + 1) * 1000).saturating_sub(self.stage.watch.now());
            tokio::select! {
                () = sleep(Duration::from_millis(to_reading)), if is_read => {
                    if let Err(error) = self.record_load().await {
                        self.died(error).await;
                    }
                }
                cue = inbox.recv() => {
                    let Some((cue, _done)) = cue else { break };
                    if let Err(error) = self.take(cue).await {
                        self.died(error).await;
                    }
                }
                Some(height) = next_ready, if self.absence.is_some() => {
                    if let Err(error) = self.caught_up(height).await {
                        self.died(error).await;
                    }
                }
                notice = self.next_notice(), if self.process.is_some() => {
                    if let Err(error) = notice {
                        self.died(error).await;
                    }
                }
            }
        }
        self.end().await;
    }

    async fn take(&mut self, cue: Cue) -> Result<()> {
        match cue {
            Cue::Act { event, step } => return self.act(event, step).await,
            Cue::Unreachable(addresses) => {
                self.role.launch.conditions.unreachable = addresses;
                self.order(Order::Set(self.role.launch.conditions.clone())).await?;
            }
            Cue::TimeZero => {
                if self.role.needs_backup {
                    folders::clone_tree(&self.role.launch.folder, &self.role.backup())?;
                }
                self.begun = true;
                self.role.launch.conditions.has_begun = true;
                if self.role.launch.fronts.own.is_some() {
                    self.order(Order::Set(self.role.launch.conditions.clone())).await?;
                }
                if self.client.is_some() {
                    self.ask_afresh().await;
                }
                // On many machines zero has just passed, but this is where the counts start.
                self.count(0).await?;
            }
            Cue::Finish => {
                self.count(self.stage.watch.now()).await?;
                self.stop_client().await;
                self.begun = false;
            }
            Cue::List(offers) => self.order(Order::List(offers)).await?,
            Cue::Reached(phase) => drop(self.reached(phase).await?),
            Cue::Nothing => {}
            Cue::Leave => self.end().await,
        }
        Ok(())
    }

    async fn act(&mut self, event: HostEvent, step: Option<usize>) -> Result<()> {
        use HostEvent::*;
        if matches!(event, Stop {} | Kill {} | PowerLoss {} | Pause {} | Sleep {}) {
            let traffic = self.count(self.stage.watch.now()).await?;
            let height = self.ready.borrow().as_ref().map(|figures| figures.height);
            let left =
                height.zip(traffic).map(|(height, it)| Absence { height, received: it.received });
            self.absence = self.absence.or(left);
            // A poll left open would deliver, after the fault, an answer from before it.
            self.stop_client().await;
        }
        if let Some(step) = step {
            self.stage.observe(Seen::Did { step });
        }
        let running = self.process.is_some();
        match event {
            Start {} if !running => self.start().await?,
            Stop {} if running => self.order_exit(Order::Stop).await?,
            PowerLoss {} if running => {
                let seed = self.rng.random();
                self.order_exit(Order::LosePower { seed }).await?;
            }
            Kill {} => self.end().await,
            Pause {} => self.set_paused(true)?,
            Sleep {} if !self.paused => {
                let asleep = Conditions { is_asleep: true, ..self.role.launch.conditions.clone() };
                self.order(Order::Set(asleep)).await?;
                self.order(Order::BreakConnections).await?;
                self.tally().await?;
                self.set_paused(true)?;
            }
            Resume {} | Wake {} if self.paused => {
                self.set_paused(false)?;
                self.order(Order::Set(self.role.launch.conditions.clone())).await?;
                self.start_client();
            }
            Damage { how, files } if !running => {
                let (folder, backup) = (&self.role.launch.folder, self.role.backup());
                folders::damage(folder, &backup, how, files, &mut self.rng)?;
            }
            _ if event.handles_wallet() && !running => {
                folders::exchange(&self.role.launch.folder, &event)?;
            }
            FailRpc(fault) => self.order(Order::FailRpc(fault)).await?,
            Expect { .. } if running && !self.paused => self.ask_afresh().await,
            event => {
                if self.role.note(&event, &self.stage) {
                    self.order(Order::Set(self.role.launch.conditions.clone())).await?;
                }
            }
        }
        Ok(())
    }

    async fn start(&mut self) -> Result<()> {
        self.absence = None;
        self.load.0 = ServerLoad::default();
        let Role { host, launch, .. } = &self.role;
        let kind = match host {
            Host::Node(_) => "node",
            Host::Provider(_) => "provider",
            Host::Monitor(_) => "monitor",
        };
        let process = Process::spawn(&self.stage.binary, ["lab", kind], &self.stage.log(*host))?;
        self.process.insert(process).send(launch).await?;
        if launch.home.is_some() {
            let first = self.wait_for(Some).await?;
            ensure!(matches!(first, Notice::AtHome), "this build does not play `[homes]`");
        }
        self.wait_for(|notice| matches!(notice, Notice::Listening).then_some(())).await?;
        if self.role.needs_front() {
            let has_front = self.tally().await?.is_some_and(|tally| tally.load.is_some());
            ensure!(has_front, "this build does not play `scale` or full nodes `behind-line`");
        }
        self.note_running();
        self.start_client();
        Ok(())
    }

    fn is_running(&self) -> bool {
        self.process.is_some() && !self.paused
    }

    fn note_running(&self) {
        let running = &mut self.stage.pulse().running;
        match self.process.as_ref().filter(|_| !self.paused) {
            Some(process) => running.insert(self.role.host, process.id()),
            None => running.remove(&self.role.host),
        };
    }

    /// A build that tells no load gets no lines in the record.
    async fn record_load(&mut self) -> Result<()> {
        let totals = self.tally().await?.and_then(|tally| tally.load);
        let second = second_before(self.stage.watch.now()).max(self.load.1);
        let (earlier, _) =
            std::mem::replace(&mut self.load, (totals.unwrap_or_default(), second + 1));
        if let Some(load) = totals.map(|totals| totals.since(earlier)) {
            self.stage.observe(Seen::ServerLoad { server: self.role.host, second, load });
        }
        Ok(())
    }

    /// A paused process is sent nothing, since its pipe could fill.
    async fn order(&mut self, order: Order) -> Result<()> {
        match &mut self.process {
            Some(process) if !self.paused => process.send(&order).await,
            _ => Ok(()),
        }
    }

    async fn order_exit(&mut self, order: Order) -> Result<()> {
        if let Some(process) = &mut self.process {
            process.send(&order).await?;
        }
        self.set_paused(false)?;
        let exit = async { while self.next_notice().await.is_ok() {} };
        timeout(PATIENCE, exit).await.context("it did not stop")?;
        self.end().await;
        Ok(())
    }

    fn set_paused(&mut self, paused: bool) -> Result<()> {
        if let Some(process) = &self.process {
            process.set_paused(paused)?;
            if std::mem::replace(&mut self.paused, paused) && !paused {
                self.resumed = Some(self.stage.watch.now());
            }
        }
        self.note_running();
        Ok(())
    }

    async fn tally(&mut self) -> Result<Option<Tally>> {
        if !self.is_running() {
            return Ok(None);
        }
        self.order(Order::Count).await?;
        let tally = |notice| if let Notice::Tally(tally) = notice { Some(tally) } else { None };
        self.wait_for(tally).await.map(Some)
    }

    async fn reached(&mut self, phase: Phase) -> Result<Option<Tally>> {
        let (at, tally) = (self.stage.watch.now(), self.tally().await?);
        if let (Host::Node(node), Some(spent)) = (self.role.host, tally.and_then(|it| it.spent)) {
            self.stage.recorder.observe(at, Seen::Reached { node, phase, spent });
        }
        Ok(tally)
    }

    /// Records what a node's return has cost, now that it is ready at `height`.
    async fn caught_up(&mut self, height: u32) -> Result<()> {
        let Some(absence) = self.absence.take().filter(|_| self.begun) else { return Ok(()) };
        if let (Host::Node(node), Some(tally)) = (self.role.host, self.reached(Phase::Ready).await?)
        {
            let bytes = tally.traffic.received - absence.received;
            let blocks = height.saturating_sub(absence.height);
            self.stage.observe(Seen::CaughtUp { node, bytes, blocks });
        }
        Ok(())
    }

    /// Records a running process's counters, and returns its traffic.
    async fn count(&mut self, at: Millis) -> Result<Option<Traffic>> {
        let Some(Tally { mut counters, traffic, most_copies, load, .. }) = self.tally().await?
        else {
            return Ok(None);
        };
        if at == 0 {
            self.load.0 = load.unwrap_or_default();
        }
        match self.role.host {
            Host::Node(node) => {
                let pid = self.process.as_ref().map(Process::id);
                counters.memory_bytes = pid.and_then(usage::private_memory_bytes).unwrap_or(0);
                self.stage.recorder.observe(at, Seen::Counters { node, counters });
            }
            Host::Monitor(_) => {}
            Host::Provider(provider) => {
                let block = Hash::default();
                self.stage.observe(Seen::Copies { provider, block, copies: most_copies });
                self.stage.recorder.provider_sent(at, provider, traffic.sent);
            }
        }
        Ok(Some(traffic))
    }

    async fn wait_for<T>(&mut self, wanted: impl Fn(Notice) -> Option<T>) -> Result<T> {
        let wait = async {
            loop {
                if let Some(found) = wanted(self.next_notice().await?) {
                    return Ok(found);
                }
            }
        };
        timeout(PATIENCE, wait).await.context("it stopped answering")?
    }

    /// Records the notice if the checker needs it. Fails once the process has gone. Cancel safe.
    async fn next_notice(&mut self) -> Result<Notice> {
        let Some(notice) = self.process.as_mut().context("it is not running")?.receive().await
        else {
            bail!("it ended")
        };
        match (self.role.host, &notice) {
            (Host::Node(node), &Notice::Snapshot { block }) => {
                self.stage.observe(Seen::Snapshot { node, block });
            }
            (by, Notice::Blamed { provider, evidence }) => {
                let (provider, evidence) = (*provider, evidence.clone());
                self.stage.observe(Seen::Blamed { by, provider, evidence });
            }
            (Host::Node(node), &Notice::Resumed { block, ledger_hash, height }) => {
                self.absence = height.map(|height| Absence { height, received: 0 });
                self.stage.observe(Seen::Resumed { node, block, ledger_hash });
            }
            (Host::Node(node), Notice::Laps(laps)) if self.begun => {
                for (&phase, &(unix_ms, spent)) in laps {
                    let at = self.stage.watch.at_unix_ms(unix_ms).min(self.stage.watch.now());
                    self.stage.recorder.observe(at, Seen::Reached { node, phase, spent });
                }
            }
            (_, Notice::Calls(calls)) => {
                let second = self.stage.watch.now() / 1000;
                self.stage.pulse().calls.entry(second).or_default().add(calls);
            }
            (host, &Notice::Woke { after_ms }) => {
                // The machine may have had nothing to do for seconds before a step paused it.
                let since_pause = self.resumed.map(|at| self.stage.watch.now().saturating_sub(at));
                self.stage.stood_still(Some(host), after_ms.min(since_pause.unwrap_or(after_ms)));
            }
            _ => {}
        }
        Ok(notice)
    }

    async fn died(&mut self, error: anyhow::Error) {
        self.stop_client().await;
        self.paused = false;
        let cause = match self.process.take() {
            Some(process) => format!("{error:#} ({})", process.cause_of_death().await),
            None => format!("{error:#}"),
        };
        self.note_running();
        let host = self.role.host;
        // From time zero on, a death is the checker's business.
        match self.stage.watch.now() {
            0 => self.stage.abort(format!("{host}: {cause}")),
            _ => self.stage.note(format!("{host}: {cause}")),
        }
        self.stage.observe(Seen::Died { host, cause });
    }

    async fn end(&mut self) {
        self.stop_client().await;
        self.paused = false;
        if let Some(process) = self.process.take() {
            process.kill().await;
        }
        self.note_running();
    }

    fn start_client(&mut self) {
        if let Host::Node(node) = self.role.host {
            let (stage, api) = (self.stage.clone(), self.role.launch.api);
            let replies = client::follow(stage.clone(), node, api, self.begun, self.latest.clone());
            let (wallet, latest) =
                (self.role.awaits_wallet.then_some(api), self.latest.subscribe());
            let readiness = readiness::follow(stage, node, wallet, latest, self.ready.clone());
            self.client = Some(tokio::spawn(async { _ = tokio::join!(replies, readiness) }));
        }
    }

    async fn ask_afresh(&mut self) {
        self.stop_client().await;
        self.start_client();
    }

    async fn stop_client(&mut self) {
        if let Some(client) = self.client.take() {
            client.abort();
            let _ = client.await;
        }
        self.latest.send_replace(None);
        self.ready.send_replace(None);
    }
}
