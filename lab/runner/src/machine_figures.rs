//! `machines.json`: how loaded each machine was beside its nodes' waits, and what providers sent.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use kestrel_scenario::{Report, Seen, WaitFigures};
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::record::Record;
use crate::verdict::Evidence;

/// A machine whose cores are this busy keeps its nodes waiting.
const SATURATED: f64 = 0.9;

/// By the event's name.
pub type EventWaits = BTreeMap<String, WaitFigures>;

pub fn all(evidence: &Evidence, sample: &EventWaits) -> Value {
    let records = &evidence.records;
    let machines = records.par_chunk_by(|one, next| one.head.machine == next.head.machine);
    let machines: Vec<_> = machines.map(|records| machine(evidence, records)).collect();
    let sent = records.iter().flat_map(|record| &record.provider_sent);
    let sent =
        sent.map(|(at, provider, bytes)| json!({ "ms": at, "provider": provider, "bytes": bytes }));
    json!({
        "cpu": cpu_by_second(records),
        "machines": machines,
        "sample": sample,
        "provider_sent": sent.collect::<Vec<_>>(),
    })
}

/// The waits of the nodes on these machines. An event in which they had none is left out.
pub fn waits_on(evidence: &Evidence, machines: RangeInclusive<u32>) -> EventWaits {
    let heads = evidence.records.iter().map(|record| &record.head);
    let shares = heads.filter(|head| machines.contains(&head.machine)).map(|it| it.nodes.clone());
    let nodes = shares.reduce(|first, last| first.start..last.end);
    let Some(nodes) = nodes.filter(|nodes| !nodes.is_empty()) else { return EventWaits::new() };
    let mut waits = Report::new(evidence.timeline, &evidence.judge_nodes(nodes)).waits;
    waits.retain(|_, waits| waits.count > 0);
    waits
}

/// A machine has one record for each time that it started.
fn machine(evidence: &Evidence, records: &[Record]) -> Value {
    let head = &records[0].head;
    let loads: Vec<_> = records.iter().flat_map(loads).map(|(_, busy)| busy).collect();
    let mut waits = waits_on(evidence, head.machine..=head.machine);
    for waits in waits.values_mut() {
        (waits.by_line, waits.by_router) = Default::default();
    }
    json!({
        "machine": head.machine,
        "providers": head.providers,
        "nodes": head.nodes.len(),
        "mean_cpu": loads.iter().sum::<f64>() / loads.len() as f64,
        "peak_cpu": loads.iter().copied().reduce(f64::max),
        "saturated_s": loads.iter().filter(|&&busy| busy >= SATURATED).count(),
        "waits": waits,
    })
}

fn cpu_by_second(records: &[Record]) -> Vec<Value> {
    let mut by_second = BTreeMap::<u64, (Vec<f64>, f64)>::new();
    for record in records {
        for (second, busy) in loads(record) {
            let (all, server) = by_second.entry(second).or_default();
            all.push(busy);
            if !record.head.providers.is_empty() {
                *server = server.max(busy);
            }
        }
    }
    let row = |(second, (mut all, server)): (u64, (Vec<f64>, f64))| {
        all.sort_by(f64::total_cmp);
        let (median, busiest) = (all[all.len() / 2], all.last());
        json!({ "second": second, "median": median, "busiest": busiest, "busiest_server": server })
    };
    by_second.into_iter().map(row).collect()
}

/// The share of the cores that was busy, by the second.
fn loads(record: &Record) -> impl Iterator<Item = (u64, f64)> {
    record.observations.iter().filter_map(|observation| match observation.seen {
        Seen::HostCpu { busy } => Some((observation.at / 1000, busy)),
        _ => None,
    })
}
