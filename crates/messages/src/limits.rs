//! The limits on which wallets, relays and providers must agree.

use std::time::Duration;

/// Full nodes relay no larger transaction.
pub const MAX_RELAYED_VBYTES: u64 = 100_000;
/// The most that providers' estimates can make the wallet pay, since all of them may lie.
pub const MAX_ESTIMATE_KVB: u64 = 100_000;
/// The rate while no provider has an estimate.
pub const FALLBACK_FEE_KVB: u64 = 2_000;
/// The unconfirmed ancestors that one side of a swap may show the other.
pub const MAX_PARENT_BYTES: usize = 32_000;
/// The longest OP_RETURN script that every full node relays.
pub const MAX_PAYLOAD_BYTES: usize = 83;
/// Full nodes take a transaction with at most this many unconfirmed ancestors or descendants,
/// itself included, and this many virtual bytes in them.
pub const MAX_RELAYED_CHAIN: usize = 25;
pub const MAX_RELAYED_CHAIN_VBYTES: u64 = 101_000;

/// Peers that are asked for a new block's filter before a provider is, and the time before each next.
pub(crate) const RELAY_TRIES: u32 = 3;
pub(crate) const RELAY_PATIENCE: Duration = Duration::from_millis(250);
/// The same time once no peer is left, and the providers that signed the filter are being asked.
pub(crate) const SIGNER_PATIENCE: Duration = Duration::from_millis(750);
/// How long a relay keeps a call for a filter that it lacks.
pub(crate) const RELAYED_CALL_TIME: Duration = Duration::from_secs(15);
/// A relay fetches filters for the annexes of this many of the newest blocks.
pub(crate) const RELAYED_BLOCKS: u32 = 4;
/// It does the same for the waypoints among this many, which a fork or a burst may bring at once.
pub const SURGE_BLOCKS: u32 = 80;
/// Filters that a relay keeps for others: about half an hour's.
pub(crate) const RELAYED_FILTER_BYTES: usize = 512 << 10;
/// How long a call for an addendum waits. It is short, since a peer may have only 16 calls open.
pub(crate) const VOUCHER_TIME: Duration = Duration::from_secs(2);
/// A node that has been told that there is no addendum tells its callers the same for this long.
pub(crate) const VOUCHER_PAUSE: Duration = Duration::from_millis(400);

/// Transactions on their way to one provider at once, out of the 16 calls that it lets a peer have open.
pub(crate) const SUBMISSIONS_AT_ONCE: usize = 8;
/// The pause before each further try to hand a provider a transaction.
pub(crate) const SUBMIT_PAUSES: [Duration; 3] =
    [Duration::from_millis(500), Duration::from_secs(3), Duration::from_secs(10)];
/// The busy providers that get a transaction at once. That is one more than are bad on an ordinary day.
pub(crate) const BUSY_PROVIDERS_ASKED: usize = 5;
/// How long the others may still get it, and how often a node looks whether they have recovered.
pub(crate) const BUSY_WAIT: Duration = Duration::from_secs(60);
pub(crate) const BUSY_POLL: Duration = Duration::from_secs(1);
/// The providers that are asked whether an accepted swap still stands.
pub(crate) const RECHECKED_PROVIDERS: usize = 2;
/// How long a refusal by the first providers to answer waits for the others.
pub(crate) const REFUSAL_PATIENCE: Duration = Duration::from_secs(1);

/// The most blocks and prefixes in one lookup. A listing stops growing at this many hits.
pub const LOOKUP_BLOCKS: u32 = 65_536;
pub const MAX_PREFIXES: usize = 16_384;
pub const MAX_HITS: usize = 8_192;
/// The prefixes in a lookup that is to be proven, whose answer then stays near 1 MB at most.
pub const MAX_PROVEN_PREFIXES: usize = 4_096;
/// Entries in one opening, so that it fits a message even if it asks about the busiest keys.
pub(crate) const MAX_OPENED_ENTRIES: usize = 300_000;
/// An opening may stop once it has this many of the hits that were asked for. The rest of its room is
/// for its last bucket, and for the hits' neighbours.
pub(crate) const FULL_OPENING_HITS: usize = MAX_OPENED_ENTRIES / 3;
/// Nodes in one opening. They take 2 bits each in a message, and far more in memory.
pub(crate) const MAX_OPENED_NODES: usize = 1 << 20;
/// Parts in a commitment: enough for 60 years.
pub(crate) const MAX_PARTS: usize = 1_024;
/// Hashes in one step of a bisection, which take 4 KB, and entries. A bucket has about 1,200 of those.
pub(crate) const MAX_STEP_HASHES: usize = 256;
pub(crate) const MAX_STEP_ENTRIES: usize = 32_768;
/// Steps that a relay asks of one provider at once.
pub(crate) const RELAYED_STEPS: usize = 4;
/// The bytes a second that a provider sends in openings and whole blocks: a third of its line.
pub const STAND_IN_RATE: u64 = 4_000_000;
/// Calls for those that may wait their turn, which is about 6 s of work.
pub const WAITING_STAND_INS: usize = 64;
/// The wallet's own transactions that one submission may name as those that it replaces.
pub const MAX_NAMED_RIVALS: usize = 64;
/// The tags of relayed transactions that a provider remembers. At full load they last about six blocks.
pub const REMEMBERED_TAGS: usize = 20_000;
/// Blocks in one query for filters or their hashes, and in a digest.
pub const MAX_QUERY_BLOCKS: usize = 16;
/// Headers in one reply.
pub const MAX_QUERY_HEADERS: usize = 1_000;
/// Outputs in one query for whether they are unspent.
pub const MAX_QUERY_OUTPUTS: usize = 64;
/// Transactions in one submission: one and its unconfirmed ancestors.
pub const MAX_PARCEL_TRANSACTIONS: usize = 25;
/// No block's filter is larger. A block has under 25,000 items, which take at most 21.5 bits each.
pub const MAX_FILTER_BYTES: usize = 70_000;
/// A reply with filters stops growing at this size.
pub const REPLY_BYTES: usize = 1_000_000;
/// A reply with proofs stops growing at this size apart from the coinbase, or at the coinbase's if that is more.
pub(crate) const PROOF_REPLY_BYTES: usize = 250_000;
/// Transactions in one reply with proofs. No block holds more.
pub(crate) const MAX_PAGE_TRANSACTIONS: usize = 17_000;
/// Replies that the proofs of one block can take. A block holds at most 17,000 transactions, which
/// come to 9.2 MB with their branches.
pub const MAX_PROOF_PAGES: usize = 40;
/// The abandoned branches that a provider names, and in which a wallet has it look for ancestors.
pub const MAX_STALE_TIPS: usize = 32;
/// An offer's ending has one input and three outputs, which take about 230 bytes.
pub(crate) const MAX_ENDING_BYTES: usize = 300;
/// The most endings that one call leaves with a provider.
pub const MAX_QUERY_ENDINGS: usize = 32;
/// Characters kept of a provider's reason for refusing a transaction.
pub const MAX_REASON_CHARS: usize = 120;
/// The bytes of no use that a provider may send in a run. Each further one delays its next call by as
/// long as it takes at the second rate, in bytes a second.
pub(crate) const FREE_WASTE: usize = 2_000_000;
pub(crate) const WASTE_RATE: usize = 1_000;
/// Only a few kinds of answer are ever larger.
pub(crate) const SMALL_ANSWER_BYTES: usize = 100_000;
