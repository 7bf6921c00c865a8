//! Everything that a scenario can make happen.

use std::{fmt, num::NonZeroU16};

use serde::{Deserialize, Serialize};

use crate::{Cheat, Line, Lying, Move, State};

/// A lite node, a provider or a monitor, by its index in the timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Host {
    Node(u32),
    Provider(u32),
    Monitor(u32),
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Host::Node(index) => write!(f, "node {index}"),
            Host::Provider(index) => write!(f, "provider {index}"),
            Host::Monitor(index) => write!(f, "monitor {index}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    Chain(ChainEvent),
    Host(Host, HostEvent),
}

/// Something that happens to the base chain. All blocks of one event are published at once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum ChainEvent {
    /// Extends the best chain.
    Mine {
        #[serde(default = "one")]
        blocks: u32,
        #[serde(default)]
        size: BlockSize,
        #[serde(default)]
        shape: BlockShape,
    },
    /// Mines `blocks` blocks on the block `depth` below the best tip. Equal numbers make a tie.
    Reorg {
        depth: u32,
        blocks: u32,
        #[serde(default)]
        size: BlockSize,
        /// The share of the displaced transactions that the new branch mines again.
        #[serde(default)]
        reuse: f64,
        /// Whether the payer of the displaced `fund` steps takes them back, by a double spend in
        /// the new branch. All that was paid from them is then lost too.
        #[serde(default)]
        cancel: bool,
    },
    /// Extends the branch that last lost or tied until it leads by one block.
    Switch {},
    /// Mines `blocks` blocks with real work on the best tip. The first breaks a base-chain rule
    /// that only a full node can see, and moves tokens.
    MineInvalid {
        #[serde(default = "one")]
        blocks: u32,
    },
    /// Lets the miners compete by themselves, at the world's block interval.
    StartMiners {
        #[serde(default)]
        size: BlockSize,
        /// The share of the hash power that builds invalid branches.
        #[serde(default)]
        invalid_share: f64,
    },
    StopMiners {},
    /// Changes what other traffic pays in fees.
    Bid(Bids),
}

/// What other traffic bids, in base units for a virtual byte. By default there is room for all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Bids {
    /// Blocks take nothing that pays less.
    pub rate: u64,
    /// Mempools are full, and drop and refuse what pays less.
    pub floor: u64,
}

impl Bids {
    pub fn check(self) -> Result<(), &'static str> {
        match self.floor <= self.rate && self.rate <= 10_000 {
            true => Ok(()),
            false => Err("`floor` must be at most `rate`, and that at most 10,000"),
        }
    }
}

fn one() -> u32 {
    1
}

/// How many token transactions a block holds; see [`World::transfers`](crate::World::transfers).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum BlockSize {
    Empty,
    #[default]
    Mean,
    Full,
}

/// Valid blocks that are easy to get wrong.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum BlockShape {
    #[default]
    Plain,
    /// Nothing but the coinbase.
    CoinbaseOnly,
    /// Holds a transaction of exactly 64 bytes, the size of an inner Merkle node.
    SixtyFourBytes,
    /// One more transaction than a power of two, so every level of the tree has an odd tail.
    OddTail,
    /// Each token transaction spends the one before.
    Chained,
    /// Also holds spends of tokens that move nothing: each kind of bad payload, and plain spends.
    VoidSpends,
    /// Nothing but a coinbase of exactly 64 bytes.
    TinyCoinbase,
}

/// Something that happens to one host. An event that does not fit the host's state, such as
/// starting a running host, does nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum HostEvent {
    /// Starts the process on whatever its disk holds.
    Start {},
    /// Shuts it down cleanly.
    Stop {},
    /// Ends the process at once. Its writes survive.
    Kill {},
    /// Ends the process at once and loses its unsynced writes.
    PowerLoss {},
    /// Freezes the process. Its connections stay open.
    Pause {},
    Resume {},
    /// Freezes the process and breaks its connections, as closing a laptop does.
    Sleep {},
    Wake {},
    /// Moves the host to a side of the network. Only hosts on one side reach each other, and
    /// all begin on side 0. A provider always reaches its full node.
    Partition {
        #[serde(default = "far_side")]
        side: u8,
    },
    /// Moves the host back to side 0.
    Heal {},
    /// Sets the error of the wall clock.
    Clock {
        offset_s: i64,
    },
    /// Changes the host's line.
    Line(Line),
    /// Makes all of the host's work take this many times as long. Only the model plays it.
    SlowCpu {
        times: NonZeroU16,
    },
    /// Makes every write that needs more space fail.
    FillDisk {},
    FreeDisk {},
    /// Harms ledger files of a host that is not running. Wallet files are never touched.
    Damage {
        how: Damage,
        #[serde(default)]
        files: Files,
    },
    Lie(Lying),
    Honest {},
    /// Has the node make a swap with another of the world's traders, through its API.
    Swap {},
    /// Has a trader make one move in the market. The step's event times the swap, if the move
    /// makes one, from the call until it is in a miner's mempool.
    Trade {
        how: Move,
    },
    /// Has any node buy one of the world's `offers` from the best rows of the book, as soon as it is
    /// ready. The step's event times that, until the swap is in a miner's mempool.
    Purchase {},
    /// Makes a trader dishonest in its live swaps, until `honest`. Only the model plays it.
    Cheat {
        how: Cheat,
    },
    /// Asks the player for nothing but a reply from the node: the checker requires that the
    /// next one is in this state.
    Expect {
        state: State,
    },
    /// Makes a running provider's next calls to its full node fail. The provider still counts as
    /// honest, because it has only to call again.
    FailRpc(RpcFault),
    /// Has an outsider pay tokens and base coin to the address that the node's wallet gives.
    Fund {},
    /// Has the node's wallet make token payments to an outsider, until one is refused.
    Pay {
        #[serde(default = "one")]
        payments: u32,
    },
    /// Restores a wallet on a running node that has none, from the words of a trader: by default
    /// the node's own. `late` changes nothing, since a restore names no height.
    Restore {
        words_of: Option<u32>,
        #[serde(default)]
        late: bool,
    },
    /// Deletes the wallet's files of a node that is not running.
    LoseWallet {},
    /// Keeps a copy of the data folder of a host that is not running, its wallet included.
    CopyFolder {},
    /// Puts the last such copy in the place of the folder, or of the wallet's files alone.
    PutBack {
        #[serde(default)]
        only_wallet: bool,
    },
    /// Makes a provider's own full node get each block this much later. The provider still counts as honest.
    Late {
        by_ms: u32,
    },
    /// Has strangers offer a provider's downlink so many Mbit/s, of packets that its kernel drops. Only the home
    /// world has lines that lose packets when they are full.
    Flood {
        mbit: u32,
    },
}

impl HostEvent {
    /// Whether it works on a wallet or its files, apart from trading.
    pub fn handles_wallet(&self) -> bool {
        use HostEvent::*;
        matches!(self, Fund {} | Pay { .. } | CopyFolder {}) || self.replaces_wallet()
    }

    /// Whether it leaves the node with other wallet files than those that it has written itself.
    pub fn replaces_wallet(&self) -> bool {
        matches!(self, Self::Restore { .. } | Self::LoseWallet {} | Self::PutBack { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RpcFault {
    /// How many calls fail.
    #[serde(default = "one")]
    pub calls: u32,
    #[serde(default)]
    pub of: RpcCall,
    #[serde(default)]
    pub how: RpcFailure,
}

impl RpcFault {
    /// How this call fails, if it is one of those that do.
    pub fn strike(&mut self, call: RpcCall) -> Option<RpcFailure> {
        self.calls = self.calls.checked_sub(1).filter(|_| call == self.of)?;
        Some(self.how)
    }
}

/// What a provider asks of its full node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RpcCall {
    #[default]
    Block,
    Header,
    Tip,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RpcFailure {
    /// Status 503, as from a full node whose work queue is full.
    #[default]
    Busy,
    /// An error in the reply, as for a block that is pruned.
    Refused,
}

fn far_side() -> u8 {
    1
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Damage {
    /// Flips bits.
    Corrupt,
    Truncate,
    Delete,
    /// Puts back what the host had at time zero, as restoring an old backup does.
    Stale,
}

/// Which of a host's ledger files are damaged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Files {
    /// One, drawn from the seed.
    #[default]
    Any,
    /// The one written last.
    Newest,
    All,
}
