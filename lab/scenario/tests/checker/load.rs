//! The providers' load, and whether the machines spoiled an event's waits.

use kestrel_scenario::*;

use crate::stage::Stage;

/// The node waits for a block from second 10 to second 14.5, while the machine has this load in that second.
fn wait_beside(second: u64, load: MachineLoad) -> Stage {
    let calm = MachineLoad { delivered: 1_000, ..MachineLoad::default() };
    let stage = Stage::new().at(10.0).mine(('a', 100), ('a', 101)).measure();
    let stage = stage.at(14.5).shows(('a', 101)).at(20.0);
    let stage = (0..20).fold(stage, |it, second| it.see(Seen::MachineLoad { second, load: calm }));
    stage.see(Seen::MachineLoad { second, load })
}

fn void_because(stage: Stage) -> Option<String> {
    let validity = stage.report().waits["main"].validity.clone().unwrap();
    assert_eq!(validity.valid, validity.void_because.is_none());
    validity.void_because
}

#[test]
fn a_wait_is_void_if_any_machine_queued_threads_or_dropped_packets_during_it() {
    let queued = |queued_ms| MachineLoad { queued_ms, ..MachineLoad::default() };
    let lossy = |dropped| MachineLoad { queued_ms: 0, delivered: 1_000, dropped };
    for (second, load, cause) in [
        (12, queued(550), None),
        (12, queued(551), Some("queued")),
        (14, queued(900), Some("queued")),
        (9, queued(900), None),
        (15, queued(900), None),
        (10, lossy(20), None),
        (10, lossy(30), Some("dropped")),
        (16, lossy(900), None),
    ] {
        let found = void_because(wait_beside(second, load));
        assert_eq!(found.is_some(), cause.is_some(), "{load:?} in second {second}: {found:?}");
        assert!(found.zip(cause).is_none_or(|(found, cause)| found.contains(cause)));
    }
}

#[test]
fn a_short_wait_may_have_as_much_delay_as_the_median_one() {
    let is_valid = |queued_ms| {
        let stage = Stage::of(3, Mode::Real).at(10.0).mine(('a', 100), ('a', 101));
        let wait = |stage: Stage, node| {
            stage.step(Action::Host(Host::Node(node), HostEvent::Wake {}), Some(0))
        };
        let stage = wait(stage, 0).at(10.5).node_shows(0, ('a', 101)).at(20.0);
        let stage =
            wait(wait(stage, 1), 2).at(24.0).node_shows(1, ('a', 101)).node_shows(2, ('a', 101));
        let load = MachineLoad { queued_ms, ..MachineLoad::default() };
        void_because(stage.see(Seen::MachineLoad { second: 10, load })).is_none()
    };
    assert_eq!([500, 501].map(is_valid), [true, false]);
}

#[test]
fn a_wait_is_void_if_a_process_stood_still_during_it() {
    let stalled = |for_ms| {
        void_because(
            wait_beside(0, MachineLoad::default()).see(Seen::Stalled { host: None, for_ms }),
        )
    };
    assert_eq!((stalled(5_000), stalled(6_000).is_some()), (None, true));
}

#[test]
fn without_the_machines_load_no_wait_is_called_valid() {
    let stage = Stage::new().at(10.0).mine(('a', 100), ('a', 101)).measure().shows(('a', 101));
    assert_eq!(stage.report().waits["main"].validity, None);
}

#[test]
fn an_event_has_the_load_of_its_own_seconds_for_the_fleet_that_the_run_stands_for() {
    let mut stage = wait_beside(0, MachineLoad::default());
    (stage.timeline.run.scale, stage.timeline.events[0].limits.offered_mbit) = (100, Some(70.0));
    for second in 0..30 {
        let served = if second < 10 { 50_000_000 } else { 7_500_000 };
        let received = Passage { served, dropped: 2_500_000 };
        let load = ServerLoad { received, callers_shed: 1, ..ServerLoad::default() };
        let calls = Seen::Calls { second, calls: Calls::new([("start", 2), ("peers", 0)], 10) };
        stage = stage.see(Seen::ServerLoad { server: Host::Provider(1), second, load });
        stage = stage.see(calls.clone()).see(calls);
    }
    let report = stage.report();
    let (whole, own) = (report.load.unwrap(), report.waits["main"].load.clone().unwrap());
    assert_eq!([whole.offered_in_mbit, own.offered_in_mbit].map(f64::round), [420.0, 80.0]);
    assert_eq!((own.dropped_share, own.callers_shed, own.held_s), (0.25, 500, 10.0));
    assert_eq!(own.calls, [("start".to_owned(), 2_000)].into());
    assert_eq!(report.missed, ["main: offered_mbit is 80.000, over 70"]);
}
