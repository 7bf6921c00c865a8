//! Merging layers into a table, on whichever thread gets to it first.

use std::sync::{Arc, OnceLock};

use crate::error::Result;
use crate::files::Files;
use crate::layer::{Layer, merge_in_memory};

/// A piece of the store's upkeep. It may take seconds, and needs no access to the store.
/// Tasks may run side by side, and in any order.
#[must_use = "no snapshot is taken unless tasks are run"]
pub struct Task(pub(crate) Chore);

pub enum Chore {
    Merge(Arc<Work>),
    /// Drops the last handle on a table, which makes the system free its pages.
    Free(Arc<Layer>),
}

impl Task {
    /// Whether it sorts and indexes new blocks. The others merge tables that are indexed already.
    pub fn is_flush(&self) -> bool {
        matches!(&self.0, Chore::Merge(work) if work.target == Target::ScratchOrMemory)
    }

    /// Whether a start may resume from what it writes.
    pub fn is_snapshot(&self) -> bool {
        matches!(&self.0, Chore::Merge(work) if work.target == Target::Snapshot)
    }

    /// A failure is only worth logging: the store tries again by itself.
    pub fn run(self) -> Result<()> {
        match self.0 {
            Chore::Merge(work) => work.run(),
            Chore::Free(table) => {
                drop(table);
                Ok(())
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Target {
    Snapshot,
    Scratch,
    /// A scratch table, which stays in memory if the disk refuses it and its inputs are there too.
    ScratchOrMemory,
}

/// Shared by a task and the store, which picks up the output.
pub struct Work {
    files: Arc<Files>,
    pub inputs: Vec<Arc<Layer>>,
    pub target: Target,
    /// The tables under a snapshot, without which it is none.
    below: Vec<Arc<Layer>>,
    /// `None` inside if the merge failed.
    output: OnceLock<Option<Arc<Layer>>>,
}

impl Work {
    pub fn new(files: &Arc<Files>, inputs: &[Arc<Layer>], target: Target) -> Arc<Work> {
        Work::on_top_of(&[], files, inputs, target)
    }

    pub fn on_top_of(
        below: &[Arc<Layer>],
        files: &Arc<Files>,
        inputs: &[Arc<Layer>],
        target: Target,
    ) -> Arc<Work> {
        let (below, inputs) = (below.to_vec(), inputs.to_vec());
        Arc::new(Work { files: files.clone(), inputs, target, below, output: OnceLock::new() })
    }

    /// Does the work, unless another thread has. If one is at it, this waits.
    pub fn run(&self) -> Result<()> {
        let mut result = Ok(());
        self.output.get_or_init(|| self.merge().map_err(|error| result = Err(error)).ok());
        result
    }

    /// Keeps it from ever beginning. If another thread is at it, this waits.
    pub fn cancel(&self) {
        self.output.get_or_init(|| None);
    }

    /// Whether it has neither succeeded nor failed yet.
    pub fn is_due(&self) -> bool {
        self.output.get().is_none()
    }

    pub fn output(&self) -> Option<&Arc<Layer>> {
        self.output.get()?.as_ref()
    }

    fn merge(&self) -> Result<Arc<Layer>> {
        // A start checks pages only as it reads them. Damage in the others would void this snapshot.
        self.below.iter().try_for_each(|layer| layer.check_unread())?;
        let table = match self.target {
            Target::Snapshot => self.files.write_snapshot(&self.inputs),
            Target::Scratch | Target::ScratchOrMemory => self.files.write_scratch(&self.inputs),
        };
        table.map(Layer::of_table).or_else(|error| {
            let in_memory = self.inputs.iter().all(|layer| layer.on_disk().is_none());
            if self.target == Target::ScratchOrMemory && in_memory {
                merge_in_memory(&self.inputs)
            } else {
                Err(error)
            }
        })
    }
}
