//! A node that has long been short of processor time takes on no more work because of it.

use std::time::Duration;

use super::Leaf;

#[test]
fn an_overloaded_node_takes_overdue_statements_from_no_more_peers() {
    for (lateness, most_feeds) in [(Duration::ZERO, 5), (Duration::from_secs(1), 3)] {
        let mut leaf = Leaf { are_alive: true, ..Leaf::with_relays(5, Duration::ZERO) };
        leaf.run_for(Duration::from_secs(40), lateness);
        let feeds = (0..20).map(|_| {
            leaf.wait(leaf.machine.deadline() + lateness - leaf.now);
            leaf.feeds.len()
        });
        assert_eq!(feeds.max(), Some(most_feeds));
    }
}

#[test]
fn an_overloaded_node_keeps_a_slow_relay_three_times_as_long() {
    for (lateness, kept_s) in [(Duration::ZERO, 20..=22), (Duration::from_secs(1), 60..=66)] {
        let mut leaf = Leaf { are_alive: true, ..Leaf::with_relays(1, Duration::ZERO) };
        leaf.run_for(Duration::from_secs(40), lateness);
        leaf.hear_new(0, "a1");
        leaf.hear_holds(0, "a1");
        let since = leaf.now;
        while !leaf.closed.contains(&leaf.relays[0]) {
            leaf.wait(leaf.machine.deadline() + lateness - leaf.now);
        }
        assert!(kept_s.contains(&(leaf.now - since).as_secs()), "{:?}", leaf.now - since);
    }
}
