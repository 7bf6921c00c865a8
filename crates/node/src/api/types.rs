//! The replies of the routes that every node has. Clients in Rust can read them with these types.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use kestrel_chain::{BlockHash, BlockId};
use kestrel_ledger::{LedgerHash, Tokens};
use kestrel_protocol::{CatchUp, Evidence, Reach, Reason, Standing, State};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::View;

/// A base-chain block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Block {
    #[schema(value_type = String)]
    pub hash: BlockHash,
    pub height: u32,
}

impl From<BlockId> for Block {
    fn from(BlockId { height, hash }: BlockId) -> Self {
        Self { hash, height }
    }
}

impl From<Block> for BlockId {
    fn from(Block { hash, height }: Block) -> Self {
        Self { height, hash }
    }
}

/// The node's state, with its reason.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Condition {
    /// `synced`, `unsynced` or `conflict`. Only `synced` confirms a balance or signs a swap.
    #[schema(value_type = String, example = "synced")]
    pub state: State,
    /// The reason, for people.
    pub reason: String,
    /// The reason, for programs.
    #[schema(value_type = String, example = "current")]
    pub code: Reason,
    /// Pass it as `after` to wait for the next change.
    pub cursor: String,
}

impl From<&View> for Condition {
    fn from(view: &View) -> Self {
        Self {
            state: view.state(),
            reason: view.reason.to_string(),
            code: view.reason,
            cursor: cursor(view.reason, view.block()),
        }
    }
}

pub(crate) fn state_name(state: State) -> &'static str {
    match state {
        State::Synced => "synced",
        State::Unsynced => "unsynced",
        State::Conflict => "conflict",
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", state_name(self.state), self.reason)
    }
}

/// Changes with the reason, and with the block only while synced: catching up wakes no long poll.
pub(super) fn cursor(reason: Reason, shown: BlockId) -> String {
    if reason.state() == State::Synced { shown.hash.to_string() } else { format!("{reason:?}") }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatusReply {
    #[serde(flatten)]
    pub condition: Condition,
    /// The block shown when synced; otherwise the last one verified.
    pub block: Block,
    /// The highest block up to `block` that most of the roster back. Null if the node knows of none.
    #[serde(default)]
    pub certified: Option<Block>,
    /// The best undisputed block that the node knows of.
    pub target: Block,
    /// Null unless the node is unsynced and lacks more than a few new blocks.
    #[serde(default)]
    pub catch_up: Option<Progress>,
    /// The names of the providers that are unheard or lag, and that a start or a base-coin total still waits for.
    #[serde(default)]
    pub waiting_for: Vec<String>,
    /// How many seconds the node takes the system clock to be ahead, by the word of its owner, or of the monitors and most of the providers.
    #[serde(default)]
    pub clock_offset_s: u64,
    #[serde(flatten)]
    pub storage: Storage,
    /// Whether it serves other nodes, as a lite node does once they have reached it.
    pub relaying: bool,
    /// How other nodes can reach it: `direct`, `mapped`, `punched`, `random_ports`, `tcp_only` or `unknown`.
    #[schema(value_type = String, example = "punched")]
    #[serde(default)]
    pub reach: Reach,
    /// The same, for people.
    #[serde(default)]
    pub reach_reason: String,
    /// Whether it has been told to stop.
    #[serde(default)]
    pub stopping: bool,
    /// Whether it has the setting for metered lines.
    #[serde(default)]
    pub metered: bool,
    /// The SOCKS5 proxy through which it makes every connection, if it has one.
    pub proxy: Option<String>,
    #[serde(default)]
    pub traffic: Traffic,
    /// The release snapshot that the network file pins: `none`, `signed`, `unsigned` or `revoked`. The node uses only a signed one. One that its own replay has refuted counts as revoked.
    #[schema(example = "signed")]
    #[serde(default)]
    pub release: String,
    /// For people: why the node does not use that snapshot. Null if it does, or if none is pinned.
    pub release_warning: Option<String>,
    /// The network's name.
    pub network: String,
    /// The program's version.
    pub version: String,
    /// A later release that the maintainer has announced, if there is one.
    pub update: Option<Update>,
}

/// The maintainer's signed word of a release that this node lacks. The node installs nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Update {
    /// The new release: its program's version, and after a `+` the height of any snapshot.
    #[schema(example = "0.5.1+1400")]
    pub version: String,
    /// This node's release, in the same form.
    pub installed: String,
    /// One line from the maintainer, which may be empty. Show it as plain text.
    pub text: String,
}

/// What the node has exchanged with others today, with the packets' headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Traffic {
    /// The last midnight in the computer's time zone, in Unix seconds.
    pub since_unix: u64,
    /// The next one, at which the count begins again.
    pub until_unix: u64,
    pub received_bytes: u64,
    pub sent_bytes: u64,
}

/// How far a catch-up has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    /// The ledger's height when it began.
    pub from: u32,
    /// The ledger's height now.
    pub height: u32,
    /// The height that most providers say they have reached.
    pub goal: u32,
    /// An estimate from the recent pace. Null until a block has been applied.
    pub seconds_left: Option<u64>,
}

impl Progress {
    pub(super) fn new(catch_up: CatchUp, now: Duration) -> Self {
        let CatchUp { from, applied, goal, .. } = catch_up;
        let seconds_left = catch_up.time_left(now).map(|left| left.as_secs_f64().ceil() as u64);
        Self { from, height: applied, goal, seconds_left }
    }
}

/// What a crash would leave, and what the last start found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Storage {
    /// The newest complete snapshot.
    pub snapshot: Option<Block>,
    pub resumed: Option<Resumed>,
}

/// The state that the node found on its disk, before it replayed any logged block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Resumed {
    pub block: Block,
    #[schema(value_type = String)]
    pub ledger_hash: LedgerHash,
}

/// Balances, all from the ledger at one block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Figures {
    pub block: Block,
    /// The highest block up to `block` that most of the roster back. Null if the node knows of none.
    #[serde(default)]
    pub certified: Option<Block>,
    #[schema(value_type = String)]
    pub ledger_hash: LedgerHash,
    /// By address as it was asked, in the smallest unit.
    #[schema(value_type = BTreeMap<String, String>)]
    pub balances: BTreeMap<String, Tokens>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ConfirmedBalances {
    #[serde(flatten)]
    pub condition: Condition,
    #[serde(flatten)]
    pub figures: Figures,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnconfirmedBalances {
    #[serde(flatten)]
    pub condition: Condition,
    /// True at their block, which may be old or on an abandoned fork. Do not act on them.
    /// Absent if the stored ledger is damaged, or its entries are still in doubt.
    pub last_verified: Option<Figures>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProvidersReply {
    #[serde(flatten)]
    pub condition: Condition,
    pub block: Block,
    pub target: Block,
    /// The roster's number.
    pub roster: u32,
    pub providers: Vec<ProviderEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProviderEntry {
    /// Its place in the roster.
    pub id: u8,
    pub name: String,
    pub key: String,
    pub addresses: Vec<String>,
    /// `current`, or why its word does not count.
    #[schema(value_type = String, example = "current")]
    pub standing: Standing,
    /// The node has yet to judge it, so `standing` is likely to change.
    #[serde(default)]
    pub checking: bool,
    /// The standing, for people.
    pub reason: String,
    /// The block that it last signed.
    pub tip: Option<Block>,
    /// The last block that its tip shares with the best chain.
    pub fork_height: Option<u32>,
    pub heard_ms_ago: Option<u64>,
    /// Blocks that it says are invalid.
    pub dissents: Vec<Block>,
    /// It is barred: its noes count for nothing while its side is dead and trails by 3.
    pub overruled: bool,
    /// The latest blame, kept after it lapses.
    pub blame: Option<BlameEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlameEntry {
    /// What it did, for people.
    pub reason: String,
    #[schema(value_type = Object)]
    pub evidence: Evidence,
    /// How often it has been blamed.
    pub count: u32,
    /// When the blame lapses, in Unix seconds.
    pub until_unix: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AcceptedClock {
    /// How many seconds the node now takes the system clock to be ahead.
    pub clock_offset_s: u64,
    /// The time that it goes by, in Unix seconds.
    pub time_unix: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PublishedRoster {
    /// The roster's number.
    pub roster: u32,
    /// How many peers the node has to pass it to.
    pub peers: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PublishedNotice {
    /// The release that the notice announces.
    pub version: String,
    /// How many peers the node has to pass it to.
    pub peers: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NewestNotice {
    /// The release that the notice announces. Null if there is no notice.
    pub version: Option<String>,
    pub serial: Option<u64>,
    /// The key that signs releases, by the newest delegation. Null if the network has no maintainer.
    #[serde(default)]
    pub release_key: Option<String>,
    #[serde(flatten)]
    pub poll: NoticePoll,
}

/// What came of asking every provider of the roster for its newest notice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NoticePoll {
    /// How many have just answered.
    pub providers: usize,
    /// How many can't, since they speak only a later version of the wire.
    pub upgraded: usize,
    /// How many others gave no answer.
    pub silent: usize,
}

/// A preview as JSON. A key that was `given` with the dry run takes the place of its own, since a new key
/// would mean a new order.
pub fn with_key(preview: &impl Serialize, given: Option<&str>) -> serde_json::Value {
    let mut preview = serde_json::json!(preview);
    if let Some(key) = given {
        preview["key"] = key.into();
    }
    preview
}
