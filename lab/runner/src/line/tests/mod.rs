//! Only lower bounds on time are asserted: a loaded machine can make a line slower, never faster.

use std::net::{IpAddr, Ipv4Addr};

use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::time::{Instant, timeout};

use super::*;

mod homes;

const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
const OUTSIDE: SocketAddr = SocketAddr::new(LOOPBACK, 7413);
const FAST: u64 = 1_000_000_000;

fn line(up_bytes_per_s: u64, down_bytes_per_s: u64, delay_ms: u64) -> Line {
    let speed = Speed { up_bytes_per_s, down_bytes_per_s, delay: Duration::from_millis(delay_ms) };
    Line::new(speed, Router::Open, OUTSIDE, None)
}

async fn connect(from: &Line, to: &Line) -> (ShapedStream, ShapedStream, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let near = from.dial(address).await.unwrap();
    (near, to.accepted(listener.accept().await.unwrap().0).unwrap(), address)
}

/// Sends `len` bytes over each of `sockets` connections at once, and checks what arrives.
async fn transfer(from: &Line, to: &Line, sockets: usize, len: usize) -> Duration {
    let data: Bytes = (0..len).map(|i| (i % 251) as u8).collect();
    let start = Instant::now();
    let mut receivers = Vec::new();
    for _ in 0..sockets {
        let (mut near, mut far, _) = connect(from, to).await;
        let data = data.clone();
        // The writer is dropped with bytes still on the line.
        tokio::spawn(async move { near.write_all(&data).await.unwrap() });
        receivers.push(tokio::spawn(async move {
            let mut got = Vec::new();
            far.read_to_end(&mut got).await.unwrap();
            got
        }));
    }
    for receiver in receivers {
        assert!(receiver.await.unwrap() == data);
    }
    start.elapsed()
}

#[tokio::test]
async fn sockets_share_one_uplink() {
    let (from, to) = (line(2_000_000, FAST, 1), line(FAST, FAST, 1));
    assert!(transfer(&from, &to, 4, 150_000).await >= Duration::from_millis(300));
    assert_eq!(from.traffic(), Traffic { sent: 600_000, received: 0 });
    assert_eq!(to.traffic(), Traffic { sent: 0, received: 600_000 });
}

#[tokio::test]
async fn sockets_share_one_downlink() {
    let (from, to) = (line(FAST, FAST, 1), line(FAST, 2_000_000, 1));
    assert!(transfer(&from, &to, 4, 150_000).await >= Duration::from_millis(290));
}

#[tokio::test]
async fn connecting_takes_a_round_trip_and_a_byte_takes_half() {
    let (from, to) = (line(FAST, FAST, 50), line(FAST, FAST, 50));
    assert!(transfer(&from, &to, 1, 1).await >= Duration::from_millis(150));
}

#[tokio::test]
async fn a_reader_that_stops_stops_the_writer() {
    let (from, to) = (line(20_000_000, FAST, 1), line(FAST, FAST, 1));
    let (mut near, _far, _) = connect(&from, &to).await;
    let flood = vec![0; 4_000_000];
    assert!(timeout(Duration::from_millis(500), near.write_all(&flood)).await.is_err());
    assert!(from.traffic().sent < 1_000_000);
}

#[tokio::test]
async fn a_partition_holds_both_directions_and_new_connections_until_it_heals() {
    let (from, to) = (line(FAST, FAST, 1), line(FAST, FAST, 1));
    let (mut near, mut far, address) = connect(&from, &to).await;
    from.set_unreachable([address].into());
    near.write_u8(1).await.unwrap();
    far.write_u8(2).await.unwrap();
    let wait = Duration::from_millis(100);
    assert!(timeout(wait, near.read_u8()).await.is_err());
    assert!(timeout(wait, far.read_u8()).await.is_err());
    assert!(timeout(wait, from.dial(address)).await.is_err());
    from.set_unreachable(HashSet::new());
    assert_eq!((far.read_u8().await.unwrap(), near.read_u8().await.unwrap()), (1, 2));
}

#[tokio::test]
async fn chunks_that_waited_arrive_in_order_and_then_the_stream_ends() {
    let (from, to) = (line(FAST, FAST, 1), line(FAST, FAST, 1));
    let (mut near, mut far, address) = connect(&from, &to).await;
    from.set_unreachable([address].into());
    for byte in 0..20 {
        near.write_u8(byte).await.unwrap();
    }
    near.shutdown().await.unwrap();
    assert!(timeout(Duration::from_millis(50), far.read_u8()).await.is_err());
    from.set_unreachable(HashSet::new());
    let mut got = Vec::new();
    far.read_to_end(&mut got).await.unwrap();
    assert_eq!(got, Vec::from_iter(0..20));
}

/// Prints how close the line comes to its nominal figures.
#[tokio::test]
#[ignore = "a measurement"]
async fn accuracy() {
    for (up, down, sockets) in [(20, 100, 1), (20, 100, 16), (100, 1000, 64), (1000, 100, 8)] {
        let [up, down] = [up, down].map(|mbit| mbit * 125_000);
        let len = 2 * up.min(down) as usize / sockets;
        let took = transfer(&line(up, FAST, 0), &line(FAST, down, 0), sockets, len).await;
        println!("up {up} B/s, down {down} B/s, {sockets} sockets: 2 s of bytes took {took:.3?}");
    }
}
