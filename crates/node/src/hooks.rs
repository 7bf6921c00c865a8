//! The seams at which a test bench can stand between a node and the world.

use std::future::Future;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use kestrel_protocol::{NoTap, Tap};
use kestrel_store::Disk;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpSocket, TcpStream};

use crate::clock::{Clock, SystemClock};
use crate::limits::{STALL_TIMEOUT, UNSENT_BYTES};
use crate::net::proxy::Proxy;
use crate::net::udp::Udp;

/// A byte stream, under TLS.
pub type Stream = Box<dyn Duplex>;

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

pub type Dialling = Pin<Box<dyn Future<Output = io::Result<Stream>> + Send>>;

/// Datagrams to or from one address, laid end to end.
#[derive(Clone, Copy, Debug)]
pub struct Batch<'a> {
    pub remote: SocketAddr,
    /// The address of this computer at which they arrived, or from which they must leave.
    pub local: Option<IpAddr>,
    pub bytes: &'a [u8],
    /// The length of each datagram. The last may be shorter.
    pub stride: usize,
}

impl<'a> Batch<'a> {
    pub fn datagrams(self) -> impl Iterator<Item = &'a [u8]> {
        self.bytes.chunks(self.stride.max(1))
    }
}

/// A UDP socket. An error concerns one batch, and the socket goes on working.
pub trait Datagrams: Send {
    /// The node calls this whenever the waker has been woken, and until it is pending.
    fn poll_receive(&mut self, cx: &mut Context) -> Poll<io::Result<Batch<'_>>>;

    /// Takes the whole batch, or nothing.
    fn poll_send(&mut self, cx: &mut Context, batch: Batch) -> Poll<io::Result<()>>;

    /// How many datagrams a batch to be sent may hold.
    fn most_in_batch(&self) -> usize;

    /// Sends one byte that passes this computer's own routers and dies before it reaches `to`.
    fn punch(&mut self, to: SocketAddr) -> io::Result<()>;

    /// Has the system drop QUIC's first packets, or no longer, if it can. They then cost the node nothing,
    /// and leave the socket's buffer to the open connections.
    fn drop_initials(&mut self, _drop: bool) {}

    /// An address at which, by an ICMP error that anyone can forge, a datagram did not arrive.
    fn take_bounce(&mut self) -> Option<SocketAddr> {
        None
    }
}

/// Makes the streams between nodes. It is called on the node's network runtime.
pub trait Transport: Send + Sync {
    fn dial(&self, address: SocketAddr) -> Dialling;

    /// The socket is already [tuned](Tcp::tune). An error drops the caller.
    fn accepted(&self, socket: TcpStream) -> io::Result<Stream>;

    /// Takes a UDP socket. The first has the listener's port and lasts, and each later one serves a few
    /// questions. `None` for the first leaves the node on TCP alone, so that no datagram can go round a bench
    /// that knows only streams.
    fn datagrams(&self, _socket: Udp) -> Option<Box<dyn Datagrams>> {
        None
    }

    fn gateway(&self) -> Gateway {
        Gateway::Absent
    }

    /// With a proxy, the node looks up no name or route, and binds no socket for other nodes.
    fn proxy(&self) -> Option<&Proxy> {
        None
    }
}

/// Whom a node asks to forward a port.
#[derive(Clone, Copy, Debug)]
pub enum Gateway {
    Absent,
    /// The computer's real router, if the network is public.
    System,
    /// A bench's router, which forwards this outside port unasked.
    Forwards(u16),
}

/// The system's TCP, UDP and router, with nothing in between.
#[derive(Clone, Copy, Debug, Default)]
pub struct Direct;

impl Transport for Direct {
    fn dial(&self, address: SocketAddr) -> Dialling {
        Tcp.dial(address)
    }

    fn accepted(&self, socket: TcpStream) -> io::Result<Stream> {
        Tcp.accepted(socket)
    }

    fn datagrams(&self, socket: Udp) -> Option<Box<dyn Datagrams>> {
        Some(Box::new(socket))
    }

    fn gateway(&self) -> Gateway {
        Gateway::System
    }
}

/// Plain TCP alone.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tcp;

impl Tcp {
    /// Connects, and tunes the socket.
    pub async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // The handshake tells the peer this size, so it holds both ways. Windows has no such option.
        #[cfg(unix)]
        let _ = socket2::SockRef::from(&socket).set_tcp_mss(crate::limits::TCP_SEGMENT_BYTES);
        let socket = socket.connect(address).await?;
        Self::tune(&socket)?;
        Self::repeat_briskly(&socket);
        Ok(socket)
    }

    /// A host that the whole fleet calls must not do this for its callers, since a crowd has to back off.
    pub(crate) fn repeat_briskly<'a>(socket: impl Into<socket2::SockRef<'a>>) {
        let _ = crate::platform::limit_back_off(socket.into(), crate::limits::LONGEST_BACK_OFF);
    }

    /// The node joins its small writes itself, so the kernel should send at once and queue little.
    pub fn tune(socket: &TcpStream) -> io::Result<()> {
        socket.set_nodelay(true)?;
        // Some sandboxes lack these options, and their absence costs only time.
        let _ = crate::platform::limit_unsent(socket, UNSENT_BYTES);
        let _ = crate::platform::detect_dead_peer(socket, STALL_TIMEOUT);
        Ok(())
    }
}

impl Transport for Tcp {
    fn dial(&self, address: SocketAddr) -> Dialling {
        Box::pin(async move { Ok(Box::new(Self::connect(address).await?) as Stream) })
    }

    fn accepted(&self, socket: TcpStream) -> io::Result<Stream> {
        Ok(Box::new(socket))
    }
}

/// The default is the real world.
pub struct Hooks {
    pub transport: Arc<dyn Transport>,
    pub clock: Arc<dyn Clock>,
    /// Stands for the data folder. `None` is the folder itself.
    pub disk: Option<Arc<dyn Disk>>,
    pub tap: Box<dyn Tap>,
}

impl Default for Hooks {
    fn default() -> Self {
        Self {
            transport: Arc::new(Direct),
            clock: Arc::new(SystemClock),
            disk: None,
            tap: Box::new(NoTap),
        }
    }
}
