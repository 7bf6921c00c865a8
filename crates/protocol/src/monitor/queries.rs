//! The short connections to and from monitors. Each carries one question, and none becomes a peer.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;

use super::{MonitorId, MonitorMessage};
use crate::limits::{QUERY_SKIPS, QUERY_TIMEOUT};
use crate::net::sendings::Purpose;
use crate::{Input, Machine, Message, Nonce, OutageReport, Output, PeerId, ProviderSet, Target};

#[derive(Clone, Copy)]
pub(super) struct Query {
    target: Target,
    pub nonce: Nonce,
    dialled_at: Duration,
    /// When the connection was made, and the nonce went.
    pub asked_at: Option<Duration>,
    /// How many unknown messages have come.
    skipped: u8,
}

/// Ids grow with time, so the first is the oldest.
#[derive(Default)]
pub(crate) struct Queries(BTreeMap<PeerId, Query>);

impl Queries {
    pub fn deadline(&self) -> Duration {
        self.0.values().next().map_or(Duration::MAX, |oldest| oldest.dialled_at + QUERY_TIMEOUT)
    }

    /// The connection that the input is about, if it is one of these.
    pub fn concerned_by(&self, input: &Input) -> Option<PeerId> {
        match input {
            Input::Connected { peer }
            | Input::Closed { peer, .. }
            | Input::Received { peer, .. } => self.0.contains_key(peer).then_some(*peer),
            _ => None,
        }
    }
}

impl Machine {
    /// Takes the checked answer to a question of `asked_at`.
    pub(crate) fn on_monitors_report(
        &mut self,
        monitor: MonitorId,
        asked_at: Duration,
        report: OutageReport,
    ) {
        self.inquiry.on_report(monitor, asked_at, &report, self.target.height());
        self.monitors_roots.on_report(self.out.now, monitor, report.root, &self.target);
        self.check.on_report(self.out.now, monitor, asked_at, report);
        self.alarms.review.ring();
    }

    pub(crate) fn query(&mut self, target: Target) {
        let (peer, now) = (self.peers.next_dial(), self.out.now);
        let query = Query {
            target,
            nonce: self.out.rng.random(),
            dialled_at: now,
            asked_at: None,
            skipped: 0,
        };
        self.queries.0.insert(peer, query);
        // No gate keeps these dials, and one by QUIC that gets no reply is the dearest of all.
        let tcp_only = matches!(target, Target::Monitor(_)) && self.turns().are_taken();
        self.out.queue.push_back(Output::Dial { peer, target, tcp_only });
    }

    /// A lite node asks them for their reports, and a provider tells them that it is back.
    pub(crate) fn call_monitors(&mut self) {
        let monitors = ProviderSet::all(self.rules.monitors.len());
        // Headers don't fit in a datagram.
        if self.sendings.do_work() && !self.check.wants_monitors_headers() && !monitors.is_empty() {
            let (nobody, turns) = (ProviderSet::default(), self.turns());
            self.sendings.begin(&mut self.out, Purpose::Reports, monitors, nobody);
            if turns.are_taken() && self.out.now >= turns.free_until {
                self.sendings.spread(&mut self.out);
            }
            return;
        }
        monitors.iter().for_each(|id| self.query(Target::Monitor(id)));
    }

    pub(crate) fn end_oldest_query(&mut self) {
        let oldest = self.queries.0.pop_first();
        self.out.queue.extend(oldest.map(|(peer, _)| Output::Close { peer }));
    }

    /// An answer that waited out a sleep would pass for a new one.
    pub(crate) fn end_queries(&mut self) {
        let ended = std::mem::take(&mut self.queries.0);
        self.out.queue.extend(ended.into_keys().map(|peer| Output::Close { peer }));
    }

    pub(crate) fn on_query_input(&mut self, peer: PeerId, input: Input) {
        let Some(mut query) = self.queries.0.remove(&peer) else { return };
        if let Input::Connected { .. } = input {
            query.asked_at = Some(self.out.now);
        }
        let is_closed = matches!(input, Input::Closed { .. });
        let goes_on = match query.target {
            _ if matches!(input, Input::Received { message: Message::Unknown, .. }) => {
                query.skipped += 1;
                query.skipped <= QUERY_SKIPS
            }
            Target::Sounding { provider, .. } => self.on_sounding_input(provider, query, input),
            Target::Monitor(monitor) => self.on_monitors_input(monitor, query, input),
            _ => false,
        };
        if goes_on {
            self.queries.0.insert(peer, query);
        } else if !is_closed {
            self.out.queue.push_back(Output::Close { peer });
        }
    }

    /// Returns whether the connection is still needed.
    fn on_monitors_input(&mut self, monitor: MonitorId, query: Query, input: Input) -> bool {
        match input {
            Input::Connected { peer } => {
                let own =
                    self.signer.as_ref().and_then(|it| self.check.roster[it.id].latest.clone());
                let locator = self
                    .check
                    .wants_monitors_headers()
                    .then(|| self.tree.locator(self.tree.heaviest()));
                let question = MonitorMessage::GetReport {
                    nonce: query.nonce,
                    locator: locator.unwrap_or_default(),
                };
                let message = own.map_or(question, MonitorMessage::Returned);
                self.out.send(peer, Message::Monitor(message));
                return true;
            }
            Input::Received { message: Message::Monitor(MonitorMessage::Report(signed)), peer }
                if signed.answers(query.nonce, monitor, &self.rules) =>
            {
                self.stats.monitor_reports += 1;
                let report = signed.report;
                self.follow(|it, cx| it.on_report(cx, peer, &report));
                self.on_monitors_report(monitor, query.dialled_at, report);
            }
            _ => {}
        }
        false
    }
}
