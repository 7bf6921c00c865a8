//! The shortest whole exchange with a provider, for checking that it can be reached.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;

use kestrel_network::{Network, Provider};
use kestrel_protocol::{Hello, Message, VERSION, Welcome};
use tokio::time::timeout;

use super::dial::{Dialler, Over, Route};
use super::link::{Inbox, Outbox};
use super::tls::Keys;
use crate::Tcp;
use crate::limits::DIAL_TIMEOUT;

/// Dials a provider, checks its key, and asks for a fresh statement, as a node does when it starts.
pub async fn visit(network: &Network, provider: &Provider) -> io::Result<Welcome> {
    let route = Route {
        endpoints: provider.addresses.clone(),
        keys: Keys { pin: Some(provider.key.0.to_bytes()), own: None },
        over: Over::Tcp,
        private: network.private_addresses,
    };
    let mut stream = Dialler::new(Arc::new(Tcp), None).dial(&route).await?.channel;

    let nonce = crate::platform::random().map_err(io::Error::other)?;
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
