//! Hole punching over TCP, by simultaneous open. This is a trial of a node without QUIC.
//!
//! The node dials from its listener's port, so that a router shows all its connections alike, as it
//! does for one UDP socket. The machine is told that they are QUIC for that reason.

use std::io;
use std::net::{IpAddr, SocketAddr};

use socket2::{Socket, Type};
use tokio::net::{TcpSocket, TcpStream};

use crate::limits::PUNCH_HOPS;

/// It lets nodes without UDP relay, and is off because QUIC does that for the rest at less risk.
/// Set `TCP_PUNCHING` on every lite node to repeat the comparison in `journal/transport.md`.
pub fn is_on() -> bool {
    std::env::var_os("TCP_PUNCHING").is_some()
}

/// Any process of the same user can then bind the port too, and take a part of its callers.
pub fn share(socket: &Socket) -> io::Result<()> {
    #[cfg(unix)]
    socket.set_reuse_port(true)?;
    socket.set_reuse_address(true)
}

#[derive(Clone, Copy)]
pub struct SharedPort(pub SocketAddr);

impl SharedPort {
    fn socket_for(self, to: SocketAddr) -> io::Result<(Socket, SocketAddr)> {
        let socket = super::unbound(self.0, Type::STREAM)?;
        share(&socket)?;
        socket.bind(&self.0.into())?;
        Ok(match to.ip() {
            IpAddr::V4(ip) if self.0.is_ipv6() => (socket, (ip.to_ipv6_mapped(), to.port()).into()),
            _ => (socket, to),
        })
    }

    /// It fails while another connection to that address is open or has just closed.
    pub async fn connect(self, to: SocketAddr) -> io::Result<TcpStream> {
        let (socket, to) = self.socket_for(to)?;
        let stream = TcpSocket::from_std_stream(socket.into()).connect(to).await?;
        crate::Tcp::tune(&stream).map(|()| stream)
    }

    /// Sends a SYN that dies on the way. The router then lets the caller's own SYN reach the listener.
    pub fn punch(self, to: SocketAddr) -> io::Result<()> {
        let (socket, mapped) = self.socket_for(to)?;
        match to {
            SocketAddr::V4(_) => socket.set_ttl_v4(PUNCH_HOPS)?,
            SocketAddr::V6(_) => socket.set_unicast_hops_v6(PUNCH_HOPS)?,
        }
        // The socket does not block, so this only begins a connection, which the drop ends silently.
        let _ = socket.connect(&mapped.into());
        Ok(())
    }
}
