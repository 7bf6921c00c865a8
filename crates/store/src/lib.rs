//! Snapshots and the bundle log.
