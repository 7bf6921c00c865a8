//! The state that a line's sockets share, and the way of a written chunk to its real socket:
//! through the uplink, through the delay, and then out as fast as the far end takes it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, RandomState};
use std::io;
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use kestrel_node::{Batch, Datagrams};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use socket2::SockRef;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::time::Instant;

use super::datagrams::{Packets, PortId};
use super::downlink::Downlink;
use super::home::{Burst, Home};
use super::router::Gateway;
use super::socket::Socket;
use super::uplink::{Departure, FlowId, Uplink};
use super::{Speed, Traffic, Way};

/// The largest chunk: one full TLS record. A chunk arrives whole, since a part is of no use.
pub const CHUNK_BYTES: usize = 16 * 1024 + 256;
/// A writer waits while its socket has this much unsent, as with a low `TCP_NOTSENT_LOWAT`.
const QUEUE_BYTES: usize = 32 * 1024;
/// A fast line queues this much time instead, so that a late timer doesn't leave it idle.
const QUEUE_MS: u64 = 5;
/// The buffer of each direction holds this much time, and at least so many bytes. Only datagrams
/// overflow it, since a stream's writer waits.
const BUFFER_MS: u64 = 100;
const LEAST_BUFFER_BYTES: usize = 64 * 1024;
/// However many share the uplink's buffer, each has room for a handshake.
const LEAST_SHARE_BYTES: usize = 8 * 1024;
/// A batch of datagrams arrives whole, so it may take no more of the uplink than this.
const BATCH_MS: u64 = 2;
const MTU: u64 = 1_500;
/// The IP and UDP headers, which count in the home world.
pub const DATAGRAM_OVERHEAD_BYTES: usize = 28;
/// A socket that the node has closed stays this long, for the datagrams that are still on the line.
const PORT_LINGERS: Duration = Duration::from_secs(2);

/// What crosses the uplink as one.
enum Chunk {
    /// An empty one is the end of the stream.
    Stream(Bytes),
    Datagrams(Packets),
    /// Packets that are lost, or that the receiver can't read until a lost one has been repeated.
    Unreadable,
}

pub struct Wire {
    pub speed: Speed,
    pub traffic: Traffic,
    /// The bytes of the datagrams for which each [`Way`]'s buffer had no room.
    pub overflow: [u64; 2],
    pub downlink: Downlink,
    pub home: Option<Home>,
    pub gateway: Gateway,
    pub rng: SmallRng,
    uplink: Uplink<Chunk>,
    flight: VecDeque<(Instant, FlowId, Chunk)>,
    /// Datagrams that have served their delay.
    leaving: VecDeque<Packets>,
    /// The node's short-lived UDP sockets, and when it closed each.
    side_ports: BTreeMap<u64, (Gateway, Option<Instant>)>,
    /// When the host last woke, or `None` while it sleeps.
    awake_since: Option<Instant>,
    sockets: BTreeMap<FlowId, Socket>,
    /// Sockets with chunks in `due`.
    delivering: BTreeSet<FlowId>,
    /// Sockets whose window holds bytes.
    sending: BTreeSet<FlowId>,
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
    pub fn new(speed: Speed, gateway: Gateway, home: Option<Home>) -> Self {
        let now = Instant::now();
        Self {
            speed,
            traffic: Traffic::default(),
            overflow: [0; 2],
            downlink: Downlink::new(speed.down_bytes_per_s, now),
            uplink: Uplink::new(speed.up_bytes_per_s, now),
            home,
            gateway,
            rng: SmallRng::seed_from_u64(RandomState::new().hash_one(())),
            flight: VecDeque::new(),
            leaving: VecDeque::new(),
            side_ports: BTreeMap::new(),
            awake_since: now.checked_sub(speed.delay).or(Some(now)),
            sending: BTreeSet::new(),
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

    pub fn set_asleep(&mut self, is_asleep: bool) {
        self.awake_since = self.awake_since.or(Some(Instant::now())).filter(|_| !is_asleep);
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
        self.sockets.insert(id, Socket::new(tcp, dialed));
        id
    }

    /// Puts a window on what a socket sends to a host on that line, if this is the home world.
    pub fn open_window(&mut self, id: FlowId, far: &kestrel_scenario::Line) {
        if let Some((home, socket)) = self.home.as_ref().zip(self.sockets.get_mut(&id)) {
            socket.sender = Some(home.sender(far, Instant::now()));
        }
    }

    pub fn poll_write(
        &mut self,
        id: FlowId,
        cx: &Context,
        parts: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let now = Instant::now();
        self.advance(now);
        self.transmit(id, now);
        let limit = self.queue_limit();
        let Some(socket) = self.sockets.get_mut(&id).filter(|socket| !socket.ended) else {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        };
        if let Some(kind) = socket.broken {
            return Poll::Ready(Err(kind.into()));
        }
        let unsent = socket.sender.as_ref().map_or(0, |sender| sender.unsent());
        let full = self.uplink.queued(id) + unsent >= limit;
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
            self.queue(id, chunk, now);
        }
        Poll::Ready(Ok(len))
    }

    /// Takes bytes of a stream, however full its queue is.
    pub fn queue(&mut self, id: FlowId, bytes: Vec<u8>, now: Instant) {
        let Some(socket) = self.sockets.get_mut(&id) else { return };
        match &mut socket.sender {
            Some(sender) => {
                sender.write(&bytes, now);
                self.sending.insert(id);
            }
            None => {
                socket.undelivered += 1;
                self.uplink.push(id, bytes.len(), Chunk::Stream(bytes.into()));
            }
        }
        self.hasten_pump();
    }

    /// Gives the uplink what a socket's window allows by `now`, and after the last of it the end
    /// of the stream.
    fn transmit(&mut self, id: FlowId, now: Instant) {
        let Self { sockets, sending, uplink, rng, .. } = self;
        let Some(socket) = sockets.get_mut(&id).filter(|_| sending.contains(&id)) else { return };
        let Some(sender) = &mut socket.sender else { return };
        while let Some(Burst { cost, readable }) =
            sender.send(now, CHUNK_BYTES, rng, |more| uplink.time_for(id, more))
        {
            socket.undelivered += usize::from(!readable.is_empty());
            let readable = (!readable.is_empty()).then(|| Chunk::Stream(readable.into()));
            uplink.push(id, cost, readable.unwrap_or(Chunk::Unreadable));
        }
        if sender.due().is_none() {
            sending.remove(&id);
            if socket.ended {
                uplink.push(id, 0, Chunk::Stream(Bytes::new()));
            }
        }
    }

    pub fn most_in_batch(&self) -> usize {
        let fitting = self.speed.up_bytes_per_s * BATCH_MS / 1000 / MTU;
        self.gateway.most_in_batch().min(fitting as usize).max(1)
    }

    pub fn attach_port(&mut self, socket: Box<dyn Datagrams>, outside: IpAddr) -> PortId {
        let port = self.gateway.beside().map(|gateway| {
            let id = self.new_id();
            self.side_ports.insert(id, (gateway, None));
            id
        });
        gateway_at(port, &mut self.gateway, &mut self.side_ports)?.attach(socket, outside);
        port
    }

    pub fn release_port(&mut self, port: PortId) {
        let now = Instant::now();
        self.side_ports.retain(|_, (_, closed)| closed.is_none_or(|at| now < at + PORT_LINGERS));
        if let Some((_, closed)) = port.and_then(|id| self.side_ports.get_mut(&id)) {
            *closed = Some(now);
        }
    }

    /// Has the router note a datagram for `to`, and returns whether it passes.
    pub fn open_router(&mut self, port: PortId, to: SocketAddr) -> io::Result<bool> {
        let Some(gateway) = gateway_at(port, &mut self.gateway, &mut self.side_ports) else {
            return Ok(false);
        };
        let (passes, has_new_port) = gateway.pass_out(to, Instant::now())?;
        gateway.receiver.iter().filter(|_| has_new_port).for_each(Waker::wake_by_ref);
        Ok(passes)
    }

    /// The datagrams for each address are one flow, with an equal share of the uplink and its buffer.
    pub fn send_datagrams(&mut self, port: PortId, batch: Batch) -> io::Result<()> {
        if !self.open_router(port, batch.remote)? {
            return Ok(());
        }
        self.advance(Instant::now());
        // Sockets are numbered from 1, so the top bit keeps these ids apart from theirs.
        let id = BuildHasherDefault::<DefaultHasher>::new().hash_one(batch.remote) | 1 << 63;
        let share = buffer_bytes(self.speed.up_bytes_per_s) / self.uplink.sharers(id);
        let room = share.max(LEAST_SHARE_BYTES).saturating_sub(self.uplink.queued(id));
        let ((loss, overhead), mut cost) = (self.datagram_toll(), 0);
        let kept = Packets::sift(port, batch, |len| {
            let fits = cost < room;
            cost += if fits { len + overhead } else { 0 };
            self.overflow[Way::Out as usize] += if fits { 0 } else { (len + overhead) as u64 };
            fits && !self.rng.random_bool(loss)
        });
        if cost > 0 {
            self.uplink.push(id, cost, kept.map_or(Chunk::Unreadable, Chunk::Datagrams));
            self.hasten_pump();
        }
        Ok(())
    }

    /// Books the downlink for the datagrams that have come, and queues those that get through.
    pub fn receive_datagrams(
        &mut self,
        port: PortId,
        cx: &mut Context,
        now: Instant,
        arriving: &mut VecDeque<(Instant, Packets)>,
    ) {
        // What comes sooner after a wake than any answer could has lain in the kernel meanwhile.
        let hears = self.awake_since.is_some_and(|since| now >= since + self.speed.delay);
        let (buffer, (loss, overhead)) =
            (buffer_bytes(self.speed.down_bytes_per_s), self.datagram_toll());
        let Self { gateway, side_ports, downlink, rng, unreachable, traffic, overflow, .. } = self;
        let Some(gateway) = gateway_at(port, gateway, side_ports) else { return };
        gateway.receiver = Some(cx.waker().clone());
        gateway.receive(cx, now, |batch| {
            let (is_cut, mut due) = (!hears || unreachable.contains(&batch.remote), now);
            let kept = Packets::sift(port, batch, |len| {
                let arrives = !is_cut && !rng.random_bool(loss);
                let passes = arrives && downlink.backlog(now) < buffer;
                if arrives && !passes {
                    overflow[Way::In as usize] += (len + overhead) as u64;
                }
                if passes {
                    due = downlink.book(len + overhead, now).unwrap_or(now);
                    traffic.received += len as u64;
                }
                passes
            });
            arriving.extend(kept.map(|packets| (due, packets)));
        });
    }

    /// The chance that this line loses a datagram, and the bytes of its headers.
    fn datagram_toll(&self) -> (f64, usize) {
        self.home.as_ref().map_or((0.0, 0), |home| (home.line.loss, DATAGRAM_OVERHEAD_BYTES))
    }

    /// Sends the end of the stream after all that was written.
    pub fn end(&mut self, id: FlowId) {
        self.advance(Instant::now());
        if let Some(socket) = self.sockets.get_mut(&id).filter(|socket| !socket.ended) {
            socket.ended = true;
            socket.undelivered += 1;
            if !self.sending.contains(&id) {
                self.uplink.push(id, 0, Chunk::Stream(Bytes::new()));
            }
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
        self.sending.clone().into_iter().for_each(|id| self.transmit(id, now));
        while let Some((_, id, chunk)) = self.flight.pop_front_if(|(due, ..)| *due <= now) {
            match (chunk, self.sockets.get_mut(&id)) {
                (Chunk::Stream(bytes), Some(socket)) => {
                    socket.due.push_back(bytes);
                    self.delivering.insert(id);
                }
                (Chunk::Datagrams(packets), _)
                    if self.awake_since.is_some()
                        && !self.unreachable.contains(&packets.remote) =>
                {
                    self.leaving.push_back(packets)
                }
                _ => {}
            }
        }
        let mut is_sent = |it: &mut Packets| {
            let gateway = gateway_at(it.port, &mut self.gateway, &mut self.side_ports);
            gateway.is_none_or(|gateway| gateway.poll_send(cx, it.batch()).is_ready())
        };
        while self.leaving.pop_front_if(&mut is_sent).is_some() {}
        let Self { delivering, sockets, unreachable, .. } = self;
        delivering.retain(|id| {
            let Some(socket) = sockets.get_mut(id) else { return false };
            let cut = socket.dialed.is_some_and(|address| unreachable.contains(&address));
            if cut || socket.poll_deliver(cx).is_pending() {
                return true;
            }
            socket.wake_writer();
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
        let windows = self.sending.iter().filter_map(|id| self.sockets.get(id)?.sender.as_ref());
        let arrival = self.flight.front().map(|&(due, ..)| due);
        windows.filter_map(|sender| sender.due()).chain(arrival).chain(departure).min()
    }

    fn advance(&mut self, now: Instant) {
        while let Some(Departure { at, flow, chunk }) = self.uplink.pop(now) {
            self.traffic.sent += match &chunk {
                Chunk::Stream(bytes) => bytes.len() as u64,
                Chunk::Datagrams(packets) => packets.bytes.len() as u64,
                Chunk::Unreadable => 0,
            };
            if self.full.remove(&flow)
                && let Some(socket) = self.sockets.get_mut(&flow)
            {
                socket.wake_writer();
            }
            self.flight.push_back((at + self.speed.delay, flow, chunk));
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

fn gateway_at<'a>(
    port: PortId,
    own: &'a mut Gateway,
    side_ports: &'a mut BTreeMap<u64, (Gateway, Option<Instant>)>,
) -> Option<&'a mut Gateway> {
    port.map_or(Some(own), |id| side_ports.get_mut(&id).map(|(gateway, _)| gateway))
}

fn buffer_bytes(bytes_per_s: u64) -> usize {
    LEAST_BUFFER_BYTES.max((bytes_per_s / 1000 * BUFFER_MS) as usize)
}
