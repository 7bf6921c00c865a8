//! Finds where a branch forks, when that is below the headers in memory.
//!
//! The store supplies a checkpoint of the applied chain every [`LANDMARK_BLOCKS`]. Locators made of
//! these narrow the fork down to two neighbours, and only then are any headers checked. So a peer
//! can't pass off the node's own history as a branch: all that follows must have work of its own.

use kestrel_chain::{BlockId, Chain, Checkpoint, Header};

use crate::Job;
use crate::limits::{DEEP_BRANCH_SHARE, LANDMARK_BLOCKS, LANDMARKS_PER_LOCATOR};
use crate::outbox::Outbox;

/// They are read only when a search needs them, which most nodes never do.
#[derive(Default)]
pub(crate) enum Landmarks {
    #[default]
    Unread,
    Reading,
    /// Lowest first.
    Read(Vec<Checkpoint>),
}

/// What one peer has said about where its branch forks.
#[derive(Clone, Copy)]
pub(crate) struct Search {
    /// It has the landmark at this height, if it has any.
    shared_height: u32,
    /// It lacks this block.
    lacked: BlockId,
}

pub(crate) enum Progress {
    /// The peer must be asked again.
    Narrowed(Search),
    /// The peer's headers follow this landmark, and leave the applied chain before the next.
    Found(Chain),
    /// The peer can't help, or contradicts itself.
    Failed,
}

impl Search {
    /// A search of everything under the headers that `chain` has in memory.
    pub fn below(chain: &Chain) -> Self {
        let root = chain.ancestor(chain.root_height()).unwrap_or(chain);
        Self { shared_height: 0, lacked: root.id() }
    }
}

impl Landmarks {
    /// Whether they are at hand. If they are not, it has them read.
    pub fn are_ready(&mut self, out: &mut Outbox) -> bool {
        if matches!(self, Self::Unread) {
            *self = Self::Reading;
            out.job(Job::ReadLandmarks { every: LANDMARK_BLOCKS });
        }
        matches!(self, Self::Read(_))
    }

    /// The applied chain has changed under them, or has outgrown them.
    pub fn forget(&mut self) {
        if matches!(self, Self::Read(_)) {
            *self = Self::Unread;
        }
    }

    fn all(&self) -> &[Checkpoint] {
        match self {
            Self::Read(landmarks) => landmarks,
            Self::Unread | Self::Reading => &[],
        }
    }

    /// The landmarks that may be the last one before the fork.
    fn candidates(&self, search: &Search) -> &[Checkpoint] {
        let place = |height| self.all().partition_point(|it| it.id.height < height);
        self.all().get(place(search.shared_height)..place(search.lacked.height)).unwrap_or(&[])
    }

    /// Evenly spread candidates, lowest first.
    fn probes(&self, search: &Search) -> impl DoubleEndedIterator<Item = &Checkpoint> {
        let candidates = self.candidates(search);
        candidates.iter().step_by(candidates.len().div_ceil(LANDMARKS_PER_LOCATOR).max(1))
    }

    pub fn locator(&self, search: &Search) -> Vec<BlockId> {
        self.probes(search).rev().map(|landmark| landmark.id).collect()
    }

    /// Takes the peer's answer to [`Landmarks::locator`].
    pub fn narrow(&self, search: Search, parent: BlockId, headers: &[Header]) -> Progress {
        let mut probes = self.probes(&search).skip_while(|landmark| landmark.id != parent);
        let (Some(shared), false) = (probes.next(), headers.is_empty()) else {
            return Progress::Failed;
        };
        let lacked = probes.next().map_or(search.lacked, |landmark| landmark.id);
        let search = Search { shared_height: parent.height, lacked };
        let in_its_place = headers.get((lacked.height - parent.height - 1) as usize);
        if in_its_place.is_some_and(|header| header.block_hash() == lacked.hash) {
            Progress::Failed
        } else if self.candidates(&search).len() > 1 {
            Progress::Narrowed(search)
        } else {
            Progress::Found(Chain::from_checkpoint(*shared))
        }
    }

    /// Whether a branch has a fair share of the work that the applied chain did over the same
    /// heights. A forger can drive the difficulty of an old fork down to nothing, and would
    /// otherwise fill memory with a header for each block of history.
    pub fn is_rivalled_by(&self, branch: &Chain) -> bool {
        let root = branch.ancestor(branch.root_height()).unwrap_or(branch);
        let beside = self.all().iter().rfind(|landmark| landmark.id.height <= branch.height());
        let Some(beside) = beside.filter(|landmark| landmark.work > root.work()) else {
            return true;
        };
        let gained = branch.work() - root.work();
        (1..DEEP_BRANCH_SHARE).fold(gained, |sum, _| sum + gained) >= beside.work - root.work()
    }
}
