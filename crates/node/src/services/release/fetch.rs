//! Getting a missing or damaged release snapshot back, with no help from the user.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_network::Release;
use kestrel_protocol::{Callee, PeerId, ProviderId, Reason, Service, Target};
use kestrel_store::{Disk, Download, Folder, Piece, Pin};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::{ledger_falls_below, ledger_height, request};
use crate::limits::{
    MEAN_BUNDLE_BYTES, SNAPSHOT_CALLS_PER_SOURCE, SNAPSHOT_PATIENCE, SNAPSHOT_REST, SNAPSHOT_RETRY,
};
use crate::{Handle, blocking, finished};

pub async fn keep_whole(handle: Handle, disk: Arc<dyn Disk>, release: Release) {
    let (pin, mut held) = (Pin(release.hash), handle.0.release.subscribe());
    while held.wait_for(Option::is_none).await.is_ok() {
        // An archive that moved onto the release would never get the blocks in between.
        if handle.config().is_archive() {
            handle.wait_for(|view| view.block().height >= release.block.height).await;
        }
        if !reinstall(&handle, pin).await {
            wait_until_worthwhile(&handle, &*disk, &release).await;
            tracing::info!(bytes = release.bytes, "fetching the release snapshot from other nodes");
            if let Err(error) = fetch_release(&handle, disk.clone(), pin).await {
                tracing::warn!(%error, "cannot store the release snapshot; it will be tried again");
                sleep(SNAPSHOT_RETRY).await;
                continue;
            }
        }
        // Opening the ledger again takes the snapshot or the node's own state, whichever is further.
        tracing::info!("the release snapshot is whole again");
        handle.reload().await;
        let _ = timeout(SNAPSHOT_RETRY, held.wait_for(Option::is_some)).await;
    }
}

/// The file that came with the release may be sound though the folder's copy was not.
async fn reinstall(handle: &Handle, pin: Pin) -> bool {
    let (folder, Some(shipped)) =
        (handle.config().folder.clone(), handle.config().snapshot.clone())
    else {
        return false;
    };
    blocking(move || {
        let Ok(folder) = Folder::open(folder) else { return false };
        let installed = pin.reinstall(&shipped, &folder);
        installed.inspect_err(|error| tracing::warn!(%error, "going on without that file")).is_ok()
    })
    .await
}

/// A node that has state of its own may be ready sooner by replaying the blocks in between.
async fn wait_until_worthwhile(handle: &Handle, disk: &dyn Disk, release: &Release) {
    let archive = handle.config().is_archive();
    let mut last_height = None;
    loop {
        let height = ledger_height(handle);
        let behind = u64::from(release.block.height.saturating_sub(height.unwrap_or(0)));
        if behind == 0 {
            // It is needed only to serve, to fall back on, or to check the ledger against. That is worth
            // a few pieces, or all of them to a node that is to verify it, or whose ledger others rely on or dispute.
            let config = handle.config();
            let is_needed = config.provider_key.is_some() || config.verify_release;
            if archive || is_needed || Download::is_begun(disk, Pin(release.hash)) {
                return;
            }
            tokio::select! {
                () = ledger_falls_below(handle, release.block.height) => {}
                _ = handle.wait_for(|view| view.reason == Reason::LedgerMismatch) => return,
            }
        } else if !archive && (behind * MEAN_BUNDLE_BYTES > release.bytes || height == last_height)
        {
            // Replay is the longer way, or has stalled because nobody holds blocks so old.
            return;
        }
        last_height = height;
        sleep(SNAPSHOT_PATIENCE).await;
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Relay(PeerId),
    Provider(ProviderId),
}

/// Who has been asked for what.
#[derive(Default)]
struct Calls {
    answers: JoinSet<(Source, Piece, Option<Bytes>)>,
    open: BTreeMap<(Source, Piece), Instant>,
    /// Sources that refused or lied, and when they may be asked again.
    resting: BTreeMap<Source, Instant>,
    /// How long each source last rested for a refusal, if it has given nothing since.
    refused: BTreeMap<Source, Duration>,
}

async fn fetch_release(
    handle: &Handle,
    disk: Arc<dyn Disk>,
    pin: Pin,
) -> kestrel_store::Result<()> {
    fetch(handle, blocking(move || Download::start(disk, pin)).await?, SNAPSHOT_REST).await
}

/// Each refusal in a row doubles the rest that a source gets, up to `longest_rest`.
pub async fn fetch(
    handle: &Handle,
    mut download: Download,
    longest_rest: Duration,
) -> kestrel_store::Result<()> {
    let (pin, mut calls) = (download.pin(), Calls::default());
    loop {
        let wanted;
        (wanted, download) =
            blocking(move || download.advance().map(|wanted| (wanted, download))).await?;
        if wanted.is_empty() {
            return Ok(());
        }
        calls.ask(handle, pin, &wanted);
        let answer = tokio::select! {
            Some(answer) = calls.answers.join_next() => finished(answer).await,
            () = sleep(SNAPSHOT_PATIENCE / 4) => continue,
        };
        let (source, piece, bytes) = answer;
        calls.open.remove(&(source, piece));
        let rest = match bytes.map(|bytes| download.accept(piece, bytes)) {
            Some(true) => {
                calls.refused.remove(&source);
                continue;
            }
            Some(false) => {
                if let Source::Relay(peer) = source {
                    handle.expel(peer);
                }
                SNAPSHOT_RETRY
            }
            // Calls that were open together count as one refusal.
            None if calls.resting.contains_key(&source) => continue,
            None => {
                let rest = calls.refused.entry(source).and_modify(|rest| *rest *= 2);
                let rest = rest.or_insert(SNAPSHOT_REST);
                *rest = longest_rest.min(*rest);
                *rest
            }
        };
        calls.rest(source, rest);
    }
}

impl Calls {
    /// Asks for each piece that nobody is working on. The first holds up all the others, so it is
    /// asked of one more source each time that patience runs out.
    fn ask(&mut self, handle: &Handle, pin: Pin, wanted: &[Piece]) {
        let now = Instant::now();
        self.resting.retain(|_, until| *until > now);
        let sources = sources(handle);
        self.refused.retain(|source, _| sources.contains(source));
        for &piece in wanted {
            let covers = |asked: &Instant| piece != wanted[0] || now - *asked < SNAPSHOT_PATIENCE;
            if self.open.iter().any(|(&(_, other), asked)| other == piece && covers(asked)) {
                continue;
            }
            let load =
                |source: &Source| self.open.keys().filter(|(other, _)| other == source).count();
            let free = sources.iter().copied().filter(|source| {
                !self.resting.contains_key(source)
                    && !self.open.contains_key(&(*source, piece))
                    && load(source) < SNAPSHOT_CALLS_PER_SOURCE
            });
            // Providers' lines are the scarcest, so they get only what the relays have no room for.
            let Some(source) =
                free.min_by_key(|source| (matches!(source, Source::Provider(_)), load(source)))
            else {
                continue;
            };
            self.open.insert((source, piece), now);
            let (handle, to) = (handle.clone(), source.into());
            self.answers.spawn(async move {
                (source, piece, handle.ask(to, Service::Snapshot, request(pin, piece)).await)
            });
        }
    }

    fn rest(&mut self, source: Source, time: Duration) {
        self.resting.insert(source, Instant::now() + time);
    }
}

pub fn sources(handle: &Handle) -> Vec<Source> {
    let peers = handle.peers().borrow().clone();
    let relays = peers.into_iter().filter(|(_, peer)| {
        peer.relays && !matches!(peer.dialled, Some(Target::Provider(_) | Target::Source))
    });
    let mut providers: Vec<_> =
        (0..).take(handle.roster().providers.len()).map(Source::Provider).collect();
    // Nodes must not all start with the same provider.
    let first = getrandom::u32().unwrap_or(0) as usize % providers.len().max(1);
    providers.rotate_left(first);
    relays.map(|(peer, _)| Source::Relay(peer)).chain(providers).collect()
}

impl From<Source> for Callee {
    fn from(source: Source) -> Callee {
        match source {
            Source::Relay(peer) => Callee::Peer(peer),
            Source::Provider(provider) => Callee::Provider(provider),
        }
    }
}
