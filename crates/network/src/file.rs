//! Small versioned TOML files, which people copy, edit and send to each other.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use kestrel_os::file::{Readers, WriteError, write_whole};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The format of every file in this crate but the network file.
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
    read_up_to_version(VERSION, path, kind)
}

/// The same for a kind of file whose later versions only add fields.
pub(crate) fn read_up_to_version<T: DeserializeOwned>(
    newest: u32,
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
        version if (1..=newest).contains(&version) => {
            let mut table = toml::de::DeTable::parse(&text).map_err(invalid)?;
            table.get_mut().remove("version");
            T::deserialize(toml::de::Deserializer::from(table)).map_err(invalid)
        }
        version => Err(FileError::Version { path: path.to_owned(), version }),
    }
}

pub(crate) fn versioned(comment: &str, value: &impl Serialize) -> String {
    with_version(VERSION, comment, value)
}

pub(crate) fn with_version(version: u32, comment: &str, value: &impl Serialize) -> String {
    let body = toml::to_string(value)
        .expect("these types hold only tables, arrays, text and small numbers");
    format!("# {comment}\nversion = {version}\n{body}")
}

pub(crate) fn read_text(path: &Path, kind: &'static str) -> Result<String, FileError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
        .map_err(|cause| FileError::Read { path: path.to_owned(), cause })?;
    if bytes.len() as u64 > MAX_FILE_BYTES {
        return Err(FileError::invalid(path, kind, "it is far too long"));
    }
    let text = kestrel_os::text::decode(&bytes);
    Ok(text.map_err(|cause| FileError::invalid(path, kind, cause))?.into_owned())
}

fn located(error: &toml::de::Error, text: &str, path: &Path, kind: &'static str) -> FileError {
    let start = error.span().map_or(0, |span| span.start);
    let line = text.bytes().take(start).filter(|&byte| byte == b'\n').count();
    let hint = hint_for(text.lines().nth(line).unwrap_or_default());
    FileError::invalid(path, kind, format!("line {}: {}{hint}", line + 1, error.message()))
}

/// Names what web pages, editors and Windows paths bring along, of which the parser's complaint makes no sense.
fn hint_for(line: &str) -> &'static str {
    if line.contains(|c: char| !c.is_ascii() && c.is_whitespace()) {
        " (the line has a no-break space or the like; type its spaces again)"
    } else if line.contains(['“', '”', '‘', '’']) {
        " (the line has curly quotes; a value needs straight quotes)"
    } else if line.contains('\\') && line.contains('"') {
        " (put a value that has backslashes in single quotes)"
    } else {
        ""
    }
}

/// Writes a file that only its owner can read. Its name appears once all its bytes are on disk.
pub fn write_private(path: &Path, text: &str, replace: bool) -> Result<(), FileError> {
    write(path, text, Readers::Owner, replace)
}

/// The same for a file that anyone may read.
pub fn write_public(path: &Path, text: &str, replace: bool) -> Result<(), FileError> {
    write(path, text, Readers::Anyone, replace)
}

fn write(path: &Path, text: &str, readers: Readers, replace: bool) -> Result<(), FileError> {
    write_whole(path, text.as_bytes(), readers, replace).map_err(|error| {
        let path = path.to_owned();
        match error {
            WriteError::Unwritten(cause) if cause.kind() == io::ErrorKind::AlreadyExists => {
                FileError::Exists { path }
            }
            WriteError::Unwritten(cause) => FileError::Write { path, cause },
            WriteError::Unconfirmed(cause) => FileError::Unconfirmed { path, cause },
        }
    })
}
