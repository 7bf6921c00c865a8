//! The sending half of one TCP connection on a line.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use tokio::io::AsyncWrite;
use tokio::net::tcp::OwnedWriteHalf;

use super::home::Sender;

/// Chunks that are due together go to the socket in one call, up to this many.
const CHUNKS_PER_WRITE: usize = 8;

pub struct Socket {
    pub tcp: OwnedWriteHalf,
    pub dialed: Option<SocketAddr>,
    /// In the home world, written bytes pass this before they reach the uplink.
    pub sender: Option<Sender>,
    /// Chunks that have served their delay. An empty one is the end of the stream.
    pub due: VecDeque<Bytes>,
    /// Chunks that the real socket has not taken yet, wherever they are.
    pub undelivered: usize,
    pub ended: bool,
    pub released: bool,
    pub broken: Option<io::ErrorKind>,
    pub writer: Option<Waker>,
}

impl Socket {
    pub fn new(tcp: OwnedWriteHalf, dialed: Option<SocketAddr>) -> Self {
        Self {
            tcp,
            dialed,
            sender: None,
            due: VecDeque::new(),
            undelivered: 0,
            ended: false,
            released: false,
            broken: None,
            writer: None,
        }
    }

    pub fn wake_writer(&mut self) {
        self.writer.take().into_iter().for_each(Waker::wake);
    }

    /// Ready once `due` is empty. A failure is kept for the next write, as a kernel keeps it.
    pub fn poll_deliver(&mut self, cx: &mut Context) -> Poll<()> {
        while !self.due.is_empty() && self.broken.is_none() {
            self.broken = ready!(self.poll_send(cx)).err().map(|error| error.kind());
        }
        self.undelivered -= self.due.drain(..).count();
        Poll::Ready(())
    }

    /// Gives the real socket the front of `due`.
    fn poll_send(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let tcp = Pin::new(&mut self.tcp);
        let chunks: [_; CHUNKS_PER_WRITE] =
            std::array::from_fn(|at| io::IoSlice::new(self.due.get(at).map_or(&[], |it| it)));
        let mut sent = match &chunks[..self.due.len().min(CHUNKS_PER_WRITE)] {
            [end] if end.is_empty() => ready!(tcp.poll_shutdown(cx)).map(|()| 0),
            [chunk] => ready!(tcp.poll_write(cx, chunk)),
            chunks => ready!(tcp.poll_write_vectored(cx, chunks)),
        }?;
        // The end of the stream takes a call of its own, so it must stay when the bytes before it go.
        while let Some(chunk) = self.due.front_mut() {
            let taken = sent.min(chunk.len());
            chunk.advance(taken);
            sent -= taken;
            if chunk.is_empty() {
                self.due.pop_front();
                self.undelivered -= 1;
            }
            if sent == 0 {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }
}
