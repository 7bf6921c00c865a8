//! A running node or provider: drives the real machine as the product's own driver does.

mod client;
mod disputes;
mod market;
mod outputs;
mod ration;
mod responder;
mod wallet;

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_chain::{BlockId, Chain};
use kestrel_liars::Liar;
use kestrel_protocol::{
    CallCounts, Command, Done, Input, Job, Machine, Now, PeerId, ProviderReport, Records,
    Responder, Standing, State, Stats, Status, Tap,
};
use kestrel_scenario::{Calls, Counters, Host, RpcFault, Seen, ServerLoad};
use rand::rngs::SmallRng;

use crate::computer::{Context, Note};
use crate::cpu::Cpu;
use crate::engine::{NEVER, Nanos};
use crate::market::{FullNodeAnswer, Marketplace, Shopper};
use crate::oracle::hash_of;
use crate::phases::Marks;
use crate::sockets::{Packet, Sockets};
use crate::storage::{Jobs, Storage};
use crate::trader::{Errand, Trader};
use crate::wallets::{OpenWallet, RelayService, WalletFile};
use crate::world::{EPOCH, MS, SECOND};

/// How long a snapshot or compaction takes on its own thread.
const TASK_TIME: Nanos = 300 * MS;
const TRACE_CHARS: usize = 300;

/// What is due to one process.
#[derive(Debug)]
pub enum Work {
    /// It has come through the line and its turn has come.
    Packet(Packet),
    Input(Input),
    /// A job's time is up, so it takes effect.
    Job(Job),
    Task,
    /// The prover has finished the request with this number.
    Proven(u32, Command),
    Errand(Errand),
    FullNodeSaid(Box<FullNodeAnswer>),
}

/// The parts of a host that outlive its processes.
pub struct Hardware {
    pub who: Host,
    pub sockets: Sockets,
    pub storage: Storage,
    pub clock_offset_s: i64,
    /// How many times as long as usual its processor takes.
    pub slowdown: u64,
    pub records: Records,
    /// A provider's full node.
    pub full_node: Option<Chain>,
    /// Whether that accepts invalid blocks.
    pub lenient: bool,
    pub rng: SmallRng,
    pub trader: Option<Box<Trader>>,
    pub wallet_file: WalletFile,
}

impl Hardware {
    pub fn now(&self, started: Nanos, now: Nanos) -> Now {
        let true_time = EPOCH + Duration::from_nanos(now);
        let error = Duration::from_secs(self.clock_offset_s.unsigned_abs());
        let unix = if self.clock_offset_s < 0 {
            true_time.saturating_sub(error)
        } else {
            true_time + error
        };
        Now { elapsed: Duration::from_nanos(now - started), unix }
    }
}

pub struct Process {
    machine: Machine,
    liar: Option<Box<Liar>>,
    pub responder: Option<Box<Responder>>,
    pub jobs: Jobs,
    pub cpu: Cpu,
    pub wallet: Option<Box<OpenWallet>>,
    /// It runs beside that wallet, and on a monitor.
    relay: Option<Box<RelayService>>,
    pub market: Option<Box<Marketplace>>,
    /// The client of a `purchase` step, with its wallet once the node is ready.
    shopper: Option<Box<(Shopper, Option<kestrel_worker::wallet::WalletFile>)>>,
    /// Whether the market has a ledger to read. A shared store has none at the blocks of the past.
    has_view: bool,
    market_at: Nanos,
    started: Nanos,
    tick_at: Nanos,
    wallet_at: Nanos,
    /// The connection to the full node, and when that has answered all that it was asked.
    source: Option<(PeerId, Nanos)>,
    /// When the full node next names its tip, if that has not changed.
    poll_at: Nanos,
    pub rpc_fault: Option<RpcFault>,
    /// Counts a provider's requests for proofs. Each withdraws the one before.
    proving: u32,
    dispute_cost: disputes::DisputeCost,
    ration: Option<Box<ration::Ration>>,
    status: Option<Status>,
    /// What the last reply said: its state, and its block if that was confirmed.
    replied: Option<(State, Option<BlockId>)>,
    marks: Marks,
    counters: Counters,
    callers_served: u64,
    /// What the director knows of a node's calls.
    told: CallCounts,
    /// Its height and the bytes that it had received as it started or woke, until it is ready.
    returned: Option<(u32, u64)>,
    /// A provider's bytes sent of each new block.
    sent: BTreeMap<BlockId, usize>,
}

impl Process {
    pub fn new(
        machine: Machine,
        liar: Option<Box<Liar>>,
        jobs: Jobs,
        height: u32,
        now: Nanos,
    ) -> Self {
        Self {
            machine,
            liar,
            responder: None,
            jobs,
            cpu: Cpu::default(),
            wallet: None,
            relay: None,
            market: None,
            shopper: None,
            has_view: false,
            market_at: NEVER,
            started: now,
            tick_at: now,
            wallet_at: NEVER,
            source: None,
            poll_at: NEVER,
            rpc_fault: None,
            proving: 0,
            dispute_cost: Default::default(),
            ration: None,
            status: None,
            replied: None,
            marks: Marks::default(),
            counters: Counters::default(),
            callers_served: 0,
            told: CallCounts::default(),
            returned: Some((height, 0)),
            sent: BTreeMap::new(),
        }
    }

    pub fn liar(&self) -> Option<&Liar> {
        self.liar.as_deref()
    }

    pub fn stats(&self) -> Stats {
        self.machine.stats()
    }

    /// A server's totals, apart from its line's.
    pub fn door(&self, who: Host) -> ServerLoad {
        let stats = self.stats();
        ServerLoad {
            callers_served: self.callers_served,
            callers_shed: stats.callers_shed,
            questions_answered: stats.questions_answered,
            cookies_sent: stats.cookies_sent,
            questions_shed: stats.questions_shed,
            members: Some(stats.inbound_peers as u64),
            unsigned_ms: match who {
                Host::Provider(id) => self.machine.providers()[id as usize].heard_ms_ago,
                Host::Monitor(_) | Host::Node(_) => None,
            },
            ..ServerLoad::default()
        }
    }

    /// The director fills in the second.
    fn tell_calls(&mut self, context: &mut Context) {
        let counts = self.machine.call_counts();
        if counts != self.told {
            let new = counts.since(&self.told);
            let held_ms = counts.held.as_millis() - self.told.held.as_millis();
            let calls = Calls::new(new.by_reason(), held_ms as u64);
            context.note(Note::Seen(Seen::Calls { second: 0, calls }));
            self.told = counts;
        }
    }

    pub fn most_disputed_bundles(&self) -> u64 {
        self.dispute_cost.most_bundles(&self.machine)
    }

    pub fn is_synced(&self) -> bool {
        matches!(self.replied, Some((State::Synced, _)))
    }

    /// One line on where the node stands, for a failure's report.
    pub fn describe(&self) -> String {
        format!("{:?} {:?} {:?}", self.status, self.machine.stats(), self.standings())
    }

    /// Each provider's standing, the height that it signs, and those that it dissents from.
    fn standings(&self) -> Vec<(Standing, Option<u32>, Vec<u32>)> {
        let brief = |it: ProviderReport| {
            let dissents = it.dissents.iter().map(|block| block.height).collect();
            (it.standing, it.tip.map(|tip| tip.height), dissents)
        };
        self.machine.providers().into_iter().map(brief).collect()
    }

    /// The machine's or the wallet's deadline, the end of a poll, or the moment when a confirmed reply lapses.
    pub fn alarm(&self) -> Nanos {
        let lapses = self.status.filter(|_| self.is_synced());
        lapses
            .map_or(NEVER, |status| self.at(status.valid_until))
            .min(self.tick_at)
            .min(self.poll_at)
            .min(self.responder_due())
            .min(self.wallet_at)
            .min(self.market_at)
    }

    fn at(&self, elapsed: Duration) -> Nanos {
        Nanos::try_from(elapsed.as_nanos())
            .map_or(NEVER, |nanos| self.started.saturating_add(nanos))
    }

    pub fn on_alarm(&mut self, host: &mut Hardware, context: &mut Context) {
        if context.now >= self.poll_at {
            self.announce_tip(host, context);
        }
        if context.now >= self.tick_at {
            self.handle(Input::Tick, host, context);
        }
        self.settle(host, context);
    }

    /// Carries on after a pause. Clients ask anew.
    pub fn wake(&mut self, noticed: Option<Input>, host: &mut Hardware, context: &mut Context) {
        self.replied = None;
        self.stir_wallet();
        self.market.iter_mut().for_each(|market| market.stir());
        if let Some(input) = noticed {
            self.marks = Marks::default();
            let received = self.counters.bytes_received;
            self.returned = self.returned.or(self.status.map(|it| (it.block.height, received)));
            self.handle(input, host, context);
        }
    }

    /// Call [`Process::settle`] after one or more of these.
    pub fn work(&mut self, work: Work, host: &mut Hardware, context: &mut Context) {
        let input = match work {
            Work::Packet(Packet::Question { from, bytes }) => {
                self.counters.bytes_received += bytes.len() as u64;
                return self.on_question(from, &bytes, host, context);
            }
            Work::Packet(packet) => {
                self.counters.bytes_received += packet.bytes();
                self.marks.intake.on_packet(&packet);
                let [news, input] = host.sockets.receive(packet, context);
                news.into_iter().for_each(|news| self.handle(news, host, context));
                input
            }
            Work::Input(input) => Some(input),
            Work::Job(job) => {
                self.marks.intake.on_job(&job);
                let may_snapshot = job.is_ledger_job();
                let done = self.jobs.run(job, context.world);
                if may_snapshot {
                    self.keep_up(host, context);
                }
                done.map(Input::Done)
            }
            Work::Proven(number, command) => {
                (number == self.proving).then_some(Input::Command(command))
            }
            Work::Errand(errand) => return self.run_errand(errand, host, context),
            Work::FullNodeSaid(said) => {
                let now = host.now(self.started, context.now).elapsed;
                self.market.as_mut().map(|market| Input::Command(market.on_full_node(*said, now)))
            }
            Work::Task => {
                self.jobs.finish_task();
                host.storage.note_arrivals();
                self.keep_up(host, context);
                None
            }
        };
        if let Some(input) = input {
            self.handle(input, host, context);
        }
    }

    pub fn keep_up(&mut self, host: &mut Hardware, context: &mut Context) {
        if self.jobs.begin_task() {
            host.sockets.later(context.now + TASK_TIME, Work::Task, context);
        }
        if let (Host::Node(node), Some(block)) = (host.who, self.jobs.new_snapshot()) {
            context.note(Note::Seen(Seen::Snapshot { node, block: hash_of(block.hash) }));
        }
    }

    fn handle(&mut self, input: Input, host: &Hardware, context: &mut Context) {
        trace("<-", &input, context);
        self.dispute_cost.on_input(&input, &self.machine);
        if let Input::Done(done) = &input {
            self.marks.on_done(done, context.now);
            if let Done::Applied { block, .. } = done {
                let mined = context.world.commons.catalogue.get(*block);
                self.counters.bundle_bytes += mined.map_or(0, |it| it.plain_len as u64);
            }
        }
        let now = host.now(self.started, context.now);
        match &mut self.liar {
            Some(liar) => liar.handle(&mut self.machine, now, input),
            None => self.machine.handle(now, input),
        }
    }

    /// Carries out all that the machine asks, and replies to the node's client.
    pub fn settle(&mut self, host: &mut Hardware, context: &mut Context) {
        let now = host.now(self.started, context.now);
        self.open_relay(host, context);
        while let Some(output) = match &mut self.liar {
            Some(liar) => liar.poll(&mut self.machine, now),
            None => self.machine.poll(),
        } {
            trace("->", &output, context);
            self.carry_out(output, host, context);
        }
        if self.run_responder(host, context) || self.run_wallet(now, host, context) {
            return self.settle(host, context);
        }
        if let Host::Node(_) = host.who {
            self.tell_calls(context);
        }
        let deadline = match &self.liar {
            Some(liar) => liar.deadline(&self.machine),
            None => self.machine.deadline(),
        };
        // Timers fire on whole milliseconds, as tokio's do.
        let due = self.cpu.tick(self.at(deadline));
        self.tick_at = due.max(context.now + 1).checked_next_multiple_of(MS).unwrap_or(NEVER);
        self.wallet_at = self.wallet_due();
        self.reply(now, host, context);
        if self.run_market(now, host, context) {
            return self.settle(host, context);
        }
        self.market_at = self.market_due(host).max(context.now + 1);
    }
}

pub fn trace(arrow: &str, what: &dyn std::fmt::Debug, context: &Context) {
    if context.world.traced == Some(context.id) {
        let text: String = format!("{what:?}").chars().take(TRACE_CHARS).collect();
        eprintln!("{:10.4} {arrow} {text}", context.now as f64 / SECOND as f64);
    }
}
