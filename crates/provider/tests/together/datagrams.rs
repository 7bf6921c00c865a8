//! A real provider's responder, on loopback.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use kestrel_network::Provider;
use kestrel_node::{Batch, Datagrams, Dialling, Hooks, Node, Stream, Tcp, Transport, Udp};
use kestrel_protocol::{Input, Machine, Now, Tap};

use crate::bench::*;

/// Stops the machine's thread for as long as the test holds the lock. The flag says that it has.
#[derive(Clone, Default)]
struct Brake(Arc<(Mutex<()>, Mutex<bool>)>);

impl Tap for Brake {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        if self.0.0.try_lock().is_err() {
            *self.0.1.lock().unwrap() = true;
            drop(self.0.0.lock());
        }
        machine.handle(now, input);
    }
}

fn ask(bench: &Bench, host: &Node) -> Result<(), String> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let callee = Provider { addresses: vec![host.listen_address().unwrap().into()], ..listed(0) };
    let asked = runtime.block_on(kestrel_node::ask_by_datagram(&bench.network, &callee));
    asked.map_err(|error| error.to_string())
}

#[test]
fn a_provider_answers_while_its_machines_thread_stands_still() {
    let (bench, brake) = (Bench::new(1), Brake::default());
    let hooks = Hooks { tap: Box::new(brake.clone()), ..Hooks::default() };
    let host = bench.provider_with(0, bench.config("host"), rpc(&bench.base), hooks);
    bench.expect_current(&host);
    eventually(|| ask(&bench, &host));
    let _held = brake.0.0.lock().unwrap();
    eventually(|| brake.0.1.lock().unwrap().then_some(()).ok_or("it still runs".to_owned()));
    assert_eq!(ask(&bench, &host), Ok(()));
}

#[test]
fn the_check_of_udp_fails_for_a_provider_that_has_only_tcp() {
    let bench = Bench::new(1);
    let host = bench.provider(0);
    bench.expect_current(&host);
    assert_eq!(ask(&bench, &host), Err("three questions drew no reply".into()));
}

/// Its socket kills each signer's thread that sends.
struct Deadly;

impl Transport for Deadly {
    fn dial(&self, _: SocketAddr) -> Dialling {
        Box::pin(async { Err(io::ErrorKind::ConnectionRefused.into()) })
    }

    fn accepted(&self, socket: tokio::net::TcpStream) -> io::Result<Stream> {
        Tcp.accepted(socket)
    }

    fn datagrams(&self, socket: Udp) -> Option<Box<dyn Datagrams>> {
        Some(Box::new(DeadlySocket(socket)))
    }
}

struct DeadlySocket(Udp);

impl Datagrams for DeadlySocket {
    fn poll_receive(&mut self, cx: &mut Context) -> Poll<io::Result<Batch<'_>>> {
        self.0.poll_receive(cx)
    }

    fn poll_send(&mut self, cx: &mut Context, batch: Batch) -> Poll<io::Result<()>> {
        assert_ne!(std::thread::current().name(), Some("signer"), "on purpose");
        self.0.poll_send(cx, batch)
    }

    fn most_in_batch(&self) -> usize {
        self.0.most_in_batch()
    }

    fn punch(&mut self, to: SocketAddr) -> io::Result<()> {
        self.0.punch(to)
    }
}

#[test]
fn a_provider_stops_when_a_signers_thread_dies() {
    let bench = Bench::new(1);
    let hooks = Hooks { transport: Arc::new(Deadly), ..Hooks::default() };
    let host = bench.provider_with(0, bench.config("host"), rpc(&bench.base), hooks);
    eventually(|| {
        assert!(ask(&bench, &host).is_err());
        host.handle().is_stopping().then_some(()).ok_or("it still runs".to_owned())
    });
    assert!(matches!(host.wait(), Err(kestrel_node::Error::Crashed("signer"))));
}
