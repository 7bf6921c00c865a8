//! What a node says about itself and its providers.

use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_ledger::LedgerHash;
use serde::{Deserialize, Serialize};

use crate::{Attendance, ConflictRecord, Presence, ProviderId, Statement};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// The only state that confirms a balance or signs a swap.
    Synced,
    Unsynced,
    Conflict,
}

/// Why a node is in its state. Serde gives the stable code, and `Display` the sentence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    #[error("the ledger is verified and current")]
    Current,
    #[error("just started or woke, and is asking the providers for the current block")]
    Starting,
    #[error("fetching and checking blocks")]
    CatchingUp,
    #[error("no provider has been heard lately")]
    NoProvider,
    #[error("every provider that can be heard is blamed or behind")]
    NoCurrentProvider,
    #[error("waiting for the providers to confirm the newest blocks")]
    AwaitingProviders,
    #[error(
        "the newest block is over 13 block intervals old, by this computer's clock or the providers'"
    )]
    ChainQuiet,
    #[error(
        "this computer's clock is ahead of the providers', so their newest block looks old; if it is wrong, set it or run `kestrel clock accept`"
    )]
    Clock,
    #[error("the providers speak a newer protocol: upgrade Kestrel")]
    Upgrade,
    #[error("the ledger can't be read or written: see the log")]
    LocalFault,
    #[error(
        "the provider's full node is unreachable, is not ready, or has pruned a block that the ledger needs: see the log"
    )]
    NoFullNode,
    #[error("no provider agrees with this node's ledger hash")]
    LedgerMismatch,
    #[error("at least half of the providers in reach say that the heaviest branch is invalid")]
    DisputedBranch,
}

impl Reason {
    pub fn state(self) -> State {
        match self {
            Self::Current => State::Synced,
            Self::LedgerMismatch | Self::DisputedBranch => State::Conflict,
            _ => State::Unsynced,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    pub reason: Reason,
    /// The block shown when synced; otherwise the last one verified.
    pub block: BlockId,
    /// The highest block up to that one which most of the roster back.
    pub certified: Option<BlockId>,
    /// The header that the ledger moves towards.
    pub target: BlockId,
    /// How far the system clock is taken to be ahead, on its owner's word.
    pub clock_offset: Duration,
    pub attendance: Attendance,
    /// From this elapsed time on, `Current` no longer holds. Read it through [`Status::reason_at`].
    pub valid_until: Duration,
}

impl Status {
    /// The reason as a reply at this elapsed time must give it.
    pub fn reason_at(&self, elapsed: Duration) -> Reason {
        match self.reason {
            Reason::Current if elapsed >= self.valid_until => Reason::NoProvider,
            reason => reason,
        }
    }
}

/// Whether a provider's word counts, and if not, why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    #[error("up to date")]
    Current,
    #[error("not heard lately")]
    Silent,
    #[error("more than 2 blocks from the best chain")]
    Behind,
    #[error("has lacked a new block for too long")]
    Late,
    #[error("signs a block whose header nobody supplies")]
    Unproven,
    #[error("caught in a lie")]
    Blamed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blame {
    pub provider: ProviderId,
    pub evidence: Evidence,
    /// How often it has been blamed. Each time doubles how long the blame lasts, up to 10 minutes.
    pub count: u32,
    /// When the blame lapses, in Unix seconds by this node's clock.
    pub until_unix: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    /// The bytes came over the provider's own authenticated connection.
    #[error("sent contents for block {} that don't match its header", block.height)]
    BadContents { block: BlockId },
    #[error("sent an invalid header after block {}: {cause}", parent.height)]
    BadHeader { parent: BlockId, cause: String },
    /// `agreed_by` signed the same hash as this node's replay.
    #[error("signed a wrong ledger hash for block {}", statement.claim.block.height)]
    WrongLedger { statement: Box<Statement>, replayed: LedgerHash, agreed_by: ProviderId },
}

/// One row of the table of providers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProviderReport {
    pub provider: ProviderId,
    pub standing: Standing,
    /// Its word on the chain and the mempool counts: it keeps pace, and is near the best chain.
    pub is_current: bool,
    /// It is current, and the node has the header of its tip.
    pub up_to_date: bool,
    pub presence: Presence,
    /// If it has fallen silent or failed to keep up, the last of the target's heights that it has signed.
    /// Below the headers in memory this is only an upper bound.
    pub stuck_at: Option<u32>,
    /// Its latest statement has an annex for wallets.
    pub signs_annex: bool,
    /// Not even relays have a statement of its for the last few blocks, though most providers are heard.
    pub seems_dead: bool,
    /// It is heard, and says that callers are filling its downlink. Calls that can wait should. It is owed and
    /// excused no more than any other provider.
    pub busy: bool,
    pub tip: Option<BlockId>,
    /// It has yet to give its ledger hash at that tip.
    pub replaying: bool,
    /// The last block that its tip shares with the best chain.
    pub fork_height: Option<u32>,
    /// The elapsed time at which its latest statement was signed, unless that is too old to count.
    pub heard_at: Option<Duration>,
    pub heard_ms_ago: Option<u64>,
    /// What its wall clock reads now, if it has answered a nonce.
    pub clock: Option<Duration>,
    pub dissents: Vec<BlockId>,
    /// It is barred: its noes count for nothing while its side is dead and trails by 3.
    pub overruled: bool,
    /// The latest blame, kept after it lapses.
    pub blame: Option<Blame>,
    pub conflicts: Option<ConflictRecord>,
}

/// Counters since the start, and a few gauges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    pub applied_height: u32,
    pub blocks_applied: u64,
    /// Blocks that came in runs, and not as bundles or slices.
    pub blocks_from_runs: u64,
    pub reorganisations: u64,
    pub revalidations: u64,
    /// Times that the ledger went back below its run proofs.
    pub proof_rollbacks: u64,
    /// Plain bundles that disputes over run proofs have cost.
    pub disputed_bundles: u64,
    /// The upload cap in bytes a second, as given or as measured.
    pub upload_rate: u64,
    pub outbound_peers: usize,
    pub inbound_peers: usize,
    pub peers_expelled: u64,
    /// Callers that were closed before their handshake, because greetings had used up their part of the uplink.
    pub callers_shed: u64,
    /// Nonces that this node has sent by datagram, repeats included.
    pub questions_sent: u64,
    /// What this provider or monitor has made of such questions.
    pub questions_answered: u64,
    pub cookies_sent: u64,
    pub questions_shed: u64,
    /// The reports that this node has taken from monitors, or that this monitor has signed.
    pub monitor_reports: u64,
    /// Bytes of slices and bundles of the newest few blocks.
    pub fresh_bytes_sent: u64,
    /// Bytes of older bundles, and of runs.
    pub history_bytes_sent: u64,
    /// The most copies of one new block that this node has sent, in hundredths.
    pub most_copies_percent: u64,
}
