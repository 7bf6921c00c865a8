//! What the machine and its processes use. Only Linux tells; elsewhere nothing is measured.

use std::fs::read_to_string;

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Resident and swapped memory that no file backs, which leaves out the mapped snapshot.
pub fn private_memory_bytes(pid: u32) -> Option<u64> {
    let status = read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = |name| {
        let line = status.lines().find_map(|line| line.strip_prefix(name))?;
        line.split_whitespace().next()?.parse::<u64>().ok()
    };
    Some((kib("RssAnon:")? + kib("VmSwap:").unwrap_or(0)) * 1024)
}

/// The CPU time of a process, with that of its threads that have ended.
pub fn cpu_seconds(pid: u32) -> Option<f64> {
    seconds_in(&read_to_string(format!("/proc/{pid}/stat")).ok()?)
}

/// The CPU time of a process's thread with this name.
pub fn thread_cpu_seconds(pid: u32, name: &str) -> Option<f64> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
    let mut stats = threads.filter_map(|thread| read_to_string(thread.path().join("stat")).ok());
    seconds_in(&stats.find(|stat| stat.contains(&format!("({name})")))?)
}

fn seconds_in(stat: &str) -> Option<f64> {
    const TICKS_PER_S: f64 = 100.0;
    // User and system time are the 12th and 13th fields after the name.
    let ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    Some(ticks.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<f64>>()? / TICKS_PER_S)
}

/// A reading of the time that all cores have spent so far.
#[derive(Clone, Copy)]
pub struct CpuTime {
    idle: u64,
    total: u64,
}

impl CpuTime {
    pub fn read() -> Option<Self> {
        let stat = read_to_string("/proc/stat").ok()?;
        // user, nice, system, idle, iowait, irq, softirq, steal; the rest are counted twice.
        let ticks: Vec<u64> =
            stat.split_whitespace().skip(1).take(8).map_while(|n| n.parse().ok()).collect();
        Some(Self { idle: ticks.get(3)? + ticks.get(4)?, total: ticks.iter().sum() })
    }

    /// The share of the cores that was busy since `earlier`.
    pub fn busy_since(self, earlier: Self) -> f64 {
        let total = self.total.saturating_sub(earlier.total).max(1);
        1.0 - self.idle.saturating_sub(earlier.idle).min(total) as f64 / total as f64
    }
}
