//! The API's limits, and orders that their clients have lost sight of.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::Ordering;

use kestrel_market::api::Traded;
use kestrel_node::folder::{read_address, read_token};
use kestrel_wallet::api::Activity;
use serde_json::{Value, json};

use crate::bench::eventually;
use crate::floor::{Floor, Trader};

fn connect(trader: &Trader) -> TcpStream {
    TcpStream::connect(read_address(&trader.folder()).unwrap()).unwrap()
}

fn request(trader: &Trader, line: &str, headers: &str, body: &str) -> String {
    format!(
        "{line} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {}\r\n{headers}\
         Content-Length: {}\r\n\r\n{body}",
        read_token(&trader.folder()).unwrap(),
        body.len()
    )
}

/// The reply's status, or nothing if the node has hung up. The request must be one whose reply has no body.
fn status(socket: &mut TcpStream, request: &str) -> Option<u16> {
    socket.write_all(request.as_bytes()).ok()?;
    let (mut head, mut byte) = (Vec::new(), [0]);
    while !head.ends_with(b"\r\n\r\n") {
        socket.read_exact(&mut byte).ok()?;
        head.extend(byte);
    }
    String::from_utf8(head).ok()?.split(' ').nth(1)?.parse().ok()
}

#[test]
fn a_client_that_sent_its_token_to_an_open_route_outlasts_strangers() {
    let floor = Floor::new();
    let trader = floor.newcomer("trader");
    let (mut client, call) = (connect(&trader), request(&trader, "HEAD /v1/status", "", ""));
    assert_eq!(status(&mut client, &call), Some(200));
    let mut strangers: Vec<_> = (0..520).map(|_| connect(&trader)).collect();
    assert_eq!(strangers[0].read(&mut [0]).unwrap_or(0), 0, "the oldest stranger is closed");
    assert_eq!(status(&mut client, &call), Some(200));
}

#[test]
fn a_head_past_the_limit_and_a_path_that_is_no_text_are_refused_as_documented() {
    let floor = Floor::new();
    let trader = floor.newcomer("trader");
    for (bytes, expected) in [(65_000, 200), (65_600, 431), (70_000, 431)] {
        let padding = format!("X-Padding: {}\r\n", "a".repeat(bytes));
        let call = request(&trader, "HEAD /v1/status", &padding, "");
        assert_eq!(status(&mut connect(&trader), &call), Some(expected), "{bytes}");
    }
    assert_eq!(trader.get::<Value>("/page/%ff").unwrap()["code"], "bad_request");
}

#[test]
fn a_restore_takes_the_backup_of_a_swollen_wallet() {
    let floor = Floor::new();
    let trader = floor.newcomer("trader");
    let call = request(&trader, "POST /v1/wallet/restore", "Expect: 100-continue\r\n", "");
    let call = call.replace("Content-Length: 0", "Content-Length: 300000000");
    assert_eq!(status(&mut connect(&trader), &call), Some(100));
}

#[test]
fn a_preview_warns_of_an_order_that_is_under_way() {
    let floor = Floor::new();
    let [maker, bidder, taker] = floor.traders(["maker", "bidder", "taker"]);
    maker.run::<Activity>("sell 400 --for 0.004 --live --fee-budget 0 --yes");
    bidder.run::<Activity>("buy 400 --for 0.002 --live --fee-budget 0 --yes");
    taker.expect_book(&[(400, 400_000)], &[(400, 200_000)]);
    let is_warned = || {
        let plan: Value = taker.post("/v1/market/sell", json!({"tokens": "200", "dry_run": true}));
        serde_json::from_value::<Traded>(plan).is_ok_and(|plan| {
            plan.advice.warning.is_some_and(|it| it.contains("to buy 200 KST, was still under way"))
        })
    };
    assert!(!is_warned());
    maker.hearing.store(0, Ordering::SeqCst);
    let order = json!({"tokens": "200", "limit": "200000"}).to_string();
    let mut client = connect(&taker);
    client.write_all(request(&taker, "POST /v1/market/buy", "", &order).as_bytes()).unwrap();
    eventually(|| is_warned().then_some(()).ok_or("no preview was warned".into()));
}
