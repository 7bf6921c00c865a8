//! One round: the node asks the providers that are missing, and then decides without the rest.
//!
//! A round ends when all have answered, when most of the roster agree and the others' visits have
//! failed, and otherwise at its deadline. Each provider answers once, so nothing that it sends later can hold
//! the round open. The deadline counts only if some provider was heard after the others were
//! asked, because otherwise the silence may be the node's own. It doubles if most of the roster
//! show signs that the minority which answered is stale. A provider that missed an earlier deadline,
//! and now refuses the call outright, is not waited for.

use std::time::Duration;

use super::provider_set::ProviderSet;
use crate::ProviderId;
use crate::limits::{ANSWER_TAKES, LATE_AFTER, ROUND_DEADLINE};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// Relays may yet bring the answers, which costs the providers nothing.
    Listening,
    /// The missing providers were sent a nonce at this time.
    Asked(Duration),
    /// A provider has been heard since, so the node is not cut off.
    Closing,
    /// Those whose visits still hang were asked once more, because a dial that went into a brief
    /// outage is lost.
    LastCall,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Round {
    opened: Duration,
    stage: Stage,
    /// The providers that have yet to answer.
    missing: ProviderSet,
    /// The providers whose visit ended with no answer.
    failed: ProviderSet,
    /// When nonces last went to every missing provider, and whose visits have been refused since.
    called_at: Option<Duration>,
    refused: ProviderSet,
}

/// What the providers have said so far.
#[derive(Clone, Copy)]
pub(super) struct Tally {
    pub answered: ProviderSet,
    /// The providers that missed an earlier deadline.
    pub absent: ProviderSet,
    /// Relays keep no connection to these.
    pub blamed: ProviderSet,
    pub most_agree: bool,
    /// Most providers have answered, or have an anchor by which a relayed statement can answer.
    pub relays_suffice: bool,
    /// Those that answered are a minority, and would not be with those that have signed higher blocks.
    pub looks_stale: bool,
    /// When the newest statement of any provider was signed.
    pub last_signed: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    /// The round goes on. The node sends `ask` a nonce, and looks again by `until`.
    Continue { round: Round, ask: ProviderSet, until: Duration },
    /// The round is over, and these providers missed its deadline.
    End { absent: ProviderSet },
}

impl Round {
    /// A round that gives relays the first chance.
    pub fn listening(now: Duration, missing: ProviderSet) -> Self {
        let (failed, called_at, refused) = Default::default();
        Self { opened: now, stage: Stage::Listening, missing, failed, called_at, refused }
    }

    /// A round whose nonces have just been sent.
    pub fn asked(now: Duration, missing: ProviderSet) -> Self {
        Self { stage: Stage::Asked(now), ..Self::listening(now, missing) }
    }

    /// When the nonces were sent, if no provider has been heard since.
    pub fn unanswered_since(&self) -> Option<Duration> {
        if let Stage::Asked(at) = self.stage { Some(at) } else { None }
    }

    /// Whether the node has shown that it is not cut off, so that the deadline counts.
    pub fn is_closing(&self) -> bool {
        matches!(self.stage, Stage::Closing | Stage::LastCall)
    }

    pub fn is_listening(&self) -> bool {
        self.stage == Stage::Listening
    }

    /// Whether every missing provider is sent a nonce at this instant.
    pub fn is_calling(&self, now: Duration) -> bool {
        self.called_at == Some(now)
    }

    /// Whether a provider that came into reach now would still be asked, and could answer in time.
    pub fn is_young(&self, now: Duration) -> bool {
        now <= self.opened + ROUND_DEADLINE / 2
    }

    /// A visit that began at `began` has ended with no answer.
    pub fn on_visit_failed(&mut self, now: Duration, provider: ProviderId, began: Duration) {
        // An older visit was lost in the very sleep or outage that the round is about.
        if began >= self.opened {
            self.failed.insert(provider);
        }
        if self.called_at.is_some_and(|at| began >= at) && now < began + LATE_AFTER {
            self.refused.insert(provider);
        }
    }

    fn call(&mut self, now: Duration) -> ProviderSet {
        (self.called_at, self.refused) = (Some(now), ProviderSet::default());
        self.missing
    }

    fn stage_ends(&self, tally: Tally) -> Duration {
        match self.stage {
            Stage::Listening => self.opened + LATE_AFTER,
            Stage::Asked(_) => Duration::MAX,
            // This is late enough for an outage to have ended, and early enough for an answer to count.
            Stage::Closing => self.opened + ROUND_DEADLINE - ANSWER_TAKES,
            Stage::LastCall if tally.looks_stale => self.opened + 2 * ROUND_DEADLINE,
            Stage::LastCall => self.opened + ROUND_DEADLINE,
        }
    }

    pub fn decide(mut self, now: Duration, tally: Tally) -> Decision {
        self.missing = self.missing.without(tally.answered);
        let (mut ask, is_due) = (ProviderSet::default(), now >= self.stage_ends(tally));
        let present = self.missing.without(tally.absent);
        match self.stage {
            Stage::Listening if is_due || !tally.relays_suffice => {
                (self.stage, ask) = (Stage::Asked(now), self.call(now));
            }
            // Relays are unlikely to bring these answers, and a call costs the sound providers nothing.
            Stage::Listening
                if self.called_at.is_none() && present.without(tally.blamed).is_empty() =>
            {
                ask = self.call(now);
            }
            Stage::Asked(at) if tally.last_signed >= Some(at) => {
                self.stage = Stage::Closing;
                // The node was probably cut off when it asked, so the round begins only now.
                if now > at + ROUND_DEADLINE / 2 {
                    (self.opened, self.failed, ask) = (now, ProviderSet::default(), self.call(now));
                }
            }
            Stage::Closing if is_due => {
                (self.stage, ask) = (Stage::LastCall, self.missing.without(self.failed));
            }
            _ => {}
        }

        let stage_ends = self.stage_ends(tally);
        if self.missing.is_empty()
            || tally.most_agree && self.missing.without(self.failed).is_empty()
        {
            Decision::End { absent: ProviderSet::default() }
        } else if self.stage == Stage::LastCall && now >= stage_ends
            || present.is_empty() && self.missing.without(self.refused).is_empty()
        {
            Decision::End { absent: self.missing }
        } else {
            Decision::Continue { round: self, ask, until: stage_ends }
        }
    }
}
