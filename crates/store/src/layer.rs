//! The ledger is a stack of layers, each holding what a run of blocks changed.

use std::sync::{Arc, OnceLock};

use kestrel_ledger::Owner;

use crate::error::Result;
use crate::table::{Changes, Replayed, Source, Span, Table, build_in_memory};

pub enum Layer {
    /// One block, as replay gave it. It is sorted only if a view reads it, which catch-up seldom does.
    Block {
        span: Span,
        replayed: Replayed,
        changes: Changes,
        sorted: OnceLock<Box<Table>>,
    },
    Table(Table),
}

impl Layer {
    pub fn of_block(span: Span, replayed: Replayed, changes: Changes) -> Arc<Layer> {
        Arc::new(Layer::Block { span, replayed, changes, sorted: OnceLock::new() })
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

    #[inline]
    pub fn changes(&self) -> Option<&Changes> {
        match self {
            Layer::Block { changes, .. } => Some(changes),
            Layer::Table(_) => None,
        }
    }

    /// For the lowest layer, a durable one or a release. An undo can leave blocks between others.
    #[inline]
    pub fn table(&self) -> &Table {
        match self {
            Layer::Block { .. } => panic!("a block was taken for a table"),
            Layer::Table(table) => table,
        }
    }

    /// Any layer as a table.
    #[inline]
    pub fn sorted(&self) -> Result<&Table> {
        let Layer::Block { span, replayed, changes, sorted } = self else {
            return Ok(self.table());
        };
        if let Some(table) = sorted.get() {
            return Ok(table);
        }
        let source = Source::Blocks(vec![(&span.to.header, replayed, changes.rows()?)]);
        let table = build_in_memory(span, &source)?;
        Ok(sorted.get_or_init(|| Box::new(table)))
    }

    pub fn trail_start(&self) -> u32 {
        match self {
            Layer::Block { span, .. } => span.height(),
            Layer::Table(table) => table.trail_start(),
        }
    }

    /// What the replay gave at one of this layer's blocks, if its trail goes back so far.
    pub fn replayed(&self, height: u32) -> Result<Option<Replayed>> {
        match self {
            Layer::Block { span, replayed, .. } => {
                Ok((span.height() == height).then_some(*replayed))
            }
            Layer::Table(table) => table.replayed(height),
        }
    }

    /// Its size, which for a block is that of its rows.
    pub fn bytes(&self) -> u64 {
        match self {
            Layer::Block { changes, .. } => size_of_val(changes.unchecked()) as u64,
            Layer::Table(table) => table.bytes(),
        }
    }

    /// What this layer adds to an owner's balance.
    pub fn balance_change(&self, owner: &Owner) -> Result<i64> {
        match self {
            Layer::Block { changes, .. } => changes.balance_change(owner),
            Layer::Table(table) => table.balance_change(owner),
        }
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
            || self.changes().is_some_and(Changes::is_damaged)
    }

    /// Checks the pages of its file that nothing has read since it was opened.
    pub fn check_unread(&self) -> Result<()> {
        let pages = self.on_disk().map(|table| table.pages());
        pages.map_or(Ok(()), |pages| pages.check_once(0..pages.body_bytes()))
    }

    /// How many changes to entries this layer holds unsorted.
    pub fn unsorted_changes(&self) -> usize {
        self.changes().map_or(0, Changes::len)
    }
}

/// The span of consecutive layers, oldest first. There must be at least one.
pub fn joined_span(layers: &[Arc<Layer>]) -> Span {
    layers[1..].iter().fold(layers[0].span().clone(), |span, layer| span.join(layer.span()))
}

/// Consecutive layers, oldest first, as the makings of one table. There must be at least one.
pub fn combine(layers: &[Arc<Layer>]) -> Result<(Span, Source<'_>)> {
    let span = joined_span(layers);
    let blocks = layers.iter().map(|layer| match &**layer {
        Layer::Block { span, replayed, changes, .. } => {
            Some(changes.rows().map(|rows| (&span.to.header, replayed, rows)))
        }
        Layer::Table(_) => None,
    });
    let source = match blocks.collect::<Option<Result<_>>>() {
        Some(blocks) => Source::Blocks(blocks?),
        None => Source::Tables(layers.iter().map(|layer| layer.sorted()).collect::<Result<_>>()?),
    };
    Ok((span, source))
}

/// Fails only if one of the layers is a damaged file.
pub fn merge_in_memory(layers: &[Arc<Layer>]) -> Result<Arc<Layer>> {
    let (span, source) = combine(layers)?;
    build_in_memory(&span, &source).map(Layer::of_table)
}

/// Where `run` lies in `stack`, if all of it does.
pub fn locate(stack: &[Arc<Layer>], run: &[Arc<Layer>]) -> Option<std::ops::Range<usize>> {
    let start = stack
        .windows(run.len())
        .position(|window| window.iter().zip(run).all(|(a, b)| Arc::ptr_eq(a, b)))?;
    Some(start..start + run.len())
}
