//! A bounded map that drops what was touched longest ago.

use std::collections::BTreeMap;
use std::ops::Range;

use kestrel_chain::BlockId;

struct Item<T> {
    value: T,
    bytes: usize,
    touched: u64,
}

pub struct Shelf<T> {
    items: BTreeMap<BlockId, Item<T>>,
    bytes: usize,
    touches: u64,
    max_blocks: usize,
    max_bytes: usize,
}

impl<T> Shelf<T> {
    pub fn new(max_blocks: usize, max_bytes: usize) -> Self {
        Self { items: BTreeMap::new(), bytes: 0, touches: 0, max_blocks, max_bytes }
    }

    pub fn get(&mut self, block: BlockId) -> Option<&mut T> {
        let item = self.items.get_mut(&block)?;
        self.touches += 1;
        item.touched = self.touches;
        Some(&mut item.value)
    }

    /// Touches nothing.
    pub fn at_heights(&self, heights: Range<u32>) -> impl Iterator<Item = &T> {
        let items = self.items.iter().skip_while(move |(block, _)| block.height < heights.start);
        items.take_while(move |(block, _)| block.height < heights.end).map(|(_, item)| &item.value)
    }

    /// Replaces what the shelf has for `block`.
    pub fn put(&mut self, block: BlockId, value: T, bytes: usize) {
        self.remove(block);
        self.touches += 1;
        self.items.insert(block, Item { value, bytes: 0, touched: self.touches });
        self.grow(block, bytes);
    }

    /// Counts `bytes` more against `block`. Others make room; `block` itself always stays.
    pub fn grow(&mut self, block: BlockId, bytes: usize) {
        let Some(item) = self.items.get_mut(&block) else { return };
        item.bytes += bytes;
        self.bytes += bytes;
        while self.bytes > self.max_bytes || self.items.len() > self.max_blocks {
            let others = self.items.iter().filter(|(id, _)| **id != block);
            let Some((&oldest, _)) = others.min_by_key(|(_, item)| item.touched) else { break };
            self.remove(oldest);
        }
    }

    pub fn retain(&mut self, mut keep: impl FnMut(BlockId) -> bool) {
        self.items.retain(|&block, _| keep(block));
        self.bytes = self.items.values().map(|item| item.bytes).sum();
    }

    pub fn remove(&mut self, block: BlockId) {
        if let Some(item) = self.items.remove(&block) {
            self.bytes -= item.bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn block(height: u32) -> BlockId {
        BlockId { height, hash: "00".repeat(32).parse().unwrap() }
    }

    fn heights(shelf: &Shelf<()>) -> Vec<u32> {
        shelf.items.keys().map(|block| block.height).collect()
    }

    #[test]
    fn the_block_touched_longest_ago_makes_room() {
        let mut shelf = Shelf::new(3, 100);
        (1..=3).for_each(|height| shelf.put(block(height), (), 30));
        shelf.get(block(1));
        shelf.put(block(4), (), 1);
        assert_eq!(heights(&shelf), [1, 3, 4]);
        shelf.grow(block(4), 50);
        assert_eq!(heights(&shelf), [1, 4]);
    }

    #[test]
    fn a_block_larger_than_the_shelf_stays_alone() {
        let mut shelf = Shelf::new(3, 100);
        shelf.put(block(1), (), 30);
        shelf.put(block(2), (), 500);
        assert_eq!(heights(&shelf), [2]);
        shelf.put(block(2), (), 10);
        assert_eq!(shelf.bytes, 10);
    }
}
