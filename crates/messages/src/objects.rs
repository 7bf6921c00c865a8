//! A question for some of the index's objects, and the walk by which every host answers it.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use kestrel_index::{MAX_OBJECT_BYTES, Name, Root};
use kestrel_poll::{Terms, Urgency};
use serde::{Deserialize, Serialize};

use crate::bounded;
use crate::limits::{MAX_REPLY_OBJECTS, MAX_WANTED_NAMES, NEW_BLOCKS, REPLY_BYTES};
use crate::query::Answer;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    /// The names lie under this root. A relay fetches nothing else.
    pub root: Root,
    #[serde(deserialize_with = "bounded::list::<MAX_WANTED_NAMES, _, _>")]
    pub names: Vec<Name>,
    /// Asks too for the root's peaks, for each block's table from this height up, and for the nodes between.
    pub tables_from: Option<u32>,
    pub route: Route,
}

/// For whom a relay may wait, while it keeps the caller waiting. It passes on no later variant than it was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Route {
    /// It replies at once with what it holds.
    Held,
    /// It does the same, and then fetches the rest, since the caller will ask again.
    Later,
    /// The peer that first brought it the best header. A node's own wallet says so to have no provider dialled.
    Header,
    /// That one, or the peer that first brought it the root.
    Signer,
}

/// An object that is known to be the one with its name.
#[derive(Clone)]
pub(crate) struct Checked {
    pub bytes: Bytes,
}

impl Checked {
    pub fn new(name: &Name, bytes: Bytes) -> Option<Self> {
        name.links(&bytes).map(|_| Self { bytes })
    }

    /// They take several times the object's bytes, so they are read again when they are needed.
    fn links(&self, own: &Name) -> Vec<Name> {
        match own {
            Name::BlockTable(_) | Name::Sketch(_) | Name::Block(_) => Vec::new(),
            _ => own.links(&self.bytes).unwrap_or_default(),
        }
    }

    pub fn link_towards(&self, own: &Name, name: &Name) -> Option<Name> {
        let mut links = self.links(own).into_iter();
        links.clone().find(|it| it == name).or_else(|| links.find(|it| it.leads_to(name)))
    }
}

#[derive(Default)]
pub(crate) struct Gathered {
    /// Each comes after the object that names it, if that is there.
    pub found: Vec<(Name, Bytes)>,
    /// As many as are likely to fit in the reply too.
    pub missing: Vec<Name>,
}

impl Wanted {
    /// At most [`MAX_WANTED_NAMES`].
    pub fn new(root: Root, names: Vec<Name>) -> Self {
        Self { root, names, tables_from: None, route: Route::Signer }
    }

    pub fn peaks(root: Root) -> Self {
        Self::new(root, vec![Name::Peaks(root)])
    }

    pub fn with_tables_from(self, height: u32) -> Self {
        Self { tables_from: Some(height), ..self }
    }

    /// For a call that asks this while the best header is at height `target`.
    pub fn terms(&self, target: u32, patience: Duration) -> Terms {
        let named: usize = self.names.iter().map(usual_bytes).sum();
        let bytes = named + Self::table_bytes(self.root, self.tables_from);
        let urgency = self.names.iter().map(|name| urgency(name, target)).min();
        Terms { bytes, urgency: urgency.unwrap_or(Urgency::Bulk), patience }
    }

    /// The answer of a host whose `objects` are all true. None if it has none of those that are asked for.
    pub fn answer(&self, mut objects: impl FnMut(&Name) -> Option<Bytes>) -> Option<Answer> {
        let Gathered { found, .. } = self.gather(|name| Some(Checked { bytes: objects(name)? }));
        (!found.is_empty()).then_some(Answer::Objects(found))
    }

    /// Takes the names in their order, and then the tables, oldest first. Each is looked up once.
    pub(crate) fn gather(&self, mut get: impl FnMut(&Name) -> Option<Checked>) -> Gathered {
        let peaks = self.tables_from.map(|_| Name::Peaks(self.root));
        let mut stack = Vec::from_iter(self.names.iter().copied().chain(peaks).rev());
        let (mut gathered, mut seen) = (Gathered::default(), BTreeSet::new());
        let (mut bytes, mut promised) = (0, 0);
        while let Some(name) = stack.pop() {
            if bytes >= REPLY_BYTES || seen.len() == MAX_REPLY_OBJECTS {
                break;
            }
            if !seen.insert(name) {
                continue;
            }
            let Some(object) = get(&name) else {
                gathered.missing.extend((bytes + promised < REPLY_BYTES).then_some(name));
                promised += usual_bytes(&name);
                continue;
            };
            if let (Some(from), Name::Peaks(_) | Name::Node(_)) = (self.tables_from, name) {
                let is_wanted = |link: &Name| {
                    matches!(link, Name::Node(_) | Name::BlockTable(_))
                        && from <= *link.heights().end()
                };
                stack.extend(object.links(&name).into_iter().filter(is_wanted).rev());
            }
            bytes += object.bytes.len();
            gathered.found.push((name, object.bytes));
        }
        gathered
    }

    /// About what the tables from this height up take.
    pub(crate) fn table_bytes(root: Root, from: Option<u32>) -> usize {
        from.map_or(0, |from| (from..=root.block.height).size_hint().0 * USUAL_TABLE_BYTES)
    }
}

const USUAL_TABLE_BYTES: usize = 12_000;

/// A guess, by which requests are divided and given room on the line.
pub(crate) fn usual_bytes(name: &Name) -> usize {
    match name {
        Name::Peaks(_) | Name::Node(_) => 2_000,
        Name::BlockTable(_) | Name::Step(_) => USUAL_TABLE_BYTES,
        Name::Sketch(table) => 700 * table.range.blocks() as usize,
        Name::Block(_) => 300_000,
    }
}

/// About the most that a liar can make it take. None can make a block larger.
pub(crate) fn most_bytes(name: &Name) -> usize {
    match name {
        Name::Peaks(root) => root.peaks_bytes(),
        Name::Node(_) => 2_000,
        Name::Step(_) => 4_000,
        Name::BlockTable(_) => 90_000,
        Name::Sketch(_) => MAX_OBJECT_BYTES,
        Name::Block(_) => usual_bytes(name),
    }
}

/// Whether the whole fleet may need it while the best header is at this height.
pub(crate) fn is_new(name: &Name, target: u32) -> bool {
    matches!(name, Name::Peaks(_)) || name.heights().end().saturating_add(NEW_BLOCKS) > target
}

/// A whole block only stands in for a provider's word, and must not hold up the ledger's next block.
fn urgency(name: &Name, target: u32) -> Urgency {
    match name {
        Name::Block(_) | Name::Sketch(_) => Urgency::Bulk,
        _ if is_new(name, target) => Urgency::Newest,
        _ => Urgency::Bulk,
    }
}

/// Whether it is a whole block that only a long gap, or the odd hit, can need.
pub(crate) fn is_old_block(name: &Name, target: u32) -> bool {
    matches!(name, Name::Block(_)) && !is_new(name, target)
}

pub(crate) fn table_height(name: &Name) -> Option<u32> {
    matches!(name, Name::BlockTable(_)).then(|| *name.heights().start())
}
