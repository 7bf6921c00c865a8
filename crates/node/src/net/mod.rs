//! Sockets, TLS and frames.

pub mod link;
pub mod tls;
pub mod udp;
pub mod visit;

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use kestrel_network::{Endpoint, is_public};
use socket2::{Domain, Type};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_rustls::client::TlsStream;

use crate::limits::{ACCEPT_PAUSE, DIAL_TIMEOUT, LISTEN_BACKLOG};
use crate::{Error, Stream, Tcp, Transport};

/// A listening socket that belongs to no runtime yet.
pub struct Bound {
    socket: std::net::TcpListener,
    pub address: SocketAddr,
}

pub fn bind(whom: &'static str, address: SocketAddr) -> Result<Bound, Error> {
    let bind = || {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        // It lets a restarted node have its port back. On Windows it would let anyone take the port.
        socket.set_reuse_address(cfg!(unix))?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        let socket = std::net::TcpListener::from(socket);
        Ok(Bound { address: socket.local_addr()?, socket })
    };
    bind().map_err(|cause| Error::Listen { whom, address, cause })
}

/// For other nodes: at `address`, or as near to it as the system allows.
pub fn bind_if_able(address: SocketAddr) -> Option<Bound> {
    let without_ipv6 =
        (address.ip() == Ipv6Addr::UNSPECIFIED).then_some(Ipv4Addr::UNSPECIFIED.into());
    let ips = [Some(address.ip()), without_ipv6].into_iter().flatten();
    let choices = [address.port(), 0].map(|port| ips.clone().map(move |ip| (ip, port).into()));
    choices.into_iter().flatten().find_map(|address| {
        bind("other nodes", address).inspect_err(|error| tracing::info!("{error}")).ok()
    })
}

impl Bound {
    /// Joins the current runtime.
    pub fn listen(self) -> io::Result<TcpListener> {
        TcpListener::from_std(self.socket)
    }
}

/// The next caller, with a tuned socket.
pub async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((socket, from)) if Tcp::tune(&socket).is_ok() => {
                return (socket, SocketAddr::new(from.ip().to_canonical(), from.port()));
            }
            Ok(_) => {}
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

/// Whom to call.
pub struct Route {
    pub endpoints: Vec<Endpoint>,
    /// The key that the callee must hold.
    pub pin: Option<[u8; 32]>,
    /// Whether loopback and private addresses may be called.
    pub private: bool,
}

/// Tries the endpoints in turn.
pub async fn dial(transport: &dyn Transport, route: &Route) -> io::Result<TlsStream<Stream>> {
    let mut failure = io::Error::other("it has no address that this network allows");
    for endpoint in &route.endpoints {
        let addresses = resolve(endpoint).await.unwrap_or_else(|error| {
            failure = error;
            Vec::new()
        });
        // A provider chooses its own address, and must not be able to aim nodes at their home networks.
        for address in
            addresses.into_iter().filter(|address| route.private || is_public(address.ip()))
        {
            let attempt = async {
                tls::connect(transport.dial(address).await?, address.ip(), route.pin).await
            };
            match timeout(DIAL_TIMEOUT, attempt).await.unwrap_or_else(|late| Err(late.into())) {
                Ok(stream) => return Ok(stream),
                Err(error) => failure = io::Error::new(error.kind(), format!("{address}: {error}")),
            }
        }
    }
    Err(failure)
}

async fn resolve(endpoint: &Endpoint) -> io::Result<Vec<SocketAddr>> {
    let name = match endpoint {
        Endpoint::Ip(address) => return Ok(vec![*address]),
        Endpoint::Name(host, port) => (host.clone(), *port),
    };
    // The system's resolver blocks, and on the runtime's own pool it would hold up the checking of blocks.
    let (found, result) = oneshot::channel();
    std::thread::Builder::new().name("resolver".into()).spawn(move || {
        let _ = found.send(std::net::ToSocketAddrs::to_socket_addrs(&name).map(Vec::from_iter));
    })?;
    timeout(DIAL_TIMEOUT, result).await?.map_err(io::Error::other)?
}
