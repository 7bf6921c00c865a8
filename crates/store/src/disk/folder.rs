//! A real folder.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use kestrel_os::file::{self, Readers};

use super::{Appender, Disk, FileInfo, FileOrigin, map_file};

/// A folder on the real file system. Its files are readable by their owner alone.
#[derive(Clone, Debug)]
pub struct Folder {
    path: PathBuf,
}

impl Folder {
    /// Opens the folder, creating it and its parents durably if need be.
    pub fn open(path: impl Into<PathBuf>) -> io::Result<Folder> {
        let path = std::path::absolute(path.into())?;
        create_durably(&path)?;
        Ok(Folder { path })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

/// A synced file is still lost in a power cut if the folder that holds it was never synced itself.
fn create_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    fs::create_dir_all(path)?;
    file::sync_folder(parent)
}

impl Disk for Folder {
    fn list(&self) -> io::Result<Vec<FileInfo>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            let bytes = match fs::metadata(entry.path()) {
                Ok(metadata) if metadata.is_file() => metadata.len(),
                Ok(_) => continue,
                // Other threads remove files while this one lists them.
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                // Whoever needs the file meets the error on reading it.
                Err(_) => 0,
            };
            files.extend(entry.file_name().into_string().map(|name| FileInfo { name, bytes }));
        }
        files.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(files)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn Appender>> {
        let path = self.path.join(name);
        let create = || file::create_new(&path, Readers::Owner);
        let file = match create() {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                file::remove(&path)?;
                create()
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                create_durably(&self.path)?;
                create()
            }
            other => other,
        };
        Ok(Box::new(file?))
    }

    fn map(&self, name: &str) -> io::Result<Bytes> {
        map_file(&self.path.join(name))
    }

    fn read_at(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut file = File::open(self.path.join(name))?;
        file.seek(SeekFrom::Start(offset))?;
        file.read_exact(buffer)
    }

    fn origin(&self, name: &str) -> FileOrigin {
        let path = self.path.join(name);
        let Ok(metadata) = fs::metadata(&path) else { return FileOrigin::default() };
        let [birth, last_write] = [metadata.created(), metadata.modified()]
            .map(|time| Some(time.ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos()));
        FileOrigin { birth, last_write, id: file::id(&path), is_shared: file::is_shared(&path) }
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        file::rename(&self.path.join(from), &self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        file::remove(&self.path.join(name))
    }

    fn void(&self, name: &str) -> io::Result<()> {
        let file = File::options().write(true).open(self.path.join(name));
        self.remove(name)?;
        // A power cut must not bring the name back beside the new length.
        self.sync_names()?;
        file.and_then(|file| file.set_len(1).and_then(|()| file::sync(&file)))
    }

    fn sync_names(&self) -> io::Result<()> {
        file::sync_folder(&self.path)
    }
}

impl Appender for File {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_all(bytes)
    }

    fn truncate(&mut self, bytes: u64) -> io::Result<()> {
        self.set_len(bytes)?;
        self.seek(SeekFrom::Start(bytes)).map(drop)
    }

    fn sync(&mut self) -> io::Result<()> {
        file::sync(self)
    }
}
