//! Where a provider accepts connections.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::str::FromStr;

use kestrel_protocol::is_public;
use serde::{Deserialize, Serialize};

const MAX_HOST_BYTES: usize = 253;

/// An IP address or a host name, and a port.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Endpoint {
    Ip(SocketAddr),
    Name(String, u16),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is not HOST:PORT, such as provider.example.org:7411, 203.0.113.5:7411 or [2001:db8::5]:7411"
)]
pub struct EndpointError(String);

impl FromStr for Endpoint {
    type Err = EndpointError;

    fn from_str(text: &str) -> Result<Self, EndpointError> {
        let text = text.trim();
        let named = || {
            let (host, port) = text.rsplit_once(':')?;
            let plain =
                host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-.".contains(&byte));
            let has_letter = host.bytes().any(|byte| byte.is_ascii_alphabetic());
            (plain && has_letter && host.len() <= MAX_HOST_BYTES)
                .then_some(Self::Name(host.to_ascii_lowercase(), port.parse().ok()?))
        };
        let endpoint = text.parse().ok().map(Self::Ip).or_else(named);
        endpoint
            .filter(|endpoint| endpoint.port() != 0)
            .ok_or_else(|| EndpointError(text.to_owned()))
    }
}

impl Endpoint {
    /// Whether it is plain, without a look-up, that this is not on the open internet.
    pub fn is_private(&self) -> bool {
        match self {
            Self::Ip(address) => !is_public(address.ip()),
            Self::Name(host, _) => host == "localhost",
        }
    }

    pub fn is_onion(&self) -> bool {
        matches!(self, Self::Name(host, _) if host.trim_end_matches('.').ends_with(".onion"))
    }

    /// Its IP address, if it is plain that this is on the dialler's own machine.
    pub fn loopback(&self) -> Option<IpAddr> {
        match self {
            Self::Ip(address) => Some(address.ip().to_canonical()).filter(IpAddr::is_loopback),
            Self::Name(host, _) => (host == "localhost").then_some(Ipv4Addr::LOCALHOST.into()),
        }
    }

    fn port(&self) -> u16 {
        match self {
            Self::Ip(address) => address.port(),
            Self::Name(_, port) => *port,
        }
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(address) => address.fmt(f),
            Self::Name(host, port) => write!(f, "{host}:{port}"),
        }
    }
}

impl From<SocketAddr> for Endpoint {
    fn from(address: SocketAddr) -> Self {
        Self::Ip(address)
    }
}

impl TryFrom<String> for Endpoint {
    type Error = EndpointError;

    fn try_from(text: String) -> Result<Self, EndpointError> {
        text.parse()
    }
}

impl From<Endpoint> for String {
    fn from(endpoint: Endpoint) -> Self {
        endpoint.to_string()
    }
}
