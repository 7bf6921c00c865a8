//! Calling another node, over QUIC where that works and over TCP where it does not.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use kestrel_network::{Endpoint, is_public};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::quic::Quic;
use super::tls::{self, Keys};
use super::{Secured, close};
use crate::Transport;
use crate::limits::{ADDRESS_HEAD_START, DIAL_TIMEOUT, QUIC_HEAD_START, TCP_ONLY_ADDRESSES};

/// Whom to call.
pub struct Route {
    pub endpoints: Vec<Endpoint>,
    pub keys: Keys,
    pub over: Over,
    /// Whether loopback and private addresses may be called.
    pub private: bool,
}

#[derive(Clone, Copy)]
pub enum Over {
    Either,
    Quic,
    Tcp,
}

pub struct Dialler {
    transport: Arc<dyn Transport>,
    quic: Option<Quic>,
    fallbacks: RefCell<Fallbacks>,
}

/// Where TCP has lately beaten QUIC. Dials there still try QUIC, only with no head start. QUIC
/// needs a round trip less, so it wins again as soon as it works, and nothing here has to expire.
#[derive(Default)]
struct Fallbacks {
    /// Oldest first.
    addresses: VecDeque<SocketAddr>,
    /// How many dials TCP has won since QUIC last did.
    in_a_row: usize,
}

impl Fallbacks {
    /// One callee may lack UDP. Two in a row suggest that this node's own network blocks it.
    fn head_start(&self, address: SocketAddr) -> Duration {
        let is_blocked = self.in_a_row > 1 || self.addresses.contains(&address);
        if is_blocked { Duration::ZERO } else { QUIC_HEAD_START }
    }

    fn note(&mut self, address: SocketAddr, winner: kestrel_protocol::Transport) {
        self.addresses.retain(|&known| known != address);
        if winner == kestrel_protocol::Transport::Quic {
            self.in_a_row = 0;
            return;
        }
        self.in_a_row += 1;
        if self.addresses.len() == TCP_ONLY_ADDRESSES {
            self.addresses.pop_front();
        }
        self.addresses.push_back(address);
    }
}

impl Dialler {
    pub fn new(transport: Arc<dyn Transport>, quic: Option<Quic>) -> Self {
        Self { transport, quic, fallbacks: RefCell::default() }
    }

    /// Tries the endpoints in their order, without waiting long for any.
    pub async fn dial(&self, route: &Route) -> io::Result<Secured> {
        first_success(route.endpoints.iter().map(|endpoint| self.dial_endpoint(endpoint, route)))
            .await
    }

    async fn dial_endpoint(&self, endpoint: &Endpoint, route: &Route) -> io::Result<Secured> {
        let attempt = async |mut address: SocketAddr| {
            address.set_ip(address.ip().to_canonical());
            let outcome = timeout(DIAL_TIMEOUT, self.call(address, route)).await;
            let outcome = outcome.unwrap_or_else(|late| Err(late.into()));
            outcome.map_err(|error| io::Error::new(error.kind(), format!("{address}: {error}")))
        };
        // A provider chooses its own address, and must not be able to aim nodes at their home networks.
        let is_allowed = |address: &SocketAddr| route.private || is_public(address.ip());
        first_success(resolve(endpoint).await?.into_iter().filter(is_allowed).map(attempt)).await
    }

    async fn call(&self, address: SocketAddr, route: &Route) -> io::Result<Secured> {
        let keys = &route.keys;
        let tcp = async { tls::connect(self.transport.dial(address).await?, address, keys).await };
        match (route.over, &self.quic) {
            (Over::Tcp, _) | (Over::Either, None) => tcp.await,
            (Over::Quic, None) => Err(io::Error::other("this node has no UDP socket")),
            (Over::Quic, Some(quic)) => quic.dial(address, keys).await,
            (Over::Either, Some(quic)) => {
                let head_start = self.fallbacks.borrow().head_start(address);
                let secured = race(quic.dial(address, keys), head_start, tcp).await?;
                self.fallbacks.borrow_mut().note(address, secured.link.transport);
                Ok(secured)
            }
        }
    }
}

/// Starts each attempt when another has failed, or [`ADDRESS_HEAD_START`] after the one before it.
/// An address that drops packets fails only by its time-out, and the whole dial has little longer.
async fn first_success<T, F: Future<Output = io::Result<T>>>(
    attempts: impl Iterator<Item = F>,
) -> io::Result<T> {
    let (mut waiting, mut running) = (attempts.peekable(), FuturesUnordered::new());
    let mut failure = io::Error::other("it has no address that this network allows");
    loop {
        running.extend(waiting.next());
        let outcome = match waiting.peek() {
            Some(_) => timeout(ADDRESS_HEAD_START, running.next()).await,
            None => Ok(running.next().await),
        };
        match outcome {
            Ok(Some(Ok(success))) => return Ok(success),
            Ok(Some(Err(error))) => failure = close::most_telling(failure, error),
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

/// The first connection that completes, in the manner of RFC 8305.
///
/// A callee that refuses QUIC is shedding callers, and is not called again over TCP. A failure of
/// TCP ends the dial too, since every dialable node listens there and a dead one tells QUIC nothing.
async fn race<T>(
    quic: impl Future<Output = io::Result<T>>,
    head_start: Duration,
    tcp: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let mut quic = pin!(async {
        Some(quic.await).filter(|outcome| {
            outcome.as_ref().err().is_none_or(|it| it.kind() == io::ErrorKind::ConnectionRefused)
        })
    });
    match timeout(head_start, &mut quic).await {
        Ok(Some(outcome)) => outcome,
        Ok(None) => tcp.await,
        Err(_) => tokio::select! {
            biased;
            Some(outcome) = quic => outcome,
            outcome = tcp => outcome,
        },
    }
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

#[cfg(test)]
mod tests {
    use io::ErrorKind::{ConnectionRefused, ConnectionReset, TimedOut};
    use kestrel_protocol::CloseReason;
    use kestrel_protocol::Transport::{Quic, Tcp};
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn tcp_starts_when_quic_is_late_or_broken_but_not_when_it_is_refused() {
        let after = async |ms, outcome: Result<_, io::ErrorKind>| {
            sleep(Duration::from_millis(ms)).await;
            Ok(outcome?)
        };
        let start = QUIC_HEAD_START.as_millis() as u64;
        for (quic, tcp, wanted) in [
            ((80, Ok(Quic)), (1, Ok(Tcp)), (80, Ok(Quic))),
            ((start + 100, Ok(Quic)), (160, Ok(Tcp)), (start + 100, Ok(Quic))),
            ((9_000, Err(TimedOut)), (160, Ok(Tcp)), (start + 160, Ok(Tcp))),
            ((10, Err(ConnectionReset)), (160, Ok(Tcp)), (170, Ok(Tcp))),
            ((start + 10, Err(ConnectionReset)), (160, Ok(Tcp)), (start + 160, Ok(Tcp))),
            ((80, Err(ConnectionRefused)), (160, Ok(Tcp)), (80, Err(ConnectionRefused))),
            (
                (9_000, Err(TimedOut)),
                (80, Err(ConnectionReset)),
                (start + 80, Err(ConnectionReset)),
            ),
        ] {
            let began = Instant::now();
            let outcome = race(after(quic.0, quic.1), QUIC_HEAD_START, after(tcp.0, tcp.1)).await;
            let took = began.elapsed().as_millis() as u64;
            assert_eq!((took, outcome.map_err(|error| error.kind())), wanted);
        }
    }

    /// Real sockets on a network that has no IPv6.
    struct Ipv4Only;

    impl Transport for Ipv4Only {
        fn dial(&self, address: SocketAddr) -> crate::Dialling {
            match address {
                SocketAddr::V4(_) => crate::Tcp.dial(address),
                SocketAddr::V6(_) => {
                    Box::pin(async { Err(io::ErrorKind::NetworkUnreachable.into()) })
                }
            }
        }

        fn accepted(&self, socket: tokio::net::TcpStream) -> io::Result<crate::Stream> {
            crate::Tcp.accepted(socket)
        }
    }

    #[tokio::test]
    async fn dials_tell_a_refusal_from_a_hang_up_and_from_a_missing_route() {
        let bind = || std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        // A bound socket that does not listen refuses, and no other test can take its port.
        let unserved = tokio::net::TcpSocket::new_v4().unwrap();
        unserved.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (closed, listener) = (unserved.local_addr().unwrap(), bind());
        let rude = listener.local_addr().unwrap();
        std::thread::spawn(move || drop(listener.accept()));
        let unroutable = SocketAddr::from((std::net::Ipv6Addr::LOCALHOST, closed.port()));
        for (addresses, reason) in [
            (vec![closed], CloseReason::Refused),
            (vec![rude], CloseReason::Reset),
            (vec![unroutable], CloseReason::Local),
            (vec![closed, unroutable], CloseReason::Refused),
            (vec![], CloseReason::Local),
        ] {
            let endpoints = addresses.iter().map(|&address| address.into()).collect();
            let route = Route { endpoints, keys: Keys::default(), over: Over::Tcp, private: true };
            let error = Dialler::new(Arc::new(Ipv4Only), None).dial(&route).await.err().unwrap();
            assert_eq!(close::of_dial(&error), reason, "{error}");
        }
    }

    /// Drops every packet, except to port 9, where it notes the time and refuses.
    struct Silent(std::sync::Mutex<Option<Instant>>);

    impl Transport for Silent {
        fn dial(&self, address: SocketAddr) -> crate::Dialling {
            if address.port() != 9 {
                return Box::pin(std::future::pending());
            }
            *self.0.lock().unwrap() = Some(Instant::now());
            Box::pin(async { Err(ConnectionRefused.into()) })
        }

        fn accepted(&self, socket: tokio::net::TcpStream) -> io::Result<crate::Stream> {
            crate::Tcp.accepted(socket)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_last_of_eight_addresses_is_tried_in_time_though_the_others_are_silent() {
        let transport = Arc::new(Silent(None.into()));
        let endpoints =
            (2..=9).map(|port| SocketAddr::from(([127, 0, 0, 1], port)).into()).collect();
        let route = Route { endpoints, keys: Keys::default(), over: Over::Tcp, private: true };
        let began = Instant::now();
        assert!(Dialler::new(transport.clone(), None).dial(&route).await.is_err());
        let tried_after = transport.0.lock().unwrap().unwrap() - began;
        assert!(tried_after < Duration::from_secs(5), "{tried_after:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_provider_has_the_eight_seconds_that_a_round_gives_it() {
        let endpoints = vec![SocketAddr::from(([127, 0, 0, 1], 2)).into()];
        let route = Route { endpoints, keys: Keys::default(), over: Over::Tcp, private: true };
        let began = Instant::now();
        assert!(Dialler::new(Arc::new(Silent(None.into())), None).dial(&route).await.is_err());
        assert_eq!(began.elapsed().as_secs(), 8);
    }

    #[test]
    fn quic_loses_its_head_start_where_tcp_has_won_until_it_wins_again() {
        let [first, second, other] = [1, 2, 3].map(|host| SocketAddr::from(([127, 0, 0, host], 1)));
        let mut fallbacks = Fallbacks::default();
        for (address, winner, has_head_start) in [
            (first, Tcp, [false, true, true]),
            (second, Tcp, [false, false, false]),
            (second, Quic, [false, true, true]),
            (first, Quic, [true, true, true]),
        ] {
            fallbacks.note(address, winner);
            let starts = [first, second, other].map(|it| !fallbacks.head_start(it).is_zero());
            assert_eq!(starts, has_head_start);
        }
        (0..1_000).for_each(|port| fallbacks.note((first.ip(), port).into(), Tcp));
        assert_eq!(fallbacks.addresses.len(), TCP_ONLY_ADDRESSES);
    }
}
