//! Spells an opening's nodes as their kinds, four to a byte, and then a list for each kind's
//! contents. A byte for each kind would add a twelfth to an opening.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Entry, Hash, LEAF_ENTRIES, Node, Sketch};
use crate::limits::{MAX_OPENED_ENTRIES, MAX_OPENED_NODES, MAX_PROVEN_PREFIXES};

/// A sketch either holds a prefix, or lies within one and so opens more entries than a leaf has.
const MAX_SKETCHES: usize = MAX_PROVEN_PREFIXES + MAX_OPENED_ENTRIES / (LEAF_ENTRIES + 1);

const CLOSED: u8 = 0;
const FORK: u8 = 1;
const LEAF: u8 = 2;
const SKETCH: u8 = 3;

#[derive(Default, Serialize, Deserialize)]
struct Packed {
    count: usize,
    kinds: Vec<u8>,
    hashes: Vec<Hash>,
    #[serde(deserialize_with = "at_most::<_, _, MAX_OPENED_NODES>")]
    leaves: Vec<Vec<Entry>>,
    #[serde(deserialize_with = "at_most::<_, _, MAX_SKETCHES>")]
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

/// Stops at the first item too many, since each takes far more room in memory than in a message.
fn at_most<'de, D: Deserializer<'de>, T: Deserialize<'de>, const MOST: usize>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    deserializer.deserialize_seq(AtMost::<T, MOST>(Vec::new()))
}

struct AtMost<T, const MOST: usize>(Vec<T>);

impl<'de, T: Deserialize<'de>, const MOST: usize> Visitor<'de> for AtMost<T, MOST> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "at most {MOST} items")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Vec<T>, A::Error> {
        while let Some(item) = items.next_element()? {
            if self.0.len() == MOST {
                return Err(Error::invalid_length(MOST + 1, &self));
            }
            self.0.push(item);
        }
        Ok(self.0)
    }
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
