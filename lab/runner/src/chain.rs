//! The base chain's processes, and the chain events of a timeline.

use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use kestrel_basechain::script::{self, Script};
use kestrel_basechain::{Client, Credentials, Mining, Peer};
use kestrel_chain::BlockId;
use kestrel_reference::Validator;
use kestrel_scenario::{Action, ChainEvent, FullNodes, HostEvent, Lie, Seen, Timeline};
use serde::de::IgnoredAny;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinSet, spawn_blocking};

use crate::layout::{Layout, MAX_FULL_NODES, on_loopback};
use crate::process::Process;
use crate::stage::Stage;
use crate::witness::Witness;

/// How long a block or transaction takes from one miner to another.
const MINER_DELAY_MS: u64 = 100;
/// Longer than a closed connection keeps its port, which is 60 s on Linux.
const PORT_WAIT: Duration = Duration::from_secs(65);
const PORT_POLL: Duration = Duration::from_millis(100);

/// The miners' full nodes that a timeline needs.
#[derive(Clone, Copy)]
pub struct Miners {
    /// One, unless miners compete: a scripted block is meant to reach all providers at once.
    honest: u32,
    invalid_blocks: bool,
}

impl Miners {
    pub fn of(timeline: &Timeline) -> Self {
        let mut found = Self { honest: 1, invalid_blocks: false };
        for step in &timeline.steps {
            found.invalid_blocks |= match &step.action {
                Action::Chain(ChainEvent::StartMiners { invalid_share, .. }) => {
                    found.honest = timeline.world.miners.max(1);
                    *invalid_share > 0.0
                }
                Action::Chain(ChainEvent::MineInvalid { .. }) => true,
                Action::Host(_, HostEvent::Lie(lying)) => lying.lies.contains(&Lie::InvalidBlocks),
                _ => false,
            };
        }
        found
    }

    /// The index of the one from which a provider has its blocks.
    pub fn followed_by(self, provider: u32) -> u32 {
        provider % self.honest
    }

    /// The index of the one that accepts invalid blocks.
    pub fn lying(self) -> Option<u32> {
        self.invalid_blocks.then_some(self.honest)
    }

    fn count(self) -> u32 {
        self.honest + u32::from(self.invalid_blocks)
    }
}

enum Job {
    Step(usize),
    /// Answered when all earlier steps are done.
    Drain(oneshot::Sender<()>),
}

pub struct BaseChain {
    director: Director,
    jobs: mpsc::UnboundedSender<Job>,
    witness: Witness,
    /// Each owns a process, which ends with it.
    tasks: JoinSet<()>,
}

/// Carries out chain events. All its calls block.
#[derive(Clone)]
struct Director {
    stage: Arc<Stage>,
    timeline: Arc<Timeline>,
    miners: Miners,
    clients: Vec<Client>,
}

impl BaseChain {
    pub async fn start(stage: &Arc<Stage>, timeline: &Arc<Timeline>) -> Result<Self> {
        let miners = Miners::of(timeline);
        ensure!(miners.count() <= MAX_FULL_NODES, "a run has at most {MAX_FULL_NODES} miners");
        let wanted = |index| Wanted {
            name: format!("full node {index}"),
            address: stage.layout.full_node_address(index),
            index,
            accepts_invalid: miners.lying() == Some(index),
        };
        let tasks = launch(stage, (0..miners.count()).map(wanted).collect()).await?;

        let address = |index| on_loopback(stage.layout.full_node_address(index));
        let addresses: Vec<_> = (0..miners.count()).map(address).collect();
        let client = |&address: &_| Client::new(address, &Credentials::default());
        let clients: Vec<_> = addresses.iter().map(client).collect();
        for (client, own) in clients.iter().zip(&addresses) {
            for &address in addresses.iter().filter(|&other| other != own) {
                client.add_peer(&Peer { address, delay_ms: MINER_DELAY_MS })?;
            }
        }
        if timeline.world.full_nodes != FullNodes::Shared {
            for provider in 0..timeline.providers.len() as u32 {
                let address = stage.layout.own_full_node_address(provider);
                let miner = &clients[miners.followed_by(provider) as usize];
                miner.add_peer(&Peer { address, delay_ms: 0 })?;
            }
        }
        let witness = Witness::start(stage.clone(), clients.clone());
        let director =
            Director { stage: stage.clone(), timeline: timeline.clone(), miners, clients };
        let (jobs, inbox) = mpsc::unbounded_channel();
        let worker = director.clone();
        std::thread::spawn(move || worker.run(inbox));
        Ok(Self { director, jobs, witness, tasks })
    }

    /// Queues the chain event of a step.
    pub fn release(&self, step: usize) {
        let _ = self.jobs.send(Job::Step(step));
    }

    /// Calls the first full node.
    pub async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Client) -> Result<T, kestrel_basechain::ClientError> + Send + 'static,
    ) -> Result<T> {
        let client = self.client();
        Ok(spawn_blocking(move || call(&client)).await??)
    }

    pub fn client(&self) -> Client {
        self.director.clients[0].clone()
    }

    pub async fn tip(&self) -> Result<BlockId> {
        self.call(Client::tip).await
    }

    /// Returns when every queued event has happened and the record holds all blocks so far.
    pub async fn witnessed(&self) -> Result<()> {
        self.reference(|_| ()).await
    }

    /// The same, and then asks the reference validator.
    pub async fn reference<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Validator) -> T + Send + 'static,
    ) -> Result<T> {
        let (done, drained) = oneshot::channel();
        let _ = self.jobs.send(Job::Drain(done));
        drained.await.context("the base chain has stopped")?;
        self.witness.ask(question).await
    }

    /// Has the reference follow a trader's wallet from the next block on.
    pub async fn enrol(&self, trader: u32, descriptors: Vec<String>) -> Result<()> {
        self.witness.enrol(trader, descriptors).await
    }

    /// Returns when the full nodes have gone. One that is killed gives back its memory before its
    /// port, which takes long enough to refuse that port to the next run.
    pub async fn leave(mut self) {
        self.tasks.shutdown().await;
    }

    pub async fn stop_miners(&self) -> Result<()> {
        let director = self.director.clone();
        spawn_blocking(move || director.set_miners(&ChainEvent::StopMiners {})).await?
    }
}

/// A full node that is to be started.
pub struct Wanted {
    pub name: String,
    pub address: SocketAddr,
    /// It sets the blocks that one miner makes apart from another's.
    pub index: u32,
    pub accepts_invalid: bool,
}

/// Each of the tasks owns one of the processes, which ends with it.
pub async fn launch(stage: &Arc<Stage>, wanted: Vec<Wanted>) -> Result<JoinSet<()>> {
    let history = stage.work.join("history.json");
    std::fs::write(&history, serde_json::to_vec(&stage.world.history)?)?;
    let mut processes = Vec::new();
    for Wanted { name, address, index, accepts_invalid } in wanted {
        let listen = Layout::listen_address(address);
        wait_for_port(listen, stage).await;
        let mut args = ["lab", "basechain", "--paused", "--watch-stdin"].map(String::from).to_vec();
        args.extend([
            format!("--history={}", history.display()),
            format!("--listen={listen}"),
            format!("--index={index}"),
            format!("--clock-offset-s={}", stage.clock_offset_s),
        ]);
        args.extend(accepts_invalid.then(|| "--accept-invalid".into()));
        let log = stage.logs.join(name.replace(' ', "-") + ".log");
        processes.push((name, Process::spawn(&stage.binary, args, &log)?));
    }
    let mut tasks = JoinSet::new();
    for (name, mut process) in processes {
        if process.receive::<IgnoredAny>().await.is_none() {
            return Err(anyhow!("{name}: {}", process.cause_of_death().await));
        }
        let stage = stage.clone();
        tasks.spawn(async move {
            while process.receive::<IgnoredAny>().await.is_some() {}
            stage.abort(format!("{name}: {}", process.cause_of_death().await));
        });
    }
    Ok(tasks)
}

/// An earlier run on this machine may still be ending. If the port stays taken, the full node says so.
async fn wait_for_port(address: SocketAddr, stage: &Stage) {
    let is_taken = || TcpListener::bind(address).is_err_and(|it| it.kind() == ErrorKind::AddrInUse);
    if is_taken() {
        stage.note(format!("{address} is still in use; waiting up to {PORT_WAIT:?} for it"));
        let deadline = Instant::now() + PORT_WAIT;
        while is_taken() && Instant::now() < deadline {
            tokio::time::sleep(PORT_POLL).await;
        }
    }
}

impl Director {
    fn run(self, mut inbox: mpsc::UnboundedReceiver<Job>) {
        let mut script = Script::default();
        while let Some(job) = inbox.blocking_recv() {
            match job {
                Job::Step(step) => {
                    if let Err(error) = self.perform(step, &mut script) {
                        return self.stage.abort(format!("step {step}: {error:#}"));
                    }
                }
                Job::Drain(done) => drop(done.send(())),
            }
        }
    }

    fn perform(&self, step: usize, script: &mut Script) -> Result<()> {
        let Action::Chain(event) = &self.timeline.steps[step].action else { return Ok(()) };
        let before = self.clients[0].tip()?;
        let Some(order) = script.order(&self.timeline.world, event, before) else {
            self.set_miners(event)?;
            self.stage.observe(Seen::Did { step });
            return Ok(());
        };
        let miner = self.miners.lying().filter(|_| order.invalid).unwrap_or(0);
        let miner = &self.clients[miner as usize];
        // The liars' full node hears of the honest tip a moment late.
        while order.invalid && miner.raw_block(&before.hash).is_err() {
            miner.tip()?;
            std::thread::sleep(Duration::from_millis(MINER_DELAY_MS / 4));
        }
        let last = *miner.prepare(&order)?.last().context("the event makes no block")?;
        let published = miner.release(None)?;
        script.mined(&order, last, before, published.tip);
        self.stage.recorder.observe(self.stage.at_lab_time(published.at_ms), Seen::Did { step });
        Ok(())
    }

    fn set_miners(&self, event: &ChainEvent) -> Result<()> {
        let world = &self.timeline.world;
        for (index, client) in (0..).zip(&self.clients) {
            let invalid = self.miners.lying() == Some(index);
            let mining = match *event {
                ChainEvent::StartMiners { size, invalid_share } => Mining {
                    share: match invalid {
                        true => invalid_share,
                        false => (1.0 - invalid_share) / f64::from(self.miners.honest),
                    },
                    interval_ms: u64::from(world.block_interval_s) * 1000,
                    load: script::load(world, size),
                    invalid,
                },
                ChainEvent::StopMiners {} => Mining::STOPPED,
                ChainEvent::Bid(bids) => {
                    client.set_bids(bids)?;
                    continue;
                }
                _ => return Ok(()),
            };
            client.set_mining(&mining)?;
        }
        Ok(())
    }
}
