//! Settling the doubt over a ledger's entries, by the providers' votes or else by a replay.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;

use kestrel_chain::BlockId;
use kestrel_store::{Disk, Pin, Release};
use tokio::sync::watch;
use tokio::time::sleep;

use super::agreement::Agreement;
use super::audit::Replay;
use super::doubt::{Doubt, Need};
use super::verdict::Verdict;
use super::{machine_is_synced, vouch};
use crate::limits::DIGEST_PAUSES;
use crate::view::Hold;
use crate::{Error, Handle, Setup, Transport, View, blocking};

struct Trust {
    handle: Handle,
    disk: Arc<dyn Disk>,
    transport: Arc<dyn Transport>,
    pin: Pin,
}

/// How a wait for a replay has ended.
enum Outcome {
    /// The replay gave this pin at the release's block.
    Rebuilt(Pin),
    /// The replay gave the ledger's entries at this recent block.
    Same(BlockId),
    /// It gave other entries there, with this digest.
    Different([u8; 32]),
    /// The ledger does not match the release, which is off the chain and can be undone in its place.
    Unmatched,
}

/// Settles the doubt over each ledger that the node opens or moves to.
pub fn attach(setup: &mut Setup, transport: Arc<dyn Transport>, pin: Pin) {
    let trust = Trust { handle: setup.handle(), disk: setup.disk(), transport, pin };
    setup.spawn(async move {
        let mut opened = trust.handle.0.doubt.subscribe();
        loop {
            let doubt = opened.borrow_and_update().clone();
            tokio::select! {
                biased;
                _ = opened.changed() => {}
                never = trust.follow(doubt) => match never {},
            }
        }
    });
}

impl Trust {
    /// A rollback or damage can move the store to a ledger with another origin, or off a block
    /// at which its entries were compared.
    async fn follow(&self, mut doubt: Doubt) -> Infallible {
        loop {
            self.handle.board().hold(doubt.hold());
            let has_moved = |View { ledger, .. }: &View| {
                let cleared = self.handle.board().cleared();
                ledger.rests_on_release()
                    && (!doubt.covers(ledger) || cleared.is_some_and(|it| !it.include(ledger)))
            };
            let settle = async {
                self.settle(&doubt).await;
                pending().await
            };
            let view = tokio::select! {
                view = machine_is_synced(&self.handle, has_moved) => view,
                never = settle => never,
            };
            doubt =
                self.on_disk(move |disk, pin| Doubt::of(disk, pin, &view.ledger, |_| false)).await;
        }
    }

    async fn settle(&self, doubt: &Doubt) {
        let Trust { handle, pin, .. } = self;
        if doubt.need == Need::Replacement {
            return handle.reload().await;
        }
        let (is_ordered, is_open) = match self.on_disk(Verdict::read).await {
            Ok(Some(Verdict::True | Verdict::False { .. })) => (false, false),
            Ok(Some(Verdict::Damaged)) => (true, true),
            Ok(None) | Err(_) => (handle.config().verify_release, true),
        };
        let is_disputed = watch::Sender::new(doubt.need == Need::Replay);
        let is_pinned = doubt.has_origin(*pin);
        // Providers that all agree may all have started from a false release, so they keep asking.
        let keeps_asking =
            handle.config().provider_key.is_some() && is_open && doubt.need != Need::Replay;
        let votes = async {
            let mut asks = keeps_asking || doubt.need == Need::Votes;
            let mut doubt = doubt.clone();
            while asks {
                let block = vouch::compare(handle, &doubt, &is_disputed).await;
                doubt = self.vouched(&doubt, block).await;
                asks = keeps_asking;
                sleep(*DIGEST_PAUSES.end()).await;
            }
            pending().await
        };
        let outcome = tokio::select! {
            outcome = self.replay(doubt, is_ordered, is_open, &is_disputed) => outcome,
            never = votes => never,
        };
        match outcome {
            Outcome::Rebuilt(found) => self.conclude(doubt, found, is_ordered).await,
            Outcome::Different(digest) if is_pinned => {
                self.conclude(doubt, Pin(digest), is_ordered).await
            }
            Outcome::Same(block) => _ = self.vouched(doubt, block).await,
            Outcome::Different(_) | Outcome::Unmatched => {
                _ = handle.0.doubt.send_replace(Doubt { need: Need::Replacement, ..doubt.clone() })
            }
        }
    }

    /// Ends the hold on entries that were borne out at `block`.
    async fn vouched(&self, doubt: &Doubt, block: BlockId) -> Doubt {
        let (settled, is_pinned) = (doubt.settled_at(block), doubt.has_origin(self.pin));
        self.handle.board().hold(settled.hold());
        // What was learnt of a ledger holds for the release only if the two match.
        let note = Agreement::Vouched(if is_pinned { self.pin } else { doubt.ledgers.origins[0] });
        // A missing release may yet correct the ledger, and the providers with it.
        if doubt.need != Need::Nothing && (is_pinned || self.handle.0.release.borrow().is_some()) {
            self.on_disk(move |disk, pin| note.save(disk, pin, block)).await;
        }
        settled
    }

    /// The history is fetched only if that was ordered, or for as long as nothing else can end a
    /// dispute. `is_open` says that no replay has rebuilt the release yet.
    async fn replay(
        &self,
        doubt: &Doubt,
        is_ordered: bool,
        is_open: bool,
        is_disputed: &watch::Sender<bool>,
    ) -> Outcome {
        let Trust { handle, transport, pin, .. } = self;
        let is_pinned = doubt.has_origin(*pin);
        // Rebuilding the release says nothing of a ledger that can't be compared with it.
        let is_of_release = is_pinned || is_ordered || doubt.need == Need::Replay;
        let replay = Replay::new(handle, transport);
        let mut is_disputed = is_disputed.subscribe();
        loop {
            // Getting ready to trade comes first.
            let view = machine_is_synced(handle, |_| true).await;
            // The pin covers the block that the file names, and not the one in the network file.
            let held = handle.0.release.borrow().as_ref().map(Release::block);
            let on_chain =
                |view: &View| held.filter(|&it| view.ledger.contains(it).unwrap_or(true));
            let (block, is_covered) = (on_chain(&view), doubt.covers(&view.ledger));
            drop(view);
            let is_wanted =
                |&is_disputed: &bool| is_ordered && block.is_some() || is_disputed && is_covered;
            let was_wanted = is_wanted(&is_disputed.borrow_and_update());
            let work = async {
                if !was_wanted {
                    pending().await
                } else if let Some(block) = block.filter(|_| is_open && is_of_release) {
                    Outcome::Rebuilt(replay.rebuild(block, *pin).await)
                } else if held.is_some() && block.is_none() && !is_pinned {
                    Outcome::Unmatched
                } else {
                    let (block, other) = replay.other_digest(doubt).await;
                    other.map_or(Outcome::Same(block), Outcome::Different)
                }
            };
            let has_changed =
                |view: &View| (on_chain(view), doubt.covers(&view.ledger)) != (block, is_covered);
            let has_turned =
                async { _ = is_disputed.wait_for(|it| is_wanted(it) != was_wanted).await };
            let outcome = tokio::select! {
                outcome = work => Some(outcome),
                () = has_turned => None,
                _ = machine_is_synced(handle, has_changed) => None,
            };
            if was_wanted {
                replay.clear().await;
            }
            if let Some(outcome) = outcome {
                return outcome;
            }
        }
    }

    /// Acts on what a replay has found in place of the pin.
    async fn conclude(&self, doubt: &Doubt, found: Pin, is_ordered: bool) {
        let (handle, pin) = (&self.handle, self.pin);
        if found != pin {
            tracing::error!("{}", Error::FalseRelease { pin, found });
            if doubt.need == Need::Replay && !is_ordered {
                // Its ledger is not that release's, and it goes on telling other nodes so.
                return handle.board().hold(doubt.cleared());
            }
            handle.board().hold(Hold::MISMATCH);
        }
        let saved = self.on_disk(move |disk, pin| Verdict::save(disk, pin, found)).await;
        if let Err(error) = &saved {
            tracing::warn!(%error, "cannot record the check of the release snapshot");
        }
        if found != pin {
            // Opening the ledger fails on that verdict, so the program ends with an error.
            return if saved.is_ok() { handle.reload().await } else { handle.stop() };
        }
        tracing::info!(%pin, "the release snapshot was reproduced from the genesis");
        match doubt.has_origin(pin) {
            true => handle.board().hold(doubt.cleared()),
            false => handle.reload().await,
        }
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Disk, Pin) -> T + Send + 'static,
    ) -> T {
        let (disk, pin) = (self.disk.clone(), self.pin);
        blocking(move || work(&*disk, pin)).await
    }
}
