//! Which releases a data folder's ledger may descend from.
//!
//! A start removes or quarantines every other ledger before it opens the store. So no rollback, repair
//! or restart can bring back entries that the providers have not signed.

use std::collections::BTreeSet;
use std::sync::Arc;

use kestrel_network::Network;
use kestrel_store::{Ancestry, Disk, Options, Pin, Quarantine, REFUTED_PREFIX, replace_file};
use kestrel_wallet::Releases;

use super::verdict::{self, Verdict};
use crate::{Error, store_options};

/// Names the file that holds a roster's signatures of a pin, once this folder has had them all.
const SIGNED_PREFIX: &str = "signed-";
/// Names an empty file for a revoked pin, so that an older network file can't bring it back.
const REVOKED_PREFIX: &str = "revoked-";

/// What a data folder and its network file say of releases.
pub struct Trust {
    /// The network file, with any signatures of its release that the folder or other nodes have added.
    network: Network,
    options: Options,
    /// The pins that the folder has noted as signed.
    signed: BTreeSet<Pin>,
    revoked: BTreeSet<Pin>,
    /// The pins that a replay in this folder has found false, or may have.
    refuted: BTreeSet<Pin>,
    /// Those of them that the node's own ledger has contradicted. The node goes on without such a release, since it
    /// has never shown figures from it.
    contradicted: BTreeSet<Pin>,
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
            network: network.clone(),
            options: store_options(network),
            signed: named(SIGNED_PREFIX)
                .filter_map(|(pin, rest)| rest.is_empty().then_some(pin))
                .collect(),
            revoked: named(REVOKED_PREFIX).map(|(pin, _)| pin).collect(),
            refuted: named(REFUTED_PREFIX).map(|(pin, _)| pin).collect(),
            contradicted: named(REFUTED_PREFIX).map(|(pin, _)| pin).collect(),
            vote_notes: Vec::new(),
            pins_release: false,
        };
        trust.heed(network);
        if let Some(Ok(noted)) = trust.unsigned_pin().map(|pin| disk.map(&signed_note(pin))) {
            trust.add_signatures(&noted);
        }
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
        self.options.pin.filter(|pin| !self.is_revoked(*pin) && !self.is_contradicted(*pin))
    }

    /// The pinned release, if it lacks only signatures.
    pub(super) fn unsigned_pin(&self) -> Option<Pin> {
        let pin = Pin(self.network.release?.hash);
        (self.options.pin.is_none() && !self.is_withdrawn(pin)).then_some(pin)
    }

    pub(super) fn network(&self) -> &Network {
        &self.network
    }

    /// Signatures prove themselves against the network file's roster, so anyone may supply them.
    pub(super) fn add_signatures(&mut self, text: &[u8]) {
        self.network.add_signatures_from(text);
        self.options = store_options(&self.network);
    }

    /// The pinned release counts even while it is unsigned, since its signatures may come at any time.
    pub(super) fn releases(&self) -> Releases {
        let pinned = self.network.release.map(|it| Pin(it.hash));
        let trusted = self.signed.iter().copied().chain(pinned);
        Releases {
            trusted: trusted.filter(|pin| !self.is_withdrawn(*pin)).map(|pin| pin.0).collect(),
            withdrawn: self.revoked.union(&self.refuted).map(|pin| pin.0).collect(),
        }
    }

    fn is_withdrawn(&self, pin: Pin) -> bool {
        self.is_revoked(pin) || self.refuted.contains(&pin)
    }

    pub(super) fn is_revoked(&self, pin: Pin) -> bool {
        self.revoked.contains(&pin)
    }

    pub(super) fn is_contradicted(&self, pin: Pin) -> bool {
        self.contradicted.contains(&pin)
    }

    fn allows(&self, pin: Pin) -> bool {
        (self.signed.contains(&pin) || self.options.pin == Some(pin)) && !self.is_withdrawn(pin)
    }

    /// Leaves a store on `disk` only ledgers that descend from the genesis or from a signed release.
    /// Returns whether any had to go. One that lacks only the pinned release's signatures goes into quarantine.
    pub fn enforce(&self, disk: Arc<dyn Disk>) -> Result<bool, Error> {
        let (quarantine, awaited) =
            (Quarantine(&*disk), self.unsigned_pin().filter(|pin| !self.allows(*pin)));
        quarantine.restore(|pin| self.allows(pin))?;
        let ancestry = Ancestry::read(disk.clone(), &self.options)?;
        let may_stay = |pin| self.allows(pin) || awaited == Some(pin);
        let is_suspect = self.is_suspect(&ancestry, may_stay);
        quarantine.discard(|pin| awaited == Some(pin) && !is_suspect)?;
        let has_discarded = is_suspect && ancestry.discard(may_stay)?;

        let Some(awaited) = awaited else { return Ok(has_discarded) };
        let ancestry = Ancestry::read(disk.clone(), &self.options)?;
        let has_met = ancestry.pins().any(|pin| pin == awaited);
        Ok(has_met && ancestry.quarantine(awaited)? || has_discarded)
    }

    /// Whether the folder shows any trace of a release that may not stay.
    fn is_suspect(&self, ancestry: &Ancestry, may_stay: impl Fn(Pin) -> bool) -> bool {
        let met: BTreeSet<_> = ancestry.pins().chain(self.signed.iter().copied()).collect();
        // Tables of version 1 name no origin, even on a network that has never had a release.
        let has_had_release = self.pins_release
            || !(self.revoked.is_empty() && self.refuted.is_empty() && self.vote_notes.is_empty())
            || met.iter().any(|pin| *pin != Pin::UNKNOWN);
        // A note is made only after this check, so orphans beside one stood on a release that was signed.
        let has_stray_tables = ancestry.has_orphans() && self.signed.is_empty();
        has_had_release && (has_stray_tables || !met.into_iter().all(may_stay))
    }

    /// Brings the folder's notes up to date. [`Trust::enforce`] must have cleared the folder first.
    /// A lost note of a signature costs a replay once another release is pinned.
    pub(super) fn save(&self, disk: &dyn Disk) -> std::io::Result<()> {
        let withdrawn = self.signed.iter().copied().filter(|pin| !self.allows(*pin));
        let stale: Vec<_> = withdrawn.map(signed_note).chain(self.vote_notes.clone()).collect();
        let revoked = self.revoked.iter().map(|pin| format!("{REVOKED_PREFIX}{pin}"));
        let files = disk.list()?;
        let exists = |name: &String| files.iter().any(|it| it.name == *name);
        for name in revoked.filter(|name| !exists(name)) {
            replace_file(disk, &name, &[])?;
        }
        for name in stale.into_iter().filter(exists) {
            disk.remove(&name).and_then(|()| disk.sync_names())?;
        }
        let Some(pin) = self.pin().filter(|pin| self.allows(*pin)) else { return Ok(()) };
        let (name, text) = (signed_note(pin), self.network.signatures_as_text());
        if disk.map(&name).is_ok_and(|noted| noted == text) {
            return Ok(());
        }
        replace_file(disk, &name, text.as_bytes())
    }
}

/// A network file with the signatures of its release that a data folder has had from other nodes.
pub fn with_noted_signatures(mut network: Network, folder: &std::path::Path) -> Network {
    if let Some(Ok(noted)) =
        network.release.map(|it| std::fs::read(folder.join(signed_note(Pin(it.hash)))))
    {
        network.add_signatures_from(&noted);
    }
    network
}

pub(super) fn signed_note(pin: Pin) -> String {
    format!("{SIGNED_PREFIX}{pin}")
}
