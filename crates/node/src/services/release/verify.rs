//! `--verify-release`: reproducing the pinned release beside the running node.

use std::future::pending;
use std::sync::Arc;

use kestrel_store::{Disk, Pin, Release};

use super::audit::Replay;
use super::verdict::Verdict;
use crate::{Error, Handle, Transport, View, blocking};

/// Reaches a verdict if one is wanted, and stops the node if the release is false.
pub async fn run(handle: Handle, disk: Arc<dyn Disk>, transport: Arc<dyn Transport>, pin: Pin) {
    let folder = disk.clone();
    let is_wanted = match blocking(move || Verdict::read(&*folder, pin)).await {
        Ok(Some(Verdict::True | Verdict::False { .. })) => false,
        Ok(Some(Verdict::Damaged)) => true,
        Ok(None) | Err(_) => handle.config().verify_release,
    };
    let replay = Replay::new(&handle, &transport);
    if !is_wanted {
        return replay.clear().await;
    }
    let found = reproduce(&handle, &replay, pin).await;
    let saved = blocking(move || Verdict::save(&*disk, pin, found)).await;
    if let Err(error) = &saved {
        tracing::warn!(%error, "cannot record the check of the release snapshot");
    }
    if found == pin {
        return tracing::info!(%pin, "the release snapshot was reproduced from the genesis");
    }
    let error = Error::FalseRelease { pin, found };
    tracing::error!("{error}");
    // Opening the ledger fails on that verdict, so the program ends with an error.
    if saved.is_ok() { handle.reload().await } else { handle.fail(error) }
}

/// The pin that the history gives. It is fetched only while the node holds the release, and the
/// release's block is on the chain.
async fn reproduce(handle: &Handle, replay: &Replay<'_>, pin: Pin) -> Pin {
    // The pin covers the block that the snapshot names, and not the one in the network file.
    let mut held = handle.0.release.subscribe();
    let block = held.wait_for(Option::is_some).await.map(|it| it.as_ref().map(Release::block));
    let Ok(Some(block)) = block else { return pending().await };
    let is_on_chain = |view: &View| view.ledger.contains(block).unwrap_or(true);
    loop {
        // Getting ready to trade comes first.
        handle.wait_for(|view| view.is_synced() && is_on_chain(view)).await;
        let found = tokio::select! {
            found = replay.rebuild(block, pin) => Some(found),
            _ = handle.wait_for(|view| view.is_synced() && !is_on_chain(view)) => None,
        };
        replay.clear().await;
        if let Some(found) = found {
            return found;
        }
    }
}
