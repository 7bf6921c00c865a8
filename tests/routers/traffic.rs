//! The day's traffic, against the counters of the laptop's own interface.

use crate::internet::{Family, Home, Internet, Router};
use crate::responder::Speaks;

fn counted(home: &Home) -> [u64; 2] {
    let traffic = &home.status().unwrap()["traffic"];
    ["received_bytes", "sent_bytes"].map(|name| traffic[name].as_u64().unwrap())
}

pub fn metered() {
    let internet = Internet::new(Family::V4, false);
    let _relay = internet.start_open_relay();
    for (number, router) in [(1, Router::KeepsPort), (2, Router::BlocksUdp)] {
        let mut home = internet.home(number, router);
        home.start_responder(Speaks::Pcp);
        home.split_batches();
        let mut node = home.start_node("--metered");
        (0..4).for_each(|_| home.await_block(&internet.mine()));

        let (before, shown, after) = (home.line_bytes(), counted(&home), home.line_bytes());
        // How many segments TCP acknowledges at once depends on the load.
        let slack = after[0] / if router == Router::BlocksUdp { 20 } else { 100 };
        for way in 0..2 {
            let is_near = before[way] <= shown[way] + slack && shown[way] <= after[way] + slack;
            assert!(is_near, "{shown:?} is not between {before:?} and {after:?}");
        }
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
