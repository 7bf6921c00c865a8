//! The three ways to ask a router for a port: PCP (RFC 6887), NAT-PMP (RFC 6886) and UPnP's IGD.

use std::num::NonZeroU16;
use std::time::Duration;

use crab_nat::{InternetProtocol, PortMapping, PortMappingOptions, TimeoutConfig, natpmp, pcp};
use igd_next::aio::Gateway;
use igd_next::aio::tokio::{Tokio, search_gateway};
use igd_next::{AddPortError, PortMappingProtocol, SearchOptions};

use super::Lan;
use crate::limits::{MAPPING_LIFETIME, ROUTER_RETRIES, ROUTER_TIMEOUT, UPNP_SEARCH};

const LIFETIME_S: u32 = MAPPING_LIFETIME.as_secs() as u32;
/// What the router's own pages show beside the port.
const DESCRIPTION: &str = "Kestrel";

#[derive(Clone, Copy)]
pub enum Protocol {
    Tcp,
    Udp,
}

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("the port is taken")]
    PortTaken,
    #[error("{0:?}")]
    Other(String),
}

fn other(error: impl ToString) -> Refusal {
    Refusal::Other(error.to_string())
}

pub enum Method {
    /// With the node's nonce.
    Pcp([u8; 12]),
    NatPmp,
    Upnp(Box<Gateway<Tokio>>),
}

/// One port of one protocol that the router forwards.
pub enum Forward {
    /// By PCP or NAT-PMP.
    Leased(PortMapping),
    Upnp(UpnpForward),
}

pub struct UpnpForward {
    gateway: Box<Gateway<Tokio>>,
    protocol: PortMappingProtocol,
    inside: std::net::SocketAddr,
    outside: u16,
}

impl Method {
    /// Any device may answer the search, but only the default gateway is asked for a port.
    pub(super) async fn find_upnp(lan: Lan) -> Option<Self> {
        let mut options = SearchOptions::default();
        (options.bind_addr, options.timeout) = ((lan.own, 0).into(), Some(UPNP_SEARCH));
        let gateway = search_gateway(options).await.ok()?;
        (gateway.addr.ip() == lan.gateway).then(|| Self::Upnp(Box::new(gateway)))
    }

    /// The router may choose another outside port than the one asked for.
    pub(super) async fn forward(
        &self,
        lan: Lan,
        protocol: Protocol,
        inside: NonZeroU16,
        outside: u16,
    ) -> Result<Forward, Refusal> {
        let (leased, upnp) = match protocol {
            Protocol::Tcp => (InternetProtocol::Tcp, PortMappingProtocol::TCP),
            Protocol::Udp => (InternetProtocol::Udp, PortMappingProtocol::UDP),
        };
        let options = PortMappingOptions {
            external_port: NonZeroU16::new(outside),
            lifetime_seconds: Some(LIFETIME_S),
            timeout_config: Some(TimeoutConfig {
                initial_timeout: ROUTER_TIMEOUT,
                max_retries: ROUTER_RETRIES,
                max_retry_timeout: None,
            }),
        };
        let gateway = lan.gateway.into();
        match self {
            Self::Pcp(nonce) => {
                let nonce =
                    std::array::from_fn(|word| u32::from_be_bytes(nonce.as_chunks().0[word]));
                let request = pcp::BaseMapRequest::new(gateway, lan.own.into(), leased, inside);
                let granted = pcp::port_mapping(request, Some(nonce), None, options).await;
                granted.map(Forward::Leased).map_err(other)
            }
            Self::NatPmp => {
                let granted = natpmp::port_mapping(gateway, leased, inside, options).await;
                granted.map(Forward::Leased).map_err(other)
            }
            Self::Upnp(gateway) => {
                let (gateway, inside) = (gateway.clone(), (lan.own, inside.get()).into());
                let forward = UpnpForward { gateway, protocol: upnp, inside, outside };
                forward.add().await.map(|()| Forward::Upnp(forward))
            }
        }
    }
}

impl UpnpForward {
    async fn add(&self) -> Result<(), Refusal> {
        let Self { ref gateway, protocol, inside, outside } = *self;
        // A router that knows only permanent mappings refuses this. One of those would outlive a crash for good.
        let added = gateway.add_port(protocol, outside, inside, LIFETIME_S, DESCRIPTION).await;
        added.map_err(|error| match error {
            AddPortError::PortInUse => Refusal::PortTaken,
            error => other(error),
        })
    }
}

impl Forward {
    pub fn outside(&self) -> u16 {
        match self {
            Self::Leased(mapping) => mapping.external_port().get(),
            Self::Upnp(forward) => forward.outside,
        }
    }

    pub fn lifetime(&self) -> Duration {
        match self {
            Self::Leased(mapping) => Duration::from_secs(mapping.lifetime().into()),
            Self::Upnp(_) => MAPPING_LIFETIME,
        }
    }

    pub async fn renew(&mut self) -> Result<(), Refusal> {
        match self {
            Self::Leased(mapping) => mapping.renew().await.map_err(other),
            Self::Upnp(forward) => forward.add().await,
        }
    }

    /// If the router does not hear this, the mapping ends with its lifetime.
    pub async fn release(&self) {
        match self {
            Self::Leased(mapping) => drop(mapping.clone().try_drop().await),
            Self::Upnp(it) => drop(it.gateway.remove_port(it.protocol, it.outside).await),
        }
    }
}
