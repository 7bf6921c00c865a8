//! One lite node among scripted providers, with no delays. Blocks are named: `a1` to `a9` are one
//! branch, and `fork("b", "a2", 3)` adds `b3` to `b5` on top of `a2`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::block::Version;
use bitcoin::hashes::Hash;
use bytes::Bytes;
use ed25519_dalek::SigningKey;
use kestrel_chain::{BlockHash, BlockId, Chain, Checkpoint, Header, Params, TxMerkleNode};
use kestrel_ledger::LedgerHash;
use kestrel_protocol::*;

pub const EPOCH_S: u64 = 1_800_000_000;
const NETWORK: NetworkId = [7; 32];
const TRUE_BUNDLE: &[u8] = b"true";

#[derive(Clone, Default)]
pub struct Script {
    pub tip: String,
    pub dissent: Option<&'static str>,
    pub wrong_ledger: bool,
    pub bad_bundles: bool,
    /// It neither answers nor sends, and its connections stay open.
    pub mute: bool,
}

pub struct Bench {
    pub machine: Machine,
    pub providers: Vec<Script>,
    pub status: Option<Status>,
    pub rollbacks: Vec<RollbackCause>,
    pub now: Duration,
    /// The node's own replay gives wrong hashes until it is revalidated.
    pub corrupt: bool,
    params: Params,
    blocks: BTreeMap<String, Chain>,
    ledger: Chain,
    links: BTreeMap<PeerId, ProviderId>,
    inputs: VecDeque<Input>,
    signed: u64,
}

fn key(provider: ProviderId) -> SigningKey {
    SigningKey::from_bytes(&[provider + 1; 32])
}

fn true_ledger(block: BlockId) -> LedgerHash {
    LedgerHash(block.hash.to_byte_array())
}

fn header(params: &Params, parent: BlockHash, height: u32, name: &str) -> Header {
    let mut header = Header {
        version: Version::from_consensus(4),
        prev_blockhash: parent,
        merkle_root: TxMerkleNode::hash(name.as_bytes()),
        time: EPOCH_S as u32 + height,
        bits: params.limit(),
        nonce: 0,
    };
    assert!(params.mine(&mut header));
    header
}

fn at(elapsed: Duration) -> Now {
    Now { elapsed, unix: Duration::from_secs(EPOCH_S) + elapsed }
}

impl Bench {
    /// A node at `a0` that has not run yet. Every provider is at `a1`.
    pub fn new(providers: u8) -> Self {
        let params = Params::simulated(63, 10_000);
        let first = header(&params, BlockHash::all_zeros(), 0, "a0");
        let genesis = Chain::from_checkpoint(Checkpoint::genesis(first));
        let roster = (0..providers).map(|provider| key(provider).verifying_key()).collect();
        let rules = Rules {
            network: NETWORK,
            params: params.clone(),
            roster,
            roster_number: 0,
            private_addresses: false,
        };
        let config = Config {
            rules: Arc::new(rules),
            role: Role::Leaf,
            upload_rate: 1 << 20,
            max_inbound: None,
            seed: [1; 32],
            blame: Vec::new(),
        };
        let resume = Resume {
            anchor: genesis.clone(),
            tip: genesis.clone(),
            ledger: true_ledger(genesis.id()),
            held_from: 1,
        };
        let now = Duration::from_secs(1);
        let mut bench = Self {
            machine: Machine::new(config, resume, Arc::new(DirectVerifier), at(now)),
            providers: vec![Script { tip: "a1".into(), ..Script::default() }; providers.into()],
            status: None,
            rollbacks: Vec::new(),
            now,
            corrupt: false,
            params,
            blocks: BTreeMap::from([("a0".into(), genesis.clone())]),
            ledger: genesis,
            links: BTreeMap::new(),
            inputs: VecDeque::new(),
            signed: 0,
        };
        bench.fork("a", "a0", 20);
        bench
    }

    /// A node that is synced at `a1`.
    pub fn synced(providers: u8) -> Self {
        let mut bench = Self::new(providers);
        bench.wait(1);
        assert_eq!(bench.shows(), Ok("a1"));
        bench
    }

    pub fn fork(&mut self, branch: &str, parent: &str, count: u32) {
        let mut tip = self.blocks[parent].clone();
        for height in tip.height() + 1..=tip.height() + count {
            let name = format!("{branch}{height}");
            tip =
                tip.extend(&self.params, &header(&self.params, tip.hash(), height, &name)).unwrap();
            self.blocks.insert(name, tip.clone());
        }
    }

    /// The block that a client would be shown, or why none is.
    pub fn shows(&self) -> Result<&str, Reason> {
        let status = self.status.ok_or(Reason::Starting)?;
        match status.reason_at(self.now) {
            Reason::Current => {
                Ok(self.blocks.iter().find(|(_, b)| b.id() == status.block).unwrap().0)
            }
            reason => Err(reason),
        }
    }

    pub fn standing(&self, provider: usize) -> Standing {
        self.machine.providers()[provider].standing
    }

    /// Changes these providers, lets each speak, and runs the node until it rests.
    pub fn change(&mut self, providers: std::ops::Range<u8>, change: impl Fn(&mut Script)) {
        for provider in providers {
            change(&mut self.providers[usize::from(provider)]);
            self.speak(provider);
        }
        self.settle();
    }

    pub fn reach(&mut self, providers: std::ops::Range<u8>, tip: &str) {
        self.change(providers, |script| script.tip = tip.into());
    }

    /// Lets time pass, with heartbeats.
    pub fn wait(&mut self, seconds: u64) {
        self.settle();
        for _ in 0..10 * seconds {
            self.now += Duration::from_millis(100);
            self.inputs.push_back(Input::Tick);
            if self.now.as_millis().is_multiple_of(limits::HEARTBEAT.as_millis()) {
                (0..self.providers.len() as u8).for_each(|provider| self.speak(provider));
            }
            self.settle();
        }
    }

    pub fn give(&mut self, input: Input) {
        self.inputs.push_back(input);
        self.settle();
    }

    /// Sends a message over one provider's connection, as any relay could.
    pub fn relay(&mut self, through: ProviderId, message: Message) {
        self.send(through, message);
        self.settle();
    }

    /// Names a block without signing it or serving its bundle.
    pub fn announce(&mut self, through: ProviderId, name: &str) {
        self.relay(through, Message::Tip { tip: self.blocks[name].id(), headers: Vec::new() });
    }

    pub fn sign(&mut self, provider: ProviderId, nonce: Option<Nonce>) -> Statement {
        let script = &self.providers[usize::from(provider)];
        let block = self.blocks[&script.tip].id();
        let ledger = if script.wrong_ledger { LedgerHash([0xee; 32]) } else { true_ledger(block) };
        let dissents = script.dissent.iter().map(|name| self.blocks[*name].id()).collect();
        self.signed = (at(self.now).unix.as_millis() as u64).max(self.signed + 1);
        let claim = Claim { provider, block, ledger, time_ms: self.signed, dissents, nonce };
        claim.sign(&NETWORK, &key(provider))
    }

    fn send(&mut self, provider: ProviderId, message: Message) {
        for (&peer, _) in self.links.iter().filter(|(_, other)| **other == provider) {
            self.inputs.push_back(Input::Received { peer, message: message.clone() });
        }
    }

    fn speak(&mut self, provider: ProviderId) {
        let script = &self.providers[usize::from(provider)];
        if !script.mute {
            let to = self.blocks[&script.tip].id();
            let statement = Arc::new(self.sign(provider, None));
            self.send(provider, Message::Statements(vec![statement]));
            self.send(provider, Message::Holds { from: 0, to });
        }
    }

    fn settle(&mut self) {
        loop {
            while let Some(input) = self.inputs.pop_front() {
                self.machine.handle(at(self.now), input);
            }
            match self.machine.poll() {
                Some(output) => self.carry_out(output),
                None => return,
            }
        }
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Dial { peer, target: Target::Provider(provider) } => {
                if !self.providers[usize::from(provider)].mute {
                    self.links.insert(peer, provider);
                    self.inputs.push_back(Input::Connected { peer });
                }
            }
            Output::Dial { target, .. } => panic!("nobody referred the node to {target:?}"),
            Output::Close { peer } => drop(self.links.remove(&peer)),
            Output::Send { peer, message, .. } => {
                let replies =
                    self.links.get(&peer).copied().map(|provider| self.reply(provider, message));
                let replies = replies.into_iter().flatten();
                self.inputs.extend(replies.map(|message| Input::Received { peer, message }));
            }
            Output::Job(job) => {
                let done = self.run(job);
                self.inputs.extend(done.map(Input::Done));
            }
            Output::Status(status) => self.status = Some(status),
            Output::Event(Event::RolledBack { cause, .. }) => self.rollbacks.push(cause),
            Output::Event(_) => {}
        }
    }

    fn reply(&mut self, provider: ProviderId, message: Message) -> Vec<Message> {
        let script = self.providers[usize::from(provider)].clone();
        let tip = self.blocks[&script.tip].clone();
        match message {
            _ if script.mute => vec![],
            Message::Hello(hello) => {
                let fresh = hello.nonce.map(|nonce| self.sign(provider, Some(nonce)));
                let welcome = Welcome {
                    roster_number: 0,
                    admission: Admission::Needed,
                    fresh,
                    referrals: vec![],
                };
                vec![Message::Welcome(Box::new(welcome)), Message::Holds { from: 0, to: tip.id() }]
            }
            Message::GetHeaders { want, locator } => {
                let want = self.blocks.values().find(|block| block.id() == want).unwrap();
                let parent = *locator.iter().find(|block| want.contains(**block)).unwrap();
                let blocks = want.iter().take_while(|block| block.id() != parent);
                let mut headers: Vec<Header> = blocks.map(|block| *block.header()).collect();
                headers.reverse();
                headers.truncate(limits::MAX_HEADERS);
                vec![Message::Headers { parent, headers }]
            }
            Message::GetBundle { block, .. } if tip.contains(block) => {
                let bytes =
                    Bytes::from_static(if script.bad_bundles { b"false" } else { TRUE_BUNDLE });
                vec![Message::Bundle { block, part: 0, parts: 1, bytes }]
            }
            Message::GetBundle { block, .. } => vec![Message::NotHeld { block }],
            _ => vec![],
        }
    }

    fn run(&mut self, job: Job) -> Option<Done> {
        let revalidates = matches!(job, Job::Revalidate { .. });
        Some(match job {
            Job::CheckBundle { from, block, parts } => {
                let verdict = if parts[0] == TRUE_BUNDLE {
                    Verdict::Good { slices: 1 }
                } else {
                    Verdict::Bad
                };
                Done::Checked { from, block: block.id(), piece: Piece::Bundle, verdict }
            }
            Job::Apply { block } => {
                assert_eq!(block.parent(), Some(&self.ledger));
                self.ledger = block.clone();
                let ledger =
                    if self.corrupt { LedgerHash([0xbb; 32]) } else { true_ledger(block.id()) };
                Done::Applied { block: block.id(), ledger, held_from: 1 }
            }
            Job::Rewind { toward } | Job::Revalidate { toward } => {
                let fork = self.ledger.fork_point(&toward).unwrap();
                let held_to = fork.height();
                self.ledger = if revalidates { &self.blocks["a0"] } else { fork }.clone();
                self.corrupt &= !revalidates;
                Done::Rewound {
                    tip: self.ledger.clone(),
                    ledger: true_ledger(self.ledger.id()),
                    held_to,
                }
            }
            _ => return None,
        })
    }
}
