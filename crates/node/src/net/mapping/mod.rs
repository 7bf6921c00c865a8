//! Asks the home router to forward a port to this node, keeps that up, and gives the port back.
//!
//! This is the one case in which a node contacts an address that neither its operator nor the
//! protocol gave it. It begins only once a provider has answered at a public address, which no
//! demo, test or lab run has.

mod pinhole;
mod router;
#[cfg(test)]
mod tests;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use kestrel_network::is_public;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::limits::{MAPPING_LIFETIME, MAPPING_RELEASE, MAPPING_RENEWAL, MAPPING_TRIES};
use crate::platform::random;
use pinhole::Pinhole;
use router::{Forward, Method, Protocol, Refusal};

/// The driver's end.
pub struct Mapping {
    joined: Arc<Notify>,
    /// `None` unless the node listens on IPv6.
    ipv6: Option<watch::Sender<Option<Ipv6Addr>>>,
    /// The outside port that the router forwards.
    port: watch::Receiver<Option<u16>>,
}

impl Mapping {
    /// One that no router is asked about.
    pub fn fixed(port: u16) -> Self {
        Self { joined: Arc::default(), ipv6: None, port: watch::channel(Some(port)).1 }
    }

    /// The node has reached the internet from this address after a start, a sleep or a move, perhaps
    /// by a new router.
    pub fn note_online(&self, own: IpAddr) {
        if let (IpAddr::V6(own), Some(ipv6)) = (own, &self.ipv6) {
            ipv6.send_replace(Some(own));
        }
        self.joined.notify_one();
    }

    /// Calls `tell` with the forwarded port, if there is one, and then at each change.
    pub async fn follow(&self, tell: impl Fn(Option<u16>)) {
        let mut port = self.port.clone();
        if let mapped @ Some(_) = *port.borrow_and_update() {
            tell(mapped);
        }
        while port.changed().await.is_ok() {
            tell(*port.borrow_and_update());
        }
    }
}

/// The end that talks to the router.
pub struct Mapper {
    inside: NonZeroU16,
    protocols: &'static [Protocol],
    nonces: Nonces,
    joined: Arc<Notify>,
    port: watch::Sender<Option<u16>>,
    ipv6: watch::Receiver<Option<Ipv6Addr>>,
    lan: Option<Lan>,
    /// One for each protocol, all with the same outside port, once the router has agreed.
    forwards: Vec<Forward>,
}

/// A router that speaks PCP changes a mapping only for whoever knows its nonce, so a node must have
/// the same one after a crash.
#[derive(Clone, Copy)]
struct Nonces([u8; 32]);

impl Nonces {
    fn new(secret: &str) -> Self {
        Self(blake3::derive_key("Kestrel PCP nonces", secret.as_bytes()))
    }

    /// It differs with the node's address, so that it does not name a laptop across networks.
    fn at(self, own: IpAddr) -> [u8; 12] {
        let hash = blake3::keyed_hash(&self.0, own.to_string().as_bytes());
        *hash.as_bytes().first_chunk().expect("a hash is longer")
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Lan {
    gateway: Ipv4Addr,
    own: Ipv4Addr,
}

impl Lan {
    /// From the system's routing table. A computer with a public address needs no mapping.
    fn find() -> Option<Self> {
        let interface = netdev::default_interface().ok()?;
        let gateway = *interface.gateway?.ipv4.first()?;
        let own = interface.ipv4.iter().find(|subnet| subnet.contains(&gateway))?.addr();
        (!is_public(own.into())).then_some(Self { gateway, own })
    }
}

impl Mapper {
    /// UDP is mapped only if the node has that port too, or it could open another program's.
    /// The `secret` must be the same at each start.
    pub fn new(tcp: SocketAddr, udp: Option<&UdpSocket>, secret: &str) -> Option<(Self, Mapping)> {
        let protocols: &[_] = if udp.and_then(|udp| udp.local_addr().ok()) == Some(tcp) {
            &[Protocol::Tcp, Protocol::Udp]
        } else {
            &[Protocol::Tcp]
        };
        let inside = NonZeroU16::new(tcp.port())?;
        let (joined, (port, forwarded)) = (Arc::<Notify>::default(), watch::channel(None));
        let (told, ipv6) = watch::channel(None);
        let mapping = Mapping {
            joined: joined.clone(),
            ipv6: tcp.is_ipv6().then_some(told),
            port: forwarded,
        };
        let (nonces, forwards) = (Nonces::new(secret), Vec::new());
        Some((Self { inside, protocols, nonces, joined, port, ipv6, lan: None, forwards }, mapping))
    }

    pub async fn run(mut self, stopping: impl Future<Output = ()>) {
        let mut pinhole = Pinhole::new(self.inside, self.protocols, self.nonces, self.ipv6.clone());
        tokio::select! {
            _ = async { tokio::join!(self.keep_up(), pinhole.keep_up()) } => {}
            () = stopping => {}
        }
        let release = async { tokio::join!(self.release(), pinhole.release()) };
        let _ = timeout(MAPPING_RELEASE, release).await;
    }

    async fn keep_up(&mut self) {
        self.joined.notified().await;
        loop {
            self.refresh().await;
            let port = self.forwards.first().map(Forward::outside);
            if self.port.send_if_modified(|old| std::mem::replace(old, port) != port) {
                tracing::info!(port, "the port that the router forwards has changed");
            }
            // A router that has restarted learns of the mapping again at the next renewal.
            let granted = self.forwards.iter().map(Forward::lifetime).min();
            let _ = timeout(renewal(granted), self.joined.notified()).await;
        }
    }

    async fn refresh(&mut self) {
        let lan = Lan::find();
        if std::mem::replace(&mut self.lan, lan) != lan {
            // The old router is out of reach, and its address may now be someone else's.
            self.forwards.clear();
        }
        let Some(lan) = lan else { return };
        if self.renew().await.is_ok() {
            return;
        }
        self.release().await;
        if self.ask(&Method::Pcp(self.nonces.at(lan.own.into())), lan).await.is_err()
            && self.ask(&Method::NatPmp, lan).await.is_err()
            && let Some(upnp) = Method::find_upnp(lan).await
        {
            let _ = self.ask(&upnp, lan).await;
        }
    }

    /// Forgets each forward whose port another host has by now, as after a sleep. UPnP releases a
    /// port whoever holds it.
    async fn renew(&mut self) -> Result<(), Refusal> {
        let mut outcome = Ok(());
        for index in (0..self.forwards.len()).rev() {
            let renewed = self.forwards[index].renew().await;
            if matches!(renewed, Err(Refusal::PortTaken)) {
                self.forwards.remove(index);
            }
            outcome = outcome.and(renewed);
        }
        outcome.and_then(|()| self.check_complete())
    }

    /// Others dial one port number over both transports, so a router that gives two has not helped.
    fn check_complete(&self) -> Result<(), Refusal> {
        let is_complete = self.forwards.len() == self.protocols.len()
            && self.forwards.iter().all(|it| it.outside() == self.forwards[0].outside());
        is_complete.then_some(()).ok_or(Refusal::PortTaken)
    }

    /// Asks for the node's own port number, and then for others. It keeps all or nothing.
    async fn ask(&mut self, method: &Method, lan: Lan) -> Result<(), Refusal> {
        let mut wanted = self.inside.get();
        for _ in 0..MAPPING_TRIES {
            let Err(refusal) = self.ask_for(method, lan, wanted).await else { return Ok(()) };
            tracing::debug!(%refusal, "the router forwards no port");
            self.release().await;
            if !matches!(refusal, Refusal::PortTaken) {
                return Err(refusal);
            }
            // One of the dynamic ports, from 49,152 up (RFC 6335).
            wanted = 0xc000 | random().map_or(0, u16::from_le_bytes);
        }
        Err(Refusal::PortTaken)
    }

    async fn ask_for(&mut self, method: &Method, lan: Lan, mut port: u16) -> Result<(), Refusal> {
        for &protocol in self.protocols {
            let forward = method.forward(lan, protocol, self.inside, port).await?;
            port = forward.outside();
            self.forwards.push(forward);
        }
        self.check_complete()
    }

    async fn release(&mut self) {
        while let Some(forward) = self.forwards.last() {
            forward.release().await;
            self.forwards.pop();
        }
    }
}

/// Halfway through what the router granted (RFC 6886, section 3.3), within reason.
fn renewal(granted: Option<Duration>) -> Duration {
    (granted.unwrap_or(MAPPING_LIFETIME) / 2).clamp(MAPPING_RENEWAL, MAPPING_LIFETIME / 2)
}
