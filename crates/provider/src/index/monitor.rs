//! A monitor's own index. Its root tells wallets that the blocks which some provider lacks hide nothing.

use std::sync::mpsc::{Receiver, RecvTimeoutError, TryRecvError, channel};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_index::Piece;
use kestrel_node::{Handle, Setup};
use kestrel_protocol::limits::HEARTBEAT;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::sleep;

use super::blocks::{Blocks, Trouble};
use super::{Pieces, build, others};
use crate::BaseNode;
use crate::limits::OWN_BLOCK_PATIENCE;

type Errand = (BlockId, oneshot::Sender<Piece>);

type LateCall = (BlockId, Receiver<Option<Piece>>);

/// A source that is not waited for once it is late. Wallets need the monitor's root at each block, and a full node
/// that hangs would hold every one for a call's whole time-out.
#[derive(Clone)]
pub(super) struct Unawaited<B> {
    source: B,
    patience: Duration,
    /// The source is asked nothing more until this call has ended. Its answer still counts.
    late: Arc<Mutex<Option<LateCall>>>,
}

impl<B: Blocks + Clone + Send + 'static> Unawaited<B> {
    pub fn new(source: B, patience: Duration) -> Self {
        Self { source, patience, late: Arc::default() }
    }

    pub fn piece(&self, block: BlockId) -> Option<Piece> {
        let mut late = self.late.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((asked, answer)) = &*late {
            let piece = match answer.try_recv() {
                Err(TryRecvError::Empty) => return None,
                piece => piece.ok().flatten().filter(|_| *asked == block),
            };
            *late = None;
            if piece.is_some() {
                return piece;
            }
        }
        let (source, (reply, answer)) = (self.source.clone(), channel());
        let call = move || _ = reply.send(source.piece(block).ok());
        std::thread::Builder::new().name("full node".into()).spawn(call).ok()?;
        let piece = answer.recv_timeout(self.patience);
        *late = matches!(piece, Err(RecvTimeoutError::Timeout)).then_some((block, answer));
        piece.ok()?
    }
}

/// A block proves itself against its hash, so providers may give what no full node of the monitor's does.
#[derive(Clone)]
struct AnySource {
    base: Option<Unawaited<BaseNode>>,
    errands: mpsc::UnboundedSender<Errand>,
}

impl Blocks for AnySource {
    fn piece(&self, block: BlockId) -> Result<Piece, Trouble> {
        if let Some(piece) = self.base.as_ref().and_then(|base| base.piece(block)) {
            return Ok(piece);
        }
        let (reply, piece) = oneshot::channel();
        let _ = self.errands.send((block, reply));
        piece.blocking_recv().map_err(|_| Trouble::Withheld(block.height))
    }
}

/// Has a monitor index the chain and report the root. It asks `base` for each block before any provider.
pub fn attach_monitors_index(setup: &mut Setup, base: Option<BaseNode>) {
    let (handle, (errands, mut inbox)) = (setup.handle(), mpsc::unbounded_channel::<Errand>());
    setup.spawn(async move {
        while let Some((block, reply)) = inbox.recv().await {
            let handle = handle.clone();
            tokio::spawn(async move { fetch(&handle, block).await.map(|it| reply.send(it)) });
        }
    });
    let (targets, tips) = watch::channel(None);
    let base = base.map(|base| Unawaited::new(base, OWN_BLOCK_PATIENCE));
    let (pieces, _) = build(setup, AnySource { base, errands }, tips);
    setup.spawn(announce(setup.handle(), pieces, targets));
}

/// The providers take turns, and those that have signed as high a block come first.
async fn fetch(handle: &Handle, block: BlockId) -> Option<Piece> {
    let mut providers = handle.report().await?.providers;
    providers.retain(|it| it.heard_at.is_some());
    let turn = block.height as usize % providers.len().max(1);
    providers.rotate_left(turn);
    providers.sort_by_key(|it| it.tip.is_none_or(|tip| tip.height < block.height));
    others::fetch(handle, block, &Vec::from_iter(providers.iter().map(|it| it.provider))).await
}

async fn announce(handle: Handle, pieces: Arc<Pieces>, targets: watch::Sender<Option<BlockId>>) {
    let (mut changes, floor) = (pieces.changes(), handle.network().index_floor());
    loop {
        changes.mark_unchanged();
        let target = handle.view().target;
        targets.send_if_modified(|last| last.replace(target) != Some(target));
        // Providers offer the tables of no other root.
        if let Some(root) = pieces.index().root(floor, target).filter(|root| root.first == floor) {
            handle.indexed(root).await;
        }
        tokio::select! {
            Ok(()) = changes.changed() => {}
            _ = handle.wait_for(|view| view.target != target) => {}
            // A new roster brings a new machine, which has had no root.
            () = sleep(HEARTBEAT) => {}
        }
    }
}
