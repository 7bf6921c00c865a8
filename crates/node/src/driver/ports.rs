//! The node's sockets and its key, which outlive a reload.

use std::cell::RefCell;
use std::net::{IpAddr, SocketAddr, UdpSocket};

use kestrel_network::{Endpoint, SigningKey, is_public};
use kestrel_protocol::Responder;

use super::Driver;
use super::callers::Files;
use super::location::{ANY_PUBLIC_HOST, Location};
use crate::Error;
use crate::net::answering::Answering;
use crate::net::dial::Dialler;
use crate::net::mapping::Mapping;
use crate::net::porch::Porch;
use crate::net::quic::Quic;
use crate::net::tls::Identity;
use crate::net::udp::Udp;
use crate::net::{Bound, source_for};
use crate::platform::{allow_many_files, random};

/// They are bound, and belong to no runtime yet.
pub struct Sockets {
    pub listener: Option<Bound>,
    pub udp: Option<UdpSocket>,
    pub mapping: Option<Mapping>,
}

pub struct Ports {
    pub identity: Identity,
    /// Whether the whole fleet calls this node.
    pub expects_crowds: bool,
    pub listening_port: Option<u16>,
    pub porch: Option<RefCell<Porch>>,
    pub files: Files,
    pub quic: Option<Quic>,
    /// Where the node's UDP sockets are bound. `None` if it has none.
    pub udp_ip: Option<IpAddr>,
    pub answering: Option<Answering>,
    pub dialler: Dialler,
    pub mapping: Option<Mapping>,
    pub location: RefCell<Location>,
}

impl Ports {
    /// Joins the current runtime.
    pub fn open(driver: &Driver, sockets: Sockets) -> Result<Self, Error> {
        let Sockets { listener, udp, mapping } = sockets;
        let key = driver.handle.config().listed_key().cloned();
        let identity = Identity::new(key.unwrap_or(SigningKey::from_bytes(&random()?)));
        let expects_crowds = driver.handle.config().listed_key().is_some();
        let listening_port = listener.as_ref().map(|listener| listener.address.port());
        let files = Files::within(allow_many_files());
        let open = if expects_crowds { Porch::on_own_thread } else { Porch::new };
        let porch = listener.map(|listener| open(listener, files.porch_places).map(RefCell::new));
        let porch = porch.transpose().map_err(Error::System)?;
        let udp_ip = udp.as_ref().and_then(|udp| Some(udp.local_addr().ok()?.ip()));
        let (transport, seed) = (&*driver.transport, random()?);
        let opened = match (udp, driver.handle.config().listed_key()) {
            (None, _) => Ok((None, None)),
            (Some(udp), None) => Udp::new(udp).map(|udp| (None, transport.datagrams(udp))),
            (Some(udp), Some(key)) => {
                let responder = Responder::new(key.clone(), seed);
                Answering::start(udp, transport, responder, driver.handle.clone())
                    .map(Option::unzip)
            }
        };
        let (answering, socket) = opened.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot use UDP, so this node uses TCP alone");
            (None, None)
        });
        let quic = socket.map(|socket| Quic::new(socket, &identity, porch.is_some()));
        quic.iter().filter(|_| expects_crowds).for_each(Quic::expect_crowds);
        let dialler = Dialler::new(driver.transport.clone(), quic.clone());
        let roster = driver.handle.newest_roster();
        let endpoints = roster.providers.iter().flat_map(|provider| &provider.addresses);
        let addresses = endpoints.flat_map(|endpoint| match endpoint {
            Endpoint::Ip(address) => std::slice::from_ref(address),
            Endpoint::Name(..) => &ANY_PUBLIC_HOST,
        });
        // Behind a proxy, this computer's own routes say nothing about the way to a provider.
        let addresses = addresses.filter(|_| driver.transport.proxy().is_none());
        let location = RefCell::new(Location::new(source_for as _, addresses.copied()));
        Ok(Self {
            identity,
            expects_crowds,
            listening_port,
            porch,
            files,
            udp_ip: udp_ip.filter(|_| quic.is_some()),
            quic,
            answering,
            dialler,
            mapping,
            location,
        })
    }

    /// A provider has proved its key at this address.
    pub fn note_provider(&self, address: SocketAddr) {
        let own = self.location.borrow_mut().note_provider(address);
        let own = own.filter(|_| is_public(address.ip()));
        self.mapping.iter().zip(own).for_each(|(mapping, own)| mapping.note_online(own));
    }
}
