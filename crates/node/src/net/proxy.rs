//! A SOCKS5 proxy (RFC 1928) as the node's only way out.
//!
//! Tor keeps streams with different credentials on different circuits. So each provider has random
//! credentials of its own, and no two providers see this node's calls come from one circuit.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use kestrel_network::Endpoint;
use tokio_socks::TargetAddr;
use tokio_socks::tcp::Socks5Stream;

use super::Secured;
use super::tls::{self, Keys};
use crate::platform::random;
use crate::traffic::{CountedStream, TrafficMeter};
use crate::{Dialling, Stream, Tcp, Transport};

/// A provider's key. All relays share `None`, since the node shows them all the same key anyway.
type Circuit = Option<[u8; 32]>;

#[derive(Clone)]
pub struct Proxy {
    address: SocketAddr,
    passwords: Arc<Mutex<BTreeMap<Circuit, String>>>,
    /// The log has said so, and no dial has got through since.
    is_failing: Arc<AtomicBool>,
    /// The node that reproduces a release shares the proxy, and its bytes count for its owner too.
    meters: Vec<Arc<TrafficMeter>>,
}

/// A call under way. The next one takes another circuit if this one fails, or is given up because it hangs.
struct Attempt<'a> {
    proxy: &'a Proxy,
    circuit: Circuit,
    is_sound: bool,
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        if !self.is_sound {
            self.proxy.passwords().remove(&self.circuit);
        }
    }
}

impl Proxy {
    pub fn new(address: SocketAddr) -> Self {
        Self { address, passwords: Arc::default(), is_failing: Arc::default(), meters: Vec::new() }
    }

    pub(crate) fn address(&self) -> SocketAddr {
        self.address
    }

    pub(crate) fn counted_by(mut self, meter: Arc<TrafficMeter>) -> Self {
        self.meters.push(meter);
        self
    }

    /// Its errors have no kind. Whoever runs one circuit's exit can forge a refusal or a reset on it
    /// alone, so no failure here may count against a provider.
    pub(super) async fn call(&self, endpoint: &Endpoint, keys: &Keys) -> io::Result<Secured> {
        let address = match endpoint {
            Endpoint::Ip(address) => *address,
            // Only the proxy learns it.
            Endpoint::Name(_, port) => (Ipv4Addr::UNSPECIFIED, *port).into(),
        };
        let mut attempt = Attempt { proxy: self, circuit: keys.pin, is_sound: false };
        let secured =
            async { tls::connect(self.connect(endpoint, keys.pin).await?, address, keys).await };
        let secured = secured.await;
        // Many relays have left, and a circuit that says so works.
        attempt.is_sound = secured.is_ok() || keys.pin.is_none();
        secured.map_err(|error| io::Error::other(format!("{endpoint}, through the proxy: {error}")))
    }

    async fn connect(&self, endpoint: &Endpoint, circuit: Circuit) -> io::Result<Stream> {
        use tokio_socks::Error::{
            InvalidResponseVersion, NoAcceptableAuthMethods, PasswordAuthFailure,
        };
        let target = match endpoint {
            Endpoint::Ip(address) => TargetAddr::Ip(*address),
            Endpoint::Name(host, port) => TargetAddr::Domain(host.into(), *port),
        };
        let fresh = hex::encode(random::<16>().map_err(io::Error::other)?);
        let password = self.passwords().entry(circuit).or_insert(fresh).clone();
        let socket = Tcp::connect(self.address).await.inspect_err(|error| self.warn(error))?;
        match Socks5Stream::connect_with_password_and_socket(socket, target, "kestrel", &password)
            .await
        {
            Ok(stream) => {
                self.is_failing.store(false, Ordering::Relaxed);
                let count = |stream, meter| CountedStream::wrap(stream, self.address, meter);
                Ok(self.meters.iter().cloned().fold(Box::new(stream.into_inner()), count))
            }
            Err(error) => {
                match error {
                    InvalidResponseVersion => self.warn("it does not speak SOCKS5"),
                    NoAcceptableAuthMethods | PasswordAuthFailure(_) => {
                        self.warn("it wants a password of its own")
                    }
                    _ => {}
                }
                Err(io::Error::other(error))
            }
        }
    }

    fn passwords(&self) -> MutexGuard<'_, BTreeMap<Circuit, String>> {
        self.passwords.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn warn(&self, cause: impl std::fmt::Display) {
        if !self.is_failing.swap(true, Ordering::Relaxed) {
            let address = self.address;
            tracing::warn!("cannot use the proxy at {address}, so the node stays offline: {cause}");
        }
    }
}

impl Transport for Proxy {
    fn dial(&self, address: SocketAddr) -> Dialling {
        let proxy = self.clone();
        Box::pin(async move { proxy.connect(&address.into(), None).await })
    }

    fn accepted(&self, _: tokio::net::TcpStream) -> io::Result<Stream> {
        Err(io::Error::other("a node behind a proxy takes no callers"))
    }

    fn proxy(&self) -> Option<&Proxy> {
        Some(self)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::CloseReason;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::net::close;

    /// Skips `head` bytes, and reads a field that begins with its length.
    async fn field(caller: &mut TcpStream, head: usize) -> String {
        caller.read_exact(&mut vec![0; head]).await.unwrap();
        let mut bytes = vec![0; caller.read_u8().await.unwrap().into()];
        caller.read_exact(&mut bytes).await.unwrap();
        String::from_utf8(bytes).unwrap()
    }

    /// Reads one caller's request, and returns its password.
    async fn hear(caller: &mut TcpStream) -> String {
        field(caller, 1).await;
        caller.write_all(&[5, 2]).await.unwrap();
        field(caller, 1).await;
        let password = field(caller, 0).await;
        caller.write_all(&[1, 0]).await.unwrap();
        assert_eq!(field(caller, 4).await, "p.onion");
        caller.read_u16().await.unwrap();
        password
    }

    /// Gives one caller this reply code, and returns its password.
    async fn serve(listener: &TcpListener, code: u8) -> String {
        let caller = &mut listener.accept().await.unwrap().0;
        let password = hear(caller).await;
        caller.write_all(&[5, code, 0, 1, 0, 0, 0, 0, 0, 0]).await.unwrap();
        password
    }

    #[tokio::test]
    async fn a_call_that_is_given_up_leaves_its_circuit() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (proxy, onion) =
            (Proxy::new(listener.local_addr().unwrap()), "p.onion:1".parse().unwrap());
        for pin in [Some([1; 32]), None] {
            let (keys, mut callers) = (Keys { pin, own: None }, Vec::new());
            let mut stalled_password = async || {
                let stall = async {
                    callers.push(listener.accept().await.unwrap().0);
                    hear(callers.last_mut().unwrap()).await
                };
                tokio::select! {
                    _ = proxy.call(&onion, &keys) => panic!("the proxy has not replied"),
                    password = stall => password,
                }
            };
            assert_ne!(stalled_password().await, stalled_password().await);
        }
    }

    #[tokio::test]
    async fn each_provider_keeps_a_circuit_of_its_own_until_a_call_fails() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (proxy, onion) =
            (Proxy::new(listener.local_addr().unwrap()), "p.onion:1".parse().unwrap());
        let password =
            async |circuit| tokio::join!(proxy.connect(&onion, circuit), serve(&listener, 0)).1;
        let (one, other) = (Some([1; 32]), Some([2; 32]));
        let first = password(one).await;
        assert!(first != password(other).await && first != password(None).await);
        assert_eq!(first, password(one).await);

        let (keys, refused) = (Keys { pin: one, own: None }, 5);
        let (outcome, _) = tokio::join!(proxy.call(&onion, &keys), serve(&listener, refused));
        assert_eq!(close::of_dial(&outcome.err().unwrap()), CloseReason::Local);
        assert_ne!(first, password(one).await);
    }
}
