//! The lab's side of the node's seams.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use kestrel_chain::TokenBlock;
use kestrel_ledger::Delta;
use kestrel_liars::Liar;
use kestrel_node::{Clock, Datagrams, Dialling, Gateway, Stream, SystemClock, Transport, Udp};
use kestrel_protocol::{
    CallCounts, CloseReason, Event, Input, Machine, Message, Now, Output, ProviderId, Service, Tap,
};
use kestrel_scenario::{Calls, Counters, ServerLoad};
use kestrel_store::LedgerView;
use kestrel_worker::Observer;
use tokio::net::TcpStream;

use super::Circle;
use super::laps::Laps;
use super::members::Members;
use crate::control::{Notice, Tally};
use crate::line::{Front, Line, Traffic};

impl Transport for Line {
    fn dial(&self, address: SocketAddr) -> Dialling {
        let line = self.clone();
        Box::pin(async move { Ok(Box::new(line.dial(address).await?) as Stream) })
    }

    fn accepted(&self, socket: TcpStream) -> io::Result<Stream> {
        Ok(Box::new(self.accepted(socket)?))
    }

    fn datagrams(&self, socket: Udp) -> Option<Box<dyn Datagrams>> {
        Some(Box::new(self.datagrams(Box::new(socket))))
    }

    /// Never the system's, so a lab process asks no real router.
    fn gateway(&self) -> Gateway {
        self.map_port().map_or(Gateway::Absent, Gateway::Forwards)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The system's clocks, with the wall clock moved, and with the sleeps that the system knows nothing of.
#[derive(Default)]
pub struct ShiftedClock {
    offset_s: AtomicI64,
    /// The length of all earlier sleeps, and when the present one began.
    sleeps: Mutex<(Duration, Option<Instant>)>,
}

impl ShiftedClock {
    pub fn set_offset_s(&self, offset_s: i64) {
        self.offset_s.store(offset_s, Relaxed);
    }

    pub fn set_asleep(&self, is_asleep: bool) {
        let (slept, since) = &mut *lock(&self.sleeps);
        *slept += since.take().map_or(Duration::ZERO, |since| since.elapsed());
        *since = is_asleep.then(Instant::now);
    }
}

impl Clock for ShiftedClock {
    fn elapsed(&self) -> Duration {
        SystemClock.elapsed()
    }

    fn wall(&self) -> Duration {
        let wall = SystemClock.wall();
        Duration::new(
            wall.as_secs().saturating_add_signed(self.offset_s.load(Relaxed)),
            wall.subsec_nanos(),
        )
    }

    fn awake(&self) -> Instant {
        let (slept, since) = *lock(&self.sleeps);
        since.unwrap_or_else(Instant::now) - slept
    }
}

#[derive(Default)]
pub struct Meter {
    rollbacks: AtomicU64,
    bundle_bytes: AtomicU64,
    /// Received for the wallet and the market, which the limit on bytes leaves out.
    exempt_bytes: AtomicU64,
    most_copies_percent: AtomicU64,
    callers_served: AtomicU64,
    /// What a server's machine last said of itself, and when it said so.
    door: Mutex<Option<(ServerLoad, Instant)>>,
}

impl Meter {
    /// All of a server's load but its line's. A machine that is stuck has signed nothing since it last spoke.
    pub fn door(&self) -> Option<ServerLoad> {
        let (load, as_of) = (*lock(&self.door))?;
        let unsigned_ms = load.unsigned_ms.map(|ms| ms + as_of.elapsed().as_millis() as u64);
        Some(ServerLoad { callers_served: self.callers_served.load(Relaxed), unsigned_ms, ..load })
    }

    pub fn tally(&self, traffic: Traffic) -> Tally {
        let counters = Counters {
            rollbacks: self.rollbacks.load(Relaxed),
            bytes_received: traffic.received.saturating_sub(self.exempt_bytes.load(Relaxed)),
            bundle_bytes: self.bundle_bytes.load(Relaxed),
            memory_bytes: 0,
        };
        Tally {
            counters,
            traffic,
            most_copies: self.most_copies_percent.load(Relaxed) as f64 / 100.0,
            load: None,
            spent: None,
        }
    }
}

/// What a host's tap does beside its lies and counts.
pub enum Part {
    /// `told` is what the runner knows of its calls.
    Node {
        circle: Option<Circle>,
        told: CallCounts,
        laps: Laps,
    },
    Server {
        provider: Option<ProviderId>,
        front: Option<Front>,
        members: Option<Members>,
    },
}

/// A liar, honest until it is told otherwise, that also keeps count.
pub struct MeteredTap {
    liar: Liar,
    meter: Arc<Meter>,
    /// Calls whose answers are exempt from the limit on bytes, by peer and number.
    exempt_calls: std::collections::VecDeque<(kestrel_protocol::PeerId, u64)>,
    /// When the machine was last polled, as it is in every turn.
    polled: Option<Duration>,
    part: Part,
    /// When the meter or the runner is next told of the door or the calls.
    report_at: Duration,
}

/// A busy machine takes thousands of turns in this time.
const REPORT_EVERY: Duration = Duration::from_millis(100);

/// Unanswered calls beyond this many are forgotten, and their answers then count.
const OPEN_CALLS: usize = 256;

fn is_exempt(service: Service) -> bool {
    matches!(service, Service::Wallet | Service::Market)
}

impl MeteredTap {
    pub fn new(liar: Liar, meter: Arc<Meter>, part: Part) -> Self {
        if let Part::Server { .. } = part {
            *lock(&meter.door) = Some((ServerLoad::default(), Instant::now()));
        }
        let (exempt_calls, polled, report_at) = Default::default();
        Self { liar, meter, exempt_calls, polled, part, report_at }
    }

    /// The next output, with the dials of a timed sample steered.
    fn next_output(&mut self, machine: &mut Machine, now: Now) -> Option<Output> {
        loop {
            let mut output = self.liar.poll(machine, now)?;
            if let (Output::Dial { peer, target, .. }, Part::Node { circle: Some(circle), .. }) =
                (&mut output, &self.part)
            {
                let Some(steered) = circle.steer(*target) else {
                    let closed = Input::Closed { peer: *peer, reason: CloseReason::Refused };
                    self.liar.handle(machine, now, closed);
                    continue;
                };
                *target = steered;
            }
            return Some(output);
        }
    }

    fn report(&mut self, machine: &Machine, now: Duration) {
        let is_due = now >= self.report_at;
        match &mut self.part {
            Part::Node { told, .. } => {
                let new = machine.call_counts().since(told);
                // The time held grows in every turn, and can wait.
                if new.by_reason().any(|(_, count)| count > 0) || is_due && !new.held.is_zero() {
                    super::tell(&Notice::Calls(Calls::new(
                        new.by_reason(),
                        new.held.as_millis() as u64,
                    )));
                    (*told, self.report_at) = (machine.call_counts(), now + REPORT_EVERY);
                }
            }
            Part::Server { provider, .. } if is_due => {
                let stats = machine.stats();
                let own = |id: ProviderId| machine.providers().get(usize::from(id))?.heard_ms_ago;
                let load = ServerLoad {
                    callers_shed: stats.callers_shed,
                    questions_answered: stats.questions_answered,
                    cookies_sent: stats.cookies_sent,
                    questions_shed: stats.questions_shed,
                    members: Some(stats.inbound_peers as u64),
                    unsigned_ms: provider.and_then(own),
                    ..ServerLoad::default()
                };
                *lock(&self.meter.door) = Some((load, Instant::now()));
                self.report_at = now + REPORT_EVERY;
            }
            Part::Server { .. } => {}
        }
    }
}

impl Tap for MeteredTap {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        if let Input::Received { peer, message } = &input {
            let exempt = match message {
                Message::Ask { service, .. } | Message::Tell { service, .. } => is_exempt(*service),
                Message::Answer { call, .. } | Message::AnswerPart { call, .. } => {
                    self.exempt_calls.contains(&(*peer, *call))
                }
                _ => false,
            };
            if exempt {
                self.meter.exempt_bytes.fetch_add(message.wire_len() as u64, Relaxed);
            }
        }
        if let (Input::Woke | Input::Stalled, Some(polled)) = (&input, self.polled) {
            super::tell(&Notice::Woke { after_ms: (now.elapsed - polled).as_millis() as u64 });
        }
        match &mut self.part {
            Part::Server { members: Some(members), .. } => members.on_input(machine, &input),
            Part::Node { laps, .. } => laps.on_input(&input),
            Part::Server { .. } => {}
        }
        self.liar.handle(machine, now, input);
    }

    fn poll(&mut self, machine: &mut Machine, now: Now) -> Option<Output> {
        self.polled = Some(now.elapsed);
        let output = self.next_output(machine, now);
        match (&mut self.part, &output) {
            (Part::Server { members: Some(it), .. }, Some(output)) => it.on_output(output),
            (Part::Node { laps, .. }, Some(output)) => laps.on_output(output),
            _ => {}
        }
        match &output {
            None => self.report(machine, now.elapsed),
            Some(Output::Answer { .. }) => _ = self.meter.callers_served.fetch_add(1, Relaxed),
            Some(Output::Event(Event::Swamped)) => {
                if let Part::Server { front: Some(front), .. } = &self.part {
                    front.on_swamped();
                }
            }
            Some(Output::Event(Event::RolledBack { .. })) => {
                self.meter.rollbacks.fetch_add(1, Relaxed);
            }
            Some(Output::Event(Event::Blamed(blame))) => {
                let (provider, evidence) = (blame.provider.into(), blame.evidence.to_string());
                super::tell(&Notice::Blamed { provider, evidence });
            }
            Some(Output::Send { peer, message: Message::Ask { call, service, .. }, .. })
                if is_exempt(*service) =>
            {
                self.exempt_calls.truncate(OPEN_CALLS);
                self.exempt_calls.push_front((*peer, *call));
            }
            Some(Output::Send {
                message: Message::Bundle { .. } | Message::Slice { .. }, ..
            }) => {
                self.meter.most_copies_percent.store(machine.stats().most_copies_percent, Relaxed);
            }
            _ => {}
        }
        output
    }

    fn deadline(&self, machine: &Machine) -> Duration {
        self.liar.deadline(machine)
    }
}

pub struct BundleCounter(pub Arc<Meter>);

impl Observer for BundleCounter {
    fn applied(&mut self, _: &LedgerView, bundle: &TokenBlock, _: &Delta) {
        self.0.bundle_bytes.fetch_add(bundle.plain_len() as u64, Relaxed);
    }

    fn rewound(&mut self, _: &LedgerView) {}
}
