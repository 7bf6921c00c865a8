//! What a node makes of monitors' reports, and what a monitor reports.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kestrel_index::Root;
use kestrel_protocol::Presence::{Expected, Lapsed, Present, Stuck};
use kestrel_protocol::Symptom::{Behind, Late, Replaying, Unheard};
use kestrel_protocol::*;

use crate::bench::{Bench, Script};
use crate::world::{NETWORK, at, key, monitor_key, seen};

pub const ROSTER: u8 = 14;

pub fn outage(provider: ProviderId, symptom: Symptom, seconds: u32) -> Outage {
    let seconds = Symptom::ALL.map(|other| if other == symptom { seconds } else { 0 });
    Outage { provider, seconds, ..Outage::default() }
}

fn down(providers: Range<u8>) -> Vec<Outage> {
    providers.map(|provider| outage(provider, Unheard, 600)).collect()
}

fn hang(script: &mut Script) {
    script.mute = true;
}

impl Bench {
    /// A node that started a second ago, and has found these providers in this state.
    fn arriving(sick: Range<usize>, sickness: impl Fn(&mut Script)) -> Self {
        let mut bench = Self::new(ROSTER);
        bench.blocks.monitors = 3;
        bench.providers.iter_mut().for_each(|script| script.tip = "a6".into());
        bench.providers[sick].iter_mut().for_each(sickness);
        bench.restart();
        bench.wait(1);
        bench
    }

    /// The connection and the nonce of the newest question to this monitor.
    fn question(&self, monitor: MonitorId) -> (PeerId, Nonce) {
        match self.sent_to_monitors.iter().rfind(|(peer, _)| self.monitor_links[peer] == monitor) {
            Some(&(peer, Message::Monitor(MonitorMessage::GetReport { nonce, .. }))) => {
                (peer, nonce)
            }
            other => panic!("monitor {monitor} was sent {other:?}"),
        }
    }

    fn answer_with(&mut self, monitor: MonitorId, sign: impl FnOnce(Nonce, Rules) -> SignedReport) {
        let (peer, nonce) = self.question(monitor);
        let report = MonitorMessage::Report(Box::new(sign(nonce, self.blocks.rules(ROSTER))));
        self.give(Input::Received { peer, message: Message::Monitor(report) });
    }

    pub fn report(&mut self, monitors: Range<MonitorId>, outages: &[Outage]) {
        self.report_work(monitors, outages, 0);
    }

    pub fn work(&self, block: &str) -> u128 {
        u128::from_be_bytes(*self.block(block).work().to_be_bytes().last_chunk().unwrap())
    }

    pub fn report_work(
        &mut self,
        monitors: Range<MonitorId>,
        outages: &[Outage],
        least_work: u128,
    ) {
        self.give_report(monitors, OutageReport { least_work, ..self.bare_report(outages) });
    }

    /// Reports the work of `least`, and gives the headers up to `heaviest` if the node asks for them.
    pub fn report_chain(&mut self, monitors: Range<MonitorId>, least: &str, heaviest: &str) {
        let (least_work, heaviest) = (self.work(least), self.block(heaviest).id());
        let mut asked = 0;
        while std::mem::replace(&mut asked, self.monitor_links.len()) < asked {
            let Some((_, Message::Monitor(MonitorMessage::GetReport { locator, .. }))) =
                self.sent_to_monitors.last()
            else {
                panic!("no question")
            };
            let Message::Headers { parent, headers } = self.blocks.headers(heaviest, locator)
            else {
                unreachable!()
            };
            let report =
                OutageReport { least_work, heaviest, parent, headers, ..self.bare_report(&[]) };
            self.give_report(monitors.clone(), report);
        }
    }

    fn bare_report(&self, outages: &[Outage]) -> OutageReport {
        let (outages, heaviest) = (outages.to_vec(), self.block("a0").id());
        OutageReport {
            unproved: ProviderSet::default(),
            root: None,
            nonce: [0; 16],
            time: at(self.now).unix.as_secs(),
            outages,
            least_work: 0,
            heaviest,
            parent: heaviest,
            headers: Vec::new(),
        }
    }

    fn give_report(&mut self, monitors: Range<MonitorId>, report: OutageReport) {
        for monitor in monitors {
            self.answer_with(monitor, |nonce, rules| {
                OutageReport { nonce, ..report.clone() }.sign(&rules, &monitor_key(monitor))
            });
        }
    }

    fn presence(&self) -> Presence {
        self.machine.providers()[0].presence
    }

    /// The seconds until the node is synced, and until new blocks' totals no longer wait for the first provider.
    fn waits(mut self) -> (u64, u64) {
        let (mut synced, mut lapsed) = (0, 0);
        while !matches!(self.presence(), Stuck | Lapsed) || self.shows().is_err() {
            synced += u64::from(self.shows().is_err());
            lapsed += u64::from(!matches!(self.presence(), Stuck | Lapsed));
            assert!(synced.max(lapsed) < 100);
            self.wait(1);
        }
        (synced, lapsed)
    }
}

/// What is left, after the first second, of the waits of a node that no monitor answers.
const UNAIDED: (u64, u64) = (7 + crate::udp::DIAL_WAIT_S, 44);

#[test]
fn the_least_time_that_two_or_more_monitors_report_counts_towards_both_waits() {
    for (seconds, waits) in [
        (&[][..], UNAIDED),
        (&[600], UNAIDED),
        (&[600, 600], (0, 0)),
        (&[600, 30], (0, 15)),
        (&[600, 600, 20], (0, 25)),
        (&[600, 0], UNAIDED),
        (&[0, 600, 600], UNAIDED),
    ] {
        let mut bench = Bench::arriving(0..1, hang);
        for (monitor, &seconds) in (0..).zip(seconds) {
            let outages = Vec::from_iter((seconds > 0).then(|| outage(0, Unheard, seconds)));
            bench.report(monitor..monitor + 1, &outages);
        }
        assert_eq!(bench.waits(), waits, "{seconds:?}");
    }
}

#[test]
fn a_report_for_another_nonce_roster_or_network_or_by_another_key_counts_for_nothing() {
    let flaws: [fn(&mut OutageReport, &mut Rules, &mut MonitorId); 7] = [
        |report, _, _| report.nonce[0] ^= 1,
        |report, _, _| report.outages.extend(down(ROSTER..2 * ROSTER)),
        |report, _, _| report.outages = report.outages.repeat(20),
        |_, rules, _| rules.roster_number += 1,
        |_, rules, _| rules.roster.swap(0, 1),
        |_, rules, _| rules.network[0] ^= 1,
        |_, _, signer| *signer = 0,
    ];
    for (index, flaw) in flaws.into_iter().enumerate() {
        let mut bench = Bench::arriving(0..1, hang);
        bench.report(0..1, &down(0..1));
        let report = bench.bare_report(&down(0..1));
        bench.answer_with(1, |nonce, mut rules| {
            let (mut report, mut signer) = (OutageReport { nonce, ..report }, 1);
            flaw(&mut report, &mut rules, &mut signer);
            report.sign(&rules, &monitor_key(signer))
        });
        assert_eq!(bench.waits(), UNAIDED, "flaw {index}");
    }
}

#[test]
fn reports_from_before_a_sleep_count_for_nothing_even_if_they_are_replayed() {
    let mut bench = Bench::arriving(0..1, hang);
    bench.report(0..2, &down(0..1));
    let old = [0, 1].map(|monitor| (monitor, bench.question(monitor).1));
    bench.give(Input::Woke);
    bench.wait(1);
    for (monitor, nonce) in old {
        let report = OutageReport { nonce, ..bench.bare_report(&down(0..1)) };
        bench.answer_with(monitor, |_, rules| report.sign(&rules, &monitor_key(monitor)));
    }
    assert_eq!(bench.waits(), UNAIDED);
}

#[test]
fn a_provider_that_hangs_up_beside_one_that_is_reported_down_is_called_once_more_at_once() {
    for (hang_ups, shown) in [(1, Ok("a6")), (2, Err(Reason::Starting))] {
        let mut bench = Bench::new(ROSTER);
        (bench.blocks.monitors, bench.blocks.has_udp) = (3, true);
        bench.providers.iter_mut().for_each(|script| script.tip = "a6".into());
        hang(&mut bench.providers[0]);
        let slow = &mut bench.providers[1];
        (slow.lacks_udp, slow.answer_takes) = (true, Duration::from_secs(2));
        bench.restart();
        bench.wait_tenths(18);
        bench.report(0..3, &down(0..1));
        let dials = bench.dialled.len();
        for _ in 0..hang_ups {
            bench.hang_up(1);
            bench.wait(1);
            assert_eq!(bench.shows(), Err(Reason::Starting));
        }
        bench.wait(2);
        assert_eq!(bench.shows(), shown);
        assert_eq!(bench.dialled[dials..].iter().filter(|it| it.1 == 1).count(), 1);
    }
}

#[test]
fn one_monitor_that_answers_twice_is_still_alone() {
    let mut bench = Bench::arriving(0..1, hang);
    bench.report(0..1, &down(0..1));
    bench.wait(14);
    bench.report(0..1, &down(0..1));
    assert_eq!((bench.machine.stats().monitor_reports, bench.presence()), (2, Expected));
}

#[test]
fn six_providers_may_be_reported_down_and_seven_may_not() {
    let waits = |hung, reported| {
        let mut bench = Bench::arriving(0..hung, hang);
        bench.report(0..3, &down(0..reported));
        bench.waits()
    };
    assert_eq!([waits(6, 6), waits(6, 7)], [(0, 0), UNAIDED]);
    let bench = Bench::arriving(0..7, hang);
    assert_eq!((bench.monitor_links.len(), bench.waits()), (0, (9, 44)));
}

#[test]
fn reports_count_only_while_most_of_the_roster_agree() {
    let mut bench = Bench::arriving(0..1, hang);
    bench.change(1..7, |script| script.tip = "a1".into());
    bench.report(0..3, &down(0..1));
    assert_eq!(bench.waits(), (9, 44));
}

#[test]
fn a_relayed_statement_from_after_the_reported_silence_cancels_the_reports() {
    let mut bench = Bench::arriving(0..1, hang);
    let [old, new] = [(); 2].map(|()| Arc::new(bench.sign(0, None)));
    bench.report(0..3, &[Outage { silent_from_ms: old.claim.time_ms, ..outage(0, Unheard, 600) }]);
    for (statement, presence) in [(old, Lapsed), (new, Expected)] {
        bench.relay(1, Message::Statements(vec![statement]));
        assert_eq!(bench.presence(), presence);
    }
}

#[test]
fn a_provider_that_answers_just_after_the_reports_corrects_the_tip_and_counts_for_totals() {
    let mut bench = Bench::arriving(0..1, |script| script.dial_takes = Duration::from_secs(3));
    bench.fork("b", "a0", 7);
    bench.providers[0].tip = "b7".into();
    bench.report(0..3, &down(0..1));
    assert_eq!((bench.shows(), bench.presence()), (Ok("a6"), Lapsed));
    bench.wait(2 + crate::udp::DIAL_WAIT_S);
    assert_eq!((bench.shows(), bench.presence()), (Err(Reason::AwaitingProviders), Present));
    bench.waive(1..ROSTER);
    bench.wait(20);
    assert_eq!(bench.shows(), Ok("b7"));
}

#[test]
fn thirteen_frozen_providers_a_replayed_heartbeat_and_a_false_monitor_shut_no_slow_provider_out() {
    for (tip, dissent) in [("b7", None), ("a5", Some("a6"))] {
        let mut bench = Bench::arriving(0..1, |script| script.dial_takes = Duration::from_secs(7));
        let heartbeat = Arc::new(bench.sign(0, None));
        bench.fork("b", "a0", 7);
        bench.waive(1..ROSTER);
        (bench.providers[0].tip, bench.providers[0].dissent) =
            (tip.into(), dissent.map(Into::into));
        bench.relay(1, Message::Statements(vec![heartbeat]));
        bench.report(0..1, &[Outage { silent_from_ms: u64::MAX, ..outage(0, Unheard, 600) }]);
        for second in 0..30 {
            assert_ne!(bench.shows(), Ok("a6"), "after {second} s");
            if second == 1 {
                bench.report(1..3, &[]);
            }
            bench.wait(1);
        }
        assert_eq!(bench.shows(), Ok(tip));
    }
}

#[test]
fn a_reported_lag_counts_only_if_the_node_sees_the_same() {
    let lags: [(_, fn(&mut Script), _); 3] = [
        (Behind, |script| script.tip = "a1".into(), 59),
        (Late, |script| script.tip = "a5".into(), 89),
        (Replaying, |script| script.replaying = true, 59),
    ];
    for (symptom, sickness, unaided) in lags {
        let other = if symptom == Replaying { Behind } else { Replaying };
        let grace = symptom.grace().as_secs() as u32;
        for (reported, wait) in [(symptom, 5), (other, unaided), (Unheard, unaided)] {
            let mut bench = Bench::arriving(0..1, sickness);
            bench.report(0..2, &[outage(0, reported, grace + 40)]);
            assert_eq!(bench.stuck_at()[0].is_some(), reported == symptom);
            assert_eq!(bench.waits(), (0, wait), "{symptom:?} reported as {reported:?}");
        }
    }
}

#[test]
fn a_provider_that_catches_up_and_lags_again_has_all_its_time() {
    let mut bench = Bench::arriving(0..1, |script| script.replaying = true);
    let block = Some(bench.block("a6").id());
    bench.report(0..2, &[Outage { block, ..outage(0, Replaying, 600) }]);
    assert_eq!(bench.presence(), Lapsed);
    bench.change(0..1, |script| script.replaying = false);
    bench.change(0..1, |script| script.replaying = true);
    assert_eq!(bench.waits(), (0, 60));
}

#[test]
fn a_node_asks_twice_at_most_and_never_about_an_outage_that_it_saw_begin() {
    let mut bench = Bench::arriving(0..1, hang);
    bench.wait(120);
    assert_eq!(bench.monitor_links.len(), 6);

    let mut bench = Bench::arriving(0..0, hang);
    bench.change(0..1, hang);
    bench.change(1..2, |script| script.replaying = true);
    bench.wait(30);
    bench.fork("b", "a0", 7);
    bench.reach(3..ROSTER, "b7");
    bench.wait(120);
    assert_eq!((bench.shows(), bench.monitor_links.len()), (Ok("b7"), 0));
}

impl Bench {
    /// A monitor that has watched three sound providers for a while, and has just sounded them.
    pub fn monitoring() -> Self {
        let mut bench = Self::new(3);
        bench.blocks.monitors = 1;
        let role = Role::Monitor { key: Box::new(monitor_key(0)), has_full_node: false };
        bench.machine = bench.blocks.machine(role, 3);
        bench.wait(20);
        bench
    }

    fn fail_one_turn(&mut self, reason: CloseReason) {
        self.outage = Some(reason);
        self.wait(2);
        self.outage = None;
    }

    fn call_monitor(&mut self, message: MonitorMessage) {
        let peer = PeerId::accepted(
            self.sent.len() as u64 * 2 + u64::from(matches!(message, MonitorMessage::Returned(_))),
        );
        self.give(Input::Accepted { peer, from: seen() });
        self.give(Input::Received { peer, message: Message::Monitor(message) });
        self.give(Input::Closed { peer, reason: CloseReason::Reset });
    }

    /// What the monitor signs after so many more seconds.
    fn reported_after(&mut self, seconds: u64) -> Vec<(ProviderId, [u32; 4])> {
        self.wait(seconds);
        let locator = vec![self.block("a3").id()];
        self.call_monitor(MonitorMessage::GetReport { nonce: [5; 16], locator });
        let Some(Message::Monitor(MonitorMessage::Report(signed))) = self.sent.last() else {
            panic!("the monitor gave no report");
        };
        assert!(signed.answers([5; 16], 0, &self.blocks.rules(3)));
        signed.report.outages.iter().map(|outage| (outage.provider, outage.seconds)).collect()
    }
}

#[test]
fn a_monitor_reports_a_silence_only_once_it_has_outlasted_a_round() {
    let mut bench = Bench::monitoring();
    bench.change(0..1, hang);
    assert_eq!(bench.reported_after(12), []);
    assert_eq!(bench.reported_after(1), [(0, [10, 0, 0, 0])]);
    bench.fail_one_turn(CloseReason::Refused);
    assert_eq!(bench.reported_after(48), [(0, [60, 0, 0, 0])]);
}

#[test]
fn a_monitor_never_reports_a_provider_that_is_only_slow() {
    let mut bench = Bench::monitoring();
    bench.change(0..1, |it| {
        (it.answer_takes, it.is_unrelayed) = (Duration::from_millis(9_900), true)
    });
    (0..60).for_each(|_| assert_eq!(bench.reported_after(1), []));
    let observed = &bench.machine.observations().unwrap().providers[0];
    assert_eq!(observed.delay, Some(Duration::from_millis(9_900)));
}

#[test]
fn a_monitor_reports_the_work_of_most_providers_or_of_the_block_two_below_its_heaviest_header() {
    for (signed, heaviest, least) in [("a4", "a4", "a4"), ("a4", "a6", "a4"), ("a4", "a9", "a7")] {
        let mut bench = Bench::monitoring();
        bench.reach(1..3, signed);
        bench.announce(1, heaviest);
        bench.reported_after(1);
        let Some(Message::Monitor(MonitorMessage::Report(signed))) = bench.sent.last() else {
            panic!("the monitor gave no report");
        };
        assert_eq!(signed.report.least_work, bench.work(least), "{heaviest}");
        let best = bench.block(heaviest);
        assert_eq!(signed.report.heaviest, best.id());
        let OutageReport { parent, headers, .. } = signed.report.clone();
        let wanted = bench.blocks.headers(best.id(), &[bench.block("a3").id()]);
        assert_eq!(Message::Headers { parent, headers }, wanted);
    }
}

#[test]
fn a_monitor_times_each_kind_of_lag() {
    let mut bench = Bench::monitoring();
    bench.reach(1..3, "a6");
    bench.change(1..2, |script| script.replaying = true);
    assert_eq!(bench.reported_after(14), []);
    assert_eq!(bench.reported_after(36), [(0, [0, 50, 50, 0]), (1, [0, 0, 0, 50])]);
    bench.change(0..2, |script| (script.tip, script.replaying) = ("a6".into(), false));
    assert_eq!(bench.reported_after(0), []);
}

#[test]
fn a_provider_on_the_heaviest_chain_is_not_behind_those_that_only_lack_it() {
    let mut bench = Bench::monitoring();
    bench.fork("b", "a3", 2);
    bench.change(1..3, |it| (it.tip, it.lacks) = ("b5".into(), Some("a4".into())));
    bench.reach(0..1, "a9");
    assert_eq!(bench.reported_after(40).iter().find(|(provider, _)| *provider == 0), None);
}

#[test]
fn a_frozen_provider_is_late_although_it_dissents() {
    let freeze = |it: &mut Script| (it.tip, it.lacks) = ("a3".into(), Some("a4".into()));
    let mut bench = Bench::monitoring();
    bench.change(0..1, freeze);
    bench.reach(1..3, "a6");
    assert_eq!(bench.reported_after(100), [(0, [0, 0, 100, 0])]);

    let mut bench = Bench::arriving(0..1, freeze);
    bench.report(0..2, &[outage(0, Late, 100)]);
    assert_eq!(bench.waits(), (0, 0));
}

#[test]
fn any_sign_of_the_provider_and_any_fault_of_the_monitor_start_the_time_afresh() {
    let doubts: [fn(&mut Bench); 7] = [
        |bench| bench.fail_one_turn(CloseReason::Local),
        |bench| bench.fail_one_turn(CloseReason::Reset),
        |bench| bench.give(Input::Woke),
        |bench| bench.give(Input::Moved),
        |bench| {
            bench.change(1..3, hang);
            assert_eq!(bench.reported_after(6), []);
            bench.change(1..3, |script| script.mute = false);
        },
        |bench| {
            let statement = Arc::new(bench.sign(0, None));
            bench.relay(1, Message::Statements(vec![statement]));
        },
        |bench| {
            let statement = Arc::new(bench.sign(0, None));
            bench.call_monitor(MonitorMessage::Returned(statement));
        },
    ];
    for (index, doubt) in doubts.into_iter().enumerate() {
        let mut bench = Bench::monitoring();
        bench.change(0..1, hang);
        assert_eq!(bench.reported_after(60).len(), 1);
        doubt(&mut bench);
        assert_eq!([0, 9, 6].map(|wait| bench.reported_after(wait).len()), [0, 0, 1], "{index}");
    }
}

#[test]
fn a_dead_providers_last_words_do_not_start_its_time_afresh_however_late_they_come() {
    for (later_ms, seconds) in [(1_000, vec![54]), (3_500, Vec::new())] {
        let mut bench = Bench::monitoring();
        bench.change(0..1, hang);
        let claim = bench.sign(0, None).claim;
        let last = Claim { time_ms: claim.time_ms + later_ms, ..claim }.sign(&NETWORK, &key(0));
        bench.wait(60);
        bench.relay(1, Message::Statements(vec![last.into()]));
        let reported = bench.reported_after(0).into_iter().map(|(_, seconds)| seconds[0]);
        assert_eq!(Vec::from_iter(reported), seconds);
    }
}

#[test]
fn a_late_report_revives_no_time_for_a_lag_that_the_node_has_seen_end() {
    let mut bench = Bench::arriving(0..1, |script| script.tip = "a5".into());
    let late = [outage(0, Late, 600)];
    bench.report(0..2, &late);
    bench.wait(1);
    bench.reach(1..ROSTER, "a7");
    bench.reach(0..1, "a6");
    assert_eq!(bench.presence(), Present);
    bench.wait(1);
    bench.report(2..3, &late);
    assert_eq!(bench.presence(), Present);
}

#[test]
fn a_report_that_calls_half_of_the_roster_stuck_counts_for_nothing() {
    for (stuck, presence) in [(6, Lapsed), (7, Present), (13, Present)] {
        let mut bench = Bench::arriving(0..stuck.into(), |script| script.replaying = true);
        bench.report(0..3, &Vec::from_iter((0..stuck).map(|it| outage(it, Replaying, 600))));
        assert_eq!(bench.presence(), presence, "{stuck}");
    }
}

#[test]
fn a_provider_that_is_reported_behind_keeps_its_time_for_the_blocks_that_it_has() {
    for (symptom, tip, unaided) in [(Behind, "a1", 59), (Late, "a5", 89)] {
        let mut bench = Bench::arriving(0..1, |script| script.tip = tip.into());
        bench.report(0..3, &[outage(0, symptom, 600)]);
        assert!(bench.stuck_at()[0].is_some());
        bench.wait(unaided - 1);
        assert_eq!(bench.presence(), Stuck, "{symptom:?}");
        bench.wait(1);
        assert_eq!(bench.presence(), Lapsed, "{symptom:?}");
    }
}

#[test]
fn a_provider_calls_the_monitors_with_each_heartbeat_while_it_is_swamped() {
    let mut blocks = crate::world::Blocks::new();
    blocks.monitors = 3;
    let mut provider = crate::provider::Provider::in_world(blocks, 1);
    let mut ids = 100u32..;
    for (callers, calls) in [(0, 0), (3_000, 3), (3_000, 3), (0, 0)] {
        provider.monitor_calls = 0;
        for id in ids.by_ref().take(callers) {
            let from = (std::net::Ipv4Addr::from_bits(11 << 24 | id << 8), 1).into();
            provider.give(Input::Accepted { peer: PeerId::accepted(id.into()), from });
        }
        provider.wait(limits::HEARTBEAT.as_secs());
        assert_eq!(provider.monitor_calls, calls, "{callers} callers");
    }
}

#[test]
fn a_report_may_follow_a_few_unknown_messages() {
    for (unknown, reports) in [(16, 1), (17, 0)] {
        let mut bench = Bench::arriving(0..1, hang);
        let (peer, _) = bench.question(0);
        (0..unknown).for_each(|_| bench.give(Input::Received { peer, message: Message::Unknown }));
        bench.report(0..1, &down(0..1));
        assert_eq!(bench.machine.stats().monitor_reports, reports);
    }
}

fn set(providers: &[ProviderId]) -> ProviderSet {
    providers.iter().copied().collect()
}

impl Bench {
    fn doubt(&mut self, providers: &[ProviderId]) {
        let findings = Findings { doubted: set(providers), ..Findings::default() };
        self.give(Input::Command(Command::Findings(findings)));
        self.wait(1);
    }

    fn report_unproved(&mut self, monitors: Range<MonitorId>, providers: &[ProviderId]) {
        self.give_report(
            monitors,
            OutageReport { unproved: set(providers), ..self.bare_report(&[]) },
        );
    }

    fn unproved(&self) -> Vec<usize> {
        let annexes = self.machine.frontier().annexes;
        (0..annexes.len()).filter(|&it| annexes[it].is_unproved).collect()
    }

    fn reports_asked_of_first_monitor(&self) -> usize {
        let is_one = |(peer, message): &&(PeerId, Message)| {
            self.monitor_links[peer] == 0
                && matches!(message, Message::Monitor(MonitorMessage::GetReport { .. }))
        };
        self.sent_to_monitors.iter().filter(is_one).count()
    }
}

#[test]
fn a_root_is_unproved_only_if_two_monitors_and_every_other_that_answers_say_so() {
    for (reports, unproved) in [
        (&[&[0, 1][..]][..], &[][..]),
        (&[&[0, 1], &[1, 2]], &[1]),
        (&[&[0], &[0], &[]], &[]),
        // One honest provider is enough, so this is no sign that the monitors are cut off.
        (&[&[0, 1, 2, 3, 4, 5, 6, 7, 8][..]; 2], &[0, 1, 2, 3, 4, 5, 6, 7, 8]),
    ] {
        let mut bench = Bench::arriving(0..0, hang);
        bench.doubt(&[0]);
        (0..)
            .zip(reports)
            .for_each(|(monitor, it)| bench.report_unproved(monitor..monitor + 1, it));
        assert_eq!(bench.unproved(), unproved, "{reports:?}");
    }
}

#[test]
fn the_word_against_a_root_ends_with_a_sleep_a_later_report_or_its_age() {
    let ends: [fn(&mut Bench); 3] = [
        |bench| bench.give(Input::Woke),
        |bench| bench.report_unproved(0..1, &[]),
        |bench| bench.wait(limits::UNPROVED_FOR.as_secs()),
    ];
    for (index, end) in ends.into_iter().enumerate() {
        let mut bench = Bench::arriving(0..0, hang);
        bench.doubt(&[0]);
        bench.report_unproved(0..2, &[0]);
        bench.doubt(&[]);
        bench.wait(limits::INQUIRY_RENEWAL.as_secs());
        assert_eq!((bench.unproved(), bench.reports_asked_of_first_monitor()), (vec![0], 2));
        end(&mut bench);
        bench.wait(1);
        assert_eq!(bench.unproved(), [0; 0], "{index}");
    }
}

#[test]
fn a_wallet_that_waits_for_a_root_asks_the_monitors_ever_less_often_and_stops_with_the_wait() {
    let mut bench = Bench::arriving(0..0, hang);
    bench.doubt(&[0]);
    let mut asked_in = |seconds, doubted: &[ProviderId]| {
        let before = bench.reports_asked_of_first_monitor();
        bench.doubt(doubted);
        bench.wait(seconds);
        bench.reports_asked_of_first_monitor() - before
    };
    let asked = [asked_in(58, &[0]), asked_in(940, &[0]), asked_in(599, &[0]), asked_in(599, &[])];
    assert_eq!(asked, [5, 13, 5, 0]);
}

#[test]
fn a_large_fleet_leaves_monitors_that_are_behind_alone_until_relays_bring_their_roots() {
    let mut bench = Bench::new(ROSTER);
    (bench.blocks.monitors, bench.blocks.poll_window) = (3, Duration::from_secs(14));
    bench.providers.iter_mut().for_each(|script| script.tip = "a6".into());
    bench.restart();
    bench.wait(30);
    let before = bench.reports_asked_of_first_monitor();
    bench.doubt(&[0]);
    bench.wait(90);
    assert_eq!(bench.reports_asked_of_first_monitor() - before, 1);
    let root = Root { first: 1, block: bench.block("a6").id(), hash: [1; 32] };
    let sign = |it| SignedRoot::new(root, &bench.blocks.rules(ROSTER), &monitor_key(it)).unwrap();
    let roots = Vec::from_iter((0..2).map(sign));
    bench.relay(0, Message::Monitor(MonitorMessage::Roots(roots)));
    bench.wait(15);
    assert_eq!(bench.reports_asked_of_first_monitor() - before, 2);
}

#[test]
fn a_root_is_the_monitors_only_if_two_report_it_and_none_that_keeps_up_another() {
    let blocks = Bench::arriving(0..0, hang);
    let root =
        |block, hash| Some(Root { first: 1, block: blocks.block(block).id(), hash: [hash; 32] });
    let (own, rival, older) = (root("a6", 1), root("a6", 2), root("a5", 3));
    let behind = root("a3", 4);
    for (roots, agreed) in [
        (&[own][..], None),
        (&[own, None], None),
        (&[own, older], None),
        (&[own, own], own),
        (&[own, own, None], own),
        (&[behind, own, own], own),
        (&[older, own, own], None),
        (&[own, older, older], None),
        (&[own, behind, behind], None),
        (&[own, own, rival], None),
    ] {
        let mut bench = Bench::arriving(0..0, hang);
        bench.doubt(&[0]);
        for (monitor, &root) in (0..).zip(roots) {
            bench
                .give_report(monitor..monitor + 1, OutageReport { root, ..bench.bare_report(&[]) });
        }
        if roots.len() < 3 {
            bench.wait(3);
        }
        assert_eq!(bench.machine.frontier().monitors_root, agreed, "{roots:?}");
        bench.give(Input::Woke);
        assert_eq!(bench.machine.frontier().monitors_root, None);
    }
}

#[test]
fn two_monitors_do_not_get_round_the_third_by_naming_another_block_or_answering_first() {
    let mut bench = Bench::arriving(0..0, hang);
    let root =
        |block, hash| Some(Root { first: 1, block: bench.block(block).id(), hash: [hash; 32] });
    let (true_root, false_root) = (root("a6", 1), root("a5", 2));
    bench.doubt(&[0]);
    for _ in 0..2 {
        let asked = bench.reports_asked_of_first_monitor();
        bench.give_report(1..3, OutageReport { root: false_root, ..bench.bare_report(&[]) });
        bench.wait(1);
        assert_eq!(bench.machine.frontier().monitors_root, None);
        bench.give_report(0..1, OutageReport { root: true_root, ..bench.bare_report(&[]) });
        while bench.reports_asked_of_first_monitor() == asked {
            assert_eq!(bench.machine.frontier().monitors_root, None);
            bench.wait(1);
        }
    }
}

#[test]
fn a_monitor_reports_unproved_roots_only_once_its_own_line_has_worked_for_as_long() {
    let mut bench = Bench::monitoring();
    let faults = IndexFaults { unproved: set(&[2]), lacking: set(&[3]) };
    let findings = Findings { faults, ..Findings::default() };
    bench.give(Input::Command(Command::Findings(findings)));
    let reported_after = |bench: &mut Bench, seconds| {
        bench.reported_after(seconds);
        let Some(Message::Monitor(MonitorMessage::Report(signed))) = bench.sent.last() else {
            panic!("the monitor gave no report");
        };
        signed.report.unproved == faults.unproved
    };
    assert_eq!([20, 10].map(|it| reported_after(&mut bench, it)), [false, true]);
    (0..4).for_each(|_| bench.fail_one_turn(CloseReason::Local));
    assert_eq!([40, 10].map(|it| reported_after(&mut bench, it)), [false, true]);
}

const HOUR: i64 = 3_600;

impl Bench {
    /// A node whose clock is an hour ahead of every provider's and of the chain. Its own may be the right one.
    fn an_hour_ahead(change: impl FnOnce(&mut [Script])) -> Self {
        let mut bench = Bench::new(ROSTER);
        (bench.blocks.monitors, bench.clock_error_s) = (3, HOUR);
        change(&mut bench.providers);
        bench.restart();
        bench.wait(11);
        assert_eq!(bench.shows(), Err(Reason::Clock));
        bench
    }

    /// These monitors answer, with clocks that are so far ahead of the chain's.
    fn tell_time(&mut self, monitors: Range<MonitorId>, ahead_s: i64) {
        let report = self.bare_report(&[]);
        let time = report.time.saturating_add_signed(ahead_s);
        self.give_report(monitors, OutageReport { time, ..report });
    }

    fn await_question(&mut self) {
        let asked = self.monitor_links.len();
        for _ in 0..150 {
            self.wait(1);
            if self.monitor_links.len() > asked {
                return;
            }
        }
        panic!("the monitors were not asked");
    }
}

#[test]
fn a_node_whose_clock_is_an_hour_fast_syncs_by_itself_beside_providers_and_monitors_that_agree() {
    for monitors in [2, 3] {
        let mut bench = Bench::an_hour_ahead(|providers| {
            providers[..2].iter_mut().for_each(|script| script.refuses = true);
            (providers[2].clock_error_s, providers[3].clock_error_s) = (HOUR, -HOUR);
        });
        bench.await_question();
        bench.tell_time(0..monitors, 0);
        bench.wait(3);
        assert_eq!(bench.shows(), Ok("a1"));
        bench.reach(2..ROSTER, "a2");
        bench.wait(60);
        assert_eq!(bench.shows(), Ok("a2"));
        // The providers and the chain now freeze.
        bench.wait(900);
        assert_eq!(bench.shows(), Err(Reason::ChainQuiet));
    }
}

#[test]
fn trailing_providers_set_no_clock_back_beside_one_monitor_or_against_the_third() {
    for (liars, honest) in [(0..0, 0..3), (0..1, 0..0), (0..1, 1..2), (0..2, 2..3)] {
        let mut bench = Bench::an_hour_ahead(|_| ());
        bench.await_question();
        bench.tell_time(liars, 0);
        bench.wait(2);
        assert_eq!(bench.shows(), Err(Reason::Clock));
        bench.tell_time(honest, HOUR);
        bench.wait(60);
        assert_eq!(bench.shows(), Err(Reason::Clock));
    }
}

#[test]
fn a_third_monitor_that_answers_late_takes_a_false_time_back() {
    let mut bench = Bench::an_hour_ahead(|_| ());
    bench.await_question();
    bench.tell_time(0..2, 0);
    bench.wait(4);
    assert_eq!(bench.shows(), Ok("a1"));
    bench.tell_time(2..3, HOUR);
    bench.wait(60);
    assert_eq!(bench.shows(), Err(Reason::Clock));
}

#[test]
fn monitors_that_confirm_the_nodes_clock_are_asked_no_more() {
    let mut bench = Bench::an_hour_ahead(|_| ());
    bench.await_question();
    bench.tell_time(0..3, HOUR);
    let asked = bench.monitor_links.len();
    bench.wait(600);
    assert_eq!(bench.monitor_links.len(), asked);
}

#[test]
fn monitors_set_no_clock_back_beside_half_of_the_roster_or_further_than_most_of_it() {
    let mut bench = Bench::an_hour_ahead(|providers| providers[7..].iter_mut().for_each(hang));
    bench.tell_time(0..3, 0);
    bench.wait(60);
    assert_eq!(bench.shows(), Err(Reason::Clock));

    let mut bench = Bench::an_hour_ahead(|_| ());
    bench.await_question();
    bench.tell_time(0..3, -24 * HOUR);
    assert!(bench.status.unwrap().clock_offset.as_secs().abs_diff(3_600) < 2);
}

#[test]
fn the_monitors_time_outlives_neither_a_restart_nor_a_change_of_the_clock() {
    let changes: [fn(&mut Bench); 3] =
        [Bench::restart, |it| it.clock_error_s = 0, |it| it.clock_error_s = 2 * HOUR];
    for change in changes {
        let mut bench = Bench::an_hour_ahead(|_| ());
        bench.await_question();
        bench.tell_time(0..3, 0);
        assert_eq!(bench.shows(), Ok("a1"));
        change(&mut bench);
        bench.wait(20);
        assert_eq!(bench.status.unwrap().clock_offset, Duration::ZERO);
    }
}
