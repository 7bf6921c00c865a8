//! A start or a wake at which only a minority answers in time, and the node has evidence that it is stale.

use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::Symptom::Behind;
use kestrel_protocol::{Hello, Input, Message, Outage, Reason};

use crate::bench::Bench;
use crate::monitors::{ROSTER, outage};
use crate::provider::Provider;

#[derive(Clone, Copy, Debug)]
enum Arrival {
    Restart,
    Wake,
}

const ARRIVALS: [Arrival; 2] = [Arrival::Restart, Arrival::Wake];

/// A node that showed `own` comes back, and reaches only the first provider, whose tip is `a5`.
fn with_one_provider_in_reach(arrival: Arrival, own: &str) -> Bench {
    let mut bench = Bench::new(ROSTER);
    bench.blocks.monitors = 3;
    bench.restart();
    bench.reach(0..ROSTER, own);
    bench.wait(1);
    assert_eq!(bench.shows(), Ok(own));
    bench.providers[0].tip = "a5".into();
    for script in &mut bench.providers[1..] {
        (script.tip, script.mute) = ("a20".into(), true);
    }
    bench.now += Duration::from_secs(90);
    match arrival {
        Arrival::Restart => bench.resume(),
        Arrival::Wake => bench.give(Input::Woke),
    }
    bench
}

impl Bench {
    fn stays_unsynced(&mut self, seconds: u64) {
        for second in 0..seconds {
            self.wait(1);
            assert_eq!(self.shows().ok(), None, "after {second} s");
        }
    }

    fn syncs_once_the_rest_answer(&mut self) {
        self.change(1..ROSTER, |script| script.mute = false);
        self.wait(90);
        assert_eq!(self.shows(), Ok("a20"));
    }

    fn report_first_provider_behind(&mut self, monitors: u8) {
        let block = Some(self.block("a5").id());
        self.report_work(
            0..monitors,
            &[Outage { block, ..outage(0, Behind, 200) }],
            self.work("a20"),
        );
    }
}

#[test]
fn a_minority_that_lacks_a_block_of_the_nodes_own_does_not_make_it_synced() {
    for (arrival, own) in ARRIVALS.into_iter().flat_map(|it| [(it, "a6"), (it, "a7")]) {
        let mut bench = with_one_provider_in_reach(arrival, own);
        bench.stays_unsynced(120);
        bench.syncs_once_the_rest_answer();
    }
}

#[test]
fn one_provider_is_enough_once_it_signs_that_block_or_a_rival_or_rejects_it() {
    for arrival in ARRIVALS {
        for (tip, dissent) in [("a6", None), ("b6", None), ("a5", Some("a6"))] {
            // Its rejection is enough only against a block that most of the roster have not signed.
            let mut bench =
                with_one_provider_in_reach(arrival, if dissent.is_some() { "a5" } else { "a6" });
            bench.announce(0, "a6");
            bench.fork("b", "a5", 1);
            bench.wait(2);
            bench.change(0..1, |it| (it.tip, it.dissent) = (tip.into(), dissent.map(Into::into)));
            // Its answer to the tip round did not back the rival, which needs a poll of its own.
            bench.wait(if tip == "b6" { 18 } else { 8 });
            assert_eq!(bench.shows(), Ok(tip), "{arrival:?}");
        }
    }
}

#[test]
fn a_minority_that_two_monitors_call_behind_does_not_make_a_node_synced() {
    for arrival in ARRIVALS {
        let mut bench = with_one_provider_in_reach(arrival, "a2");
        bench.wait(9);
        bench.report_first_provider_behind(2);
        bench.stays_unsynced(120);
        bench.syncs_once_the_rest_answer();
    }
}

#[test]
fn reports_that_come_after_the_round_still_count() {
    let mut bench = with_one_provider_in_reach(Arrival::Wake, "a2");
    bench.wait(10);
    assert_eq!(bench.shows(), Ok("a5"));
    bench.report_first_provider_behind(2);
    assert_eq!(bench.shows(), Err(Reason::AwaitingProviders));
}

#[test]
fn one_false_monitor_holds_no_node_and_two_hold_it_until_it_hears_most_of_the_roster() {
    for (monitors, shown) in [(1, Ok("a5")), (2, Err(Reason::AwaitingProviders))] {
        let mut bench = with_one_provider_in_reach(Arrival::Wake, "a2");
        bench.wait(4);
        bench.report_work(0..monitors, &[], u128::MAX);
        bench.wait(6);
        assert_eq!(bench.shows(), shown);
        bench.change(0..8, |script| (script.tip, script.mute) = ("a6".into(), false));
        bench.wait(90);
        let asked = bench.monitor_links.len();
        bench.wait(120);
        assert_eq!((bench.shows(), bench.monitor_links.len()), (Ok("a6"), asked));
    }
}

#[test]
fn two_false_monitors_hold_a_node_only_until_the_providers_next_block() {
    let mut bench = with_one_provider_in_reach(Arrival::Wake, "a2");
    bench.wait(4);
    bench.report_work(0..2, &[], u128::MAX);
    bench.wait(6);
    bench.reach(0..1, "a6");
    bench.wait(10);
    assert_eq!(bench.shows(), Ok("a6"));
}

#[test]
fn a_quick_block_leaves_the_monitors_their_time_to_prove_a_report() {
    let mut bench = with_one_provider_in_reach(Arrival::Wake, "a2");
    bench.wait(4);
    bench.report_first_provider_behind(2);
    bench.reach(0..1, "a6");
    bench.stays_unsynced(9);
    bench.report_chain(0..2, "a20", "a20");
    bench.stays_unsynced(120);
}

#[test]
fn a_frozen_liar_gains_nothing_against_the_monitors_by_rejecting_the_next_block() {
    let mut bench = with_one_provider_in_reach(Arrival::Wake, "a2");
    bench.change(0..1, |script| script.dissent = Some("a6".into()));
    bench.wait(4);
    bench.report_first_provider_behind(3);
    bench.stays_unsynced(120);
    bench.syncs_once_the_rest_answer();
}

#[test]
fn monitors_hold_a_node_beside_a_rejecter_only_if_their_chain_is_over_two_blocks_from_its_tip() {
    for (least, heaviest, rejected, shown) in [
        ("a6", "a6", Some("a6"), Some("a5")),
        ("a6", "a7", Some("a6"), Some("a5")),
        ("a7", "a7", Some("a6"), Some("a5")),
        ("a6", "a6", None, None),
        ("a7", "a7", Some("a7"), None),
        ("a6", "a8", Some("a6"), None),
        ("b6", "b6", Some("b3"), None),
    ] {
        for arrival in ARRIVALS {
            let mut bench = with_one_provider_in_reach(arrival, "a2");
            bench.fork("b", "a2", 4);
            bench.change(0..1, |script| script.dissent = rejected.map(Into::into));
            bench.wait(4);
            bench.announce(0, "b4");
            bench.report_chain(0..3, least, heaviest);
            bench.wait(60);
            assert_eq!(bench.shows().ok(), shown, "{least}, {heaviest}, {rejected:?}, {arrival:?}");
        }
    }
}

#[test]
fn a_node_that_believes_a_rejecter_goes_on_asking_the_monitors() {
    let mut bench = with_one_provider_in_reach(Arrival::Wake, "a5");
    bench.change(0..1, |script| script.dissent = Some("a6".into()));
    for (seconds, heaviest, shown) in [(4, "a6", None), (13, "a7", Some("a5")), (45, "a20", None)] {
        bench.wait(seconds);
        bench.report_chain(0..3, heaviest, heaviest);
        assert_eq!(bench.shows().ok(), shown, "{heaviest}");
    }
}

#[test]
fn a_provider_that_trails_and_still_moves_is_believed_only_once_it_has_caught_up() {
    let mut bench = with_one_provider_in_reach(Arrival::Wake, "a2");
    let mut asked = 0;
    for second in 0..300 {
        let height = 5 + second / 30;
        bench.reach(0..1, &format!("a{height}"));
        bench.stays_unsynced(1);
        if asked < bench.monitor_links.len() {
            let best = format!("a{}", height + 5);
            bench.report_chain(0..2, &best, &best);
            asked = bench.monitor_links.len();
        }
    }
    bench.reach(0..1, "a19");
    bench.wait(20);
    assert_eq!(bench.shows(), Ok("a19"));
}

#[test]
fn a_node_that_stayed_awake_asks_no_monitor_when_a_minority_returns() {
    let mut bench = Bench::new(ROSTER);
    bench.blocks.monitors = 3;
    bench.restart();
    bench.change(0..ROSTER, |script| script.mute = true);
    bench.wait(60);
    bench.change(0..1, |script| script.mute = false);
    bench.wait(60);
    assert_eq!((bench.shows(), bench.monitor_links.len()), (Ok("a1"), 0));
}

#[test]
fn a_minority_is_believed_later_if_more_providers_than_it_has_have_signed_higher_blocks() {
    for (ahead, seconds) in [(1, 10), (2, 20)] {
        let mut bench = with_one_provider_in_reach(Arrival::Wake, "a5");
        bench.providers[0].teases = true;
        let statements = (1..=ahead).map(|provider| Arc::new(bench.sign(provider, None))).collect();
        bench.relay(0, Message::Statements(statements));
        bench.stays_unsynced(seconds - 1);
        bench.wait(1);
        assert_eq!(bench.shows(), Ok("a5"));
    }
}

/// The rest answer with `a20`, and its header does not come. Their last known tips are from before the sleep.
#[test]
fn providers_that_owe_their_headers_make_no_majority_with_a_stale_minority() {
    for (arrival, own) in ARRIVALS.into_iter().flat_map(|it| [(it, "a6"), (it, "a4")]) {
        let mut bench = with_one_provider_in_reach(arrival, own);
        // They must miss the first dials and every datagram, or the monitors are not asked.
        bench.wait(2 * crate::udp::DIAL_WAIT_S);
        bench.change(1..ROSTER, |it| (it.mute, it.teases, it.lacks_udp) = (false, true, true));
        bench.wait(4);
        bench.report_first_provider_behind(3);
        bench.stays_unsynced(120);
        bench.change(1..ROSTER, |script| script.teases = false);
        bench.syncs_once_the_rest_answer();
    }
}

#[test]
fn a_late_provider_that_owes_its_header_does_not_vouch_for_its_tip_from_before_the_sleep() {
    for arrival in ARRIVALS {
        let mut bench = with_one_provider_in_reach(arrival, "a6");
        bench.stays_unsynced(15);
        bench.change(1..2, |script| (script.mute, script.teases) = (false, true));
        let statement = Arc::new(bench.sign(1, None));
        // The first provider passes the statement on, and has no header for it.
        bench.providers[0].teases = true;
        bench.relay(0, Message::Statements(vec![statement]));
        bench.stays_unsynced(10);
    }
}

#[test]
fn a_minority_that_admits_to_lacking_a_block_is_stale() {
    // At `a2` the node has no header of that block.
    for (arrival, own) in ARRIVALS.into_iter().flat_map(|it| [(it, "a2"), (it, "a6"), (it, "a7")]) {
        let mut bench = with_one_provider_in_reach(arrival, own);
        bench.change(0..1, |script| script.lacks = Some("a6".into()));
        bench.stays_unsynced(120);
        bench.syncs_once_the_rest_answer();
    }
}

#[test]
fn a_stuck_providers_dissent_does_not_excuse_a_frozen_one() {
    for arrival in ARRIVALS {
        let mut bench = with_one_provider_in_reach(arrival, "a6");
        bench.change(0..1, |script| script.lacks = Some("a6".into()));
        bench.change(1..2, |script| (script.tip, script.mute) = ("a5".into(), false));
        bench.stays_unsynced(120);
    }
}

#[test]
fn a_withheld_block_holds_a_node_only_until_its_one_provider_signs_as_much_work() {
    for arrival in ARRIVALS {
        let mut bench = with_one_provider_in_reach(arrival, "a6");
        bench.change(0..1, |script| script.lacks = Some("a6".into()));
        bench.stays_unsynced(30);
        bench.fork("b", "a5", 1);
        bench.change(0..1, |script| (script.tip, script.lacks) = ("b6".into(), None));
        bench.wait(10);
        assert_eq!(bench.shows(), Ok("b6"), "{arrival:?}");
    }
}

#[test]
fn a_withheld_block_holds_no_node_that_hears_most_of_the_roster() {
    for arrival in ARRIVALS {
        let mut bench = with_one_provider_in_reach(arrival, "a6");
        bench.change(0..ROSTER, |script| {
            (script.tip, script.lacks, script.mute) = ("a5".into(), Some("a6".into()), false);
        });
        bench.wait(10);
        assert_eq!(bench.shows(), Ok("a5"), "{arrival:?}");
    }
}

/// The rest were heard under 45 s before the round after the outage ends.
#[test]
fn providers_that_missed_the_round_after_an_outage_make_no_majority_with_a_stale_minority() {
    let mut bench = Bench::synced(ROSTER);
    bench.reach(0..1, "a5");
    bench.reach(1..ROSTER, "a6");
    bench.change(0..ROSTER, |script| script.mute = true);
    bench.reach(1..ROSTER, "a20");
    bench.wait(20);
    bench.change(0..1, |script| script.mute = false);
    bench.stays_unsynced(120);
    bench.syncs_once_the_rest_answer();
}

#[test]
fn a_dropped_provider_is_not_believed_beside_those_that_answer_under_a_newer_roster() {
    let mut bench = Bench::new(3);
    for script in &mut bench.providers[1..] {
        (script.tip, script.has_newer_roster) = ("a9".into(), true);
        (script.full, script.rations) = (true, true);
    }
    bench.stays_unsynced(60);
}

#[test]
fn providers_that_all_admit_to_lacking_a_block_make_no_node_synced_before_it_has_the_headers() {
    for arrive in [Bench::resume, |bench: &mut Bench| bench.sleep(90)] {
        let mut bench = Bench::synced(ROSTER);
        bench.change(0..ROSTER, |script| script.lacks = Some("a2".into()));
        arrive(&mut bench);
        bench.stays_unsynced(2);
        bench.announce(0, "a20");
        bench.stays_unsynced(60);
    }
}

#[test]
fn a_frozen_provider_passes_on_the_headers_that_its_full_node_lacks() {
    let mut provider = Provider::new();
    let has_told = |provider: &mut Provider, name: &str| {
        let block = provider.blocks[name].id();
        provider.sent.drain(..).any(|it| matches!(it, Message::Tip { tip, .. } if tip == block))
    };
    let relay = provider.visit(Hello { join: true, ..Hello::default() });
    for block in ["a2", "a3", "a4"] {
        provider.announce(relay, block);
        provider.wait(15);
        assert!(has_told(&mut provider, block), "its member lacks {block}");
    }
    provider.visit(Hello { nonce: Some([9; 16]), join: true, ..Hello::default() });
    assert!(has_told(&mut provider, "a4"));
}
