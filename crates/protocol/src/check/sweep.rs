//! Checks every proven block against its plain bundle, while the node stays synced.
//!
//! A provider may contradict blocks that the node has shown, and be unable to name the false one. It
//! may be the only honest provider, and yet one liar must not send every node back by months. So that
//! provider supplies the bundles itself, one at a time, and a liar pays for each byte that it costs.

use std::time::Duration;

use kestrel_chain::BlockId;

use super::dispute::Question;
use crate::limits::{PAST_HASHES, SWEEP_TIMEOUT};
use crate::timing::Alarm;
use crate::{Heights, PastBlock};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It keeps its place until the provider's next dispute settles nothing.
    Resting,
    /// The next question is put as soon as no dispute is open.
    Due,
    Asking {
        until: Duration,
    },
    Rechecking,
}

/// It goes downwards, because a pruned provider has only the newer blocks.
pub(super) struct Sweep {
    /// The heights at which the node has yet to read its own blocks.
    unread: Heights,
    /// The proven blocks above those that are still unchecked, lowest first.
    blocks: Vec<BlockId>,
    stage: Stage,
}

impl Sweep {
    /// `heights` begin at the parent of the lowest proven block.
    pub fn new(heights: Heights) -> Self {
        let unread = Heights { from: heights.from + 1, ..heights };
        Self { unread, blocks: Vec::new(), stage: Stage::Resting }
    }

    pub fn resume(&mut self) {
        self.stage = Stage::Due;
    }

    pub fn rest(&mut self) {
        self.stage = Stage::Resting;
    }

    pub fn is_running(&self) -> bool {
        self.stage != Stage::Resting
    }

    pub fn is_complete(&self) -> bool {
        self.blocks.is_empty() && self.unread.to < self.unread.from
    }

    pub fn question(&self) -> Option<Question> {
        let from = self.unread.from.max((self.unread.to + 1).saturating_sub(PAST_HASHES));
        let read = Question::OwnBlocks(Heights { from, ..self.unread });
        let next = self.blocks.last().map_or(read, |block| Question::Bundle(*block));
        matches!(self.stage, Stage::Asking { .. }).then_some(next)
    }

    /// Whether an answer is on its way, or being checked. One that is overdue ends the attempt.
    pub fn is_busy(&mut self, now: Duration, alarm: &mut Alarm) -> bool {
        if matches!(self.stage, Stage::Asking { until } if alarm.reached(now, until)) {
            self.rest();
        }
        matches!(self.stage, Stage::Asking { .. } | Stage::Rechecking)
    }

    pub fn go_on(&mut self, now: Duration, alarm: &mut Alarm) {
        if self.stage == Stage::Due {
            self.stage = Stage::Asking { until: now + SWEEP_TIMEOUT };
            alarm.set(now + SWEEP_TIMEOUT);
        }
    }

    pub fn is_reading(&self, heights: Heights) -> bool {
        self.question() == Some(Question::OwnBlocks(heights))
    }

    /// Takes the answer to [`Question::OwnBlocks`].
    pub fn on_own_blocks(&mut self, heights: Heights, own: &[PastBlock]) {
        self.unread.to = heights.from - 1;
        self.blocks = own.iter().filter(|it| it.is_proven).map(|it| it.block).collect();
        self.resume();
    }

    /// The answer to [`Question::Bundle`] has come, and is being checked.
    pub fn on_bundle(&mut self) {
        if let Some(Question::Bundle(_)) = self.question() {
            self.stage = Stage::Rechecking;
        }
    }

    pub fn is_rechecking(&self, block: BlockId) -> bool {
        self.stage == Stage::Rechecking && self.blocks.last() == Some(&block)
    }

    /// That bundle is as the node replayed it.
    pub fn on_passed(&mut self) {
        self.blocks.pop();
        self.resume();
    }
}
