//! The first sending of a poll, whose answers alone can count for a block against the providers that miss it.
//!
//! It asks every provider at one instant, so all of its questions meet the same splits. Whoever answers was in
//! reach when the silent ones were not. No other statement shows that, however recent it is, so a heartbeat or the
//! answer to a repeat can bring only a no or a certificate.

use std::ops::Range;
use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_poll::ProviderSet;

use super::verdict::Answer;
use crate::ProviderId;
use crate::limits::{ROUND_DEADLINE, SAME_INSTANT};
use crate::sync::tree::Tree;

#[derive(Default)]
pub(super) struct RollCall {
    /// When its questions left.
    left_at: Option<Duration>,
    /// They may yet answer.
    open: ProviderSet,
    /// They are shown to have been in reach then.
    prompt: ProviderSet,
    answers: Vec<(ProviderId, BlockId)>,
}

impl RollCall {
    pub fn of(providers: ProviderSet) -> Self {
        Self { open: providers, ..Self::default() }
    }

    pub fn answered(&self) -> ProviderSet {
        self.answers.iter().map(|(provider, _)| *provider).collect()
    }

    pub fn on_dial(&mut self, now: Duration) {
        self.left_at.get_or_insert(now);
    }

    fn includes(&self, dialled_at: Duration) -> bool {
        self.left_at.is_some_and(|at| (at..at + SAME_INSTANT).contains(&dialled_at))
    }

    pub fn on_prompt_connection(&mut self, provider: ProviderId, dialled_at: Duration) {
        if self.includes(dialled_at) {
            self.prompt.insert(provider);
        }
    }

    /// This provider has been in reach throughout this span.
    pub fn on_unbroken(&mut self, provider: ProviderId, span: Range<Duration>) {
        if self.left_at.is_some_and(|at| span.contains(&at)) {
            self.prompt.insert(provider);
        }
    }

    pub fn left_at(&self) -> Option<Duration> {
        self.left_at
    }

    pub fn on_answer(&mut self, provider: ProviderId, dialled_at: Duration, block: BlockId) {
        if self.includes(dialled_at) && !self.answered().contains(provider) {
            self.open.remove(provider);
            self.answers.push((provider, block));
        }
    }

    pub fn on_visit_failed(&mut self, provider: ProviderId) {
        self.open.remove(provider);
    }

    /// Until when one of these providers may still answer.
    pub fn awaits(&self, now: Duration, providers: ProviderSet) -> Option<Duration> {
        let until = self.left_at.unwrap_or(now) + ROUND_DEADLINE;
        (now < until && providers.without(self.open) != providers).then_some(until)
    }

    /// The answers whose headers are known. A dial that meets a split is tried again, so one that connected late
    /// shows nothing of the others.
    pub fn answers(&self, tree: &Tree) -> impl Iterator<Item = Answer> {
        self.answers.iter().filter_map(|&(provider, block)| {
            let is_late = !self.prompt.contains(provider);
            Some(Answer { provider, tip: tree.find(block)?.clone(), is_late })
        })
    }
}
