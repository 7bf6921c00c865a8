//! What is known of a ledger's entries when it is opened, or when the store moves to another.
//!
//! Each ledger that rests on a release names that release as its *origin*. Whatever the node learns
//! holds only for the origins that it was learnt of, and for those that are known to match them.

use kestrel_chain::{Bundle, Chain};
use kestrel_ledger::Delta;
use kestrel_protocol::Reason;
use kestrel_store::{BundleLog, Comparison, Disk, LedgerView, Pin, Store};

use super::verdict::{
    has_had_release, is_reproduced, is_settled, matching, note_match, refuse_if_false,
};
use crate::view::Hold;
use crate::{Error, Handle};

/// What must happen before the node confirms its ledger.
#[derive(Clone, Debug, Default)]
pub struct Doubt {
    /// The ledger's origin, and those with the same entries. It is empty if no release is pinned.
    pub(super) origins: Vec<Pin>,
    pub(super) need: Need,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Need {
    #[default]
    Nothing,
    /// The providers must vouch for the entries.
    Votes,
    /// A provider's entries are not the release's, and a replay must tell which are true.
    Replay,
    /// The ledger must give way to the pinned release, when it is next opened.
    Replacement,
}

impl Doubt {
    /// What the folder's notes say of a ledger with this origin.
    pub(super) fn of(disk: &dyn Disk, pin: Pin, origin: Pin) -> Doubt {
        let origins = Some(matching(disk, pin)).filter(|it| it.contains(&origin));
        let need = if is_settled(disk, pin, origin) { Need::Nothing } else { Need::Votes };
        Doubt { origins: origins.unwrap_or(vec![origin]), need }
    }

    pub(super) fn covers(&self, ledger: &LedgerView) -> bool {
        ledger.origin().is_some_and(|origin| self.origins.contains(&origin))
    }

    pub(crate) fn hold(&self) -> Hold {
        match self.need {
            Need::Nothing => self.cleared(),
            Need::Votes => Hold { reason: Some(Reason::AwaitingProviders), cleared: Vec::new() },
            Need::Replay | Need::Replacement => Hold::MISMATCH,
        }
    }

    /// The hold once this doubt is gone.
    pub(super) fn cleared(&self) -> Hold {
        let reason = (!self.origins.is_empty()).then_some(Reason::AwaitingProviders);
        Hold { reason, cleared: self.origins.clone() }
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
        if let Some(origin) = store.view().origin()
            && (origin != Pin::UNKNOWN || has_had_release(disk)?)
        {
            tracing::warn!("discarding the ledger, since no release snapshot is pinned any more");
            store.give_way_to_release()?;
        }
        return Ok(Doubt::default());
    };
    refuse_if_false(disk, pin)?;
    let origin = |store: &Store| store.view().origin().unwrap_or(pin);
    let (earlier, known) = (handle.0.doubt.borrow().clone(), matching(disk, pin));
    let comparison = if earlier.need == Need::Replacement && earlier.covers(store.view()) {
        Some(Comparison::Unknown)
    } else if known.contains(&origin(store)) {
        None
    } else {
        store.compare_with_release(|trial, block| {
            logged_changes(log, handle.network().mark, trial, block)
        })?
    };
    let is_provider = handle.config().provider_key.is_some();
    match comparison {
        // These entries may be all that warns other nodes of a false release.
        Some(Comparison::Different) if is_provider && !is_reproduced(disk, pin) => {
            tracing::error!(%pin, "this release snapshot or an earlier one is false, so the history will be replayed");
            return Ok(Doubt { origins: vec![origin(store)], need: Need::Replay });
        }
        Some(comparison @ (Comparison::Different | Comparison::Unknown)) => {
            tracing::warn!(%pin, ?comparison, "the ledger is not known to match the release snapshot, and starts from it anew");
            store.give_way_to_release()?;
        }
        Some(Comparison::Same) if origin(store) != pin => note_match(disk, pin, origin(store)),
        Some(Comparison::Same) | None => {}
    }
    Ok(Doubt::of(disk, pin, origin(store)))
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
