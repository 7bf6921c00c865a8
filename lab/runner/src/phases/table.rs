//! The returns of each event, as Markdown.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_scenario::{Line, Millis, Observation, Phase, Spent, Timeline};

use super::{PHASES, Return, returns};

/// The slowest hundredth is listed, but at least and at most so many.
const FEWEST_LISTED: usize = 5;
const MOST_LISTED: usize = 12;

/// `record` is in order of time.
pub fn tables(timeline: &Timeline, record: &[&Observation]) -> String {
    let mut lines = Vec::new();
    for (event, mut all) in returns(timeline, record) {
        let count = all.len();
        all.retain(|it| !it.laps.is_empty());
        // One name may time returns with and without a purchase, and all have the phases up to there.
        let shared = all.iter().map(|it| it.laps.len()).min().unwrap_or(0);
        all.iter_mut().for_each(|it| it.laps.truncate(shared));
        all.sort_by_key(Return::ms);
        let (name, unfinished) = (&timeline.events[event].name, count - all.len());
        lines.push(format!("## {name}\n\n{count} returns, of which {unfinished} did not end.\n"));
        if !all.is_empty() {
            let parts = [by_phase, by_line, slowest];
            lines.extend(parts.map(|part| part(timeline, &all).join("\n") + "\n"));
        }
    }
    lines.join("\n")
}

fn by_phase(timeline: &Timeline, all: &[Return]) -> Vec<String> {
    let mut rows = head(
        "Seconds until the end of each phase, and mean milliseconds in it for the quickest 90%:",
        "Phase | Half | 90% | 99% | Last | Mean | Computing | On the line | Disk | Queued | Waiting",
    );
    let (quick, mut whole) = (&all[..rank(all.len(), 90) + 1], [0.0; 6]);
    for (index, phase) in PHASES.iter().enumerate().take(all[0].laps.len()) {
        let mut means = [0.0; 6];
        for it in quick {
            let parts = split(it.laps[index], timeline.nodes[it.node as usize].line);
            (0..6).for_each(|part| means[part] += parts[part] / quick.len() as f64);
        }
        (0..6).for_each(|part| whole[part] += means[part]);
        let ends = [50, 90, 99, 100].map(|it| percentile(all, it, |it| it.ms_through(index + 1)));
        let (ends, means) = (ends.map(seconds), means.map(|ms| format!("{ms:.0}")));
        rows.push(format!("| {} | {} | {} |", name(*phase), ends.join(" | "), means.join(" | ")));
    }
    let shares = whole[1..].iter().map(|ms| format!(" {:.0}% |", 100.0 * ms / whole[0]));
    rows.push(format!("| All | | | | | {:.0} |{}", whole[0], String::from_iter(shares)));
    rows
}

/// A lap's milliseconds, and then their parts. Threads and the line work side by side, so each part gets at
/// most what those before it have left, and the waiting is the least that there was.
fn split((ms, spent): (Millis, Spent), line: Line) -> [f64; 6] {
    let on_line =
        line_ms(spent.received_bytes, line.down_mbit).max(line_ms(spent.sent_bytes, line.up_mbit));
    let [cpu, disk, queued] =
        [spent.cpu_us, spent.disk_us, spent.queued_us].map(|us| us as f64 / 1e3);
    let mut left = ms as f64;
    let [cpu, on_line, disk, queued] = [cpu, on_line, disk, queued].map(|part| {
        let part = part.min(left);
        left -= part;
        part
    });
    [ms as f64, cpu, on_line, disk, queued, left]
}

fn by_line(timeline: &Timeline, all: &[Return]) -> Vec<String> {
    let mut rows = head(
        "By line, in seconds, with medians from the limit on:",
        "Line | Returns | Half | Last | Limit | KB received | KB sent",
    );
    let mut lines = BTreeMap::<_, Vec<_>>::new();
    all.iter().for_each(|it| lines.entry(line_name(timeline, it)).or_default().push(it));
    for (line, all) in lines {
        let [half, last] = [50, 100].map(|it| seconds(percentile(&all, it, |it| it.ms())));
        let limit = seconds(percentile(&all, 50, |it| limit_ms(timeline, it)));
        let received = percentile(&all, 50, |it| total(it, |it| it.received_bytes)) / 1000;
        let sent = percentile(&all, 50, |it| total(it, |it| it.sent_bytes)) / 1000;
        let count = all.len();
        rows.push(format!(
            "| {line} | {count} | {half} | {last} | {limit} | {received} | {sent} |"
        ));
    }
    rows
}

/// One round trip to a provider for a handshake, one for the blocks, their bytes at the line's full speed, and
/// half a trip for a swap.
fn limit_ms(timeline: &Timeline, it: &Return) -> Millis {
    let line = timeline.nodes[it.node as usize].line;
    let nearest = timeline.providers.iter().map(|it| it.round_trip_ms).min().unwrap_or(0);
    let trips = if it.laps.len() == PHASES.len() { 2.5 } else { 2.0 };
    let bytes = total(it, |it| it.bundle_bytes).min(total(it, |it| it.received_bytes));
    (trips * f64::from(line.round_trip_ms + nearest) / 2.0 + line_ms(bytes, line.down_mbit))
        as Millis
}

fn slowest(timeline: &Timeline, all: &[Return]) -> Vec<String> {
    let mut rows = head(
        "The slowest, and each line's, with the phase that lost the most against that line's median:",
        "Node | From second | Line | Router | Wait | Lost in | Computing | On the line | Disk | Queued | Waiting",
    );
    let (listed, mut lines) =
        ((all.len() / 100).clamp(FEWEST_LISTED, MOST_LISTED), BTreeSet::new());
    for (place, it) in all.iter().rev().enumerate() {
        let line = line_name(timeline, it);
        if !lines.insert(line) && place >= listed {
            continue;
        }
        let peers = Vec::from_iter(all.iter().filter(|it| line_name(timeline, it) == line));
        let usual = (0..it.laps.len()).map(|index| percentile(&peers, 50, |it| it.laps[index].0));
        let losses = it.laps.iter().zip(usual).map(|(lap, usual)| lap.0.saturating_sub(usual));
        let (lost, index) = losses.zip(0..).max().unwrap_or_default();
        let (node, spec) = (it.node, timeline.nodes[it.node as usize]);
        let parts = split(it.laps[index], spec.line).map(|ms| format!("{ms:.0}"))[1..].join(" | ");
        let [began, wait, lost] = [it.began, it.ms(), lost].map(seconds);
        let (router, phase) = (spec.router(), name(PHASES[index]));
        rows.push(format!(
            "| {node} | {began} | {line} | {router:?} | {wait} | {phase} +{lost} | {parts} |"
        ));
    }
    rows
}

fn head(caption: &str, columns: &str) -> Vec<String> {
    let rule = "|---".repeat(columns.split('|').count());
    vec![format!("{caption}\n\n| {columns} |\n{rule}|")]
}

fn name(phase: Phase) -> &'static str {
    match phase {
        Phase::Running => "Running",
        Phase::Answered => "First answer",
        Phase::Headers => "Headers",
        Phase::FirstData => "First data",
        Phase::AllData => "All data",
        Phase::Synced => "Synced",
        Phase::Ready => "Both balances",
        Phase::Previewed => "Preview",
        Phase::Ordered => "Bought",
    }
}

fn line_name<'a>(timeline: &'a Timeline, it: &Return) -> &'a str {
    let home = timeline.homes.as_ref().zip(timeline.nodes[it.node as usize].home);
    home.map_or("standard", |(homes, home)| &homes.lines[home.line])
}

fn total(it: &Return, part: impl Fn(&Spent) -> u64) -> u64 {
    it.laps.iter().map(|(_, spent)| part(spent)).sum()
}

fn line_ms(bytes: u64, mbit: f64) -> f64 {
    bytes as f64 * 8.0 / 1e3 / mbit
}

fn rank(count: usize, percent: usize) -> usize {
    (count * percent).div_ceil(100) - 1
}

fn percentile<T>(all: &[T], percent: usize, of: impl Fn(&T) -> u64) -> u64 {
    *Vec::from_iter(all.iter().map(of)).select_nth_unstable(rank(all.len(), percent)).1
}

fn seconds(ms: Millis) -> String {
    format!("{:.2}", ms as f64 / 1e3)
}
