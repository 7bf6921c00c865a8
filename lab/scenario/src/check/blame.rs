//! Nobody is called a liar for being slow, stale, silent or on a fork.

use std::collections::BTreeMap;

use super::roster::is_provable;
use crate::{Action, Host, HostEvent, Lie, Millis, Timeline};

/// The liar and its accuser may be on machines whose clocks differ.
const SKEW_MS: Millis = 1_000;

/// When each provider first sends something that is proof against it.
pub(super) struct FirstLies(BTreeMap<u32, Millis>);

impl FirstLies {
    pub fn new(timeline: &Timeline) -> Self {
        let mut first = BTreeMap::new();
        for step in &timeline.steps {
            // A flood holds junk slices.
            if let Action::Host(Host::Provider(provider), HostEvent::Lie(lying)) = &step.action
                && lying.lies.iter().any(|lie| is_provable(lie) || *lie == Lie::Flood)
            {
                first.entry(*provider).or_insert(step.at);
            }
        }
        Self(first)
    }

    pub fn check_blame(&self, provider: u32, evidence: &str, at: Millis) -> Result<(), String> {
        match self.0.get(&provider) {
            Some(&lied) if lied <= at + SKEW_MS => Ok(()),
            _ => Err(format!("blamed provider {provider}, which had told no such lie: {evidence}")),
        }
    }
}
