use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

/// Why a node did not start, or stopped unasked.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("another Kestrel process is using {}; stop it, or choose another folder", .0.display())]
    Locked(PathBuf),
    #[error("cannot use the data folder {}: {cause}", path.display())]
    Folder { path: PathBuf, cause: io::Error },
    #[error("{} holds the data of another network, {name:?}; choose another folder", path.display())]
    OtherNetwork { path: PathBuf, name: String },
    #[error("cannot read api.token in {}: {cause}; delete it to get a new one, which ends all scoped tokens", folder.display())]
    Token { folder: PathBuf, cause: io::Error },
    #[error("cannot listen for {whom} on {address}: {cause}")]
    Listen { whom: &'static str, address: SocketAddr, cause: io::Error },
    #[error(
        "the API listens on loopback only, and {0} is not; reach it from elsewhere through a tunnel, or set `tls_api`"
    )]
    PublicApi(SocketAddr),
    #[error("cannot serve the API over TLS: {0}")]
    Tls(String),
    #[error(transparent)]
    Network(#[from] kestrel_network::NetworkError),
    #[error(transparent)]
    Store(#[from] kestrel_store::Error),
    #[error(
        "the release snapshot {pin} is false: a replay from the genesis gives {found}; trust no balance from this release, and get a sound one"
    )]
    FalseRelease { pin: kestrel_store::Pin, found: kestrel_store::Pin },
    #[error("the operating system refused a thread, a timer or randomness: {0}")]
    System(io::Error),
    #[error("the {0} thread crashed; please report the message above")]
    Crashed(&'static str),
    /// From something attached through [`Setup`](crate::Setup).
    #[error(transparent)]
    Service(Box<dyn std::error::Error + Send + Sync>),
}

impl Error {
    pub fn service(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Self {
        Self::Service(cause.into())
    }
}
