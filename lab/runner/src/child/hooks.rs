//! The lab's side of the node's seams.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use kestrel_chain::TokenBlock;
use kestrel_ledger::Delta;
use kestrel_liars::Liar;
use kestrel_node::{Clock, Datagrams, Dialling, Gateway, Stream, SystemClock, Transport, Udp};
use kestrel_protocol::{Event, Input, Machine, Message, Now, Output, Service, Tap};
use kestrel_scenario::Counters;
use kestrel_store::LedgerView;
use kestrel_worker::Observer;
use tokio::net::TcpStream;

use crate::control::{Notice, Tally};
use crate::line::{Line, Traffic};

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

/// The system's clocks, with the wall clock moved.
#[derive(Default)]
pub struct ShiftedClock(AtomicI64);

impl ShiftedClock {
    pub fn set_offset_s(&self, offset_s: i64) {
        self.0.store(offset_s, Relaxed);
    }
}

impl Clock for ShiftedClock {
    fn elapsed(&self) -> Duration {
        SystemClock.elapsed()
    }

    fn wall(&self) -> Duration {
        let wall = SystemClock.wall();
        Duration::new(
            wall.as_secs().saturating_add_signed(self.0.load(Relaxed)),
            wall.subsec_nanos(),
        )
    }
}

#[derive(Default)]
pub struct Meter {
    rollbacks: AtomicU64,
    bundle_bytes: AtomicU64,
    /// Received for the wallet and the market, which the limit on bytes leaves out.
    exempt_bytes: AtomicU64,
    most_copies_percent: AtomicU64,
}

impl Meter {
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
        }
    }
}

/// A liar, honest until it is told otherwise, that also keeps count.
pub struct MeteredTap {
    liar: Liar,
    meter: Arc<Meter>,
    /// Calls whose answers are exempt from the limit on bytes, by peer and number.
    exempt_calls: std::collections::VecDeque<(kestrel_protocol::PeerId, u64)>,
    /// When the machine was last polled, as it is in every turn.
    polled: Option<Duration>,
}

/// Unanswered calls beyond this many are forgotten, and their answers then count.
const OPEN_CALLS: usize = 256;

fn is_exempt(service: Service) -> bool {
    matches!(service, Service::Wallet | Service::Market)
}

impl MeteredTap {
    pub fn new(liar: Liar, meter: Arc<Meter>) -> Self {
        Self { liar, meter, exempt_calls: Default::default(), polled: None }
    }
}

impl Tap for MeteredTap {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        if let Input::Received { peer, message } = &input {
            let exempt = match message {
                Message::Ask { service, .. } | Message::Tell { service, .. } => is_exempt(*service),
                Message::Answer { call, .. } => self.exempt_calls.contains(&(*peer, *call)),
                _ => false,
            };
            if exempt {
                self.meter.exempt_bytes.fetch_add(message.wire_len() as u64, Relaxed);
            }
        }
        if let (Input::Woke | Input::Stalled, Some(polled)) = (&input, self.polled) {
            super::tell(&Notice::Woke { after_ms: (now.elapsed - polled).as_millis() as u64 });
        }
        self.liar.handle(machine, now, input);
    }

    fn poll(&mut self, machine: &mut Machine, now: Now) -> Option<Output> {
        self.polled = Some(now.elapsed);
        let output = self.liar.poll(machine, now);
        match &output {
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
