//! QUIC on the node's one UDP socket. A connection has one stream, which carries frames as TCP's does.
//!
//! Nothing here has a task or a timer. A turn of the driver calls [`Quic::receive`], reads and writes
//! streams, and calls [`Quic::transmit`], so that an acknowledgement and a reply share a packet.

mod config;
mod congestion;
mod connection;
mod endpoint;
mod pauses;
#[cfg(test)]
mod tests;
mod unproven;

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use kestrel_protocol::{Link, Transport};
use quinn_proto::{ConnectionHandle, Incoming};
use rustls::ClientConfig;
use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, sleep_until};

use super::tls::{self, Identity, Keys};
use super::{Channel, Flow, Secured};
use crate::hooks::Datagrams;
use crate::limits::CROWDS_UNPROVEN_CALLERS;
use connection::Connection;
use endpoint::Endpoint;

/// By the runtime's clock, which a test can run faster than the real one.
fn now() -> std::time::Instant {
    Instant::now().into_std()
}

#[derive(Clone)]
pub struct Quic(Rc<RefCell<Endpoint>>);

impl Quic {
    /// Unless it `accepts`, it only dials.
    pub fn new(socket: Box<dyn Datagrams>, identity: &Identity, accepts: bool) -> Self {
        Self(Rc::new(RefCell::new(Endpoint::new(socket, identity, accepts))))
    }

    /// The waker is woken whenever a turn is needed before the [deadline](Quic::deadline).
    pub fn set_waker(&self, waker: Waker) {
        self.0.borrow_mut().waker = waker;
    }

    /// Promises a call of [`Quic::transmit`] before the driver next sleeps.
    pub fn begin_turn(&self) {
        self.0.borrow_mut().is_in_turn = true;
    }

    /// Reads one turn's share of datagrams, wakes their streams, and returns the new callers.
    pub fn receive(&self) -> Vec<Caller> {
        let callers = self.0.borrow_mut().receive();
        let wrap = |incoming: Incoming| Caller {
            from: incoming.remote_address(),
            incoming: Some(Box::new(incoming)),
            quic: self.clone(),
        };
        callers.into_iter().map(wrap).collect()
    }

    /// Runs the timers that are due, and sends one turn's share of datagrams.
    pub fn transmit(&self) {
        self.0.borrow_mut().transmit(now());
    }

    /// It changes whenever a datagram comes or goes.
    pub fn traffic(&self) -> (u64, u64) {
        let endpoint = self.0.borrow();
        (endpoint.received, endpoint.batches_sent)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.0.borrow().deadline().map(Instant::from_std)
    }

    /// Takes the turns of a driver until `work` is done, in a program that has none.
    pub async fn drive<T>(&self, work: impl Future<Output = T>) -> T {
        let (mut work, mut alarm) = (pin!(work), pin!(sleep_until(Instant::now())));
        poll_fn(|cx| {
            self.set_waker(cx.waker().clone());
            self.receive();
            let outcome = work.as_mut().poll(cx);
            self.transmit();
            if let Some(due) = self.deadline() {
                alarm.as_mut().reset(due);
                alarm.as_mut().poll(cx).is_ready().then(|| cx.waker().wake_by_ref());
            }
            outcome
        })
        .await
    }

    pub async fn dial(&self, address: SocketAddr, keys: &Keys) -> io::Result<Secured> {
        self.dial_with(address, tls::quic_caller(keys).into()).await
    }

    pub async fn dial_with(
        &self,
        address: SocketAddr,
        tls: Arc<ClientConfig>,
    ) -> io::Result<Secured> {
        let handle = self.0.borrow_mut().connect(address, tls)?;
        self.shake_hands(handle).await
    }

    /// The whole fleet calls this node, so more callers at a time are spared the proof of their addresses.
    pub fn expect_crowds(&self) {
        self.0.borrow_mut().unproven.most = CROWDS_UNPROVEN_CALLERS;
    }

    /// Ignores new callers from this origin for a while, or all if a crowd is being shed, so that they
    /// fall back to TCP. On a full uplink a QUIC
    /// greeting takes twice the bytes and is soon sent again, and even a refusal takes some.
    pub fn pause_accepting(&self, origin: kestrel_protocol::Origin) {
        self.0.borrow_mut().pauses.begin(now(), origin);
    }

    /// Opens this node's router for a caller at that address.
    pub fn punch(&self, to: SocketAddr) -> io::Result<()> {
        self.0.borrow_mut().punch(to)
    }

    async fn shake_hands(&self, handle: ConnectionHandle) -> io::Result<Secured> {
        let stream = Stream { quic: self.clone(), handle, unread: Bytes::new() };
        poll_fn(|cx| stream.with(|connection| connection.poll_established(cx))).await?;
        let link = stream.with(|Connection { quic, .. }| {
            let shown = quic.crypto_session().peer_identity();
            let shown = shown.and_then(|it| it.downcast::<Vec<CertificateDer>>().ok());
            let key = tls::proven_key(shown.as_deref().map(Vec::as_slice));
            Link { transport: Transport::Quic, address: quic.remote_address(), key }
        });
        Ok(Secured { channel: Box::new(stream), link })
    }
}

/// A first packet that has not been answered. Dropping it refuses the caller.
pub struct Caller {
    pub from: SocketAddr,
    incoming: Option<Box<Incoming>>,
    quic: Quic,
}

impl Caller {
    pub async fn answer(mut self) -> io::Result<Secured> {
        let incoming = self.incoming.take().expect("only this and the drop take it");
        let handle = self.quic.0.borrow_mut().accept(*incoming)?;
        self.quic.shake_hands(handle).await
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        if let Some(incoming) = self.incoming.take() {
            self.quic.0.borrow_mut().refuse(*incoming);
        }
    }
}

/// Dropping it closes the connection.
struct Stream {
    quic: Quic,
    handle: ConnectionHandle,
    unread: Bytes,
}

impl Stream {
    fn with<T>(&self, work: impl FnOnce(&mut Connection) -> T) -> T {
        work(self.quic.0.borrow_mut().connection(self.handle))
    }

    /// For work that, once it succeeds, may leave the connection with something to send.
    fn change<T>(&self, work: impl FnOnce(&mut Connection) -> Poll<T>) -> Poll<T> {
        let done = ready!(self.with(work));
        self.quic.0.borrow_mut().note_changed(self.handle);
        Poll::Ready(done)
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.quic.0.borrow_mut().close(self.handle);
    }
}

impl Channel for Stream {
    fn held(&self) -> usize {
        self.with(Connection::held)
    }

    fn flow(&self) -> Option<Flow> {
        let received_by_socket = self.quic.0.borrow().received;
        self.with(|connection| connection.guarded(|connection| connection.flow(received_by_socket)))
    }

    fn ping(&mut self) {
        self.with(|connection| connection.guarded(|connection| connection.quic.ping()));
        self.quic.0.borrow_mut().note_changed(self.handle);
    }

    fn note_lasting(&mut self) {
        self.with(|connection| connection.guarded(Connection::note_lasting));
        self.quic.0.borrow_mut().note_changed(self.handle);
    }
}

impl AsyncBufRead for Stream {
    fn poll_fill_buf(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<&[u8]>> {
        let stream = self.get_mut();
        if stream.unread.is_empty() {
            stream.unread = ready!(stream.change(|connection| connection.poll_read(cx)))?;
        }
        Poll::Ready(Ok(&stream.unread))
    }

    fn consume(mut self: Pin<&mut Self>, bytes: usize) {
        self.unread.advance(bytes);
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let taken = ready!(self.as_mut().poll_fill_buf(cx))?.len().min(buffer.remaining());
        buffer.put_slice(&self.unread.split_to(taken));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.change(|connection| connection.poll_write(cx, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.with(|connection| connection.poll_flush(cx))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.change(|connection| connection.poll_finish(cx))
    }
}
