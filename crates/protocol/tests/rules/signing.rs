//! What a provider signs, beside a scripted full node and a ledger that can be held up.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_protocol::*;

use crate::world::{Blocks, NETWORK, START, at, key, true_ledger};

/// A lite node that the provider has admitted.
const MEMBER: PeerId = PeerId(1);

/// A claim's block, whether it has a ledger hash, and its dissents.
type Brief = (String, bool, Vec<String>);

struct Provider {
    machine: Machine,
    blocks: Blocks,
    now: Duration,
    source: Option<PeerId>,
    inputs: VecDeque<Input>,
    /// While this is `Some`, the ledger's answers wait in it.
    held_up: Option<Vec<Done>>,
    visitors: u64,
    answer: Option<Statement>,
    /// What it has sent its member.
    told: Vec<Brief>,
}

fn brief(block: &str, has_ledger: bool, dissents: &[&str]) -> Brief {
    (block.into(), has_ledger, dissents.iter().map(|&name| name.into()).collect())
}

impl Provider {
    /// It has replayed `a1`, and its ledger is held up from there.
    fn held_up() -> Self {
        let blocks = Blocks::new();
        let mut provider = Self {
            machine: blocks.machine(Role::Provider { id: 0, key: Box::new(key(0)) }, 1),
            blocks,
            now: START,
            source: None,
            inputs: VecDeque::new(),
            held_up: None,
            visitors: 0,
            answer: None,
            told: Vec::new(),
        };
        provider.greet(MEMBER, Hello { join: true, ..Hello::default() });
        provider.full_node_reaches("a1");
        assert_eq!(std::mem::take(&mut provider.told), [brief("a1", true, &[])]);
        provider.held_up = Some(Vec::new());
        provider
    }

    fn greet(&mut self, peer: PeerId, hello: Hello) {
        let hello = Hello { version: VERSION, network: NETWORK, ..hello };
        self.give(Input::Accepted { peer, from: ([127, 0, 0, 1], 1).into() });
        self.give(Input::Received { peer, message: Message::Hello(Box::new(hello)) });
    }

    fn announce(&mut self, peer: PeerId, name: &str) {
        let message = Message::Tip { tip: self.blocks[name].id(), headers: Vec::new() };
        self.give(Input::Received { peer, message });
    }

    fn full_node_reaches(&mut self, name: &str) {
        self.announce(self.source.unwrap(), name);
    }

    /// Its answer to the nonce of a node that starts now.
    fn ask(&mut self) -> Option<Brief> {
        self.visitors += 1;
        let hello = Hello { nonce: Some([9; 16]), ..Hello::default() };
        self.greet(PeerId(MEMBER.0 + 2 * self.visitors), hello);
        self.answer.take().map(|statement| self.read(&statement.claim))
    }

    fn let_ledger_run(&mut self) {
        self.inputs.extend(self.held_up.take().into_iter().flatten().map(Input::Done));
        self.give(Input::Tick);
    }

    fn wait(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            self.give(Input::Tick);
        }
    }

    fn read(&self, claim: &Claim) -> Brief {
        assert!(claim.ledger.is_none_or(|ledger| ledger == true_ledger(claim.block)));
        let dissents: Vec<_> = claim.dissents.iter().map(|it| self.blocks.name(*it)).collect();
        brief(self.blocks.name(claim.block), claim.ledger.is_some(), &dissents)
    }

    fn give(&mut self, input: Input) {
        self.inputs.push_back(input);
        while let Some(input) = self.inputs.pop_front() {
            self.machine.handle(at(self.now), input);
            while let Some(output) = self.machine.poll() {
                self.carry_out(output);
            }
        }
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Dial { peer, target: Target::Source } => {
                self.source = Some(peer);
                self.inputs.push_back(Input::Connected { peer });
            }
            Output::Send { peer, message, .. } => {
                let reply = self.reply(message);
                self.inputs.extend(reply.map(|message| Input::Received { peer, message }));
            }
            Output::Job(Job::CheckBundle { from, block, .. }) => {
                let (block, piece, verdict) =
                    (block.id(), Piece::Bundle, Verdict::Good { slices: 1 });
                self.inputs.push_back(Input::Done(Done::Checked { from, block, piece, verdict }));
            }
            Output::Job(Job::Apply { block }) => {
                let block = block.id();
                let done = Done::Applied { block, ledger: true_ledger(block), held_from: 1 };
                match &mut self.held_up {
                    Some(waiting) => waiting.push(done),
                    None => self.inputs.push_back(Input::Done(done)),
                }
            }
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
            Message::Welcome(welcome) => self.answer = welcome.fresh,
            Message::Statements(told) => self.told.push(self.read(&told[0].claim)),
            _ => {}
        }
        None
    }
}

#[test]
fn a_provider_far_into_a_replay_answers_a_nonce_with_its_full_nodes_tip() {
    let mut provider = Provider::held_up();
    provider.full_node_reaches("a9");
    assert_eq!(provider.ask(), Some(brief("a9", false, &[])));
    provider.let_ledger_run();
    assert_eq!(provider.told, [brief("a9", false, &[]), brief("a9", true, &[])]);
}

#[test]
fn a_quick_replay_costs_no_second_statement() {
    for tip in ["a2", "a9"] {
        let mut provider = Provider::held_up();
        provider.full_node_reaches(tip);
        provider.wait(1);
        provider.let_ledger_run();
        assert_eq!(provider.told, [brief(tip, true, &[])]);
    }
}

#[test]
fn a_slow_replay_makes_a_provider_neither_late_nor_silent() {
    let mut provider = Provider::held_up();
    provider.full_node_reaches("a2");
    assert_eq!(provider.ask(), Some(brief("a1", true, &[])));
    provider.wait(2);
    assert_eq!(provider.told, [brief("a2", false, &[])]);
    provider.wait(20);
    assert_eq!(provider.told, [(); 3].map(|()| brief("a2", false, &[])));
}

#[test]
fn a_provider_dissents_while_it_replays() {
    let mut provider = Provider::held_up();
    provider.blocks.fork("b", "a2", 1);
    provider.full_node_reaches("a2");
    provider.announce(MEMBER, "b3");
    provider.give(Input::Command(Command::Dissent { block: provider.blocks["b3"].id() }));
    assert_eq!(provider.told, [brief("a2", false, &["b3"])]);
}

#[test]
fn a_provider_without_its_full_node_signs_nothing() {
    let mut provider = Provider::held_up();
    provider.give(Input::Closed { peer: provider.source.unwrap() });
    provider.wait(20);
    assert_eq!((provider.ask(), &provider.told[..]), (None, &[][..]));
}
