//! Mining at a set share of the hash power.
//!
//! Targets are so easy that a real search ends at once, so a miner first waits as long as its share
//! of a real network's search would take.

use std::sync::Arc;
use std::time::Duration;

use kestrel_traffic::Load;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::RpcError;
use super::state::{Shared, State};
use crate::Order;

/// How a node mines by itself.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mining {
    /// This node's part of all hash power, from 0 to 1. At 0 it doesn't mine.
    pub share: f64,
    /// The mean time between blocks of all miners together.
    pub interval_ms: u64,
    /// The traffic in each block.
    #[serde(default)]
    pub load: Load,
    /// Whether it forges a block whenever its tip is valid. Only a liar's node builds on those.
    #[serde(default)]
    pub invalid: bool,
}

impl Mining {
    pub const STOPPED: Self =
        Self { share: 0.0, interval_ms: 1, load: Load::EMPTY, invalid: false };

    pub(super) fn validate(&self) -> Result<(), RpcError> {
        if (0.0..=1.0).contains(&self.share) && self.interval_ms > 0 && !self.load.bare {
            return Ok(());
        }
        Err(RpcError::parameter(
            "mining needs a share from 0 to 1, an interval above 0 and no bare ids",
        ))
    }

    /// Finds are a Poisson process, so a wait that is cut short can simply be drawn again.
    fn draw_wait(&self, rng: &mut impl Rng) -> Duration {
        let mean_s = self.interval_ms as f64 / 1000.0 / self.share;
        Duration::try_from_secs_f64(-(1.0 - rng.random::<f64>()).ln() * mean_s)
            .unwrap_or(Duration::MAX)
    }
}

pub(super) fn spawn(shared: Arc<Shared>, seed: u64) {
    std::thread::spawn(move || {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        loop {
            let mining = shared.lock().mining;
            if shared.wait(mining.draw_wait(&mut rng), |state| state.mining != mining).stopped {
                return;
            }
            shared.change(|state| {
                if state.mining == mining {
                    find_block(state);
                }
            });
        }
    });
}

fn find_block(State { node, mining, now_ms, .. }: &mut State) {
    let on_valid = node.tree.get(&node.tip().hash()).is_some_and(|entry| entry.seen.valid);
    let order = Order { invalid: mining.invalid && on_valid, ..Order::extend(1, mining.load) };
    if let Err(error) = node.mine(&order, *now_ms) {
        tracing::warn!(%error, "could not mine");
    }
}
