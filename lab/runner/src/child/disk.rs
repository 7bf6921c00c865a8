//! A real folder that can fill up and lose power.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use bytes::Bytes;
use kestrel_store::{Appender, Disk, FileInfo, FileOrigin, Folder};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// Keeps a link to each file that an unsynced change of names has unlinked.
const LIMBO: &str = "lab-limbo";

pub struct FaultyDisk {
    folder: Folder,
    limbo: PathBuf,
    /// Whether unsynced changes are tracked.
    fragile: bool,
    state: Arc<Mutex<State>>,
    waited: Waited,
    /// Told each name that a rename has made, once that is durable.
    published: Box<dyn Fn(&str) + Send + Sync>,
}

/// The microseconds that syncs have taken. Every other call ends in the system's cache.
#[derive(Clone, Default)]
struct Waited(Arc<AtomicU64>);

impl Waited {
    fn time(&self, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let began = Instant::now();
        sync().inspect(|()| _ = self.0.fetch_add(began.elapsed().as_micros() as u64, Relaxed))
    }
}

/// Every change to the folder holds this lock, so a power cut falls between two of them.
#[derive(Default)]
pub struct State {
    full: bool,
    /// Renames that take back the unsynced changes of names, when done last to first.
    undo: Vec<Vec<(PathBuf, PathBuf)>>,
    /// Files that are open or have unsynced bytes, each with its synced length.
    written: HashMap<u64, (File, u64)>,
    renamed: Vec<String>,
    next_id: u64,
}

fn lock(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().unwrap_or_else(PoisonError::into_inner)
}

impl State {
    fn new_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    fn check_space(&self) -> io::Result<()> {
        if self.full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

impl FaultyDisk {
    pub fn open(
        path: &Path,
        fragile: bool,
        published: impl Fn(&str) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let folder = Folder::open(path)?;
        let limbo = folder.path().join(LIMBO);
        if fragile {
            let _ = fs::remove_dir_all(&limbo);
            fs::create_dir(&limbo)?;
        }
        let (state, waited) = Default::default();
        Ok(Self { folder, limbo, fragile, state, waited, published: Box::new(published) })
    }

    pub fn waited_us(&self) -> u64 {
        self.waited.0.load(Relaxed)
    }

    pub fn set_full(&self, full: bool) {
        lock(&self.state).full = full;
    }

    /// Keeps only a prefix of each file's unsynced bytes, and of the unsynced changes of names.
    /// Nothing more is written while the guard lives.
    pub fn lose_power(&self, seed: u64) -> io::Result<MutexGuard<'_, State>> {
        let mut state = lock(&self.state);
        let mut rng = SmallRng::seed_from_u64(seed);
        for (file, synced) in state.written.values() {
            let most = if rng.random() { file.metadata()?.len() } else { *synced };
            file.set_len(rng.random_range(*synced..=most))?;
        }
        let kept = rng.random_range(0..=state.undo.len());
        for (from, to) in state.undo.drain(kept..).flatten().rev() {
            fs::rename(from, to)?;
        }
        Ok(state)
    }

    /// Runs a change that unlinks any file called `name`. Afterwards `name` holds what was `from`.
    fn change<T>(
        &self,
        state: &mut State,
        name: &str,
        from: Option<PathBuf>,
        change: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        if !self.fragile {
            return change();
        }
        let path = self.folder.path().join(name);
        let kept = self.limbo.join(state.new_id().to_string());
        let restore = fs::hard_link(&path, &kept).is_ok().then(|| (kept, path.clone()));
        let value = change()?;
        state.undo.push(restore.into_iter().chain(from.map(|from| (path, from))).collect());
        Ok(value)
    }
}

impl Disk for FaultyDisk {
    fn origin(&self, name: &str) -> FileOrigin {
        self.folder.origin(name)
    }

    fn list(&self) -> io::Result<Vec<FileInfo>> {
        self.folder.list()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn Appender>> {
        let mut state = lock(&self.state);
        state.check_space()?;
        let id = state.new_id();
        let nowhere = self.limbo.join(id.to_string());
        let file = self.change(&mut state, name, Some(nowhere), || self.folder.create(name))?;
        if self.fragile {
            let handle = File::options().write(true).open(self.folder.path().join(name))?;
            state.written.insert(id, (handle, 0));
        }
        let (state, waited) = (self.state.clone(), self.waited.clone());
        Ok(Box::new(FaultyFile { file, id, unsynced: false, state, waited }))
    }

    fn map(&self, name: &str) -> io::Result<Bytes> {
        self.folder.map(name)
    }

    fn read_at(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.folder.read_at(name, offset, buffer)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = lock(&self.state);
        let origin = self.folder.path().join(from);
        self.change(&mut state, to, Some(origin), || self.folder.rename(from, to))?;
        state.renamed.push(to.into());
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change(&mut lock(&self.state), name, None, || self.folder.remove(name))
    }

    fn sync_names(&self) -> io::Result<()> {
        let (changes, renames) = {
            let state = lock(&self.state);
            (state.undo.len(), state.renamed.len())
        };
        self.waited.time(|| self.folder.sync_names())?;
        let state = &mut *lock(&self.state);
        for (from, _) in state.undo.drain(..changes.min(state.undo.len())).flatten() {
            if from.starts_with(&self.limbo) {
                fs::remove_file(from)?;
            }
        }
        state.renamed.drain(..renames.min(state.renamed.len())).for_each(|n| (self.published)(&n));
        Ok(())
    }
}

struct FaultyFile {
    file: Box<dyn Appender>,
    id: u64,
    unsynced: bool,
    state: Arc<Mutex<State>>,
    waited: Waited,
}

impl Appender for FaultyFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let state = lock(&self.state);
        state.check_space()?;
        self.unsynced = true;
        self.file.append(bytes)
    }

    fn truncate(&mut self, bytes: u64) -> io::Result<()> {
        let mut state = lock(&self.state);
        self.file.truncate(bytes)?;
        if let Some((_, synced)) = state.written.get_mut(&self.id) {
            *synced = bytes.min(*synced);
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.waited.time(|| self.file.sync())?;
        if let Some((file, synced)) = lock(&self.state).written.get_mut(&self.id) {
            *synced = file.metadata()?.len();
        }
        self.unsynced = false;
        Ok(())
    }
}

impl Drop for FaultyFile {
    fn drop(&mut self) {
        if !self.unsynced {
            lock(&self.state).written.remove(&self.id);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use kestrel_store::replace_file;

    use super::*;

    /// What `name` can hold after `work` and a power cut, starting from a synced "old".
    fn outcomes(work: fn(&FaultyDisk)) -> BTreeSet<Option<String>> {
        let outcome = |seed| {
            let folder = tempfile::tempdir().unwrap();
            let disk = FaultyDisk::open(folder.path(), true, |_| ()).unwrap();
            replace_file(&disk, "name", b"old").unwrap();
            work(&disk);
            drop(disk.lose_power(seed).unwrap());
            fs::read_to_string(folder.path().join("name")).ok()
        };
        (0..60).map(outcome).collect()
    }

    fn set(texts: &[&str]) -> BTreeSet<Option<String>> {
        texts.iter().map(|text| Some(text.to_string())).collect()
    }

    #[test]
    fn a_power_cut_keeps_what_was_synced() {
        assert_eq!(outcomes(|disk| replace_file(disk, "name", b"new").unwrap()), set(&["new"]));
    }

    #[test]
    fn a_power_cut_may_drop_unsynced_bytes_and_names() {
        let careless = |disk: &FaultyDisk| {
            disk.create("draft").unwrap().append(b"n").unwrap();
            disk.rename("draft", "name").unwrap();
        };
        assert_eq!(outcomes(careless), set(&["old", "", "n"]));
        let removed = outcomes(|disk| disk.remove("name").unwrap());
        assert_eq!(removed, BTreeSet::from([None, Some("old".into())]));
    }

    #[test]
    fn a_full_disk_refuses_writes_until_it_is_freed() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FaultyDisk::open(folder.path(), false, |_| ()).unwrap();
        let mut file = disk.create("name").unwrap();
        disk.set_full(true);
        assert_eq!(file.append(b"x").unwrap_err().kind(), io::ErrorKind::StorageFull);
        assert!(disk.create("other").is_err());
        disk.set_full(false);
        file.append(b"x").unwrap();
    }

    #[test]
    fn a_journal_that_the_product_wrote_is_no_copy_on_the_labs_disk() {
        let folder = tempfile::tempdir().unwrap();
        let open = |disk: Arc<dyn Disk>| kestrel_store::Journal::open(disk, "wallet").unwrap().0;
        open(Arc::new(Folder::open(folder.path()).unwrap())).append(b"record").unwrap();
        let disk = FaultyDisk::open(folder.path(), false, |_| ()).unwrap();
        assert!(!open(Arc::new(disk)).was_put_back());
    }
}
