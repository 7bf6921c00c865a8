//! Keeps what a prover needs to choose a run's names.
//!
//! Readers check runs before their ledgers reach them. So a name is chosen only if it has had the same
//! one meaning after every block of the [`NAME_LEAD_BLOCKS`] before its span.

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_chain::{
    BlockId, Bundle, Choices, Extent, Lexicon, NAME_LEAD_BLOCKS, Name, Noun, OutPoint, RUN_BLOCKS,
    Span, Term, TokenBlock,
};
use kestrel_ledger::{Delta, Entry};
use kestrel_store::LedgerView;

/// Bundles and views are kept for one span, and for a reorganisation of six blocks that replaces its end.
const WHOLE_BLOCKS: usize = (RUN_BLOCKS + 6 + 1) as usize;

/// Follows the applied blocks.
#[derive(Default)]
pub struct Namer {
    /// Consecutive, oldest first.
    recent: VecDeque<Applied>,
}

struct Applied {
    id: BlockId,
    delta: Arc<Delta>,
    bundle: Option<Bundle>,
    /// The ledger after the block, if that ends a span.
    view: Option<LedgerView>,
}

/// The choice of one run's names, which any thread may make. It holds on to a ledger until then.
pub struct Naming {
    pub extent: Extent,
    bundles: Vec<Bundle>,
    /// The ledger before the span, and the changes that led to it, newest first.
    view: LedgerView,
    lead: Vec<Arc<Delta>>,
}

impl Namer {
    /// Takes what an [`Observer`](crate::Observer) hears. It gives a naming at the end of each extent
    /// that it has followed from before the start. Soon after its own start, it knows a shorter lead.
    pub fn on_applied(
        &mut self,
        view: &LedgerView,
        block: &TokenBlock,
        delta: &Delta,
    ) -> Option<Naming> {
        let (id, parent) = (view.block(), block.header().prev_blockhash);
        let kept = self.recent.iter().rposition(|applied| applied.id.hash == parent);
        self.recent.truncate(kept.map_or(0, |at| at + 1));
        let ends_span = Span::of(id.height).last() == id.height;
        self.recent.push_back(Applied {
            id,
            delta: Arc::new(delta.clone()),
            bundle: block.bundle().cloned(),
            view: ends_span.then(|| view.clone()),
        });
        if let Some(old) = self.recent.iter_mut().nth_back(WHOLE_BLOCKS) {
            (old.bundle, old.view) = (None, None);
        }
        if self.recent.len() > WHOLE_BLOCKS + NAME_LEAD_BLOCKS as usize {
            self.recent.pop_front();
        }
        self.naming(Extent::ending_at(id.height)?)
    }

    fn naming(&self, extent: Extent) -> Option<Naming> {
        let before = self.recent.len().checked_sub(extent.blocks() as usize + 1)?;
        let lead = self.recent.range(..=before).rev().take(NAME_LEAD_BLOCKS as usize);
        let bundles = self.recent.range(before + 1..).map(|applied| applied.bundle.clone());
        Some(Naming {
            extent,
            bundles: bundles.collect::<Option<_>>()?,
            view: self.recent[before].view.clone()?,
            lead: lead.map(|applied| applied.delta.clone()).collect(),
        })
    }
}

impl Naming {
    /// `None` if the ledger has nothing that the span's run could name.
    pub fn choose(self) -> Option<Choices> {
        Choices::make(&self.bundles, &self)
    }
}

impl Lexicon for Naming {
    /// Undoes the lead's changes to each term's weight. A name is dropped if its weight ever was 0,
    /// or if anything else had that name.
    fn look_up(&self, noun: Noun, names: &[Name]) -> Vec<Option<[u8; 32]>> {
        let (terms, mut weights): (Vec<Term>, Vec<u64>) =
            self.view.terms(noun, names).into_iter().unzip();
        let place = |name| terms.binary_search_by_key(&name, |term| term.name).ok();
        let weighed = |(outpoint, entry): &(OutPoint, Entry)| match noun {
            Noun::Txid => (Term::of_outpoint(*outpoint), 1),
            Noun::Key => (Term::of_owner(entry.owner.as_bytes()), entry.amount.0),
        };
        let undone = self.lead.iter().flat_map(|delta| {
            let created = delta.created.iter().map(weighed);
            let created = created.map(|(term, weight): (_, u64)| (term, weight.wrapping_neg()));
            delta.spent.iter().map(weighed).chain(created)
        });
        for (term, change) in undone {
            if let Some(at) = place(term.name).filter(|&at| weights[at] != 0) {
                weights[at] = if term == terms[at] { weights[at].wrapping_add(change) } else { 0 };
            }
        }
        let steady = |&name| place(name).filter(|&at| weights[at] != 0).map(|at| terms[at].meaning);
        names.iter().map(steady).collect()
    }
}
