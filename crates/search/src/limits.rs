//! Every limit of the search.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

pub(crate) use kestrel_messages::limits::*;

/// Blocks on top of a transaction that make it final.
pub const FINAL_DEPTH: u32 = 6;
/// Filters whose matches are remembered, so that one download serves for all providers that agree.
pub(crate) const MAX_MATCHED_FILTERS: usize = 2_048;
/// Blocks between writes of the wallet's position, while nothing else changes.
pub(crate) const QUIET_SAVE_BLOCKS: u32 = 50;
/// How far the search may lag while the wallet still signs. It always lags just after a block.
pub const MAX_SIGNING_LAG_BLOCKS: u32 = 128;

/// A wallet that nobody has asked about for this long, and that expects nothing, searches this often.
pub const IDLE_SEARCH: Duration = Duration::from_secs(600);
/// It also searches once it is this far behind, while providers' digests still cover all its blocks.
pub(crate) const IDLE_LAG_BLOCKS: u32 = 12;
/// How long the base-coin balance waits for slower providers before it moves on without them, and
/// the blocks of the quickest one's lead that add a second to that.
pub const SEARCH_GRACE: Duration = Duration::from_secs(5);
pub(crate) const GRACE_BLOCKS_PER_SECOND: u32 = 4_096;
/// How long a catch-up waits for a provider that the rest of the network has not heard either.
pub(crate) const DEAD_PROVIDER_GRACE: Duration = Duration::from_millis(1_500);
/// The first and the longest pause before a provider whose search failed is tried again.
pub(crate) const SEARCH_BACKOFF: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(60);
/// How often a provider that lacks the block is asked, and the pause between.
pub(crate) const LAGGARD_TRIES: u32 = 4;
pub(crate) const LAGGARD_PAUSE: Duration = Duration::from_millis(500);
/// How long the figures wait for each answer of a stuck provider that has blocks to show.
pub(crate) const LAGGARD_PATIENCE: Duration = Duration::from_secs(45);
/// The blocks before the genesis are read whole after the first time, and the second for each of them. That is
/// about as long as the reading takes, and five times what a provider should need to index them.
pub(crate) const OLDER_PATIENCE: Duration = Duration::from_secs(45);
pub(crate) const OLDER_BLOCK_PATIENCE: Duration = Duration::from_millis(100);
/// Setbacks after which a provider is asked nothing more until the ledger has caught up.
pub(crate) const EARLY_TRIES: u32 = 2;
/// How long one provider's search waits for filters, or for proofs, that another's is fetching.
pub(crate) const FILTER_TURN: Duration = Duration::from_secs(2);
pub(crate) const PROOF_TURN: Duration = Duration::from_millis(500);
/// How long a wallet whose ledger has a block waits for a provider's annex, before it asks for an addendum.
pub(crate) const ANNEX_PATIENCE: Duration = Duration::from_millis(300);
/// How long a wallet whose ledger has a block waits for the filter that a provider has signed,
/// before it asks that provider itself. The rest of [`SEARCH_GRACE`] is the provider's, whatever relays do.
pub(crate) const SWARM_PATIENCE: Duration = Duration::from_millis(1_500);

/// How long a wallet leaves a surge of blocks to the swarm, before it looks up what is left.
pub(crate) const SURGE_PATIENCE: Duration = Duration::from_secs(90);

/// How long a provider may trail most others before they are asked to prove what it has committed to.
pub(crate) const STAND_IN_PATIENCE: Duration = Duration::from_secs(1);
/// A provider that the node does not hear gets this much more, in which monitors may report it down.
pub(crate) const REPORT_PATIENCE: Duration = Duration::from_secs(4);
/// A helper that takes longer over an answer gives way to one that has not failed for this long.
pub(crate) const SLOW_HELPER: Duration = Duration::from_secs(5);
pub(crate) const FAILED_HELPER_REST: Duration = Duration::from_secs(60);
/// So many further failures in a row each make that rest four times as long.
pub(crate) const LONGEST_REST_AFTER: u32 = 3;
/// How long a provider may trail with nothing that others can prove before the wallet reads them whole. Each wallet
/// adds up to as much again, which spreads the fleet.
pub(crate) const WHOLE_BLOCK_PATIENCE: Duration = Duration::from_secs(60);
/// The further time that it gets in a long search, or while it is unheard or stuck. One that stays so
/// lapses sooner.
pub(crate) const LAPSE_PATIENCE: Duration = Duration::from_secs(120);
/// The most whole blocks that are asked for at once.
pub(crate) const WHOLE_BLOCK_CALLS: u32 = 4;
/// The further time that it gets for older blocks, in which one that has restarted makes its tries.
pub(crate) const INDEX_PATIENCE: Duration = Duration::from_secs(45);
/// If it is building its index, that grows by the first time for each block that it lacks, up to the second.
/// Each such block adds the third besides.
pub(crate) const SLOW_BLOCK_INDEXING_TIME: Duration = Duration::from_millis(600);
pub(crate) const BUILDING_PATIENCE: Duration = Duration::from_secs(300);
pub(crate) const BLOCK_INDEXING_TIME: Duration = Duration::from_millis(20);
/// A search of more blocks is *long*. They are 18 hours', or about 300 MB if they are read whole.
pub(crate) const MOST_WHOLE_BLOCKS: u32 = 1_024;
/// Signing goes on without the only provider that has some blocks once it has been silent for the first
/// time, or has held the search for the second. After a return it gets the third in any case.
pub(crate) const SILENT_PATIENCE: Duration = Duration::from_secs(120);
pub(crate) const ANSWERING_PATIENCE: Duration = Duration::from_secs(240);
pub(crate) const LEAST_PATIENCE: Duration = Duration::from_secs(10);
/// How often those times are read.
pub(crate) const PATIENCE_TICK: Duration = Duration::from_secs(5);
/// How far below the tip a commitment must end to count. Helpers make the tries of no other.
pub(crate) const COMMITMENT_DEPTHS: RangeInclusive<u32> = 2..=19;
/// How long a provider may owe one step of its hearing.
pub(crate) const STEP_PATIENCE: Duration = Duration::from_secs(60);
/// So many steps have that time each. Only a bucket that someone has stuffed takes more.
pub(crate) const TIMED_STEPS: u32 = 4;
/// The time from a round of a hearing that fails to the next, and the most that one round counts for.
pub(crate) const HEARING_PAUSE: Duration = Duration::from_secs(10);
pub(crate) const LONGEST_ROUND: Duration = Duration::from_secs(30);

/// Strangers' hits in a listing past this many delay the provider's next lookup, by a second for each as many.
pub(crate) const FREE_DECOYS: usize = 2_000;
/// Lookups' answers that are held for each provider while the ledger catches up: four years' worth.
pub(crate) const MAX_PAGES: usize = 32;
/// Blocks whose proofs one provider is asked for at once.
pub(crate) const PROOF_CALLS: usize = 4;
/// Proofs that are held for each provider before the ledger has their blocks, and the outputs in
/// all of those whose spends are looked up early.
pub(crate) const MAX_UNVERIFIED_BYTES: usize = 512 << 10;
pub(crate) const MAX_UNVERIFIED_OUTPUTS: usize = 1_024;
