//! The objects that a node keeps in memory, for its own wallet and for its callers.

use std::collections::BTreeMap;

use kestrel_index::Name;

use crate::objects::Checked;

/// What an entry takes beside its bytes.
const ENTRY_BYTES: usize = 256;

/// Objects never change, so only the room limits how long one is kept. The least recently used goes first.
#[derive(Default)]
pub(super) struct Cache {
    held: BTreeMap<Name, (Checked, u64)>,
    /// The names by their last use.
    uses: BTreeMap<u64, Name>,
    last_use: u64,
    bytes: usize,
    /// Those of them that whole blocks take.
    block_bytes: usize,
}

fn weight(object: &Checked) -> usize {
    ENTRY_BYTES + object.bytes.len()
}

fn is_block(name: &Name) -> bool {
    matches!(name, Name::Block(_))
}

impl Cache {
    pub fn get(&mut self, name: &Name) -> Option<Checked> {
        let (object, used) = self.held.get_mut(name)?;
        self.last_use += 1;
        self.uses.remove(&std::mem::replace(used, self.last_use));
        self.uses.insert(self.last_use, *name);
        Some(object.clone())
    }

    pub fn names(&self) -> impl Iterator<Item = &Name> {
        self.held.keys()
    }

    pub fn keep(&mut self, name: Name, object: Checked) {
        if self.get(&name).is_none() {
            self.bytes += weight(&object);
            self.block_bytes += if is_block(&name) { weight(&object) } else { 0 };
            self.last_use += 1;
            self.held.insert(name, (object, self.last_use));
            self.uses.insert(self.last_use, name);
        }
    }

    pub fn next_use(&self) -> u64 {
        self.last_use + 1
    }

    /// It keeps all objects from the use `kept_from` on. Whole blocks go first while they take over half of the
    /// room, or wallets that read a long gap would drive out the tables that all others need.
    pub fn shrink_to(&mut self, bytes: usize, kept_from: u64) {
        while self.bytes > bytes {
            let mut older = self.uses.range(..kept_from).map(|(used, name)| (*used, *name));
            let block =
                (2 * self.block_bytes > bytes).then(|| older.clone().find(|it| is_block(&it.1)));
            let Some((used, name)) = block.flatten().or(older.next()) else { return };
            self.uses.remove(&used);
            let freed = self.held.remove(&name).map_or(0, |(object, _)| weight(&object));
            self.bytes -= freed;
            self.block_bytes -= if is_block(&name) { freed } else { 0 };
        }
    }
}
