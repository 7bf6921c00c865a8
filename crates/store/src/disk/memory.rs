//! A simulated disk that loses power, fills up and rots on request.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Appender, Disk, FileInfo, FileOrigin, unreadable};
use crate::lock;

/// The unit in which unsynced bytes go missing from the middle of a file.
const SECTOR_BYTES: usize = 512;

/// A [`Disk`] in memory. Clones are handles to one disk; [`MemoryDisk::fork`] makes another.
///
/// A power cut is as harsh as POSIX allows: each unsynced change of name is lost or kept on its
/// own, and unsynced bytes are cut short, zeroed or replaced by noise.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

#[derive(Clone, Default)]
struct State {
    names: BTreeMap<String, Inode>,
    synced_names: BTreeMap<String, Inode>,
    /// Each item is atomic: the names it drops, and the name it then binds.
    unsynced_names: Vec<NameChange>,
    files: BTreeMap<Inode, Contents>,
    next_inode: Inode,
    /// Counts restarts, so that files opened before one can't be written after it.
    boot: u64,
    operations: u64,
    power_ends_at: Option<u64>,
    capacity_bytes: Option<u64>,
    /// Counts reads as well as changes.
    calls: u64,
    /// The calls that fail, and the system's number for their error.
    fault: (Range<u64>, i32),
    /// Gives each new file its time of birth, if this disk keeps those.
    clock: Option<Arc<AtomicU64>>,
}

type Inode = u64;

#[derive(Clone)]
struct NameChange {
    unbind: Option<String>,
    bind: Option<(String, Inode)>,
}

#[derive(Clone, Default)]
struct Contents {
    bytes: Arc<Vec<u8>>,
    synced: usize,
    /// What a power cut may bring back, after a truncation that is not synced.
    before_cut: Option<Arc<Vec<u8>>>,
    unreadable: bool,
    birth: Option<u128>,
}

impl MemoryDisk {
    pub fn new() -> MemoryDisk {
        MemoryDisk::default()
    }

    /// A disk that tells when each file was made. Every new file advances the `clock`.
    pub fn with_births(clock: &Arc<AtomicU64>) -> MemoryDisk {
        MemoryDisk(Arc::new(Mutex::new(State { clock: Some(clock.clone()), ..State::default() })))
    }

    /// An independent disk with the same files. Contents are shared until one side changes them.
    pub fn fork(&self) -> MemoryDisk {
        MemoryDisk(Arc::new(Mutex::new(lock(&self.0).clone())))
    }

    /// How many writes, syncs and changes of name have been tried.
    pub fn operations(&self) -> u64 {
        lock(&self.0).operations
    }

    /// Lets `operations` more changes succeed. All later ones fail until [`MemoryDisk::lose_power`].
    pub fn fail_after(&self, operations: u64) {
        let mut state = lock(&self.0);
        state.power_ends_at = Some(state.operations + operations);
    }

    /// How many calls of any kind have been made.
    pub fn calls(&self) -> u64 {
        lock(&self.0).calls
    }

    /// Makes the `calls`, counted from now, fail with the system's error `errno`.
    pub fn fail_calls(&self, calls: Range<u64>, errno: i32) {
        let mut state = lock(&self.0);
        state.fault = (state.calls + calls.start..state.calls.saturating_add(calls.end), errno);
    }

    /// Cuts the power and brings it back. The seed decides which unsynced changes survive.
    pub fn lose_power(&self, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let state = &mut *lock(&self.0);
        for change in std::mem::take(&mut state.unsynced_names) {
            if random.random() {
                change.apply(&mut state.synced_names);
            }
        }
        state.names = state.synced_names.clone();
        state.drop_unnamed();
        for contents in state.files.values_mut() {
            contents.lose_unsynced(&mut random);
        }
        state.boot += 1;
        state.power_ends_at = None;
    }

    /// Writes fail with `StorageFull` once the files hold this much. `None` lifts the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        lock(&self.0).capacity_bytes = bytes;
    }

    pub fn used_bytes(&self) -> u64 {
        lock(&self.0).used_bytes()
    }

    /// Changes a file behind its writer's back. Earlier maps of it keep the old contents.
    pub fn damage(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let mut state = lock(&self.0);
        let contents = state.contents(name)?;
        change(Arc::make_mut(&mut contents.bytes));
        contents.synced = contents.bytes.len();
        Ok(())
    }

    /// Makes every later read of a file fail, as a bad sector does.
    pub fn make_unreadable(&self, name: &str) -> io::Result<()> {
        lock(&self.0).contents(name).map(|contents| contents.unreadable = true)
    }

    /// Counts one call, and refuses it if it is to fail.
    fn called(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = lock(&self.0);
        let fails = state.fault.0.contains(&state.calls);
        state.calls += 1;
        if fails { Err(io::Error::from_raw_os_error(state.fault.1)) } else { Ok(state) }
    }

    /// Counts one change to the disk, and refuses it if the power is off.
    fn powered(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.called()?;
        state.operations += 1;
        if state.power_ends_at.is_some_and(|end| state.operations > end) {
            return Err(power_off());
        }
        Ok(state)
    }
}

fn power_off() -> io::Error {
    io::Error::other("the power is off")
}

impl State {
    fn inode(&self, name: &str) -> io::Result<Inode> {
        self.names.get(name).copied().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn contents(&mut self, name: &str) -> io::Result<&mut Contents> {
        let inode = self.inode(name)?;
        Ok(self.files.entry(inode).or_default())
    }

    fn size(&self, inode: &Inode) -> u64 {
        self.files.get(inode).map_or(0, |contents| contents.bytes.len() as u64)
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| self.size(inode)).sum()
    }

    fn change_name(&mut self, unbind: Option<&str>, bind: Option<(&str, Inode)>) {
        let bind = bind.map(|(name, inode)| (name.to_owned(), inode));
        let change = NameChange { unbind: unbind.map(str::to_owned), bind };
        change.clone().apply(&mut self.names);
        self.unsynced_names.push(change);
    }

    fn drop_unnamed(&mut self) {
        let names = &self.names;
        self.files.retain(|inode, _| names.values().any(|named| named == inode));
    }
}

impl NameChange {
    fn apply(self, names: &mut BTreeMap<String, Inode>) {
        if let Some(name) = self.unbind {
            names.remove(&name);
        }
        names.extend(self.bind);
    }
}

impl Contents {
    fn lose_unsynced(&mut self, random: &mut ChaCha8Rng) {
        if let Some(bytes) = self.before_cut.take().filter(|_| random.random()) {
            self.bytes = bytes;
        }
        if self.synced < self.bytes.len() {
            let bytes = Arc::make_mut(&mut self.bytes);
            match random.random_range(0..5) {
                0 => {}
                1 => bytes.truncate(self.synced),
                2 => bytes.truncate(random.random_range(self.synced..bytes.len())),
                kind => {
                    for sector in bytes[self.synced..].chunks_mut(SECTOR_BYTES) {
                        match (random.random(), kind) {
                            (false, _) => {}
                            (true, 3) => sector.fill(0),
                            (true, _) => random.fill(sector),
                        }
                    }
                }
            }
        }
        self.synced = self.bytes.len();
    }
}

impl Disk for MemoryDisk {
    fn origin(&self, name: &str) -> FileOrigin {
        let birth = lock(&self.0).contents(name).ok().and_then(|contents| contents.birth);
        FileOrigin { birth, ..FileOrigin::default() }
    }

    fn list(&self) -> io::Result<Vec<FileInfo>> {
        let state = self.called()?;
        let info =
            |(name, inode): (&String, _)| FileInfo { name: name.clone(), bytes: state.size(inode) };
        Ok(state.names.iter().map(info).collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn Appender>> {
        let mut state = self.powered()?;
        let inode = state.next_inode;
        state.next_inode += 1;
        state.change_name(None, Some((name, inode)));
        let birth = state.clock.as_ref().map(|clock| clock.fetch_add(1, Ordering::Relaxed));
        state.contents(name)?.birth = birth.map(u128::from);
        Ok(Box::new(OpenFile { disk: self.clone(), inode, boot: state.boot }))
    }

    fn map(&self, name: &str) -> io::Result<Bytes> {
        struct Shared(Arc<Vec<u8>>);
        impl AsRef<[u8]> for Shared {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        match self.called()?.contents(name)? {
            Contents { unreadable: true, .. } => Err(unreadable(io::Error::other("a bad sector"))),
            Contents { bytes, .. } => Ok(Bytes::from_owner(Shared(bytes.clone()))),
        }
    }

    fn read_at(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let bytes = self.map(name)?;
        let rest = usize::try_from(offset).ok().and_then(|offset| bytes.get(offset..));
        io::Read::read_exact(&mut rest.unwrap_or_default(), buffer)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.powered()?;
        let inode = state.inode(from)?;
        state.change_name(Some(from), Some((to, inode)));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.powered()?;
        state.inode(name)?;
        state.change_name(Some(name), None);
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut state = self.powered()?;
        state.synced_names = state.names.clone();
        state.unsynced_names.clear();
        state.drop_unnamed();
        Ok(())
    }
}

struct OpenFile {
    disk: MemoryDisk,
    inode: Inode,
    boot: u64,
}

impl OpenFile {
    fn state(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.powered()?;
        if state.boot == self.boot { Ok(state) } else { Err(power_off()) }
    }
}

impl Appender for OpenFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.state()?;
        let room =
            state.capacity_bytes.map_or(u64::MAX, |limit| limit.saturating_sub(state.used_bytes()));
        let fits = bytes.len().min(usize::try_from(room).unwrap_or(usize::MAX));
        Arc::make_mut(&mut state.files.entry(self.inode).or_default().bytes)
            .extend_from_slice(&bytes[..fits]);
        if fits == bytes.len() { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn truncate(&mut self, bytes: u64) -> io::Result<()> {
        let mut state = self.state()?;
        let contents = state.files.entry(self.inode).or_default();
        let bytes = usize::try_from(bytes).unwrap_or(usize::MAX);
        if contents.bytes.len() > bytes {
            contents.before_cut.get_or_insert_with(|| contents.bytes.clone());
        }
        Arc::make_mut(&mut contents.bytes).truncate(bytes);
        contents.synced = contents.synced.min(bytes);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let mut state = self.state()?;
        let contents = state.files.entry(self.inode).or_default();
        (contents.synced, contents.before_cut) = (contents.bytes.len(), None);
        Ok(())
    }
}
