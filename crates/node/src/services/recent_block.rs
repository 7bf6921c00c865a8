//! Keeps the last block that providers called recent, for a node whose clock is fast.

use std::sync::Arc;

use kestrel_protocol::{Event, RecentBlock};
use kestrel_store::{Disk, map_with_retries, replace_file};
use tokio::sync::broadcast::error::RecvError;

use crate::{Setup, blocking};

const FILE: &str = "recent-block.json";

/// An unreadable file counts as none, and the node then waits for the next block.
pub fn load(disk: &dyn Disk) -> Option<RecentBlock> {
    serde_json::from_slice(&map_with_retries(disk, FILE).ok()?).ok()
}

pub fn attach(setup: &mut Setup) {
    let (mut events, disk) = (setup.handle().events(), setup.disk());
    setup.spawn(async move {
        loop {
            let recent = match events.recv().await {
                Ok(Event::CalledRecent(recent)) => recent,
                Err(RecvError::Closed) => return,
                _ => continue,
            };
            let disk = Arc::clone(&disk);
            let save = move || replace_file(&*disk, FILE, &serde_json::to_vec(&recent)?);
            if let Err(error) = blocking(save).await {
                tracing::warn!(%error, "cannot save which block is recent");
            }
        }
    });
}
