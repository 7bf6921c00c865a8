//! The data folder's lock, its copy of the network file, and the files by which commands find a running node.

mod mark;
mod token;

use std::fs::{self, File, TryLockError};
use std::io;
use std::net::SocketAddr;
use std::path::Path;

use kestrel_network::Network;
use kestrel_os::beacon::{self, Beacon};
use kestrel_os::file::Readers;
use kestrel_store::{Disk, Folder, replace_file};

use crate::Error;
use crate::limits::{LOCK_PAUSE, LOCK_TRIES};
pub(crate) use token::{TokenFile, hash_of_token};
pub use token::{read_token, saved_token};

pub const ADDRESS_FILE: &str = "api.address";
pub const TOKEN_FILE: &str = "api.token";
pub const NETWORK_FILE: &str = "network.toml";
pub const SETTINGS_FILE: &str = "kestrel.toml";
/// The browser is given this private file in place of the page's link, since other accounts can read its arguments.
pub const OPENER_FILE: &str = "page.html";
/// An empty file, which needs no room. It takes the place of a token's file that the disk has refused.
const STAND_IN_FILE: &str = "api.token.unsaved";
/// The same for the address. Two beacons can't share a file, since on macOS they would end together.
const ADDRESS_STAND_IN_FILE: &str = "api.address.unsaved";
/// The private files on which the address's beacon may rest.
const BEACON_FILES: [&str; 2] = [ADDRESS_STAND_IN_FILE, TOKEN_FILE];

/// A data folder that no other process may open while this value lives.
pub struct LockedFolder {
    folder: Folder,
    /// Stands in for the address file if the disk has refused that.
    beacon: Option<Beacon>,
    token: TokenFile,
    _lock: File,
}

impl LockedFolder {
    /// Makes the folder if need be. The system releases the lock however the process ends.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let failed = |cause| Error::Folder { path: path.to_owned(), cause };
        let folder = Folder::open(path).map_err(failed)?;
        let lock = crate::platform::lockable(path).map_err(failed)?;
        // `is_in_use` holds the lock for an instant, and so does a process that was just killed.
        for _ in 0..LOCK_TRIES {
            match lock.try_lock() {
                Ok(()) => {
                    let token = TokenFile::new(folder.clone());
                    let locked = Self { folder, beacon: None, token, _lock: lock };
                    locked.withdraw_address();
                    locked.close_secrets();
                    return Ok(locked);
                }
                Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_PAUSE),
                Err(TryLockError::Error(cause)) => return Err(failed(cause)),
            }
        }
        Err(Error::Locked(path.to_owned()))
    }

    pub fn disk(&self) -> &Folder {
        &self.folder
    }

    /// Keeps a copy of the network file, so that later starts need no argument and can't mix two networks.
    pub fn adopt(&self, network: &Network) -> Result<(), Error> {
        let path = self.folder.path();
        match Network::read(&path.join(NETWORK_FILE)) {
            Ok(kept) if kept == *network => {}
            Ok(kept) if kept.id() != network.id() => {
                return Err(Error::OtherNetwork { path: path.to_owned(), name: kept.name });
            }
            _ => keep_copy(&self.folder, network),
        }
        Ok(())
    }

    pub(crate) fn end_tokens_of_copy(&mut self) -> Result<(), Error> {
        self.token.end_if_copied()
    }

    pub(crate) fn token_file(&self) -> TokenFile {
        self.token.clone()
    }

    pub(crate) fn announce(&mut self, api: SocketAddr) {
        if let Err(error) = write_line(&self.folder, ADDRESS_FILE, &api.to_string()) {
            drop(self.folder.create(ADDRESS_STAND_IN_FILE));
            let light = |file| {
                beacon::light(self.folder.path(), file, Readers::Anyone, api.to_string()).ok()
            };
            self.beacon = BEACON_FILES.into_iter().find_map(light);
            if self.beacon.is_none() {
                report(ADDRESS_FILE, error);
            }
        }
    }

    /// A copy from a stick or an archive leaves files open to every account.
    fn close_secrets(&self) {
        let folder = self.folder.path();
        let files = self.folder.list().unwrap_or_default().into_iter().map(|file| file.name);
        let secrets = files.filter(|name| may_hold_secret(name)).map(|name| folder.join(name));
        for path in secrets.chain([folder.to_owned()]) {
            let close = || kestrel_os::file::shut_out_others(&path);
            match close() {
                // Anyone may have read it. A drive that keeps no owners would show the next one too.
                Ok(true) if path.ends_with(TOKEN_FILE) && matches!(close(), Ok(false)) => {
                    tracing::warn!(
                        "{TOKEN_FILE} was open to everyone, so the node makes a new one"
                    );
                    self.folder
                        .remove(TOKEN_FILE)
                        .unwrap_or_else(|error| report(TOKEN_FILE, error));
                }
                Ok(_) => {}
                Err(error) => tracing::warn!(?path, %error, "cannot close this to other accounts"),
            }
        }
    }

    fn withdraw_address(&self) {
        let _ = [ADDRESS_FILE, ADDRESS_STAND_IN_FILE, STAND_IN_FILE]
            .map(|file| self.folder.remove(file));
    }
}

fn may_hold_secret(name: &str) -> bool {
    [TOKEN_FILE, OPENER_FILE, SETTINGS_FILE, "wallet"].iter().any(|start| name.starts_with(start))
        || [".key", ".backup"].iter().any(|end| name.ends_with(end))
}

impl Drop for LockedFolder {
    fn drop(&mut self) {
        self.withdraw_address();
    }
}

/// For files that the next start makes again, and that therefore need not survive a power cut.
fn write_line(folder: &Folder, name: &str, line: &str) -> io::Result<()> {
    let draft = format!("{name}.draft");
    folder.create(&draft)?.append(format!("{line}\n").as_bytes())?;
    folder.rename(&draft, name)
}

/// A full disk must not keep the node from following the chain.
fn report(file: &str, error: io::Error) {
    tracing::error!(file, %error, "cannot write to the data folder, so commands may not reach this node");
}

/// Synced, because a start with no argument has no other copy to turn to.
fn keep_copy(disk: &dyn Disk, network: &Network) {
    if let Err(error) = replace_file(disk, NETWORK_FILE, network.to_toml().as_bytes()) {
        tracing::error!(%error, "cannot keep a copy of the network file, so name it again at the next start");
    }
}

/// Whether some process holds the folder's lock.
pub fn is_in_use(folder: &Path) -> bool {
    crate::platform::lockable(folder)
        .is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// Where the folder's node serves its API. An address that a crash left behind may be another node's by now.
pub fn read_address(folder: &Path) -> Option<SocketAddr> {
    // A read-only disk keeps the file of an earlier run.
    let ask = |file| beacon::ask(folder, file, Readers::Anyone);
    let address =
        BEACON_FILES.into_iter().find_map(ask).or_else(|| read_line(folder, ADDRESS_FILE));
    address?.parse().ok().filter(|_| is_in_use(folder))
}

fn read_line(folder: &Path, name: &str) -> Option<String> {
    Some(fs::read_to_string(folder.join(name)).ok()?.trim().to_owned())
}

#[cfg(test)]
mod tests {
    use kestrel_store::MemoryDisk;

    use super::*;

    #[test]
    fn a_start_waits_for_a_process_that_takes_a_second_to_end() {
        let folder = tempfile::tempdir().unwrap();
        let ending = LockedFolder::open(folder.path()).unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(std::time::Duration::from_secs(1));
            drop(ending);
        });
        LockedFolder::open(folder.path()).unwrap();
    }

    #[test]
    fn the_copy_of_the_network_file_survives_a_power_cut() {
        let network = crate::fixtures::network();
        for seed in 0..20 {
            let disk = MemoryDisk::new();
            keep_copy(&disk, &network);
            disk.lose_power(seed);
            assert_eq!(disk.map(NETWORK_FILE).unwrap(), network.to_toml(), "seed {seed}");
        }
    }
}
