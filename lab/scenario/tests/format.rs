//! Scenario files: what they expand to, and what is said about bad ones.

use std::{collections::BTreeSet, fs, path::Path};

use kestrel_scenario::*;

fn options(nodes: u32, seed: u64) -> Options {
    Options { mode: Mode::Real, nodes: Some(nodes), seed, size: None }
}

fn parse(text: &str) -> Timeline {
    Timeline::parse("test", text, options(100, 1)).unwrap()
}

fn shipped(name: &str, mode: Mode, nodes: Option<u32>) -> Timeline {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
    Timeline::load(&path, Options { mode, nodes, seed: 1, size: None }).unwrap()
}

#[test]
fn every_shipped_scenario_expands_at_every_size() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    for entry in fs::read_dir(folder).unwrap() {
        let name = entry.unwrap().path().file_stem().unwrap().to_str().unwrap().to_owned();
        for (mode, nodes) in [(Mode::Model, None), (Mode::Real, None), (Mode::Real, Some(8))] {
            let timeline = shipped(&name, mode, nodes);
            assert!(timeline.steps.is_sorted_by_key(|step| step.at), "{name}");
            let headline = match name.as_str() {
                "late-provider-collapse" => "block",
                day if day.starts_with("day-") => "wake-10",
                _ => "main",
            };
            assert!(timeline.events.iter().any(|event| event.name == headline), "{name}");
        }
    }
}

#[test]
fn a_small_release_storm_keeps_the_arrival_rate() {
    for (mode, nodes, age, limit) in
        [(Mode::Model, 200_000, 1371, 180.0), (Mode::Real, 1000, 137, 18.0)]
    {
        let storm = shipped("release-storm", mode, None);
        let starts: Vec<_> = storm.steps.iter().filter(|step| step.event.is_some()).collect();
        let rate = nodes as f64 * 1000.0 / (starts[nodes - 1].at - starts[0].at) as f64;
        assert!((55.9..56.6).contains(&rate), "{rate}");
        assert_eq!((storm.nodes.len(), starts.len()), (nodes, nodes));
        assert_eq!(storm.world.snapshot_age_blocks, age);
        assert_eq!(storm.events[0].limits.p99_s, Some(limit));
    }
}

#[test]
fn the_examples_in_the_manual_parse() {
    let manual = include_str!("../../../docs/lab/README.md");
    let examples: Vec<_> = manual.split("```toml\n").skip(1).collect();
    assert!(!examples.is_empty());
    for example in examples {
        parse(example.split("```").next().unwrap());
    }
}

#[test]
fn the_seed_alone_decides_the_timeline() {
    let text = "[[step]]\nat_s = 1\ndo = 'kill'\nnodes = 'all'\nshare = 0.2\nover_s = 9";
    let expand = |seed| Timeline::parse("test", text, options(100, seed)).unwrap();
    assert_eq!(expand(1), expand(1));
    assert_ne!(expand(1).steps, expand(2).steps);
    assert_eq!(expand(1).steps.len(), 20);
}

#[test]
fn groups_get_their_shares_lines_and_reachable_nodes() {
    let timeline = parse(
        "[[fleet]]
         [[fleet]]
         name = 'slow'
         share = 0.3
         reachable = 0.5
         line = { up_mbit = 1 }
         [[step]]
         at_s = 0
         do = 'pause'
         nodes = 'slow'
         reachable = true",
    );
    let slow = |node: &&NodeSpec| node.line.up_mbit == 1.0;
    assert_eq!(timeline.nodes.iter().filter(slow).count(), 30);
    assert_eq!(timeline.nodes.iter().filter(|node| node.reachable).count(), 15 + 14);
    assert_eq!(timeline.steps.len(), 15);
    for step in &timeline.steps {
        let Action::Host(Host::Node(node), _) = step.action else { panic!("{step:?}") };
        let node = &timeline.nodes[node as usize];
        assert!(slow(&node) && node.reachable);
    }
}

/// Of 10,000 nodes, those on each line (cable, DSL, fibre, mobile) and behind each router.
fn homes(text: &str) -> ([u32; 4], [u32; 5]) {
    let timeline = Timeline::parse("test", text, options(10_000, 1)).unwrap();
    let (mut lines, mut routers) = ([0; 4], [0; 5]);
    for node in &timeline.nodes {
        let Home { line, router } = node.home.unwrap();
        lines[line] += 1;
        routers[router as usize] += 1;
        assert_eq!(node.reachable, router == Router::Open);
        assert!(node.line.down_mbit > 10.0 || router == Router::RandomPorts);
    }
    (lines, routers.map(|count: u32| (count + 5) / 10 * 10))
}

#[test]
fn homes_have_their_shares_of_lines_and_routers() {
    let (lines, routers) = ([5000, 2500, 1500, 1000], [300, 700, 6000, 2500, 500]);
    assert_eq!(homes("[homes]"), (lines, routers));
    assert_eq!(homes("homes.scale.cable = 0.5"), ([2500, 3750, 2250, 1500], routers));
    assert_eq!(homes("homes.scale.random-ports = 2"), (lines, [200, 470, 4000, 5000, 330]));
}

#[test]
fn a_timed_fault_is_undone_and_measured_from_its_end() {
    let timeline = parse(
        "step = [
           { at_s = 0.5, do = 'mine', every_s = 2 },
           { at_s = 1, do = 'sleep', nodes = [7], for_s = 2.5, event = 'back' },
         ]",
    );
    let mine = ChainEvent::Mine { blocks: 1, size: BlockSize::Mean, shape: BlockShape::Plain };
    let step = |at, action, event| Step { at, action, event };
    let expected = [
        step(500, Action::Chain(mine.clone()), None),
        step(1000, Action::Host(Host::Node(7), HostEvent::Sleep {}), None),
        step(2500, Action::Chain(mine), None),
        step(3500, Action::Host(Host::Node(7), HostEvent::Wake {}), Some(0)),
    ];
    assert_eq!(timeline.steps, expected);
}

#[test]
fn only_colluders_share_a_plot() {
    for (together, plots) in [(true, 1), (false, 14)] {
        let timeline = parse(&format!(
            "step = [{{ at_s = 0, do = 'lie', providers = 'all', together = {together}, \
             lies = ['omit', {{ stale = {{ blocks = 3 }} }}] }}]"
        ));
        let plot = |step: &Step| match &step.action {
            Action::Host(_, HostEvent::Lie(lying)) => lying.plot,
            other => panic!("{other:?}"),
        };
        assert_eq!(timeline.steps.iter().map(plot).collect::<BTreeSet<_>>().len(), plots);
    }
}

#[test]
fn files_saved_on_windows_work() {
    let text = "[[step]]\nat_s = 1\ndo = 'clock'\nnodes = [0]\noffset_s = -60\n";
    assert_eq!(parse(&format!("\u{feff}{}", text.replace('\n', "\r\n"))), parse(text));
}

#[test]
fn errors_name_the_line_and_the_cause() {
    let cases = [
        ("\n[world\n", 2, "unclosed table"),
        ("[world]\nminers = 2\nminors = 3", 3, "unknown field `minors`"),
        ("[run]\n\nlinger_s = nan", 3, "from 0 to"),
        ("[[step]]\nat_s = -1\ndo = 'mine'", 2, "from 0 to"),
        ("\n[[step]]\nat_s = 1", 2, "no `do`"),
        ("\n[[step]]\ndo = 'mine'", 2, "missing field `at_s`"),
        ("[[step]]\nat_s = 1\ndo = 'kill'", 3, "need `nodes`, `providers` or `monitors`"),
        ("[[step]]\nat_s = 1\ndo = 'mine'\nsize = 'huge'", 4, "unknown variant `huge`"),
        ("[[step]]\nat_s = 1\ndo = 'mine'\nblock = 2", 4, "unexpected keys in table: block,"),
        ("[[step]]\nat_s = 1\ndo = 'mine'\nblocks = { full = 1, small = 'x' }", 4, "string"),
        ("[[step]]\nat_s = 1\ndo = 'lie'\nproviders = [0]\nlies = [\n'fib']", 6, "`fib`"),
        ("\n[[step]]\nat_s = 1\ndo = 'kill'\nnodes = 'cats'", 2, "no group `cats`"),
        ("\n[[step]]\nat_s = 1\ndo = 'kill'\nproviders = [14]", 2, "14 is not below 14"),
        ("\n[[step]]\nat_s = 1\ndo = 'mine'\nfor_s = 1", 2, "cannot be undone"),
        ("\n[[step]]\nat_s = 1\ndo = 'mine'\nrepeat = 2", 2, "needs `every_s`"),
        ("[[step]]\nat_s = 1\ndo = 'mine'\nrepeat = 999999999\nevery_s = 1", 1, "too many"),
        ("world.traders = 2\n[[step]]\nat_s = 1\ndo = 'swap'\nnodes = [2]", 2, "only `traders`"),
        ("\n[[step]]\nat_s = 1\ndo = 'fail-rpc'\nnodes = [0]", 2, "needs `providers`"),
        ("\n[[step]]\nat_s = 1\ndo = 'pay'\nnodes = [0]", 2, "`traders`"),
        ("world.traders = 2\n[[step]]\nat_s = 1\ndo = 'restore'\nnodes = [2]", 2, "name a trader"),
        (
            "world.traders = 2\n[[step]]\nat_s = 1\ndo = 'restore'\nnodes = [1]\nwords_of = 0",
            2,
            "one wallet",
        ),
        ("\n[providers]\nline.loss = 0.01", 2, "needs a `[homes]` table"),
        ("\n[providers]\nmonitors = 4", 2, "up to 3 `monitors`"),
        ("[homes]\n[providers]\nmonitors = 3", 2, "belongs in `[homes]`"),
        ("\n[homes]\nlines.wet = { share = 1, line.loss = 1 }", 2, "write 1% as 0.01"),
        ("\n[homes]\nlines.dsl.share = 0.5", 2, "lines must add up to 1"),
        ("\n[homes]\nrouters = { open = 0.5 }", 2, "routers must add up to 1"),
        ("\n[homes]\nscale.cable = 3", 2, "after `scale`"),
        ("\n[homes]\nscale.wifi = 2", 2, "`wifi`"),
        ("[homes]\n[[fleet]]\nreachable = 0.5", 2, "leave out `line` and `reachable`"),
        ("[homes]\n[limits]\nby_line.wifi.p99_s = 1", 2, "no line `wifi`"),
        ("\n[events.mian]\np99_s = 1", 2, "no step has `event = \"mian\"`"),
        ("[[fleet]]\n[[fleet]]\nname = 'b'", 2, "exactly one group"),
        ("\n[[fleet]]\nstart = { away = { blocks = 101 } }", 2, "snapshot_age_blocks"),
    ];
    for (text, line, cause) in cases {
        let error = Timeline::parse("bad", text, options(100, 1)).unwrap_err().to_string();
        let place = format!("scenario bad, line {line}: ");
        assert!(error.starts_with(&place) && error.contains(cause), "{text:?} gave {error}");
    }
}
