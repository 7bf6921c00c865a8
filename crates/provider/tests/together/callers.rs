//! Callers that connect and then say nothing, on loopback.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use kestrel_network::Provider;
use kestrel_protocol::limits::{PROVIDER_VISITORS, RELAY_VISITORS};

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
