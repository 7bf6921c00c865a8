//! One dispute: whether a provider or a run proof is wrong about the ledger.
//!
//! Each ledger hash commits to the one before. So a few rounds of the provider's past hashes lead to a
//! block whose parent the two sides agree on, and whose own hash they do not. That block's plain bundle
//! decides between them.

use std::time::Duration;

use kestrel_chain::BlockId;

use super::provider_set::ProviderSet;
use super::round::{Decision, Round, Tally};
use crate::timing::Alarm;
use crate::{Heights, PastBlock, PastHashes, ProviderId};

/// What the provider must supply next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Question {
    PastHashes(Heights),
    Bundle(BlockId),
}

enum Stage {
    Asking(Question),
    /// The node is reading its own hashes at the same heights, to compare them with these.
    Comparing(PastHashes),
    /// The node is comparing this block's bundle with what it replayed.
    Rechecking(BlockId),
}

/// How a dispute ends without showing a proof to be false.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Outcome {
    /// The provider named no block that came by a proof, or did not answer in time.
    Dropped,
    /// The bundle of the block that it named refutes it.
    Convicted,
}

pub(super) enum Wait {
    /// `needs_sign_of_life` asks for a new statement of another provider. Without one, the silence
    /// may be the node's own, and the deadline does not count.
    Open {
        needs_sign_of_life: bool,
    },
    Forfeited,
}

pub(super) struct Dispute {
    /// The highest proven block when it opened.
    pub through: u32,
    /// Whether the node confirms nothing until it ends.
    pub holds_ledger: bool,
    stage: Stage,
    round: Round,
}

impl Dispute {
    pub fn open(now: Duration, provider: ProviderId, heights: Heights, holds_ledger: bool) -> Self {
        let round = Round::listening(now, ProviderSet::from_iter([provider]));
        let stage = Stage::Asking(Question::PastHashes(heights));
        Self { through: heights.to, holds_ledger, stage, round }
    }

    pub fn question(&self) -> Option<Question> {
        if let Stage::Asking(question) = self.stage { Some(question) } else { None }
    }

    /// Takes the answer to [`Question::PastHashes`]. Returns the heights at which the node must read its own.
    pub fn on_past_hashes(&mut self, past: Option<PastHashes>) -> Result<Heights, Outcome> {
        let Some(Question::PastHashes(asked)) = self.question() else {
            return Err(Outcome::Dropped);
        };
        // Heights outside those asked for would keep the search from narrowing.
        let past = past.filter(|past| past.heights().within(asked) == past.heights());
        let past = past.ok_or(Outcome::Dropped)?;
        let heights = past.heights();
        self.stage = Stage::Comparing(past);
        Ok(heights)
    }

    pub fn is_comparing(&self, heights: Heights) -> bool {
        matches!(&self.stage, Stage::Comparing(theirs) if theirs.heights() == heights)
    }

    /// Takes the node's own blocks at the heights of the provider's hashes, and narrows the search.
    pub fn compare(&mut self, own: &[PastBlock]) -> Option<Outcome> {
        let Stage::Comparing(theirs) = &self.stage else { return None };
        // Hashes of another branch differ with no lie, so no bundle may convict their signer.
        if own.last().is_none_or(|last| last.block != theirs.to) {
            return Some(Outcome::Dropped);
        }
        let first = own.iter().zip(&theirs.hashes).position(|(own, theirs)| own.ledger != *theirs);
        // A provider that differs at its lowest hash cannot say where that began.
        let Some(&[agreed, differs]) = first.and_then(|at| own.get(at.checked_sub(1)?..=at)) else {
            return Some(Outcome::Dropped);
        };
        let (from, to) = (agreed.block.height, differs.block.height);
        self.stage = Stage::Asking(match to - from {
            1 if differs.is_proven => Question::Bundle(differs.block),
            1 => return Some(Outcome::Dropped),
            _ => Question::PastHashes(Heights { from, to }),
        });
        None
    }

    /// The answer to [`Question::Bundle`] has come, and is being checked.
    pub fn on_bundle(&mut self) {
        if let Some(Question::Bundle(block)) = self.question() {
            self.stage = Stage::Rechecking(block);
        }
    }

    pub fn is_rechecking(&self, block: BlockId) -> bool {
        matches!(self.stage, Stage::Rechecking(awaited) if awaited == block)
    }

    /// The whole dispute has a round's deadline, which no answer extends. `last_signed` is when the
    /// newest statement of any provider was signed.
    pub fn wait(
        &mut self,
        now: Duration,
        alarm: &mut Alarm,
        last_signed: Option<Duration>,
    ) -> Wait {
        if self.question().is_none() {
            return Wait::Open { needs_sign_of_life: false };
        }
        let tally = Tally {
            answered: ProviderSet::default(),
            most_agree: false,
            relays_suffice: true,
            looks_stale: false,
            last_signed,
        };
        match self.round.decide(now, tally) {
            Decision::Continue { round, ask, until } => {
                self.round = round;
                alarm.set(until);
                Wait::Open { needs_sign_of_life: !ask.is_empty() && !round.is_closing() }
            }
            Decision::End { .. } => Wait::Forfeited,
        }
    }
}
