//! One dispute: whether a provider or a run proof is wrong about the ledger.
//!
//! Each ledger hash commits to the one before. So a few rounds of the provider's past hashes lead to a
//! block whose parent the two sides agree on, and whose own hash they do not. That block's plain bundle
//! decides between them.

use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_poll::ProviderSet;

use super::bundle_search::BundleSearch;
use super::round::{Decision, Round, Tally};
use crate::limits::{ANSWER_TAKES, DISPUTE_PATIENCE, ROUND_DEADLINE};
use crate::statement::Epoch;
use crate::timing::Alarm;
use crate::{Heights, PastBlock, PastHashes, ProviderId};

/// What a provider is asked to supply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Question {
    PastHashes(Heights),
    Bundle(BlockId),
}

enum Stage {
    Asking(Heights),
    /// The node is reading its own hashes at the same heights, to compare them with these.
    Comparing(PastHashes),
    Fetching(BundleSearch),
}

/// What a dispute reads of the node and the other providers.
#[derive(Clone, Copy)]
pub(super) struct Circumstances {
    /// When the newest statement of any provider was signed.
    pub last_signed: Option<Duration>,
    /// The cross-check has passed the ledger up to this height.
    pub verified: u32,
    pub heard: ProviderSet,
    /// Those of them that have agreed with all the proven blocks.
    pub backers: ProviderSet,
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
    /// It named the block at this height, and no provider has supplied the bundle that would refute it.
    Unrefuted { height: u32 },
    /// Its hashes part from the node's at no block that came by a proof.
    Dropped,
    /// Its answer did not fit the question.
    OffTopic,
    /// The bundle of the block that it named refutes it.
    Convicted,
}

pub(super) enum Wait {
    /// `needs_sign_of_life` asks for a new statement of another provider. Without one, the silence
    /// may be the node's own, and the deadline does not count.
    Open {
        needs_sign_of_life: bool,
    },
    Ended(Outcome),
}

pub(super) struct Dispute {
    provider: ProviderId,
    opened: Duration,
    /// When the search for the bundle began.
    searched_from: Option<Duration>,
    /// The proven heights when it opened.
    pub heights: Heights,
    /// That of a statement which the provider signed before it was asked anything.
    pub epoch: Option<Epoch>,
    /// Whether the node confirms nothing until it ends.
    pub holds_ledger: bool,
    /// The height up to which the two sides must agree.
    asked_from: u32,
    stage: Stage,
    round: Round,
}

impl Dispute {
    pub fn open(
        now: Duration,
        provider: ProviderId,
        epoch: Option<Epoch>,
        heights: Heights,
        holds_ledger: bool,
    ) -> Self {
        let round = Round::listening(now, ProviderSet::from_iter([provider]));
        let stage = Stage::Asking(heights);
        Self {
            provider,
            opened: now,
            searched_from: None,
            heights,
            epoch,
            holds_ledger,
            asked_from: heights.from,
            stage,
            round,
        }
    }

    /// Who must supply what next.
    pub fn question(&self) -> Option<(ProviderSet, Question)> {
        match &self.stage {
            Stage::Asking(heights) => {
                Some((ProviderSet::from_iter([self.provider]), Question::PastHashes(*heights)))
            }
            Stage::Comparing(_) => None,
            Stage::Fetching(search) => Some((search.owing(), Question::Bundle(search.block))),
        }
    }

    /// Whether the provider has let a round's time pass without naming a block.
    pub fn is_stalled(&self, now: Duration) -> bool {
        !self.holds_ledger
            && matches!(self.stage, Stage::Asking(_))
            && now >= self.opened + ROUND_DEADLINE
    }

    /// Takes the answer to [`Question::PastHashes`]. Returns the heights at which the node must read its own.
    pub fn on_past_hashes(&mut self, past: Option<PastHashes>) -> Result<Heights, Outcome> {
        let Stage::Asking(asked) = self.stage else {
            return Err(Outcome::OffTopic);
        };
        let past = past.ok_or(Outcome::NoHashes)?;
        let heights = past.heights();
        // Heights outside those asked for would keep the search from narrowing.
        if heights.within(asked) != heights {
            return Err(Outcome::OffTopic);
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
        self.stage = match to - from {
            1 if is_on_chain && differs.is_proven => {
                Stage::Fetching(BundleSearch::new(differs.block, self.provider))
            }
            1 if is_on_chain || to == theirs.to.height => return Some(Outcome::Dropped),
            _ => Stage::Asking(Heights { from, to }),
        };
        self.asked_from = from;
        None
    }

    /// The search for this block's bundle, if the dispute turns on it.
    pub fn search_for(&mut self, block: BlockId) -> Option<&mut BundleSearch> {
        match &mut self.stage {
            Stage::Fetching(search) if search.block == block => Some(search),
            _ => None,
        }
    }

    pub fn on_cut_off(&mut self, now: Duration) {
        self.round.on_cut_off(now);
    }

    /// A dispute holds the ledger until one deadline at most, which no answer extends.
    pub fn wait(&mut self, now: Duration, alarm: &mut Alarm, around: Circumstances) -> Wait {
        let (highest, outcome) = match &mut self.stage {
            Stage::Asking(heights) => (heights.to, Outcome::Forfeited),
            Stage::Fetching(search) if !search.is_checking() => {
                self.searched_from.get_or_insert(now);
                let all_asked_in = match self.holds_ledger {
                    true => ROUND_DEADLINE - 2 * ANSWER_TAKES,
                    false => DISPUTE_PATIENCE / 3,
                };
                let pace = all_asked_in / around.heard.len().max(1) as u32;
                search.widen(now, alarm, pace, [around.backers, around.heard]);
                (search.block.height, Outcome::Unrefuted { height: search.block.height })
            }
            Stage::Comparing(_) | Stage::Fetching(_) => {
                return Wait::Open { needs_sign_of_life: false };
            }
        };
        let tally =
            Tally { relays_suffice: true, last_signed: around.last_signed, ..Tally::default() };
        // The objector chooses when the search begins, so the time that it took does not shorten that.
        let patient_until = self.searched_from.unwrap_or(self.opened) + DISPUTE_PATIENCE;
        match self.round.decide(now, tally) {
            Decision::Continue { calls, until } => {
                let is_unproven = self.round.timer().deadline().is_none();
                alarm.set(until);
                Wait::Open { needs_sign_of_life: !calls.ask.is_empty() && is_unproven }
            }
            // Blocks that the node has shown may go back years, so a busy moment must not undo them.
            Decision::End { .. } if highest <= around.verified && now < patient_until => {
                self.holds_ledger = false;
                let missing = ProviderSet::from_iter([self.provider]);
                self.round = Round::listening(patient_until, missing);
                alarm.ring();
                Wait::Open { needs_sign_of_life: false }
            }
            Decision::End { .. } => Wait::Ended(outcome),
        }
    }
}
