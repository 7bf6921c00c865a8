//! Writes records by hand. A block is named by its fork's letter and its height.

use std::sync::Arc;

use kestrel_scenario::*;

pub type Name = (char, u32);

pub fn hash((fork, height): Name) -> Hash {
    let mut bytes = [0; 32];
    bytes[0] = fork as u8;
    bytes[1..5].copy_from_slice(&height.to_le_bytes());
    Hash(bytes)
}

/// Gives every block its own balance and ledger hash.
struct Reference;

impl Truth for Reference {
    fn balance(&mut self, block: Hash, address: &str) -> Option<u64> {
        (address == "alice").then(|| u64::from_le_bytes(*block.0.first_chunk().unwrap()))
    }

    fn ledger_hash(&mut self, block: Hash) -> Option<[u8; 32]> {
        Some(block.0)
    }
}

pub fn figures(name: Name) -> Figures {
    let block = hash(name);
    let balances = vec![("alice".to_owned(), Reference.balance(block, "alice").unwrap())];
    Figures { block, height: name.1, balances, ledger_hash: Some(block.0) }
}

/// A run with three providers and nodes that relay, on a chain that is at `('a', 100)` at time zero.
#[derive(Clone)]
pub struct Stage {
    pub timeline: Timeline,
    pub record: Vec<Observation>,
    now: Millis,
}

impl Stage {
    pub fn new() -> Stage {
        Stage::of(1, Mode::Real)
    }

    pub fn of(nodes: u32, mode: Mode) -> Stage {
        let options = Options { mode, nodes: Some(nodes), seed: 0, size: None };
        let mut timeline = Timeline::parse("test", "providers.count = 3", options).unwrap();
        timeline.nodes.iter_mut().for_each(|node| node.reachable = true);
        timeline.events.push(Event { name: "main".to_owned(), limits: Limits::default() });
        let stage = Stage { timeline, record: Vec::new(), now: 0 }.mine(('a', 0), ('a', 100));
        (0..nodes).fold(stage, |stage, node| stage.node_shows(node, ('a', 100)))
    }

    pub fn at(mut self, seconds: f64) -> Stage {
        self.now = millis(seconds);
        self
    }

    pub fn see(mut self, seen: Seen) -> Stage {
        self.record.push(Observation { at: self.now, seen });
        self
    }

    pub fn mine(self, parent: Name, tip: Name) -> Stage {
        self.mine_with(parent, tip, |_| {})
    }

    /// Mines from `parent` up to `tip`, and edits the first of those blocks.
    pub fn mine_with(mut self, mut parent: Name, tip: Name, edit: impl Fn(&mut Block)) -> Stage {
        let first = parent.1 + 1;
        for height in first..=tip.1 {
            let name = (tip.0, height);
            let (hash, swaps) = (hash(name), Vec::new());
            let mut block =
                Block { hash, parent: self::hash(parent), height, work: 1, valid: true, swaps };
            if height == first {
                edit(&mut block);
            }
            (self, parent) = (self.see(Seen::Block(block)), name);
        }
        self
    }

    pub fn step(mut self, action: Action, event: Option<EventId>) -> Stage {
        let step = self.timeline.steps.len();
        self.timeline.steps.push(Step { at: self.now, action, event });
        self.see(Seen::Did { step })
    }

    /// Starts every node's wait for the best block.
    pub fn measure(self) -> Stage {
        self.step(Action::Chain(ChainEvent::Switch {}), Some(0))
    }

    pub fn node(self, event: HostEvent) -> Stage {
        self.step(Action::Host(Host::Node(0), event), None)
    }

    pub fn providers(self, count: u32, event: HostEvent) -> Stage {
        let step =
            |stage: Stage, p| stage.step(Action::Host(Host::Provider(p), event.clone()), None);
        (0..count).fold(self, step)
    }

    pub fn liars(self, count: u32, lie: Lie) -> Stage {
        let lying = Lying { lies: vec![lie], toward: 1.0, together: true, plot: 0 };
        self.providers(count, HostEvent::Lie(lying))
    }

    pub fn replies(self, node: u32, state: State, confirmed: bool, with: Option<Figures>) -> Stage {
        let reply = Reply { sent: self.now, state, confirmed, figures: with.map(Arc::new) };
        self.see(Seen::Reply { node, reply })
    }

    pub fn node_shows(self, node: u32, name: Name) -> Stage {
        self.replies(node, State::Synced, true, Some(figures(name)))
    }

    pub fn shows(self, name: Name) -> Stage {
        self.node_shows(0, name)
    }

    pub fn refuses(self, state: State) -> Stage {
        self.replies(0, state, false, None)
    }

    pub fn checker(&self, nodes: std::ops::Range<u32>) -> Checker<'_> {
        let mut checker = Checker::for_nodes(&self.timeline, nodes);
        self.record.iter().for_each(|observation| checker.observe(observation, &mut Reference));
        checker
    }

    pub fn summary(&self, nodes: std::ops::Range<u32>) -> Summary {
        self.checker(nodes).finish(self.now)
    }

    pub fn report(&self) -> Report {
        Report::new(&self.timeline, &self.summary(0..self.timeline.nodes.len() as u32))
    }

    #[track_caller]
    pub fn passes(&self) {
        assert_eq!(self.report().violations, [""; 0]);
    }

    /// Requires that `promise` is broken, for this reason, and that no other is.
    #[track_caller]
    pub fn breaks(&self, promise: Promise, reason: &str) {
        let report = self.report();
        let fits = |line: &String| line.starts_with(&promise.to_string()) && line.contains(reason);
        assert!(!report.passed() && report.violations.iter().all(fits), "{report}");
    }
}
