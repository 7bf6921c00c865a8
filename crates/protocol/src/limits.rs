//! Every limit and time-out of the protocol.

use std::time::Duration;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

// Messages

/// A roster holds at most this many providers.
pub const MAX_PROVIDERS: usize = 64;
/// The longest message. It fits a whole base block, witnesses included.
pub const MAX_MESSAGE_BYTES: usize = 4_200_000;
/// Branches that one statement can dissent from.
pub const MAX_DISSENTS: usize = 4;
/// Headers in one `Headers`.
pub const MAX_HEADERS: usize = 2_000;
/// Headers in one `Tip`.
pub const MAX_TIP_HEADERS: usize = 16;
/// Blocks in one locator.
pub const MAX_LOCATOR: usize = 64;
/// Bundles longer than this go in parts, so that a new block never waits long behind one.
pub const PART_BYTES: usize = 160_000;
/// The longest bundle. The base chain's limit on blocks keeps real ones well under it.
pub const MAX_BUNDLE_BYTES: usize = 2_000_000;
/// What the length prefix, TLS and TCP add to a message, for pacing.
pub const FRAMING_BYTES: usize = 26;
/// A peer may send this many messages, headers and statements at once...
pub(crate) const MESSAGE_BURST: u32 = 4_000;
/// ...and one more in each of these.
pub(crate) const MESSAGE_INTERVAL: Duration = Duration::from_micros(500);

// Freshness

/// A provider signs at least this often.
pub const HEARTBEAT: Duration = secs(20);
/// A provider that relays have not passed on for this long is asked directly.
pub const ASK_DIRECTLY: Duration = secs(30);
/// A provider not heard for this long counts for nothing.
pub const SILENCE: Duration = secs(45);
/// How long a start or a wake waits for providers that have not answered the nonce.
pub const NONCE_DEADLINE: Duration = ms(1_500);
/// How far a statement may run ahead of its provider's anchored clock.
pub(crate) const CLOCK_SLACK: Duration = secs(5);
/// With no new block for this many intervals, the providers may all be frozen.
pub const QUIET_INTERVALS: u32 = 13;
/// After a sleep this long, every connection is taken for dead.
pub(crate) const LONG_SLEEP: Duration = secs(60);
/// A new expiry alone is published only once it is this much later.
pub(crate) const EXPIRY_STEP: Duration = secs(5);

// Cross-check

/// Blocks that the shown state may trail the best chain by, and that one dissent can hold back.
pub const MAX_LAG: u32 = 2;
/// With a lead of this many blocks, work settles every dispute.
pub const DECISIVE_LEAD: u32 = 6;
/// How long a provider may be more than `MAX_LAG` from the best chain without dissenting.
pub const FAR_GRACE: Duration = secs(15);
/// A provider that signs a block this long after the first is late once.
pub(crate) const LATE_AFTER: Duration = secs(3);
/// Late blocks, less timely ones, that make a provider habitually late.
pub(crate) const HABITUALLY_LATE: u8 = 3;
/// How long a signed block may go without a header before its signer counts for nothing.
pub(crate) const UNPROVEN_AFTER: Duration = secs(5);
/// Blocks after which an overruled dissenter has its say again.
pub const CLEAN_RECORD_BLOCKS: u32 = 1_000;
/// How long a first blame lasts. Each further one doubles it.
pub const FIRST_BLAME: Duration = secs(60);
pub const LONGEST_BLAME: Duration = secs(3_600);
/// With no current provider left, blame lapses this soon, because one may have been repaired.
pub const PAROLE: Duration = secs(15);
/// A node that can't get a block which most providers signed is unsynced after this long.
pub const STALLED_AFTER: Duration = secs(10);
/// Blocks between revalidations.
pub const REVALIDATE_BLOCKS: u32 = 100;
/// Applied blocks whose ledger hashes are kept for comparing.
pub(crate) const AUDITED_BLOCKS: usize = 16;
/// Statements of one provider that may wait for their block to be applied.
pub(crate) const WAITING_CLAIMS: usize = 8;
/// A provider's full node has this long to follow a heavier branch by itself.
pub(crate) const DOUBT_AFTER: Duration = secs(1);
/// A provider dissents from a heavier branch that its full node has not followed in this time.
pub const DISSENT_AFTER: Duration = secs(10);

// Headers and replay

/// Headers kept in memory below the ledger's tip. A deeper fork is fetched from the anchor.
pub(crate) const HEADERS_BEHIND: u32 = 2_016;
/// Headers fetched beyond the ledger's tip.
pub(crate) const HEADERS_AHEAD: u32 = 6_000;
/// Branches kept beside those that providers have signed.
pub(crate) const UNSIGNED_BRANCHES: usize = 8;
/// Unknown blocks that one peer may have named.
pub(crate) const WANTED_PER_PEER: usize = 4;
pub(crate) const HEADERS_TIMEOUT: Duration = secs(5);
/// After this much silence, the same thing is asked of another peer.
pub(crate) const HEDGE_AFTER: Duration = ms(400);
/// Ledger jobs queued at once. With `SHOWN_DEPTH` it stays within the views that a store keeps.
pub(crate) const QUEUED_APPLIES: usize = 8;
/// How far under the ledger's tip a newly shown block can be.
pub(crate) const SHOWN_DEPTH: u32 = 7;
pub(crate) const FAULT_RETRY: Duration = secs(2);

// Connections and calls

/// For the dial and the greeting together.
pub(crate) const GREETING_TIMEOUT: Duration = secs(8);
/// How long a host keeps an idle visitor.
pub(crate) const VISITOR_IDLE: Duration = secs(10);
/// How long a visitor keeps a connection after its last request, in case another follows.
pub(crate) const VISIT_LINGER: Duration = secs(2);
pub(crate) const FIRST_RETRY: Duration = secs(1);
/// The longest wait before a provider is dialled again.
pub(crate) const LONGEST_RETRY: Duration = secs(30);
pub const CALL_TIMEOUT: Duration = secs(20);
/// Calls that one peer may have open with this node.
pub const OPEN_CALLS: u32 = 16;
/// Bytes of answers that may wait for the uplink.
pub(crate) const QUEUED_ANSWER_BYTES: usize = 8_000_000;

// Uploads

/// How far sending may run ahead of the upload cap.
pub(crate) const UPLOAD_BURST: Duration = ms(10);
/// A `Flushed` is asked for after this many bytes. Two outstanding ones pause the peer.
pub(crate) const CONFIRM_BYTES: usize = 128_000;
/// Bundles that one peer may have asked for and not yet got.
pub(crate) const QUEUED_BUNDLES: usize = 32;
