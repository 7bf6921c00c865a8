//! The choices that colluding liars have in common.

use kestrel_protocol::PeerId;
use kestrel_scenario::{Lie, Lying};

/// One host's current lies. Every choice is a hash of the plot's number and of what it is about, so
/// hosts with one number agree without talking.
pub struct Plot(pub Lying);

impl Plot {
    pub fn tells(&self, lie: Lie) -> bool {
        self.0.lies.contains(&lie)
    }

    pub fn lies(&self) -> impl Iterator<Item = Lie> {
        self.0.lies.iter().copied()
    }

    pub fn targets(&self, peer: PeerId) -> bool {
        const STEPS: usize = 1 << 20;
        self.0.toward >= 1.0
            || (self.pick(&peer.0.to_le_bytes(), STEPS) as f64) < self.0.toward * STEPS as f64
    }

    pub fn hash(&self, about: &[u8]) -> [u8; 32] {
        blake3::Hasher::new().update(&self.0.plot.to_le_bytes()).update(about).finalize().into()
    }

    /// A number below `count`, which is not zero.
    pub fn pick(&self, about: &[u8], count: usize) -> usize {
        let [a, b, c, d, ..] = self.hash(about);
        u32::from_le_bytes([a, b, c, d]) as usize % count
    }
}
