//! One TCP connection on a shaped line.

use std::io;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::time::{Instant, Sleep, sleep_until};

use super::Line;
use super::front::{Crossing, HELLO_BYTES, Way};
use super::home::{CARD_BYTES, read_card};
use super::uplink::FlowId;
use super::wire::CHUNK_BYTES;

/// The most that one socket reads in its turn on the downlink.
const TURN_BYTES: usize = 16 * 1024;

pub struct ShapedStream {
    line: Line,
    id: FlowId,
    tcp: OwnedReadHalf,
    dialed: Option<SocketAddr>,
    /// What has come of the caller's card, while some of it is missing.
    card: Option<Vec<u8>>,
    /// Bytes that were read before their turn on the downlink.
    held: Bytes,
    turn: Option<Pin<Box<Sleep>>>,
    /// Each [`Way`] through the host's front, if it has one.
    crossings: Option<Box<[Crossing; 2]>>,
}

impl ShapedStream {
    pub(super) fn new(line: Line, tcp: TcpStream, dialed: Option<SocketAddr>) -> Self {
        let (tcp, sender) = tcp.into_split();
        let mut wire = line.wire();
        let id = wire.attach(sender, dialed);
        let card = (wire.home.is_some() && dialed.is_none()).then(Vec::new);
        drop(wire);
        let crossings = line.front().map(|front| {
            let is_server = dialed.is_some_and(|address| front.is_server(address));
            // A caller's hello has got through before it connects.
            let hello = if dialed.is_none() { HELLO_BYTES } else { 0 };
            let crossing = |(way, cleared)| Crossing::new(front.clone(), way, is_server, cleared);
            let mut crossings = Box::new([(Way::In, hello), (Way::Out, 0)].map(crossing));
            crossings.iter_mut().for_each(|it| it.remote = tcp.peer_addr().ok());
            crossings
        });
        Self { line, id, tcp, dialed, card, held: Bytes::new(), turn: None, crossings }
    }

    /// Opens the window of a dial in the home world. The card leaves with the first bytes.
    pub(super) fn introduce(&self, card: Vec<u8>, callee: &kestrel_scenario::Line) {
        let mut wire = self.line.wire();
        wire.open_window(self.id, callee);
        wire.queue(self.id, card, Instant::now());
    }

    fn poll_card(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while let Some(card) = &mut self.card {
            let mut room = [0; CARD_BYTES];
            let mut rest = ReadBuf::new(&mut room[card.len()..]);
            ready!(Pin::new(&mut self.tcp).poll_read(cx, &mut rest))?;
            if rest.filled().is_empty() {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            card.extend(rest.filled());
            if let Some(card) = self.card.take_if(|card| card.len() == CARD_BYTES) {
                let (caller, is_server) = read_card(&card).ok_or(io::ErrorKind::InvalidData)?;
                self.crossings
                    .iter_mut()
                    .flat_map(|it| &mut **it)
                    .for_each(|it| it.is_server = is_server);
                self.line.wire().open_window(self.id, &caller);
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for ShapedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buf: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_card(cx))?;
        if self.held.is_empty() {
            if let Some(address) = self.dialed {
                ready!(self.line.wire().poll_route(self.id, address, cx));
            }
            // A whole turn is read even into a small buffer, so that it costs one system call.
            let mut room = [MaybeUninit::uninit(); TURN_BYTES];
            let mut turn = ReadBuf::uninit(&mut room);
            ready!(Pin::new(&mut self.tcp).poll_read(cx, &mut turn))?;
            let (turn, len) = (turn.filled(), turn.filled().len());
            let until = {
                let mut wire = self.line.wire();
                wire.traffic.received += len as u64;
                wire.downlink.book(len, Instant::now())
            };
            if len == 0 || until.is_none() && len <= buf.remaining() && self.crossings.is_none() {
                buf.put_slice(turn);
                return Poll::Ready(Ok(()));
            }
            self.held = Bytes::copy_from_slice(turn);
            self.turn = until.map(|until| Box::pin(sleep_until(until)));
        }
        if let Some(turn) = &mut self.turn {
            ready!(turn.as_mut().poll(cx));
            self.turn = None;
        }
        let (held, len) = (self.held.len(), self.held.len().min(buf.remaining()));
        if let Some([crossing, _]) = self.crossings.as_deref_mut() {
            ready!(crossing.poll_clear(cx, held));
            crossing.take(len);
        }
        buf.put_slice(&self.held[..len]);
        self.held.advance(len);
        if self.held.is_empty() {
            self.held = Bytes::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ShapedStream {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[io::IoSlice::new(buf)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let Self { line, id, crossings, .. } = self.get_mut();
        let Some([_, crossing]) = crossings.as_deref_mut() else {
            return line.wire().poll_write(*id, cx, parts);
        };
        let len = parts.iter().map(|part| part.len()).sum::<usize>();
        ready!(crossing.poll_clear(cx, len.min(CHUNK_BYTES)));
        line.wire().poll_write(*id, cx, parts).map_ok(|len| {
            crossing.take(len);
            len
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.line.wire().end(self.id);
        Poll::Ready(Ok(()))
    }
}

impl Drop for ShapedStream {
    fn drop(&mut self) {
        self.line.wire().release(self.id);
    }
}
