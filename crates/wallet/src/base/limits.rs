//! Every limit of the wallet.

use std::ops::RangeInclusive;

pub use kestrel_messages::limits::*;
pub use kestrel_search::limits::*;

/// The BIP86 account that holds tokens: "KST" in ASCII.
pub const TOKEN_ACCOUNT: u32 = 0x4b_53_54;
/// Unpaid keys that a branch hands out in a row. It is BIP44's figure, so other wallets cope.
pub(crate) const GAP: u32 = 20;
/// Keys in each chain's ring. Every copy of a wallet must agree on it, so it can never shrink or grow.
/// `journal/key-ring.md` has the measurements behind it.
pub(crate) const RING_KEYS: u32 = 500;
/// Keys that are watched past the highest one paid, also outside the ring.
pub(crate) const LOOKAHEAD: u32 = 2 * GAP;
/// A wallet that may have been paid outside its rings knows this many more keys on each chain.
pub(crate) const FAR_KEYS: u32 = 10_000;
/// The far keys that one rescan may add to each chain. The wallet is busy while it derives them.
pub(crate) const MAX_MORE_KEYS: u32 = 50_000;
/// Keys in each deposit chain. `journal/desk.md` has what they cost.
pub const MAX_DEPOSIT_ADDRESSES: u32 = 200_000;
/// Deposit addresses that one call gives out.
pub const MAX_CUSTOMERS_AT_ONCE: usize = 1_000;
/// Argon2id's default cost: the second setting that RFC 9106 recommends.
pub const DEFAULT_KDF_MEMORY_MIB: u32 = 64;
pub(crate) const KDF_MEMORY_MIB: RangeInclusive<u32> = 8..=1024;
pub(crate) const KDF_PASSES: u32 = 3;
/// Fee rates that a trader may name, in base units for 1,000 virtual bytes.
pub(crate) const FEE_RATE_KVB: RangeInclusive<u64> = 1_000..=2_000_000;
/// A transaction is stuck once this many blocks have left it out. The first may have been under way already.
pub(crate) const STUCK_BLOCKS: u32 = 2;
/// `sendrawtransaction` refuses a transaction whose own fee rate is above this, by default.
pub(crate) const MAX_RELAYED_FEE_KVB: u64 = 10_000_000;
/// That leaves this much for the proof in a recovery.
pub(crate) const MAX_RELAYED_PROOF_BYTES: usize = 99_000;
/// An offer's reserve pays for a cancellation at this many times the estimate, within these rates.
pub(crate) const RESERVE_ESTIMATES: u64 = 3;
pub(crate) const RESERVE_RATE_KVB: RangeInclusive<u64> = 10_000..=MAX_ESTIMATE_KVB;
/// Inputs of each kind in one transaction. Twice this stays within the standard 100,000 vbytes.
pub(crate) const MAX_INPUTS: usize = 700;
/// Inputs that a maker may bring to a live swap. The taker pays the fee for them.
pub const MAX_SHARE_INPUTS: usize = 12;
/// The parents that one query for ancestors names.
pub(crate) const MAX_WANTED_ANCESTORS: usize = 1_000;
/// An offer gets no end while this computer's clock is further than this from every provider's.
pub(crate) const CLOCK_TOLERANCE_SECONDS: u64 = 120;
/// A spare's lock time is this long before the chain's median time, which a fork may take back.
pub(crate) const SPARE_BACKDATING_SECONDS: u32 = 86_400;
/// A fork this many blocks before a signing, which is about a day, may have left an ancestor unmined.
pub(crate) const TRACED_FORK_BLOCKS: u32 = 1_400;
/// A wallet takes no more of one transaction's abandoned ancestors from a provider that has added
/// this many bytes, or has added to them this often. Each time makes it search again.
pub(crate) const MAX_TRACED_BYTES: usize = 4 * MAX_PARENT_BYTES;
pub(crate) const MAX_TRACINGS: usize = 8;
/// The calls for them that one provider gets at one tip, since the branches that it names may be made up.
pub(crate) const MAX_TRACING_CALLS: usize = 128;
/// No further transaction's ancestors are asked of a provider that has this many such calls open.
pub(crate) const MAX_OPEN_TRACINGS: usize = 32;
/// What a wallet keeps of them from all providers and starts together.
pub(crate) const MAX_KEPT_ANCESTOR_BYTES: usize = 32 * MAX_TRACED_BYTES;
/// The largest proof of base coin that a wallet keeps to list its quotes against.
pub(crate) const MAX_STAKE_PROOF_BYTES: usize = 6_000;
/// Outputs into which a maker splits its stock. One swap can still take all of them.
pub(crate) const STOCK_OUTPUTS: usize = MAX_SHARE_INPUTS;
/// A maker wants one output for this many of the fills that its quotes allow.
pub(crate) const FILLS_PER_OUTPUT: usize = 4;
/// A quote's usual fee budget pays for this many splits, but is at most its price over `BUDGET_SHARE`.
pub(crate) const BUDGET_SPLITS: u64 = 4;
pub(crate) const BUDGET_SHARE: u64 = 20;
/// Parts into which one order may split an output.
pub const MAX_PARTS: u32 = 100;
/// Live quotes that a wallet may have open, and how long each may last.
pub const MAX_QUOTES: usize = 64;
pub const QUOTE_SECONDS: RangeInclusive<u32> = 1..=86_400;
/// How long a quote lasts unless its maker says otherwise.
pub const USUAL_QUOTE_S: u32 = 600;
/// How far the clock may be set back without ending a quote that lasts a day.
pub(crate) const CLOCK_STEP_SECONDS: u32 = 3_600;
/// Unconfirmed transactions that may be joined by spending before their outputs wait for a block.
/// It leaves room under [`MAX_RELAYED_CHAIN`] for a child that raises their fee, and for payees.
pub(crate) const MAX_CLUSTER: usize = 20;
/// The same for a swap whose taker pays from that very chain, and so lengthens it anyway.
pub(crate) const LONGEST_CHAIN: usize = MAX_RELAYED_CHAIN - 1;
/// Those with a cluster mempool count all that are joined by spending, and take this many.
pub(crate) const MAX_RELAYED_CLUSTER: usize = 64;
/// Blocks on top of base coin that left Litecoin's MWEB extension, before it can be spent.
pub(crate) const PEGOUT_MATURITY_BLOCKS: u32 = 6;
pub(crate) const COINBASE_MATURITY_BLOCKS: u32 = 100;
/// No base chain has more base units than this, so sums of a few stay far from overflow.
pub(crate) const MAX_COIN: u64 = 1 << 53;
/// Observed blocks remembered until the node shows them.
pub(crate) const MAX_SEEN_BLOCKS: usize = 4_096;
/// Bundles with news that are kept until they are saved. A failed save leaves any others to the search.
pub const UNSAVED_BUNDLE_BYTES: usize = 16_000_000;
/// Events kept for clients that resume a stream.
pub(crate) const MAX_EVENTS: usize = 10_000;
/// How many of them a stream takes in one turn at the wallet.
pub const EVENTS_AT_ONCE: usize = 64;
/// About what one change of a quote and its listing add to the file, and how many of those a compaction waits for.
pub(crate) const QUOTE_CHANGE_BYTES: u64 = 190;
pub(crate) const COMPACTED_CHANGES: u64 = 20_000;
pub(crate) const MAX_KEY_BYTES: usize = 200;
/// An offer with no reserve has cancellations signed ahead with the coins of this many transactions.
pub(crate) const PRESIGNED_COINS: usize = 32;
/// How many earlier keys' coins a preview weighs when it chooses its own.
pub(crate) const REMEMBERED_PREVIEWS: usize = 32;
/// Unasked, a cancellation may pay this many times the fees that its owner has agreed to for the item.
pub(crate) const RENEWAL_FEE_FACTOR: u64 = 2;
/// How often its rate is scaled down to fit. A fee is not quite in proportion to its rate.
pub(crate) const FEE_REDUCTIONS: usize = 3;
/// How long an offer with an end may last.
pub const OFFER_SECONDS: RangeInclusive<u32> = 1..=366 * 86_400;
/// The standing lots of one limit order. With its swaps and their own cancellations, the most still
/// fit in a chain that full nodes relay.
pub(crate) const USUAL_LOTS: u32 = 4;
pub const MAX_LOTS: u32 = 8;
/// For how long a limit order makes up for parts that fail. What fails later lapses, so that no old
/// file signs for an order that its owner has forgotten.
pub const WORKING_SECONDS: u64 = 3_600;
/// How many orders may wait for an outside signer.
pub const MAX_UNSIGNED_ORDERS: usize = 50;
/// How many PSBTs one text may hold. An order has up to three, and each account may have its own signer.
pub(crate) const MAX_PSBTS: usize = 20;
/// BIP329's figure, past which other wallets may cut a label short.
pub(crate) const MAX_LABEL_CHARS: usize = 255;
/// A BIP329 file of this size holds about 60,000 labels.
pub const MAX_LABELS_FILE_BYTES: usize = 8 << 20;
/// A payment link, without the parameters that the wallet ignores.
pub(crate) const MAX_LINK_BYTES: usize = 4_096;
/// Payees of one order. Their outputs take under half of the largest standard transaction.
pub(crate) const MAX_PAYEES: usize = 1_000;
