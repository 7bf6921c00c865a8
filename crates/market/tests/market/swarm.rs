//! Nodes that spread a book over a network with 40 ms each way.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_market::limits::{BOOK_SLOTS, MAX_NOTE_BYTES};
use kestrel_market::message::{Note, decode, encode};
use kestrel_market::{Book, Gossip, Listing, Name, Output, Role};
use kestrel_protocol::PeerId;
use kestrel_wallet::Ledger;

use crate::stock::network;

const STEP: Duration = Duration::from_millis(40);

pub struct Node {
    pub gossip: Gossip,
    role: Role,
    peers: BTreeMap<PeerId, Role>,
    deadline: Option<Duration>,
    pub bytes_received: usize,
    pub listings_received: usize,
}

impl Node {
    fn new(role: Role) -> Self {
        Self {
            gossip: Gossip::new(Book::new(network(), BOOK_SLOTS), role),
            role,
            peers: BTreeMap::new(),
            deadline: None,
            bytes_received: 0,
            listings_received: 0,
        }
    }
}

/// Says whether a note from one node reaches another, and may change it.
type Passes = Box<dyn FnMut(usize, usize, &mut Note) -> bool>;

pub struct Swarm {
    /// The relays come first.
    pub nodes: Vec<Node>,
    pub now: Duration,
    pub passes: Passes,
    relays: usize,
    on_the_way: VecDeque<(usize, usize, Vec<u8>)>,
}

impl Swarm {
    /// Each node dials `degree` relays.
    pub fn new(relays: usize, leaves: usize, degree: usize) -> Self {
        let node = |index| Node::new(if index < relays { Role::Carrier } else { Role::Leaf });
        let nodes = (0..relays + leaves).map(node).collect();
        let (now, passes, on_the_way) =
            (Duration::ZERO, Box::new(|_, _, _: &mut Note| true), VecDeque::new());
        let mut swarm = Self { nodes, now, passes, relays, on_the_way };
        for from in 0..relays + leaves {
            (1..=degree).for_each(|nth| swarm.connect(from, (from + nth * nth) % relays));
        }
        swarm
    }

    /// Adds relays behind routers. Each dials three others, and as many carriers as `dialled` says.
    pub fn add_standbys(&mut self, count: usize, dialled: impl Fn(usize) -> usize) {
        let first = self.nodes.len();
        self.nodes.extend((0..count).map(|_| Node::new(Role::Standby)));
        for index in 0..count {
            for nth in 0..dialled(index) {
                self.connect(first + index, (2 * index + nth) % self.relays);
            }
            for step in [1, 4, 9] {
                self.connect(first + index, first + (index + step) % count);
            }
        }
    }

    pub fn connect(&mut self, a: usize, b: usize) {
        for (own, other) in [(a, b), (b, a)].into_iter().filter(|_| a != b) {
            let (role, node) = (self.nodes[other].role, &mut self.nodes[own]);
            node.peers.insert(PeerId(other as u64), role);
            node.gossip.set_peers(&node.peers);
            node.gossip.set_names([(PeerId(other as u64), Name((other as u64).to_le_bytes()))]);
        }
    }

    /// Makes the first leaf a relay. Like a real one, it then dials its peers again.
    pub fn promote(&mut self) {
        let leaf = self.relays;
        self.relays += 1;
        self.nodes[leaf].role = Role::Carrier;
        self.nodes[leaf].gossip.set_role(Role::Carrier);
        for PeerId(peer) in std::mem::take(&mut self.nodes[leaf].peers).into_keys() {
            let host = &mut self.nodes[peer as usize];
            host.peers.remove(&PeerId(leaf as u64));
            host.gossip.set_peers(&host.peers);
            self.connect(leaf, peer as usize);
        }
    }

    pub fn publish(&mut self, node: usize, listing: Listing, ledger: &dyn Ledger) {
        self.nodes[node].gossip.publish(listing, ledger, self.now);
    }

    /// Runs for this long. After the first step, a node acts only on a note or at its deadline.
    pub fn run(&mut self, ledger: &dyn Ledger, seconds: f64) {
        let end = self.now + Duration::from_secs_f64(seconds);
        self.nodes.iter_mut().for_each(|node| node.deadline = Some(self.now));
        while self.now < end {
            self.now += STEP;
            for (from, to, bytes) in std::mem::take(&mut self.on_the_way) {
                let (node, note) = (&mut self.nodes[to], decode(&bytes).unwrap());
                node.bytes_received += bytes.len();
                if let Note::Listings(listings) = &note {
                    node.listings_received += listings.len();
                }
                node.gossip.receive(PeerId(from as u64), note, ledger, self.now);
                node.deadline = Some(self.now);
            }
            for (from, node) in self.nodes.iter_mut().enumerate() {
                if node.deadline.is_some_and(|deadline| deadline <= self.now) {
                    node.deadline = node.gossip.advance(ledger, self.now);
                }
                while let Some(output) = node.gossip.poll() {
                    let Output::Tell(PeerId(to), mut note) = output else {
                        panic!("an honest peer was expelled")
                    };
                    assert!(encode(&note).len() <= MAX_NOTE_BYTES);
                    if (self.passes)(from, to as usize, &mut note) {
                        self.on_the_way.push_back((from, to as usize, encode(&note)));
                    }
                }
            }
        }
    }

    pub fn listings(&self) -> Vec<usize> {
        self.nodes.iter().map(|node| node.gossip.book().listings()).collect()
    }
}

/// Has a node's one peer announce these listings, and then send them.
pub fn give(gossip: &mut Gossip, listings: Vec<Listing>, ledger: &dyn Ledger, now: Duration) {
    gossip.set_peers(&[(PeerId(1), Role::Carrier)].into());
    let ids = listings.iter().map(Listing::id).collect();
    for note in [Note::Have { height: 0, ids }, Note::Listings(listings)] {
        gossip.receive(PeerId(1), note, ledger, now);
        gossip.advance(ledger, now);
    }
}
