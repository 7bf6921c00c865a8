//! Cloning and damaging data folders.
//!
//! Clones share their files through hard links, which is safe because a node never changes a file
//! that it has closed. So damage must replace a file, never write into it.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use kestrel_scenario::{Damage, Files, HostEvent, is_wallet_file};
use rand::Rng;

/// How many bits [`Damage::Corrupt`] flips in a file.
const FLIPS: usize = 8;
const REMOVE_ATTEMPTS: usize = 5;

/// Links everything under `from` into `to`, or copies it where the file system allows no link.
pub fn clone_tree(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            clone_tree(&entry.path(), &target)?;
        } else {
            clone_file(&entry.path(), &target)?;
        }
    }
    Ok(())
}

fn clone_file(from: &Path, to: &Path) -> io::Result<()> {
    match fs::hard_link(from, to) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
            fs::copy(from, to)?;
            fs::File::open(to)?.sync_all()
        }
        result => result,
    }
}

/// Removes a run's folder. A process that was killed a moment ago may still be adding to it.
pub fn remove_tree(path: &Path) {
    for _ in 0..REMOVE_ATTEMPTS {
        if fs::remove_dir_all(path).is_ok() || !path.exists() {
            return;
        }
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
}

/// Carries out a step that copies the folder of a host that is not running, puts that copy back, or
/// deletes the wallet.
pub fn exchange(folder: &Path, event: &HostEvent) -> io::Result<()> {
    let copy = folder.with_extension("copy");
    let replace = |from: &Path, to: &Path| {
        remove_tree(to);
        clone_tree(from, to)
    };
    let remove_wallet = || files(folder, is_wallet_file)?.iter().try_for_each(fs::remove_file);
    match *event {
        HostEvent::CopyFolder {} => replace(folder, &copy),
        HostEvent::LoseWallet {} => remove_wallet(),
        HostEvent::PutBack { only_wallet: false } if copy.exists() => replace(&copy, folder),
        HostEvent::PutBack { only_wallet: true } if copy.exists() => {
            remove_wallet()?;
            files(&copy, is_wallet_file)?.iter().try_for_each(|old| {
                clone_file(old, &folder.join(old.strip_prefix(&copy).map_err(io::Error::other)?))
            })
        }
        _ => Ok(()),
    }
}

/// Harms the ledger files of a host that is not running. `backup` is its folder at time zero.
pub fn damage(
    folder: &Path,
    backup: &Path,
    how: Damage,
    which: Files,
    rng: &mut impl Rng,
) -> io::Result<()> {
    let mut files = ledger_files(folder)?;
    match which {
        Files::All => {}
        _ if files.is_empty() => {}
        Files::Any => files = vec![files.swap_remove(rng.random_range(0..files.len()))],
        Files::Newest => {
            files.sort_by_cached_key(|path| path.metadata().and_then(|m| m.modified()).ok());
            files.drain(..files.len() - 1);
        }
    }
    for path in &files {
        let mut bytes = match how {
            Damage::Corrupt | Damage::Truncate => fs::read(path)?,
            Damage::Delete | Damage::Stale => Vec::new(),
        };
        fs::remove_file(path)?;
        let len = bytes.len();
        match how {
            Damage::Delete | Damage::Stale => continue,
            _ if len == 0 => {}
            Damage::Truncate => bytes.truncate(rng.random_range(0..len)),
            Damage::Corrupt => (0..FLIPS)
                .for_each(|_| bytes[rng.random_range(0..len)] ^= 1 << rng.random_range(0..8)),
        }
        fs::write(path, bytes)?;
    }
    if how == Damage::Stale {
        for old in ledger_files(backup)? {
            let path = folder.join(old.strip_prefix(backup).map_err(io::Error::other)?);
            if !path.exists() && (which == Files::All || files.contains(&path)) {
                clone_file(&old, &path)?;
            }
        }
    }
    Ok(())
}

/// The files that a node can fetch again, in order of name.
fn ledger_files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    files(folder, kestrel_store::is_ledger_file)
}

fn files(folder: &Path, is_wanted: fn(&str) -> bool) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).into_iter().flatten() {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(is_wanted) {
            files.push(entry.path());
        }
    }
    files.sort();
    Ok(files)
}
