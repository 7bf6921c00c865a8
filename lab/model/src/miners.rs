//! The base chain during a run: makes its blocks, and tracks where each full node stands.

use std::collections::VecDeque;

use anyhow::Result;
use kestrel_basechain::script::{self, Script};
use kestrel_basechain::{FullNode, Order};
use kestrel_chain::Chain;
use kestrel_scenario::{self as scenario, ChainEvent};
use kestrel_traffic::{Block, Load};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::engine::{NEVER, Nanos};
use crate::full_node::Tips;
use crate::world::{EPOCH, MS, SECOND, draw};

/// How long a block takes from one miner to the others. A scripted block takes no time.
const MINER_DELAY: Nanos = 100 * MS;

#[derive(Clone, Copy)]
struct Race {
    load: Load,
    invalid_share: f64,
}

pub struct Miners {
    world: scenario::World,
    /// Holds every block and the one mempool. Which blocks each miner has heard of is in `tips`.
    pub full_node: FullNode,
    script: Script,
    tips: Vec<Chain>,
    /// The tip of the full node that accepts invalid blocks, and whether it is valid.
    lenient: (Chain, bool),
    race: Option<Race>,
    next_block: Nanos,
    travelling: VecDeque<(Nanos, Chain)>,
    rng: ChaCha8Rng,
}

impl Miners {
    pub fn new(world: scenario::World, full_node: FullNode, seed: u64) -> Self {
        let tip = full_node.tip().clone();
        Self {
            tips: vec![tip.clone(); world.miners.max(1) as usize],
            lenient: (tip, true),
            world,
            full_node,
            script: Script::default(),
            race: None,
            next_block: NEVER,
            travelling: VecDeque::new(),
            rng: ChaCha8Rng::from_seed(draw(seed, "miners", 0, 0)),
        }
    }

    pub fn tips(&self, provider: usize) -> Tips {
        Tips {
            honest: self.tips[provider % self.tips.len()].clone(),
            lenient: self.lenient.0.clone(),
        }
    }

    /// When to call [`Miners::run`].
    pub fn next_at(&self) -> Nanos {
        self.travelling.front().map_or(NEVER, |&(at, _)| at).min(self.next_block)
    }

    /// Carries out a chain event, and returns the blocks that it publishes.
    pub fn perform(&mut self, event: &ChainEvent, now: Nanos) -> Result<Vec<Block>> {
        match *event {
            ChainEvent::StartMiners { size, invalid_share } => {
                self.race = Some(Race { load: script::load(&self.world, size), invalid_share });
                self.draw_next_block(now);
            }
            ChainEvent::StopMiners {} => (self.race, self.next_block) = (None, NEVER),
            ChainEvent::Bid(bids) => self.full_node.set_bids(bids),
            _ => {}
        }
        let before = self.full_node.tip().id();
        let Some(order) = self.script.order(&self.world, event, before) else {
            return Ok(Vec::new());
        };
        let blocks = self.mine(&order, now)?;
        if let Some(last) = blocks.last() {
            self.script.mined(&order, last.id(), before, self.full_node.tip().id());
            self.spread(&last.chain, !order.invalid);
            // Backers sign each scripted rival of equal work in turn, which is the worst that they can do.
            if order.invalid && last.chain.work() == self.lenient.0.work() {
                self.lenient = (last.chain.clone(), false);
            }
        }
        Ok(blocks)
    }

    /// Delivers a block that was on its way, or else finds a new one.
    pub fn run(&mut self, now: Nanos) -> Result<Vec<Block>> {
        if let Some((_, block)) = self.travelling.pop_front_if(|(at, _)| *at <= now) {
            self.spread(&block, true);
            return Ok(Vec::new());
        }
        let Some(Race { load, invalid_share }) = self.race else { return Ok(Vec::new()) };
        self.draw_next_block(now);
        let honest = (!self.rng.random_bool(invalid_share))
            .then(|| self.rng.random_range(0..self.tips.len()));
        let parent = honest.map_or(&self.lenient.0, |miner| &self.tips[miner]).hash();
        let invalid = honest.is_none() && self.lenient.1;
        let blocks =
            self.mine(&Order { parent: Some(parent), invalid, ..Order::extend(1, load) }, now)?;
        for block in &blocks {
            match honest {
                Some(miner) => {
                    self.tips[miner] = block.chain.clone();
                    self.travelling.push_back((now + MINER_DELAY, block.chain.clone()));
                }
                None => self.spread(&block.chain, false),
            }
        }
        Ok(blocks)
    }

    fn mine(&mut self, order: &Order, now: Nanos) -> Result<Vec<Block>> {
        Ok(self.full_node.mine(order, EPOCH.as_millis() as u64 + now / MS)?)
    }

    fn draw_next_block(&mut self, now: Nanos) {
        let mean = f64::from(self.world.block_interval_s) * SECOND as f64;
        self.next_block = now + (-(1.0 - self.rng.random::<f64>()).ln() * mean) as Nanos;
    }

    /// Every full node hears of `block`. Of equal branches each keeps the first.
    fn spread(&mut self, block: &Chain, valid: bool) {
        let behind = self.tips.iter_mut().filter(|tip| valid && block.work() > tip.work());
        behind.for_each(|tip| *tip = block.clone());
        if block.work() > self.lenient.0.work() {
            self.lenient = (block.clone(), valid);
        }
    }
}
