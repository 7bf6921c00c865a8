//! Carries datagrams between the one socket and all connections, and keeps their timers.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use quinn_proto::{ConnectionHandle, DatagramEvent, EndpointEvent, Incoming, Transmit};

use super::config;
use super::connection::Connection;
use super::pauses::Pauses;
use super::unproven::Unproven;
use crate::hooks::{Batch, Datagrams};
use crate::limits::{ACK_DELAY, DATAGRAMS_PER_BATCH, DATAGRAMS_PER_TURN, KEEP_ALIVE};
use crate::net::tls::Identity;

pub struct Endpoint {
    quic: quinn_proto::Endpoint,
    socket: Box<dyn Datagrams>,
    /// A connection stays until its stream is dropped, so its handle is not reused before that.
    connections: HashMap<ConnectionHandle, Box<Connection>>,
    by_address: BTreeSet<(SocketAddr, ConnectionHandle)>,
    /// Connections that may have something to send. They take turns.
    queue: VecDeque<ConnectionHandle>,
    timers: BTreeSet<(Instant, ConnectionHandle)>,
    /// When any connection last heard its peer.
    heard_at: Instant,
    /// No connection has been silent for too long before then.
    silences_due: Instant,
    pub unproven: Unproven,
    pub pauses: Pauses,
    /// What the socket was last told.
    drops_initials: bool,
    /// The bytes of all datagrams so far.
    pub received: u64,
    /// How many batches it has made.
    pub batches_sent: u64,
    /// A batch for which the socket had no room. No other is made until it has left.
    blocked: Option<(Transmit, Vec<u8>)>,
    scratch: Vec<u8>,
    /// Asks the driver for a turn.
    pub waker: Waker,
    /// A turn has begun and has yet to transmit, so a change needs no further turn.
    pub is_in_turn: bool,
}

impl Endpoint {
    pub fn new(socket: Box<dyn Datagrams>, identity: &Identity, accepts: bool) -> Self {
        let callee = accepts.then(|| Arc::new(config::callee(identity)));
        let config = Arc::new(config::endpoint(identity));
        Self {
            quic: quinn_proto::Endpoint::new(config, callee, false, None),
            socket,
            connections: HashMap::new(),
            by_address: BTreeSet::new(),
            queue: VecDeque::new(),
            timers: BTreeSet::new(),
            heard_at: super::now(),
            silences_due: super::now(),
            unproven: Unproven::default(),
            pauses: Pauses::default(),
            drops_initials: false,
            received: 0,
            batches_sent: 0,
            blocked: None,
            scratch: Vec::new(),
            waker: Waker::noop().clone(),
            is_in_turn: false,
        }
    }

    /// Reads one turn's share of datagrams, and returns the new callers among them.
    pub fn receive(&mut self) -> Vec<Incoming> {
        let (mut callers, mut count) = (Vec::new(), 0);
        let (waker, now) = (self.waker.clone(), super::now());
        while count < DATAGRAMS_PER_TURN {
            let Poll::Ready(batch) = self.socket.poll_receive(&mut Context::from_waker(&waker))
            else {
                return callers;
            };
            count += 1;
            // Some systems report here that an earlier datagram reached nobody.
            let Ok(batch @ Batch { remote, local, .. }) = batch else { continue };
            self.received += batch.bytes.len() as u64;
            // The library would derive a caller's keys before it let the node ignore that caller.
            if is_initial(batch.bytes)
                && self.pauses.covers(now, remote)
                && self.by_address.range(all_at(remote)).next().is_none()
            {
                continue;
            }
            // Each gets its own allocation, so that a few bytes that wait cannot pin a whole batch.
            let datagrams = Vec::from_iter(batch.datagrams().map(BytesMut::from));
            count += datagrams.len().saturating_sub(1);
            for datagram in datagrams {
                let mut reply = Vec::new();
                match self.quic.handle(now, remote, local, None, datagram, &mut reply) {
                    Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                        if self.connection(handle).quic.remote_address() == remote {
                            self.deliver(now, handle, event);
                        } else {
                            // The peer's router has given it a new address. A stray byte makes it doubt
                            // the connection, which it could not otherwise tell from a quiet one.
                            let stray = Batch { remote, local, bytes: &[0], stride: 1 };
                            let _ = self.socket.poll_send(&mut Context::from_waker(&waker), stray);
                        }
                    }
                    Some(DatagramEvent::NewConnection(caller)) => {
                        callers.extend(self.screen(now, caller))
                    }
                    // A peer that has restarted sends resets which this node cannot verify.
                    Some(DatagramEvent::Response(transmit)) => {
                        self.reply(&transmit, &reply);
                        self.doubt(now, remote);
                    }
                    None => self.doubt(now, remote),
                }
            }
        }
        waker.wake();
        callers
    }

    fn deliver(
        &mut self,
        now: Instant,
        handle: ConnectionHandle,
        event: quinn_proto::ConnectionEvent,
    ) {
        self.heard_at = now;
        let connection = self.connection(handle);
        let was_established = connection.is_established();
        connection.hear(now, event);
        if !was_established && connection.is_established() && connection.quic.side().is_server() {
            let from = connection.quic.remote_address();
            self.unproven.note_proven(from);
        }
        self.enqueue(handle);
    }

    fn doubt(&mut self, now: Instant, address: SocketAddr) {
        for (_, handle) in Vec::from_iter(self.by_address.range(all_at(address)).copied()) {
            if self.connection(handle).doubt(now) {
                self.enqueue(handle);
            }
        }
    }

    /// If it is this node's own address that has changed, all its connections are dead. So the
    /// others that it dialled are tried at once.
    fn give_up(&mut self, handle: ConnectionHandle) {
        let connection = self.connection(handle);
        connection.fail(io::ErrorKind::ConnectionReset, "the peer is gone");
        if connection.quic.side().is_client() {
            let dialled = self.connections.iter().filter(|(_, it)| it.quic.side().is_client());
            for handle in Vec::from_iter(dialled.map(|(handle, _)| *handle)) {
                self.connection(handle).guarded(|it| it.quic.ping());
                self.enqueue(handle);
            }
        }
    }

    /// Lets a caller through, or asks it to prove its address first.
    fn screen(&mut self, now: Instant, caller: Incoming) -> Option<Incoming> {
        if self.pauses.covers(now, caller.remote_address()) {
            self.quic.ignore(caller);
            return None;
        }
        if caller.remote_address_validated() || self.unproven.admit(now, caller.remote_address()) {
            return Some(caller);
        }
        let mut reply = Vec::new();
        match self.quic.retry(caller, &mut reply) {
            Ok(transmit) => self.reply(&transmit, &reply),
            Err(error) => self.quic.ignore(error.into_incoming()),
        }
        None
    }

    /// Sends a datagram that nothing will send again, if the socket has room.
    fn reply(&mut self, transmit: &Transmit, bytes: &[u8]) {
        let _ = send(&mut *self.socket, &self.waker, transmit, bytes);
    }

    /// Runs the timers that are due, and sends one turn's share of datagrams.
    pub fn transmit(&mut self, now: Instant) {
        self.is_in_turn = false;
        if self.drops_initials != self.pauses.covers_all(now) {
            self.drops_initials = !self.drops_initials;
            self.socket.drop_initials(self.drops_initials);
        }
        self.gather_acks(now);
        while let Some(&(due, handle)) = self.timers.first()
            && due <= now
        {
            self.timers.pop_first();
            let connection = self.connection(handle);
            connection.timer = None;
            connection.guarded(|connection| {
                connection.quic.handle_timeout(now);
                connection.settle(now);
            });
            if connection.doubted_until.take_if(|until| *until <= now).is_some() {
                self.give_up(handle);
            }
            self.enqueue(handle);
        }
        if self.silences_due <= now {
            self.attend_to_silences(now);
        }
        while let Some(address) = self.socket.take_bounce() {
            self.doubt(now, address);
        }
        if let Some((transmit, bytes)) = &self.blocked
            && send(&mut *self.socket, &self.waker, transmit, bytes).is_ready()
        {
            self.blocked = None;
        }
        let mut count = 0;
        while self.blocked.is_none()
            && let Some(handle) = self.queue.pop_front()
        {
            count += self.send_batch(now, handle);
            if count >= DATAGRAMS_PER_TURN {
                return self.waker.wake_by_ref();
            }
        }
    }

    /// Once one delayed acknowledgement is due, all leave, and so they cost one wake-up in each delay.
    fn gather_acks(&mut self, now: Instant) {
        let Some(&(_, first)) = self.timers.first().filter(|(due, _)| *due <= now) else { return };
        if self.connection(first).hasten_ack() {
            let soon = self.timers.iter().take_while(|(due, _)| *due <= now + ACK_DELAY);
            for (_, handle) in Vec::from_iter(soon.copied()) {
                if self.connection(handle).hasten_ack() {
                    self.enqueue(handle);
                }
            }
        }
    }

    /// Sends the keep-alives that are due, and ends the connections whose peers have stopped answering.
    fn attend_to_silences(&mut self, now: Instant) {
        let (heard_at, mut pinged) = (self.heard_at, Vec::new());
        let is_due = |it: &Connection| it.keep_alive_due(heard_at).is_some_and(|due| due <= now);
        // Keep-alives that leave together cost one wake-up, and their answers few.
        let has_company = self.connections.values().any(|it| is_due(it));
        self.silences_due = now + KEEP_ALIVE;
        for (&handle, connection) in &mut self.connections {
            if is_due(connection) || has_company && connection.may_keep_alive_early(now) {
                connection.keep_alive(now);
                pinged.push(handle);
            }
            let next = [connection.keep_alive_due(heard_at), connection.time_out(now)];
            self.silences_due = next.into_iter().flatten().fold(self.silences_due, Instant::min);
        }
        pinged.into_iter().for_each(|handle| _ = self.enqueue(handle));
    }

    /// Returns how many datagrams the connection made. If it made any, it goes back in the queue.
    fn send_batch(&mut self, now: Instant, handle: ConnectionHandle) -> usize {
        let Some(connection) = self.connections.get_mut(&handle) else { return 0 };
        self.scratch.clear();
        let most = self.socket.most_in_batch().clamp(1, DATAGRAMS_PER_BATCH);
        let polled = connection.guarded(|connection| {
            while let Some(event) = connection.quic.poll_endpoint_events() {
                if !event.is_drained()
                    && let Some(answer) = self.quic.handle_event(handle, event)
                {
                    connection.quic.handle_event(answer);
                }
            }
            let transmit = connection.poll_transmit(now, most, &mut self.scratch);
            (
                transmit,
                connection.quic.poll_timeout().into_iter().chain(connection.probe_due()).min(),
            )
        });
        let (transmit, due) = polled.unwrap_or_default();
        let due = due.into_iter().chain(connection.doubted_until).min();
        if due != connection.timer {
            if let Some(old) = std::mem::replace(&mut connection.timer, due) {
                self.timers.remove(&(old, handle));
            }
            self.timers.extend(due.map(|due| (due, handle)));
        }
        let Some(transmit) = transmit else {
            connection.is_queued = false;
            return 0;
        };
        self.queue.push_back(handle);
        self.batches_sent += 1;
        let count = transmit.segment_size.map_or(1, |stride| transmit.size.div_ceil(stride));
        match send(&mut *self.socket, &self.waker, &transmit, &self.scratch) {
            Poll::Pending => self.blocked = Some((transmit, std::mem::take(&mut self.scratch))),
            // A dial with no route fails at once. Later, an error is one more lost datagram.
            Poll::Ready(Err(error)) if connection.quic.stats().udp_rx.datagrams == 0 => {
                connection.fail(error.kind(), error)
            }
            Poll::Ready(_) => {}
        }
        count
    }

    /// When [`Endpoint::transmit`] must next be called.
    pub fn deadline(&self) -> Option<Instant> {
        let silences = (!self.connections.is_empty()).then_some(self.silences_due);
        self.timers.first().map(|&(due, _)| due).into_iter().chain(silences).min()
    }

    pub fn connection(&mut self, handle: ConnectionHandle) -> &mut Connection {
        self.connections.get_mut(&handle).expect("a connection lasts as long as its handle")
    }

    fn enqueue(&mut self, handle: ConnectionHandle) -> bool {
        let was_queued = std::mem::replace(&mut self.connection(handle).is_queued, true);
        self.queue.extend((!was_queued).then_some(handle));
        !was_queued
    }

    /// The connection's owner has changed something, which the next turn must send.
    pub fn note_changed(&mut self, handle: ConnectionHandle) {
        if self.enqueue(handle) && !self.is_in_turn {
            self.waker.wake_by_ref();
        }
    }

    fn add(&mut self, handle: ConnectionHandle, quic: quinn_proto::Connection) -> ConnectionHandle {
        self.by_address.insert((quic.remote_address(), handle));
        self.connections.insert(handle, Box::new(Connection::new(quic, super::now())));
        self.note_changed(handle);
        handle
    }

    pub fn connect(
        &mut self,
        address: SocketAddr,
        tls: Arc<rustls::ClientConfig>,
    ) -> io::Result<ConnectionHandle> {
        let (config, name) = (config::caller(tls), address.ip().to_string());
        let (handle, quic) =
            self.quic.connect(super::now(), config, address, &name).map_err(io::Error::other)?;
        Ok(self.add(handle, quic))
    }

    pub fn accept(&mut self, caller: Incoming) -> io::Result<ConnectionHandle> {
        let mut reply = Vec::new();
        match self.quic.accept(caller, super::now(), &mut reply, None) {
            Ok((handle, quic)) => Ok(self.add(handle, quic)),
            Err(error) => {
                error.response.inspect(|transmit| self.reply(transmit, &reply));
                Err(io::Error::other(error.cause))
            }
        }
    }

    pub fn refuse(&mut self, caller: Incoming) {
        let mut reply = Vec::new();
        let transmit = self.quic.refuse(caller, &mut reply);
        self.reply(&transmit, &reply);
    }

    /// Tells the peer once, and keeps nothing. If the peer misses that, its next packet draws a
    /// stateless reset (RFC 9000, section 10.2).
    pub fn close(&mut self, handle: ConnectionHandle) {
        let Some(mut connection) = self.connections.remove(&handle) else { return };
        self.by_address.remove(&(connection.quic.remote_address(), handle));
        let (now, mut bytes) = (super::now(), Vec::new());
        let farewell = connection.guarded(|connection| {
            connection.quic.close(now, 0u32.into(), Bytes::new());
            connection.poll_transmit(now, 1, &mut bytes)
        });
        if let Some(transmit) = farewell.flatten() {
            self.reply(&transmit, &bytes);
        }
        connection.timer.inspect(|&due| _ = self.timers.remove(&(due, handle)));
        if connection.is_queued {
            self.queue.retain(|&queued| queued != handle);
        }
        self.quic.handle_event(handle, EndpointEvent::drained());
    }

    pub fn punch(&mut self, to: SocketAddr) -> io::Result<()> {
        self.socket.punch(to)
    }
}

fn all_at(address: SocketAddr) -> RangeInclusive<(SocketAddr, ConnectionHandle)> {
    (address, ConnectionHandle(0))..=(address, ConnectionHandle(usize::MAX))
}

/// RFC 9000, section 17.2.2.
fn is_initial(datagram: &[u8]) -> bool {
    datagram.first().is_some_and(|first| first & 0xf0 == 0xc0)
}

fn send(
    socket: &mut dyn Datagrams,
    waker: &Waker,
    transmit: &Transmit,
    bytes: &[u8],
) -> Poll<io::Result<()>> {
    let batch = Batch {
        remote: transmit.destination,
        local: transmit.src_ip,
        bytes: &bytes[..transmit.size],
        stride: transmit.segment_size.unwrap_or(transmit.size),
    };
    socket.poll_send(&mut Context::from_waker(waker), batch)
}
