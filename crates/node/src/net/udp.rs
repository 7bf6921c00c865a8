//! The node's one UDP socket.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::task::{Context, Poll, ready};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::UdpSocket;

use crate::hooks::{Batch, Datagrams};
use crate::limits::{PUNCH_HOPS, UDP_RECEIVE_BYTES};

/// The kernel joins datagrams from one sender up to this size.
const BATCH_BYTES: usize = 1 << 16;

/// The system's socket. Its addresses are canonical, so an IPv4 peer never appears as an IPv6 one.
pub struct Udp {
    socket: UdpSocket,
    state: UdpSocketState,
    is_ipv6: bool,
    received: Box<[u8]>,
}

impl Udp {
    /// Joins the current runtime.
    pub fn new(socket: std::net::UdpSocket) -> io::Result<Self> {
        let state = UdpSocketState::new((&socket).into())?;
        // The system may grant less, which costs only lost datagrams while the node is busy.
        let _ = SockRef::from(&socket).set_recv_buffer_size(UDP_RECEIVE_BYTES);
        let is_ipv6 = socket.local_addr()?.is_ipv6();
        let received = vec![0; BATCH_BYTES].into();
        Ok(Self { socket: UdpSocket::from_std(socket)?, state, is_ipv6, received })
    }

    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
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
                received => break received.map(drop)?,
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
        loop {
            ready!(self.socket.poll_send_ready(cx))?;
            let send = || self.state.try_send((&self.socket).into(), &transmit);
            match self.socket.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                sent => return Poll::Ready(sent),
            }
        }
    }

    fn most_in_batch(&self) -> usize {
        self.state.max_gso_segments()
    }

    fn punch(&mut self, to: SocketAddr) -> io::Result<()> {
        let socket = SockRef::from(&self.socket);
        let (usual, set_hops): (_, fn(&socket2::Socket, u32) -> _) = match to {
            SocketAddr::V4(_) => (socket.ttl_v4()?, socket2::Socket::set_ttl_v4),
            SocketAddr::V6(_) => (socket.unicast_hops_v6()?, socket2::Socket::set_unicast_hops_v6),
        };
        // Nothing else can send in between, since this holds the only reference to the socket.
        set_hops(&socket, PUNCH_HOPS)?;
        let sent = socket.send_to(&[0], &self.destination(to).into());
        set_hops(&socket, usual).and(sent.map(drop))
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    fn bind() -> Udp {
        Udp::new(std::net::UdpSocket::bind("127.0.0.1:0").unwrap()).unwrap()
    }

    #[tokio::test]
    async fn a_batch_arrives_as_its_datagrams_and_a_punch_leaves_the_usual_hop_limit() {
        let (mut near, mut far) = (bind(), bind());
        let [from, to] = [&near, &far].map(|udp| udp.local_address().unwrap());
        let usual = near.socket.ttl().unwrap();
        near.punch(to).unwrap();
        assert_eq!(near.socket.ttl().unwrap(), usual);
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
}
