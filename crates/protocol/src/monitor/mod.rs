//! Monitors time each provider's outage once, for all nodes. `docs/operate/monitor.md` has the rules.
//!
//! A monitor is a leaf of the swarm that also *sounds* every provider, by sending it a nonce, and signs
//! reports for the nodes that call it. What a node makes of those is in `check/reports`.

mod comeback;
mod inquiry;
mod observer;
mod queries;
mod report;
mod roots;

use std::time::Duration;

use ed25519_dalek::SigningKey;
use kestrel_index::Root;

pub(crate) use self::comeback::Comeback;
pub(crate) use self::inquiry::Inquiry;
pub use self::inquiry::{Findings, IndexFaults};
pub use self::observer::Observation;
use self::observer::Observer;
pub(crate) use self::queries::Queries;
use self::queries::Query;
pub use self::report::*;
pub use self::roots::SignedRoot;
pub(crate) use self::roots::{Roots, rank};
use crate::limits::{
    KEPT_MONITORS_ROOTS, MAX_LOCATOR, MAX_MONITORS, REPORTED_HEADER_EFFORT, SIGNATURE_EFFORT,
    SILENCE, SOUNDING_INTERVAL,
};
use crate::net::peer::{Errand, Phase};
use crate::net::sendings::Purpose;
use crate::sync::tree::headers_after;
use crate::{
    CloseReason, Config, Hello, Input, Machine, Message, Nonce, PeerId, ProviderId, ProviderSet,
    Role, Target,
};

pub(crate) struct Monitor {
    key: Box<SigningKey>,
    observer: Observer,
    turn: u8,
    next_turn: Duration,
    has_full_node: bool,
    /// The last link to that full node.
    source: Option<PeerId>,
    root: Option<Root>,
}

/// What a monitor's status page shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Observations {
    /// Most of the roster answer. Otherwise the monitor's own line is in doubt, and it reports no outage.
    pub is_online: bool,
    /// In the roster's order.
    pub providers: Vec<Observation>,
    pub indexes: IndexFaults,
    /// As in its reports.
    pub root: Option<Root>,
}

impl Monitor {
    /// `None` for any other role.
    pub fn new(config: &Config) -> Option<Box<Self>> {
        let Role::Monitor { key, has_full_node } = config.role.clone() else { return None };
        let observer = Observer::new(config.rules.roster.len());
        let next_turn = Duration::ZERO;
        Some(Box::new(Self {
            key,
            observer,
            turn: 0,
            next_turn,
            has_full_node,
            source: None,
            root: None,
        }))
    }

    pub fn deadline(&self) -> Duration {
        self.next_turn
    }
}

impl Machine {
    /// `None` unless this is a monitor.
    pub fn observations(&self) -> Option<Observations> {
        let (Monitor { observer, root, .. }, now) = (self.monitor.as_deref()?, self.out.now);
        let providers = observer.observations(now, &self.check.roster);
        Some(Observations {
            is_online: observer.is_online(now),
            providers,
            indexes: self.index_faults(),
            root: *root,
        })
    }

    /// Soundings bring providers the root, and wallets may be waiting for a new one.
    pub(crate) fn on_indexed(&mut self, root: Root) {
        let Some(monitor) = &mut self.monitor else { return };
        if monitor.root.replace(root) != Some(root) {
            let turn = monitor.turn;
            self.sound_by_dial(turn);
        }
    }

    fn sound_by_dial(&mut self, turn: u8) {
        self.check
            .roster
            .ids()
            .for_each(|provider| self.query(Target::Sounding { provider, turn }));
    }

    /// Each provider gets a nonce in both of the ways that a node may use which has just woken.
    pub(crate) fn sound_providers(&mut self) {
        let Some(monitor) = &mut self.monitor else { return };
        monitor.observer.count_turn(self.out.now, &self.check.roster);
        let turn = monitor.turn;
        (monitor.turn, monitor.next_turn) =
            (turn.wrapping_add(1), self.out.now + SOUNDING_INTERVAL);
        if monitor.has_full_node && !monitor.source.is_some_and(|id| self.peers.contains(&id)) {
            let source = self.dial(Target::Source, Errand::Call, None);
            self.monitor.iter_mut().for_each(|monitor| monitor.source = Some(source));
        }
        self.sound_by_dial(turn);
        if self.sendings.has_udp {
            let all = self.check.roster.ids().collect();
            self.sendings.begin(&mut self.out, Purpose::Sounding, all, ProviderSet::default());
            self.brief_on_outages();
        }
    }

    /// Any answer shows that a node could hear the provider.
    pub(crate) fn on_sounding_answered(&mut self, provider: ProviderId, asked_at: Duration) {
        if let Some(monitor) = &mut self.monitor {
            monitor.observer.on_answer(self.out.now, provider, self.out.now - asked_at);
        }
    }

    /// What this monitor would report now, with no headers.
    pub(crate) fn outage_report(&self, nonce: Nonce) -> Option<OutageReport> {
        let outages = self.monitor.as_ref()?.observer.outages(self.out.now, &self.check.roster);
        let best = self.tree.heaviest();
        let (least_work, heaviest) = (self.check.roster.least_current_work(best), best.id());
        Some(OutageReport {
            nonce,
            time: self.out.unix.as_secs(),
            outages,
            unproved: self.index_faults().unproved,
            root: self.monitor.as_ref()?.root,
            least_work,
            heaviest,
            parent: heaviest,
            headers: Vec::new(),
        })
    }

    /// A root that was asked for while the monitor's own line was down is no fault of its signer's.
    fn index_faults(&self) -> IndexFaults {
        let observer = self.monitor.as_ref().map(|monitor| &monitor.observer);
        match observer.is_some_and(|it| it.has_been_online(self.out.now, SILENCE)) {
            true => self.inquiry.findings.faults,
            false => IndexFaults::default(),
        }
    }

    /// Whether this is a monitor that tells its peers of its full node's headers, though it is a leaf.
    pub(crate) fn passes_headers_on(&self) -> bool {
        self.monitor.as_ref().is_some_and(|monitor| monitor.has_full_node)
    }

    /// The full node is visited for good. It gives headers, and is asked for no blocks or statements.
    pub(crate) fn on_monitors_source_connected(&mut self, source: PeerId) {
        self.peers.update(source, |peer| peer.phase = Phase::Visitor);
        self.peers.keep_until(source, Duration::MAX);
    }

    /// After a sleep, or on another network.
    pub(crate) fn restart_monitoring(&mut self) {
        self.end_queries();
        self.monitor.iter_mut().for_each(|monitor| monitor.observer.start_over());
    }

    /// Returns whether the connection is still needed.
    fn on_sounding_input(&mut self, provider: ProviderId, query: Query, input: Input) -> bool {
        let Some(Monitor { observer, key, root, .. }) = self.monitor.as_deref_mut() else {
            return false;
        };
        let (now, nonce, asked_at) =
            (self.out.now, query.nonce, query.asked_at.unwrap_or_default());
        match input {
            Input::Connected { peer } => {
                observer.on_connected(now, provider);
                let root = root.and_then(|root| SignedRoot::new(root, &self.rules, key));
                let hello = self.hello(Target::Provider(provider), Errand::Call);
                self.out
                    .send(peer, Message::Hello(Box::new(Hello { nonce: Some(nonce), ..hello })));
                if let Some(root) = root {
                    self.out.send(peer, Message::Monitor(MonitorMessage::Roots(vec![root])));
                }
                self.out.send(peer, Message::Monitor(MonitorMessage::GetVersion));
                return true;
            }
            Input::Received { peer, message: Message::Welcome(welcome) } => {
                let signed_from = now.min(asked_at + Duration::from_millis(welcome.held_ms.into()));
                if let Some(fresh) = welcome.fresh
                    && self.on_fresh_statement(peer, provider, (nonce, signed_from), fresh)
                {
                    self.on_sounding_answered(provider, asked_at);
                }
                return true;
            }
            Input::Received {
                message: Message::Monitor(MonitorMessage::Version(text)), ..
            } => {
                observer.on_version(provider, &text);
            }
            Input::Received { message: Message::WrongVersion { speaks }, .. } => {
                observer.on_version(provider, &format!("protocol {speaks}"));
            }
            Input::Closed { reason, .. }
                if reason == CloseReason::Local
                    || reason == CloseReason::Reset && query.asked_at.is_none() =>
            {
                observer.on_doubtful_failure(now, provider)
            }
            _ => {}
        }
        false
    }

    /// Takes the one message that a monitor's caller may send.
    pub(crate) fn on_monitor_called(&mut self, id: PeerId, message: Message) {
        let (Some(monitor), peer, now) = (&self.monitor, &self.peers[&id], self.out.now) else {
            return;
        };
        self.door.on_hello(id, peer.origin, peer.is_quic());
        match message {
            _ if peer.is_greeted() => {}
            Message::Monitor(MonitorMessage::GetReport { nonce, locator })
                if locator.len() <= MAX_LOCATOR
                    && self.effort.take(now, peer, SIGNATURE_EFFORT) =>
            {
                let Some(report) = self.outage_report(nonce) else { return };
                let proof = headers_after(self.tree.heaviest(), &locator).filter(|(_, headers)| {
                    self.effort.take(now, peer, REPORTED_HEADER_EFFORT * headers.len() as u32)
                });
                let (parent, headers) = proof.unwrap_or((report.heaviest, Vec::new()));
                let report = OutageReport { parent, headers, ..report };
                let signed = report.sign(&self.rules, &monitor.key);
                self.out.send(id, Message::Monitor(MonitorMessage::Report(Box::new(signed))));
                self.stats.monitor_reports += 1;
                // The caller hangs up, so that a report whose packet is lost is sent again.
                return self.peers.update(id, |peer| peer.phase = Phase::Visitor);
            }
            Message::Monitor(MonitorMessage::Returned(statement)) => {
                self.on_statements(id, vec![statement]);
            }
            _ => {}
        }
        self.close(id);
    }

    /// Takes such a message from a peer of the swarm.
    pub(crate) fn on_monitor_message(&mut self, id: PeerId, message: &MonitorMessage) {
        match message {
            MonitorMessage::Roots(roots) if roots.len() <= MAX_MONITORS * KEPT_MONITORS_ROOTS => {
                self.on_monitors_roots(id, roots)
            }
            MonitorMessage::GetVersion if self.signer.is_some() => {
                let version = MonitorMessage::Version(env!("CARGO_PKG_VERSION").into());
                self.send_reply(id, Message::Monitor(version));
            }
            _ => self.expel(id),
        }
    }
}
