//! An index of the newest blocks, which are not in any table yet.

mod run;

use std::collections::VecDeque;
use std::sync::Arc;

use crate::layer::Layer;
use crate::table::Batch;
use crate::task::Work;
use run::Run;

#[derive(Default)]
pub struct Overlay {
    /// Runs on their way to becoming tables, oldest first.
    closed: VecDeque<(Run, Arc<Work>)>,
    open: Run,
    open_changes: usize,
}

impl Overlay {
    /// An index of the blocks on top of `stack`.
    pub fn over(stack: &[Arc<Layer>]) -> Overlay {
        let tables =
            stack.iter().rposition(|layer| layer.delta().is_none()).map_or(0, |last| last + 1);
        let mut overlay = Overlay::default();
        stack[tables..].iter().for_each(|layer| overlay.push(layer));
        overlay
    }

    pub fn blocks(&self) -> usize {
        self.runs().map(Run::blocks).sum()
    }

    pub fn open_blocks(&self) -> usize {
        self.open.blocks()
    }

    /// Whether the open run must end, because it can number no more blocks.
    pub fn is_full(&self) -> bool {
        self.open.blocks() >= u16::MAX.into()
    }

    pub fn open_changes(&self) -> usize {
        self.open_changes
    }

    pub fn push(&mut self, layer: &Layer) {
        let Some(delta) = layer.delta() else { return };
        self.open.push(delta.clone());
        self.open_changes += layer.unsorted_changes();
    }

    /// Ends the open run, which `flush` will turn into a table.
    pub fn close(&mut self, flush: Arc<Work>) {
        let next = self.open.successor();
        self.closed.push_back((std::mem::replace(&mut self.open, next), flush));
        self.open_changes = 0;
    }

    pub fn flushes(&self) -> impl DoubleEndedIterator<Item = &Arc<Work>> {
        self.closed.iter().map(|(_, flush)| flush)
    }

    /// Forgets the oldest run if its table is ready, and returns that.
    pub fn pop_flushed(&mut self) -> Option<(Arc<Work>, Arc<Layer>)> {
        let table = self.closed.front()?.1.output()?.clone();
        self.closed.pop_front().map(|(_, flush)| (flush, table))
    }

    /// Settles the outpoints that these blocks mention.
    pub fn search(&self, batch: &mut Batch) {
        self.runs().rev().for_each(|run| run.search(batch));
    }

    fn runs(&self) -> impl DoubleEndedIterator<Item = &Run> {
        self.closed.iter().map(|(run, _)| run).chain([&self.open])
    }
}
