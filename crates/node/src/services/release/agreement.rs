//! Notes of the digests that were found equal.
//!
//! A digest says nothing of the entries that were spent before its block, and a fork may bring those
//! back. So each note holds that block, and counts only for the ledgers that have it.

use kestrel_chain::BlockId;
use kestrel_store::{Disk, Pin, replace_file};

use super::verdict::{MATCHED, file_name};

/// A file whose name says something of a release.
#[derive(Clone, Copy)]
pub enum Agreement {
    /// A ledger with this origin has the entries that the release leads to.
    Matched(Pin),
    /// The providers had the entries of a ledger with this origin, while the release was pinned.
    Vouched(Pin),
}

impl Agreement {
    /// A damaged note gives a block that no ledger has, or none.
    pub fn block(self, disk: &dyn Disk, pin: Pin) -> Option<BlockId> {
        postcard::from_bytes(&disk.map(&self.name(pin)).ok()?).ok()
    }

    /// A note that is lost costs only the same check at the next start.
    pub fn save(self, disk: &dyn Disk, pin: Pin, block: BlockId) {
        let (name, bytes) = (self.name(pin), postcard::to_stdvec(&block));
        if let Err(error) = replace_file(disk, &name, &bytes.expect("plain data always encodes")) {
            tracing::warn!(%error, name, "cannot note a check of the release snapshot");
        }
    }

    fn name(self, pin: Pin) -> String {
        let suffix = match self {
            Agreement::Matched(origin) => format!("{MATCHED}{origin}"),
            Agreement::Vouched(origin) if origin == pin => ".vouched".into(),
            Agreement::Vouched(origin) => format!(".vouched-{origin}"),
        };
        file_name(pin, &suffix)
    }
}
