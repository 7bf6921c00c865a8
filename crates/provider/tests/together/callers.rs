//! Callers that connect and then say nothing, on loopback.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use kestrel_network::Provider;

use crate::bench::*;

/// Many times a relay's places, and within the kernel's queue, so that every connection is made.
const FLOOD: usize = 3_000;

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
            // A caller that shares the flood's address may be shed with it, for as long as it lasts.
            std::thread::sleep(std::time::Duration::from_secs(2 * said.len() as u64));

            let callee = Provider { addresses: vec![address.into()], ..listed(*index) };
            runtime.block_on(kestrel_node::visit(&bench.network, &callee)).unwrap();
            let kept = flood.iter().filter(|socket| is_open(socket)).count();
            assert!(!said.is_empty() || kept <= 512, "host {index} keeps {kept} silent sockets");
            bench.expect_current(&bench.node(&format!("trader-{index}-{}", said.len())));
        }
    }
}
