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
    let waits = stage.report().waits["main"];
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
    let waits = stage.report().waits["main"];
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
