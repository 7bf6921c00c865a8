//! Calling another node, over QUIC where that works and over TCP where it does not.

mod fallbacks;
mod nat64;
mod resolver;
mod undelivered;

use std::cell::{Cell, RefCell, RefMut};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use kestrel_network::{Endpoint, is_public};
use kestrel_protocol::Transport::{Quic, Tcp};
use tokio::time::{Instant, sleep, timeout};

use self::fallbacks::Fallbacks;
use self::nat64::Prefix;
use self::resolver::Resolver;
pub use self::undelivered::{Received, Undelivered};
use super::tls::{self, Keys};
use super::{Secured, close, quic};
use crate::Transport;
use crate::limits::{
    ADDRESS_HEAD_START, DIAL_TIMEOUT, PROMPT_HANDSHAKES, QUIC_HEAD_START, SECOND_SYN_AFTER,
    TCP_HEAD_START,
};

const NO_ADDRESS: &str = "it has no address that this network allows";

/// Whom to call.
pub struct Route {
    pub endpoints: Vec<Endpoint>,
    pub keys: Keys,
    pub over: Over,
    /// Whether loopback and private addresses may be called.
    pub private: bool,
}

impl Route {
    /// A provider chooses its own address, and must not be able to aim nodes at their home networks.
    fn allows(&self, ip: IpAddr) -> bool {
        let translated = match ip {
            IpAddr::V6(ip) => Prefix::WELL_KNOWN.extract(ip),
            IpAddr::V4(_) => None,
        };
        self.private || is_public(translated.map_or(ip, IpAddr::V4))
    }
}

#[derive(Clone, Copy)]
pub enum Over {
    Either,
    Quic,
    Tcp,
}

pub struct Dialler {
    transport: Arc<dyn Transport>,
    quic: Option<quic::Quic>,
    resolver: Resolver,
    fallbacks: RefCell<Fallbacks>,
    starts_with_ipv6: Cell<bool>,
}

impl Dialler {
    pub fn new(transport: Arc<dyn Transport>, quic: Option<quic::Quic>) -> Self {
        let (resolver, fallbacks, starts_with_ipv6) = Default::default();
        Self { transport, quic, resolver, fallbacks, starts_with_ipv6 }
    }

    /// Tries the endpoints in their order, without waiting long for any. The IP versions take turns,
    /// within a dial and from one to the next, so that providers learn both of a relay's addresses.
    pub async fn dial(&self, route: &Route) -> io::Result<Secured> {
        let ipv6 = self.starts_with_ipv6.replace(!self.starts_with_ipv6.get());
        let endpoints = interleave(&route.endpoints, |endpoint| match endpoint {
            Endpoint::Ip(address) => address.is_ipv6() == ipv6,
            Endpoint::Name(..) => true,
        });
        first_success(endpoints.map(|endpoint| self.dial_endpoint(endpoint, ipv6, route))).await
    }

    async fn dial_endpoint(
        &self,
        endpoint: &Endpoint,
        starts_with_ipv6: bool,
        route: &Route,
    ) -> io::Result<Secured> {
        if let Some(proxy) = self.transport.proxy() {
            return match route.private || !endpoint.is_private() {
                true => timeout(DIAL_TIMEOUT, proxy.call(endpoint, &route.keys)).await?,
                false => Err(io::Error::other(NO_ADDRESS)),
            };
        }
        let (ips, port) = match endpoint {
            // No name server may be asked for it (RFC 7686).
            _ if endpoint.is_onion() => {
                return Err(io::Error::other(format!("only Tor can reach {endpoint}")));
            }
            Endpoint::Ip(address) => (vec![address.ip()], address.port()),
            Endpoint::Name(host, port) => (self.resolver.resolve(host).await?, *port),
        };
        let ips = interleave(&ips, |ip| ip.is_ipv6() == starts_with_ipv6);
        first_success(ips.map(|ip| self.dial_address((ip.to_canonical(), port).into(), route)))
            .await
    }

    /// Where to send a datagram by this route, with the IP versions in turn. It waits for a name server only if it
    /// knows no address yet.
    pub async fn addresses(&self, route: &Route) -> Vec<SocketAddr> {
        let (mut found, mut look_ups) = (Vec::new(), FuturesUnordered::new());
        for endpoint in route.endpoints.iter().filter(|endpoint| !endpoint.is_onion()) {
            match endpoint {
                Endpoint::Ip(address) => found.push(*address),
                Endpoint::Name(host, port) => look_ups.push(async move {
                    let ips = self.resolver.resolve_within(host, Duration::ZERO).await;
                    ips.into_iter().flatten().map(|ip| SocketAddr::new(ip, *port))
                }),
            }
        }
        loop {
            let next = if found.is_empty() {
                look_ups.next().await
            } else {
                look_ups.next().now_or_never().flatten()
            };
            let Some(resolved) = next else { break };
            found.extend(resolved);
        }
        let ipv6 = self.starts_with_ipv6.replace(!self.starts_with_ipv6.get());
        let mut addresses = Vec::new();
        for address in interleave(&found, |address| address.is_ipv6() == ipv6) {
            let ip = address.ip().to_canonical();
            if route.allows(ip) {
                addresses.push(SocketAddr::new(self.routable(ip).await, address.port()));
            }
        }
        addresses
    }

    async fn dial_address(&self, address: SocketAddr, route: &Route) -> io::Result<Secured> {
        if !route.allows(address.ip()) {
            return Err(io::Error::other(NO_ADDRESS));
        }
        let address = SocketAddr::new(self.routable(address.ip()).await, address.port());
        let outcome = timeout(DIAL_TIMEOUT, self.call(address, route)).await;
        let outcome = outcome.unwrap_or_else(|late| Err(late.into()));
        outcome.map_err(|error| io::Error::new(error.kind(), format!("{address}: {error}")))
    }

    /// On a network with only IPv6, a public IPv4 host is reached through the network's translator.
    async fn routable(&self, ip: IpAddr) -> IpAddr {
        let has_route = |ip: IpAddr| super::source_for((ip, 1).into()).is_some();
        if let IpAddr::V4(ipv4) = ip
            && is_public(ip)
            && !has_route(ip)
            && has_route(Prefix::WELL_KNOWN.embed(ipv4).into())
            && let Ok(answers) = self.resolver.resolve(nat64::DISCOVERY_NAME).await
            && let Some(prefix) = Prefix::discover(&answers)
        {
            return prefix.embed(ipv4).into();
        }
        ip
    }

    async fn call(&self, address: SocketAddr, route: &Route) -> io::Result<Secured> {
        let (keys, now) = (&route.keys, Instant::now());
        let tcp = self.call_over_tcp(address, keys);
        match (route.over, &self.quic) {
            (Over::Tcp, _) | (Over::Either, None) => tcp.await,
            (Over::Quic, None) => Err(io::Error::other("this node has no UDP socket")),
            (Over::Quic, _) if self.undelivered().is_udp_failing(now) => {
                Err(io::Error::other("this network holds up UDP"))
            }
            (Over::Quic, Some(quic)) => quic.dial(address, keys).await,
            (Over::Either, Some(quic)) => {
                let favourite = self.fallbacks.borrow().favourite(now, address);
                let quic = async {
                    if favourite == Some(Tcp) {
                        sleep(TCP_HEAD_START).await;
                    }
                    quic.dial(address, keys).await
                };
                let head_start =
                    if favourite == Some(Quic) { QUIC_HEAD_START } else { Duration::ZERO };
                let secured = race(quic, head_start, tcp).await?;
                self.fallbacks.borrow_mut().note_winner(address, secured.link.transport);
                Ok(secured)
            }
        }
    }

    async fn call_over_tcp(&self, address: SocketAddr, keys: &Keys) -> io::Result<Secured> {
        let (first, second) = (self.transport.dial(address), async {
            sleep(SECOND_SYN_AFTER).await;
            self.transport.dial(address).await
        });
        let has_only_tcp = self.fallbacks.borrow().has_only_tcp();
        let stream = tokio::select! {
            biased;
            stream = first => stream,
            stream = second, if has_only_tcp => stream,
        };
        tls::connect(stream?, address, keys).await
    }

    /// Whether TCP would serve better than a QUIC connection by this route, which has stalled. One handshake gets
    /// through a full line too, but several in a row meet its queue or its losses, and take longer than the `limit`.
    pub async fn would_tcp_serve(
        &self,
        address: SocketAddr,
        route: &Route,
        limit: Duration,
    ) -> bool {
        // Nobody can dial that peer over TCP, so what other hosts have shown decides.
        if let Over::Quic = route.over {
            return self.undelivered().is_udp_failing(Instant::now());
        }
        for _ in 0..PROMPT_HANDSHAKES {
            let Ok(Ok(_)) = timeout(limit, self.call_over_tcp(address, &route.keys)).await else {
                return false;
            };
        }
        true
    }

    pub fn undelivered(&self) -> RefMut<'_, Undelivered> {
        RefMut::map(self.fallbacks.borrow_mut(), |it| &mut it.undelivered)
    }

    /// A provider or a monitor has answered a datagram.
    pub fn note_datagram(&self) {
        self.fallbacks.borrow_mut().note_datagram();
    }

    /// A dial by TCP alone has reached a provider.
    pub fn note_tcp_visit(&self) {
        self.fallbacks.borrow_mut().note_tcp_visit();
    }

    /// What one network did to UDP says nothing about the next.
    pub fn note_moved(&self) {
        self.fallbacks.take();
    }
}

/// Takes in turn an item that is `preferred` and one that is not, and otherwise keeps their order.
fn interleave<T>(items: &[T], preferred: impl Fn(&T) -> bool) -> impl Iterator<Item = &T> {
    let (first, second): (Vec<_>, Vec<_>) = items.iter().partition(|item| preferred(item));
    (0..items.len()).flat_map(move |n| [first.get(n).copied(), second.get(n).copied()]).flatten()
}

/// Starts each attempt when another has failed, or [`ADDRESS_HEAD_START`] after the one before it.
/// An address that drops packets fails only by its time-out, and the whole dial has little longer.
async fn first_success<T, F: Future<Output = io::Result<T>>>(
    attempts: impl Iterator<Item = F>,
) -> io::Result<T> {
    let (mut waiting, mut running) = (attempts.peekable(), FuturesUnordered::new());
    let mut failure = io::Error::other(NO_ADDRESS);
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
pub async fn race<T>(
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

#[cfg(test)]
mod tests {
    use io::ErrorKind::{ConnectionRefused, ConnectionReset, TimedOut};
    use kestrel_protocol::CloseReason;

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

    /// A host whose calls take these many milliseconds, in turn.
    struct Delayed(std::sync::Mutex<std::array::IntoIter<u64, PROMPT_HANDSHAKES>>);

    impl Transport for Delayed {
        fn dial(&self, address: SocketAddr) -> crate::Dialling {
            let delay = Duration::from_millis(self.0.lock().unwrap().next().unwrap());
            let (near, far) = tokio::io::duplex(1 << 16);
            tokio::task::spawn_local(async move {
                sleep(delay).await;
                let _open = tls::tests::identity(1).accept(Box::new(far), address).await;
                std::future::pending::<()>().await
            });
            Box::pin(async { Ok(Box::new(near) as crate::Stream) })
        }

        fn accepted(&self, socket: tokio::net::TcpStream) -> io::Result<crate::Stream> {
            crate::Tcp.accepted(socket)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn tcp_would_serve_only_if_several_handshakes_in_a_row_are_prompt() {
        let route =
            Route { endpoints: vec![], keys: Keys::default(), over: Over::Either, private: true };
        for (delays, serves) in [([200; 3], true), ([200, 200, 400], false)] {
            let dialler = Dialler::new(Arc::new(Delayed(delays.into_iter().into())), None);
            let limit = Duration::from_millis(300);
            let test = dialler.would_tcp_serve(tls::tests::ADDRESS, &route, limit);
            assert_eq!(tokio::task::LocalSet::new().run_until(test).await, serves);
        }
    }

    /// Notes each address, and refuses.
    #[derive(Default)]
    struct Recording(std::sync::Mutex<Vec<String>>);

    impl Transport for Recording {
        fn dial(&self, address: SocketAddr) -> crate::Dialling {
            self.0.lock().unwrap().push(address.ip().to_string());
            Box::pin(async { Err(ConnectionRefused.into()) })
        }

        fn accepted(&self, socket: tokio::net::TcpStream) -> io::Result<crate::Stream> {
            crate::Tcp.accepted(socket)
        }
    }

    /// The addresses that two dials try, when a name has those given.
    async fn tried(addresses: &'static str, private: bool) -> String {
        let transport = Arc::new(Recording::default());
        let resolver = Resolver::new(Arc::new(move |_| {
            Ok(addresses.split(' ').map(|ip| ip.parse().unwrap()).collect())
        }));
        let dialler = Dialler { resolver, ..Dialler::new(transport.clone(), None) };
        let endpoints = vec![Endpoint::Name("p.example".into(), 7411)];
        let route = Route { endpoints, keys: Keys::default(), over: Over::Tcp, private };
        for _ in 0..2 {
            assert!(dialler.dial(&route).await.is_err());
        }
        transport.0.lock().unwrap().join(" ")
    }

    /// Loses the first connection's packets, and refuses the others.
    #[derive(Default)]
    struct LosingFirst(std::sync::atomic::AtomicBool);

    impl Transport for LosingFirst {
        fn dial(&self, _: SocketAddr) -> crate::Dialling {
            match self.0.swap(true, std::sync::atomic::Ordering::Relaxed) {
                false => Box::pin(std::future::pending()),
                true => Box::pin(async { Err(ConnectionRefused.into()) }),
            }
        }

        fn accepted(&self, socket: tokio::net::TcpStream) -> io::Result<crate::Stream> {
            crate::Tcp.accepted(socket)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_node_without_udp_repeats_a_lost_syn_early() {
        for (has_udp, takes) in [(false, SECOND_SYN_AFTER), (true, DIAL_TIMEOUT)] {
            let dialler = Dialler::new(Arc::new(LosingFirst::default()), None);
            has_udp.then(|| dialler.note_datagram());
            dialler.note_tcp_visit();
            let endpoints = vec![SocketAddr::from(([127, 0, 0, 1], 2)).into()];
            let route = Route { endpoints, keys: Keys::default(), over: Over::Tcp, private: true };
            let began = Instant::now();
            assert!(dialler.dial(&route).await.is_err());
            assert_eq!(began.elapsed(), takes);
        }
    }

    #[tokio::test]
    async fn the_ip_versions_take_turns() {
        assert_eq!(
            tried("fd00::1 fd00::2 10.0.0.1", true).await,
            "10.0.0.1 fd00::1 fd00::2 fd00::1 10.0.0.1 fd00::2"
        );
    }

    #[tokio::test]
    async fn a_translated_address_is_as_public_as_the_one_that_it_stands_for() {
        assert_eq!(
            tried("64:ff9b::192.168.1.1 fd00::1 64:ff9b::192.0.2.1", false).await,
            "64:ff9b::c000:201 64:ff9b::c000:201"
        );
    }
}
