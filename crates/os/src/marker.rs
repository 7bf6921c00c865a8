//! Notes a fact about a folder that takes no writes, by an empty file in the system's temporary folder.
//!
//! Other accounts may write there too. So the file's name has a random end, which nobody can take
//! beforehand, and their files don't count.

use std::path::{Path, PathBuf};
use std::{env, fs, io};

pub struct Marker {
    folder: PathBuf,
    prefix: String,
}

impl Marker {
    /// `prefix` starts the file's name, and must tell both the fact and the folder from all others.
    pub fn new(folder: &Path, prefix: String) -> Self {
        Self { folder: folder.into(), prefix }
    }

    pub fn is_set(&self) -> bool {
        self.files().next().is_some()
    }

    pub fn set(&self) -> io::Result<()> {
        if !self.is_set() {
            tempfile::Builder::new().prefix(&self.prefix).tempfile()?.keep()?;
        }
        Ok(())
    }

    pub fn clear(&self) -> io::Result<()> {
        self.files().try_for_each(fs::remove_file)
    }

    fn files(&self) -> impl Iterator<Item = PathBuf> {
        let is_ours = |file: fs::Metadata| {
            file.is_file() && crate::system::is_made_by_owner(&file, &self.folder)
        };
        (env::temp_dir().read_dir().into_iter().flatten().flatten())
            .filter(|entry| entry.file_name().to_string_lossy().starts_with(&self.prefix))
            .filter(move |entry| entry.metadata().is_ok_and(is_ours))
            .map(|entry| entry.path())
    }
}
