//! The promise checkers.
#![allow(unused_variables)]
use crate::{Hash, Millis, Observation, Summary, Timeline};

/// The right answers. `None` means that the reference does not know the block or address.
pub trait Truth {
    fn balance(&mut self, block: Hash, address: &str) -> Option<u64>;
    fn ledger_hash(&mut self, block: Hash) -> Option<[u8; 32]>;
}

/// Checks a stream of observations in memory that does not grow with their number.
pub struct Checker<'a> {
    _timeline: &'a Timeline,
}

impl<'a> Checker<'a> {
    /// A checker for the whole fleet.
    pub fn new(timeline: &'a Timeline) -> Self {
        Self::for_nodes(timeline, 0..timeline.nodes.len() as u32)
    }

    /// A checker for one machine's share of the fleet.
    pub fn for_nodes(timeline: &'a Timeline, nodes: impl IntoIterator<Item = u32>) -> Self {
        Checker { _timeline: timeline }
    }

    pub fn observe(&mut self, observation: &Observation, truth: &mut dyn Truth) {}

    /// Whether some node that should get ready has not yet.
    pub fn is_waiting(&self) -> bool {
        todo!()
    }

    /// Ends the run at `at`.
    pub fn finish(self, at: Millis) -> Summary {
        todo!()
    }
}
