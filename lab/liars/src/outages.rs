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
    /// Accuses the largest minority of the roster of every symptom, in a way that no statement refutes, and
    /// calls every tip stale.
    pub fn rewrite(&self, plot: &Plot, message: &mut Message) {
        let Message::Monitor(MonitorMessage::Report(signed)) = message else { return };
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
        let report = OutageReport {
            outages: outages.collect(),
            least_work: u128::MAX,
            ..signed.report.clone()
        };
        **signed = report.sign(&self.rules, &self.key);
    }
}
