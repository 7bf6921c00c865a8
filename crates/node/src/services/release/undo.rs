//! Undoing the release once the chain has reorganised below it.
//!
//! The store has by then fallen back to an older snapshot or the genesis, and replays from there. That
//! alone would end right. The undo steps race it, and win unless nobody has them.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_store::{Disk, Release, Undo, UndoStep, map_file};
use tokio::sync::Mutex;
use tokio::time::sleep;

use super::pieces::fetch;
use super::{ledger_falls_below, ledger_height};
use crate::limits::{SNAPSHOT_PATIENCE, SNAPSHOT_RETRY, UNDO_LONGEST_REST, UNDO_RECHECK};
use crate::{Handle, blocking};

/// Starts afresh whenever the ledger is reopened, or loses its release.
pub async fn keep_ready(handle: Handle, disk: Arc<dyn Disk>) {
    let mut held = handle.0.release.subscribe();
    let downloading = Arc::new(Mutex::new(()));
    loop {
        let release = held.borrow_and_update().clone();
        let tend = async {
            match release.filter(|release| !release.undo_steps().is_empty()) {
                Some(release) => {
                    Undoer { handle: &handle, release, disk: &disk, downloading: &downloading }
                        .run()
                        .await
                }
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            _ = held.changed() => {}
            never = tend => match never {},
        }
    }
}

struct Undoer<'a> {
    handle: &'a Handle,
    release: Release,
    disk: &'a Arc<dyn Disk>,
    /// A download that is given up still ends its write on another thread, and the next must wait for that.
    downloading: &'a Arc<Mutex<()>>,
}

impl Undoer<'_> {
    async fn run(self) -> Infallible {
        // An archive's entries are its own, and it needs the blocks that the undone release would skip.
        if self.handle.config().is_archive() {
            return self.keep_every_step().await;
        }
        loop {
            tokio::select! {
                () = ledger_falls_below(self.handle, self.release.block().height) => {}
                never = self.keep_every_step() => match never {},
            }
            let undo = self.undo();
            let steps = blocking(move || undo.needed()).await.unwrap_or_default();
            let pause = match self.race_the_replay(steps).await {
                Ok(()) => SNAPSHOT_PATIENCE,
                Err(error) => {
                    tracing::warn!(%error, "cannot undo the release; it will be tried again");
                    self.handle.repair();
                    SNAPSHOT_RETRY
                }
            };
            sleep(pause).await;
        }
    }

    /// It reads the store's current mapping of the release, so that the store sees any damage that it finds.
    fn undo(&self) -> Undo {
        let current = self.handle.0.release.borrow().clone();
        Undo::new(current.unwrap_or_else(|| self.release.clone()), self.disk.clone())
    }

    /// A provider gets the steps before anyone needs them. A lite node does nothing here.
    async fn keep_every_step(&self) -> Infallible {
        while self.handle.config().provider_key.is_some() {
            if let Err(error) = self.gather(&self.release.undo_steps()).await {
                tracing::warn!(%error, "cannot store the release's undo data");
            }
            sleep(UNDO_RECHECK).await;
        }
        std::future::pending().await
    }

    /// Moves the ledger to the last step's block, unless the replay gets there first.
    async fn race_the_replay(&self, steps: Vec<UndoStep>) -> kestrel_store::Result<()> {
        let Some(height) = steps.last().map(|step| step.block.height) else { return Ok(()) };
        let is_ahead = || ledger_height(self.handle).is_some_and(|applied| applied < height);
        let overtaken = async {
            while is_ahead() {
                sleep(SNAPSHOT_PATIENCE).await;
            }
        };
        tokio::select! {
            biased;
            () = overtaken => return Ok(()),
            gathered = self.gather(&steps) => gathered?,
        }
        let undo = self.undo();
        blocking(move || undo.apply(&steps)).await?;
        tracing::info!(height, "the release is off the best chain, and has been undone");
        // A reload would drop every connection, just when peers need to hear of the new branch.
        self.handle.errand(move |worker, observer| worker.skip_to(height, observer)).await;
        Ok(())
    }

    async fn gather(&self, steps: &[UndoStep]) -> kestrel_store::Result<()> {
        let goal = steps.last().map_or(0, |step| step.block.height);
        for &step in steps {
            let (undo, handle) = (self.undo(), self.handle.clone());
            let guard = self.downloading.clone().lock_owned().await;
            let start = move || {
                let download = || undo.download(&step, shipped(&handle).as_ref());
                (!undo.has(&step)).then(|| download().map(|it| it.holding(guard)))
            };
            if let Some(download) = blocking(start).await {
                tracing::info!(bytes = step.bytes, "getting a step of the release's undo data");
                fetch(self.handle, download?, goal, UNDO_LONGEST_REST).await?;
            }
        }
        Ok(())
    }
}

/// The file of undo steps, if it came with the release.
fn shipped(handle: &Handle) -> Option<Bytes> {
    let snapshot = handle.config().snapshot.as_ref()?;
    let name = Release::undo_file_name(snapshot.file_name()?.to_str()?);
    map_file(&snapshot.with_file_name(name)).ok()
}
