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

/// Peers that are asked for an object before its signers are, and the time that each has to begin a small one.
pub(crate) const RELAY_TRIES: usize = 3;
pub(crate) const RELAY_PATIENCE: Duration = Duration::from_millis(250);
/// The same time for a provider, and for anybody while the node itself has yet to show the root's block.
pub(crate) const SIGNER_PATIENCE: Duration = Duration::from_millis(750);
pub(crate) const UNSHOWN_PATIENCE: Duration = Duration::from_secs(2);
/// A monitor gives anybody this long. A bisection has up to 30 rounds, and an honest provider only two minutes for all.
pub(crate) const MONITOR_PATIENCE: Duration = Duration::from_millis(100);
/// The first two grow by what the host may take to get the bytes itself, up to the second limit.
pub(crate) const HOST_RATE: Rate = Rate { burst: 0, per_second: 100_000 };
pub(crate) const MAX_PATIENCE: Duration = Duration::from_secs(10);
/// They grow by only this for a new whole block. The fleet fetches that all at once, so another peer soon has it.
pub(crate) const NEW_BLOCK_FETCH: Duration = Duration::from_millis(1_250);
/// Relays are asked again for an object that they lacked after this time, which doubles three times.
pub(crate) const RELAY_ROUND: Duration = Duration::from_secs(1);
/// For older objects, a node that has relays turns to providers after a random time between these.
pub const BULK_WAIT: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(30));
/// A node that has no relay yet, but is dialling some, gives them this long.
pub(crate) const RELAY_DIAL_TIME: Duration = Duration::from_secs(3);
/// Once everybody has failed to give an object, calls for it are refused for the first time. That doubles with each
/// failure, up to the second.
pub(crate) const FAILED_FETCH_PAUSES: (Duration, Duration) =
    (Duration::from_secs(1), Duration::from_secs(16));
/// How long a relay keeps a peer's call for objects that it lacks, and a node its own wallet's while its line has room.
pub(crate) const RELAYED_CALL_TIME: Duration = Duration::from_secs(15);
pub(crate) const OWN_CALL_TIME: Duration = Duration::from_secs(60);
/// How long a peer's call waits for a statement with its root.
pub(crate) const UNSIGNED_CALL_TIME: Duration = Duration::from_secs(2);
/// Peers' calls that may wait at a relay.
pub(crate) const RELAYED_CALLS: usize = 256;
/// Of the 16 calls that a node may have open at a relay, those for roots that most providers have not signed.
pub(crate) const RARE_CALLS: usize = 8;
/// Of the 16 at a provider, those for such roots of its own, and those for such roots that it has not signed.
pub(crate) const RARE_CALLS_TO_SIGNER: usize = 12;
pub(crate) const RARE_CALLS_TO_OTHER: usize = 4;
/// A node of a large fleet uses at least one turn in this many for a root, however few have signed it.
pub(crate) const RAREST_TURNS: usize = 6;
/// The names in one call.
pub const MAX_WANTED_NAMES: usize = 64;
/// The objects in one reply.
pub(crate) const MAX_REPLY_OBJECTS: usize = 256;
/// A request to one peer takes no further name once its reply is likely to be this large.
pub(crate) const BATCH_BYTES: usize = 48_000;
/// The whole fleet needs the tables of this many of the newest blocks, and they come with the peaks.
pub const NEW_BLOCKS: u32 = 16;
/// The objects that a relay keeps, which is two eras' sketches and some days' tables, and those that a leaf does.
pub(crate) const RELAY_CACHE_BYTES: usize = 48 << 20;
pub(crate) const LEAF_CACHE_BYTES: usize = 4 << 20;
/// What a relay sends to one origin.
pub(crate) const CALLER_UPLOAD: Rate = Rate { burst: 32 << 20, per_second: 200_000 };
/// What it fetches of the newest blocks under one provider's roots. An honest one's take 2 KB/s at most.
pub(crate) const SIGNER_FETCHES: Rate = Rate { burst: 16 << 20, per_second: 10_000 };
/// What it fetches of older blocks, for one origin and for all together.
pub(crate) const CALLER_FETCHES: Rate = Rate { burst: 24 << 20, per_second: 4_000 };
pub(crate) const OLD_FETCHES: Rate = Rate { burst: 96 << 20, per_second: 20_000 };
/// What a name costs those accounts, even if nothing comes of it.
pub const LEAST_FETCH_BYTES: usize = 2_000;

/// A monitor reports a provider that has owed a root, or its opening, for this long.
pub const PROOF_TIME: Duration = Duration::from_secs(45);
/// The same for all the rounds of one bisection together, of which there are up to 30.
pub(crate) const BISECTION_TIME: Duration = Duration::from_secs(120);
/// A root is judged for this long, which is half the time for which its signer keeps it once it is replaced.
pub(crate) const CASE_TIME: Duration = Duration::from_secs(300);
/// A root that is not opened counts against its signer for this long, whatever that signs afterwards.
pub const CHARGE_TIME: Duration = Duration::from_secs(600);
/// The peaks that are fetched to judge one provider's roots. An honest one's take under 7 KB for each block.
pub(crate) const JUDGED_PEAKS: Rate = Rate { burst: 100_000, per_second: 10_000 };
/// One provider's roots that are judged at once.
pub(crate) const OPEN_CASES: usize = 4;
/// A convicted provider's roots are ignored for this many blocks.
pub const CONVICTION_BLOCKS: u32 = 1_000;

#[derive(Clone, Copy)]
pub(crate) struct Rate {
    pub burst: usize,
    pub per_second: u64,
}

impl Rate {
    pub fn time_for(self, bytes: usize) -> Duration {
        Duration::from_micros(bytes as u64 * 1_000_000 / self.per_second)
    }
}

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
/// How long after a recheck the node remembers whose turn is next.
pub(crate) const RECHECK_MEMORY: Duration = Duration::from_secs(300);
/// How long a refusal by the first providers to answer waits for the others.
pub(crate) const REFUSAL_PATIENCE: Duration = Duration::from_secs(1);

/// The bytes a second that a provider gives to the index's objects and to whole blocks: a third of the line.
pub const INDEX_RATE: u64 = 4_000_000;
/// A lane may run ahead of its rate by this much.
pub const RATION_BURST: Duration = Duration::from_secs(1);
/// Calls that wait in a lane of small answers, and in one of large ones. Either is several seconds of work.
pub(crate) const WAITING_LIGHT: usize = 256;
pub(crate) const WAITING_BULK: usize = 64;
/// The wallet's own transactions that one submission may name as those that it replaces. Full nodes evict no more.
pub const MAX_NAMED_RIVALS: usize = 100;
/// The last outputs of a replaced transaction that a provider looks at. A split has fewer, and only a list more.
pub const GUARDED_OUTPUTS: usize = 128;
/// The tags of relayed transactions that a provider remembers. At full load they last about six blocks.
pub const REMEMBERED_TAGS: usize = 20_000;
/// Blocks that a provider reads for one answer about an abandoned branch.
pub const MAX_QUERY_BLOCKS: usize = 16;
/// Headers in one reply.
pub const MAX_QUERY_HEADERS: usize = 1_000;
/// Outputs in one query for whether they are unspent.
pub const MAX_QUERY_OUTPUTS: usize = 64;
/// Transactions in one submission: one and its unconfirmed ancestors.
pub const MAX_PARCEL_TRANSACTIONS: usize = 25;
/// A reply with objects stops growing at this size.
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
