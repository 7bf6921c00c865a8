//! How far a stuck provider is searched.
//!
//! It may be the only honest one, so it is searched up to the last block that it shares with the node.

/// Finds where a provider's chain leaves the node's, if that is below the headers in memory.
///
/// Each listing names the provider's block at its end. So lookups end ever further below the
/// provider's tip until one ends on the node's chain, and then they bisect what is left.
#[derive(Default)]
pub(super) struct Fork {
    /// The [height](super::Provider::stuck_at) that the rest is about.
    stuck_at: Option<u32>,
    /// The lowest height at which the provider has named another block, and how far below that to ask.
    parted: Option<(u32, u32)>,
}

impl Fork {
    /// The highest block that a provider which is stuck at this height may share.
    pub fn bound(&mut self, stuck_at: Option<u32>) -> Option<u32> {
        if self.stuck_at != stuck_at {
            *self = Self { stuck_at, parted: None };
        }
        self.parted.map(|(height, _)| height.saturating_sub(1)).or(stuck_at)
    }

    /// Notes that the provider has another block at this height than the node.
    pub fn parts_at(&mut self, height: u32) {
        self.parted = Some((height, self.parted.map_or(1, |(_, step)| step.saturating_mul(2))));
    }

    /// Where a lookup of the blocks above `shared` should end.
    pub fn next_guess(&self, shared: u32) -> Option<u32> {
        let (height, step) = self.parted?;
        Some(height.saturating_sub(step).max(shared.midpoint(height)).max(shared + 1))
    }
}
