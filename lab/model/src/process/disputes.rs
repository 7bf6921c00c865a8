//! Counts what disputes cost a node for as long as its convictions last.
//!
//! They end when it takes a proof of a higher block after a sleep, as `docs/disputes.md` says.

use kestrel_protocol::{Done, Input, Machine};

#[derive(Default)]
pub struct DisputeCost {
    /// The highest block that it has ever taken by a proof.
    highest_proven: u32,
    has_slept: bool,
    /// The node's count of disputed bundles when its convictions last ended, and the most in any stretch before.
    counted: u64,
    most: u64,
}

impl DisputeCost {
    pub fn on_input(&mut self, input: &Input, machine: &Machine) {
        match input {
            Input::Woke => self.has_slept = true,
            Input::Done(Done::Applied { proven: Some(proven), .. })
                if proven.last > self.highest_proven =>
            {
                self.highest_proven = proven.last;
                if std::mem::take(&mut self.has_slept) {
                    (self.most, self.counted) =
                        (self.most_bundles(machine), machine.stats().disputed_bundles);
                }
            }
            _ => {}
        }
    }

    pub fn most_bundles(&self, machine: &Machine) -> u64 {
        self.most.max(machine.stats().disputed_bundles - self.counted)
    }
}
