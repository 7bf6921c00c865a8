//! Notes a fact about a folder that takes no writes, by an empty file in the system's temporary folder.
//!
//! Other accounts may write there too. So their files don't count, and if one has taken the
//! file's name, that gets a random end.

use std::path::{Path, PathBuf};
use std::{env, fs, io};

use crate::file::{Readers, create_new};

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
        if !self.is_set() && create_new(&self.plain_file(), Readers::Owner).is_err() {
            tempfile::Builder::new().prefix(&self.prefix).tempfile()?.keep()?;
        }
        Ok(())
    }

    pub fn clear(&self) -> io::Result<()> {
        self.files().try_for_each(fs::remove_file)
    }

    /// It can be found even in a folder that can't be listed.
    fn plain_file(&self) -> PathBuf {
        env::temp_dir().join(&self.prefix)
    }

    fn files(&self) -> impl Iterator<Item = PathBuf> {
        let is_ours = |file: fs::Metadata| {
            file.is_file() && crate::system::is_made_by_owner(&file, &self.folder)
        };
        (env::temp_dir().read_dir().into_iter().flatten().flatten())
            .filter(|entry| entry.file_name().to_string_lossy().starts_with(&self.prefix))
            .map(|entry| entry.path())
            .chain([self.plain_file()])
            .filter(move |path| path.symlink_metadata().is_ok_and(is_ours))
    }
}
