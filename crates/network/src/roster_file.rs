//! The file in which a signed roster goes from the maintainer's keys to a node.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::file::{FileError, read_up_to_version, with_version, write_public};
use crate::{Notice, Roster, Signed, SignedDelegation};

/// Version 2 adds `approved`.
const VERSION: u32 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterFile {
    #[serde(with = "hex")]
    signature: [u8; 64],
    pub notice: Roster,
    /// The delegation that was made for this roster, if one was.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub approved: Option<SignedDelegation>,
}

impl RosterFile {
    pub fn new(roster: Signed<Roster>, approved: Option<SignedDelegation>) -> Self {
        Self { signature: roster.signature, notice: roster.notice, approved }
    }

    pub fn roster(&self) -> Signed<Roster> {
        Signed { signature: self.signature, notice: self.notice.clone() }
    }

    pub fn read(path: &Path) -> Result<Self, FileError> {
        read_up_to_version(VERSION, path, Roster::KIND)
    }

    /// The file names the lowest version that can hold it.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        let version = if self.approved.is_some() { VERSION } else { 1 };
        write_public(
            path,
            &with_version(version, "A signed roster. Any change voids it.", self),
            true,
        )
    }
}
