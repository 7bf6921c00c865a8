//! What to generate.

use std::str::FromStr;

use kestrel_chain::Params;
use serde::{Deserialize, Serialize};

use crate::fan_out;
use crate::limits::{MARK, RETARGET_BLOCKS, SPACING_S};

/// A whole chain: the base genesis at height 0, the token genesis at height 1, the blocks that fan
/// the tokens out to `live_outputs` outputs, and then each phase in turn.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    /// The source of all randomness.
    pub seed: u64,
    /// The header rules. Blocks are timed one spacing apart, give or take.
    pub params: Params,
    /// The first byte of every token transaction's id.
    pub mark: u8,
    /// The number of token outputs that the traffic hovers around.
    pub live_outputs: u32,
    /// The last block's time, in Unix seconds. Nodes call a chain that ended long ago stalled.
    pub end_time: u32,
    /// What follows the fan-out.
    pub phases: Vec<Phase>,
}

/// A run of blocks at one load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Phase {
    /// How many.
    pub blocks: u32,
    /// What each holds.
    pub load: Load,
}

impl History {
    /// The usual simulated chain, up to the end of its fan-out.
    pub fn new(seed: u64, live_outputs: u32, end_time: u32) -> Self {
        let params = Params::simulated(SPACING_S, RETARGET_BLOCKS);
        Self { seed, params, mark: MARK, live_outputs, end_time, phases: Vec::new() }
    }

    /// The same with one more phase.
    pub fn then(mut self, blocks: u32, load: Load) -> Self {
        self.phases.push(Phase { blocks, load });
        self
    }

    /// The same, with the unmarked transactions of all but the last `whole_blocks` left as bare ids.
    /// Bundles and runs have no more of them, and whole blocks take five times the time and memory.
    pub fn with_bare_past(mut self, whole_blocks: u32) -> Self {
        let Some(Phase { blocks, load }) = self.phases.pop_if(|it| it.blocks > whole_blocks) else {
            return self;
        };
        // One in 256 of the others would be marked by chance, and each is half a transfer's size.
        let bare = Load { bare: true, transfers: load.transfers + load.others / 512, ..load };
        self.then(blocks - whole_blocks, bare).then(whole_blocks, load)
    }

    /// The height of the last fan-out block, below which no branch can start.
    pub fn fan_out_height(&self) -> u32 {
        1 + fan_out::blocks(self.live_outputs)
    }

    /// The height of the last block.
    pub fn height(&self) -> u32 {
        self.fan_out_height() + self.phases.iter().map(|phase| phase.blocks).sum::<u32>()
    }

    /// The load at a height past the fan-out.
    pub(crate) fn load_at(&self, height: u32) -> Option<Load> {
        let mut end = self.fan_out_height();
        let phase = self.phases.iter().find(|phase| {
            end += phase.blocks;
            height <= end
        });
        phase.map(|phase| phase.load)
    }
}

/// Counts of each kind of transaction in a block. What doesn't fit in the block is left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    /// Sends, merges and swaps, of about 245 bytes.
    pub transfers: u32,
    /// The transfers have the keys, coins and layout of Kestrel's own wallets.
    pub wallets: bool,
    /// Transactions that touch no tokens. One in 256 is marked by chance.
    pub others: u32,
    /// Further transfers, each spending the one before.
    pub chained: u32,
    /// Spends of tokens with a payload that moves nothing.
    pub bad_payloads: u32,
    /// Spends of tokens with no payload, as by an ordinary wallet.
    pub plain_spends: u32,
    /// Transactions of exactly 64 bytes, marked and unmarked in turn, each after one that funds it.
    pub tiny: u32,
    /// The block holds only a 64-byte coinbase, which has no room to commit to any witnesses.
    pub tiny_coinbase: bool,
    /// The `others` are random unmarked ids with no transaction behind them. That is much faster
    /// and gives a real bundle, but no whole block.
    pub bare: bool,
}

impl Load {
    /// Only a coinbase.
    pub const EMPTY: Self = Self::new(0, 0);
    /// An ordinary block.
    pub const MEAN: Self = Self::new(140, 2_000);
    /// A block at the weight limit.
    pub const FULL: Self = Self::new(3_000, 2_000);
    /// A little of every shape.
    pub const ODD: Self =
        Self { chained: 25, bad_payloads: 6, plain_spends: 2, tiny: 4, ..Self::new(20, 50) };

    /// Only transfers and other transactions.
    pub const fn new(transfers: u32, others: u32) -> Self {
        Self {
            transfers,
            others,
            wallets: false,
            chained: 0,
            bad_payloads: 0,
            plain_spends: 0,
            tiny: 0,
            tiny_coinbase: false,
            bare: false,
        }
    }
}

/// Text that names no [`Load`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` is not a load: use empty, mean, full, odd, or TRANSFERS+OTHERS such as 10+100")]
pub struct UnknownLoad(String);

impl FromStr for Load {
    type Err = UnknownLoad;

    fn from_str(text: &str) -> Result<Self, UnknownLoad> {
        let counts =
            |(a, b): (&str, &str)| Some(Self::new(a.trim().parse().ok()?, b.trim().parse().ok()?));
        match text.trim().to_ascii_lowercase().as_str() {
            "empty" => Ok(Self::EMPTY),
            "mean" => Ok(Self::MEAN),
            "full" => Ok(Self::FULL),
            "odd" => Ok(Self::ODD),
            other => other.split_once('+').and_then(counts).ok_or_else(|| UnknownLoad(text.into())),
        }
    }
}
