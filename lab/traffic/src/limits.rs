//! The sizes and amounts that define a generated world. Changing one changes every history.

use bitcoin::Amount;

/// The first byte of a token transaction's id, unless a history names another.
pub const MARK: u8 = b'K';
/// The usual time between blocks, which gives a million in two years.
pub(crate) const SPACING_S: u32 = 63;
/// The usual retarget period.
pub(crate) const RETARGET_BLOCKS: u32 = 2016;

/// What a block may pay its miner beyond the fees.
pub const SUBSIDY: Amount = Amount::ONE_BTC;
/// Token units that the genesis issues. Half go to the faucets.
pub const TOKEN_SUPPLY: u64 = 2_100_000_000_000_000;
/// Independent faucets, so that full nodes can each run one without double spends.
pub const FAUCETS: u32 = 16;

const SATS_PER_COIN: u64 = 100_000_000;
/// Base coin that pays for all generated traffic.
pub(crate) const TREASURY_SATS: u64 = 8_000_000 * SATS_PER_COIN;
/// Base coin in each faucet.
pub(crate) const FAUCET_SATS: u64 = 100_000 * SATS_PER_COIN;
/// Base coin on an output that exists to carry tokens.
pub(crate) const CARRIER_SATS: u64 = 546;

/// Plain coins kept in circulation: as many as token outputs, within this range.
pub(crate) const PLAIN_COINS: std::ops::RangeInclusive<u32> = 16..=131_072;
/// Outputs of one fan-out transaction.
pub(crate) const FAN_OUT_WIDTH: u32 = 250;
/// Fan-out transactions in one block, which about fills it.
pub(crate) const FAN_OUTS_PER_BLOCK: u32 = 72;

/// Share of outputs, in percent, that go to the busy owners.
pub(crate) const BUSY_PERCENT: u32 = 15;
/// There are 2^this busy owners, and each doubling of rank halves an owner's traffic.
pub(crate) const BUSY_RANK_BITS: u32 = 8;

/// Keys in each of a wallet's rings, as in the product.
pub(crate) const RING_KEYS: u32 = 500;
/// The plain coins that one wallet can hold. Further proceeds leave circulation.
pub(crate) const PURSE_SLOTS: u32 = 64;

/// Random slots tried before the coin table is searched in order. A fifth of it is vacant.
pub(crate) const RANDOM_PROBES: u32 = 100;
/// Weight units left for the header, the count and the coinbase.
pub(crate) const RESERVED_WEIGHT: u64 = 4_000;
/// Fewer transactions than this are not worth handing to other threads.
pub(crate) const PARALLEL_FROM: usize = 32;

/// A world can branch off any remembered block. It forgets the oldest beyond this many blocks...
pub(crate) const REMEMBERED_BLOCKS: usize = 20_000;
/// ...or this many transactions: 280 mean blocks, or 120 full ones.
pub(crate) const REMEMBERED_TXS: usize = 600_000;
