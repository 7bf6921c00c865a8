//! Counters and timings, in the text format that Prometheus reads.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;

use kestrel_protocol::{CallCounts, Standing, State, Symptom};
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use crate::api::{Traffic, state_name};
use crate::{Report, View};

type Label<T = &'static str> = [(&'static str, T); 1];
type Register = Box<dyn Fn(&mut Registry, &View) + Send + Sync>;

/// What the driver measures as it goes. The rest is read from the machine at each scrape.
pub struct Metrics {
    pub bytes_received: Counter,
    pub bytes_sent: Counter,
    pub messages_received: Counter,
    pub messages_sent: Counter,
    pub callers: Counter,
    pub failed_dials: Counter,
    pub wakes: Counter,
    pub blames: Counter,
    pub ledger_mismatches: Counter,
    pub rollbacks: Family<Label, Counter>,
    /// By what began the wait.
    pub wait_until_ready: Family<Label, Histogram, fn() -> Histogram>,
    /// By kind of job.
    pub phase_seconds: Family<Label, Counter<f64, AtomicU64>>,
    /// Registers those of an embedding program, such as a provider.
    pub added: OnceLock<Register>,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            bytes_received: Counter::default(),
            bytes_sent: Counter::default(),
            messages_received: Counter::default(),
            messages_sent: Counter::default(),
            callers: Counter::default(),
            failed_dials: Counter::default(),
            wakes: Counter::default(),
            blames: Counter::default(),
            ledger_mismatches: Counter::default(),
            rollbacks: Family::default(),
            // From 25 ms to 7 minutes.
            wait_until_ready: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(0.025, 2.0, 15))
            }),
            phase_seconds: Family::default(),
            added: OnceLock::new(),
        }
    }
}

impl Metrics {
    /// The registry lives only for the scrape, so a node that nobody watches pays nothing for it.
    pub fn render(
        &self,
        view: &View,
        report: &Report,
        traffic: Traffic,
        has_update: bool,
    ) -> String {
        let mut registry = Registry::with_prefix("kestrel");
        self.register(&mut registry);
        register_progress(&mut registry, view, report);
        register_providers(&mut registry, view, report);
        register_calls(&mut registry, &report.calls);
        register_traffic(&mut registry, traffic);
        register_observations(&mut registry, report);
        register_release(&mut registry, has_update);
        if let Some(register) = self.added.get() {
            register(&mut registry, view);
        }
        let mut page = String::new();
        text::encode(&mut page, &registry).expect("a string takes any text");
        page
    }

    fn register(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            ("received_bytes", "Bytes of frames from other nodes", &self.bytes_received),
            ("sent_bytes", "Bytes of frames to other nodes", &self.bytes_sent),
            ("received_messages", "Messages from other nodes", &self.messages_received),
            ("sent_messages", "Messages to other nodes", &self.messages_sent),
            ("callers", "Connections accepted", &self.callers),
            ("failed_dials", "Dials that reached nobody", &self.failed_dials),
            ("wakes", "Returns from sleep or a pause", &self.wakes),
            ("blames", "Times that a provider was caught in a lie", &self.blames),
            (
                "ledger_mismatches",
                "Times that no provider agreed with the ledger hash",
                &self.ledger_mismatches,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register("rollbacks", "Times that the ledger went back", self.rollbacks.clone());
        let help = "From a start, a wake, a lapse or word of a block until the node is synced at its target";
        registry.register("wait_until_ready_seconds", help, self.wait_until_ready.clone());
        registry.register(
            "phase_seconds",
            "Time spent in each kind of work",
            self.phase_seconds.clone(),
        );
    }
}

fn register_release(registry: &mut Registry, has_update: bool) {
    let version = Info::new([("version", env!("CARGO_PKG_VERSION"))]);
    registry.register("build", "The program's version", version);
    let help = "1 while the maintainer has announced a later release";
    registry.register("update_available", help, ConstGauge::new(i64::from(has_update)));
}

fn register_calls(registry: &mut Registry, calls: &CallCounts) {
    let made = Family::<Label, Counter>::default();
    for (reason, count) in calls.by_reason() {
        made.get_or_create(&[("reason", reason)]).inc_by(count);
    }
    registry.register("provider_calls", "Calls to providers", made);
    let help = "Time for which the budget of dials held back a question or a call";
    registry.register("gate_held_seconds", help, ConstCounter::new(calls.held.as_secs_f64()));
}

fn register_traffic(registry: &mut Registry, traffic: Traffic) {
    for (name, bytes) in
        [("today_received_bytes", traffic.received_bytes), ("today_sent_bytes", traffic.sent_bytes)]
    {
        let help = "Bytes of packets since midnight, headers included";
        registry.register(name, help, ConstGauge::new(bytes as f64));
    }
}

fn register_progress(registry: &mut Registry, view: &View, Report { stats, .. }: &Report) {
    let states = Family::<Label, Gauge>::default();
    for state in [State::Synced, State::Unsynced, State::Conflict] {
        states.get_or_create(&[("state", state_name(state))]).set((view.state() == state).into());
    }
    registry.register("state", "1 for the state that the node is in", states);

    let height = view.block().height;
    for (name, help, value) in [
        ("height", "The block shown, or the last one verified", f64::from(height)),
        (
            "lag_blocks",
            "From that block to the best header",
            view.target.height.saturating_sub(height).into(),
        ),
        ("upload_cap_bytes_per_second", "As given, or as measured", stats.upload_rate as f64),
        ("outbound_peers", "Peers that this node dialled", stats.outbound_peers as f64),
        ("inbound_peers", "Peers that this node admitted", stats.inbound_peers as f64),
        (
            "most_copies",
            "The most copies of one new block sent",
            stats.most_copies_percent as f64 / 100.0,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in [
        ("applied_blocks", "Blocks applied to the ledger", stats.blocks_applied),
        ("run_blocks", "Blocks that came in runs", stats.blocks_from_runs),
        ("disputed_bundles", "Bundles fetched in disputes over run proofs", stats.disputed_bundles),
        (
            "shed_callers",
            "Callers closed before their handshake, for lack of uplink",
            stats.callers_shed,
        ),
        (
            "answered_questions",
            "Datagrams answered with a statement or a report",
            stats.questions_answered,
        ),
        ("sent_cookies", "Datagrams answered with a cookie alone", stats.cookies_sent),
        ("shed_questions", "Datagrams left unanswered, for lack of room", stats.questions_shed),
        ("monitor_reports", "Reports taken from monitors, or signed as one", stats.monitor_reports),
        ("expelled_peers", "Peers dropped for misbehaving", stats.peers_expelled),
        ("fresh_sent_bytes", "Bytes of new blocks sent", stats.fresh_bytes_sent),
        ("history_sent_bytes", "Bytes of older blocks sent", stats.history_bytes_sent),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
}

fn register_providers(registry: &mut Registry, view: &View, report: &Report) {
    let [current, blamed, lag] = [(); 3].map(|()| Family::<Label<String>, Gauge>::default());
    for (provider, listed) in report.providers.iter().zip(&report.roster.providers) {
        let label = [("provider", listed.name.clone())];
        current.get_or_create(&label).set((provider.standing == Standing::Current).into());
        blamed.get_or_create(&label).set((provider.standing == Standing::Blamed).into());
        if let Some(shared) = provider.fork_height {
            lag.get_or_create(&label).set(view.target.height.saturating_sub(shared).into());
        }
    }
    registry.register("provider_current", "1 if the provider's word counts", current);
    registry.register("provider_blamed", "1 while the provider is blamed", blamed);
    registry.register(
        "provider_lag_blocks",
        "Blocks of the best chain that the provider lacks",
        lag,
    );
}

fn register_observations(registry: &mut Registry, report: &Report) {
    let Some(observed) = &report.observations else { return };
    type Gauges = Family<Vec<(&'static str, String)>, Gauge<f64, AtomicU64>>;
    let [outage, index, version, delay, uptime] = [(); 5].map(|()| Gauges::default());
    for (id, (seen, listed)) in (0..).zip(observed.providers.iter().zip(&report.roster.providers)) {
        let set = |gauges: &Gauges, label, value: Option<f64>| {
            let labels = [Some(("provider", listed.name.clone())), label].into_iter().flatten();
            value.map(|value| gauges.get_or_create(&labels.collect()).set(value))
        };
        for symptom in Symptom::ALL {
            let lasted = seen.outage.and_then(|it| it.lasted(symptom)).unwrap_or_default();
            let name = format!("{symptom:?}").to_lowercase();
            set(&outage, Some(("symptom", name)), Some(lasted.as_secs_f64()));
        }
        if let Some(text) = &seen.version {
            set(&version, Some(("version", as_label(text))), Some(1.0));
        }
        for (name, those) in
            [("unproved", observed.indexes.unproved), ("lacking", observed.indexes.lacking)]
        {
            set(&index, Some(("fault", name.into())), Some(those.contains(id).into()));
        }
        set(&delay, None, seen.delay.map(|delay| delay.as_secs_f64()));
        set(&uptime, None, seen.uptime());
    }
    let online = ConstGauge::new(i64::from(observed.is_online));
    registry.register("monitor_online", "1 while most of the roster answer", online);
    let indexed = ConstGauge::new(observed.root.map_or(0, |root| i64::from(root.block.height)));
    registry.register(
        "monitor_index_height",
        "The last block of its index, or 0 until that is whole",
        indexed,
    );
    registry.register("provider_outage_seconds", "How long each symptom has lasted", outage);
    registry.register("provider_index_fault", "1 while its index has that fault", index);
    registry.register("provider_version", "1 for the release that it says it runs", version);
    registry.register("provider_delay_seconds", "How long its last answer took", delay);
    registry.register("provider_uptime_ratio", "The share of this run with no outage", uptime);
}

/// The encoder writes a label's value as it is, so a provider's quote or line break could add a metric.
fn as_label(text: &str) -> String {
    text.replace(|c: char| c.is_control() || c == '"' || c == '\\', "?")
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_providers_text_cannot_leave_its_label() {
        assert_eq!(super::as_label("1\"} 1\nup{a=\"\\"), "1?} 1?up{a=??");
    }
}
