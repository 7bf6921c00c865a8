//! Deciding whether the entries that a release brought may be shown.
//!
//! A ledger must first match the pinned release. Whatever is then learnt of either holds for both, so
//! the store may move from its own snapshots onto the release at any time.

use std::sync::Arc;

use kestrel_chain::{Bundle, Chain};
use kestrel_ledger::Delta;
use kestrel_protocol::Reason;
use kestrel_store::{BundleLog, Comparison, Disk, Pin, Store};
use tokio::sync::watch;

use super::verdict::{Note, Verdict, has_had_release};
use super::{audit, vouch};
use crate::{Error, Handle, Setup, Transport, blocking};

/// What must happen before the node confirms a ledger that rests on a release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Doubt {
    #[default]
    None,
    /// The providers must vouch for a lite node's entries.
    Unvouched,
    /// A provider's entries are not the release's, and a replay must tell which are true.
    Contradicted,
}

impl Doubt {
    pub fn reason(self) -> Option<Reason> {
        match self {
            Doubt::None => None,
            Doubt::Unvouched => Some(Reason::AwaitingProviders),
            Doubt::Contradicted => Some(Reason::LedgerMismatch),
        }
    }
}

/// Makes a newly opened ledger match the pinned release, if it can, and says what doubt is left.
pub fn judge(
    handle: &Handle,
    disk: &dyn Disk,
    store: &mut Store,
    log: &BundleLog,
) -> Result<Doubt, Error> {
    let Some(pin) = handle.network().release.map(|it| Pin(it.hash)) else {
        // A ledger of release 5b2e521 has no trail, so it may only seem to rest on a release.
        if store.view().rests_on_release() && has_had_release(disk)? {
            tracing::warn!("discarding the ledger, since no release snapshot is pinned any more");
            store.give_way_to_release()?;
        }
        return Ok(Doubt::None);
    };
    let is_provider = handle.config().provider_key.is_some();
    let is_reproduced = matches!(Verdict::read(disk, pin)?, Some(Verdict::True));
    let comparison = match Note::Matched.exists(disk, pin) {
        true => Some(Comparison::Same),
        false => store.compare_with_release(|trial, block| {
            logged_changes(log, handle.network().mark, trial, block)
        })?,
    };
    match comparison {
        // These entries may be all that warns other nodes of a false release.
        Some(Comparison::Different) if is_provider && !is_reproduced => {
            tracing::error!(%pin, "this release snapshot or an earlier one is false, so the history will be replayed");
            return Ok(Doubt::Contradicted);
        }
        Some(comparison @ (Comparison::Different | Comparison::Unknown)) => {
            tracing::warn!(%pin, ?comparison, "the ledger is not known to match the release snapshot, and starts from it anew");
            store.give_way_to_release()?;
            Note::Matched.save(disk, pin);
        }
        Some(Comparison::Same) => Note::Matched.save(disk, pin),
        None => {}
    }
    let is_settled = comparison.is_some() && (is_reproduced || Note::Vouched.exists(disk, pin));
    Ok(if is_settled || is_provider { Doubt::None } else { Doubt::Unvouched })
}

/// What a logged block changes in the ledger of `store`.
fn logged_changes(
    log: &BundleLog,
    mark: u8,
    store: &Store,
    block: &Chain,
) -> kestrel_store::Result<Option<Delta>> {
    let bundle = log.read(block.id()).and_then(|it| Bundle::verify(block.header(), mark, it).ok());
    let Some(bundle) = bundle else { return Ok(None) };
    // The node's own ledger took the block, so one that can't is bound to end up different.
    store
        .read(|view| Some(kestrel_ledger::apply(view, block.height(), &bundle).unwrap_or_default()))
}

/// Refuses to start on a release that was found false. Otherwise it settles the doubt that each
/// opening of the ledger leaves.
pub fn attach(setup: &mut Setup, transport: Arc<dyn Transport>, pin: Pin) -> Result<(), Error> {
    let (handle, disk) = (setup.handle(), setup.disk());
    if let Some(Verdict::False { found }) = Verdict::read(&*disk, pin)? {
        return Err(Error::FalseRelease { pin, found });
    }
    setup.spawn(async move {
        let mut opened = handle.0.doubt.subscribe();
        loop {
            let doubt = *opened.borrow_and_update();
            handle.board().hold(doubt.reason());
            tokio::select! {
                biased;
                _ = opened.changed() => {}
                () = settle(&handle, &disk, &transport, pin, doubt) => drop(opened.changed().await),
            }
        }
    });
    Ok(())
}

async fn settle(
    handle: &Handle,
    disk: &Arc<dyn Disk>,
    transport: &Arc<dyn Transport>,
    pin: Pin,
    doubt: Doubt,
) {
    let read = disk.clone();
    let (is_ordered, is_open) = match blocking(move || Verdict::read(&*read, pin)).await {
        Ok(Some(Verdict::True | Verdict::False { .. })) => (false, false),
        Ok(Some(Verdict::Damaged)) => (true, true),
        Ok(None) | Err(_) => (handle.config().verify_release, true),
    };
    let is_disputed = watch::Sender::new(doubt == Doubt::Contradicted);
    let compare = async {
        if doubt == Doubt::Unvouched {
            vouch::compare(handle, disk.clone(), pin, &is_disputed).await;
        }
        std::future::pending().await
    };
    let replay = async {
        let mut is_disputed = is_disputed.subscribe();
        // The history is fetched only for as long as nothing else can end the dispute.
        loop {
            let _ = is_disputed.wait_for(|&it| is_ordered || it && is_open).await;
            let is_needless = async { _ = is_disputed.wait_for(|&it| !is_ordered && !it).await };
            if let Some(found) = audit::in_background(handle, transport, pin, is_needless).await {
                return found;
            }
        }
    };
    let found = tokio::select! {
        found = replay => found,
        never = compare => never,
    };

    if found != pin {
        tracing::error!("{}", Error::FalseRelease { pin, found });
        if doubt == Doubt::Contradicted && !is_ordered {
            // Its ledger is not that release's, and it goes on telling other nodes so.
            return handle.board().hold(None);
        }
        handle.board().hold(Some(Reason::LedgerMismatch));
    }
    let write = disk.clone();
    if let Err(error) = blocking(move || Verdict::save(&*write, pin, found)).await {
        tracing::warn!(%error, "cannot record the check of the release snapshot");
    }
    if found != pin {
        return handle.stop();
    }
    tracing::info!(%pin, "the release snapshot was reproduced from the genesis");
    let read = disk.clone();
    match blocking(move || Note::Matched.exists(&*read, pin)).await {
        true => handle.board().hold(None),
        false if doubt == Doubt::None => {}
        false => handle.reload().await,
    }
}
