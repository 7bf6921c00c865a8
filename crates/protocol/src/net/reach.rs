//! How other nodes can reach this one, and so whether it relays.
//!
//! A node cannot see its router from inside. It is dialable once somebody has called it over TCP.
//! Otherwise it goes by the address at which the hosts that it dials say that they see it: a router
//! that shows the same UDP port to all of them can be punched. The reports are only claims, and
//! false ones can cost the node its part as a relay, but never a right answer.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use crate::limits::{
    AGREEING_REPORTS, CALL_BACK_TAKES, CALLS_TO_MAPPED_PORT, PROOF_OF_REACH_LASTS, RELAY_REPORTS,
};
use crate::{Origin, Profile, ProviderId, Reach, Role, SocketId, Transport};

/// Who has reported an address. All the relays at one address have one voice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reporter {
    Provider(ProviderId),
    Relay(Origin),
}

/// From which of its sockets the node was seen. Only ports of one socket can be compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Via {
    Link(Transport),
    Datagram(SocketId),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Report {
    pub by: Reporter,
    pub via: Via,
    pub seen: SocketAddr,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Change {
    /// The best way in which the node is reached, or whether it relays, has changed.
    Profile(Profile),
    /// The node has a new address, so the connections that it made before this time are dead.
    Moved { at: Duration },
    /// This many providers should be visited, so that they call the node back.
    WantsCalls(usize),
}

/// Where the rest of the network sees the node. Only a router that keeps one port has a port here.
#[derive(Clone, Copy)]
struct Outside {
    ip: IpAddr,
    port: Option<u16>,
}

impl Outside {
    fn differs_from(self, other: Self) -> bool {
        self.ip != other.ip || self.port.zip(other.port).is_some_and(|(one, other)| one != other)
    }
}

/// What the node knows of its way in over IPv4, or over IPv6.
#[derive(Default)]
struct Family {
    called_at: Option<Duration>,
    /// A reporter's first word stands, so that liars cannot make the verdict swing for ever.
    reports: Vec<Report>,
    /// The verdicts, which outlast the reports until new ones are enough to replace them.
    router: Reach,
    outside: Option<Outside>,
}

/// The value that more than half have, if enough do.
fn majority<T: Copy + PartialEq>(values: impl Iterator<Item = T> + Clone) -> Option<T> {
    let needed = AGREEING_REPORTS.max(values.clone().count() / 2 + 1);
    values.clone().find(|value| values.clone().filter(|other| other == value).count() >= needed)
}

impl Family {
    fn add(&mut self, report: Report) {
        let is_relay = |report: &Report| matches!(report.by, Reporter::Relay(_));
        let is_datagram = |report: &Report| matches!(report.via, Via::Datagram(_));
        if is_datagram(&report) {
            self.reports.retain(|it| !is_datagram(it) || it.via == report.via);
        }
        let alike = || self.reports.iter().filter(|it| it.via == report.via);
        if alike().any(|it| it.by == report.by)
            || is_relay(&report) && alike().filter(|it| is_relay(it)).count() == RELAY_REPORTS
        {
            return;
        }
        self.reports.push(report);
        let quic = self.reports.iter().filter(|it| it.via == Via::Link(Transport::Quic));
        let kept = majority(quic.clone().map(|it| it.seen));
        // A router treats all of a computer's sockets alike, so the one with the most reports decides.
        let datagrams = self.reports.iter().filter(|it| is_datagram(it));
        let udp = match datagrams.clone().count() > quic.clone().count() {
            true => Vec::from_iter(datagrams.map(|it| it.seen)),
            false => Vec::from_iter(quic.map(|it| it.seen)),
        };
        self.router = match (majority(udp.iter()), udp.len()) {
            (Some(_), _) => Reach::Punched,
            (None, AGREEING_REPORTS..) => Reach::RandomPorts,
            (None, 0) if self.reports.len() >= AGREEING_REPORTS => Reach::TcpOnly,
            (None, _) => self.router,
        };
        if let Some(ip) = majority(self.reports.iter().map(|it| it.seen.ip())) {
            self.outside = Some(Outside { ip, port: kept.map(|address| address.port()) });
        }
    }
}

pub(crate) struct Reachability {
    /// The port that the node listens on. A node without one has been told to serve nobody.
    port: Option<u16>,
    /// The outside port that the router forwards to it.
    mapped: Option<u16>,
    families: [Family; 2],
    /// When the node will have gone too long without a caller.
    lapses: Duration,
    /// The end of a short sleep, until the node finds that it has moved.
    woke_at: Option<Duration>,
    announced: Profile,
    changes: VecDeque<Change>,
}

fn family(ip: IpAddr) -> usize {
    usize::from(ip.to_canonical().is_ipv6())
}

impl Reachability {
    pub fn new(role: &Role, now: Duration) -> Self {
        Self {
            port: if let Role::Listener { port } = role { Some(*port) } else { None },
            mapped: None,
            families: Default::default(),
            lapses: now + PROOF_OF_REACH_LASTS,
            woke_at: None,
            announced: Profile::default(),
            changes: VecDeque::new(),
        }
    }

    pub fn listens(&self) -> bool {
        self.port.is_some()
    }

    /// The port at which strangers would call the node.
    pub fn outside_port(&self) -> Option<u16> {
        self.port.map(|port| self.mapped.unwrap_or(port))
    }

    /// Where the node has been called over the IP version that `caller` does not use. One report will do,
    /// since a false one costs only a failed dial.
    pub fn other_address(&self, caller: IpAddr) -> Option<SocketAddr> {
        let other = Some(&self.families[1 - family(caller)]).filter(|it| it.called_at.is_some())?;
        let reported = other.reports.first().map(|report| report.seen.ip());
        Some(SocketAddr::new(other.outside.map(|at| at.ip).or(reported)?, self.outside_port()?))
    }

    fn reach_of(&self, family: &Family) -> Reach {
        match (family.called_at, self.mapped) {
            (Some(_), Some(_)) => Reach::Mapped,
            (Some(_), None) => Reach::Direct,
            (None, _) => family.router,
        }
    }

    /// Goes by the better of IPv4 and IPv6.
    pub fn profile(&self) -> Profile {
        self.profile_with(self.best())
    }

    /// What holds on a connection to this address. Without one, it is taken to be IPv4.
    pub fn profile_towards(&self, address: Option<SocketAddr>) -> Profile {
        self.profile_with(self.reach_of(&self.families[address.map_or(0, |it| family(it.ip()))]))
    }

    fn best(&self) -> Reach {
        self.reach_of(&self.families[0]).max(self.reach_of(&self.families[1]))
    }

    fn profile_with(&self, reach: Reach) -> Profile {
        let relays = self.listens() && self.best() >= Reach::Punched;
        Profile { relays, reach, port: self.outside_port().filter(|_| reach.is_dialable()) }
    }

    /// Whether a peer that is reached in this way gets a new block after the others. It has relays
    /// behind routers to turn to, and the leaves of a dialable relay have none.
    pub fn serves_last(&self, peer: Reach) -> bool {
        peer == Reach::Punched && self.best().is_dialable()
    }

    pub fn poll(&mut self) -> Option<Change> {
        let profile = self.profile();
        if std::mem::replace(&mut self.announced, profile) != profile {
            return Some(Change::Profile(profile));
        }
        self.changes.pop_front()
    }

    pub fn deadline(&self) -> Duration {
        if self.listens() { self.lapses } else { Duration::MAX }
    }

    /// A node whose callers have stayed needs no new one.
    pub fn tick(&mut self, now: Duration, has_callers: bool) {
        if now < self.deadline() {
            return;
        }
        self.lapses = now + PROOF_OF_REACH_LASTS;
        if !(has_callers && self.profile().reach.is_dialable()) {
            self.forget_calls();
            // A mapped port is likely to work, and only a provider that has called names the node.
            let calls = if self.mapped.is_some() { CALLS_TO_MAPPED_PORT } else { 1 };
            self.changes.push_back(Change::WantsCalls(calls));
        }
    }

    fn forget_calls(&mut self) {
        self.families.iter_mut().for_each(|family| family.called_at = None);
    }

    /// A node of this network has called over TCP, which proves that others can.
    pub fn on_called(&mut self, now: Duration, from: IpAddr) {
        if self.listens() {
            self.families[family(from)].called_at = Some(now);
            self.lapses = now + PROOF_OF_REACH_LASTS;
        }
    }

    pub fn on_mapped(&mut self, now: Duration, port: Option<u16>) {
        let old_port = self.outside_port();
        if std::mem::replace(&mut self.mapped, port) == port {
            return;
        }
        if port.is_none() || self.outside_port() != old_port {
            self.forget_calls();
        }
        // The calls that the node asked for as it started may yet come.
        if !self.best().is_dialable() {
            self.lapses = now + CALL_BACK_TAKES;
        }
    }

    pub fn on_report(&mut self, report: Report) {
        let family = &mut self.families[family(report.seen.ip())];
        let before = family.outside;
        family.add(report);
        let has_moved = before.zip(family.outside).is_some_and(|(old, new)| old.differs_from(new));
        // Only a wake lets reports end connections, and only once, so liars gain little by it.
        if let Some(at) = self.woke_at.take_if(|_| has_moved) {
            family.called_at.take_if(|called_at| *called_at < at);
            self.changes.push_back(Change::Moved { at });
        }
    }

    /// After a short sleep the node carries on as it was, unless new reports show that it has moved.
    pub fn on_short_sleep(&mut self, now: Duration) {
        self.woke_at = Some(now);
        self.families.iter_mut().for_each(|family| family.reports.clear());
    }

    /// The node may be on any line by now.
    pub fn start_over(&mut self, now: Duration) {
        (self.families, self.woke_at) = Default::default();
        self.lapses = now + PROOF_OF_REACH_LASTS;
    }
}
