//! A running node or provider: drives the real machine as the product's own driver does.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_chain::{BlockId, Chain};
use kestrel_liars::Liar;
use kestrel_protocol::{
    Blame, Command, Done, Event, Input, Job, Machine, Message, Now, Output, PeerId, ProviderReport,
    Service, Standing, State, Status, Tap, Target,
};
use kestrel_scenario::{self as scenario, Counters, Host, Reply, Seen};
use kestrel_wallet::query::{self, Answer, Query};
use kestrel_worker::wallet::Shown;
use rand::{Rng, rngs::SmallRng};

use crate::computer::{Context, Note};
use crate::cpu::{Cpu, rpc_cost};
use crate::engine::{NEVER, Nanos};
use crate::full_node;
use crate::oracle::hash_of;
use crate::phases::Marks;
use crate::sockets::{Packet, Sockets};
use crate::storage::{Jobs, NoFigures, Storage};
use crate::trader::{Errand, Trader};
use crate::world::{EPOCH, MS, SECOND};

/// How long a snapshot or compaction takes on its own thread.
const TASK_TIME: Nanos = 300 * MS;
/// How long a provider takes to get a doubted block from its signers and hear its full node's word.
const DOUBT_TIME: Nanos = 400 * MS;
/// What a provider sends of a block within this time counts as copies of a new one.
const NEW_FOR: Nanos = 30 * SECOND;
/// The most that an erratic job is slowed.
const MAX_SLOWDOWN_BITS: u32 = 12;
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
    Errand(Errand),
}

/// The parts of a host that outlive its processes.
pub struct Hardware {
    pub who: Host,
    pub sockets: Sockets,
    pub storage: Storage,
    pub clock_offset_s: i64,
    pub blame: Vec<Blame>,
    /// A provider's full node.
    pub full_node: Option<Chain>,
    /// Whether that accepts invalid blocks.
    pub lenient: bool,
    pub rng: SmallRng,
    pub trader: Option<Box<Trader>>,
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
    pub jobs: Jobs,
    pub cpu: Cpu,
    started: Nanos,
    tick_at: Nanos,
    /// The connection to the full node, and when that has answered all that it was asked.
    source: Option<(PeerId, Nanos)>,
    status: Option<Status>,
    /// What the last reply said: its state, and its block if that was confirmed.
    replied: Option<(State, Option<BlockId>)>,
    marks: Marks,
    counters: Counters,
    /// A provider's bytes sent of each new block.
    sent: BTreeMap<BlockId, usize>,
}

impl Process {
    pub fn new(machine: Machine, liar: Option<Box<Liar>>, jobs: Jobs, now: Nanos) -> Self {
        Self {
            machine,
            liar,
            jobs,
            cpu: Cpu::default(),
            started: now,
            tick_at: now,
            source: None,
            status: None,
            replied: None,
            marks: Marks::default(),
            counters: Counters::default(),
            sent: BTreeMap::new(),
        }
    }

    pub fn liar(&self) -> Option<&Liar> {
        self.liar.as_deref()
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

    /// The machine's deadline, or the moment when a confirmed reply lapses.
    pub fn alarm(&self) -> Nanos {
        let lapses = self.status.filter(|_| self.is_synced());
        lapses.map_or(NEVER, |status| self.at(status.valid_until)).min(self.tick_at)
    }

    fn at(&self, elapsed: Duration) -> Nanos {
        Nanos::try_from(elapsed.as_nanos())
            .map_or(NEVER, |nanos| self.started.saturating_add(nanos))
    }

    pub fn on_alarm(&mut self, host: &mut Hardware, context: &mut Context) {
        if context.now >= self.tick_at {
            self.handle(Input::Tick, host, context);
        }
        self.settle(host, context);
    }

    /// Carries on after a pause. Clients ask anew.
    pub fn wake(&mut self, noticed: bool, host: &mut Hardware, context: &mut Context) {
        self.replied = None;
        if noticed {
            self.marks = Marks::default();
            self.handle(Input::Woke, host, context);
        }
    }

    /// Call [`Process::settle`] after one or more of these.
    pub fn work(&mut self, work: Work, host: &mut Hardware, context: &mut Context) {
        let input = match work {
            Work::Packet(packet) => {
                self.counters.bytes_received += packet.bytes();
                host.sockets.receive(packet, context)
            }
            Work::Input(input) => Some(input),
            Work::Job(job) => {
                let may_snapshot = job.is_ledger_job();
                let done = self.jobs.run(job, context.world);
                if may_snapshot {
                    self.keep_up(host, context);
                }
                done.map(Input::Done)
            }
            Work::Errand(errand) => return self.run_errand(errand, host, context),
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

    fn run_errand(&mut self, errand: Errand, host: &mut Hardware, context: &mut Context) {
        let elapsed = host.now(self.started, context.now).elapsed;
        let synced = self.status.is_some_and(|it| it.reason_at(elapsed).state() == State::Synced);
        let (Jobs::Own(own), Some(trader), Host::Node(node)) =
            (&mut self.jobs, &mut host.trader, host.who)
        else {
            return;
        };
        let view = own.shown.as_ref().unwrap_or(own.worker.store().view()).clone();
        let is_synced = || synced;
        let ledger = Shown::new(view, context.world.coin.genesis_height, &is_synced);
        let calls = trader.run(errand, node, &mut own.wallet, &ledger, context);
        let fell_back = ledger.is_damaged().then(|| own.worker.repair(&mut own.wallet)).flatten();
        for input in
            fell_back.map(Input::Done).into_iter().chain(calls.into_iter().map(Input::Command))
        {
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

    /// Tells a provider's machine where its full node stands.
    pub fn announce_tip(&mut self, host: &mut Hardware, context: &mut Context) {
        if let Some(tip) = &host.full_node {
            self.source_says(full_node::announcement(tip), rpc_cost(0), host, context);
        }
    }

    fn source_says(
        &mut self,
        message: Message,
        cost: Nanos,
        host: &Hardware,
        context: &mut Context,
    ) {
        if let Some((peer, free_at)) = &mut self.source {
            *free_at = context.now.max(*free_at) + cost;
            let input = Input::Received { peer: *peer, message };
            host.sockets.later(*free_at, Work::Input(input), context);
        }
    }

    fn handle(&mut self, input: Input, host: &Hardware, context: &mut Context) {
        trace("<-", &input, context);
        if let Input::Done(done) = &input {
            self.marks.on_done(done, context.now);
            if let Done::Applied { block, .. } = done {
                let mined = context.world.commons.catalogue.get(*block);
                self.counters.bundle_bytes += mined.map_or(0, |it| it.bundle.plain_len() as u64);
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
        while let Some(output) = match &mut self.liar {
            Some(liar) => liar.poll(&mut self.machine, now),
            None => self.machine.poll(),
        } {
            trace("->", &output, context);
            self.carry_out(output, host, context);
        }
        let deadline = match &self.liar {
            Some(liar) => liar.deadline(&self.machine),
            None => self.machine.deadline(),
        };
        // Timers fire on whole milliseconds, as tokio's do.
        self.tick_at =
            self.at(deadline).max(context.now + 1).checked_next_multiple_of(MS).unwrap_or(NEVER);
        self.reply(now, host, context);
    }

    fn carry_out(&mut self, output: Output, host: &mut Hardware, context: &mut Context) {
        let world = context.world;
        let is_source = |peer| self.source.is_some_and(|(source, _)| source == peer);
        match output {
            Output::Dial { peer, target: Target::Source } => {
                self.source = Some((peer, context.now));
                host.sockets.later(context.now, Work::Input(Input::Connected { peer }), context);
                self.announce_tip(host, context);
            }
            Output::Dial { peer, target: Target::Provider(id) } => {
                host.sockets.dial(peer, Some(id.into()), context);
            }
            Output::Dial { peer, target: Target::Relay(address) } => {
                host.sockets.dial(peer, world.listener(address), context);
            }
            Output::Send { peer, message, confirm } if is_source(peer) => {
                let answer = |tip| full_node::answer(message, tip, &world.commons.catalogue);
                if let Some((message, cost)) = host.full_node.as_ref().and_then(answer) {
                    self.source_says(message, cost, host, context);
                }
                if confirm {
                    host.sockets.later(context.now, Work::Input(Input::Flushed { peer }), context);
                }
            }
            Output::Send { peer, message, confirm } => {
                if host.full_node.is_some() {
                    self.count_copy(&message, context);
                }
                host.sockets.send(peer, message, confirm, context);
            }
            Output::Close { peer } if is_source(peer) => self.source = None,
            Output::Close { peer } => host.sockets.close(peer, context),
            Output::Job(job @ (Job::Forget { .. } | Job::Pool { .. })) => {
                self.jobs.run(job, world);
            }
            Output::Job(job) => {
                let slowdown = match world.erratic {
                    true => 1 << host.rng.random_range(0..MAX_SLOWDOWN_BITS),
                    false => 1,
                };
                let ends = self.cpu.run(context.now, &job, slowdown, &world.commons.catalogue);
                host.sockets.later(ends, Work::Job(job), context);
            }
            Output::Status(status) => {
                if self.status.is_some_and(|old| old.target != status.target) {
                    self.marks.on_header(context.now);
                }
                if world.traced == Some(context.id) {
                    trace("  ", &self.standings(), context);
                }
                self.jobs.show(status.block);
                self.status = Some(status);
            }
            Output::Event(event) => self.on_event(event, host, context),
        }
    }

    fn on_event(&mut self, event: Event, host: &mut Hardware, context: &mut Context) {
        let (at, command) = match event {
            Event::Blamed(blame) => {
                host.blame.retain(|old| old.provider != blame.provider);
                return host.blame.push(*blame);
            }
            Event::RolledBack { .. } => return self.counters.rollbacks += 1,
            Event::Asked { peer, call, service: Service::Wallet, body }
                if host.full_node.is_some()
                    && let Some(Query::Submit(transactions)) = query::decode(&body) =>
            {
                context.note(Note::Submitted(transactions));
                let body = Some(query::encode(&Answer::Accepted).into());
                (context.now + rpc_cost(0), Command::Answer { peer, call, body })
            }
            Event::Asked { peer, call, .. } => {
                (context.now, Command::Answer { peer, call, body: None })
            }
            Event::Doubt { blocks, .. } if !host.lenient => {
                let catalogue = &context.world.commons.catalogue;
                let invalid =
                    blocks.iter().find_map(|block| catalogue.get(block.id())?.invalid_from);
                let Some(block) = invalid else { return };
                (context.now + DOUBT_TIME, Command::Dissent { block })
            }
            _ => return,
        };
        host.sockets.later(at, Work::Input(Input::Command(command)), context);
    }

    fn count_copy(&mut self, message: &Message, context: &Context) {
        if let Message::Bundle { block, bytes, .. }
        | Message::Outline { block, bytes }
        | Message::Slice { block, bytes, .. } = message
            && let Some(mined) = context.world.commons.catalogue.get(*block)
            && mined.published.is_some_and(|published| context.now < published + NEW_FOR)
        {
            *self.sent.entry(*block).or_default() += bytes.len();
        }
    }

    /// Records a reply whenever a client would see a new state or a newly confirmed block.
    fn reply(&mut self, now: Now, host: &mut Hardware, context: &mut Context) {
        let Some(status) = self.status else { return };
        let mut state = status.reason_at(now.elapsed).state();
        let says = Some((state, (state == State::Synced).then_some(status.block)));
        if std::mem::replace(&mut self.replied, says) == says {
            return;
        }
        let Host::Node(node) = host.who else { return };
        let figures = match self.jobs.figures(status.block, context.world) {
            Ok(figures) => Some(figures),
            Err(NoFigures::NoView) if state == State::Synced => {
                let cause = format!("it is synced at {}, of which it has no view", status.block);
                return context.note(Note::Seen(Seen::Died { host: host.who, cause }));
            }
            Err(NoFigures::NoView) => None,
            Err(NoFigures::Damaged(done)) => {
                if let Some(done) = done {
                    self.handle(Input::Done(done), host, context);
                    self.tick_at = context.now;
                    self.replied = None;
                }
                state = State::Unsynced;
                None
            }
        };
        if state == State::Synced {
            if host.trader.is_some() {
                host.sockets.later(context.now, Work::Errand(Errand::Review), context);
            }
            let marks = std::mem::take(&mut self.marks);
            context.note(Note::Ready { node, block: status.block, marks: Box::new(marks) });
        }
        let reply = Reply {
            // The director knows when time zero was, and fills this in.
            sent: 0,
            state: match state {
                State::Synced => scenario::State::Synced,
                State::Unsynced => scenario::State::Unsynced,
                State::Conflict => scenario::State::Conflict,
            },
            confirmed: state == State::Synced,
            figures,
        };
        context.note(Note::Seen(Seen::Reply { node, reply }));
    }

    /// Records a node's counters, or a provider's copies.
    pub fn count(&mut self, who: Host, context: &mut Context) {
        match who {
            Host::Node(node) => {
                context.note(Note::Seen(Seen::Counters { node, counters: self.counters }));
            }
            Host::Provider(provider) => {
                for (&block, &bytes) in &self.sent {
                    let copy =
                        context.world.commons.catalogue.get(block).map_or(1, |it| it.wire.len());
                    let (block, copies) = (hash_of(block.hash), bytes as f64 / copy as f64);
                    context.note(Note::Seen(Seen::Copies { provider, block, copies }));
                }
            }
        }
    }
}

pub fn trace(arrow: &str, what: &dyn std::fmt::Debug, context: &Context) {
    if context.world.traced == Some(context.id) {
        let text: String = format!("{what:?}").chars().take(TRACE_CHARS).collect();
        eprintln!("{:10.4} {arrow} {text}", context.now as f64 / SECOND as f64);
    }
}
