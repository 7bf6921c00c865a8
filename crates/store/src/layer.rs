//! The ledger is a stack of layers, each holding what a run of blocks changed.

use std::sync::{Arc, OnceLock};

use kestrel_ledger::{Delta, Owner};

use crate::error::Result;
use crate::table::{Source, Span, Table, build_in_memory};

/// Tags compared at once.
const SCANNED_TAGS: usize = 64;

#[expect(
    clippy::large_enum_variant,
    reason = "always behind an `Arc`, and tables are the hot path"
)]
pub enum Layer {
    /// One block, as replay gave it. It is sorted only if a view reads it, which catch-up seldom does.
    Block {
        span: Span,
        delta: Arc<Delta>,
        sorted: OnceLock<Box<Table>>,
        /// A [`tag`] for each spent entry and then each created one, so that a balance need not wait
        /// for the table, which takes milliseconds to build.
        owners: Box<[u16]>,
    },
    Table(Table),
}

impl Layer {
    pub fn of_block(span: Span, delta: Arc<Delta>) -> Arc<Layer> {
        let entries = delta.spent.iter().chain(&delta.created);
        let owners = entries.map(|(_, entry)| tag(&entry.owner)).collect();
        Arc::new(Layer::Block { span, delta, sorted: OnceLock::new(), owners })
    }

    pub fn of_table(table: Table) -> Arc<Layer> {
        Arc::new(Layer::Table(table))
    }

    pub fn span(&self) -> &Span {
        match self {
            Layer::Block { span, .. } => span,
            Layer::Table(table) => table.span(),
        }
    }

    pub fn delta(&self) -> Option<&Arc<Delta>> {
        match self {
            Layer::Block { delta, .. } => Some(delta),
            Layer::Table(_) => None,
        }
    }

    #[inline]
    pub fn table(&self) -> &Table {
        match self {
            Layer::Block { span, delta, sorted, .. } => sorted.get_or_init(|| {
                build_in_memory(span, &Source::Blocks(vec![(&span.to.header, delta)]))
                    .map(Box::new)
                    .expect("neither the source nor the result is on disk")
            }),
            Layer::Table(table) => table,
        }
    }

    /// What this layer adds to an owner's balance.
    pub fn balance_change(&self, owner: &Owner) -> Result<i64> {
        let Layer::Block { delta, owners, .. } = self else {
            return self.table().balance_change(owner);
        };
        let tag = tag(owner);
        // Without an early exit, a whole chunk is compared in a few vector instructions.
        let has_tag = |tags: &[u16]| tags.iter().fold(false, |any, other| any | (*other == tag));
        let chunks = owners.chunks(SCANNED_TAGS).zip((0..).step_by(SCANNED_TAGS));
        let tagged = chunks
            .filter(|(tags, _)| has_tag(tags))
            .flat_map(|(tags, first)| tags.iter().zip(first..))
            .filter_map(|(other, row)| (*other == tag).then_some(row));
        let change = |sum: i64, row: usize| {
            let (entry, sign) = match row.checked_sub(delta.spent.len()) {
                None => (&delta.spent[row].1, -1),
                Some(row) => (&delta.created[row].1, 1),
            };
            let amount = if entry.owner == *owner { entry.amount.0.cast_signed() } else { 0 };
            sum.wrapping_add(amount.wrapping_mul(sign))
        };
        Ok(tagged.fold(0, change))
    }

    /// The table, if it is mapped from a file.
    pub fn on_disk(&self) -> Option<&Table> {
        match self {
            Layer::Table(table) if table.pages().footer().is_some() => Some(table),
            _ => None,
        }
    }

    pub fn file_name(&self) -> Option<&str> {
        self.on_disk().map(|table| table.pages().name())
    }

    pub fn is_damaged(&self) -> bool {
        self.on_disk().is_some_and(|table| table.pages().is_damaged())
    }

    /// How many changes to entries this layer holds unsorted.
    pub fn unsorted_changes(&self) -> usize {
        self.delta()
            .map_or(0, |delta| delta.spent.len() + delta.created.len() + delta.transient.len())
    }
}

/// Two bytes of an owner's program. Owners that share them cost only a longer scan.
#[inline]
fn tag(owner: &Owner) -> u16 {
    let [_, _, low, high, ..] = *owner.as_bytes();
    u16::from_le_bytes([low, high])
}

/// Consecutive layers, oldest first, as the makings of one table. There must be at least one.
pub fn combine(layers: &[Arc<Layer>]) -> (Span, Source<'_>) {
    let span =
        layers[1..].iter().fold(layers[0].span().clone(), |span, layer| span.join(layer.span()));
    let blocks = layers.iter().map(|layer| Some((&layer.span().to.header, &**layer.delta()?)));
    let source = match blocks.collect() {
        Some(blocks) => Source::Blocks(blocks),
        None => Source::Tables(layers.iter().map(|layer| layer.table()).collect()),
    };
    (span, source)
}

/// Fails only if one of the layers is a damaged file.
pub fn merge_in_memory(layers: &[Arc<Layer>]) -> Result<Arc<Layer>> {
    let (span, source) = combine(layers);
    build_in_memory(&span, &source).map(Layer::of_table)
}

/// Where `run` lies in `stack`, if all of it does.
pub fn locate(stack: &[Arc<Layer>], run: &[Arc<Layer>]) -> Option<std::ops::Range<usize>> {
    let start = stack
        .windows(run.len())
        .position(|window| window.iter().zip(run).all(|(a, b)| Arc::ptr_eq(a, b)))?;
    Some(start..start + run.len())
}
