//! Every limit and time-out of a provider's dealings with its full node.

use std::ops::RangeInclusive;
use std::time::Duration;

/// For one connection to the full node.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A full node can hold its main lock for a long time while it flushes its coin database.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// Between two tries of a call that got no verdict.
pub const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// A call that finds the full node's queue full is tried for longer than a long poll holds one of its threads.
pub const FULL_QUEUE_TRIES: u32 = 100;
pub const FULL_QUEUE_PAUSE: Duration = Duration::from_millis(20);
/// With its MWEB extension a Litecoin block can have 25 MB, which is 50 MB in hex.
pub const MAX_REPLY_BYTES: u64 = 64 << 20;

/// Blocks fetched at once. With the long poll, this fills the four RPC threads that older full nodes have.
pub const PARALLEL_FETCHES: usize = 3;

/// Bitcoin Core 0.21.1, the first release that enforces taproot on the main chain.
pub const OLDEST_VERSION: u32 = 210_100;
/// Litecoin Core 0.21.5.7, the first release that enforces the main chain's soft fork at height 3,172,640.
pub const OLDEST_LITECOIN_VERSION: u32 = 210_507;
/// The `datacarriersize` that lets every recovery through, and Bitcoin Core 30's default. A recovery
/// carries the whole transaction that detached the tokens, and that block's coinbase.
pub const RECOVERY_DATA_BYTES: usize = 100_000;
/// What a replacement must add for each 1,000 virtual bytes, in whole coins, unless the full node is set otherwise.
pub const USUAL_INCREMENTAL_FEE: f64 = 0.000_01;
/// Mempool transactions that the check looks through for one that it can offer a rival to.
pub const SAMPLED_TRANSACTIONS: usize = 200;
/// A greater difference between the clocks of the full node and its peers is reported.
pub const CLOCK_SLACK_S: u64 = 60;

/// Wallets' submissions, and apart from them their searches, that are being answered. Past this, the address
/// with the most gives way. A call counts once for each [`WALLET_CALL_BYTES`] of its length.
pub const WAITING_WALLET_CALLS: usize = 1_024;
pub const WALLET_CALL_BYTES: usize = 32 << 10;
/// Calls to the full node at once, for wallets' transactions, for their blocks, and for the rows of their books.
pub const PARALLEL_SUBMISSIONS: usize = 4;
pub const PARALLEL_BLOCK_READS: usize = 2;
pub const PARALLEL_BOOK_CHECKS: usize = 2;
/// A query for ancestors is answered from the blocks that are read in this time.
pub const ANCESTORS_BUDGET: Duration = Duration::from_secs(2);
/// Whole blocks kept for proofs, at about 2 MB each.
pub const CACHED_BLOCKS: usize = 16;
/// Blocks that are read for one query for objects.
pub const NAMED_BLOCKS: usize = 16;
/// How long a submission waits for an ancestor that the full node has taken and does not hold yet, and
/// how often it is tried meanwhile. A caller gives up once its answer is 20 s overdue.
pub const ANCESTOR_WAIT: Duration = Duration::from_secs(15);
pub const ANCESTOR_POLL: Duration = Duration::from_millis(500);
/// Wallets are told the fee rate that should confirm within this many blocks, as of this long ago at most.
pub const FEE_TARGET_BLOCKS: u32 = 2;
pub const FEE_LIFETIME: Duration = Duration::from_secs(30);
/// A block with this weight had no room for all that were waiting. Some miners stop short of 4,000,000.
pub const FULL_BLOCK_WEIGHT: u64 = 3_600_000;

/// Calls that are worked on at once in one lane, and in all lanes for openings and for objects. Each may wait for the disk.
pub const PARALLEL_LOOKUPS: usize = 2;

/// The newest blocks that are indexed ahead of all other work, which covers an ordinary reorganisation.
pub const FOLLOWED_BLOCKS: u32 = 6;
/// A merge of up to this many bytes is made in memory. It takes about a second.
pub const SMALL_MERGE_BYTES: usize = 32 << 20;
/// What the index keeps in memory while the disk takes nothing: about 2,000 full blocks.
pub const UNSAVED_BYTES: usize = 192 << 20;
/// A root can be opened for this long after another has taken its place.
pub const ROOT_LIFETIME: Duration = Duration::from_secs(600);
/// While the index is being built, a longer root is signed after a pause that doubles within these.
pub const SHORT_ROOT_PAUSES: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(60);
/// Tries in a row, a [`RETRY_PAUSE`] apart, after which wallets are told that a block is pruned.
pub const UNREADABLE_TRIES: u32 = 45;
/// Between later tries, and between two sweeps of an idle index.
pub const INDEX_REST: Duration = Duration::from_secs(10);
/// How long a monitor waits for its own full node's copy of a block before it asks providers.
pub(crate) const OWN_BLOCK_PATIENCE: Duration = Duration::from_secs(2);
/// How long the full node has to follow most providers' block, and each of those to hand it over.
pub const FOREIGN_PATIENCE: Duration = Duration::from_millis(300);
/// The most steps in one try to index their branch.
pub const FOREIGN_BLOCKS: usize = 64;
/// `provider check` fails an upgrade whose index lacks more blocks, which take over a minute to read.
pub const UPGRADE_SLACK_BLOCKS: u32 = 1_920;

/// The most new blocks at once that are searched for spent offers.
pub const WATCHED_BLOCKS: usize = 32;
/// How often a provider asks its full node about the offers that are new in its book.
pub(crate) const OFFER_CHECK: Duration = Duration::from_secs(1);
/// How often a provider that is in no roster reads its full node's tip, for its index.
pub(crate) const UNLISTED_TIP_POLL: Duration = Duration::from_secs(2);

/// An archive reads its bundle log through at each start, and again after this long.
pub const ARCHIVE_CHECK: Duration = Duration::from_secs(24 * 60 * 60);
/// It tries again sooner if it could not get a block back.
pub const ARCHIVE_RETRY: Duration = Duration::from_secs(60 * 60);

/// No full node relays a transaction with more unconfirmed ancestors, whatever it pays.
pub(crate) const MAX_WEIGHED_ANCESTORS: usize = 64;

/// Offers whose endings a provider keeps, which take up to 20 MB. The book has room for fewer offers.
pub const MAX_ENDINGS: usize = 32_768;
/// The pause between two calls that give endings to one other provider, which so gets at most 100 KB a second.
pub(crate) const SHARING_GAP: Duration = Duration::from_millis(100);
/// How long such a call may take before it is made again.
pub(crate) const SHARING_TIMEOUT: Duration = Duration::from_secs(5);
/// An ending is kept for this long while the ledger lacks its offer, which may yet be mined or reopened.
pub const ENDING_GRACE_BLOCKS: u32 = 2_016;
/// An ending that no block has taken is sent for this long after its time.
pub const ENDING_TRIED_SECONDS: u64 = 30 * 86_400;
