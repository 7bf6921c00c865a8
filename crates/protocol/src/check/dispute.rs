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
    /// Bundles of these heights, once the node has read which of its blocks there came by proof.
    OwnBlocks(Heights),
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
    /// The provider's hashes are the node's, as far as it has replayed.
    Agreed { through: u32 },
    /// It has replayed none of the proven blocks.
    NoHashes,
    /// Its hashes differ, and do not reach back to a block that the two sides agree on.
    CannotTell,
    /// It did not answer in time.
    Forfeited,
    /// The provider named no block that came by a proof.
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
    /// The proven heights when it opened.
    pub heights: Heights,
    /// Whether the node confirms nothing until it ends.
    pub holds_ledger: bool,
    /// The height up to which the two sides must agree.
    asked_from: u32,
    stage: Stage,
    round: Round,
}

impl Dispute {
    pub fn open(now: Duration, provider: ProviderId, heights: Heights, holds_ledger: bool) -> Self {
        let round = Round::listening(now, ProviderSet::from_iter([provider]));
        let stage = Stage::Asking(Question::PastHashes(heights));
        Self { heights, holds_ledger, asked_from: heights.from, stage, round }
    }

    pub fn question(&self) -> Option<Question> {
        if let Stage::Asking(question) = self.stage { Some(question) } else { None }
    }

    /// Takes the answer to [`Question::PastHashes`]. Returns the heights at which the node must read its own.
    pub fn on_past_hashes(&mut self, past: Option<PastHashes>) -> Result<Heights, Outcome> {
        let Some(Question::PastHashes(asked)) = self.question() else {
            return Err(Outcome::Dropped);
        };
        let past = past.ok_or(Outcome::NoHashes)?;
        let heights = past.heights();
        // Heights outside those asked for would keep the search from narrowing.
        if heights.within(asked) != heights {
            return Err(Outcome::Dropped);
        }
        self.stage = Stage::Comparing(past);
        Ok(heights)
    }

    pub fn is_comparing(&self, heights: Heights) -> bool {
        matches!(&self.stage, Stage::Comparing(theirs) if theirs.heights() == heights)
    }

    /// Takes the node's own blocks at the heights of the provider's hashes, and narrows the search.
    pub fn compare(&mut self, own: &[PastBlock]) -> Option<Outcome> {
        let Stage::Comparing(theirs) = &self.stage else { return None };
        let first = own.iter().zip(&theirs.hashes).position(|(own, theirs)| own.ledger != *theirs);
        let (agreed, differs) = match first {
            None => return Some(Outcome::Agreed { through: theirs.to.height }),
            Some(0) if theirs.from > self.asked_from => return Some(Outcome::CannotTell),
            Some(0) => return Some(Outcome::Dropped),
            Some(at) => (own[at - 1], own[at]),
        };
        let (from, to) = (agreed.block.height, differs.block.height);
        // The first block of another branch differs with no lie, but a false block may lie under it.
        let is_on_chain = own.last().is_some_and(|last| last.block == theirs.to);
        self.stage = Stage::Asking(match to - from {
            1 if is_on_chain && differs.is_proven => Question::Bundle(differs.block),
            1 if is_on_chain || to == theirs.to.height => return Some(Outcome::Dropped),
            _ => Question::PastHashes(Heights { from, to }),
        });
        self.asked_from = from;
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

    pub fn on_cut_off(&mut self, now: Duration) {
        self.round.on_cut_off(now);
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
            absent: ProviderSet::default(),
            blamed: ProviderSet::default(),
            answered: ProviderSet::default(),
            most_agree: false,
            relays_suffice: true,
            looks_stale: false,
            last_signed,
        };
        match self.round.decide(now, tally) {
            Decision::Continue { round, calls, until } => {
                self.round = round;
                alarm.set(until);
                Wait::Open { needs_sign_of_life: !calls.ask.is_empty() && !round.is_closing() }
            }
            Decision::End { .. } => Wait::Forfeited,
        }
    }
}
