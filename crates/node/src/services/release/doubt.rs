//! What is known of a ledger's entries when it is opened, or when the store moves to another.
//!
//! Each ledger that rests on a release names that release as its *origin*. Whatever the node learns
//! holds only for the origins that it was learnt of, and for those that are known to match them.
//! What a digest has shown holds only from that digest's block on.

use kestrel_chain::{BlockId, Bundle, Chain};
use kestrel_ledger::Delta;
use kestrel_protocol::Reason;
use kestrel_store::{BundleLog, Comparison, Disk, LedgerView, Pin, Store};

use super::agreement::Agreement;
use super::verdict::{audited, is_reproduced, matching, refuse_if_false};
use crate::view::{Hold, Ledgers};
use crate::{Error, Handle};

/// What must happen before the node confirms its ledger.
#[derive(Clone, Debug, Default)]
pub struct Doubt {
    /// The ledger's origin is the first, and the pin follows if the two match. There are none if no release is pinned.
    pub(super) ledgers: Ledgers,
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
    /// What the folder's notes say of a ledger. A vote counts if the ledger has its block, or if that
    /// block `may_come`.
    pub(super) fn of(
        disk: &dyn Disk,
        pin: Pin,
        ledger: &LedgerView,
        may_come: impl Fn(BlockId) -> bool,
    ) -> Doubt {
        let origin = ledger.origin().unwrap_or(pin);
        let has = |block: &BlockId| ledger.contains(*block).unwrap_or(false);
        // The blocks that it takes for a ledger with the origin `of` to have the entries of `release`.
        let matched = |of, release| match of == release {
            true => Some(Vec::new()),
            false => Agreement::Matched(of).block(disk, release).filter(has).map(|it| vec![it]),
        };
        let vouched = |of, release| {
            let block = Agreement::Vouched(of).block(disk, release);
            block.filter(|it| has(it) || may_come(*it)).map(|it| vec![it])
        };
        // The same for its entries to have been borne out while `release` was pinned.
        let settled = |of, release| {
            let of_release = is_reproduced(disk, release).then(Vec::new);
            let both = of_release.or_else(|| vouched(release, release)).zip(matched(of, release));
            both.map(|(a, b)| [a, b].concat()).or_else(|| vouched(of, release))
        };
        let (origins, mut blocks, grounds) = match matched(origin, pin) {
            None => (vec![origin], Vec::new(), vouched(origin, pin)),
            Some(blocks) => {
                let releases = audited(disk).unwrap_or_default();
                let grounds = matching(disk, pin).into_iter().find_map(|other| {
                    let earlier = releases.iter().find_map(|release| settled(other, *release))?;
                    Some([earlier, matched(other, pin)?].concat())
                });
                (vec![origin, pin], blocks, grounds)
            }
        };
        let need = if grounds.is_some() { Need::Nothing } else { Need::Votes };
        blocks.extend(grounds.into_iter().flatten());
        Doubt { ledgers: Ledgers { origins, blocks }, need }
    }

    /// What is left of this doubt once the entries have been borne out at `block`.
    pub(super) fn settled_at(&self, block: BlockId) -> Doubt {
        let mut ledgers = self.ledgers.clone();
        ledgers.blocks.extend((self.need != Need::Nothing).then_some(block));
        Doubt { ledgers, need: Need::Nothing }
    }

    pub(super) fn covers(&self, ledger: &LedgerView) -> bool {
        self.ledgers.include(ledger)
    }

    pub(super) fn has_origin(&self, origin: Pin) -> bool {
        self.ledgers.origins.contains(&origin)
    }

    pub(crate) fn hold(&self) -> Hold {
        match self.need {
            Need::Nothing => self.cleared(),
            Need::Votes => Hold { reason: Some(Reason::AwaitingProviders), cleared: None },
            Need::Replay | Need::Replacement => Hold::MISMATCH,
        }
    }

    /// The hold once this doubt is gone.
    pub(super) fn cleared(&self) -> Hold {
        let reason = (!self.ledgers.origins.is_empty()).then_some(Reason::AwaitingProviders);
        Hold { reason, cleared: Some(self.ledgers.clone().into()) }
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
            && (origin != Pin::UNKNOWN || !audited(disk)?.is_empty())
        {
            tracing::warn!("discarding the ledger, since no release snapshot is pinned any more");
            store.give_way_to_release()?;
        }
        return Ok(Doubt::default());
    };
    refuse_if_false(disk, pin)?;
    let origin = |store: &Store| store.view().origin().unwrap_or(pin);
    // The ledger has yet to replay the blocks above its snapshot.
    let noted = |store: &Store| {
        Doubt::of(disk, pin, store.view(), |block| block.height > store.chain().height())
    };
    let earlier = handle.0.doubt.borrow().clone();
    let is_earlier = store.view().origin().is_some_and(|it| earlier.has_origin(it));
    let comparison = if earlier.need == Need::Replacement && is_earlier {
        Some(Comparison::Unknown)
    } else if noted(store).has_origin(pin) {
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
            let ledgers = Ledgers { origins: vec![origin(store)], blocks: Vec::new() };
            return Ok(Doubt { ledgers, need: Need::Replay });
        }
        Some(comparison @ (Comparison::Different | Comparison::Unknown)) => {
            tracing::warn!(%pin, ?comparison, "the ledger is not known to match the release snapshot, and starts from it anew");
            store.give_way_to_release()?;
        }
        Some(Comparison::Same(block)) if origin(store) != pin => {
            Agreement::Matched(origin(store)).save(disk, pin, block)
        }
        Some(Comparison::Same(_)) | None => {}
    }
    Ok(noted(store))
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
