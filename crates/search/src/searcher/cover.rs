//! Which of a root's tables to search for some blocks.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_index::{Link, Name, Node, OFFERED_BLOCKS, Range, Root, SIZES};

use super::Wait;
use super::objects::Objects;
use crate::limits::{SHORT_GAP_BLOCKS, WALK_STEPS};
use crate::searched::{Searched, Side};

/// What is to be done about the next blocks.
#[derive(Clone, Copy)]
pub(super) enum Step {
    /// They have been searched already.
    Known(Link),
    Search(Link),
    /// The way down to their tables is not known yet.
    Wait(Wait),
    /// The root has another block at this height than the ledger.
    Parted(u32),
    /// The walk has ended here, and goes on once the steps before have been passed.
    More,
}

/// A walk down one root's tree.
pub(super) struct Cover<'a> {
    pub root: Root,
    pub side: Side,
    pub heights: RangeInclusive<u32>,
    /// The first of those that is left.
    pub next: u32,
    pub searched: &'a Searched,
    pub objects: &'a mut Objects,
    pub now: Duration,
    /// Whether the ledger has a link's last block. None if it can't tell yet.
    pub is_on_chain: &'a dyn Fn(Link) -> Option<bool>,
    /// Whether smaller tables are better than this one, for a reason of the caller's.
    pub shuns: &'a dyn Fn(Link) -> bool,
}

pub(super) fn is_recent(height: u32, root: Root) -> bool {
    height.saturating_add(OFFERED_BLOCKS) > root.block.height
}

fn children(link: Link, bytes: &[u8]) -> Vec<Link> {
    Node::decode(link, bytes).expect("objects are checked").children
}

pub(super) fn peaks(root: Root, objects: &mut Objects, now: Duration) -> Result<Vec<Link>, Wait> {
    Ok(root.decode(&objects.get(Name::Peaks(root), root, now)?).expect("objects are checked"))
}

impl Cover<'_> {
    /// Steps that follow one another, from the first of the heights that the root has.
    pub fn steps(mut self) -> Vec<Step> {
        let mut steps = Vec::new();
        match peaks(self.root, self.objects, self.now) {
            Ok(peaks) => peaks.into_iter().for_each(|peak| self.visit(peak, &mut steps)),
            Err(wait) => steps.push(Step::Wait(wait)),
        }
        steps
    }

    fn visit(&mut self, link: Link, steps: &mut Vec<Step>) {
        let is_left = link.range.meets(&(self.next..=*self.heights.end()));
        if !is_left || matches!(steps.last(), Some(Step::Parted(_) | Step::More)) {
            return;
        }
        if steps.len() >= WALK_STEPS {
            return steps.push(Step::More);
        }
        // Part of its blocks may still be the ledger's.
        let is_parted = (self.is_on_chain)(link) == Some(false);
        if is_parted && link.range.is_block() {
            return steps.push(Step::Parted(link.range.first()));
        }
        if !is_parted && self.searched.contains(self.side, link) {
            return steps.push(Step::Known(link));
        }
        if !link.range.is_block() && (is_parted || self.is_better_split(link)) {
            let before = steps.len();
            match self.objects.get(Name::Node(link), self.root, self.now) {
                Ok(node) => children(link, &node).into_iter().for_each(|it| self.visit(it, steps)),
                Err(wait) => steps.push(Step::Wait(wait)),
            }
            let is_offered = |step: &Step| match step {
                Step::Search(below) => is_recent(below.range.last(), self.root),
                _ => true,
            };
            if is_parted || steps[before..].iter().all(is_offered) {
                return;
            }
            steps.truncate(before);
        }
        steps.push(Step::Search(link));
    }

    /// Smaller tables tell providers less, and spare the blocks that are not needed.
    fn is_better_split(&self, link: Link) -> bool {
        let (range, first) = (link.range, *self.heights.start());
        let needed = range.last() + 1 - first.max(range.first());
        let is_too_large = match range.level() {
            _ if first + SHORT_GAP_BLOCKS > self.root.block.height => true,
            // These are the points at which the parts take as many bytes as the whole sketch.
            1 => needed <= 2,
            2 => needed <= 5 * SIZES[1],
            _ => true,
        };
        is_too_large && is_recent(first, self.root)
            || (self.shuns)(link) && is_recent(first.max(range.first()), self.root)
            || self.searched.within(self.side, range).any(|it| it.meets(&self.heights))
    }
}

/// Notes each link of a root's as searched whose children all are, in their place.
pub(super) struct Fold<'a> {
    pub root: Root,
    /// No block up to this height holds anything for the wallet.
    pub floor: u32,
    pub searched: &'a mut Searched,
    pub read_whole: &'a BTreeSet<u32>,
    pub objects: &'a mut Objects,
    pub now: Duration,
}

impl Fold<'_> {
    /// Says whether nothing in the link's blocks is left to search. It must be on the ledger's chain.
    pub fn visit(&mut self, link: Link) -> bool {
        let range = link.range;
        if range.last() <= self.floor || self.searched.contains(Side::Later, link) {
            return true;
        }
        let mut below = Vec::new();
        let is_done = if range.is_block() {
            self.read_whole.contains(&range.first())
        } else if (self.objects.has(&Name::Node(link)) || self.is_tiled(range))
            && let Ok(node) = self.objects.get(Name::Node(link), self.root, self.now)
        {
            below = children(link, &node);
            below.iter().filter(|child| !self.visit(**child)).count() == 0
        } else {
            false
        };
        if is_done {
            self.searched.insert(Side::Later, link, &below);
        }
        is_done
    }

    fn is_tiled(&self, range: Range) -> bool {
        let mut parts = Vec::from_iter(self.searched.within(Side::Later, range));
        parts.extend(self.read_whole.range(range.heights()).filter_map(|&it| Range::around(it, 0)));
        parts.sort_unstable_by_key(|part| part.first());
        let mut next = range.first().max(self.floor + 1);
        for part in parts {
            if part.first() <= next {
                next = next.max(part.last() + 1);
            }
        }
        next > range.last()
    }
}
