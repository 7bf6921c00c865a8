//! A UDP socket of the node's on a shaped line.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use kestrel_node::{Batch, Datagrams};
use tokio::time::{Instant, Sleep, sleep_until};

use super::Line;

/// Tells the node's UDP sockets apart. The one at its own port has none.
pub type PortId = Option<u64>;

/// A [`Batch`] that owns its bytes.
pub struct Packets {
    pub port: PortId,
    pub remote: SocketAddr,
    pub bytes: Vec<u8>,
    stride: usize,
}

impl Packets {
    /// Copies the datagrams that `keep` picks by their lengths. `None` if it picks none.
    pub fn sift(port: PortId, batch: Batch, mut keep: impl FnMut(usize) -> bool) -> Option<Self> {
        let mut bytes = Vec::with_capacity(batch.bytes.len());
        batch.datagrams().filter(|it| keep(it.len())).for_each(|it| bytes.extend_from_slice(it));
        (!bytes.is_empty()).then_some(Self {
            port,
            remote: batch.remote,
            bytes,
            stride: batch.stride,
        })
    }

    pub fn batch(&self) -> Batch<'_> {
        Batch { remote: self.remote, local: None, bytes: &self.bytes, stride: self.stride }
    }
}

pub struct ShapedDatagrams {
    line: Line,
    port: PortId,
    /// What stands in the downlink's buffer, each with the time at which it is through.
    arriving: VecDeque<(Instant, Packets)>,
    /// What the node is reading.
    lent: Option<Packets>,
    turn: Pin<Box<Sleep>>,
}

impl ShapedDatagrams {
    pub(super) fn new(line: Line, port: PortId) -> Self {
        let turn = Box::pin(sleep_until(Instant::now()));
        Self { line, port, arriving: VecDeque::new(), lent: None, turn }
    }
}

impl Drop for ShapedDatagrams {
    fn drop(&mut self) {
        self.line.wire().release_port(self.port);
    }
}

impl Datagrams for ShapedDatagrams {
    fn poll_receive(&mut self, cx: &mut Context) -> Poll<io::Result<Batch<'_>>> {
        let now = Instant::now();
        if self.arriving.front().is_none_or(|&(due, _)| due > now) {
            self.line.wire().receive_datagrams(self.port, cx, now, &mut self.arriving);
        }
        self.lent = None;
        let Some(&(due, _)) = self.arriving.front() else { return Poll::Pending };
        if due > now {
            if self.turn.deadline() != due {
                self.turn.as_mut().reset(due);
            }
            ready!(self.turn.as_mut().poll(cx));
        }
        let (_, packets) = self.arriving.pop_front().expect("it was just seen");
        Poll::Ready(Ok(self.lent.insert(packets).batch()))
    }

    /// A line never holds back a sender of datagrams. It drops what its buffer has no room for.
    fn poll_send(&mut self, _: &mut Context, batch: Batch) -> Poll<io::Result<()>> {
        Poll::Ready(self.line.wire().send_datagrams(self.port, batch))
    }

    fn most_in_batch(&self) -> usize {
        self.line.wire().most_in_batch()
    }

    fn punch(&mut self, to: SocketAddr) -> io::Result<()> {
        self.line.wire().open_router(self.port, to).map(drop)
    }

    fn take_bounce(&mut self) -> Option<SocketAddr> {
        self.line.wire().gateway.take_bounce()
    }
}
