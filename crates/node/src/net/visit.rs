//! The shortest whole exchanges with a provider, for checking that it can be reached.

use std::future::poll_fn;
use std::io;
use std::net::Ipv6Addr;
use std::sync::Arc;

use kestrel_network::{Network, Provider};
use kestrel_protocol::limits::QUESTION_REPEATS;
use kestrel_protocol::{Datagram, Hello, Message, Question, VERSION, Welcome};
use tokio::time::{Instant, timeout, timeout_at};

use super::dial::{Dialler, Over, Route};
use super::link::{Inbox, Outbox};
use super::tls::Keys;
use super::udp::Udp;
use crate::limits::DIAL_TIMEOUT;
use crate::platform::random;
use crate::{Batch, Datagrams, Tcp, Transport};

fn route(network: &Network, provider: &Provider) -> Route {
    Route {
        endpoints: provider.addresses.clone(),
        keys: Keys { pin: Some(provider.key.0.to_bytes()), own: None },
        over: Over::Tcp,
        private: network.private_addresses,
    }
}

/// Sends a provider questions by datagram, as a node does when it starts, until one draws a reply that names it.
pub async fn ask_by_datagram(network: &Network, provider: &Provider) -> io::Result<()> {
    let socket = super::bind_udp((Ipv6Addr::UNSPECIFIED, 0).into());
    let mut socket = Udp::new(socket.ok_or(io::Error::other("this computer has no UDP"))?)?;
    let addresses = Dialler::new(Arc::new(Tcp), None).addresses(&route(network, provider)).await;
    let nonce = random().map_err(io::Error::other)?;
    let question =
        Question { network: network.id(), nonce, cookie: None, waits: false, known: [None; 2] };
    let bytes = question.encode();
    let is_reply = |bytes: &[u8]| match Datagram::decode(bytes) {
        Some(Datagram::Answer(answer)) => answer.tag == question.tag(),
        Some(Datagram::Cookie { tag, .. }) => tag == question.tag(),
        _ => false,
    };
    let began = Instant::now();
    for &until in &QUESTION_REPEATS[..3] {
        for &remote in &addresses {
            let batch = Batch { remote, local: None, bytes: &bytes, stride: bytes.len() };
            let _ = poll_fn(|cx| socket.poll_send(cx, batch)).await;
        }
        while let Ok(received) = timeout_at(
            began + until,
            poll_fn(|cx| socket.poll_receive(cx).map_ok(|batch| batch.datagrams().any(is_reply))),
        )
        .await
        {
            if received.unwrap_or(false) {
                return Ok(());
            }
        }
    }
    Err(io::Error::other("three questions drew no reply"))
}

/// Dials a provider over TCP, checks its key, and asks for a fresh statement.
pub async fn visit(network: &Network, provider: &Provider) -> io::Result<Welcome> {
    visit_over(Arc::new(Tcp), network, provider).await
}

pub(crate) async fn visit_over(
    transport: Arc<dyn Transport>,
    network: &Network,
    provider: &Provider,
) -> io::Result<Welcome> {
    let mut stream = Dialler::new(transport, None).dial(&route(network, provider)).await?.channel;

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
