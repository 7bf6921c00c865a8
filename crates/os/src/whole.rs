//! Writes a small file in one step, at a path that a user has named.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use crate::file::{self, Readers, folder_of};

#[derive(Debug)]
pub enum WriteError {
    /// The path is as it was.
    Unwritten(io::Error),
    /// The file is whole, but a power cut may lose it.
    Unconfirmed(io::Error),
}

/// The file's name appears once all its bytes are on disk. Unless it may `replace` another file,
/// finding one is the error `AlreadyExists`.
pub fn write_whole(
    path: &Path,
    bytes: &[u8],
    readers: Readers,
    replace: bool,
) -> Result<(), WriteError> {
    write_through(path, bytes, readers, replace, |synced| synced)
}

/// The result of each sync passes through `disk`, so that a test can fail it.
fn write_through(
    path: &Path,
    bytes: &[u8],
    readers: Readers,
    replace: bool,
    disk: impl Fn(io::Result<()>) -> io::Result<()>,
) -> Result<(), WriteError> {
    let fill = |mut draft: &File| draft.write_all(bytes).and_then(|()| disk(file::sync(draft)));
    let write = || -> io::Result<File> {
        #[cfg(target_os = "linux")]
        if !replace && let Some(linked) = create_from_unnamed_draft(path, readers, fill)? {
            return Ok(linked);
        }
        // A kill leaves the draft behind, so its name is one that a listing of the folder shows.
        let draft = tempfile::Builder::new()
            .prefix("kestrel-draft-")
            .make_in(folder_of(path), |draft| file::create_new(draft, readers))?;
        fill(draft.as_file())?;
        Ok(if replace { draft.persist(path) } else { draft.persist_noclobber(path) }?)
    };
    let written = write().map_err(WriteError::Unwritten)?;
    // The count of links on Unix, and the name on NTFS, are parts of the file, which a sync of the
    // folder need not cover.
    disk(file::sync(&written))
        .and_then(|()| disk(file::sync_folder(folder_of(path))))
        .map_err(WriteError::Unconfirmed)
}

/// A draft with no name ends with its process, so a kill leaves no second copy of a secret. None if
/// the file system has no such drafts, or can't give one a name.
#[cfg(target_os = "linux")]
fn create_from_unnamed_draft(
    path: &Path,
    readers: Readers,
    fill: impl Fn(&File) -> io::Result<()>,
) -> io::Result<Option<File>> {
    use rustix::fs::{AtFlags, CWD, OFlags, linkat, open};
    use std::os::fd::AsRawFd;

    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    let mode = crate::system::mode(readers).into();
    let Ok(draft) = open(folder_of(path), flags, mode).map(File::from) else { return Ok(None) };
    fill(&draft)?;
    let source = format!("/proc/self/fd/{}", draft.as_raw_fd());
    match linkat(CWD, source, CWD, path, AtFlags::SYMLINK_FOLLOW) {
        Ok(()) => Ok(Some(draft)),
        Err(error @ rustix::io::Errno::EXIST) => Err(error.into()),
        Err(_) => Ok(None),
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_failed_sync_says_whether_the_file_is_there() {
        for replace in [false, true] {
            for failing in 1..=4 {
                let (folder, syncs) = (tempfile::tempdir().unwrap(), Cell::new(0));
                let path = folder.path().join("backup");
                let disk = |synced| {
                    syncs.set(syncs.get() + 1);
                    if syncs.get() == failing { Err(io::Error::other("bad disk")) } else { synced }
                };
                let result = write_through(&path, b"whole", Readers::Owner, replace, disk);
                let text = std::fs::read_to_string(&path).ok();
                match (failing, result, text.as_deref()) {
                    (1, Err(WriteError::Unwritten(_)), None) => {}
                    (2 | 3, Err(WriteError::Unconfirmed(_)), Some("whole")) => {}
                    (4, Ok(()), Some("whole")) => {}
                    other => panic!("{other:?}"),
                }
            }
        }
    }
}
