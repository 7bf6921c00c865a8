//! A home line for one process: speed each way, delay and partitions, under TLS.
//!
//! The sender charges for its uplink and the delay, and the receiver for its downlink. No framing
//! is added, so a shaped process can talk to an unshaped one. Only the side that dialed knows who
//! is at the other end, so that side enforces a partition, in both directions.

mod downlink;
mod stream;
#[cfg(test)]
mod tests;
mod uplink;
mod wire;

use std::collections::HashSet;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, Once, PoisonError};
use std::task::Poll;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::sleep;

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

/// Bytes over a line, TLS included.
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
}

impl Line {
    pub fn new(speed: Speed) -> Self {
        Self(Arc::new(Shared { wire: Mutex::new(Wire::new(speed)), pump: Once::new() }))
    }

    /// Connects after a round trip. During a partition it hangs, as a real attempt would.
    pub async fn dial(&self, address: SocketAddr) -> io::Result<ShapedStream> {
        let (id, delay) = {
            let mut wire = self.wire();
            (wire.new_id(), wire.speed.delay)
        };
        if !delay.is_zero() {
            sleep(2 * delay).await;
        }
        poll_fn(|cx| self.wire().poll_route(id, address, cx)).await;
        self.shape(kestrel_node::Tcp::connect(address).await?, Some(address))
    }

    /// Puts an accepted connection on the line.
    pub fn accepted(&self, tcp: TcpStream) -> io::Result<ShapedStream> {
        self.shape(tcp, None)
    }

    pub fn set_speed(&self, speed: Speed) {
        self.wire().set_speed(speed);
    }

    /// Holds all traffic with these listeners until they are taken off the list, as TCP would
    /// while it retransmits. It replaces the last list.
    pub fn set_unreachable(&self, addresses: HashSet<SocketAddr>) {
        self.wire().set_unreachable(addresses);
    }

    /// Ends every connection at once, with whatever is on its way.
    pub fn break_connections(&self) {
        self.wire().break_connections();
    }

    pub fn traffic(&self) -> Traffic {
        self.wire().traffic
    }

    fn shape(&self, tcp: TcpStream, dialed: Option<SocketAddr>) -> io::Result<ShapedStream> {
        // The pump lives on the runtime of the sockets, so that a write wakes no other thread.
        self.0.pump.call_once(|| drop(tokio::spawn(self.clone().pump())));
        if !self.wire().speed.delay.is_zero() {
            let socket = SockRef::from(&tcp);
            socket.set_send_buffer_size(KERNEL_BUFFER_BYTES)?;
            socket.set_recv_buffer_size(KERNEL_BUFFER_BYTES)?;
        }
        Ok(ShapedStream::new(self.clone(), tcp, dialed))
    }

    async fn pump(self) {
        let mut timer = pin!(sleep(Duration::ZERO));
        poll_fn(|cx| {
            while let Some(at) = { self.wire().pump(cx) } {
                if timer.deadline() != at {
                    timer.as_mut().reset(at);
                }
                if timer.as_mut().poll(cx).is_pending() {
                    break;
                }
            }
            Poll::Pending
        })
        .await
    }

    fn wire(&self) -> MutexGuard<'_, Wire> {
        self.0.wire.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
