//! What a scenario's world and chain events mean for a base chain. Both players go by this.

use kestrel_chain::{BlockId, Params};
use kestrel_scenario::{BlockShape, BlockSize, ChainEvent, Start, Timeline, Traffic, World};
use kestrel_traffic::{History, Load};

use crate::Order;

/// The chain up to time zero. It reaches back to the release snapshot and to the oldest disk.
pub fn history(timeline: &Timeline, end_time: u32) -> History {
    let world = &timeline.world;
    let blocks = timeline.nodes.iter().fold(world.history_blocks(), |most, node| {
        if let Start::Away { blocks } = node.start { most.max(blocks) } else { most }
    });
    let params = Params::simulated(world.block_interval_s, world.retarget_blocks);
    History { params, ..History::new(timeline.seed, world.live_outputs, end_time) }
        .then(blocks, load(world, world.history))
}

pub fn load(world: &World, size: BlockSize) -> Load {
    let wallets = world.traffic == Traffic::Wallets;
    Load { wallets, ..Load::new(world.transfers(size), world.other_transactions) }
}

fn shaped(load: Load, shape: BlockShape) -> Load {
    let Load { transfers, others, .. } = load;
    match shape {
        BlockShape::Plain => load,
        BlockShape::CoinbaseOnly => Load::EMPTY,
        BlockShape::SixtyFourBytes => Load { tiny: 2, ..load },
        BlockShape::OddTail => {
            Load { others: (transfers + others).next_power_of_two() - transfers, ..load }
        }
        BlockShape::VoidSpends => Load { bad_payloads: 6, plain_spends: 2, ..load },
        BlockShape::TinyCoinbase => Load { tiny_coinbase: true, ..Load::EMPTY },
        BlockShape::Chained => Load { transfers: 0, chained: transfers, ..load },
    }
}

/// Turns chain events into orders. It remembers the branch that a switch goes back to.
#[derive(Clone, Debug, Default)]
pub struct Script {
    lost: Option<BlockId>,
}

impl Script {
    /// The blocks that an event makes, given the best valid tip. `None` if it makes none itself.
    /// An invalid order is for a full node that accepts invalid blocks.
    pub fn order(&self, world: &World, event: &ChainEvent, tip: BlockId) -> Option<Order> {
        let mean = load(world, BlockSize::Mean);
        match *event {
            ChainEvent::Mine { blocks, size, shape } => Some(Order {
                mempool: shape != BlockShape::CoinbaseOnly,
                ..Order::extend(blocks, shaped(load(world, size), shape))
            }),
            ChainEvent::Reorg { depth, blocks, size, reuse, cancel } => Some(Order {
                blocks,
                cancel,
                ..Order::reorganise(depth, load(world, size), (reuse * 100.0).round() as u32)
            }),
            ChainEvent::Switch {} => self.lost.map(|lost| Order {
                parent: Some(lost.hash),
                ..Order::extend(tip.height.saturating_sub(lost.height) + 1, mean)
            }),
            ChainEvent::MineInvalid { blocks } => {
                Some(Order { parent: Some(tip.hash), invalid: true, ..Order::extend(blocks, mean) })
            }
            ChainEvent::StartMiners { .. } | ChainEvent::StopMiners {} | ChainEvent::Bid(_) => None,
        }
    }

    /// Takes note of an order's outcome: the last block made, and the tip before and after.
    pub fn mined(&mut self, order: &Order, last: BlockId, before: BlockId, after: BlockId) {
        if !order.invalid && (order.replace > 0 || order.parent.is_some()) {
            self.lost = Some(if after == last { before } else { last });
        }
    }
}
