//! Datagrams, routers and windows.

use kestrel_node::{Batch, Udp};
use kestrel_scenario::Tcp;

use super::*;
use crate::line::router::HOLE_LIFE;

const CLEAN: kestrel_scenario::Line =
    kestrel_scenario::Line { down_mbit: 8e3, up_mbit: 8e3, round_trip_ms: 2, loss: 0.0 };
/// How long a test waits for a datagram that must not come.
const SILENCE: Duration = Duration::from_millis(100);

fn home(router: Router, line: kestrel_scenario::Line, listener: Option<SocketAddr>) -> Line {
    let listeners =
        Listeners::Listed(listener.into_iter().map(|address| (address, line)).collect());
    let delay = Duration::from_millis(line.round_trip_ms.into()) / 2;
    let speed = Speed { up_bytes_per_s: FAST, down_bytes_per_s: FAST, delay };
    Line::new(speed, router, OUTSIDE, Some(Home { line, router, tcp: Tcp::Cubic, listeners }))
}

struct Host {
    socket: ShapedDatagrams,
    address: SocketAddr,
}

impl Host {
    fn on(line: &Line) -> Self {
        let socket = Udp::new(std::net::UdpSocket::bind((LOOPBACK, 0)).unwrap()).unwrap();
        let address = socket.local_address().unwrap();
        Self { socket: line.datagrams(Box::new(socket)), address }
    }

    fn behind(router: Router) -> Self {
        Self::on(&home(router, CLEAN, None))
    }

    async fn send(&mut self, remote: SocketAddr, bytes: &[u8]) {
        let batch = Batch { remote, local: None, bytes, stride: bytes.len() };
        poll_fn(|cx| self.socket.poll_send(cx, batch)).await.unwrap();
    }

    /// The sender of the next batch, and its bytes.
    async fn hear(&mut self) -> (SocketAddr, Vec<u8>) {
        let copy = |batch: Batch| (batch.remote, batch.bytes.to_vec());
        poll_fn(|cx| self.socket.poll_receive(cx).map_ok(copy)).await.unwrap()
    }

    async fn hears_nothing(&mut self) -> bool {
        timeout(SILENCE, self.hear()).await.is_err()
    }

    /// The bytes that arrive, until `from` has sent a datagram of one byte that gets through.
    async fn drain(&mut self, from: &mut Host) -> usize {
        let mut total = 0;
        loop {
            match timeout(SILENCE, self.hear()).await {
                Ok((_, bytes)) if bytes.len() == 1 => return total,
                Ok((_, bytes)) => total += bytes.len(),
                Err(_) => from.send(self.address, &[0]).await,
            }
        }
    }
}

#[tokio::test]
async fn a_punchable_router_shows_one_port_and_admits_only_those_it_has_sent_to() {
    for router in [Router::Punchable, Router::Mapping] {
        let line = home(router, CLEAN, None);
        let mut node = Host::on(&line);
        let [mut friend, mut stranger] = [Router::Open; 2].map(Host::behind);
        node.send(friend.address, &[1]).await;
        assert_eq!(friend.hear().await.0, node.address);
        stranger.send(node.address, &[2]).await;
        assert!(node.hears_nothing().await);
        friend.send(node.address, &[3]).await;
        assert_eq!(node.hear().await, (friend.address, vec![3]));

        node.socket.punch(stranger.address).unwrap();
        assert!(stranger.hears_nothing().await);
        stranger.send(node.address, &[4]).await;
        assert_eq!(node.hear().await, (stranger.address, vec![4]));

        friend.send(node.address, &[5]).await;
        sleep(SILENCE).await;
        let (mut arriving, later) = (Default::default(), Instant::now() + HOLE_LIFE);
        let mut cx = std::task::Context::from_waker(std::task::Waker::noop());
        line.wire().receive_datagrams(None, &mut cx, later, &mut arriving);
        assert!(arriving.is_empty());
    }
}

#[tokio::test]
async fn a_router_with_random_ports_admits_each_peer_only_at_its_own() {
    let [mut node, mut one, mut other] =
        [Router::RandomPorts, Router::Open, Router::Open].map(Host::behind);
    node.send(one.address, &[1]).await;
    node.send(other.address, &[1]).await;
    let (first, second) = (one.hear().await.0, other.hear().await.0);
    assert!(first != second && first != node.address && second != node.address);
    other.send(first, &[2]).await;
    other.send(node.address, &[2]).await;
    assert!(node.hears_nothing().await);
    one.send(first, &[3]).await;
    assert_eq!(node.hear().await, (one.address, vec![3]));
}

#[tokio::test]
async fn a_router_that_blocks_udp_passes_none_either_way() {
    let [mut node, mut peer] = [Router::NoUdp, Router::Open].map(Host::behind);
    node.send(peer.address, &[1]).await;
    peer.send(node.address, &[2]).await;
    assert!(peer.hears_nothing().await && node.hears_nothing().await);
}

#[tokio::test]
async fn only_an_open_router_or_a_mapped_port_takes_a_tcp_caller() {
    let listener = TcpListener::bind((LOOPBACK, 0)).await.unwrap();
    let address = listener.local_addr().unwrap();
    assert!(timeout(SILENCE, home(Router::Open, CLEAN, None).dial(address)).await.is_err());
    for (router, asks, takes) in [
        (Router::Open, false, true),
        (Router::Mapping, false, false),
        (Router::Mapping, true, true),
        (Router::Punchable, true, false),
    ] {
        let callee = home(router, CLEAN, None);
        if asks {
            assert_eq!(callee.map_port(), takes.then_some(OUTSIDE.port()));
        }
        let _near = home(Router::NoUdp, CLEAN, Some(address)).dial(address).await.unwrap();
        let caller = listener.accept().await.unwrap().0;
        assert_eq!(callee.accepted(caller).is_ok(), takes);
    }
}

#[tokio::test]
async fn a_mapped_port_takes_datagrams_from_strangers() {
    let line = home(Router::Mapping, CLEAN, None);
    let (mut node, mut stranger) = (Host::on(&line), Host::behind(Router::Open));
    line.map_port();
    stranger.send(node.address, &[1]).await;
    assert_eq!(node.hear().await, (stranger.address, vec![1]));
}

#[tokio::test]
async fn a_caller_without_a_card_is_dropped() {
    let listener = TcpListener::bind((LOOPBACK, 0)).await.unwrap();
    let mut stray = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    // These bytes would read as a line so slow that a segment's time overflows.
    stray.write_all(&[1; 64]).await.unwrap();
    let caller = listener.accept().await.unwrap().0;
    let mut far = home(Router::Open, CLEAN, None).accepted(caller).unwrap();
    assert_eq!(far.read_u8().await.unwrap_err().kind(), io::ErrorKind::InvalidData);
}

#[tokio::test]
async fn both_lines_lose_datagrams() {
    let lossy = kestrel_scenario::Line { loss: 0.2, ..CLEAN };
    let [mut from, mut to] = [(); 2].map(|()| Host::on(&home(Router::Open, lossy, None)));
    let mut arrived = 0;
    // Few enough at a time that no kernel's buffer overflows.
    for _ in 0..10 {
        for _ in 0..100 {
            from.send(to.address, &[0; 2]).await;
        }
        arrived += to.drain(&mut from).await / 2;
    }
    // 640 are expected, with a deviation of 15. One line alone would pass 800.
    assert!((550..730).contains(&arrived), "{arrived}");
}

#[tokio::test]
async fn datagrams_take_their_time_and_overflow_the_buffer_of_either_direction() {
    for (up, down) in [(50_000, FAST), (FAST, 50_000)] {
        let (mut from, mut to) = (Host::on(&line(up, FAST, 1)), Host::on(&line(FAST, down, 1)));
        let start = Instant::now();
        for _ in 0..90 {
            from.send(to.address, &[0; 1000]).await;
        }
        // The line makes room while the test sends and while the receiver waits for its first turn.
        let first = to.hear().await.1.len();
        let most = 67_000.0 + 50_000.0 * start.elapsed().as_secs_f64();
        let arrived = (first + to.drain(&mut from).await) as f64;
        assert!((65_000.0..most).contains(&arrived), "{arrived}");
        assert!(start.elapsed() >= Duration::from_secs_f64(arrived / 51_000.0));
    }
}

#[tokio::test]
async fn a_partition_or_a_sleep_loses_datagrams_both_ways() {
    let (near, far) = (line(FAST, FAST, 1), line(FAST, FAST, 1));
    let (mut node, mut peer) = (Host::on(&near), Host::on(&far));
    for sleeps in [false, true] {
        near.set_asleep(sleeps);
        near.set_unreachable((!sleeps).then_some(peer.address).into_iter().collect());
        node.send(peer.address, &[1]).await;
        peer.send(node.address, &[2]).await;
        assert!(peer.hears_nothing().await && node.hears_nothing().await);
    }
    near.set_asleep(false);
    node.send(peer.address, &[3]).await;
    assert_eq!(peer.hear().await.1, [3]);
    peer.send(node.address, &[4]).await;
    assert_eq!(node.hear().await.1, [4]);
}

/// How long a callee takes to send `len` bytes, from the dial on.
async fn download(line: kestrel_scenario::Line, len: usize) -> Duration {
    let listener = TcpListener::bind((LOOPBACK, 0)).await.unwrap();
    let address = listener.local_addr().unwrap();
    let (data, start) = (Vec::from_iter((0..len).map(|i| (i % 251) as u8)), Instant::now());
    let mut near = home(Router::NoUdp, line, Some(address)).dial(address).await.unwrap();
    let caller = listener.accept().await.unwrap().0;
    let callee = home(Router::Open, line, None);
    // With luck, slow start would send most of the bytes before its first loss.
    callee.wire().rng = rand::SeedableRng::seed_from_u64(1);
    let mut far = callee.accepted(caller).unwrap();
    near.write_u8(7).await.unwrap();
    assert_eq!(far.read_u8().await.unwrap(), 7);
    let mut got = Vec::new();
    let send = async {
        far.write_all(&data).await?;
        far.shutdown().await
    };
    tokio::try_join!(send, near.read_to_end(&mut got)).unwrap();
    assert!(got == data);
    start.elapsed()
}

#[tokio::test]
async fn a_stream_starts_slowly() {
    // The dial and the request take two round trips, and windows of 10, 20 and 40 segments three more.
    let took = download(kestrel_scenario::Line { round_trip_ms: 100, ..CLEAN }, 110_000).await;
    assert!(took >= Duration::from_millis(500), "{took:?}");
}

#[tokio::test]
async fn loss_holds_a_stream_to_a_small_window_and_every_byte_arrives() {
    // At 2% loss a window averages 9 segments, so these take 230 round trips. With no loss, 8.
    let lossy = kestrel_scenario::Line { round_trip_ms: 10, loss: 0.01, ..CLEAN };
    let took = download(lossy, 3_000_000).await;
    assert!(took >= Duration::from_millis(1_000), "{took:?}");
}

/// Prints the rate of one stream beside that of Mathis and others, 1997.
#[tokio::test]
#[ignore = "a measurement"]
async fn accuracy_under_loss() {
    let cable = kestrel_scenario::Line { loss: 0.005, ..kestrel_scenario::Line::LAPTOP };
    let mbit = 8.0 * 8.0 / download(cable, 8_000_000).await.as_secs_f64();
    println!("1% loss, 80 ms: {mbit:.2} Mbit/s, where the formula gives 1.77");
}
