//! Moving blocks from memory to scratch tables, and from there to snapshots.

use std::ops::Range;
use std::sync::Arc;

use kestrel_ledger::Delta;

use super::Store;
use crate::error::{Error, Result};
use crate::layer::{Layer, locate};
use crate::limits::{LARGE_TABLE_BYTES, MAX_SCRATCH_TABLES, MAX_UNSAVED_BYTES};
use crate::limits::{PRIVATE_RUNS, RETRY_BLOCKS};
use crate::plan::{plan, plan_relief};
use crate::table::Changes;
use crate::task::{Chore, Target, Task, Work};
use crate::view::LedgerView;

impl Store {
    /// The next flush, snapshot or compaction that is due. Ask after each commit and after each
    /// task has run; the result is picked up without being handed back.
    pub fn next_task(&mut self) -> Option<Task> {
        self.collect();
        if self.burst_blocks == 0 && self.overlay.shedding.is_none() {
            let work = |block| Work::new(&self.files, &[block], Target::Scratch);
            self.overlay.shedding = self.excess_undo().into_iter().next().map(work);
        }
        // Each sort takes memory, so only the oldest flushes run side by side.
        let flushes = self.overlay.flushes().take(self.limits.queued_flushes + 1);
        let mut sorts = flushes.chain(&self.overlay.shedding);
        if let Some(sort) = sorts.find(|work| is_unclaimed(work) && work.is_due()) {
            return Some(Task(Chore::Merge(sort.clone())));
        }
        if let Some(unread) = self.retired.iter().position(|table| Arc::strong_count(table) == 1) {
            return Some(Task(Chore::Free(self.retired.swap_remove(unread))));
        }
        if self.running.is_some() || self.retry_in > 0 {
            return None;
        }
        let undo_height = self.recent[0].block().height;
        let (snapshot_blocks, resting) = (self.limits.snapshot_blocks, self.burst_blocks == 0);
        let notes = self.proof_notes();
        let run = plan(self.tables(), self.durable, undo_height, snapshot_blocks, resting, &notes)?;
        let (below, inputs) = (&self.layers()[..run.start], &self.layers()[run]);
        let work = Work::on_top_of(below, &self.files, inputs, Target::Snapshot);
        Some(Task(Chore::Merge(self.running.insert(work).clone())))
    }

    /// Runs every task that is due, on this thread.
    pub fn run_tasks(&mut self) -> Result<()> {
        while let Some(task) = self.next_task() {
            task.run()?;
        }
        Ok(())
    }

    /// Gives up the memory of a burst. Call it when no block has come for a while, then ask for tasks.
    /// They do the sorting, so that the next block does not wait for it.
    pub fn rest(&mut self) {
        self.abandoned.clear();
        self.rows.close();
        // One that the disk has refused is tried again.
        self.overlay.shedding.take_if(|work| !work.is_due() && work.output().is_none());
        if std::mem::take(&mut self.burst_blocks) > 0
            && self.limits.burst_changes > 0
            && self.overlay.open_changes() >= self.limits.overlay_changes
        {
            self.split_run();
        }
    }

    /// Ends runs where they would have ended without a burst, among the blocks that can be undone.
    /// One table for them all would serve none of the views in between.
    fn split_run(&mut self) {
        let blocks = self.open_run().to_vec();
        self.overlay.reopen();
        let mut start = 0;
        for (block, end) in blocks.iter().zip(1..) {
            self.overlay.push(block);
            if self.overlay.open_changes() >= self.limits.overlay_changes
                && blocks.len() - end <= self.limits.undo_blocks
            {
                let flush = Work::new(&self.files, &blocks[start..end], Target::ScratchOrMemory);
                self.overlay.close(flush);
                start = end;
            }
        }
    }

    fn open_run(&self) -> &[Arc<Layer>] {
        &self.layers()[self.layers().len() - self.overlay.open_blocks()..]
    }

    /// The changes of the next block. In a short burst, such as a reorganisation, a large block that
    /// memory has no room for goes to a mapped file as it is. Sorting it would take several times as long.
    pub(super) fn place(&self, delta: &Delta) -> Changes {
        let count = delta.spent.len() + delta.created.len();
        let is_mapped = count >= self.limits.mapped_changes
            && self.burst_blocks <= self.limits.undo_blocks
            && self.overlay.open_changes() >= PRIVATE_RUNS * self.limits.overlay_changes;
        Changes::new(delta, |rows| is_mapped.then(|| self.rows.hold(rows).ok())?)
    }

    /// A limit on changes in memory, raised during a burst.
    pub(super) fn allowance(&self, changes: usize) -> usize {
        if self.burst_blocks > 0 { changes.max(self.limits.burst_changes) } else { changes }
    }

    /// The tip's layers below the overlay.
    fn tables(&self) -> &[Arc<Layer>] {
        &self.layers()[..self.layers().len() - self.overlay.blocks()]
    }

    /// Queues the overlay's newest blocks to become a scratch table.
    pub(super) fn close_run(&mut self) {
        self.abandoned.clear();
        self.rows.close();
        let flush = Work::new(&self.files, self.open_run(), Target::ScratchOrMemory);
        self.overlay.close(flush);
        self.finish_flushes(self.limits.queued_flushes);
    }

    /// Sees all but the newest `spared` flushes done, here if no task has got to them.
    pub(super) fn finish_flushes(&mut self, spared: usize) {
        for work in self.overlay.flushes().rev().skip(spared) {
            // Only a block with damaged rows can't be merged in memory, and `repair` goes back from it.
            if let Err(error) = work.run() {
                tracing::warn!(%error, "could not sort the newest blocks");
            }
        }
        self.collect();
    }

    /// Refuses to go on once tables that the disk would not take have filled their share of memory.
    pub(super) fn make_room(&mut self) -> Result<()> {
        let scratch = self.durable..self.tables().len();
        let in_memory =
            self.layers()[scratch.clone()].iter().filter(|layer| layer.on_disk().is_none());
        if in_memory.map(|layer| layer.bytes()).sum::<u64>() > MAX_UNSAVED_BYTES {
            let inputs = self.layers()[scratch].to_vec();
            self.merge_now(&inputs, Target::Scratch).map_err(|_| Error::OutOfSpace)?;
        }
        Ok(())
    }

    /// Puts the tables of finished tasks in the place of their inputs.
    pub(super) fn collect(&mut self) {
        if let Some(work) = self.running.take_if(|work| is_unclaimed(work)) {
            match work.output() {
                Some(output) => self.install(&work, output),
                None => self.retry_in = RETRY_BLOCKS,
            }
        }
        if let Some(work) = self.overlay.shedding.take_if(|work| work.output().is_some()) {
            work.output().inspect(|output| self.replace(&work.inputs, output));
        }
        let mut flushed = false;
        while let Some((work, output)) = self.overlay.pop_flushed() {
            self.replace(&work.inputs, &output);
            flushed = true;
        }
        if flushed {
            self.economise();
        }
    }

    /// A disk that refuses these tables is dealt with in `make_room`.
    fn economise(&mut self) {
        if let Err(error) = self.shed_undo().and(self.relieve()) {
            tracing::debug!(%error, "could not write a scratch table");
        }
    }

    fn install(&mut self, work: &Work, output: &Arc<Layer>) {
        // A rewind may have taken the inputs away, or the snapshots under them.
        let run = locate(self.layers(), &work.inputs);

        let obsolete = match run.filter(|run| run.start <= self.durable) {
            Some(run) => {
                self.durable = self.durable.max(run.end) + 1 - run.len();
                self.replace(&work.inputs, output);
                &work.inputs[..]
            }
            None => std::slice::from_ref(output),
        };
        // Otherwise a reply could be the last to let go of one, and would wait for it to be freed.
        let large = |layer: &&Arc<Layer>| layer.bytes() > LARGE_TABLE_BYTES;
        self.retired.extend(obsolete.iter().filter(large).cloned());
        let durable = &self.layers()[..self.durable];
        let in_use = |name: &str| durable.iter().any(|layer| layer.file_name() == Some(name));
        let names = obsolete.iter().filter_map(|layer| layer.file_name());
        names.filter(|name| !in_use(name)).for_each(|name| self.files.retire(name));
    }

    /// While blocks keep coming, memory can't wait for a task.
    fn shed_undo(&mut self) -> Result<()> {
        let blocks = if self.burst_blocks > 0 { self.excess_undo() } else { Vec::new() };
        blocks.into_iter().try_for_each(|block| self.merge_now(&[block], Target::Scratch))
    }

    /// A flush of several blocks is of no use to the views between them, which keep those blocks
    /// in memory. Past their allowance, the largest need a scratch table each.
    fn excess_undo(&self) -> Vec<Arc<Layer>> {
        let flushed = self.recent.iter().rev().skip(self.overlay.blocks());
        let mut blocks: Vec<_> = flushed.filter_map(|view| view.layers().last().cloned()).collect();
        blocks.sort_by_key(|layer| layer.unsorted_changes());
        let mut changes = 0;
        blocks.retain(|block| {
            changes += block.unsorted_changes();
            changes > self.allowance(self.limits.undo_changes)
        });
        blocks
    }

    /// Keeps reads short when tasks have fallen far behind.
    fn relieve(&mut self) -> Result<()> {
        let idle = &self.layers()[self.idle_scratch()];
        if idle.len() <= MAX_SCRATCH_TABLES {
            return Ok(());
        }
        let inputs = idle[plan_relief(idle, self.limits.snapshot_blocks)].to_vec();
        self.merge_now(&inputs, Target::ScratchOrMemory)
    }

    /// The tip's scratch tables above those that a task is working on.
    fn idle_scratch(&self) -> Range<usize> {
        let busy = self.running.as_ref().and_then(|work| locate(self.tables(), &work.inputs));
        busy.map_or(0, |busy| busy.end).max(self.durable)..self.tables().len()
    }

    fn merge_now(&mut self, inputs: &[Arc<Layer>], target: Target) -> Result<()> {
        let work = Work::new(&self.files, inputs, target);
        work.run()?;
        work.output().inspect(|output| self.replace(inputs, output));
        Ok(())
    }

    /// Swaps a run of layers for their merger, in every view that has the whole run.
    fn replace(&mut self, inputs: &[Arc<Layer>], merged: &Arc<Layer>) {
        for view in &mut self.recent {
            if let Some(run) = locate(view.layers(), inputs) {
                let mut layers = view.layers().to_vec();
                layers.splice(run, [merged.clone()]);
                *view = LedgerView::new(view.chain().clone(), self.supply, layers);
            }
        }
    }
}

/// Whether no task holds the work: it has been run or dropped, or was never handed out.
fn is_unclaimed(work: &Arc<Work>) -> bool {
    Arc::strong_count(work) == 1
}
