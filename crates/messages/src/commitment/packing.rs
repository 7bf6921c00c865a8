//! Spells an opening's nodes as their kinds, four to a byte, and then a list for each kind's
//! contents. A byte for each kind would add a twelfth to an opening.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Entry, Hash, Node, Sketch};
use crate::limits::MAX_OPENED_NODES;

const CLOSED: u8 = 0;
const FORK: u8 = 1;
const LEAF: u8 = 2;
const SKETCH: u8 = 3;

#[derive(Default, Serialize, Deserialize)]
struct Packed {
    count: usize,
    kinds: Vec<u8>,
    hashes: Vec<Hash>,
    leaves: Vec<Vec<Entry>>,
    sketches: Vec<Sketch>,
}

pub fn serialize<S: Serializer>(nodes: &[Node], serializer: S) -> Result<S::Ok, S::Error> {
    let mut packed = Packed { count: nodes.len(), ..Packed::default() };
    for four in nodes.chunks(4) {
        let kinds = four.iter().enumerate().map(|(at, node)| packed.add(node.clone()) << (2 * at));
        let byte = kinds.sum();
        packed.kinds.push(byte);
    }
    packed.serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Node>, D::Error> {
    Packed::deserialize(deserializer)?.nodes().ok_or_else(|| Error::custom("malformed opening"))
}

impl Packed {
    /// Takes in a node's contents, and gives its kind.
    fn add(&mut self, node: Node) -> u8 {
        match node {
            Node::Closed(hash) => {
                self.hashes.push(hash);
                CLOSED
            }
            Node::Fork => FORK,
            Node::Leaf(entries) => {
                self.leaves.push(entries);
                LEAF
            }
            Node::Sketch(sketch) => {
                self.sketches.push(sketch);
                SKETCH
            }
        }
    }

    fn nodes(self) -> Option<Vec<Node>> {
        (self.count <= MAX_OPENED_NODES).then_some(())?;
        let (mut hashes, mut leaves) = (self.hashes.into_iter(), self.leaves.into_iter());
        let mut sketches = self.sketches.into_iter();
        let node = |at: usize| match self.kinds.get(at / 4)? >> (2 * (at % 4)) & 3 {
            CLOSED => hashes.next().map(Node::Closed),
            FORK => Some(Node::Fork),
            LEAF => leaves.next().map(Node::Leaf),
            _ => sketches.next().map(Node::Sketch),
        };
        (0..self.count).map(node).collect()
    }
}
