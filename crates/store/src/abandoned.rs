//! A lasting note of each branch that the ledger has left by a deep rollback.
//!
//! The tables of such a branch are removed, but a release snapshot on it stays or arrives later. It
//! has more work than a ledger that is still replaying the new branch, so only the note keeps a
//! start from preferring it.

use std::sync::Arc;

use kestrel_chain::BlockId;

use crate::disk::{Disk, discard};
use crate::layer::Layer;
use crate::view::holds_block;

const PREFIX: &str = "abandoned-";

/// The note is an empty file's name, so it is never half written and needs no free space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Abandoned {
    /// The lowest block that is known to be off the best chain.
    pub first: BlockId,
    /// The greatest height that either branch had. A release above it has outgrown this verdict.
    pub through: u32,
}

impl Abandoned {
    pub fn list(disk: &dyn Disk) -> Vec<Abandoned> {
        disk.list().unwrap_or_default().iter().filter_map(|file| Self::parse(&file.name)).collect()
    }

    pub fn parse(name: &str) -> Option<Abandoned> {
        let (height, rest) = name.strip_prefix(PREFIX)?.split_once('-')?;
        let (hash, through) = rest.split_once('-')?;
        let first = BlockId { height: height.parse().ok()?, hash: hash.parse().ok()? };
        Some(Abandoned { first, through: through.parse().ok()? })
    }

    fn file_name(&self) -> String {
        format!("{PREFIX}{:08}-{}-{:08}", self.first.height, self.first.hash, self.through)
    }

    /// Whatever next syncs the folder makes the note durable, which is before any snapshot of the
    /// new branch is. A lost note costs only weighing the two branches again.
    pub fn save(&self, disk: &dyn Disk) {
        if let Err(error) = disk.create(&self.file_name()) {
            tracing::warn!(%error, "cannot note that the ledger has left a branch");
        }
    }

    pub fn withdraw(&self, disk: &dyn Disk) {
        discard(disk, &self.file_name());
    }

    /// Whether this release snapshot lies on the branch. A damaged one is condemned by its reader.
    pub fn covers(&self, release: &Arc<Layer>) -> bool {
        release.span().height() <= self.through
            && holds_block(std::slice::from_ref(release), self.first).unwrap_or(false)
    }
}
