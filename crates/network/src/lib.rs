//! The network file, the keys that it names, and what those keys sign.

mod announcement;
mod delegation;
mod endpoint;
mod file;
mod index_pin;
mod key;
mod network;
mod release;
mod roster;
mod roster_file;
mod signed;
mod sums;

pub use ed25519_dalek::SigningKey;
pub use semver::Version;

pub use announcement::{Announcement, AnnouncementError, program_version};
pub use delegation::{APPROVALS_NEEDED, Delegation, DelegationError, Keys, SignedDelegation};
pub use endpoint::{Endpoint, EndpointError};
pub use file::{FileError, read_toml, write_private, write_public};
pub use index_pin::IndexPin;
pub use kestrel_protocol::is_public;
pub use key::{KeyError, PublicKey, generate_key, read_key, write_key};
pub use network::{Network, NetworkError};
pub use release::{Attestation, BadAttestation, Release, ReleaseSignature, Revoked};
pub use roster::{Monitor, Provider, Roster, RosterError, Whereabouts, check_addresses};
pub use roster_file::RosterFile;
pub use signed::{Notice, Signed};
pub use sums::{Package, Sums, SumsError, allowed_signer, hash_file};
