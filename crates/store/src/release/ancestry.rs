//! Which releases the tables of a folder may descend from, and removing the tables that do.
//!
//! A table names only the block and the ledger hash that it starts from, and a false release may have the
//! true hash. Tables that were made on one would then fit on a true ledger. So none is kept on the
//! strength of the release that it now stands on: a folder is cleared of them all at once.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use super::{Pin, Quarantine};
use crate::disk::Disk;
use crate::error::{During, Result};
use crate::files::{Files, RELEASE_PREFIX, is_release_file, snapshot_height};
use crate::layer::Layer;
use crate::resume::snapshots;
use crate::store::Options;
use crate::view::{origin, rests_on_release};

/// The ledger's files in a folder that no store has open.
pub struct Ancestry {
    disk: Arc<dyn Disk>,
    /// The files of releases, whole or not.
    releases: Vec<(Pin, String)>,
    origins: BTreeSet<Pin>,
    /// The node's own tables that no replay from the genesis accounts for, highest first.
    second_hand: Vec<String>,
    has_orphans: bool,
}

impl Ancestry {
    /// Reads the tables' footers, and changes nothing.
    pub fn read(disk: Arc<dyn Disk>, options: &Options) -> Result<Ancestry> {
        let listed = disk.list().during("list", "the ledger's folder")?;
        let names = || listed.iter().map(|file| file.name.as_str());
        let own = || names().filter(|name| snapshot_height(name).is_some());
        let files = Files::new(disk.clone(), None, true);
        let tables = own().chain(names().filter(|name| is_release_file(name)));
        let tables = tables.filter_map(|name| files.open(name).ok()).map(Layer::of_table);
        let stacks = snapshots(&options.genesis_layer()?, &Vec::from_iter(tables));
        let stack_of = |name: &str| {
            stacks.iter().find(|stack| stack.iter().any(|layer| layer.file_name() == Some(name)))
        };

        let second_hand = own().filter(|name| stack_of(name).is_none_or(|it| rests_on_release(it)));
        let mut second_hand: Vec<_> = second_hand.map(str::to_owned).collect();
        second_hand.sort_by_key(|name| Reverse(snapshot_height(name)));
        let release = |name| Some((Pin::in_name(name, RELEASE_PREFIX)?.0, name.to_owned()));
        Ok(Ancestry {
            releases: names().filter_map(release).collect(),
            origins: stacks.iter().filter_map(|stack| origin(stack)).collect(),
            has_orphans: own().any(|name| stack_of(name).is_none()),
            second_hand,
            disk,
        })
    }

    /// The releases that the folder holds any part of, and those that its snapshots name as their origins.
    pub fn pins(&self) -> impl Iterator<Item = Pin> {
        self.releases.iter().map(|(pin, _)| *pin).chain(self.origins.iter().copied())
    }

    /// Whether any table is part of no snapshot, so that nothing shows where it came from.
    pub fn has_orphans(&self) -> bool {
        self.has_orphans
    }

    /// Durably removes the tables that do not descend from the genesis, and the releases that are not
    /// `kept`. Returns whether there were any such tables.
    ///
    /// It goes from the top down, so that what a crash leaves still shows its origin.
    pub fn discard(self, kept: impl Fn(Pin) -> bool) -> Result<bool> {
        let releases = self.releases.iter().filter(|(pin, _)| !kept(*pin)).map(|(_, name)| name);
        for name in self.second_hand.iter().chain(releases) {
            self.disk.remove(name).and_then(|()| self.disk.sync_names()).during("remove", name)?;
        }
        Ok(!self.second_hand.is_empty())
    }

    /// Moves those same tables into quarantine, in the same order, and then this release's files.
    /// Returns whether there were any such tables.
    pub fn quarantine(self, pin: Pin) -> Result<bool> {
        let release = self.releases.iter().filter(|(other, _)| *other == pin).map(|(_, name)| name);
        let quarantine = Quarantine(&*self.disk);
        self.second_hand.iter().chain(release).try_for_each(|name| quarantine.admit(pin, name))?;
        Ok(!self.second_hand.is_empty())
    }
}
