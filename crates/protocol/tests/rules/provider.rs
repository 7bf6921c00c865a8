//! One provider, beside a scripted full node and a ledger that can be held up.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kestrel_chain::Extent;
use kestrel_protocol::*;

use crate::world::{Blocks, NETWORK, START, at, key, true_ledger, welcome};

/// A lite node that the provider has admitted.
pub const MEMBER: PeerId = PeerId(1);

/// More than are queued for one peer at once.
pub const SLICES: u16 = 40;

/// A claim's block, whether it has a ledger hash, and its dissents.
pub type Brief = (String, bool, Vec<String>);

pub struct Provider {
    pub machine: Machine,
    pub blocks: Blocks,
    pub now: Duration,
    /// The full node's tip, which it repeats as time passes unless it hangs.
    pub full_node: Option<String>,
    /// How long the full node takes over a request for headers.
    pub headers_take: Duration,
    slow_answers: Vec<(Duration, Input)>,
    pub is_hung: bool,
    /// How far its system clock has been set back since its start.
    pub set_back: Duration,
    /// The next request for a block fails, which closes the link to the full node.
    pub fails_once: bool,
    pub source: Option<PeerId>,
    inputs: VecDeque<Input>,
    /// While this is `Some`, the ledger's answers wait in it.
    held_up: Option<Vec<Done>>,
    visitors: u64,
    answer: Option<Statement>,
    pub held_ms: u32,
    /// What it has sent its member.
    pub told: Vec<Brief>,
    /// The annex of each of those.
    pub annexes: Vec<Option<Annex>>,
    /// Whether each said that it was busy.
    pub busy: Vec<bool>,
    pub window_s: u8,
    /// Whatever else it has sent to lite nodes.
    pub sent: Vec<Message>,
    pub reason: Reason,
    pub statuses: Vec<Status>,
    pub closed: Vec<PeerId>,
    /// Pieces that it has read from its disk.
    pub reads: usize,
    /// How often it has asked for a heavier branch to be shown to its full node.
    pub doubts: usize,
    pub monitor_calls: usize,
    /// The heights of the blocks that it last asked to have shown.
    pub doubted: Vec<u32>,
    pub briefings: Vec<Briefing>,
    /// The length of each.
    pub slice_bytes: usize,
    /// What its log of runs holds, the jobs that are left to the test, and what it has asked of its prover.
    pub logged: Arc<HeldRuns>,
    pub jobs: Vec<Job>,
    pub proving: Vec<Option<Extent>>,
}

pub fn brief(block: &str, has_ledger: bool, dissents: &[&str]) -> Brief {
    (block.into(), has_ledger, dissents.iter().map(|&name| name.into()).collect())
}

impl Provider {
    /// It has replayed `a1`.
    pub fn new() -> Self {
        Self::one_of(1)
    }

    /// The same, in a roster of this size. It hears none of the others.
    pub fn one_of(providers: u8) -> Self {
        Self::in_world(Blocks::new(), providers)
    }

    pub fn in_world(blocks: Blocks, providers: u8) -> Self {
        let mut provider = Self {
            machine: blocks.machine(Role::Provider { id: 0, key: Box::new(key(0)) }, providers),
            blocks,
            now: START,
            full_node: None,
            headers_take: Duration::ZERO,
            slow_answers: Vec::new(),
            is_hung: false,
            set_back: Duration::ZERO,
            fails_once: false,
            source: None,
            inputs: VecDeque::new(),
            held_up: None,
            visitors: 0,
            answer: None,
            held_ms: 0,
            told: Vec::new(),
            annexes: Vec::new(),
            busy: Vec::new(),
            window_s: 0,
            sent: Vec::new(),
            reason: Reason::Starting,
            statuses: Vec::new(),
            closed: Vec::new(),
            reads: 0,
            doubts: 0,
            monitor_calls: 0,
            doubted: Vec::new(),
            briefings: Vec::new(),
            slice_bytes: 4,
            logged: Arc::default(),
            jobs: Vec::new(),
            proving: Vec::new(),
        };
        provider.greet(MEMBER, Hello { join: true, ..Hello::default() });
        provider.full_node_reaches("a1");
        assert_eq!(std::mem::take(&mut provider.told), [brief("a1", true, &[])]);
        provider
    }

    /// Its ledger is held up from `a1`.
    pub fn held_up() -> Self {
        Self { held_up: Some(Vec::new()), ..Self::new() }
    }

    /// Lets it list this many relays.
    pub fn meet_relays(&mut self, count: u16) {
        for port in 2_000..2_000 + count {
            let profile = Profile { port: Some(port), ..Profile::default() };
            self.visit(Hello { profile, ..Hello::default() });
        }
        self.closed.clear();
    }

    pub fn visit(&mut self, hello: Hello) -> PeerId {
        self.visitors += 1;
        let peer = PeerId(MEMBER.0 + 2 * self.visitors);
        self.greet(peer, hello);
        peer
    }

    /// Returns what it sends because of this.
    pub fn hear(&mut self, peer: PeerId, message: Message) -> Vec<Message> {
        self.sent.clear();
        self.give(Input::Received { peer, message });
        std::mem::take(&mut self.sent)
    }

    fn greet(&mut self, peer: PeerId, hello: Hello) {
        let hello = Hello { version: VERSION, network: NETWORK, ..hello };
        self.give(Input::Accepted { peer, from: ([11, 0, 0, peer.0 as u8], 1).into() });
        self.give(Input::Received { peer, message: Message::Hello(Box::new(hello)) });
    }

    pub fn announce(&mut self, peer: PeerId, name: &str) {
        let message = Message::Tip { tip: self.blocks[name].id(), headers: Vec::new() };
        self.give(Input::Received { peer, message });
    }

    pub fn full_node_reaches(&mut self, name: &str) {
        self.full_node = Some(name.into());
        self.announce(self.source.unwrap(), name);
    }

    /// Its answer to the nonce of a node that starts now.
    pub fn ask(&mut self) -> Option<Brief> {
        self.visit(Hello { nonce: Some([9; 16]), ..Hello::default() });
        self.answered()
    }

    /// The answer to a nonce that it has given since it was last asked, or looked at in this way.
    pub fn answered(&mut self) -> Option<Brief> {
        self.answer.take().map(|statement| self.read(&statement.claim))
    }

    /// The grounds of the dissents in its answer to a nonce.
    pub fn grounds(&mut self) -> Vec<Ground> {
        self.visit(Hello { nonce: Some([9; 16]), ..Hello::default() });
        self.answer.take().unwrap().claim.dissents.iter().map(|it| it.ground).collect()
    }

    /// The boot and the time in its answer to a nonce.
    pub fn clock(&mut self) -> (u32, Duration) {
        self.visit(Hello { nonce: Some([9; 16]), ..Hello::default() });
        let Claim { boot, time_ms, .. } = self.answer.take().unwrap().claim;
        (boot, Duration::from_millis(time_ms))
    }

    pub fn rewinds(&mut self) -> u32 {
        self.visit(Hello { nonce: Some([9; 16]), ..Hello::default() });
        self.answer.take().unwrap().claim.rewinds
    }

    pub fn let_ledger_run(&mut self) {
        self.inputs.extend(self.held_up.take().into_iter().flatten().map(Input::Done));
        self.give(Input::Tick);
    }

    pub fn wait(&mut self, seconds: u64) {
        (0..seconds).for_each(|_| self.pass(Duration::from_secs(1)));
    }

    pub fn pass(&mut self, time: Duration) {
        self.now += time;
        self.give(Input::Tick);
        let due = self.slow_answers.extract_if(.., |(at, _)| *at <= self.now);
        self.inputs.extend(due.map(|(_, input)| input));
        if let Some(tip) = self.full_node.clone().filter(|_| !self.is_hung) {
            self.full_node_reaches(&tip);
        }
    }

    fn read(&self, claim: &Claim) -> Brief {
        assert!(claim.ledger.is_none_or(|ledger| ledger == true_ledger(claim.block)));
        let dissents: Vec<_> =
            claim.dissents.iter().map(|it| self.blocks.name(it.block())).collect();
        brief(self.blocks.name(claim.block), claim.ledger.is_some(), &dissents)
    }

    /// Gives an input, and leaves the outputs for later.
    pub fn hand(&mut self, input: Input) {
        let now = at(self.now);
        self.machine.handle(Now { unix: now.unix - self.set_back, ..now }, input);
    }

    pub fn give(&mut self, input: Input) {
        self.inputs.push_back(input);
        while let Some(input) = self.inputs.pop_front() {
            self.hand(input);
            while let Some(output) = self.machine.poll() {
                self.carry_out(output);
            }
        }
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Dial { peer, target: Target::Source, .. } => {
                self.source = Some(peer);
                self.inputs.push_back(Input::Connected { peer });
            }
            Output::Dial { target: Target::Monitor(_), .. } => self.monitor_calls += 1,
            Output::Dial { peer, .. } => self.inputs.push_back(Input::Connected { peer }),
            Output::Event(Event::Doubt { blocks, .. }) => {
                self.doubts += 1;
                self.doubted = blocks.iter().map(|block| block.height()).collect();
            }
            Output::Brief(briefing) => self.briefings.push(*briefing),
            Output::Status(status) => {
                self.reason = status.reason;
                self.statuses.push(status);
            }
            Output::Close { peer } => self.closed.push(peer),
            Output::Send { peer, message: Message::GetBundle { .. }, .. } if self.fails_once => {
                self.fails_once = false;
                self.inputs.push_back(Input::Closed { peer, reason: CloseReason::Reset });
            }
            Output::Send { peer, message: Message::Ping { .. }, .. }
                if Some(peer) == self.source =>
            {
                let tip = self.full_node.iter().filter(|_| !self.is_hung);
                let tip = tip.map(|name| self.blocks[name].id());
                let answer = |tip| {
                    [Message::Tip { tip, headers: Vec::new() }, Message::Pong { arrived_us: 0 }]
                };
                self.inputs
                    .extend(tip.flat_map(answer).map(|message| Input::Received { peer, message }));
            }
            Output::Send { peer, message: Message::GetHeaders { want, locator }, .. }
                if Some(peer) == self.source && !self.headers_take.is_zero() =>
            {
                let message = self.blocks.headers(want, &locator);
                self.slow_answers
                    .push((self.now + self.headers_take, Input::Received { peer, message }));
            }
            Output::Send { peer, message, confirm } => {
                self.inputs.extend(confirm.then_some(Input::Flushed { peer }));
                let reply = self.reply(message);
                self.inputs.extend(reply.map(|message| Input::Received { peer, message }));
            }
            Output::Job(Job::CheckBundle { from, block, .. }) => {
                let (block, piece, verdict) =
                    (block.id(), Piece::Bundle, Verdict::Good { slices: SLICES });
                self.inputs.push_back(Input::Done(Done::Checked { from, block, piece, verdict }));
            }
            Output::Job(Job::Read { block, piece }) => {
                self.reads += 1;
                let bytes = Some(vec![0; self.slice_bytes].into());
                self.inputs.push_back(Input::Done(Done::Read { block, piece, bytes }));
            }
            Output::Job(Job::Apply { block }) => {
                let block = block.id();
                let done =
                    Done::Applied { block, ledger: true_ledger(block), held_from: 1, proven: None };
                match &mut self.held_up {
                    Some(waiting) => waiting.push(done),
                    None => self.inputs.push_back(Input::Done(done)),
                }
            }
            Output::Job(Job::ListRuns) => {
                let inventory =
                    RunInventory { held: self.logged.clone(), bytes: 0, was_full: false };
                self.inputs.push_back(Input::Done(Done::Runs(inventory)));
            }
            Output::Job(job) => self.jobs.push(job),
            Output::Event(Event::Prove(span)) => self.proving.push(span),
            _ => {}
        }
    }

    fn reply(&mut self, message: Message) -> Option<Message> {
        match message {
            Message::GetHeaders { want, locator } => {
                return Some(self.blocks.headers(want, &locator));
            }
            Message::GetBundle { block, .. } => {
                return Some(Message::Bundle { block, part: 0, parts: 1, bytes: "true".into() });
            }
            Message::Hello(_) => return Some(welcome(Admission::Visitor, Vec::new())),
            Message::Welcome(welcome) => {
                (self.answer, self.held_ms) = (welcome.fresh, welcome.held_ms)
            }
            Message::Statements(told) => {
                self.told.push(self.read(&told[0].claim));
                self.annexes.push(told[0].claim.annex);
                self.busy.push(told[0].claim.busy);
                self.window_s = told[0].claim.window_s;
            }
            other => self.sent.push(other),
        }
        None
    }
}

#[test]
fn a_block_that_the_full_node_failed_to_give_is_fetched_again_before_the_next() {
    let mut provider = Provider::new();
    provider.fails_once = true;
    provider.full_node_reaches("a2");
    assert!(!provider.fails_once);
    provider.wait(3);
    assert_eq!(provider.ask(), Some(brief("a2", true, &[])));
}

#[test]
fn no_status_names_a_certified_block_of_the_fork_that_the_provider_has_left() {
    let mut provider = Provider::new();
    provider.blocks.fork("b", "a1", 3);
    provider.full_node_reaches("a3");
    provider.wait(1);
    assert_eq!(provider.statuses.last().unwrap().certified, Some(provider.blocks["a3"].id()));
    provider.full_node_reaches("b4");
    let tip = provider.blocks["a1"].clone();
    let ledger = true_ledger(tip.id());
    provider.give(Input::Done(Done::Rewound { tip, ledger, held_to: 1, proven: None }));
    provider.wait(1);
    assert_eq!(provider.statuses.last().unwrap().block, provider.blocks["b4"].id());
    for Status { block, certified, .. } in &provider.statuses {
        let shown = &provider.blocks[provider.blocks.name(*block)];
        assert!(certified.is_none_or(|it| shown.contains(it)), "{certified:?} beside {block:?}");
    }
}

#[test]
fn a_node_of_release_0_7_0_is_told_to_upgrade() {
    let mut provider = Provider::new();
    let peer = PeerId(MEMBER.0 + 2);
    provider.give(Input::Accepted { peer, from: ([11, 0, 0, 3], 1).into() });
    let hello = Hello { version: 8, network: NETWORK, ..Hello::default() };
    let sent = provider.hear(peer, Message::Hello(Box::new(hello)));
    assert!(matches!(sent[..], [Message::WrongVersion { speaks: VERSION }]), "{sent:?}");
}
