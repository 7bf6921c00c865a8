//! The ways in which a provider or a relaying peer can misbehave.

use serde::{Deserialize, Serialize};

/// One kind of misbehaviour. Those about statements have no effect on a peer, which signs none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Lie {
    /// Hides a token transaction of each block that has one.
    Omit,
    /// Hides a quarter of the token transactions, and signs the hash of a ledger without them.
    CoverUp,
    /// Adds a token transaction that the block does not hold.
    Invent,
    /// Swaps two transactions of each block.
    Reorder,
    /// Cuts block data and the index's objects short. As a provider, signs and opens an index of empty blocks.
    Truncate,
    /// Flips bits in block data.
    Corrupt,
    /// Serves runs whose names no ledger knows, and for half of them refuses the glossary.
    FalseNames,
    /// Signs a ledger hash that no replay gives.
    WrongLedgerHash,
    /// Signs its true tip, and never a ledger hash, as if it were always replaying.
    NoLedgerHash,
    /// Serves one run with token transactions left out, under a proof that verifies, and signs the
    /// hashes of the ledger that results. Only the model's stand-in for the proof system allows that.
    ForgeProof,
    /// Signs past ledger hashes that go wrong at some block, when a node asks for them in a dispute.
    FalseDispute,
    /// Leaves every request for its past ledger hashes unanswered.
    ShunDisputes,
    /// Stays this many blocks behind its full node.
    Stale { blocks: u32 },
    /// Keeps signing fresh heartbeats for the tip that it had when the lie began.
    Frozen,
    /// Keeps its connections open and sends nothing.
    Silent,
    /// Holds every message back.
    Slow { delay_ms: u32 },
    /// Announces blocks and never serves their data.
    Withhold,
    /// Serves block data just often enough to look alive.
    Trickle,
    /// Sends messages that nobody asked for, as fast as its line allows.
    Flood,
    /// Acknowledges transactions and never passes them on. It passes on no offer or taker's call
    /// either, and calls every coin spent.
    DropSwaps,
    /// Sends old statements in place of new ones.
    ReplayStatements,
    /// Offers a long branch of headers with too little work.
    LowWorkHeaders,
    /// Rejects each valid block until the next one comes.
    FalseDissent,
    /// The same, but says only that it lacks the block.
    FalseLack,
    /// Rejects its true tip in its answers to nonces, and signs it in all other statements.
    DissentWhenAsked,
    /// Rejects the first block after the lie began, and never withdraws that.
    StubbornDissent,
    /// Follows, signs and serves the branch of the invalid miner, when that has the most work.
    InvalidBlocks,
    /// Tells each caller that it comes from another address than it does.
    FalseAddress,
    /// Introduces nodes under false keys, and says that it has opened its router when it has not.
    FalseIntroductions,
    /// Sends arbitrary well-formed, well-signed messages, and drops, delays or repeats its honest
    /// ones. The plot decides which, and when.
    Babble,
    /// Signs and serves blocks as usual, and leaves every call of a wallet unanswered.
    IgnoreWallets,
    /// As a monitor, reports as many providers long down as a node could believe.
    FalseOutages,
    /// Signs an index's root that fits no data, and another at each block.
    FalseAnnex,
    /// Signs no annex.
    NoAnnex,
    /// Answers wallets, but for one call in two, which the plot picks by its contents.
    IgnoreSomeWallets,
}

impl Lie {
    /// Whether telling this lie can amount to telling `other`.
    pub fn may_include(self, other: Lie) -> bool {
        self == other || self == Lie::Babble || other == Lie::FalseDissent && self.is_dissent()
    }

    /// Whether it is a way of dissenting from valid blocks.
    pub fn is_dissent(self) -> bool {
        use Lie::*;
        matches!(self, FalseDissent | FalseLack | DissentWhenAsked | StubbornDissent)
    }
}

/// What one host lies about from now on. It replaces the host's earlier lies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lying {
    pub lies: Vec<Lie>,
    /// The share of its peers that it lies to. The rest get honest answers.
    #[serde(default = "everyone")]
    pub toward: f64,
    /// Whether all hosts of the step tell the very same lies.
    #[serde(default)]
    pub together: bool,
    /// Decides which transaction is hidden, which hash is signed and who is lied to. The
    /// expansion fills it in, with one value for all hosts that lie `together`.
    #[serde(default)]
    pub plot: u64,
}

fn everyone() -> f64 {
    1.0
}
