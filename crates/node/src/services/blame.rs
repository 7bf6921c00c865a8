//! Keeps blame and its evidence across restarts, in a file that people can read and pass on.

use std::sync::Arc;

use kestrel_network::{PublicKey, Roster};
use kestrel_protocol::{Blame, Event};
use kestrel_store::{Disk, replace_file};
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
}

/// An unreadable file counts as empty: a provider that still lies is caught again.
pub fn load(disk: &dyn Disk, roster: &Roster) -> Vec<Blame> {
    let file =
        disk.map(FILE).ok().and_then(|bytes| serde_json::from_slice::<BlameFile>(&bytes).ok());
    let Some(BlameFile { version: VERSION, keys, blame }) = file else { return Vec::new() };
    let renumber = |blame: Blame| {
        Some(Blame { provider: roster.id_of(keys.get(usize::from(blame.provider))?)?, ..blame })
    };
    blame.into_iter().filter_map(renumber).collect()
}

fn save(disk: &dyn Disk, report: Report) -> std::io::Result<()> {
    let file = BlameFile {
        version: VERSION,
        keys: report.roster.providers.iter().map(|provider| provider.key).collect(),
        blame: report.providers.into_iter().filter_map(|provider| provider.blame).collect(),
    };
    replace_file(disk, FILE, &serde_json::to_vec_pretty(&file)?)
}

pub fn attach(setup: &mut Setup) {
    let (handle, disk) = (setup.handle(), setup.disk());
    let mut events = handle.events();
    setup.spawn(async move {
        loop {
            if let Ok(Event::Blamed(_)) | Err(RecvError::Lagged(_)) = events.recv().await {
                // The report holds all blame so far, so the events still queued add nothing.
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
