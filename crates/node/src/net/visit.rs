//! The shortest whole exchange with a provider, for checking that it can be reached.

use std::future::poll_fn;
use std::io;
use std::net::Ipv6Addr;
use std::sync::Arc;

use kestrel_network::{Network, Provider, SigningKey};
use kestrel_protocol::{Hello, Message, VERSION, Welcome};
use tokio::time::timeout;

use super::dial::{Dialler, Over, Route};
use super::link::{Inbox, Outbox};
use super::quic::Quic;
use super::tls::{Identity, Keys};
use super::udp::Udp;
use crate::Tcp;
use crate::limits::DIAL_TIMEOUT;
use crate::platform::random;

/// Dials a provider, checks its key, and asks for a fresh statement, as a node does when it starts.
pub async fn visit(network: &Network, provider: &Provider) -> io::Result<Welcome> {
    greet(network, provider, None).await
}

/// The same over QUIC, in place of TCP.
pub async fn visit_over_quic(network: &Network, provider: &Provider) -> io::Result<Welcome> {
    let socket = super::bind_udp((Ipv6Addr::UNSPECIFIED, 0).into());
    let socket = Udp::new(socket.ok_or(io::Error::other("this computer has no UDP"))?)?;
    let identity = Identity::new(SigningKey::from_bytes(&random().map_err(io::Error::other)?));
    let quic = Quic::new(Box::new(socket), &identity, false);
    quic.drive(greet(network, provider, Some(quic.clone()))).await
}

async fn greet(network: &Network, provider: &Provider, quic: Option<Quic>) -> io::Result<Welcome> {
    let route = Route {
        endpoints: provider.addresses.clone(),
        keys: Keys { pin: Some(provider.key.0.to_bytes()), own: None },
        over: if quic.is_some() { Over::Quic } else { Over::Tcp },
        private: network.private_addresses,
    };
    let mut stream = Dialler::new(Arc::new(Tcp), quic).dial(&route).await?.channel;

    let nonce = random().map_err(io::Error::other)?;
    let hello =
        Hello { version: VERSION, network: network.id(), nonce: Some(nonce), ..Hello::default() };
    let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
    outbox.push(&Message::Hello(Box::new(hello)), false);
    let exchange = async {
        poll_fn(|cx| outbox.poll_send(&mut stream, cx, || ())).await.ok()?;
        poll_fn(|cx| inbox.poll_frame(&mut stream, cx)).await.ok()
    };
    match timeout(DIAL_TIMEOUT, exchange).await.ok().flatten().map(|(message, _)| message) {
        Some(Message::Welcome(welcome)) => Ok(*welcome),
        Some(Message::WrongVersion { speaks }) => {
            Err(io::Error::other(format!("it speaks protocol version {speaks}")))
        }
        _ => Err(io::Error::other(
            "it holds the key, but gave no welcome; is it on another network?",
        )),
    }
}
