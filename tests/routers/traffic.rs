//! The day's traffic, against the counters of the laptop's own interface.

use crate::internet::{Family, Home, Internet, MTU, Router};
use crate::programs::eventually;
use crate::responder::Speaks;

/// What a full packet carries over TCP. Over QUIC it carries less.
const MOST_PAYLOAD_BYTES: u64 = 1_448;

fn counted(home: &Home) -> [u64; 2] {
    let traffic = &home.status().unwrap()["traffic"];
    ["received_bytes", "sent_bytes"].map(|name| traffic[name].as_u64().unwrap())
}

/// The node estimates TCP's headers, and how many segments TCP acknowledges at once depends on the load.
fn slack(line: [u64; 2], datagrams: u64) -> u64 {
    datagrams / 100 + (line[0] - datagrams) / 20
}

/// The count must be near the line's. The datagrams and the frames also give bounds that need no slack.
fn check_count(home: &Home) -> [u64; 2] {
    // The node may have yet to count the last datagrams.
    let (shown, datagrams) = eventually(|| {
        let [received, sent] = home.datagram_bytes();
        let frames = u64::from(home.metric("received_bytes_total"));
        assert!(sent > 0 && frames > 0);
        let exact = [received.max(frames * MTU / MOST_PAYLOAD_BYTES), sent];
        let (line, hidden) = (home.line_bytes(), home.hidden_bytes());
        let least = [0, 1].map(|way| {
            line[way].saturating_sub(hidden[way] + slack(line, received)).max(exact[way])
        });
        let shown = counted(home);
        let covers = (0..2).all(|way| shown[way] >= least[way]);
        covers.then_some((shown, received)).ok_or(format!("{shown:?} is below {least:?}"))
    });
    let line = home.line_bytes();
    let slack = slack(line, datagrams);
    assert!((0..2).all(|way| shown[way] <= line[way] + slack), "{shown:?} is above {line:?}");
    println!("{shown:?} counted, {line:?} carried, {datagrams} received as datagrams");
    println!("at most {:?} were hidden", home.hidden_bytes());
    shown
}

pub fn metered() {
    let internet = Internet::new(Family::V4, false);
    let _relay = internet.start_open_relay();
    for (number, router) in [(1, Router::KeepsPort), (2, Router::BlocksUdp)] {
        let mut home = internet.home(number, router);
        home.start_responder(Speaks::Pcp);
        home.split_batches();
        home.count_datagrams();
        let mut node = home.start_node("--metered");
        (0..4).for_each(|_| home.await_block(&internet.mine()));

        let shown = check_count(&home);
        assert!(u64::from(home.metric("today_received_bytes")) >= shown[0]);
        let status = home.status().unwrap();
        assert!(status["metered"] == true && status["relaying"] == false, "{status}");
        assert_eq!(home.calls_to_router(), 0);

        node.signal("TERM");
        assert!(node.0.wait().unwrap().success());
        let _node = home.start_node("--metered");
        home.await_block(&internet.mine());
        assert!(counted(&home)[0] > shown[0], "the count began again");
    }
}
