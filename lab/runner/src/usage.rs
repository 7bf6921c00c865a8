//! What the machine and its processes use. Only Linux tells; elsewhere nothing is measured.

use std::collections::HashSet;
use std::fs::read_to_string;

const TICKS_PER_S: u64 = 100;

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The numbers of the cores that this process may use.
pub fn allowed_cores() -> Option<HashSet<usize>> {
    let status = read_to_string("/proc/self/status").ok()?;
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
    let ranges = list.split(',').map(|range| crate::parse_machines(range).ok());
    Some(ranges.collect::<Option<Vec<_>>>()?.into_iter().flatten().map(|it| it as usize).collect())
}

/// How many ports the system has for sockets that name none.
pub fn ephemeral_ports() -> Option<u64> {
    let range = read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (first, last) = range.trim().split_once('\t')?;
    (last.parse::<u64>().ok()? + 1).checked_sub(first.parse().ok()?)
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

/// The CPU time of this process, more finely than in ticks.
pub fn own_cpu_us() -> Option<u64> {
    #[cfg(target_os = "linux")]
    {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        u64::try_from(time.tv_sec * 1_000_000 + time.tv_nsec / 1_000).ok()
    }
    #[cfg(not(target_os = "linux"))]
    None
}

/// Each thread of a process, with the time that it has stood in a run queue.
pub fn queued_ns(pid: u32) -> impl Iterator<Item = (u32, u64)> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.filter_map(|thread| {
        let stat = read_to_string(thread.path().join("schedstat")).ok()?;
        Some((thread.file_name().to_str()?.parse().ok()?, stat.split(' ').nth(1)?.parse().ok()?))
    })
}

fn seconds_in(stat: &str) -> Option<f64> {
    // User and system time are the 12th and 13th fields after the name.
    let ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    Some(ticks.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<f64>>()? / TICKS_PER_S as f64)
}

/// A reading of the time that the allowed cores have spent so far.
#[derive(Clone, Copy, Default)]
pub struct CpuTime {
    cores: u64,
    idle: u64,
    stolen: u64,
    total: u64,
}

impl CpuTime {
    pub fn read() -> Option<Self> {
        Self::parse(&read_to_string("/proc/stat").ok()?, &allowed_cores()?)
    }

    fn parse(stat: &str, cores: &HashSet<usize>) -> Option<Self> {
        let rows = stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' '));
        let mut sum = Self::default();
        for (_, row) in rows.filter(|(core, _)| core.parse().is_ok_and(|it| cores.contains(&it))) {
            // user, nice, system, idle, iowait, irq, softirq, steal; the rest are counted twice.
            let ticks: Vec<u64> = row.split(' ').take(8).map_while(|n| n.parse().ok()).collect();
            sum.cores += 1;
            sum.stolen += ticks.get(7).unwrap_or(&0);
            sum.idle += ticks.get(3)? + ticks.get(4)?;
            sum.total += ticks.iter().sum::<u64>();
        }
        Some(sum)
    }

    /// The share of the cores that was busy since `earlier`.
    pub fn busy_since(self, earlier: Self) -> f64 {
        let total = self.total.saturating_sub(earlier.total).max(1);
        1.0 - self.idle.saturating_sub(earlier.idle).min(total) as f64 / total as f64
    }

    /// How long the mean core has wanted to run since `earlier`, while a hypervisor ran something else.
    pub fn stolen_ms_since(self, earlier: Self) -> u64 {
        self.stolen.saturating_sub(earlier.stolen) * (1000 / TICKS_PER_S) / self.cores.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_cores_that_the_run_may_not_use_do_not_count() {
        let stat = "cpu  90 0 0 110 0 0 0 0\ncpu0 0 0 0 100 0 0 0 0\ncpu1 90 0 0 10 0 0 0 0\n";
        let used = CpuTime::parse(stat, &[1].into()).unwrap();
        assert_eq!(used.busy_since(CpuTime::default()), 0.9);
    }

    #[test]
    fn stolen_time_is_the_mean_of_the_runs_cores() {
        let stat = "cpu0 0 0 0 10 0 0 0 90\ncpu1 50 0 0 10 0 0 0 40\ncpu2 0 0 0 100 0 0 0 0\n";
        let used = CpuTime::parse(stat, &[1, 2].into()).unwrap();
        assert_eq!(used.stolen_ms_since(CpuTime::default()), 200);
    }
}
