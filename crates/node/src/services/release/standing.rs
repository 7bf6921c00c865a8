//! Whether the node uses the release that its network file pins, and why not.

use kestrel_network::{IndexPin, Release};
use kestrel_store::Pin;

use super::Trust;

#[derive(Clone, Debug)]
pub enum Standing {
    Unpinned,
    /// With the root of the wallets' index that its signers have signed too.
    Signed(Release, Option<IndexPin>),
    /// With the names of the providers whose signatures are missing.
    Unsigned(Vec<String>),
    Revoked,
    /// This node's own replay from the genesis has given another ledger.
    Refuted,
}

impl Standing {
    pub(super) fn of(trust: &Trust) -> Standing {
        let network = trust.network();
        match network.release {
            None => Standing::Unpinned,
            Some(release) if trust.pin().is_some() => {
                Standing::Signed(release, network.index_pin())
            }
            Some(release) if trust.is_revoked(Pin(release.hash)) => Standing::Revoked,
            Some(release) if trust.is_contradicted(Pin(release.hash)) => Standing::Refuted,
            Some(_) => {
                Standing::Unsigned(network.yet_to_sign().iter().map(|it| it.name.clone()).collect())
            }
        }
    }

    /// The pin of the release in use.
    pub fn pin(&self) -> Option<Pin> {
        match self {
            Standing::Signed(release, _) => Some(Pin(release.hash)),
            _ => None,
        }
    }

    pub fn code(&self) -> &'static str {
        match self {
            Standing::Unpinned => "none",
            Standing::Signed(..) => "signed",
            Standing::Unsigned(_) => "unsigned",
            Standing::Revoked | Standing::Refuted => "revoked",
        }
    }

    pub fn warning(&self) -> Option<String> {
        let fault = match self {
            Standing::Unpinned | Standing::Signed(..) => return None,
            Standing::Unsigned(names) => format!("has not been signed by {}", names.join(", ")),
            Standing::Revoked => "has been revoked".to_owned(),
            Standing::Refuted => "is false by this node's own replay from the genesis".to_owned(),
        };
        Some(format!(
            "the release snapshot {fault}, so this node does not use it and may have to replay the whole history; get a newer network file from the token's maintainer"
        ))
    }
}
