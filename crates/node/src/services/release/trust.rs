//! Which releases a data folder's ledger may descend from.
//!
//! A start removes every other ledger before it opens the store. So no rollback, repair or restart
//! can bring back entries that the providers have not signed.

use std::collections::BTreeSet;
use std::sync::Arc;

use kestrel_network::Network;
use kestrel_store::{Ancestry, Disk, Options, Pin};

use super::verdict::{self, Verdict};
use crate::{Error, store_options};

/// Names an empty file. A network file in which the whole roster had signed that pin was used here.
const SIGNED_PREFIX: &str = "signed-";
/// The same for one that revoked the pin, so that an older network file can't bring it back.
const REVOKED_PREFIX: &str = "revoked-";

/// What a data folder and its network file say of releases.
pub struct Trust {
    options: Options,
    /// The pins that the folder has noted as signed.
    signed: BTreeSet<Pin>,
    revoked: BTreeSet<Pin>,
    /// The pins that a replay in this folder has found false, or may have.
    refuted: BTreeSet<Pin>,
    /// Notes from versions that judged a release by a vote. They show that the folder has had one.
    vote_notes: Vec<String>,
    pins_release: bool,
}

impl Trust {
    pub fn read(disk: &dyn Disk, network: &Network) -> Result<Trust, Error> {
        let files = disk
            .list()
            .map_err(|cause| Error::service(format!("cannot list the data folder: {cause}")))?;
        let named = |prefix| files.iter().filter_map(move |file| Pin::in_name(&file.name, prefix));
        let mut trust = Trust {
            options: store_options(network),
            signed: named(SIGNED_PREFIX).map(|(pin, _)| pin).collect(),
            revoked: named(REVOKED_PREFIX).map(|(pin, _)| pin).collect(),
            refuted: BTreeSet::new(),
            vote_notes: Vec::new(),
            pins_release: false,
        };
        trust.heed(network);
        for (pin, suffix) in named(verdict::PREFIX) {
            if suffix != verdict::SUFFIX {
                trust.vote_notes.push(format!("{}{pin}{suffix}", verdict::PREFIX));
                continue;
            }
            match Verdict::read(disk, pin)? {
                Some(Verdict::True) | None => {}
                // The pinned release's verdict is reached anew.
                Some(Verdict::Damaged) if trust.pin() == Some(pin) => {}
                Some(Verdict::Damaged | Verdict::False { .. }) => _ = trust.refuted.insert(pin),
            }
        }
        Ok(trust)
    }

    /// Takes in what another network file revokes. That can only narrow the trust.
    pub fn heed(&mut self, network: &Network) {
        self.revoked.extend(network.revoked.iter().map(|it| Pin(it.0)));
        self.pins_release |= network.release.is_some();
    }

    /// The pinned release, if it may be used.
    pub fn pin(&self) -> Option<Pin> {
        self.options.pin.filter(|pin| !self.is_revoked(*pin))
    }

    pub(super) fn is_revoked(&self, pin: Pin) -> bool {
        self.revoked.contains(&pin)
    }

    fn allows(&self, pin: Pin) -> bool {
        (self.signed.contains(&pin) || self.options.pin == Some(pin))
            && !self.is_revoked(pin)
            && !self.refuted.contains(&pin)
    }

    /// Leaves only ledgers on `disk` that descend from the genesis or from a signed release.
    /// Returns whether any had to go.
    pub fn enforce(&self, disk: Arc<dyn Disk>) -> Result<bool, Error> {
        let ancestry = Ancestry::read(disk, &self.options)?;
        let met: BTreeSet<_> = ancestry.pins().chain(self.signed.iter().copied()).collect();
        // Tables of version 1 name no origin, even on a network that has never had a release.
        let has_had_release = self.pins_release
            || !(self.revoked.is_empty() && self.refuted.is_empty() && self.vote_notes.is_empty())
            || met.iter().any(|pin| *pin != Pin::UNKNOWN);
        // A note is made only after this check, so orphans beside one stood on a release that was signed.
        let is_suspect = met.iter().any(|pin| !self.allows(*pin))
            || ancestry.has_orphans() && self.signed.is_empty();
        Ok(has_had_release && is_suspect && ancestry.discard(|pin| self.allows(pin))?)
    }

    /// Brings the folder's notes up to date. [`Trust::enforce`] must have cleared the folder first.
    /// A lost note of a signature costs a replay once another release is pinned.
    pub(super) fn save(&self, disk: &dyn Disk) -> std::io::Result<()> {
        let signed = |pin: &Pin| format!("{SIGNED_PREFIX}{pin}");
        let withdrawn = self.signed.iter().filter(|pin| !self.allows(**pin)).map(signed);
        let stale: Vec<_> = withdrawn.chain(self.vote_notes.iter().cloned()).collect();
        let revoked = self.revoked.iter().map(|pin| format!("{REVOKED_PREFIX}{pin}"));
        let wanted = revoked.chain(self.pin().filter(|pin| self.allows(*pin)).as_ref().map(signed));
        let files = disk.list()?;
        let new: Vec<_> = wanted.filter(|name| files.iter().all(|it| it.name != *name)).collect();
        if new.is_empty() && stale.is_empty() {
            return Ok(());
        }
        stale.iter().try_for_each(|name| disk.remove(name))?;
        new.iter().try_for_each(|name| disk.create(name).map(drop))?;
        disk.sync_names()
    }
}
