//! The maintainer's keys. Three root keys stay offline, and any two appoint the keys for daily use.

use ed25519_dalek::{Signature, Signer, SigningKey};
use kestrel_protocol::NetworkId;
use kestrel_protocol::limits::{MAX_MONITORS, MAX_PROVIDERS};
use serde::{Deserialize, Serialize};

use crate::signed::signed_bytes;
use crate::{Notice, Provider, PublicKey, Roster};

const ROOT_KEYS: usize = 3;
/// How many root keys must approve a delegation.
pub const APPROVALS_NEEDED: usize = 2;
/// How far the roster key can raise a roster's number. The next delegation can therefore always pass it.
const ROSTERS_PER_DELEGATION: u32 = 100;

/// What the root keys allow the other two keys to sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Delegation {
    /// The number of the roster that it was made for. A higher one replaces it.
    pub since: u32,
    pub roster_key: PublicKey,
    pub release_key: PublicKey,
    providers: Vec<HostHash>,
    monitors: Vec<HostHash>,
}

/// Of a host's name, key and addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct HostHash(#[serde(with = "hex")] [u8; 32]);

/// The keys that a network file trusts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Keys {
    pub roots: [PublicKey; ROOT_KEYS],
    pub delegation: Delegation,
}

/// A delegation with signatures that have yet to be checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedDelegation {
    approvals: Vec<Approval>,
    pub delegation: Delegation,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Approval(#[serde(with = "hex")] [u8; 64]);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DelegationError {
    #[error("a delegation lists up to {MAX_PROVIDERS} providers and {MAX_MONITORS} monitors")]
    Size,
    #[error(
        "the three root keys must differ from each other, and from the roster and release keys"
    )]
    RepeatedKey,
    #[error("{0:?} is new or has changed, which needs the root keys")]
    Host(String),
    #[error("to keep only {kept} of the {approved} approved providers needs the root keys")]
    Minority { kept: usize, approved: usize },
    #[error(
        "the roster key signs only rosters {first} to {last}, so number {number} needs the root keys"
    )]
    Number { number: u32, first: u32, last: u32 },
}

impl HostHash {
    fn of(host: &Provider) -> Self {
        let bytes = postcard::to_stdvec(host).expect("a vector takes any host");
        Self(blake3::derive_key("kestrel host 1", &bytes))
    }
}

impl Delegation {
    /// Approves this roster's hosts.
    pub fn new(roster: &Roster, roster_key: PublicKey, release_key: PublicKey) -> Self {
        let hashes = |hosts: &[Provider]| hosts.iter().map(HostHash::of).collect();
        let (providers, monitors) = (hashes(&roster.providers), hashes(&roster.monitors));
        Self { since: roster.number, roster_key, release_key, providers, monitors }
    }

    /// The same keys, for another roster.
    pub fn renewed(&self, roster: &Roster) -> Self {
        Self::new(roster, self.roster_key, self.release_key)
    }

    /// How many providers it approves. A certificate needs most of that many, whichever the roster key drops.
    pub fn provider_count(&self) -> usize {
        self.providers.len()
    }

    /// The highest number that its roster key can sign.
    pub fn last_roster(&self) -> u32 {
        self.since.saturating_add(ROSTERS_PER_DELEGATION)
    }

    /// The roster key can only choose among the approved hosts, and must keep most of the providers. So its thief
    /// can neither bring in a stranger nor cut nodes off from the delegation that ends the theft.
    pub fn allows(&self, roster: &Roster) -> Result<(), DelegationError> {
        for (hosts, approved) in
            [(&roster.providers, &self.providers), (&roster.monitors, &self.monitors)]
        {
            if let Some(host) = hosts.iter().find(|it| !approved.contains(&HostHash::of(it))) {
                return Err(DelegationError::Host(host.name.clone()));
            }
        }
        let (kept, approved) = (roster.providers.len(), self.providers.len());
        if kept * 2 <= approved {
            return Err(DelegationError::Minority { kept, approved });
        }
        let (number, first, last) = (roster.number, self.since, self.last_roster());
        match (first..=last).contains(&number) {
            true => Ok(()),
            false => Err(DelegationError::Number { number, first, last }),
        }
    }
}

impl Notice for Delegation {
    const DOMAIN: &[u8] = b"kestrel delegation 1\0";
    const KIND: &str = "delegation";
    type Error = DelegationError;

    fn validate(&self) -> Result<(), DelegationError> {
        let fits = self.providers.len() <= MAX_PROVIDERS && self.monitors.len() <= MAX_MONITORS;
        fits.then_some(()).ok_or(DelegationError::Size)
    }
}

impl Keys {
    pub fn validate(&self) -> Result<(), DelegationError> {
        let daily = [self.delegation.roster_key, self.delegation.release_key];
        let is_repeated =
            |(place, root)| daily.contains(root) || self.roots[..place].contains(root);
        if self.roots.iter().enumerate().any(is_repeated) {
            return Err(DelegationError::RepeatedKey);
        }
        self.delegation.validate()
    }
}

impl SignedDelegation {
    pub fn new(delegation: Delegation) -> Self {
        Self { approvals: Vec::new(), delegation }
    }

    /// To approve twice with one key adds nothing.
    pub fn approve(&mut self, root: &SigningKey, network: &NetworkId) {
        let approval = Approval(root.sign(&signed_bytes(&self.delegation, network)).to_bytes());
        if !self.approvals.contains(&approval) {
            self.approvals.push(approval);
        }
    }

    fn is_well_formed(&self) -> bool {
        self.approvals.len() <= ROOT_KEYS && self.delegation.validate().is_ok()
    }

    /// Whether it has enough signatures, whoever has made them.
    pub fn may_be_approved(&self) -> bool {
        self.is_well_formed() && self.approvals.len() >= APPROVALS_NEEDED
    }

    /// How many of these keys have signed it for this network.
    pub fn approvals(&self, roots: &[PublicKey; ROOT_KEYS], network: &NetworkId) -> usize {
        if !self.is_well_formed() {
            return 0;
        }
        let bytes = signed_bytes(&self.delegation, network);
        let has_signed = |root: &&PublicKey| {
            let mut signatures = self.approvals.iter().map(|it| Signature::from_bytes(&it.0));
            signatures.any(|signature| root.0.verify_strict(&bytes, &signature).is_ok())
        };
        roots.iter().filter(has_signed).count()
    }
}
