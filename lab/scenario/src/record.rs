//! The record of a run: what the world did, and what clients asked and got back.

use std::{fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    Books, Calls, Delivery, Host, MachineLoad, Millis, Movement, Phase, Placed, Purchase, Receipt,
    ServerLoad, Spent, WalletBalance, WalletHistory,
};

/// A block hash or txid, in hash order. Its text is reversed, as the base chain prints it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Hash(pub [u8; 32]);

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().rev().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Hash {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut bytes = [0; 32];
        hex::decode_to_slice(text, &mut bytes)?;
        bytes.reverse();
        Ok(Hash(bytes))
    }
}

impl Serialize for Hash {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Hash {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

/// One line of the record. A checker takes them in order of time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Observation {
    /// All that happens before time zero is stamped 0.
    pub at: Millis,
    pub seen: Seen,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Seen {
    /// A block was published. Parents come first, from the release snapshot's block or earlier.
    Block(Block),
    /// The step with this index in the timeline was carried out. A chain event comes after its
    /// blocks, stamped with the moment of their publication. A fault is stamped before it
    /// strikes, and a start before the process exists.
    Did {
        step: usize,
    },
    /// A node answered a balance call. Make a fresh call at time zero and after each start,
    /// resume and wake.
    Reply {
        node: u32,
        reply: Reply,
    },
    /// A running node gave no answer to a balance call.
    NoReply {
        node: u32,
    },
    /// A node's process ended although no step ended it.
    Died {
        host: Host,
        cause: String,
    },
    /// A host called a provider a liar.
    Blamed {
        by: Host,
        provider: u32,
        evidence: String,
    },
    /// A node said that its snapshot of this block is complete.
    Snapshot {
        node: u32,
        block: Hash,
    },
    /// A node went back below its run proofs, and removed the snapshots that rested on them.
    DroppedProofs {
        node: u32,
    },
    /// A node that has just started said which block its disk gave it.
    Resumed {
        node: u32,
        block: Hash,
        /// In the order of its bytes, if the node tells it.
        ledger_hash: Option<[u8; 32]>,
    },
    /// A node was asked to sign a swap. `txid` is `None` if it refused.
    Swap {
        node: u32,
        sent: Millis,
        txid: Option<Hash>,
    },
    /// A node listed all its swaps, as of `block`.
    History {
        node: u32,
        block: Hash,
        swaps: Vec<SwapEntry>,
    },
    /// A node's counters. Send them at time zero, before ending its process, and at the end.
    Counters {
        node: u32,
        counters: Counters,
    },
    /// All bytes of one new block's data that a provider sent, over the size of one copy.
    Copies {
        provider: u32,
        block: Hash,
        copies: f64,
    },
    /// Of one machine's cores that the run may use, the share from 0 to 1 that was busy since the last such line.
    HostCpu {
        busy: f64,
    },
    /// A node accepted an order in the market.
    Ordered {
        node: u32,
        order: Placed,
    },
    /// What became of the first swap that a `trade` step made.
    Delivered {
        step: usize,
        delivery: Delivery,
    },
    /// A trader's books after all its orders, or why they could not be had.
    Audited {
        node: u32,
        books: Result<Books, String>,
    },
    /// A reply from before time zero. It has no time of its own, so only its content is judged.
    EarlyReply {
        node: u32,
        reply: Reply,
    },
    /// A wallet's reply said that these are saved.
    Acknowledged {
        node: u32,
        receipts: Vec<Receipt>,
    },
    /// A wallet listed its keys and every item, in calls that began at `sent`.
    Holds {
        node: u32,
        sent: Millis,
        receipts: Vec<Receipt>,
    },
    /// A host, or with none the runner, has just stood still for this long, and no step paused it.
    /// That excuses nothing. It tells whoever reads of a violation that the machine was starved.
    Stalled {
        host: Option<Host>,
        for_ms: Millis,
    },
    /// What a block, which the record has already, does to the traders' wallets.
    Moved {
        block: Hash,
        movements: Vec<Movement>,
    },
    /// A node's wallet gave its own balance, or its whole history.
    WalletBalance {
        node: u32,
        balance: WalletBalance,
    },
    WalletHistory {
        node: u32,
        history: WalletHistory,
    },
    /// A node is ready for the first time since it started or woke. Since then it has received
    /// this many bytes in all, its wallet's included, and moved on by this many blocks.
    CaughtUp {
        node: u32,
        bytes: u64,
        blocks: u32,
    },
    /// The order of a `purchase` step is over. It has no swap if it signed nothing.
    Purchased {
        step: usize,
        swap: Option<Purchase>,
        /// Its error, or why it stopped short.
        #[serde(default)]
        remark: String,
    },
    /// A full node has been given a swap of a `purchase` step, whatever it made of that.
    PurchaseSent {
        step: usize,
        swap: Purchase,
        /// A hash of each output that it spends.
        spends: Vec<Hash>,
    },
    /// A transaction has been in a miner's mempool from that time on.
    InMempool {
        txid: Hash,
        since: Millis,
    },
    /// A reply at the block `shown` has called this block, at this height, certified.
    Certified {
        node: u32,
        shown: Hash,
        certified: (Hash, u32),
    },
    /// A provider's or a monitor's load in one second of the run.
    ServerLoad {
        server: Host,
        second: u64,
        load: ServerLoad,
    },
    /// The calls that some nodes made in one second. Several such lines add up.
    Calls {
        second: u64,
        calls: Calls,
    },
    MachineLoad {
        second: u64,
        load: MachineLoad,
    },
    /// A node has ended a phase of its return. No check rests on this, since the process itself says it.
    Reached {
        node: u32,
        phase: Phase,
        spent: Spent,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Block {
    pub hash: Hash,
    pub parent: Hash,
    pub height: u32,
    /// The work of this block alone, in any one unit.
    pub work: u64,
    /// False if full nodes reject this block itself.
    pub valid: bool,
    /// The txids of the traders' swaps in it.
    pub swaps: Vec<Hash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Synced,
    Unsynced,
    Conflict,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    /// When the call was made; for a long poll, when the answer reached the caller's socket.
    pub sent: Millis,
    pub state: State,
    /// Whether the figures were given as confirmed (status 200) or as last verified (503).
    pub confirmed: bool,
    /// Shared, so that the model builds one for all nodes that are at one block.
    pub figures: Option<Arc<Figures>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Figures {
    pub block: Hash,
    pub height: u32,
    /// Token addresses, each with its balance in the smallest unit.
    pub balances: Vec<(String, u64)>,
    /// In the order of its bytes, if the node tells it.
    pub ledger_hash: Option<[u8; 32]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SwapEntry {
    pub txid: Hash,
    /// The height of the block that holds it, if the node says that one does.
    pub height: Option<u32>,
}

/// Totals since the process started, apart from memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    /// Times that the ledger went back, for a reorganisation or to revalidate.
    pub rollbacks: u64,
    /// All bytes from peers and providers, the wallet's search and offers aside.
    pub bytes_received: u64,
    /// Uncompressed bytes of the bundles applied.
    pub bundle_bytes: u64,
    /// Private memory now, or 0 if it is not measured.
    pub memory_bytes: u64,
}
