//! Bounds on what the worker keeps in memory. Sizes count uncompressed bundle bytes.

/// Checked pieces that wait to be applied. The machine asks for far less at a time, so this only
/// stops a leak: past it, the block touched longest ago is dropped and must be fetched again.
pub const WAITING_BYTES: usize = 128 << 20;
pub const WAITING_BLOCKS: usize = 4_096;

/// Bundles kept ready to be cut into slices. The bytes fit a 7-block branch of full blocks.
pub const SERVING_BYTES: usize = 6 << 20;
pub const SERVING_BLOCKS: usize = 8;

/// Displaced transactions kept to rebuild thin slices: about 6 full blocks.
pub const POOL_BYTES: usize = 8 << 20;
/// The newest blocks whose leaves lie ready for the pool, in mapped files.
pub const SHEET_BLOCKS: usize = 8;
/// Applied blocks that came thin and may wait to be encoded for the log.
pub const UNLOGGED_BLOCKS: usize = 8;

/// Rests that a relay passes over after a reorganisation, because its peers finish after it does.
pub const RELAY_LINGERS: u8 = 2;

/// Logged headers read at a time during the replay at a start.
pub const REPLAY_BLOCKS: usize = 2_048;

/// Blocks whose lookups may be done ahead of their turn. Further ahead, a merge too often voids them.
pub const GLANCE_BLOCKS: u32 = 3;
/// Small blocks share one glance, until it has so many lookups or reaches so far.
pub const GLANCE_LOOKUPS: usize = 4_000;
pub const GLANCE_REACH_BLOCKS: u32 = 12;
