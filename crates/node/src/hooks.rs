//! The seams at which a test bench can stand between a node and the world.

use std::future::Future;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;

use kestrel_protocol::{NoTap, Tap};
use kestrel_store::Disk;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use crate::clock::{Clock, SystemClock};
use crate::limits::{STALL_TIMEOUT, UNSENT_BYTES};

/// A byte stream, under TLS.
pub type Stream = Box<dyn Duplex>;

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

pub type Dialling = Pin<Box<dyn Future<Output = io::Result<Stream>> + Send>>;

/// Makes the streams between nodes. It is called on the node's network runtime.
pub trait Transport: Send + Sync {
    fn dial(&self, address: SocketAddr) -> Dialling;

    /// The socket is already [tuned](Tcp::tune). An error drops the caller.
    fn accepted(&self, socket: TcpStream) -> io::Result<Stream>;
}

/// Plain TCP.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tcp;

impl Tcp {
    /// Connects, and tunes the socket.
    pub async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
        let socket = TcpStream::connect(address).await?;
        Self::tune(&socket)?;
        Ok(socket)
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
            transport: Arc::new(Tcp),
            clock: Arc::new(SystemClock),
            disk: None,
            tap: Box::new(NoTap),
        }
    }
}
