//! Callers that connect and then say nothing, on loopback.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use kestrel_network::Provider;
use kestrel_node::parsers::{Quic, tls};
use kestrel_node::{Hooks, Udp};
use kestrel_protocol::limits::{PROVIDER_VISITORS, RELAY_VISITORS};
use kestrel_protocol::{Input, Machine, Now, Output, PeerId, Tap};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::sleep;

use crate::bench::*;

/// Many times a relay's places, and within the kernel's queue, so that every connection is made.
const FLOOD: usize = 3_000;
const SILENT_PLACES: usize = 512;

fn is_open(mut socket: &TcpStream) -> bool {
    socket.set_nonblocking(true).unwrap();
    socket.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

#[test]
fn connections_that_stay_silent_or_stall_in_the_handshake_keep_nobody_out() {
    kestrel_node::allow_many_files();
    let bench = Bench::new(1);
    // The second is not in the roster, so it has only a relay's places.
    let hosts = [0, 1].map(|index| (index, bench.provider(index)));
    // A first visit has one dial's time, which a host that is still starting can use up by itself.
    hosts.iter().for_each(|(_, host)| bench.expect_current(host));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for (index, host) in &hosts {
        let address = host.listen_address().unwrap();
        // The byte is the first of a TLS handshake.
        for said in [&[][..], &[0x16]] {
            let connect = |_| {
                let mut socket = TcpStream::connect(address).unwrap();
                // The host may have dropped it already.
                let _ = socket.write_all(said);
                socket
            };
            let flood: Vec<TcpStream> = (0..FLOOD).map(connect).collect();
            let callee = Provider { addresses: vec![address.into()], ..listed(*index) };
            let visit = || runtime.block_on(kestrel_node::visit(&bench.network, &callee));
            // Silence costs a host nothing, so the first visit must succeed. Handshakes do cost it,
            // and a caller at the flood's own address may be shed with the flood for a moment.
            let most_kept = if said.is_empty() {
                visit().unwrap();
                SILENT_PLACES
            } else {
                eventually(|| visit().map_err(|error| error.to_string()));
                SILENT_PLACES + [PROVIDER_VISITORS, RELAY_VISITORS][usize::from(*index)]
            };
            let kept = flood.iter().filter(|socket| is_open(socket)).count();
            assert!(kept <= most_kept, "host {index} keeps {kept} sockets that said {said:?}");
            bench.expect_current(&bench.node(&format!("trader-{index}-{}", said.len())));
        }
    }
}

/// Notes when a host took each caller that it still keeps and that has sent no message.
#[derive(Clone, Default)]
struct Silent(Arc<Mutex<BTreeMap<PeerId, Instant>>>);

impl Silent {
    fn longest_kept(&self) -> Duration {
        self.0.lock().unwrap().values().min().map_or(Duration::ZERO, Instant::elapsed)
    }
}

impl Tap for Silent {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        match &input {
            Input::Accepted { peer, .. } => self.0.lock().unwrap().insert(*peer, Instant::now()),
            Input::Received { peer, .. } | Input::Closed { peer, .. } => {
                self.0.lock().unwrap().remove(peer)
            }
            _ => None,
        };
        machine.handle(now, input);
    }

    fn poll(&mut self, machine: &mut Machine, _: Now) -> Option<Output> {
        let output = machine.poll();
        if let Some(Output::Close { peer }) = &output {
            self.0.lock().unwrap().remove(peer);
        }
        output
    }
}

/// While callers wait at the door, the host's clock gains at most [`TURN`] in each of its turns. The door
/// sheds whoever has waited a second, so one stall of a busy computer would turn most of a flood away.
#[derive(Default)]
struct Unhurried {
    silent: Silent,
    waiting: BTreeSet<PeerId>,
    elapsed: Duration,
}

const TURN: Duration = Duration::from_millis(5);

impl Tap for Unhurried {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        self.elapsed = match input {
            _ if self.waiting.is_empty() => now.elapsed,
            Input::Tick => now.elapsed.min(self.elapsed + TURN),
            _ => self.elapsed,
        };
        if let Input::Accepted { peer, .. } = input {
            self.waiting.insert(peer);
        }
        self.silent.handle(machine, Now { elapsed: self.elapsed, ..now }, input);
    }

    fn poll(&mut self, machine: &mut Machine, now: Now) -> Option<Output> {
        let output = self.silent.poll(machine, now);
        if let Some(Output::Answer { peer } | Output::Close { peer }) = &output {
            self.waiting.remove(peer);
        }
        output
    }
}

#[test]
fn a_flood_of_quic_callers_keeps_nobody_out_and_every_one_is_closed() {
    let (bench, silent) = (Bench::new(1), Silent::default());
    let tap = Unhurried { silent: silent.clone(), ..Unhurried::default() };
    let hooks = Hooks { tap: Box::new(tap), ..Hooks::default() };
    // It is the only provider, so it dials nobody.
    let host = bench.provider_with(0, bench.config("host"), rpc(&bench.base), hooks);
    // A host that is still starting reads no datagrams, and a slow disk can outlast every dial.
    bench.expect_current(&host);
    let address = host.listen_address().unwrap();
    let flood = std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        LocalSet::new().block_on(&runtime, flood_over_quic(address, &silent))
    });
    bench.expect_current(&bench.node("during"));
    let greeted = flood.join().unwrap();
    assert!(greeted > RELAY_VISITORS, "only {greeted} handshakes ended");
    bench.expect_current(&bench.node("after"));
}

/// Calls all at once, and waits until the host has ended each call. Half of the callers begin a
/// frame, and the rest say nothing. Returns how many got through their handshakes.
async fn flood_over_quic(address: SocketAddr, silent: &Silent) -> usize {
    let udp = Udp::new(UdpSocket::bind("127.0.0.1:0").unwrap()).unwrap();
    let quic = Quic::new(Box::new(udp), &tls::Identity::new(key(2)), false);
    let slowest_dial = Rc::new(Cell::new(Duration::ZERO));
    let call = |number| {
        let (quic, slowest_dial) = (quic.clone(), slowest_dial.clone());
        spawn_local(async move {
            let began = Instant::now();
            let mut stream = quic.dial(address, &tls::Keys::default()).await.ok()?.channel;
            slowest_dial.set(slowest_dial.get().max(began.elapsed()));
            if number % 2 == 0 {
                let _ = stream.write_u8(0).await;
            }
            Some(stream.read_u8().await.unwrap_err())
        })
    };
    let calls = Vec::from_iter((0..FLOOD).map(call));
    // The handshakes can take minutes on a busy machine, so the wait runs from the last call's end.
    let (mut ended, mut since) = (0, Instant::now());
    while ended < FLOOD {
        let count = calls.iter().filter(|call| call.is_finished()).count();
        if count > ended {
            (ended, since) = (count, Instant::now());
        }
        // The host's own limit does not depend on how fast this thread runs.
        assert!(silent.longest_kept() < PATIENCE, "the host is slow to close a silent caller");
        // A caller that has missed its close gives up after nine round trips (RFC 9000, section 10.1).
        let patience = PATIENCE + 9 * slowest_dial.get();
        assert!(since.elapsed() < patience, "the host keeps {} silent callers", FLOOD - ended);
        drop(quic.receive());
        quic.transmit();
        sleep(Duration::from_millis(1)).await;
    }
    let mut greeted = 0;
    for call in calls {
        greeted += usize::from(call.await.unwrap().is_some());
    }
    greeted
}
