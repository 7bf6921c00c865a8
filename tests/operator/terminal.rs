//! A node's terminal is closed, or stops taking its log.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use super::*;

const NODE: &str = "node --data-dir t --network network.toml --api 127.0.0.1:0";

/// Starts the node by way of `launcher`, and waits until it is synced.
fn start_with(site: &Site, launcher: &[&str]) -> Running {
    let mut command = Command::new(launcher[0]);
    command.args(&launcher[1..]).arg(env!("CARGO_BIN_EXE_kestrel")).args(NODE.split(' '));
    command.stdin(Stdio::null()).stdout(Stdio::null());
    command.stderr(fs::File::create(site.path("node.log")).unwrap());
    let node = programs::forget_settings(&mut command).current_dir(site.folder.path()).spawn();
    let node = Running(node.unwrap());
    follows_a_block(site);
    node
}

fn follows_a_block(site: &Site) {
    let tip = site.base.client().mine(&Order::default()).unwrap()[0].hash.to_string();
    eventually(|| {
        let status = kestrel(site.folder.path(), "status --data-dir t")?;
        (status["block"]["hash"] == *tip).then_some(()).ok_or(status.to_string())
    });
}

fn ends_cleanly(site: &Site, mut node: Running) {
    let status = eventually(|| node.0.try_wait().unwrap().ok_or("the node still runs"));
    assert!(status.success() && !site.path("t/api.address").exists(), "{status}");
}

/// The tests themselves may run under `nohup`, and only GNU's `env` can undo that.
#[cfg(target_os = "linux")]
#[test]
fn a_closed_terminal_stops_a_node_cleanly() {
    let site = Site::new();
    let _provider = site.start("provider run --data-dir p", "provider.log");
    let node = start_with(&site, &["env", "--default-signal=HUP"]);
    node.signal("HUP");
    ends_cleanly(&site, node);
}

#[test]
fn a_node_under_nohup_outlives_its_terminal() {
    let site = Site::new();
    let _provider = site.start("provider run --data-dir p", "provider.log");
    let node = start_with(&site, &["nohup"]);
    node.signal("HUP");
    follows_a_block(&site);
    assert!(!fs::read_to_string(site.path("node.log")).unwrap().contains("stopping"));
}

#[test]
fn a_node_whose_log_nobody_takes_follows_the_chain_and_stops_when_told() {
    let site = Site::new();
    let _provider = site.start("provider run --data-dir p", "provider.log");
    let (mut full, _unread) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(&[0]).is_ok() {}
    full.set_nonblocking(false).unwrap();
    let node = Running(site.command(NODE).stderr(OwnedFd::from(full)).spawn().unwrap());
    follows_a_block(&site);
    node.signal("TERM");
    ends_cleanly(&site, node);
}
