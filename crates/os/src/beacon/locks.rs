//! A beacon made of POSIX record locks, for macOS, which has no names for sockets outside the file system.
//!
//! Each byte of the line is the length of a read lock in a slot of its own. A read lock needs no right
//! to write, may lie past the file's end, and ends with its process. Only the file's owner can take one.
//! POSIX ends a process's locks when it closes any handle on the file, so it must not open that again.

use std::ffi::c_int;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use crate::file::Readers;

/// No lock fills its slot, since the system would join it to the next.
const SLOT_BYTES: libc::off_t = 256;
/// It tells a whole line from one whose beacon is being lit or dropped.
const END: u8 = b'\n';

pub struct Beacon {
    _locked: File,
}

pub fn light(folder: &Path, private: &str, _: Readers, line: String) -> io::Result<Beacon> {
    let file = File::open(folder.join(private))?;
    for (slot, byte) in (0..=u8::MAX).zip(line.bytes().chain([END])) {
        fcntl(&file, libc::F_SETLK, libc::F_RDLCK as _, slot, byte)?;
    }
    Ok(Beacon { _locked: file })
}

pub fn ask(folder: &Path, private: &str, _: Readers) -> Option<String> {
    let file = File::open(folder.join(private)).ok()?;
    let mut line = Vec::from_iter((0..=u8::MAX).map_while(|slot| {
        let held = fcntl(&file, libc::F_GETLK, libc::F_WRLCK as _, slot, u8::MAX).ok()?;
        u8::try_from(held.l_len).ok().filter(|_| held.l_type == libc::F_RDLCK as libc::c_short)
    }));
    line.pop_if(|last| *last == END)?;
    String::from_utf8(line).ok()
}

#[allow(unsafe_code)]
fn fcntl(
    file: &File,
    command: c_int,
    kind: libc::c_short,
    slot: u8,
    length: u8,
) -> io::Result<libc::flock> {
    // SAFETY: a `flock` is made of integers, and both commands take a pointer to one, which they don't keep.
    unsafe {
        let mut lock: libc::flock = std::mem::zeroed();
        (lock.l_type, lock.l_whence) = (kind, libc::SEEK_SET as _);
        (lock.l_start, lock.l_len) = (libc::off_t::from(slot) * SLOT_BYTES, length.into());
        match libc::fcntl(file.as_raw_fd(), command, &raw mut lock) {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(lock),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const FOLDER: &str = "KESTREL_TEST_BEACON";

    /// A process does not see its own locks, so this test runs itself again in order to ask.
    #[test]
    fn another_process_reads_the_line_until_the_beacon_is_dropped() {
        if let Some(folder) = std::env::var_os(FOLDER) {
            return eprint!("{:?}", ask(folder.as_ref(), "token", Readers::Owner));
        }
        let folder = tempfile::tempdir().unwrap();
        let heard = || {
            let mut asker = Command::new(std::env::current_exe().unwrap());
            asker
                .args(["another_process_reads_the_line", "--nocapture"])
                .env(FOLDER, folder.path());
            String::from_utf8(asker.output().unwrap().stderr).unwrap()
        };
        File::create(folder.path().join("token")).unwrap();
        for line in ["127.0.0.1:7412", "[::1]:65535"] {
            let beacon = light(folder.path(), "token", Readers::Owner, line.into()).unwrap();
            assert_eq!(heard(), format!("{:?}", Some(line)));
            drop(beacon);
            assert_eq!(heard(), "None");
        }
    }
}
