//! A copy of a host's data folder, and the steps that make it and put it back.

use kestrel_scenario::{HostEvent, is_wallet_file};
use kestrel_store::{Disk, MemoryDisk, replace_file};

#[derive(Default)]
pub struct Backup(Option<Box<MemoryDisk>>);

impl Backup {
    /// Carries out a step on the disk of a host that is not running.
    pub fn strike(&mut self, event: &HostEvent, disk: &mut MemoryDisk) {
        match (event, &self.0) {
            (HostEvent::CopyFolder {}, _) => self.0 = Some(Box::new(disk.fork())),
            (HostEvent::LoseWallet {}, _) => replace(disk, &MemoryDisk::new(), is_wallet_file),
            (HostEvent::PutBack { only_wallet: true }, Some(old)) => {
                replace(disk, old, is_wallet_file)
            }
            (HostEvent::PutBack { only_wallet: false }, Some(old)) => replace(disk, old, |_| true),
            _ => {}
        }
    }
}

/// Gives `disk` the chosen files of `source` in the place of its own. Whoever does that to a full
/// disk makes room first.
fn replace(disk: &MemoryDisk, source: &MemoryDisk, is_chosen: fn(&str) -> bool) {
    let chosen = |disk: &MemoryDisk| {
        let files = disk.list().expect("the disk has power");
        files.into_iter().map(|file| file.name).filter(move |name| is_chosen(name))
    };
    disk.set_capacity(None);
    let copy = |name: String| replace_file(disk, &name, &source.map(&name)?);
    let removed = chosen(disk).try_for_each(|name| disk.remove(&name));
    let copied = removed.and_then(|()| chosen(source).try_for_each(copy));
    copied.and_then(|()| disk.sync_names()).expect("the disk has power and room");
}
