//! The monitors' roots, as they travel with the statements.

use std::time::Duration;

use kestrel_index::Root;
use kestrel_protocol::*;

use crate::bench::Bench;
use crate::monitors::ROSTER;
use crate::provider::Provider;
use crate::world::{Blocks, monitor_key};

fn root(blocks: &Blocks, block: &str, hash: u8) -> Root {
    Root { first: 1, block: blocks[block].id(), hash: [hash; 32] }
}

fn signed(blocks: &Blocks, monitor: MonitorId, root: Root) -> SignedRoot {
    SignedRoot::new(root, &blocks.rules(ROSTER), &monitor_key(monitor)).unwrap()
}

fn message(roots: &[SignedRoot]) -> Message {
    Message::Monitor(MonitorMessage::Roots(roots.into()))
}

/// A node that has been at `a6` for a while.
fn following() -> Bench {
    let mut bench = Bench::new(ROSTER);
    bench.blocks.monitors = 3;
    bench.providers.iter_mut().for_each(|script| script.tip = "a6".into());
    bench.restart();
    bench.wait(limits::LAST_MONITOR_WAIT.as_secs());
    bench
}

impl Bench {
    fn relay_root(&mut self, monitor: MonitorId, (block, hash): (&str, u8)) {
        let signed = signed(&self.blocks, monitor, root(&self.blocks, block, hash));
        self.relay(0, message(&[signed]));
    }
}

#[test]
fn a_relayed_root_counts_if_two_monitors_sign_it_and_the_third_has_had_its_time() {
    let (own, rival, older, behind) = (("a6", 1), ("a6", 2), ("a5", 3), ("a3", 4));
    for (roots, at_once, later) in [
        (&[own][..], None, None),
        (&[own, older], None, None),
        (&[own, own], Some(own), Some(own)),
        (&[own, own, own], Some(own), Some(own)),
        (&[behind, own, own], Some(own), Some(own)),
        (&[older, own, own], None, Some(own)),
        (&[own, older, older], None, None),
        (&[own, behind, behind], None, None),
        (&[rival, own, own], None, None),
    ] {
        let mut bench = following();
        (0..).zip(roots).for_each(|(monitor, &it)| bench.relay_root(monitor, it));
        for agreed in [at_once, later] {
            let (frontier, agreed) =
                (bench.machine.frontier(), agreed.map(|it| root(&bench.blocks, it.0, it.1)));
            assert_eq!(frontier.relayed_root, agreed, "{roots:?}");
            assert_eq!(frontier.unanimous_root, frontier.monitors_root, "{roots:?}");
            // Only this one stands in for a provider that is heard.
            assert_eq!(frontier.monitors_root, agreed.filter(|_| roots == [own; 3]), "{roots:?}");
            bench.wait(limits::LAST_MONITOR_WAIT.as_secs());
        }
        assert_eq!(bench.sent_to_monitors, []);
    }
}

#[test]
fn two_monitors_that_are_first_after_a_start_wait_for_the_third() {
    let mut bench = following();
    bench.restart();
    bench.wait(1);
    (0..2).for_each(|monitor| bench.relay_root(monitor, ("a6", 1)));
    assert_eq!(bench.machine.frontier().relayed_root, None);
    bench.wait(limits::LAST_MONITOR_WAIT.as_secs());
    assert!(bench.machine.frontier().relayed_root.is_some());
}

#[test]
fn a_relay_can_neither_forge_a_root_nor_displace_a_veto_with_old_ones() {
    let mut bench = following();
    bench.relay_root(0, ("a6", 1));
    for old in ["a1", "a2", "a3", "a4", "a5"] {
        bench.relay_root(0, (old, 1));
    }
    (1..3).for_each(|monitor| bench.relay_root(monitor, ("a6", 2)));
    bench.wait(limits::LAST_MONITOR_WAIT.as_secs());
    assert_eq!(bench.machine.frontier().relayed_root, None);

    let forged =
        SignedRoot { monitor: 0, ..signed(&bench.blocks, 1, root(&bench.blocks, "a6", 2)) };
    bench.relay(0, message(&[forged]));
    assert_eq!(bench.machine.frontier().relayed_root, None);
}

#[test]
fn a_monitor_takes_a_new_root_to_every_provider_at_once_and_again_with_each_sounding() {
    let mut bench = Bench::monitoring();
    let root = root(&bench.blocks, "a1", 1);
    let own = message(&[SignedRoot::new(root, &bench.blocks.rules(3), &monitor_key(0)).unwrap()]);
    let count = |bench: &Bench| bench.sent.iter().filter(|it| **it == own).count();
    (0..2).for_each(|_| bench.give(Input::Command(Command::Indexed(root))));
    assert_eq!(count(&bench), 3);
    bench.wait(2);
    assert_eq!(count(&bench), 6);
}

#[test]
fn a_host_passes_on_a_monitors_best_root_and_a_flood_of_them_only_slowly() {
    let mut blocks = Blocks::new();
    blocks.monitors = 3;
    let mut provider = Provider::in_world(blocks, ROSTER);
    let member = provider.visit(Hello { join: true, ..Hello::default() });
    provider.hear(member, Message::Subscribe(Feed::Changes));
    let (monitor, mut last, mut passed) = (provider.visit(Hello::default()), None, 0);
    for hash in 0..=200 {
        let root = message(&[signed(&provider.blocks, 0, root(&provider.blocks, "a1", hash))]);
        let mut sent = provider.hear(monitor, root.clone());
        provider.pass(Duration::from_millis(40));
        sent.append(&mut provider.sent);
        passed += sent.iter().filter(|it| matches!(it, Message::Monitor(_))).count();
        last = Some(root);
    }
    assert!((10..=60).contains(&passed), "{passed}");
    let late = provider.visit(Hello { join: true, ..Hello::default() });
    assert!(provider.hear(late, Message::Subscribe(Feed::Changes)).contains(&last.unwrap()));
}

#[test]
fn roots_of_invalid_blocks_above_the_target_hide_none_of_its_own() {
    for invalid in [2, 6] {
        let mut bench = following();
        bench.blocks.fork("b", "a5", invalid);
        for block in (6..6 + invalid).map(|height| format!("b{height}")).chain(["a6".into()]) {
            (0..3).for_each(|monitor| bench.relay_root(monitor, (&block, 1)));
        }
        let (frontier, own) = (bench.machine.frontier(), Some(root(&bench.blocks, "a6", 1)));
        assert_eq!((frontier.relayed_root, frontier.monitors_root), (own, own), "{invalid}");
    }
}

#[test]
fn a_root_that_came_before_its_block_counts_with_that_below_roots_of_invalid_ones() {
    let mut bench = following();
    bench.blocks.fork("b", "a6", 2);
    for block in ["b7", "b8", "a7"] {
        (0..3).for_each(|monitor| bench.relay_root(monitor, (block, 1)));
    }
    bench.providers.iter_mut().for_each(|script| script.tip = "a7".into());
    bench.wait(10);
    assert_eq!(bench.machine.frontier().relayed_root, Some(root(&bench.blocks, "a7", 1)));
}

#[test]
fn a_host_passes_on_the_root_of_its_own_block_beside_a_higher_one() {
    let mut blocks = Blocks::new();
    blocks.monitors = 3;
    let mut provider = Provider::in_world(blocks, ROSTER);
    let member = provider.visit(Hello { join: true, ..Hello::default() });
    provider.hear(member, Message::Subscribe(Feed::Changes));
    let roots = ["a9", "a1"].map(|it| signed(&provider.blocks, 0, root(&provider.blocks, it, 1)));
    let monitor = provider.visit(Hello::default());
    let has_both = |sent: Vec<Message>| {
        let passed = Vec::from_iter(sent.into_iter().flat_map(|it| match it {
            Message::Monitor(MonitorMessage::Roots(roots)) => roots,
            _ => Vec::new(),
        }));
        roots.iter().all(|it| passed.contains(it))
    };
    let mut sent = provider.hear(monitor, message(&roots));
    provider.pass(Duration::from_secs(1));
    sent.append(&mut provider.sent);
    assert!(has_both(sent));
    let late = provider.visit(Hello { join: true, ..Hello::default() });
    assert!(has_both(provider.hear(late, Message::Subscribe(Feed::Changes))));
}

#[test]
fn two_monitors_cannot_outrun_the_thirds_veto_with_a_block_above_the_target() {
    for (honest, height) in [(6, 9), (u32::MAX - 1, u32::MAX)] {
        let mut bench = following();
        for (monitor, height, hash) in [(0, honest, 1), (1, height, 2), (2, height, 2)] {
            let mut root = root(&bench.blocks, "a6", hash);
            root.block.height = height;
            let signed = signed(&bench.blocks, monitor, root);
            bench.relay(0, message(&[signed]));
        }
        bench.wait(limits::LAST_MONITOR_WAIT.as_secs());
        assert_eq!(bench.machine.frontier().relayed_root, None, "{height}");
    }
}
