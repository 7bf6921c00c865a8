//! Decides whether a download or the replay beside it is the shorter way to the same height.

use crate::limits::MEAN_BUNDLE_BYTES;

/// What should have the line.
#[derive(Debug, PartialEq, Eq)]
pub enum Way {
    Pieces,
    /// Pieces from slow relays make the line look slow and full, and the node then hardly looks for the last blocks.
    Replay,
    Both,
}

pub struct Race {
    goal: u32,
    /// The ledger's height when the download began. `None` once the replay has had the line, which it gets only
    /// once, since nobody may have its last blocks.
    start: Option<u32>,
}

impl Race {
    pub fn new(height: Option<u32>, goal: u32) -> Self {
        Self { goal, start: Some(height.unwrap_or(0)) }
    }

    pub fn judge(&mut self, height: Option<u32>, missing_bytes: u64) -> Way {
        match height.filter(|height| *height < self.goal) {
            Some(height) if is_replay_longer(height, self.goal, missing_bytes) => Way::Pieces,
            Some(height) if self.start.take_if(|start| *start < height).is_some() => Way::Replay,
            _ => Way::Both,
        }
    }
}

/// Whether the blocks from `height` up to `goal` are likely to be more than these bytes.
pub fn is_replay_longer(height: u32, goal: u32, bytes: u64) -> bool {
    u64::from(goal.saturating_sub(height)) * MEAN_BUNDLE_BYTES > bytes
}

#[cfg(test)]
mod tests {
    use super::Way::{Both, Pieces, Replay};
    use super::*;

    fn ways<const N: usize>(heights: [u32; N]) -> [Way; N] {
        let mut race = Race::new(Some(heights[0]), 600);
        heights.map(|height| race.judge(Some(height), 11_000_000))
    }

    #[test]
    fn a_replay_that_has_become_the_shorter_way_gets_the_line_once_and_is_held_no_more() {
        assert_eq!(ways([0, 450, 500, 597, 600]), [Pieces, Pieces, Replay, Both, Both]);
    }

    #[test]
    fn a_replay_that_stands_still_does_not_pause_the_download() {
        assert_eq!(ways([597, 597]), [Both, Both]);
    }
}
