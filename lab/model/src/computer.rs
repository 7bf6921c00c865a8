//! One simulated laptop or server, and what a scenario can do to it.

use kestrel_chain::{BlockId, Chain};
use kestrel_liars::Liar;
use kestrel_market::Listing;
use kestrel_protocol::{CloseReason, Config, HistoryPolicy, Input, Machine, Responder, Role};
use kestrel_scenario::{Host, HostEvent, Lie, Lying, Move, Seen};
use kestrel_traders::Statement;
use kestrel_wallet::Offer;
use rand::{SeedableRng, rngs::SmallRng};

use crate::backup::Backup;
use crate::engine::{self, NEVER, Nanos};
use crate::full_node::Tips;
use crate::load::{Gauge, Load};
use crate::market::{Carriers, FullNodeCall, Sent, Shopper};
use crate::oracle::hash_of;
use crate::phases::Marks;
use crate::process::{Hardware, Process, Work, trace};
use crate::sockets::{Packet, Parting, Sockets};
use crate::storage::Storage;
use crate::trader::{Errand, LOT, Need};
use crate::wallets::OpenWallet;
use crate::world::{PORT, SECOND, World};

/// A node takes a longer gap in its own running for sleep.
const NOTICED_PAUSE: Nanos = 3 * SECOND;

pub type Context<'a> = engine::Context<'a, Computer>;

pub enum Event {
    /// Its last byte has reached the host's line, as its first did at `began`.
    Packet {
        packet: Packet,
        began: Nanos,
    },
    /// A full line has dropped it, and has now let it through.
    Repeated(Packet),
    Work {
        run: u32,
        work: Work,
    },
    /// A step of the timeline has its index, which goes into the record.
    Strike {
        step: Option<usize>,
        event: Box<HostEvent>,
    },
    /// A provider's full nodes have moved.
    Tips(Tips),
    Errand(Errand),
    /// Offers for a trader to take.
    Offers(Vec<Offer>),
    /// Blocks were mined before the host first ran. A shared store is given them, up to this one.
    Preload(Chain),
    /// Absent sellers' offers, for a provider's book.
    List(Vec<Listing>),
    /// The `trade` step with this index.
    Trade {
        step: usize,
        how: Move,
    },
    Purchase {
        step: usize,
        shopper: Box<Shopper>,
    },
    /// Asks for counters.
    Count,
    /// Has a server tell its load in this second of the run, which has just ended, and in each later one.
    Gauge {
        second: u64,
        scale: u32,
    },
}

pub enum Note {
    Seen(Seen),
    /// Raw transactions that a provider has given its full node.
    Submitted(Vec<Vec<u8>>),
    FullNode(Box<FullNodeCall>),
    Sent(Box<Sent>),
    Statement(Box<Statement>),
    /// A provider's or a monitor's, since it was last counted.
    Load(Load),
    /// A monitor has answered a node.
    Reported,
    Need(Need),
    /// A trader has made a wallet with these descriptors.
    Wallet(Vec<String>),
    /// A node confirmed a new block.
    Ready {
        node: u32,
        block: BlockId,
        marks: Box<Marks>,
    },
}

struct Frozen {
    since: Nanos,
    asleep: bool,
    /// What the process finds when it runs again.
    backlog: Vec<Work>,
}

pub struct Computer {
    hardware: Hardware,
    process: Option<Box<Process>>,
    frozen: Option<Box<Frozen>>,
    /// Whether the kernel is up to refuse connections.
    has_power: bool,
    /// `None` for a host that never lies, and so needs no tap.
    lying: Option<Option<Box<Lying>>>,
    tips: Option<Tips>,
    backup: Backup,
    /// A server's, from time zero on.
    gauge: Option<Box<Gauge>>,
}

impl Computer {
    pub fn new(who: Host, storage: Storage, ever_lies: bool, world: &World) -> Self {
        let id = world.id(who);
        let hardware = Hardware {
            who,
            sockets: Sockets::new(id, world),
            storage,
            clock_offset_s: 0,
            slowdown: 1,
            records: Default::default(),
            full_node: None,
            lenient: false,
            trader: None,
            wallet_file: Default::default(),
            rng: SmallRng::from_seed(world.draw("faults", id, 0)),
        };
        let lying = ever_lies.then_some(None);
        Self {
            hardware,
            process: None,
            frozen: None,
            has_power: true,
            lying,
            tips: None,
            backup: Backup::default(),
            gauge: None,
        }
    }

    pub fn process(&self) -> Option<&Process> {
        self.process.as_deref()
    }

    fn is_asleep(&self) -> bool {
        self.frozen.as_ref().is_some_and(|frozen| frozen.asleep)
    }

    fn process_alarm(&self) -> Nanos {
        self.process().filter(|_| self.frozen.is_none()).map_or(NEVER, Process::alarm)
    }

    fn on_packet(&mut self, packet: Packet, began: Nanos, context: &mut Context) {
        if !self.hardware.sockets.admits(&packet, context) {
            return;
        }
        let arrived = match self.process.is_some() && !self.is_asleep() {
            true => self.hardware.sockets.wire.arrive(context.now, packet, began),
            false => Some((packet, context.now)),
        };
        arrived.into_iter().for_each(|(packet, whole_at)| self.take(packet, whole_at, context));
    }

    /// Hands a packet that has come through the line to the process, if there is one for it.
    fn take(&mut self, packet: Packet, whole_at: Nanos, context: &mut Context) {
        let (is_asleep, sockets) = (self.is_asleep(), &mut self.hardware.sockets);
        let Some(process) = self.process.as_mut().filter(|_| !is_asleep) else {
            return sockets.refuse(packet, is_asleep || !self.has_power, context);
        };
        let turn = process.cpu.receive(whole_at, &packet, self.hardware.slowdown);
        if turn > context.now {
            sockets.later(turn, Work::Packet(packet), context);
        } else {
            self.on_work(Work::Packet(packet), context);
        }
    }

    fn on_work(&mut self, work: Work, context: &mut Context) {
        match (&mut self.frozen, &mut self.process) {
            (Some(frozen), _) => frozen.backlog.push(work),
            (None, Some(process)) => {
                process.work(work, &mut self.hardware, context);
                process.settle(&mut self.hardware, context);
            }
            (None, None) => {}
        }
    }

    fn settle(&mut self, context: &mut Context) {
        if let Some(process) = self.process.as_mut().filter(|_| self.frozen.is_none()) {
            process.settle(&mut self.hardware, context);
        }
    }

    fn strike(&mut self, event: HostEvent, context: &mut Context) {
        trace("!!", &event, context);
        let host = &mut self.hardware;
        match event {
            HostEvent::Start {} if self.process.is_none() => self.start(context),
            HostEvent::Stop {} => self.end(Parting::Orderly, context),
            HostEvent::Kill {} => self.end(Parting::Killed, context),
            HostEvent::PowerLoss {} => self.end(Parting::Silent, context),
            HostEvent::Pause {} => self.freeze(false, context),
            HostEvent::Sleep {} => self.freeze(true, context),
            HostEvent::Resume {} | HostEvent::Wake {} => self.thaw(context),
            HostEvent::Clock { offset_s } => host.clock_offset_s = offset_s,
            HostEvent::Line(line) => host.sockets.wire.set_line(context.now, &line),
            HostEvent::Flood { mbit } => host.sockets.wire.set_flood(mbit),
            HostEvent::SlowCpu { times } => host.slowdown = times.get().into(),
            HostEvent::FillDisk {} => host.storage.set_full(true),
            HostEvent::FreeDisk {} => host.storage.set_full(false),
            HostEvent::Damage { how, files } if self.process.is_none() => {
                host.storage.damage(how, files, context.world, &mut host.rng);
            }
            HostEvent::Lie(lying) => self.set_lying(Some(lying), context),
            _ if let Some(errand) = Errand::of(&event, host.who)
                && self.frozen.is_none() =>
            {
                host.trader.get_or_insert_default();
                self.on_work(Work::Errand(errand), context);
            }
            _ if event.handles_wallet() && self.process.is_none() => {
                host.storage.disk().into_iter().for_each(|disk| self.backup.strike(&event, disk));
            }
            HostEvent::FailRpc(fault) => {
                self.process.iter_mut().for_each(|process| process.rpc_fault = Some(fault));
            }
            HostEvent::Cheat { how } => host.trader.get_or_insert_default().bot.cheat = Some(how),
            HostEvent::Honest {} => {
                host.trader.iter_mut().for_each(|trader| trader.bot.cheat = None);
                self.set_lying(None, context);
            }
            // The director moves hosts between sides, and the checker does the expecting.
            _ => {}
        }
    }

    fn start(&mut self, context: &mut Context) {
        let (world, host) = (context.world, &mut self.hardware);
        self.has_power = true;
        self.gauge.iter_mut().for_each(|gauge| gauge.door = Default::default());
        let signer = match host.who {
            Host::Provider(id) => Some((id as u8, world.keys[id as usize].clone())),
            Host::Node(_) | Host::Monitor(_) => None,
        };
        let monitor_key = match host.who {
            Host::Monitor(id) => Some(world.monitor_keys[id as usize].clone()),
            Host::Node(_) | Host::Provider(_) => None,
        };
        let (jobs, resume) = match host.storage.open(signer.is_some(), world) {
            Ok(opened) => opened,
            Err(error) => {
                let cause = format!("can't open its store: {error:#}");
                return context.note(Note::Seen(Seen::Died { host: host.who, cause }));
            }
        };
        if let Host::Node(node) = host.who {
            // A node shows no ledger that rests on proofs which it has yet to confirm.
            let ledger_hash = (resume.verified == resume.tip).then_some(resume.ledger.0);
            let block = hash_of(resume.tip.hash());
            context.note(Note::Seen(Seen::Resumed { node, block, ledger_hash }));
        }
        let place = world.place(context.id);
        let config = Config {
            rules: world.rules.clone(),
            role: match signer.clone() {
                Some((id, key)) => Role::Provider { id, key: Box::new(key) },
                None if let Some(key) = monitor_key.clone() => {
                    Role::Monitor { key: Box::new(key), has_full_node: false }
                }
                None if place.is_metered => Role::Metered,
                // As by default. Calls to a host that is not reachable are never answered.
                None => Role::Listener { port: PORT },
            },
            upload_rate: place.line.upload_cap(host.who, world.tcp.is_some()),
            has_udp: true,
            max_inbound: world.provider_places.filter(|_| signer.is_some()),
            seed: world.draw("machine", context.id, host.sockets.run()),
            records: host.records.clone(),
            takes_proofs: world.commons.proofs.are_on(),
            history: HistoryPolicy {
                key: u64::from_le_bytes(
                    *world.draw("share", context.id, 0).first_chunk().expect("32 bytes"),
                ),
                bytes: world.commons.history.bytes.filter(|_| signer.is_none()),
                ..world.commons.history
            },
            // Not every provider has the memory.
            proves: signer.as_ref().is_some_and(|(id, _)| id % 2 == 0),
        };
        let now = host.now(context.now, context.now);
        let height = resume.tip.height();
        let is_user = matches!(host.who, Host::Node(node) if node >= world.traders);
        let open = |common| {
            Box::new(OpenWallet::open(
                &mut host.wallet_file,
                &resume.tip,
                common,
                world,
                place.is_metered,
            ))
        };
        let wallet = world.wallets.as_ref().filter(|_| is_user).map(open);
        let machine = Machine::new(config, resume, world.verifier.clone(), now);
        let listed_key = signer.as_ref().map(|(_, key)| key).or(monitor_key.as_ref());
        let seed = world.draw("responder", context.id, host.sockets.run());
        let responder = listed_key.map(|key| Box::new(Responder::new(key.clone(), seed)));
        let liar = self.lying.as_ref().map(|lying| {
            let mut liar = Liar::new(world.rules.network, world.commons.mark, signer);
            let catalogue = world.commons.catalogue.clone();
            liar.consult(move |block| catalogue.get(block)?.replayed.clone());
            liar.exploit(world.broken_proofs.clone());
            monitor_key.into_iter().for_each(|key| liar.report_as(world.rules.clone(), key));
            liar.switch().set(lying.as_deref().cloned());
            Box::new(liar)
        });
        let process =
            self.process.insert(Box::new(Process::new(machine, liar, jobs, height, context.now)));
        (process.wallet, process.responder) = (wallet, responder);
        if world.carriers == Carriers::Everyone
            || world.carriers == Carriers::Providers && world.is_provider(context.id)
        {
            process.open_market(host, context);
        }
        if let (Some(trader), Host::Node(node)) = (&mut host.trader, host.who) {
            trader.bot.on_start(node);
        }
        process.keep_up(host, context);
        host.sockets.map_port(context);
        // A node opens its wallet as it starts, so that the wallet sees the blocks of the catch-up.
        if host.trader.is_some() {
            process.work(Work::Errand(Errand::Look), host, context);
        }
        process.settle(host, context);
    }

    fn end(&mut self, parting: Parting, context: &mut Context) {
        let Some(mut process) = self.process.take() else { return };
        let (host, lose_power) = (&mut self.hardware, parting == Parting::Silent);
        process.count(host.who, context);
        process.end_purchase(context);
        host.sockets.close_all(parting, context);
        host.sockets.next_run();
        host.storage.close(process.jobs, lose_power, context.world, &mut host.rng);
        (self.frozen, self.has_power) = (None, !lose_power);
    }

    fn freeze(&mut self, asleep: bool, context: &mut Context) {
        if self.process.is_some() && self.frozen.is_none() {
            let broken = if asleep {
                self.hardware.sockets.close_all(Parting::Silent, context)
            } else {
                Vec::new()
            };
            let backlog = broken
                .into_iter()
                .map(|peer| Work::Input(Input::Closed { peer, reason: CloseReason::Local }))
                .collect();
            self.frozen = Some(Box::new(Frozen { since: context.now, asleep, backlog }));
        }
    }

    fn thaw(&mut self, context: &mut Context) {
        let frozen = self.frozen.take();
        let (Some(frozen), Some(process)) = (frozen, &mut self.process) else { return };
        let input = if frozen.asleep { Input::Woke } else { Input::Stalled };
        let noticed = (context.now - frozen.since >= NOTICED_PAUSE).then_some(input);
        process.wake(noticed, &mut self.hardware, context);
        for work in frozen.backlog {
            process.work(work, &mut self.hardware, context);
        }
        process.settle(&mut self.hardware, context);
    }

    fn set_lying(&mut self, lying: Option<Lying>, context: &mut Context) {
        self.hardware.lenient =
            lying.as_ref().is_some_and(|it| it.lies.contains(&Lie::InvalidBlocks));
        if let Some(liar) = self.process().and_then(Process::liar) {
            liar.switch().set(lying.clone());
            self.on_work(Work::Input(Input::Tick), context);
        }
        if let Some(kept) = &mut self.lying {
            *kept = lying.map(Box::new);
        }
        self.follow_full_node(context);
    }

    fn follow_full_node(&mut self, context: &mut Context) {
        let (Some(tips), host) = (&self.tips, &mut self.hardware) else { return };
        let tip = if host.lenient { &tips.lenient } else { &tips.honest };
        if host.full_node.replace(tip.clone()).as_ref() != Some(tip)
            && let Some(process) = &mut self.process
        {
            process.announce_tip(host, context);
        }
    }
}

impl engine::Host for Computer {
    type Event = Event;
    type World = World;
    type Note = Note;

    fn on_event(&mut self, event: Event, context: &mut Context) {
        match event {
            Event::Packet { packet, began } => {
                if let Some(packet) = self.hardware.sockets.wire.screen(packet, context) {
                    self.on_packet(packet, began, context);
                }
            }
            Event::Repeated(packet) => {
                self.hardware.sockets.wire.on_repeated(context.now, &packet);
                self.on_packet(packet, context.now, context);
            }
            Event::Work { run, work } if run == self.hardware.sockets.run() => {
                self.on_work(work, context)
            }
            Event::Work { work: Work::Packet(packet), .. } => {
                self.hardware.sockets.refuse(packet, !self.has_power, context);
            }
            Event::Work { .. } => {}
            Event::Strike { step, event } => {
                step.into_iter().for_each(|step| context.note(Note::Seen(Seen::Did { step })));
                self.strike(*event, context);
            }
            Event::Tips(tips) => {
                self.tips = Some(tips);
                self.follow_full_node(context);
            }
            Event::Errand(errand) => {
                self.hardware.trader.get_or_insert_default();
                self.on_work(Work::Errand(errand), context);
            }
            Event::Offers(offers) => self.hardware.trader.get_or_insert_default().learn(offers),
            Event::Preload(tip) => {
                if let Storage::Shared(saved) = &mut self.hardware.storage {
                    saved.tip = tip;
                }
            }
            Event::List(listings) => {
                if let Some(market) = self.process.as_mut().and_then(|it| it.market.as_mut()) {
                    market.list(listings);
                }
                self.settle(context);
            }
            Event::Trade { step, how } => {
                context.note(Note::Seen(Seen::Did { step }));
                if let (Some(trader), Host::Node(node)) =
                    (&mut self.hardware.trader, self.hardware.who)
                {
                    trader.bot.add(node, step, how, LOT, context);
                }
                self.settle(context);
            }
            Event::Purchase { step, shopper } => {
                context.note(Note::Seen(Seen::Did { step }));
                match &mut self.process {
                    Some(process) => process.add_shopper(*shopper, context),
                    None => shopper.give_up(context),
                }
                self.settle(context);
            }
            Event::Count => {
                if let Some(process) = &mut self.process {
                    process.count(self.hardware.who, context);
                }
                if let Host::Provider(_) | Host::Monitor(_) = self.hardware.who {
                    context.note(Note::Load(self.hardware.sockets.wire.take_load()));
                    let mut gauge = Gauge::default();
                    gauge.door =
                        self.process().map(|it| it.door(self.hardware.who)).unwrap_or_default();
                    self.gauge = Some(Box::new(gauge));
                }
            }
            Event::Gauge { second, scale } => {
                let (server, line) =
                    (self.hardware.who, self.hardware.sockets.wire.read(context.now));
                let door =
                    self.process().filter(|_| self.frozen.is_none()).map(|it| it.door(server));
                let load = self.gauge.get_or_insert_default().read(line, door, scale);
                context.note(Note::Seen(Seen::ServerLoad { server, second, load }));
                context.schedule(context.now + SECOND, Event::Gauge { second: second + 1, scale });
            }
        }
    }

    fn on_alarm(&mut self, context: &mut Context) {
        while let Some((packet, whole_at)) = self.hardware.sockets.wire.admit(context.now) {
            self.take(packet, whole_at, context);
        }
        if self.process_alarm() <= context.now
            && let Some(process) = &mut self.process
        {
            process.on_alarm(&mut self.hardware, context);
        }
        self.hardware.sockets.pump(context);
    }

    fn warm(&self) {
        self.process().into_iter().for_each(engine::prefetch);
        self.hardware.sockets.warm();
    }

    fn alarm(&self) -> Nanos {
        self.process_alarm().min(self.hardware.sockets.wire.alarm())
    }
}
