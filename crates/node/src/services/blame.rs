//! Keeps blame, its evidence and the count of conflicts across restarts, in a file that people can read and pass on.

use std::sync::Arc;

use kestrel_network::{PublicKey, Roster};
use kestrel_protocol::{Blame, ConflictRecord, Event, ProviderId, Records};
use kestrel_store::{Disk, map_with_retries, replace_file};
use serde::{Deserialize, Serialize};
use tokio::sync::broadcast::error::RecvError;

use crate::{Report, Setup, blocking};

const FILE: &str = "blame.json";
const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct BlameFile {
    version: u32,
    /// The roster's keys at the time, because a later roster may put the providers in other places.
    keys: Vec<PublicKey>,
    blame: Vec<Blame>,
    #[serde(default)]
    conflicts: Vec<ConflictRecord>,
}

/// An unreadable file counts as empty: a provider that still lies is caught again.
pub fn load(disk: &dyn Disk, roster: &Roster) -> Records {
    let file = map_with_retries(disk, FILE)
        .ok()
        .and_then(|bytes| serde_json::from_slice::<BlameFile>(&bytes).ok());
    let Some(BlameFile { version: VERSION, keys, mut blame, mut conflicts }) = file else {
        return Records::default();
    };
    let renumber = |provider: &mut ProviderId| {
        let place = keys.get(usize::from(*provider)).and_then(|key| roster.id_of(key));
        place.inspect(|place| *provider = *place).is_some()
    };
    blame.retain_mut(|blame| renumber(&mut blame.provider));
    conflicts.retain_mut(|record| renumber(&mut record.provider));
    Records { blame, conflicts, ..Records::default() }
}

fn save(disk: &dyn Disk, report: Report) -> std::io::Result<()> {
    let file = BlameFile {
        version: VERSION,
        keys: report.roster.providers.iter().map(|provider| provider.key).collect(),
        blame: report.providers.iter().filter_map(|it| it.blame.clone()).collect(),
        conflicts: report.providers.into_iter().filter_map(|it| it.conflicts).collect(),
    };
    replace_file(disk, FILE, &serde_json::to_vec_pretty(&file)?)
}

pub fn attach(setup: &mut Setup) {
    let (handle, disk) = (setup.handle(), setup.disk());
    let mut events = handle.events();
    setup.spawn(async move {
        loop {
            if let Ok(Event::Blamed(_) | Event::ConflictCounted(_)) | Err(RecvError::Lagged(_)) =
                events.recv().await
            {
                // The report holds every record so far, so the events still queued add nothing.
                events = events.resubscribe();
                let (Some(report), disk) = (handle.report().await, Arc::clone(&disk)) else {
                    return;
                };
                if let Err(error) = blocking(move || save(&*disk, report)).await {
                    tracing::warn!(%error, "cannot save the evidence against a provider");
                }
            }
        }
    });
}
