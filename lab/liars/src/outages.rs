//! A monitor's lie.

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use kestrel_protocol::{Message, MonitorMessage, Outage, OutageReport, ProviderId, Rules};
use kestrel_scenario::Lie;

use crate::plot::Plot;

pub struct FalseReports {
    pub rules: Arc<Rules>,
    pub key: SigningKey,
}

impl FalseReports {
    pub fn rewrite(&self, plot: &Plot, message: &mut Message) {
        if let Message::Monitor(MonitorMessage::Report(signed)) = message {
            self.falsify(plot, &mut signed.report);
            **signed = signed.report.clone().sign(&self.rules, &self.key);
        }
    }

    /// Accuses the largest minority of the roster of every symptom, in a way that no statement refutes, and
    /// calls every tip stale.
    pub fn falsify(&self, plot: &Plot, report: &mut OutageReport) {
        if !plot.tells(Lie::FalseOutages) {
            return;
        }
        let size = self.rules.roster.len() as u64;
        let accused = (0..size).filter(|id| (id + plot.0.plot % size) % size < (size - 1) / 2);
        let outages = accused.map(|id| Outage {
            provider: id as ProviderId,
            seconds: [u32::MAX; 4],
            silent_from_ms: u64::MAX,
            block: None,
        });
        (report.outages, report.least_work) = (outages.collect(), u128::MAX);
    }
}
