//! Datagrams to the node's UDP socket.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use kestrel_node::parsers::{Quic, tls};
use kestrel_node::{Batch, Datagrams};
use tokio::task::{LocalSet, spawn_local};

use crate::Target;
use crate::files::key;
use crate::fixture::block_on;

const STRANGER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 7413);
const CALLEE: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 2)), 7413);

type Sent = (SocketAddr, Vec<u8>);

/// It gives these datagrams, as the stranger's, and keeps what is sent.
struct Recording {
    arriving: VecDeque<Vec<u8>>,
    current: Vec<u8>,
    sent: Arc<Mutex<Vec<Sent>>>,
}

impl Datagrams for Recording {
    fn poll_receive(&mut self, _: &mut Context) -> Poll<io::Result<Batch<'_>>> {
        let Some(next) = self.arriving.pop_front() else { return Poll::Pending };
        self.current = next;
        let bytes = &self.current;
        Poll::Ready(Ok(Batch { remote: STRANGER, local: None, bytes, stride: bytes.len() }))
    }

    fn poll_send(&mut self, _: &mut Context, batch: Batch) -> Poll<io::Result<()>> {
        self.sent.lock().unwrap().push((batch.remote, batch.bytes.to_vec()));
        Poll::Ready(Ok(()))
    }

    fn most_in_batch(&self) -> usize {
        1
    }

    fn punch(&mut self, _: SocketAddr) -> io::Result<()> {
        Ok(())
    }
}

/// All that a node sends to `to`, while it dials the callee and answers whoever calls.
fn sent_to(to: SocketAddr, arriving: VecDeque<Vec<u8>>) -> Vec<Vec<u8>> {
    let sent = Arc::<Mutex<Vec<_>>>::default();
    let socket = Recording { arriving, current: Vec::new(), sent: sent.clone() };
    block_on(LocalSet::new().run_until(async {
        let quic = Quic::new(Box::new(socket), &tls::Identity::new(key()), true);
        let dialler = quic.clone();
        let dial = async move { dialler.dial(CALLEE, &tls::Keys::default()).await };
        let mut handshakes = vec![spawn_local(dial)];
        for _ in 0..40 {
            handshakes.extend(quic.receive().into_iter().map(|it| spawn_local(it.answer())));
            quic.transmit();
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        for handshake in handshakes.into_iter().filter(|it| it.is_finished()) {
            assert!(handshake.await.unwrap().is_err());
        }
    }));
    let sent = std::mem::take(&mut *sent.lock().unwrap());
    sent.into_iter().filter(|it| it.0 == to).map(|it| it.1).collect()
}

/// Each datagram follows its length, in two bytes.
pub const QUIC: Target = Target {
    name: "quic",
    run: |mut data| {
        let next = || {
            let (length, rest) = data.split_first_chunk()?;
            let datagram;
            (datagram, data) = rest.split_at(rest.len().min(u16::from_be_bytes(*length).into()));
            Some(datagram.to_vec())
        };
        let arriving = VecDeque::from_iter(std::iter::from_fn(next));
        let received: usize = arriving.iter().map(Vec::len).sum();
        let answered = sent_to(STRANGER, arriving).concat().len();
        assert!(answered <= 3 * received, "{received} bytes drew {answered}");
    },
    seeds: || {
        let calls = sent_to(CALLEE, VecDeque::new());
        let answers = sent_to(STRANGER, [calls[0].clone()].into());
        let framed =
            |datagram: &Vec<u8>| [&(datagram.len() as u16).to_be_bytes()[..], datagram].concat();
        [&calls[..1], &calls, &answers].map(|it| it.iter().flat_map(framed).collect()).into()
    },
};

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_byte_more_does_not_buy_an_unproven_caller_a_whole_datagram() {
        let call = sent_to(CALLEE, VecDeque::new()).remove(0);
        for extra in [1, 43, 400] {
            let longer = [&call[..], &vec![0; extra]].concat();
            let received = call.len() + longer.len();
            let answered = sent_to(STRANGER, [call.clone(), longer].into()).concat().len();
            assert!((1..=3 * received).contains(&answered), "{received} bytes drew {answered}");
        }
    }
}
