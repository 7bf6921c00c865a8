//! Who the providers and the monitors are, and where.

use kestrel_protocol::ProviderId;
use kestrel_protocol::limits::{MAX_MONITORS, MAX_POLL_WINDOW_S, MAX_PROVIDERS};
use serde::{Deserialize, Serialize};

use crate::{Endpoint, Notice, PublicKey};

const MAX_ADDRESSES: usize = 4;
const MAX_NAME_CHARS: usize = 40;

/// The maintainer's list of providers. It says whose statements count, and has no say in any balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    /// A node only ever moves to a roster with a higher number.
    pub number: u32,
    pub providers: Vec<Provider>,
    /// An empty list adds nothing to the signed bytes, so rosters from before there were monitors verify.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub monitors: Vec<Monitor>,
    /// The seconds over which nodes spread their polls about a block that most of the roster have not signed.
    /// Zero adds nothing to the signed bytes either.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub poll_window: u8,
}

fn is_zero(seconds: &u8) -> bool {
    *seconds == 0
}

/// A monitor is listed just as a provider is.
pub type Monitor = Provider;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Provider {
    pub name: String,
    pub key: PublicKey,
    pub addresses: Vec<Endpoint>,
}

/// A provider's own word on where it is now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Whereabouts {
    pub key: PublicKey,
    /// A higher number replaces a lower. Providers use the time, so that it survives the loss of their disk.
    pub number: u64,
    pub addresses: Vec<Endpoint>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    #[error("a roster has 1 to {MAX_PROVIDERS} providers, not {0}")]
    Size(usize),
    #[error("a roster has up to {MAX_MONITORS} monitors, not {0}")]
    Monitors(usize),
    #[error(
        "the name {0:?} is not 1 to {MAX_NAME_CHARS} letters, digits, spaces, dots, hyphens or underscores"
    )]
    Name(String),
    #[error("{0:?} has the name or the key of an earlier one")]
    Repeated(String),
    #[error("a provider or a monitor has 1 to {MAX_ADDRESSES} addresses, not {0}")]
    Addresses(usize),
    #[error("a roster's poll window is up to {MAX_POLL_WINDOW_S} seconds, not {0}")]
    PollWindow(u8),
}

/// Whether one provider may have this many.
pub fn check_addresses(addresses: &[Endpoint]) -> Result<(), RosterError> {
    match addresses.len() {
        1..=MAX_ADDRESSES => Ok(()),
        count => Err(RosterError::Addresses(count)),
    }
}

impl Provider {
    pub fn validate(&self) -> Result<(), RosterError> {
        // Unicode's identifiers add the marks that accents and many scripts are written with.
        let is_letter = |c: char| c.is_alphanumeric() || unicode_ident::is_xid_continue(c);
        let plain = self.name.chars().all(|c| is_letter(c) || " .-_".contains(c));
        if !plain || !(1..=MAX_NAME_CHARS).contains(&self.name.chars().count()) {
            return Err(RosterError::Name(self.name.clone()));
        }
        check_addresses(&self.addresses)
    }
}

impl Roster {
    /// A roster with no monitors, for a small network.
    pub fn new(number: u32, providers: Vec<Provider>) -> Self {
        Self { number, providers, monitors: Vec::new(), poll_window: 0 }
    }

    /// The providers, and then the monitors.
    pub fn hosts(&self) -> impl Iterator<Item = &Provider> {
        self.providers.iter().chain(&self.monitors)
    }

    /// Whether the two differ at most in their hosts' addresses. The number alone does not tell, since a thief of
    /// the roster key can sign another roster under it.
    pub fn has_places_of(&self, other: &Self) -> bool {
        let outline = |it: &Self| (it.number, it.providers.len(), it.poll_window);
        outline(self) == outline(other)
            && self.hosts().map(|it| it.key).eq(other.hosts().map(|it| it.key))
    }

    /// The place of the provider with this key.
    pub fn id_of(&self, key: &PublicKey) -> Option<ProviderId> {
        self.providers.iter().position(|provider| provider.key == *key)?.try_into().ok()
    }

    pub fn find(&self, key: &PublicKey) -> Option<&Provider> {
        self.get(self.id_of(key)?)
    }

    pub fn get(&self, id: ProviderId) -> Option<&Provider> {
        self.providers.get(usize::from(id))
    }
}

impl Notice for Roster {
    const DOMAIN: &[u8] = b"kestrel roster 1\0";
    const KIND: &str = "signed roster";
    type Error = RosterError;

    fn validate(&self) -> Result<(), RosterError> {
        if !(1..=MAX_PROVIDERS).contains(&self.providers.len()) {
            return Err(RosterError::Size(self.providers.len()));
        }
        if self.monitors.len() > MAX_MONITORS {
            return Err(RosterError::Monitors(self.monitors.len()));
        }
        if self.poll_window > MAX_POLL_WINDOW_S {
            return Err(RosterError::PollWindow(self.poll_window));
        }
        for (place, provider) in self.hosts().enumerate() {
            provider.validate()?;
            // One key in two places would get two votes.
            if self
                .hosts()
                .take(place)
                .any(|other| other.key == provider.key || other.name == provider.name)
            {
                return Err(RosterError::Repeated(provider.name.clone()));
            }
        }
        Ok(())
    }
}

impl Notice for Whereabouts {
    const DOMAIN: &[u8] = b"kestrel whereabouts 1\0";
    const KIND: &str = "signed address";
    type Error = RosterError;

    fn validate(&self) -> Result<(), RosterError> {
        check_addresses(&self.addresses)
    }
}
