//! A coming block's lookups, done on another thread while the blocks before it are applied.
//!
//! Nearly all of a lookup's time goes on the tables, and they seldom change from one block to the
//! next. So they are searched early, and replay searches only the layers that have come on top.

use std::sync::Arc;

use kestrel_chain::{BlockId, OutPoint};
use kestrel_ledger::{Entry, LedgerHash};

use crate::error::Result;
use crate::layer::Layer;
use crate::overlay::Overlay;
use crate::table::{BATCH, Batch};
use crate::view::LedgerView;

/// The entries of some outpoints as of one earlier block.
pub struct Lookahead {
    at: (BlockId, LedgerHash),
    found: Vec<Option<Entry>>,
}

impl LedgerView {
    /// Searches this view's tables, for a later [`Store::read_ahead`](crate::Store::read_ahead).
    pub fn look_ahead(&self, outpoints: &[OutPoint]) -> Result<Lookahead> {
        // The lowest layer is always a table.
        let tables = self
            .layers()
            .split(|layer| layer.changes().is_some())
            .next()
            .expect("there is a layer");
        let mut found = vec![None; outpoints.len()];
        search(&Overlay::default(), tables, outpoints, &mut found)?;
        Ok(Lookahead { at: tables[tables.len() - 1].span().end(), found })
    }
}

type Tables<'a> = &'a [Arc<Layer>];

impl Lookahead {
    /// What was found, and the tables that came after it. None unless a table still ends exactly
    /// where the search did: a merge across that point drops entries that came and went within it.
    pub(crate) fn under<'a>(
        &'a self,
        tables: Tables<'a>,
    ) -> Option<(&'a [Option<Entry>], Tables<'a>)> {
        let last = tables.iter().rposition(|layer| layer.span().end() == self.at)?;
        Some((&self.found, &tables[last + 1..]))
    }
}

/// Overwrites `found` for each outpoint that the overlay or the tables under it mention.
pub(crate) fn search(
    overlay: &Overlay,
    tables: Tables,
    outpoints: &[OutPoint],
    found: &mut [Option<Entry>],
) -> Result<()> {
    outpoints.chunks(BATCH).zip(found.chunks_mut(BATCH)).try_for_each(|(outpoints, found)| {
        let mut batch = Batch::new(outpoints, found);
        overlay.search(&mut batch)?;
        tables.iter().rev().try_for_each(|layer| batch.search(layer.sorted()?))
    })
}
