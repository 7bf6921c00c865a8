//! Sockets, TLS, QUIC and frames.

pub mod answering;
pub mod close;
pub mod dial;
pub mod link;
pub mod mapping;
pub mod porch;
pub mod proxy;
pub mod quic;
pub mod tls;
pub mod udp;
pub mod visit;

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use kestrel_protocol::Link;
use socket2::{Domain, Socket, Type};
use tokio::io::{AsyncBufRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::Instant;

use crate::limits::{ACCEPT_PAUSE, LISTEN_BACKLOG, PORT_TRIES};
use crate::{Error, Transport};

/// An encrypted byte stream to another node, over either transport.
pub trait Channel: AsyncBufRead + AsyncWrite + Unpin {
    /// The bytes that this process keeps for the peer after a write has taken them.
    fn held(&self) -> usize {
        0
    }

    /// The peer is more than a visitor, so it may have more bytes on their way here.
    fn note_lasting(&mut self) {}

    /// `None` over TCP.
    fn flow(&self) -> Option<Flow> {
        None
    }

    /// Draws an acknowledgement from a QUIC peer.
    fn ping(&mut self) {}
}

/// What a QUIC connection has carried so far.
#[derive(Clone, Copy)]
pub struct Flow {
    pub written: u64,
    pub acknowledged: u64,
    /// The bytes that have come for all connections together.
    pub received_by_socket: u64,
    pub heard_at: Instant,
    /// When it sent the keep-alive that is still unanswered.
    pub pinged_at: Option<tokio::time::Instant>,
    pub round_trip: Duration,
}

/// A connection whose handshake is complete.
pub struct Secured {
    pub channel: Box<dyn Channel>,
    pub link: Link,
}

/// A caller that has spoken, and has had no answer. Dropping it turns it away.
pub enum Caller {
    Tcp(porch::Caller),
    Quic(quic::Caller),
}

impl Caller {
    pub fn address(&self) -> SocketAddr {
        match self {
            Self::Tcp(caller) => caller.from,
            Self::Quic(caller) => caller.from,
        }
    }

    pub async fn answer(
        self,
        identity: &tls::Identity,
        transport: &dyn Transport,
    ) -> io::Result<Secured> {
        let from = self.address();
        match self {
            Self::Tcp(caller) => {
                identity.accept(transport.accepted(caller.into_socket()?)?, from).await
            }
            Self::Quic(caller) => caller.answer().await,
        }
    }
}

/// A listening socket that belongs to no runtime yet.
pub struct Bound {
    socket: std::net::TcpListener,
    pub address: SocketAddr,
}

pub fn bind(whom: &'static str, address: SocketAddr) -> Result<Bound, Error> {
    bind_tcp_at(address).map_err(|cause| Error::Listen { whom, address, cause })
}

fn bind_tcp_at(address: SocketAddr) -> io::Result<Bound> {
    let socket = unbound(address, Type::STREAM)?;
    // It lets a restarted node have its port back. On Windows it would let anyone take the port.
    socket.set_reuse_address(cfg!(unix))?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    let socket = std::net::TcpListener::from(socket);
    Ok(Bound { address: socket.local_addr()?, socket })
}

/// An IPv6 socket serves IPv4 as well.
fn unbound(address: SocketAddr, kind: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), kind, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// Binds the address, or what will do in its place: IPv4 alone, and any free port.
fn bind_near<T>(wanted: SocketAddr, bind: impl Fn(SocketAddr) -> io::Result<T>) -> Option<T> {
    [wanted.port(), 0].into_iter().find_map(|port| match bind((wanted.ip(), port).into()) {
        // macOS would let IPv4 alone have a port that is in use, and take its holder's callers.
        Err(error)
            if wanted.ip() == Ipv6Addr::UNSPECIFIED && error.kind() != io::ErrorKind::AddrInUse =>
        {
            bind((Ipv4Addr::UNSPECIFIED, port).into()).ok()
        }
        bound => bound.ok(),
    })
}

/// For other nodes: at `wanted`, or as near to it as the system allows.
pub fn bind_if_able(wanted: SocketAddr) -> Option<Bound> {
    bind_near(wanted, |address| {
        let bound = bind_tcp_at(address);
        bound.inspect_err(|error| {
            tracing::info!("cannot listen for other nodes at {address}: {error}")
        })
    })
}

/// The same for QUIC. On another port than the listener's it still dials, and callers use TCP.
pub fn bind_udp(wanted: SocketAddr) -> Option<UdpSocket> {
    bind_near(wanted, |address| {
        let bound = bind_udp_at(address);
        bound.inspect_err(|error| tracing::info!("cannot use UDP at {address}: {error}"))
    })
}

fn bind_udp_at(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = unbound(address, Type::DGRAM)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

impl Bound {
    /// The UDP socket at the same port. A port that the system has picked in place of the `wanted`
    /// one may be free for TCP alone, and then the listener moves to another.
    pub fn bind_udp_beside(&mut self, wanted: SocketAddr) -> Option<UdpSocket> {
        let tries = if self.address.port() == wanted.port() { 0 } else { PORT_TRIES };
        for _ in 0..tries {
            if let Ok(socket) = bind_udp_at(self.address) {
                return Some(socket);
            }
            let Ok(other) = bind("other nodes", (self.address.ip(), 0).into()) else { break };
            *self = other;
        }
        bind_udp(self.address)
    }

    /// Joins the current runtime.
    pub fn listen(self) -> io::Result<TcpListener> {
        TcpListener::from_std(self.socket)
    }
}

/// Connecting a UDP socket looks up the route, and sends nothing.
pub fn source_for(destination: SocketAddr) -> Option<IpAddr> {
    let any: IpAddr = if destination.is_ipv4() {
        Ipv4Addr::UNSPECIFIED.into()
    } else {
        Ipv6Addr::UNSPECIFIED.into()
    };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect(destination).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

/// The next caller.
pub async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((socket, from)) => {
                return (socket, SocketAddr::new(from.ip().to_canonical(), from.port()));
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listener_leaves_a_port_that_is_taken_for_udp_unless_it_was_asked_to_have_that_one() {
        let any = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let mut listener = bind("other nodes", any).unwrap();
        let rival = listener.bind_udp_beside(any).unwrap();
        let taken = rival.local_addr().unwrap();

        let udp = listener.bind_udp_beside(taken).unwrap();
        assert!(listener.address == taken && udp.local_addr().unwrap() != taken);

        let udp = listener.bind_udp_beside(any).unwrap();
        assert_eq!(udp.local_addr().unwrap(), listener.address);
        assert_eq!(listener.socket.local_addr().unwrap(), listener.address);
    }

    #[test]
    fn ipv4_alone_stands_in_for_a_missing_ipv6_and_not_for_a_port_in_use() {
        let wanted: SocketAddr = "[::]:7413".parse().unwrap();
        let after = |refusal: io::ErrorKind| {
            let bind = |address| if address == wanted { Err(refusal.into()) } else { Ok(address) };
            bind_near(wanted, bind).unwrap().to_string()
        };
        assert_eq!(after(io::ErrorKind::Unsupported), "0.0.0.0:7413");
        assert_eq!(after(io::ErrorKind::AddrInUse), "[::]:0");
    }
}
