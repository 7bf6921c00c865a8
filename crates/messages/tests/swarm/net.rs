//! A chain of small blocks, providers that index it, and nodes joined by lines of 10 ms.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::consensus::serialize;
use bitcoin::hashes::{Hash, sha256};
use bitcoin::{Amount, Block, ScriptBuf, TxOut};
use bytes::Bytes;
use kestrel_chain::BlockId;
use kestrel_index::{BlockTable, Index, Name, Piece, Root};
use kestrel_messages::query::{self, Answer, Query, Recipient, Request};
use kestrel_messages::relay::{Action, Caller, Findings, Relaying, Signed, Signer, Situation};
use kestrel_messages::{ProviderKey, Wanted};

pub const HOP: Duration = Duration::from_millis(10);
pub const SECOND: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(20);

/// Each block pays this many taproot scripts.
pub fn blocks(count: u32, scripts: u32) -> Vec<Block> {
    let mut block = bitcoin::constants::genesis_block(bitcoin::Network::Regtest);
    let next = |height: u32| {
        let output = |index: u32| {
            let key = sha256::Hash::hash(&serialize(&(height, index)));
            let script_pubkey = ScriptBuf::from([&[0x51, 32], &key[..]].concat());
            TxOut { value: Amount::ONE_SAT, script_pubkey }
        };
        block.header.prev_blockhash = block.block_hash();
        block.txdata[0].output = (0..scripts).map(output).collect();
        block.header.merkle_root = block.compute_merkle_root().unwrap();
        block.clone()
    };
    (0..count).map(next).collect()
}

pub fn key(provider: usize) -> ProviderKey {
    [provider as u8; 32]
}

pub fn to_provider(provider: usize) -> Recipient {
    Recipient::Provider(key(provider))
}

pub fn to_relay(node: usize) -> Recipient {
    Recipient::Relay(node as u64)
}

#[derive(Clone, Default)]
pub struct Provider {
    pub index: Index,
    /// Newest first.
    pub roots: Vec<Root>,
    /// Only this node can call it.
    pub only_caller: Option<usize>,
    /// It leaves a call that names such an object unanswered.
    pub withholds: Option<fn(&Name) -> bool>,
    /// It gives no step that would end a bisection.
    pub keeps_last_steps: bool,
    /// It gives so many zeros in place of an object that it lacks.
    pub junk_bytes: usize,
    pub delay: Duration,
    pub calls: usize,
    pub bytes: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Conduct {
    #[default]
    Honest,
    Silent,
    Refuses,
    /// Changes a byte of the last object in each reply.
    Forges,
}

#[derive(Default)]
pub struct Node {
    relaying: Relaying,
    pub is_relay: bool,
    pub conduct: Conduct,
    pub sources: Vec<Recipient>,
    pub is_first_upstream: bool,
    pub expects_relay: bool,
    pub turns: kestrel_poll::Turns,
    /// Who brought it every root.
    pub via: Option<usize>,
    /// It has yet to get any statement.
    pub is_deaf: bool,
    pub requests: Vec<(Recipient, Wanted)>,
    pub bytes_taken: usize,
    pub withdrawn: usize,
    /// Its line is full from the start until then. It carries no answer meanwhile, and no call is late.
    pub full_until: Duration,
    pub findings: Findings,
    callers: BTreeMap<u64, (Option<usize>, u64)>,
}

enum Event {
    Ask(usize, Request),
    Late(usize, u64),
    Answer(usize, u64, Option<Answer>),
}

#[derive(Default)]
pub struct Net {
    pub now: Duration,
    pub blocks: Vec<Block>,
    pub tip: u32,
    pub providers: Vec<Provider>,
    pub nodes: Vec<Node>,
    /// Each of the tests' own calls that has ended, with when.
    replies: BTreeMap<u64, (Duration, Option<Answer>)>,
    events: BTreeMap<(Duration, u64), Event>,
    counter: u64,
}

impl Net {
    /// Honest providers have signed the last of these blocks.
    pub fn new(blocks: Vec<Block>, providers: usize) -> Self {
        let tip = blocks.len() as u32 - 1;
        let mut net = Self { blocks, tip, providers: vec![Provider::default()], ..Self::default() };
        (0..=tip).for_each(|height| net.index(0, height, 0));
        net.sign(0, tip);
        net.providers = vec![net.providers[0].clone(); providers];
        net
    }

    pub fn block(&self, height: u32) -> BlockId {
        BlockId { height, hash: self.blocks[height as usize].block_hash() }
    }

    /// The provider leaves so many entries out of this block's table.
    pub fn index(&mut self, provider: usize, height: u32, hidden: usize) {
        let block = &self.blocks[height as usize];
        let (table, header) = BlockTable::of_block(height, &serialize(block)).unwrap();
        let table = BlockTable::new(table.block(), table.entries()[hidden..].to_vec()).unwrap();
        self.providers[provider].index.insert(Piece::of_table(&table, header.prev_blockhash));
    }

    pub fn sign(&mut self, provider: usize, height: u32) -> Root {
        let (block, Provider { index, roots, .. }) =
            (self.block(height), &mut self.providers[provider]);
        index.settle(0, block).unwrap();
        roots.insert(0, index.root(0, block).unwrap());
        roots.truncate(8);
        roots[0]
    }

    /// The provider signs a root at the tip that hides a payment at this height.
    pub fn lie(&mut self, provider: usize, height: u32) -> Root {
        (self.providers[provider].index, self.providers[provider].roots) = Default::default();
        (0..=self.tip).for_each(|it| self.index(provider, it, usize::from(it == height)));
        self.sign(provider, self.tip)
    }

    pub fn root(&self, provider: usize) -> Root {
        self.providers[provider].roots[0]
    }

    /// The names of the sketches and blocks' tables that cover these heights under the provider's root.
    pub fn tables(&self, provider: usize, from: u32) -> Vec<Name> {
        let (root, index) = (self.root(provider), &self.providers[provider].index);
        let source = |name: &Name| index.object(name).unwrap();
        let ranges = root.cover(from..=self.tip, |range| range.level() > 1).into_iter();
        ranges.map(|it| root.table(it, &source).unwrap().unwrap().whole().unwrap()).collect()
    }

    pub fn add_leaf(&mut self, sources: impl IntoIterator<Item = Recipient>) -> usize {
        let (relaying, sources) =
            (Relaying::new(self.nodes.len() as u64, false), Vec::from_iter(sources));
        self.nodes.push(Node { relaying, sources, is_first_upstream: true, ..Node::default() });
        self.nodes.len() - 1
    }

    pub fn add_relay(&mut self, sources: impl IntoIterator<Item = Recipient>) -> usize {
        let node = self.add_leaf(sources);
        self.nodes[node].is_relay = true;
        node
    }

    pub fn add_monitor(&mut self, sources: impl IntoIterator<Item = Recipient>) -> usize {
        let node = self.add_leaf(sources);
        self.nodes[node].relaying = Relaying::new(0, true);
        node
    }

    pub fn doubt(&mut self, node: usize, providers: &[usize]) {
        self.nodes[node].relaying.doubt(providers.iter().copied().map(key).collect());
    }

    pub fn begin(&mut self, node: usize, caller: Caller, wanted: Wanted) -> u64 {
        self.counter += 1;
        self.take_call(node, (None, self.counter), caller, Query::Objects(wanted));
        self.counter
    }

    pub fn withdraw(&mut self, node: usize, call: u64) {
        let node = &mut self.nodes[node];
        let (number, _) = node.callers.extract_if(.., |_, it| *it == (None, call)).next().unwrap();
        node.relaying.withdrawn(number);
    }

    /// Runs until that call has ended, and gives its objects and when they came.
    pub fn finish(&mut self, call: u64) -> (Vec<(Name, Bytes)>, Duration) {
        self.poll_all();
        while !self.replies.contains_key(&call) {
            assert!(self.step(Duration::MAX), "the call never ends");
        }
        match self.replies.remove(&call).unwrap() {
            (at, Some(Answer::Objects(objects))) => {
                assert!(objects.iter().all(|(name, bytes)| name.links(bytes).is_some()));
                (objects, at)
            }
            (at, _) => (Vec::new(), at),
        }
    }

    /// How many objects the caller gets, and how long that takes.
    pub fn ask(&mut self, node: usize, caller: Caller, wanted: Wanted) -> (usize, Duration) {
        let (began, call) = (self.now, self.begin(node, caller, wanted));
        let (objects, at) = self.finish(call);
        (objects.len(), at - began)
    }

    pub fn wait(&mut self, time: Duration) {
        let until = self.now + time;
        self.poll_all();
        while self.step(until) {}
        self.now = until;
    }

    fn poll_all(&mut self) {
        (0..self.nodes.len()).for_each(|node| self.poll(node));
    }

    fn step(&mut self, until: Duration) -> bool {
        let due = self
            .nodes
            .iter()
            .enumerate()
            .filter_map(|(id, it)| Some((it.relaying.deadline()?, id)));
        let (due, event) = (due.min(), self.events.keys().next().map(|it| it.0));
        match due.filter(|(at, _)| event.is_none_or(|event| *at < event)) {
            Some((at, node)) if at <= until => {
                self.now = self.now.max(at);
                self.poll(node);
            }
            None if event.is_some_and(|at| at <= until) => {
                let ((at, _), event) = self.events.pop_first().unwrap();
                self.now = at;
                self.deliver(event);
            }
            _ => return false,
        }
        true
    }

    fn after(&mut self, delay: Duration, event: Event) {
        self.counter += 1;
        self.events.insert((self.now + delay, self.counter), event);
    }

    fn take_call(&mut self, node: usize, from: (Option<usize>, u64), caller: Caller, query: Query) {
        let node = &mut self.nodes[node];
        let call = node.callers.keys().next_back().map_or(0, |last| last + 1);
        node.callers.insert(call, from);
        node.relaying.asked(call, caller, query, self.now);
    }

    fn deliver(&mut self, event: Event) {
        match event {
            Event::Late(node, _) | Event::Answer(node, ..)
                if self.now < self.nodes[node].full_until =>
            {
                self.after(self.nodes[node].full_until, event)
            }
            Event::Late(node, id) => self.nodes[node].relaying.late(id),
            Event::Answer(node, id, answer) => {
                self.nodes[node].bytes_taken +=
                    answer.as_ref().map_or(0, |it| query::encode(it).len());
                self.nodes[node].relaying.answer(id, answer, self.now)
            }
            Event::Ask(from, Request { id, to: Recipient::Relay(relay), query, .. }) => {
                match self.nodes[relay as usize].conduct {
                    Conduct::Silent => self.after(CALL_TIMEOUT, Event::Answer(from, id, None)),
                    Conduct::Refuses => self.after(HOP, Event::Answer(from, id, None)),
                    _ => self.take_call(
                        relay as usize,
                        (Some(from), id),
                        Caller::Peer(from as u64),
                        query,
                    ),
                }
            }
            Event::Ask(from, Request { id, to: Recipient::Provider([number, ..]), query, .. }) => {
                let (Query::Objects(wanted), provider) =
                    (query, &mut self.providers[usize::from(number)])
                else {
                    panic!("no question for objects")
                };
                if provider.only_caller.is_some_and(|only| only != from)
                    || provider
                        .withholds
                        .is_some_and(|withholds| wanted.names.iter().any(withholds))
                {
                    return self.after(CALL_TIMEOUT, Event::Answer(from, id, None));
                }
                let answer = wanted.answer(|name| match name {
                    Name::Block(block) => {
                        Some(serialize(&self.blocks[block.height as usize]).into())
                    }
                    Name::Step(_) if provider.keeps_last_steps => {
                        let step = provider.index.object(name).unwrap();
                        step.filter(|it| name.links(it).is_some_and(|next| !next.is_empty()))
                    }
                    _ => provider.index.object(name).unwrap(),
                });
                let junk = || {
                    Answer::Objects(vec![(wanted.names[0], vec![0; provider.junk_bytes].into())])
                };
                let answer = answer.or_else(|| (provider.junk_bytes > 0).then(junk));
                provider.calls += 1;
                provider.bytes += answer.as_ref().map_or(0, |it| query::encode(it).len());
                let delay = provider.delay + HOP;
                self.after(delay, Event::Answer(from, id, answer));
            }
            Event::Ask(_, request) => panic!("{request:?}"),
        }
    }

    fn poll(&mut self, id: usize) {
        let node = &self.nodes[id];
        let signed = |&root: &Root| Signed {
            root,
            is_on_chain: root.block.height <= self.tip,
            via: node.via.map(to_relay),
        };
        let signer = |(number, it): (usize, &Provider)| Signer {
            key: key(number),
            is_pruned: false,
            roots: it.roots.iter().filter(|_| !node.is_deaf).map(signed).collect(),
        };
        let situation = Situation {
            now: self.now,
            full_line_time: node.full_until.min(self.now),
            target: self.tip,
            shown: self.tip,
            floor: 0,
            is_relay: node.is_relay,
            providers: self.providers.iter().enumerate().map(signer).collect(),
            sources: node.sources.clone(),
            is_first_upstream: node.is_first_upstream,
            expects_relay: node.expects_relay,
            turns: node.turns,
        };
        for action in self.nodes[id].relaying.poll(&situation) {
            let node = &mut self.nodes[id];
            match action {
                Action::Found(findings) => node.findings = findings,
                Action::Ask(request) => {
                    let Some(Query::Objects(wanted)) =
                        query::decode(&query::encode(&request.query))
                    else {
                        panic!("{request:?}")
                    };
                    node.requests.push((request.to, wanted));
                    self.after(request.terms.patience, Event::Late(id, request.id));
                    self.after(HOP, Event::Ask(id, request));
                }
                Action::Withdraw(_) => node.withdrawn += 1,
                Action::Reply { call, mut answer } => {
                    if let (Conduct::Forges, Some(Answer::Objects(objects))) =
                        (node.conduct, &mut answer)
                    {
                        let (_, bytes) = objects.last_mut().unwrap();
                        *bytes =
                            [&bytes[..bytes.len() - 1], &[!bytes[bytes.len() - 1]]].concat().into();
                    }
                    match node.callers.remove(&call).expect("a call gets one reply") {
                        (Some(to), request) => self.after(HOP, Event::Answer(to, request, answer)),
                        (None, call) => _ = self.replies.insert(call, (self.now, answer)),
                    }
                }
            }
        }
    }

    pub fn recipients(&self, node: usize) -> Vec<Recipient> {
        self.nodes[node].requests.iter().map(|(to, _)| *to).collect()
    }
}
