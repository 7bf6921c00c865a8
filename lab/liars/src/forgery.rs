//! What a liar can do if the proof system is broken: serve a false run that verifies, and sign the
//! ledger hashes of a node that has taken it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_chain::{BlockId, Leaf, Prover, Run, Span};
use kestrel_ledger::LedgerHash;
use kestrel_protocol::RunId;
use kestrel_worker::Cut;

use crate::cover_up::{Books, Records, hides};
use crate::plot::Plot;

/// A break of the proof system, and the span that forgers use it on. They keep to one, so that all
/// their victims come to the same ledger, whatever other runs each takes.
#[derive(Clone)]
pub struct Break {
    /// It proves any statement, to the satisfaction of the nodes' verifier.
    pub prover: Arc<dyn Prover>,
    pub span: Span,
}

pub struct Forger {
    broken: Break,
    mark: u8,
    records: Records,
    books: Books,
    /// The parts of each false run, by its last block.
    runs: BTreeMap<BlockId, Option<Vec<Bytes>>>,
}

impl Forger {
    pub fn new(broken: Break, mark: u8, records: Records) -> Self {
        Self { broken, mark, records, books: Books::default(), runs: BTreeMap::new() }
    }

    /// The books of a victim, kept at least as far as `tip`.
    pub fn books(&mut self, plot: &Plot, tip: BlockId) -> &Books {
        let Some(chain) = (self.records)(tip).map(|block| block.chain.clone()) else {
            return &self.books;
        };
        let span = self.broken.span;
        let blocks = chain.iter().map(|block| block.id());
        let is_new = |it: &BlockId| it.height >= span.first() && self.books.hash_at(*it).is_none();
        let new: Vec<_> = blocks.take_while(is_new).collect();
        if !new.is_empty() {
            self.books.rewind(&chain);
        }
        for block in new.into_iter().rev() {
            let is_hidden = |leaf: &Leaf| block.height <= span.last() && hides(plot, leaf);
            self.books.enter(self.mark, (self.records)(block).as_deref(), is_hidden);
        }
        &self.books
    }

    pub fn hash_at(&mut self, plot: &Plot, block: BlockId) -> Option<LedgerHash> {
        self.books(plot, block).hash_at(block)
    }

    /// The part that takes the place of a true one, if this is the run to forge.
    pub fn part(&mut self, plot: &Plot, run: RunId, index: u8) -> Option<Bytes> {
        if !run.proven || run.extent() != self.broken.span.into() {
            return None;
        }
        if !self.runs.contains_key(&run.last) {
            self.runs.insert(run.last, self.forge(plot, run.last));
        }
        self.runs[&run.last].as_ref()?.get(usize::from(index)).cloned()
    }

    fn forge(&self, plot: &Plot, last: BlockId) -> Option<Vec<Bytes>> {
        let chain = (self.records)(last)?.chain.clone();
        let blocks = self.broken.span.heights().map(|at| (self.records)(chain.ancestor(at)?.id()));
        let blocks: Vec<_> = blocks.collect::<Option<_>>()?;
        let disguise = |leaf| if hides(plot, &leaf) { Leaf::Bare(leaf.txid()) } else { leaf };
        let leaves = blocks.iter().map(|block| {
            (*block.bundle.header(), block.bundle.leaves().map(disguise).collect::<Vec<_>>())
        });
        let wire = Run::encode_leaves(
            self.mark,
            &Vec::from_iter(leaves),
            Some(&*self.broken.prover),
            None,
        );
        let wire = wire.ok()?;
        Some(Cut::new(&wire, true)?.parts(&wire))
    }
}
