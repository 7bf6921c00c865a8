//! A UDP socket of the system's.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::task::{Context, Poll, ready};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{SockRef, Socket};
use tokio::io::Interest;
use tokio::net::UdpSocket;

use crate::hooks::{Batch, Datagrams};
use crate::limits::{BOUNCES, PUNCH_HOPS, UDP_RECEIVE_BYTES};

/// The kernel joins datagrams from one sender up to this size.
const BATCH_BYTES: usize = 1 << 16;

/// A first byte that begins with 1100, after the UDP header (RFC 9000, section 17.2.2).
const QUIC_INITIAL: [u8; 3] = [8, 0xf0, 0xc0];

/// The system's socket. Its addresses are canonical, so an IPv4 peer never appears as an IPv6 one.
pub struct Udp {
    socket: UdpSocket,
    state: UdpSocketState,
    is_ipv6: bool,
    received: Box<[u8]>,
    bounces: Vec<SocketAddr>,
}

impl Udp {
    /// Joins the current runtime.
    pub fn new(socket: std::net::UdpSocket) -> io::Result<Self> {
        let state = UdpSocketState::new((&socket).into())?;
        // The system may grant less, which costs only lost datagrams while the node is busy.
        let _ = SockRef::from(&socket).set_recv_buffer_size(UDP_RECEIVE_BYTES);
        // Without ICMP errors, a peer that is gone takes longer to notice.
        #[cfg(unix)]
        let _ = state.enable_transport_errors((&socket).into());
        let is_ipv6 = socket.local_addr()?.is_ipv6();
        let received = vec![0; BATCH_BYTES].into();
        Ok(Self {
            socket: UdpSocket::from_std(socket)?,
            state,
            is_ipv6,
            received,
            bounces: Vec::new(),
        })
    }

    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Whether a call has failed only in order to report ICMP errors, which Linux does with
    /// whichever call comes next. They take up the socket's buffer until they are read.
    fn has_bounced(&mut self) -> bool {
        let mut count = 0;
        for to in std::iter::from_fn(|| crate::platform::next_bounce(&self.socket)).take(BOUNCES) {
            count += 1;
            let to = SocketAddr::new(to.ip().to_canonical(), to.port());
            self.bounces.extend((self.bounces.len() < BOUNCES).then_some(to));
        }
        count > 0
    }

    /// An IPv6 socket reaches IPv4 peers at their mapped addresses.
    fn destination(&self, address: SocketAddr) -> SocketAddr {
        match address.ip() {
            IpAddr::V4(ip) if self.is_ipv6 => (ip.to_ipv6_mapped(), address.port()).into(),
            _ => address,
        }
    }
}

impl Datagrams for Udp {
    fn poll_receive(&mut self, cx: &mut Context) -> Poll<io::Result<Batch<'_>>> {
        let mut meta = [RecvMeta::default()];
        loop {
            ready!(self.socket.poll_recv_ready(cx))?;
            let buffers = &mut [IoSliceMut::new(&mut self.received)];
            let receive = || self.state.recv((&self.socket).into(), buffers, &mut meta);
            match self.socket.try_io(Interest::READABLE, receive) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                received => break received.map(drop).inspect_err(|_| _ = self.has_bounced())?,
            }
        }
        let [RecvMeta { mut addr, len, stride, dst_ip, .. }] = meta;
        addr.set_ip(addr.ip().to_canonical());
        Poll::Ready(Ok(Batch { remote: addr, local: dst_ip, bytes: &self.received[..len], stride }))
    }

    fn poll_send(&mut self, cx: &mut Context, batch: Batch) -> Poll<io::Result<()>> {
        let transmit = Transmit {
            destination: self.destination(batch.remote),
            ecn: None,
            contents: batch.bytes,
            segment_size: Some(batch.stride),
            src_ip: batch.local,
        };
        // One more try at most, or a flood of forged errors could hold the thread here.
        let mut may_retry = true;
        loop {
            ready!(self.socket.poll_send_ready(cx))?;
            let send = || self.state.try_send((&self.socket).into(), &transmit);
            match self.socket.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(_) if self.has_bounced() && std::mem::take(&mut may_retry) => {}
                sent => return Poll::Ready(sent),
            }
        }
    }

    fn most_in_batch(&self) -> usize {
        self.state.max_gso_segments()
    }

    fn punch(&mut self, to: SocketAddr) -> io::Result<()> {
        // The last punch has drawn an ICMP error, which would fail this one.
        self.has_bounced();
        let limits: &[_] = if self.is_ipv6 { &[IPV4_HOPS, IPV6_HOPS] } else { &[IPV4_HOPS] };
        let (socket, to) = (SockRef::from(&self.socket), self.destination(to).into());
        // Nothing else can send in between, since this holds the only reference to the socket.
        with_punch_hops(&socket, limits, || socket.send_to(&[0], &to).map(drop))
    }

    fn drop_initials(&mut self, drop: bool) {
        // Without the filter, the node reads them and drops them itself.
        let _ = crate::platform::drop_packets((&self.socket).into(), drop.then_some(QUIC_INITIAL));
    }

    fn take_bounce(&mut self) -> Option<SocketAddr> {
        self.bounces.pop()
    }
}

/// How to read and to set one of a socket's hop limits.
type HopLimit = (fn(&Socket) -> io::Result<u32>, fn(&Socket, u32) -> io::Result<()>);

const IPV4_HOPS: HopLimit = (Socket::ttl_v4, Socket::set_ttl_v4);
const IPV6_HOPS: HopLimit = (Socket::unicast_hops_v6, Socket::set_unicast_hops_v6);

/// Lowers each of the `limits` that the system allows, for the time of `send`. From an IPv6 socket to
/// an IPv4 peer Linux goes by the IPv4 limit, while macOS refuses that one and goes by the other.
fn with_punch_hops<T>(
    socket: &Socket,
    limits: &[HopLimit],
    send: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    let lower = |&(get, set): &HopLimit| {
        let usual = get(socket).ok()?;
        set(socket, PUNCH_HOPS).ok().map(|()| (set, usual))
    };
    let lowered = Vec::from_iter(limits.iter().filter_map(lower));
    if lowered.is_empty() {
        return Err(io::Error::other("the system lets no hop limit be set"));
    }
    let sent = send();
    // Backwards, since a system may keep one value for both.
    lowered.into_iter().rev().try_for_each(|(set, usual)| set(socket, usual)).and(sent)
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    fn bind() -> Udp {
        Udp::new(std::net::UdpSocket::bind("127.0.0.1:0").unwrap()).unwrap()
    }

    #[test]
    fn a_punch_needs_only_one_of_the_hop_limits() {
        const REFUSED: HopLimit = (|_| Ok(64), |_, _| Err(io::ErrorKind::InvalidInput.into()));
        let socket = Socket::from(std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        let usual = socket.ttl_v4().unwrap();
        let hops = |limits: &[_]| with_punch_hops(&socket, limits, || socket.ttl_v4()).ok();
        assert_eq!(hops(&[REFUSED, IPV4_HOPS]), Some(PUNCH_HOPS));
        assert_eq!(hops(&[IPV4_HOPS, IPV4_HOPS]), Some(PUNCH_HOPS));
        assert_eq!((hops(&[REFUSED]), socket.ttl_v4().unwrap()), (None, usual));
    }

    #[tokio::test]
    async fn a_batch_arrives_as_its_datagrams_and_a_punch_leaves_the_usual_hop_limit() {
        punch_and_send(bind(), bind()).await;
    }

    #[tokio::test]
    async fn an_ipv6_socket_punches_and_sends_to_an_ipv4_peer() {
        let address = "[::ffff:127.0.0.1]:0".parse().unwrap();
        let bind = || Udp::new(crate::net::bind_udp_at(address).unwrap()).unwrap();
        punch_and_send(bind(), bind()).await;
    }

    async fn punch_and_send(mut near: Udp, mut far: Udp) {
        let port = |udp: &Udp| udp.local_address().unwrap().port();
        let [from, to] = [&near, &far].map(|udp| SocketAddr::from(([127, 0, 0, 1], port(udp))));
        let hops = |udp: &Udp| {
            [IPV4_HOPS, IPV6_HOPS].map(|(get, _)| get(&SockRef::from(&udp.socket)).ok())
        };
        let usual = hops(&near);
        near.punch(to).unwrap();
        assert_eq!(hops(&near), usual);
        for bytes in [1, 1, 1, 2, 2].chunks(3 * near.most_in_batch()) {
            let batch = Batch { remote: to, local: None, bytes, stride: 3 };
            poll_fn(|cx| near.poll_send(cx, batch)).await.unwrap();
        }

        let mut arrived = Vec::new();
        while arrived.len() < 3 {
            let note = |batch: Batch| {
                assert_eq!(batch.remote, from);
                Vec::from_iter(batch.datagrams().map(<[u8]>::to_vec))
            };
            arrived.extend(poll_fn(|cx| far.poll_receive(cx).map_ok(note)).await.unwrap());
        }
        assert_eq!(arrived, [&[0][..], &[1, 1, 1], &[2, 2]]);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn the_filter_drops_only_first_packets_and_only_while_it_is_set() {
        let (near, mut far) = (std::net::UdpSocket::bind("127.0.0.1:0").unwrap(), bind());
        let [initial, handshake, short] = [0xc3, 0xe3, 0x43];
        for (drop, wanted) in
            [(true, &[handshake, short][..]), (false, &[initial, handshake, short])]
        {
            far.drop_initials(drop);
            for first in [initial, handshake, short] {
                near.send_to(&[first], far.local_address().unwrap()).unwrap();
            }
            for &first in wanted {
                let read = poll_fn(|cx| far.poll_receive(cx).map_ok(|batch| batch.bytes[0]));
                assert_eq!(read.await.unwrap(), first);
            }
        }
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_datagram_that_reaches_no_socket_is_reported_and_costs_the_next_one_nothing() {
        let (mut near, mut far) = (bind(), bind());
        // A connected socket takes datagrams from its one peer, and keeps the port from other tests.
        let closed = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        closed.connect(closed.local_addr().unwrap()).unwrap();
        let [nobody, to] = [closed.local_addr(), far.local_address()].map(Result::unwrap);
        let mut bounce = None;
        while bounce.is_none() {
            for remote in [nobody, to] {
                let batch = Batch { remote, local: None, bytes: &[1], stride: 1 };
                poll_fn(|cx| near.poll_send(cx, batch)).await.unwrap();
            }
            poll_fn(|cx| far.poll_receive(cx).map_ok(drop)).await.unwrap();
            bounce = near.take_bounce();
        }
        assert_eq!(bounce, Some(nobody));
    }
}
