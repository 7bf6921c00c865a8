//! Keeps the relays that have admitted this node, so that a start need not wait for a referral.

use std::net::SocketAddr;
use std::sync::Arc;

use kestrel_protocol::Event;
use kestrel_store::{Disk, map_with_retries, replace_file};
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, timeout_at};

use crate::limits::RELAYS_SAVED_AFTER;
use crate::{Setup, blocking};

const FILE: &str = "relays.json";

/// An unreadable file counts as none, and referrals then fill every place.
pub fn load(disk: &dyn Disk) -> Vec<SocketAddr> {
    let bytes = map_with_retries(disk, FILE).ok();
    bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_default()
}

pub fn attach(setup: &mut Setup) {
    let (mut events, disk) = (setup.handle().events(), setup.disk());
    setup.spawn(async move {
        loop {
            let mut relays = match events.recv().await {
                Ok(Event::KnownRelays(relays)) => relays,
                Err(RecvError::Closed) => return,
                _ => continue,
            };
            let due = Instant::now() + RELAYS_SAVED_AFTER;
            while let Ok(Ok(event)) = timeout_at(due, events.recv()).await {
                if let Event::KnownRelays(newer) = event {
                    relays = newer;
                }
            }
            let disk = Arc::clone(&disk);
            let save = move || replace_file(&*disk, FILE, &serde_json::to_vec(&relays)?);
            if let Err(error) = blocking(save).await {
                tracing::debug!(%error, "cannot save {FILE}");
            }
        }
    });
}

#[cfg(test)]
mod tests {
    use kestrel_store::MemoryDisk;

    use super::*;

    #[test]
    fn a_damaged_file_counts_as_none() {
        let (disk, relays) = (MemoryDisk::new(), vec![SocketAddr::from(([192, 0, 2, 1], 7413))]);
        replace_file(&disk, FILE, &serde_json::to_vec(&relays).unwrap()).unwrap();
        assert_eq!(load(&disk), relays);
        disk.damage(FILE, |bytes| bytes.truncate(9)).unwrap();
        assert_eq!(load(&disk), []);
    }
}
