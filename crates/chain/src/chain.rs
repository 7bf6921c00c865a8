//! Checked headers as a shared, immutable tree.

use std::fmt;
use std::sync::Arc;

use bitcoin::block::Header;
use bitcoin::{BlockHash, CompactTarget, Work};

use crate::{BlockId, Checkpoint, HeaderError, Params};

/// A checked header and its ancestors back to some checkpoint, the *root*.
///
/// Clones are cheap and branches share their common part. Two chains are equal if their tips are.
#[derive(Clone)]
pub struct Chain(Arc<Link>);

/// All that a walk reads is together, and far from the reference count, which other threads write.
#[repr(C)]
struct Link {
    point: Checkpoint,
    /// A copy of the checkpoint's.
    id: BlockId,
    root_height: u32,
    /// The height of `skip`, or of this block if it has none.
    skip_height: u32,
    parent: Option<Chain>,
    /// A farther ancestor, spaced so that any height is O(log n) steps away.
    skip: Option<Chain>,
}

impl Drop for Link {
    /// Frees a long chain in a loop; the default would recurse once for each block.
    fn drop(&mut self) {
        // The parent keeps the skip's target alive, so this frees nothing.
        self.skip = None;
        let mut next = self.parent.take();
        while let Some(mut link) = next.and_then(|chain| Arc::into_inner(chain.0)) {
            link.skip = None;
            next = link.parent.take();
        }
    }
}

impl Chain {
    pub fn from_checkpoint(point: Checkpoint) -> Self {
        let (id, height) = (point.id, point.id.height);
        Self(Arc::new(Link {
            point,
            id,
            root_height: height,
            skip_height: height,
            parent: None,
            skip: None,
        }))
    }

    /// This chain and one more header. See [`Checkpoint::next`].
    pub fn extend(&self, params: &Params, header: &Header) -> Result<Self, HeaderError> {
        Ok(self.push(self.0.point.next(params, header)?))
    }

    /// The same for a header from this node's own disk. See [`Checkpoint::next_trusted`].
    pub fn extend_trusted(&self, params: &Params, header: &Header) -> Result<Self, HeaderError> {
        Ok(self.push(self.0.point.next_trusted(params, header)?))
    }

    fn push(&self, point: Checkpoint) -> Self {
        // Skew-binary jumps: two equal jumps in a row merge into one.
        let merged = self.0.skip.as_ref().and_then(|near| {
            let far = near.0.skip.as_ref()?;
            (self.height() - near.height() == near.height() - far.height()).then_some(far)
        });
        let skip = merged.unwrap_or(self).clone();
        Self(Arc::new(Link {
            point,
            id: point.id,
            root_height: self.root_height(),
            skip_height: skip.height(),
            parent: Some(self.clone()),
            skip: Some(skip),
        }))
    }

    pub fn checkpoint(&self) -> Checkpoint {
        self.0.point
    }

    pub fn id(&self) -> BlockId {
        self.0.id
    }

    pub fn height(&self) -> u32 {
        self.0.id.height
    }

    pub fn hash(&self) -> BlockHash {
        self.0.id.hash
    }

    pub fn header(&self) -> &Header {
        &self.0.point.header
    }

    /// The work of this block and all before it, also of those below the root.
    pub fn work(&self) -> Work {
        self.0.point.work
    }

    /// The bits that the next header must have.
    pub fn next_bits(&self, params: &Params) -> CompactTarget {
        self.0.point.next_bits(params)
    }

    /// The next header's time must be above this.
    pub fn median_time(&self) -> u32 {
        self.0.point.median_time()
    }

    /// The lowest height that this handle reaches.
    pub fn root_height(&self) -> u32 {
        self.0.root_height
    }

    pub fn parent(&self) -> Option<&Self> {
        self.0.parent.as_ref()
    }

    /// This block and its ancestors, newest first.
    pub fn iter(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |chain| chain.parent())
    }

    /// The block at `height`, which may be this one. None above the tip and below the root.
    pub fn ancestor(&self, height: u32) -> Option<&Self> {
        if !(self.root_height()..=self.height()).contains(&height) {
            return None;
        }
        let mut at = self;
        while at.height() > height {
            at = if at.0.skip_height >= height { &at.0.skip } else { &at.0.parent }.as_ref()?;
        }
        Some(at)
    }

    /// Whether `block` is the tip or an ancestor at or above the root.
    pub fn contains(&self, block: BlockId) -> bool {
        self.ancestor(block.height).is_some_and(|found| found.hash() == block.hash)
    }

    /// The highest block of this chain that `other` has too, if both reach down to it.
    pub fn fork_point(&self, other: &Self) -> Option<&Self> {
        let height = self.height().min(other.height());
        let (mut ours, mut theirs) = (self.ancestor(height)?, other.ancestor(height)?);
        while ours.hash() != theirs.hash() {
            // Jumps line up only between chains with one root, so look the other side up by height.
            let jump =
                ours.0.skip.as_ref().and_then(|skip| Some((skip, theirs.ancestor(skip.height())?)));
            (ours, theirs) = match jump {
                Some((a, b)) if a.hash() != b.hash() => (a, b),
                _ => (ours.parent()?, theirs.parent()?),
            };
        }
        Some(ours)
    }

    /// The same tip with at most `keep` ancestors. It is a copy, unless there is nothing to cut.
    pub fn trimmed(&self, keep: u32) -> Self {
        if self.height() - self.root_height() <= keep {
            return self.clone();
        }
        let kept: Vec<&Self> = self.iter().take(keep as usize + 1).collect();
        let mut points = kept.iter().rev().map(|chain| chain.checkpoint());
        let root = Self::from_checkpoint(points.next().expect("the tip is kept"));
        points.fold(root, |chain, point| chain.push(point))
    }
}

impl PartialEq for Chain {
    fn eq(&self, other: &Self) -> bool {
        self.id() == other.id()
    }
}

impl Eq for Chain {}

impl fmt::Debug for Chain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Chain({}..={})", self.root_height(), self.id())
    }
}
