//! Asks the router's IPv6 firewall to let callers through, by PCP (RFC 6887, section 11).
//!
//! The request must come from the address that it opens. `crab_nat` leaves the choice to the system,
//! which picks the link-local address when the router has one too, so this sends its own.

use std::io;
use std::net::{Ipv6Addr, SocketAddrV6};
use std::num::NonZeroU16;
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::sync::watch;
use tokio::time::timeout;

use super::router::Protocol;
use super::{Nonces, renewal};
use crate::limits::{MAPPING_LIFETIME, ROUTER_RETRIES, ROUTER_TIMEOUT};

/// The length of a MAP request, and of its reply.
const MAP_BYTES: usize = 60;

pub struct Pinhole {
    port: NonZeroU16,
    protocols: &'static [Protocol],
    /// The address at which providers see this node.
    own: watch::Receiver<Option<Ipv6Addr>>,
    nonces: Nonces,
    /// That address, and a socket from it to the router that has been asked.
    asked: Option<(Ipv6Addr, UdpSocket)>,
}

/// The default gateway of the interface that has this address.
async fn connect_to_router(own: Ipv6Addr) -> io::Result<UdpSocket> {
    let interface = netdev::interfaces().find(|it| it.ipv6.iter().any(|net| net.addr() == own));
    let router = interface.and_then(|it| Some((*it.gateway?.ipv6.first()?, it.index)));
    let (router, scope) = router.ok_or(io::ErrorKind::NotFound)?;
    let socket = UdpSocket::bind((own, 0)).await?;
    socket.connect(SocketAddrV6::new(router, crab_nat::GATEWAY_PORT, 0, scope)).await?;
    Ok(socket)
}

impl Pinhole {
    pub fn new(
        port: NonZeroU16,
        protocols: &'static [Protocol],
        nonces: Nonces,
        own: watch::Receiver<Option<Ipv6Addr>>,
    ) -> Self {
        Self { port, protocols, own, nonces, asked: None }
    }

    /// Providers' calls show whether the pinhole works, so nobody needs to hear the outcome.
    pub async fn keep_up(&mut self) {
        let mut granted = None;
        while timeout(renewal(granted), self.own.changed()).await.unwrap_or(Ok(())).is_ok() {
            let Some(own) = *self.own.borrow_and_update() else { continue };
            self.asked = connect_to_router(own).await.ok().map(|socket| (own, socket));
            granted = self.ask(MAPPING_LIFETIME).await;
        }
    }

    pub async fn release(&mut self) {
        self.ask(Duration::ZERO).await;
    }

    /// Returns the shortest time that the router has granted. One that refuses is left alone at the end.
    async fn ask(&mut self, lifetime: Duration) -> Option<Duration> {
        let mut granted = None;
        for &protocol in self.protocols {
            let Some(seconds) = self.exchange(protocol, lifetime.as_secs() as u32).await else {
                break;
            };
            granted = granted.min(Some(seconds)).or(Some(seconds));
        }
        self.asked.take_if(|_| granted.is_none());
        granted.map(|seconds| Duration::from_secs(seconds.into()))
    }

    async fn exchange(&self, protocol: Protocol, seconds: u32) -> Option<u32> {
        let (own, socket) = self.asked.as_ref()?;
        let number = if matches!(protocol, Protocol::Tcp) { 6 } else { 17 };
        let nonce = self.nonces.at((*own).into());
        let (own, port) = (own.octets(), self.port.get().to_be_bytes());
        let header = [&[2, 1, 0, 0][..], &seconds.to_be_bytes(), &own].concat();
        let subject = [&nonce[..], &[number, 0, 0, 0], &port].concat();
        let request = [&header[..], &subject, &port, &own].concat();
        let mut reply = [0; 2 * MAP_BYTES];
        for tries in 0..=ROUTER_RETRIES {
            socket.send(&request).await.ok()?;
            let Ok(length) = timeout(ROUTER_TIMEOUT * (1 << tries), socket.recv(&mut reply)).await
            else {
                continue;
            };
            if length.ok()? >= MAP_BYTES && reply[header.len()..].starts_with(&subject) {
                let [version, opcode, _, result, a, b, c, d, ..] = reply;
                return ([version, opcode, result] == [2, 0x81, 0])
                    .then_some(u32::from_be_bytes([a, b, c, d]));
            }
        }
        None
    }
}
