//! What the machine does to a run's processes: how long their threads wait for a core, and how many
//! packets it drops. Only Linux tells.
//!
//! Other programs may have the machine's other cores, so each figure is taken from the run's own
//! threads, sockets and cores.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::read_to_string;

use kestrel_scenario::{Host, MachineLoad};

use crate::layout::Layout;
use crate::usage::{CpuTime, allowed_cores, queued_ns};

/// The threads of about so many nodes are watched, beside those of the runner and of every server.
const WATCHED_NODES: usize = 32;

/// The kernel's totals at one moment.
pub struct Reading {
    /// The nanoseconds that each thread has stood in a run queue.
    queued: HashMap<u32, u64>,
    /// A virtual core that is itself waiting holds up its threads, and no run queue shows that.
    cpu: CpuTime,
    /// What each running host's UDP socket has dropped, by its inode.
    socket_drops: HashMap<u64, u64>,
    /// What the cores' backlogs and the network devices have dropped.
    other_drops: u64,
    delivered: u64,
}

impl Reading {
    /// `running` has the process of each host that no step has paused.
    pub fn take(running: &BTreeMap<Host, u32>, layout: &Layout) -> Option<Self> {
        let stride = layout.my_nodes().len().div_ceil(WATCHED_NODES).max(1) as u32;
        let is_watched = |host: &Host| !matches!(host, Host::Node(node) if node % stride != 0);
        let watched = running.iter().filter(|(host, _)| is_watched(host)).map(|(_, pid)| *pid);
        let queued: HashMap<_, _> =
            watched.chain([std::process::id()]).flat_map(queued_ns).collect();
        let ports =
            |&host: &Host| [layout.peer_address(host).port(), layout.api_address(host).port()];
        let ports = running.keys().flat_map(ports).collect();
        let read = |name| read_to_string(format!("/proc/net/{name}")).ok();
        let backlogs = backlog_drops(&read("softnet_stat").unwrap_or_default(), &allowed_cores()?);
        Some(Self {
            queued: Some(queued).filter(|queued| !queued.is_empty())?,
            cpu: CpuTime::read()?,
            socket_drops: socket_drops(&read("udp")?, &ports),
            other_drops: backlogs + device_drops(&read("dev")?),
            delivered: delivered(&read("snmp")?)?,
        })
    }

    /// A thread or a socket counts only if both readings have it, so a pause leaves no trace.
    pub fn since(&self, earlier: &Self) -> MachineLoad {
        let queued = self.queued.iter();
        let queued = queued.filter_map(|(thread, ns)| ns.checked_sub(*earlier.queued.get(thread)?));
        let drops = self.socket_drops.iter();
        let drops =
            drops.filter_map(|(inode, it)| it.checked_sub(*earlier.socket_drops.get(inode)?));
        MachineLoad {
            queued_ms: queued.max().unwrap_or(0) / 1_000_000
                + self.cpu.stolen_ms_since(earlier.cpu),
            delivered: self.delivered.saturating_sub(earlier.delivered),
            dropped: drops.sum::<u64>() + self.other_drops.saturating_sub(earlier.other_drops),
        }
    }
}

fn field(line: &str, index: usize) -> Option<&str> {
    line.split_whitespace().nth(index)
}

fn socket_drops(table: &str, ports: &HashSet<u16>) -> HashMap<u64, u64> {
    let socket = |line: &str| {
        let port = u16::from_str_radix(field(line, 1)?.split_once(':')?.1, 16).ok()?;
        ports.contains(&port).then_some(())?;
        Some((field(line, 9)?.parse().ok()?, field(line, 12)?.parse().ok()?))
    };
    table.lines().filter_map(socket).collect()
}

/// Kernels before 5.10 don't name a row's core, and all their rows count.
fn backlog_drops(table: &str, cores: &HashSet<usize>) -> u64 {
    let number = |line, index| u64::from_str_radix(field(line, index)?, 16).ok();
    let is_ours = |line| number(line, 12).is_none_or(|core| cores.contains(&(core as usize)));
    table.lines().filter(|line| is_ours(line)).filter_map(|line| number(line, 1)).sum()
}

fn device_drops(table: &str) -> u64 {
    let devices = table.lines().filter_map(|line| Some(line.split_once(':')?.1));
    let both_ways = devices.flat_map(|counts| [field(counts, 3), field(counts, 11)]);
    both_ways.filter_map(|count| count?.parse::<u64>().ok()).sum()
}

fn delivered(snmp: &str) -> Option<u64> {
    snmp.lines().find_map(|line| field(line.strip_prefix("Udp:")?, 0)?.parse().ok())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::UdpSocket;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::time::Duration;

    use super::*;
    use crate::layout::Cast;

    fn layout() -> Layout {
        Layout::local(Cast { providers: 0, monitors: 0, nodes: 2, ..Cast::default() }).unwrap()
    }

    #[test]
    fn a_running_hosts_full_socket_counts_and_a_paused_ones_does_not() {
        let layout = layout();
        let running = BTreeMap::from([(Host::Node(0), std::process::id())]);
        let dropped_at = |node| {
            let socket = UdpSocket::bind(layout.peer_address(Host::Node(node))).unwrap();
            socket2::SockRef::from(&socket).set_recv_buffer_size(4_096).unwrap();
            let before = Reading::take(&running, &layout).unwrap();
            (0..1_000)
                .for_each(|_| drop(socket.send_to(&[0; 1_000], socket.local_addr().unwrap())));
            Reading::take(&running, &layout).unwrap().since(&before).dropped
        };
        let [of_running, of_paused] = [0, 1].map(dropped_at);
        assert!(of_running > 900 && of_paused < 900, "{of_running} and {of_paused}");
    }

    #[test]
    fn threads_that_outnumber_the_cores_are_seen_to_queue() {
        let (layout, is_over) = (layout(), AtomicBool::new(false));
        let load = std::thread::scope(|scope| {
            for _ in 0..4 * allowed_cores().unwrap().len() {
                scope.spawn(|| {
                    while !is_over.load(Relaxed) {
                        std::hint::spin_loop()
                    }
                });
            }
            let before = Reading::take(&BTreeMap::new(), &layout);
            std::thread::sleep(Duration::from_millis(300));
            let after = Reading::take(&BTreeMap::new(), &layout);
            is_over.store(true, Relaxed);
            after.unwrap().since(&before.unwrap())
        });
        assert!(load.queued_ms >= 100, "{load:?}");
    }
}
