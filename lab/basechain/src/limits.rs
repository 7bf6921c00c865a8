//! Consensus and policy limits.

use std::time::Duration;

use bitcoin::{FeeRate, Weight};

/// Blocks before a coinbase can be spent.
pub const COINBASE_MATURITY: u32 = 100;
/// The length of a coinbase's script, in bytes.
pub const COINBASE_SCRIPT_BYTES: std::ops::RangeInclusive<usize> = 2..=100;

/// The least that a pending transaction pays, and that a replacement adds.
pub const RELAY_FEE: FeeRate = FeeRate::BROADCAST_MIN;
/// What `estimatesmartfee` answers for 1,000 virtual bytes, until other traffic has bid more for so many blocks.
pub const ESTIMATED_FEE_KVB: u64 = 2_000;
pub const ESTIMATE_LAG_BLOCKS: u32 = 6;
/// The heaviest pending transaction.
pub const MAX_PENDING_WEIGHT: Weight = Weight::from_wu(400_000);
/// Transactions in a mempool.
pub const MAX_MEMPOOL_TXS: usize = 50_000;

/// A block with fewer transactions than this is handled on the calling thread alone.
pub const PARALLEL_FROM: usize = 64;

/// A request's body: a full block in hex, with room to spare.
pub const MAX_REQUEST_BYTES: usize = 32 << 20;
/// A reply's body, which may list every block.
pub const MAX_REPLY_BYTES: u64 = 1 << 30;
/// How long a client waits for a reply. Preparing many full blocks takes a while.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a request for news is held open.
pub const NEWS_WAIT: Duration = Duration::from_secs(10);
/// The pause before asking an absent peer again.
pub const PEER_RETRY: Duration = Duration::from_millis(200);
