use kestrel_scenario::{
    HostEvent::{Kill, Sleep, Start, Wake},
    *,
};

use crate::stage::{Name, Stage};

const TIP: Name = ('a', 100);
const NEXT: Name = ('a', 101);

fn new_block(nodes: u32) -> Stage {
    Stage::of(nodes, Mode::Real).at(1.0).mine(TIP, NEXT).measure()
}

#[test]
fn a_wait_ends_at_the_measured_block_or_a_later_one() {
    let stage = new_block(2).at(1.1).shows(TIP).at(1.2).shows(NEXT);
    assert!(stage.checker(0..2).is_waiting());
    let stage = stage.mine(NEXT, ('a', 102)).at(3.0).node_shows(1, ('a', 102));
    assert!(!stage.checker(0..2).is_waiting());
    let waits = &stage.report().waits["main"];
    assert_eq!((waits.p50_s, waits.p99_s, waits.max_s, waits.count), (0.2, 2.0, 2.0, 2));
}

#[test]
fn a_node_that_never_gets_there_is_infinite_and_misses_the_limit() {
    let mut stage = new_block(2).at(1.2).shows(NEXT);
    stage.timeline.events[0].limits.p99_s = Some(3.0);
    let report = stage.report();
    assert!(report.passed());
    assert_eq!(report.missed, ["main: p99_s is inf, over 3"]);
    let json = serde_json::to_value(&report).unwrap();
    assert_eq!(json["waits"]["main"]["p50_s"], 0.2);
    assert_eq!(json["waits"]["main"]["max_s"], 1e308);
}

#[test]
fn a_wrong_balance_ends_no_wait() {
    let mut wrong = crate::stage::figures(NEXT);
    wrong.balances[0].1 = 0;
    let stage = new_block(1).replies(0, State::Synced, true, Some(wrong));
    assert_eq!(stage.report().waits["main"].never, 1);
}

#[test]
fn a_restart_has_its_own_wait_and_interrupts_others() {
    let start = Action::Host(Host::Node(0), Start {});
    let stage = new_block(1).node(Kill {}).at(5.0).step(start, Some(0)).at(5.25).shows(NEXT);
    let waits = &stage.report().waits["main"];
    assert_eq!((waits.max_s, waits.count, waits.interrupted), (0.25, 1, 1));
}

#[test]
fn availability_leaves_out_sleep_and_catch_up() {
    let stage = Stage::new().at(4.0).refuses(State::Unsynced).at(5.0).shows(TIP).node(Sleep {});
    let stage = stage.at(50.0).node(Wake {}).refuses(State::Unsynced).at(60.0).shows(TIP);
    let mut stage = stage.at(65.0);
    stage.timeline.limits.availability = Some(0.999);
    assert_eq!(stage.report().missed, ["run: availability is 0.90000, under 0.999"]);
}

#[test]
fn resources_are_counted_from_time_zero_and_held_to_their_limits() {
    let counters = |rollbacks, bytes_received, bundle_bytes| Seen::Counters {
        node: 0,
        counters: Counters { rollbacks, bytes_received, bundle_bytes, memory_bytes: 16_000_000 },
    };
    let mut stage = Stage::new().see(counters(5, 9000, 1000)).at(1.0).see(counters(6, 9130, 1100));
    stage.timeline.limits = Limits {
        copies: Some(20.0),
        bytes_ratio: Some(1.25),
        memory_mb: Some(15.0),
        rollbacks: Some(1),
        ..Limits::default()
    };
    assert_eq!(stage.report().unmeasured, ["run: copies"]);
    let stage = stage.see(Seen::Copies { provider: 0, block: Hash::default(), copies: 21.0 });
    let missed = [
        "run: copies is 21.000, over 20",
        "run: bytes_ratio is 1.300, over 1.25",
        "run: memory_mb is 16.000, over 15",
    ];
    assert_eq!(stage.report().missed, missed);
    stage.passes();
    let restarted = stage.node(Kill {}).node(Start {}).see(counters(1, 0, 0));
    restarted.breaks(Promise::Scenario, "2 rollbacks");
}

#[test]
fn the_report_has_the_fixed_names() {
    let json = serde_json::to_value(new_block(1).shows(NEXT).report()).unwrap();
    let names = "/nodes /modelled /replies_checked /wrong_balances /violations /missed /rollbacks \
                 /availability /busiest_host_cpu /waits/main/p50_s /waits/main/p99_s \
                 /waits/main/max_s";
    for name in names.split_whitespace() {
        assert!(json.pointer(name).is_some(), "{name}");
    }
}

/// Node 0 is on DSL with no UDP, node 1 on DSL, and node 2 on fibre.
fn at_home(wallets: Wallets) -> Stage {
    let mut stage = new_block(3);
    let lines = ["dsl", "fibre", "mobile"].map(String::from).into();
    stage.timeline.homes = Some(Homes { tcp: Tcp::Cubic, wallets, lines });
    let homes = [(0, Router::NoUdp), (0, Router::Open), (1, Router::Open)];
    for (node, (line, router)) in stage.timeline.nodes.iter_mut().zip(homes) {
        node.home = Some(Home { line, router });
    }
    stage
}

#[test]
fn waits_are_reported_and_limited_by_line() {
    let stage = at_home(Wallets::Traders).at(1.25).node_shows(2, NEXT).at(1.5).node_shows(1, NEXT);
    let mut stage = stage.at(5.0).node_shows(0, NEXT);
    let limits = WaitLimits { p99_s: Some(1.0), ..WaitLimits::default() };
    stage.timeline.events[0].limits.by_line =
        ["dsl", "fibre", "mobile"].map(|line| (line.to_owned(), limits)).into();
    let report = stage.report();
    assert_eq!(report.missed, ["main, dsl: p99_s is 4.000, over 1"]);
    assert_eq!(report.unmeasured, ["main, mobile: p99_s"]);
    let json = serde_json::to_value(report).unwrap();
    let waits = &json["waits"]["main"];
    assert_eq!(waits["by_line"]["dsl"]["p50_s"], 0.5);
    assert_eq!(waits["by_line"]["fibre"]["max_s"], 0.25);
    assert_eq!(waits["by_router"]["no-udp"]["p50_s"], 4.0);
    assert_eq!(waits["by_router"]["open"]["by_line"]["dsl"]["max_s"], 0.5);
}

#[test]
fn with_wallets_a_wait_ends_when_both_balances_are_right_at_the_block() {
    let gives = |coin: Option<(Name, i64)>| {
        let coin = coin.map(|(block, coin)| (crate::stage::hash(block), coin));
        let balance = WalletBalance { tokens: (crate::stage::hash(NEXT), 0), coin };
        Seen::WalletBalance { node: 0, balance }
    };
    let stage = at_home(Wallets::Everyone).at(1.5).shows(NEXT).see(gives(None));
    let stage = stage.at(2.0).see(gives(Some((TIP, 0)))).at(2.5).see(gives(Some((NEXT, 7))));
    let stage = stage.at(3.0).see(gives(Some((NEXT, 0))));
    let wait = |stage: &Stage| stage.report().waits["main"].by_router[&Router::NoUdp].max_s;
    assert_eq!(wait(&stage), 2.0);
}

#[test]
fn the_wait_for_tokens_alone_is_reported_and_limited() {
    let gives = |node, block| {
        let balance = WalletBalance { tokens: (crate::stage::hash(block), 0), coin: None };
        Seen::WalletBalance { node, balance }
    };
    let stage = at_home(Wallets::Everyone).at(1.25).shows(NEXT).see(gives(0, TIP));
    let stage = stage.at(1.5).see(gives(0, NEXT)).see(gives(1, NEXT));
    let mut stage = stage.at(2.0).see(gives(0, NEXT)).node_shows(1, NEXT).node_shows(2, NEXT);
    stage.timeline.events[0].limits.tokens.p50_s = Some(0.75);
    let report = stage.report();
    assert_eq!(report.missed, ["main, tokens: p50_s is 1.000, over 0.75"]);
    let (ready, tokens) = (&report.waits["main"], report.waits["main"].tokens.as_ref().unwrap());
    assert_eq!((ready.never, tokens.count, tokens.never), (3, 3, 1));
}

#[test]
fn a_node_that_is_still_waking_has_its_tokens_timed_once() {
    let counts = |event, is_awake| {
        let start = Action::Host(Host::Node(0), Start {});
        let stage = Stage::new().at(1.0).node(Kill {}).at(2.0).step(start, event);
        let stage = if is_awake { stage.shows(TIP) } else { stage };
        let report = stage.at(3.0).mine(TIP, NEXT).measure().at(4.0).shows(NEXT).report();
        let tokens = report.waits["main"].tokens.as_ref().unwrap();
        (report.waits["main"].count, tokens.count, tokens.max_s)
    };
    assert_eq!(counts(Some(0), false), (2, 1, 2.0));
    assert_eq!(counts(Some(0), true), (2, 2, 1.0));
    assert_eq!(counts(None, false), (1, 1, 1.0));
}

#[test]
fn catch_up_bytes_count_only_the_nodes_of_main() {
    let to = |node, event| Action::Host(Host::Node(node), event);
    let stage = Stage::of(2, Mode::Real).at(1.0).step(to(0, Kill {}), None);
    let stage = stage.step(to(1, Kill {}), None).step(to(0, Start {}), Some(0));
    let stage = stage.step(to(1, Start {}), None);
    assert_eq!(stage.report().catch_up_bytes_per_block, None);
    let stage = stage.see(Seen::CaughtUp { node: 0, bytes: 900, blocks: 10 });
    let mut stage = stage.see(Seen::CaughtUp { node: 1, bytes: 5000, blocks: 1 });
    stage.timeline.events[0].limits.catch_up_bytes_per_block = Some(33.0);
    assert_eq!(stage.report().catch_up_bytes_per_block, Some(90.0));
    assert_eq!(stage.report().missed, ["main: catch_up_bytes_per_block is 90.000, over 33"]);
}
