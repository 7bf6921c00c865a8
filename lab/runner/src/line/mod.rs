//! The line of one process: speed each way, delay, a router and partitions, under TLS and QUIC.
//!
//! The sender charges for its uplink and the delay, and the receiver for its downlink. Outside the
//! [home world](Home) no framing is added, so a shaped process can talk to an unshaped one. Only
//! the side that dialed knows who is at the other end, so that side enforces a partition, in both
//! directions.

mod datagrams;
mod downlink;
mod front;
mod home;
mod listeners;
mod router;
mod socket;
mod stream;
#[cfg(test)]
mod tests;
mod uplink;
mod wire;

use std::collections::HashSet;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, Once, OnceLock, PoisonError};
use std::task::Poll;
use std::time::Duration;

use kestrel_node::{Datagrams, Deadline};
use kestrel_scenario::{Passage, Router};
use rand::Rng;
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until};

pub use datagrams::ShapedDatagrams;
pub use front::{Crossing, Front, Fronts, Way};
pub use home::Home;
pub use listeners::Listeners;
use router::Gateway;
pub use stream::ShapedStream;
use wire::Wire;

/// Kernel buffers when the delay is simulated. Loopback needs no more, and larger ones would let a
/// sender run megabytes ahead of a slow or paused receiver.
const KERNEL_BUFFER_BYTES: usize = 64 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Speed {
    pub up_bytes_per_s: u64,
    pub down_bytes_per_s: u64,
    /// One way. Zero leaves the delay to the real network.
    pub delay: Duration,
}

/// Bytes over a line, TLS and QUIC included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    pub sent: u64,
    pub received: u64,
}

#[derive(Clone)]
pub struct Line(Arc<Shared>);

struct Shared {
    wire: Mutex<Wire>,
    pump: Once,
    /// Where others look for the host.
    outside: SocketAddr,
    fronts: OnceLock<(Arc<Fronts>, Option<Front>)>,
}

impl Line {
    pub fn new(speed: Speed, router: Router, outside: SocketAddr, home: Option<Home>) -> Self {
        let wire = Mutex::new(Wire::new(speed, Gateway::new(router), home));
        Self(Arc::new(Shared { wire, pump: Once::new(), outside, fronts: OnceLock::new() }))
    }

    /// Tells the line of the servers' fronts, and opens the host's own if it has one. Call it before any other use.
    pub fn meet(&self, fronts: Fronts) -> io::Result<()> {
        let (fronts, seed) = (Arc::new(fronts), self.wire().rng.random());
        let own = fronts.own.map(|address| {
            let front = Front::new(fronts.clone(), seed);
            front.listen(address).map(|_| front)
        });
        let _ = self.0.fronts.set((fronts, own.transpose()?));
        Ok(())
    }

    pub fn front(&self) -> Option<&Front> {
        self.0.fronts.get()?.1.as_ref()
    }

    /// Connects after a round trip. During a partition or at a closed router it hangs, as a real
    /// attempt would.
    pub async fn dial(&self, address: SocketAddr) -> io::Result<ShapedStream> {
        let (id, delay, home) = {
            let mut wire = self.wire();
            (wire.new_id(), wire.speed.delay, wire.home.clone())
        };
        let callee = home.as_ref().map_or(Ok(None), |home| home.listeners.line_of(address))?;
        let wait = match (&home, &callee) {
            (None, _) => 2 * delay,
            (Some(home), Some(to)) => {
                home.time_to_connect(to, !delay.is_zero(), &mut self.wire().rng)
            }
            (Some(_), None) => return std::future::pending().await,
        };
        let route = || poll_fn(|cx| self.wire().poll_route(id, address, cx));
        let due = Instant::now() + wait;
        if let Some((fronts, _)) = self.0.fronts.get()
            && let Some(front) = fronts.of(address)
        {
            // Even a refusal takes a round trip.
            sleep(wait.min(2 * delay)).await;
            route().await;
            fronts.knock(front).await?;
        }
        if !wait.is_zero() {
            sleep_until(due).await;
        }
        route().await;
        let stream = self.shape(kestrel_node::Tcp::connect(address).await?, Some(address))?;
        home.zip(callee)
            .inspect(|(home, callee)| stream.introduce(home.card(self.front().is_some()), callee));
        Ok(stream)
    }

    /// Puts an accepted connection on the line, unless the router lets no caller in.
    pub fn accepted(&self, tcp: TcpStream) -> io::Result<ShapedStream> {
        if !self.wire().gateway.is_open() {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        self.shape(tcp, None)
    }

    /// Puts a UDP socket on the line. The first is the one at the node's own port.
    pub fn datagrams(&self, socket: Box<dyn Datagrams>) -> ShapedDatagrams {
        self.start_pump();
        let socket = match self.front() {
            Some(front) => front.datagrams(socket),
            None => socket,
        };
        let port = self.wire().attach_port(socket, self.0.outside.ip());
        ShapedDatagrams::new(self.clone(), port)
    }

    /// Asks the router to forward a port, and returns the port if it does.
    pub fn map_port(&self) -> Option<u16> {
        self.wire().gateway.map().then_some(self.0.outside.port())
    }

    /// A host that sleeps loses all datagrams.
    pub fn set_asleep(&self, is_asleep: bool) {
        self.wire().set_asleep(is_asleep);
    }

    pub fn set_speed(&self, speed: Speed) {
        self.wire().set_speed(speed);
    }

    /// Drops all datagrams to and from these listeners until they are taken off the list, and holds
    /// the streams to them, as TCP would while it retransmits. It replaces the last list.
    pub fn set_unreachable(&self, addresses: HashSet<SocketAddr>) {
        self.wire().set_unreachable(addresses);
    }

    /// Ends every TCP connection at once, with whatever is on its way.
    pub fn break_connections(&self) {
        self.wire().break_connections();
    }

    pub fn traffic(&self) -> Traffic {
        self.wire().traffic
    }

    /// What the line has been offered, its front included.
    pub fn passage(&self, way: Way) -> Passage {
        let Traffic { sent, received } = self.traffic();
        let overflow = self.wire().overflow[way as usize];
        let Passage { served, dropped } = match (self.front(), way) {
            // What overflows the downlink has passed the front.
            (Some(front), Way::In) => {
                let passage = front.passage(way);
                Passage { served: passage.served.saturating_sub(overflow), ..passage }
            }
            (Some(front), Way::Out) => front.passage(way),
            (None, Way::In) => Passage { served: received, dropped: 0 },
            (None, Way::Out) => Passage { served: sent, dropped: 0 },
        };
        Passage { served, dropped: dropped + overflow }
    }

    fn shape(&self, tcp: TcpStream, dialed: Option<SocketAddr>) -> io::Result<ShapedStream> {
        self.start_pump();
        if !self.wire().speed.delay.is_zero() {
            let socket = SockRef::from(&tcp);
            socket.set_send_buffer_size(KERNEL_BUFFER_BYTES)?;
            socket.set_recv_buffer_size(KERNEL_BUFFER_BYTES)?;
        }
        Ok(ShapedStream::new(self.clone(), tcp, dialed))
    }

    /// The pump lives on the runtime of the sockets, so that a write wakes no other thread.
    fn start_pump(&self) {
        self.0.pump.call_once(|| {
            let pump = tokio::spawn(self.clone().pump());
            // Without its pump the host would seem merely cut off, which a scenario may well expect.
            tokio::spawn(async {
                if pump.await.is_err_and(|error| error.is_panic()) {
                    std::process::abort();
                }
            });
        });
    }

    async fn pump(self) {
        let mut deadline = Deadline::default();
        poll_fn(|cx| {
            if let Some(at) = self.wire().pump(cx) {
                deadline.wake_at(at, cx);
            }
            Poll::Pending
        })
        .await
    }

    fn wire(&self) -> MutexGuard<'_, Wire> {
        self.0.wire.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
