//! A node that calls real hosts over one line, which their connections share packet by packet.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_protocol::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::world::{Blocks, START, at, key, true_ledger};

pub const ROUND_TRIP: Duration = Duration::from_millis(80);
const STEP: Duration = Duration::from_millis(10);
const PACKET_BYTES: usize = 1_200;
const PACKET_FRAMING: usize = 60;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    /// It never answers.
    Silent,
    /// It sends so many bytes a second.
    Trickles(u64),
}

struct Host {
    machine: Machine,
    conduct: Conduct,
}

/// What a host has handed to its socket.
struct Connection {
    host: usize,
    /// Each message, its bytes that have yet to pass, and whether the host wants to hear when they have.
    queue: VecDeque<(Message, usize, bool)>,
    /// A loss, or the host's trickle, holds it up until then.
    stalled_until: Duration,
}

pub struct Line {
    pub now: Duration,
    pub node: Machine,
    hosts: Vec<Host>,
    connections: BTreeMap<PeerId, Connection>,
    /// Inputs on their way to a host, or to the node.
    flying: VecDeque<(Duration, Option<usize>, Input)>,
    /// In bytes a second.
    rate: u64,
    pub round_trip: Duration,
    /// When the round trip changes, and to what.
    pub later_round_trip: Option<(Duration, Duration)>,
    loss: f64,
    rng: ChaCha8Rng,
    credit: i64,
    turn: usize,
    last_call: u64,
    /// The bytes that the line has carried.
    pub carried: usize,
    pub events: VecDeque<Event>,
}

fn address(host: usize) -> SocketAddr {
    ([11, host as u8, 0, 1], 7411).into()
}

/// What every host gives for a question about this length.
pub fn answer_of(length: usize) -> Bytes {
    let cycle = Vec::from_iter(0..251);
    Bytes::from(cycle.repeat(length / 251 + 1)).slice(..length)
}

impl Line {
    pub fn new(rate: u64, loss: f64, conducts: &[Conduct], seed: u64) -> Self {
        let blocks = Blocks::new();
        let machine = |role| {
            let config = Config {
                rules: Arc::new(blocks.rules(1)),
                role,
                upload_rate: Some(40_000_000),
                has_udp: false,
                max_inbound: None,
                seed: [seed as u8; 32],
                records: Records::default(),
                takes_proofs: true,
                history: HistoryPolicy::default(),
                proves: false,
            };
            let tip = blocks["a0"].clone();
            let resume = Resume::plain(tip.clone(), true_ledger(tip.id()), 1);
            Machine::new(config, resume, Arc::new(DirectVerifier), at(START))
        };
        let provider = || machine(Role::Provider { id: 0, key: Box::new(key(0)) });
        Self {
            now: START,
            node: machine(Role::Leaf),
            hosts: conducts.iter().map(|&conduct| Host { machine: provider(), conduct }).collect(),
            connections: BTreeMap::new(),
            flying: VecDeque::new(),
            rate,
            round_trip: ROUND_TRIP,
            later_round_trip: None,
            loss,
            rng: ChaCha8Rng::seed_from_u64(seed),
            credit: 0,
            turn: 0,
            last_call: 0,
            carried: 0,
            events: VecDeque::new(),
        }
    }

    /// Asks a host for an answer of this length, and returns the call's number.
    pub fn ask(&mut self, host: usize, length: usize, terms: Terms) -> u64 {
        self.last_call += 1;
        let (call, to) = (self.last_call, Callee::Relay(address(host)));
        let (service, body) = (Service::Snapshot, length.to_le_bytes().to_vec().into());
        self.give(None, Input::Command(Command::Ask { call, to, service, body, terms }));
        call
    }

    pub fn withdraw(&mut self, call: u64) {
        self.give(None, Input::Command(Command::Withdraw { call }));
    }

    /// Runs until the node has a word on a call, but no longer than this.
    pub fn next_event(&mut self, within: Duration) -> Option<Event> {
        let until = self.now + within;
        while self.events.is_empty() && self.now < until {
            self.step();
        }
        self.events.pop_front()
    }

    fn step(&mut self) {
        self.now += STEP;
        if let Some((_, later)) = self.later_round_trip.take_if(|(at, _)| *at <= self.now) {
            self.round_trip = later;
        }
        while let Some((_, to, input)) = self.flying.pop_front_if(|(due, ..)| *due <= self.now) {
            self.give(to, input);
        }
        for to in (0..self.hosts.len()).map(Some).chain([None]) {
            if self.machine(to).deadline() <= self.now {
                self.give(to, Input::Tick);
            }
        }
        self.credit = self.credit.min(0) + (self.rate as f64 * STEP.as_secs_f64()) as i64;
        while self.credit > 0 && self.pass_packet() {}
    }

    fn pass_packet(&mut self) -> bool {
        let (now, count) = (self.now, self.connections.len());
        let is_ready = |it: &Connection| !it.queue.is_empty() && it.stalled_until <= now;
        let in_turn = self.connections.iter().cycle().enumerate().skip(self.turn % count.max(1));
        let Some((turn, (&peer, _))) = in_turn.take(count).find(|(_, (_, it))| is_ready(it)) else {
            return false;
        };
        self.turn = turn + 1;
        let connection = self.connections.get_mut(&peer).unwrap();
        let (host, left) = (connection.host, &mut connection.queue[0].1);
        let bytes = PACKET_BYTES.min(*left);
        self.credit -= (bytes + PACKET_FRAMING) as i64;
        self.carried += bytes + PACKET_FRAMING;
        if self.rng.random_bool(self.loss) {
            connection.stalled_until = now + self.round_trip;
            return true;
        }
        *left -= bytes;
        if let Conduct::Trickles(rate) = self.hosts[host].conduct {
            connection.stalled_until = now + Duration::from_secs_f64(bytes as f64 / rate as f64);
        }
        if let Some((message, _, confirm)) = connection.queue.pop_front_if(|it| it.1 == 0) {
            self.post(None, Input::Received { peer, message });
            if confirm {
                self.give(Some(host), Input::Flushed { peer: PeerId(peer.0 + 1) });
            }
        }
        true
    }

    fn machine(&mut self, of: Option<usize>) -> &mut Machine {
        of.map_or(&mut self.node, |host| &mut self.hosts[host].machine)
    }

    fn post(&mut self, to: Option<usize>, input: Input) {
        self.flying.push_back((self.now + self.round_trip / 2, to, input));
    }

    fn give(&mut self, to: Option<usize>, input: Input) {
        let now = at(self.now);
        self.machine(to).handle(now, input);
        while let Some(output) = self.machine(to).poll() {
            match to {
                None => self.carry_out(output),
                Some(host) => self.carry_out_for(host, output),
            }
        }
    }

    /// A host numbers each connection one higher than the node does.
    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Dial { peer, target: Target::Relay(to), .. } => {
                let host = (0..self.hosts.len()).find(|host| address(*host) == to).unwrap();
                let (queue, stalled_until) = Default::default();
                self.connections.insert(peer, Connection { host, queue, stalled_until });
                let from = crate::world::seen();
                self.post(Some(host), Input::Accepted { peer: PeerId(peer.0 + 1), from });
            }
            Output::Send { peer, message, .. } => {
                let host = self.connections.get(&peer).map(|it| it.host);
                let input = Input::Received { peer: PeerId(peer.0 + 1), message };
                host.into_iter().for_each(|host| self.post(Some(host), input.clone()));
            }
            Output::Close { peer } if let Some(it) = self.connections.remove(&peer) => {
                let (peer, reason) = (PeerId(peer.0 + 1), CloseReason::Reset);
                self.post(Some(it.host), Input::Closed { peer, reason });
            }
            Output::Event(event @ (Event::Late { .. } | Event::Answered { .. })) => {
                self.events.push_back(event)
            }
            _ => {}
        }
    }

    fn carry_out_for(&mut self, host: usize, output: Output) {
        let now = at(self.now);
        match output {
            Output::Answer { peer } => {
                self.hosts[host].machine.handle(now, Input::CaughtUp { peer });
                self.post(None, Input::Connected { peer: PeerId(peer.0 - 1) });
            }
            Output::Send { peer, message, confirm } => {
                if let Some(connection) = self.connections.get_mut(&PeerId(peer.0 - 1)) {
                    let bytes = message.wire_len();
                    connection.queue.push_back((message, bytes, confirm));
                }
            }
            Output::Close { peer } if peer.0 % 2 == 1 => {
                let (peer, reason) = (PeerId(peer.0 - 1), CloseReason::Reset);
                self.connections.remove(&peer);
                self.post(None, Input::Closed { peer, reason });
            }
            Output::Event(Event::Asked { peer, call, body, .. })
                if self.hosts[host].conduct != Conduct::Silent =>
            {
                let body = Some(answer_of(usize::from_le_bytes(body[..].try_into().unwrap())));
                let answer = Input::Command(Command::Answer { peer, call, body });
                self.hosts[host].machine.handle(now, answer);
            }
            _ => {}
        }
    }
}
