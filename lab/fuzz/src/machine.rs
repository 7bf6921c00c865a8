//! Messages, and what a node does when its peers and providers send any of them at any time.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use kestrel_chain::Reader;
use kestrel_ledger::{LedgerHash, Proven};
use kestrel_network::SigningKey;
use kestrel_protocol::{CloseReason, Target as Who, *};
use kestrel_worker::Worker;

use crate::Target;
use crate::fixture::{END_TIME, FIXTURE, Known};
use crate::peers::Honest;

const PROVIDERS: u8 = 3;
/// A node that gives more outputs than this for one input is spinning.
const MAX_OUTPUTS: usize = 20_000;
/// Deadlines that one wait runs through.
const MAX_TICKS: usize = 20;
const MAX_STEPS: usize = 200;
/// A role from this number on is told that the blocks which it started with came by true run proofs.
const PROVEN_ROLES: u8 = 0x81;

pub const MESSAGE: Target = Target {
    name: "message",
    run: |data| {
        let Ok(message) = Message::decode(data) else { return };
        let encoded = encode(&message);
        assert_eq!(message.wire_len(), encoded.len());
        assert_eq!(Message::decode(&encoded), Ok(message));
    },
    seeds: || samples(FIXTURE.below_tip(1)),
};

/// A byte for the node's role, then steps: a byte for what happens, and a string of bytes.
pub const MACHINE: Target = Target {
    name: "machine",
    run: |data| drop(play(data, Records::default())),
    seeds: || {
        let roles = (0..3).flat_map(|role| (0..=4).map(move |noisy_at| scenario(role, noisy_at)));
        roles.chain([dispute(PROVEN_ROLES), dispute(PROVEN_ROLES + 1)]).collect()
    },
};

/// The high four bits of a step. The low four choose a connection, newest first, or a span of time.
mod step {
    /// The peer sends the step's bytes.
    pub const SAY: u8 = 0;
    /// Honest peers' messages arrive, and time passes.
    pub const WAIT: u8 = 0x80;
    /// What the peer was about to say is lost.
    pub const MUTE: u8 = 0xb0;
    /// The honest network gets its next block.
    pub const MINE: u8 = 0xc0;
    pub const ACCEPT: u8 = 0xd0;
    pub const CLOSE: u8 = 0xe0;
    pub const WAKE: u8 = 0xf0;
}

/// Runs a node that starts with these records until its providers have earned more blame.
pub fn live_with(records: Records) {
    let mut node = play(&scenario(0, usize::MAX), records);
    node.elapsed += limits::LONGEST_BLAME;
    node.give(Input::Woke);
    let parent = node.worker.store().chain().clone();
    let headers =
        vec![kestrel_chain::Header { prev_blockhash: parent.hash(), time: 0, ..*parent.header() }];
    let tip = kestrel_chain::BlockId { height: parent.height() + 1, hash: headers[0].block_hash() };
    node.wait(Duration::ZERO);
    for (peer, _) in node.peers.clone() {
        node.give(Input::Received {
            peer,
            message: Message::Tip { tip, headers: headers.clone() },
        });
    }
    assert!(node.machine.providers().iter().all(|report| report.standing == Standing::Blamed));
}

fn play(data: &[u8], records: Records) -> Node {
    let mut reader = Reader::new(data);
    let mut node = Node::new(reader.byte().unwrap_or(0), records);
    for (step, bytes) in std::iter::from_fn(|| reader.byte().zip(reader.script())).take(MAX_STEPS) {
        node.step(step, bytes);
    }
    node
}

/// The honest tips in turn. The node starts at the first, and the last is a reorganisation.
fn tips() -> [&'static Known; 4] {
    [FIXTURE.below_tip(2), FIXTURE.below_tip(1), FIXTURE.below_tip(0), &FIXTURE.fork[1]]
}

/// Takes every signature as good, so that the fuzzer speaks for the providers too.
struct Gullible;

impl Verifier for Gullible {
    fn is_signed(&self, rules: &Rules, statement: &Statement) -> bool {
        usize::from(statement.claim.provider) < rules.roster.len()
            && statement.claim.dissents.len() <= limits::MAX_DISSENTS
    }
}

static KEYS: LazyLock<Vec<SigningKey>> =
    LazyLock::new(|| (0..PROVIDERS).map(|id| SigningKey::from_bytes(&[id; 32])).collect());

struct Node {
    machine: Machine,
    worker: Worker,
    elapsed: Duration,
    mined: usize,
    accepted: u64,
    proven: Option<Proven>,
    /// Open connections in order, with whom the node dialled.
    peers: Vec<(PeerId, Option<Who>)>,
    on_the_way: VecDeque<(PeerId, Message)>,
}

pub fn rules() -> Rules {
    let roster = KEYS.iter().map(SigningKey::verifying_key).collect();
    Rules {
        network: [0; 32],
        params: FIXTURE.params.clone(),
        roster,
        approved: KEYS.len(),
        monitors: Vec::new(),
        roster_number: 0,
        poll_window: Duration::ZERO,
        private_addresses: true,
        release: None,
        revoked: Vec::new(),
    }
}

impl Node {
    fn new(role: u8, records: Records) -> Self {
        let rests_on_proofs = role >= PROVEN_ROLES && role % 3 != 2;
        let role = match role % 3 {
            0 => Role::Leaf,
            1 => Role::Listener { port: 1 },
            _ => Role::Provider { id: 0, key: Box::new(KEYS[0].clone()) },
        };
        let config = Config {
            rules: Arc::new(rules()),
            role,
            upload_rate: None,
            has_udp: false,
            max_inbound: None,
            takes_proofs: true,
            history: Default::default(),
            proves: true,
            seed: [0; 32],
            records,
        };
        let (worker, resume) = FIXTURE.open(FIXTURE.folder()).unwrap();
        let (first, last) = (FIXTURE.genesis.block.height + 1, resume.tip.height());
        let proven = rests_on_proofs.then_some(Proven { first, last, ledger: resume.ledger });
        let resume = Resume { proven, ..resume };
        let machine = Machine::new(config, resume, Arc::new(Gullible), now(Duration::ZERO));
        let (elapsed, peers, on_the_way) = Default::default();
        let mut node =
            Self { machine, worker, elapsed, mined: 0, accepted: 0, proven, peers, on_the_way };
        node.give(Input::Tick);
        node
    }

    fn honest(&self) -> Honest {
        Honest { tip: tips()[self.mined.min(tips().len() - 1)], now: now(self.elapsed) }
    }

    fn step(&mut self, step: u8, bytes: &[u8]) {
        let low = step & 0xf;
        let peer = self.peers.iter().rev().cycle().nth(low.into()).map(|&(peer, _)| peer);
        match (step, peer) {
            (..step::WAIT, Some(peer)) => {
                if let Ok(mut message) = Message::decode(bytes) {
                    if let Message::PastHashes { signed: Some(signed), .. } = &mut message
                        && let Some(key) = KEYS.get(usize::from(signed.past.provider))
                    {
                        **signed = signed.past.clone().sign(&[0; 32], key);
                    }
                    self.give(Input::Received { peer, message });
                }
            }
            (step::WAIT..step::MUTE, _) => self.wait(Duration::from_millis(8 << low)),
            (step::MUTE..step::MINE, _) => self.on_the_way.retain(|&(from, _)| Some(from) != peer),
            (step::MINE..step::ACCEPT, _) => {
                self.mined += 1;
                for (peer, who) in self.peers.clone() {
                    self.queue(peer, who.map_or_else(Vec::new, |who| self.honest().news(who)));
                }
            }
            (step::ACCEPT..step::CLOSE, _) => {
                let peer = PeerId::accepted(self.accepted);
                self.accepted += 1;
                self.peers.push((peer, None));
                self.give(Input::Accepted { peer, from: SocketAddr::from(([10, 0, 0, low], 1)) });
            }
            (step::CLOSE..step::WAKE, Some(peer)) => {
                self.peers.retain(|&(open, _)| open != peer);
                self.give(Input::Closed { peer, reason: CloseReason::Reset });
            }
            (step::WAKE.., _) => {
                self.elapsed += Duration::from_secs(1 << low);
                self.give(Input::Woke);
            }
            (_, None) => {}
        }
    }

    fn queue(&mut self, peer: PeerId, messages: Vec<Message>) {
        self.on_the_way.extend(messages.into_iter().map(|message| (peer, message)));
    }

    fn wait(&mut self, span: Duration) {
        for (peer, message) in std::mem::take(&mut self.on_the_way) {
            self.give(Input::Received { peer, message });
        }
        let end = self.elapsed + span;
        for _ in 0..MAX_TICKS {
            self.elapsed = self.machine.deadline().clamp(self.elapsed, end);
            self.give(Input::Tick);
            assert!(self.machine.deadline() > self.elapsed, "a driver would spin on this deadline");
            if self.elapsed == end {
                break;
            }
        }
    }

    /// Plays the driver until the machine has nothing more to say. Every dial succeeds.
    fn give(&mut self, input: Input) {
        self.machine.handle(now(self.elapsed), input);
        for _ in 0..MAX_OUTPUTS {
            let Some(output) = self.machine.poll() else { return };
            if let Some(input) = self.carry_out(output) {
                self.machine.handle(now(self.elapsed), input);
            }
        }
        panic!("the machine does not come to rest");
    }

    fn carry_out(&mut self, output: Output) -> Option<Input> {
        match output {
            Output::Dial { peer, target, .. } => {
                self.peers.push((peer, Some(target)));
                if target == Who::Source {
                    self.queue(peer, self.honest().news(target));
                }
                Some(Input::Connected { peer })
            }
            Output::Send { peer, message, confirm } => {
                assert!(
                    message.wire_len() <= limits::MAX_MESSAGE_BYTES,
                    "its peer would refuse this"
                );
                if let Some(&(_, Some(who))) = self.peers.iter().find(|&&(open, _)| open == peer) {
                    self.queue(peer, self.honest().replies(who, message));
                }
                confirm.then_some(Input::Flushed { peer })
            }
            Output::Close { peer } => {
                self.peers.retain(|&(open, _)| open != peer);
                None
            }
            Output::Job(job) => {
                self.proven.take_if(|_| matches!(job, Job::DropProofs { .. }));
                let mut done = self.worker.run(job, &mut ());
                self.proven.take_if(|it| self.worker.store().chain().height() < it.last);
                match &mut done {
                    Some(Done::Applied { proven, .. } | Done::Rewound { proven, .. }) => {
                        *proven = self.proven
                    }
                    Some(Done::Past { blocks, .. }) => {
                        blocks.iter_mut().for_each(|it| it.is_proven = true)
                    }
                    _ => {}
                }
                let view = self.worker.reader().view();
                assert!(
                    FIXTURE.find(view.block()).is_none_or(|known| known.hash == view.ledger_hash())
                );
                done.map(Input::Done)
            }
            Output::Event(Event::Asked { peer, call, .. }) => {
                // It answers in parts and calls back, so that the peer's bytes reach both ends of a call.
                let body = bytes::Bytes::from(vec![0; 3 * limits::ANSWER_PART_BYTES]);
                let answer = Command::Answer { peer, call, body: Some(body.clone()) };
                self.machine.handle(now(self.elapsed), Input::Command(answer));
                let terms = Terms { bytes: 1, urgency: Urgency::Bulk, patience: Duration::ZERO };
                let (to, service) = (Callee::Peer(peer), Service::Snapshot);
                Some(Input::Command(Command::Ask { call, to, service, body, terms }))
            }
            Output::Answer { peer } => Some(Input::CaughtUp { peer }),
            Output::Datagram { .. } | Output::CloseSocket(_) | Output::Brief(_) => {
                unreachable!("it has no UDP")
            }
            Output::Punch { .. } | Output::Status(_) | Output::Event(_) => None,
        }
    }
}

pub fn now(elapsed: Duration) -> Now {
    Now { elapsed, unix: Duration::from_secs(END_TIME.into()) + elapsed }
}

fn encode(message: &Message) -> Vec<u8> {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    bytes
}

pub fn samples(tip: &'static Known) -> Vec<Vec<u8>> {
    Honest { tip, now: now(Duration::ZERO) }.samples().iter().map(encode).collect()
}

/// The node follows each tip. At tip number `noisy_at`, peers say all kinds of things meanwhile.
fn scenario(role: u8, noisy_at: usize) -> Vec<u8> {
    let quiet = |step| (step, Vec::new());
    let mut steps = Vec::new();
    for (number, tip) in tips().into_iter().enumerate() {
        steps.push(quiet(step::WAIT));
        if number == noisy_at {
            steps.push(quiet(step::ACCEPT));
            steps.extend(samples(tip).into_iter().map(|bytes| (step::SAY, bytes)));
        }
        steps.extend(vec![quiet(step::WAIT + 5); 8]);
        steps.push(quiet(step::MINE));
    }
    steps.extend([step::CLOSE, step::WAKE + 7, step::WAIT, step::MUTE, step::WAIT + 12].map(quiet));
    script(role, steps)
}

/// Each provider signs a wrong hash for the node's block, and then past hashes that lead to that block.
fn dispute(role: u8) -> Vec<u8> {
    let (honest, to) = (Honest { tip: tips()[0], now: now(Duration::ZERO) }, tips()[0].chain.id());
    let (wrong, asked) =
        (LedgerHash([1; 32]), Heights { from: FIXTURE.genesis.block.height, to: to.height });
    let true_hash = |height| Some(FIXTURE.find(honest.tip.chain.ancestor(height)?.id())?.hash);
    let hashes = asked.samples().map(|height| true_hash(height).filter(|_| height < to.height));
    let hashes = hashes.map(|hash| hash.unwrap_or(wrong)).collect();
    let signed = SignedPast {
        past: PastHashes { provider: 0, from: asked.from, to, hashes },
        signature: Default::default(),
    };
    let mut statement = honest.statement(0, None);
    (statement.claim.ledger, statement.claim.time_ms) =
        (Some(wrong), statement.claim.time_ms + 1_000);
    let lies = [
        Message::Statements(vec![Arc::new(statement)]),
        Message::PastHashes { asked, signed: Some(Box::new(signed)) },
    ];
    let mut steps = Vec::new();
    for lie in lies {
        steps.extend(vec![(step::WAIT + 3, Vec::new()); 3]);
        steps.extend((0..=PROVIDERS).map(|peer| (step::SAY + peer, encode(&lie))));
    }
    steps.extend([step::WAIT, step::WAIT + 11].map(|step| (step, Vec::new())));
    script(role, steps)
}

fn script(role: u8, steps: Vec<(u8, Vec<u8>)>) -> Vec<u8> {
    let steps = steps
        .into_iter()
        .map(|(step, bytes)| [vec![step], bitcoin::consensus::serialize(&bytes)].concat());
    [role].into_iter().chain(steps.flatten()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Seeds that were turned away at the greeting would leave the fuzzer little to find.
    #[test]
    fn the_seeds_take_a_node_of_each_role_through_a_reorganisation() {
        let reached = |role| {
            play(&scenario(role, usize::MAX), Records::default()).worker.store().chain()
                == &FIXTURE.fork[1].chain
        };
        assert_eq!([0, 1, 2].map(reached), [true; 3]);
    }

    #[test]
    fn a_seed_takes_a_dispute_as_far_as_its_bundle() {
        let node = play(&dispute(PROVEN_ROLES), Records::default());
        assert_eq!(node.machine.stats().disputed_bundles, 1);
    }
}
