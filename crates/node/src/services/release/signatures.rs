//! Getting the signatures that the network file lacks from other nodes.
//!
//! Most traders upgrade only the program, and go on with their folder's copy of the network file.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::Service;
use kestrel_store::{Disk, Pin, Quarantine};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::pieces::sources;
use super::{Standing, Trust};
use crate::limits::{SIGNATURES_BYTES, SNAPSHOT_PATIENCE, SNAPSHOT_REST, SNAPSHOT_RETRY};
use crate::{Handle, blocking, finished};

/// Moves the node onto its pinned release if that proves to be signed. It gives up once the node is
/// synced without the release.
pub async fn complete(handle: &Handle, disk: Arc<dyn Disk>, mut trust: Trust) {
    let Some(pin) = trust.unsigned_pin() else { return };
    let mut rest = SNAPSHOT_REST;
    loop {
        // Time offline must not lengthen the rests.
        let _ = handle.peers().wait_for(|peers| !peers.is_empty()).await;
        ask_around(handle, &mut trust, pin).await;
        if trust.pin().is_some() {
            return adopt(handle, disk, trust, pin).await;
        }
        handle.0.release_standing.send_replace(Standing::of(&trust));
        if handle.view().is_synced() {
            return;
        }
        sleep(rest).await;
        rest *= 2;
    }
}

/// Asks one source after another until the release is signed. A slow one is passed, and still heard.
async fn ask_around(handle: &Handle, trust: &mut Trust, pin: Pin) {
    let (mut sources, mut answers) = (sources(handle).into_iter(), JoinSet::new());
    while trust.pin().is_none() {
        if let Some(source) = sources.next() {
            let (handle, body) = (handle.clone(), Bytes::copy_from_slice(&pin.0));
            answers.spawn(async move { handle.ask(source.into(), Service::Snapshot, body).await });
        }
        match timeout(SNAPSHOT_PATIENCE, answers.join_next()).await {
            Ok(Some(answer)) => {
                let mut text = finished(answer).await.unwrap_or_default();
                text.truncate(SIGNATURES_BYTES);
                trust.add_signatures(&text);
            }
            Ok(None) => return,
            Err(_) => {}
        }
    }
}

async fn adopt(handle: &Handle, disk: Arc<dyn Disk>, trust: Trust, pin: Pin) {
    tracing::info!("other nodes have supplied every provider's signature of the release snapshot");
    let standing = Standing::of(&trust);
    blocking(move || {
        if let Err(error) = trust.save(&*disk) {
            tracing::warn!(%error, "cannot keep the release's signatures");
        }
        if let Err(error) = Quarantine(&*disk).restore(|signed| signed == pin) {
            tracing::warn!(%error, "cannot bring back the ledger that rests on the release");
        }
    })
    .await;
    handle.0.release_standing.send_replace(standing);
    // Until the ledger has been opened again, a snapshot that the folder holds would seem to be missing.
    let mut reopened = handle.0.release.subscribe();
    handle.reload().await;
    let _ = timeout(SNAPSHOT_RETRY, reopened.changed()).await;
}
