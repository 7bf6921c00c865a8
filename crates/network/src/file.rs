//! Small versioned TOML files, which people copy, edit and send to each other.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The format of every file in this crate.
const VERSION: u32 = 1;
const MAX_FILE_BYTES: u64 = 4 << 20;

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {}: {cause}", path.display())]
    Write { path: PathBuf, cause: io::Error },
    #[error("{} is written, but the disk has not confirmed it, so a power cut may lose it: {cause}", path.display())]
    Unconfirmed { path: PathBuf, cause: io::Error },
    #[error("{} exists already, and is left as it is", path.display())]
    Exists { path: PathBuf },
    #[error("{} has format version {version}, which this release can't read: upgrade Kestrel", path.display())]
    Version { path: PathBuf, version: u32 },
    #[error("{} is not a valid {kind}: {cause}", path.display())]
    Invalid { path: PathBuf, kind: &'static str, cause: String },
}

impl FileError {
    pub(crate) fn invalid(path: &Path, kind: &'static str, cause: impl ToString) -> Self {
        Self::Invalid { path: path.to_owned(), kind, cause: cause.to_string() }
    }

    pub fn is_missing(&self) -> bool {
        matches!(self, Self::Read { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }
}

/// Reads a TOML file. `kind` names it in errors, which give a line's number but never quote it, as it may be secret.
pub fn read_toml<T: DeserializeOwned>(path: &Path, kind: &'static str) -> Result<T, FileError> {
    let text = read_text(path, kind)?;
    toml::from_str(&text).map_err(|error| located(&error, &text, path, kind))
}

/// Reads a file that [`versioned`] made.
pub(crate) fn read_versioned<T: DeserializeOwned>(
    path: &Path,
    kind: &'static str,
) -> Result<T, FileError> {
    #[derive(Deserialize)]
    struct Head {
        version: u32,
    }
    let text = read_text(path, kind)?;
    let invalid = |error| located(&error, &text, path, kind);
    match toml::from_str::<Head>(&text).map_err(invalid)?.version {
        VERSION => {
            let mut table = toml::de::DeTable::parse(&text).map_err(invalid)?;
            table.get_mut().remove("version");
            T::deserialize(toml::de::Deserializer::from(table)).map_err(invalid)
        }
        version => Err(FileError::Version { path: path.to_owned(), version }),
    }
}

pub(crate) fn versioned(comment: &str, value: &impl Serialize) -> String {
    let body = toml::to_string(value)
        .expect("these types hold only tables, arrays, text and small numbers");
    format!("# {comment}\nversion = {VERSION}\n{body}")
}

fn read_text(path: &Path, kind: &'static str) -> Result<String, FileError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
        .map_err(|cause| FileError::Read { path: path.to_owned(), cause })?;
    if bytes.len() as u64 > MAX_FILE_BYTES {
        return Err(FileError::invalid(path, kind, "it is far too long"));
    }
    String::from_utf8(bytes)
        .map_err(|_| FileError::invalid(path, kind, "it is not UTF-8 text; save it as UTF-8"))
}

fn located(error: &toml::de::Error, text: &str, path: &Path, kind: &'static str) -> FileError {
    let start = error.span().map_or(0, |span| span.start);
    let line = text.bytes().take(start).filter(|&byte| byte == b'\n').count();
    // A paste from a web page brings these along, and the parser's complaint makes no sense of them.
    let is_unseen = |c: char| !c.is_ascii() && c.is_whitespace();
    let hint = match text.lines().nth(line).is_some_and(|line| line.contains(is_unseen)) {
        true => " (the line has a no-break space or the like; type its spaces again)",
        false => "",
    };
    FileError::invalid(path, kind, format!("line {}: {}{hint}", line + 1, error.message()))
}

/// Writes a file that only its owner can read. Its name appears once all its bytes are on disk.
pub fn write_private(path: &Path, text: &str, replace: bool) -> Result<(), FileError> {
    write_through(0o600, path, text, replace, File::sync_all)
}

/// The same for a file that anyone may read.
pub fn write_public(path: &Path, text: &str, replace: bool) -> Result<(), FileError> {
    write_through(0o644, path, text, replace, File::sync_all)
}

fn write_through(
    mode: u32,
    path: &Path,
    text: &str,
    replace: bool,
    sync: impl Fn(&File) -> io::Result<()>,
) -> Result<(), FileError> {
    let folder =
        path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let fill = |mut draft: &File| draft.write_all(text.as_bytes()).and_then(|()| sync(draft));
    let write = || -> io::Result<Option<File>> {
        let linked =
            if replace { None } else { create_from_unnamed_draft(mode, folder, path, fill)? };
        if linked.is_none() {
            let draft = named_draft(mode, folder)?;
            fill(draft.as_file())?;
            if replace { draft.persist(path) } else { draft.persist_noclobber(path) }?;
        }
        Ok(linked)
    };
    let linked = write().map_err(|cause| match cause.kind() {
        io::ErrorKind::AlreadyExists => FileError::Exists { path: path.to_owned() },
        _ => FileError::Write { path: path.to_owned(), cause },
    })?;
    let confirm = || {
        // The count of its links is a part of the file, which a sync of the folder need not cover.
        linked.iter().try_for_each(&sync)?;
        // Windows can't open a folder, and needs no such step.
        if cfg!(unix) { sync(&File::open(folder)?) } else { Ok(()) }
    };
    confirm().map_err(|cause| FileError::Unconfirmed { path: path.to_owned(), cause })
}

/// A draft with no name ends with its process, so a kill leaves no second copy of a secret. None if
/// the file system has no such drafts, or can't give one a name.
#[cfg(target_os = "linux")]
fn create_from_unnamed_draft(
    mode: u32,
    folder: &Path,
    path: &Path,
    fill: impl Fn(&File) -> io::Result<()>,
) -> io::Result<Option<File>> {
    use rustix::fs::{AtFlags, CWD, OFlags, linkat, open};
    use std::os::fd::AsRawFd;

    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    let Ok(draft) = open(folder, flags, mode.into()).map(File::from) else { return Ok(None) };
    fill(&draft)?;
    let source = format!("/proc/self/fd/{}", draft.as_raw_fd());
    match linkat(CWD, source, CWD, path, AtFlags::SYMLINK_FOLLOW) {
        Ok(()) => Ok(Some(draft)),
        Err(error @ rustix::io::Errno::EXIST) => Err(error.into()),
        Err(_) => Ok(None),
    }
}

#[cfg(not(target_os = "linux"))]
fn create_from_unnamed_draft(
    _: u32,
    _: &Path,
    _: &Path,
    _: impl Fn(&File) -> io::Result<()>,
) -> io::Result<Option<File>> {
    Ok(None)
}

/// A kill leaves this behind, so its name is one that a listing of the folder shows.
#[cfg_attr(not(unix), expect(unused_variables, reason = "only Unix has modes"))]
fn named_draft(mode: u32, folder: &Path) -> io::Result<tempfile::NamedTempFile> {
    let draft = &mut tempfile::Builder::new();
    #[cfg(unix)]
    draft.permissions(std::os::unix::fs::PermissionsExt::from_mode(mode));
    draft.prefix("kestrel-draft-").tempfile_in(folder)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_failed_sync_says_whether_the_file_is_there() {
        for replace in [false, true] {
            for failing in 1.. {
                let (folder, syncs) = (tempfile::tempdir().unwrap(), Cell::new(0));
                let path = folder.path().join("backup");
                let sync = |_: &File| {
                    syncs.set(syncs.get() + 1);
                    if syncs.get() == failing { Err(io::Error::other("bad disk")) } else { Ok(()) }
                };
                let result = write_through(0o600, &path, "whole", replace, sync);
                let text = std::fs::read_to_string(&path).ok();
                match (result, text.as_deref()) {
                    (Err(FileError::Write { .. }), None) if failing == 1 => {}
                    (Err(FileError::Unconfirmed { .. }), Some("whole")) if failing > 1 => {}
                    (Ok(()), Some("whole")) if syncs.get() < failing && failing > 1 => break,
                    other => panic!("sync {failing} fails: {other:?}"),
                }
            }
        }
    }
}
