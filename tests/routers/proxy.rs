//! A node behind a real SOCKS5 proxy.

use std::process::{Command, Stdio};

use crate::internet::{Family, Internet, Router, sh};
use crate::programs::{Running, eventually};

/// The laptop has an open line, and its firewall counts whatever does not go to the proxy.
pub fn nothing_leaves_another_way() {
    let internet = Internet::new(Family::V4, false);
    let _relay = internet.start_open_relay();
    internet.name_providers();
    let (home, proxy) = (internet.home(1, Router::KeepsPort), Family::V4.provider(0));
    let laptop = |line: &str| sh(&format!("ip netns exec laptop1 {line}"));
    laptop(&format!(
        "nft 'table inet watch {{ chain leaving {{ type filter hook output priority 0;
            ip daddr {proxy} tcp dport 1080 accept; oif lo meta l4proto tcp accept;
            meta l4proto {{ tcp, udp }} counter; }}; }}'"
    ));
    let _node = home.start_node(&format!("--proxy socks5h://{proxy}:1080"));
    let has_warned = || home.node_log().contains("cannot use the proxy");
    eventually(|| has_warned().then_some(()).ok_or_else(|| home.node_log()));

    // Until now no name could be found, so a look-up by the node would have gone to a name server.
    internet.publish_names();
    let mut microsocks = Command::new("microsocks");
    microsocks.args(["-i", &proxy.to_string(), "-p", "1080"]).stderr(Stdio::null());
    let _proxy = Running(microsocks.spawn().expect("this test needs microsocks"));
    home.await_block(&internet.mine());
    let has_relay = || home.node_log().contains(":7413 over=Tcp");
    eventually(|| has_relay().then_some(()).ok_or_else(|| home.node_log()));

    let traffic = &home.status().unwrap()["traffic"];
    assert!(traffic["received_bytes"].as_u64() > Some(64_000), "a block is missing in {traffic}");

    let counted = laptop("nft list table inet watch");
    assert!(counted.contains("counter packets 0 "), "{counted}");
    let listening = laptop("ss -Hlntu");
    assert!(listening.lines().count() == 1 && listening.contains("127.0.0.1:7412"), "{listening}");
}
