//! Sockets that tell the meter what crosses the line, with the packets' headers.
//!
//! Datagrams are counted exactly. TCP's segments are the kernel's, so their headers are estimated.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::TrafficMeter;
use crate::limits::TCP_SEGMENT_BYTES;
use crate::{Batch, Datagrams, Dialling, Gateway, Proxy, Stream, Transport, Udp};

const UDP_HEADER_BYTES: u64 = 8;
/// With the usual timestamps.
const TCP_HEADER_BYTES: u64 = 32;
/// Opening and closing a connection takes about this many empty segments each way.
const TCP_CONTROL_SEGMENTS: u64 = 3;

fn ip_header_bytes(remote: SocketAddr) -> u64 {
    if remote.ip().to_canonical().is_ipv4() { 20 } else { 40 }
}

pub struct CountedTransport {
    inner: Arc<dyn Transport>,
    proxy: Option<Proxy>,
    meter: Arc<TrafficMeter>,
}

impl CountedTransport {
    pub fn new(inner: Arc<dyn Transport>, meter: Arc<TrafficMeter>) -> Self {
        let proxy = inner.proxy().map(|proxy| proxy.clone().counted_by(meter.clone()));
        Self { inner, proxy, meter }
    }
}

impl Transport for CountedTransport {
    fn dial(&self, address: SocketAddr) -> Dialling {
        let (dialling, meter) = (self.inner.dial(address), self.meter.clone());
        Box::pin(async move { Ok(CountedStream::wrap(dialling.await?, address, meter)) })
    }

    fn accepted(&self, socket: TcpStream) -> io::Result<Stream> {
        let from = socket.peer_addr()?;
        Ok(CountedStream::wrap(self.inner.accepted(socket)?, from, self.meter.clone()))
    }

    fn datagrams(&self, socket: Udp) -> Option<Box<dyn Datagrams>> {
        let inner = self.inner.datagrams(socket)?;
        Some(Box::new(CountedDatagrams { inner, meter: self.meter.clone() }))
    }

    fn gateway(&self) -> Gateway {
        self.inner.gateway()
    }

    fn proxy(&self) -> Option<&Proxy> {
        self.proxy.as_ref()
    }
}

struct CountedDatagrams {
    inner: Box<dyn Datagrams>,
    meter: Arc<TrafficMeter>,
}

fn bytes_on_line(batch: Batch) -> u64 {
    let header = ip_header_bytes(batch.remote) + UDP_HEADER_BYTES;
    batch.bytes.len() as u64 + header * batch.datagrams().count() as u64
}

impl Datagrams for CountedDatagrams {
    fn poll_receive(&mut self, cx: &mut Context) -> Poll<io::Result<Batch<'_>>> {
        let batch = ready!(self.inner.poll_receive(cx))?;
        self.meter.add(bytes_on_line(batch), 0);
        Poll::Ready(Ok(batch))
    }

    fn poll_send(&mut self, cx: &mut Context, batch: Batch) -> Poll<io::Result<()>> {
        self.inner.poll_send(cx, batch).map_ok(|()| self.meter.add(0, bytes_on_line(batch)))
    }

    fn most_in_batch(&self) -> usize {
        self.inner.most_in_batch()
    }

    fn punch(&mut self, to: SocketAddr) -> io::Result<()> {
        self.inner.punch(to).map(|()| self.meter.add(0, ip_header_bytes(to) + UDP_HEADER_BYTES + 1))
    }

    fn drop_initials(&mut self, drop: bool) {
        self.inner.drop_initials(drop);
    }

    fn take_bounce(&mut self) -> Option<SocketAddr> {
        self.inner.take_bounce()
    }
}

pub struct CountedStream {
    inner: Stream,
    header_bytes: u64,
    meter: Arc<TrafficMeter>,
}

impl CountedStream {
    pub fn wrap(inner: Stream, remote: SocketAddr, meter: Arc<TrafficMeter>) -> Stream {
        let header_bytes = ip_header_bytes(remote) + TCP_HEADER_BYTES;
        meter.add(TCP_CONTROL_SEGMENTS * header_bytes, TCP_CONTROL_SEGMENTS * header_bytes);
        Box::new(Self { inner, header_bytes, meter })
    }

    /// What one read or write takes in its own direction, and in acknowledgements of every second segment.
    fn cost(&self, bytes: usize) -> (u64, u64) {
        let segments = (bytes as u64).div_ceil(TCP_SEGMENT_BYTES.into());
        (bytes as u64 + segments * self.header_bytes, segments.div_ceil(2) * self.header_bytes)
    }

    fn note_written(&self, bytes: usize) -> usize {
        let (sent, received) = self.cost(bytes);
        self.meter.add(received, sent);
        bytes
    }
}

impl AsyncRead for CountedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.inner).poll_read(cx, buffer))?;
        let (received, sent) = self.cost(buffer.filled().len() - before);
        self.meter.add(received, sent);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for CountedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write(cx, bytes).map_ok(|bytes| self.note_written(bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.inner).poll_write_vectored(cx, parts);
        written.map_ok(|bytes| self.note_written(bytes))
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_store::MemoryDisk;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn a_stream_costs_a_header_for_each_segment_and_an_acknowledgement_for_two() {
        for (remote, header) in [("192.0.2.1:1", 52), ("[2001:db8::1]:1", 72)] {
            let clock = Arc::new(std::sync::atomic::AtomicU64::new(1_800_000_000));
            let meter = TrafficMeter::open(Arc::new(MemoryDisk::new()), clock);
            let bytes = || [meter.today().received_bytes, meter.today().sent_bytes];
            let (near, mut far) = tokio::io::duplex(1 << 16);
            let mut near =
                CountedStream::wrap(Box::new(near), remote.parse().unwrap(), meter.clone());
            assert_eq!(bytes(), [3 * header; 2]);

            far.write_all(&[0; 12_000]).await.unwrap();
            near.read_exact(&mut [0; 12_000]).await.unwrap();
            assert_eq!(bytes(), [12_000 + 13 * header, 8 * header]);
            near.write_all(&[0; 100]).await.unwrap();
            assert_eq!(bytes(), [12_000 + 14 * header, 100 + 9 * header]);
        }
    }
}
