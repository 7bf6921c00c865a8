//! Networks that half work, as in cafes, in tunnels and at mobile carriers.

use std::net::{TcpListener, TcpStream};
use std::thread;

use crate::internet::{Family, Home, Internet, PROVIDERS, Router, sh};
use crate::programs::{Running, eventually};

/// A node behind each filter.
fn start_behind<'a>(internet: &'a Internet, filters: &[&str]) -> Vec<(Home<'a>, Running)> {
    let start = |(number, rules): (u8, &&str)| {
        let home = internet.home(number, Router::KeepsPort);
        home.filter(rules);
        let node = home.start_node("");
        (home, node)
    };
    (1..).zip(filters).map(start).collect()
}

#[track_caller]
fn await_log(home: &Home, text: &str) {
    eventually(|| Some(home.node_log()).filter(|log| !log.contains(text)).map_or(Ok(()), Err));
}

pub fn undelivered() {
    let internet = Internet::new(Family::V4, false);
    // The throttled node needs a download that lasts.
    let tip = (0..12).map(|_| internet.mine()).reduce(|_, later| later).unwrap();
    // The first bit of a QUIC packet is set only during the handshake.
    let filters = [
        "meta l4proto udp @th,64,1 0 drop",
        "iifname wan meta l4proto udp limit rate over 12 kbytes/second drop",
    ];
    for (home, _) in &start_behind(&internet, &filters) {
        home.await_block(&tip);
        assert!(home.node_log().contains("over=Tcp"), "{}", home.node_log());
    }
}

pub fn lossy_lines() {
    let internet = Internet::new(Family::V4, false);
    let nodes = start_behind(
        &internet,
        &[
            // QUIC's handshake fits, and its full datagrams do not.
            "meta l4proto udp meta length > 1240 drop",
            // The router sees joined segments, so it goes by the size that a connection agrees on.
            "meta l4proto udp drop; oifname wan tcp option maxseg size > 1240 drop",
            "meta l4proto udp ct packets > 12 drop",
        ],
    );
    let tip = internet.mine();
    nodes.iter().for_each(|(home, _)| home.await_block(&tip));
}

pub fn outages() {
    let internet = Internet::new(Family::V4, false);
    // A portal accepts TCP, and hangs up at the first bytes.
    let portal = "meta l4proto udp drop; tcp flags psh reject with tcp reset";
    let nodes = start_behind(&internet, &["reject", portal]);
    let tip = internet.mine();
    for (home, _) in &nodes {
        await_log(home, "cannot reach Provider");
        home.filter("accept");
        home.await_block(&tip);
    }
}

pub fn move_in_mid_download() {
    let internet = Internet::new(Family::V4, false);
    let tip = (0..12).map(|_| internet.mine()).reduce(|_, later| later).unwrap();
    let home = internet.home(1, Router::RandomPorts);
    home.limit_download("1mbit");
    let _node = home.start_node("");
    await_log(&home, "connected");
    eventually(|| {
        (home.metric("received_bytes_total") > 50_000).then_some(()).ok_or("no download")
    });
    home.renumber_laptop(3);
    home.limit_download("100mbit");
    await_log(&home, "joined another network");
    home.await_block(&tip);
}

/// The translator is a proxy, so it carries TCP alone.
pub fn nat64() {
    let internet = Internet::new(Family::V4, false);
    let home = internet.home(1, Router::KeepsPort);
    home.unplug_laptop();
    let settings = Family::V6.settings();
    // Only this test's own mount namespace sees the list of hosts.
    sh(&format!(
        "{settings}; ip netns exec laptop1 sh -ec '{settings}'
         ip link add six type veth peer name six netns laptop1
         ip address add 3fff::1/64 dev six; ip link set six up
         ip -n laptop1 address add 3fff::2/64 dev six; ip -n laptop1 link set six up
         ip -n laptop1 route add default via 3fff::1
         echo '64:ff9b::192.0.0.170 ipv4only.arpa' >/run/hosts; mount -n --bind /run/hosts /etc/hosts"
    ));
    for provider in (0..PROVIDERS).map(|number| Family::V4.provider(number)) {
        sh(&format!("ip address add 64:ff9b::{provider} dev lo nodad"));
        let listener = TcpListener::bind(format!("[64:ff9b::{provider}]:7411")).unwrap();
        thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                let callee = TcpStream::connect((provider, 7411)).unwrap();
                let back = (callee.try_clone().unwrap(), caller.try_clone().unwrap());
                for (mut from, mut to) in [(caller, callee), back] {
                    thread::spawn(move || std::io::copy(&mut from, &mut to));
                }
            }
        });
    }
    let _node = home.start_node("");
    home.await_block(&internet.mine());
}
