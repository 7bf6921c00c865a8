//! Every limit of the search.

use std::ops::Range;
use std::time::Duration;

pub(crate) use kestrel_messages::limits::*;

/// Blocks on top of a transaction that make it final.
pub const FINAL_DEPTH: u32 = 6;
/// Blocks between writes of the wallet's position, while nothing else changes.
pub(crate) const QUIET_SAVE_BLOCKS: u32 = 50;
/// How far the search may lag while the wallet still signs. It always lags just after a block.
pub const MAX_SIGNING_LAG_BLOCKS: u32 = 128;
/// Links that are remembered as searched. One root has under 100 peaks.
pub(crate) const MAX_SEARCHED_LINKS: usize = 1_024;

/// A wallet that nobody has asked about for this long, and that expects nothing, searches this often.
pub const IDLE_SEARCH: Duration = Duration::from_secs(600);
/// It also searches once it is this far behind.
pub(crate) const IDLE_LAG_BLOCKS: u32 = 12;
/// How long signing waits for slower providers before it goes on without them, and the blocks of the
/// quickest one's lead that add a second to that.
pub const SEARCH_GRACE: Duration = Duration::from_secs(5);
pub(crate) const GRACE_BLOCKS_PER_SECOND: u32 = 4_096;
/// The same for a provider that the rest of the network has not heard either.
pub(crate) const DEAD_PROVIDER_GRACE: Duration = Duration::from_millis(1_500);
/// The first and the longest pause before a question that has failed is asked again.
pub(crate) const SEARCH_BACKOFF: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(60);

/// How long the figures wait for each answer about the blocks of a stuck provider.
pub(crate) const LAGGARD_PATIENCE: Duration = Duration::from_secs(45);
/// The same for signing, about the blocks of any provider.
pub(crate) const SILENT_PATIENCE: Duration = Duration::from_secs(120);
/// How long either waits for all answers together.
pub(crate) const ANSWERING_PATIENCE: Duration = Duration::from_secs(240);
/// How often those times are read.
pub(crate) const PATIENCE_TICK: Duration = Duration::from_secs(5);

/// A gap of at most so many blocks is *short*. The wallet takes each one's table, or else the block itself.
pub const SHORT_GAP_BLOCKS: u32 = 16;
/// How long a provider may trail most others before a wallet in use reads a short gap itself. One that
/// the node does not hear gets twice as long, in which monitors may report it down.
pub(crate) const OVERDUE_ROOT: Duration = Duration::from_secs(1);
/// A wallet reads so many blocks that quickly in each such time.
pub(crate) const QUICK_BLOCKS: (usize, Duration) = (12, Duration::from_secs(3_600));
/// Otherwise it waits this long, in which a provider that is down or late lapses. A longer gap is never read, and
/// after this time it holds only the total.
pub(crate) const WHOLE_BLOCK_PATIENCE: Duration = Duration::from_secs(60);

/// The rounds of one poll, and the pause before the next poll if they were not enough.
pub(crate) const MAX_ROUNDS: usize = 32;
pub(crate) const ROUNDS_PAUSE: Duration = Duration::from_millis(100);
/// A root that is so far above the node's best header is left alone, or each poll could have thousands of peaks to read.
pub(crate) const MAX_ROOT_LEAD_BLOCKS: u32 = 1_000_000;
/// The steps of one walk down a root's tree.
pub(crate) const WALK_STEPS: usize = 256;
/// Once the open tables under one provider's roots take so much memory, only the next of each root goes on.
pub(crate) const MAX_READING_BYTES: usize = 8 << 20;
/// What a hit takes of that, and of its signers' allowance.
pub(crate) const HIT_BYTES: usize = 32;
/// A table with more hits than this is opened further only once all of them are proved.
pub(crate) const MAX_UNPROVED_HITS: usize = 20_000;
/// Tables of one root that are searched at once.
pub(crate) const OPEN_TABLES: usize = 64;
/// Blocks of one table whose proofs are sought at once.
pub(crate) const OPEN_BLOCKS: usize = 16;
/// Calls that one provider is to answer at once.
pub(crate) const OPEN_ERRANDS: usize = 8;
/// The same for one whose time is running. It takes no more from one peer.
pub(crate) const OPEN_TIMED_ERRANDS: usize = 16;
/// Guesses at the proof of one hit, and at a page of headers.
pub(crate) const USUAL_PROOF_BYTES: usize = 1_000;
pub(crate) const USUAL_HEADERS_BYTES: usize = 80 * MAX_QUERY_HEADERS;
/// The patience of a call to the first provider that is asked, if that has been quick.
pub(crate) const SECOND_ASK: Duration = Duration::from_secs(1);
/// That of other calls. A provider that has taken this long is slow.
pub(crate) const SLOW_ANSWER: Duration = Duration::from_secs(3);
/// Once this many have failed to open one table, the wallet takes the blocks' own tables from relays instead.
pub(crate) const SWAMPED_PROVIDERS: usize = 3;
/// A provider that has taken longer gives way to one that has not been asked yet.
pub(crate) const UNTRIED_DELAY: Duration = Duration::from_secs(2);
/// What the search may fetch for one provider's roots: the bytes at once, and then for each second. Providers
/// with the same root share the cost.
pub(crate) const ROOT_ALLOWANCE: (u32, u32) = (24_000_000, 8_000);
/// A wallet with more deposit keys takes recent blocks' own tables from relays, and asks providers for no opening.
pub(crate) const WIDE_WALLET_KEYS: usize = 5_000;
/// Honest tables cost it about as much more, so its allowance is that many times as large.
pub(crate) const WIDE_WALLET_ALLOWANCES: usize = 10;
/// Proofs that are taken before the ledger has their blocks, and the outputs in those whose spends are
/// looked up early.
pub(crate) const MAX_UNVERIFIED_BYTES: usize = 4 << 20;
pub(crate) const MAX_UNVERIFIED_OUTPUTS: usize = 1_024;
