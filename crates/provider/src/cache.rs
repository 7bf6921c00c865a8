//! What was made from the last few blocks asked for. Wallets that ask at once share the making.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use kestrel_chain::BlockHash;
use tokio::sync::OnceCell;

pub struct Cache<T> {
    capacity: usize,
    slots: Mutex<Slots<T>>,
}

struct Slots<T> {
    cells: BTreeMap<BlockHash, Arc<OnceCell<Option<T>>>>,
    /// The blocks that were made, oldest first. Hashes of no block never push one out.
    made: VecDeque<BlockHash>,
}

/// The last caller to leave a cell unfilled removes it, since callers may be cancelled.
struct Asker<'a, T> {
    cache: &'a Cache<T>,
    block: BlockHash,
    cell: &'a Arc<OnceCell<Option<T>>>,
}

impl<T> Drop for Asker<'_, T> {
    fn drop(&mut self) {
        let mut slots = self.cache.slots.lock().expect("nothing panics under this lock");
        if !self.cell.initialized() && Arc::strong_count(self.cell) == 2 {
            slots.cells.remove(&self.block);
        }
    }
}

impl<T: Clone> Cache<T> {
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            slots: Mutex::new(Slots { cells: BTreeMap::new(), made: VecDeque::new() }),
        }
    }

    /// What has been made already.
    pub fn peek(&self, block: BlockHash) -> Option<T> {
        let slots = self.slots.lock().expect("nothing panics under this lock");
        slots.cells.get(&block)?.get()?.clone()
    }

    pub async fn get(&self, block: BlockHash, make: impl Future<Output = Option<T>>) -> Option<T> {
        let slots = || self.slots.lock().expect("nothing panics under this lock");
        let cell = slots().cells.entry(block).or_default().clone();
        let _asker = Asker { cache: self, block, cell: &cell };
        let fill = async || {
            let value = make.await;
            let Slots { cells, made } = &mut *slots();
            let gone = if value.is_some() {
                made.push_back(block);
                (made.len() > self.capacity).then(|| made.pop_front()).flatten()
            } else {
                Some(block)
            };
            gone.and_then(|block| cells.remove(&block));
            value
        };
        cell.get_or_init(fill).await.clone()
    }
}
