//! Plays the full node as a peer of the provider's machine: it announces tips, and serves headers and bundles.
//!
//! Any failure closes the link. The machine then stops signing and dials again, which rides out a restart.

use std::collections::VecDeque;
use std::sync::{Arc, Once};

use kestrel_chain::{BlockId, Bundle};
use kestrel_node::{Handle, Setup, SourceLink, blocking, finished};
use kestrel_protocol::Message;
use kestrel_protocol::limits::{MAX_HEADERS, SOURCE_POLL};
use tokio::sync::mpsc::Sender;
use tokio::sync::{Notify, watch};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep_until, timeout};

use crate::limits::{PARALLEL_FETCHES, UNLISTED_TIP_POLL};
use crate::{BaseNode, RpcError, Unready};

/// Gives the full node's tip, as soon as it has named one.
pub fn attach(setup: &mut Setup, base: BaseNode) -> watch::Receiver<Option<BlockId>> {
    let (handle, mut dials) = (setup.handle(), setup.source());
    let (tips, followed) = watch::channel(None);
    setup.spawn(async move {
        let mut log = Log::default();
        loop {
            let outcome = match timeout(UNLISTED_TIP_POLL, dials.recv()).await {
                Ok(Some(link)) => follow(&handle, &base, link, &tips, &mut log).await,
                Ok(None) => return,
                // A machine that waits for its place in the roster never dials, and its index must be ready.
                Err(_) => ready_tip(&handle, &base).await.map(|tip| pass_on(&tips, tip)),
            };
            if let Err(cause) = outcome {
                log.down(&cause);
            }
        }
    });
    followed
}

/// Says each thing once, however often the machine dials.
#[derive(Default)]
struct Log {
    complaint: Option<String>,
}

impl Log {
    fn down(&mut self, cause: &Unready) {
        let complaint = cause.to_string();
        if self.complaint.as_ref() != Some(&complaint) {
            tracing::warn!("waiting for the full node: {complaint}");
        }
        self.complaint = Some(complaint);
    }

    fn up(&mut self, tip: BlockId) {
        self.complaint = None;
        tracing::info!(height = tip.height, "following the full node");
    }
}

async fn ready_tip(handle: &Handle, base: &BaseNode) -> Result<BlockId, Unready> {
    let (node, network) = (base.clone(), handle.config().network.clone());
    Ok(blocking(move || node.ready(&network)).await?.tip())
}

fn pass_on(tips: &watch::Sender<Option<BlockId>>, tip: BlockId) {
    tips.send_if_modified(|last| last.replace(tip) != Some(tip));
}

async fn follow(
    handle: &Handle,
    base: &BaseNode,
    link: SourceLink,
    tips: &watch::Sender<Option<BlockId>>,
    log: &mut Log,
) -> Result<(), Unready> {
    let tip = ready_tip(handle, base).await?;
    log.up(tip);
    let (announcer, pinged) = (link.outgoing.clone(), Notify::new());
    tokio::select! {
        ended = announce(base, tip, announcer, tips, &pinged) => Ok(ended?),
        ended = serve(base, handle.network().mark, link, &pinged) => Ok(ended?),
    }
}

/// Names the tip after every long poll, new or not, which tells the machine that the full node works.
/// It also reads the tip for each of the machine's pings. All reads are in this one loop, so that an
/// older tip never follows a newer.
async fn announce(
    base: &BaseNode,
    mut tip: BlockId,
    machine: Sender<Message>,
    tips: &watch::Sender<Option<BlockId>>,
    pinged: &Notify,
) -> Result<(), RpcError> {
    let long_poll = |height| {
        let node = base.clone();
        spawn_blocking(move || node.wait_above(height, SOURCE_POLL))
    };
    let (mut poll, mut headers) = (long_poll(tip.height), Vec::new());
    let (mut read_at, mut pong) = (Instant::now(), None);
    loop {
        pass_on(tips, tip);
        if headers.is_empty() {
            let node = base.clone();
            headers = blocking(move || node.headers([tip.hash])).await?;
        }
        for message in
            [Message::Tip { tip, headers: headers.clone() }].into_iter().chain(pong.take())
        {
            if machine.send(message).await.is_err() {
                return Ok(());
            }
        }
        let has_polled = tokio::select! {
            ended = &mut poll => finished(ended).await.map(|()| true)?,
            () = pinged.notified() => {
                pong = Some(Message::Pong { arrived_us: 0 });
                false
            }
            // A slow full node must not seem dead for the time of two calls in a row.
            () = sleep_until(read_at + 2 * SOURCE_POLL) => false,
        };
        let node = base.clone();
        read_at = Instant::now();
        let before = std::mem::replace(&mut tip, blocking(move || node.chain_info()).await?.tip());
        if tip != before {
            headers.clear();
        }
        if has_polled {
            poll = long_poll(tip.height);
        }
    }
}

/// Works on a few requests at once, and answers in order.
async fn serve(
    base: &BaseNode,
    mark: u8,
    mut link: SourceLink,
    pinged: &Notify,
) -> Result<(), RpcError> {
    let mut working: VecDeque<JoinHandle<Result<Option<Message>, RpcError>>> = VecDeque::new();
    let warning = Arc::new(Once::new());
    loop {
        tokio::select! {
            request = link.incoming.recv(), if working.len() < PARALLEL_FETCHES => {
                let (Some(request), node) = (request, base.clone()) else { return Ok(()) };
                if matches!(request, Message::Ping { .. }) {
                    pinged.notify_one();
                    continue;
                }
                let warning = warning.clone();
                working.push_back(spawn_blocking(move || answer(&node, mark, request, &warning)));
            }
            Some(done) = async { Some(working.front_mut()?.await) } => {
                working.pop_front();
                if let Some(reply) = finished(done).await? {
                    let _ = link.outgoing.send(reply).await;
                }
            }
        }
    }
}

/// Any peer can ask for a pruned block, so `warning` keeps them from filling the log.
fn answer(
    base: &BaseNode,
    mark: u8,
    request: Message,
    warning: &Once,
) -> Result<Option<Message>, RpcError> {
    Ok(match request {
        Message::GetHeaders { want, locator } => {
            let (parent, headers) = base
                .headers_after(&locator, want.height, MAX_HEADERS)?
                .unwrap_or((want, Vec::new()));
            Some(Message::Headers { parent, headers })
        }
        Message::GetBundle { block, .. } => {
            let bundle = match base.raw_block(block.hash) {
                Ok(raw) => Bundle::from_block(&raw, mark).map_err(|error| error.to_string()),
                // The block is pruned or unknown, and the full node itself is well.
                Err(error @ RpcError::Refused { .. }) => Err(error.to_string()),
                Err(error) => return Err(error),
            };
            Some(match bundle {
                Ok(bundle) => Message::Bundle { block, part: 0, parts: 1, bytes: bundle.wire() },
                Err(cause) => {
                    let advice = "cannot read a block; run `kestrel provider check`";
                    warning.call_once(|| tracing::warn!(height = block.height, cause, "{advice}"));
                    Message::NotHeld { block }
                }
            })
        }
        _ => None,
    })
}
