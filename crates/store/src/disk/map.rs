//! Mapping files: the crate's only unsafe code.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::path::Path;

use bytes::Bytes;
use memmap2::Mmap;

/// Maps a whole file read-only. Processes that map one file share its pages.
pub fn map_file(path: &Path) -> io::Result<Bytes> {
    let file = File::open(path)?;
    if file.metadata()?.len() == 0 {
        return Ok(Bytes::new());
    }
    // SAFETY: Kestrel only appends to files, so mapped bytes never change. If another program
    // overwrites them, they are still read only as plain integers, with bounds checks.
    let map = unsafe { Mmap::map(&file)? };
    Ok(Bytes::from_owner(map))
}
