//! The seam between stored data and the operating system.

mod folder;
mod map;
mod memory;
mod overlay;

use std::io;

use bytes::Bytes;

pub use folder::Folder;
pub use map::{
    expect_random_reads, forgo_restart_after_stop_signal, map_file, restart_on_unreadable_page,
};
pub use memory::MemoryDisk;
pub use overlay::DiskOverlay;

/// One flat folder of files that only ever grow at their end.
///
/// No file with contents can be reopened for writing, so a file that has been closed may be mapped by any
/// number of processes and cloned with a hard link.
pub trait Disk: Send + Sync {
    /// Every file, in order of name. One that can't be examined is there all the same, with 0 bytes.
    fn list(&self) -> io::Result<Vec<FileInfo>>;

    /// Starts an empty file. An older file of that name is unlinked, not overwritten.
    fn create(&self, name: &str) -> io::Result<Box<dyn Appender>>;

    /// The file's present contents, without a copy. They stay readable after a rename or removal.
    /// `InvalidData` means that the device has failed to read some of them.
    fn map(&self, name: &str) -> io::Result<Bytes>;

    /// Fills `buffer` from `offset`, or fails with `UnexpectedEof`.
    fn read_at(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// The name `.` stands for the folder itself.
    fn origin(&self, name: &str) -> FileOrigin;

    /// Renames atomically, replacing any file called `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    fn remove(&self, name: &str) -> io::Result<()>;

    /// Removes an empty file for good, and then lengthens it, so that its other hard links show that it has gone.
    fn void(&self, name: &str) -> io::Result<()> {
        self.remove(name)
    }

    /// Makes every earlier `create`, `rename` and `remove` survive a power cut.
    fn sync_names(&self) -> io::Result<()>;
}

/// The writing end of a new file.
pub trait Appender: Send + Sync {
    /// After a failure any prefix of `bytes` may have been written.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// Takes back a failed write: the file keeps its first `bytes`, and goes on from there.
    fn truncate(&mut self, bytes: u64) -> io::Result<()>;

    /// Makes the contents survive a power cut. The name needs [`Disk::sync_names`] as well.
    fn sync(&mut self) -> io::Result<()>;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileInfo {
    pub name: String,
    pub bytes: u64,
}

/// What tells a file from a copy of it, as far as the file system says. A rename keeps all of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileOrigin {
    /// When the file was made, in Unix nanoseconds. On Windows and macOS a copy may keep that.
    pub birth: Option<u128>,
    /// When it was last written, in the same way. Any copy may keep that.
    pub last_write: Option<u128>,
    /// No copy keeps this. It is given only where the birth is not enough.
    pub id: Option<u64>,
    /// It has other hard links.
    pub is_shared: bool,
}

/// What a folder keeps when it is moved, and shares with no other.
pub fn folder_identity(disk: &dyn Disk) -> Option<u128> {
    let FileOrigin { birth, id, .. } = disk.origin(".");
    id.map(u128::from).or(birth)
}

fn unreadable(cause: io::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

/// Whether [`Disk::map`] failed because of the file, and not for want of memory or permission.
pub(crate) fn is_unreadable(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

/// Replaces a small file in one step: after a crash it has its old contents or its new ones.
pub fn replace_file(disk: &dyn Disk, name: &str, contents: &[u8]) -> io::Result<()> {
    let draft = format!("{name}.draft");
    let mut file = disk.create(&draft)?;
    let written = file.append(contents).and_then(|()| publish(disk, file, &draft, name));
    written.inspect_err(|_| discard(disk, &draft))
}

/// The atomic step behind every durable file: its name appears only after its bytes are safe.
pub(crate) fn publish(
    disk: &dyn Disk,
    mut file: Box<dyn Appender>,
    draft: &str,
    name: &str,
) -> io::Result<()> {
    file.sync()?;
    drop(file);
    disk.rename(draft, name)?;
    disk.sync_names()
}

/// Removes a file that nothing depends on. One that stays behind is swept up by the next start.
pub(crate) fn discard(disk: &dyn Disk, name: &str) {
    match disk.remove(name) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            tracing::debug!(file = name, %error, "could not remove an unused file");
        }
        _ => {}
    }
}
