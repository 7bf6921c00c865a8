//! What the store sees in place of a folder whose ledger may not be used, and can't be moved away.

use std::io;

use bytes::Bytes;
use kestrel_store::{Appender, Disk, FileInfo, FileOrigin};

/// A disk that is empty and read-only.
pub(super) struct Withheld;

fn refusal<T>() -> io::Result<T> {
    let cause = "the folder has a ledger that could not be cleared away; repair its disk, and restart the node";
    Err(io::Error::new(io::ErrorKind::ReadOnlyFilesystem, cause))
}

impl Disk for Withheld {
    fn list(&self) -> io::Result<Vec<FileInfo>> {
        Ok(Vec::new())
    }

    fn create(&self, _: &str) -> io::Result<Box<dyn Appender>> {
        refusal()
    }

    fn map(&self, _: &str) -> io::Result<Bytes> {
        Err(io::ErrorKind::NotFound.into())
    }

    fn read_at(&self, name: &str, _: u64, _: &mut [u8]) -> io::Result<()> {
        self.map(name).map(drop)
    }

    fn origin(&self, _: &str) -> FileOrigin {
        FileOrigin::default()
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        refusal()
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        refusal()
    }

    fn sync_names(&self) -> io::Result<()> {
        refusal()
    }
}
