//! The API's second address, for phones and other machines. It is off by default, since it opens a port to
//! the network; `journal/phone.md` has the options.
//!
//! It has a thread of its own. Only a call with a scoped token gets from there to the services' thread.

mod certificate;
mod gate;
mod server;
mod table;

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use axum::Router;
use kestrel_store::Folder;
use rustls::pki_types::ServerName;
use tokio::runtime;
use tokio_rustls::TlsAcceptor;

use self::gate::Gate;
use super::tokens::Tokens;
use crate::net::{self, Bound};
use crate::{Error, Handle};

/// Where and how the API is also served over TLS.
#[derive(Clone, Debug)]
pub struct TlsApi {
    pub address: SocketAddr,
    /// The names and IP addresses by which it may be called, or else that of `address`. Links have the first.
    pub hosts: Vec<String>,
    /// PEM files of a certificate chain and its key. Without them the node signs a certificate itself.
    pub files: Option<(PathBuf, PathBuf)>,
}

/// What a device is told in order to find and recognise the node.
#[derive(Clone)]
pub(crate) struct Site {
    pub origin: String,
    pub fingerprint: String,
}

pub(crate) struct TlsListener {
    socket: Bound,
    hosts: Vec<ServerName<'static>>,
    acceptor: TlsAcceptor,
    pub(super) site: Site,
}

impl TlsListener {
    pub fn bind(settings: &TlsApi, folder: &Folder) -> Result<Self, Error> {
        let hosts = hosts(settings).map_err(Error::Tls)?;
        let socket = net::bind("the API over TLS", settings.address)?;
        let (config, fingerprint) = match &settings.files {
            Some((chain, key)) => certificate::read(chain, key, &hosts),
            None => certificate::own(folder, &hosts),
        }
        .map_err(Error::Tls)?;
        let (host, port) = (hosts[0].to_str(), socket.address.port());
        let origin = match host.parse::<IpAddr>() {
            Ok(ip) => format!("https://{}", SocketAddr::new(ip, port)),
            Err(_) => format!("https://{host}:{port}"),
        };
        tracing::info!(address = %socket.address, origin, fingerprint, "the API is served over TLS");
        let acceptor = Arc::new(config).into();
        Ok(Self { socket, hosts, acceptor, site: Site { origin, fingerprint } })
    }

    pub fn address(&self) -> SocketAddr {
        self.socket.address
    }

    /// `api` stays on the runtime that calls this, whichever runs the future.
    pub(super) fn serve(
        self,
        api: Router,
        tokens: Arc<Tokens>,
        handle: Handle,
    ) -> impl Future<Output = ()> {
        let gate = Gate::new(self.hosts, tokens, handle, (api, runtime::Handle::current()));
        async move {
            let listener = self.socket.listen().expect("the runtime takes a listening socket");
            server::serve(listener, self.acceptor, Arc::new(gate)).await;
        }
    }
}

fn host(text: &str) -> Option<ServerName<'static>> {
    let bare = text.strip_prefix('[').and_then(|it| it.strip_suffix(']')).unwrap_or(text);
    let is_nowhere = bare.parse().is_ok_and(|ip: IpAddr| ip.is_unspecified());
    ServerName::try_from(bare.to_owned()).ok().filter(|_| !is_nowhere)
}

fn hosts(TlsApi { address, hosts, .. }: &TlsApi) -> Result<Vec<ServerName<'static>>, String> {
    if hosts.is_empty() {
        let own = host(&address.ip().to_string()).ok_or(format!(
            "{address} is every address of this computer, so give `tls_hosts` the names or IP addresses by which devices will call it"
        ));
        return Ok(vec![own?]);
    }
    let read = |text: &String| {
        host(text).ok_or(format!(
            "{text:?} in `tls_hosts` is no host name or IP address that a device can call; give it with no scheme, port or wildcard"
        ))
    };
    hosts.iter().map(read).collect()
}
