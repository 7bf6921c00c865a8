//! The lanes in which a provider answers calls for the index's objects and for whole blocks.

use kestrel_index::Name;

use crate::limits::{INDEX_RATE, NEW_BLOCKS, WAITING_BULK, WAITING_LIGHT};
use crate::objects::is_old_block;
use crate::query::Query;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Members' calls for the newest tables, which the whole fleet is waiting for, and for steps.
    Urgent,
    /// All other calls of members.
    Members,
    /// Visitors' calls for peaks, nodes and steps. A provider keeps its say by answering those.
    Steps,
    /// Visitors' calls for whole blocks, and members' for old ones.
    Blocks,
    /// All other calls of visitors. They get what the three above leave.
    Visitors,
}

impl Kind {
    pub const ALL: [Self; 5] =
        [Self::Urgent, Self::Members, Self::Steps, Self::Blocks, Self::Visitors];

    /// The bytes a second that its lane may take. None if it takes what the others leave of [`INDEX_RATE`].
    pub fn own_rate(self) -> Option<u64> {
        match self {
            Self::Urgent => Some(INDEX_RATE),
            Self::Members => Some(INDEX_RATE / 2),
            Self::Steps | Self::Blocks => Some(INDEX_RATE / 8),
            Self::Visitors => None,
        }
    }

    /// Whether its bytes count towards [`INDEX_RATE`].
    pub fn pays_whole(self) -> bool {
        self != Self::Urgent
    }

    /// The calls that may wait in its lane.
    pub fn waiting(self) -> usize {
        if matches!(self, Self::Urgent | Self::Steps) { WAITING_LIGHT } else { WAITING_BULK }
    }

    /// None for a query that is not rationed.
    pub fn of(query: &Query, is_member: bool) -> Option<Self> {
        let (has_block, tables) = match query {
            Query::Block(_) => (true, None),
            Query::Opening(_) => (false, None),
            Query::Objects(wanted) => {
                let count = |is: fn(&&Name) -> bool| wanted.names.iter().filter(is).count();
                let newest = wanted.tables_from.map(|from| from..=wanted.root.block.height);
                let tables = count(|it| matches!(it, Name::BlockTable(_)))
                    .saturating_add(newest.map_or(0, |it| it.size_hint().0));
                let has_sketch = count(|it| matches!(it, Name::Sketch(_))) > 0;
                (count(|it| matches!(it, Name::Block(_))) > 0, (!has_sketch).then_some(tables))
            }
            _ => return None,
        };
        let has_tables_up_to = |most| !has_block && tables.is_some_and(|tables| tables <= most);
        let is_for_old_block = matches!(query, Query::Objects(wanted)
            if wanted.names.iter().any(|it| is_old_block(it, wanted.root.block.height)));
        Some(match is_member {
            _ if is_for_old_block => Self::Blocks,
            true if has_tables_up_to(NEW_BLOCKS as usize) => Self::Urgent,
            true => Self::Members,
            // A bisection may end with one block's table.
            false if has_tables_up_to(1) => Self::Steps,
            false if has_block => Self::Blocks,
            false => Self::Visitors,
        })
    }
}
