//! Keeps the offset of a fast clock, once the owner has accepted the providers' time.

use std::sync::Arc;

use kestrel_protocol::{ClockOffset, Event};
use kestrel_store::{Disk, map_with_retries, replace_file};
use tokio::sync::broadcast::error::RecvError;

use crate::{Setup, blocking};

const FILE: &str = "clock.json";

/// An unreadable file counts as none, and the owner is then asked again.
pub fn load(disk: &dyn Disk) -> Option<ClockOffset> {
    serde_json::from_slice(&map_with_retries(disk, FILE).ok()?).ok()
}

pub fn attach(setup: &mut Setup) {
    let (mut events, disk) = (setup.handle().events(), setup.disk());
    setup.spawn(async move {
        loop {
            let offset = match events.recv().await {
                Ok(Event::ClockOffset(offset)) => offset,
                Err(RecvError::Closed) => return,
                _ => continue,
            };
            if offset.is_none() {
                tracing::info!("this computer's clock has been set, so the node goes by it again");
            }
            let disk = Arc::clone(&disk);
            let save = move || replace_file(&*disk, FILE, &serde_json::to_vec(&offset)?);
            if let Err(error) = blocking(save).await {
                tracing::warn!(%error, "cannot save the clock's offset");
            }
        }
    });
}
