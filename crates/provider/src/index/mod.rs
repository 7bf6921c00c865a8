//! The provider's index, in which wallets search the base chain. `docs/spec/index.md` has its formats.
//!
//! A piece names its last block and the block before its first, so the index follows any tip down by
//! itself. A reorganisation, a crash and a damaged file therefore have one cure: the blocks that no
//! sound piece covers are read from the full node again. Until then the root begins above them.
//!
//! | Task | Job |
//! |---|---|
//! | [`follow`] | Reads each new tip, and waits for nothing else |
//! | [`Builder`] | Reads older blocks, makes the small merges, saves and sweeps |
//! | [`Merger`] | Makes the large merges |
//! | [`others`] | Reads the blocks that most providers have and the full node lacks |
//! | [`annex`] | Gives the machine the root to sign |
//!
//! A [`monitor`] runs the first three.

mod annex;
mod blocks;
mod builder;
mod files;
#[cfg(test)]
mod measure;
mod monitor;
mod offline;
mod others;
mod pieces;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Instant;

use kestrel_chain::BlockId;
use kestrel_node::{Handle, Setup, blocking};
use kestrel_store::LedgerView;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::blocks::{Blocks, Trouble};
use self::builder::{Builder, Goal, Merger, Room, Worker};
use crate::BaseNode;
use crate::limits::{FOLLOWED_BLOCKS, INDEX_REST, RETRY_PAUSE};
pub use annex::Signed;
pub use monitor::attach_monitors_index;
pub use offline::{IndexError, OfflineIndex};
pub use pieces::Pieces;

/// Whether the ledger's chain has this block.
pub fn is_on(ledger: &LedgerView, block: BlockId) -> bool {
    matches!(ledger.header(block.height), Ok(Some(it)) if it.block_hash() == block.hash)
}

/// The index of a running provider. Clones share it.
#[derive(Clone)]
pub struct Running {
    pub pieces: Arc<Pieces>,
    pub signed: watch::Receiver<Signed>,
}

pub fn attach(
    setup: &mut Setup,
    base: BaseNode,
    tips: watch::Receiver<Option<BlockId>>,
) -> Running {
    let (pieces, stuck) = build(setup, base.clone(), tips);
    let foreign = others::attach(setup, pieces.clone(), base.clone());
    let signed = annex::attach(setup, pieces.clone(), base, foreign, stuck);
    Running { pieces, signed }
}

/// Keeps an index up with `tips`.
fn build(
    setup: &mut Setup,
    base: impl Blocks + Clone + Send + 'static,
    tips: watch::Receiver<Option<BlockId>>,
) -> (Arc<Pieces>, annex::Stuck) {
    let (handle, pieces) = (setup.handle(), Arc::new(Pieces::new(setup.disk())));
    let ((goals, goal), node, floor) =
        (watch::channel(None), handle.clone(), handle.network().index_floor());
    setup.spawn(follow(pieces.clone(), base.clone(), tips, move |tip| {
        goals.send_replace(Some(Goal { floor, tip, pinned: node.index_pin().map(|it| it.root) }));
    }));

    let [(builder_stuck, reading), (merger_stuck, merging)] =
        [(); 2].map(|()| watch::channel(None));
    let builder = Builder::new(pieces.clone(), base, Room::default());
    setup.spawn(drive(builder, pieces.clone(), goal.clone(), builder_stuck));
    let node = handle.clone();
    let merger = Merger::new(pieces.clone(), Room::default(), move || node.is_stopping());
    setup.spawn(drive(merger, pieces.clone(), goal, merger_stuck));
    setup.spawn(check_pin(handle, pieces.clone()));
    (pieces, [reading, merging])
}

/// Says each thing once, however often it recurs.
#[derive(Default)]
struct Complaints(Option<String>);

impl Complaints {
    fn note(&mut self, trouble: &Trouble) {
        let cause = trouble.to_string();
        if self.0.replace(cause.clone()).as_ref() != Some(&cause) {
            tracing::warn!(cause, "the index of wallets' transactions is held up");
        }
    }
}

/// Loads the index, and then reads each new tip before it hands the tip on.
async fn follow(
    pieces: Arc<Pieces>,
    base: impl Blocks + Clone + Send + 'static,
    mut tips: watch::Receiver<Option<BlockId>>,
    hand_on: impl Fn(BlockId),
) {
    let mut complaints = Complaints::default();
    loop {
        let pieces = pieces.clone();
        let Err(error) = blocking(move || pieces.load(true, Instant::now())).await else { break };
        complaints.note(&error.into());
        sleep(RETRY_PAUSE).await;
    }
    while tips.changed().await.is_ok() {
        let Some(tip) = *tips.borrow_and_update() else { continue };
        let (pieces, base) = (pieces.clone(), base.clone());
        blocking(move || read_newest(&pieces, &base, tip)).await;
        hand_on(tip);
    }
}

/// The builder tries again whatever fails here.
fn read_newest(pieces: &Pieces, blocks: &impl Blocks, mut block: BlockId) {
    for _ in 0..FOLLOWED_BLOCKS.min(block.height) {
        let lacking = (!pieces.index().has_block(block)).then(|| blocks.piece(block));
        let Some(Ok(piece)) = lacking else { return };
        block = BlockId { height: block.height - 1, hash: piece.parent() };
        pieces.insert(piece);
    }
}

/// Has `worker` take its steps, and publishes where it is stuck.
async fn drive(
    mut worker: impl Worker + Send + 'static,
    pieces: Arc<Pieces>,
    mut goals: watch::Receiver<Option<Goal>>,
    stuck: watch::Sender<Option<u32>>,
) {
    let (mut changes, mut complaints) = (pieces.changes(), Complaints::default());
    loop {
        changes.mark_unchanged();
        let Ok(Some(goal)) = goals.wait_for(Option::is_some).await.map(|it| *it) else { return };
        let result;
        (result, worker) = blocking(move || (worker.step(goal, Instant::now()), worker)).await;
        stuck.send_if_modified(|it| std::mem::replace(it, worker.stuck_at()) != *it);
        match result {
            Ok(true) => {}
            Ok(false) => {
                complaints = Complaints::default();
                tokio::select! {
                    _ = changes.changed() => {}
                    _ = timeout(INDEX_REST, goals.changed()) => {}
                }
            }
            Err(trouble) => {
                complaints.note(&trouble);
                let pause = if worker.stuck_at().is_some() { INDEX_REST } else { RETRY_PAUSE };
                let _ = timeout(pause, goals.changed()).await;
            }
        }
    }
}

/// A provider that joined after the release takes no pinned root on trust.
async fn check_pin(handle: Handle, pieces: Arc<Pieces>) {
    let both = || {
        let pinned = handle.index_pin()?.root;
        let own = pieces.index().root(pinned.first, pinned.block)?;
        (own.first == pinned.first).then_some((own, pinned))
    };
    let (own, pinned) = loop {
        match both() {
            Some(both) => break both,
            None => sleep(INDEX_REST).await,
        }
    };
    if own != pinned {
        tracing::error!(
            height = pinned.block.height,
            "the release pins another index than the blocks give; tell the maintainer to revoke it"
        );
    }
}
