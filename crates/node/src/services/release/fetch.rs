//! Getting a missing or damaged release snapshot back, with no help from the user.

use std::sync::Arc;

use kestrel_network::Release;
use kestrel_protocol::Reason;
use kestrel_store::{Disk, Download, Folder, Pin};
use tokio::time::{sleep, timeout};

use super::pieces::fetch;
use super::race::is_replay_longer;
use super::{ledger_falls_below, ledger_height};
use crate::limits::{SNAPSHOT_PATIENCE, SNAPSHOT_REST, SNAPSHOT_RETRY};
use crate::{Handle, blocking};

pub async fn keep_whole(handle: Handle, disk: Arc<dyn Disk>, release: Release) {
    let (pin, mut held) = (Pin(release.hash), handle.0.release.subscribe());
    while held.wait_for(Option::is_none).await.is_ok() {
        // An archive that moved onto the release would never get the blocks in between.
        if handle.config().is_archive() {
            handle.wait_for(|view| view.block().height >= release.block.height).await;
        }
        if !reinstall(&handle, pin).await {
            wait_until_worthwhile(&handle, &*disk, &release).await;
            tracing::info!(bytes = release.bytes, "fetching the release snapshot from other nodes");
            if let Err(error) = fetch_release(&handle, disk.clone(), &release).await {
                tracing::warn!(%error, "cannot store the release snapshot; it will be tried again");
                sleep(SNAPSHOT_RETRY).await;
                continue;
            }
        }
        // Opening the ledger again takes the snapshot or the node's own state, whichever is further.
        tracing::info!("the release snapshot is whole again");
        handle.reload().await;
        let _ = timeout(SNAPSHOT_RETRY, held.wait_for(Option::is_some)).await;
    }
}

/// The file that came with the release may be sound though the folder's copy was not.
async fn reinstall(handle: &Handle, pin: Pin) -> bool {
    let (folder, Some(shipped)) =
        (handle.config().folder.clone(), handle.config().snapshot.clone())
    else {
        return false;
    };
    blocking(move || {
        let Ok(folder) = Folder::open(folder) else { return false };
        let installed = pin.reinstall(&shipped, &folder);
        installed.inspect_err(|error| tracing::warn!(%error, "going on without that file")).is_ok()
    })
    .await
}

/// A node that has state of its own may be ready sooner by replaying the blocks in between.
async fn wait_until_worthwhile(handle: &Handle, disk: &dyn Disk, release: &Release) {
    let archive = handle.config().is_archive();
    let mut last_height = None;
    loop {
        let height = ledger_height(handle);
        let (applied, goal) = (height.unwrap_or(0), release.block.height);
        if applied >= goal {
            // It is needed only to serve, to fall back on, or to check the ledger against. That is worth
            // a few pieces, or all of them to a node that is to verify it, or whose ledger others rely on or dispute.
            let config = handle.config();
            let is_needed = config.provider_key.is_some() || config.verify_release;
            if archive || is_needed || Download::is_begun(disk, Pin(release.hash)) {
                return;
            }
            tokio::select! {
                () = ledger_falls_below(handle, release.block.height) => {}
                _ = handle.wait_for(|view| view.reason == Reason::LedgerMismatch) => return,
            }
        } else if !archive
            && (is_replay_longer(applied, goal, release.bytes) || height == last_height)
        {
            // Replay is the longer way, or has stalled because nobody holds blocks so old.
            return;
        }
        last_height = height;
        sleep(SNAPSHOT_PATIENCE).await;
    }
}

async fn fetch_release(
    handle: &Handle,
    disk: Arc<dyn Disk>,
    release: &Release,
) -> kestrel_store::Result<()> {
    let pin = Pin(release.hash);
    let download = blocking(move || Download::start(disk, pin)).await?;
    fetch(handle, download, release.block.height, SNAPSHOT_REST).await
}
