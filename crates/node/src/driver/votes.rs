//! Keeps what the votes have settled across restarts: the last verified block, and the noes that stand.

use std::io::ErrorKind;
use std::sync::{Arc, Mutex, MutexGuard};

use kestrel_network::{PublicKey, Roster};
use kestrel_protocol::VoteRecord;
use kestrel_store::{Disk, replace_file};
use serde::{Deserialize, Serialize};

const FILE: &str = "votes.json";
const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Contents {
    version: u32,
    /// The roster's keys at the time, because a later roster may put the providers in other places.
    keys: Vec<PublicKey>,
    record: VoteRecord,
}

/// `None` if the folder has no such file. One that can't be read vouches for no block.
pub fn load(disk: &dyn Disk, roster: &Roster) -> Option<VoteRecord> {
    let bytes = match disk.map(FILE) {
        Err(error) if error.kind() == ErrorKind::NotFound => return None,
        bytes => bytes.unwrap_or_default(),
    };
    let Ok(Contents { version: VERSION, keys, mut record }) = serde_json::from_slice(&bytes) else {
        tracing::warn!(file = FILE, "cannot read the record of earlier votes");
        return Some(VoteRecord::default());
    };
    record.noes.retain_mut(|(provider, _)| {
        let place = keys.get(usize::from(*provider)).and_then(|key| roster.id_of(key));
        place.inspect(|place| *provider = *place).is_some()
    });
    Some(record)
}

/// Writes the newest record in the background, so that the network thread never waits for the disk.
pub struct VoteFile {
    disk: Arc<dyn Disk>,
    keys: Vec<PublicKey>,
    waiting: Mutex<Option<VoteRecord>>,
    /// Held during a write. It keeps a record that could not be written, for the next try.
    unsaved: Mutex<Option<VoteRecord>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

impl VoteFile {
    pub fn new(disk: Arc<dyn Disk>, roster: &Roster) -> Arc<Self> {
        let keys = roster.providers.iter().map(|provider| provider.key).collect();
        Arc::new(Self { disk, keys, waiting: Mutex::default(), unsaved: Mutex::default() })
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
        if let Err(error) = replace_file(&*self.disk, FILE, &bytes) {
            tracing::warn!(%error, "cannot save the record of the votes");
            *unsaved = Some(contents.record);
        }
    }
}
