//! The state that a line's sockets share, and the way of a written chunk to its real socket:
//! through the uplink, through the delay, and then out as fast as the far end takes it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::io;
use std::net::{Shutdown, SocketAddr};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use socket2::SockRef;
use tokio::io::AsyncWrite;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::time::Instant;

use super::downlink::Downlink;
use super::uplink::{FlowId, Uplink};
use super::{Speed, Traffic};

/// The largest chunk: one full TLS record. A chunk arrives whole, since a part is of no use.
const CHUNK_BYTES: usize = 16 * 1024 + 256;
/// A writer waits while its socket has this much unsent, as with a low `TCP_NOTSENT_LOWAT`.
const QUEUE_BYTES: usize = 32 * 1024;
/// A fast line queues this much time instead, so that a late timer doesn't leave it idle.
const QUEUE_MS: u64 = 5;
/// Chunks that are due together go to the socket in one call, up to this many.
const CHUNKS_PER_WRITE: usize = 8;

struct Socket {
    tcp: OwnedWriteHalf,
    dialed: Option<SocketAddr>,
    /// Chunks that have served their delay. An empty one is the end of the stream.
    due: VecDeque<Bytes>,
    /// Chunks that the real socket has not taken yet, wherever they are.
    undelivered: usize,
    ended: bool,
    released: bool,
    broken: Option<io::ErrorKind>,
    writer: Option<Waker>,
}

pub struct Wire {
    pub speed: Speed,
    pub traffic: Traffic,
    pub downlink: Downlink,
    uplink: Uplink,
    flight: VecDeque<(Instant, FlowId, Bytes)>,
    sockets: BTreeMap<FlowId, Socket>,
    /// Sockets with chunks in `due`.
    delivering: BTreeSet<FlowId>,
    /// Sockets whose writer waits for a departure.
    full: BTreeSet<FlowId>,
    unreachable: HashSet<SocketAddr>,
    waiting_for_route: HashMap<FlowId, Waker>,
    pump: Option<Waker>,
    /// When the pump runs next, unless it is woken.
    pump_at: Option<Instant>,
    next_id: FlowId,
}

impl Wire {
    pub fn new(speed: Speed) -> Self {
        let now = Instant::now();
        Self {
            speed,
            traffic: Traffic::default(),
            downlink: Downlink::new(speed.down_bytes_per_s, now),
            uplink: Uplink::new(speed.up_bytes_per_s, now),
            flight: VecDeque::new(),
            sockets: BTreeMap::new(),
            delivering: BTreeSet::new(),
            full: BTreeSet::new(),
            unreachable: HashSet::new(),
            waiting_for_route: HashMap::new(),
            pump: None,
            pump_at: None,
            next_id: 0,
        }
    }

    pub fn set_speed(&mut self, speed: Speed) {
        self.advance(Instant::now());
        self.speed = speed;
        self.uplink.set_speed(speed.up_bytes_per_s);
        self.downlink.set_speed(speed.down_bytes_per_s);
        self.wake_pump();
    }

    pub fn set_unreachable(&mut self, addresses: HashSet<SocketAddr>) {
        self.unreachable = addresses;
        self.waiting_for_route.drain().for_each(|(_, waker)| waker.wake());
        self.wake_pump();
    }

    pub fn break_connections(&mut self) {
        for socket in self.sockets.values() {
            let _ = SockRef::from(socket.tcp.as_ref()).shutdown(Shutdown::Both);
        }
    }

    /// Ready while packets get to `address` and back. `id` names the waiter.
    pub fn poll_route(&mut self, id: FlowId, address: SocketAddr, cx: &Context) -> Poll<()> {
        if self.unreachable.contains(&address) {
            self.waiting_for_route.insert(id, cx.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    pub fn new_id(&mut self) -> FlowId {
        self.next_id += 1;
        self.next_id
    }

    pub fn attach(&mut self, tcp: OwnedWriteHalf, dialed: Option<SocketAddr>) -> FlowId {
        let id = self.new_id();
        let socket = Socket {
            tcp,
            dialed,
            due: VecDeque::new(),
            undelivered: 0,
            ended: false,
            released: false,
            broken: None,
            writer: None,
        };
        self.sockets.insert(id, socket);
        id
    }

    pub fn poll_write(
        &mut self,
        id: FlowId,
        cx: &Context,
        parts: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.advance(Instant::now());
        let limit = self.queue_limit();
        let Some(socket) = self.sockets.get_mut(&id).filter(|socket| !socket.ended) else {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        };
        if let Some(kind) = socket.broken {
            return Poll::Ready(Err(kind.into()));
        }
        let full = self.uplink.queued(id) >= limit;
        if full || socket.due.iter().map(Bytes::len).sum::<usize>() >= limit {
            socket.writer = Some(cx.waker().clone());
            if full {
                self.full.insert(id);
            }
            self.hasten_pump();
            return Poll::Pending;
        }
        let len = parts.iter().map(|part| part.len()).sum::<usize>().min(CHUNK_BYTES);
        let mut chunk = Vec::with_capacity(len);
        for part in parts {
            chunk.extend_from_slice(&part[..part.len().min(len - chunk.len())]);
        }
        if len > 0 {
            socket.undelivered += 1;
            self.uplink.push(id, chunk);
            self.hasten_pump();
        }
        Poll::Ready(Ok(len))
    }

    /// Sends the end of the stream after all that was written.
    pub fn end(&mut self, id: FlowId) {
        self.advance(Instant::now());
        if let Some(socket) = self.sockets.get_mut(&id).filter(|socket| !socket.ended) {
            socket.ended = true;
            socket.undelivered += 1;
            self.uplink.push(id, Vec::new());
            self.hasten_pump();
        }
    }

    /// The owner is done with a socket. Like a kernel, the line still delivers what was written.
    pub fn release(&mut self, id: FlowId) {
        self.end(id);
        self.waiting_for_route.remove(&id);
        if let Some(socket) = self.sockets.get_mut(&id) {
            socket.released = true;
            if socket.undelivered == 0 {
                self.sockets.remove(&id);
            }
        }
    }

    /// Moves every chunk as far as it can go, and says when to do so again.
    pub fn pump(&mut self, cx: &mut Context) -> Option<Instant> {
        self.pump = Some(cx.waker().clone());
        let now = Instant::now();
        self.advance(now);
        while let Some((_, id, chunk)) = self.flight.pop_front_if(|(due, ..)| *due <= now) {
            if let Some(socket) = self.sockets.get_mut(&id) {
                socket.due.push_back(chunk);
                self.delivering.insert(id);
            }
        }
        let Self { delivering, sockets, unreachable, .. } = self;
        delivering.retain(|id| {
            let Some(socket) = sockets.get_mut(id) else { return false };
            let cut = socket.dialed.is_some_and(|address| unreachable.contains(&address));
            if cut || socket.poll_deliver(cx).is_pending() {
                return true;
            }
            socket.writer.take().into_iter().for_each(Waker::wake);
            if socket.released && socket.undelivered == 0 {
                sockets.remove(id);
            }
            false
        });
        self.pump_at = self.next_event();
        self.pump_at
    }

    fn next_event(&self) -> Option<Instant> {
        // A departure needs a timer of its own only if a writer waits for the room.
        let departure = self
            .uplink
            .next_departure()
            .map(|at| if self.full.is_empty() { at + self.speed.delay } else { at });
        self.flight.front().map(|&(due, ..)| due).into_iter().chain(departure).min()
    }

    fn advance(&mut self, now: Instant) {
        while let Some(chunk) = self.uplink.pop(now) {
            self.traffic.sent += chunk.bytes.len() as u64;
            if self.full.remove(&chunk.flow)
                && let Some(socket) = self.sockets.get_mut(&chunk.flow)
            {
                socket.writer.take().into_iter().for_each(Waker::wake);
            }
            self.flight.push_back((chunk.at + self.speed.delay, chunk.flow, chunk.bytes.into()));
        }
    }

    fn queue_limit(&self) -> usize {
        QUEUE_BYTES.max((self.speed.up_bytes_per_s / 1000 * QUEUE_MS) as usize)
    }

    /// Most writes queue behind a chunk that the pump already waits for, and need not wake it.
    fn hasten_pump(&mut self) {
        if self.pump_at.is_none_or(|at| self.next_event().is_some_and(|next| next < at)) {
            self.wake_pump();
        }
    }

    fn wake_pump(&mut self) {
        self.pump.take().into_iter().for_each(Waker::wake);
    }
}

impl Socket {
    /// Ready once `due` is empty. A failure is kept for the next write, as a kernel keeps it.
    fn poll_deliver(&mut self, cx: &mut Context) -> Poll<()> {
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
