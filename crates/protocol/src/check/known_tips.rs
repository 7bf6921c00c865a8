//! The branches that the node knew of at each recent time.
//!
//! Relays may bring a statement long after its signing. It is weighed against the branches of that time, as if it
//! had come at once, so a provider does not count against a block that was mined after its last word.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_chain::{BlockId, Chain};

use crate::limits::OUT_OF_TOUCH;
use crate::sync::tree::Tree;

/// Past this many changes the oldest is forgotten, so its blocks seem known for longer. That can only add notes.
const KEPT_CHANGES: usize = 16;

/// The tips of the tree from each time on, oldest first. The first also stands for all earlier times.
#[derive(Default)]
pub(super) struct KnownTips(VecDeque<(Duration, Vec<BlockId>)>);

impl KnownTips {
    pub fn follow(&mut self, now: Duration, tree: &Tree) {
        let tips = tree.tips().iter().map(Chain::id);
        if self.0.back().is_none_or(|(_, last)| !tips.clone().eq(last.iter().copied())) {
            self.0.push_back((now, tips.collect()));
        }
        // No older word is noted.
        let is_old = |(since, _): &(Duration, _)| *since + OUT_OF_TOUCH < now;
        while self.0.len() > KEPT_CHANGES || self.0.get(1).is_some_and(is_old) {
            self.0.pop_front();
        }
    }

    /// The branches of `tree` as they stood at this time.
    pub fn at(&self, time: Duration, tree: &Tree) -> Vec<Chain> {
        let then = self.0.iter().rfind(|(since, _)| *since <= time).or(self.0.front());
        let tips = then.into_iter().flat_map(|(_, tips)| tips);
        tips.filter_map(|tip| tree.find(*tip).cloned()).collect()
    }
}
