//! A home's router, played inside the process that is behind it.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use kestrel_node::{Batch, Datagrams};
use kestrel_scenario::Router;
use tokio::io::ReadBuf;
use tokio::net::UdpSocket;
use tokio::time::Instant;

/// How long a sent datagram keeps the way back open, as in Linux's conntrack.
pub const HOLE_LIFE: Duration = Duration::from_secs(30);
/// More than any datagram on a path with an MTU of 1,500.
const DATAGRAM_BYTES: usize = 2048;
/// As much as the node asks for its own socket.
const KERNEL_BUFFER_BYTES: usize = 2 << 20;

pub struct Gateway {
    router: Router,
    is_mapped: bool,
    /// The node's own socket and its address. It has the outside port, if there is only one.
    socket: Option<(Box<dyn Datagrams>, IpAddr)>,
    holes: BTreeMap<SocketAddr, Hole>,
    /// Whoever waits for datagrams, and must hear of a port that the router has just picked.
    pub receiver: Option<Waker>,
}

/// The way back from one remote address.
struct Hole {
    closes_at: Instant,
    /// A port that was picked for this address alone. It is a real one, so that peers see it.
    port: Option<UdpSocket>,
}

impl Gateway {
    pub fn new(router: Router) -> Self {
        Self { router, is_mapped: false, socket: None, holes: BTreeMap::new(), receiver: None }
    }

    /// The same router, for another of the node's sockets. `None` if this one has no socket yet.
    pub fn beside(&self) -> Option<Self> {
        self.socket.is_some().then(|| Self::new(self.router))
    }

    pub fn attach(&mut self, socket: Box<dyn Datagrams>, outside: IpAddr) {
        self.socket = Some((socket, outside));
    }

    /// Asks for the node's port, and returns whether the router now forwards it.
    pub fn map(&mut self) -> bool {
        self.is_mapped = self.router == Router::Mapping;
        self.is_mapped
    }

    /// Whether anyone may call, over TCP or UDP.
    pub fn is_open(&self) -> bool {
        self.router == Router::Open || self.is_mapped
    }

    pub fn most_in_batch(&self) -> usize {
        self.socket.as_ref().map_or(1, |(socket, _)| socket.most_in_batch())
    }

    /// Takes note of a datagram on its way out, and returns whether it passes, and whether the
    /// router has picked a new port for it.
    pub fn pass_out(&mut self, to: SocketAddr, now: Instant) -> io::Result<(bool, bool)> {
        if matches!(self.router, Router::Open | Router::NoUdp) {
            return Ok((self.router == Router::Open, false));
        }
        let closes_at = now + HOLE_LIFE;
        if let Some(hole) = self.holes.get_mut(&to).filter(|hole| now < hole.closes_at) {
            hole.closes_at = closes_at;
            return Ok((true, false));
        }
        self.holes.retain(|_, hole| now < hole.closes_at);
        let outside = self.socket.as_ref().filter(|_| self.router == Router::RandomPorts);
        let port = outside.map(|&(_, ip)| pick_port(ip)).transpose()?;
        let is_picked = port.is_some();
        self.holes.insert(to, Hole { closes_at, port });
        Ok((true, is_picked))
    }

    /// Sends datagrams that have [passed out](Self::pass_out). A failure loses them.
    pub fn poll_send(&mut self, cx: &mut Context, batch: Batch) -> Poll<()> {
        let picked = self.holes.get(&batch.remote).and_then(|hole| hole.port.as_ref());
        match (picked, &mut self.socket) {
            (Some(port), _) => {
                let _ = ready!(port.poll_send_ready(cx));
                batch.datagrams().for_each(|it| drop(port.try_send_to(it, batch.remote)));
            }
            (None, Some((socket, _))) if self.router != Router::RandomPorts => {
                let _ = ready!(socket.poll_send(cx, batch));
            }
            _ => {}
        }
        Poll::Ready(())
    }

    pub fn take_bounce(&mut self) -> Option<SocketAddr> {
        self.socket.as_mut()?.0.take_bounce()
    }

    /// Empties the real sockets, and hands over what the router lets in.
    pub fn receive(&mut self, cx: &mut Context, now: Instant, mut admit: impl FnMut(Batch)) {
        let is_open = self.is_open();
        let Some((socket, _)) = &mut self.socket else { return };
        while let Poll::Ready(batch) = socket.poll_receive(cx) {
            let Ok(batch) = batch else { continue };
            let hole = self.holes.get(&batch.remote);
            if is_open || hole.is_some_and(|hole| hole.port.is_none() && now < hole.closes_at) {
                admit(batch);
            }
        }
        let mut room = [0; DATAGRAM_BYTES];
        for (&remote, hole) in &self.holes {
            let Some(port) = &hole.port else { continue };
            let mut read = ReadBuf::new(&mut room);
            while let Poll::Ready(from) = port.poll_recv_from(cx, &mut read) {
                if from.is_ok_and(|from| from == remote) && now < hole.closes_at {
                    let bytes = read.filled();
                    admit(Batch { remote, local: None, bytes, stride: bytes.len() });
                }
                read.clear();
            }
        }
    }
}

fn pick_port(ip: IpAddr) -> io::Result<UdpSocket> {
    let socket = std::net::UdpSocket::bind((ip, 0))?;
    socket.set_nonblocking(true)?;
    // The system may grant less, which costs only lost datagrams while the process waits for a core.
    let _ = socket2::SockRef::from(&socket).set_recv_buffer_size(KERNEL_BUFFER_BYTES);
    UdpSocket::from_std(socket)
}
