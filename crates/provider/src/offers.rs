//! Watches whole blocks for offers whose outputs are spent as plain coin, which no bundle shows.

use kestrel_market::WholeBlock;
use kestrel_node::{Setup, blocking};

use crate::BaseNode;
use crate::limits::WATCHED_BLOCKS;

pub fn attach(setup: &mut Setup, base: BaseNode) {
    let (handle, market) = (setup.handle(), setup.market());
    setup.spawn(async move {
        let mut view = handle.view();
        loop {
            let last = view.ledger.chain().clone();
            view = handle.wait_for(|view| view.is_synced() && view.block() != last.id()).await;
            let branch = std::iter::successors(Some(view.ledger.chain()), |block| block.parent());
            let new = branch.map(|block| block.id()).take_while(|&block| !last.contains(block));
            for block in
                new.take(WATCHED_BLOCKS).take_while(|_| market.listings() > 0).collect::<Vec<_>>()
            {
                let (base, mark) = (base.clone(), handle.network().mark);
                let read = blocking(move || {
                    WholeBlock::new(&base.raw_block(block.hash).ok()?, block.height, mark)
                });
                if let Some(whole) = read.await {
                    market.read_block(whole).await;
                }
            }
        }
    });
}
