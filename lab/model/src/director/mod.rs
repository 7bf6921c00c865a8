//! Plays a timeline on the engine, and hands what happens to the checker.

mod market;
mod warm_up;

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::{Context, Result};
use bitcoin::consensus::deserialize;
use bitcoin::hashes::Hash as _;
use kestrel_chain::{Bundle, Chain};
use kestrel_reference::{Accounts, Validator};
use kestrel_scenario::{
    self as scenario, Action, Checker, FLEET_WALLET, Hash, Host, HostEvent, Millis, Observation,
    Reply, Report, Seen, Timeline,
};
use kestrel_traffic::{Block, Origin, Payment};
use kestrel_wallet::{Offer, Wallet};

use crate::computer::{Computer, Event, Note};
use crate::engine::{Engine, HostId, Nanos};
use crate::load::Load;
use crate::market::{Carriers, Shopper};
use crate::miners::Miners;
use crate::oracle::{Oracle, Raw, hash_of};
use crate::past::{Past, kind};
use crate::phases::Stopwatch;
use crate::process::Process;
use crate::trader::Need;
use crate::world::{MS, SECOND, World, one_way};
use crate::{Outcome, Settings};

/// In a market the director answers for the providers' full node, so it must hear of calls soon.
const MARKET_STRIDE: Nanos = 10 * MS;
/// Hosts whose state is listed when a promise is broken.
const LISTED_HOSTS: usize = 24;

pub struct Director<'a> {
    timeline: &'a Timeline,
    settings: &'a Settings,
    world: World,
    engine: Engine<Computer>,
    miners: Miners,
    oracle: Oracle,
    reference: Validator,
    accounts: Accounts,
    checker: Checker<'a>,
    stopwatch: Stopwatch,
    early_copies: f64,
    wallet_movements: usize,
    /// The copy of the fleet's wallet that gives out addresses, once it has been paid.
    payee: Option<Box<Wallet>>,
    market: market::Market,
    provider_loads: Vec<Load>,
    monitor_loads: Vec<Load>,
    monitor_reports: u64,
    /// How late each provider's full node gets blocks, and when it gets the last one that it was sent.
    lags: Vec<(Nanos, Nanos)>,
    /// The longest that the hosts run before the director takes their notes.
    stride: Nanos,
    /// The offers of traders that have finished preparing.
    offers: Vec<(HostId, Vec<Offer>)>,
    /// The simulation's time at time zero, once that has come.
    zero: Option<Nanos>,
    began: Instant,
    reported_s: u64,
}

impl<'a> Director<'a> {
    pub fn new(timeline: &'a Timeline, settings: &'a Settings) -> Result<Self> {
        let began = Instant::now();
        let past = Past::new(timeline, settings)?;
        let world = World::new(timeline, settings, &past)?;
        let host_events = || {
            timeline.steps.iter().filter_map(|step| match &step.action {
                Action::Host(host, event) => Some((*host, event)),
                Action::Chain(_) => None,
            })
        };
        let is_lie = |(_, event): &(Host, &HostEvent)| matches!(event, HostEvent::Lie(_));
        let liars: BTreeSet<Host> = host_events().filter(is_lie).map(|(host, _)| host).collect();
        let later_lines = host_events().filter_map(|(_, event)| match event {
            HostEvent::Line(line) => Some(line),
            _ => None,
        });
        let lines = world.places.iter().map(|place| &place.line).chain(later_lines);
        let look_ahead = lines.map(one_way).min().context("the scenario has no hosts")?;

        let computers = (0..world.places.len() as HostId).map(|id| {
            let host = world.host(id);
            let storage = match host {
                Host::Provider(_) | Host::Monitor(_) => &past.providers,
                Host::Node(node) => &past.nodes[&kind(node, timeline, settings)],
            };
            Computer::new(host, storage.clone(), liars.contains(&host), &world)
        });
        let has_market = world.carriers != Carriers::Nobody;
        Ok(Self {
            engine: Engine::new(computers, look_ahead),
            miners: Miners::new(timeline.world, past.full_node, timeline.seed),
            oracle: Oracle { keeps_views: has_market, ..past.oracle },
            reference: past.reference,
            accounts: Accounts::default(),
            checker: Checker::new(timeline),
            stopwatch: Stopwatch::default(),
            early_copies: 0.0,
            wallet_movements: 0,
            payee: None,
            market: Default::default(),
            provider_loads: Vec::new(),
            monitor_loads: Vec::new(),
            monitor_reports: 0,
            lags: vec![(0, 0); timeline.providers.len()],
            stride: if has_market { look_ahead.max(MARKET_STRIDE) } else { SECOND },
            offers: Vec::new(),
            zero: None,
            reported_s: 0,
            timeline,
            settings,
            world,
            began,
        })
    }

    pub fn play(mut self) -> Result<Outcome> {
        let timeline = self.timeline;
        let zero = self.warm_up()?;
        for (index, step) in timeline.steps.iter().enumerate() {
            self.take_step(index, zero + step.at * MS)?;
        }
        self.run_until(zero + timeline.end() * MS + 1)?;
        while self.checker.is_waiting() && self.millis(self.engine.now()) < timeline.give_up() {
            self.run_until(self.engine.now() + SECOND)?;
        }
        self.audit()?;
        self.count()?;
        let ended = self.millis(self.engine.now());
        let hosts = (0..self.world.places.len().min(LISTED_HOSTS) as HostId).map(|id| {
            let state = self.engine.host(id).process().map_or("off".into(), Process::describe);
            format!("{}: {state}", self.world.host(id))
        });
        let running =
            (0..self.world.places.len()).filter_map(|id| self.engine.host(id as HostId).process());
        let stats: Vec<_> = running.clone().map(Process::stats).collect();
        let sent = |ids: std::ops::Range<usize>| -> u64 {
            let processes = ids.filter_map(|id| self.engine.host(id as HostId).process());
            processes.map(|it| it.stats().history_bytes_sent).sum()
        };
        let providers = self.world.keys.len();
        Ok(Outcome {
            history_sent: (sent(0..providers), sent(providers..self.world.places.len())),
            blocks_from_runs: stats.iter().map(|it| it.blocks_from_runs).sum(),
            proof_rollbacks: stats.iter().map(|it| it.proof_rollbacks).sum(),
            most_disputed_bundles: running.map(Process::most_disputed_bundles).max().unwrap_or(0),
            hosts: hosts.collect(),
            report: Report::new(timeline, &self.checker.finish(ended)),
            breakdown: self.stopwatch.finish(timeline),
            zero_s: zero as f64 / SECOND as f64,
            early_copies: self.early_copies,
            events: self.engine.steps(),
            wallet_movements: self.wallet_movements,
            traded: self.market.mined,
            provider_loads: self.provider_loads,
            monitor_loads: self.monitor_loads,
            monitor_reports: self.monitor_reports,
        })
    }

    fn count(&mut self) -> Result<()> {
        let now = self.engine.now();
        (0..self.world.places.len() as HostId)
            .for_each(|id| self.engine.inject(id, now, Event::Count));
        self.run_until(now + 1)
    }

    fn take_step(&mut self, index: usize, at: Nanos) -> Result<()> {
        let step = &self.timeline.steps[index];
        match &step.action {
            Action::Chain(event) => {
                self.run_until(at)?;
                let blocks = self.miners.perform(event, at)?;
                if let Some((last, event)) = blocks.last().zip(step.event) {
                    self.stopwatch.start_for_block(last.id(), event, at);
                }
                self.publish(&blocks)?;
                self.observe(at, Seen::Did { step: index });
            }
            &Action::Host(Host::Node(node), HostEvent::Fund {})
                if self.world.wallets.is_some() && node >= self.world.traders =>
            {
                self.run_until(at)?;
                self.pay_fleet(index)?;
                self.observe(at, Seen::Did { step: index });
            }
            Action::Host(host, event) => {
                let id = self.world.id(*host);
                let moves = matches!(
                    event,
                    HostEvent::Partition { .. } | HostEvent::Heal {} | HostEvent::Line(_)
                );
                // Other steps are posted a little ahead, so that they don't cut windows short.
                if moves || at > self.engine.now() + SECOND {
                    self.run_until(at)?;
                }
                match *event {
                    HostEvent::Partition { side } => self.world.move_to_side(id, side),
                    HostEvent::Heal {} => self.world.move_to_side(id, 0),
                    HostEvent::Line(line) => self.world.places[id as usize].line = line,
                    HostEvent::Late { by_ms } => self.lags[id as usize].0 = Nanos::from(by_ms) * MS,
                    _ => {}
                }
                let strike = match *event {
                    HostEvent::Trade { how } => Event::Trade { step: index, how },
                    HostEvent::Purchase {} => {
                        let shopper = Box::new(Shopper::new(index, self.market.paid_at[&index]));
                        Event::Purchase { step: index, shopper }
                    }
                    _ => Event::Strike { step: Some(index), event: Box::new(event.clone()) },
                };
                self.engine.inject(id, at, strike);
            }
        }
        Ok(())
    }

    /// Pays base coin to the wallet that the whole fleet has.
    fn pay_fleet(&mut self, step: usize) -> Result<()> {
        if let (None, Some(common)) = (&self.payee, &self.world.wallets) {
            let wallet = self.payee.insert(Box::new(common.create(0, &self.world)));
            self.accounts.enrol(FLEET_WALLET, &wallet.info().descriptors)?;
        }
        let payee = self.payee.as_mut().context("the fleet has no wallet")?;
        let script = payee.receive(step.is_multiple_of(2)).coin_script;
        self.miners.full_node.faucet(&[Payment {
            script,
            sats: 10_000 + step as u64,
            tokens: 0,
        }])?;
        Ok(())
    }

    /// Runs the hosts and the miners, a stride at a time so that few notes pile up.
    fn run_until(&mut self, end: Nanos) -> Result<()> {
        while self.engine.now() < end {
            let until = end.min(self.engine.now() + self.stride).min(self.miners.next_at());
            for (at, host, note) in self.engine.run_until(until, &self.world) {
                self.take_note(at, host, note)?;
            }
            if self.miners.next_at() <= until {
                let blocks = self.miners.run(until)?;
                self.publish(&blocks)?;
            }
            self.report_progress();
        }
        Ok(())
    }

    fn take_note(&mut self, at: Nanos, host: HostId, note: Note) -> Result<()> {
        match note {
            Note::Ready { node, block, marks } => self.stopwatch.ready(node, block, &marks, at),
            Note::Need(Need::Funds(payments)) => drop(self.miners.full_node.faucet(&payments)?),
            Note::FullNode(call) => self.consult_full_node(at, host, *call),
            Note::Sent(sent) => self.note_sent(at, host - self.world.keys.len() as HostId, *sent),
            Note::Statement(statement) => {
                self.market.statements.insert(host - self.world.keys.len() as HostId, *statement);
            }
            Note::Load(_) | Note::Reported if self.millis(at) == 0 => {}
            Note::Load(load) if self.world.is_provider(host) => self.provider_loads.push(load),
            Note::Load(load) => self.monitor_loads.push(load),
            Note::Reported => self.monitor_reports += 1,
            Note::Need(Need::Buyer(offers)) => self.offers.push((host, offers)),
            Note::Wallet(descriptors) => {
                self.accounts.enrol(host - self.world.keys.len() as HostId, &descriptors)?;
            }
            // A provider may be sent anything, and the mempool refuses what it must.
            Note::Submitted(raw) => {
                for transaction in raw.iter().filter_map(|raw| deserialize(raw).ok()) {
                    let _verdict = self.miners.full_node.send_transaction(transaction);
                }
            }
            Note::Seen(mut seen) => {
                match &mut seen {
                    Seen::Reply { reply: Reply { sent, .. }, .. }
                    | Seen::Swap { sent, .. }
                    | Seen::Holds { sent, .. } => *sent = self.millis(at),
                    // A provider's own count names no block.
                    Seen::Copies { block, copies, .. } if *block != Hash::default() => {
                        self.early_copies = self.early_copies.max(*copies);
                    }
                    Seen::Calls { .. } if self.zero.is_none() => return Ok(()),
                    Seen::Calls { second, .. } => *second = self.millis(at) / 1000,
                    Seen::Purchased { .. } => self.list(1),
                    Seen::Did { step } => {
                        let step = &self.timeline.steps[*step];
                        if let (Action::Host(Host::Node(node), what), Some(event)) =
                            (&step.action, step.event)
                            && !matches!(what, HostEvent::Trade { .. } | HostEvent::Purchase {})
                        {
                            self.stopwatch.start_for_node(*node, event, at);
                        }
                    }
                    _ => {}
                }
                self.observe(at, seen);
            }
        }
        Ok(())
    }

    fn publish(&mut self, blocks: &[Block]) -> Result<()> {
        let now = self.engine.now();
        for block in blocks {
            let (raw, forged) = (block.raw(), block.is_forged());
            self.reference.add_block(&raw)?;
            let movements = self.accounts.read(&raw, &self.reference)?;
            let (chain, bundle) =
                (block.chain.clone(), Bundle::from_block(&raw, self.world.commons.mark)?);
            let (is_whole, published) = (true, Some(now));
            let fee_rate = self.miners.full_node.fee_signs().rate();
            self.oracle.replay(Raw {
                chain,
                bundle,
                bytes: raw,
                is_whole,
                forged,
                published,
                fee_rate,
            })?;
            let outside = block.txs.iter().skip(1).filter(|tx| tx.origin() == Origin::Outside);
            let swaps = outside.map(|tx| Hash(tx.txid().to_byte_array())).collect();
            self.observe(now, Seen::Block(describe(&block.chain, !forged, swaps)));
            self.wallet_movements += movements.len();
            if self.world.carriers != Carriers::Nobody {
                self.note_mined(block, &movements);
            }
            if !movements.is_empty() {
                let movements = movements.into_iter().map(Into::into).collect();
                self.observe(now, Seen::Moved { block: hash_of(block.chain.hash()), movements });
            }
        }
        self.tell_providers();
        Ok(())
    }

    fn tell_providers(&mut self) {
        for provider in 0..self.world.keys.len() {
            let tips = Event::Tips(self.miners.tips(provider));
            let (lag, due) = &mut self.lags[provider];
            *due = (self.engine.now() + *lag).max(*due);
            self.engine.inject(provider as HostId, *due, tips);
        }
    }

    fn observe(&mut self, at: Nanos, seen: Seen) {
        self.checker.observe(&Observation { at: self.millis(at), seen }, &mut self.reference);
    }

    /// All before time zero counts as 0.
    fn millis(&self, at: Nanos) -> Millis {
        self.zero.map_or(0, |zero| at.saturating_sub(zero) / MS)
    }

    fn report_progress(&mut self) {
        let Some(every) = self.settings.progress else { return };
        let elapsed_s = self.began.elapsed().as_secs();
        if elapsed_s >= self.reported_s + every.as_secs() {
            self.reported_s = elapsed_s;
            let (now, events) = (self.engine.now(), self.engine.steps() as f64 / 1e6);
            let stage = match self.zero {
                Some(_) => {
                    format!("at {} of {} s", self.millis(now) / 1000, self.timeline.end() / 1000)
                }
                None => format!("{} s into the warm-up", now / SECOND),
            };
            let nodes = self.world.keys.len() as HostId..self.world.first_monitor();
            let running = nodes.filter_map(|id| self.engine.host(id).process());
            let ready = running.clone().filter(|process| process.is_synced()).count();
            eprintln!(
                "{elapsed_s:5} s  {stage}, {ready} of {} running nodes ready, after {events:.1} million events",
                running.count()
            );
        }
    }
}

fn describe(block: &Chain, valid: bool, swaps: Vec<Hash>) -> scenario::Block {
    let work = block.header().work().to_le_bytes();
    scenario::Block {
        hash: hash_of(block.hash()),
        parent: hash_of(block.header().prev_blockhash),
        height: block.height(),
        work: u64::from_le_bytes(*work.first_chunk().expect("work has 32 bytes")),
        valid,
        swaps,
    }
}
