//! Keeps what the votes have settled across restarts: the last verified block, and the notes that stand.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use kestrel_network::{PublicKey, Roster};
use kestrel_os::marker::Marker;
use kestrel_protocol::{FirstVoteRecord, VoteRecord};
use kestrel_store::{Disk, map_with_retries, replace_file};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

const FILE: &str = "votes.json";
/// The name that the file gets when a newer record can't be written. A full disk has room for a new name.
const OUTDATED: &str = "votes.outdated.json";
const PROBE: &str = "votes.probe";
const VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
struct Contents<Record> {
    version: u32,
    /// The roster's keys at the time, because a later roster may put the providers in other places.
    keys: Vec<PublicKey>,
    record: Record,
}

/// The file's bytes: a JSON array of the hash of `contents`, and `contents`.
pub fn seal(contents: &[u8]) -> Vec<u8> {
    [format!("[\"{}\",", blake3::hash(contents)).as_bytes(), contents, b"]"].concat()
}

fn unseal(file: &[u8]) -> Option<&[u8]> {
    let contents = file.strip_suffix(b"]")?.splitn(2, |byte| *byte == b',').nth(1)?;
    (seal(contents) == file).then_some(contents)
}

/// Calls this folder's record outdated, if the folder takes no writes at all.
fn marker(folder: &Path) -> Marker {
    let folder = folder.canonicalize().unwrap_or_else(|_| folder.into());
    let name = blake3::hash(folder.as_os_str().as_encoded_bytes());
    Marker::new(&folder, format!("kestrel-outdated-votes-{name}"))
}

/// As [`load`], for the disk of this folder, which may have left a marker. A folder that takes no writes now may
/// have taken none in the last run either, and a reboot can have removed that marker.
pub fn recall(disk: &dyn Disk, roster: &Roster, folder: &Path) -> VoteRecord {
    let mut record = load(disk, roster);
    let is_writable = || disk.create(PROBE).map(drop).and_then(|()| disk.remove(PROBE)).is_ok();
    if marker(folder).is_set() || !is_writable() {
        record.mark_incomplete(roster.providers.len());
    }
    record
}

/// A folder with no record vouches for no block. Where the record is outdated or can't be read, the node may
/// have heard any provider say no.
pub fn load(disk: &dyn Disk, roster: &Roster) -> VoteRecord {
    let mut record = match read(disk, FILE, roster) {
        Ok(record) => return record,
        Err(error) if error.kind() == ErrorKind::NotFound => match read(disk, OUTDATED, roster) {
            Err(error) if error.kind() == ErrorKind::NotFound => return VoteRecord::default(),
            outdated => outdated.unwrap_or_default(),
        },
        Err(error) => {
            tracing::warn!(%error, file = FILE, "cannot read the record of earlier votes");
            VoteRecord::default()
        }
    };
    record.mark_incomplete(roster.providers.len());
    record
}

fn read(disk: &dyn Disk, name: &str, roster: &Roster) -> io::Result<VoteRecord> {
    let file = map_with_retries(disk, name)?;
    let contents = unseal(&file).ok_or_else(|| io::Error::other("its checksum is wrong"))?;
    let Contents { version, keys, record: IgnoredAny } = serde_json::from_slice(contents)?;
    let mut record = match version {
        1 => serde_json::from_slice::<Contents<FirstVoteRecord>>(contents)?.record.into(),
        VERSION => serde_json::from_slice::<Contents<VoteRecord>>(contents)?.record,
        _ => return Err(io::Error::other("its version is unknown")),
    };
    record.renumber(|provider| roster.id_of(keys.get(usize::from(provider))?));
    Ok(record)
}

/// Writes the newest record in the background, so that the network thread never waits for the disk.
pub struct VoteFile {
    disk: Arc<dyn Disk>,
    keys: Vec<PublicKey>,
    marker: Marker,
    /// Spares most writes a search of the temporary folder.
    may_be_marked: AtomicBool,
    waiting: Mutex<Option<VoteRecord>>,
    /// Held during a write. It keeps a record that could not be written, for the next try.
    unsaved: Mutex<Option<VoteRecord>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

impl VoteFile {
    pub fn new(disk: Arc<dyn Disk>, roster: &Roster, folder: &Path) -> Arc<Self> {
        let keys = roster.providers.iter().map(|provider| provider.key).collect();
        Arc::new(Self {
            disk,
            keys,
            marker: marker(folder),
            may_be_marked: true.into(),
            waiting: Mutex::default(),
            unsaved: Mutex::default(),
        })
    }

    pub fn save(self: &Arc<Self>, record: VoteRecord) {
        if lock(&self.waiting).replace(record).is_none() {
            let file = self.clone();
            tokio::task::spawn_blocking(move || file.flush());
        }
    }

    /// Returns once the newest record is on the disk, or has failed to get there.
    pub fn flush(&self) {
        let mut unsaved = lock(&self.unsaved);
        let Some(record) = lock(&self.waiting).take().or(unsaved.take()) else { return };
        let contents = Contents { version: VERSION, keys: self.keys.clone(), record };
        let bytes = serde_json::to_vec(&contents).expect("a record is plain data");
        match replace_file(&*self.disk, FILE, &seal(&bytes)) {
            Ok(()) => {
                drop(self.disk.remove(OUTDATED));
                if self.may_be_marked.swap(false, Relaxed) {
                    drop(self.marker.clear());
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot save the record of the votes");
                let renamed =
                    self.disk.rename(FILE, OUTDATED).and_then(|()| self.disk.sync_names());
                // There is no file to rename after a failure before this one, or if none was ever written.
                if renamed.is_err() {
                    self.may_be_marked.store(true, Relaxed);
                    drop(self.marker.set());
                }
                *unsaved = Some(contents.record);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_network::{Provider, SigningKey};
    use kestrel_store::MemoryDisk;
    use serde_json::json;

    use super::*;

    fn folder() -> (Arc<MemoryDisk>, Roster, Arc<VoteFile>, tempfile::TempDir) {
        let key = (&SigningKey::from_bytes(&[1; 32])).into();
        let provider = Provider { name: "one".into(), key, addresses: Vec::new() };
        let (disk, roster) = (Arc::new(MemoryDisk::new()), Roster::new(1, vec![provider]));
        let folder = tempfile::tempdir().unwrap();
        let file = VoteFile::new(disk.clone(), &roster, folder.path());
        (disk, roster, file, folder)
    }

    #[test]
    fn a_folder_that_took_no_writes_has_an_incomplete_record_until_the_next_write() {
        let (disk, roster, file, folder) = folder();
        let is_whole_after = |failing| {
            disk.fail_calls(failing, 30);
            *lock(&file.waiting) = Some(VoteRecord::default());
            file.flush();
            disk.fail_calls(0..0, 30);
            recall(&*disk, &roster, folder.path()) == VoteRecord::default()
        };
        assert_eq!([0..0, 0..u64::MAX, 0..0].map(is_whole_after), [true, false, true]);
    }

    #[test]
    fn so_has_one_whose_very_first_record_could_not_be_written() {
        let (disk, roster, file, folder) = folder();
        disk.set_capacity(Some(0));
        *lock(&file.waiting) = Some(VoteRecord { majority_work: 1, ..VoteRecord::default() });
        file.flush();
        disk.set_capacity(None);
        assert_ne!(recall(&*disk, &roster, folder.path()), VoteRecord::default());
        file.flush();
        assert!(!file.marker.is_set());
    }

    /// The name that anyone can work out from the folder's path.
    #[cfg(unix)]
    fn guessed_marker(folder: &Path) -> tempfile::TempPath {
        let hash = blake3::hash(folder.canonicalize().unwrap().as_os_str().as_encoded_bytes());
        let path = std::env::temp_dir().join(format!("kestrel-outdated-votes-{hash}"));
        tempfile::TempPath::try_from_path(path).unwrap()
    }

    #[cfg(unix)]
    #[test]
    fn a_link_in_the_temporary_folder_neither_forges_nor_blocks_the_marker() {
        let wholes = ["missing", "."].map(|target| {
            let (disk, roster, file, folder) = folder();
            let link = guessed_marker(folder.path());
            std::os::unix::fs::symlink(folder.path().join(target), &link).unwrap();
            let is_whole = || recall(&*disk, &roster, folder.path()) == VoteRecord::default();
            let at_first = is_whole();
            disk.fail_calls(0..u64::MAX, 30);
            *lock(&file.waiting) = Some(VoteRecord::default());
            file.flush();
            disk.fail_calls(0..0, 30);
            let after_failure = is_whole();
            file.flush();
            [at_first, after_failure, is_whole()]
        });
        assert_eq!(wholes, [[true, false, true]; 2]);
    }

    /// The disk takes reads and no writes, and a reboot has emptied the temporary folder.
    #[test]
    fn a_record_in_a_folder_that_still_takes_no_writes_is_not_loaded_as_whole() {
        let (disk, roster, file, folder) = folder();
        *lock(&file.waiting) = Some(VoteRecord::default());
        file.flush();
        let before = disk.calls();
        assert_eq!(load(&*disk, &roster), VoteRecord::default());
        let reads = disk.calls() - before;
        disk.fail_calls(reads..u64::MAX, 30);
        assert_ne!(recall(&*disk, &roster, folder.path()), VoteRecord::default());
    }

    #[test]
    fn the_record_of_release_0_6_0_is_read_and_saved_in_the_new_form() {
        let (disk, roster, file, _folder) = folder();
        let block = json!({ "height": 7, "hash": "22".repeat(32) });
        let no = json!({ "block": block, "ground": "rejected", "is_outvoted": false, "majority": [], "is_spent": false, "boot": 4 });
        let noes = json!([[0, { "time_ms": 5, "list": [no], "lost_by": null }]]);
        let record = json!({ "verified": [block], "majority_work": 16, "least_time_s": 9, "noes": noes, "conflicts": [] });
        let old = json!({ "version": 1, "keys": [roster.providers[0].key], "record": record });
        replace_file(&*disk, FILE, &seal(old.to_string().as_bytes())).unwrap();
        let loaded = load(&*disk, &roster);
        assert_eq!((loaded.verified_height(|_| true), loaded.majority_work), (7, 16));
        let notes = &serde_json::to_value(&loaded).unwrap()["objections"][0][1]["notes"];
        assert_eq!(
            notes["dissents"],
            json!([{ "height": 7, "hash": block["hash"], "ground": "rejected" }])
        );
        *lock(&file.waiting) = Some(loaded.clone());
        file.flush();
        assert_eq!(load(&*disk, &roster), loaded);
    }

    /// The limit of `journal/bugs/read-only-disk-forgets-noes.md`. The disk has been mended, and a reboot then
    /// empties the temporary folder.
    #[test]
    fn a_mended_disk_passes_its_last_record_for_whole_only_once_the_marker_is_lost() {
        let (disk, roster, file, folder) = folder();
        *lock(&file.waiting) = Some(VoteRecord::default());
        file.flush();
        disk.fail_calls(0..u64::MAX, 30);
        *lock(&file.waiting) = Some(VoteRecord { majority_work: 1, ..VoteRecord::default() });
        file.flush();
        disk.fail_calls(0..0, 30);
        assert_ne!(recall(&*disk, &roster, folder.path()), VoteRecord::default());
        file.marker.clear().unwrap();
        assert_eq!(recall(&*disk, &roster, folder.path()), VoteRecord::default());
    }

    #[test]
    fn no_flipped_bit_passes_for_another_record() {
        let (disk, roster, file, _folder) = folder();
        let whole = VoteRecord { majority_work: 120, ..VoteRecord::default() };
        let mut lost = VoteRecord::default();
        lost.mark_incomplete(roster.providers.len());
        *lock(&file.waiting) = Some(whole.clone());
        file.flush();
        let saved = map_with_retries(&*disk, FILE).unwrap().to_vec();
        for bit in 0..8 * saved.len() {
            let mut damaged = saved.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            replace_file(&*disk, FILE, &damaged).unwrap();
            let loaded = load(&*disk, &roster);
            assert!(loaded == lost || loaded == whole, "bit {bit}: {loaded:?}");
        }
    }

    #[test]
    fn a_record_that_is_outdated_or_unreadable_is_loaded_as_incomplete() {
        let (disk, roster, file, _folder) = folder();
        let record = |majority_work| VoteRecord { majority_work, ..VoteRecord::default() };
        let incomplete = |majority_work| {
            let mut record = record(majority_work);
            record.mark_incomplete(roster.providers.len());
            record
        };
        let save = |majority_work| {
            *lock(&file.waiting) = Some(record(majority_work));
            file.flush();
            load(&*disk, &roster)
        };
        assert_eq!(load(&*disk, &roster), record(0));
        assert_eq!(save(1), record(1));
        disk.set_capacity(Some(disk.used_bytes()));
        assert_ne!(incomplete(1), record(1));
        assert_eq!((save(2), save(3)), (incomplete(1), incomplete(1)));
        disk.set_capacity(None);
        assert_eq!(save(4), record(4));
        disk.fail_calls(disk.calls()..disk.calls() + 1, 5);
        assert_eq!(load(&*disk, &roster), record(4));
        disk.make_unreadable(FILE).unwrap();
        assert_eq!(load(&*disk, &roster), incomplete(0));
    }
}
