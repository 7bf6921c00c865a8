//! A disk that differs from another in a few calls, as those that stage faults do.

use std::io;

use bytes::Bytes;

use super::{Appender, Disk, FileInfo, FileOrigin};

/// Each call is passed on unless it is overridden. See [`Disk`] for what they mean.
pub trait DiskOverlay: Send + Sync {
    fn under(&self) -> &dyn Disk;

    fn create(&self, name: &str) -> io::Result<Box<dyn Appender>> {
        self.under().create(name)
    }

    fn map(&self, name: &str) -> io::Result<Bytes> {
        self.under().map(name)
    }

    fn origin(&self, name: &str) -> FileOrigin {
        self.under().origin(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.under().rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.under().remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.under().sync_names()
    }
}

impl<T: DiskOverlay> Disk for T {
    fn list(&self) -> io::Result<Vec<FileInfo>> {
        self.under().list()
    }

    fn read_at(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.under().read_at(name, offset, buffer)
    }

    fn void(&self, name: &str) -> io::Result<()> {
        self.under().void(name)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn Appender>> {
        DiskOverlay::create(self, name)
    }

    fn map(&self, name: &str) -> io::Result<Bytes> {
        DiskOverlay::map(self, name)
    }

    fn origin(&self, name: &str) -> FileOrigin {
        DiskOverlay::origin(self, name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        DiskOverlay::rename(self, from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        DiskOverlay::remove(self, name)
    }

    fn sync_names(&self) -> io::Result<()> {
        DiskOverlay::sync_names(self)
    }
}
