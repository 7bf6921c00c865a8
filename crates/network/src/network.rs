//! The network file: all that a node takes on trust.

use std::path::Path;

use kestrel_chain::{Checkpoint, Params, ParamsError};
use kestrel_ledger::{Genesis, GenesisError};
use kestrel_protocol::{NetworkId, Rules};
use serde::{Deserialize, Serialize};

use crate::file::{FileError, read_up_to_version, with_version, write_public};
use crate::{
    Delegation, DelegationError, Endpoint, Keys, Notice, PublicKey, Release, ReleaseSignature,
    Revoked, Roster, RosterError,
};

/// Version 2 adds `signatures`, `revoked` and the roster's `monitors`. Version 3 adds `keys`, the roster's
/// `poll_window` and each signature's `index`.
const VERSION: u32 = 3;
const MAX_PREFIX_BYTES: usize = 16;

/// The fields are written in this order, so a file that is cut short lacks its checkpoint and is refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    /// For people.
    pub name: String,
    /// The first byte, in hash order, of every token transaction's id.
    #[serde(with = "hex_byte")]
    pub mark: u8,
    /// What base-coin addresses start with, such as `bc` or `rltc`.
    pub coin_prefix: String,
    /// Whether nodes may dial loopback and private addresses that they hear of. For test networks.
    #[serde(default)]
    pub private_addresses: bool,
    /// Signs releases and later rosters in a network that has no `keys`. With neither, the roster
    /// changes only with this file.
    pub maintainer: Option<PublicKey>,
    pub keys: Option<Keys>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revoked: Vec<Revoked>,
    /// What the file pins, signed or not. A node may use only [`Network::signed_release`].
    pub release: Option<Release>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signatures: Vec<ReleaseSignature>,
    pub roster: Roster,
    pub chain: Params,
    pub genesis: Genesis,
    /// The base block that holds the genesis transaction.
    pub checkpoint: Checkpoint,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NetworkError {
    #[error("{0}")]
    Params(#[from] ParamsError),
    #[error("{0}")]
    Genesis(#[from] GenesisError),
    #[error("{0}")]
    Roster(#[from] RosterError),
    #[error("{0}")]
    Keys(#[from] DelegationError),
    #[error("`maintainer` has no say beside `keys`; remove one of them")]
    TwoAuthorities,
    #[error("the checkpoint is not the block of the genesis")]
    Checkpoint,
    #[error(
        "coin_prefix {0:?} is not 1 to {MAX_PREFIX_BYTES} lower-case letters or digits, such as \"bc\""
    )]
    CoinPrefix(String),
    #[error("the release snapshot is older than the genesis")]
    Release,
    #[error("{0} is a private address, which nodes dial only with `private_addresses = true`")]
    Private(Endpoint),
}

impl Network {
    /// Covers what decides a balance. The roster and the release are left out, because they change.
    pub fn id(&self) -> NetworkId {
        let identity = postcard::to_stdvec(&(&self.chain, self.mark, &self.genesis))
            .expect("a vector takes any network");
        blake3::derive_key("kestrel network id 1", &identity)
    }

    /// The first block that a provider indexes. It is at a largest table's edge below taproot's start, since a
    /// root that began elsewhere would have many small peaks, and each restore would search them all.
    pub fn index_floor(&self) -> u32 {
        let first = self.chain.first_taproot_height().min(self.genesis.block.height);
        // No chain's very first block can be spent.
        (first - first % kestrel_index::SIZES[5]).max(1)
    }

    pub fn delegation(&self) -> Option<&Delegation> {
        self.keys.as_ref().map(|keys| &keys.delegation)
    }

    pub fn roster_key(&self) -> Option<PublicKey> {
        self.delegation().map(|it| it.roster_key).or(self.maintainer)
    }

    /// A node may have heard of a later one.
    pub fn release_key(&self) -> Option<PublicKey> {
        self.delegation().map(|it| it.release_key).or(self.maintainer)
    }

    /// The protocol's view of this network, under its own roster or a later one.
    pub fn rules(&self, roster: &Roster) -> Rules {
        Rules {
            network: self.id(),
            params: self.chain.clone(),
            roster: roster.providers.iter().map(|provider| provider.key.0).collect(),
            monitors: roster.monitors.iter().map(|monitor| monitor.key.0).collect(),
            approved: self.delegation().map_or(roster.providers.len(), Delegation::provider_count),
            roster_number: roster.number,
            poll_window: std::time::Duration::from_secs(roster.poll_window.into()),
            private_addresses: self.private_addresses,
            release: self.release_for_disputes(),
            revoked: self.revoked.iter().map(|revoked| revoked.0).collect(),
        }
    }

    pub fn validate(&self) -> Result<(), NetworkError> {
        self.chain.validate()?;
        self.genesis.validate()?;
        self.roster.validate()?;
        self.keys.iter().try_for_each(Keys::validate)?;
        if self.keys.is_some() && self.maintainer.is_some() {
            return Err(NetworkError::TwoAuthorities);
        }
        // The prefix chooses the wallet's keys, and another spelling would pass for a test chain's.
        let prefix = &self.coin_prefix;
        let plain = prefix.bytes().all(|byte| byte.is_ascii_lowercase() || byte.is_ascii_digit());
        if !plain || !(1..=MAX_PREFIX_BYTES).contains(&prefix.len()) {
            return Err(NetworkError::CoinPrefix(prefix.clone()));
        }
        let Checkpoint { id, header, times, .. } = self.checkpoint;
        if id != self.genesis.block || header.block_hash() != id.hash || times[0] != header.time {
            return Err(NetworkError::Checkpoint);
        }
        if self.release.is_some_and(|release| release.block.height < id.height) {
            return Err(NetworkError::Release);
        }
        self.roster.hosts().try_for_each(|host| self.check_reachable(&host.addresses))
    }

    /// Refuses addresses that this network's nodes would never dial.
    pub fn check_reachable(&self, addresses: &[Endpoint]) -> Result<(), NetworkError> {
        match addresses.iter().find(|address| address.is_private() && !self.private_addresses) {
            Some(address) => Err(NetworkError::Private(address.clone())),
            None => Ok(()),
        }
    }

    pub fn read(path: &Path) -> Result<Self, FileError> {
        const KIND: &str = "network file";
        let network: Self = read_up_to_version(VERSION, path, KIND)?;
        network.validate().map_err(|cause| FileError::invalid(path, KIND, cause))?;
        Ok(network)
    }

    /// The file names the lowest version that can hold it.
    pub fn to_toml(&self) -> String {
        let is_plain = self.signatures.is_empty()
            && self.revoked.is_empty()
            && self.roster.monitors.is_empty();
        let signs_index = self.signatures.iter().any(|it| it.index.is_some());
        let version = match (self.roster.poll_window, signs_index || self.keys.is_some(), is_plain)
        {
            (0, false, true) => 1,
            (0, false, false) => 2,
            _ => VERSION,
        };
        with_version(
            version,
            "A Kestrel network. Take this file only from someone you trust.",
            self,
        )
    }

    /// Replaces any file at `path` in one step.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        // A link's target is the file that gets shipped.
        let target = path.is_symlink().then(|| path.canonicalize().ok()).flatten();
        write_public(target.as_deref().unwrap_or(path), &self.to_toml(), true)
    }
}

mod hex_byte {
    pub fn serialize<S: serde::Serializer>(byte: &u8, to: S) -> Result<S::Ok, S::Error> {
        hex::serialize([*byte], to)
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u8, D::Error> {
        hex::deserialize(from).map(|[byte]: [u8; 1]| byte)
    }
}
