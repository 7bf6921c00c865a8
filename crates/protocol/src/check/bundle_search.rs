//! Whom a node has asked for the bundle of a disputed block.
//!
//! A bundle proves itself against the header, so it does not matter who sends it. The objector is asked
//! first, and may have pruned the block. The others are added one at a time, and none is given up.

use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_poll::ProviderSet;

use crate::ProviderId;
use crate::timing::Alarm;

pub(super) struct BundleSearch {
    pub block: BlockId,
    asked: ProviderSet,
    /// Those of them whose answer has come.
    answered: ProviderSet,
    /// Those of them whose answer was not the block's bundle.
    refuted: ProviderSet,
    last_asked_at: Option<Duration>,
}

impl BundleSearch {
    pub fn new(block: BlockId, objector: ProviderId) -> Self {
        let (answered, refuted, last_asked_at) = Default::default();
        Self { block, asked: ProviderSet::from_iter([objector]), answered, refuted, last_asked_at }
    }

    pub fn owing(&self) -> ProviderSet {
        self.asked.without(self.answered)
    }

    pub fn on_answer(&mut self, supplier: ProviderId) {
        self.asked.insert(supplier);
        self.answered.insert(supplier);
    }

    pub fn on_bad_bundle(&mut self, supplier: ProviderId) {
        self.refuted.insert(supplier);
    }

    pub fn is_checking(&self) -> bool {
        !self.answered.without(self.refuted).is_empty()
    }

    /// Asks one more provider every `pace`, from the first of `choices` that has one left.
    pub fn widen(
        &mut self,
        now: Duration,
        alarm: &mut Alarm,
        pace: Duration,
        choices: [ProviderSet; 2],
    ) {
        let left = choices
            .into_iter()
            .map(|choice| choice.without(self.asked))
            .find(|left| !left.is_empty());
        if let Some(left) = left
            && alarm.reached(now, *self.last_asked_at.get_or_insert(now) + pace)
        {
            // The clock's last digits spread a fleet over the providers.
            let next = left.iter().nth(now.subsec_micros() as usize % left.len());
            self.asked = self.asked.with(ProviderSet::from_iter(next));
            self.last_asked_at = Some(now);
            alarm.set(now + pace);
        }
    }
}
