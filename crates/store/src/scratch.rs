//! Room in the store's folder for bytes that only this process will read.

use std::io;
use std::sync::{Arc, Mutex};

use bytes::Bytes;

use crate::disk::{Appender, discard};
use crate::error::{During, Result};
use crate::files::Files;
use crate::limits::SHARED_SCRATCH_BYTES;
use crate::lock;

/// Gives mapped copies of bytes, which take no private memory. Nothing is synced or summed, so
/// whoever reads a copy must check it.
///
/// Making a file can cost more than filling it, so copies share one. Its space is freed with the
/// last of them, once it has been closed.
pub struct Scratch {
    files: Arc<Files>,
    open: Mutex<Option<OpenFile>>,
}

struct OpenFile {
    files: Arc<Files>,
    name: String,
    file: Box<dyn Appender>,
    bytes: usize,
}

impl Scratch {
    pub(crate) fn new(files: Arc<Files>) -> Scratch {
        Scratch { files, open: Mutex::default() }
    }

    pub fn hold(&self, bytes: &[u8]) -> Result<Bytes> {
        let mut open = lock(&self.open);
        let file = open.take().map_or_else(|| OpenFile::create(&self.files), Ok);
        let mut file = file.during("create", "a scratch file")?;
        let copy = file.append(bytes).during("write", &file.name)?;
        *open = (file.bytes < SHARED_SCRATCH_BYTES).then_some(file);
        Ok(copy)
    }

    /// Later copies go to a new file.
    pub fn close(&self) {
        lock(&self.open).take();
    }
}

impl OpenFile {
    fn create(files: &Arc<Files>) -> io::Result<OpenFile> {
        let name = files.scratch_name();
        Ok(OpenFile { file: files.disk.create(&name)?, files: files.clone(), name, bytes: 0 })
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<Bytes> {
        self.file.append(bytes)?;
        self.bytes += bytes.len();
        let whole = self.files.disk.map(&self.name)?;
        match whole.len() == self.bytes {
            true => Ok(whole.slice(self.bytes - bytes.len()..)),
            false => Err(io::Error::other("it does not hold what was written")),
        }
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        discard(&*self.files.disk, &self.name);
    }
}
