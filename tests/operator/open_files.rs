//! A provider under a low limit on open files.

use std::io::Write;
use std::net::TcpStream;
use std::process::{Command, Stdio};

use crate::{Running, Site, eventually, kestrel};

#[test]
fn callers_leave_a_provider_the_files_that_it_needs() {
    let site = Site::new();
    let log = std::fs::File::create(site.path("provider.log")).unwrap();
    let script = "ulimit -n 400 && exec \"$0\" provider run --data-dir p --api 127.0.0.1:0";
    let mut shell = Command::new("sh");
    shell.args(["-c", script, env!("CARGO_BIN_EXE_kestrel")]).current_dir(site.folder.path());
    let _provider = Running(shell.stdout(Stdio::null()).stderr(log).spawn().unwrap());
    let status = || kestrel(site.folder.path(), "status --data-dir p --wait");
    eventually(status);

    kestrel_node::allow_many_files();
    let call = |_| {
        let mut socket = TcpStream::connect(&site.listen).unwrap();
        // The first byte of a handshake. The provider may have dropped the caller already.
        let _ = socket.write_all(&[0x16]);
        socket
    };
    let _callers: Vec<_> = (0..800).map(call).collect();
    let _node = site.start("node --data-dir t --network network.toml", "node.log");
    site.json("status --data-dir t --wait --timeout 90");
    let log = std::fs::read_to_string(site.path("provider.log")).unwrap();
    assert!(!log.contains("Too many open files"), "{log}");
}
