//! Counts what disputes cost a node for as long as its convictions last.
//!
//! They end when it has slept, and takes a proof above those that its ledger then rested on, as `docs/spec/disputes.md` says.

use kestrel_protocol::{Done, Input, Machine};

#[derive(Default)]
pub struct DisputeCost {
    /// The highest block of its ledger that came by a proof.
    highest_proven: u32,
    /// The lowest of those at any wake since its convictions last ended.
    proven_at_wake: Option<u32>,
    /// The node's count of disputed bundles when its convictions last ended, and the most in any stretch before.
    counted: u64,
    most: u64,
}

impl DisputeCost {
    pub fn on_input(&mut self, input: &Input, machine: &Machine) {
        match input {
            Input::Woke | Input::Stalled => {
                self.proven_at_wake =
                    self.proven_at_wake.into_iter().chain([self.highest_proven]).min();
            }
            Input::Done(Done::Applied { proven, .. } | Done::Rewound { proven, .. }) => {
                self.highest_proven = proven.map_or(0, |proven| proven.last);
                if self.proven_at_wake.take_if(|then| self.highest_proven > *then).is_some() {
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
