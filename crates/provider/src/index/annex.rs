//! Gives the machine what it signs for wallets: the index's root and a fee rate.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_index::Root;
use kestrel_node::{Handle, Setup, blocking};
use kestrel_protocol::Annex;
use kestrel_protocol::limits::HEARTBEAT;
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until, timeout};

use super::Pieces;
use super::others::Foreign;
use crate::BaseNode;
use crate::limits::{FEE_LIFETIME, FEE_TARGET_BLOCKS, RETRY_PAUSE, SHORT_ROOT_PAUSES};

/// What the provider last told wallets of its index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Signed {
    pub root: Option<Root>,
    /// The root lacks older blocks, and the provider can't get or keep them.
    pub is_pruned: bool,
}

/// Each worker's [height](super::Worker::stuck_at).
pub type Stuck = [watch::Receiver<Option<u32>>; 2];

pub fn attach(
    setup: &mut Setup,
    pieces: Arc<Pieces>,
    base: BaseNode,
    foreign: watch::Receiver<Option<Foreign>>,
    stuck: Stuck,
) -> watch::Receiver<Signed> {
    let ((fee_rates, fee_rate), (news, signed)) =
        (watch::channel(None), watch::channel(Signed::default()));
    setup.spawn(estimate_fees(setup.handle(), base, fee_rates));
    setup.spawn(announce(setup.handle(), pieces, foreign, stuck, fee_rate, news));
    signed
}

/// It has a task of its own, so that no root waits for a full node that is slow to estimate.
async fn estimate_fees(handle: Handle, base: BaseNode, rates: watch::Sender<Option<u64>>) {
    loop {
        let (base, tip) = (base.clone(), handle.view().target);
        let rate = match blocking(move || base.estimate_fee(FEE_TARGET_BLOCKS)).await {
            Err(error) if error.is_transient() => {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            rate => rate.ok().flatten(),
        };
        rates.send_if_modified(|last| std::mem::replace(last, rate) != rate);
        let _ = timeout(FEE_LIFETIME, handle.wait_for(|view| view.target != tip)).await;
    }
}

async fn announce(
    handle: Handle,
    pieces: Arc<Pieces>,
    mut foreign: watch::Receiver<Option<Foreign>>,
    [mut reading, mut merging]: Stuck,
    mut fee_rate: watch::Receiver<Option<u64>>,
    news: watch::Sender<Signed>,
) {
    let (mut changes, mut choice) = (pieces.changes(), Choice::new(handle.network().index_floor()));
    let (mut given, mut repeat_at) = (None, Instant::now());
    loop {
        changes.mark_unchanged();
        let (target, now) = (handle.view().target, Instant::now());
        let theirs = foreign.borrow_and_update().filter(|it| it.beside == target);
        let tip = theirs.map_or(target, |it| it.block);
        let stuck_at = (*reading.borrow_and_update()).max(*merging.borrow_and_update());
        let signed = choice.review(&pieces, tip, stuck_at, now);
        news.send_if_modified(|last| std::mem::replace(last, signed) != signed);

        // The statement of a new block waits a moment for an annex that names it.
        let is_current = signed.root.is_some_and(|root| root.block == tip);
        let block = given.filter(|_| !is_current).map_or(target, |(block, _)| block);
        let annex = Annex::new(*fee_rate.borrow_and_update(), signed.root, signed.is_pruned);
        // A new roster brings a new machine, which has had no annex.
        if given.replace((block, annex)) != given || now >= repeat_at {
            handle.annex(block, annex).await;
            repeat_at = now + HEARTBEAT;
        }
        let wake_at =
            choice.due_at.filter(|at| *at > now).map_or(repeat_at, |at| at.min(repeat_at));
        tokio::select! {
            Ok(()) = changes.changed() => {}
            Ok(()) = foreign.changed() => {}
            Ok(()) = reading.changed() => {}
            Ok(()) = merging.changed() => {}
            Ok(()) = fee_rate.changed() => {}
            _ = handle.wait_for(|view| view.target != target) => {}
            () = sleep_until(wake_at.into()) => {}
        }
    }
}

/// Chooses when to sign a new root. Each costs every node a statement, and an index that is being built
/// has another after every block that it reads. So a root that lacks blocks waits, for longer each time.
pub struct Choice {
    floor: u32,
    pause: Duration,
    /// When the root that is being held back will do.
    due_at: Option<Instant>,
}

impl Choice {
    pub fn new(floor: u32) -> Self {
        Self { floor, pause: *SHORT_ROOT_PAUSES.start(), due_at: None }
    }

    pub fn review(
        &mut self,
        pieces: &Pieces,
        tip: kestrel_chain::BlockId,
        stuck_at: Option<u32>,
        now: Instant,
    ) -> Signed {
        let (floor, last) = (self.floor, pieces.newest());
        let reach = stuck_at.map_or(floor, |height| floor.max(height + 1));
        let due_at = self.due_at.take();
        let root = pieces.choose_root((floor, tip), now, |root| {
            let (least, most) = SHORT_ROOT_PAUSES.into_inner();
            if root.first <= reach {
                self.pause = least;
                return true;
            }
            let is_new_tip = last.is_none_or(|last| last.block != tip);
            if is_new_tip && last.is_some_and(|last| root.first <= last.first) {
                return true;
            }
            let latest = now + if is_new_tip { least } else { self.pause };
            self.due_at = Some(due_at.map_or(latest, |at| at.min(latest))).filter(|at| now < *at);
            if self.due_at.is_none() {
                self.pause = most.min(2 * self.pause);
            }
            self.due_at.is_none()
        });
        Signed {
            root,
            is_pruned: root.is_some_and(|root| (floor + 1..=reach).contains(&root.first)),
        }
    }
}
